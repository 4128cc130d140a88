//! `check-bucket` passes a sound bucket, and names each way in which one is not.

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use lab::cluster::Cluster;
use serde_json::Value;

use crate::{
    proxy::{Answer, Proxied, answer, error},
    support::*,
};

#[tokio::test]
async fn a_sound_bucket_passes_with_a_forecast_and_is_left_empty() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 0, &[])).await?;
    let report: Value =
        serde_json::from_str(&printed(&cluster, &["check-bucket", "--duration=11s", "--json"]).await?)?;
    assert_eq!((&report["usable"], &report["versioning"]), (&true.into(), &false.into()), "{report:#}");
    // More than one page of a listing.
    assert_eq!(report["latencies"][0]["sent"], 1100);
    assert!(report["latencies"][0]["median_ms"].as_u64() >= Some(40), "{report:#}");
    assert!(report["forecast"]["payment_p99_ms"].as_u64() >= Some(110), "{report:#}");
    assert_eq!(bucket::Store::list(&cluster.store()?, "", None, 10).await?, []);
    Ok(())
}

type Meddle = fn(&mut Request<Bytes>) -> Option<Answer>;

fn is(request: &Request<Bytes>, method: &str, part: &str) -> bool {
    request.method() == method && request.uri().to_string().contains(part)
}

fn without_digests(request: &mut Request<Bytes>) -> Option<Answer> {
    request.headers_mut().insert("x-amz-content-sha256", "UNSIGNED-PAYLOAD".parse().unwrap());
    request.headers_mut().remove("x-amz-checksum-sha256").and(None)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_unsound_habit_is_named_and_fails_it() -> Result<()> {
    let habits: [(&str, Meddle); 6] = [
        ("refuses us", |_| Some(error(403, "AccessDenied"))),
        ("a second create replaced", |it| it.headers_mut().remove("if-none-match").and(None)),
        // As a server does that looks for the key first, and writes it a moment later.
        ("creates of one key won", |it| {
            (is(it, "PUT", "/raced/000017") && it.headers_mut().remove("if-none-match").is_some())
                .then_some(None)?
        }),
        ("a range gave other bytes", |it| {
            let mut wrong = answer(206, "abc");
            wrong.headers_mut().insert("content-range", "bytes 1-3/5".parse().unwrap());
            it.headers().contains_key("range").then_some(wrong)
        }),
        ("a read missed the write", |it| {
            (is(it, "PUT", "/read/") && it.body().len() > 5).then(|| answer(200, ""))
        }),
        ("a wrong bit was stored", without_digests),
    ];
    for (expected, meddle) in habits {
        let proxied = Proxied::start(meddle).await;
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["check-bucket", "--bucket=s3://test/prefix", "--duration=1s"]);
        let output = command.envs(lab::bucket::variables(&proxied.url, "operator")).output().await?;
        let said = String::from_utf8(output.stdout)?;
        let failures = Vec::from_iter(said.lines().filter(|line| line.starts_with("FAILED")));
        assert!(matches!(failures[..], [only] if only.contains(expected)), "{expected}: {said}");
        assert_eq!(output.status.code(), Some(1));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_bucket_that_checks_no_digest() -> Result<()> {
    let proxied = Proxied::start(without_digests).await;
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["node", "--bucket=s3://test/prefix", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"]);
    let node = command.envs(lab::bucket::variables(&proxied.url, "operator")).kill_on_drop(true).output();
    let output = tokio::time::timeout(std::time::Duration::from_secs(60), node).await??;
    assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("checks no digest"));
    Ok(())
}
