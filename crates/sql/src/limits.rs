//! What a role or a database may take of a node.

use account::{Pool, Refusal};
use serde::{Deserialize, Serialize};
use values::SqlError;

use crate::Stop;

/// Limits in bytes. `None` stands for the node's default. Whatever they say, a database's statements
/// together get no more than its share of the node's [`Pool`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// `bucketbound.statement_memory`: what one statement holds at once, its result included.
    pub statement_memory: Option<u64>,
    /// The scratch files of one statement's sorts and intermediate tables.
    pub temp_file_limit: Option<u64>,
    /// `bucketbound.max_size`: the database may not grow beyond this. By default there is no limit.
    pub max_size: Option<u64>,
}

impl Limits {
    /// The default of both `statement_memory` and `temp_file_limit`, on a node with this pool.
    pub fn default_bytes(pool: &Pool) -> u64 {
        pool.size_in_bytes() as u64 / 2
    }
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Stopped => Self::Canceled,
            Refusal::Budget => Self::OverBudget,
            _ => Self::OverLimit(Box::new(SqlError::from(refusal))),
        }
    }
}
