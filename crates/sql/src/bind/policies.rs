//! Row security: the conditions that a table's policies put on the rows that a role reads and writes.

use catalog::{
    Table, View,
    policy::{Policy, Verb},
};
use sqlparser::ast::SetExpr;
use values::{Result, SqlError, Type, fail};

use super::{
    Binder, Place, QUERY_DEPTH, Typed,
    expression::connect,
    join,
    scope::{Clause, Kind, Namespace, Scope, table_fields},
    target::Target,
};
use crate::{
    plan::{NewRows, RowCheck, RowChecks, WriteKind},
    rights::{Allowed, RowRule},
    syntax,
};

/// Those of a table's policies that are for the role at hand.
pub type Policies<'a> = Vec<&'a Policy<View>>;

impl<'a> Binder<'a> {
    /// `None` if row security does not bind the role here.
    pub(super) fn policies(&mut self, table: &'a Table) -> Option<Policies<'a>> {
        let authority = self.authority.filter(|_| table.has_row_security)?;
        let (through, policies) = (self.through, authority.through(self.through).policies(table));
        let rule = self.demands.row_rules.push_mut(RowRule { table: table.id, through, policies });
        Some(rule.policies.as_ref()?.iter().map(|&at| &table.policies[at]).collect())
    }

    /// Binds something of a write's table with the rights that the table is written with.
    pub(super) fn for_target<T>(&mut self, target: &Target<'a>, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer =
            std::mem::replace(&mut self.through, target.views().next().and_then(super::needs::through));
        let bound = bind(self);
        self.through = outer;
        bound
    }

    fn policy_condition(&mut self, table: &Table, stored: &'a View, place: Place) -> Result<Typed> {
        let query = syntax::query(&stored.query)?;
        let SetExpr::Select(select) = &*query.body else { unreachable!("it was stored as one SELECT") };
        let condition = select.selection.as_ref().expect("it was stored with a WHERE");
        let width = stored.sources.iter().find(|it| it.relation == table.id).map(|it| it.width);
        let mut fields = table_fields(table, place);
        fields.retain(|field| field.origin.is_some_and(|origin| origin.column < width));
        let names = Namespace::of(stored.name.clone(), Kind::Stored, fields).movable(true);

        let (used, joins) = (self.used.len(), std::mem::take(&mut self.joins));
        let outer = std::mem::replace(&mut self.view_sources, &stored.sources);
        self.securing.push(table.id);
        let host = self.host.replace(table.id);
        let bind = |binder: &mut Self| binder.nested(QUERY_DEPTH, |it| it.condition(condition, "POLICY"));
        let bound = self.unnamed(Scope::new(names, Clause::WHERE), bind);
        self.securing.pop();
        self.used.truncate(used);
        (self.joins, self.view_sources, self.host) = (joins, outer, host);
        bound.map(Typed::tested)
    }

    /// All that a row must meet for one verb: any of the permissive policies, and then each restrictive one, with its name.
    fn conditions(
        &mut self,
        (table, policies): (&Table, &Policies<'a>),
        verb: Verb,
        is_new_row: bool,
        place: Place,
    ) -> Result<Vec<(Option<&'a str>, Typed)>> {
        let of = |policy: &&'a Policy<View>| {
            let stored = policy.check.as_ref().filter(|_| is_new_row).or(policy.using.as_ref())?;
            policy.verb.is_none_or(|own| own == verb).then_some((*policy, stored))
        };
        let (permissive, restrictive): (Vec<_>, Vec<_>) =
            policies.iter().filter_map(of).partition(|(policy, _)| policy.is_permissive);
        if permissive.is_empty() {
            return Ok(vec![(None, Typed::constant(false.into(), Type::Bool))]);
        }
        let has_subquery = |(_, stored): &(_, &View)| stored.query.matches("SELECT ").count() > 1;
        if self.securing.contains(&table.id) && permissive.iter().chain(&restrictive).any(has_subquery) {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in policy for relation \"{}\"",
                table.name
            );
        }
        let any = permissive.iter().map(|(_, stored)| self.policy_condition(table, stored, place));
        let mut any = any.collect::<Result<Vec<_>>>()?;
        let mut all = vec![(None, if any.len() == 1 { any.remove(0) } else { connect(&any, "OR") })];
        for (policy, stored) in restrictive {
            all.push((Some(&*policy.name), self.policy_condition(table, stored, place)?));
        }
        Ok(all)
    }

