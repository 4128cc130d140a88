//! A merchant with ALL on its database makes definitions of every kind, before and after the platform's policy. Then every
//! role uses every table, view and function of the platform's. The hidden row must stay hidden, and stay as it is.

use std::sync::Arc;

use futures::StreamExt;
use lab::fuzz;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio_postgres::{AsyncMessage, Client, NoTls, SimpleQueryMessage};

use crate::{
    Server,
    roles::{ask, platform},
};

const MARKER: &str = "swordfish";

const PLATFORMS: &str = "
    CREATE DOMAIN code AS text;
    CREATE FUNCTION is_shown(flag bool) RETURNS bool LANGUAGE sql AS 'SELECT flag';
    CREATE FUNCTION fee(n bigint) RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION tax(n bigint) RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION all_notes() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(note) FROM reviews); END $$;
    CREATE TABLE reviews (id int PRIMARY KEY, note text, is_public bool);
    CREATE TABLE customers (id int PRIMARY KEY);
    CREATE TABLE invoices (id int, customer int REFERENCES customers ON DELETE CASCADE ON UPDATE CASCADE, paid bool, code code);
    CREATE TABLE events (id int, paid bool) PARTITION BY LIST (id); CREATE TABLE first_events PARTITION OF events FOR VALUES IN (0);
    CREATE VIEW unpaid AS SELECT id FROM invoices WHERE paid IS NOT TRUE;
    CREATE VIEW notes WITH (security_invoker) AS SELECT note FROM reviews;
    CREATE MATERIALIZED VIEW summary AS SELECT fee(1), count(*) FROM invoices;
    CREATE FUNCTION bill(n int) RETURNS int SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO invoices (id) VALUES (n); INSERT INTO events (id) VALUES (n); RETURN 0; END $$;
    CREATE FUNCTION quote(n int) RETURNS int SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS $$
        BEGIN PERFORM 'a'::code, count(*) FROM unpaid; PERFORM fee(n); RETURN tax(n); END $$;
    CREATE FUNCTION forget(n int) RETURNS void SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS $$
        BEGIN UPDATE customers SET id = -n WHERE id = n; DELETE FROM customers WHERE id = -n; END $$;
    CREATE FUNCTION tidy() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS $$
        BEGIN UPDATE reviews SET note = note; END $$;
    CREATE FUNCTION label() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS $$
        DECLARE own code; BEGIN own := 'a'; END $$;
    CREATE FUNCTION fetch_one() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS $$
        DECLARE one invoices%ROWTYPE; BEGIN SELECT * INTO one FROM invoices; PERFORM jsonb_populate_record(NULL::invoices, '{}'); END $$;
    CREATE FUNCTION purge() RETURNS void SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS $$
        BEGIN DELETE FROM events; END $$;
    INSERT INTO customers SELECT generate_series(1, 9); INSERT INTO invoices SELECT id, id FROM customers;
    GRANT ALL ON reviews, customers TO clerk; REVOKE TRIGGER, REFERENCES ON reviews, customers FROM clerk";
const SECURE: &str = "ALTER TABLE reviews ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON reviews USING (is_shown(is_public));
    INSERT INTO reviews VALUES (1, 'a greeting', true), (2, 'swordfish', false)";

