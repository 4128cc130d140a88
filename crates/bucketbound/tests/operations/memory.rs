//! The limits that a node sets on its own, as a client meets them.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    os::unix::fs::MetadataExt,
};

use anyhow::Result;
use futures::future::try_join_all;
use lab::{
    client::{Connection, Consumer, Event, Login},
    cluster::{Cluster, Options},
};
use tokio::net::TcpStream;

use crate::support::*;

async fn code_of(connection: &mut Connection, sql: &str) -> Option<String> {
    connection.query(sql).await.err().map(|failure| failure.code().unwrap_or("none").into())
}

async fn assert_empty(connection: &mut Connection) -> Result<()> {
    assert_eq!(insist(connection, "DELETE FROM m.t").await?[0].tag, "DELETE 0");
    Ok(())
}

fn insert(mebibytes: usize) -> String {
    format!("INSERT INTO m.t SELECT repeat('x', 1048576) FROM generate_series(1, {mebibytes})")
}

#[tokio::test]
async fn an_interactive_transaction_may_write_no_more_than_any_other() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await?;
    client.query("BEGIN").await?;
    client.query(&insert(100)).await?;
    // Pages that are written again count once.
    for letter in ['y', 'z'] {
        client.query(&format!("TRUNCATE m.t; {}", insert(100).replace('x', &letter.to_string()))).await?;
    }
    client.query(&insert(100)).await?;
    assert_eq!(code_of(client, &insert(100)).await.as_deref(), Some("54000"));
    client.query("COMMIT").await?;
    assert_empty(client).await
}

/// The node has a pool of 192 MiB, of which one database gets 144, and one statement 96.
#[tokio::test]
async fn a_small_node_refuses_what_it_has_no_room_for() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "512MiB"])).await?;
    let (client, other) = (&mut connect(&cluster, 0).await?, &mut connect(&cluster, 0).await?);
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await?;
    for (sql, code) in [
        (format!("SELECT {}", ["repeat('x', 60000000)"; 20].join(", ")), "53200"),
        (
            "SELECT ('[' || repeat('1,', 10000000) || '1]')::jsonb FROM m.t RIGHT JOIN (SELECT) s ON true"
                .into(),
            "53200",
        ),
        ("SELECT repeat('x', 1000) || n FROM generate_series(1, 1000000) n ORDER BY 1".into(), "53400"),
        (format!("SELECT 1 FROM m.t{}{}", " JOIN m.t".repeat(1000), " ON true".repeat(1000)), "54001"),
    ] {
        assert_eq!(code_of(client, &sql).await.as_deref(), Some(code), "{sql:.100}");
    }

    // Its statement fitted when it ran. That its replay does not is no conflict, and no commit either.
    client.query("BEGIN").await?;
    client.query(&insert(40)).await?;
    // Nothing is replayed on a database that has not changed.
    other.query("CREATE TABLE m.change (n int)").await?;
    other.query("BEGIN").await?;
    other.query(&insert(70)).await?;
    assert_eq!(code_of(client, "COMMIT").await.as_deref(), Some("53200"));
    other.query("ROLLBACK").await?;
    assert_empty(client).await?;
    eventually("the pool has room again", async || Ok(client.query(&insert(110)).await.is_ok())).await
}

/// A number for each of the databases at each of the savepoints would come to 160 MB. The statements take 30.
#[tokio::test]
async fn savepoints_cost_nothing_for_a_shard_that_is_left_alone() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let client = &mut connect(&cluster, 0).await?;
    let for_each = |sql: &str, all: std::ops::Range<u32>| {
        String::from_iter(all.map(|it| sql.replace('#', &it.to_string())))
    };
    for first in (0..1000).step_by(100) {
        insist(client, &for_each("CREATE DATABASE m#; CREATE TABLE m#.t (a int);", first..first + 100))
            .await?;
    }
    client.query("BEGIN").await?;
    client.query(&for_each("DELETE FROM m#.t;", 0..1000)).await?;
    let before = cluster.node(0).peak_resident_bytes()?;
    for _ in 0..20 {
        client.query(&"SAVEPOINT a; DELETE FROM m0.t; RELEASE a;".repeat(1000)).await?;
    }
    let growth = cluster.node(0).peak_resident_bytes()? - before;
    assert!(growth < 100 << 20, "{} MiB", growth >> 20);
    Ok(())
}

#[tokio::test]
async fn a_node_has_stacks_for_the_longest_chains() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t (a bool)").await?;
    for (name, length) in [("short", 700), ("long", 4900)] {
        insist(
            client,
            &format!(
                "CREATE MATERIALIZED VIEW m.{name} AS SELECT 1 FROM m.t WHERE a{}",
                " OR a".repeat(length)
            ),
        )
        .await?;
    }
    Ok(())
}

