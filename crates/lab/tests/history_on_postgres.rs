//! The workload and the checker, against a server whose guarantees are well known.

use std::{sync::Arc, time::Duration};

use host::{Host, Stream};
use lab::{
    client::{Connection, Login},
    history::{Anomaly, Connect, Findings, Shape, Workload, check, database_name},
    postgres::{Options, Postgres},
};
use tokio::net::TcpStream;

async fn run(isolation: &str, clients: usize, transactions: usize) -> Findings {
    let settings = vec![format!("default_transaction_isolation={isolation}"), "deadlock_timeout=10ms".into()];
    let postgres = Postgres::start(&Options { settings, ..Options::default() }).unwrap();
    let shape = Shape {
        nodes: 1,
        databases: 4,
        clients,
        pause: Duration::from_micros(100),
        patience: Duration::from_secs(60),
        probe_interval: Duration::from_millis(100),
    };
    let mut administrator = Connection::connect(&postgres.address(), &Login::default()).await.unwrap();
    for name in (0..shape.databases).map(database_name) {
        administrator.query(&format!("CREATE SCHEMA {name}")).await.unwrap();
    }
    let port = postgres.port();
    let connect: Connect = Arc::new(move |_| {
        Box::pin(
            async move { Ok(Box::new(TcpStream::connect(("127.0.0.1", port)).await?) as Box<dyn Stream>) },
        )
    });

    let workload = Workload::new(&Host::real(), shape, connect, 1);
    workload.create_tables().await.unwrap();
    workload.start();
    while workload.inspect(<[_]>::len) < transactions {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let findings = check(&workload.finish().await);
    println!("{isolation}, {clients} clients: {findings}");
    assert!(findings.committed > 0 && findings.rejected > 0 && findings.rolled_back > 0);
    findings
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_at_a_time_is_strictly_serializable() {
    assert!(run("read committed", 1, 2_000).await.passed());
}

/// PostgreSQL vouches only for what commits, and checks unique keys outside the snapshot. We ask
/// more, so cycles through failed statements remain.
#[tokio::test(flavor = "multi_thread")]
async fn serializable_loses_nothing_and_shows_nothing_dirty() {
    let findings = run("serializable", 12, 4_000).await;
    assert!(
        findings.anomalies.keys().all(|anomaly| matches!(anomaly, Anomaly::Cycle | Anomaly::RealTimeCycle))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn read_committed_is_caught() {
    assert!(run("read committed", 12, 4_000).await.anomalies.contains_key(&Anomaly::Cycle));
}
