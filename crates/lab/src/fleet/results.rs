//! What the machines have left, read from a folder for each.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

use super::{generator::Outcome, record::Record};

pub struct Machine {
    pub name: String,
    pub itself: Record,
    pub nodes: Vec<Record>,
    pub servers: Vec<Record>,
    pub generators: Vec<Outcome>,
}

impl Machine {
    /// Those in this folder, and at any depth under it.
    pub fn read_all(dir: &Path) -> Result<Vec<Self>> {
        let paths = fs::read_dir(dir).and_then(|entries| entries.map(|it| Ok(it?.path())).collect());
        let mut paths: Vec<PathBuf> = paths.with_context(|| format!("cannot read {}", dir.display()))?;
        paths.sort();
        let mut machines = Vec::new();
        if let Some(itself) = read(&paths, "machine-")?.pop() {
            machines.push(Self {
                name: dir.file_name().unwrap_or_default().to_string_lossy().into(),
                itself,
                nodes: read(&paths, "node-")?,
                servers: read(&paths, "bucket-")?,
                generators: read(&paths, "generator-")?,
            });
        }
        for folder in paths.iter().filter(|path| path.is_dir()) {
            machines.extend(Self::read_all(folder)?);
        }
        Ok(machines)
    }

    /// A figure's sum over its nodes, and over some seconds.
    pub fn of_nodes(&self, name: &str, seconds: &Range<u64>) -> f64 {
        self.nodes.iter().fold(0.0, |total, node| total + node.sum(name, seconds))
    }
}

fn read<T: DeserializeOwned>(paths: &[PathBuf], prefix: &str) -> Result<Vec<T>> {
    let is_wanted = |path: &&PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(prefix) && name.ends_with(".json")
    };
    let parse = |path: &PathBuf| {
        serde_json::from_slice(&fs::read(path)?).with_context(|| format!("cannot read {}", path.display()))
    };
    paths.iter().filter(is_wanted).map(parse).collect()
}