/// A database gets 144 MiB of this node, and 120 MiB of pages take 150.
#[tokio::test]
async fn an_open_transaction_pays_for_its_pages_as_the_allocator_rounds_them() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "512MiB"])).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await?;
    client.query("BEGIN").await?;
    for _ in 0..120 / 2 {
        if let Some(code) = code_of(client, &insert(2)).await {
            assert_eq!(code, "53200");
            return Ok(());
        }
    }
    panic!("it holds more than its share");
}

fn assert_within_a_quarter_more(cluster: &Cluster, mebibytes: u64) -> Result<()> {
    let peak = cluster.node(0).peak_resident_bytes()?.div_ceil(1 << 20);
    assert!(peak <= mebibytes / 4 * 5, "a small node took over its memory and a quarter: {peak} MiB");
    Ok(())
}

#[tokio::test]
async fn large_statements_do_not_outgrow_a_small_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "192MiB"])).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await?;
    let _ = client.query(&insert(105)).await;
    // Each takes nearly all of its share, and none is refused for what the last one still holds.
    for _ in 0..4 {
        insist(client, &insert(36)).await?;
    }
    assert_within_a_quarter_more(&cluster, 192)
}

/// Its pages take 138 MiB, and an idle node 50.
#[tokio::test]
async fn a_large_write_is_not_copied_on_its_way_to_the_bucket() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "512MiB"])).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await?;
    let before = cluster.node(0).peak_resident_bytes()?;
    insist(client, &insert(110)).await?;
    let growth = (cluster.node(0).peak_resident_bytes()? - before) >> 20;
    assert!(growth < 200, "{growth} MiB");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_loads_do_not_outgrow_a_small_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "256MiB"])).await?;
    // Uploads hold more if their pages do not compress.
    let noise = |at: u64| format!("{:016x}", BuildHasherDefault::<DefaultHasher>::new().hash_one(at));
    let row = |id: u64| format!("{id}\t{}\n", String::from_iter((56 * id..56 * (id + 1)).map(noise)));
    let rows = String::from_iter((0..100_000).map(row));
    let load = async |database: &str| {
        let create =
            format!("CREATE DATABASE {database}; CREATE TABLE {database}.t (id int PRIMARY KEY, pad text)");
        insist(&mut connect(&cluster, 0).await?, &create).await?;
        let login = Login { database: database.into(), ..Login::default() };
        let mut client = Connection::connect(&cluster.node(0).sql.to_string(), &login).await?;
        // Beside the others it may be refused, and then it has loaded nothing.
        loop {
            match client.copy_in("COPY t FROM STDIN", rows.as_bytes()).await {
                Err(failure) if matches!(failure.code(), Some("40001" | "53200")) => {}
                copied => return anyhow::Ok(copied?[0].count()),
            }
        }
    };
    assert_eq!(try_join_all(["a", "b", "c", "d"].map(load)).await?, [Some(100_000); 4]);
    assert_within_a_quarter_more(&cluster, 256)
}

/// A node of 256 MiB, and a client of its database `m`, where the keys of table `t` land all over their index.
async fn scattering(mut options: Options) -> Result<(Cluster, Connection)> {
    options.nodes[0].args.push("--memory=256MiB".into());
    let cluster = Cluster::start(options).await?;
    let key = "text GENERATED ALWAYS AS (repeat(md5(id::text), 22)) STORED UNIQUE";
    let create = format!("CREATE DATABASE m; CREATE TABLE m.t (id int, key {key})");
    insist(&mut connect(&cluster, 0).await?, &create).await?;
    let login = Login { database: "m".into(), ..Login::default() };
    let client = Connection::connect(&cluster.node(0).sql.to_string(), &login).await?;
    Ok((cluster, client))
}

/// Copies 80 MB into the table `orders` of a small node, and returns what the query then gives.
async fn after_a_large_copy(definitions: &str, query: &str) -> Result<String> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut client) = scattering(without_latency(dir.path(), 1)).await?;
    insist(&mut client, definitions).await?;
    let rows = String::from_iter((0..80_000).map(|id| format!("{id}\t{}\n", "x".repeat(1000))));
    let copied = loop {
        match client.copy_in("COPY orders (id, note) FROM STDIN", rows.as_bytes()).await {
            Err(failure) if failure.code() == Some("40001") => {}
            copied => break copied?,
        }
    };
    assert_eq!(copied[0].count(), Some(80_000));
    Ok(ask(&mut client, query).await)
}

