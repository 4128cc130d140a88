//! PostgreSQL's lexical rules, with `standard_conforming_strings` on.
//!
//! Tokens begin and end at ASCII bytes or at the ends of the text, so slicing by them is safe.

use values::{Result, fail};

use crate::keyword::Keyword;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Word(Keyword),
    QuotedName,
    Number,
    /// `'...'`
    String,
    /// `E'...'`
    EscapedString,
    /// `$tag$...$tag$`
    DollarString,
    Parameter,
    Open,
    Close,
    OpenBracket,
    CloseBracket,
    Comma,
    Dot,
    /// `::`
    Cast,
    Operator,
    Other,
}

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub kind: Kind,
    pub after_comment: bool,
    pub start: usize,
    pub end: usize,
}

impl Token {
    pub fn text<'a>(&self, text: &'a str) -> &'a str {
        &text[self.start..self.end]
    }

    pub fn is_name(&self) -> bool {
        matches!(self.kind, Kind::Word(_) | Kind::QuotedName)
    }
}

/// Bounds the memory that one statement takes here, at 24 bytes a token.
const MAX_TOKENS: usize = 4_000_000;
const TOKENS_PER_PAYMENT: usize = 1024;

pub struct Lexer<'a> {
    bytes: &'a [u8],
    at: usize,
}

fn starts_word(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || byte >= 0x80
}

