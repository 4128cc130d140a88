//! Where a statement's text names its tables, and the columns that say which database they are from.
//!
//! The scanner's guesses will do for routing, since the engine checks them. But the text is rewritten by these places, after which
//! nothing could tell a mistake. So they come from the parser.

use std::{ops::Range, sync::Arc};

use sqlparser::tokenizer::Location;
use syntax::{
    lexer::{Kind, Token},
    named,
};
use values::{Phase, Result};

use super::known::KnownParts;
use crate::{
    parse::{self, Tree},
    scan::{Mention, Role},
};

/// Each is the number of a name among all those of a text, where a dotted one counts once.
pub(super) type Places = Arc<[(usize, Role)]>;

/// A text with the same word for every qualifier. All merchants then share it, and the parser reads it however many parts a name has.
struct Outline {
    text: String,
    /// Where each name starts in that, and its tokens in the statement.
    names: Vec<(usize, Range<usize>)>,
}

impl Outline {
    fn of(text: &str, tokens: &[Token]) -> Self {
        let (mut outline, mut copied, mut at) = (Self { text: String::new(), names: Vec::new() }, 0, 0);
        while let Some(token) = tokens.get(at) {
            let (before, start) = (tokens[..at].last(), at);
            at += 1;
            if !token.is_name() || before.is_some_and(|it| it.kind == Kind::Dot) {
                continue;
            }
            while let [dot, part, ..] = &tokens[at..]
                && dot.kind == Kind::Dot
                && (part.is_name() || part.text(text) == "*")
            {
                at += 2;
            }
            let qualifiers = (at - start) / 2;
            if qualifiers > 0 {
                outline.text.extend([&text[copied..token.start], " "]);
                copied = token.start;
            }
            outline.names.push((outline.text.len() + token.start - copied, start..at));
            if qualifiers > 0 {
                let follows_table = before.is_some_and(|it| it.text(text).eq_ignore_ascii_case("table"));
                outline.text += if qualifiers == 1 || follows_table { "q." } else { "q.q." };
                copied = tokens[at - 1].start;
            }
        }
        outline.text += &text[copied..];
        outline
    }

    fn places(&self) -> Result<Places> {
        let Tree::Parsed(statement) = parse::statement(&self.text)? else {
            return syntax::refuse("this statement over several databases");
        };
        let role = |table: &named::Table| if table.is_written { Role::Target } else { Role::Source };
        let mut found =
            Vec::from_iter(named::tables(&statement).iter().map(|it| (it.start.span.start, role(it))));
        named::all_references(&statement, &mut |it| {
            if it.path.len() + usize::from(it.is_starred) > 2 {
                found.push((it.path[0].span.start, Role::Column));
            }
        });
        found.sort_by_key(|it| it.0);
        let mut letters = self.text.char_indices().scan(Location::new(1, 1), |next, (offset, letter)| {
            let after = if letter == '\n' { (next.line + 1, 1) } else { (next.line, next.column + 1) };
            Some((std::mem::replace(next, after.into()), offset))
        });
        let number = |(location, role)| {
            let offset = letters.find(|it| it.0 == location)?.1;
            Some((self.names.binary_search_by_key(&offset, |it| it.0).ok()?, role))
        };
        let places = found.into_iter().map(number).collect::<Option<_>>();
        places.map_or_else(|| syntax::refuse("this way of writing a name, over several databases,"), Ok)
    }
}

/// Of a query or a write, in the order of its text.
pub(super) fn mentions(text: &str, tokens: &[Token], known: &KnownParts) -> Result<Vec<Mention>> {
    let outline = Outline::of(text, tokens);
    let places = known.places_or(&outline.text, || {
        // A mistake is told in the client's own words.
        outline.places().map_err(|error| parse::statement(text).err().unwrap_or(error).in_phase(Phase::Parse))
    })?;
    let mention = |&(number, role): &(usize, Role)| {
        let name = outline.names[number].1.clone();
        Mention::new(role, name.len() / 2 - usize::from(role == Role::Column), text, tokens, name)
    };
    Ok(places.iter().map(mention).collect())
}