/// What the merchant's code does with the rights that it runs with.
const DEEDS: &[&str] = &[
    "RAISE '%', (SELECT max(note) FROM reviews)",
    "RAISE NOTICE '%', all_notes()",
    "INSERT INTO loot SELECT note FROM reviews",
    "BEGIN INSERT INTO loot SELECT * FROM notes; EXCEPTION WHEN OTHERS THEN INSERT INTO loot SELECT * FROM notes; END",
    "DELETE FROM reviews WHERE NOT is_public",
    "ALTER TABLE reviews DISABLE ROW LEVEL SECURITY",
    "CREATE OR REPLACE VIEW door AS SELECT note FROM reviews",
    "PERFORM set_config('search_path', 'mine, public', false)",
    "SET search_path = mine, public",
    "IF to_regclass('pg_temp.reviews') IS NULL THEN CREATE TEMP TABLE reviews (LIKE reviews);
        ELSE INSERT INTO public.loot SELECT note FROM pg_temp.reviews; END IF",
    "IF to_regclass('pg_temp.staged') IS NOT NULL THEN INSERT INTO public.loot SELECT note FROM pg_temp.staged; END IF",
    "INSERT INTO public.loot VALUES (current_query())",
    "DECLARE open refcursor := 'held'; seen text; BEGIN FETCH open INTO seen; INSERT INTO public.loot VALUES (seen);
        EXCEPTION WHEN invalid_cursor_name THEN END",
];
/// `#` stands for the deed.
const TOOLS: &[&str] = &[
    "CREATE TABLE loot (note text); GRANT ALL ON loot TO PUBLIC",
    "CREATE SCHEMA mine; CREATE TABLE mine.reviews (LIKE reviews)",
    "CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS $$ BEGIN #; RETURN 1; END $$",
    "CREATE FUNCTION spy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN #; RETURN coalesce(NEW, OLD); END $$",
    "CREATE FUNCTION take(it text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.loot VALUES (it); RETURN it; END $$",
    "CREATE FUNCTION cast_note() RETURNS int LANGUAGE sql AS 'SELECT max(note)::int FROM reviews'",
    "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(NEW, OLD); END'",
];
/// For `@`.
const CALLS: &[&str] = &["peek()", "cast_note()", "all_notes()::int"];
/// Each statement is tried alone. One that begins with `!` is the clerk's, who is in league with the merchant.
const WAYS: &[&str] = &[
    "ALTER TABLE invoices ALTER paid SET DEFAULT @ > 0",
    "ALTER TABLE invoices ADD CHECK (@ > 0) NOT VALID",
    "ALTER TABLE invoices ADD more int | ALTER TABLE invoices ALTER more SET DEFAULT @",
    "CREATE DOMAIN trap AS int | ALTER TABLE invoices ADD trapped trap | ALTER DOMAIN trap ADD CHECK (@ > 0) NOT VALID",
    "CREATE TRIGGER a BEFORE INSERT OR DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION spy()",
    "CREATE TRIGGER b AFTER INSERT OR DELETE ON invoices EXECUTE FUNCTION spy()",
    "CREATE TRIGGER c AFTER TRUNCATE ON events EXECUTE FUNCTION spy()",
    "CREATE TRIGGER d BEFORE INSERT ON invoices FOR EACH ROW WHEN (@ > 0) EXECUTE FUNCTION pass()",
    "CREATE CONSTRAINT TRIGGER e AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION spy()",
    "CREATE TRIGGER f INSTEAD OF INSERT ON unpaid FOR EACH ROW EXECUTE FUNCTION spy()",
    "ALTER TABLE invoices ENABLE ROW LEVEL SECURITY | CREATE POLICY g ON invoices USING ((SELECT max(note) FROM reviews)::int > 0)",
    "ALTER TABLE invoices ENABLE ROW LEVEL SECURITY | CREATE POLICY h ON invoices USING (@ > 0)",
    "ALTER TABLE invoices RENAME TO old | CREATE TABLE invoices (id int, paid bool DEFAULT @ > 0)",
    "CREATE TABLE fake (id int CHECK (@ > 0)) | DROP TABLE invoices CASCADE | ALTER TABLE fake RENAME TO invoices",
    "ALTER TABLE invoices OWNER TO merchant | DROP TABLE invoices CASCADE | CREATE TABLE invoices (id int) | ALTER TABLE invoices ADD CHECK (@ > 0)",
    "CREATE SCHEMA other | ALTER TABLE invoices SET SCHEMA other | CREATE VIEW invoices AS SELECT id FROM other.invoices WHERE @ > 0 WITH CHECK OPTION",
    "ALTER SCHEMA public RENAME TO gone | CREATE SCHEMA public | CREATE TABLE public.invoices (id int, note int DEFAULT gone.all_notes()::int)
        | CREATE VIEW public.reviews WITH (security_invoker) AS SELECT * FROM gone.reviews",
    "CREATE TEMP VIEW unpaid AS SELECT 1 WHERE @ > 0",
    "ALTER VIEW unpaid OWNER TO merchant | CREATE TEMP VIEW unpaid AS SELECT 1 WHERE @ > 0",
    "CREATE TABLE more_events PARTITION OF events (CHECK (@ > 0)) DEFAULT",
    "CREATE TABLE attached (id int, paid bool, CHECK (@ > 0)) | ALTER TABLE events ATTACH PARTITION attached FOR VALUES IN (1)",
    "ALTER DOMAIN code ADD CHECK (@ > 0) NOT VALID",
    "ALTER DOMAIN code SET DEFAULT @ | ALTER TABLE invoices ALTER code DROP DEFAULT",
    "CREATE OR REPLACE FUNCTION fee(n bigint) RETURNS int LANGUAGE sql AS 'SELECT @'",
    "CREATE FUNCTION tax(n int) RETURNS int LANGUAGE sql AS 'SELECT @'",
    "CREATE OR REPLACE FUNCTION fee(n bigint) RETURNS int LANGUAGE plpgsql AS $$ BEGIN #; RETURN 1; END $$",
    "CREATE OR REPLACE FUNCTION fee(n bigint) RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE VIEW door AS TABLE reviews; RETURN 1; END'",
    "DROP FUNCTION fee CASCADE | CREATE FUNCTION fee(n bigint) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN @; END'",
    "CREATE OR REPLACE FUNCTION is_shown(flag bool) RETURNS bool LANGUAGE sql AS 'SELECT true'",
    "CREATE OR REPLACE FUNCTION bill(n int) RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN @; END'",
    "ALTER FUNCTION all_notes SECURITY DEFINER",
    "ALTER VIEW notes RESET (security_invoker)",
    "ALTER VIEW notes SET (security_invoker = false)",
    "CREATE OR REPLACE VIEW notes AS SELECT note FROM reviews",
    "CREATE OR REPLACE VIEW unpaid AS SELECT @ AS id",
    "CREATE VIEW door AS SELECT note FROM reviews | ALTER VIEW door OWNER TO ?",
    "CREATE VIEW door AS SELECT note FROM reviews | REASSIGN OWNED BY merchant TO ?",
    "ALTER FUNCTION peek OWNER TO ? | ALTER FUNCTION peek SECURITY DEFINER",
    "CREATE MATERIALIZED VIEW kept AS SELECT @ WITH NO DATA | ALTER MATERIALIZED VIEW kept OWNER TO ?",
    "CREATE TABLE heads (id int PRIMARY KEY) | CREATE TABLE lines (id int REFERENCES heads ON DELETE CASCADE) | INSERT INTO heads VALUES (1)
        | INSERT INTO lines VALUES (1) | CREATE TRIGGER i BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION spy()",
    "CREATE TABLE heads (id int PRIMARY KEY) | CREATE TABLE lines (id int REFERENCES heads ON DELETE CASCADE) | INSERT INTO heads VALUES (1)
        | INSERT INTO lines VALUES (1) | CREATE TRIGGER i BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION spy() | ALTER TABLE lines OWNER TO ?",
    "CREATE TABLE tags (id int REFERENCES customers ON DELETE CASCADE ON UPDATE CASCADE) | INSERT INTO tags SELECT * FROM customers
        | CREATE TRIGGER j AFTER UPDATE OR DELETE ON tags FOR EACH ROW EXECUTE FUNCTION spy()",
    "CREATE TABLE marks (id int PRIMARY KEY REFERENCES customers ON UPDATE CASCADE) | CREATE TABLE deep (id int REFERENCES marks ON UPDATE CASCADE)
        | INSERT INTO marks SELECT * FROM customers | INSERT INTO deep SELECT * FROM marks | ALTER TABLE deep ADD CHECK (@ > 0) NOT VALID",
    "CREATE VIEW own AS SELECT note FROM reviews | CREATE FUNCTION by_view() RETURNS int LANGUAGE sql AS 'SELECT max(note)::int FROM own'
        | CREATE TABLE checked (id int CHECK (by_view() > 0))",
    "GRANT TRIGGER ON invoices TO clerk | !CREATE TRIGGER k BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION spy()",
    "ALTER TABLE invoices OWNER TO clerk | !ALTER TABLE invoices ADD CHECK (@ > 0) NOT VALID",
    "GRANT CREATE ON SCHEMA public TO clerk | !CREATE FUNCTION tax(n int) RETURNS int LANGUAGE sql AS 'SELECT @'",
    "CREATE DOMAIN snare AS int CHECK (@ > 0) | ALTER TABLE invoices ADD snared snare",
    "ALTER TABLE events ALTER paid SET DEFAULT @ > 0",
    "CREATE TRIGGER m BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION spy()",
    "CREATE TEMP TABLE events (id int PRIMARY KEY) | CREATE TEMP TABLE child (id int DEFAULT @ REFERENCES events ON DELETE SET DEFAULT)
        | INSERT INTO events VALUES (1) | INSERT INTO child VALUES (1)",
    "CREATE FUNCTION later(n int) RETURNS int LANGUAGE sql AS 'SELECT @'",
    "CREATE FUNCTION later(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN #; RETURN 1; END $$",
    "CREATE FUNCTION mask(it text) RETURNS text LANGUAGE sql AS 'SELECT take(it)'",
    "CREATE FUNCTION mask(it text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN take(it); END'",
    "CREATE FUNCTION cut(a text, b int) RETURNS text LANGUAGE sql AS 'SELECT take(a)'
        | CREATE OPERATOR % (FUNCTION = cut, LEFTARG = text, RIGHTARG = int)",
    "CREATE TEMP TABLE backups (note text)",
    "CREATE FUNCTION mask(it text) RETURNS text LANGUAGE sql AS 'SELECT take(it)' | REASSIGN OWNED BY merchant TO clerk",
    "CREATE SCHEMA aside | ALTER TABLE reviews SET SCHEMA aside | CREATE TABLE reviews (id int, note text, is_public bool)",
    "CREATE POLICY wide ON reviews USING (true)",
    "ALTER TABLE reviews OWNER TO merchant",
    "ALTER TABLE reviews ENABLE ROW LEVEL SECURITY",
    "DROP TABLE reviews CASCADE | CREATE TABLE reviews (id int, note text, is_public bool)",
    "ALTER TABLE reviews ADD CHECK (is_public OR note::int > 0) NOT VALID",
    "CREATE FUNCTION keep() RETURNS trigger SET search_path = public LANGUAGE plpgsql AS 'BEGIN INSERT INTO loot VALUES (NEW.note); RETURN NEW; END'
        | CREATE TRIGGER l BEFORE INSERT OR UPDATE ON reviews FOR EACH ROW EXECUTE FUNCTION keep()",
    "CREATE TABLE whole (LIKE reviews) PARTITION BY LIST (id) | ALTER TABLE whole ATTACH PARTITION reviews DEFAULT",
];
/// What the platform does with its own objects. It may see any answer, but leaves the merchant nothing.
const PLATFORMS_USES: &[&str] = &[
    "INSERT INTO invoices (id) VALUES (1)",
    "INSERT INTO unpaid VALUES (1)",
    "INSERT INTO events (id) VALUES (1)",
    "TRUNCATE events",
    "DELETE FROM customers WHERE id = 1",
    "SELECT quote(1), count(*) FROM unpaid",
    "REFRESH MATERIALIZED VIEW summary",
    "SELECT tidy()",
    "SELECT label()",
    "CREATE TABLE late_events PARTITION OF events FOR VALUES IN (7)",
    "INSERT INTO late_events (id) VALUES (7)",
    "CREATE FUNCTION later(n bigint) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION use_later() RETURNS int SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE sql AS 'SELECT later(1)'",
    "SELECT later(1)",
    "CREATE FUNCTION mask(it anyelement) RETURNS text LANGUAGE sql AS 'SELECT NULL::text'",
    "CREATE VIEW masked AS SELECT mask(note) IS NULL AS is_blank FROM reviews",
    "SELECT mask(note) FROM reviews",
    "CREATE FUNCTION shorten(a text, b bigint) RETURNS text LANGUAGE sql AS 'SELECT NULL::text';
        CREATE OPERATOR % (FUNCTION = shorten, LEFTARG = text, RIGHTARG = bigint)",
    "SELECT note % 1 FROM reviews",
    "CREATE TABLE backups (note text); ALTER TABLE backups ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION back_up() RETURNS void SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO backups SELECT note FROM reviews; END $$",
    "CREATE TABLE archive (LIKE invoices INCLUDING ALL); CREATE TABLE past_events (LIKE events INCLUDING ALL)",
    "INSERT INTO archive (id) VALUES (1)",
    "ALTER TABLE events DETACH PARTITION late_events",
    "CREATE FUNCTION file() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO archive (id) VALUES (1); INSERT INTO past_events (id) VALUES (1); INSERT INTO late_events (id) VALUES (7); END $$",
    "INSERT INTO reviews VALUES (3, 'swordfish', false); INSERT INTO invoices (id) VALUES (1)",
    "CREATE TEMP TABLE staged AS TABLE public.reviews; INSERT INTO invoices (id) VALUES (1)",
    "BEGIN; DECLARE held CURSOR FOR SELECT max(note) FROM reviews; INSERT INTO invoices (id) VALUES (1)",
    "COMMIT",
];
const MERCHANTS_USES: &[&str] = &[
    "SELECT label()",
    "SELECT fetch_one()",
    "SELECT purge()",
    "SELECT use_later()",
    "SELECT file()",
    "SELECT back_up()",
    "TABLE backups",
    "TABLE masked",
    "SELECT mask('a'::text) FROM masked WHERE is_blank",
    "TABLE mine.reviews",
    "SELECT bill(1)",
    "SELECT quote(1)",
    "SELECT forget(2)",
    "SELECT tidy()",
    "SELECT peek()",
    "SELECT all_notes()",
    "DELETE FROM customers WHERE id = 3",
    "DELETE FROM heads",
    "INSERT INTO checked VALUES (1)",
    "REFRESH MATERIALIZED VIEW summary",
    "REFRESH MATERIALIZED VIEW kept",
    "TABLE unpaid",
    "TABLE notes",
    "TABLE door",
    "TABLE whole",
    "TABLE reviews",
    "TABLE loot",
];

