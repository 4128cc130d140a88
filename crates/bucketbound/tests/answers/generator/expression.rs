//! Expressions. Each is safe as an operand of anything.

use rand::{Rng, seq::IndexedRandom};

use super::{Generator, Kind, grammar};

impl Generator {
    pub(super) fn expression(&mut self, kind: Kind, depth: usize) -> String {
        if self.mistakes > 0 && self.chance(10) {
            self.mistakes -= 1;
            let wrong = self.any_kind();
            return self.spelt_alike(wrong, depth);
        }
        let form = match self.shape.random_range(0..100) {
            _ if depth == 0 => return self.leaf(kind),
            ..25 => return self.leaf(kind),
            25..33 => return self.subquery_expression(kind, depth - 1),
            33..47 if kind != 'b' => self.one_of(grammar::GENERIC),
            47 if kind == 'i' => self.one_of(grammar::RISKY_INTEGERS),
            _ => self.one_of(grammar::forms(kind)),
        };
        self.fill(form, kind, depth - 1, "")
    }

    /// Replaces the holes in one of [`grammar`]'s forms.
    pub(super) fn fill(&mut self, form: &str, own: Kind, depth: usize, order: &str) -> String {
        let any = self.any_kind();
        let mut pieces = form.split('#');
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            sql += &match piece.chars().next().expect("a hole has a kind") {
                '>' => format!("ORDER BY {order}"),
                '=' => self.spelt_alike(own, depth),
                '_' => self.expression(own, depth),
                '?' => self.expression(any, depth),
                kind => self.expression(kind, depth),
            };
            sql += &piece[1..];
        }
        sql
    }

    pub(super) fn spelt_alike(&mut self, kind: Kind, depth: usize) -> String {
        grammar::one_spelling(kind, &self.expression(kind, depth))
    }

    pub(super) fn column(&mut self, kind: Kind) -> Option<String> {
        let columns: Vec<_> = self.scope.iter().filter(|column| column.kind == kind).collect();
        columns.choose(&mut self.shape).map(|column| column.sql.clone())
    }

    fn leaf(&mut self, kind: Kind) -> String {
        self.column(kind).filter(|_| self.chance(70)).unwrap_or_else(|| self.literal(kind))
    }

    pub(super) fn literal_text(&mut self, kind: Kind) -> &'static str {
        let (_, literals) = grammar::literals(kind);
        Vec::from_iter(literals.split(';')).choose(&mut self.values).expect("every kind has literals")
    }

    pub(super) fn literal(&mut self, kind: Kind) -> String {
        let (name, text) = (grammar::literals(kind).0, self.literal_text(kind));
        let (null, bare) = (self.chance(6), self.chance(60));
        let written = match &mut self.parameters {
            Some(parameters) => {
                parameters.push(if null { "NULL" } else { text }.into());
                format!("${}", parameters.len())
            }
            None if null => "NULL".into(),
            None if "inb".contains(kind) => {
                return if text.starts_with('-') { format!("({text})") } else { text.into() };
            }
            None => quoted(text),
        };
        // Without its type, anything but text would mostly be taken for something else.
        let mistaken = kind != 't' && self.mistakes > 0 && self.chance(30);
        self.mistakes -= usize::from(mistaken);
        if kind == 't' && bare || mistaken { written } else { format!("{written}::{name}") }
    }

    /// Operators without brackets, to see that they bind as tightly as they should.
    pub(super) fn chain(&mut self) -> String {
        let number = |generator: &mut Self| {
            let operands = generator.several(3, |generator| {
                format!("{}{}", generator.one_of(grammar::PREFIXES), generator.values.random_range(1..4))
            });
            operands
                .into_iter()
                .reduce(|left, right| format!("{left} {} {right}", generator.one_of(grammar::INFIXES)))
                .unwrap_or_default()
        };
        if self.chance(50) {
            return number(self);
        }
        let tests = self.several(3, |generator| {
            let mut pieces = generator.one_of(grammar::TESTS).split('#');
            let first = pieces.next().unwrap_or_default().to_owned();
            pieces.fold(first, |sql, piece| sql + &number(generator) + piece)
                + " "
                + generator.one_of(grammar::SUFFIXES)
        });
        tests
            .into_iter()
            .reduce(|left, right| format!("{left} {} {right}", self.one_of("AND;OR;AND NOT")))
            .unwrap_or_default()
    }

    /// A comparison of the kind that an index can serve.
    pub(super) fn condition(&mut self, depth: usize) -> String {
        let kind = self.any_kind();
        let Some(column) = self.column(kind).filter(|_| self.chance(50)) else {
            return self.expression('b', depth);
        };
        let other = match (self.chance(50), &mut self.parameters) {
            (true, None) => quoted(self.literal_text(kind)),
            (true, Some(_)) => self.literal(kind).split("::").next().unwrap_or_default().into(),
            (false, _) => self.leaf(kind),
        };
        let more = self
            .maybe(25, |generator| format!(" {} {}", generator.one_of("AND;OR"), generator.condition(depth)));
        format!("({column} {} {other}{more})", self.one_of("=;=;<;<=;>;>=;<>"))
    }

    fn subquery_expression(&mut self, kind: Kind, depth: usize) -> String {
        if kind == 'b' {
            let compared = self.any_kind();
            let test = self.one_of("EXISTS; NOT EXISTS; #_ IN; #_ NOT IN; #_ = ANY; #_ > ALL; #_ <= ANY");
            return format!(
                "({} ({}))",
                self.fill(test, compared, depth, ""),
                self.query(&[compared], depth)
            );
        }
        if self.chance(50) && !grammar::aggregates(kind).is_empty() {
            return format!("({})", self.grouped(&[kind], depth, false));
        }
        let order = self.one_of("ASC;DESC;NULLS FIRST");
        format!("({} ORDER BY 1 {order} LIMIT 1)", self.plain(&[kind], depth, true))
    }
}

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
