//! The kinds of statement and of object, and PostgreSQL's words for them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
    Merge,
    Copy,
    Truncate,
    Vacuum,
    Analyze,
    Reindex,
    Lock,
    Comment,
    SetConstraints,
    Show,
    Fetch,
    Move,
    Explain,
    Refresh,
    /// One that has no count of rows to report.
    CreateTableAs,
    Create(Object),
    Alter(Object),
    Drop(Object),
    Do,
    Call,
    Notify,
    Grant,
    Revoke,
    AlterDefaultPrivileges,
    ReassignOwned,
    DropOwned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Object {
    Database,
    Schema,
    Table,
    Index,
    View,
    Sequence,
    MaterializedView,
    Type,
    Domain,
    Function,
    Extension,
    Procedure,
    Trigger,
    Policy,
    Publication,
    Aggregate,
    Operator,
    /// From format 14.
    ForeignTable,
}

impl Object {
    /// Whether it is known by its name and its parameters.
    pub fn has_parameters(self) -> bool {
        matches!(self, Self::Function | Self::Procedure | Self::Aggregate | Self::Operator)
    }

    pub fn keyword(self) -> &'static str {
        match self {
            Self::Database => "DATABASE",
            Self::Schema => "SCHEMA",
            Self::Table => "TABLE",
            Self::Index => "INDEX",
            Self::View => "VIEW",
            Self::Sequence => "SEQUENCE",
            Self::MaterializedView => "MATERIALIZED VIEW",
            Self::Type => "TYPE",
            Self::Domain => "DOMAIN",
            Self::Function => "FUNCTION",
            Self::Extension => "EXTENSION",
            Self::Procedure => "PROCEDURE",
            Self::Trigger => "TRIGGER",
            Self::Policy => "POLICY",
            Self::Publication => "PUBLICATION",
            Self::Aggregate => "AGGREGATE",
            Self::Operator => "OPERATOR",
            Self::ForeignTable => "FOREIGN TABLE",
        }
    }
}

impl Command {
    /// PostgreSQL's command tag, such as `INSERT 0 3`.
    pub fn tag(self, count: u64) -> impl std::fmt::Display {
        std::fmt::from_fn(move |f| match self {
            Self::Select => write!(f, "SELECT {count}"),
            Self::Insert => write!(f, "INSERT 0 {count}"),
            Self::Update => write!(f, "UPDATE {count}"),
            Self::Delete => write!(f, "DELETE {count}"),
            Self::Merge => write!(f, "MERGE {count}"),
            Self::Copy => write!(f, "COPY {count}"),
            Self::Fetch => write!(f, "FETCH {count}"),
            Self::Move => write!(f, "MOVE {count}"),
            Self::Truncate => f.write_str("TRUNCATE TABLE"),
            Self::Vacuum => f.write_str("VACUUM"),
            Self::Analyze => f.write_str("ANALYZE"),
            Self::Reindex => f.write_str("REINDEX"),
            Self::Lock => f.write_str("LOCK TABLE"),
            Self::SetConstraints => f.write_str("SET CONSTRAINTS"),
            Self::Comment => f.write_str("COMMENT"),
            Self::Do => f.write_str("DO"),
            Self::Grant => f.write_str("GRANT"),
            Self::Revoke => f.write_str("REVOKE"),
            Self::AlterDefaultPrivileges => f.write_str("ALTER DEFAULT PRIVILEGES"),
            Self::ReassignOwned => f.write_str("REASSIGN OWNED"),
            Self::DropOwned => f.write_str("DROP OWNED"),
            Self::Call => f.write_str("CALL"),
            Self::Notify => f.write_str("NOTIFY"),
            Self::Show => f.write_str("SHOW"),
            Self::Refresh => f.write_str("REFRESH MATERIALIZED VIEW"),
            Self::Explain => f.write_str("EXPLAIN"),
            Self::CreateTableAs => f.write_str("CREATE TABLE AS"),
            Self::Create(object) => write!(f, "CREATE {}", object.keyword()),
            Self::Alter(object) => write!(f, "ALTER {}", object.keyword()),
            Self::Drop(object) => write!(f, "DROP {}", object.keyword()),
        })
    }
}