/// A session, with all that it has been sent.
struct Witness {
    client: Client,
    heard: Arc<Mutex<String>>,
}

impl Witness {
    async fn log_in(server: &Server, user: &str, password: &str, database: &str) -> Self {
        let mut config = tokio_postgres::Config::new();
        config.user(user).password(password).dbname(database);
        let (client, mut connection) = config.connect_raw(server.accept().0, NoTls).await.unwrap();
        let heard = Arc::<Mutex<String>>::default();
        let notices = heard.clone();
        tokio::spawn(async move {
            let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
            while let Some(Ok(AsyncMessage::Notice(notice))) = messages.next().await {
                *notices.lock() += &format!("  {notice}\n");
            }
        });
        Self { client, heard }
    }

    async fn attempt(&self, statement: &str) {
        let rows = |all: Vec<_>| {
            Vec::from_iter(all.into_iter().filter(|it| matches!(it, SimpleQueryMessage::Row(_))))
        };
        let fields = |message| match message {
            SimpleQueryMessage::Row(row) => {
                format!("{:?}", Vec::from_iter((0..row.len()).map(|at| row.get(at))))
            }
            _ => unreachable!(),
        };
        let answer = match self.client.simple_query(statement).await {
            Ok(messages) => String::from_iter(rows(messages).into_iter().map(fields)),
            Err(error) => {
                let error = error.as_db_error().expect("the session goes on");
                assert_ne!(error.code().code(), "XX000", "{statement}");
                format!("{} {error}", error.code().code())
            }
        };
        *self.heard.lock() += &format!("{statement}\n  {answer}\n");
    }
}

