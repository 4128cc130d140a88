//! Functions and procedures.

use serde::{Deserialize, Serialize};
use values::Type;

use crate::{Id, declared::Declared, format::since};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Function {
    /// Those that it is given.
    pub parameters: Vec<Parameter>,
    pub returns: Returns,
    /// Its body, as it was written.
    pub query: String,
    /// `i`, `s` or `v`, as it was declared.
    pub volatility: char,
    pub is_strict: bool,
    /// Its own `search_path`, if it was defined in format 12 or before. A later one has that among its settings.
    pub path_ids: Option<Vec<Id>>,
    pub is_security_definer: bool,
    /// These three are only shown.
    pub parallel: char,
    pub cost: Option<f32>,
    pub rows: Option<f32>,
    #[serde(deserialize_with = "since::<6, _, _>")]
    pub language: Language,
    /// Its OUT and INOUT parameters.
    #[serde(deserialize_with = "since::<6, _, _>")]
    pub outputs: Vec<Parameter>,
    /// A letter for each parameter, as in `pg_proc.proargmodes`, or none if all are IN.
    #[serde(deserialize_with = "since::<6, _, _>")]
    pub modes: String,
    #[serde(deserialize_with = "since::<6, _, _>")]
    pub is_procedure: bool,
    /// Its SET clauses.
    #[serde(deserialize_with = "since::<7, _, _>")]
    pub settings: Vec<(String, String)>,
    #[serde(deserialize_with = "since::<7, _, _>")]
    pub guise: Guise,
}

/// Aggregates and operators are named, overloaded and owned as functions are. They have no body, but use other functions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Guise {
    #[default]
    Plain,
    Aggregate(Box<Aggregate>),
    Operator(Id),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aggregate {
    /// One of the database's functions, or of [`BUILTIN_TRANSITIONS`].
    pub transition: Id,
    pub finish: Option<Id>,
    pub state: Declared,
    pub initial: Option<String>,
}

/// Each with its oid, its name, whether it is strict, and the operator that does the same.
pub const BUILTIN_TRANSITIONS: [(Id, &str, bool, &str); 6] = [
    (378, "array_append", false, "||"),
    (383, "array_cat", false, "||"),
    (1258, "textcat", true, "||"),
    (1724, "numeric_add", true, "+"),
    (1726, "numeric_mul", true, "*"),
    (3301, "jsonb_concat", true, "||"),
];

impl Guise {
    pub fn functions(&self) -> Vec<Id> {
        match self {
            Self::Plain => Vec::new(),
            Self::Aggregate(own) => own.finish.into_iter().chain([own.transition]).collect(),
            Self::Operator(function) => vec![*function],
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Language {
    /// One query in SQL, which each call binds afresh, as each use of a view does.
    #[default]
    Query,
    /// Any other body in SQL.
    Statements,
    PlPgSql,
}

/// Also a column of RETURNS TABLE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    pub declared: Declared,
    pub default: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Returns {
    One(Declared),
    SetOf(Declared),
    Table(Vec<Parameter>),
    /// `SETOF` a table or a view.
    RowsOf(Id),
    RowOf(Id),
    /// A row of the OUT parameters, or of any shape if there are none.
    Record,
    Records,
    Trigger,
}

impl Returns {
    pub fn is_set(&self) -> bool {
        matches!(self, Self::SetOf(_) | Self::Table(_) | Self::RowsOf(_) | Self::Records)
    }

    /// Whether it is one row, and not of a composite type.
    pub fn is_row(&self) -> bool {
        matches!(self, Self::RowOf(_) | Self::Record)
    }

    pub fn is_void(&self) -> bool {
        matches!(self, Self::One(result) if result.ty == Type::Void)
    }

    pub fn relation(&self) -> Option<Id> {
        if let Self::RowOf(relation) | Self::RowsOf(relation) = self { Some(*relation) } else { None }
    }
}

impl Function {
    /// With no parameters, and PostgreSQL's defaults.
    pub fn new(language: Language, query: String, returns: Returns) -> Self {
        let (parameters, is_strict, path_ids, is_security_definer, cost, rows, outputs, modes, is_procedure) =
            Default::default();
        Self {
            parameters,
            returns,
            query,
            volatility: 'v',
            is_strict,
            path_ids,
            is_security_definer,
            parallel: 'u',
            cost,
            rows,
            language,
            outputs,
            modes,
            is_procedure,
            settings: Vec::new(),
            guise: Guise::Plain,
        }
    }

    pub fn is_interpreted(&self) -> bool {
        self.language != Language::Query
    }

    /// 0.1.0 kept SECURITY DEFINER, but ran every function as its caller, and so do we those that it stored. No later
    /// function is both that and one query.
    pub fn lends_rights(&self) -> bool {
        self.is_security_definer && self.is_interpreted()
    }

    /// The columns of RETURNS TABLE, or else the OUT and INOUT parameters.
    pub fn results(&self) -> &[Parameter] {
        if let Returns::Table(columns) = &self.returns { columns } else { &self.outputs }
    }

    /// In the order in which they were declared, each with its mode.
    pub fn all_parameters(&self) -> impl Iterator<Item = (char, &Parameter)> {
        let (mut modes, mut inputs, mut outputs) =
            (self.modes.chars(), self.parameters.iter(), self.results().iter());
        std::iter::from_fn(move || {
            let mode = modes.next().unwrap_or(if inputs.len() > 0 { 'i' } else { 't' });
            let output = "obt".contains(mode).then(|| outputs.next()).flatten();
            Some((mode, if "ot".contains(mode) { output } else { inputs.next() }?))
        })
    }

    /// Whether a namesake that comes later in the search path can never be chosen.
    pub fn hides(&self, other: &Self) -> bool {
        let oid = |parameter: &Parameter| parameter.declared.oid();
        self.parameters.iter().map(oid).eq(other.parameters.iter().map(oid))
    }
}
