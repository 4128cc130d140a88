//! Real PostgreSQL clients against a real cluster, with a password and TLS.
//!
//! The drivers' tests are ignored unless asked for, because `./test` installs the drivers first.

mod applications;
mod certificates;
mod drivers;
mod dumps;
mod feed;
mod loops;
mod security;
mod tools;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use lab::cluster::{Cluster, Options};
use tempfile::TempDir;
use tokio::process::Command;

const PASSWORD: &str = "correct horse";

fn programs() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients/programs")
}

/// What a command printed. Panics unless it succeeds.
async fn run(command: &mut Command) -> String {
    attempt(command)
        .await
        .unwrap_or_else(|printed| panic!("{:?} failed:\n{printed}", command.as_std().get_args()))
}

async fn attempt(command: &mut Command) -> Result<String, String> {
    let output = tokio::time::timeout(Duration::from_secs(180), command.kill_on_drop(true).output()).await;
    let output = output.expect("it hangs").unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim_end().into();
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

async fn issue_certificate(dir: &Path) {
    let request = "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -days 2 \
                       -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1";
    run(Command::new("openssl").args(request.split(' ')).current_dir(dir)).await;
}

/// Two nodes, and two merchants of which the payer has 10,000 cents.
struct Platform {
    cluster: Cluster,
    dir: TempDir,
}

impl Platform {
    async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        issue_certificate(dir.path()).await;
        let mut options = Options::new(env!("CARGO_BIN_EXE_bucketbound"), dir.path(), 2);
        for node in &mut options.nodes {
            node.env.insert("BUCKETBOUND_PASSWORD".into(), PASSWORD.into());
            for (flag, file) in [("--tls-cert", "certificate.pem"), ("--tls-key", "key.pem")] {
                node.args.push(format!("{flag}={}", dir.path().join(file).display()));
            }
        }
        let platform = Self { cluster: Cluster::start(options).await.unwrap(), dir };
        let set_up = "CREATE DATABASE payer; CREATE DATABASE payee;
            CREATE TABLE payer.payments (key text PRIMARY KEY, amount numeric(12, 2), at timestamptz, reference uuid);
            CREATE TABLE payer.balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
            CREATE TABLE payee.balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
            INSERT INTO payer.balances VALUES (1, 10000); INSERT INTO payee.balances VALUES (1, 0)";
        run(&mut platform.psql(0, set_up)).await;
        platform
    }

    /// A program that finds the node, as the administrator, in the usual variables.
    fn client(&self, node: usize, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let (mut command, certificate) = (Command::new(program), self.dir.path().join("certificate.pem"));
        command
            .envs([("PGHOST", "127.0.0.1"), ("PGUSER", "postgres"), ("PGDATABASE", "postgres")])
            .envs([("PGPASSWORD", PASSWORD), ("PGSSLMODE", "verify-full"), ("PSQLRC", "/dev/null")])
            .envs([("PGSSLROOTCERT", &certificate), ("NODE_EXTRA_CA_CERTS", &certificate)])
            .env("PGPORT", self.cluster.node(node).sql.port().to_string());
        command
    }

    fn psql(&self, node: usize, query: &str) -> Command {
        let mut psql = self.client(node, "psql");
        psql.args(["--quiet", "--no-align", "--tuples-only", "--no-password", "--command", query]);
        psql
    }

    /// Each program pays 1,999 cents once. To force a retry, it gives the payer a cent in between.
    async fn check_paid_once(&self) {
        let balances = "SELECT cents FROM payer.balances; SELECT cents FROM payee.balances";
        assert_eq!(run(&mut self.psql(1, balances)).await, "8002\n1999");
    }
}
