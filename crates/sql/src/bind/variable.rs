//! The names that mean variables of stored code. Each becomes an argument of the plan.

use std::cell::RefCell;

use sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SelectItem, SetExpr,
};
use syntax::{
    plpgsql::{Conflict, Var},
    walk::{Edit, Met, Walk},
};
use values::{Coercion, Result, SqlError, SqlState, Type, Typmod, Value, fail};

use super::{Binder, Field, Typed, clauses::Call, record::Record};
use crate::{
    catalog::Catalog,
    objects::Declared,
    plan::{Direct, Scalar, Slot},
    system::Alias,
    variables::{Datum, Shape, Use, Uses, Variables, unassigned},
};

/// The variables in sight, and what has been taken from them so far.
pub struct Taking<'a> {
    pub variables: Variables<'a>,
    pub uses: RefCell<Uses>,
    /// The statement is an expression, or PERFORM, and so may be the call of a function that gives a row.
    pub takes_row: bool,
}

impl<'a> Taking<'a> {
    pub fn find(&self, parts: &[String]) -> Option<(Var, usize, &'a Datum)> {
        let (variable, taken) = (self.variables.find)(parts)?;
        let (datum, types) = (&self.variables.data[variable], &mut self.uses.borrow_mut().types);
        if types.iter().all(|(own, _)| *own != variable) {
            types.push((variable, datum.emptied()));
        }
        Some((variable, taken, datum))
    }

    /// Writes `r.*` as the fields of the variable `r` where a list may stand, and as `r` elsewhere.
    pub fn spell_out_rows(&self, statement: &mut ast::Statement) {
        let mut relations = Vec::new();
        statement.has(|part| {
            match part {
                Met::Relation(name) => relations.extend(syntax::qualified(name).map(|(_, name)| name)),
                Met::Factor(
                    ast::TableFactor::Table { alias, .. } | ast::TableFactor::Derived { alias, .. },
                ) => relations.extend(alias.iter().map(|alias| syntax::name(&alias.name))),
                _ => {}
            }
            false
        });
        let fields_of = |name: String| match self.find(std::slice::from_ref(&name))?.2 {
            Datum::Row(Some(shape), _) if !relations.contains(&name) => {
                let field = |own: &str| {
                    Expr::CompoundIdentifier([&name, own].map(|it| Ident::with_quote('"', it)).into())
                };
                account::charge(shape.fields.len());
                Some(Vec::from_iter(shape.fields.iter().map(|(own, _)| field(own))))
            }
            _ => None,
        };
        let starred = |name: &ast::ObjectName| fields_of(syntax::local(name).ok()?);
        let in_list = |expr: &Expr| match syntax::unparenthesized(expr) {
            Expr::QualifiedWildcard(name, _) => starred(name),
            _ => None,
        };
        let as_tuple = |expr: &mut Expr| {
            let fields =
                if let Expr::Identifier(name) = expr { fields_of(syntax::name(name)) } else { in_list(expr) };
            // The last member makes it a row even if it has one field.
            if let Some(fields) = fields {
                *expr = Expr::Tuple([fields, vec![Expr::value(ast::Value::Boolean(true))]].concat());
            }
        };
        statement.edit(|part| match part {
            Edit::Query(query) => match &mut *query.body {
                SetExpr::Select(select) => {
                    splice(&mut select.projection, SelectItem::UnnamedExpr, |item| match item {
                        SelectItem::QualifiedWildcard(
                            ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                            _,
                        ) => starred(name),
                        _ => None,
                    })
                }
                SetExpr::Values(values) => {
                    values.rows.iter_mut().for_each(|row| splice(row, |it| it, in_list))
                }
                _ => {}
            },
            Edit::Expr(Expr::Tuple(members)) => splice(members, |it| it, in_list),
            Edit::Expr(Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right))
                if !matches!((&**left, &**right), (Expr::Value(_), _) | (_, Expr::Value(_))) =>
            {
                as_tuple(left);
                as_tuple(right);
            }
            Edit::Expr(Expr::Function(call)) => {
                if let (true, FunctionArguments::List(list)) =
                    (Call::of(call).is_ok_and(|it| it.is_keyword("row")), &mut call.args)
                {
                    splice(
                        &mut list.args,
                        |it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it)),
                        |argument| match argument {
                            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => starred(name),
                            _ => None,
                        },
                    )
                }
            }
            _ => {}
        });
    }
}

fn splice<T>(list: &mut Vec<T>, wrap: fn(Expr) -> T, fields: impl Fn(&T) -> Option<Vec<Expr>>) {
    for item in std::mem::take(list) {
        match fields(&item).filter(|_| account::spend(0).is_ok()) {
            Some(fields) => list.extend(fields.into_iter().map(wrap)),
            None => list.push(item),
        }
    }
}

