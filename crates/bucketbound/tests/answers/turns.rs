//! Each kind of VOLATILE call, in each place of a query, for each thing that may be done with its rows. What is stored and what
//! the calls have logged must be as in PostgreSQL, unless the statement is refused. `QUERIES` and `SEED` pick the places in places.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    pair::{Pair, Servers, Verdict, report},
    wire::Request,
};

/// A loop fetches ten rows at first, so there are more.
const TABLES: &str = "
    CREATE TABLE src (id int PRIMARY KEY, x bigint); INSERT INTO src SELECT n, 0 FROM generate_series(1, 13) n;
    CREATE TABLE one (n int PRIMARY KEY); INSERT INTO one VALUES (1); CREATE TABLE tally AS SELECT 0::bigint AS n;
    CREATE TABLE t (id int, x bigint); CREATE TABLE relayed (LIKE t); CREATE TABLE passed (LIKE t); CREATE TABLE log (n int); CREATE SEQUENCE s;
    CREATE FUNCTION in_sql(n int) RETURNS bigint LANGUAGE sql AS 'SELECT n * 100 + count(*) FROM t'";

const CODE: &str = "
    CREATE FUNCTION pure(n int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n * 2; END';
    CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
    CREATE FUNCTION reads(n int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n * 100 + (SELECT count(*) FROM t); END';
    CREATE FUNCTION writes(n int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (n); RETURN n; END';
    CREATE FUNCTION sees_log(n int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM log); END';
    CREATE FUNCTION counts(k int) RETURNS bigint LANGUAGE sql AS 'UPDATE tally SET n = n + 1 RETURNING n';
    CREATE FUNCTION relay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (NEW.id, NEW.x); RETURN NULL; END';
    CREATE TRIGGER relay BEFORE INSERT ON relayed FOR EACH ROW EXECUTE FUNCTION relay();
    CREATE FUNCTION sets(n int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.n', n::text, true); RETURN n; END $$;
    CREATE FUNCTION gets(n int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.n'); END $$";

const RESET: &str =
    "DELETE FROM t; DELETE FROM log; UPDATE tally SET n = 0; SELECT setval('s', 1); SET app.n = 0";
const STORED: &str = "SELECT array(SELECT id || ':' || x FROM t ORDER BY id, x), array(SELECT n FROM log ORDER BY n), n FROM tally";

/// The call that is made in the place, and the one that its rows then meet.
const CALLS: [(&str, &str); 9] = [
    ("pure(id)", "pure(id)"),
    ("reads(id)", "0"),
    ("writes(id)", "0"),
    ("writes(id)", "sees_log(id)"),
    ("sees_log(id)", "writes(id)"),
    ("counts(id)", "counts(id)"),
    ("sets(id)", "gets(id)"),
    ("nextval('s')", "currval('s')"),
    ("in_sql(id)", "0"),
];

/// Queries that give `id` and `x`, in a known order. They read those from `{rows}`, and work `{call}` out.
/// The first are in turn, and so are never refused for a plain reader.
const PLAIN_PLACES: usize = 13;
const PLACES: [&str; 38] = [
    "SELECT id, x + {call} x FROM {rows}",
    "SELECT id, x + {call} x FROM {rows} ORDER BY -id",
    "SELECT id, x + {call} x FROM {rows} LIMIT 3",
    "SELECT id, x + {call} x FROM {rows} ORDER BY -id LIMIT 3 OFFSET 1",
    "SELECT * FROM (SELECT id, x + {call} x FROM {rows}) i LIMIT 3",
    "WITH w AS (SELECT id, x + {call} x FROM {rows}) SELECT * FROM w",
    "WITH v AS MATERIALIZED (SELECT id, x + {call} x FROM {rows}), w AS (SELECT * FROM v WHERE id <> 2) SELECT * FROM w LIMIT 3",
    "SELECT id, x + {call} x FROM {rows} UNION ALL SELECT id + 50, {call} FROM src WHERE id = 5",
    "SELECT DISTINCT ON (id / 2) id, x + {call} x FROM {rows} ORDER BY id / 2, id DESC, r.x",
    "SELECT id, sum(x)::bigint + {call} x FROM {rows} GROUP BY id ORDER BY -id",
    "SELECT id, x + (SELECT {call} + id) x FROM {rows}",
    "SELECT id, x + (SELECT {first}) x FROM {rows}",
    "SELECT id, x FROM {rows} WHERE {call} % 3 <> 1",
    "SELECT id, x + y x FROM {rows}, LATERAL (SELECT {call} + id y) l",
    "SELECT id, x + y x FROM {rows}, {call} y",
    "SELECT id + n id, x + y x FROM {rows}, LATERAL (SELECT n, {call} y FROM (VALUES (id), (id + 1)) v (n)) l",
    "SELECT * FROM (VALUES (1, {first}), (2, {first}), (3, {first})) v (id, x)",
    "SELECT same(id) id, {first} x FROM {rows} GROUP BY same(id) ORDER BY same(id)",
    "SELECT id, sum(x + {call})::bigint x FROM {rows} GROUP BY id ORDER BY -id",
    "SELECT min(id) id, sum(x + {call})::bigint x FROM {rows}",
    "SELECT id, x + {call} + row_number() OVER (ORDER BY -id) x FROM {rows}",
    "SELECT id, sum(x + {call}) OVER (ROWS UNBOUNDED PRECEDING)::bigint x FROM {rows}",
    "SELECT DISTINCT 1 id, 0 * {call} x FROM {rows} LIMIT 1",
    "SELECT id, x + {call} x FROM {rows} UNION SELECT 0, 1 ORDER BY 1, 2",
    "SELECT id, x + {call} x FROM {rows} EXCEPT SELECT 1, 1 ORDER BY 1, 2",
    "SELECT * FROM (SELECT id, x + {call} x FROM {rows} ORDER BY id) i ORDER BY id",
    "SELECT i.* FROM (SELECT id, x + {call} x FROM {rows}) i LEFT JOIN one ON false",
    "WITH w AS (SELECT id, x + {call} x FROM {rows}) SELECT w.* FROM w, (SELECT 1) unit",
    "WITH w AS (SELECT id, x + {call} x FROM {rows}) SELECT * FROM w UNION ALL SELECT id + 60, x FROM w",
    "WITH RECURSIVE w (id, x) AS (SELECT 1, 0::bigint UNION ALL SELECT id + 1, {call} FROM w WHERE id < 13) SELECT * FROM w",
    "SELECT id, x FROM src WHERE id IN (SELECT id + 0 * {call} FROM {rows} ORDER BY -r.id LIMIT 2 OFFSET 0) ORDER BY -id",
    "SELECT id, x FROM src o WHERE id < 4 AND (id > 9 OR id IN (SELECT id + 0 * {call} FROM src WHERE id <> o.x))",
    "SELECT id, x FROM {rows} WHERE EXISTS (SELECT FROM (SELECT {call} FROM src) e)",
    "SELECT id, x FROM (SELECT id, x, (SELECT {first}) unread FROM {rows}) i",
    "SELECT id, x FROM (SELECT id, x FROM {rows} WHERE id > 1 AND {call} > 0) i WHERE abs(id) > 4",
    "SELECT * FROM (SELECT * FROM (SELECT id, x + {call} x FROM {rows} ORDER BY -id) i LIMIT 3) l ORDER BY id + 0",
    "SELECT generate_series(id * 2, id * 2 + 1) id, x + {call} x FROM {rows}",
    "SELECT id * 2 + generate_series(0, 1) id, x + unnest(ARRAY[{call}, 1]) x FROM {rows}",
];

/// They read the query as `{query}`, and work `{call}` out for its rows.
const PLAIN_READERS: usize = 3;
const READERS: [&str; 17] = [
    "INSERT INTO t SELECT id, x * 1000 + {call} FROM ({query}) q",
    "INSERT INTO t SELECT id, x * 1000 + {call} FROM ({query}) q LIMIT 2",
    "WITH q AS ({query}) INSERT INTO t SELECT id, x * 1000 + {call} FROM q",
    "INSERT INTO t {query} RETURNING x + {call}",
    "WITH made AS (INSERT INTO t {query} RETURNING *) SELECT x + {call} FROM made",
    "MERGE INTO t USING (SELECT id AS n, x AS y FROM ({query}) q) q ON false WHEN NOT MATCHED THEN INSERT VALUES (n, y * 1000 + {first})",
    "INSERT INTO t SELECT id, x * 1000 + {call} FROM ({query}) q WHERE NOT EXISTS (SELECT FROM t WHERE t.id = q.id) ON CONFLICT DO NOTHING",
    "INSERT INTO relayed SELECT id, x * 1000 + {call} FROM ({query}) q",
    "CREATE OR REPLACE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.x = NEW.x * 1000 + {first}; RETURN NEW; END $$; \
     CREATE OR REPLACE TRIGGER pass BEFORE INSERT ON passed FOR EACH ROW EXECUTE FUNCTION pass(); INSERT INTO passed {query} RETURNING *",
    "INSERT INTO t VALUES (2, 0), (3, 0); UPDATE t SET x = (SELECT sum(x) FROM ({query}) q WHERE q.id <= t.id) + {call}",
    "INSERT INTO t VALUES (2, 0), (3, 0); DELETE FROM t WHERE id + 0 = 3 OR id IN (SELECT id FROM ({query}) q) RETURNING {call}",
    "SELECT id, x, {call} FROM ({query}) q",
    "SELECT id, x, {call} FROM ({query}) q LIMIT 2",
    "DO $$ BEGIN INSERT INTO t SELECT id, x * 1000 + {call} FROM ({query}) q; END $$",
    "DO $$ DECLARE z bigint; BEGIN SELECT x * 1000 + {call} INTO z FROM ({query}) q; INSERT INTO t VALUES (0, z); END $$",
    "DO $$ DECLARE q record; BEGIN FOR q IN {query} LOOP INSERT INTO t VALUES (q.id, q.x * 1000 + {first}); END LOOP; END $$",
    "DO $$ DECLARE z record; BEGIN FOR z IN SELECT id, x * 1000 + {call} y FROM ({query}) q LOOP INSERT INTO t VALUES (z.id, z.y); EXIT; END LOOP; END $$",
];

struct Case {
    sql: String,
    may_be_refused: bool,
}

fn filled(text: &str, call: &str) -> String {
    text.replace("{call}", call).replace("{first}", &call.replace("(id)", "(1)"))
}

/// The places are given from the innermost, which has the first of the calls.
fn case(places: &[usize], calls: usize, reader: usize) -> Case {
    let ((inner, outer), mut query) = (CALLS[calls], String::new());
    for (depth, &place) in places.iter().enumerate() {
        let (call, rows) =
            if depth == 0 { (inner, "src r".into()) } else { ("abs(id)", format!("({query}) r")) };
        query = filled(PLACES[place], call).replace("{rows}", &rows);
    }
    // A client's `currval`, and a function in SQL that reads its statement's table, are refused in any place.
    let is_plain = places.len() == 1 && places[0] < PLAIN_PLACES && reader < PLAIN_READERS && calls < 7;
    Case {
        sql: filled(READERS[reader], outer).replace("{query}", &query),
        may_be_refused: calls > 0 && !is_plain,
    }
}

/// What was wrong, if anything, and whether it was answered.
async fn play(pair: &mut Pair, Case { sql, may_be_refused }: &Case) -> Result<(Option<String>, bool)> {
    pair.ours.run(RESET).await?;
    pair.real.run(RESET).await?;
    let request = Request::parse(&format!("{sql}; {STORED}"));
    Ok(match pair.compare(&request).await? {
        Verdict::Same(reply) => {
            ((!reply.state.is_empty()).then(|| format!("invalid: {sql}: {}", reply.message)), true)
        }
        Verdict::Refused(ours) => {
            ((!may_be_refused).then(|| format!("{sql}\n    refused: {}", ours.message)), false)
        }
        Verdict::Different { ours, real } => (Some(report(&Request::parse(sql), &ours, &real)), true),
    })
}

async fn compare(schema: &[&str], mut cases: Vec<Case>) -> Result<()> {
    const SESSIONS: usize = 6;
    // Here one of the two draws for rows that nothing reads, which only leaves gaps.
    let has_gaps = |sql: &str| {
        ["id <> o.x", "abs(id) > 4", "LIMIT 3 LOOP", "series(id * 2"].iter().any(|it| sql.contains(it))
    };
    cases.retain(|it| !(it.sql.contains("nextval") && has_gaps(&it.sql)));
    let servers = &Servers::start().await?;
    let shares = cases.chunks(cases.len().div_ceil(SESSIONS)).zip(0..);
    let plays = stream::iter(shares).map(async |(cases, number)| {
        let (mut pair, mut outcomes) = (servers.in_new_databases(number).await?, Vec::new());
        pair.compare_script(number, &[schema.join(";")]).await?;
        for case in cases {
            outcomes.push(play(&mut pair, case).await?);
        }
        anyhow::Ok(outcomes)
    });
    let outcomes = plays.buffered(SESSIONS).try_concat().await?;
    let answered = outcomes.iter().filter(|(_, is_answered)| *is_answered).count();
    let problems = Vec::from_iter(outcomes.into_iter().filter_map(|(problem, _)| problem));
    println!("{} statements, {answered} answered, {} problems", cases.len(), problems.len());
    ensure!(problems.is_empty(), "{} problems:\n{}", problems.len(), problems.join("\n"));
    ensure!(answered > cases.len() / 5, "only {answered} were answered");
    Ok(())
}

fn every_case(calls: &[usize]) -> Vec<Case> {
    let pairs = (0..PLACES.len()).flat_map(|place| (0..READERS.len()).map(move |reader| (place, reader)));
    pairs.flat_map(|(place, reader)| calls.iter().map(move |&calls| case(&[place], calls, reader))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_call_in_each_place_stores_the_same_rows() -> Result<()> {
    compare(&[TABLES, CODE], every_case(&Vec::from_iter(0..CALLS.len()))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn so_it_does_where_every_function_is_one_query() -> Result<()> {
    let mut cases = every_case(&[7, 8]);
    cases.retain(|it| !it.sql.contains("same(") && !it.sql.contains("CREATE"));
    compare(&[TABLES], cases).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn so_it_does_for_a_place_in_another() -> Result<()> {
    let (first, numbers) = (setting("SEED", 0), Vec::from_iter(0..PLACES.len()));
    let draw = |seed| {
        let dice = &mut StdRng::seed_from_u64(seed);
        let [inner, outer, calls, reader] = [PLACES.len(), PLACES.len(), CALLS.len(), READERS.len()]
            .map(|count| numbers[..count].choose(dice));
        Some(case(&[*inner?, *outer?], *calls?, *reader?))
    };
    compare(&[TABLES, CODE], (first..first + setting("QUERIES", 3000)).filter_map(draw).collect()).await
}

/// Panics unless these are answered as in PostgreSQL.
async fn expect_the_same(statements: &[&str]) {
    let servers = Servers::start().await.unwrap();
    let mut pair = servers.in_new_databases(0).await.unwrap();
    pair.compare_script(0, &[[TABLES, CODE].join(";")]).await.unwrap();
    pair.compare_script(0, &Vec::from_iter(statements.iter().map(|it| it.to_string()))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "called in a join or ahead of its rows")]
async fn known_bug_a_function_that_reads_another_column_is_refused() {
    expect_the_same(&[
        "CREATE FUNCTION is_known(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN n IN (SELECT id FROM src); END'",
        "UPDATE src SET x = y FROM (VALUES (1, 5), (2, 7)) v (n, y) WHERE id = n AND is_known(n)",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "beside ALL, ANY or a set")]
async fn known_bug_a_function_that_only_draws_is_refused_beside_a_set() {
    expect_the_same(&[
        "CREATE FUNCTION next_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$",
        "INSERT INTO t SELECT unnest(ARRAY[1, 2]), next_id()",
    ])
    .await;
}

/// PostgreSQL works the other outputs out once more than the set has rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_call_beside_an_own_set_is_made_as_often_or_refused() -> Result<()> {
    const TWICE: &str = "CREATE FUNCTION twice(n int) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT n; RETURN NEXT -n; END'";
    let forms = [
        "SELECT {call}, twice(id) FROM src",
        "SELECT twice(id), 1 + {call} FROM src ORDER BY -id LIMIT 3",
        "SELECT twice(id), (SELECT {call}) FROM src WHERE id = 2",
        "DO $$ DECLARE q record; BEGIN FOR q IN SELECT twice(id) id, {call} x FROM src LOOP INSERT INTO log VALUES (q.id); END LOOP; END $$",
    ];
    // An extra draw leaves only a gap.
    let calls = CALLS.iter().enumerate().filter(|(_, it)| !it.0.contains("nextval"));
    let case = |(at, call): (usize, &(&str, &str))| {
        forms.map(|form| Case { sql: filled(form, call.0), may_be_refused: at > 1 })
    };
    compare(&[TABLES, CODE, TWICE], calls.flat_map(case).collect()).await
}

/// PostgreSQL expects more rows than it could hash, and so reads them only as far as it must.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "real '1'")]
async fn known_bug_a_large_list_for_in_makes_all_its_calls() {
    expect_the_same(&[
        "INSERT INTO t VALUES (2, 0), (3, 0)",
        "DELETE FROM t WHERE id + 0 = 3 OR id IN (SELECT id FROM (SELECT generate_series(id * 2, id * 2 + 1) id, x + abs(id) x \
         FROM (SELECT id, x + y x FROM src r, writes(id) y) r) q)",
        "SELECT count(*) FROM log",
    ])
    .await;
}
