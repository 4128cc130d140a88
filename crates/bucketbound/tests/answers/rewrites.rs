//! The shapes that the binder says in another way give PostgreSQL's rows. The tables are small, with NULLs and duplicates in
//! every key, and one is under row security. `work.rs` counts what such shapes cost.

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
#[rustfmt::skip]
const GRAMMAR: &[(&str, &[&str])] = &[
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

fn expand(text: &str, dice: &mut StdRng) -> String {
    let mut text = text.to_owned();
    let first = |text: &str| {
        GRAMMAR.iter().find_map(|(name, options)| Some((text.find(&format!("<{name}>"))?, name, options)))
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
    for (half, servers) in [(0, Servers::start().await?), (1, Servers::with_only_heaps().await?)] {
        let mut pair = servers.in_new_databases(0).await?;
        pair.real.run(TABLES).await?;
        pair.ours.run("CREATE ROLE rewrites_clerk").await?;
        pair.ours.run(&TABLES.replace("CREATE ROLE rewrites_clerk;", "")).await?;
        pair.compare_script(0, &["SET ROLE rewrites_clerk".into()]).await?;
        let (first, mut problems) = (setting("SEED", 0), Vec::new());
        for seed in (first..first + setting("QUERIES", 1500)).filter(|seed| seed % 2 == half) {
            let text = expand("<statement>", &mut StdRng::seed_from_u64(seed));
            if let Err(problem) = pair.compare_script(seed, &[text]).await {
                problems.push(problem.to_string());
                pair.roll_back().await?;
            }
        }
        assert!(problems.is_empty(), "{} problems:\n{}", problems.len(), problems.join("\n"));
    }
    Ok(())
}
