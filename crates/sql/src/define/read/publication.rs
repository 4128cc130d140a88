//! CREATE, ALTER and DROP PUBLICATION.

use values::{Result, SqlError, fail};

use super::Reader;
use crate::define::tree::{Definition, PublicationChange as Change, PublicationMember as Member};

impl Reader<'_, '_> {
    pub(super) fn about_publication(&mut self) -> Result<Option<Definition>> {
        if self.eat("drop publication") {
            let (if_exists, names, _) = (self.eat("if exists"), self.list(Self::name)?, self.cascade());
            return Ok(Some(Definition::Publications(names, Change::Drop { if_exists })));
        }
        let Some(words) = self.eat_any("create publication, alter publication") else { return Ok(None) };
        let name = self.name()?;
        let change = match words {
            "create publication" if self.eat("for all tables") => {
                Change::Create(None, self.with_parameters()?)
            }
            "create publication" => {
                let members = self.after("for", Self::publication_members)?.unwrap_or_default();
                Change::Create(Some(members), self.with_parameters()?)
            }
            _ if self.eat("rename to") => Change::Rename(self.name()?),
            _ if self.eat("owner to") => self.role().map(|_| Change::Set(Vec::new()))?,
            _ if self.eat("add") => Change::Add(self.publication_members()?),
            _ if self.either("drop", "set")? => Change::Remove(self.publication_members()?),
            _ if self.sees("(") => Change::Set(self.parameters()?),
            _ => Change::Replace(self.publication_members()?),
        };
        Ok(Some(Definition::Publications(vec![name], change)))
    }

    /// A bare name is of the same kind as the one before it.
    fn publication_members(&mut self) -> Result<Vec<Member>> {
        let mut kind = None;
        self.list(|reader| {
            kind = reader.eat_any("tables in schema, table").or(kind);
            let member = match kind {
                None => fail!(SYNTAX_ERROR, "invalid publication object list"),
                Some("table") => Member::Table(reader.relation_and_heirs()?.0),
                Some(_) => {
                    reader.refuse_any("TABLES IN SCHEMA", "current_schema")?;
                    Member::Schema(reader.name()?)
                }
            };
            if reader.sees("(") || reader.sees("where") {
                let hint = "Publish the whole table, and have the consumer choose.";
                return Err(SqlError::unsupported("publishing some of a table's rows or columns", hint));
            }
            Ok(member)
        })
    }
}
