//! The roles that a statement for a database may name. Only the session can look them up, so it sends them along.

use std::collections::BTreeSet;

use super::{
    Query, cursor,
    lexer::{Kind, Lexer, Token},
};
use crate::Arguments;

const MOST_NAMES: usize = 200;
/// A list of roles may follow these.
const BEFORE_ROLES: [&str; 7] = ["to", "from", "role", "user", "group", "authorization", "by"];

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

fn is_any(word: &str, among: &[&str]) -> bool {
    among.iter().any(|it| word.eq_ignore_ascii_case(it))
}

/// Whether it may, as far as its words tell.
pub fn names_roles(text: &str, tokens: &[Token], is_data: bool) -> bool {
    if !is_data {
        let whole = &text[tokens[0].start..tokens[tokens.len() - 1].end];
        let says =
            |word: &str| is_any(word, &["grant", "revoke", "owner", "owned", "policy", "authorization"]);
        return tokens.iter().any(|token| says(token.text(text)))
            || is_any(tokens[0].text(text), &["do"])
                && words(whole).any(|word| says(word) || is_any(word, &["role", "user", "group"]));
    }
    let asks_of_role = |at: usize| {
        let (name, mut depth) = (tokens[at].text(text).to_ascii_lowercase(), 0);
        let inside = tokens[at + 1..].iter().map_while(|token| {
            depth += i32::from(token.kind == Kind::Open) - i32::from(token.kind == Kind::Close);
            (depth > 0).then_some(depth == 1 && token.kind == Kind::Comma)
        });
        (name == "pg_has_role" || name.starts_with("has_") && name.ends_with("_privilege"))
            && inside.take(MOST_NAMES).filter(|is_comma| *is_comma).count() >= 2
            || name.ends_with("regrole")
    };
    (0..tokens.len()).any(|at| tokens[at].is_name() && asks_of_role(at))
}

impl Query {
    /// The roles of DROP OWNED, if it is that.
    pub fn disowned(&self, current_user: &str, session_user: &str) -> Vec<String> {
        let (text, mut tokens) = (&*self.template, Vec::new());
        let is_read = Lexer::new(text).next_statement(&mut tokens).is_ok();
        let mut cursor = cursor::Cursor::new(text, &tokens);
        if !(is_read && cursor.eat("drop owned by")) {
            return Vec::new();
        }
        let roles = cursor.list(|cursor| {
            if cursor.eat_any(&["current_user", "current_role"]) {
                Ok(current_user.into())
            } else if cursor.eat("session_user") {
                Ok(session_user.into())
            } else {
                cursor.name()
            }
        });
        roles.unwrap_or_default()
    }

    /// All that may be the name of a role in it, if it [names any](super::Names::names_roles).
    pub fn role_names(&self, arguments: &Arguments) -> Vec<String> {
        let (text, mut names) = (&*self.template, BTreeSet::new());
        names.extend(
            arguments
                .iter()
                .filter_map(|it| str::from_utf8(it.bytes?).ok())
                .take(MOST_NAMES)
                .map(String::from),
        );
        gather(
            text,
            &mut names,
            if words(text).next().is_some_and(|verb| is_any(verb, &["do"])) { 2 } else { 0 },
        );
        names.retain(|name| (1..=values::MAX_NAME_BYTES).contains(&name.len()) && !name.contains('\0'));
        names.into_iter().filter(|name| !["postgres", "public"].contains(&&**name)).take(MOST_NAMES).collect()
    }
}

/// It looks into strings within strings to this `depth`: the body of a DO, and what that executes.
fn gather(text: &str, names: &mut BTreeSet<String>, depth: usize) {
    let (mut lexer, mut tokens) = (Lexer::new(text), Vec::new());
    while lexer.next_statement(&mut tokens).unwrap_or(false) {
        let (mut is_expected, mut is_in_list) = (false, false);
        for token in &tokens {
            let is_role = is_expected && token.is_name();
            names.extend(is_role.then(|| cursor::name(text, token).into_owned()));
            if let Some(inner) = cursor::string(text, token).filter(|_| depth > 0) {
                gather(&inner, names, depth - 1);
                names.extend((!inner.contains(' ')).then(|| inner.into()));
            }
            is_expected = is_any(token.text(text), &BEFORE_ROLES) || is_in_list && token.kind == Kind::Comma;
            is_in_list = is_role;
        }
    }
}
