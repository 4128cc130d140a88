//! PREPARE and EXECUTE, whose arguments may only be constants.

use std::collections::BTreeMap;

use values::{Result, SqlError, SqlState, Type, fail};

use super::{Control, cursor::Cursor, lexer::Kind};
use crate::{
    statement::{DECLARED, MAX_PARAMETERS},
    syntax,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Constant {
    Null,
    String(String),
    Number(String),
    Boolean(bool),
}

impl Constant {
    /// Its text for a parameter of this type, if reading that text gives what PostgreSQL's cast would.
    pub fn text_for(&self, oid: u32) -> Result<Option<&str>> {
        let is_one_of = |types: &[Type]| types.iter().any(|ty| ty.oid() == oid);
        Ok(Some(match self {
            Self::Null => return Ok(None),
            Self::String(text) => text,
            Self::Boolean(true) if is_one_of(&[Type::Bool]) => "true",
            Self::Boolean(false) if is_one_of(&[Type::Bool]) => "false",
            Self::Number(digits) if is_one_of(&[Type::Numeric, Type::Float4, Type::Float8]) => digits,
            Self::Number(digits)
                if is_one_of(&[Type::Int2, Type::Int4, Type::Int8]) && !digits.contains(['.', 'e', 'E']) =>
            {
                digits
            }
            _ => return Err(not_plain()),
        }))
    }
}

fn not_plain() -> SqlError {
    SqlError::unsupported(
        "an argument of EXECUTE that needs working out or casting",
        "Write it as a quoted string.",
    )
}

/// What follows PREPARE.
pub fn prepare(cursor: &mut Cursor) -> Result<Control> {
    let name = cursor.name()?;
    if name == "transaction" && cursor.string().is_ok() {
        return Ok(Control::PrepareTransaction);
    }
    let (text, header) = (cursor.text, cursor.rest);
    while !cursor.eat("as") {
        cursor.take(|_, _| Some(())).ok_or_else(|| cursor.unexpected())?;
    }
    let types = match &header[..header.len() - cursor.rest.len() - 1] {
        [] => Vec::new(),
        [open, .., close] if open.kind == Kind::Open && close.kind == Kind::Close => {
            let list = &text[open.end..close.start];
            syntax::parse(list, |parser| parser.parse_comma_separated(|parser| parser.parse_data_type()))?
        }
        _ => return Err(Cursor::new(text, header).unexpected()),
    };
    if types.len() > MAX_PARAMETERS {
        fail!(LIMIT_EXCEEDED, "a statement may have at most {MAX_PARAMETERS} parameters");
    }
    let body = cursor.rest;
    cursor.expect(&["select", "insert", "update", "delete", "merge", "with", "values", "table", "("])?;
    cursor.rest = &[];
    // Only a database knows its own types, so each goes with its parameter into the statement.
    let (mut oids, mut own) = (Vec::new(), BTreeMap::new());
    for (number, written) in (1..).zip(&types) {
        oids.push(match syntax::data_type(written) {
            Err(error)
                if error.state == SqlState::UNDEFINED_OBJECT || syntax::own_type(written).is_some() =>
            {
                own.insert(number, (written.to_string(), false));
                0
            }
            known => known?.0.oid(),
        });
    }
    let (mut statement, mut copied) = (String::new(), body[0].start);
    for token in body.iter().filter(|token| token.kind == Kind::Parameter) {
        let Some((ty, is_used)) = token.text(text)[1..].parse().ok().and_then(|it: usize| own.get_mut(&it))
        else {
            continue;
        };
        account::afford(ty.len())?;
        // A subscript can follow a call only in brackets.
        let (open, close) =
            if text[token.end..].trim_start().starts_with('[') { ("(", ")") } else { ("", "") };
        let (before, parameter) = (&text[copied..token.start], token.text(text));
        statement += &format!("{before} {open}{DECLARED}({parameter}, NULL::{ty}){close}");
        (copied, *is_used) = (token.end, true);
    }
    if own.values().any(|(_, is_used)| !is_used) {
        return Err(SqlError::unsupported("an unused parameter of a database's own type", "Leave it out."));
    }
    statement += &text[copied..body[body.len() - 1].end];
    Ok(Control::Prepare { name, types: oids, text: statement })
}

/// What follows EXECUTE.
pub fn execute(cursor: &mut Cursor, explaining: Option<super::Explaining>) -> Result<Control> {
    let (name, mut arguments) = (cursor.name()?, Vec::new());
    if cursor.eat_kind(Kind::Open) {
        arguments = cursor.list(|cursor| constant(cursor).ok_or_else(not_plain))?;
        if !cursor.eat_kind(Kind::Close) {
            return Err(not_plain());
        }
    }
    Ok(Control::Execute { name, arguments, explaining })
}

fn constant(cursor: &mut Cursor) -> Option<Constant> {
    let words =
        [("null", Constant::Null), ("true", Constant::Boolean(true)), ("false", Constant::Boolean(false))];
    if let Some((_, constant)) = words.into_iter().find(|(word, _)| cursor.eat(word)) {
        return Some(constant);
    }
    if let Ok(text) = cursor.string() {
        return Some(Constant::String(text));
    }
    let negative = cursor.eat("-");
    let digits = cursor.take(|text, token| (token.kind == Kind::Number).then(|| token.text(text)))?;
    // A float would keep the sign of a zero, which a number in SQL does not have.
    let is_zero = digits.split(['e', 'E']).next()?.bytes().all(|byte| matches!(byte, b'0' | b'.'));
    Some(Constant::Number(format!("{}{digits}", if negative && !is_zero { "-" } else { "" })))
}
