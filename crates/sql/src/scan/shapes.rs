//! The statements that a scanner has met, so that it need not read the next one like them word by word.
//!
//! Applications send the same few statements with other values, to other databases. A *shape* is such a statement's text
//! with a hole wherever the scanner lifted a literal or took the database's name out. The shapes make a trie, and matching
//! one only compares bytes. A hole takes just the plainest spellings, on which none of the scanner's conclusions depend.

use std::ops::Range;

use syntax::{keyword::Keyword, lexer::Token};

use super::Scanned;
use crate::Arguments;

/// Of one statement's text, and of all that a scanner keeps.
pub const LONGEST_BYTES: usize = 8 << 10;
const MOST_BYTES: usize = 512 << 10;
const MAX_NAME_BYTES: usize = 63;
/// Their type changes with a minus, so they are not lifted.
pub const UNLIFTED_NUMBERS: [&str; 2] = ["2147483648", "9223372036854775808"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hole {
    Number,
    String,
    Database,
    /// Nothing more but spaces, up to a semicolon or the end of the text.
    End,
}

impl Hole {
    /// How many of the first bytes fill it.
    fn fill(self, text: &[u8]) -> Option<usize> {
        let run =
            |from: usize, has: fn(&u8) -> bool| from + text[from..].iter().take_while(|it| has(it)).count();
        match self {
            Self::Number => {
                let whole = Some(run(0, u8::is_ascii_digit)).filter(|&end| end > 0)?;
                let end =
                    if text.get(whole) == Some(&b'.') { run(whole + 1, u8::is_ascii_digit) } else { whole };
                UNLIFTED_NUMBERS.iter().all(|it| it.as_bytes() != &text[..end]).then_some(end)
            }
            Self::String => {
                let end = text.strip_prefix(b"'")?.iter().position(|it| *it == b'\'')? + 2;
                (text.get(end) != Some(&b'\'')).then_some(end)
            }
            Self::Database => {
                let end = run(0, |it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'));
                (matches!(text[end..], [b'.', ..] | [b'"', b'.', ..]) && is_nondescript(&text[..end]))
                    .then_some(end)
            }
            Self::End => {
                let end = run(0, u8::is_ascii_whitespace);
                matches!(text.get(end), None | Some(b';')).then_some(end)
            }
        }
    }
}

/// Whether the scanner makes nothing of this name, wherever a database's may stand.
fn is_nondescript(name: &[u8]) -> bool {
    matches!(name.first(), Some(b'a'..=b'z' | b'_'))
        && name.len() <= MAX_NAME_BYTES
        && !name.starts_with(b"pg_")
        && !matches!(name, b"public" | b"information_schema" | b"set" | b"ordinality")
        && Keyword::of(name) == Keyword::None
}

/// Its text comes first, and then that of one of its children.
#[derive(Default)]
struct Node {
    text: Box<[u8]>,
    /// Each with the hole that comes before it. Those that have none begin with different bytes, and come last.
    children: Vec<(Option<Hole>, Node)>,
    /// After [`Hole::End`]. It has no literals and no database.
    scanned: Option<Box<Scanned>>,
    tokens: usize,
}

impl Node {
    /// The node at which `text` ends, if it follows this one's.
    fn extend(&mut self, mut text: &[u8]) -> &mut Node {
        let mut node = self;
        while !text.is_empty() {
            let at =
                node.children.iter().position(|(hole, child)| hole.is_none() && child.text[0] == text[0]);
            let Some(at) = at else {
                return &mut node.children.push_mut((None, Node { text: text.into(), ..Node::default() })).1;
            };
            node = &mut node.children[at].1;
            text = node.share(text);
        }
        node
    }

    /// Keeps only as much of its text as `text` begins with too, and returns the rest of that.
    fn share<'a>(&mut self, text: &'a [u8]) -> &'a [u8] {
        let common = self.text.iter().zip(text).take_while(|(own, other)| own == other).count();
        if common < self.text.len() {
            let rest = Node { text: self.text[common..].into(), ..std::mem::take(self) };
            (self.text, self.children) = (text[..common].into(), vec![(None, rest)]);
        }
        &text[common..]
    }

    /// As [`Node::extend`], with a hole between.
    fn extend_after(&mut self, hole: Hole, text: &[u8]) -> &mut Node {
        let at = self.children.iter().position(|child| child.0 == Some(hole)).unwrap_or_else(|| {
            self.children.insert(0, (Some(hole), Node { text: text.into(), ..Node::default() }));
            0
        });
        let child = &mut self.children[at].1;
        let rest = child.share(text);
        child.extend(rest)
    }
}

