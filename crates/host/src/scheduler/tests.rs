use std::sync::{
    atomic::{AtomicBool, Ordering::Relaxed},
    mpsc,
};

use tokio::runtime::Builder;

use super::*;
use crate::give_way;

const MOMENT: Duration = Duration::from_millis(30);
const PATIENCE: Duration = Duration::from_secs(60);

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

fn start(threads: usize) -> Arc<Scheduler> {
    Scheduler::start(runtime(), threads, || {}).unwrap()
}

#[test]
fn tasks_that_never_rest_starve_no_kind_of_work() {
    for threads in [1, 4, 16] {
        let (scheduler, is_over) = (start(threads), Arc::new(AtomicBool::new(false)));
        let (ended, ends) = mpsc::channel();
        for work in Work::ALL.into_iter().cycle().take(400) {
            let (is_over, ended) = (is_over.clone(), ended.clone());
            let restless = async move {
                while !is_over.load(Relaxed) {
                    give_way().await;
                }
            };
            let modest = async move {
                for _ in 0..5 {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    tokio::task::yield_now().await;
                }
                ended.send(()).unwrap();
            };
            scheduler.spawn(work, Box::pin(restless));
            scheduler.spawn(work, Box::pin(modest));
        }
        assert!((0..400).all(|_| ends.recv_timeout(PATIENCE).is_ok()));
        is_over.store(true, Relaxed);
    }
}

#[test]
fn tasks_that_block_all_threads_but_one_hold_up_neither_other_tasks_nor_timers() {
    let (scheduler, (ended, ends)) = (start(4), mpsc::channel());
    let (releases, waits): (Vec<_>, Vec<_>) = (0..3).map(|_| mpsc::channel::<()>()).unzip();
    for wait in waits {
        scheduler.spawn(Work::Node, Box::pin(async move { _ = wait.recv() }));
    }
    let sleeper = async move {
        tokio::time::sleep(4 * MOMENT).await;
        ended.send(()).unwrap();
    };
    scheduler.spawn(Work::Node, Box::pin(sleeper));
    assert!(ends.recv_timeout(PATIENCE).is_ok());
    drop(releases);
}

#[test]
fn one_thread_that_is_held_up_is_a_stall_though_the_others_are_prompt() {
    let (scheduler, (ended, ends)) = (start(4), mpsc::channel());
    let held_up = async move {
        thread::sleep(10 * MOMENT);
        ended.send(()).unwrap();
    };
    scheduler.spawn(Work::Writes, Box::pin(held_up));
    ends.recv_timeout(PATIENCE).unwrap();
    let began = Instant::now();
    while scheduler.stalls.total() < 9 * MOMENT {
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(MOMENT);
    }
}

#[test]
fn a_task_that_blocks_its_thread_strands_no_other_of_its_kind() {
    for work in Work::ALL {
        let (scheduler, (ended, ends)) = (start(2), mpsc::channel());
        let again = scheduler.clone();
        let blocker = async move {
            let (release, wait) = mpsc::channel();
            again.spawn(work, Box::pin(async move { release.send(()).unwrap() }));
            ended.send(wait.recv()).unwrap();
        };
        scheduler.spawn(work, Box::pin(blocker));
        assert!(ends.recv_timeout(PATIENCE).is_ok());
    }
}

#[test]
fn a_late_alarm_does_not_wake_a_thread_that_is_counted_as_asleep() {
    let (scheduler, now) = (Scheduler::new(runtime(), 1), Instant::now());
    let mut state = scheduler.state.lock();
    state.stop_running(0, now);
    state.sleepers.push(0);
    drop(state);
    thread::scope(|scope| {
        let sleeper = scope.spawn(|| {
            let mut state = scheduler.state.lock();
            scheduler.sleep(0, &mut state);
            state.called_at(0)
        });
        for _ in 0..2 {
            while !scheduler.alarms[0].notify_one() && !sleeper.is_finished() {
                thread::yield_now();
            }
        }
        scheduler.wake_thread(scheduler.state.lock(), now);
        assert_eq!(sleeper.join().unwrap(), Some(now));
    });
}

#[test]
fn a_node_whose_threads_stall_waits_outside_tokio_until_it_is_idle() {
    let (scheduler, is_over) = (start(4), Arc::new(AtomicBool::new(false)));
    let until = |holds: fn(&State) -> bool| {
        let began = Instant::now();
        while !holds(&scheduler.state.lock()) {
            assert!(began.elapsed() < PATIENCE);
            thread::sleep(MOMENT / 30);
        }
    };
    // Each of these holds its thread up now and then, so that all places change hands many times.
    let (ended, ends) = mpsc::channel();
    for (number, work) in [Work::Node, Work::Reads, Work::Writes].into_iter().cycle().take(120).enumerate() {
        let (is_over, ended) = (is_over.clone(), ended.clone());
        let ticker = async move {
            for tick in (number..).take_while(|_| !is_over.load(Relaxed)) {
                tokio::time::sleep(MOMENT / 6).await;
                if tick % 1000 == 100 {
                    thread::sleep(MOMENT / 3);
                }
            }
            ended.send(()).unwrap();
        };
        scheduler.spawn(work, Box::pin(ticker));
    }
    for _ in 0..100 {
        until(|state| state.is_on_guard && state.napper.is_some());
        thread::sleep(MOMENT / 6);
    }
    is_over.store(true, Relaxed);
    assert!((0..120).all(|_| ends.recv_timeout(PATIENCE).is_ok()));
    until(|state| !state.is_on_guard && state.driver.is_some() && state.sleepers.len() == 3);
}

#[test]
fn on_guard_a_thread_leaves_tokio_though_nobody_calls_it() {
    let (scheduler, (ended, ends)) = (Scheduler::new(runtime(), 2), mpsc::channel());
    thread::spawn(move || {
        let mut state = scheduler.state.lock();
        state.is_on_guard = true;
        scheduler.drive(&mut state, Some(0));
        ended.send(state.is_driven).unwrap();
    });
    assert_eq!(ends.recv_timeout(PATIENCE), Ok(false));
}
