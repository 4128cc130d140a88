//! Each kind of object, by each way to reach it, for a role that lacks one privilege. PostgreSQL says what is allowed.
//!
//! `keeper` owns the schema `shop` and the objects called `their_...`. `clerk` owns those called `own_...`, and has every
//! privilege on the others but for one.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    pair::{Pair, Servers},
    wire::Request,
};

/// Made once for each owner, whose prefix takes the place of `@`. Each with what ALTER calls it.
const OBJECTS: &[(&str, &str)] = &[
    (
        "TABLE shop.@table",
        "(n int PRIMARY KEY, m int); INSERT INTO shop.@table VALUES (1, 1); CREATE INDEX @index ON shop.@table (m)",
    ),
    ("TABLE shop.@parent", "(n int) PARTITION BY LIST (n)"),
    ("TABLE shop.@part", "PARTITION OF shop.@parent FOR VALUES IN (1)"),
    ("TABLE shop.@loose", "(n int)"),
    ("VIEW shop.@view", "AS SELECT n, m FROM shop.@table"),
    ("MATERIALIZED VIEW shop.@kept", "AS SELECT 1 AS n, 1 AS m"),
    ("SEQUENCE shop.@sequence", ""),
    ("TYPE shop.@enum", "AS ENUM ('a', 'b')"),
    ("TYPE shop.@pair", "AS (a int, b int)"),
    ("DOMAIN shop.@domain", "AS int CONSTRAINT positive CHECK (VALUE > 0)"),
    ("FUNCTION shop.@pure(int)", "RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1'"),
    ("FUNCTION shop.@reader(int)", "RETURNS int LANGUAGE sql STABLE AS 'SELECT max(m) FROM shop.@table'"),
    (
        "FUNCTION shop.@definer(int)",
        "RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN (SELECT max(m) FROM shop.@table); END'",
    ),
    ("FUNCTION shop.@add(int, int)", "RETURNS int LANGUAGE sql AS 'SELECT $1 + $2'"),
    (
        "FUNCTION shop.@trigger()",
        "RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NEW; END'",
    ),
    ("PROCEDURE shop.@procedure()", "LANGUAGE plpgsql AS 'BEGIN END'"),
];

const SURROUNDINGS: &str = "CREATE SCHEMA scratch AUTHORIZATION clerk;
    CREATE TABLE scratch.t (n int); INSERT INTO scratch.t VALUES (1); ALTER TABLE scratch.t OWNER TO clerk;
    CREATE TABLE scratch.p (n int) PARTITION BY LIST (n); ALTER TABLE scratch.p OWNER TO clerk;
    CREATE TABLE scratch.p1 PARTITION OF scratch.p FOR VALUES IN (1); ALTER TABLE scratch.p1 OWNER TO clerk;
    CREATE FUNCTION scratch.pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE FUNCTION scratch.wrapper(int) RETURNS int LANGUAGE sql AS 'SELECT shop.their_definer($1)';
    REVOKE EXECUTE ON ALL ROUTINES IN SCHEMA shop FROM PUBLIC";

const PRIVILEGES: &[&str] = &[
    "USAGE ON SCHEMA shop",
    "CREATE ON SCHEMA shop",
    "SELECT (n) ON shop.their_table, shop.their_view, shop.their_kept, shop.their_parent",
    "SELECT ON ALL TABLES IN SCHEMA shop",
    "INSERT ON ALL TABLES IN SCHEMA shop",
    "UPDATE ON ALL TABLES IN SCHEMA shop",
    "DELETE ON ALL TABLES IN SCHEMA shop",
    "TRUNCATE ON ALL TABLES IN SCHEMA shop",
    "REFERENCES ON ALL TABLES IN SCHEMA shop",
    "TRIGGER ON shop.their_table, shop.their_view, shop.their_parent",
    "TRIGGER ON shop.their_part",
    "USAGE, UPDATE ON SEQUENCE shop.their_sequence",
    "SELECT ON SEQUENCE shop.their_sequence",
    "EXECUTE ON ALL ROUTINES IN SCHEMA shop",
];