/// Whether the client sees schemas, and how many parameters it has declared.
pub type Setting = (bool, usize);

#[derive(Default)]
pub struct Shapes {
    roots: Vec<(Setting, Node)>,
    bytes: usize,
}

impl Shapes {
    /// The statement that `text` begins with, and its length.
    pub fn find(&self, setting: Setting, text: &str) -> Option<(Scanned, usize)> {
        let mut node = &self.roots.iter().find(|root| root.0 == setting)?.1;
        let (mut at, mut literals, mut database) = (0, Arguments::default(), None);
        let mut scanned = loop {
            if let Some(scanned) = &node.scanned {
                // As much as scanning costs, so that nothing depends on what has been met before.
                account::spend(node.tokens).ok()?;
                break Scanned::clone(scanned);
            }
            let rest = &text.as_bytes()[at..];
            let (hole, length, child) = node.children.iter().find_map(|(hole, child)| match hole {
                Some(kind) => Some((*hole, kind.fill(rest)?, child)),
                None => (child.text.first() == rest.first()).then_some((None, 0, child)),
            })?;
            if matches!(hole, Some(Hole::Number | Hole::String)) && literals.size_in_bytes() == 0 {
                literals = Arguments::with_capacity(128);
            }
            match hole {
                Some(Hole::Number) => literals.push_number(&text[at..at + length]),
                Some(Hole::String) => literals.push_string(&text[at + 1..at + length - 1]),
                Some(Hole::Database)
                    if *database.get_or_insert(&text[at..at + length]) != &text[at..at + length] =>
                {
                    return None;
                }
                _ => {}
            }
            if !child.text.is_empty() && !rest[length..].starts_with(&child.text) {
                return None;
            }
            (at, node) = (at + length + child.text.len(), child);
        };
        if let Scanned::Query(query) = &mut scanned {
            (query.literals, query.names.qualifier) = (literals, database.map(Into::into));
        }
        Some((scanned, at))
    }

    /// Keeps the statement that has these tokens, unless its values or its database may have mattered to the scanner.
    pub fn learn(
        &mut self,
        setting: Setting,
        text: &str,
        tokens: &[Token],
        holes: &[(Hole, Range<usize>)],
        scanned: &Scanned,
    ) {
        let (text, span) = (text.as_bytes(), tokens[0].start..tokens[tokens.len() - 1].end);
        let holes = || holes.iter().cloned().chain([(Hole::End, span.end..span.end)]);
        let is_filled = |(hole, at): (Hole, Range<usize>)| {
            hole.fill(&text[at.start..]).is_some_and(|it| it == at.len() || hole == Hole::End)
        };
        let is_qualified = matches!(scanned, Scanned::Query(query) if query.names.qualifier.is_some());
        let is_general = scanned.is_compact() && is_qualified == holes().any(|it| it.0 == Hole::Database);
        if !is_general || span.len() > LONGEST_BYTES || !holes().all(is_filled) {
            return;
        }
        if self.bytes > MOST_BYTES {
            *self = Self::default();
        }
        let root = self.roots.iter().position(|root| root.0 == setting).unwrap_or(self.roots.len());
        self.roots.resize_with(self.roots.len().max(root + 1), || (setting, Node::default()));
        let mut ends = holes().map(|(_, at)| at.start);
        let mut node = self.roots[root].1.extend(&text[span.start..ends.next().unwrap_or(span.end)]);
        for (hole, at) in holes() {
            node = node.extend_after(hole, &text[at.end..ends.next().unwrap_or(span.end)]);
        }
        node.tokens = tokens.len();
        node.scanned.get_or_insert_with(|| {
            self.bytes += 2 * span.len() + size_of::<Scanned>() + 4 * size_of::<Node>() * holes().count();
            let mut scanned = Box::new(scanned.clone());
            if let Scanned::Query(query) = &mut *scanned {
                (query.literals, query.names.qualifier) = Default::default();
            }
            scanned
        });
    }
}

