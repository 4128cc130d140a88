//! Splitting a transaction's statements by shard.

use std::sync::Arc;

use front::Routed;
use protocol::ShardId;
use sql::ALWAYS_THERE;

use crate::rpc::plan::{Goal, Part, Plan};

/// A transaction being put together.
#[derive(Default)]
pub struct Draft {
    pub parts: Vec<Part>,
    pub order: Vec<usize>,
}

impl Draft {
    pub fn part(&mut self, shard: ShardId) -> usize {
        self.parts.iter().rposition(|part| part.shard == shard).unwrap_or_else(|| {
            self.parts.push(new_part(shard));
            self.parts.len() - 1
        })
    }

    pub fn add(&mut self, statements: impl IntoIterator<Item = Routed>) {
        for Routed { database, statement, terms } in statements {
            let index = self.part(ShardId(database));
            self.parts[index].terms = terms;
            self.parts[index].creates |= statement.creates_database();
            self.parts[index].statements.push(statement);
            self.order.push(index);
        }
    }

    pub fn plan(self, goal: Goal) -> Arc<Plan> {
        Arc::new(Plan { parts: self.parts.into_iter().map(Arc::new).collect(), order: self.order, goal })
    }
}

pub fn new_part(shard: ShardId) -> Part {
    Part { creates: *shard.0 == *ALWAYS_THERE, ..Part::new(shard) }
}
