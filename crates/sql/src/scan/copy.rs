//! COPY from and to the client. The session reads and writes the rows, so it needs the options;
//! the owner only sees fields to insert, or a query.

use values::{Result, SqlError, fail};

use super::{
    Query,
    cursor::Cursor,
    encoding::Encoding,
    keyword::Keyword,
    lexer::{Kind, Token},
};
use crate::{Column, Effect};

/// It is written for every NULL of a result, after the result has been counted.
const MAX_NULL_BYTES: usize = 64;

#[derive(Clone, Debug)]
pub struct Copy {
    pub direction: Direction,
    /// `COPY t (a, b) FROM STDIN` on the way in. On the way out, `COPY t TO STDOUT` or a query.
    pub query: Query,
    pub options: CopyOptions,
    pub freezes: bool,
}

impl Copy {
    /// The table that is being filled, as far as its words tell.
    pub fn table(&self) -> Option<&str> {
        let table = self.query.template["copy".len()..].trim_start().split(['(', ' ', '\t', '\n']).next();
        table?.rsplit(is_gap).find(|word| !word.is_empty())
    }

    /// Whether a definition has that word.
    pub fn is_named_by(&self, definition: &str) -> bool {
        self.table()
            .is_some_and(|table| definition.split(is_gap).any(|word| word.eq_ignore_ascii_case(table)))
    }

    /// Fails unless the options of a COPY FROM name only these columns.
    pub fn check_columns(&self, columns: &[Column]) -> Result<()> {
        let checked = check_named(&self.options.force_null, columns)
            .and(check_named(&self.options.force_not_null, columns));
        let lists_columns = self.query.template.ends_with(") FROM STDIN");
        checked.map_err(|error| SqlError {
            state: if lists_columns { values::SqlState::INVALID_COLUMN_REFERENCE } else { error.state },
            ..error
        })
    }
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
    /// HEADER MATCH.
    pub checks_header: bool,
    /// Unless it is UTF-8.
    pub encoding: Option<Encoding>,
    /// An empty list stands for all columns.
    pub force_quote: Option<Vec<String>>,
    pub force_null: Vec<String>,
    pub force_not_null: Vec<String>,
}

impl CopyOptions {
    /// `None` if any result can be written.
    pub fn export(&self) -> Option<Export> {
        let export = Export {
            encoding: self.encoding.as_ref().map(|it| it.name.into()),
            quoted: self.force_quote.clone().unwrap_or_default(),
            has_header: self.header,
        };
        (export.encoding.is_some() || !export.quoted.is_empty()).then_some(export)
    }
}

/// What a COPY TO asks of its result. The owner checks that, since by the time the session writes rows they have committed.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Export {
    encoding: Option<String>,
    pub(crate) quoted: Vec<String>,
    has_header: bool,
}

impl Export {
    pub(crate) fn check(&self, answer: &crate::Answer) -> Result<()> {
        let columns = answer.columns.as_deref().unwrap_or_default();
        check_named(&self.quoted, columns)?;
        let Some(encoding) = self.encoding.as_deref().map(Encoding::named).transpose()?.flatten() else {
            return Ok(());
        };
        let names = columns.iter().filter(|_| self.has_header).map(|column| column.name.as_bytes());
        let fields = answer.rows().take(answer.count as usize).flat_map(|row| row.fields().flatten());
        for text in names.chain(fields).filter(|text| !text.is_ascii()) {
            account::spend(text.len())?;
            encoding.encode(text)?;
        }
        Ok(())
    }
}

fn check_named(names: &[String], columns: &[Column]) -> Result<()> {
    match names.iter().find(|name| !columns.iter().any(|column| *column.name == ***name)) {
        Some(name) => fail!(UNDEFINED_COLUMN, "column \"{name}\" is not among those of this COPY"),
        None => Ok(()),
    }
}

fn is_gap(letter: char) -> bool {
    !letter.is_alphanumeric() && letter != '_'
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
            let writes = matches!(
                inner[0].kind,
                Kind::Word(Keyword::Insert | Keyword::Update | Keyword::Delete | Keyword::Merge)
            );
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
    let given = options(&mut cursor)?;
    Ok(Copy { direction, query, freezes: given.freeze == Some(true), options: given.complete(direction)? })
}

