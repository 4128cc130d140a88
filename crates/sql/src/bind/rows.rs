//! Values of composite types, of tables' row types and of `record`.
//!
//! The first two are held as text. They are *opened*, into a [`values::Record`], for whatever looks inside them.

use sqlparser::ast::Expr;
use values::{Coercion, Result, Type, Typmod, Value, fail};

use super::{Binder, Field, Typed, expression::connect, record::Record, volatile::unrepeatable};
use crate::{
    catalog::{Column, Relation},
    objects::Declared,
    syntax::refuse,
};

fn number(number: usize, ty: Type) -> Typed {
    Typed::constant((number as i64).into(), ty)
}

impl Typed {
    /// The text that holds a composite value, or an array of them.
    fn cell(self) -> Self {
        Self { ty: Type::Text, domain: None, direct: self.direct.filter(|_| !self.ty.is_array()), ..self }
    }
}

impl Binder<'_> {
    pub(super) fn opened(&mut self, value: Typed) -> Result<Typed> {
        if !value.ty.holds_composites() {
            return Ok(value);
        }
        let name = if value.ty.is_array() { "pg_open_rows" } else { "pg_open_row" };
        self.builtin(name, vec![number(value.ty.oid() as usize, Type::Int8), value.cell()])
    }

    /// A row that is written out, or a relation's whole row.
    #[inline(never)]
    pub(super) fn row_as_value(&mut self, expr: &Expr) -> Result<Typed> {
        self.record(expr)?.map_or_else(|| refuse("this row as a value"), |row| self.value_of_row(row))
    }

    pub(super) fn value_of_row(&mut self, row: Record) -> Result<Typed> {
        let mut value = self.anonymous(row.fields.clone())?;
        if let Some(relation @ (Relation::Table(_) | Relation::View(_))) =
            row.relation.and_then(|id| self.catalog.find_id(id))
        {
            value = self.closed(value, Type::rows_of(relation.id()))?;
        }
        Ok(row.unless_absent(value))
    }

    pub(super) fn anonymous(&mut self, fields: Vec<Field>) -> Result<Typed> {
        let names = Value::Array(fields.iter().map(|field| field.name.as_str().into()).collect());
        let (mut arguments, mut shape) = (vec![Typed::constant(names, Type::Array(&Type::Text))], Vec::new());
        for Field { name, value, .. } in fields {
            if value.alias.is_some() {
                return refuse("a regclass or its kin in a row");
            }
            let value = self.resolved(value)?;
            shape.push((name, value.declared()));
            arguments.push(Typed { collation: None, ..self.opened(value)? });
        }
        account::spend(self.shapes.len())?;
        let at = self.shapes.iter().position(|known| *known == shape).unwrap_or(self.shapes.len());
        self.shapes.extend((at == self.shapes.len()).then_some(shape));
        Ok(Typed { typmod: Typmod(at as i32), ..self.function("record_of", arguments)? })
    }

    /// For a record that has this type's fields.
    fn closed(&mut self, record: Typed, ty: Type) -> Result<Typed> {
        Ok(Typed { ty, collation: None, ..self.builtin("pg_close_row", vec![record])? })
    }

    /// A row as a value of `ty`. `None` unless it is a row, and `ty` is a composite type.
    pub(super) fn row_for(&mut self, expr: &Expr, ty: Type, context: Coercion) -> Result<Option<Typed>> {
        let Type::Composite(_) = ty else { return Ok(None) };
        let (Some(row), volatility) = self.tracking(|binder| binder.record(expr))? else { return Ok(None) };
        let value =
            self.composite(row.fields.iter().map(|field| field.value.clone()).collect(), ty, context)?;
        Ok(Some(row.unless_absent(Typed { volatility: value.volatility.max(volatility), ..value })))
    }

    pub(super) fn composite(&mut self, members: Vec<Typed>, ty: Type, context: Coercion) -> Result<Typed> {
        let fields = self.catalog.fields(ty);
        let fits = |(member, field): (&Typed, &Column)| values::can_cast(member.ty, field.ty, context);
        if members.len() != fields.len() || !members.iter().zip(&*fields).all(fits) {
            fail!(CANNOT_COERCE, "cannot cast type record to {ty}");
        }
        let field = |(member, field): (Typed, &Column)| {
            Ok(Field::new("", self.conform(member, field.declared(), context)?))
        };
        let fields = members.into_iter().zip(&*fields).map(field).collect::<Result<_>>()?;
        self.anonymous(fields).and_then(|record| self.closed(record, ty))
    }

    /// Casts a record, whose fields must be known.
    pub(super) fn named_row(&mut self, record: Typed, ty: Type, context: Coercion) -> Result<Typed> {
        let members = Vec::from_iter(self.spread_once(&record)?.into_iter().map(|field| field.value));
        // By now a bare literal has become text, where PostgreSQL would still give it the field's type.
        let was_literal = |(member, field): (&Typed, &Column)| {
            member.ty == Type::Text && !values::can_cast(member.ty, field.ty, context)
        };
        if members.iter().zip(&*self.catalog.fields(ty)).any(was_literal) {
            return Err(values::SqlError::unsupported(
                "a row without its type in this place",
                "Write ROW(...)::type.",
            ));
        }
        let row = self.composite(members, ty, context)?;
        Ok(Record { fields: Vec::new(), witness: Some(record.sql), relation: None }.unless_absent(row))
    }

    /// The names and types of a row's fields.
    pub(super) fn shape(&self, row: &Typed) -> Result<Vec<(String, Declared)>> {
        let shape = match (row.ty, self.shapes.get(row.typmod.0 as usize)) {
            (Type::Composite(_), _) => {
                Vec::from_iter(self.catalog.fields(row.ty).iter().map(|it| (it.name.clone(), it.declared())))
            }
            (Type::Record, Some(shape)) => shape.clone(),
            (Type::Record | Type::Array(Type::Record) | Type::Void, _) => {
                return refuse("taking fields from a row of no known type");
            }
            (ty, _) => fail!(WRONG_OBJECT_TYPE, "type {ty} is not composite"),
        };
        account::spend(4 * shape.len())?;
        Ok(shape)
    }

    /// `(t).a` is the column itself, if `t` is a relation. `find` picks among its columns.
    pub(super) fn field_of_written(
        &mut self,
        row: &Expr,
        find: impl Fn(&[Field]) -> Option<usize>,
    ) -> Result<Option<Typed>> {
        let Expr::Identifier(name) = syntax::unparenthesized(row) else { return Ok(None) };
        let name = syntax::name(name);
        let is_column =
            self.scopes.iter().any(|scope| scope.names.visible.iter().any(|field| field.name == name));
        let found = self.relation(&name).ok().filter(|_| !is_column);
        let found =
            found.and_then(|(level, entry)| Some((level, entry.fields.get(find(&entry.fields)?)?.clone())));
        found.map(|(level, field)| self.refer(level, field)).transpose()
    }

    pub(super) fn field_of(&mut self, row: &Typed, name: &str) -> Result<Typed> {
        let Some(at) = self.shape(row)?.iter().position(|(own, _)| own == name) else {
            if values::is_builtin(name)
                || !self.catalog.callables(&crate::catalog::Name::plain(name), &self.path).is_empty()
            {
                return refuse("calling a function as if it were a field");
            }
            fail!(UNDEFINED_COLUMN, "column \"{name}\" not found in data type {}", row.ty);
        };
        self.field_at(row, at)
    }

    pub(super) fn field_at(&mut self, row: &Typed, at: usize) -> Result<Typed> {
        let (Declared { ty, typmod, domain }, place) = (self.shape(row)?[at].1, number(at, Type::Int4));
        let value = match (row.ty, ty) {
            (Type::Record, Type::CompositeArray(_)) => {
                return refuse("taking an array of rows from a row of no named type");
            }
            (Type::Record, _) => {
                let value = self.function(
                    "field_of",
                    vec![row.clone(), place, Typed::constant(Value::Null, ty.opened())],
                )?;
                if ty.holds_composites() { self.closed(value, ty)? } else { value }
            }
            _ => {
                let text = self.builtin("pg_row_field", vec![row.clone().cell(), place])?;
                self.coerce(text, ty, Coercion::Explicit)?
            }
        };
        Ok(Typed { typmod, domain, nullable: true, ..value })
    }

    pub(super) fn spread(&mut self, row: &Typed) -> Result<Vec<Field>> {
        let fields = self.shape(row)?.into_iter().enumerate();
        fields.map(|(at, (name, _))| Ok(Field::new(name, self.field_at(row, at)?))).collect()
    }

    /// The same, where PostgreSQL works the row out only once.
    fn spread_once(&mut self, row: &Typed) -> Result<Vec<Field>> {
        if row.volatility.is_volatile() {
            Err(unrepeatable("in a row that is used so"))
        } else {
            self.spread(row)
        }
    }

    /// A function in FROM gives a column for each field of a composite result.
    pub(super) fn spread_columns(&mut self, columns: Vec<Field>) -> Result<Vec<Field>> {
        let spread = |column: Field| match column.value.ty {
            Type::Composite(_) | Type::Record => self.spread(&column.value),
            _ => Ok(vec![column]),
        };
        Ok(columns.into_iter().map(spread).collect::<Result<Vec<_>>>()?.concat())
    }

    /// A row is null if all its fields are, and not null only if none is.
    #[inline(never)]
    pub(super) fn row_null_test(&mut self, row: &Typed, test: &str) -> Result<String> {
        if row.ty == Type::Record {
            let tests =
                Vec::from_iter(self.spread_once(row)?.iter().map(|field| field.value.null_test(test)));
            return Ok(connect(&tests, "AND").sql);
        } else if test == "IS" {
            let empty = format!("'({})'", ",".repeat(self.catalog.fields(row.ty).len().saturating_sub(1)));
            return Ok(format!("(coalesce({}, {empty}) = {empty})", row.collated()));
        }
        Ok(format!("coalesce({}, 0)", self.builtin("pg_row_is_full", vec![row.clone().cell()])?.sql))
    }
}
