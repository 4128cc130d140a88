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
}

impl Use {
    pub fn read(self, data: &[Datum]) -> Result<Value> {
        let (Self::Value(variable) | Self::Field(variable, _) | Self::Presence(variable)) = self;
        match (&data[variable], self) {
            (Datum::Scalar(_, value), _) => value.copy(),
            (Datum::Row(_, Some(row)), Self::Field(_, at)) => row[at].copy(),
            (Datum::Row(_, Some(_)), _) => Ok(true.into()),
            _ => Ok(Value::Null),
        }
    }
}

/// What a plan has taken from the variables.
#[derive(Default)]
pub struct Uses {
    pub arguments: Vec<Use>,
    /// It is good only while each of these has the type of its NULL.
    pub types: Vec<(Var, Datum)>,
}
