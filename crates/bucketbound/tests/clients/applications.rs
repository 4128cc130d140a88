//! Frameworks and tools, each on a merchant's database of ours and on a database of PostgreSQL's. A program in
//! `applications/` takes one through its usual cycle, and must print the same for both.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
};

use lab::{
    cluster::{Cluster, Options, Storage},
    postgres::Postgres,
};
use stores::Latency;
use tempfile::TempDir;
use tokio::process::Command;

use crate::run;

pub fn application(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients/applications").join(name)
}

pub fn installed(name: &str) -> PathBuf {
    let folder =
        std::env::var_os("BUCKETBOUND_APPLICATIONS").expect("the folder that applications/install filled");
    PathBuf::from(folder).join(name)
}

/// A cluster and a PostgreSQL, each with an empty database `shop`.
pub struct Both {
    pub ours: Server,
    pub real: Server,
    _running: (Cluster, Postgres),
}

pub struct Server {
    pub port: String,
    pub dir: TempDir,
}

impl Both {
    pub async fn start() -> Self {
        let logical =
            lab::postgres::Options { settings: vec!["wal_level=logical".into()], ..Default::default() };
        let (dir, postgres) = (tempfile::tempdir().unwrap(), Postgres::start(&logical).unwrap());
        let mut options = Options::new(env!("CARGO_BIN_EXE_bucketbound"), dir.path(), 2);
        options.storage = Storage::Local { latency: Latency::NONE, capacity: Default::default() };
        let cluster = Cluster::start(options).await.unwrap();
        let ours = Server { port: cluster.node(0).sql.port().to_string(), dir };
        let real = Server { port: postgres.port().to_string(), dir: tempfile::tempdir().unwrap() };
        for server in [&ours, &real] {
            run(server.client("createdb").arg("shop")).await;
        }
        Self { ours, real, _running: (cluster, postgres) }
    }
}

impl Server {
    pub fn client(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command
            .envs([
                ("PGHOST", "127.0.0.1"),
                ("PGPORT", &self.port),
                ("PGUSER", "postgres"),
                ("PGDATABASE", "shop"),
            ])
            .envs([("PSQLRC", "/dev/null"), ("PGTZ", "UTC")])
            .env("JDBC_URL", format!("jdbc:postgresql://127.0.0.1:{}/shop?user=postgres", self.port))
            .current_dir(&self.dir);
        command
    }

    /// What a program writes to its standard output. Logs go to the other, and hold times.
    pub async fn output(&self, command: &mut Command) -> String {
        let output = command.kill_on_drop(true).output().await.unwrap();
        assert!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

pub fn assert_same(ours: &str, real: &str) {
    let first = ours.lines().zip(real.lines()).find(|(ours, real)| ours != real);
    assert!(ours == real, "the first lines that differ, ours and PostgreSQL's: {first:#?}\nin\n{ours}");
    assert!(!ours.is_empty());
}

pub async fn prints_the_same(prepare: impl Fn(&Server) -> Command) {
    let Both { ours, real, _running } = Both::start().await;
    let (mut here, mut there) = (prepare(&ours), prepare(&real));
    let (here, there) = tokio::join!(ours.output(&mut here), real.output(&mut there));
    assert_same(&here, &there);
}

async fn cycle(program: &str) {
    prints_the_same(|server| {
        let mut command = match program.rsplit('.').next() {
            Some("py") => server.client(installed("python/bin/python")),
            Some("rb") => server.client("ruby"),
            Some("js") => server.client("node"),
            _ => server.client("java"),
        };
        command.env("NODE_PATH", installed("node_modules")).env("CLASSPATH", installed("jars/*"));
        command.arg(application(program));
        command
    })
    .await;
}

#[tokio::test]
async fn psql_describes_everything() {
    prints_the_same(|server| {
        let mut psql = server.client("psql");
        psql.arg("--file").arg(application("with_psql.psql"));
        psql
    })
    .await;
}

/// It needs an older SQLAlchemy than Alembic is tried with.
#[tokio::test]
#[ignore = "needs the frameworks: run ./test applications"]
async fn superset() {
    prints_the_same(|server| {
        let mut python = server.client(installed("superset/bin/python"));
        python.arg(application("with_superset.py"));
        python
    })
    .await;
}

macro_rules! cycles {
    ($($name:ident: $program:literal,)+) => {$(
        #[tokio::test]
        #[ignore = "needs the frameworks: run ./test applications"]
        async fn $name() {
            cycle($program).await;
        }
    )+};
}

cycles! {
    django: "with_django.py",
    django_tenants: "with_django_tenants.py",
    alembic: "with_alembic.py",
    pgcli: "with_pgcli.py",
    procrastinate: "with_procrastinate.py",
    graphile_worker: "with_graphile_worker.js",
    active_record: "with_active_record.rb",
    knex: "with_knex.js",
    sequelize: "with_sequelize.js",
    typeorm: "with_typeorm.js",
    drizzle: "with_drizzle.js",
    mikro_orm: "with_mikro_orm.js",
    prisma: "with_prisma.js",
    pg_boss: "with_pg_boss.js",
    flyway: "java/WithFlyway.java",
    liquibase: "java/WithLiquibase.java",
    hibernate: "java/WithHibernate.java",
}
