//! Wide tables whose rows lie apart from their key.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{online::assert_sound, support::*};

const WIDE: &str = "CREATE TABLE t (id uuid PRIMARY KEY, n int, memo text)";
/// The same table, which is narrow when its layout is chosen.
const WIDENED: &str = "CREATE TABLE t (id uuid PRIMARY KEY, n int); ALTER TABLE t ADD memo text";
const FILL: &str =
    "INSERT INTO t SELECT md5(n::text)::uuid, n, repeat(md5(n::text), 20) FROM generate_series(1, 2000) n";
const CONTENTS: &str = "SELECT id, n, md5(memo) FROM t ORDER BY id";

fn with(script: &str) -> Database {
    let mut database = Database::new();
    let answer = database.run(script);
    assert!(!answer.contains("ERROR"), "{script}: {answer}");
    database
}

fn ask(sqlite: &rusqlite::Connection, query: &str) -> String {
    sqlite.query_row(query, (), |row| row.get(0)).unwrap()
}

fn heaps(database: &Database) -> String {
    let names = "SELECT coalesce(group_concat(name), '') FROM \
                 (SELECT name FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%NOT NULL%' ORDER BY 1)";
    ask(sql::file::reader_of(&database.image).unwrap().sqlite(), names)
}

#[test]
fn only_a_wide_table_whose_key_is_not_of_numbers_is_a_heap() {
    for (columns, is_heap) in [
        ("id uuid PRIMARY KEY, memo text", true),
        ("id text PRIMARY KEY, data jsonb", true),
        ("id bytea PRIMARY KEY, name varchar(200)", true),
        ("shop int, id uuid, memo text, PRIMARY KEY (shop, id)", true),
        ("invoice uuid, line int, data jsonb, PRIMARY KEY (invoice, line)", true),
        ("invoice uuid, line int, memo text, PRIMARY KEY (invoice, line)", false),
        ("key text PRIMARY KEY, cents numeric, status text, code varchar(20), at timestamptz", false),
        ("id bigint PRIMARY KEY, data jsonb", false),
        ("account int, day date, data jsonb, PRIMARY KEY (account, day)", false),
        ("id uuid NOT NULL UNIQUE, data jsonb", false),
    ] {
        assert_eq!(heaps(&with(&format!("CREATE TABLE t ({columns})"))) == "t", is_heap, "{columns}");
    }
}

#[test]
fn a_heap_has_few_interior_pages() {
    let [heap, clustered] = [WIDE, WIDENED].map(|table| {
        let reader = sql::file::reader_of(&with(&format!("{table}; {FILL}")).image).unwrap();
        let interior = ask(reader.sqlite(), "SELECT count(*) || '' FROM dbstat WHERE pagetype = 'internal'");
        interior.parse::<u32>().unwrap()
    });
    assert!(heap <= 3 && clustered > 50, "{heap} and {clustered}");
}

#[test]
fn a_copy_of_a_table_gets_the_layout_that_suits_it() {
    for (statement, expected) in [
        ("VACUUM FULL", "t,u"),
        ("VACUUM (FULL, ANALYZE) t", "t"),
        ("VACUUM", ""),
        ("ALTER TABLE t ALTER n TYPE int USING n + 0", "t"),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE, ADD PRIMARY KEY (id)", "t"),
    ] {
        let mut database = with(&format!(
            "{WIDENED}; {FILL}; CREATE INDEX ON t (n);
             CREATE TABLE u (id uuid PRIMARY KEY REFERENCES t); ALTER TABLE u ADD memo jsonb DEFAULT '1';
             INSERT INTO u SELECT id FROM t"
        ));
        let contents = format!("{CONTENTS}; SELECT * FROM u ORDER BY id");
        let before = database.run(&contents);
        assert!(!database.run(statement).contains("ERROR"), "{statement}");
        assert_eq!((&*heaps(&database), database.run(&contents)), (expected, before), "{statement}");
        assert_sound(&database, 1 + expected.len().div_ceil(2));
        assert!(database.run("INSERT INTO t SELECT id FROM t LIMIT 1").ends_with("\"t_pkey\""));
    }
    let mut database = with(&format!("{WIDE}; {FILL}"));
    let refusal = database.run("ALTER TABLE t ALTER id TYPE text USING left(id::text, 1)");
    assert_eq!(refusal, "ERROR 23505 could not create unique index \"t_pkey\"");
    database.run("ALTER TABLE t ALTER id TYPE bigint USING n");
    assert_eq!(heaps(&database), "");
    assert_sound(&database, 0);
}

