//! A template with only what matters to a grammar: its keywords, operators and brackets.

use crate::{
    keyword::is_type_word,
    lexer::{Kind, Lexer},
};

/// Words that became keywords after PostgreSQL 15, and so are plain names to us.
const LATER_KEYWORDS: &str = "\
    absent conditional empty error format indent json json_array json_arrayagg json_exists json_object \
    json_objectagg json_query json_scalar json_serialize json_table json_value keep keys merge_action nested \
    omit path plan quotes scalar source string system_user target unconditional";
/// No keyword is longer.
const MAX_KEYWORD_BYTES: usize = 32;
/// A bracket makes up to ten levels of the grammar's tree. Our parser refuses fewer brackets than this.
const MAX_BRACKETS: usize = 128;
/// The grammar's lexer takes quadratic time over a run of signs. No operator is longer than this.
const MAX_TOUCHING_SIGNS: usize = 63;

/// Its strings, numbers and names are all alike, and its tokens stand apart. The grammar's lexer panics on
/// some escapes, on `..`, on `U&'...'` and on stray characters, and an outline holds none of those.
pub struct Outline<'a> {
    pub text: String,
    /// Where each token starts in `text` and in the template, and how it was written.
    tokens: Vec<(usize, usize, &'a str)>,
}

impl<'a> Outline<'a> {
    /// None if the template has more tokens than this, or has too many brackets or signs in a row, or a `U&`,
    /// or cannot be split into tokens.
    pub fn of(template: &'a str, max_tokens: usize) -> Option<Self> {
        let mut tokens = Vec::new();
        Lexer::new(template).next_statement(&mut tokens).ok().filter(|_| tokens.len() <= max_tokens)?;
        let mut outline = Self { text: String::new(), tokens: Vec::with_capacity(tokens.len()) };
        let (mut previous, mut previous_end) = ("", 0);
        let (mut brackets, mut signs) = (0usize, 0);
        for token in tokens {
            let written = token.text(template);
            // Operators and colons that touch are one token, and a new line joins two strings.
            let gap = &template[previous_end..token.start];
            let is_sign = token.kind == Kind::Operator || matches!(written, ":" | "&");
            signs = if gap.is_empty() && is_sign { signs + 1 } else { 0 };
            match token.kind {
                Kind::Open | Kind::OpenBracket => brackets += 1,
                Kind::Close | Kind::CloseBracket => brackets = brackets.saturating_sub(1),
                _ => {}
            }
            let is_unicode = gap.is_empty() && written == "&" && previous.eq_ignore_ascii_case("u");
            if is_unicode || brackets > MAX_BRACKETS || signs > MAX_TOUCHING_SIGNS {
                return None;
            } else if !(gap.is_empty() && is_sign) {
                outline.text.push(if gap.contains(['\n', '\r']) { '\n' } else { ' ' });
            }
            outline.tokens.push((outline.text.len(), token.start, written));
            outline.text.push_str(match token.kind {
                Kind::Word(_) if !may_be_keyword(written) => "word",
                Kind::QuotedName => "\"name\"",
                Kind::String | Kind::EscapedString | Kind::DollarString => "'text'",
                Kind::Number if written.parse::<i32>().is_ok() => "1",
                Kind::Number => "1.5",
                // It was lifted out of `DATE '2027-01-31'`, where only a string may stand.
                Kind::Parameter if is_type_word(previous) => "'text'",
                Kind::Parameter => "$1",
                // No statement holds such a character, nor two commas in a row.
                Kind::Other if !is_sign => ",,",
                _ => written,
            });
            (previous, previous_end) = (written, token.end);
        }
        Some(outline)
    }

    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    /// The client's token at an offset into `text`, after where it starts. None at the end.
    pub fn token_at(&self, offset: usize) -> Option<(usize, &'a str)> {
        let found = self.tokens.iter().rfind(|(start, ..)| *start <= offset);
        found.filter(|_| offset < self.text.len()).map(|&(_, start, written)| (start, written))
    }
}

fn may_be_keyword(word: &str) -> bool {
    word.len() <= MAX_KEYWORD_BYTES
        && word.bytes().all(|byte| byte.is_ascii_alphabetic() || byte == b'_')
        && !LATER_KEYWORDS.split(' ').any(|later| later.eq_ignore_ascii_case(word))
}
