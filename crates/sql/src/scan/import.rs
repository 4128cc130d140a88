//! The session's statements about the fleet: IMPORT FOREIGN SCHEMA, EXECUTE ON DATABASES, and what a dump says of the server.

use values::{Result, SqlError, SqlState, fail};

use super::{cursor::Cursor, lexer::Kind};
use crate::across::{Header, fleet::SERVER};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Import {
    /// The database whose tables are the pattern.
    pub like: String,
    pub schema: String,
    into: String,
    /// With whether they are the only ones, or the exceptions.
    listed: (Vec<String>, bool),
    options: Vec<(String, String)>,
}

fn bracketed<T>(cursor: &mut Cursor, item: impl FnMut(&mut Cursor) -> Result<T>) -> Result<Vec<T>> {
    let list = cursor.eat_kind(Kind::Open).then(|| cursor.list(item)).transpose()?;
    list.filter(|_| cursor.eat_kind(Kind::Close)).ok_or_else(|| cursor.unexpected())
}

impl Import {
    pub(super) fn parse(cursor: &mut Cursor) -> Result<Self> {
        let (schema, is_limited) = (cursor.name()?, cursor.eat("limit to"));
        let listed =
            if is_limited || cursor.eat("except") { bracketed(cursor, |it| it.name())? } else { Vec::new() };
        cursor.expect(&["from server"])?;
        let server = cursor.name()?;
        cursor.expect(&["into"])?;
        let into = cursor.name()?;
        let mut options = match cursor.eat("options") {
            true => bracketed(cursor, |it| Ok((it.name()?, it.string()?)))?,
            false => Vec::new(),
        };
        if server != SERVER {
            fail!(UNDEFINED_OBJECT, "server \"{server}\" does not exist");
        }
        let Some(like) = options.iter().position(|it| it.0 == "like") else {
            let message = "IMPORT FOREIGN SCHEMA needs the option \"like\"";
            return Err(SqlError::new(SqlState::INVALID_PARAMETER, message)
                .with_hint("Name a database that has the tables."));
        };
        let like = options.remove(like).1;
        options.push(("schema_name".into(), schema.clone()));
        Ok(Self { like, schema, into, listed: (listed, is_limited), options })
    }

    /// `None` for a table that is left out.
    pub fn definition(&self, table: &Header) -> Option<String> {
        let option = |(name, value): &(String, String)| {
            format!("{} '{}'", values::quote_identifier(name), value.replace('\'', "''"))
        };
        let options = Vec::from_iter(self.options.iter().map(option)).join(", ");
        (self.listed.0.contains(&table.name) == self.listed.1).then(|| table.definition(&self.into, &options))
    }
}

/// What follows EXECUTE, if that is a query and the patterns of the databases that are to run it.
pub(super) fn on_databases(cursor: &mut Cursor) -> Result<Option<(String, Vec<String>)>> {
    let mut ahead = *cursor;
    let Some(query) = ahead.string().ok().filter(|_| ahead.eat("on databases")) else { return Ok(None) };
    *cursor = ahead;
    Ok(Some((query, cursor.list(|it| it.string())?)))
}

/// The server is always there. Takes a statement that says so, and returns its tag.
pub(super) fn changes_nothing(cursor: &mut Cursor) -> Option<&'static str> {
    let statements = [
        ("create foreign data wrapper fleet", "CREATE FOREIGN DATA WRAPPER"),
        ("create server fleet foreign data wrapper fleet", "CREATE SERVER"),
        ("alter foreign data wrapper fleet owner to postgres", "ALTER FOREIGN DATA WRAPPER"),
        ("alter server fleet owner to postgres", "ALTER SERVER"),
        ("drop foreign data wrapper fleet", "DROP FOREIGN DATA WRAPPER"),
        ("drop foreign data wrapper if exists fleet", "DROP FOREIGN DATA WRAPPER"),
        ("drop server fleet", "DROP SERVER"),
        ("drop server if exists fleet", "DROP SERVER"),
    ];
    statements.into_iter().find(|(words, _)| cursor.eat(words)).map(|(_, tag)| tag)
}
