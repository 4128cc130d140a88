//! The grammar of PL/pgSQL.
//!
//! As in PostgreSQL, it reads only the statements that steer a program. The SQL between them is cut out as text, and is
//! parsed and planned when it is first reached, since a program may create the tables that it goes on to use.

mod conditions;
mod control;
mod declarations;
mod reader;
mod statements;
mod tree;

pub use conditions::{Condition, state_named};
pub use reader::{read, read_sql};
pub use tree::{
    Action, Block, Conflict, Cycle, Diagnostic, Fragment, Handler, Into, Motion, Place, Program, Raise,
    Report, Rows, Sql, Statement, Typing, Var, Variable,
};
