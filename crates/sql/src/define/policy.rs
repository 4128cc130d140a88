//! Defining the policies of row security.

use catalog::{
    Id, Name, Part, View,
    policy::{Policy, Verb},
};
use sqlparser::ast::Expr;
use values::{Result, fail};

use super::{
    Definer,
    drop::may_go,
    tree::{PolicyChange, PolicyParts},
};
use crate::{Object, parse};

impl Definer<'_> {
    pub(super) fn change_policy(&mut self, name: &str, table: &Name, change: &PolicyChange) -> Result<()> {
        if let (None, PolicyChange::Drop { if_exists: true }) = (self.find(table), change) {
            return self.check_absent(table);
        }
        let id = self.relation(table)?.of_kind(Object::Table)?.id();
        let position = |name: &str| self.catalog.table(id).policies.iter().position(|it| it.name == name);
        let taken = |name: &str| {
            fail!(DUPLICATE_OBJECT, "policy \"{name}\" for table \"{}\" already exists", table.name)
        };
        match (change, position(name)) {
            (PolicyChange::Create { .. }, Some(_)) => return taken(name),
            (&PolicyChange::Create { verb, is_permissive, ref parts }, None) => {
                let (using, check, comment) = Default::default();
                let policy = Policy {
                    id: self.catalog.new_id(),
                    name: name.into(),
                    verb,
                    is_permissive,
                    using,
                    check,
                    comment,
                };
                self.catalog.table_mut(id).policies.insert(0, policy);
                self.set_policy_parts(id, 0, parts)?;
            }
            (PolicyChange::Drop { if_exists: true }, None) => {}
            (PolicyChange::Rename(to), _) if position(to).is_some() => return taken(to),
            (_, None) => {
                fail!(UNDEFINED_OBJECT, "policy \"{name}\" for table \"{}\" does not exist", table.name)
            }
            (PolicyChange::Alter(parts), Some(at)) => self.set_policy_parts(id, at, parts)?,
            (PolicyChange::Drop { .. }, Some(at)) => drop(self.catalog.table_mut(id).policies.remove(at)),
            (PolicyChange::Rename(to), Some(at)) => {
                self.catalog.table_mut(id).policies[at].name.clone_from(to)
            }
            (PolicyChange::Comment(text), Some(at)) => {
                self.catalog.table_mut(id).policies[at].comment = text.clone().filter(|it| !it.is_empty())
            }
        }
        self.catalog.table_mut(id).policies.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(())
    }

    fn set_policy_parts(
        &mut self,
        table: Id,
        at: usize,
        PolicyParts { roles, using, check }: &PolicyParts,
    ) -> Result<()> {
        self.check_may_add_policy(table)?;
        let policy = &self.catalog.table(table).policies[at];
        let (id, verb) = (policy.id, policy.verb);
        if check.is_some() && matches!(verb, Some(Verb::Select | Verb::Delete)) {
            fail!(SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
        } else if using.is_some() && verb == Some(Verb::Insert) {
            fail!(SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
        }
        if let Some(roles) = roles {
            let audience = self.grantees(roles, true)?;
            self.rights.audiences.insert(id, audience);
        }
        let [using, check] =
            [using, check].map(|it| it.as_ref().map(|it| self.stored_condition(table, it)).transpose());
        let [using, check] =
            [using?, check?].map(|it| it.map(|view| View { id: self.catalog.new_id(), ..view }));
        let policy = &mut self.catalog.table_mut(table).policies[at];
        (policy.using, policy.check) = (using.or(policy.using.take()), check.or(policy.check.take()));
        Ok(())
    }

    fn stored_condition(&self, table: Id, condition: &Expr) -> Result<View> {
        let table = self.catalog.table(table);
        let schema = self.catalog.schema_name(table.schema).map(String::from);
        let query = parse::rows_that_meet(&Name { schema, name: table.name.clone() }, condition)?;
        let (query, _, uses, sources) = self.view_of(&query)?;
        let (columns, parameters, stand_in) = Default::default();
        Ok(View {
            id: 0,
            schema: table.schema,
            name: table.name.clone(),
            query,
            columns,
            uses,
            sources,
            parameters,
            stand_in,
        })
    }

    /// Those that use a relation, a column or a function that `goes`.
    pub(super) fn drop_policies(&mut self, goes: &dyn Fn(&Part) -> bool, cascade: bool) -> Result<()> {
        for table in &mut self.catalog.tables {
            let mut going =
                table.policies.extract_if(.., |it| it.conditions().flat_map(|it| &it.uses).any(goes));
            going.try_for_each(|it| {
                may_go(cascade, format_args!("policy {} on table {}", it.name, table.name))
            })?;
        }
        Ok(())
    }
}
