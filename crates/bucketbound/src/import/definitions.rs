//! A dump's statements, and the order in which one database is given them.

use std::borrow::Cow;

use anyhow::{Result, anyhow};
use sha2::{Digest, Sha256};
use syntax::{
    cursor::{self, Cursor},
    lexer::{Kind, Lexer, Token},
};

pub struct Statement<'a> {
    /// The text that the tokens point into, which may hold much else.
    pub text: &'a str,
    pub tokens: Vec<Token>,
}

/// Without the dump's own settings.
pub fn statements(text: &str) -> Result<Vec<Statement<'_>>> {
    let (mut lexer, mut tokens, mut all) = (Lexer::new(text), Vec::new(), Vec::new());
    while lexer.next_statement(&mut tokens).map_err(|it| anyhow!("cannot read the dump: {}", it.message))? {
        all.push(Statement { text, tokens: tokens.clone() });
    }
    all.retain(|it| !it.begins("set") && !it.begins("select"));
    Ok(all)
}

impl<'a> Statement<'a> {
    pub fn sql(&self) -> &'a str {
        &self.text[self.tokens[0].start..self.tokens[self.tokens.len() - 1].end]
    }

    pub fn begins(&self, phrase: &str) -> bool {
        self.has_at(0, phrase)
    }

    pub fn is_routine(&self) -> bool {
        self.begins("create function") || self.begins("create procedure")
    }

    pub fn has_at(&self, at: usize, phrase: &str) -> bool {
        self.tokens.get(at..).is_some_and(|rest| Cursor::new(self.text, rest).eat(phrase))
    }

    pub fn has(&self, phrase: &str) -> bool {
        (0..self.tokens.len()).any(|at| self.has_at(at, phrase))
    }

    pub fn kind(&self, at: usize) -> Option<Kind> {
        self.tokens.get(at).map(|token| token.kind)
    }

    pub fn name(&self, at: usize) -> Option<Cow<'a, str>> {
        self.tokens.get(at).filter(|token| token.is_name()).map(|token| cursor::name(self.text, token))
    }

    /// The first two parts of the dotted name that begins here.
    pub fn qualified(&self, at: usize) -> Option<(Cow<'a, str>, Cow<'a, str>)> {
        let is_dot = |at| self.kind(at) == Some(Kind::Dot);
        (is_dot(at + 1) && !is_dot(at.wrapping_sub(1))).then(|| self.name(at).zip(self.name(at + 2)))?
    }

    /// The schema and name of what it defines, or of that thing's table. A dump qualifies nothing before that.
    pub fn subject(&self) -> Option<(Cow<'a, str>, Cow<'a, str>)> {
        (0..self.tokens.len()).find_map(|at| self.qualified(at))
    }
}

#[derive(Default)]
pub struct Definitions {
    /// The extensions of a schema's database. The schema may not need them, so they may fail.
    pub extensions: Vec<String>,
    pub before_rows: Vec<String>,
    /// Transactions. An index may be of any size only in one that has nothing but CREATE INDEX and ALTER TABLE.
    pub after_rows: Vec<Vec<String>>,
    last_only_builds: bool,
    pub refreshes: Vec<String>,
    /// Those of the statements that have a trigger fire on a replica.
    pub replica_triggers: Vec<String>,
}

impl Definitions {
    /// `sql` is the statement as it is to be sent.
    pub fn add(&mut self, statement: &Statement, sql: String, follows_rows: bool) {
        // It only says what the source writes to its log.
        if statement.has("replica identity using") {
            return;
        }
        // A dump replaces some views after the rows, which resets their options.
        let follows_rows =
            follows_rows || statement.begins("alter view") && statement.has("security_invoker");
        // A table is stored in the order of its primary key, so adding that later would copy it.
        if !follows_rows || statement.begins("alter table") && statement.has("primary key") {
            return self.before_rows.push(sql);
        }
        if statement.has("enable always trigger") || statement.has("enable replica trigger") {
            self.replica_triggers.push(sql.clone());
        }
        let builds =
            ["create index", "create unique index", "alter table"].iter().any(|it| statement.begins(it));
        match self.after_rows.last_mut() {
            Some(last) if builds == self.last_only_builds => last.push(sql),
            _ => self.after_rows.push(vec![sql]),
        }
        self.last_only_builds = builds;
    }

    /// All that must succeed, in order.
    pub fn all(&self) -> Vec<String> {
        [&self.before_rows[..], &self.after_rows.concat(), &self.refreshes].concat()
    }

    pub fn hash(&self) -> String {
        hash(&self.all().join("\0"))
    }
}

pub fn hash(text: &str) -> String {
    hex::encode(&Sha256::digest(text)[..16])
}