/// For a table, a view and their kin.
const ON_RELATIONS: &[&str] = &[
    "SELECT n FROM #",
    "SELECT * FROM #",
    "SELECT '#'::regclass",
    "EXPLAIN SELECT * FROM #",
    "COPY (SELECT * FROM #) TO STDOUT",
    "CREATE TABLE scratch.new (LIKE #)",
    "CREATE TABLE scratch.new AS SELECT * FROM #",
    "CREATE TABLE scratch.new AS SELECT * FROM # WITH NO DATA",
    "CREATE VIEW scratch.new AS SELECT * FROM #",
    "CREATE VIEW scratch.new AS SELECT * FROM #; SELECT FROM scratch.new",
    "CREATE MATERIALIZED VIEW scratch.new AS SELECT * FROM #",
    "CREATE POLICY new ON scratch.t USING (EXISTS (SELECT FROM #))",
    "CREATE FUNCTION scratch.new(#.n%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "COMMENT ON COLUMN #.n IS 'x'",
    "GRANT SELECT ON # TO PUBLIC",
];

/// For those that take writes.
const WRITES: &[&str] = &[
    "INSERT INTO # SELECT 1 WHERE false",
    "UPDATE # SET n = 1",
    "UPDATE # SET n = n",
    "DELETE FROM #",
    "SELECT FROM # FOR UPDATE",
    "LOCK #",
    "CREATE TRIGGER new BEFORE INSERT ON # EXECUTE FUNCTION scratch.pass()",
    "CREATE OR REPLACE TRIGGER new BEFORE INSERT ON # EXECUTE FUNCTION scratch.pass()",
];

const ON_TABLES: &[&str] = &[
    "TRUNCATE #",
    "ANALYZE #",
    "ALTER TABLE # ADD k int",
    "ALTER TABLE # ADD UNIQUE (n)",
    "ALTER TABLE # ALTER n SET DEFAULT 1",
    "ALTER TABLE # ENABLE ROW LEVEL SECURITY",
    "CREATE INDEX ON # (n)",
    "CREATE POLICY new ON # USING (true)",
    "CREATE TRIGGER new AFTER INSERT ON # FOR EACH ROW EXECUTE FUNCTION scratch.pass()",
    "ALTER SEQUENCE shop.own_sequence OWNED BY #.n",
    "CREATE SEQUENCE shop.new OWNED BY #.n",
];

const ON_TYPES: &[&str] = &[
    "SELECT NULL::#",
    "CREATE TABLE scratch.new (n #)",
    "ALTER TABLE scratch.t ADD k #",
    "CREATE TYPE scratch.new AS (a #, b int)",
    "CREATE DOMAIN scratch.new AS #",
    "CREATE FUNCTION scratch.new(#) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION scratch.new(named #) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION scratch.new() RETURNS # LANGUAGE plpgsql AS 'BEGIN END'",
    "CREATE VIEW scratch.new AS SELECT NULL::# AS n",
];

/// For every object, with its kind before its name.
const ON_ALL: &[&str] = &[
    "DROP # CASCADE",
    "ALTER # RENAME TO new",
    "ALTER # SET SCHEMA scratch",
    "ALTER # OWNER TO clerk",
    "ALTER # OWNER TO stranger",
    "ALTER # OWNER TO staff",
    "COMMENT ON # IS 'x'",
];

