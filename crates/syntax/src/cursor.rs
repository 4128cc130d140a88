//! Reading tokens one by one, for the small grammars that the session answers itself, and what
//! names and strings mean once their quotes are gone.

use std::{borrow::Cow, iter::Peekable, str::Chars};

use values::{MAX_NAME_BYTES, Result, SqlError, SqlState};

use crate::lexer::{Kind, Token};

pub fn name<'a>(text: &'a str, token: &Token) -> Cow<'a, str> {
    let written = token.text(text);
    let name = match token.kind {
        Kind::QuotedName => undouble(&written[1..written.len() - 1], "\"\""),
        _ if written.bytes().any(|byte| byte.is_ascii_uppercase()) => written.to_ascii_lowercase().into(),
        _ => written.into(),
    };
    match name.len() {
        ..=MAX_NAME_BYTES => name,
        _ => name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned().into(),
    }
}

/// A string's value. `None` for other tokens, and for escapes that only the parser resolves.
pub fn string<'a>(text: &'a str, token: &Token) -> Option<Cow<'a, str>> {
    let written = token.text(text);
    match token.kind {
        Kind::String => Some(undouble(&written[1..written.len() - 1], "''")),
        Kind::EscapedString => unescape(&written[2..written.len() - 1]).map(Cow::Owned),
        Kind::DollarString => {
            let tag = written[1..].find('$')? + 2;
            Some(written[tag..written.len() - tag].into())
        }
        _ => None,
    }
}

fn undouble<'a>(inner: &'a str, pair: &str) -> Cow<'a, str> {
    if inner.as_bytes().contains(&pair.as_bytes()[0]) {
        inner.replace(pair, &pair[1..]).into()
    } else {
        inner.into()
    }
}

fn unescape(inner: &str) -> Option<String> {
    let mut value = String::with_capacity(inner.len());
    let mut characters = inner.chars().peekable();
    while let Some(character) = characters.next() {
        value.push(match character {
            '\'' => characters.next()?,
            '\\' if characters.peek()?.is_digit(8) => ascii_code(&mut characters, 8, 3)?,
            '\\' => match characters.next()? {
                'b' => '\x08',
                'f' => '\x0c',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'x' => ascii_code(&mut characters, 16, 2)?,
                'u' if characters.clone().take(4).filter(char::is_ascii_hexdigit).count() == 4 => {
                    ascii_code(&mut characters, 16, 4)?
                }
                same if !same.is_alphanumeric() => same,
                _ => return None,
            },
            plain => plain,
        });
    }
    Some(value)
}

/// The character that up to `most` digits stand for. A code beyond ASCII may be one byte of several.
fn ascii_code(characters: &mut Peekable<Chars>, radix: u32, most: usize) -> Option<char> {
    let digits = std::iter::from_fn(|| characters.next_if(|it| it.is_digit(radix))?.to_digit(radix));
    let code = digits.take(most).fold(0, |code, digit| code * radix + digit);
    char::from_u32(code).filter(|it| ('\x01'..='\x7f').contains(it))
}

/// The names in a value such as `"$user", public` or `audit.events`. `None` if it is no such list.
///
/// A value is not SQL. As in PostgreSQL, only a separator or a space ends a name, so `shop--eu` is one.
pub fn split_names(text: &str, separator: char) -> Option<Vec<String>> {
    let is_space = |letter: char| letter.is_ascii_whitespace();
    let (mut names, mut rest) = (Vec::new(), text.trim_matches(is_space));
    while !(rest.is_empty() && names.is_empty()) {
        let mut name = String::new();
        if !rest.starts_with('"') {
            let word;
            (word, rest) =
                rest.split_at(rest.find(|it| it == separator || is_space(it)).unwrap_or(rest.len()));
            name = Some(word).filter(|word| !word.is_empty())?.to_ascii_lowercase();
        }
        while let Some(quoted) = rest.strip_prefix('"') {
            let piece;
            (piece, rest) = quoted.split_once('"')?;
            name.extend([piece, if rest.starts_with('"') { "\"" } else { "" }]);
        }
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        names.push(name);
        if rest.is_empty() {
            break;
        }
        rest = rest.trim_start_matches(is_space).strip_prefix(separator)?.trim_start_matches(is_space);
    }
    Some(names)
}

#[derive(Clone, Copy)]
pub struct Cursor<'a> {
    pub text: &'a str,
    pub rest: &'a [Token],
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a str, tokens: &'a [Token]) -> Self {
        Self { text, rest: tokens }
    }

    /// Takes the next token if `read` makes something of it.
    pub fn take<T>(&mut self, read: impl FnOnce(&'a str, &Token) -> Option<T>) -> Option<T> {
        let (token, rest) = self.rest.split_first()?;
        read(self.text, token).inspect(|_| self.rest = rest)
    }

    pub fn eat_kind(&mut self, kind: Kind) -> bool {
        self.take(|_, token| (token.kind == kind).then_some(())).is_some()
    }

    /// Takes all of these words and operators, separated by spaces, or nothing.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let (mut phrase, mut rest) = (phrase.as_bytes(), self.rest);
        while let [token, following @ ..] = rest {
            let written = &self.text.as_bytes()[token.start..token.end];
            match phrase.split_at_checked(written.len()) {
                Some((word, [])) if word.eq_ignore_ascii_case(written) => {
                    self.rest = following;
                    return true;
                }
                Some((word, [b' ', more @ ..])) if word.eq_ignore_ascii_case(written) => {
                    (phrase, rest) = (more, following);
                }
                _ => break,
            }
        }
        false
    }

    pub fn eat_any(&mut self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.eat(phrase))
    }

    pub fn expect(&mut self, phrases: &[&str]) -> Result<()> {
        if self.eat_any(phrases) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn eat_name(&mut self) -> Option<Cow<'a, str>> {
        self.take(|text, token| token.is_name().then(|| name(text, token)))
    }

    pub fn name(&mut self) -> Result<String> {
        self.eat_name().map(Cow::into_owned).ok_or_else(|| self.unexpected())
    }

    pub fn string(&mut self) -> Result<String> {
        self.take(string).map(Cow::into_owned).ok_or_else(|| self.unexpected())
    }

    /// A name, a string or a number, as settings and options take them.
    pub fn value(&mut self) -> Result<String> {
        let sign = if self.eat("-") { "-" } else { "" };
        self.eat("+");
        match self.take(|text, token| (token.kind == Kind::Number).then(|| token.text(text))) {
            Some(number) => Ok(format!("{sign}{number}")),
            None => self.eat_name().map_or_else(|| self.string(), |name| Ok(name.into_owned())),
        }
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_kind(Kind::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn finish(&self) -> Result<()> {
        if self.rest.is_empty() { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn unexpected(&self) -> SqlError {
        let message = match self.rest.first() {
            Some(token) => format!("syntax error at or near \"{:.100}\"", token.text(self.text)),
            None => "syntax error at end of input".into(),
        };
        SqlError::new(SqlState::SYNTAX_ERROR, message)
    }
}
