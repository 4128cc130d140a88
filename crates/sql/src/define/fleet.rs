//! CREATE FOREIGN TABLE, which makes a [fleet table](crate::across::Gather).

use values::{Result, SqlError, SqlState, Type, fail};

use super::{
    Definer,
    table::{check_column_type, collation},
    tree::NewFleet,
};
use crate::{
    across::{Attribute, fleet::DATABASE},
    catalog::{Column, View},
    syntax::refuse_any,
};

const OPTIONS: [&str; 4] = ["databases", "schema_name", "table_name", "missing"];

fn checked(options: &[(String, String)]) -> Result<Vec<String>> {
    let invalid = |message: String| Err(SqlError::new(SqlState::INVALID_PARAMETER, message));
    for (at, (name, value)) in options.iter().enumerate() {
        if !OPTIONS.contains(&&**name) {
            let hint = format!("Valid options are: {}.", OPTIONS.join(", "));
            return invalid(format!("invalid option \"{name}\"")).map_err(|it| it.with_hint(hint));
        } else if options[..at].iter().any(|it| it.0 == *name) {
            fail!(DUPLICATE_OBJECT, "option \"{name}\" provided more than once");
        } else if value.is_empty() || name == "missing" && !["null", "error"].contains(&&**value) {
            return invalid(format!("invalid value for option \"{name}\": \"{value}\""));
        }
    }
    if !options.iter().any(|it| it.0 == "databases") {
        return invalid("a fleet table needs the option \"databases\", such as 'm*'".into());
    }
    Ok(options.iter().map(|(name, value)| format!("{name}={value}")).collect())
}

impl Definer<'_> {
    /// Whoever could give one the name of a merchant's own table would have the platform show it all the others' rows.
    pub(super) fn check_may_define_fleet(&self) -> Result<()> {
        if self.actor.role.as_ref().is_some_and(|role| !role.is_superuser) {
            fail!(INSUFFICIENT_PRIVILEGE, "must be superuser to define a fleet table");
        }
        Ok(())
    }

    pub(super) fn create_fleet(&mut self, written: &NewFleet) -> Result<()> {
        let NewFleet { name, if_not_exists, columns: definitions, options } = written;
        self.check_may_define_fleet()?;
        let (schema, mut parameters, mut columns) =
            (self.home(name)?, checked(options)?, Vec::<Column>::new());
        let Some(name) = self.claim(schema, &name.name, *if_not_exists)? else { return Ok(()) };
        for (name, data_type, written) in definitions {
            if columns.iter().any(|column| column.name == *name) {
                fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            let column = columns.push_mut(self.data_type(data_type)?.column(name));
            check_column_type(column)?;
            column.collation = collation(written.as_ref(), column.ty)?;
            if Attribute::of(column).oid.is_none() || column.domain.is_some() {
                let what = format!("the type of the column \"{name}\" in a fleet table");
                return Err(SqlError::unsupported(
                    what,
                    "Enums and composites arrive as text, and domains as their base types.",
                ));
            }
            let is_name = matches!(column.ty, Type::Name | Type::Text) || name != DATABASE;
            refuse_any(&[(!is_name, "a column \"database\" that is neither name nor text")])?;
        }
        // It must go on meaning the same table if it is renamed.
        if !options.iter().any(|it| it.0 == "table_name") {
            parameters.push(format!("table_name={name}"));
        }
        let (id, query) = (self.catalog.new_id(), "SELECT".into());
        let (uses, sources) = Default::default();
        self.catalog.views.push(View {
            id,
            schema,
            name,
            query,
            columns,
            uses,
            sources,
            parameters,
            stand_in: None,
        });
        Ok(())
    }
}
