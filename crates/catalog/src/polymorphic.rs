//! Functions that take `anyelement` and its kin. A call is of an *instance*, in which each has become a real type.
//! So has `refcursor`, which is the text of a cursor's name.

use std::borrow::Cow;

use values::{Result, Type, fail};

use crate::{
    Catalog, Id,
    declared::Declared,
    routine::{Function, Returns},
};

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Any,
    NoArray,
    Enum,
    Array,
    Range,
    Cursor,
}

pub const REFCURSOR: Id = 1790;

/// Each with its family. Those of the first must agree exactly, and those of the second are cast to a common type.
const PSEUDO_TYPES: [(Id, &str, usize, Form); 10] = [
    (REFCURSOR, "refcursor", 0, Form::Cursor),
    (2283, "anyelement", 0, Form::Any),
    (2776, "anynonarray", 0, Form::NoArray),
    (3500, "anyenum", 0, Form::Enum),
    (2277, "anyarray", 0, Form::Array),
    (3831, "anyrange", 0, Form::Range),
    (5077, "anycompatible", 1, Form::Any),
    (5079, "anycompatiblenonarray", 1, Form::NoArray),
    (5078, "anycompatiblearray", 1, Form::Array),
    (5080, "anycompatiblerange", 1, Form::Range),
];

/// What the element of each family stands for in one call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Elements([Option<Type>; 2]);

/// A function, or one instance of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Routine {
    pub id: Id,
    pub elements: Elements,
}

/// A polymorphic type is declared as a domain with its oid, over no type.
impl Declared {
    pub fn polymorphic(name: &str) -> Option<Self> {
        let (oid, ..) = PSEUDO_TYPES.iter().find(|it| it.1 == name)?;
        Some(Self { domain: Some(*oid), ..Self::plain(Type::Unknown) })
    }

    pub fn polymorphic_name(self) -> Option<&'static str> {
        self.pseudo_type().map(|it| it.1)
    }

    pub fn is_cursor(self) -> bool {
        self.ty == Type::Unknown && self.domain == Some(REFCURSOR)
    }

    /// For an array.
    pub fn element(self) -> Option<Self> {
        match self.pseudo_type() {
            Some((.., family, Form::Array)) => Self::polymorphic(["anyelement", "anycompatible"][family]),
            _ => self.ty.element().map(Self::plain),
        }
    }

    fn pseudo_type(self) -> Option<(Id, &'static str, usize, Form)> {
        let oid = self.domain.filter(|_| self.ty == Type::Unknown)?;
        PSEUDO_TYPES.into_iter().find(|it| it.0 == oid)
    }
}

impl Elements {
    /// Those for which a body is checked when it is defined.
    pub const SAMPLE: Self = Self([Some(Type::Int4); 2]);

    /// From each parameter with the type of its argument. `None` if they do not fit together.
    pub fn deduce(given: impl Iterator<Item = (Declared, Type)>) -> Option<Self> {
        let (mut compatible, mut fixed, mut forms) = (Vec::new(), [None; 2], Vec::new());
        for ((.., family, form), ty) in given.filter_map(|(declared, ty)| Some((declared.pseudo_type()?, ty)))
        {
            let element = match form {
                Form::Cursor if matches!(ty, Type::Unknown | Type::Text) => continue,
                Form::Cursor => return None,
                _ if ty == Type::Unknown => ty,
                Form::Array => ty.element()?,
                Form::Range => ty.subtype()?,
                _ => ty,
            };
            if (family == 0 || form == Form::Range)
                && ty != Type::Unknown
                && *fixed[family].get_or_insert(element) != element
            {
                return None;
            }
            compatible.extend((family == 1).then_some(element));
            forms.push((family, form));
        }
        let common =
            (!compatible.is_empty()).then(|| values::common_type("", &compatible)).transpose().ok()?;
        let is_range_unknown = fixed[1].is_none() && forms.contains(&(1, Form::Range));
        let elements = [fixed[0], common.filter(|_| !is_range_unknown)];
        let fits = |&(family, form): &(usize, Form)| match form {
            Form::NoArray => !elements[family].is_some_and(Type::is_array),
            Form::Enum => matches!(elements[family], Some(Type::Enum(_))),
            _ => fixed[family].is_none() || fixed[family] == elements[family],
        };
        forms.iter().all(fits).then_some(Self(elements))
    }