#[test]
fn vacuum_full_of_a_partitioned_table_copies_its_partitions() {
    let mut database = with(&format!(
        "CREATE TABLE t (id uuid PRIMARY KEY, n int) PARTITION BY HASH (id);
         CREATE TABLE even PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE odd PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         ALTER TABLE t ADD memo text; {FILL}"
    ));
    let before = database.run(CONTENTS);
    database.run("VACUUM FULL t");
    assert_eq!((&*heaps(&database), database.run(CONTENTS)), ("even,odd", before));
}

#[test]
fn both_layouts_give_the_same_answers_and_keep_the_same_rows() {
    const FORMS: &[&str] = &[
        "INSERT INTO t VALUES (@, #, repeat('m', # * 100)) RETURNING id",
        "INSERT INTO t VALUES (@, #, 'a'), (@, #, 'b') ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n RETURNING n",
        "INSERT INTO t SELECT md5(id::text)::uuid, n, memo FROM t WHERE n = # ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (NULL, #)",
        "INSERT INTO lines VALUES (@)",
        "UPDATE t SET id = @ WHERE id = @",
        "UPDATE t SET id = md5(id::text || '#')::uuid WHERE n < # AND n > # - 2",
        "UPDATE t SET n = (n + #) % 50, memo = memo || 'x' WHERE id > @",
        "DELETE FROM t WHERE id = @ RETURNING n",
        "DELETE FROM t WHERE n = # AND id < @",
        "MERGE INTO t USING (VALUES (@), (@)) s (id) ON t.id = s.id WHEN MATCHED AND n > # THEN DELETE \
         WHEN MATCHED THEN UPDATE SET n = # WHEN NOT MATCHED THEN INSERT VALUES (s.id, #)",
        "SELECT id, length(memo) FROM t WHERE n >= # ORDER BY n, id LIMIT 5 FOR UPDATE",
        "SELECT id FROM t WHERE id <= @ ORDER BY id DESC LIMIT 3",
        "SELECT id, n, count(*) FROM t JOIN lines ON invoice = id GROUP BY id ORDER BY id",
        "SELECT count(*) FROM t a JOIN t b ON a.ctid = b.ctid WHERE a.n < #",
    ];
    let rest = "CREATE INDEX ON t (n); CREATE TABLE lines (invoice uuid REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE)";
    for seed in 0..8 {
        let mut both = [WIDE, WIDENED].map(|table| with(&format!("{table}; {rest}")));
        assert_eq!(both.each_ref().map(heaps), ["t", ""]);
        let (mut random, mut errors) = (StdRng::seed_from_u64(seed), 0);
        for _ in 0..300 {
            let form = FORMS.choose(&mut random).unwrap();
            let text = String::from_iter(form.chars().map(|letter| match letter {
                '@' => format!("md5('{}')::uuid", random.random_range(0..40)),
                '#' => random.random_range(0..50).to_string(),
                other => other.into(),
            }));
            let [heap, clustered] =
                both.each_mut().map(|it| [&text, CONTENTS, "TABLE lines ORDER BY 1"].map(|sql| it.run(sql)));
            assert_eq!(heap, clustered, "seed {seed}: {text}");
            errors += usize::from(heap[0].contains("ERROR"));
        }
        assert!((10..100).contains(&errors), "{errors}");
        assert_sound(&both[0], 2);
    }
}

