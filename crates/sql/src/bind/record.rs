//! A row as a value. We have no such type, but a function that only makes JSON of its arguments cannot tell a row
//! from the JSON object that it would make of it.

use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr};
use values::{Result, Type};

use super::{
    Binder, Typed,
    clauses::{Call, Form},
    scope::{Field, only},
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
    pub(super) fn arguments_or_rows<'e>(
        &mut self,
        call: &Call<'e>,
        exprs: impl FnOnce(&Call<'e>) -> Result<Vec<&'e Expr>>,
    ) -> Result<(Vec<Typed>, bool)> {
        let takes_rows = TAKE_ROWS.contains(&&*call.name);
        if let (true, Form::List([FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name))])) =
            (takes_rows, &call.form)
            && let (None, name) = syntax::qualified(name)?
            && let Some(row) = self.relation_as_json(&name)?
        {
            return Ok((vec![row], true));
        }
        let (mut values, mut is_row) = (Vec::new(), false);
        for expr in exprs(call)? {
            let row = if takes_rows { self.row_as_json(expr)? } else { None };
            is_row |= values.is_empty() && row.is_some();
            values.push(row.map_or_else(|| self.expression(expr), Ok)?);
        }
        Ok((values, is_row))
    }

    fn row_as_json(&mut self, expr: &Expr) -> Result<Option<Typed>> {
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
                return if is_column { Ok(None) } else { self.relation_as_json(&name) };
            }
            _ => return Ok(None),
        };
        let field = |(at, member)| Ok(Field::new(format!("f{}", at + 1), self.expression(member)?));
        let fields = members.into_iter().enumerate().map(field).collect::<Result<_>>()?;
        self.json_row(fields).map(Some)
    }

    fn relation_as_json(&mut self, name: &str) -> Result<Option<Typed>> {
        let Ok((level, entry)) = self.relation(name) else { return Ok(None) };
        let entry = entry.clone();
        // A table's row has its own names for its columns, and in a view it gains those that are added later.
        let is_renamed = |field: &Field| {
            let column = |part: Part| self.catalog.find_id(part.relation)?.columns().get(part.column?);
            field.origin.and_then(column).is_some_and(|own| own.name != field.name || self.stored.is_some())
        };
        if entry.fields.iter().any(|field| field.value.alias.is_some() || is_renamed(field)) {
            return refuse(format_args!("this use of the whole row \"{name}\""));
        }
        let witness = match entry.witness {
            _ if entry.fields.iter().any(|field| field.whole) => return Ok(None),
            Some(None) => {
                return refuse("a whole row from an outer join, if none of its columns is NOT NULL,");
            }
            witness => witness.flatten(),
        };
        let field = |field: Field| Ok(Field::new(field.name.clone(), self.refer(level, field)?));
        let fields = entry.fields.into_iter().map(field).collect::<Result<_>>()?;
        let row = self.json_row(fields)?;
        Ok(Some(match witness {
            Some(column) => Typed {
                volatility: row.volatility,
                ..row.moved_to(format!("iif({column} IS NULL, NULL, {})", row.sql))
            },
            None => row,
        }))
    }

    fn json_row(&mut self, fields: Vec<Field>) -> Result<Typed> {
        let pair = |field: Field| [Typed::constant(field.name.into(), Type::Text), field.value];
        self.function("json_row", fields.into_iter().flat_map(pair).collect())
    }
}
