//! The object that says which format a cluster is in.
//!
//! Every object carries its own format, but a node that found out that way would already have
//! joined, and be sealing logs that it cannot read.

use bytes::Bytes;

use crate::{
    Bucket, Created,
    envelope::{self, Corrupt},
};

/// Holds nothing but its envelope, whose first four bytes mean the same in every format.
pub const FORMAT_KEY: &str = "cluster/format";

impl Bucket {
    /// Fails if the cluster is in a format that we do not know. Otherwise it gets ours, which keeps earlier builds out.
    pub async fn adopt_format(&self) -> Result<(), String> {
        let found = self.get_or_create(FORMAT_KEY, envelope::wrap(&())).await;
        check(&found)?;
        if envelope::is_outdated(&found) {
            self.put(FORMAT_KEY, envelope::wrap(&())).await;
        }
        Ok(())
    }

    /// Fails unless there is a cluster here, in a format that we know. Writes nothing.
    pub async fn check_format(&self) -> Result<(), String> {
        let found = self.get(FORMAT_KEY).await;
        check(&found.ok_or_else(|| format!("no cluster lives there: object {FORMAT_KEY} is missing"))?)
    }

    /// What a key holds that is written once, by whoever comes first.
    pub async fn get_or_create(&self, key: &str, body: Bytes) -> Bytes {
        if let Some(found) = self.get(key).await {
            return found;
        }
        match self.create(key, body.clone()).await {
            Created::Ours => body,
            Created::Taken(found) => found,
        }
    }
}

fn check(found: &[u8]) -> Result<(), String> {
    let refusal = |Corrupt { key, problem }| format!("object {key} is not one that we know: {problem}");
    envelope::unwrap(FORMAT_KEY, found).map_err(refusal)
}
