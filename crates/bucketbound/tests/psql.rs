//! A user's first steps: `dev`, `psql`, and a payment between databases on different nodes.

use std::{path::Path, process::Stdio, time::Duration};

use anyhow::{Result, bail, ensure};
use lab::cluster::{Manifest, Port};
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
    time::sleep,
};

const SCHEMA: &str = "
CREATE DATABASE m00017;
CREATE DATABASE m00042;
SET search_path = m00017;
CREATE TABLE invoices (id BIGINT PRIMARY KEY, paid BOOLEAN NOT NULL DEFAULT false);
CREATE TABLE payments (key TEXT PRIMARY KEY, invoice BIGINT REFERENCES invoices, cents BIGINT NOT NULL);
CREATE TABLE m00042.balances (account BIGINT PRIMARY KEY, cents BIGINT NOT NULL CHECK (cents >= 0));
CREATE INDEX by_cents ON m00042.balances (cents);
INSERT INTO invoices (id) VALUES (7);
INSERT INTO m00042.balances VALUES (1, 0);
";

const PAYMENT: &str = "
BEGIN;                                 -- a payment across two shards
INSERT INTO payments (key, invoice, cents) VALUES ('pay-9f2', 7, 1999);
UPDATE invoices SET paid = true WHERE id = 7;
UPDATE m00042.balances SET cents = cents + 1999 WHERE account = 1;
COMMIT;
";

const BOOKS: &str = "SELECT * FROM payments; SELECT * FROM invoices; SELECT * FROM m00042.balances;";

/// Its nodes end when it does.
async fn dev(dir: &Path) -> Result<(Child, Manifest)> {
    let three_in_a_row = |first: Port| {
        let number = first.number();
        Ok(vec![first, Port::exactly(number + 1)?, Port::exactly(number + 2)?])
    };
    let ports = std::iter::repeat_with(|| Port::any().and_then(three_in_a_row)).find_map(Result::ok).unwrap();
    let port = ports[0].number().to_string();
    drop(ports);
    let mut dev = Command::new(env!("CARGO_BIN_EXE_bucketbound"));
    dev.args(["dev", "--nodes", "3", "--port", &port, "--dir"]).arg(dir);
    let mut dev = dev.stdout(Stdio::null()).kill_on_drop(true).spawn()?;
    while dev.try_wait()?.is_none() {
        if let Ok(manifest) = Manifest::read(dir) {
            return Ok((dev, manifest));
        }
        sleep(Duration::from_millis(50)).await;
    }
    bail!("dev ended before it was ready")
}

/// All that psql prints, errors last.
async fn psql(cluster: &Manifest, node: usize, database: &str, script: &str) -> Result<String> {
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--no-align", "--tuples-only", "--set=VERBOSITY=sqlstate"]);
    psql.arg(format!("postgresql://postgres@{}/{database}", cluster.nodes[node].sql));
    let mut psql = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    psql.stdin.take().expect("it is piped").write_all(script.as_bytes()).await?;
    let output = psql.wait_with_output().await?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

#[tokio::test]
async fn psql_pays_between_databases_on_different_nodes() -> Result<()> {
    // Placement is by hash, so one cluster in three puts both databases on one node.
    let (_dev, cluster, _dir, owners) = loop {
        let dir = tempfile::tempdir()?;
        let (dev, cluster) = dev(dir.path()).await?;
        let said = psql(&cluster, 0, "postgres", SCHEMA).await?;
        ensure!(said.ends_with("CREATE INDEX\nINSERT 0 1\nINSERT 0 1\n"), "{said}");
        let owners = cluster.owners().await?;
        if owners["m00017"] != owners["m00042"] {
            break (dev, cluster, dir, [owners["m00017"], owners["m00042"]]);
        }
    };

    let neither = (0..3).find(|node| !owners.contains(node)).unwrap();
    assert_eq!(
        psql(&cluster, neither, "m00017", PAYMENT).await?,
        "BEGIN\nINSERT 0 1\nUPDATE 1\nUPDATE 1\nCOMMIT\n"
    );
    assert_eq!(
        psql(&cluster, owners[1], "m00017", PAYMENT).await?,
        "BEGIN\nROLLBACK\nERROR:  23505\nERROR:  25P02\nERROR:  25P02\n"
    );
    for node in 0..3 {
        assert_eq!(psql(&cluster, node, "m00017", BOOKS).await?, "pay-9f2|7|1999\n7|t\n1|1999\n");
    }
    Ok(())
}
