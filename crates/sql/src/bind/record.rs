//! Rows that are written out, and relations' whole rows. Most go straight into JSON, text, `count` or a test for NULL,
//! which is quicker without making [a value](super::rows) of them.

use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr};
use values::{Result, Type, Typmod};

use super::{
    Binder, Typed,
    clauses::{Call, Form},
    expression::connect,
    scope::{Field, only},
    volatile::most_volatile,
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

/// A row that is written out, or a relation's whole row.
pub struct Record {
    pub fields: Vec<Field>,
    /// If an outer join may have made the row up, a column that is NULL only then.
    pub witness: Option<String>,
    /// The one whose whole row it is.
    pub relation: Option<crate::catalog::Id>,
}

impl Record {
    /// What is made of a row is NULL if there is no row.
    pub fn unless_absent(&self, made: Typed) -> Typed {
        let Some(column) = &self.witness else { return made };
        let sql = format!("iif({column} IS NULL, NULL, {})", made.sql);
        Typed { volatility: made.volatility, nullable: true, ..made.moved_to(sql) }
    }
}

impl Binder<'_> {
    /// A function's arguments, and whether the first is a row as JSON.
    pub(super) fn arguments_or_rows<'e>(
        &mut self,
        call: &Call<'e>,
        exprs: impl FnOnce(&Call<'e>) -> Result<Vec<&'e Expr>>,
    ) -> Result<(Vec<Typed>, bool)> {
        let counts = call.name == "count";
        let takes_rows = counts || TAKE_ROWS.contains(&&*call.name);
        let value = |binder: &mut Self, row| {
            if counts { binder.counted(row, call.distinct) } else { binder.as_json(row) }
        };
        if let (true, Form::List([FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name))])) =
            (takes_rows, &call.form)
            && let (None, name) = syntax::qualified(name)?
            && let Some(row) = self.whole_row(&name)?
        {
            return Ok((vec![value(self, row)?], !counts));
        }
        let (mut values, mut is_row) = (Vec::new(), false);
        for expr in exprs(call)? {
            let row = if takes_rows { self.record(expr)? } else { None };
            is_row |= values.is_empty() && row.is_some() && !counts;
            values.push(match row {
                Some(row) => value(self, row)?,
                None => self.expression(expr)?,
            });
        }
        Ok((values, is_row))
    }

    /// `None` unless it is a row.
    pub(super) fn row_as_text(&mut self, expr: &Expr) -> Result<Option<Typed>> {
        self.record(expr)?.map(|row| self.as_text(row)).transpose()
    }

    /// `IS NULL` or `IS NOT NULL` of each member, if it is a row.
    #[inline(never)]
    pub(super) fn members_null_test(&mut self, expr: &Expr, test: &str) -> Result<Option<Box<Typed>>> {
        let Some(row) = self.record(expr)? else { return Ok(None) };
        self.constants.defer();
        let tests = row.fields.iter().map(|field| field.value.null_test(test));
        Ok(Some(connect(&Vec::from_iter(tests), "AND").into()))
    }

    pub(super) fn record(&mut self, expr: &Expr) -> Result<Option<Record>> {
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
                return if is_column { Ok(None) } else { self.whole_row(&name) };
            }
            Expr::CompoundIdentifier(parts) if let [row] = &parts[..] => {
                return self.whole_row(&syntax::name(row));
            }
            _ => return Ok(None),
        };
        syntax::refuse_any(&[(members.is_empty(), "an empty row")])?;
        let field = |(at, member)| Ok(Field::new(format!("f{}", at + 1), self.expression(member)?));
        let fields = members.into_iter().enumerate().map(field).collect::<Result<_>>()?;
        Ok(Some(Record { fields, witness: None, relation: None }))
    }

    pub(super) fn whole_row(&mut self, name: &str) -> Result<Option<Record>> {
        let Ok((level, entry)) = self.relation(name) else {
            return Ok(self.row_variable(name).map(|(fields, presence)| Record {
                fields,
                witness: Some(presence),
                relation: None,
            }));
        };
        let entry = entry.clone();
        // A table's row has its own names for its columns, and in a view it gains those that are added later.
        let is_renamed = |field: &Field| {
            let column = |part: Part| self.catalog.find_id(part.relation)?.columns().get(part.column?);
            field
                .origin
                .and_then(column)
                .is_some_and(|own| own.name != field.name || (self.stored.is_some() && !self.is_in_function))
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
        let relation = entry.fields.first().and_then(|first| first.origin).map(|origin| origin.relation);
        let width = |id| self.catalog.fields(Type::rows_of(id)).len();
        let is_all_of =
            |id| entry.fields.iter().all(|field| field.origin.is_some_and(|it| it.relation == id));
        let relation = relation.filter(|&id| is_all_of(id) && width(id) == entry.fields.len());
        let field = |field: Field| Ok(Field::new(field.name.clone(), self.refer(level, field)?));
        let fields = entry.fields.into_iter().map(field).collect::<Result<_>>()?;
        Ok(Some(Record { fields, witness, relation }))
    }

    fn as_json(&mut self, row: Record) -> Result<Typed> {
        let pair = |field: &Field| {
            [
                Typed::constant(field.name.as_str().into(), Type::Text),
                Typed { collation: None, ..field.value.clone() },
            ]
        };
        let json = self.function("json_row", row.fields.iter().flat_map(pair).collect())?;
        Ok(row.unless_absent(json))
    }

    fn as_text(&mut self, row: Record) -> Result<Typed> {
        let text = |field: &Field| {
            self.function("output_text", vec![Typed { collation: None, ..field.value.clone() }])
        };
        let texts = row.fields.iter().map(text).collect::<Result<_>>()?;
        let text = self.function("array", texts).and_then(|texts| self.builtin("pg_row", vec![texts]))?;
        Ok(row.unless_absent(text))
    }

    /// Rows are told apart by their text, which will do where equal values are always spelt alike.
    fn counted(&mut self, row: Record, distinct: bool) -> Result<Typed> {
        let has_one_spelling = |Field { value: Typed { ty, typmod, .. }, .. }: &Field| match ty {
            Type::Numeric => *typmod != Typmod::NONE,
            Type::Float4 | Type::Float8 | Type::Unknown => false,
            _ => ty.is_ordered() && !ty.is_array() && ty.collation().is_none(),
        };
        if distinct && !row.fields.iter().all(has_one_spelling) {
            return refuse("DISTINCT on rows of these types");
        } else if distinct || most_volatile(row.fields.iter().map(|field| &field.value)).is_volatile() {
            return self.as_text(row);
        }
        Ok(row.unless_absent(Typed::constant(1.into(), Type::Int4)))
    }
}