pub fn continues_word(byte: u8) -> bool {
    starts_word(byte) || byte.is_ascii_digit() || byte == b'$'
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { bytes: text.as_bytes(), at: 0 }
    }

    /// Replaces `tokens` with those of the next statement that has any. False at the end.
    pub fn next_statement(&mut self, tokens: &mut Vec<Token>) -> Result<bool> {
        self.read(tokens, true)
    }

    /// All the tokens, semicolons too.
    pub fn all(mut self) -> Result<Vec<Token>> {
        let mut tokens = Vec::new();
        self.read(&mut tokens, false).map(|_| tokens)
    }

    fn read(&mut self, tokens: &mut Vec<Token>, splits: bool) -> Result<bool> {
        tokens.clear();
        let mut after_comment = false;
        while let Some(&byte) = self.bytes.get(self.at) {
            let start = self.at;
            self.at += 1;
            match (byte, self.peek(0)) {
                (b' ' | b'\t' | b'\n' | b'\r' | 0x0c, _) => {}
                (b';', _) if splits && tokens.is_empty() => {}
                (b';', _) if splits => break,
                (b'-', b'-') => {
                    self.skip_while(|byte| byte != b'\n' && byte != b'\r');
                    after_comment = true;
                }
                (b'/', b'*') => {
                    self.block_comment()?;
                    after_comment = true;
                }
                _ if tokens.len() == MAX_TOKENS => {
                    fail!(LIMIT_EXCEEDED, "statement is longer than {MAX_TOKENS} tokens")
                }
                _ => {
                    if tokens.len() % TOKENS_PER_PAYMENT == TOKENS_PER_PAYMENT - 1 {
                        account::spend(TOKENS_PER_PAYMENT)?;
                    }
                    let kind = self.token(byte, start)?;
                    tokens.push(Token { kind, after_comment, start, end: self.at });
                    after_comment = false;
                }
            }
        }
        Ok(!tokens.is_empty())
    }

    fn token(&mut self, first: u8, start: usize) -> Result<Kind> {
        Ok(match (first, self.peek(0)) {
            (b'e' | b'E', b'\'') => {
                self.at += 1;
                self.quoted(b'\'', true)?;
                Kind::EscapedString
            }
            _ if starts_word(first) => {
                self.skip_while(continues_word);
                Kind::Word(Keyword::of(&self.bytes[start..self.at]))
            }
            (b'0'..=b'9', _) | (b'.', b'0'..=b'9') => self.number(first)?,
            (b'\'', _) => self.quoted(first, false).map(|()| Kind::String)?,
            (b'"', _) => {
                self.quoted(first, false)?;
                if self.at == start + 2 {
                    fail!(SYNTAX_ERROR, "zero-length delimited identifier");
                }
                Kind::QuotedName
            }
            (b'$', b'0'..=b'9') => {
                self.skip_while(|byte| byte.is_ascii_digit());
                self.no_trailing_junk("parameter").map(|()| Kind::Parameter)?
            }
            (b'$', _) => self.dollar_quoted(start)?,
            (b'(', _) => Kind::Open,
            (b')', _) => Kind::Close,
            (b'[', _) => Kind::OpenBracket,
            (b']', _) => Kind::CloseBracket,
            (b',', _) => Kind::Comma,
            (b'.', b'.') => {
                self.at += 1;
                Kind::Other
            }
            (b'.', _) => Kind::Dot,
            (b':', b':') => {
                self.at += 1;
                Kind::Cast
            }
            // The `&` of `U&'...'`. No literal is lifted after it.
            (b'&', b'\'') => Kind::Other,
            _ if b"+-*/<>=~!@#%^&|?".contains(&first) => Kind::Operator,
            _ => Kind::Other,
        })
    }

    /// Zero past the end.
    fn peek(&self, ahead: usize) -> u8 {
        self.bytes.get(self.at + ahead).copied().unwrap_or(0)
    }

    fn skip_while(&mut self, keep: impl Fn(u8) -> bool) {
        let rest = &self.bytes[self.at..];
        self.at += rest.iter().position(|&byte| !keep(byte)).unwrap_or(rest.len());
    }

    fn number(&mut self, first: u8) -> Result<Kind> {
        self.skip_while(|byte| byte.is_ascii_digit());
        if first != b'.' && self.peek(0) == b'.' && self.peek(1) != b'.' {
            self.at += 1;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        let sign = usize::from(matches!(self.peek(1), b'+' | b'-'));
        if matches!(self.peek(0), b'e' | b'E') && self.peek(1 + sign).is_ascii_digit() {
            self.at += 1 + sign;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        self.no_trailing_junk("numeric literal").map(|()| Kind::Number)
    }

    fn no_trailing_junk(&self, after: &str) -> Result<()> {
        if starts_word(self.peek(0)) {
            fail!(SYNTAX_ERROR, "trailing junk after {after}");
        }
        Ok(())
    }

    fn quoted(&mut self, quote: u8, backslash_escapes: bool) -> Result<()> {
        loop {
            self.skip_while(|byte| byte != quote && !(backslash_escapes && byte == b'\\'));
            match self.bytes[self.at..] {
                [b'\\', _, ..] => self.at += 2,
                [_, second, ..] if second == quote => self.at += 2,
                [first, ..] if first == quote => {
                    self.at += 1;
                    return Ok(());
                }
                _ if quote == b'"' => fail!(SYNTAX_ERROR, "unterminated quoted identifier"),
                _ => fail!(SYNTAX_ERROR, "unterminated quoted string"),
            }
        }
    }

    fn dollar_quoted(&mut self, start: usize) -> Result<Kind> {
        self.skip_while(|byte| byte != b'$' && continues_word(byte));
        if self.peek(0) != b'$' {
            return Ok(Kind::Other);
        }
        self.at += 1;
        let tag = &self.bytes[start..self.at];
        let Some(length) = memchr::memmem::find(&self.bytes[self.at..], tag) else {
            fail!(SYNTAX_ERROR, "unterminated dollar-quoted string")
        };
        self.at += length + tag.len();
        Ok(Kind::DollarString)
    }

    fn block_comment(&mut self) -> Result<()> {
        self.at += 1;
        let mut depth = 1;
        while depth > 0 {
            match self.bytes[self.at..] {
                [b'/', b'*', ..] => (depth, self.at) = (depth + 1, self.at + 2),
                [b'*', b'/', ..] => (depth, self.at) = (depth - 1, self.at + 2),
                [_, ..] => self.at += 1,
                [] => fail!(SYNTAX_ERROR, "unterminated /* comment"),
            }
        }
        Ok(())
    }
}