/// Each row refers to the last, and each trigger fires in its row's turn, once that is there.
#[tokio::test(flavor = "multi_thread")]
async fn what_waits_for_the_end_of_a_lone_copy_does_not_limit_its_size() -> Result<()> {
    let definitions = "CREATE TABLE orders (id int PRIMARY KEY, note text, last int DEFAULT 79999 REFERENCES orders);
        CREATE TABLE seen (turn serial, id int, length int, last int);
        CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO seen (id, length, last) SELECT NEW.id, length(NEW.note), max(id) FROM orders; RETURN NULL; END';
        CREATE TRIGGER watch AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION watch()";
    let query =
        "SELECT count(*) FROM (SELECT *, row_number() OVER (ORDER BY turn) AS place FROM seen) numbered
        WHERE (id + 1, length, last) = (place, 1000, 79999)";
    assert_eq!(after_a_large_copy(definitions, query).await?, "80000");
    Ok(())
}

/// The blocks from row 30,000 on are undone. Two of those, and two that stay, write more than is spilt at once.
#[tokio::test(flavor = "multi_thread")]
async fn a_triggers_handler_does_not_limit_the_size_of_a_lone_copy() -> Result<()> {
    let definitions = "CREATE TABLE orders (id int PRIMARY KEY, note text);
        CREATE TABLE kinds (id int PRIMARY KEY); CREATE TABLE tries (LIKE orders);
        CREATE FUNCTION sort() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO tries SELECT NEW.id, NEW.note FROM generate_series(1, CASE WHEN NEW.id % 20000 = 0 THEN 9000 ELSE 1 END);
            INSERT INTO kinds VALUES (NEW.id % 30000); RETURN NEW; EXCEPTION WHEN unique_violation THEN RETURN NEW; END';
        CREATE TRIGGER sort BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.id % 100 = 0) EXECUTE FUNCTION sort()";
    let query = "SELECT count(*) || ' ' || max(id) FROM tries JOIN orders USING (id, note)";
    assert_eq!(after_a_large_copy(definitions, query).await?, format!("{} 29900", 2 * 9000 + 298));
    Ok(())
}

/// Such keys make SQLite write many of the index's pages again just as they were.
async fn load_scattered_keys(options: Options) -> Result<()> {
    let (cluster, mut client) = scattering(options).await?;
    for load in 0..6 {
        let rows = String::from_iter((40_000 * load..40_000 * (load + 1)).map(|id| format!("{id}\n")));
        let copied = loop {
            match client.copy_in("COPY t (id) FROM STDIN", rows.as_bytes()).await {
                Err(failure) if matches!(failure.code(), Some("40001" | "53200")) => {}
                copied => break copied?,
            }
        };
        assert_eq!(copied[0].count(), Some(40_000));
    }
    assert_within_a_quarter_more(&cluster, 256)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes a minute"]
async fn a_copy_that_spills_lets_go_of_the_pages_that_it_left_unchanged() -> Result<()> {
    let dir = tempfile::tempdir()?;
    load_scattered_keys(without_latency(dir.path(), 1)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes two minutes"]
async fn loads_of_scattered_keys_do_not_outgrow_a_small_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    load_scattered_keys(options(dir.path(), 1, &[])).await
}

/// The database may hold 72 MiB. The open transaction takes 40, and the changes from before the COPY would take 25.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a stall of the machine may get any write refused with 40001"]
async fn a_copy_that_spills_is_not_refused_for_the_changes_before_it() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut client) = scattering(without_latency(dir.path(), 1)).await?;
    let (open, earlier) = (&mut connect(&cluster, 0).await?, &mut connect(&cluster, 0).await?);
    let pad = |mebibytes| insert(mebibytes).replace("m.t", "m.pads");
    insist(earlier, "CREATE TABLE m.pads (pad text)").await?;
    open.query("BEGIN").await?;
    open.query(&pad(32)).await?;
    insist(earlier, &pad(20)).await?;
    let rows = String::from_iter((0..30_000).map(|id| format!("{id}\n")));
    assert_eq!(client.copy_in("COPY t (id) FROM STDIN", rows.as_bytes()).await?[0].count(), Some(30_000));
    Ok(())
}

/// It may take 40 MiB. Its code alone takes about that much, and it accepts a statement that takes 25 more.
#[tokio::test]
#[should_panic(expected = "a small node took over its memory and a quarter")]
async fn known_bug_a_tiny_node_outgrows_its_memory() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "32MiB"])).await.unwrap();
    let client = &mut connect(&cluster, 0).await.unwrap();
    // A refusal would keep the promise too.
    let _ = insist(client, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await;
    let _ = client.query(&insert(20)).await;
    assert_within_a_quarter_more(&cluster, 32).unwrap();
}

