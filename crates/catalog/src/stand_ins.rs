//! The schemas that hold *stand-ins*: the tables through which a foreign key refers to another database.

/// A stand-in has its table's name, in a schema that goes on with a token and the database.
pub const STAND_INS: &str = "referenced_";
pub const TOKEN_DIGITS: usize = 16;

/// The token and the database in the name of such a schema.
pub fn origin(schema: &str) -> Option<(&str, &str)> {
    let (token, database) = schema.strip_prefix(STAND_INS)?.split_once('_')?;
    let is_token = token.len() == TOKEN_DIGITS && token.bytes().all(|it| it.is_ascii_hexdigit());
    (is_token && !database.is_empty() && !database.starts_with("pg_")).then_some((token, database))
}
