//! CREATE, ALTER and DROP, of a schema inside a database.

use values::Result;

use super::Reader;
use crate::define::tree::{Definition, RoleName};

impl Reader<'_, '_> {
    pub(super) fn about_schema(&mut self) -> Result<Option<Definition>> {
        Ok(Some(if self.eat("create schema") {
            let if_not_exists = self.eat("if not exists");
            let name = (!self.sees("authorization")).then(|| self.name()).transpose()?;
            let owner = self.after("authorization", Self::role)?;
            self.refuse_any("CREATE SCHEMA ...", "create, grant")?;
            Definition::CreateSchema { name, owner, if_not_exists }
        } else if self.eat("drop schema") {
            let (if_exists, names) = (self.eat("if exists"), self.list(Self::name)?);
            Definition::DropSchemas { names, if_exists, cascade: self.cascade() }
        } else if self.eat("alter schema") {
            let name = self.name()?;
            match self.either("rename to", "owner to")? {
                true => Definition::RenameSchema(name, self.name()?),
                false => Definition::SetSchemaOwner(name, self.role()?),
            }
        } else {
            return Ok(None);
        }))
    }

    pub(super) fn role(&mut self) -> Result<RoleName> {
        Ok(match self.eat_any("current_user, current_role, session_user") {
            Some("session_user") => RoleName::Session,
            Some(_) => RoleName::Current,
            None => RoleName::Named(self.name()?),
        })
    }
}