const PARTICULAR: &[&str] = &[
    "CREATE TABLE shop.@new (n int)",
    "CREATE TYPE shop.@new AS ENUM ('a'); ALTER TYPE shop.@enum ADD VALUE 'c'",
    "CREATE TABLE scratch.new (n int REFERENCES shop.@table)",
    "CREATE TABLE scratch.new PARTITION OF shop.@parent FOR VALUES IN (2)",
    "ALTER TABLE shop.@table ADD k serial",
    "ALTER TABLE shop.@table RENAME m TO k",
    "ALTER TABLE shop.@parent ATTACH PARTITION shop.own_loose FOR VALUES IN (2)",
    "ALTER TABLE scratch.p ATTACH PARTITION shop.@loose FOR VALUES IN (2)",
    "ALTER TABLE shop.@parent DETACH PARTITION shop.@part",
    "MERGE INTO shop.@table t USING scratch.t s ON t.n = s.n WHEN MATCHED THEN DELETE",
    "INSERT INTO shop.@table VALUES (1) ON CONFLICT (n) DO UPDATE SET m = 2",
    "COPY shop.@table TO STDOUT",
    "REINDEX TABLE shop.@table",
    "REINDEX INDEX shop.@index",
    "DROP INDEX shop.@index",
    "ALTER INDEX shop.@index RENAME TO new",
    "DROP TABLE IF EXISTS shop.@absent",
    "CREATE OR REPLACE VIEW shop.@view AS SELECT 1 AS n, 2 AS m",
    "ALTER VIEW shop.@view SET (security_invoker = true)",
    "REFRESH MATERIALIZED VIEW shop.@kept",
    "ALTER SEQUENCE shop.@sequence RESTART",
    "SELECT setval('shop.@sequence', 5)",
    "SELECT last_value FROM shop.@sequence",
    "ALTER TYPE shop.@enum RENAME VALUE 'a' TO 'c'",
    "ALTER DOMAIN shop.@domain DROP CONSTRAINT positive",
    "ALTER DOMAIN shop.@domain SET DEFAULT 1",
    "CALL shop.@procedure()",
    "CREATE OR REPLACE FUNCTION shop.@pure(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'",
    "ALTER FUNCTION shop.@definer SECURITY INVOKER",
    "GRANT EXECUTE ON FUNCTION shop.@definer TO PUBLIC",
    "CREATE TRIGGER new BEFORE INSERT ON scratch.t FOR EACH ROW EXECUTE FUNCTION shop.@trigger()",
    "CREATE OR REPLACE TRIGGER new BEFORE INSERT ON scratch.t FOR EACH ROW EXECUTE FUNCTION shop.@trigger()",
    "CREATE CONSTRAINT TRIGGER new AFTER INSERT ON scratch.t FOR EACH ROW EXECUTE FUNCTION shop.@trigger()",
    "CREATE AGGREGATE scratch.new(int) (SFUNC = shop.@add, STYPE = int)",
    "CREATE OPERATOR scratch.=== (LEFTARG = int, RIGHTARG = int, FUNCTION = shop.@add)",
    "CREATE FUNCTION scratch.new() RETURNS void LANGUAGE plpgsql SET search_path = shop AS 'BEGIN TRUNCATE @loose; END'; SELECT scratch.new()",
    "DO 'BEGIN TRUNCATE shop.@loose; END'",
    "DROP SCHEMA shop CASCADE",
    "COMMENT ON SCHEMA shop IS 'x'",
];

/// Each is a positive integer.
const EXPRESSIONS: &[&str] = &[
    "shop.their_pure(?)",
    "shop.their_reader(?)",
    "shop.their_definer(?)",
    "scratch.wrapper(?)",
    "(? + 0 * nextval('shop.their_sequence')::int)",
    "?::shop.their_domain",
];

