//! A machine whose clocks can be made to jump, drift or stand still, from outside, through a file.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::BoxFuture;
use host::{Instant, Machine};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How often the file is read, and sleepers look at the clock again.
pub(super) const TICK: Duration = Duration::from_millis(50);
/// The clock is read every tick, so a gap this long means that the process was paused.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockSetting {
    /// Seconds on the clock for each real one.
    pub rate: f64,
    /// The sum of all jumps of the monotonic clock, which only goes forwards.
    pub ahead: Duration,
    pub wall_offset_seconds: i64,
    /// As on a suspended virtual machine, which wakes up believing that no time has passed.
    pub misses_pauses: bool,
}

impl Default for ClockSetting {
    fn default() -> Self {
        Self { rate: 1.0, ahead: Duration::ZERO, wall_offset_seconds: 0, misses_pauses: false }
    }
}

impl ClockSetting {
    /// A file that is missing or half written is `None`.
    pub fn read(file: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(file).ok()?).ok()
    }

    pub fn write(&self, file: &Path) -> io::Result<()> {
        fs::write(file, serde_json::to_vec(self)?)
    }
}

pub struct FaultyClock {
    dial: Arc<Dial>,
}

struct Dial {
    real: Arc<dyn Machine>,
    state: Mutex<State>,
}

struct State {
    setting: ClockSetting,
    /// The real time of the last reading, and what it showed, jumps aside.
    read_at: Instant,
    shown: Instant,
}

impl FaultyClock {
    /// Follows the [`ClockSetting`] in `file`. All else is left to `real`.
    pub fn new(real: Arc<dyn Machine>, file: PathBuf) -> Self {
        let state = State { setting: ClockSetting::default(), read_at: real.now(), shown: real.now() };
        let dial = Arc::new(Dial { real: real.clone(), state: Mutex::new(state) });
        let followed = Arc::downgrade(&dial);
        real.spawn(Box::pin(async move {
            while let Some(dial) = followed.upgrade() {
                dial.now();
                if let Some(setting) = ClockSetting::read(&file) {
                    let current = &mut dial.state.lock().setting;
                    *current = ClockSetting { ahead: setting.ahead.max(current.ahead), ..setting };
                }
                dial.real.sleep(TICK).await;
            }
        }));
        Self { dial }
    }
}

impl Dial {
    fn now(&self) -> Instant {
        let state = &mut *self.state.lock();
        let now = self.real.now();
        let elapsed = now - std::mem::replace(&mut state.read_at, now);
        if !(state.setting.misses_pauses && elapsed > PAUSE) {
            state.shown = state.shown + elapsed.mul_f64(state.setting.rate);
        }
        state.shown + state.setting.ahead
    }
}

impl Machine for FaultyClock {
    fn now(&self) -> Instant {
        self.dial.now()
    }

    fn wall_micros(&self) -> i64 {
        let Dial { real, state } = &*self.dial;
        let gained = self.now().0.as_micros() as i64 - real.now().0.as_micros() as i64;
        real.wall_micros() + gained + state.lock().setting.wall_offset_seconds * 1_000_000
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (dial, deadline) = (self.dial.clone(), self.now() + duration);
        Box::pin(async move {
            loop {
                let remaining = (deadline - dial.now()).as_secs_f64();
                if remaining == 0.0 {
                    return;
                }
                let real_seconds = (remaining / dial.state.lock().setting.rate).min(TICK.as_secs_f64());
                dial.real.sleep(Duration::from_secs_f64(real_seconds)).await;
            }
        })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.dial.real.spawn(task);
    }

    fn spawn_for(&self, work: host::Work, task: BoxFuture<'static, ()>) {
        self.dial.real.spawn_for(work, task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.dial.real.offload(work);
    }

    fn offload_for_tenant(&self, work: Box<dyn FnOnce() + Send>) {
        self.dial.real.offload_for_tenant(work);
    }

    fn threads(&self) -> usize {
        self.dial.real.threads()
    }

    fn busy_time(&self) -> Duration {
        self.dial.real.busy_time()
    }

    fn stalled_time(&self) -> host::Stalled {
        self.dial.real.stalled_time()
    }

    fn processor_time(&self) -> Duration {
        self.dial.real.processor_time()
    }

    fn random(&self) -> u64 {
        self.dial.real.random()
    }

    fn secret(&self) -> [u8; 32] {
        self.dial.real.secret()
    }

    fn backlog(&self) -> usize {
        self.dial.real.backlog()
    }
}

#[cfg(test)]
mod tests {
    use host::RealMachine;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test]
    async fn it_stands_still_and_jumps() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let stopped = ClockSetting { rate: 0.0, ..ClockSetting::default() };
        stopped.write(file.path()).unwrap();
        let clock = FaultyClock::new(Arc::new(RealMachine::new()), file.path().into());
        tokio::time::sleep(TICK).await;
        let before = clock.now();
        let sleeper = clock.sleep(HOUR);
        ClockSetting { ahead: HOUR, ..stopped }.write(file.path()).unwrap();
        sleeper.await;
        assert_eq!(clock.now() - before, HOUR);
    }

    #[tokio::test]
    async fn it_misses_a_pause() {
        let file = tempfile::NamedTempFile::new().unwrap();
        ClockSetting { misses_pauses: true, ..ClockSetting::default() }.write(file.path()).unwrap();
        let clock = FaultyClock::new(Arc::new(RealMachine::new()), file.path().into());
        tokio::time::sleep(TICK).await;
        let before = clock.now();
        std::thread::sleep(PAUSE + TICK);
        assert_eq!(clock.now(), before);
    }
}