/// Each sort writes 40 MB, to a file that has no name.
#[tokio::test]
async fn the_sorts_of_waiting_cursors_do_not_add_up_on_disk() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory=512MiB", "--cache-size=32MiB"])).await?;
    let (client, node) = (&mut connect(&cluster, 0).await?, cluster.node(0));
    let megabytes_held = || -> Result<u64> {
        let folder = node.cache_dir.canonicalize()?;
        let files = std::fs::read_dir(format!("/proc/{}/fd", node.pid()))?.flatten().map(|it| it.path());
        let in_cache = files.filter(|it| it.read_link().is_ok_and(|it| it.starts_with(&folder)));
        Ok(in_cache.filter_map(|it| it.metadata().ok()).map(|it| it.blocks() * 512).sum::<u64>() >> 20)
    };
    insist(client, "CREATE DATABASE m; CREATE TABLE m.t AS SELECT generate_series(1, 10000) n").await?;
    client.query("BEGIN").await?;
    for name in ["a", "b", "c", "d", "e"] {
        let sort = "SELECT n, lpad(n::text, 4000, '0') FROM m.t ORDER BY 2";
        client.query(&format!("DECLARE {name} CURSOR FOR {sort}; FETCH 1 FROM {name}")).await?;
    }
    eventually("only one sort is kept", async || Ok((30..120).contains(&megabytes_held()?))).await?;
    assert_eq!(client.query("MOVE 998 IN a; FETCH 1 FROM a").await?[1].rows[0].text(0), Some("1000"));
    Ok(())
}

/// The transaction has 32 MB of rows. Four such windows fit a database's share of the pool, and one more the spare room.
#[tokio::test]
async fn consumers_that_do_not_read_are_refused_beyond_their_share_and_lose_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 2, &["--memory=512MiB"])).await?;
    insist(&mut connect(&cluster, 0).await?, "CREATE DATABASE m; CREATE TABLE m.t (pad text)").await?;
    let login = Login { user: "postgres".into(), database: "m".into(), password: None };
    let client = &mut Connection::open(TcpStream::connect(cluster.node(0).sql).await?, &login).await?;
    insist(client, "CREATE PUBLICATION feed FOR TABLE t").await?;
    let slots = ["a", "b", "c", "d", "e", "f"];
    for slot in slots {
        client.query(&format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")).await?;
    }
    client.query("INSERT INTO t SELECT repeat('x', 10000) FROM generate_series(1, 3200)").await?;
    for node in 0..2 {
        // Says whether it is refused, and reads nothing.
        let start = async |slot| {
            let socket = TcpStream::connect(cluster.node(node).sql).await?.into_std()?;
            let consumer =
                Consumer::start(TcpStream::from_std(socket.try_clone()?)?, &login, slot, "feed", 0).await?;
            let mut head = [0; 4096];
            eventually("it is answered", async || {
                Ok(socket.peek(&mut head).is_ok_and(|bytes| bytes == head.len())
                    || head.windows(5).any(|it| it == b"53200"))
            })
            .await?;
            anyhow::Ok((consumer, head.windows(5).any(|it| it == b"53200")))
        };
        let mut consumers = Vec::new();
        for slot in slots {
            consumers.push(start(slot).await?);
        }
        assert_eq!(
            Vec::from_iter(consumers.drain(..).map(|it| it.1)),
            slots.map(|slot| slot == "f"),
            "at node {node}"
        );
        let active = "SELECT 1 FROM pg_replication_slots WHERE active";
        eventually("they have gone", async || Ok(client.query(active).await?[0].rows.is_empty())).await?;
        let event = start("f").await?.0.next().await?;
        assert!(matches!(event, Event::Transaction { changes, .. } if changes.len() == 3200));
        eventually("it has gone", async || Ok(client.query(active).await?[0].rows.is_empty())).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_large_commit_does_not_run_again_for_the_lock_on_another_row() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "256MiB"])).await?;
    let (loader, holder) = (&mut connect(&cluster, 0).await?, &mut connect(&cluster, 0).await?);
    let set_up = "CREATE DATABASE m; CREATE TABLE m.accounts (id int PRIMARY KEY); INSERT INTO m.accounts VALUES (1), (2);
        CREATE TABLE m.entries (account int REFERENCES m.accounts, pad text); INSERT INTO m.entries VALUES (2)";
    insist(loader, set_up).await?;
    holder.query("BEGIN; SELECT FROM m.accounts JOIN m.entries ON id = account FOR UPDATE").await?;
    loader.query("BEGIN").await?;
    for _ in 0..30 {
        loader
            .query("INSERT INTO m.entries SELECT 1, repeat('x', 1000) FROM generate_series(1, 1000)")
            .await?;
    }
    loader.query("COMMIT").await?;
    Ok(())
}
