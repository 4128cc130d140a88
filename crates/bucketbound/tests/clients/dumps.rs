//! Moving in and out with pg_dump. PostgreSQL's own dump of the result says whether anything was lost on the way.

use std::path::PathBuf;

use crate::{
    applications::{Both, Server, application, assert_same},
    attempt, run,
};

impl Server {
    async fn play(&self, database: &str, script: PathBuf) {
        run(self.client("psql").args(["--set=ON_ERROR_STOP=on", "--file"]).arg(script).arg(database)).await;
    }

    async fn dump(&self, database: &str, options: &[&str]) -> PathBuf {
        let file = self.dir.path().join(format!("{database}{}.dump", options.concat()));
        run(self.client("pg_dump").args(options).arg("--file").arg(&file).arg(database)).await;
        file
    }

    /// Without the lines that differ from one run to the next.
    async fn contents(&self, database: &str) -> String {
        let dump = self.output(self.client("pg_dump").arg(database)).await;
        Vec::from_iter(
            dump.lines().filter(|line| !line.contains("restrict ") && !line.starts_with("-- Dumped")),
        )
        .join("\n")
    }

    /// Into a new database, by psql or else by pg_restore.
    async fn restore(&self, database: &str, dump: PathBuf, is_text: bool) {
        run(self.client("createdb").arg(database)).await;
        match is_text {
            true => self.play(database, dump).await,
            false => drop(
                run(self.client("pg_restore").args(["--single-transaction", "--dbname", database]).arg(dump))
                    .await,
            ),
        }
    }
}

const FORMS: [(&str, &[&str]); 3] =
    [("plain", &[]), ("inserts", &["--column-inserts"]), ("custom", &["--format=custom"])];

#[tokio::test]
async fn a_dump_of_ours_restores_into_postgres() {
    let both = Both::start().await;
    let (ours, real) = (&both.ours, &both.real);
    for server in [ours, real] {
        server.play("shop", application("billing.sql")).await;
        server.play("shop", application("views.sql")).await;
    }
    // PostgreSQL itself respells a few things when it reads its own dump.
    real.restore("expected", real.dump("shop", &[]).await, true).await;
    // Two of the views come back in other words, so they are compared by their answers, and then dropped.
    let check = "TABLE renamed; TABLE grown; DROP VIEW renamed, grown";
    let contents = async |database| {
        real.output(real.client("psql").args(["--command", check, database])).await
            + &real.contents(database).await
    };
    let expected = contents("expected").await;
    for (name, options) in FORMS {
        real.restore(name, ours.dump("shop", options).await, name != "custom").await;
        assert_same(&contents(name).await, &expected);
    }
}

#[tokio::test]
async fn a_dump_of_postgres_restores_here() {
    let both = Both::start().await;
    let (ours, real) = (&both.ours, &both.real);
    real.play("shop", application("billing.sql")).await;
    real.restore("expected", real.dump("shop", &[]).await, true).await;
    for (name, options) in FORMS {
        ours.restore(name, real.dump("shop", options).await, name != "custom").await;
        assert_same(&ours.contents(name).await, &real.contents("expected").await);
    }
}