#[tokio::test]
async fn an_exported_file_has_the_names_that_clients_know() {
    let script = r#"CREATE TABLE "Invoice" ("Key" text PRIMARY KEY, gone int, "amountCents" int, "a ""b"" 'c" text, id int, "Id" int);
        ALTER TABLE "Invoice" DROP gone; INSERT INTO "Invoice" VALUES ('k', 123, 'odd', 1, 2);
        CREATE INDEX ON "Invoice" ("amountCents") WHERE "Key" <> '"Key 1"';
        CREATE SCHEMA s; CREATE TABLE t ("N" int) PARTITION BY LIST ("N"); CREATE TABLE "Part" PARTITION OF t DEFAULT;
        INSERT INTO t VALUES (7); ALTER TABLE t SET SCHEMA s; ALTER TABLE "Part" SET SCHEMA s;
        CREATE TABLE t (a int); CREATE TABLE "T" (a int); CREATE TABLE sqlite_own (rowid int)"#;
    let (database, mut all) = (Database::new(), crate::statements(script, 1).unwrap());
    all.iter_mut().for_each(|it| it.naming = sql::Naming { sees_schemas: true, ..Default::default() });
    let image = crate::attempt(&database.engine, &database.image, &all, &crate::options(true))
        .unwrap()
        .result
        .unwrap();
    let (mut pages, folder) = (Vec::new(), tempfile::tempdir().unwrap());
    image.export(&mut pages).await.unwrap();
    let [from, to] = ["pages", "portable"].map(|name| folder.path().join(name));
    std::fs::write(&from, pages).unwrap();
    let renamed = sql::file::make_portable(&from, &to).unwrap().renamed;
    assert_eq!(Vec::from_iter(renamed.iter().map(|it| &it.0)), ["T", "sqlite_own", "Invoice.Id"]);
    let sqlite = rusqlite::Connection::open(to).unwrap();
    for (query, answer) in [
        ("PRAGMA integrity_check", "ok"),
        (
            "SELECT group_concat(name) FROM pragma_table_info('Invoice')",
            r#"Key,amountCents,a "b" 'c,id,Id 6"#,
        ),
        (r#"SELECT "amountCents" || "a ""b"" 'c" FROM "Invoice" WHERE "Key" = 'k'"#, "123odd"),
        (
            r#"SELECT name FROM sqlite_schema WHERE sql LIKE '%("amountCents"%"Key"%''"Key 1"''%' AND type = 'index'"#,
            "index ",
        ),
        (r#"SELECT t."N" || p."N" FROM "s.t" t, "s.Part" p"#, "77"),
        (&format!("SELECT name FROM pragma_table_info('{}')", renamed[1].1), "rowid"),
    ] {
        assert!(ask(&sqlite, query).starts_with(answer), "{query}");
    }
}

#[tokio::test]
async fn an_exported_file_does_not_show_the_layout() {
    let mut exported = Vec::new();
    for table in [WIDE, WIDENED] {
        let (database, mut pages) = (with(&format!("{table}; {FILL}; CREATE INDEX ON t (n)")), Vec::new());
        database.image.export(&mut pages).await.unwrap();
        let folder = tempfile::tempdir().unwrap();
        let [from, to] = ["pages", "portable"].map(|name| folder.path().join(name));
        std::fs::write(&from, pages).unwrap();
        assert_eq!(sql::file::make_portable(&from, &to), Ok(Default::default()));
        let sqlite = rusqlite::Connection::open(to).unwrap();
        let queries = [
            "PRAGMA integrity_check",
            "SELECT group_concat(name || type || pk) FROM pragma_table_info('t')",
            "SELECT group_concat(origin) FROM pragma_index_list('t')",
            "SELECT group_concat(hex(id) || n || memo) FROM t",
        ];
        exported.push(queries.map(|query| ask(&sqlite, query)));
    }
    assert_eq!(exported[0][..2], ["ok", "idBLOB1,nINTEGER0,memoTEXT0"]);
    assert!(exported[0] == exported[1]);
}
