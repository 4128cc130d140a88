//! The files in `deploy/` name only metrics and variables that exist.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::Result;
use lab::cluster::{Cluster, Port};

use crate::support::*;

fn words<'a>(text: &'a str, starts: &[&str]) -> BTreeSet<&'a str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| !word.ends_with('_') && starts.iter().any(|start| word.starts_with(start))).collect()
}

fn check(files: &[&str], starts: &[&str], known: &str) -> Result<()> {
    for file in files {
        let text = fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(file))?;
        let (named, known) = (words(&text, starts), words(known, starts));
        assert!(!named.is_empty() && named.is_subset(&known), "{file}: {:?}", &named - &known);
    }
    Ok(())
}

#[tokio::test]
async fn every_metric_of_the_alerts_and_the_dashboard_is_exported() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, Port::any()?);
    let mut options = without_latency(dir.path(), 2);
    options.nodes[0].args.push(format!("--http-listen={}", port.address()));
    let cluster = Cluster::start(options).await?;
    // Takeovers and fences have no series until there has been one.
    let names =
        ["a", "b", "c", "d", "e", "f", "g", "h"].map(|first| [1, 2, 3].map(|n| format!("{first}{n}")));
    let each = |sql: &str| Vec::from_iter(names.as_flattened().iter().map(|name| sql.replace('?', name)));
    let (first, second) = (&mut connect(&cluster, 0).await?, &mut connect(&cluster, 1).await?);
    for sql in each("CREATE DATABASE ?; CREATE TABLE ?.t (a int)") {
        insist(first, &sql).await?;
    }
    cluster.node(0).pause().await;
    for sql in each("SELECT FROM ?.t") {
        insist(second, &sql).await?;
    }
    cluster.node(0).resume();
    let scrape =
        async || Ok(reqwest::get(format!("http://{}/metrics", port.address())).await?.text().await?);
    let is_fenced = async || scrape().await.map(|text| text.contains("fences_total{"));
    eventually("the node is fenced", is_fenced).await?;
    check(&["alerts.yaml", "dashboard.json"], &["bucketbound_", "process_"], &scrape().await?)
}

#[test]
fn every_variable_that_is_set_for_a_node_is_one_of_its_flags() -> Result<()> {
    let files = ["compose.yaml", "bucketbound.service", "helm/templates/nodes.yaml"];
    check(&files, &["BUCKETBOUND_"], &bucketbound("node --help"))
}
