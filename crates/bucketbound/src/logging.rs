//! Writes the log so that no trouble with standard error can stop or slow a node.
//!
//! A write there fails if its disk is full or its reader has gone, and blocks for ever if its reader is
//! stuck. Nodes log most when a peer has died, which is just when the others must carry on. So lines go
//! into a bounded buffer, one thread of our own empties it, and what does not fit or cannot be written
//! is dropped and counted.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
    panic::PanicHookInfo,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};

/// Some five thousand lines. As much again may be on its way out.
const BUFFER_BYTES: usize = 1 << 20;
/// How long an ending process waits for its last lines.
const PARTING: Duration = Duration::from_secs(1);

struct State {
    waiting: Vec<u8>,
    is_writing: bool,
    dropped_lines: u64,
}

static STATE: Mutex<State> = Mutex::new(State { waiting: Vec::new(), is_writing: false, dropped_lines: 0 });
static CHANGED: Condvar = Condvar::new();

/// Takes each write as whole lines, and neither blocks nor fails.
pub struct Log;

impl Write for Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let mut state = STATE.lock();
        if state.waiting.len() + lines.len() > BUFFER_BYTES {
            state.dropped_lines += count_lines(lines);
        } else {
            state.waiting.extend_from_slice(lines);
            CHANGED.notify_all();
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() -> io::Result<()> {
    // A handle of our own, so that a write that hangs does not hold the standard library's lock.
    let output = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    std::thread::Builder::new().name("log".into()).spawn(move || drain(output))?;
    // The usual hook writes directly. Stuck there, a node that ought to die would keep its locks.
    std::panic::set_hook(Box::new(on_panic));
    Ok(())
}

/// A broken invariant stops the node: that costs seconds, where guessing could cost a payment. Only a statement's
/// own work is excepted, since all that it has made can be thrown away.
fn on_panic(panic: &PanicHookInfo) {
    let backtrace = Backtrace::capture();
    let is_captured = backtrace.status() == BacktraceStatus::Captured;
    let words = if is_captured { format!("{panic}\n{backtrace}") } else { panic.to_string() };
    if !account::is_panic_contained() {
        say(&words);
        finish();
        std::process::abort();
    }
    say(&format!("a statement failed with XX000 because it {words}"));
    // A panic that cannot unwind is followed by a second, after which the runtime aborts.
    if account::panics() > 1 {
        finish();
    }
}

/// Adds a line as it is, whatever the log's filter and format.
pub fn say(line: &str) {
    let _ = Log.write_all(format!("{line}\n").as_bytes());
}

/// Waits a little for what has been logged to be written.
pub fn finish() {
    CHANGED.wait_while_for(&mut STATE.lock(), |state| state.is_writing || !state.waiting.is_empty(), PARTING);
}

pub fn dropped_lines() -> u64 {
    STATE.lock().dropped_lines
}

fn drain(mut output: File) {
    let (mut lines, mut reported) = (Vec::new(), 0);
    loop {
        let mut state = STATE.lock();
        CHANGED.wait_while(&mut state, |state| state.waiting.is_empty());
        std::mem::swap(&mut lines, &mut state.waiting);
        state.is_writing = true;
        drop(state);

        let lost = lines
            .split_inclusive(|&byte| byte == b'\n')
            .filter(|line| output.write_all(line).is_err())
            .count();
        lines.clear();

        let mut state = STATE.lock();
        state.dropped_lines += lost as u64;
        let dropped = state.dropped_lines;
        drop(state);
        // Only once writing works again, or each report would be the next line to be lost.
        if lost == 0 && dropped > reported {
            tracing::warn!(lines = dropped - reported, "standard error did not take some lines of the log");
            reported = dropped;
        }
        STATE.lock().is_writing = false;
        CHANGED.notify_all();
    }
}

fn count_lines(lines: &[u8]) -> u64 {
    lines.iter().filter(|&&byte| byte == b'\n').count() as u64
}

#[cfg(test)]
mod tests {
    use std::{os::unix::process::ExitStatusExt, process::Command};

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    const PLACE: &str = "PLACE_OF_THE_PANIC";

    /// It runs again in a process of its own for each place.
    #[test]
    fn a_panic_aborts_the_process_unless_it_is_a_statements_own() {
        if let Ok(place) = std::env::var(PLACE) {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            super::start().unwrap();
            let bug = || panic!("in {place}");
            let _ = account::contain(|| {
                if place == "a statement" {
                    bug()
                }
            });
            let _ = account::contain(|| {
                account::uncharged(|| {
                    if place == "a shared cache" {
                        bug()
                    }
                })
            });
            let _ = std::panic::catch_unwind(|| {
                if place == "a task" {
                    bug()
                }
            });
            return super::finish();
        }
        for (place, aborts) in [("a statement", false), ("a shared cache", true), ("a task", true)] {
            let mut again = Command::new(std::env::current_exe().unwrap());
            let ended = again.arg("a_panic_aborts_the_process").env(PLACE, place).output().unwrap();
            assert_eq!(ended.status.signal(), aborts.then_some(Signal::ABORT.as_raw()), "in {place}");
            assert!(String::from_utf8_lossy(&ended.stderr).contains(&format!("in {place}")));
        }
    }
}
