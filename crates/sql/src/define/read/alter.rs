//! ALTER, for each kind of relation.

use values::{Result, fail};

use super::Reader;
use crate::{
    Object,
    define::tree::{Alteration, ColumnChange, Definition, Operation, SequenceOptions},
    syntax::refuse,
};

/// What else PostgreSQL can do to a relation.
const OTHER_OPERATIONS: &str = "depends on, enable always rule, \
    enable replica rule, enable rule, disable rule, inherit, \
    no depends on, no inherit, not of, of, options, replica identity using, set access method, set tablespace";
const SWITCHES: [(&str, char); 4] = [
    ("enable trigger", 'O'),
    ("disable trigger", 'D'),
    ("enable always trigger", 'A'),
    ("enable replica trigger", 'R'),
];
/// What else it can do to a column.
const OTHER_CHANGES: &str = "options, reset, set compression, set as, set owned, \
    set sequence, set (";

impl Reader<'_, '_> {
    pub(super) fn alter(&mut self) -> Result<Definition> {
        let kind = self.kind("ALTER")?;
        let verb = format!("ALTER {} ...", kind.keyword());
        self.refuse_any(&verb, "all in tablespace")?;
        let if_exists = self.eat("if exists");
        let (name, is_only) =
            if kind == Object::Table { self.relation_and_heirs()? } else { (self.relation()?, false) };
        self.refuse_any(&verb, OTHER_OPERATIONS)?;
        let alteration = if let Some(alteration) = self.attachment(kind)? {
            alteration
        } else if self.eat("owner to") {
            Alteration::Owner(self.role()?)
        } else if self.eat("set schema") {
            Alteration::SetSchema(self.name()?)
        } else if self.eat("rename to") {
            Alteration::Rename(self.name()?)
        } else if kind == Object::Table && self.eat("rename constraint") {
            self.old_and_new(Alteration::RenameConstraint)?
        } else if matches!(
            kind,
            Object::Table | Object::View | Object::MaterializedView | Object::ForeignTable
        ) && self.eat_any("rename column, rename").is_some()
        {
            self.old_and_new(Alteration::RenameColumn)?
        } else if matches!(kind, Object::View | Object::Index) && (self.sees("set (") || self.sees("reset ("))
        {
            let sets = self.either("set", "reset")?;
            Alteration::Parameters(self.parameters()?, sets)
        } else if kind == Object::Table {
            Alteration::Table(self.list(Self::operation)?)
        } else {
            self.refuse_any(&verb, "add, alter, drop, options, reset, set, validate")?;
            if kind != Object::Sequence || self.at_end() {
                return Err(self.unexpected());
            }
            Alteration::Sequence(Box::new(self.sequence_options()?))
        };
        Ok(Definition::Alter { kind, name, if_exists, is_only, alteration })
    }

    fn old_and_new(&mut self, renaming: fn(String, String) -> Alteration) -> Result<Alteration> {
        let old = self.name()?;
        self.expect("to")?;
        Ok(renaming(old, self.name()?))
    }

    fn operation(&mut self) -> Result<Operation> {
        self.refuse_any("ALTER TABLE ...", OTHER_OPERATIONS)?;
        Ok(if self.eat("set without oids") {
            Operation::Nothing
        } else if let Some(words) = self.eat_any("disable trigger all, enable trigger all") {
            Operation::IgnoreForeignKeys(words.starts_with("disable"))
        } else if let Some((_, enabled)) = SWITCHES.into_iter().find(|(words, _)| self.eat(words)) {
            Operation::SwitchTriggers(if self.eat("user") { None } else { Some(self.name()?) }, enabled)
        } else if self.eat("replica identity") {
            let identity = self.eat_any("default, full, nothing").ok_or_else(|| self.unexpected())?;
            Operation::SetReplicaIdentity(identity.chars().next().filter(|_| identity != "default"))
        } else if let Some(words) = self.eat_any("enable row level security, disable row level security") {
            Operation::SetRowSecurity(words.starts_with("enable"))
        } else if let Some(words) = self.eat_any("force row level security, no force row level security") {
            Operation::ForceRowSecurity(words.starts_with("force"))
        } else if self.eat("set without cluster") {
            Operation::ClusterOn(None)
        } else if self.eat("cluster on") {
            Operation::ClusterOn(Some(self.name()?))
        } else if self.eat("owner to") {
            Operation::SetOwner(self.role()?)
        } else if let Some(verb) = self.eat_any("enable, disable") {
            return refuse(format_args!("ALTER TABLE ... {}", verb.to_uppercase()));
        } else if self.eat("alter constraint") {
            let (name, (deferrable, deferred)) = (self.name()?, self.deferral()?);
            Operation::AlterConstraint { name, deferrable, deferred }
        } else if self.eat("add") {
            if let Some(operation) = self.key_using_index()? {
                return Ok(operation);
            }
            if self.sees_constraint() {
                return self.table_constraint().map(Operation::AddConstraint);
            }
            self.eat("column");
            let (if_not_exists, mut constraints) = (self.eat("if not exists"), Vec::new());
            let column = Box::new(self.column(&mut constraints)?);
            Operation::AddColumn { column, constraints, if_not_exists }
        } else if self.eat("drop constraint") {
            Operation::DropConstraint {
                if_exists: self.eat("if exists"),
                name: self.name()?,
                cascade: self.cascade(),
            }
        } else if self.eat_any("drop column, drop").is_some() {
            Operation::DropColumn {
                if_exists: self.eat("if exists"),
                name: self.name()?,
                cascade: self.cascade(),
            }
        } else if self.eat_any("alter column, alter").is_some() {
            if self.number().is_some() {
                return refuse("altering a column by its number");
            }
            Operation::AlterColumn(self.name()?, self.column_change()?)
        } else if self.eat("validate constraint") {
            Operation::ValidateConstraint(self.name()?)
        } else if let Some(words) = self.eat_any("set logged, set unlogged") {
            Operation::SetUnlogged(words == "set unlogged")
        } else if self.either("set", "reset")? {
            Operation::SetParameters(self.parameters()?)
        } else {
            Operation::ResetParameters(self.parameters()?)
        })
    }

