//! Rows that the statement has [brought](crate::across) from another database.
//!
//! They are the client's to show. But a view, a policy or an operator is its database's, and runs without being named. If one
//! had code with effects, it could keep the brought values that it was given, or note which of its own rows they matched.

use values::{Result, SqlError, Type};

use super::{Binder, Field, Typed, collation, scope::Scope, string};
use crate::{
    Source,
    across::{Header, number_in, rows::decode_header},
    catalog::Name,
    plan::{Interest, Slot},
    sqlite::names,
};

#[derive(Default)]
pub struct Bringing {
    has_rows: bool,
    pub has_unnamed_code: bool,
}

impl Bringing {
    pub fn check(&self) -> Result<()> {
        if self.has_rows && self.has_unnamed_code {
            return Err(SqlError::unsupported(
                "another database's rows beside your own operator, or a view or policy that calls stored code or a volatile function,",
                "Read that view or table in a statement of its own. In a query, naming another database's table first will do.",
            ));
        }
        Ok(())
    }
}

impl Binder<'_> {
    /// If the name stands for brought rows: their header, SQL that gives their handles, and their columns.
    pub(super) fn brought(&mut self, name: &Name) -> Result<Option<(Header, String, Vec<Field>)>> {
        let is_brought = |at: usize| self.arguments.get(at).is_some_and(|it| it.source == Source::Brought);
        let number = name.schema.as_deref().and_then(number_in);
        let Some(at) = number.filter(|&at| self.texts_apart == 0 && is_brought(at) && is_brought(at + 1))
        else {
            return Ok(None);
        };
        let header = decode_header(self.pin(at, Interest::Value).unwrap_or_default())?;
        // Those of a fleet table's part are its own database's.
        self.bringing.has_rows |= header.fleet.is_none();
        let field = |column: crate::catalog::Column| {
            let value = Typed::declared_as(String::new(), column.declared());
            Field::new(
                &column.name,
                Typed { nullable: !column.not_null, collation: collation::of_column(&column), ..value },
            )
        };
        let fields = header.columns.iter().map(|it| field(it.column())).collect();
        let oids = super::join(header.columns.iter().map(|it| it.ty().oid().to_string()), ",");
        let rows = Typed::slot(Slot::Argument(at + 1), Type::Bytea).sql;
        Ok(Some((header, format!("{}({at}, {}, {rows})", names::BROUGHT, string(&oids)), fields)))
    }

    /// As [`Binder::apart`], for a view's or a policy's text.
    pub(super) fn unnamed<T>(
        &mut self,
        scope: Scope,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let calls = (self.interpreted.len(), self.draws_from.len());
        let (bound, volatility) = self.tracking(|binder| binder.apart(scope, bind))?;
        self.bringing.has_unnamed_code |=
            volatility.is_volatile() || calls != (self.interpreted.len(), self.draws_from.len());
        Ok(bound)
    }
}

/// Lets GROUP BY take the other columns as given, if the table's key is among them.
pub fn set_key(header: &Header, fields: &mut [Field]) {
    let sql = |name: &String| fields.iter().find(|it| it.name == *name).map(|it| it.value.sql.clone());
    let key: Option<std::rc::Rc<[String]>> = header.key.iter().map(sql).collect();
    fields.iter_mut().for_each(|field| field.key = key.clone().filter(|key| !key.is_empty()));
}

/// Of the outputs of a query that reads nothing but brought rows.
pub fn types_without_catalog(query: &str, arguments: &crate::Arguments) -> Result<Vec<Type>> {
    let (catalog, arguments) = (crate::catalog::Catalog::default(), Vec::from_iter(arguments.iter()));
    let outputs = Binder::new(&catalog, &[], &arguments)?.subquery(&*syntax::query(query)?)?.outputs;
    Ok(outputs.iter().map(|field| field.value.ty).collect())
}
