//! Which of the strings in a definition are taken for names.

use syntax::{
    cursor,
    lexer::{Kind, Lexer},
};

use super::definitions::Statement;

const TAKE_A_NAME: [&str; 13] = [
    "nextval",
    "currval",
    "setval",
    "pg_get_serial_sequence",
    "pg_get_viewdef",
    "pg_relation_size",
    "pg_total_relation_size",
    "pg_table_size",
    "pg_indexes_size",
    "pg_partition_tree",
    "pg_partition_root",
    "pg_partition_ancestors",
    "pg_sequence_last_value",
];
const TYPES_OF_NAMES: [&str; 4] = ["regclass", "regtype", "regproc", "regprocedure"];
/// The bare name of a schema is never moved.
const TAKE_A_SCHEMA: [&str; 3] = ["regnamespace", "to_regnamespace", "has_schema_privilege"];

pub fn lex(text: &str) -> Option<Statement<'_>> {
    Lexer::new(text).all().ok().filter(|tokens| !tokens.is_empty()).map(|tokens| Statement { text, tokens })
}

pub fn string(code: &Statement, at: usize) -> Option<String> {
    cursor::string(code.text, code.tokens.get(at)?).map(Into::into)
}

fn tests_a_privilege(function: &str) -> bool {
    function.starts_with("has_") && function.ends_with("_privilege")
}

/// As its first argument.
pub fn takes_a_name(function: &str) -> bool {
    TAKE_A_NAME.contains(&function)
        || function.strip_prefix("to_").is_some_and(|ty| TYPES_OF_NAMES.contains(&ty))
        || tests_a_privilege(function)
}

/// Whether the string here can only be a name.
pub fn stands_for_name(code: &Statement, at: usize) -> bool {
    let is_type = |at| code.name(at).is_some_and(|name| TYPES_OF_NAMES.contains(&&*name));
    let caller = (0..at).rfind(|&at| code.kind(at) != Some(Kind::Open));
    caller.and_then(|at| code.name(at)).is_some_and(|name| takes_a_name(&name))
        || code.kind(at + 1) == Some(Kind::Cast) && is_type(at + 2)
        || code.has_at(at.wrapping_sub(2), "cast") && is_type(at + 2)
        || is_type(at.wrapping_sub(1))
}

/// Whether any of a body's other strings may come to be one. `callee_does` says the same of a function that it calls.
pub fn looks_names_up(body: &Statement, callee_does: impl Fn(&str) -> bool) -> bool {
    let is_string = |at| string(body, at).is_some();
    let is_whole_argument =
        |at| is_string(at) && matches!(body.kind(at + 1), Some(Kind::Close | Kind::Comma | Kind::Cast));
    (0..body.tokens.len()).any(|at| match body.name(at).as_deref() {
        None => false,
        Some(name) if name == "execute" || TAKE_A_SCHEMA.contains(&name) || tests_a_privilege(name) => true,
        Some(name) if TYPES_OF_NAMES.contains(&name) => !is_string(at.wrapping_sub(2)) && !is_string(at + 1),
        Some(name) if takes_a_name(name) => !is_whole_argument(at + 2),
        Some(name) => body.kind(at + 1) == Some(Kind::Open) && callee_does(name),
    })
}