#[cfg(test)]
mod tests {
    use crate::scan::Scanner;

    /// `@` stands for a database, and `?` for a value.
    const STATEMENTS: [&str; 16] = [
        "SELECT a, ? FROM @.t WHERE b = ? AND c > -? ORDER BY 1 LIMIT ?",
        "SELECT a, ? FROM @.t WHERE b = ? AND c > -?",
        "SELECT t.a FROM @.t JOIN @.u ON @.u.a = ?::numeric(12, 2)",
        r#"SELECT "t"."a" FROM "@"."t" WHERE "t"."é" IN (?, ?)"#,
        r#"SELECT "t"."a" FROM "@"."t" WHERE "t"."è" IN (?,?)"#,
        "INSERT INTO @.s.t VALUES (?, $1, DATE ?); UPDATE @.t SET a = ?",
        "BEGIN; DELETE FROM t /* ? */ WHERE a =? ; COMMIT ;",
        "SELECT (update x FROM @.t), ?",
        "WITH t AS (SELECT ?) SELECT @.f(?) FROM t, @.t",
        "SELECT nextval(?), ? FROM @.t",
        "SELECT ?::regclass, ?",
        "SELECT a FROM pg_class WHERE relname = ?",
        "SELECT ? FROM @.t -- ?",
        "EXPLAIN (COSTS ?) SELECT ? FROM @.t",
        "COPY (SELECT ? FROM @.t) TO STDOUT (NULL ?)",
        "CREATE TABLE @.t (a int DEFAULT ?)",
    ];
    const DATABASES: &str =
        "m1 m1 m1 m1 m2 acme Acme public pg_catalog pg_temp information_schema set select 1a m$ é";
    const VALUES: &str =
        "1 1 22 3.5 4. .5 1e3 1x 2147483648 3000000000 'a' 'a' '' 'it''s' 'm2.s' 's' ';' E'a' 'a NULL $2";

    #[test]
    fn a_scanner_says_the_same_whatever_it_has_met_before() {
        let (mut seasoned, mut draws, mut found) = (Scanner::default(), 0_u64.., 0);
        let mut draw =
            |count: usize| xxhash_rust::xxh3::xxh3_64(&draws.next().unwrap().to_le_bytes()) as usize % count;
        let [databases, values] = [DATABASES, VALUES].map(|all| Vec::from_iter(all.split(' ')));
        for _ in 0..100_000 {
            let mut text = String::new();
            for letter in STATEMENTS[draw(STATEMENTS.len())].chars() {
                match letter {
                    '@' => text += databases[draw(databases.len())],
                    '?' => text += values[draw(values.len())],
                    other => text.push(other),
                }
            }
            let (sees_schemas, declared) = (draw(4) == 0, 3 * draw(2));
            found += usize::from(seasoned.shapes.find((sees_schemas, declared), &text).is_some());
            let scan = |scanner: &mut Scanner| {
                let mut scanned = Vec::new();
                let outcome = scanner.seeing_schemas(sees_schemas).scan(&text, declared, &mut scanned);
                format!("{outcome:?} {scanned:?}")
            };
            assert_eq!(scan(&mut seasoned), scan(&mut Scanner::default()), "{text}");
        }
        assert!(found > 3000, "only {found} had a shape");
    }
}
