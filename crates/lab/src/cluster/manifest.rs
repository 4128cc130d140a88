//! `cluster.json`: what a script needs to stop a cluster's processes and start others.

use std::{
    collections::BTreeMap,
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};

const FILE: &str = "cluster.json";

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub bucket: BucketEntry,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BucketEntry {
    /// `None` for a bucket that the cluster did not start.
    pub pid: Option<u32>,
    pub url: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub pid: u32,
    pub sql: SocketAddr,
    pub cache_dir: PathBuf,
    pub argv: Vec<String>,
    pub env: BTreeMap<String, String>,
}

impl Manifest {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join(FILE)
    }

    pub fn read(dir: &Path) -> anyhow::Result<Self> {
        let path = Self::path(dir);
        let text = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    /// Which of these nodes says that it owns each database.
    pub async fn owners(&self) -> anyhow::Result<BTreeMap<String, usize>> {
        let mut owners = BTreeMap::new();
        for (index, status) in self.statuses().await? {
            let owned = status["busiest"].as_array().into_iter().flatten();
            owners.extend(owned.filter_map(|shard| Some((shard["database"].as_str()?.to_owned(), index))));
        }
        Ok(owners)
    }

    /// The incarnation of each node that answers.
    pub async fn incarnations(&self) -> anyhow::Result<BTreeMap<usize, String>> {
        Ok(self
            .statuses()
            .await?
            .into_iter()
            .map(|(index, it)| (index, it["incarnation"].to_string()))
            .collect())
    }

    /// Which of these nodes writes the highest term that any of them has heard of.
    pub async fn sequencer(&self) -> anyhow::Result<usize> {
        let statuses = self.statuses().await?;
        let terms = statuses.iter().filter_map(|(_, it)| it["term"][0].as_u64().zip(it["term"][1].as_str()));
        let (_, sequencer) = terms.max().context("there has been no payment, so there is no sequencer")?;
        let found = statuses.iter().find(|(_, status)| status["incarnation"] == sequencer);
        Ok(found.context("the sequencer does not answer")?.0)
    }

    /// What `bucketbound status` says of each of these nodes, with its index.
    async fn statuses(&self) -> anyhow::Result<Vec<(usize, serde_json::Value)>> {
        let NodeEntry { argv, env, .. } = self.nodes.first().context("there are no nodes")?;
        let bucket = argv.iter().skip_while(|word| *word != "--bucket").take(2);
        let mut status = tokio::process::Command::new(&argv[0]);
        status.args(["status", "--json", "--databases", "1000000000"]).args(bucket).envs(env);
        // Not with the node's own key, whose requests may be failing on purpose.
        if env.get("AWS_ACCESS_KEY_ID") == Some(&super::node_name(0)) {
            status.env("AWS_ACCESS_KEY_ID", "observer");
        }
        let output = status.kill_on_drop(true).output().await.context("cannot run status")?;
        anyhow::ensure!(
            output.status.success(),
            "status failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );

        let said: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        let with_index = |node: &serde_json::Value| {
            let is_it = |entry: &NodeEntry| entry.argv.iter().any(|word| node["address"] == *word);
            Some((self.nodes.iter().position(is_it)?, node["status"].clone()))
        };
        Ok(said["nodes"].as_array().into_iter().flatten().filter_map(with_index).collect())
    }

    /// It appears whole, and only its owner can read it, since it may hold a password.
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.persist(Self::path(dir))?;
        Ok(())
    }
}
