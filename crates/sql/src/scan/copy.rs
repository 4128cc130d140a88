//! COPY from and to the client. The session reads and writes the rows, so it needs the options;
//! the owner only sees fields to insert, or a query.

use values::{Result, SqlError, fail};

use super::{
    Query,
    cursor::Cursor,
    keyword::Keyword,
    lexer::{Kind, Token},
};
use crate::Effect;

/// It is written for every NULL of a result, after the result has been counted.
const MAX_NULL_BYTES: usize = 64;

#[derive(Clone, Debug)]
pub struct Copy {
    pub direction: Direction,
    /// `COPY t (a, b) FROM STDIN` on the way in. On the way out, `COPY t TO STDOUT` or a query.
    pub query: Query,
    pub options: CopyOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    In,
    Out,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub null: String,
    pub header: bool,
    pub quote: u8,
    pub escape: u8,
}

pub fn parse(mut cursor: Cursor, mut scan: impl FnMut(&[Token]) -> Result<Query>) -> Result<Copy> {
    let tokens = cursor.rest;
    let mut depth = 0_isize;
    let target_end = tokens.iter().position(|token| {
        depth += isize::from(token.kind == Kind::Open) - isize::from(token.kind == Kind::Close);
        depth == 0
            && (token.kind == Kind::Word(Keyword::From) || token.text(cursor.text).eq_ignore_ascii_case("to"))
    });
    let (target, rest) = tokens.split_at(target_end.unwrap_or(tokens.len()));
    cursor.rest = rest;
    if target.len() < 2 || rest.is_empty() {
        return Err(cursor.unexpected());
    }
    let direction = if cursor.eat("from stdin") {
        Direction::In
    } else if cursor.eat("to stdout") {
        Direction::Out
    } else {
        return Err(SqlError::unsupported(
            "COPY with a file or program on the server",
            "Use FROM STDIN or TO STDOUT, as psql's \\copy does.",
        ));
    };
    let query = match (&target[1..], direction) {
        ([open, inner @ .., _], Direction::Out) if open.kind == Kind::Open && !inner.is_empty() => {
            let writes =
                matches!(inner[0].kind, Kind::Word(Keyword::Insert | Keyword::Update | Keyword::Delete));
            if writes && !inner.iter().any(|token| token.text(cursor.text).eq_ignore_ascii_case("returning"))
            {
                return Err(SqlError::unsupported("COPY of a statement without rows", "Add RETURNING."));
            }
            scan(inner)?
        }
        (_, Direction::In) => {
            let table = scan(target)?;
            Query {
                template: format!("{} FROM STDIN", table.template).into(),
                may_change_schema: false,
                ..table
            }
        }
        (_, Direction::Out) => {
            let table = scan(target)?;
            let template = format!("{} TO STDOUT", table.template).into();
            Query { template, effect: Effect::Read, may_change_schema: false, ..table }
        }
    };
    if query.parameters > 0 || query.may_change_schema {
        fail!(SYNTAX_ERROR, "COPY takes a table, or a query without parameters");
    }
    Ok(Copy { direction, query, options: options(&mut cursor)? })
}

/// Both spellings: `WITH (FORMAT csv, HEADER)` and the older `WITH CSV HEADER`.
fn options(cursor: &mut Cursor) -> Result<CopyOptions> {
    cursor.eat("with");
    let parenthesised = cursor.eat_kind(Kind::Open);
    let (mut format, mut header) = (CopyFormat::Text, false);
    let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
    while !(cursor.rest.is_empty() || parenthesised && cursor.eat_kind(Kind::Close)) {
        let mut option = cursor.name()?;
        if option == "format" {
            option = cursor.value()?;
        }
        cursor.eat("as");
        match option.as_str() {
            "text" => format = CopyFormat::Text,
            "csv" => format = CopyFormat::Csv,
            "binary" => format = CopyFormat::Binary,
            "delimiter" => delimiter = Some(one_byte(cursor, &option)?),
            "quote" => quote = Some(one_byte(cursor, &option)?),
            "escape" => escape = Some(one_byte(cursor, &option)?),
            "null" => null = Some(cursor.string()?),
            "header" => header = switch(cursor),
            "freeze" => drop(switch(cursor)),
            "encoding" if cursor.eat_any(&["'utf8'", "'utf-8'"]) => {}
            _ => {
                return Err(SqlError::unsupported(
                    format_args!("the COPY option \"{option}\""),
                    "COPY takes FORMAT, DELIMITER, NULL, HEADER, QUOTE, ESCAPE and FREEZE.",
                ));
            }
        }
        cursor.eat_kind(Kind::Comma);
    }
    cursor.finish()?;
    let is_csv = format == CopyFormat::Csv;
    let quote = quote.unwrap_or(b'"');
    let delimiter = delimiter.unwrap_or(if is_csv { b',' } else { b'\t' });
    let clashes = if is_csv {
        delimiter == quote
    } else {
        delimiter.is_ascii_alphanumeric() || b"\\.".contains(&delimiter)
    };
    if clashes {
        fail!(INVALID_PARAMETER, "COPY delimiter cannot be \"{}\"", delimiter as char);
    }
    let null = null.unwrap_or_else(|| if is_csv { "" } else { "\\N" }.into());
    if null.len() > MAX_NULL_BYTES {
        fail!(LIMIT_EXCEEDED, "the COPY null representation may have at most {MAX_NULL_BYTES} bytes");
    }
    Ok(CopyOptions { format, delimiter, null, header, quote, escape: escape.unwrap_or(quote) })
}

fn switch(cursor: &mut Cursor) -> bool {
    cursor.eat_any(&["true", "on", "1"]) || !cursor.eat_any(&["false", "off", "0"])
}

fn one_byte(cursor: &mut Cursor, option: &str) -> Result<u8> {
    match cursor.string()?.as_bytes() {
        &[byte] if byte != b'\n' && byte != b'\r' => Ok(byte),
        _ => fail!(NOT_SUPPORTED, "COPY {option} must be a single one-byte character"),
    }
}