/// Each table is several times what one statement may hold, and has another kind of key.
#[tokio::test]
async fn a_large_table_is_dumped_in_slices_of_one_snapshot() {
    const KEYS: [&str; 3] = ["", ", PRIMARY KEY (n)", ", PRIMARY KEY (part, amount, name)"];
    let both = Both::start().await;
    let psql = |command: &str| {
        let mut psql = both.ours.client("psql");
        psql.args(["--quiet", "--no-align", "--tuples-only", "--command", command]);
        psql
    };
    for (table, key) in KEYS.iter().enumerate() {
        run(&mut psql(&format!(
            "CREATE TABLE t{table} (n int, part int, amount numeric, name text, cents int, filler text{key});
             INSERT INTO t{table} SELECT n, n % 2, n % 1000 / 8.0, n, 0, repeat('x', 5000) FROM generate_series(1, 4000) n"
        )))
        .await;
    }
    run(&mut psql("ALTER DATABASE shop SET bucketbound.statement_memory = '8MB'")).await;
    // Every payment leaves the sum at zero, and changes both ends of a table.
    let pay = "UPDATE t1 SET cents = cents + 1 WHERE n = 1; UPDATE t1 SET cents = cents - 2 WHERE n = 4000;
               UPDATE t2 SET cents = cents + 1 WHERE part = 1 AND amount = 999 / 8.0 AND n = 999";
    let payments = async {
        loop {
            run(&mut psql(pay)).await;
        }
    };
    run(&mut psql(pay)).await;
    let in_parallel = ["--format=directory", "--jobs=3"];
    let dumps = tokio::select! {
        dumps = async { [both.ours.dump("shop", &[]).await, both.ours.dump("shop", &in_parallel).await] } => dumps,
        () = payments => unreachable!(),
    };
    let check = "SELECT count(*), count(DISTINCT n), sum(cents) FROM (TABLE t0 UNION ALL TABLE t1 UNION ALL TABLE t2) t";
    for (name, dump) in ["copy", "parallel"].into_iter().zip(dumps) {
        both.real.restore(name, dump, name == "copy").await;
        assert_eq!(
            run(both.real.client("psql").args(["-At", "--command", check, name])).await,
            "12000|4000|0"
        );
    }

    let (file, count) = (both.ours.dir.path().join("binary"), "SELECT count(DISTINCT n) FROM t2");
    run(&mut psql(&format!(r"\copy t2 TO '{}' BINARY", file.display()))).await;
    let load = format!(r"\copy t2 FROM '{}' BINARY", file.display());
    let loaded =
        run(both.real.client("psql").args(["-Atq", "-c", "TRUNCATE t2", "-c", &load, "-c", count, "copy"]))
            .await;
    assert_eq!(loaded, "4000");
    let sorted = run(&mut psql("COPY (TABLE t0 ORDER BY name) TO STDOUT")).await;
    assert_eq!(sorted.lines().count(), 4000);
    let fetched = run(psql("SELECT * FROM t0").args(["--set", "FETCH_COUNT=3000"])).await;
    assert_eq!(fetched.lines().count(), 4000);
    let whole = attempt(&mut psql("TABLE t0")).await.unwrap_err();
    assert!(whole.contains("memory"), "the limit would not have stopped a dump in one piece: {whole:.200}");
}

/// A transaction may write 256 MiB. The first two COPYs are staged too, and fail when their rows are copied or read.
#[tokio::test]
async fn a_table_too_large_for_a_transaction_is_restored_whole_or_not_at_all() {
    let both = Both::start().await;
    let psql = |commands: &[&str]| {
        let mut psql = both.ours.client("psql");
        psql.arg("-Atq").args(commands.iter().flat_map(|command| ["--command", command]));
        psql
    };
    let load = |rows: usize, last: &str| {
        format!(
            r"\copy t (n, filler) FROM PROGRAM 'seq -f %.0f,%%s {rows} | sed s/%s/{}/; echo {last}' CSV",
            "x".repeat(990)
        )
    };
    let check = "SELECT count(*), count(DISTINCT id), sum(n), sum(length(filler)),
                 (SELECT count(*) FROM pg_tables WHERE schemaname LIKE 'pg_temp%') FROM t";
    run(&mut psql(&[
        "CREATE TABLE t (id serial, n int CHECK (n > 0), filler text); INSERT INTO t (n) VALUES (1)",
    ]))
    .await;
    for (last, complaint) in [("0,x", "violates check constraint"), ("1,x,x", "extra data")] {
        let output = psql(&[&load(80_000, last), check]).output().await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert_eq!(output.stdout, b"1|1|1||0\n");
    }
    assert_eq!(run(&mut psql(&[&load(300_000, "7,"), check])).await, "300002|300002|45000150008|297000000|0");
}

/// The last release let such a view be stored, since it showed `pg_shdepend` as empty.
#[tokio::test]
async fn a_view_of_a_catalog_that_cannot_be_read_is_dumped_and_restored() {
    let both = Both::start().await;
    let send =
        async |database, sql| attempt(both.ours.client("psql").args(["--command", sql, database])).await;
    send("shop", "CREATE VIEW owned AS SELECT objid, deptype FROM pg_shdepend WHERE deptype = 'o'")
        .await
        .unwrap();
    both.ours.restore("again", both.ours.dump("shop", &[]).await, true).await;
    for sql in ["TABLE owned", "SELECT count(*) FROM owned", "TABLE pg_shdepend"] {
        assert!(send("again", sql).await.unwrap_err().contains("the system table pg_shdepend"), "{sql}");
    }
}

/// The rows travel in pieces of a megabyte, but are one statement.
#[tokio::test]
async fn a_copied_row_may_refer_to_a_much_later_one() {
    let both = Both::start().await;
    let copy = |parent| format!(r"\copy t FROM PROGRAM 'seq -f %.0f,{parent} 200000' CSV");
    let psql = |command: &str| {
        let mut psql = both.ours.client("psql");
        psql.args(["--command", command]);
        psql
    };
    run(&mut psql("CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t)")).await;
    assert!(attempt(&mut psql(&copy(200_001))).await.unwrap_err().contains("violates foreign key"));
    assert_eq!(run(&mut psql(&copy(200_000))).await, "COPY 200000");
}