impl<'a> Binder<'a> {
    /// The text of a view or of another function sees none.
    fn taking(&self) -> Option<&'a Taking<'a>> {
        self.variables.filter(|_| self.stored.is_none())
    }

    /// `None` unless the name is a variable's.
    pub(super) fn variable(&mut self, written: &[Ident]) -> Result<Option<Typed>> {
        let Some(taking) = self.taking() else { return Ok(None) };
        let parts = Vec::from_iter(written.iter().map(syntax::name));
        let Some((variable, taken, datum)) = taking.find(&parts) else { return Ok(None) };
        if taking.variables.conflict != Conflict::UseVariable {
            self.variables = None;
            let column = self.column(written);
            self.variables = Some(taking);
            match column {
                Ok(column) if taking.variables.conflict == Conflict::UseColumn => return Ok(Some(column)),
                Ok(_) => {
                    let message = format!("column reference \"{}\" is ambiguous", parts.join("."));
                    return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message)
                        .with_detail("It could refer to either a PL/pgSQL variable or a table column."));
                }
                Err(error) if error.state == SqlState::AMBIGUOUS_COLUMN => return Err(error),
                Err(_) => {}
            }
        }
        let name = &parts[taken - 1];
        Ok(Some(match (datum, &parts[taken..]) {
            (Datum::Scalar(declared, _), _) => {
                let alias = (name == "tg_argv" && declared.ty.is_array()).then_some(Alias::FromZero);
                let value = self.take(taking, Use::Value(variable), *declared);
                Typed { alias: alias.or(value.alias), ..value }
            }
            (Datum::Row(None, _), []) => Typed::constant(Value::Null, Type::Unknown),
            (Datum::Row(None, _), _) => return Err(unassigned(name)),
            (Datum::Row(Some(shape), _), [field]) => {
                let at = shape.position(name, field)?;
                self.take(taking, Use::Field(variable, at), shape.fields[at].1)
            }
            (Datum::Row(Some(shape), _), []) if let Some(ty) = shape.ty => {
                let (fields, presence) = self.take_row(taking, variable, shape);
                let row = self.composite(
                    fields.into_iter().map(|it| it.value).collect(),
                    ty,
                    Coercion::Assignment,
                )?;
                row.moved_to(format!("iif({presence} IS NULL, NULL, {})", row.sql))
            }
            (Datum::Row(Some(shape), _), []) => {
                let (fields, presence) = self.take_row(taking, variable, shape);
                self.value_of_row(Record { fields, witness: Some(presence), relation: None })?
            }
            (Datum::Row(..), _) => {
                let what = format!("this use of the whole row \"{name}\"");
                return Err(SqlError::unsupported(
                    what,
                    "Name its fields, or pass it as to_jsonb() makes it.",
                ));
            }
        }))
    }

    /// The handles of the rows of the transition table with this name, and its columns.
    pub(super) fn transition_table(&mut self, name: &catalog::Name) -> Result<Option<(String, Vec<Field>)>> {
        let tables =
            self.taking().filter(|_| name.schema.is_none()).map_or(&[][..], |it| it.variables.transitions);
        let Some(at) = tables.iter().position(|table| table.name == name.name) else { return Ok(None) };
        let handles =
            self.builtin("bucketbound_transition", vec![Typed::constant((at as i64).into(), Type::Int4)])?;
        let field =
            |(name, declared): &(String, _)| Field::new(name, Typed::declared_as("NULL".into(), *declared));
        Ok(Some((handles.sql, tables[at].shape.fields.iter().map(field).collect())))
    }

    /// `$1`, which in stored code is a name like any other.
    pub(super) fn numbered_variable(&mut self, name: &str) -> Result<Option<Typed>> {
        match self.variable(&[Ident::new(name)])? {
            None if self.taking().is_some() => fail!(UNDEFINED_PARAMETER, "there is no parameter {name}"),
            found => Ok(found),
        }
    }

    /// The fields of a variable that is a row, and SQL that is NULL only if the row is.
    pub(super) fn row_variable(&mut self, name: &str) -> Option<(Vec<Field>, String)> {
        let taking = self.taking()?;
        let (variable, _, Datum::Row(Some(shape), _)) = taking.find(&[name.into()])? else { return None };
        Some(self.take_row(taking, variable, shape))
    }

    fn take_row(&mut self, taking: &Taking, variable: Var, shape: &Shape) -> (Vec<Field>, String) {
        let field = |(at, (name, declared)): (usize, &(String, _))| {
            Field::new(name, self.take(taking, Use::Field(variable, at), *declared))
        };
        let fields = shape.fields.iter().enumerate().map(field).collect();
        (fields, self.take(taking, Use::Presence(variable), Declared::plain(Type::Bool)).sql)
    }

    pub(super) fn reads_of_variables(&self) -> usize {
        self.variables.map_or(0, |it| it.uses.borrow().reads)
    }

    /// A call that needs only an element or the length of a variable's array gets just that. A loop over the array would
    /// otherwise copy all of it in each turn. The array must have been read for this call alone.
    pub(super) fn part_of_variable(&mut self, name: &str, arguments: &[Typed]) -> Option<Typed> {
        // In a function's query one argument may be read in several places, and keys are matched by their SQL.
        let taking = self.taking().filter(|_| !self.is_in_function && !self.inline_literals)?;
        let [array, rest @ ..] = arguments else { return None };
        let (Some(Direct::Slot(Slot::Argument(whole))), None) = (&array.direct, array.alias) else {
            return None;
        };
        let (ty, mut uses) = (array.ty.element().filter(|it| !it.holds_records())?, taking.uses.borrow_mut());
        let (Use::Value(_) | Use::Field(..)) = uses.arguments.get(*whole)? else { return None };
        let (part, ty) = match (name, rest) {
            ("cardinality", []) => (Use::Length(*whole, false), Type::Int4),
            (
                "array_length" | "array_upper",
                [Typed { direct: Some(Direct::Constant(Value::Int(1))), ty: Type::Int4, .. }],
            ) => (Use::Length(*whole, true), Type::Int4),
            ("subscript", [Typed { direct: Some(subscript), .. }]) if is_offset(subscript) => {
                let at = uses.subscripts.len();
                uses.subscripts.push(subscript.clone());
                (Use::Element(*whole, at), ty)
            }
            _ => return None,
        };
        uses.readers[*whole] -= 1;
        drop(uses);
        let part = self.take(taking, part, Declared::plain(ty));
        let [at @ Typed { direct: Some(Direct::Call(..)), .. }] = rest else { return Some(part) };
        // The subscript may overflow, which is an error only where the element is needed.
        let sql = format!("(CASE {0} WHEN {0} THEN {1} END)", at.sql, part.sql);
        let null = Typed::constant(Value::Null, ty);
        let element = Typed { nullable: true, ..part.moved_to(sql) };
        Some(element.built(crate::plan::Construct::Match(at.ty), [at, at, &part, &null]))
    }

    fn take(&mut self, taking: &Taking, wanted: Use, Declared { ty, typmod, domain }: Declared) -> Typed {
        let Uses { arguments, readers, reads, .. } = &mut *taking.uses.borrow_mut();
        account::charge(arguments.len() / 8);
        let at = arguments.iter().position(|own| *own == wanted).unwrap_or(arguments.len());
        if at == arguments.len() {
            arguments.push(wanted);
            readers.push(0);
            self.parameters.push(ty);
        }
        readers[at] += 1;
        *reads += 1;
        // A record's modifier means something only in the statement that made it.
        let typmod = if ty.holds_records() { Typmod::NONE } else { typmod };
        Typed::slot(Slot::Argument(at), ty).known_as(Declared { ty, typmod, domain })
    }
}

