//! Which of a table's columns a statement may read, as far as its words tell.

use syntax::{
    cursor::{self, Cursor},
    keyword::Keyword,
    lexer::{Kind, Token},
};
use values::{Result, SqlError};

use super::header::{Attribute, Header};
use crate::catalog::SYSTEM_COLUMNS;

/// One place in which a name stands by itself, or after one qualifier.
struct Use {
    qualifier: Option<String>,
    name: String,
    is_cast_to_text: bool,
}

/// All the names in a statement but those of its tables, with `*` among them.
pub struct Words {
    uses: Vec<Use>,
    /// It joins NATURAL, or says TABLE, so that columns are read without being named.
    reads_all: bool,
}

impl Words {
    /// `is_table` says that a table's name begins at this token.
    pub fn of(text: &str, tokens: &[Token], is_table: impl Fn(usize) -> bool) -> Self {
        let kind = |at: usize| tokens.get(at).map(|token| token.kind);
        let says = |at: usize, words: &[&str]| {
            tokens.get(at).is_some_and(|it| words.iter().any(|word| it.text(text).eq_ignore_ascii_case(word)))
        };
        let (mut uses, mut reads_all, mut first) = (Vec::new(), false, 0);
        for (at, token) in tokens.iter().enumerate() {
            let before = at.wrapping_sub(1);
            let is_qualified = kind(before) == Some(Kind::Dot);
            if !is_qualified && token.kind != Kind::Dot {
                first = at;
            }
            reads_all |= !is_qualified && says(at, &["natural", "table"]);
            let is_star = token.text(text) == "*"
                && (says(before, &["select", "distinct", "all", "returning", ",", "."])
                    || kind(before) == Some(Kind::Close) && says(at + 1, &["from", ","]));
            // What follows a table's name, or AS, is given a name there.
            let names_it =
                kind(before) == Some(Kind::Word(Keyword::As)) || is_table(first) || is_table(before);
            if (is_star || token.is_name() && !names_it) && kind(at + 1) != Some(Kind::Dot) {
                let qualifier = tokens.get(at.wrapping_sub(2)).filter(|it| is_qualified && it.is_name());
                uses.push(Use {
                    qualifier: qualifier.map(|it| cursor::name(text, it).into()),
                    name: if is_star { "*".into() } else { cursor::name(text, token).into() },
                    is_cast_to_text: Cursor::new(text, &tokens[at + 1..]).eat(":: text")
                        && !says(at + 3, &["["]),
                });
            }
        }
        Self { uses, reads_all }
    }

    /// For a table that goes by `alias`. With `None` its columns have other names too, so any may be meant.
    pub fn columns(&self, header: &Header, alias: Option<&str>) -> Result<Vec<Attribute>> {
        account::spend(self.uses.len() * (1 + header.columns.len() / 8))?;
        let own = Vec::from_iter(
            self.uses.iter().filter(|it| it.qualifier.is_none() || it.qualifier.as_deref() == alias),
        );
        let is_whole_row = |it: &&Use| {
            it.qualifier.is_none() && Some(&*it.name) == alias && header.column(&it.name).is_none()
        };
        let reads_all =
            self.reads_all || alias.is_none() || own.iter().any(|it| it.name == "*" || is_whole_row(it));
        if let Some(system) =
            own.iter().find(|it| SYSTEM_COLUMNS.contains(&&*it.name) && header.column(&it.name).is_none())
        {
            let what = format!("the system column {} beside another database's table", system.name);
            return Err(SqlError::unsupported(what, "Use the primary key."));
        }
        let mut read = Vec::new();
        for column in &header.columns {
            let mut uses = own.iter().filter(|it| it.name == column.name).peekable();
            if !reads_all && uses.peek().is_none() {
                continue;
            } else if column.oid.is_none() && (reads_all || !uses.all(|it| it.is_cast_to_text)) {
                return Err(SqlError::unsupported(
                    format_args!("the column \"{}\", whose type only its own database knows,", column.name),
                    "Name the columns that you need, and write ::text after this one.",
                ));
            }
            read.push(column.clone());
        }
        Ok(read)
    }
}
