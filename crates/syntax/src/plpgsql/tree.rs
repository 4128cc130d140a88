//! A program, with its names resolved to variables.

use values::{Level, SqlState};

use super::Condition;

/// A position among [`Program::variables`].
pub type Var = usize;
/// A position among [`Program::fragments`].
pub type Sql = usize;

#[derive(Default)]
pub struct Program {
    /// Those that the caller gives come first.
    pub variables: Vec<Variable>,
    pub fragments: Vec<Fragment>,
    pub body: Block,
    /// `FOUND`, which a function in SQL lacks.
    pub found: Option<Var>,
    pub conflict: Conflict,
    /// For each RETURN: whether it adds to a set, and unless it takes a query, whether it has a value.
    pub returns: Vec<(bool, Option<bool>)>,
    /// The cursors that are NO SCROLL.
    pub forward_only: Vec<Var>,
    /// Those that GET DIAGNOSTICS sets.
    pub diagnosed: Vec<Var>,
    pub ends_transactions: bool,
    pub has_handlers: bool,
    pub reads_row_count: bool,
    pub(super) bindings: Vec<Binding>,
}

/// What a name means if it is both a column's and a variable's.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Conflict {
    #[default]
    Error,
    UseVariable,
    UseColumn,
}

/// A name that is in sight, and through `outer` all that were before it.
pub(super) struct Binding {
    pub name: String,
    /// `None` where a block or a loop begins, and then the name is its label.
    pub variable: Option<Var>,
    pub outer: Option<usize>,
}

impl Program {
    pub(super) fn in_sight(&self, scope: Option<usize>) -> impl Iterator<Item = &Binding> {
        let binding = |at: Option<usize>| at.map(|at| &self.bindings[at]);
        std::iter::successors(binding(scope), move |inner| binding(inner.outer))
            .inspect(|_| account::charge(1))
    }

    /// Whether a variable or a label has this name.
    pub fn has_in_sight(&self, scope: Option<usize>, name: &str) -> bool {
        self.in_sight(scope).any(|binding| binding.name == name)
    }

    /// The variable that a dotted name begins with, and how many of its parts that takes. Only one that `has_fields`
    /// may be followed by more.
    pub fn find(
        &self,
        scope: Option<usize>,
        parts: &[String],
        has_fields: impl Fn(Var) -> bool,
    ) -> Option<(Var, usize)> {
        let mut under_label = None;
        for Binding { name, variable, outer: _ } in self.in_sight(scope) {
            let fits =
                |at: usize, it| parts.get(at) == Some(name) && (parts.len() == at + 1 || has_fields(it));
            match *variable {
                Some(variable) if fits(0, variable) => return Some((variable, 1)),
                Some(variable) if fits(1, variable) => under_label = under_label.or(Some(variable)),
                None if let Some(variable) = under_label.take().filter(|_| *name == parts[0]) => {
                    return Some((variable, 2));
                }
                _ => {}
            }
        }
        None
    }
}

pub struct Variable {
    pub name: String,
    pub typing: Typing,
    pub is_constant: bool,
    pub not_null: bool,
    pub default: Option<Sql>,
}

pub enum Typing {
    /// The caller says.
    Given,
    Written(String),
    /// `variable%TYPE`
    LikeVariable(Var),
    /// `table.column%TYPE`
    LikeColumn(Vec<String>),
    /// `table%ROWTYPE`
    RowOf(Vec<String>),
    Record,
    /// That of its latest value.
    Any,
    /// With its parameters and its query, if it was declared with one.
    Cursor(Option<(Vec<Var>, Sql)>),
}

/// A statement of SQL. An expression has had SELECT put before it.
pub struct Fragment {
    pub text: String,
    pub scope: Option<usize>,
    /// Set if it is an expression that only names this.
    pub variable: Option<Var>,
    pub is_expression: bool,
}

#[derive(Default)]
pub struct Block {
    pub label: Option<String>,
    pub declared: Vec<Var>,
    pub body: Vec<Statement>,
    pub handlers: Vec<Handler>,
    /// `SQLSTATE` and `SQLERRM`.
    pub caught: [Var; 2],
}

pub struct Handler {
    pub conditions: Vec<Condition>,
    pub body: Vec<Statement>,
}

pub struct Statement {
    pub line: usize,
    pub action: Action,
}

