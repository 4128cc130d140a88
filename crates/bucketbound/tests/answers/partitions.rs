//! Every alteration at every level of a partitioned table, with and without ONLY, and what it leaves in the catalogs.

use anyhow::Result;

use crate::{
    pair::{Servers, Verdict, report},
    wire::Request,
};

const TABLES: &str = "CREATE TABLE payers (id int PRIMARY KEY);
    CREATE TABLE t_top (a int, b int, payer int CONSTRAINT pays REFERENCES payers, note text DEFAULT 'none', cents int NOT NULL,
        twice int GENERATED ALWAYS AS (2 * cents) STORED, CONSTRAINT positive CHECK (cents > 0), CONSTRAINT once UNIQUE (a, b))
        PARTITION BY LIST (a);
    CREATE TABLE t_middle PARTITION OF t_top FOR VALUES IN (1) PARTITION BY LIST (b);
    CREATE TABLE t_leaf PARTITION OF t_middle FOR VALUES IN (1);
    ALTER TABLE t_top ADD CONSTRAINT small CHECK (cents < 100) NOT VALID;
    CREATE UNIQUE INDEX t_top_spare ON t_top (b, a, cents); CREATE UNIQUE INDEX t_middle_spare ON t_middle (b, cents);
    CREATE UNIQUE INDEX t_leaf_spare ON t_leaf (cents);
    CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER watch AFTER INSERT ON t_top FOR EACH ROW EXECUTE FUNCTION watch()";

/// Each @ is the table's name.
const ALTERATIONS: [&str; 35] = [
    "ADD extra int DEFAULT 1",
    "DROP note",
    "RENAME note TO remark",
    "ALTER note TYPE varchar(9)",
    "ALTER note SET DEFAULT 'some'",
    "ALTER note DROP DEFAULT",
    "ALTER note SET NOT NULL",
    "ALTER cents DROP NOT NULL",
    "ALTER twice DROP EXPRESSION",
    "ALTER cents ADD GENERATED ALWAYS AS IDENTITY",
    "ADD CHECK (b > 0)",
    "ADD CHECK (b > 0) NOT VALID",
    "ADD CHECK (b > 0) NO INHERIT",
    "ADD UNIQUE (a, b, note)",
    "ADD PRIMARY KEY (a, b, payer)",
    "ADD FOREIGN KEY (cents) REFERENCES payers",
    "ADD FOREIGN KEY (cents) REFERENCES payers NOT VALID",
    "ADD UNIQUE USING INDEX @_spare",
    "DROP CONSTRAINT positive",
    "DROP CONSTRAINT pays",
    "DROP CONSTRAINT once",
    "DROP CONSTRAINT @_a_b_key",
    "RENAME CONSTRAINT positive TO above_zero",
    "RENAME CONSTRAINT pays TO paid_by",
    "RENAME CONSTRAINT once TO only_once",
    "VALIDATE CONSTRAINT small",
    "ALTER CONSTRAINT pays DEFERRABLE",
    "DISABLE TRIGGER watch",
    "DISABLE TRIGGER USER",
    "ENABLE ALWAYS TRIGGER watch",
    "ENABLE ROW LEVEL SECURITY",
    "REPLICA IDENTITY FULL",
    "SET WITHOUT CLUSTER",
    "CLUSTER ON @_spare",
    "DETACH PARTITION t_leaf",
];

const CATALOGS: &str = "SELECT attrelid::regclass::text, attname, atttypid, attnotnull, atthasdef, attidentity, attgenerated
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relname LIKE 't\\_%' AND relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped ORDER BY 1, 2;
    SELECT conrelid::regclass::text, conname, contype, condeferrable, convalidated FROM pg_constraint
        WHERE conrelid::regclass::text LIKE 't\\_%' ORDER BY 1, 2;
    SELECT tgrelid::regclass::text, tgenabled FROM pg_trigger WHERE tgname = 'watch' ORDER BY 1;
    SELECT relname, relispartition, relrowsecurity FROM pg_class WHERE relname LIKE 't\\_%' ORDER BY 1";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn alterations_reach_the_partitions_that_they_do_in_postgres() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pair = servers.in_new_databases(0).await?;
    pair.ours.run(TABLES).await?;
    pair.real.run(TABLES).await?;
    let (mut problems, mut made) = (Vec::new(), 0);
    for (table, only) in ["t_top", "t_middle", "t_leaf"].into_iter().flat_map(|it| [(it, ""), (it, "ONLY")]) {
        for alteration in ALTERATIONS {
            let sql = format!("BEGIN; ALTER TABLE {only} @ {alteration}").replace('@', table);
            // Before 15.20, PostgreSQL wrongly refuses this over two levels.
            if (table, only, alteration) == ("t_top", "", "ALTER twice DROP EXPRESSION") {
                continue;
            }
            let request = Request::parse(&sql);
            let mut verdict = pair.compare(&request).await?;
            if matches!(&verdict, Verdict::Same(reply) if reply.state.is_empty()) {
                verdict = pair.compare(&Request::parse(CATALOGS)).await?;
                made += usize::from(matches!(&verdict, Verdict::Same(reply) if reply.state.is_empty()));
            }
            if let Verdict::Different { ours, real } = verdict {
                problems.push(report(&request, &ours, &real));
            }
            pair.roll_back().await?;
        }
    }
    assert!(problems.is_empty(), "{}", problems.join("\n"));
    assert!(made >= 100, "only {made} alterations were made");
    Ok(())
}
