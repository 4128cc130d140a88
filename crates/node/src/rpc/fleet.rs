//! How a gateway asks owners for their share of a [fleet table](sql::across::Gather). They keep nothing between two requests.

use std::sync::Arc;

use bytes::Bytes;
use front::Terms;
use protocol::{GroupId, IncarnationId, Timestamp};
use serde::{Deserialize, Serialize};
use sql::across::Gather;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub gather: Gather,
    pub terms: Terms,
    pub moment: Timestamp,
}

impl Scan {
    /// The platform counts as a tenant for each database that it uses, but as one for all that it scans.
    pub fn tenant(&self) -> Arc<str> {
        self.terms.tenant.clone().unwrap_or_else(|| "pg_fleet".into())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Scanned {
    pub rows: Bytes,
    /// The groups of which it has no rows, each with its holder if that is known to be another node.
    pub missed: Vec<(GroupId, Option<IncarnationId>)>,
}
