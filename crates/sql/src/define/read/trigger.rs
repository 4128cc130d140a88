//! Statements about triggers.

use catalog::trigger::{Event, Moment};
use values::{Result, fail};

use super::Reader;
use crate::define::tree::{Definition, NewTrigger, TriggerChange};

impl Reader<'_, '_> {
    pub(super) fn about_trigger(&mut self) -> Result<Option<Definition>> {
        const VERBS: &str = "create trigger, create or replace trigger, alter trigger, drop trigger if exists, drop trigger, comment on trigger";
        let Some(verb) = self.eat_any(VERBS) else { return Ok(None) };
        let name = self.name()?;
        if verb.starts_with("create") {
            return self.create_trigger(name, verb.contains("replace")).map(Some);
        }
        self.expect("on")?;
        let table = self.relation()?;
        let change = match self.eat_any("rename to, is null, is") {
            Some("rename to") => TriggerChange::Rename(self.name()?),
            Some("is null") => TriggerChange::Comment(None),
            Some(_) => TriggerChange::Comment(Some(self.text()?)),
            None => TriggerChange::Drop { if_exists: verb.ends_with("exists") },
        };
        self.cascade();
        Ok(Some(Definition::Trigger { name, table, change }))
    }

    fn create_trigger(&mut self, name: String, or_replace: bool) -> Result<Definition> {
        self.refuse_any("a trigger that is", "instead of")?;
        let (is_before, mut events, mut columns) = (self.either("before", "after")?, Vec::new(), Vec::new());
        while events.is_empty() || self.eat("or") {
            let event = Event::ALL
                .into_iter()
                .find(|event| self.eat(event.keyword()))
                .ok_or_else(|| self.unexpected())?;
            if events.contains(&event) {
                fail!(SYNTAX_ERROR, "duplicate trigger events specified");
            }
            events.push(event);
            columns.extend(self.after("of", |reader| reader.list(Self::name))?.unwrap_or_default());
        }
        self.expect("on")?;
        let table = self.relation()?;
        self.refuse_any("a trigger with", "referencing")?;
        let is_per_row = self
            .eat_any("for each row, for row, for each statement, for statement")
            .is_some_and(|it| it.ends_with("row"));
        let condition = self.after("when", |reader| reader.bracketed(Self::expression))?;
        self.either("execute function", "execute procedure")?;
        let (function, arguments) = (self.relation()?, self.list_or_none(Self::value)?);
        let moment = Moment { is_before, is_per_row };
        let trigger = NewTrigger { or_replace, moment, events, columns, condition, function, arguments };
        Ok(Definition::Trigger { name, table, change: TriggerChange::Create(trigger) })
    }
}