    fn key_using_index(&mut self) -> Result<Option<Operation>> {
        let forms = ["unique using index _", "primary key using index _"];
        if !forms.iter().any(|form| self.sees(form) || self.sees(&format!("constraint _ {form}"))) {
            return Ok(None);
        }
        let name = self.after("constraint", Self::name)?;
        let primary = self.either("primary key using index", "unique using index")?;
        Ok(Some(Operation::AdoptIndex { name, primary, index: self.name()? }))
    }

    fn deferral(&mut self) -> Result<(bool, bool)> {
        let mut words = Vec::new();
        while let Some(word) =
            self.eat_any("deferrable, not deferrable, initially deferred, initially immediate")
        {
            words.push(word);
        }
        let deferred = words.contains(&"initially deferred");
        let deferrable = deferred || words.contains(&"deferrable");
        if deferrable && words.contains(&"not deferrable")
            || deferred && words.contains(&"initially immediate")
        {
            fail!(SYNTAX_ERROR, "conflicting constraint properties");
        }
        Ok((deferrable, deferred))
    }

    /// SET GENERATED, and the options of the column's sequence, each after SET but for RESTART.
    fn identity_change(&mut self) -> Result<ColumnChange> {
        let (mut always, mut options) = (None, SequenceOptions::default());
        while self.sees("restart") || self.eat("set") {
            self.refuse_any("ALTER COLUMN ... SET", "as, owned, sequence")?;
            match self.eat("generated") {
                true if always.replace(self.either("always", "by default")?).is_some() => {
                    fail!(SYNTAX_ERROR, "conflicting or redundant options")
                }
                true => {}
                false => self.more_sequence_options(&mut options)?,
            }
        }
        Ok(ColumnChange::SetIdentity { always, options: Box::new(options) })
    }

    fn column_change(&mut self) -> Result<ColumnChange> {
        self.refuse_any("ALTER COLUMN ...", OTHER_CHANGES)?;
        Ok(if self.eat("set default") {
            ColumnChange::SetDefault(Some(self.expression()?))
        } else if self.eat("drop default") {
            ColumnChange::SetDefault(None)
        } else if let Some(words) = self.eat_any("set not null, drop not null") {
            ColumnChange::SetNotNull(words == "set not null")
        } else if self.eat("set statistics") {
            ColumnChange::SetStatistics(self.integer()?)
        } else if self.eat("set storage") {
            ColumnChange::SetStorage(self.name()?.to_lowercase())
        } else if self.eat("add generated") {
            ColumnChange::AddIdentity(self.identity()?)
        } else if self.eat("drop identity") {
            ColumnChange::DropIdentity { if_exists: self.eat("if exists") }
        } else if self.eat("drop expression") {
            ColumnChange::DropExpression { if_exists: self.eat("if exists") }
        } else if self.sees("restart") || self.sees("set") && !self.sees("set data") {
            self.identity_change()?
        } else {
            self.either("set data type", "type")?;
            ColumnChange::Retype {
                data_type: self.data_type()?,
                collation: self.after("collate", Self::dotted_name)?,
                using: self.after("using", Self::expression)?,
            }
        })
    }
}
