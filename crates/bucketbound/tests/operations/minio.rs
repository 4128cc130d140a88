//! A cluster on MinIO with versioning on, where every deletion leaves a marker that listings must pass.

use std::{collections::BTreeMap, path::Path, process::Stdio};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use lab::cluster::{Cache, Cluster, Options, Port, Storage};
use tokio::{
    process::{Child, Command},
    time::timeout,
};

use crate::support::*;

const MERCHANTS: usize = 12;
const PAYMENTS: usize = 150;

/// The server, and the variables that reach its bucket `ledger`.
async fn start(dir: &Path, port: &Port) -> Result<(Child, BTreeMap<String, String>)> {
    let url = format!("http://{}", port.address());
    let variables = BTreeMap::from(lab::bucket::variables(&url, "bucketbound"));
    let (user, secret) = (&variables["AWS_ACCESS_KEY_ID"], &variables["AWS_SECRET_ACCESS_KEY"]);
    let server = Command::new(std::env::var_os("MINIO").context("MINIO")?)
        .args(["server", "--quiet", "--address", &port.address().to_string(), "data"])
        .envs([("MINIO_ROOT_USER", user), ("MINIO_ROOT_PASSWORD", secret)])
        .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
        .env("HOME", dir)
        .current_dir(dir)
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    let versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    for (path, body) in [("ledger", ""), ("ledger?versioning=", versioning)] {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*", "--request", "PUT", "--data", body])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &format!("{user}:{secret}")])
            .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", &format!("{url}/{path}")]);
        eventually("MinIO takes a setting", async || Ok(curl.status().await?.success())).await?;
    }
    Ok((server, variables))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO to name that server's executable; ./test installs it"]
async fn payments_outlive_restarts_of_every_node() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, Port::any()?);
    let (_server, variables) = start(dir.path(), &port).await?;
    let storage = Storage::External { url: "s3://ledger/test".into(), variables };
    let cluster = Cluster::start(Options { storage, ..options(dir.path(), 3, &["--threads=2"]) }).await?;
    let sql = &mut connect(&cluster, 0).await?;
    for m in 0..MERCHANTS {
        insist(sql, &format!("CREATE DATABASE m{m}; CREATE TABLE m{m}.t (key text PRIMARY KEY, cents int)"))
            .await?;
    }
    for life in 1..=2 {
        let pay = async |from: usize| {
            let (sql, to) = (&mut connect(&cluster, from % 3).await?, (from + 1) % MERCHANTS);
            for number in 0..PAYMENTS {
                let halves = [(from, -1), (to, 1)].map(|(m, cents)| {
                    format!("INSERT INTO m{m}.t VALUES ('{life} {from} {number}', {cents}) ON CONFLICT DO NOTHING;")
                });
                while let Err(failure) = insist(sql, &halves.concat()).await {
                    anyhow::ensure!(failure.code() == Some("40003"), failure);
                }
            }
            Ok(())
        };
        try_join_all((0..MERCHANTS).map(pay)).await?;

        let nodes = cluster.nodes();
        join_all(nodes.iter().map(|node| node.kill())).await;
        let recover = async {
            try_join_all(nodes.iter().map(|node| node.restart(Cache::Empty))).await?;
            let sql = &mut connect(&cluster, 0).await?;
            for m in 0..MERCHANTS {
                let found = ask(sql, &format!("SELECT count(*) || ' ' || sum(cents) FROM m{m}.t")).await;
                assert_eq!(found, format!("{} 0", 2 * PAYMENTS * life));
            }
            anyhow::Ok(())
        };
        timeout(30 * SECOND, recover).await.context("some database was out for over 30 s")??;
    }
    cluster.stop().await;
    let checked = printed(&cluster, &["check-bucket", "--duration=1s"]).await?;
    assert!(checked.contains("Versioning is on"), "{checked}");
    printed(&cluster, &["verify"]).await.map(drop)
}
