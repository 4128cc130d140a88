//! CREATE, ALTER and DROP, of a schema inside a database.

use values::Result;

use super::Reader;
use crate::define::tree::Definition;

impl Reader<'_, '_> {
    pub(super) fn about_schema(&mut self) -> Result<Option<Definition>> {
        Ok(Some(if self.eat("create schema") {
            let if_not_exists = self.eat("if not exists");
            let name = (!self.sees("authorization")).then(|| self.name()).transpose()?;
            let owner = self.after("authorization", Self::role)?.flatten();
            self.refuse_any("CREATE SCHEMA ...", "create, grant")?;
            Definition::CreateSchema { name: name.or(owner), if_not_exists }
        } else if self.eat("drop schema") {
            let (if_exists, names) = (self.eat("if exists"), self.list(Self::name)?);
            Definition::DropSchemas { names, if_exists, cascade: self.cascade() }
        } else if self.eat("alter schema") {
            let name = self.name()?;
            match self.either("rename to", "owner to")? {
                true => Definition::AlterSchema(name, Some(self.name()?)),
                false => self.role().map(|_| Definition::AlterSchema(name, None))?,
            }
        } else {
            return Ok(None);
        }))
    }

    /// `None` for the session's own.
    pub(super) fn role(&mut self) -> Result<Option<String>> {
        self.eat_any("current_user, current_role, session_user").is_none().then(|| self.name()).transpose()
    }
}