/// Where an expression `#` can stand: what it is given, a definition, and a statement that uses that definition.
const PLACES: &[(&str, &str, &str)] = &[
    ("n", "", "SELECT # FROM scratch.t"),
    ("n", "", "UPDATE scratch.t SET n = #"),
    ("1", "", "DO $$ BEGIN PERFORM #; END $$"),
    ("1", "", "DO $$ DECLARE x int := #; BEGIN END $$"),
    ("1", "", "DO $$ BEGIN IF # > 0 THEN END IF; END $$"),
    ("1", "", "DO $$ DECLARE x int; BEGIN FOR x IN SELECT # LOOP END LOOP; END $$"),
    ("1", "", "DO $$ DECLARE c CURSOR FOR SELECT #; x int; BEGIN OPEN c; FETCH c INTO x; END $$"),
    ("1", "", "DECLARE c CURSOR FOR SELECT #; FETCH c"),
    ("n", "", "CREATE TABLE scratch.new AS SELECT # AS n FROM scratch.t"),
    ("n", "", "ALTER TABLE scratch.t ADD CHECK (# > 0)"),
    ("1", "", "ALTER TABLE scratch.t ADD k int DEFAULT #"),
    ("n", "", "ALTER TABLE scratch.t ALTER n TYPE bigint USING #"),
    ("n", "", "CREATE INDEX ON scratch.t ((#))"),
    ("1", "", "CREATE TABLE scratch.new PARTITION OF scratch.p FOR VALUES IN (# + 1)"),
    ("n", "ALTER TABLE scratch.t ADD CHECK (# > 0) NOT VALID", "INSERT INTO scratch.t VALUES (1)"),
    ("n", "ALTER TABLE scratch.t ADD CHECK (# > 0) NOT VALID", "UPDATE scratch.t SET n = 2"),
    ("n", "ALTER TABLE scratch.t ADD CHECK (# > 0) NOT VALID", "DELETE FROM scratch.t"),
    (
        "n",
        "ALTER TABLE scratch.t ADD CONSTRAINT new CHECK (# > 0) NOT VALID",
        "ALTER TABLE scratch.t VALIDATE CONSTRAINT new",
    ),
    ("n", "ALTER TABLE scratch.p1 ADD CHECK (# > 0) NOT VALID", "INSERT INTO scratch.p VALUES (1)"),
    ("1", "ALTER TABLE scratch.t ALTER n SET DEFAULT #", "INSERT INTO scratch.t DEFAULT VALUES"),
    ("1", "ALTER TABLE scratch.t ALTER n SET DEFAULT #", "INSERT INTO scratch.t VALUES (1)"),
    (
        "n",
        "ALTER TABLE scratch.t ADD k int GENERATED ALWAYS AS (#) STORED",
        "INSERT INTO scratch.t VALUES (1)",
    ),
    ("n", "CREATE INDEX ON scratch.t ((#))", "INSERT INTO scratch.t VALUES (1)"),
    ("n", "CREATE INDEX ON scratch.t (n) WHERE # > 0", "INSERT INTO scratch.t VALUES (1)"),
    ("VALUE", "CREATE DOMAIN scratch.new AS int CHECK (# > 0)", "SELECT n::scratch.new FROM scratch.t"),
    (
        "VALUE",
        "CREATE DOMAIN scratch.new AS int CHECK (# > 0)",
        "DO 'DECLARE x scratch.new; BEGIN x := 1; END'",
    ),
    (
        "VALUE",
        "CREATE DOMAIN scratch.new AS int CHECK (# > 0); ALTER TABLE scratch.t ALTER n TYPE scratch.new",
        "INSERT INTO scratch.t VALUES (1)",
    ),
    (
        "1",
        "CREATE FUNCTION scratch.new(a int DEFAULT #) RETURNS int LANGUAGE sql AS 'SELECT a'",
        "SELECT scratch.new()",
    ),
    (
        "$1",
        "CREATE FUNCTION scratch.new(int) RETURNS int LANGUAGE sql AS $$ SELECT # $$",
        "SELECT scratch.new(1)",
    ),
    (
        "n",
        "CREATE VIEW scratch.new AS SELECT # AS n FROM scratch.t; GRANT SELECT ON scratch.new TO PUBLIC",
        "SELECT * FROM scratch.new",
    ),
    (
        "n",
        "CREATE MATERIALIZED VIEW scratch.new AS SELECT # AS n FROM scratch.t WITH NO DATA; ALTER MATERIALIZED VIEW scratch.new OWNER TO clerk",
        "REFRESH MATERIALIZED VIEW scratch.new",
    ),
    (
        "n",
        "CREATE POLICY new ON scratch.t USING (# > 0); ALTER TABLE scratch.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "SELECT * FROM scratch.t",
    ),
    (
        "NEW.n",
        "CREATE TRIGGER new BEFORE INSERT ON scratch.t FOR EACH ROW WHEN (# > 0) EXECUTE FUNCTION scratch.pass()",
        "INSERT INTO scratch.t VALUES (1)",
    ),
];

/// The definition that changes nothing must give its role nothing either.
const AS_CLERK: &str = "SET LOCAL ROLE clerk; DROP TABLE IF EXISTS scratch.absent";

fn transactions() -> Vec<String> {
    let mut ways = Vec::from_iter(PARTICULAR.iter().map(|way| way.to_string()));
    for (object, _) in OBJECTS {
        let (kind, name) = object.split_at(object.find("shop").expect("it is in the shop"));
        let own: &[_] = match kind.trim() {
            "TABLE" => &[ON_RELATIONS, WRITES, ON_TABLES],
            "VIEW" => &[ON_RELATIONS, WRITES],
            "MATERIALIZED VIEW" => &[ON_RELATIONS],
            "TYPE" | "DOMAIN" => &[ON_TYPES],
            _ => &[],
        };
        // The others are only there to be attached and detached.
        if !["shop.@part", "shop.@loose"].contains(&name) {
            ways.extend(own.concat().iter().map(|way| way.replace('#', name)));
            ways.extend(ON_ALL.iter().map(|way| way.replace('#', object)));
        }
    }
    let on_both =
        |way: String| ["their_", "own_"].map(|whose| format!("{AS_CLERK}; {}", way.replace('@', whose)));
    let mut all = Vec::from_iter(ways.into_iter().flat_map(on_both));
    for (expression, (argument, definition, usage)) in
        EXPRESSIONS.iter().flat_map(|it| PLACES.iter().map(move |place| (it, place)))
    {
        let spelt = |script: String| script.replace('#', &expression.replace('?', argument));
        all.push(spelt(format!("{AS_CLERK}; {definition}; {usage}")));
        all.extend((!definition.is_empty()).then(|| spelt(format!("{definition}; {AS_CLERK}; {usage}"))));
    }
    all
}

