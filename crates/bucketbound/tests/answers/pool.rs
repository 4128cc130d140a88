//! One pool on `postgres`, beside a PostgreSQL that has a schema for each merchant.
//!
//! The merchants have the same tables, functions, types and sequences, so a name that is looked up in the wrong
//! database is found there. After each statement, all of the databases must hold what the schemas do.
//! `ROUNDS` and `SEED` are as in `generated`.

use anyhow::{Result, bail, ensure};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    pair::{Pair, Servers, Verdict, report},
    wire::Request,
};

const STEPS_PER_ROUND: usize = 50;

/// Each as it is called, and as SQL writes it. The first two are in every round, and so is `public`.
const MERCHANTS: [(&str, &str); 10] = [
    ("shop", "shop"),
    ("shop--eu", "\"shop--eu\""),
    ("shop;eu", "\"shop;eu\""),
    ("local", "local"),
    ("update", "update"),
    ("if", "if"),
    ("9f2c", "\"9f2c\""),
    ("orders", "orders"),
    ("database", "database"),
    ("o", "o"),
];

/// `#` is the merchant's number, which makes each of its answers its own.
const DEFINITIONS: &str = r#"
    CREATE TYPE status AS ENUM ('open', 'paid#'); CREATE TYPE colour AS ENUM ('red#');
    CREATE DOMAIN amount AS numeric(12, #); CREATE DOMAIN code AS varchar(1#);
    CREATE SEQUENCE numbers START #000; CREATE SEQUENCE "numbers--eu" START #500; CREATE SEQUENCE spare_numbers;
    CREATE TABLE orders (id int PRIMARY KEY, cents bigint, state status DEFAULT 'open', due amount);
    INSERT INTO orders (id, cents) VALUES (1, #00), (2, #50), (3, #90);
    CREATE TABLE "order" (id int); CREATE TABLE "only" (id int); CREATE TABLE lock (id int);
    CREATE TABLE "values" (id int); CREATE TABLE pg_charges (id int); CREATE TABLE spare (id int, own# int);
    INSERT INTO "order" VALUES (#); INSERT INTO "only" VALUES (#); INSERT INTO lock VALUES (#);
    INSERT INTO "values" VALUES (#); INSERT INTO pg_charges VALUES (#);
    CREATE FUNCTION fee(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT $1 * # / 10';
    CREATE FUNCTION old() RETURNS int LANGUAGE sql AS 'SELECT #';
    CREATE FUNCTION total() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT sum(cents) FROM orders'"#;
const TABLES: [&str; 5] = ["order", "only", "lock", "values", "pg_charges"];

/// `@` is a qualifier or none, `^` the statement's first again, `~` one of the [`TABLES`], and `?` a merchant's name.
/// Those that begin with `!` must not be refused if all of their names, and the search path, lead to one merchant.
const STATEMENTS: &str = r#"
!SELECT * FROM @~
!SELECT a.id, b.id FROM @~ a, @~ b
!SELECT @fee(cents), 1.2345::@amount, 'open'::@status FROM @orders
!SELECT sum(CASE o.id WHEN 1 THEN o.cents ELSE 0 END) FROM @orders o
!SELECT @total(), pg_typeof(1)
!SELECT * FROM @old()
!WITH orders AS (SELECT 1 AS id) SELECT count(*) FROM @orders
!INSERT INTO @~ SELECT id FROM @orders WHERE id = 1
!INSERT INTO @~ VALUES (nextval('@numbers'))
!INSERT INTO @~ VALUES (nextval(CAST('@numbers' AS regclass)))
!INSERT INTO @~ VALUES (nextval($1::text)) \bind @numbers
!INSERT INTO @orders (id, cents) VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET cents = ^orders.cents + @fee(100) RETURNING ^orders.id
!UPDATE @orders SET cents = cents + @fee(1000) RETURNING cents, 1.2345::@amount
!UPDATE @orders SET cents = cents + (SELECT count(*) FROM @~ orders WHERE orders.id = ^orders.id)
!DELETE FROM @orders WHERE EXISTS (SELECT 1 FROM @~ orders WHERE orders.id = ^orders.id)
DELETE FROM @orders USING (@~ a CROSS JOIN @~ b) WHERE orders.id = a.id RETURNING b.id
!MERGE INTO @orders USING @~ s ON ^orders.id = s.id WHEN MATCHED THEN UPDATE SET cents = @fee(cents)
!SELECT nextval('@numbers--eu')
!INSERT INTO @~ VALUES (nextval('@absent'))
!SELECT setval($1::text, max(cents)) FROM @orders \bind @numbers
!SELECT to_regclass($1) IS NULL, to_regtype('@colour') IS NULL \bind @spare
!SELECT attname FROM pg_attribute WHERE attrelid = '@spare'::regclass AND attnum > 0
!SELECT attname FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0 \bind @spare
SELECT enumlabel FROM pg_enum WHERE enumtypid = '@status'::regtype
!SELECT count(*) FROM pg_tables WHERE schemaname = '?'
!SELECT count(*) FROM pg_namespace WHERE nspname IN ('?')
SELECT count(*) FROM pg_namespace n WHERE '?' = n.nspname OR nspname = ANY (ARRAY['?'])
SELECT tablename FROM pg_tables WHERE schemaname IN (SELECT '?')
SELECT count(*) FROM pg_tables WHERE (schemaname, tablename) = ('?', 'spare')
!SELECT relname, relnamespace::regnamespace::text FROM pg_class WHERE oid = '@spare'::regclass::oid::int8::oid
!SELECT pg_sequence_last_value('@numbers'::regclass), nextval('^numbers'::regclass)
SELECT public.id FROM @~ public
DELETE FROM @orders public USING (@~ a CROSS JOIN @~ b) WHERE public.id = a.id RETURNING b.id
!TRUNCATE @~, @~
!DROP TABLE IF EXISTS @spare, @made
!DROP TYPE IF EXISTS @colour, @code CASCADE
!DROP DOMAIN IF EXISTS @code, @amount CASCADE
!DROP FUNCTION IF EXISTS @old(), @made()
!CREATE TABLE IF NOT EXISTS @made (time @code, position @colour, due @amount DEFAULT @fee(10), n bigint DEFAULT nextval('@numbers'))
!CREATE TABLE IF NOT EXISTS @made (n int, LIKE @spare)
!CREATE TABLE @made AS SELECT @fee(id) FROM @~
!CREATE TABLE IF NOT EXISTS @made (id int REFERENCES @orders CHECK (id < @fee(10)))
!CREATE VIEW @shown AS SELECT @fee(cents), 1::@amount FROM @orders
!ALTER TABLE @spare ADD note @code
ALTER SEQUENCE @spare_numbers OWNED BY @spare.id
ALTER TYPE @colour SET SCHEMA public
CREATE FUNCTION @made() RETURNS bigint LANGUAGE sql AS 'SELECT max(cents) FROM @orders'
SELECT @made()
"#;

type Merchant = (&'static str, &'static str);

/// Returns the statement, and whether it names no merchant but `main`.
fn fill(form: &str, main: Merchant, all: &[Merchant], random: &mut SmallRng) -> (String, bool) {
    let (mut sql, mut first, mut is_local) = (String::new(), None, true);
    for letter in form.chars() {
        let merchant = if random.random_bool(0.75) { main } else { *all.choose(random).unwrap() };
        is_local &= merchant == main || !"@?".contains(letter);
        match letter {
            '@' => {
                let qualifier =
                    if random.random_bool(0.6) { format!("{}.", merchant.1) } else { String::new() };
                first.get_or_insert(qualifier.clone());
                sql += &qualifier;
            }
            '^' => sql += first.as_ref().unwrap(),
            '?' => sql += merchant.0,
            '~' => match *TABLES.choose(random).unwrap() {
                reserved @ ("order" | "only") if !sql.ends_with('.') => sql += &format!("\"{reserved}\""),
                table => sql += table,
            },
            other => sql.push(other),
        }
    }
    (sql, is_local)
}

/// All that the merchants hold. What may not exist comes after the rest, each in a request of its own.
fn contents(merchants: &[Merchant]) -> Vec<Request> {
    let mut sql = String::new();
    for (name, written) in merchants {
        let within = format!("pg_namespace n WHERE nspname = '{name}' AND n.oid");
        sql += &format!(
            "SELECT relname, attname FROM pg_class c, pg_attribute, {within} = relnamespace AND attrelid = c.oid
               AND attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'v');
             SELECT table_name, column_name, domain_schema, udt_schema FROM information_schema.columns
               WHERE table_schema = '{name}';
             SELECT typname FROM pg_type, {within} = typnamespace AND typtype IN ('e', 'd');
             SELECT proname FROM pg_proc, {within} = pronamespace;
             SELECT last_value, is_called FROM {written}.numbers;
             SELECT last_value, is_called FROM {written}.\"numbers--eu\";
             SELECT * FROM {written}.orders;"
        );
        sql.extend(TABLES.map(|table| format!("SELECT * FROM {written}.{table};")));
    }
    let optional =
        merchants.iter().flat_map(|(_, written)| ["made", "shown"].map(|it| format!("TABLE {written}.{it}")));
    [sql]
        .into_iter()
        .chain(optional)
        .map(|sql| Request { without_modifiers: true, ..Request::parse(&sql) })
        .collect()
}

async fn on_both(pair: &mut Pair, sql: &str) -> Result<()> {
    pair.ours.run(sql).await?;
    pair.real.run(sql).await
}

/// Returns how many statements were answered without an error.
async fn round(servers: &Servers, seed: u64) -> Result<usize> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let merchants = [MERCHANTS[0], MERCHANTS[1], MERCHANTS[2 + seed as usize % 8], ("public", "public")];
    let (mut pool, mut watcher) = (servers.pool(seed).await?, servers.pool(seed + 1).await?);
    for (number, (_, written)) in (1..).zip(merchants) {
        let definitions = DEFINITIONS.replace('#', &format!("{number}"));
        on_both(&mut watcher, &format!("CREATE SCHEMA IF NOT EXISTS {written}")).await?;
        on_both(&mut watcher, &format!("SET search_path = {written}; {definitions}")).await?;
    }
    let (forms, contents) = (Vec::from_iter(STATEMENTS.trim().lines()), contents(&merchants));
    let mut answered = 0;
    for _ in 0..STEPS_PER_ROUND {
        let main = *merchants.choose(random).unwrap();
        let path = if random.random_bool(0.5) { main } else { *merchants.choose(random).unwrap() };
        let choice = match random.random_bool(0.5) {
            true => format!("SET search_path = {}", path.1),
            false => format!("SELECT set_config('search_path', $1, false) \\bind {}", path.0),
        };
        on_both(&mut pool, &choice).await?;
        let form = forms.choose(random).unwrap();
        let (sql, is_local) = fill(form.trim_start_matches('!'), main, &merchants, random);
        let without_sources = !(is_local && path == main);
        let request = Request { without_modifiers: true, without_sources, ..Request::parse(&sql) };
        match pool.compare(&request).await? {
            Verdict::Same(reply) => answered += usize::from(reply.state.is_empty()),
            Verdict::Refused(reply) => ensure!(
                !(form.starts_with('!') && is_local && path == main),
                "seed {seed}, after {choice}: {sql} was refused: {}",
                reply.message
            ),
            Verdict::Different { ours, real } => {
                bail!("seed {seed}, after {choice}: {}", report(&request, &ours, &real))
            }
        }
        for (at, look) in contents.iter().enumerate() {
            match watcher.compare(look).await? {
                Verdict::Same(reply) | Verdict::Refused(reply) => {
                    ensure!(reply.state.is_empty() || (at > 0 && reply.state == "42P01"), "{}", reply.message)
                }
                Verdict::Different { ours, real } => {
                    bail!("seed {seed}, after {choice}: {}", report(&request, &ours, &real))
                }
            }
        }
    }
    for (_, written) in &merchants[..3] {
        on_both(&mut watcher, &format!("DROP SCHEMA {written} CASCADE")).await?;
    }
    let clear = r#"SET search_path = public; DROP VIEW IF EXISTS shown; DROP FUNCTION IF EXISTS fee, old, total, made CASCADE;
        DROP TABLE IF EXISTS orders, "order", "only", lock, "values", pg_charges, spare, made CASCADE;
        DROP SEQUENCE IF EXISTS numbers, "numbers--eu", spare_numbers; DROP TYPE IF EXISTS status, colour, amount, code"#;
    on_both(&mut watcher, clear).await.map(|()| answered)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pool_touches_the_merchants_that_postgres_would() -> Result<()> {
    let (servers, first, rounds) = (Servers::start().await?, setting("SEED", 0), setting("ROUNDS", 12));
    let mut answered = 0;
    for seed in first..first + rounds {
        answered += round(&servers, seed).await?;
    }
    ensure!(answered * 3 > rounds as usize * STEPS_PER_ROUND, "only {answered} statements were answered");
    Ok(())
}
