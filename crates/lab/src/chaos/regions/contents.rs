//! What a standby is shipped beside the workload, and how it is compared with its primary.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::PATIENCE;
use crate::{
    client::{Answer, Connection, Failure, Login},
    cluster::Cluster,
    history::Moment,
};

const PAUSE: Duration = Duration::from_millis(200);
/// Enough for a change that bypasses the log.
const LARGE_ROWS: u32 = 20_000;

/// One try through any node. A fenced cluster lets in only a session that names a moment.
async fn send(
    cluster: &Cluster,
    database: &str,
    as_of: Option<Moment>,
    sql: &str,
) -> Result<Vec<Answer>, Failure> {
    let (addresses, as_of) = (cluster.sql_addresses(), as_of.map(|moment| moment.to_string()));
    let stream = TcpStream::connect(addresses[rand::random_range(0..addresses.len())]).await;
    let stream = stream.map_err(|error| Failure::NeverSent(error.to_string()))?;
    let login = Login { database: database.into(), ..Login::default() };
    let setting = as_of.as_deref().map(|moment| ("bucketbound.as_of", moment));
    Connection::open_with(stream, &login, setting).await?.query(sql).await
}

/// A standby refuses writes until it has applied its last window.
pub async fn insist(
    cluster: &Cluster,
    database: &str,
    as_of: Option<Moment>,
    sql: &str,
) -> Result<Vec<Answer>> {
    let began = Instant::now();
    loop {
        match timeout(PATIENCE, send(cluster, database, as_of, sql)).await.with_context(|| sql.to_owned())? {
            Ok(answers) => return Ok(answers),
            Err(failure)
                if matches!(failure.code(), None | Some("40001" | "25006")) && began.elapsed() < PATIENCE => {
            }
            Err(failure) => bail!("{} gave {failure}, for: {sql}", cluster.location()),
        }
        sleep(PAUSE).await;
    }
}

/// The first column, in order.
async fn column(cluster: &Cluster, database: &str, as_of: Option<Moment>, sql: &str) -> Result<Vec<String>> {
    let answers = insist(cluster, database, as_of, sql).await?;
    let rows = answers.iter().flat_map(|answer| &answer.rows);
    let mut texts = Vec::from_iter(rows.map(|row| row.text(0).unwrap_or("NULL").to_owned()));
    texts.sort();
    Ok(texts)
}

pub async fn now(cluster: &Cluster) -> Result<Moment> {
    let told = column(cluster, "postgres", None, "SELECT now()").await?;
    told.first().and_then(|it| Moment::parse(it)).with_context(|| format!("now() gave {told:?}"))
}

fn creation(name: &str, rows: u32) -> String {
    format!(
        "CREATE DATABASE {name}; CREATE TABLE {name}.t (n int PRIMARY KEY, v text); \
         INSERT INTO {name}.t SELECT n, md5(n || '{name}') || md5(n || 'x') || md5(n || 'y') FROM generate_series(1, {rows}) n"
    )
}

/// A role and a slot that the seed lacks, whatever becomes of the churn.
pub async fn begin(cluster: &Cluster) -> Result<()> {
    insist(cluster, "postgres", None, &format!("{}; CREATE ROLE rx", creation("x", 10))).await?;
    for sql in
        ["CREATE PUBLICATION feed FOR TABLE t", "SELECT pg_create_logical_replication_slot('x', 'pgoutput')"]
    {
        insist(cluster, "x", None, sql).await?;
    }
    Ok(())
}

/// A large one, whose outcome does not matter.
pub async fn load(cluster: &Cluster) {
    let _ = send(cluster, "postgres", None, &creation("last_load", LARGE_ROWS)).await;
}

/// Many attempts fail, rightly.
pub async fn churn(cluster: &Cluster, seed: u64, is_over: &Cell<bool>) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    while !is_over.get() {
        let [name, other] = [(); 2].map(|()| format!("x{}", random.random_range(0..6)));
        let (database, sql) = match random.random_range(0..12) {
            0..3 => ("postgres", creation(&name, [10, LARGE_ROWS][random.random_range(0..2)])),
            3 => ("postgres", format!("CREATE DATABASE {name} TEMPLATE {other}")),
            4 => ("postgres", format!("DROP DATABASE {name}")),
            5 => ("postgres", format!("UPDATE {name}.t SET v = md5(v); UPDATE {other}.t SET v = v || n")),
            6 => ("postgres", format!("DELETE FROM {name}.t WHERE n % 7 = {}", random.random_range(0..7))),
            7 => (
                "postgres",
                format!("CREATE ROLE r{name} LOGIN; GRANT CONNECT ON DATABASE {other} TO r{name}"),
            ),
            8 => ("postgres", format!("ALTER ROLE r{name} CONNECTION LIMIT {}", random.random_range(1..100))),
            9 => (&*name, "CREATE PUBLICATION feed FOR TABLE t".into()),
            _ => (&*name, format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")),
        };
        let _ = send(cluster, database, None, &sql).await;
        sleep(PAUSE).await;
    }
    Ok(())
}

/// Roles and slots. No moment can be named for them, so they are read once they have stopped changing.
#[derive(Debug, PartialEq)]
pub struct Access(Vec<String>);

impl Access {
    pub async fn of(cluster: &Cluster) -> Result<Self> {
        let sql = "SELECT concat_ws(' ', 'role', rolname, rolcanlogin, rolconnlimit) FROM pg_roles; \
            SELECT concat_ws(' ', 'slot', slot_name, database, confirmed_flush_lsn) FROM pg_replication_slots";
        column(cluster, "postgres", None, sql).await.map(Self)
    }

    pub async fn expect_at(&self, standby: &Cluster) -> Result<()> {
        let found = Self::of(standby).await?;
        ensure!(found == *self, "the standby has {found:?}, where the primary had {self:?}");
        let count = |start: &str| self.0.iter().filter(|it| it.starts_with(start)).count();
        let (roles, slots) = (count("role rx"), count("slot"));
        ensure!(roles > 0 && slots > 0, "too little was compared: {self:?}");
        eprintln!("It has the same {roles} roles and {slots} slots");
        Ok(())
    }
}

/// Every row of every database, as of `moment` at the primary and as of `theirs` at the standby.
pub async fn expect_equal(
    primary: &Cluster,
    moment: Moment,
    standby: &Cluster,
    theirs: Option<Moment>,
) -> Result<()> {
    let both = async |database: &str, sql: &str| {
        let (expected, found) = tokio::try_join!(
            column(primary, database, Some(moment), sql),
            column(standby, database, theirs, sql)
        )?;
        let difference = expected.iter().zip(&found).find(|(one, other)| one != other);
        ensure!(
            expected == found,
            "as of {moment} the primary has {} rows, and the standby {}, in {database}, for: {sql}\nThe first that differ: {difference:?}",
            expected.len(),
            found.len()
        );
        Ok(expected)
    };
    let compare = async |name: &String| {
        let mut rows = 0;
        for table in both(name, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'").await? {
            rows += both(name, &format!("SELECT row_to_json(it) FROM {table} it")).await?.len();
        }
        anyhow::Ok(rows)
    };
    let names = both("postgres", "SELECT datname FROM pg_database WHERE datname <> 'postgres'").await?;
    let rows: Vec<_> = stream::iter(&names).map(compare).buffered(8).try_collect().await?;
    let rows: usize = rows.iter().sum();
    ensure!(rows > 0, "nothing was compared");
    eprintln!("It has the same {rows} rows in {} databases as its primary had at {moment}", names.len());
    Ok(())
}
