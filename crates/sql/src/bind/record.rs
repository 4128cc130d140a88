//! A row as a value. We have no such type, but a function that only makes JSON of its arguments cannot tell a row
//! from the JSON object that it would make of it.

use sqlparser::ast::Expr;
use values::{Result, Type};

use super::{
    Binder, Typed,
    clauses::Call,
    scope::{Field, Kind, only},
};
use crate::{
    catalog::Part,
    syntax::{self, refuse},
};

const TAKE_ROWS: [&str; 11] = [
    "row_to_json",
    "to_json",
    "to_jsonb",
    "json_agg",
    "jsonb_agg",
    "json_object_agg",
    "jsonb_object_agg",
    "json_build_object",
    "jsonb_build_object",
    "json_build_array",
    "jsonb_build_array",
];

impl Binder<'_> {
    /// A function's arguments, and whether the first is a row.
    pub(super) fn arguments_or_rows(
        &mut self,
        function: &str,
        exprs: Vec<&Expr>,
    ) -> Result<(Vec<Typed>, bool)> {
        let (mut values, mut is_row) = (Vec::new(), false);
        for expr in exprs {
            let row = if TAKE_ROWS.contains(&function) { self.row_as_json(expr)? } else { None };
            is_row |= values.is_empty() && row.is_some();
            values.push(row.map_or_else(|| self.expression(expr), Ok)?);
        }
        Ok((values, is_row))
    }

    fn row_as_json(&mut self, expr: &Expr) -> Result<Option<Typed>> {
        let (mut fields, mut witness) = (Vec::new(), None);
        let members = match syntax::unparenthesized(expr) {
            Expr::Tuple(members) => Vec::from_iter(members),
            Expr::Function(function)
                if let call = Call::of(function)?
                    && call.is_keyword("row") =>
            {
                call.arguments()?
            }
            Expr::Identifier(name) => {
                let name = syntax::name(name);
                let is_column =
                    self.scopes.iter().any(|scope| !matches!(only(&scope.names.visible, &name), Ok(None)));
                let Some((level, entry)) = self.relation(&name).ok().filter(|_| !is_column) else {
                    return Ok(None);
                };
                let entry = entry.clone();
                // A table's row has its own names for its columns, and in a view it gains those that are added later.
                let is_renamed = |field: &Field| {
                    let column =
                        |part: Part| self.catalog.find_id(part.relation)?.columns().get(part.column?);
                    field
                        .origin
                        .and_then(column)
                        .is_some_and(|own| own.name != field.name || self.stored.is_some())
                };
                if entry.kind == Kind::System || entry.fields.iter().any(is_renamed) {
                    return refuse(format_args!("this use of the whole row \"{name}\""));
                }
                witness = match entry.witness {
                    _ if entry.fields.iter().any(|field| field.whole) => return Ok(None),
                    Some(None) => {
                        return refuse("a whole row from an outer join, if none of its columns is NOT NULL,");
                    }
                    witness => witness.flatten(),
                };
                for field in entry.fields {
                    fields.push(Field::new(field.name.clone(), self.refer(level, field)?));
                }
                Vec::new()
            }
            _ => return Ok(None),
        };
        for (at, member) in members.into_iter().enumerate() {
            fields.push(Field::new(format!("f{}", at + 1), self.expression(member)?));
        }
        let pair = |field: Field| [Typed::constant(field.name.into(), Type::Text), field.value];
        let row = self.function("json_row", fields.into_iter().flat_map(pair).collect())?;
        Ok(Some(match witness {
            Some(column) => Typed {
                volatility: row.volatility,
                ..row.moved_to(format!("iif({column} IS NULL, NULL, {})", row.sql))
            },
            None => row,
        }))
    }
}
