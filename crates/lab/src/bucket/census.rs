//! The local bucket's totals, split by what the objects are for.

use std::collections::BTreeMap;

use super::Stats;

/// Keys that fit none of these count as `other`.
const KINDS: [&str; 11] = [
    "cluster",
    "nodes",
    "log",
    "fence",
    "truncation",
    "segment",
    "decision",
    "lease",
    "image",
    "pages",
    "pack",
];

/// The answer to `GET /_census`.
pub type Census = BTreeMap<String, Stats>;

/// What a path, or the prefix of a listing, is for. A listing of a whole shard is a `lease`'s.
pub(super) fn kind_of(path: &str, prefix_depth: usize) -> &'static str {
    let mut segments = path.split('/').skip(1 + prefix_depth);
    let word = match (segments.next(), segments.next()) {
        (word @ Some("cluster" | "nodes"), _) => word,
        (_, Some("db")) => Some("lease"),
        (_, Some("history")) => Some("image"),
        (_, Some("roll")) => Some("truncation"),
        (_, word) => word,
    };
    KINDS.into_iter().find(|kind| word == Some(kind)).unwrap_or("other")
}
