//! A definition whose foreign keys may lead to other databases. Each that does is pointed at a [stand-in](super::keys).

use std::{ops::Range, sync::Arc};

use syntax::{cursor, lexer::Kind};
use values::{Result, quote_identifier as quote};

use super::{
    Place,
    keys::{Referenced, must_be_deferred},
    split::{replaced, tokens_of, with_all_names},
};
use crate::{
    catalog::Name,
    scan::{self, Query, Role},
};

pub struct Referring {
    /// The database of the table that it defines.
    pub home: Arc<str>,
    /// Those that could be elsewhere.
    pub references: Vec<Reference>,
    place: Place,
    text: String,
    changes: Vec<(Range<usize>, String)>,
}

/// What follows one REFERENCES.
pub struct Reference {
    /// Where its table may be, in order, and what it would be called there.
    pub candidates: Vec<(Arc<str>, Name)>,
    /// `None` if it names none. Several are refused only if the table is elsewhere.
    columns: Option<Vec<String>>,
    span: Range<usize>,
}

impl Reference {
    pub fn column(&self) -> Result<Option<String>> {
        match self.columns.as_deref() {
            None => Ok(None),
            Some([only]) => Ok(Some(only.clone())),
            Some(_) => Err(must_be_deferred()),
        }
    }
}

impl Query {
    /// False if it certainly declares no foreign key, or could declare none to another database.
    pub fn may_refer(&self) -> bool {
        let words =
            || self.template.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|it| !it.is_empty());
        self.may_change_schema
            && words().take(3).any(|word| word.eq_ignore_ascii_case("table"))
            && words().any(|word| word.eq_ignore_ascii_case("references"))
            && super::keys_may_cross()
    }
}

impl Referring {
    pub fn new(query: &Query, place: Place) -> Result<Self> {
        let text = with_all_names(query)?;
        let tokens = tokens_of(&text)?;
        let mut tables = scan::mentions(&text, &tokens, place.sees_schemas)?;
        tables.retain(|it| it.role == Role::Target);
        let subject = tables.first().and_then(|it| place.candidates(it).into_iter().next());
        let (home, mut references) =
            (subject.as_ref().map_or(&place.current, |it| &it.0).clone(), Vec::new());
        for table in tables.iter().skip(1) {
            let (candidates, after) = (place.candidates(table), &tokens[table.tokens.end..]);
            if !tokens[table.tokens.start - 1].text(&text).eq_ignore_ascii_case("references")
                || candidates.first() == subject.as_ref()
                || candidates.iter().all(|it| it.0 == home)
            {
                continue;
            }
            let is_listed = after.first().is_some_and(|it| it.kind == Kind::Open);
            let list = after
                .iter()
                .position(|it| it.kind == Kind::Close)
                .filter(|_| is_listed)
                .map(|end| &after[..=end]);
            let names = |list: &[syntax::lexer::Token]| {
                list.iter().filter(|it| it.is_name()).map(|it| cursor::name(&text, it).into()).collect()
            };
            let last = list.and_then(<[_]>::last).unwrap_or(&tokens[table.tokens.end - 1]);
            references.push(Reference {
                candidates,
                columns: list.map(names),
                span: table.span.start..last.end,
            });
        }
        Ok(Self { home, references, place, text, changes: Vec::new() })
    }

    pub fn redirect(&mut self, reference: &Reference, database: &str, to: &Referenced) -> Result<()> {
        // A client could not name a second schema there, and so could not dump it.
        syntax::refuse_any(&[(
            *self.home == *crate::ALWAYS_THERE,
            "a foreign key from postgres to another database",
        )])?;
        let schema = self.place.qualifier(&self.home, Some(&to.schema(database)?));
        self.changes
            .push((reference.span.clone(), format!("{schema}{} ({})", quote(&to.table), quote(&to.column))));
        Ok(())
    }

    /// `None` if nothing was redirected.
    pub fn finish(self) -> Result<Option<Query>> {
        if self.changes.is_empty() {
            return Ok(None);
        }
        scan::again(&replaced(&self.text, self.changes), 0, self.place.sees_schemas).map(Some)
    }
}
