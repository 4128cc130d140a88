//! ALTER, for each kind of relation.

use values::Result;

use super::Reader;
use crate::{
    Object,
    define::tree::{Alteration, ColumnChange, Definition, Operation},
    syntax::refuse,
};

/// What else PostgreSQL can do to a relation.
const OTHER_OPERATIONS: &str = "alter constraint, attach partition, cluster on, depends on, detach partition, \
    disable, enable, force row level security, inherit, no depends on, no force row level security, no inherit, \
    not of, of, options, replica identity, set access method, set tablespace, \
    set without cluster, set without oids";
/// And to a column.
const OTHER_CHANGES: &str = "drop expression, drop identity, options, reset, restart, set cache, set compression, \
    set cycle, set generated, set increment, set maxvalue, set minvalue, set no, set start, set statistics, \
    set storage, set restart, set as, set owned, set sequence, set (";

impl Reader<'_, '_> {
    pub(super) fn alter(&mut self) -> Result<Definition> {
        let kind = self.kind("ALTER")?;
        let verb = format!("ALTER {} ...", kind.keyword());
        self.refuse_any(&verb, "all in tablespace")?;
        let if_exists = self.eat("if exists");
        let name = if kind == Object::Table { self.relation_and_heirs()? } else { self.relation()? };
        self.refuse_any(&verb, OTHER_OPERATIONS)?;
        let alteration = if self.eat("owner to") {
            self.role().map(|_| Alteration::Owner)?
        } else if self.eat("set schema") {
            Alteration::SetSchema(self.name()?)
        } else if self.eat("rename to") {
            Alteration::Rename(self.name()?)
        } else if kind == Object::Table && self.eat("rename constraint") {
            self.old_and_new(Alteration::RenameConstraint)?
        } else if matches!(kind, Object::Table | Object::View)
            && self.eat_any("rename column, rename").is_some()
        {
            self.old_and_new(Alteration::RenameColumn)?
        } else if kind == Object::Table {
            Alteration::Table(self.list(Self::operation)?)
        } else {
            self.refuse_any(&verb, "add, alter, drop, reset, set, validate")?;
            if kind != Object::Sequence || self.at_end() {
                return Err(self.unexpected());
            }
            Alteration::Sequence(Box::new(self.sequence_options()?))
        };
        Ok(Definition::Alter { kind, name, if_exists, alteration })
    }

    fn old_and_new(&mut self, renaming: fn(String, String) -> Alteration) -> Result<Alteration> {
        let old = self.name()?;
        self.expect("to")?;
        Ok(renaming(old, self.name()?))
    }

    fn operation(&mut self) -> Result<Operation> {
        self.refuse_any("ALTER TABLE ...", OTHER_OPERATIONS)?;
        Ok(if self.eat("add") {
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

    fn column_change(&mut self) -> Result<ColumnChange> {
        self.refuse_any("ALTER COLUMN ...", OTHER_CHANGES)?;
        Ok(if self.eat("set default") {
            ColumnChange::SetDefault(Some(self.expression()?))
        } else if self.eat("drop default") {
            ColumnChange::SetDefault(None)
        } else if let Some(words) = self.eat_any("set not null, drop not null") {
            ColumnChange::SetNotNull(words == "set not null")
        } else if self.eat("add generated") {
            ColumnChange::AddIdentity(self.identity()?)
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
