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
    /// Its token.
    at: usize,
}

/// All the names in a statement but those of its tables, with `*` among them.
pub struct Words {
    uses: Vec<Use>,
    /// It joins NATURAL, or says TABLE, so that columns are read without being named.
    reads_all: bool,
    /// For each token, the SELECT that it is under, if any. A bare `*` means only the tables under its own.
    selects: Vec<Option<usize>>,
}

impl Words {
    /// `is_table` says that a table's name begins at this token.
    pub fn of(text: &str, tokens: &[Token], is_table: impl Fn(usize) -> bool) -> Self {
        let kind = |at: usize| tokens.get(at).map(|token| token.kind);
        let says = |at: usize, words: &[&str]| {
            tokens.get(at).is_some_and(|it| words.iter().any(|word| it.text(text).eq_ignore_ascii_case(word)))
        };
        let (mut uses, mut reads_all, mut first) = (Vec::new(), false, 0);
        let (mut selects, mut select, mut outer) = (Vec::with_capacity(tokens.len()), None, Vec::new());
        for (at, token) in tokens.iter().enumerate() {
            let before = at.wrapping_sub(1);
            let is_qualified = kind(before) == Some(Kind::Dot);
            if !is_qualified && token.kind != Kind::Dot {
                first = at;
            }
            match token.kind {
                Kind::Open => outer.push(select),
                Kind::Close => select = outer.pop().flatten(),
                // An output may be called so too.
                _ if says(at, &["select"]) && !is_qualified && !says(at + 1, &["from", "into", ","]) => {
                    select = Some(at)
                }
                _ => {}
            }
            selects.push(select);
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
                    at,
                    qualifier: qualifier.map(|it| cursor::name(text, it).into()),
                    name: if is_star { "*".into() } else { cursor::name(text, token).into() },
                    is_cast_to_text: Cursor::new(text, &tokens[at + 1..]).eat(":: text")
                        && !says(at + 3, &["["]),
                });
            }
        }
        Self { uses, reads_all, selects }
    }

    /// For the table at this token, which goes by `alias`. With `None` its columns have other names too, so any may be meant.
    pub fn columns(&self, header: &Header, table: usize, alias: Option<&str>) -> Result<Vec<Attribute>> {
        account::spend(self.uses.len() * (1 + header.columns.len() / 8))?;
        let own = Vec::from_iter(
            self.uses.iter().filter(|it| it.qualifier.is_none() || it.qualifier.as_deref() == alias),
        );
        let is_whole_row = |it: &&Use| {
            it.qualifier.is_none() && Some(&*it.name) == alias && header.column(&it.name).is_none()
        };
        let is_star = |it: &&Use| {
            it.name == "*" && (it.qualifier.is_some() || self.selects[it.at] == self.selects[table])
        };
        let reads_all =
            self.reads_all || alias.is_none() || own.iter().any(|it| is_star(it) || is_whole_row(it));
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
