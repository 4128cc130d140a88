//! What the variables of stored code hold, and how a plan names them.

use std::sync::Arc;

use catalog::{
    Catalog, Column, Id,
    objects::Declared,
    routine::{Function, Parameter, Returns},
};
use serde::{Deserialize, Serialize};
use syntax::plpgsql::{Conflict, Var};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use crate::plan::{Direct, Slot};

#[derive(Clone, Serialize, Deserialize)]
pub enum Datum {
    Scalar(Declared, Value),
    /// A record has no shape until it is assigned, and a row that is NULL has no values.
    Row(Option<Arc<Shape>>, Option<Vec<Value>>),
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub fields: Vec<(String, Declared)>,
    /// Set if it is a composite type's, or a relation's.
    pub ty: Option<Type>,
}

impl Shape {
    pub fn of(columns: &[Column], ty: Option<Type>) -> Arc<Self> {
        let live = columns.iter().filter(|column| !column.dropped);
        Arc::new(Self { fields: live.map(|column| (column.name.clone(), column.declared())).collect(), ty })
    }

    pub fn nulls(&self) -> Vec<Value> {
        vec![Value::Null; self.fields.len()]
    }

    pub fn position(&self, variable: &str, field: &str) -> Result<usize> {
        let Some(at) = self.fields.iter().position(|(own, _)| own == field) else {
            syntax::refuse_any(&[(
                catalog::SYSTEM_COLUMNS.contains(&field),
                "a system column of a row variable",
            )])?;
            fail!(UNDEFINED_COLUMN, "record \"{variable}\" has no field \"{field}\"");
        };
        Ok(at)
    }
}

impl Datum {
    pub fn of(ty: Type, value: impl Into<Value>) -> Self {
        Self::Scalar(Declared::plain(ty), value.into())
    }

    pub fn null(catalog: &Catalog, declared: Declared) -> Self {
        match declared.ty {
            ty @ Type::Composite(_) if declared.domain.is_none() => {
                Self::Row(Some(Shape::of(&catalog.fields(ty), Some(ty))), None)
            }
            _ => Self::Scalar(declared, Value::Null),
        }
    }

    pub fn null_row_of(catalog: &Catalog, relation: Id) -> Self {
        Self::Row(
            catalog.find_id(relation).map(|found| Shape::of(found.columns(), Some(Type::rows_of(relation)))),
            None,
        )
    }

    /// What a function returns, or each row of that.
    pub fn null_result(catalog: &Catalog, function: &Function) -> Self {
        let row = |columns: &[Parameter]| {
            let name =
                |at: usize, own: &str| if own.is_empty() { format!("column{}", at + 1) } else { own.into() };
            let fields =
                columns.iter().enumerate().map(|(at, it)| (name(at, &it.name), it.declared)).collect();
            Self::Row((!columns.is_empty()).then(|| Arc::new(Shape { fields, ty: None })), None)
        };
        match &function.returns {
            Returns::One(result) | Returns::SetOf(result) => Self::null(catalog, *result),
            Returns::Table(columns) if let [only] = &columns[..] => Self::null(catalog, only.declared),
            Returns::Table(columns) => row(columns),
            Returns::RowOf(relation) | Returns::RowsOf(relation) => Self::null_row_of(catalog, *relation),
            Returns::Record | Returns::Records | Returns::Trigger => row(&function.outputs),
        }
    }

    /// Takes a value that is a record apart.
    pub fn spread(self) -> Result<Self> {
        let Self::Scalar(_, Value::Record(record)) = &self else { return Ok(self) };
        let fields = record
            .fields()
            .iter()
            .map(|(name, ty, _)| (name.clone(), Declared::plain(ty.opened())))
            .collect();
        let row = record.fields().iter().map(|(_, _, value)| value.copy()).collect::<Result<_>>()?;
        Ok(Self::Row(Some(Arc::new(Shape { fields, ty: None })), Some(row)))
    }

    /// The types of its fields, or else its own.
    pub fn columns(&self) -> Option<Vec<Declared>> {
        match self {
            Self::Scalar(only, _) => Some(vec![*only]),
            Self::Row(Some(shape), _) => Some(shape.fields.iter().map(|field| field.1).collect()),
            _ => None,
        }
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Scalar(_, Value::Null) | Self::Row(_, None))
    }

    /// A NULL of its type.
    pub fn emptied(&self) -> Self {
        match self {
            Self::Scalar(declared, _) => Self::Scalar(*declared, Value::Null),
            Self::Row(shape, _) => Self::Row(shape.clone(), None),
        }
    }

    pub fn has_type_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Scalar(one, _), Self::Scalar(other, _)) => one == other,
            (Self::Row(Some(one), _), Self::Row(Some(other), _)) => Arc::ptr_eq(one, other) || one == other,
            (Self::Row(None, _), Self::Row(None, _)) => true,
            _ => false,
        }
    }

    /// A clone that is paid for.
    pub fn copy(&self) -> Result<Self> {
        Ok(match self {
            Self::Scalar(declared, value) => Self::Scalar(*declared, value.copy()?),
            Self::Row(shape, Some(row)) => {
                Self::Row(shape.clone(), Some(row.iter().map(Value::copy).collect::<Result<_>>()?))
            }
            other => other.clone(),
        })
    }
}

