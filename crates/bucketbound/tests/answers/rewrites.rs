//! The shapes that the binder says in another way give PostgreSQL's rows. The tables have NULLs and duplicates in every key,
//! and some are under row security. `work.rs` counts what such shapes cost.

use anyhow::Result;
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::pair::Servers;

const TABLES: &str = "
    CREATE TABLE a (id int PRIMARY KEY, u int UNIQUE, k int, r int, t text, status text, n numeric UNIQUE);
    INSERT INTO a SELECT i, nullif(i * 5 % 13, 2), nullif(i % 5, 3), nullif(i % 7, 1), 'T' || nullif(i % 6, 0), 's' || i % 2, i / 2.0 FROM generate_series(1, 12) i;
    CREATE TABLE b (id int PRIMARY KEY, u int UNIQUE, k int, r int, t text, status text, n numeric);
    INSERT INTO b SELECT i, nullif(i, 4), nullif(i * i % 11, 5), nullif(i % 4, 0), 't' || nullif(i % 5, 0), 's' || i % 2, round(i % 4, i % 3) FROM generate_series(1, 25) i;
    CREATE TABLE c (LIKE b INCLUDING ALL); INSERT INTO c SELECT * FROM b WHERE id % 3 > 0;
    CREATE INDEX ON a (k); CREATE INDEX ON a (r); CREATE INDEX ON a (t); CREATE INDEX ON a (status, r); CREATE INDEX ON b (k); CREATE INDEX ON b (n);
    CREATE INDEX ON b (lower(t)); CREATE INDEX ON b (coalesce(r, 0)); CREATE INDEX ON c (k); CREATE SEQUENCE drawn;
    CREATE VIEW sums AS SELECT k, sum(r) AS v FROM b GROUP BY k;
    CREATE VIEW hidden WITH (security_barrier) AS SELECT k, sum(r) AS v FROM b WHERE id <> 7 GROUP BY k;
    CREATE TABLE own (LIKE b INCLUDING ALL); INSERT INTO own SELECT * FROM b; ALTER TABLE own ENABLE ROW LEVEL SECURITY;
    CREATE POLICY some_rows ON own USING (id % 4 <> 1); CREATE ROLE rewrites_clerk;
    CREATE TABLE big (id int PRIMARY KEY, k int, r int, status text); CREATE INDEX ON big (status); CREATE INDEX ON big (r);
    INSERT INTO big SELECT i, nullif(i % 30, 7), nullif(i * 7 % 1300, 5), CASE WHEN i % 200 = 0 THEN 's1' WHEN i > 1500 THEN 's2' WHEN i % 9 > 0 THEN 's0' END FROM generate_series(1, 2700) i;
    GRANT ALL ON a, b, c, big, own, sums, hidden, drawn TO rewrites_clerk";