#[tokio::test]
async fn a_dump_that_creates_its_database_keeps_its_grants_and_settings() {
    let both = Both::start().await;
    let set_up = r#"CREATE USER "Mill"; CREATE USER clerk; GRANT ALL ON DATABASE shop TO "Mill";
        GRANT CONNECT ON DATABASE shop TO clerk; REVOKE ALL ON DATABASE shop FROM PUBLIC;
        ALTER DATABASE shop SET TimeZone = 'Asia/Tokyo'; ALTER DATABASE shop SET search_path = "Books", public;
        ALTER DATABASE shop CONNECTION LIMIT 9; ALTER ROLE clerk IN DATABASE shop SET app.branch = 'it''s'"#;
    let mut dumps = Vec::new();
    for server in [&both.real, &both.ours] {
        let send = async |sql| run(server.client("psql").args(["--command", sql, "postgres"])).await;
        send(set_up).await;
        let dump = server.dump("shop", &["--create"]).await;
        send("DROP DATABASE shop").await;
        server.play("postgres", dump).await;
        let again = server.output(server.client("pg_dump").args(["--create", "shop"])).await;
        let is_about_it = |line: &&str| line.contains("DATABASE shop") && !line.starts_with("CREATE");
        dumps.push(Vec::from_iter(again.lines().filter(is_about_it)).join("\n"));
    }
    assert_same(&dumps[1], &dumps[0]);
}

#[tokio::test]
async fn a_limit_that_a_role_chose_is_not_restored_as_its_ceiling() {
    let Both { ours, real, .. } = &Both::start().await;
    let send =
        async |role, sql| run(ours.client("psql").args(["-AtqU", role, "--command", sql, "postgres"])).await;
    let limit = "ALTER ROLE mill IN DATABASE copy SET statement_timeout";
    send("postgres", "CREATE DATABASE copy").await;
    send("postgres", "CREATE USER mill; GRANT ALL ON DATABASE copy, postgres TO mill").await;
    let [ceiling, chosen] = ["'55s'", "'50s'"].map(|time| format!("{limit} = {time}"));
    send("postgres", &ceiling).await;
    send("mill", &chosen).await;
    let dump = ours.dump("copy", &["--create"]).await;
    send("postgres", "DROP DATABASE copy").await;
    run(real.client("createuser").arg("mill")).await;
    for server in [ours, real] {
        server.play("postgres", dump.clone()).await;
    }
    let stored = send("postgres", "SELECT is_ceiling, value FROM pg_access.settings ORDER BY 1").await;
    assert_eq!(stored, "f|50s\nt|55s");
}

#[tokio::test]
async fn a_restored_definition_means_what_its_original_did() {
    let both = Both::start().await;
    let (definitions, probes) = include_str!("applications/meanings.sql").split_once("-- Probes").unwrap();
    let send = async |server: &Server, database: &str, sql: &str| {
        run(server.client("psql").args(["-Atq", "--command", sql, database])).await
    };
    for server in [&both.real, &both.ours] {
        send(server, "shop", definitions).await;
    }
    send(&both.ours, "shop", "GRANT CONNECT ON ALL DATABASES TO clerk").await;
    let (expected, dump) = (send(&both.real, "shop", probes).await, both.ours.dump("shop", &[]).await);
    for server in [&both.real, &both.ours] {
        server.restore("restored", dump.clone(), true).await;
        assert_same(&send(server, "restored", probes).await, &expected);
    }
}

#[tokio::test]
async fn a_fleet_table_survives_a_dump() {
    let both = Both::start().await;
    let ours = &both.ours;
    let psql = async |database: &str, sql: &str| {
        ours.output(ours.client("psql").args(["-At", "--command", sql, database])).await
    };
    psql("shop", "CREATE TABLE t AS SELECT 7 AS a").await;
    run(ours.client("createdb").arg("reports")).await;
    psql(
        "reports",
        "IMPORT FOREIGN SCHEMA public FROM SERVER fleet INTO public OPTIONS (databases 'sho*', like 'shop')",
    )
    .await;
    psql("reports", "COMMENT ON FOREIGN TABLE t IS 'All shops'; COMMENT ON COLUMN t.a IS 'Cents'").await;
    assert!(psql("reports", "\\det+").await.contains("databases 'sho*'"));
    assert!(psql("reports", "\\d t").await.contains("database|name"));
    let dump = ours.dump("reports", &[]).await;
    both.real.restore("again", dump.clone(), true).await;
    ours.restore("again", dump, true).await;
    assert_same(&ours.contents("reports").await, &ours.contents("again").await);
    assert_eq!(psql("again", "TABLE t").await.trim(), "shop|7");
}
