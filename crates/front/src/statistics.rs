//! What `pg_stat_statements` shows: the calls and times of the statements that this node's sessions have sent.

use std::{sync::Arc, time::Duration};

use host::Map;
use parking_lot::Mutex;
use sql::Usage;

use crate::{
    registry::{node_hash, shown},
    roles::RoleId,
};

/// An entry takes up to a kilobyte. This is also the most that one answer holds.
const MAX_OF_ROLE: usize = 500;
const MAX_OF_NODE: usize = 5000;

/// By database, and the hash of the template.
type OfRole = Map<(Arc<str>, i64), Usage>;

/// By the role's name and identity.
#[derive(Default)]
pub struct Statistics(Mutex<Map<(Arc<str>, String), OfRole>>);

/// The statements that went to the backend together, each with its database.
pub struct Sent {
    pub at: host::Instant,
    pub statements: Vec<(Arc<str>, Arc<str>)>,
}

fn is_of(role: &Option<RoleId>, (name, identity): &(Arc<str>, String)) -> bool {
    role.as_ref().is_none_or(|role| *role.name == **name && role.identity == *identity)
}

/// Forgets the tenth that were called least.
fn thin_out(entries: &mut OfRole) {
    let mut order = Vec::from_iter(entries.iter().map(|(key, usage)| (usage.calls, key.clone())));
    order.sort_unstable();
    order.iter().take(entries.len().div_ceil(10)).for_each(|(_, key)| _ = entries.remove(key));
}

impl Statistics {
    pub fn record(
        &self,
        role: (Arc<str>, String),
        database: Arc<str>,
        template: &str,
        time: Duration,
        rows: u64,
    ) {
        let key = (database.clone(), (node_hash(shown(template)) ^ template.len() as u64) as i64);
        let (milliseconds, mut roles) = (time.as_secs_f64() * 1000.0, self.0.lock());
        if let Some(usage) = roles.get_mut(&role).and_then(|entries| entries.get_mut(&key)) {
            return usage.add(1, rows, [milliseconds; 3]);
        }
        // A role makes room out of its own entries, or out of those of the role that has most.
        if let Some(entries) = roles.get_mut(&role).filter(|entries| entries.len() >= MAX_OF_ROLE) {
            thin_out(entries);
        } else if roles.values().map(OfRole::len).sum::<usize>() >= MAX_OF_NODE {
            roles.values_mut().max_by_key(|entries| entries.len()).map(thin_out);
            roles.retain(|_, entries| !entries.is_empty());
        }
        let usage = Usage {
            role: role.0.clone(),
            database,
            id: key.1,
            query: shown(template).into(),
            calls: 1,
            rows,
            times: [milliseconds; 3],
        };
        roles.entry(role).or_default().insert(key, usage);
    }

    /// Those that have taken longest in all. A role of `None` stands for every role.
    pub fn list(&self, role: &Option<RoleId>) -> Vec<Usage> {
        let roles = self.0.lock();
        let visible = roles.iter().filter(|(own, _)| is_of(role, own));
        let mut all = Vec::from_iter(visible.flat_map(|(_, entries)| entries.values().cloned()));
        drop(roles);
        all.sort_by(|one, other| other.times[0].total_cmp(&one.times[0]));
        all.truncate(MAX_OF_ROLE);
        all
    }

    pub fn reset(&self, role: &Option<RoleId>) {
        self.0.lock().retain(|own, _| !is_of(role, own));
    }
}