/// What a `<name>` may become. A `#` is a small number.
type Grammar = [(&'static str, &'static [&'static str])];

#[rustfmt::skip]
const GRAMMAR: &Grammar = &[
    ("statement", &[
        "SELECT a.id, <read> FROM a <join> <summary> j ON <on> WHERE <filter> <page>",
        "SELECT a.id, <read> FROM a LEFT JOIN <summary> j ON <on> WHERE <filter> ORDER BY 1, 2 <limit>",
        "SELECT a.id, <read>, j.v FROM a LEFT JOIN <single> j ON j.k = a.u WHERE <filter> ORDER BY a.id LIMIT 7",
        "SELECT a.id, <read>, i.v FROM a JOIN c x ON x.id = a.id LEFT JOIN <single> j ON j.k = a.id LEFT JOIN <single> i ON i.k = <partner> WHERE <filter> ORDER BY a.id DESC LIMIT 5",
        "SELECT * FROM (SELECT a.id, <read> AS x, j.v FROM a LEFT JOIN <summary> j ON <on> WHERE <filter> ORDER BY a.id LIMIT 9000) s",
        "SELECT a.id, <read>, i.v FROM a LEFT JOIN <summary> j ON <on> LEFT JOIN <summary> i ON i.k = <partner> WHERE <filter> LIMIT 90000",
        "SELECT count(*), <total> FROM a LEFT JOIN <summary> j ON <on> <more> WHERE <filter>",
        "SELECT a.k FROM a LEFT JOIN <summary> j ON <on> WHERE <filter> GROUP BY 1 HAVING <total> > 1 ORDER BY <total>, 1",
        "SELECT a.id FROM a LEFT JOIN <summary> j ON <on> WHERE <filter> ORDER BY <read>, 1 <limit>",
        "SELECT count(*) FROM (SELECT a.id, <read> FROM a LEFT JOIN <summary> j ON <on> WHERE <filter> LIMIT 900) s",
        "SELECT * FROM a LEFT JOIN <summary> j USING (k) WHERE <filter>",
        "WITH w AS <summary> SELECT a.id, <read> FROM a <join> w j ON <on> WHERE <filter> <page>",
        "WITH w AS <summary> SELECT j.k, j.v, (SELECT count(*) FROM w) FROM w j WHERE j.k = ANY ('{#,#}')",
        "WITH w AS <summary>, x AS (SELECT * FROM w WHERE k IN (SELECT k FROM a WHERE <filter>)) SELECT * FROM x, x y WHERE x.k = ANY ('{#,#}')",
        "WITH w AS <summary>, x AS (SELECT * FROM w) SELECT * FROM x, x y WHERE x.k = ANY ('{#,#}')",
        "WITH w AS <summary> SELECT id, (SELECT max(v) FROM w WHERE k IN (SELECT k FROM b WHERE b.id = a.id)) FROM a",
        "SELECT * FROM <summary> j WHERE j.k <among>",
        "SELECT a.id, x.id, y.id FROM a LEFT JOIN (<table> x JOIN <table> y ON <inner>) ON <outer> WHERE <filter> AND <late>",
        "SELECT a.id, x.id, y.id, z.id FROM a LEFT JOIN (b x JOIN c y ON <inner>) ON <outer> <join> c z ON z.id = y.k WHERE <filter>",
        "SELECT a.id FROM a WHERE <filter> AND <semi>",
        "SELECT a.id, <semi> FROM a WHERE <filter> AND (<semi> OR a.r = #)",
        "SELECT a.id, x.id FROM a <join> b x ON x.k = a.k AND <semi> WHERE <filter>",
        "SELECT a.id, x.id FROM a <join> b x ON x.k = a.k WHERE <computed>",
        "SELECT a.id, x.id FROM c LEFT JOIN (a LEFT JOIN b x ON x.k = a.k) ON a.id = c.id AND <computed>",
        "SELECT id FROM a WHERE <filter> ORDER BY id DESC LIMIT 3",
        "SELECT id, k FROM big WHERE <common> AND <also> ORDER BY <sorted> <window>",
        "SELECT big.id, x.u FROM big <join> <table> x ON <linked> WHERE big.status IN ('s#', 's2') AND <beside> ORDER BY big.r DESC, big.id <window>",
        "SELECT big.id FROM b x JOIN big ON x.k = big.k WHERE big.r > #00 AND <beside> ORDER BY big.id <window>",
        "SELECT big.id, x.id FROM big <join> b x ON x.id = big.k WHERE <beside> ORDER BY x.k, big.id, x.id <window>",
        "SELECT big.id, x.id, a.id FROM big JOIN b x ON x.k = big.k <join> a ON a.id = x.r WHERE <beside> ORDER BY big.r, x.id, big.id, a.id <window>",
        "SELECT r + 1, (SELECT count(*) FROM a WHERE a.k = big.k) FROM big WHERE <common> AND <also> ORDER BY <sorted> <window>",
        "SELECT a.id, (SELECT sum(id) FROM (SELECT id FROM big WHERE <common> AND (<also> OR k = a.k) ORDER BY <sorted> LIMIT 3) s) FROM a WHERE id < 4",
        "SELECT count(*), sum(id) FROM (SELECT id, k FROM big WHERE <common> ORDER BY <sorted> <window>) s WHERE k > 9",
        "BEGIN; UPDATE a SET r = r WHERE <filter> AND <semi> RETURNING id; ROLLBACK",
        "BEGIN; UPDATE a SET r = v.r FROM (VALUES (#, 1), (#, 1)) v (k, r) WHERE a.k = v.k RETURNING id; ROLLBACK",
        "SELECT setval('drawn', 1); SELECT count(*) FROM a LEFT JOIN (SELECT k, sum(nextval('drawn')) FROM b GROUP BY k) j ON j.k = a.id WHERE j.sum > 0; SELECT nextval('drawn')",
        "SELECT setval('drawn', 1); SELECT id FROM big WHERE status = 's1' AND nextval('drawn') > 0 ORDER BY r + 0, id LIMIT 2; SELECT nextval('drawn')",
    ]),
    ("common", &["status = 's0'", "status = 's1'", "status = 's2'", "status IN ('s0', 's#')", "status = NULL", "r > 1#00", "r BETWEEN # AND #00", "r < 480", "k IN (SELECT k FROM b)", "k IN (SELECT id FROM b WHERE r > #)"]),
    ("linked", &["x.id = big.k", "x.u = big.k AND x.r > 1", "x.id = big.k AND big.r > 9"]),
    ("beside", &["true", "true", "x.r > 1", "x.r IS NULL", "big.k > #", "big.k > x.r"]),
    ("also", &["true", "true", "r < #00", "r >= #", "id > #00", "k = #", "k <> 0 AND 60 / k > #", "k IN (SELECT k FROM c)"]),
    ("sorted", &["id", "id DESC", "r, id", "r DESC, id DESC", "r NULLS FIRST, id DESC", "r DESC NULLS LAST, k, id"]),
    ("window", &["LIMIT #", "LIMIT 1# OFFSET #0", "LIMIT 1100", "LIMIT 5 OFFSET 990", "LIMIT NULL OFFSET 1290", "LIMIT 9223372036854775807 OFFSET 1300", "FETCH FIRST ROW ONLY"]),
    ("table", &["b", "b", "b", "c", "c", "own"]),
    ("join", &["LEFT JOIN", "LEFT JOIN", "JOIN", "RIGHT JOIN"]),
    ("limit", &["", "LIMIT 4", "LIMIT 3 OFFSET 2"]),
    ("page", &["", "ORDER BY 1, 2 <limit>"]),
    ("some", &["true", "true", "r > 1", "status = 's1'", "u IN (#, #, #)", "r IS NULL", "lower(t) <> 't1'"]),
    // Each has one row for a key.
    ("single", &[
        "(SELECT k, count(*) AS v FROM <table> WHERE <some> GROUP BY k)",
        "(SELECT k, sum(r) AS v FROM <table> WHERE <some> GROUP BY 1 HAVING count(*) > 1)",
        "(SELECT DISTINCT ON (k) k, id AS v FROM <table> WHERE <some> ORDER BY k, id DESC)",
    ]),
    ("summary", &[
        "<single>", "<single>", "<single>", "<single>", "<single>",
        "(SELECT k, r AS v FROM <table> GROUP BY k, r)",
        "(SELECT k, count(*) AS v FROM <table> GROUP BY k, r)",
        "(SELECT k, count(*) AS v FROM <table> GROUP BY ROLLUP (k))",
        "(SELECT k, count(*) AS v FROM <table> GROUP BY k ORDER BY k LIMIT 3)",
        "(SELECT k, sum(count(*)) OVER () AS v FROM <table> GROUP BY k)",
        "(SELECT k % 3 AS k, count(*) AS v FROM <table> GROUP BY k)",
        "(SELECT x.k, count(y.id) AS v FROM b x LEFT JOIN c y ON y.k = x.id GROUP BY 1)",
        "(SELECT max(k) AS k, count(*) AS v FROM <table> WHERE <some>)",
        "(SELECT trim_scale(n) AS k, count(*) AS v FROM <table> GROUP BY n)",
        "(SELECT DISTINCT k, 1 AS v FROM <table>)",
        "(SELECT DISTINCT k, r AS v FROM <table> WHERE <some>)",
        "(SELECT DISTINCT ON (r) k, r AS v FROM <table> ORDER BY r, id)",
        "(SELECT DISTINCT ON (k, r) k, id AS v FROM <table> ORDER BY k, r, id)",
        "(SELECT k, row_number() OVER (PARTITION BY k ORDER BY id) AS v FROM <table> WHERE <some>)",
        "(SELECT k, count(*) OVER (PARTITION BY k) + count(*) OVER (PARTITION BY r) AS v FROM <table>)",
        "(SELECT k, r AS v FROM b WHERE <some> UNION ALL SELECT id, k FROM <table>)",
        "(SELECT k, count(*) AS v FROM b GROUP BY k UNION ALL SELECT k, count(*) FROM c GROUP BY k)",
        "(SELECT k, count(*) AS v FROM b GROUP BY k EXCEPT SELECT k, count(*) FROM c GROUP BY k)",
        "(SELECT * FROM sums)", "(SELECT * FROM hidden)", "(SELECT DISTINCT k, v FROM sums, c)",
    ]),
    ("partner", &["a.id", "a.id", "a.u", "a.k", "j.k"]),
    ("on", &["j.k = a.id", "j.k = a.id", "a.u = j.k", "j.k = a.k", "j.k = a.n", "j.k = a.id AND j.v = #", "j.k = a.id AND a.r > 2", "j.k = a.id AND j.v = a.r",
        "j.k >= a.id", "(j.k = a.id OR j.k = a.r)", "j.k = #", "j.k IS NOT DISTINCT FROM a.u"]),
    ("read", &["0 + a.k", "a.r", "j.v", "j.v", "j.k", "coalesce(j.v, -1)", "j.k IS NULL", "(SELECT count(*) FROM c WHERE c.k = j.k)"]),
    ("total", &["count(*)", "count(a.k)", "count(j.k)", "sum(j.v)"]),
    ("more", &["", "", "JOIN c ON c.k = a.k", "LEFT JOIN c ON c.k = j.k", "RIGHT JOIN c ON c.k = a.k", "FULL JOIN c ON c.r = a.r", ", LATERAL (SELECT id FROM c WHERE c.k = j.k) l"]),
    ("filter", &["true", "true", "a.id = #", "a.k IN (#, #)", "a.id = ANY ('{#,#,NULL}')", "(a.id = # OR a.k = #)", "(a.id = # OR a.r > #)", "a.r BETWEEN 2 AND #",
        "NOT a.r BETWEEN 2 AND #", "a.r > 1 AND a.r < # + 2", "a.t LIKE 'T#%'", "a.status = 's1' AND a.r = #", "a.k NOT IN (#, #)", "a.k = a.r", "(a.k = #) IS NOT TRUE",
        "a.k = (SELECT max(r) FROM b)", "a.k IN (SELECT r FROM b WHERE b.k = #)", "CASE WHEN a.r > 3 THEN a.k = # ELSE a.id > 3 END", "(a.id = # AND a.k = # OR a.u = #)",
        "0 <> 0 AND a.id = 6 / 0"]),
    ("among", &["= ANY ('{#,#}')", "IN (SELECT k FROM a WHERE <filter>)", "= (SELECT min(r) FROM a)", "NOT IN (SELECT id FROM a WHERE <filter>)"]),
    ("inner", &["y.id = x.k", "y.k = x.k", "y.k = x.id AND y.r > 1", "y.u = x.r AND x.status = 's1'", "y.k IS NOT DISTINCT FROM x.k", "(y.id = x.k OR x.k IS NULL)"]),
    ("outer", &["x.k = a.id", "a.k = x.k", "y.k = a.k", "x.k = a.k AND y.r = a.r", "x.k = a.id AND a.r > 2", "x.id = a.id AND y.r IS NULL", "x.r < a.r"]),
    ("late", &["true", "true", "true", "y.id IS NULL", "x.r = 1"]),
    ("found", &["x.id = #", "x.u IN (#, #)", "x.u = ANY ('{#,#}')", "(x.id = # OR x.u = #)", "lower(x.t) = 't#'", "x.r > 1", "true", "x.u = # AND x.r + 1 > 1",
        "EXISTS (SELECT 1 FROM c WHERE c.k = x.k AND c.id = #)", "EXISTS (SELECT 1 FROM c WHERE c.id = x.id AND c.k = # LIMIT 1)", "x.id IN (SELECT k FROM c WHERE c.u = #)"]),
    ("semi", &[
        "a.k IN (SELECT k FROM <table> WHERE <some>)", "a.id IN (SELECT k FROM <table> x WHERE <found>)", "NOT a.k IN (SELECT k FROM <table> WHERE <some>)",
        "a.k IN (SELECT k FROM <table> GROUP BY k HAVING sum(r) > #)", "a.id IN (SELECT k FROM <summary> s)", "a.n IN (SELECT n FROM b GROUP BY n, k HAVING count(*) > 1)",
        "a.n IN (SELECT n FROM b WHERE <some>)", "a.n IN (SELECT k FROM b)", "a.k IN (SELECT k FROM b WHERE b.r = a.r)", "a.k IN (SELECT k FROM b ORDER BY id LIMIT 3)",
        "a.k IN (SELECT x.k FROM b x <join> c y ON y.id = x.r)", "a.k IN (SELECT y.k FROM b x <join> c y ON y.id = x.r WHERE <found>)",
        "(EXISTS (SELECT 1 FROM <table> x WHERE x.k = a.k AND <found>))", "EXISTS (SELECT 1 FROM <table> x WHERE a.id = x.k AND <found> LIMIT 1)",
        "NOT EXISTS (SELECT 1 FROM <table> x WHERE x.k = a.k AND <found>)", "EXISTS (SELECT 1 FROM b x JOIN c y ON y.k = x.k WHERE y.id = a.id AND <found>)",
    ]),
    ("computed", &["lower(x.t) = 't#'", "coalesce(x.r, 0) = 0", "coalesce(x.r, 0) = #", "lower(x.t) IS NULL", "lower(x.t) LIKE 't#%'", "NOT lower(x.t) LIKE 't1%'", "(lower(x.t) = 't1') IS NOT TRUE"]),
];

/// Some rewrites are only for the columns in which ANALYZE has found few values, and it looks only at large tables.
const LARGE_TABLES: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, p int, q text, n numeric, f boolean, one int, sure int NOT NULL, at int, k int);
    INSERT INTO jobs SELECT i, CASE WHEN i % 97 > 0 THEN i % 5 END, CASE WHEN i % 89 > 0 THEN 'q' || i % 3 END, CASE WHEN i % 83 > 0 THEN round(i % 4, i % 3) END,
        CASE WHEN i % 79 > 0 THEN i % 7 = 0 END, 1, i % 6, CASE WHEN i % 31 > 0 THEN i * 7 % 1900 END, nullif(i % 40, 3) FROM generate_series(1, 4700) i;
    CREATE INDEX ON jobs (p, at); CREATE INDEX ON jobs (q, p, at); CREATE INDEX ON jobs (n DESC, at); CREATE INDEX ON jobs (f, at DESC);
    CREATE INDEX ON jobs (one); CREATE INDEX ON jobs (sure, at); CREATE INDEX ON jobs (at); CREATE INDEX ON jobs (k);
    CREATE TABLE own (LIKE jobs INCLUDING ALL); INSERT INTO own SELECT * FROM jobs;
    ALTER TABLE own ENABLE ROW LEVEL SECURITY; CREATE POLICY some_rows ON own USING (q = 'q1' OR q IS NULL);
    CREATE TABLE parts (LIKE jobs INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF parts FOR VALUES FROM (0) TO (300);
    CREATE TABLE late PARTITION OF parts DEFAULT; INSERT INTO parts SELECT * FROM jobs;
    CREATE TABLE keyless (LIKE jobs); INSERT INTO keyless SELECT * FROM jobs; CREATE INDEX ON keyless (p, at); CREATE INDEX ON keyless (at) WHERE p IN (1, 2);
    CREATE TABLE few (id int PRIMARY KEY, p int, k int); CREATE INDEX ON few (k);
    INSERT INTO few SELECT i, nullif(i % 6, 2), nullif(i * 3 % 11, 4) FROM generate_series(1, 30) i;
    CREATE VIEW shown AS SELECT * FROM jobs WHERE p <> 1; ANALYZE; CREATE ROLE rewrites_clerk;
    GRANT ALL ON jobs, own, parts, keyless, few, shown TO rewrites_clerk";

#[rustfmt::skip]
const LARGE_GRAMMAR: &Grammar = &[
    ("statement", &[
        "SELECT array(<page>)", "SELECT array(<page>)", "<page>", "<page>", "<page>", "<queue>", "<queue>", "<queue>",
        "SELECT j.id, j.p, j.at FROM <table> j WHERE <test> ORDER BY <order> <window>",
        "SELECT j.at + 1, (SELECT count(*) FROM few WHERE few.k = j.k) FROM <table> j WHERE <test> AND <test> ORDER BY <order> <window>",
        "SELECT j.id, few.id FROM <table> j <join> few ON <on> WHERE <test> ORDER BY <order>, few.id <window>",
        "SELECT j.id, few.id FROM few <join> <table> j ON <on> AND <test> WHERE <test> ORDER BY <order>, few.id <window>",
        "SELECT few.id, array(SELECT j.id FROM <table> j WHERE j.<few> <compared> few.p AND <test> ORDER BY <order> LIMIT 3) FROM few WHERE id < 5",
        "SELECT few.id, l.id FROM few LEFT JOIN LATERAL (SELECT j.id FROM <table> j WHERE j.k = few.k AND <test> ORDER BY <order> LIMIT 2) l ON true WHERE few.id < 6",
        "SELECT count(*), sum(id) FROM (<page>) s WHERE id > 900 LIMIT #",
        "SELECT count(*), sum(id) FROM jobs WHERE id IN (<page>) AND one = 1",
        "WITH w AS (<page>) SELECT count(*), sum(w.id) FROM w <join> few ON few.id = w.id % 40",
        "SELECT array((<page>) UNION (<page>) ORDER BY 1 LIMIT #0)",
        "SELECT DISTINCT j.p, j.at FROM <table> j WHERE <test> ORDER BY j.p <direction>, j.at <direction> <window>",
        "SELECT DISTINCT ON (j.p) j.p, j.id FROM <table> j WHERE <test> ORDER BY j.p <direction>, j.at <direction>, j.id LIMIT #",
        "SELECT j.id, count(*) OVER () FROM <table> j WHERE <test> ORDER BY <order> <window>",
        "SELECT j.p, j.f, count(*) FROM <table> j WHERE <test> GROUP BY <sets> ORDER BY 1, 2, 3 LIMIT 1#",
        "SELECT min(j.<column>), max(j.<column>) FROM <table> j",
        "SELECT few.id, s.least FROM few LEFT JOIN (SELECT k, min(at) AS least FROM <table> j WHERE <test> GROUP BY k) s ON s.k = few.id WHERE few.k IN (#, #) ORDER BY 1 LIMIT #",
        "SELECT id FROM few WHERE <maybe> EXISTS (SELECT 1 FROM <table> j WHERE j.<column> = few.p AND <test>)",
        "SELECT id FROM few WHERE id = 1# AND <maybe> p IN (SELECT j.<column> FROM <table> j WHERE <test>)",
        "BEGIN; UPDATE jobs SET one = 1 WHERE id IN (SELECT j.id FROM <table> j WHERE <test> ORDER BY <order> LIMIT # FOR UPDATE SKIP LOCKED) RETURNING id; ROLLBACK",
    ]),
    ("page", &["SELECT j.id FROM <table> j WHERE <test> ORDER BY <order> <window>", "SELECT j.id FROM <table> j WHERE <test> AND <test> ORDER BY <order> <window>"]),
    ("queue", &[
        "SELECT j.id FROM <table> j WHERE j.p <compared> # AND <test> ORDER BY j.p <direction>, j.at <direction>, j.id <window>",
        "SELECT j.id FROM <table> j WHERE j.n <compared> # ORDER BY j.n <direction>, j.at <direction>, j.id <window>",
        "SELECT j.id FROM <table> j WHERE j.f IS NOT NULL ORDER BY j.f <direction>, j.at <direction>, j.id <window>",
    ]),
    ("table", &["jobs", "jobs", "jobs", "own", "parts", "late", "keyless", "shown"]),
    ("test", &[
        "true", "j.p <compared> #", "j.p <compared> #", "j.p IS NOT NULL", "j.p <maybe> BETWEEN 1 AND #", "j.<column> <compared> j.<column>", "j.<column> IS <maybe> NULL",
        "j.<few> <maybe> IN (#, #)", "j.<few> = ANY ('{#,NULL}')", "j.n <compared> #", "j.q <compared> 'q#'", "j.q = 'q1' AND j.p <compared> #", "j.f <compared> false", "<maybe> j.f",
        "j.one = 1", "j.at <compared> #00", "j.at BETWEEN # AND #0", "(j.p > # OR j.at < #0)", "(j.p < #) IS NOT TRUE", "j.p IS DISTINCT FROM #", "j.k = #", "(j.p, j.at) > (#, 900)",
        "j.k IN (SELECT k FROM few WHERE p <compared> #)", "j IS NOT NULL",
    ]),
    ("order", &["<keys>, j.id", "<keys>, j.id", "<keys>, j.id DESC", "j.id <direction>"]),
    ("keys", &[
        "j.p, j.at", "j.p <direction>, j.at <direction>", "j.p <direction>, j.at <direction>", "j.q <direction>, j.p <direction>", "j.q, j.p, j.at", "j.n <direction>, j.at <direction>",
        "j.f <direction>, j.at <direction>", "j.sure <direction>, j.at <direction>", "j.at <direction>", "j.one, j.at", "j.k <direction>, j.at",
    ]),
    ("direction", &["", "", "DESC", "NULLS FIRST", "DESC NULLS LAST"]),
    ("window", &["LIMIT #", "LIMIT #", "LIMIT 1# OFFSET #0", "LIMIT 40 OFFSET 900", "LIMIT 60 OFFSET 4600", "LIMIT ALL OFFSET 4650", "LIMIT (SELECT min(k) + # FROM few)"]),
    ("compared", &["<", "<", ">=", ">", "<>", "="]),
    ("column", &["p", "p", "at", "k", "sure", "one"]),
    ("few", &["p", "n", "sure"]),
    ("maybe", &["", "NOT"]),
    ("sets", &["j.p, j.f", "ROLLUP (j.p, j.f)"]),
    ("join", &["JOIN", "LEFT JOIN", "RIGHT JOIN"]),
    ("on", &["few.id = j.k", "few.k = j.k AND few.p = j.p", "few.id = j.at"]),
];

fn expand(grammar: &Grammar, dice: &mut StdRng) -> String {
    let mut text = String::from("<statement>");
    let first = |text: &str| {
        grammar.iter().find_map(|(name, options)| Some((text.find(&format!("<{name}>"))?, name, options)))
    };
    while let Some((at, name, options)) = first(&text) {
        text.replace_range(at..at + name.len() + 2, options.choose(dice).expect("no list is empty"));
    }
    text.chars()
        .map(|letter| if letter == '#' { char::from(b'0' + dice.random_range(0..7)) } else { letter })
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rewritten_shapes_give_the_same_rows() -> Result<()> {
    compare(TABLES, GRAMMAR, 1500).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_of_large_tables_with_nulls_have_the_same_rows() -> Result<()> {
    compare(LARGE_TABLES, LARGE_GRAMMAR, 800).await
}

async fn compare(tables: &str, grammar: &Grammar, queries: u64) -> Result<()> {
    for (half, servers) in [(0, Servers::start().await?), (1, Servers::with_only_heaps().await?)] {
        let mut pair = servers.in_new_databases(0).await?;
        pair.real.run(tables).await?;
        pair.ours.run("CREATE ROLE rewrites_clerk").await?;
        pair.ours.run(&tables.replace("CREATE ROLE rewrites_clerk;", "")).await?;
        pair.compare_script(0, &["SET ROLE rewrites_clerk".into()]).await?;
        let (first, mut problems) = (setting("SEED", 0), Vec::new());
        for seed in (first..first + setting("QUERIES", queries)).filter(|seed| seed % 2 == half) {
            let text = expand(grammar, &mut StdRng::seed_from_u64(seed));
            if let Err(problem) = pair.compare_script(seed, &[text]).await {
                problems.push(problem.to_string());
                pair.roll_back().await?;
            }
        }
        assert!(problems.is_empty(), "{} problems:\n{}", problems.len(), problems.join("\n"));
    }
    Ok(())
}
