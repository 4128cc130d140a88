//! Queries that have given one [window](sql::window) of their rows, and wait to be asked for the next.
//!
//! A *stream* only saves time. Without it the query runs again, and passes over the rows that it has given. So one may be
//! dropped whenever its memory or its disk is wanted, and a cursor can follow its database to another owner.
//!
//! SQLite, stored code and a statement's account all keep their state on a thread, so each stream has one. That runs only
//! while one of the tenants' threads waits for it. So tenants get no more processor time than before, and a seed replays.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, RecvTimeoutError, Sender, channel},
    },
    thread::JoinHandle,
    time::Duration,
};

use host::{Instant, POLL_EVERY};
use pages::{Image, Spill, Waiters};
use parking_lot::Mutex;
use protocol::Timestamp;
use sql::{Answer, Engine, FREE_BYTES, Reservation, Run, RunOptions, Statement, Stop};
use values::{SqlError, SqlState};

use super::readers::Reader;
use crate::{rpc::plan::Claim, shared::Shared};

const MOST_STREAMS: usize = 256;
const MOST_FOR_A_TENANT: usize = 32;
/// For one that no pin ends.
const KEEP_FOR: Duration = Duration::from_secs(60);
/// Unless `temp_file_limit` says otherwise, its sorts may write so much to disk, beyond twice the size of its database.
const SORTED_BYTES: u64 = 1 << 30;
/// A tenant's sorts may take one part in so many of the room on disk, beside that of its latest stream.
const SHARES_OF_DISK: u64 = 4;

/// What a stream's image stands for. It serves only those who ask about the same.
#[derive(Clone)]
pub enum Ground {
    Pin(Weak<Reader>),
    /// With the claim of its client's connection.
    Moment(Timestamp, Arc<Reader>, Claim),
}

impl Ground {
    fn claim(&self) -> Option<Claim> {
        if let Self::Moment(.., claim) = self { Some(*claim) } else { None }
    }

    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Pin(own), Self::Pin(other)) => own.ptr_eq(other),
            (Self::Moment(own, ..), Self::Moment(other, ..)) => own == other,
            _ => false,
        }
    }
}

/// Those that are waiting, least recently used first.
#[derive(Default)]
pub struct Streams(Mutex<Vec<Stream>>);

struct Stream {
    /// Its statement's seed.
    query: u64,
    ground: Ground,
    image: Image,
    next_window: u32,
    used_at: Instant,
    /// For what any run may hold without the pool.
    reservation: Reservation,
    /// What its sorts have written.
    disk_bytes: u64,
    producer: Producer,
}

enum Produced {
    /// With what its sorts have written so far.
    Window(Answer, u64),
    End(Box<Result<Run, Stop>>),
}

struct Producer {
    /// Whether it is to go on.
    orders: Sender<bool>,
    produced: Receiver<Produced>,
    stop: Arc<AtomicBool>,
    /// While it waits for a page, so does its caller.
    waiters: Waiters,
    /// In a simulation, nothing else may happen until it has ended.
    awaited: Option<JoinHandle<()>>,
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        let _ = self.orders.send(false);
        self.awaited.take().map(JoinHandle::join);
    }
}

impl Streams {
    /// What this query is running on.
    pub fn image_of(&self, query: u64, ground: &Ground) -> Option<Image> {
        self.0.lock().iter().find(|it| it.query == query && it.ground.is(ground)).map(|it| it.image.clone())
    }

