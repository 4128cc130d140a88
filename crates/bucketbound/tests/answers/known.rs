//! The lines of PostgreSQL's scripts to which we give another answer, each held to the answer that was read and judged.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};

/// Fewer digits than an oid, a size or a transaction's number has. Each server picks those for itself.
const MOST_DIGITS: usize = 4;

pub fn digest(lines: &[String]) -> String {
    let text = lines.join("\n");
    let runs = text.as_bytes().chunk_by(|one, next| one.is_ascii_digit() && next.is_ascii_digit());
    let kept = Vec::from_iter(runs.filter(|run| run.len() <= MOST_DIGITS)).concat();
    hex::encode(&Sha256::digest(kept)[..4])
}

struct Entry {
    digests: Vec<String>,
    may_agree: bool,
    has_differed: bool,
}

pub struct Known {
    /// By `script:line`.
    entries: BTreeMap<String, Entry>,
    pub most_refusals: usize,
}

impl Known {
    pub fn read(text: &str) -> Result<Self> {
        let mut lines = text.lines().filter(|line| !line.starts_with('#'));
        let refusals = lines.next().and_then(|line| line.strip_prefix("refusals "));
        let entry = |line: &str| {
            let (place, rest) = line.split_once(' ').with_context(|| format!("{line} has no answer"))?;
            let digests = Vec::from_iter(rest.split(' ').map(String::from));
            Ok((place.into(), Entry { digests, may_agree: rest.ends_with(" or same"), has_differed: false }))
        };
        let most_refusals = refusals.context("the count of refusals comes first")?.parse()?;
        Ok(Self { entries: lines.map(entry).collect::<Result<_>>()?, most_refusals })
    }

    /// Whether we are known to differ with this answer there.
    pub fn admits(&mut self, place: &str, digest: &str) -> bool {
        self.entries.get_mut(place).is_some_and(|entry| {
            entry.has_differed = true;
            entry.digests.iter().any(|known| known == digest)
        })
    }

    /// Those that should have differed, and have not.
    pub fn dead(&self) -> impl Iterator<Item = &String> {
        self.entries.iter().filter(|(_, it)| !it.has_differed && !it.may_agree).map(|(place, _)| place)
    }
}
