//! Defining triggers, and keeping them true as what they name changes.

use catalog::{
    Id, Name, Relation,
    routine::Returns,
    trigger::{Event, Trigger},
};
use sqlparser::ast::{Expr, Ident};
use syntax::{
    refuse,
    walk::{Edit, Walk},
};
use values::{Result, fail};

use super::{
    Definer,
    drop::may_go,
    refuse_subquery,
    tree::{NewTrigger, TriggerChange},
};
use crate::{bind, catalog::Fill};

impl Definer<'_> {
    pub(super) fn change_trigger(&mut self, name: &str, table: &Name, change: &TriggerChange) -> Result<()> {
        let id = match (self.find(table), change) {
            (None, TriggerChange::Drop { if_exists: true }) => return self.check_absent(table),
            (Some(Relation::Table(found)), _) if found.query.is_none() => found.id,
            (Some(Relation::View(view)), _) if !view.is_fleet() => {
                let id = view.id;
                for view in self.catalog.views.iter_mut().filter(|view| view.id == id) {
                    view.stand_in.get_or_insert_default();
                    view.align_stand_in();
                }
                id
            }
            _ => {
                fail!(WRONG_OBJECT_TYPE, "relation \"{}\" cannot have triggers", self.relation(table)?.name())
            }
        };
        let position = |name: &str| self.catalog.table(id).triggers.iter().position(|it| it.name == name);
        let taken = |name: &str| {
            fail!(DUPLICATE_OBJECT, "trigger \"{name}\" for relation \"{}\" already exists", table.name)
        };
        match (change, position(name)) {
            (TriggerChange::Create(written), Some(at))
                if !written.or_replace || self.catalog.table(id).triggers[at].constraint.is_some() =>
            {
                return taken(name);
            }
            (TriggerChange::Create(_) | TriggerChange::Rename(_), Some(at))
                if self.catalog.table(id).original_of(self.catalog.table(id).triggers[at].id).is_some() =>
            {
                return refuse("changing a partition's copy of a trigger");
            }
            (TriggerChange::Create(written), replaced) => {
                let mut trigger = self.new_trigger(id, name, written)?;
                (trigger.id, trigger.comment) =
                    match replaced.map(|at| self.catalog.table_mut(id).triggers.remove(at)) {
                        Some(old) => (old.id, old.comment),
                        None => (self.catalog.new_id(), None),
                    };
                if written.or_replace && replaced.is_none() && trigger.moment.is_per_row {
                    for below in Vec::from_iter(
                        self.catalog.downwards(self.catalog.table(id)).into_iter().map(|it| it.id),
                    ) {
                        self.catalog
                            .table_mut(below)
                            .triggers
                            .retain(|it| it.name != name || it.constraint.is_some());
                    }
                }
                self.catalog.table_mut(id).triggers.push(trigger);
            }
            (TriggerChange::Drop { if_exists: true }, None) => {}
            (_, None) => {
                fail!(UNDEFINED_OBJECT, "trigger \"{name}\" for table \"{}\" does not exist", table.name)
            }
            (TriggerChange::Drop { .. }, Some(at)) => drop(self.catalog.table_mut(id).triggers.remove(at)),
            (TriggerChange::Rename(to), _) if position(to).is_some() && to != name => return taken(to),
            (TriggerChange::Rename(to), Some(at)) => {
                self.catalog.table_mut(id).triggers[at].name.clone_from(to)
            }
            (TriggerChange::Comment(text), Some(at)) => {
                self.catalog.table_mut(id).triggers[at].comment = text.clone().filter(|it| !it.is_empty())
            }
        }
        self.catalog.table_mut(id).triggers.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(())
    }

    fn new_trigger(&self, table: Id, name: &str, written: &NewTrigger) -> Result<Trigger> {
        let (moment, events, columns) = (&written.moment, &written.events, &written.columns);
        let (condition, function) = (&written.condition, &written.function);
        check_kind(written, matches!(self.catalog.find_id(table), Some(Relation::View(_))))?;
        let table = self.catalog.table(table);
        if moment.is_per_row && events.contains(&Event::Truncate) {
            return refuse("a TRUNCATE trigger FOR EACH ROW");
        }
        condition.iter().try_for_each(|it| refuse_subquery(it, "a trigger's WHEN condition"))?;
        let condition = condition.as_deref().map(|it| self.settled_condition(table, it)).transpose()?;
        let bound =
            condition.as_ref().map(|it| bind::trigger_condition(&self.catalog, table, it)).transpose()?;
        let (fields, used) = bound.map(|it| (it.mentions, it.used)).unwrap_or_default();
        for &(is_new, column) in &fields {
            let is_generated = |(at, own): (usize, &catalog::Column)| {
                column.is_none_or(|it| it == at) && matches!(own.fill, Fill::Generated(_))
            };
            if !moment.is_per_row
                || events.contains(if is_new { &Event::Delete } else { &Event::Insert })
                || (is_new && moment.is_before && table.live_columns().any(is_generated))
            {
                fail!(
                    INVALID_OBJECT_DEFINITION,
                    "this trigger's WHEN condition cannot reference these {} values",
                    if is_new { "NEW" } else { "OLD" }
                );
            }
        }
        if values::is_builtin(&function.name) {
            return refuse(format_args!("the trigger function {function}"));
        }
        let function = self.function(function, Some(&[]))?;
        if function.as_function().is_none_or(|it| it.returns != Returns::Trigger) {
            fail!(INVALID_OBJECT_DEFINITION, "function {} must return type trigger", function.name);
        }
        Ok(Trigger {
            id: 0,
            name: name.into(),
            function: function.id,
            arguments: written.arguments.clone(),
            moment: *moment,
            is_instead: written.is_instead,
            constraint: written.constraint,
            transitions: written.transitions.clone(),
            events: Event::ALL.into_iter().filter(|event| events.contains(event)).collect(),
            columns: if columns.is_empty() { Vec::new() } else { bind::targets(table, columns)? },
            condition,
            condition_columns: fields.into_iter().filter_map(|(_, column)| column).collect(),
            condition_objects: used.iter().map(|part| part.relation).collect(),
            enabled: 'O',
            comment: None,
        })
    }

    /// ENABLE or DISABLE TRIGGER, of one or of all.
    pub(super) fn switch_triggers(&mut self, table: Id, name: Option<&str>, enabled: char) -> Result<()> {
        let table = self.catalog.table_mut(table);
        let named = table.triggers.iter_mut().filter(|trigger| name.is_none_or(|name| trigger.name == name));
        match (named.map(|trigger| trigger.enabled = enabled).count(), name) {
            (0, Some(name)) => {
                fail!(UNDEFINED_OBJECT, "trigger \"{name}\" for table \"{}\" does not exist", table.name)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn drop_triggers(
        &mut self,
        table: Id,
        goes: impl Fn(&Trigger) -> bool,
        cascade: bool,
    ) -> Result<()> {
        let mut going = self.catalog.table_mut(table).triggers.extract_if(.., |trigger| goes(trigger));
        going.try_for_each(|trigger| may_go(cascade, format_args!("trigger {}", trigger.name)))
    }

    pub(super) fn rename_in_triggers(&mut self, table: Id, position: usize, new: &str) -> Result<()> {
        let table = self.catalog.table_mut(table);
        let old = &table.columns[position].name;
        for text in table
            .triggers
            .iter_mut()
            .filter(|it| it.condition_columns.contains(&position))
            .flat_map(|it| &mut it.condition)
        {
            let mut tree = syntax::expression(text)?;
            tree.edit(|part| match part {
                Edit::Expr(Expr::CompoundIdentifier(parts)) if syntax::name(&parts[1]) == *old => {
                    parts[1] = Ident::with_quote('"', new)
                }
                _ => {}
            });
            *text = syntax::stored(&tree, syntax::expression)?;
        }
        Ok(())
    }
}

fn check_kind(written: &NewTrigger, is_on_view: bool) -> Result<()> {
    let NewTrigger {
        moment,
        is_instead,
        transitions: [old, new],
        events,
        columns,
        or_replace: _,
        constraint: _,
        condition: _,
        function: _,
        arguments: _,
    } = written;
    let (has_transitions, truncates) = (old.is_some() || new.is_some(), events.contains(&Event::Truncate));
    if *is_instead && !is_on_view {
        fail!(WRONG_OBJECT_TYPE, "tables cannot have INSTEAD OF triggers");
    } else if is_on_view && (truncates || has_transitions || moment.is_per_row && !is_instead) {
        fail!(WRONG_OBJECT_TYPE, "views cannot have this kind of trigger");
    } else if *is_instead && (!moment.is_per_row || written.condition.is_some() || !columns.is_empty()) {
        return refuse("an INSTEAD OF trigger for each statement, or with WHEN or columns,");
    } else if has_transitions && !moment.is_before && (truncates || events.len() > 1 || !columns.is_empty()) {
        return refuse("a transition table for TRUNCATE, for several events or for some columns");
    } else if has_transitions && moment.is_before
        || old.is_some() && events[0] == Event::Insert
        || new.is_some() && events[0] == Event::Delete
    {
        fail!(INVALID_OBJECT_DEFINITION, "this trigger cannot have this transition table");
    }
    Ok(())
}
