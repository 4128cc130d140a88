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

    /// It appears whole, and only its owner can read it, since it may hold a password.
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.persist(Self::path(dir))?;
        Ok(())
    }
}
