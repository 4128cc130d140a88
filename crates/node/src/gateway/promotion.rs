//! Reads that turn out to write, such as `SELECT pay(...)`.
//!
//! A read whose reply is lost is sent again, so an owner must never run one as a write: that could pay twice. It refuses
//! with [`Refusal::Needs`](crate::rpc::refusal::Refusal::Needs) and keeps nothing, and we send the statement as the write that it is.
//! Its session has checked beforehand that it may be one.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use sql::Statement;

use crate::rpc::plan::{Part, Plan};

const REMEMBERED: usize = 64;

/// Hashes of the templates that have written for one client, which saves each a hop from then on. It is only a hint:
/// in another database, the same function may only read.
#[derive(Default)]
pub struct Writers(Mutex<VecDeque<u64>>);

fn hash(template: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(template.as_bytes())
}

impl Writers {
    pub fn note(&self, template: &str) {
        let mut known = self.0.lock();
        known.truncate(REMEMBERED - 1);
        known.push_front(hash(template));
    }

    fn has(&self, statement: &Statement) -> bool {
        statement.is_undecided() && self.0.lock().contains(&hash(&statement.template))
    }

    /// Promotes those that have written before.
    pub fn promote(&self, statements: &mut [Statement]) {
        statements.iter_mut().filter(|it| self.has(it)).for_each(Statement::promote);
    }

    /// The plan with all that may write promoted, if it writes in any case or is likely to. So a plan that is
    /// refused for a need has done nothing that outlasts a failure, such as `setval`.
    pub fn promoted(&self, plan: &Plan) -> Option<Arc<Plan>> {
        let statements = || plan.parts.iter().flat_map(|part| &part.statements);
        let writes = || plan.parts.iter().any(|part| part.may_write()) || statements().any(|it| self.has(it));
        (statements().any(Statement::is_undecided) && writes()).then(|| {
            let mut parts = Vec::from_iter(plan.parts.iter().map(|part| Part::clone(part)));
            parts.iter_mut().flat_map(|part| &mut part.statements).for_each(Statement::promote);
            Arc::new(Plan {
                parts: parts.into_iter().map(Arc::new).collect(),
                order: plan.order.clone(),
                goal: plan.goal,
            })
        })
    }
}
