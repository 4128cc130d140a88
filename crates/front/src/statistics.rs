//! What `pg_stat_statements` shows: the calls and times of the statements that this node's sessions have sent.
//!
//! Ten statements on 40,000 databases are more rows than a node should keep. Calls that have no row for their database
//! share one that names none, so that a statement's sums are right. As in PostgreSQL, the templates that were called
//! least are forgotten when there are too many. `pg_stat_statements_info` counts both.

use std::sync::Arc;

use host::Map;
use parking_lot::Mutex;
use sql::{Totals, Usage};

use crate::{
    registry::{node_hash, shown},
    roles::RoleId,
};

/// A template takes up to a kilobyte.
const TEMPLATES_OF_ROLE: usize = 500;
const TEMPLATES_OF_NODE: usize = 5000;
/// Each takes some 90 bytes. Beyond this many, only a template's first database gets one.
const ROWS_OF_NODE: usize = 20_000;

/// A name and an identity.
type Role = (Arc<str>, String);

#[derive(Default)]
pub struct Statistics(Mutex<State>);

#[derive(Default)]
struct State {
    roles: Map<Role, OfRole>,
    templates: usize,
    rows: usize,
    /// Those of the roles that have no template left.
    losses: u64,
}

#[derive(Default)]
struct OfRole {
    /// By their hashes.
    templates: Map<i64, Template>,
    /// How often calls have had no row of their own.
    losses: u64,
}

struct Template {
    query: Arc<str>,
    by_database: Map<Option<Arc<str>>, Totals>,
}

fn is_of(role: &Option<RoleId>, (name, identity): &Role) -> bool {
    role.as_ref().is_none_or(|role| *role.name == **name && role.identity == *identity)
}

impl Template {
    fn calls(&self) -> u64 {
        self.by_database.values().map(|totals| totals.calls).sum()
    }
}

impl State {
    /// A role makes room out of its own templates, or out of those of the roles that have most.
    fn make_room_for(&mut self, role: &Role) {
        let is_full = self.roles.get(role).is_some_and(|own| own.templates.len() >= TEMPLATES_OF_ROLE);
        if !is_full && self.templates < TEMPLATES_OF_NODE {
            return;
        }
        let (mean, mut order) = (self.templates / self.roles.len(), Vec::new());
        for (other, own) in &self.roles {
            if if is_full { other == role } else { own.templates.len() >= mean } {
                order.extend(
                    own.templates.iter().map(|(&id, template)| (template.calls(), id, other.clone())),
                );
            }
        }
        order.sort_unstable();
        for (_, id, role) in &order[..order.len().div_ceil(10)] {
            let own = self.roles.get_mut(role).expect("it was listed");
            self.rows -= own.templates.remove(id).map_or(0, |template| template.by_database.len());
            (self.templates, own.losses) = (self.templates - 1, own.losses + 1);
        }
        self.losses +=
            self.roles.extract_if(|_, own| own.templates.is_empty()).map(|(_, own)| own.losses).sum::<u64>();
    }
}

impl Statistics {
    pub fn record(&self, role: Role, database: Arc<str>, template: &str, totals: Totals) {
        let (mut database, query) = (Some(database), shown(template));
        let id = (node_hash(query) ^ template.len() as u64) as i64;
        let state = &mut *self.0.lock();
        if !state.roles.get(&role).is_some_and(|own| own.templates.contains_key(&id)) {
            state.make_room_for(&role);
            state.templates += 1;
        }
        let own = state.roles.entry(role).or_default();
        let new = || Template { query: query.into(), by_database: Map::default() };
        let known = &mut own.templates.entry(id).or_insert_with(new).by_database;
        if state.rows >= ROWS_OF_NODE && !known.is_empty() && !known.contains_key(&database) {
            (database, own.losses) = (None, own.losses + 1);
        }
        state.rows += usize::from(!known.contains_key(&database));
        known.entry(database).and_modify(|sum| sum.add(totals)).or_insert(totals);
    }

    /// The rows, and how often calls have had none of their own. A role of `None` stands for every role.
    pub fn list(&self, role: &Option<RoleId>) -> (Vec<Usage>, u64) {
        let (state, mut all) = (self.0.lock(), Vec::new());
        let mut losses = state.losses;
        for ((name, _), own) in state.roles.iter().filter(|(own, _)| is_of(role, own)) {
            losses += own.losses;
            all.extend(own.templates.iter().map(|(&id, template)| Usage {
                role: name.clone(),
                id,
                query: template.query.clone(),
                by_database: template.by_database.clone().into_iter().collect(),
            }));
        }
        (all, losses)
    }

    pub fn reset(&self, role: &Option<RoleId>) {
        let State { roles, templates, rows, .. } = &mut *self.0.lock();
        for template in
            roles.extract_if(|own, _| is_of(role, own)).flat_map(|(_, own)| own.templates.into_values())
        {
            (*templates, *rows) = (*templates - 1, *rows - template.by_database.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_bounded_and_no_number_of_databases_loses_a_call() {
        for (roles, databases, templates) in
            [(1, 40_000, 7), (1, 1, 9000), (23, 1, 9001), (40_000, 40_000, 3)]
        {
            let statistics = Statistics::default();
            for call in 0..100_000 {
                let role = (format!("r{}", call % roles).into(), String::new());
                let (database, template) =
                    (format!("m{}", call % databases), format!("q{}", call % templates));
                statistics.record(
                    role,
                    database.into(),
                    &template,
                    Totals::of_call(Default::default(), None, 1),
                );
            }
            let (usage, losses) = statistics.list(&None);
            let rows = Vec::from_iter(usage.iter().flat_map(|usage| &usage.by_database));
            let calls = rows.iter().map(|(_, totals)| totals.calls).sum::<u64>();
            assert_eq!(calls == 100_000, roles * templates < TEMPLATES_OF_ROLE);
            assert!(losses > 0 && usage.len() <= TEMPLATES_OF_NODE, "{}", usage.len());
            assert!(rows.len() <= ROWS_OF_NODE + 2 * usage.len());
        }
    }
}