    /// Gives what [`Engine::run`] would, for a statement that asks for a window. It blocks.
    pub fn run(
        &self,
        shared: &Arc<Shared>,
        ground: &Ground,
        image: &Image,
        statement: &Statement,
        options: &RunOptions,
    ) -> Result<Run, Stop> {
        let (query, next_window) = (statement.seed, statement.window().unwrap_or_default());
        let waiting = self.take(|it| it.query == query);
        let mut stream = match waiting.filter(|it| it.ground.is(ground) && it.next_window == next_window) {
            Some(stream) if stream.producer.orders.send(true).is_ok() => stream,
            _ => Stream {
                query,
                ground: ground.clone(),
                image: image.clone(),
                next_window,
                used_at: Instant::default(),
                disk_bytes: 0,
                reservation: shared.engine.pool().reservation(options.payer.unwrap_or(options.database)),
                producer: Producer::start(shared.clone(), image.clone(), statement.clone(), options)?,
            },
        };
        loop {
            let receive = || stream.producer.produced.recv_timeout(POLL_EVERY);
            match if stream.producer.waiters.any() { Waiters::count(receive) } else { receive() } {
                Ok(Produced::End(run)) => return *run,
                Ok(Produced::Window(answer, disk_bytes)) => {
                    stream.disk_bytes = disk_bytes;
                    self.make_room_on_disk(&stream, shared.pages.room_for_waiting_sorts());
                    (stream.next_window, stream.used_at) = (next_window.saturating_add(1), shared.host.now());
                    self.keep(stream);
                    return Ok(Run {
                        footprint: Default::default(),
                        answers: vec![answer],
                        result: Ok(image.clone()),
                        drawn: Vec::new(),
                        unanswered: None,
                    });
                }
                Err(RecvTimeoutError::Timeout) => stream
                    .producer
                    .stop
                    .store(options.cancel.as_ref().is_some_and(|it| it.load(Relaxed)), Relaxed),
                Err(RecvTimeoutError::Disconnected) => return Err(failure("a query's thread has ended")),
            }
        }
    }

    /// Makes room at the expense of those that have waited longest, its own tenant's first.
    fn keep(&self, mut stream: Stream) {
        let tenant = stream.reservation.payer().to_owned();
        let is_own = |other: &Stream| other.reservation.payer() == tenant;
        while stream.reservation.resize(FREE_BYTES).is_err() {
            // A tenant's only one is kept regardless, or its query would take quadratic time.
            if self.take(is_own).is_none() {
                stream.reservation.insist(FREE_BYTES);
                break;
            }
        }
        if stream.producer.stop.load(Relaxed) {
            return;
        }
        let mut all = self.0.lock();
        let is_greedy = all.iter().filter(|it| is_own(it)).count() >= MOST_FOR_A_TENANT;
        let oldest = all.iter().position(|it| if is_greedy { is_own(it) } else { all.len() >= MOST_STREAMS });
        oldest.map(|at| all.remove(at));
        all.push(stream);
    }

    /// Drops other streams until their sorts fit: its own tenant's oldest, and then anyone's largest. A cursor that has been
    /// closed is not heard of until its transaction ends, so this is also what frees its sort.
    fn make_room_on_disk(&self, latest: &Stream, room: u64) {
        let is_own = |it: &Stream| it.disk_bytes > 0 && it.reservation.payer() == latest.reservation.payer();
        let next_to_drop = || {
            let mut all = self.0.lock();
            let at = if all.iter().filter(|it| is_own(it)).map(|it| it.disk_bytes).sum::<u64>()
                > room / SHARES_OF_DISK
            {
                all.iter().position(is_own)
            } else if all.iter().map(|it| it.disk_bytes).sum::<u64>() > room {
                (0..all.len()).max_by_key(|&at| all[at].disk_bytes)
            } else {
                None
            };
            at.map(|at| all.remove(at))
        };
        while latest.disk_bytes > 0 && next_to_drop().is_some() {}
    }

    fn take(&self, is_wanted: impl Fn(&Stream) -> bool) -> Option<Stream> {
        let mut all = self.0.lock();
        all.iter().position(is_wanted).map(|at| all.remove(at))
    }

    /// Its memory comes back once the result has been dropped.
    pub fn take_from(&self, is_greedy: &dyn Fn(&str) -> bool) -> Option<impl Send + use<>> {
        let payers = Vec::from_iter(self.0.lock().iter().map(|it| it.reservation.payer().to_owned()));
        let payer = payers.into_iter().find(|payer| is_greedy(payer))?;
        self.take(|it| it.reservation.payer() == payer).map(|it| (it.producer, it.image, it.ground))
    }