pub enum Action {
    Block(Block),
    /// With the subscript of the element that is set, if only one is.
    Assign(Place, Option<Sql>, Sql),
    If(Vec<(Sql, Vec<Statement>)>, Vec<Statement>),
    /// The subject is put in a variable that the tests read.
    Case {
        subject: Option<(Var, Sql)>,
        arms: Vec<(Sql, Vec<Statement>)>,
        otherwise: Option<Vec<Statement>>,
    },
    Loop {
        label: Option<String>,
        cycle: Cycle,
        body: Vec<Statement>,
    },
    /// EXIT, or CONTINUE.
    Leave {
        goes_on: bool,
        label: Option<String>,
        condition: Option<Sql>,
    },
    Return(Option<Sql>),
    ReturnNext(Option<Sql>),
    ReturnQuery(Rows),
    /// The last statement of a function in SQL.
    ReturnRowsOf(Sql),
    Raise(Raise),
    RaiseAgain,
    Assert(Sql, Option<Sql>),
    /// Its rows are thrown away.
    Perform(Sql),
    Run(Rows, Option<Into>),
    Diagnostics(Vec<(Place, Diagnostic)>),
    /// With the values of the cursor's parameters.
    Open(Var, Vec<(Var, Sql)>, Rows),
    /// MOVE has no places.
    Fetch(Var, Motion, Vec<Place>),
    Close(Var),
    /// COMMIT, or else ROLLBACK.
    EndTransaction {
        commits: bool,
    },
    Nothing,
}

/// A variable, or one of its fields.
pub struct Place(pub Var, pub Option<String>);

pub struct Into {
    pub places: Vec<Place>,
    pub is_strict: bool,
}

pub enum Rows {
    Written(Sql),
    /// EXECUTE: the expression for its text, and those of USING.
    Dynamic(Sql, Vec<Sql>),
}

pub enum Cycle {
    While(Option<Sql>),
    Count { variable: Var, is_reversed: bool, from: Sql, to: Sql, step: Option<Sql> },
    Rows(Vec<Place>, Rows),
    Cursor { row: Var, cursor: Var, arguments: Vec<(Var, Sql)>, query: Rows },
    Elements(Vec<Place>, Sql),
}

pub enum Motion {
    By(i64),
    /// Counted from the end, if it is negative.
    To(i64),
    /// With 1 or -1, for the direction, and whether all the rows on the way count.
    ByValue(Sql, i64, bool),
    ToValue(Sql),
    All(i64),
}

pub struct Raise {
    /// `None` for an exception.
    pub level: Option<Level>,
    /// With the way in which it was written.
    pub state: Option<(SqlState, String)>,
    /// The text around each `%`, and what takes their places.
    pub format: Option<(Vec<String>, Vec<Sql>)>,
    pub options: Vec<(Report, Sql)>,
}

/// The parts of an error.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Report {
    Errcode,
    Message,
    Detail,
    Hint,
    Column,
    Constraint,
    Datatype,
    Table,
    Schema,
    Context,
}

#[derive(Clone, Copy)]
pub enum Diagnostic {
    RowCount,
    Stacked(Report),
}

impl Action {
    /// As the context of an error calls it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Block(_) | Self::Nothing => "statement block",
            Self::Assign(..) => "assignment",
            Self::If(..) => "IF",
            Self::Case { .. } => "CASE",
            Self::Loop { cycle, .. } => match cycle {
                Cycle::While(None) => "LOOP",
                Cycle::While(_) => "WHILE",
                Cycle::Count { .. } => "FOR with integer loop variable",
                Cycle::Rows(_, Rows::Written(_)) => "FOR over SELECT rows",
                Cycle::Rows(..) => "FOR over EXECUTE statement",
                Cycle::Cursor { .. } => "FOR over cursor",
                Cycle::Elements(..) => "FOREACH over array",
            },
            Self::Leave { goes_on: true, .. } => "CONTINUE",
            Self::Leave { .. } => "EXIT",
            Self::Return(_) => "RETURN",
            Self::ReturnNext(_) => "RETURN NEXT",
            Self::ReturnQuery(_) => "RETURN QUERY",
            Self::Raise(_) | Self::RaiseAgain => "RAISE",
            Self::Assert(..) => "ASSERT",
            Self::Perform(_) => "PERFORM",
            Self::Run(Rows::Dynamic(..), _) => "EXECUTE",
            Self::Run(..) | Self::ReturnRowsOf(_) | Self::EndTransaction { .. } => "SQL statement",
            Self::Diagnostics(_) => "GET DIAGNOSTICS",
            Self::Open(..) => "OPEN",
            Self::Fetch(..) => "FETCH",
            Self::Close(_) => "CLOSE",
        }
    }
}