    /// That the row under this alias may be reached by each of these verbs.
    pub(super) fn reachable(
        &mut self,
        secured: (&Table, &Policies<'a>),
        verbs: &[Verb],
        alias: &str,
    ) -> Result<String> {
        let mut all = Vec::new();
        for &verb in verbs {
            all.extend(
                self.conditions(secured, verb, false, Place::Source(alias))?.into_iter().map(|it| it.1.sql),
            );
        }
        all.dedup();
        Ok(join(all, " AND "))
    }

    /// As in PostgreSQL, a write that reads its target's columns meets only the rows that it could select.
    pub(super) fn hide_unreadable(
        &mut self,
        target: &Target<'a>,
        alias: &str,
        sql: String,
    ) -> Result<String> {
        let reads = self.demands.needs[target.need].privileges.contains(Allowed::SELECT);
        let Some(policies) = target.policies.as_ref().filter(|_| reads) else { return Ok(sql) };
        let condition =
            self.for_target(target, |it| it.reachable((target.table, policies), &[Verb::Select], alias))?;
        Ok(super::barrier::narrowed(&sql, alias, &condition))
    }

    /// What the rows of a write must pass. It comes after [`Binder::need_for_write`].
    pub(super) fn row_checks(
        &mut self,
        target: &Target<'a>,
        kind: &WriteKind,
    ) -> Result<Option<Box<RowChecks>>> {
        let (table, Some(policies)) = (target.table, &target.policies) else { return Ok(None) };
        if let WriteKind::Insert(NewRows::Copy(..), _) = kind {
            return Err(SqlError::unsupported(
                "COPY FROM with row-level security",
                "Use INSERT statements instead.",
            ));
        }
        let does = self.demands.needs[target.need].privileges;
        let mut checks = |privilege, verb, is_new_row| {
            let mut checks = Vec::new();
            // A MERGE has joined only the rows that it may read, and returns none.
            let is_merge = matches!(kind, WriteKind::Merge(..));
            let is_read = does.contains(Allowed::SELECT) && (!is_merge || is_new_row && verb == Verb::Update);
            let verbs = [Some(verb), is_read.then_some(Verb::Select)].into_iter().flatten();
            for verb in verbs.filter(|_| does.contains(privilege)) {
                let is_checked = is_new_row && verb != Verb::Select;
                let bind =
                    |it: &mut Self| it.conditions((table, policies), verb, is_checked, Place::Input(0));
                for (name, mut holds) in self.for_target(target, |binder| binder.row_by_row(bind))? {
                    let message = format!(
                        "{} row violates row-level security policy{}{} for table \"{}\"",
                        if is_merge && !is_new_row { "target" } else { "new" },
                        name.map(|name| format!(" \"{name}\"")).unwrap_or_default(),
                        if is_new_row { "" } else { " (USING expression)" },
                        table.name
                    );
                    holds.sql = format!("(CASE WHEN {} THEN 1 ELSE 0 END)", holds.sql);
                    checks.push(RowCheck { condition: holds.into_scalar(), message });
                }
            }
            Ok::<_, SqlError>(checks)
        };
        let mut all = RowChecks {
            inserted: checks(Allowed::INSERT, Verb::Insert, true)?,
            updated: checks(Allowed::UPDATE, Verb::Update, true)?,
            ..RowChecks::default()
        };
        if let WriteKind::Insert(..) | WriteKind::Merge(..) = kind {
            all.to_update = checks(Allowed::UPDATE, Verb::Update, false)?;
            all.to_delete = checks(Allowed::DELETE, Verb::Delete, false)?;
        }
        Ok(Some(all.into()))
    }
}