    pub fn claims(&self) -> Vec<Claim> {
        self.0.lock().iter().filter_map(|stream| stream.ground.claim()).collect()
    }

    pub fn end_claims(&self, has_ended: impl Fn(Claim) -> bool) {
        while self.take(|stream| stream.ground.claim().is_some_and(&has_ended)).is_some() {}
    }

    pub fn lapse(&self, now: Instant) {
        let has_lapsed = |stream: &mut Stream| {
            stream.reservation.is_recalled()
                || match &stream.ground {
                    Ground::Pin(reader) => reader.strong_count() == 0,
                    Ground::Moment(_, reader, _) => {
                        reader.evicted.initialized() || now > stream.used_at + KEEP_FOR
                    }
                }
        };
        let _lapsed = Vec::from_iter(self.0.lock().extract_if(.., has_lapsed));
    }
}

impl Producer {
    fn start(
        shared: Arc<Shared>,
        image: Image,
        statement: Statement,
        options: &RunOptions,
    ) -> Result<Self, Stop> {
        let ((orders, ordered), (produce, produced), stop) =
            (channel(), channel(), Arc::<AtomicBool>::default());
        let (database, payer) = (Arc::<str>::from(options.database), options.payer.map(String::from));
        let &RunOptions { last, era, is_past, on_miss, limits, .. } = options;
        let (locking, cancel) = (options.locking.clone(), Some(stop.clone()));
        let is_simulated = !shared.config.tuning.threads_may_block;
        let waiters = Waiters::default();
        let watching = waiters.clone();
        let work = move || {
            let (payer, defaults) = (payer.as_deref(), RunOptions::new(&database));
            let options =
                RunOptions { last, era, is_past, on_miss, limits, locking, cancel, payer, ..defaults };
            let counted = std::cell::Cell::new(Duration::ZERO);
            let give = |produced| {
                let so_far = shared.host.thread_time();
                let processor_time = so_far.saturating_sub(counted.replace(so_far));
                shared
                    .front
                    .totals()
                    .add(&database, &sql::DatabaseTotals { processor_time, ..Default::default() });
                produce.send(produced).is_ok()
            };
            // Which of an engine's workers a new thread is given depends on the threads that the process has had.
            let own = is_simulated.then(|| Engine::new(shared.engine.pool().clone()));
            let run = || {
                watching.watch(&shared.host, || {
                    own.as_ref().unwrap_or(&shared.engine).run(&image, &[&statement], &options)
                })
            };
            let disk_bytes = limits.temp_file_limit.unwrap_or(SORTED_BYTES + 2 * image.bytes_in_use());
            let written = || Spill::disk_bytes_left().map_or(0, |left| disk_bytes - left);
            let taker = |answer| give(Produced::Window(answer, written())) && ordered.recv() == Ok(true);
            let sorting_on_disk = shared.pages.spill(&image, disk_bytes, |_, _| None);
            give(Produced::End(Box::new(
                match sorting_on_disk.during(|| sql::window::handing_over(&taker, run)) {
                    Ok((run, _)) => run,
                    Err(error) => Err(Stop::OverLimit(sql::cannot_sort(&error).into())),
                },
            )));
        };
        #[allow(clippy::disallowed_methods, reason = "it runs only while its caller waits")]
        let thread =
            std::thread::Builder::new().name("stream".into()).stack_size(host::STACK_BYTES).spawn(work);
        let thread =
            thread.map_err(|error| failure(&format!("could not start a query's thread: {error}")))?;
        Ok(Self { orders, produced, stop, waiters, awaited: is_simulated.then_some(thread) })
    }
}

fn failure(message: &str) -> Stop {
    Stop::OverLimit(Box::new(SqlError::new(SqlState::INTERNAL, message)))
}