/// Whether it only adds and subtracts variables and constants, so that it may be worked out even where it is not needed.
fn is_offset(subscript: &Direct) -> bool {
    match subscript {
        Direct::Constant(_) | Direct::Slot(Slot::Argument(_)) => true,
        Direct::Call(function, operands) => {
            ["+", "-"].contains(&function.name)
                && function.args.iter().all(|it| it.is_integer())
                && operands.iter().all(is_offset)
        }
        _ => false,
    }
}

/// Assigns its one argument. Where SQL has no cast for that, PL/pgSQL goes through the value's text.
pub fn conversion(catalog: &Catalog, given: Declared, to: Declared) -> Result<Scalar> {
    let (from, mut binder) = (given.ty, Binder::for_definition(catalog, true));
    let mut value = Typed { alias: Alias::of(given), ..Typed::slot(Slot::Argument(0), from) };
    if !values::can_cast(from, to.ty, Coercion::Assignment) && Alias::of(to).is_none() {
        let text = match from {
            Type::Composite(_) | Type::Void => Typed { ty: Type::Text, ..value },
            _ => binder.function("output_text", vec![value])?,
        };
        value = binder.coerce(text, to.ty, Coercion::Explicit)?;
    }
    Ok(binder.conform(value, to, Coercion::Assignment)?.into_scalar())
}