    pub fn resolve(self, declared: Declared) -> Result<Declared> {
        let Some((.., family, form)) = declared.pseudo_type() else { return Ok(declared) };
        let Some(element) = (if form == Form::Cursor { Some(Type::Text) } else { self.0[family] }) else {
            fail!(DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
        };
        let ty = match form {
            _ if element.holds_records() || element == Type::Void => None,
            Form::Array => element.array().filter(|_| !element.is_array()),
            Form::Range => Type::scalars().find(|range| range.subtype() == Some(element)),
            _ => Some(element),
        };
        ty.map(Declared::plain)
            .map_or_else(|| syntax::refuse(format_args!("this polymorphic function for type {element}")), Ok)
    }

    /// The function with real types.
    pub fn instance(self, function: &Function) -> Result<Cow<'_, Function>> {
        if self == Self::default() && !function.shares_cursors() {
            return Ok(Cow::Borrowed(function));
        }
        let mut instance = function.clone();
        let results = match &mut instance.returns {
            Returns::One(result) | Returns::SetOf(result) => vec![result],
            Returns::Table(columns) => columns.iter_mut().map(|it| &mut it.declared).collect(),
            _ => Vec::new(),
        };
        for declared in instance
            .parameters
            .iter_mut()
            .chain(&mut instance.outputs)
            .map(|it| &mut it.declared)
            .chain(results)
        {
            *declared = self.resolve(*declared)?;
        }
        Ok(Cow::Owned(instance))
    }
}

impl Function {
    /// Whether it takes or returns one.
    pub fn shares_cursors(&self) -> bool {
        self.parameters.iter().map(|it| it.declared).chain(self.result_types()).any(Declared::is_cursor)
    }

    /// Those of its result's columns, unless that is a relation's row.
    pub fn result_types(&self) -> impl Iterator<Item = Declared> {
        let only =
            if let Returns::One(only) | Returns::SetOf(only) = self.returns { Some(only) } else { None };
        self.results().iter().map(|it| it.declared).chain(only.filter(|_| self.outputs.is_empty()))
    }

    pub fn is_polymorphic(&self) -> bool {
        self.parameters.iter().any(|it| it.declared.pseudo_type().is_some())
    }

    pub fn check_results_can_be_deduced(&self) -> Result<()> {
        for (.., family, form) in self.result_types().filter_map(Declared::pseudo_type) {
            let mut inputs = self.parameters.iter().filter_map(|it| it.declared.pseudo_type());
            if form != Form::Cursor
                && !inputs.any(|input| {
                    input.2 == family && input.3 != Form::Cursor && (form != Form::Range || input.3 == form)
                })
            {
                fail!(INVALID_FUNCTION_DEFINITION, "cannot determine result data type");
            }
        }
        Ok(())
    }
}

impl Routine {
    pub fn plain(id: Id) -> Self {
        Self { id, elements: Elements::default() }
    }

    /// With its name.
    pub fn find(self, catalog: &Catalog) -> Result<(&str, Cow<'_, Function>)> {
        match catalog.object(self.id).and_then(|it| Some((&it.name, it.as_function()?))) {
            Some((name, function)) => Ok((name, self.elements.instance(function)?)),
            None => syntax::refuse("calling a function that its own statement has dropped"),
        }
    }

    /// How the text of a query names it.
    pub fn symbol(self) -> String {
        let [first, second] = self.elements.0.map(|element| element.map_or(0, Type::oid));
        format!("{} {first} {second}", self.id)
    }

    pub fn from_symbol(symbol: &str) -> Self {
        let mut numbers = symbol.split(' ').map(|digits| digits.parse().unwrap_or_default());
        let id = numbers.next().unwrap_or_default();
        Self {
            id,
            elements: Elements(
                [(); 2].map(|()| numbers.next().filter(|&oid| oid > 0).and_then(Type::from_oid)),
            ),
        }
    }
}
