//! CREATE FOREIGN TABLE.

use values::{Result, fail};

use super::Reader;
use crate::{
    across::fleet::SERVER,
    define::tree::{Definition, NewFleet},
};

impl Reader<'_, '_> {
    pub(super) fn create_fleet(&mut self) -> Result<Definition> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.relation()?);
        self.refuse_any("CREATE FOREIGN TABLE ...", "partition of, ( )")?;
        let column = |reader: &mut Self| {
            reader.refuse_any("in a fleet table,", "constraint, check, like")?;
            let column = (reader.name()?, reader.data_type()?, reader.after("collate", Self::dotted_name)?);
            reader.eat("null");
            reader.refuse_any(
                "in a fleet table,",
                "not null, default, check, constraint, collate, generated, options",
            )?;
            Ok(column)
        };
        let columns = self.bracketed(|reader| reader.list(column))?;
        self.refuse_any("CREATE FOREIGN TABLE ...", "inherits")?;
        self.expect("server")?;
        let server = self.name()?;
        if server != SERVER {
            fail!(UNDEFINED_OBJECT, "server \"{server}\" does not exist");
        }
        let option =
            |reader: &mut Self| Ok((reader.name()?, reader.string().ok_or_else(|| reader.unexpected())?));
        let options = self.after("options", |reader| reader.bracketed(|reader| reader.list(option)))?;
        Ok(Definition::CreateFleet(NewFleet {
            name,
            if_not_exists,
            columns,
            options: options.unwrap_or_default(),
        }))
    }
}