/// The options that the client gave, before defaults are filled in.
#[derive(Default)]
struct Given {
    format: Option<CopyFormat>,
    delimiter: Option<u8>,
    null: Option<String>,
    header: Option<bool>,
    quote: Option<u8>,
    escape: Option<u8>,
    freeze: Option<bool>,
    checks_header: bool,
    encoding: Option<Option<Encoding>>,
    force_quote: Option<Vec<String>>,
    force_null: Option<Vec<String>>,
    force_not_null: Option<Vec<String>>,
}

/// Both spellings: `WITH (FORMAT csv, HEADER)` and the older `WITH CSV HEADER`.
fn options(cursor: &mut Cursor) -> Result<Given> {
    let mut given = Given::default();
    cursor.eat("with");
    if cursor.eat_kind(Kind::Open) {
        cursor.list(|cursor| given.read(cursor, true))?;
        cursor.expect(&[")"])?;
        cursor.finish()?;
    }
    while !cursor.rest.is_empty() {
        given.read(cursor, false)?;
    }
    Ok(given)
}

impl Given {
    fn read(&mut self, cursor: &mut Cursor, parenthesised: bool) -> Result<()> {
        let start = *cursor;
        let spaced = ["force quote", "force null", "force not null"]
            .into_iter()
            .find(|it| !parenthesised && cursor.eat(it));
        let option = spaced.map_or_else(|| cursor.name(), |words| Ok(words.replace(' ', "_")))?;
        if !parenthesised {
            cursor.eat("as");
        }
        match option.as_str() {
            "format" if parenthesised => once(&mut self.format, format(&cursor.value()?)?),
            "csv" | "binary" if !parenthesised => once(&mut self.format, format(&option)?),
            "format" | "csv" | "binary" => Err(start.unexpected()),
            "delimiter" => once(&mut self.delimiter, one_byte(cursor, &option)?),
            "quote" => once(&mut self.quote, one_byte(cursor, &option)?),
            "escape" => once(&mut self.escape, one_byte(cursor, &option)?),
            "null" => once(&mut self.null, cursor.string()?),
            "header" if parenthesised && cursor.eat_any(&["match", "'match'"]) => {
                self.checks_header = true;
                once(&mut self.header, true)
            }
            "header" => once(&mut self.header, switch(cursor)),
            "force_quote" if cursor.eat("*") => once(&mut self.force_quote, Vec::new()),
            "force_quote" => once(&mut self.force_quote, columns(cursor, parenthesised)?),
            "force_null" => once(&mut self.force_null, columns(cursor, parenthesised)?),
            "force_not_null" => once(&mut self.force_not_null, columns(cursor, parenthesised)?),
            "where" => Err(SqlError::unsupported(
                "COPY with WHERE",
                "Copy into a temporary table, and insert the rows that you want from there.",
            )),
            "freeze" => once(&mut self.freeze, switch(cursor)),
            "encoding" => once(&mut self.encoding, Encoding::named(&cursor.value()?)?),
            _ => Err(SqlError::unsupported(
                format_args!("the COPY option \"{option}\""),
                "COPY takes FORMAT, DELIMITER, NULL, HEADER, QUOTE, ESCAPE, ENCODING, FORCE_QUOTE, FORCE_NULL, FORCE_NOT_NULL and FREEZE.",
            )),
        }
    }

