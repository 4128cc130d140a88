//! Statements about triggers.

use catalog::{
    Deferral,
    trigger::{Event, Moment},
};
use values::{Result, fail};

use super::Reader;
use crate::define::tree::{Definition, NewTrigger, TriggerChange};

impl Reader<'_, '_> {
    pub(super) fn about_trigger(&mut self) -> Result<Option<Definition>> {
        const VERBS: &str = "create trigger, create or replace trigger, create constraint trigger, \
            alter trigger, drop trigger if exists, drop trigger, comment on trigger";
        let Some(verb) = self.eat_any(VERBS) else { return Ok(None) };
        let name = self.name()?;
        if verb.starts_with("create") {
            return self.create_trigger(name, verb).map(Some);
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

    fn deferral_of_trigger(&mut self) -> Result<Deferral> {
        let words = Vec::from_iter(std::iter::from_fn(|| {
            self.eat_any("deferrable, not deferrable, initially deferred, initially immediate")
        }));
        let deferred = words.contains(&"initially deferred");
        let deferrable = deferred || words.contains(&"deferrable");
        if deferrable && words.contains(&"not deferrable")
            || deferred && words.contains(&"initially immediate")
        {
            fail!(SYNTAX_ERROR, "conflicting constraint properties");
        }
        Ok(Deferral { deferrable, deferred })
    }

    fn transitions(&mut self) -> Result<[Option<String>; 2]> {
        let mut names = [None, None];
        while let Some(words) = self.eat_any("old table as, old table, new table as, new table") {
            if names[usize::from(words.starts_with("new"))].replace(self.name()?).is_some()
                || names[0] == names[1]
            {
                fail!(
                    INVALID_OBJECT_DEFINITION,
                    "OLD TABLE and NEW TABLE must each have one name of its own"
                );
            }
        }
        self.refuse_any("REFERENCING", "old row, new row").map(|()| names)
    }

    fn create_trigger(&mut self, name: String, verb: &str) -> Result<Definition> {
        let (or_replace, is_instead) = (verb.contains("replace"), self.eat("instead of"));
        let (is_before, mut events, mut columns) =
            (is_instead || self.either("before", "after")?, Vec::new(), Vec::new());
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
        self.refuse_any("a constraint trigger with", "from")?;
        let constraint = verb.contains("constraint").then(|| self.deferral_of_trigger()).transpose()?;
        let transitions = self.after("referencing", Self::transitions)?.unwrap_or_default();
        let is_per_row = self
            .eat_any("for each row, for row, for each statement, for statement")
            .is_some_and(|it| it.ends_with("row"));
        let condition = self.after("when", |reader| reader.bracketed(Self::expression))?;
        self.either("execute function", "execute procedure")?;
        let (function, arguments) = (self.relation()?, self.list_or_none(Self::value)?);
        let moment = Moment { is_before, is_per_row };
        let trigger = NewTrigger {
            or_replace,
            moment,
            is_instead,
            constraint,
            transitions,
            events,
            columns,
            condition,
            function,
            arguments,
        };
        Ok(Definition::Trigger { name, table, change: TriggerChange::Create(trigger) })
    }
}
