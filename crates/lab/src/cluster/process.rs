//! Child processes that can be killed, paused and started again, and never outlive us.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{ExitStatus, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use host::Usage;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, setpriority_process, waitid};
use tokio::{
    net::TcpStream,
    sync::SetOnce,
    time::{sleep, timeout},
};

const START_LIMIT: Duration = Duration::from_secs(120);

/// A process group that is killed when this is dropped, or when we die, however we die.
///
/// Its leader is a shell that waits for the end of a pipe that only we hold. Being in another
/// group also spares the children a terminal's Ctrl-C, so that we can stop them in order.
pub(crate) struct Family {
    leader: std::process::Child,
}

impl Family {
    pub fn new() -> anyhow::Result<Arc<Self>> {
        let mut shell = std::process::Command::new("/bin/sh");
        shell.args(["-c", "trap '' HUP TERM; read _; kill -s KILL 0"]).process_group(0);
        let leader = shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        Ok(Arc::new(Self { leader: leader.context("cannot start /bin/sh")? }))
    }

    pub fn adopt(&self, command: &mut tokio::process::Command) {
        command.process_group(self.leader.id() as i32);
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.leader.wait();
    }
}

/// All that it takes to start a process.
pub struct Launch {
    pub argv: Vec<String>,
    /// Added to our own variables, of which it gets all but `AWS_*`.
    pub env: BTreeMap<String, String>,
    /// Its output, appended to by each of its lives.
    pub log: PathBuf,
    /// It is ready once this accepts connections.
    pub address: SocketAddr,
    /// Whether it gives way to other processes when cores are short.
    pub yields: bool,
}

pub struct Process {
    pub launch: Launch,
    family: Arc<Family>,
    life: Mutex<Life>,
    /// Variables for its later lives, which override the launch's.
    later_env: Mutex<BTreeMap<String, String>>,
}

#[derive(Clone)]
struct Life {
    pid: u32,
    exit: Arc<SetOnce<ExitStatus>>,
}

impl Process {
    pub(crate) fn spawn(family: Arc<Family>, launch: Launch) -> anyhow::Result<Self> {
        let life = Mutex::new(launch.spawn(&family, &BTreeMap::new())?);
        Ok(Self { life, launch, family, later_env: Mutex::default() })
    }

    /// Of its latest life.
    pub fn pid(&self) -> u32 {
        self.life.lock().pid
    }

    /// Once it has ended, its number may be another process's, or a thread's.
    fn living_pid(&self) -> anyhow::Result<u32> {
        let life = self.life.lock();
        anyhow::ensure!(life.exit.get().is_none(), "the process has ended");
        Ok(life.pid)
    }

    /// `None` while it is running or paused.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.life.lock().exit.get().copied()
    }

    pub async fn exited(&self) -> ExitStatus {
        let exit = self.life.lock().exit.clone();
        *exit.wait().await
    }

    /// Waits until it accepts connections. Fails, with the end of its log, if it exits first.
    pub async fn ready(&self) -> anyhow::Result<()> {
        let accepts = async {
            while TcpStream::connect(self.launch.address).await.is_err() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        let problem = tokio::select! {
            biased;
            status = self.exited() => format!("ended ({status})"),
            accepted = timeout(START_LIMIT, accepts) => match accepted {
                Ok(()) => return Ok(()),
                Err(_) => format!("accepted no connection in {START_LIMIT:?}"),
            },
        };
        bail!(
            "`{}` {problem}. {} ends:\n{}",
            self.launch.argv.join(" "),
            self.launch.log.display(),
            self.log_tail()
        )
    }

    /// The last lines that it wrote.
    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.launch.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(15)..].join("\n")
    }

    /// `kill -9`. Returns when it is gone.
    pub async fn kill(&self) {
        self.signal(Signal::KILL);
        self.exited().await;
    }

    /// Sends SIGTERM and waits for the exit, killing it if that takes longer than `patience`.
    pub async fn terminate(&self, patience: Duration) -> ExitStatus {
        self.signal(Signal::TERM);
        self.resume();
        if timeout(patience, self.exited()).await.is_err() {
            self.signal(Signal::KILL);
        }
        self.exited().await
    }

    /// Returns when it has stopped. On a busy machine its threads run on for a while after the signal.
    pub async fn pause(&self) {
        self.signal(Signal::STOP);
        let Some(pid) = Pid::from_raw(self.pid() as i32) else { return };
        let peek = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        while self.exit_status().is_none() && matches!(waitid(WaitId::Pid(pid), peek), Ok(None)) {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Stops it for 200 ms in every second.
    pub async fn stall(&self, length: Duration) {
        for _ in 0..length.as_secs() {
            self.pause().await;
            sleep(Duration::from_millis(200)).await;
            self.resume();
            sleep(Duration::from_millis(800)).await;
        }
    }

    /// How often a node has lost its lease. Its log says so, and outlasts its lives.
    pub fn fences(&self) -> anyhow::Result<usize> {
        Ok(String::from_utf8_lossy(&std::fs::read(&self.launch.log)?).matches("fenced; starting").count())
    }

    pub fn hang_up(&self) {
        self.signal(Signal::HUP);
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Takes effect when it is next started.
    pub fn set_variable(&self, name: &str, value: impl ToString) {
        self.later_env.lock().insert(name.into(), value.to_string());
    }

    /// Kills it if need be, and starts it again without waiting until it is [ready](Self::ready).
    pub async fn respawn(&self) -> anyhow::Result<()> {
        self.kill().await;
        *self.life.lock() = self.launch.spawn(&self.family, &self.later_env.lock())?;
        Ok(())
    }

    /// Of its latest life, which must not have ended.
    pub fn usage(&self) -> anyhow::Result<Usage> {
        Ok(Usage::of(self.living_pid()?)?)
    }

    /// The most memory that its latest life, which must not have ended, has had resident.
    pub fn peak_resident_bytes(&self) -> anyhow::Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.living_pid()?))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(peak.context("/proc has an unknown format")?.trim().parse::<u64>()? << 10)
    }

    /// What its latest life, which must not have ended, has had fetched from a device.
    pub fn bytes_read(&self) -> anyhow::Result<u64> {
        let counts = fs::read_to_string(format!("/proc/{}/io", self.living_pid()?))?;
        let read = counts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
        Ok(read.context("/proc has an unknown format")?.parse()?)
    }

    fn signal(&self, signal: Signal) {
        let life = self.life.lock();
        if let (None, Some(pid)) = (life.exit.get(), Pid::from_raw(life.pid as i32)) {
            // It can only fail because the process has just ended.
            let _ = kill_process(pid, signal);
        }
    }
}

impl Launch {
    fn spawn(&self, family: &Family, more_env: &BTreeMap<String, String>) -> anyhow::Result<Life> {
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        // A developer's own AWS settings must never point a test cluster at a real bucket.
        let inherited = std::env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"AWS_"));
        let mut command = tokio::process::Command::new(&self.argv[0]);
        command.args(&self.argv[1..]).env_clear().envs(inherited).envs(&self.env).envs(more_env);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        family.adopt(&mut command);
        let mut child = command.spawn().with_context(|| format!("cannot start {}", self.argv[0]))?;

        let life = Life { pid: child.id().expect("not yet waited for"), exit: Arc::default() };
        if self.yields {
            // Its threads, which it has yet to start, inherit this.
            let _ = setpriority_process(Pid::from_raw(life.pid as i32), 15);
        }
        let exit = life.exit.clone();
        tokio::spawn(async move { exit.set(child.wait().await.expect("it is our child")) });
        Ok(life)
    }
}