    /// Refuses options that the format would ignore, or that would make the data ambiguous.
    fn complete(self, direction: Direction) -> Result<CopyOptions> {
        let (format, header) = (self.format.unwrap_or(CopyFormat::Text), self.header.unwrap_or(false));
        let (is_csv, is_binary) = (format == CopyFormat::Csv, format == CopyFormat::Binary);
        if is_binary && (self.delimiter.is_some() || self.null.is_some()) {
            fail!(SYNTAX_ERROR, "cannot specify DELIMITER or NULL in BINARY mode");
        }
        if is_binary && header {
            fail!(NOT_SUPPORTED, "cannot specify HEADER in BINARY mode");
        }
        if !is_csv && (self.quote.is_some() || self.escape.is_some()) {
            fail!(NOT_SUPPORTED, "COPY quote and escape are available only in CSV mode");
        }
        let (forces_in, forces_out) =
            (self.force_null.is_some() || self.force_not_null.is_some(), self.force_quote.is_some());
        if !is_csv && (forces_in || forces_out) {
            fail!(
                NOT_SUPPORTED,
                "COPY force quote, force null and force not null are available only in CSV mode"
            );
        } else if direction == Direction::In && forces_out {
            fail!(NOT_SUPPORTED, "COPY force quote only available using COPY TO");
        } else if direction == Direction::Out && (forces_in || self.checks_header) {
            fail!(
                NOT_SUPPORTED,
                "COPY force null, force not null and header match only available using COPY FROM"
            );
        }
        let quote = self.quote.unwrap_or(b'"');
        let delimiter = self.delimiter.unwrap_or(if is_csv { b',' } else { b'\t' });
        let clashes = if is_csv {
            delimiter == quote
        } else {
            delimiter.is_ascii_alphanumeric() || b"\\.".contains(&delimiter)
        };
        if clashes {
            fail!(INVALID_PARAMETER, "COPY delimiter cannot be \"{}\"", delimiter as char);
        }
        let null = self.null.unwrap_or_else(|| if is_csv { "" } else { "\\N" }.into());
        if null.len() > MAX_NULL_BYTES {
            fail!(LIMIT_EXCEEDED, "the COPY null representation may have at most {MAX_NULL_BYTES} bytes");
        }
        if null.contains(['\n', '\r']) {
            fail!(INVALID_PARAMETER, "COPY null representation cannot use newline or carriage return");
        }
        if null.bytes().any(|byte| byte == delimiter || is_csv && byte == quote) {
            fail!(NOT_SUPPORTED, "COPY delimiter and quote must not appear in the NULL specification");
        }
        Ok(CopyOptions {
            format,
            delimiter,
            null,
            header,
            quote,
            escape: self.escape.unwrap_or(quote),
            checks_header: self.checks_header,
            encoding: self.encoding.flatten().filter(|_| !is_binary),
            force_quote: self.force_quote,
            force_null: self.force_null.unwrap_or_default(),
            force_not_null: self.force_not_null.unwrap_or_default(),
        })
    }
}

fn once<T>(option: &mut Option<T>, value: T) -> Result<()> {
    if option.replace(value).is_some() {
        fail!(SYNTAX_ERROR, "conflicting or redundant options");
    }
    Ok(())
}

fn format(name: &str) -> Result<CopyFormat> {
    match name {
        "text" => Ok(CopyFormat::Text),
        "csv" => Ok(CopyFormat::Csv),
        "binary" => Ok(CopyFormat::Binary),
        _ => fail!(INVALID_PARAMETER, "COPY format \"{name:.100}\" not recognized"),
    }
}

fn columns(cursor: &mut Cursor, parenthesised: bool) -> Result<Vec<String>> {
    let bracket = |cursor: &mut Cursor, sign| if parenthesised { cursor.expect(&[sign]) } else { Ok(()) };
    bracket(cursor, "(")?;
    let names = cursor.list(Cursor::name)?;
    if names.len() > crate::catalog::MAX_COLUMNS {
        fail!(TOO_MANY_COLUMNS, "a COPY option names more columns than a table can have");
    }
    bracket(cursor, ")").map(|()| names)
}

fn switch(cursor: &mut Cursor) -> bool {
    cursor.eat_any(&["true", "on", "1", "'true'", "'on'"])
        || !cursor.eat_any(&["false", "off", "0", "'false'", "'off'"])
}

fn one_byte(cursor: &mut Cursor, option: &str) -> Result<u8> {
    match cursor.string()?.as_bytes() {
        b"\n" | b"\r" => fail!(INVALID_PARAMETER, "COPY {option} cannot be newline or carriage return"),
        &[byte] => Ok(byte),
        _ => fail!(NOT_SUPPORTED, "COPY {option} must be a single one-byte character"),
    }
}
