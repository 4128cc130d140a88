//! Writes the log so that no trouble with standard error can stop or slow a node.
//!
//! A write there fails if its disk is full or its reader has gone, and blocks for ever if its reader is
//! stuck. Nodes log most when a peer has died, which is just when the others must carry on. So lines go
//! into a bounded buffer, one thread of our own empties it, and what does not fit or cannot be written
//! is dropped and counted. Only the audit log's lines are kept beyond that, for [`crate::audit`].

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
    panic::PanicHookInfo,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;
use tracing_subscriber::fmt::MakeWriter;

/// Some five thousand lines. As much again may be on its way out.
const BUFFER_BYTES: usize = 1 << 20;
/// So many of the audit log's lines wait while neither standard error nor the bucket takes any.
const MOST_AUDIT_LINES: usize = 50_000;
/// How long an ending process waits for its last lines.
const PARTING: Duration = Duration::from_secs(1);

struct State {
    waiting: Vec<u8>,
    writing_since: Option<Instant>,
    dropped_lines: u64,
    audit_lines: u64,
    /// Those beyond [`MOST_AUDIT_LINES`].
    lost_audit_lines: u64,
    /// The numbers of the audit log's lines that are in `waiting`.
    waiting_audit: Vec<u64>,
    /// Those that have not been written, by number.
    unwritten_audit: BTreeMap<u64, Vec<u8>>,
}

impl State {
    fn is_busy(&self) -> bool {
        self.writing_since.is_some() || !self.waiting.is_empty()
    }
}

static STATE: Mutex<State> = Mutex::new(State {
    waiting: Vec::new(),
    writing_since: None,
    dropped_lines: 0,
    audit_lines: 0,
    lost_audit_lines: 0,
    waiting_audit: Vec::new(),
    unwritten_audit: BTreeMap::new(),
});
static CHANGED: Condvar = Condvar::new();
/// For the one task that settles the audit log's lines.
static AUDIT_CHANGED: Notify = Notify::const_new();

pub struct Logs;

impl MakeWriter<'_> for Logs {
    type Writer = Log;

    fn make_writer(&self) -> Log {
        Log { is_audit: false }
    }

    fn make_writer_for(&self, event: &tracing::Metadata) -> Log {
        Log { is_audit: event.target() == "audit" }
    }
}

/// Takes each write as whole lines, and neither blocks nor fails.
pub struct Log {
    is_audit: bool,
}

impl Write for Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let mut state = STATE.lock();
        let fits = state.waiting.len() + lines.len() <= BUFFER_BYTES;
        if self.is_audit && state.unwritten_audit.len() < MOST_AUDIT_LINES {
            let number = state.audit_lines;
            state.audit_lines += 1;
            state.unwritten_audit.insert(number, lines.into());
            state.waiting_audit.extend(fits.then_some(number));
            AUDIT_CHANGED.notify_one();
        } else if self.is_audit {
            state.lost_audit_lines += 1;
        }
        if !fits {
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
    // `println!` panics once its reader has gone, as after `| head`. A shell expects the status of SIGPIPE.
    if panic.payload_as_str().is_some_and(|it| it.starts_with("failed printing to stdout: Broken pipe")) {
        std::process::exit(141);
    }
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
    let _ = Logs.make_writer().write_all(format!("{line}\n").as_bytes());
}

/// Waits a little for what has been logged to be written.
pub fn finish() {
    CHANGED.wait_while_for(&mut STATE.lock(), |state| state.is_busy(), PARTING);
}

pub fn dropped_lines() -> u64 {
    STATE.lock().dropped_lines
}

pub fn lost_audit_lines() -> u64 {
    STATE.lock().lost_audit_lines
}

pub fn audit_lines() -> u64 {
    STATE.lock().audit_lines
}

/// Waits for more than the first `settled` lines of the audit log, and then for standard error to take them. Returns how many
/// lines that makes, and those of them that it has refused or been too slow for.
pub async fn settle_audit_lines(settled: u64, patience: Duration) -> (u64, Vec<u8>) {
    while audit_lines() == settled {
        AUDIT_CHANGED.notified().await;
    }
    // A write that was stuck before these lines came is given no more time for them.
    let (count, since) = (audit_lines(), STATE.lock().writing_since.unwrap_or_else(Instant::now));
    let may_yet_write =
        |state: &State| state.is_busy() && state.unwritten_audit.range(..count).next().is_some();
    let written = async {
        while may_yet_write(&STATE.lock()) {
            AUDIT_CHANGED.notified().await;
        }
    };
    let _ = tokio::time::timeout_at((since + patience).into(), written).await;
    let unwritten = &mut STATE.lock().unwritten_audit;
    (count, unwritten.extract_if(..count, |_, _| true).flat_map(|(_, line)| line).collect())
}

fn drain(mut output: File) {
    let (mut lines, mut reported) = (Vec::new(), 0);
    loop {
        let mut state = STATE.lock();
        CHANGED.wait_while(&mut state, |state| state.waiting.is_empty());
        std::mem::swap(&mut lines, &mut state.waiting);
        let audit = std::mem::take(&mut state.waiting_audit);
        state.writing_since = Some(Instant::now());
        drop(state);

        let lost = lines
            .split_inclusive(|&byte| byte == b'\n')
            .filter(|line| output.write_all(line).is_err())
            .count();
        lines.clear();

        let mut state = STATE.lock();
        state.dropped_lines += lost as u64;
        let dropped = state.dropped_lines;
        if lost == 0 {
            audit.iter().for_each(|number| drop(state.unwritten_audit.remove(number)));
        }
        drop(state);
        // Only once writing works again, or each report would be the next line to be lost.
        if lost == 0 && dropped > reported {
            tracing::warn!(lines = dropped - reported, "standard error did not take some lines of the log");
            reported = dropped;
        }
        STATE.lock().writing_since = None;
        CHANGED.notify_all();
        AUDIT_CHANGED.notify_one();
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
