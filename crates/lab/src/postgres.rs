//! A throwaway PostgreSQL server: the reference for our answers and the rival in our benchmarks.
//!
//! It listens on a free loopback port, trusts the user `postgres`, sorts text by bytes, lives in
//! UTC, and is stopped and deleted when dropped.

use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::{self, fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;

use crate::cluster::Port;

/// PostgreSQL refuses to run as root, so root lends it this user and group.
const NOBODY: u32 = 65534;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// `name=value`, as for `postgres -c`. They override ours, which turn `fsync` off.
    pub settings: Vec<String>,
    pub environment: Vec<(String, OsString)>,
    /// Asks every client for this password, by SCRAM.
    pub password: Option<String>,
}

pub struct Postgres {
    server: Child,
    port: Port,
    installation: Installation,
}

impl Postgres {
    /// Blocks until the server accepts connections, which takes about a second.
    pub fn start(options: &Options) -> Result<Self> {
        let installation = Installation::create(options.password.as_deref())?;
        let port = Port::any()?;
        let mut command = installation.command("postgres");
        command.args(["-h", "127.0.0.1", "-k", "", "-p", &port.number().to_string()]);
        let ours = ["fsync=off", "timezone=UTC"];
        for setting in ours.into_iter().chain(options.settings.iter().map(String::as_str)) {
            command.args(["-c", setting]);
        }
        command.envs(options.environment.iter().cloned());
        command.stdout(Stdio::null()).stderr(File::create(installation.path("log"))?);
        let mut postgres = Self { server: command.spawn().context("starting postgres")?, port, installation };
        postgres.wait_until_ready()?;
        Ok(postgres)
    }

    pub fn port(&self) -> u16 {
        self.port.number()
    }

    pub fn address(&self) -> String {
        self.port.address().to_string()
    }

    /// A connection string for psql and drivers.
    pub fn url(&self) -> String {
        format!("postgresql://postgres@{}/postgres", self.address())
    }

    /// The parent of all the server's processes.
    pub fn pid(&self) -> u32 {
        self.server.id()
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let status = fs::read_to_string(self.installation.path("data/postmaster.pid"));
            if status.is_ok_and(|status| status.lines().any(|line| line.trim() == "ready")) {
                return Ok(());
            }
            if self.server.try_wait()?.is_some() || Instant::now() > deadline {
                bail!("PostgreSQL did not start:\n{}", fs::read_to_string(self.installation.path("log"))?);
            }
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let stop = self.installation.command("pg_ctl").args(["stop", "-W", "-m", "immediate"]).output();
        if !stop.is_ok_and(|output| output.status.success()) {
            let _ = self.server.kill();
        }
        let _ = self.server.wait();
    }
}

/// The programs, and a data directory that they may use.
struct Installation {
    binaries: PathBuf,
    directory: TempDir,
    as_nobody: bool,
}

impl Installation {
    fn create(password: Option<&str>) -> Result<Self> {
        let binaries = binaries()
            .context("PostgreSQL is not installed: install it, or set PG_BIN to the directory of initdb")?;
        let directory = tempfile::Builder::new().prefix("bucketbound-postgres-").tempdir()?;
        let as_nobody = fs::metadata(&directory)?.uid() == 0;
        if as_nobody {
            unix::fs::chown(&directory, Some(NOBODY), Some(NOBODY))?;
        }
        let installation = Self { binaries, directory, as_nobody };
        let mut initdb = installation.command("initdb");
        initdb.args([
            "--username=postgres",
            "--encoding=UTF8",
            "--locale=C",
            "--lc-ctype=C.UTF-8",
            "--no-sync",
        ]);
        if let Some(password) = password {
            fs::write(installation.path("password"), password)?;
            initdb.args(["--auth=scram-sha-256", "--pwfile=password"]);
        }
        let output = initdb.output().context("running initdb")?;
        ensure!(output.status.success(), "initdb failed:\n{}", String::from_utf8_lossy(&output.stderr));
        Ok(installation)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.binaries.join(program));
        command.current_dir(&self.directory).env("PGDATA", self.path("data")).stdin(Stdio::null());
        if self.as_nobody {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

/// The directory of PostgreSQL's programs: `PG_BIN`, the `PATH`, or where packages put them.
fn binaries() -> Option<PathBuf> {
    let mut candidates: Vec<PathBuf> = std::env::var_os("PG_BIN").into_iter().map(Into::into).collect();
    candidates.extend(std::env::var_os("PATH").iter().flat_map(std::env::split_paths));
    for parent in ["/usr/lib/postgresql", "/opt/homebrew/opt", "/usr/local/opt", "/usr"] {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        let mut versions: Vec<_> = entries.map(|entry| entry.path().join("bin")).collect();
        versions.sort();
        candidates.extend(versions.into_iter().rev());
    }
    let complete = |path: &Path| ["initdb", "postgres", "pg_ctl"].iter().all(|name| path.join(name).exists());
    candidates.into_iter().find(|path| complete(path))
}