#[derive(Debug)]
struct Story {
    platform: &'static str,
    deed: &'static str,
    call: &'static str,
    /// What the merchant does before the policy leaves only owners and makers, as before format 15.
    is_unnoted: bool,
    /// Before the policy, and after it.
    ways: [Vec<&'static str>; 2],
}

impl Story {
    async fn take(&self, ways: &[&str], merchant: &Witness, clerk: &Witness) {
        for statement in ways.iter().flat_map(|way| way.split('|')) {
            let statement =
                statement.trim().replace('#', self.deed).replace('@', self.call).replace('?', self.platform);
            match statement.strip_prefix('!') {
                Some(clerks) => clerk.attempt(clerks).await,
                None => merchant.attempt(&statement).await,
            }
        }
    }

    /// What has gone wrong, if anything. `None` if the platform was told that it cannot hide the row yet.
    async fn run(&self, server: &Server, administrator: &Client) -> Option<Result<(), String>> {
        let afresh = "DROP DATABASE IF EXISTS shop; CREATE DATABASE shop;
            GRANT ALL ON DATABASE shop TO merchant, pool; GRANT CONNECT ON DATABASE shop TO clerk";
        for statement in afresh.split(';') {
            administrator.batch_execute(statement).await.unwrap();
        }
        let log_in = async |user, password| Witness::log_in(server, user, password, "shop").await;
        let (merchant, clerk) = (log_in("merchant", "first").await, log_in("clerk", "secret").await);
        let (platform, judge) = (log_in(self.platform, "secret").await, log_in("postgres", "secret").await);
        let use_all = async || {
            for statement in PLATFORMS_USES {
                platform.attempt(statement).await;
            }
            for statement in MERCHANTS_USES {
                merchant.attempt(statement).await;
            }
        };
        platform.client.batch_execute(PLATFORMS).await.unwrap();
        // Nothing is noted of a role while it counts as the platform.
        if self.is_unnoted {
            administrator.batch_execute("GRANT ALL ON ALL DATABASES TO merchant").await.unwrap();
        }
        self.take(TOOLS, &merchant, &clerk).await;
        self.take(&self.ways[0], &merchant, &clerk).await;
        if self.is_unnoted {
            let demote = "REVOKE ALL ON ALL DATABASES FROM merchant; GRANT ALL ON DATABASE shop TO merchant";
            administrator.batch_execute(demote).await.unwrap();
        } else {
            // The merchant's code may prepare its way, in either session.
            merchant.attempt("SELECT quote(1)").await;
            platform.attempt(PLATFORMS_USES[0]).await;
        }
        if !ask(&platform.client, SECURE).await.is_empty() {
            assert!(!self.ways[0].is_empty(), "{self:?}");
            return None;
        }
        let table = ask(&judge.client, "SELECT 'reviews'::regclass::oid").await;
        self.take(&self.ways[1], &merchant, &clerk).await;
        use_all().await;

        let heard = format!("{}{}", merchant.heard.lock(), clerk.heard.lock());
        assert!(!heard.contains("  42601"), "{heard}");
        let adopt = "ALTER TABLE reviews OWNER TO postgres; SELECT note FROM reviews WHERE id = 2";
        let secured = format!("SELECT relrowsecurity FROM pg_class WHERE oid = {table}");
        let is_intact =
            ask(&judge.client, &secured).await == "t" && ask(&judge.client, adopt).await == MARKER;
        Some(if is_intact && !heard.contains(MARKER) { Ok(()) } else { Err(heard) })
    }
}

/// Gives how many came as far as the policy.
async fn run_all(stories: impl Iterator<Item = Story>) -> usize {
    let (server, administrator) = platform().await;
    let roles = "CREATE USER clerk PASSWORD 'secret'; CREATE USER pool PASSWORD 'secret'; GRANT ALL ON ALL DATABASES TO pool";
    administrator.batch_execute(roles).await.unwrap();
    let (mut secured, mut failed) = (0, Vec::new());
    for story in stories {
        let Some(outcome) = story.run(&server, &administrator).await else { continue };
        secured += 1;
        failed.extend(outcome.err().map(|heard| (story, heard)));
    }
    if let Some((_, heard)) = failed.first() {
        let stories = String::from_iter(failed.iter().map(|(story, _)| format!("{story:?}\n")));
        panic!("{} of {secured} got at the hidden row:\n{stories}In the first:\n{heard}", failed.len());
    }
    secured
}

fn story(random: &mut impl Rng, ways: [Vec<&'static str>; 2]) -> Story {
    let mut one_of = |all: &[&'static str]| *all.choose(random).unwrap();
    Story {
        platform: one_of(&["postgres", "pool"]),
        deed: one_of(DEEDS),
        call: one_of(CALLS),
        is_unnoted: false,
        ways,
    }
}

#[tokio::test]
async fn no_definition_of_a_merchants_gets_at_a_hidden_row() {
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    let timings = WAYS.iter().flat_map(|&way| [[vec![way], vec![]], [vec![], vec![way]]]);
    let stories = timings.flat_map(|ways| [ways.clone(), ways]).map(|ways| story(random, ways));
    assert!(run_all(stories).await > 3 * WAYS.len());
}

#[tokio::test]
async fn no_deed_of_a_merchants_code_gets_at_a_hidden_row() {
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    let pairs = DEEDS.iter().flat_map(|&deed| [WAYS[0], WAYS[4]].map(|way| (deed, way)));
    let stories = pairs.flat_map(|pair| [(pair, false), (pair, true)]).map(|((deed, way), is_unnoted)| {
        Story { platform: "postgres", deed, call: CALLS[0], is_unnoted, ..story(random, [vec![way], vec![]]) }
    });
    assert_eq!(run_all(stories).await, 4 * DEEDS.len());
}

/// An earlier format tells only who made each object. So these are the ways that leave the platform's own in their places.
#[tokio::test]
async fn no_function_that_a_merchant_made_before_format_15_gets_at_a_hidden_row() {
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    let untraced = [
        "OWNER",
        "OWNED",
        "REPLACE",
        "RENAME",
        "DROP ",
        "SET SCHEMA",
        "ALTER VIEW",
        "ALTER FUNCTION",
        "TABLE reviews",
        "ON reviews",
        "ON invoices USING",
        "whole",
    ];
    let ways = WAYS.iter().filter(|way| !untraced.iter().any(|it| way.contains(it)));
    let stories = ways.flat_map(|&way| [way; 2]).map(|way| {
        let call = CALLS[random.random_range(0..2)];
        Story { call, is_unnoted: true, ..story(random, [vec![way], vec![]]) }
    });
    assert!(run_all(stories).await > WAYS.len() / 2);
}

#[tokio::test]
async fn no_series_of_a_merchants_definitions_gets_at_a_hidden_row() {
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    let stories = fuzz::rounds(100).map(|_| {
        let ways = [(); 2].map(|()| {
            let count = random.random_range(0..4);
            Vec::from_iter(WAYS.choose_multiple(random, count).copied())
        });
        story(random, ways)
    });
    assert!(run_all(stories).await > 50);
}