pub fn unassigned(variable: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_STATE, format!("record \"{variable}\" is not assigned yet"))
}

/// What a statement of stored code has in sight.
#[derive(Clone, Copy)]
pub struct Variables<'a> {
    /// The variable that a dotted name begins with, and how many of its parts that takes.
    pub find: &'a Finder<'a>,
    pub data: &'a [Datum],
    pub conflict: Conflict,
    pub transitions: &'a [Transition],
    /// The statement is a trigger's condition, whose names were found when the trigger was made.
    pub is_of_definition: bool,
    /// It is the query of a FOR loop.
    pub feeds_loop: bool,
}

/// A trigger's OLD TABLE or NEW TABLE.
#[derive(Clone)]
pub struct Transition {
    pub name: String,
    pub shape: Arc<Shape>,
    pub rows: Arc<Vec<Vec<Value>>>,
}

pub type Finder<'a> = dyn Fn(&[String]) -> Option<(Var, usize)> + 'a;

/// Where one of a plan's arguments comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Value(Var),
    Field(Var, usize),
    /// NULL only if the row is.
    Presence(Var),
    /// An element of the array that the first of these arguments would be, by the second of the [subscripts](Uses::subscripts).
    Element(usize, usize),
    /// The length of such an array, and whether none counts as NULL.
    Length(usize, bool),
}

/// What a plan has taken from the variables.
#[derive(Clone, Default)]
pub struct Uses {
    pub arguments: Vec<Use>,
    /// In how many places the plan reads each. An array of which it needs only parts is not copied.
    pub readers: Vec<usize>,
    /// How often any has been taken.
    pub reads: usize,
    /// They are over earlier arguments.
    pub subscripts: Vec<Direct>,
    /// It is good only while each of these has the type of its NULL.
    pub types: Vec<(Var, Datum)>,
    /// And while each of these arguments is NULL, or is not.
    absent: Vec<(usize, bool)>,
}

impl Uses {
    fn peek<'d>(&self, argument: usize, data: &'d [Datum]) -> Option<&'d Value> {
        match *self.arguments.get(argument)? {
            Use::Value(variable) if let Datum::Scalar(_, value) = &data[variable] => Some(value),
            Use::Field(variable, at) if let Datum::Row(_, row) = &data[variable] => {
                Some(row.as_ref().map_or(const { &Value::Null }, |row| &row[at]))
            }
            _ => None,
        }
    }

    /// Returns whether the argument is NULL, which the plan may then rely on.
    pub fn pin_presence(&mut self, argument: usize, data: &[Datum]) -> Option<bool> {
        let is_null = self.peek(argument, data)?.is_null();
        self.absent.push((argument, is_null));
        Some(is_null)
    }

    pub fn fits(&self, data: &[Datum]) -> bool {
        self.types.iter().all(|(variable, null)| data[*variable].has_type_of(null))
            && self
                .absent
                .iter()
                .all(|&(at, is_null)| self.peek(at, data).map(Value::is_null) == Some(is_null))
    }

    /// The plan's arguments.
    pub fn read(&self, data: &[Datum]) -> Result<Vec<Value>> {
        self.read_without(None, data)
    }

    /// The same, with NULL for one of them.
    pub fn read_without(&self, left_out: Option<usize>, data: &[Datum]) -> Result<Vec<Value>> {
        let mut values: Vec<Value> = Vec::with_capacity(self.arguments.len());
        let items =
            |array| if let Some(Value::Array(items)) = self.peek(array, data) { Some(items) } else { None };
        for (at, &argument) in self.arguments.iter().enumerate() {
            let value = match argument {
                _ if self.readers[at] == 0 || left_out == Some(at) => Value::Null,
                Use::Value(_) | Use::Field(..) => self.peek(at, data).map_or(Ok(Value::Null), Value::copy)?,
                Use::Presence(variable) => (!data[variable].is_null()).then_some(true).into(),
                Use::Element(array, subscript) => {
                    let slot =
                        |slot| if let Slot::Argument(at) = slot { values.get(at).cloned() } else { None };
                    let element = match self.subscripts[subscript].immutable_value(&slot) {
                        Some(Value::Int(number)) => items(array).and_then(|it| it.get((number - 1) as usize)),
                        // The plan raises an overflow itself, if it comes to this element.
                        _ => None,
                    };
                    element.map_or(Ok(Value::Null), Value::copy)?
                }
                Use::Length(array, is_none_null) => items(array)
                    .map(|it| it.len() as i64)
                    .filter(|&length| length > 0 || !is_none_null)
                    .into(),
            };
            values.push(value);
        }
        Ok(values)
    }
}
