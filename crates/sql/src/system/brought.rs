//! What a statement brings along from its session is for its own text.
//!
//! A statement that names `pg_roles` or `current_setting` carries the roles or the settings to its database. A default, a
//! view or a function there may be a merchant's, while the statement is the platform's. So such text gets what it would
//! have got if the statement had brought nothing.

use values::{
    Result,
    Type::{self, Bool, Name, Oid, Text},
    Value,
};

use super::functions::{Builtin, builtin, define};
use crate::{Reached, sqlite::context::Context};

/// Comes before the name of a builtin or of a system table, where the catalog's text has it.
pub const IN_STORED_TEXT: &str = "pg_stored_";

pub const BUILTINS: &[Builtin] = &[
    define("pg_stored_current_setting", &[Text, Bool], Text, |context, it| {
        call("current_setting", context, it)
    })
    .optional(1),
    define("pg_stored_current_schema", &[], Name, |context, it| call("current_schema", context, it)),
    define("pg_stored_current_schemas", &[Bool], Type::Array(&Name), |context, it| {
        call("current_schemas", context, it)
    }),
    define("pg_stored_pg_get_userbyid", &[Oid], Name, |context, it| call("pg_get_userbyid", context, it))
        .shows_rights(),
    define("pg_stored_regroleout", &[Oid], Text, |context, it| call("regroleout", context, it))
        .shows_rights(),
];

fn call(name: &str, context: &mut Context, arguments: &[Value]) -> Result<Value> {
    context.for_stored_text(|context| {
        (builtin(name).expect("each twin has an original").body)(context, arguments)
    })
}

impl Context {
    pub(super) fn for_stored_text<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.is_in_stored_text = true;
        let done = work(self);
        self.is_in_stored_text = false;
        done
    }

    /// Whether the client wrote what is running. A DO is the client's.
    pub(crate) fn is_clients(&self) -> bool {
        !self.is_in_stored_text
            && self.running.as_ref().is_none_or(|it| it.calls == 0 || it.is_in_clients_block())
    }

    /// The code of the database that the client connected to may [ask](crate::asking) for the session anyway.
    pub fn may_see_session(&self) -> bool {
        self.is_clients() || matches!(self.naming.reached, Reached::ByConnection | Reached::Directly)
    }
}