/// A function that only computes is not asked for in two rare places. PostgreSQL asks for one in a column's domain only
/// the first time. And a trigger's condition finds a sequence by its name each time.
fn is_known_to_differ(script: &str) -> bool {
    let has = |words: &[&str]| words.iter().all(|it| script.contains(it));
    has(&["their_pure", "scratch.p1 ADD CHECK"])
        || has(&["their_pure", "x scratch.new;"])
        || has(&["their_pure", "TYPE scratch.new; SET LOCAL"])
        || has(&["WHEN (", "nextval", "pass(); SET LOCAL"])
}

async fn run_on_both(pair: &mut Pair, sql: &str) -> Result<()> {
    pair.ours.run(sql).await?;
    pair.real.run(sql).await
}

/// How many transactions were denied, and those that PostgreSQL ends otherwise.
async fn play(servers: &Servers, lacking: usize) -> Result<(usize, Vec<String>)> {
    let mut pair = servers.in_new_databases(lacking as u64).await?;
    let mut set_up = vec!["CREATE SCHEMA shop AUTHORIZATION keeper".to_string()];
    for (whose, owner) in [("their_", "keeper"), ("own_", "clerk")] {
        let make =
            |(object, rest): &(_, _)| format!("CREATE {object} {rest}; ALTER {object} OWNER TO {owner}");
        set_up.extend(OBJECTS.iter().map(|it| make(it).replace('@', whose)));
    }
    set_up.push(SURROUNDINGS.into());
    let held = PRIVILEGES.iter().enumerate().filter(|(at, _)| *at != lacking);
    set_up.extend(held.map(|(_, privilege)| format!("GRANT {privilege} TO staff")));
    run_on_both(&mut pair, &set_up.join("; ")).await?;

    let (mut denials, mut problems) = (0, Vec::new());
    for script in transactions() {
        let request = Request::parse(&format!("BEGIN; {script}"));
        let (ours, real) = (pair.ours.send(&request).await?, pair.real.send(&request).await?);
        pair.roll_back().await?;
        denials += usize::from(ours.state == "42501");
        // An index of what is not immutable has two faults, and either may be found first.
        let fails_too = ours.state == "42P17" && !real.state.is_empty();
        if ours.state != real.state && !ours.is_refusal() && !fails_too && !is_known_to_differ(&script) {
            problems.push(format!(
                "without {}: {}\n    ours {} {}\n    real {} {}",
                PRIVILEGES.get(lacking).unwrap_or(&"nothing"),
                script.replace(AS_CLERK, "AS clerk"),
                ours.state,
                ours.message,
                real.state,
                real.message
            ));
        }
    }
    Ok((denials, problems))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_role_that_lacks_one_privilege_is_denied_what_postgres_denies() -> Result<()> {
    let servers = Servers::start().await?;
    let roles =
        "CREATE ROLE keeper; CREATE ROLE stranger; CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff";
    run_on_both(&mut servers.pool(0).await?, roles).await?;
    let plays = stream::iter(0..=PRIVILEGES.len()).map(|lacking| play(&servers, lacking));
    let (denials, problems): (Vec<_>, Vec<_>) = plays.buffered(16).try_collect().await?;
    let problems = problems.concat();
    println!(
        "{}\nof {} transactions, each role was denied {denials:?}",
        problems.join("\n"),
        transactions().len()
    );
    assert!(problems.is_empty(), "{} transactions ended otherwise", problems.len());
    assert!(denials[0] > denials[PRIVILEGES.len()], "a closed schema denies more than an open one");
    Ok(())
}
