//! Random interleavings of three connections that lock rows and tables, with PostgreSQL as the model. A short
//! `lock_timeout` turns each wait into an error, so the same statements must wait on both. `ROUNDS` and `SEED` are as
//! for the other generated tests.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    pair::{Pair, Servers, Verdict, report},
    wire::Request,
};

const SET_UP: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int, n int); \
    CREATE TABLE v (id int, n int, name text DEFAULT 'a', amount numeric DEFAULT 1.50, PRIMARY KEY (name, amount, id)); \
    INSERT INTO t SELECT generate_series(1, 5), 0; INSERT INTO u SELECT * FROM t; INSERT INTO v SELECT * FROM t; \
    CREATE TABLE other (a int); CREATE TABLE child (id int REFERENCES t); CREATE SEQUENCE q; \
    CREATE VIEW w AS SELECT n, id FROM t WHERE id < 5; CREATE VIEW nested AS SELECT 1 AS one, id FROM w JOIN u USING (id); \
    CREATE VIEW first_two AS SELECT id FROM v ORDER BY id LIMIT 2; CREATE VIEW shared AS SELECT id FROM t FOR KEY SHARE; \
    CREATE TABLE p (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF p FOR VALUES FROM (0) TO (3); \
    CREATE TABLE high PARTITION OF p DEFAULT; INSERT INTO p SELECT * FROM t; \
    CREATE TABLE r (id int, n int) PARTITION BY RANGE (id); CREATE TABLE bare PARTITION OF r FOR VALUES FROM (0) TO (3); \
    CREATE TABLE keyed PARTITION OF r FOR VALUES FROM (3) TO (5); ALTER TABLE keyed ADD PRIMARY KEY (id); \
    CREATE TABLE rest PARTITION OF r DEFAULT; INSERT INTO r SELECT * FROM t; CREATE TABLE altered (a int); \
    CREATE TABLE late_child (id int REFERENCES t INITIALLY DEFERRED); CREATE TABLE postings (id int); \
    CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1); CREATE TABLE owned (id int REFERENCES owners ON DELETE CASCADE); \
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE v SET n = 0 WHERE id = NEW.id; RETURN NULL; END $$; \
    CREATE CONSTRAINT TRIGGER post AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post(); \
    CREATE FUNCTION run(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE got int; BEGIN \
        EXECUTE query; GET DIAGNOSTICS got = ROW_COUNT; RETURN got; END $$; \
    CREATE FUNCTION fail_after(query text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'got %', run(query); END $$; \
    CREATE FUNCTION undo(query text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN \
        RETURN fail_after(query); EXCEPTION WHEN raise_exception THEN RETURN SQLERRM; END $$; \
    CREATE FUNCTION attempt(query text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN \
        RETURN run(query); EXCEPTION WHEN lock_not_available THEN RETURN 'busy'; END $$";
/// `@` is a table, `#` a row, `%` a locking clause and `?` a mode. None changes a value, so snapshots make no difference.
const LOCKING: &[&str] = &[
    "SELECT id FROM @ WHERE id = # %",
    "SELECT id, 'x' FROM @ WHERE id = # OR id = 1 ORDER BY id %",
    "SELECT id FROM @ ORDER BY id DESC LIMIT 2 %",
    // Not with SKIP LOCKED, where PostgreSQL keeps its lock on one half of a row that it skips for the other.
    "SELECT a.id FROM @ a JOIN t b USING (id) WHERE id = # FOR SHARE FOR UPDATE OF b NOWAIT",
    "SELECT id FROM nested WHERE id = # FOR UPDATE",
    "SELECT a.id FROM @ a JOIN @ b ON a.id + 1 = b.id WHERE a.id = # FOR UPDATE OF b",
    "WITH next AS (SELECT id FROM @ ORDER BY id LIMIT 1 %) SELECT sum(id) FROM next",
    "UPDATE @ SET n = 0 WHERE id = (SELECT id FROM @ ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    "UPDATE @ SET n = 0 WHERE id = # RETURNING n",
    "SELECT id FROM first_two ORDER BY id %",
    "SELECT count(*) FROM shared",
    "SELECT x FROM (SELECT id + 1 AS x FROM @ ORDER BY id) s LIMIT 2 %",
    "SELECT id FROM @, unnest(ARRAY[#]) x, (VALUES (1)) one WHERE id = x %",
    "WITH c AS (SELECT id FROM @ WHERE id = #) SELECT id FROM c JOIN @ USING (id) %",
    "SELECT s.id FROM @ a, LATERAL (SELECT id FROM @ WHERE id = a.id) s WHERE a.id = # FOR NO KEY UPDATE OF s",
    "SELECT id, nextval('q') > 0 FROM @ WHERE id = # ORDER BY id %",
    "SELECT id FROM t JOIN v USING (id) WHERE id = # FOR KEY SHARE OF t, v NOWAIT",
    "SELECT id FROM low WHERE id = # %",
    "SELECT id FROM bare ORDER BY id %",
    "SELECT id FROM keyed ORDER BY id %",
    "SELECT pg_advisory_xact_lock(id) FROM t WHERE id = #",
    "DO $$ DECLARE c CURSOR FOR SELECT id FROM @ WHERE id = # %; BEGIN FOR job IN c LOOP END LOOP; END $$",
    "WITH changed AS (UPDATE @ SET n = 0 WHERE id = # RETURNING n) INSERT INTO other SELECT n FROM changed WHERE n > 0",
    "DO $$ DECLARE got int; BEGIN UPDATE @ SET n = 0 WHERE id = # RETURNING n INTO got; END $$",
];
const IN_BLOCK: &[&str] = &[
    "LOCK @ IN ? MODE",
    "LOCK @ IN ? MODE NOWAIT",
    "LOCK owned IN ? MODE",
    "LOCK altered IN ? MODE",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "COMMIT",
    "ROLLBACK",
];
/// Only one connection sends these, since here they do not wait for each other.
const BLIND: &[&str] = &[
    "UPDATE @ SET n = 0 WHERE id = #",
    "UPDATE @ SET id = id WHERE id = #",
    "UPDATE v SET id = 9 WHERE id = #; UPDATE v SET id = # WHERE id = 9",
    "DELETE FROM t WHERE id = #; INSERT INTO t VALUES (#, 0)",
    "INSERT INTO child VALUES (#); DELETE FROM child",
    "INSERT INTO late_child VALUES (#)",
    "INSERT INTO postings VALUES (#)",
    "INSERT INTO late_child VALUES (#); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED",
    "TRUNCATE altered",
    "ALTER TABLE altered ADD b int; ALTER TABLE altered DROP b",
    "INSERT INTO t VALUES (#, 0) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE t.n > 0",
    "DELETE FROM owners; INSERT INTO owners VALUES (1)",
];

/// Two connections' new rows in a table without a key are different rows.
const NEW_ROW: &str =
    "INSERT INTO u VALUES (9, 0); SELECT id FROM u WHERE id = 9 %; DELETE FROM u WHERE id = 9";

const CURSOR: &str = "DECLARE c CURSOR FOR SELECT id, n FROM @ WHERE id = # %; FETCH ALL c; CLOSE c";
/// The cursor makes the UPDATE run before the node has come to the end of the query.
const FIRST_QUERY: &str = "BEGIN; SAVEPOINT s; UPDATE @ SET n = 0 WHERE id = # RETURNING n; DECLARE c CURSOR FOR TABLE other; FETCH c; CLOSE c";

/// A bit for each table whose rows it may take with SKIP LOCKED.
fn claims(sql: &str) -> u8 {
    let names = ["t w nested shared", "u nested", "v first_two", "p low", "r bare keyed"];
    let mentions = |name| sql.contains("SKIP LOCKED") && sql.split([' ', ',']).any(|word| word == name);
    names.iter().enumerate().map(|(bit, names)| u8::from(names.split(' ').any(mentions)) << bit).sum()
}

/// Gives the error's code, if any, and whether the answer was 'busy'.
async fn ask_both(pair: &mut Pair, sql: &str, story: &str) -> Result<(String, bool)> {
    let request = Request::parse(sql);
    match pair.compare(&request).await? {
        Verdict::Same(reply) => Ok((reply.state, reply.lines.iter().any(|line| line.contains("busy")))),
        // Ours locks its rows at DECLARE, and PostgreSQL's at FETCH.
        Verdict::Different { ours, real }
            if sql.starts_with("DECLARE") && ours.state == "55P03" && real.state == "55P03" =>
        {
            Ok((ours.state, false))
        }
        Verdict::Refused(ours) => anyhow::bail!("{story}{}", ours.message),
        Verdict::Different { ours, real } => anyhow::bail!("{story}{}", report(&request, &ours, &real)),
    }
}

/// Each with whether it is in a block.
async fn three_sessions(servers: &Servers, seed: u64) -> Result<Vec<(Pair, bool)>> {
    let mut sessions = Vec::new();
    for _ in 0..3 {
        let mut pair = servers.in_databases(seed).await?;
        pair.compare_script(seed, &["SET lock_timeout = '30ms'".into()]).await?;
        sessions.push((pair, false));
    }
    Ok(sessions)
}

fn statement(random: &mut StdRng, forms: &[&str]) -> String {
    let mut pick = |choices: &[&str]| choices.choose(random).expect("there are choices").to_string();
    let clause = pick(&["FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE"])
        + &pick(&["", " NOWAIT", " SKIP LOCKED"]);
    pick(forms)
        .replace('@', &pick(&["t", "t", "u", "v", "w", "p", "r"]))
        .replace('#', &pick(&["1", "2", "3", "4", "5"]))
        .replace('?', &pick(&sql::locks::Mode::NAMES.map(|(name, _)| name)))
        .replace('%', &clause)
}

/// Returns how many statements had to wait.
async fn round(servers: &Servers, seed: u64) -> Result<usize> {
    let (random, mut story, mut waits) = (&mut StdRng::seed_from_u64(seed), format!("seed {seed}:\n"), 0);
    servers.in_new_databases(seed).await?.compare_script(seed, &[SET_UP.into()]).await?;
    let mut sessions = three_sessions(servers, seed).await?;
    let has_blind_writer = seed.is_multiple_of(3);
    // What SKIP LOCKED has taken is skipped here until its transaction ends, even after ROLLBACK TO.
    let (mut claimed, mut given_back) = ([0; 3], [0; 3]);
    for _ in 0..60 {
        let who = random.random_range(0..3);
        let (pair, is_open) = &mut sessions[who];
        let mut sql = match random.random_range(0..6) {
            0 if !*is_open => statement(random, &[FIRST_QUERY]),
            kind if !*is_open && (kind < 4 || has_blind_writer) => "BEGIN; SAVEPOINT s".into(),
            0 | 1 => statement(random, IN_BLOCK),
            2 | 3 if has_blind_writer && who == 0 => statement(random, BLIND),
            4 if *is_open && random.random_ratio(2, 3) => statement(random, &[NEW_ROW, CURSOR]),
            _ => {
                let sql = statement(random, LOCKING);
                match ["run", "fail_after", "attempt", "undo"].get(random.random_range(0..8)) {
                    Some(&"undo") if sql.contains("SKIP LOCKED") => sql,
                    Some(function) => format!("SELECT {function}($query${sql}$query$)"),
                    None => sql,
                }
            }
        };
        *is_open = sql.starts_with("BEGIN") || *is_open && !["COMMIT", "ROLLBACK"].contains(&&*sql);
        if (0..3).any(|other| other != who && given_back[other] & claims(&sql) != 0) {
            sql = sql.replace("SKIP LOCKED", "NOWAIT");
        }
        story += &format!("{who}: {sql}\n");
        let (state, was_busy) = ask_both(pair, &sql, &story).await?;
        let has_failed = !state.is_empty();
        waits += usize::from(state == "55P03");
        claimed[who] |= claims(&sql);
        match &*sql {
            _ if !*is_open => (claimed[who], given_back[who]) = (0, 0),
            "SAVEPOINT s" => claimed[who] = 0,
            _ if has_failed || sql == "ROLLBACK TO s" => given_back[who] |= claimed[who],
            _ if was_busy => given_back[who] |= claims(&sql),
            _ => {}
        }
        // The read follows the release of any lock to the owner, so that no other connection can overtake that.
        let next = if has_failed && *is_open { "ROLLBACK TO s; TABLE other" } else { "TABLE other" };
        if has_failed || ["ROLLBACK", "COMMIT"].iter().any(|end| sql.starts_with(end)) {
            pair.compare_script(seed, &[next.into()]).await?;
        }
    }
    Ok(waits)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_same_statements_wait_fail_and_skip_as_in_postgres() -> Result<()> {
    compare_waits(Servers::start().await?, 48).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_rows_of_heaps_are_locked_as_in_postgres() -> Result<()> {
    compare_waits(Servers::with_only_heaps().await?, 16).await
}

async fn compare_waits(servers: Servers, rounds: u64) -> Result<()> {
    let (first, count) = (setting("SEED", 0), setting("ROUNDS", rounds));
    let rounds = stream::iter(first..first + count).map(|seed| round(&servers, seed));
    let waits: Vec<_> = rounds.buffer_unordered(8).try_collect().await?;
    assert!(waits.iter().sum::<usize>() as u64 >= count, "{waits:?}");
    Ok(())
}

const LEDGER: &str = "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE done (job int); CREATE TABLE polls AS SELECT 0 AS n; \
    CREATE TABLE entries (id int); \
    CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE r SET n = n + 100 WHERE id = NEW.id; RETURN NULL; END $$; \
    CREATE CONSTRAINT TRIGGER enter AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION enter(); \
    CREATE FUNCTION pay(name text, account int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE funds int; BEGIN \
        EXECUTE format('SELECT n FROM %I WHERE id = $1 FOR UPDATE', name) INTO funds USING account; \
        IF funds < -1 THEN RAISE 'only %', funds; END IF; \
        EXECUTE format('UPDATE %I SET n = $2 - 2 WHERE id = $1', name) USING account, funds; RETURN funds; END $$; \
    CREATE FUNCTION work(job int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN \
        DELETE FROM jobs WHERE id = job; INSERT INTO done VALUES (job); RETURN job; END $$; \
    CREATE FUNCTION drain() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN LOOP \
        SELECT id INTO job FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; EXIT WHEN NOT FOUND; RETURN NEXT work(job); END LOOP; END $$; \
    CREATE FUNCTION sift() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN FOR job IN SELECT id FROM jobs ORDER BY id LOOP \
        PERFORM FROM jobs WHERE id = job FOR UPDATE SKIP LOCKED; IF FOUND THEN RETURN NEXT work(job); END IF; END LOOP; END $$";
/// Each comes first in its transaction, since ours would not see the jobs that came after its snapshot.
const CLAIMING: &[&str] = &[
    "BEGIN",
    "BEGIN; TABLE other",
    "BEGIN; SELECT * FROM drain()",
    "BEGIN; SELECT * FROM sift()",
    "BEGIN; SELECT work((SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED))",
    "BEGIN; UPDATE @ SET n = n + 1 WHERE id = # RETURNING n; DECLARE c CURSOR FOR TABLE other; FETCH c; CLOSE c",
];
/// Each reads only what it has locked.
const PAYING: &[&str] = &[
    "SELECT pay('@', #)",
    "SELECT attempt($$SELECT pay('@', #)$$)",
    "UPDATE @ SET n = n + 3 WHERE id = # RETURNING n",
    "UPDATE bare SET n = n + 5 WHERE id = # RETURNING n",
    "SELECT n FROM @ WHERE id = # FOR SHARE",
    "INSERT INTO entries VALUES (#)",
    // The first row stands for the second.
    "SELECT FROM owners FOR UPDATE; UPDATE polls SET n = (SELECT n + 1 FROM polls); TABLE polls",
];

async fn round_of_payments(servers: &Servers, seed: u64) -> Result<()> {
    let (random, mut story) = (&mut StdRng::seed_from_u64(seed), format!("seed {seed}:\n"));
    let mut auditor = servers.in_new_databases(seed).await?;
    auditor.compare_script(seed, &[SET_UP.into(), LEDGER.into()]).await?;
    let mut sessions = three_sessions(servers, seed).await?;
    for turn in 0..60 {
        let who = random.random_range(0..3);
        let (pair, is_open) = &mut sessions[who];
        let sql = match (random.random_range(0..5), *is_open) {
            (0, false) => format!("INSERT INTO jobs VALUES ({})", if random.random() { turn } else { -turn }),
            (1..4, false) => statement(random, CLAIMING),
            (0 | 1, true) => "COMMIT".into(),
            (2, true) if random.random() => statement(random, &[&CURSOR.replace('%', "FOR UPDATE")]),
            _ => statement(random, PAYING),
        };
        story += &format!("{who}: {sql}\n");
        let has_failed = !ask_both(pair, &sql, &story).await?.0.is_empty();
        *is_open = !has_failed && (sql.starts_with("BEGIN") || *is_open && sql != "COMMIT");
        if !*is_open {
            ask_both(pair, if has_failed { "ROLLBACK; TABLE other" } else { "TABLE other" }, &story).await?;
        }
    }
    for table in ["t", "u", "v", "p", "r", "jobs", "done", "polls"] {
        ask_both(&mut auditor, &format!("SELECT * FROM {table} ORDER BY 1"), &story).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn code_that_locks_first_commits_what_it_does_in_postgres() -> Result<()> {
    let (servers, first, count) = (Servers::start().await?, setting("SEED", 0), setting("ROUNDS", 48));
    let rounds = stream::iter(first..first + count).map(|seed| round_of_payments(&servers, seed));
    rounds.buffer_unordered(8).try_collect().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_hears_what_deferred_triggers_raise_and_draw() -> Result<()> {
    let servers = Servers::start().await?;
    let set_up = "CREATE TABLE t (n int); CREATE SEQUENCE q; CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE WARNING 'number %', nextval('q'); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER warn AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()";
    let mut pair = servers.in_new_databases(0).await?;
    pair.compare_script(0, &[set_up.into()]).await?;
    for queries in [
        &["INSERT INTO t VALUES (1), (2)"][..],
        &["BEGIN; INSERT INTO t VALUES (1); TABLE t; COMMIT"],
        &["BEGIN", "INSERT INTO t VALUES (1)", "COMMIT"],
        &["BEGIN", "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2); COMMIT"],
        &["SELECT pg_advisory_lock(1)", "INSERT INTO t VALUES (1)"],
    ] {
        for sql in queries.iter().chain(&["SELECT currval('q')"]) {
            let request = Request::parse(sql);
            let (ours, real) = (pair.ours.send(&request).await?, pair.real.send(&request).await?);
            assert_eq!((ours.lines, ours.notices), (real.lines, real.notices), "{sql} in {queries:?}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn advisory_locks_in_functions_exclude_each_other() -> Result<()> {
    let servers = Servers::start().await?;
    let set_up =
        "CREATE FUNCTION take(kind text, key int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE got text; BEGIN
        EXECUTE format('SELECT pg_%s($1)', kind) INTO got USING key; RETURN got; END $$";
    servers.in_new_databases(0).await?.compare_script(0, &[set_up.into()]).await?;
    let mut sessions = [servers.in_databases(0).await?, servers.in_databases(0).await?];
    for (who, sql) in [
        (0, "BEGIN"),
        (
            0,
            "SELECT take('advisory_xact_lock', 1), take('advisory_xact_lock_shared', 2), take('try_advisory_xact_lock', 3)",
        ),
        (1, "SET lock_timeout = '30ms'"),
        (1, "SELECT take('try_advisory_xact_lock', key) FROM generate_series(1, 4) key"),
        (1, "SELECT take('advisory_xact_lock', 1)"),
        (1, "BEGIN"),
        (1, "SELECT take('try_advisory_xact_lock_shared', key) FROM generate_series(1, 4) key"),
        (1, "SELECT take('advisory_xact_lock', 3)"),
        (1, "ROLLBACK"),
        (0, "SELECT take('try_advisory_xact_lock', key) FROM generate_series(1, 4) key"),
        (0, "COMMIT"),
        (1, "SET lock_timeout = 0; SELECT take('advisory_xact_lock', 1)"),
    ] {
        ask_both(&mut sessions[who], sql, "").await?;
    }
    Ok(())
}
