//! Queries. Each takes the kinds of its result's columns, and names them `c1`, `c2` and so on.

use std::collections::BTreeSet;

use rand::Rng;

use super::{Column, Generator, Kind, TABLES, grammar};

impl Generator {
    pub(super) fn statement(&mut self) -> String {
        if self.chance(5) {
            return format!("SELECT {}", self.chain());
        }
        let with = self.maybe(15, |generator| {
            let (name, kinds) = (generator.name(), generator.several(3, Self::any_kind));
            let sql = format!(
                "WITH {name} AS {} ({}) ",
                generator.one_of(";;MATERIALIZED"),
                generator.query(&kinds, 1)
            );
            generator.common.push((name, kinds));
            sql
        });
        let (kinds, depth) = (self.several(3, Self::any_kind), self.pick(&[1, 1, 2, 2, 3]));
        match self.shape.random_range(0..10) {
            // Without names, to see what the columns are called, and without a subquery to hide in.
            0 => {
                with + "SELECT "
                    + &kinds.iter().map(|&kind| self.expression(kind, depth)).collect::<Vec<_>>().join(", ")
            }
            1 | 2 => with + &self.sorted_table(&kinds, depth),
            _ => with + &self.query(&kinds, depth),
        }
    }

    pub(super) fn query(&mut self, kinds: &[Kind], depth: usize) -> String {
        let sorted = self.chance(25);
        let body = match self.shape.random_range(0..10) {
            0 => {
                let operator = self.one_of("UNION;UNION;UNION ALL;INTERSECT;EXCEPT;INTERSECT ALL;EXCEPT ALL");
                format!("{} {operator} {}", self.plain(kinds, depth, true), self.plain(kinds, depth, true))
            }
            1 | 2 if !sorted => self.windowed(kinds, depth),
            3..6 => self.grouped(kinds, depth, true),
            _ => self.plain(kinds, depth, sorted),
        };
        if !sorted {
            return body;
        }
        let order: Vec<_> =
            (1..=kinds.len()).map(|at| format!("{}{at} {}", self.one_of(";c"), self.direction())).collect();
        format!("{body} ORDER BY {}{}", order.join(", "), self.limit())
    }

    fn direction(&mut self) -> &'static str {
        self.one_of(";;DESC;DESC;NULLS FIRST;DESC NULLS LAST")
    }

    fn limit(&mut self) -> String {
        let [count, offset] = [(); 2].map(|()| self.values.random_range(0..6));
        self.maybe(50, |_| format!(" LIMIT {count}")) + &self.maybe(20, |_| format!(" OFFSET {offset}"))
    }

    fn outputs(&mut self, kinds: &[Kind], mut make: impl FnMut(&mut Self, Kind) -> String) -> String {
        let outputs = kinds.iter().zip(1..).map(|(&kind, at)| format!("{} AS c{at}", make(self, kind)));
        Vec::from_iter(outputs).join(", ")
    }

    pub(super) fn filter(&mut self, percent: u32, depth: usize) -> String {
        self.maybe(percent, |generator| format!(" WHERE {}", generator.condition(depth)))
    }

    /// `alike` if equal rows will be merged or sorted.
    pub(super) fn plain(&mut self, kinds: &[Kind], depth: usize, alike: bool) -> String {
        self.scoped(|generator| {
            let from = generator.joins(depth, false);
            let distinct = generator.maybe(15, |_| "DISTINCT ".into());
            let make = if alike || !distinct.is_empty() { Self::spelt_alike } else { Self::expression };
            let outputs = generator.outputs(kinds, |generator, kind| make(generator, kind, depth));
            format!("SELECT {distinct}{outputs} FROM {from}{}", generator.filter(60, depth))
        })
    }

    /// One table, and an order that its key makes total.
    fn table_and_order(&mut self) -> (String, String) {
        let (table, alias) = (self.pick(&TABLES), self.name());
        self.bring_into_scope(&alias);
        let key = self.maybe(80, |generator| {
            format!("{alias}.{} {}, ", generator.pick(&super::COLUMNS).0, generator.direction())
        });
        (format!("{table} {alias}"), format!("{key}{alias}.id {}", self.direction()))
    }

    fn sorted_table(&mut self, kinds: &[Kind], depth: usize) -> String {
        let (from, order) = self.table_and_order();
        let first =
            self.maybe(20, |_| format!("DISTINCT ON ({}) ", order.split(' ').next().unwrap_or_default()));
        let outputs = self.outputs(kinds, |generator, kind| generator.expression(kind, depth));
        format!(
            "SELECT {first}{outputs} FROM {from}{} ORDER BY {order}{}",
            self.filter(50, depth),
            self.limit()
        )
    }

    /// An aggregate call over the columns in `own`. With a column of an outer query alone in it, it
    /// would be that query's aggregate.
    fn aggregate(&mut self, kind: Kind, own: &[Column], window: Option<&str>) -> Option<String> {
        let form = Some(grammar::aggregates(kind))
            .filter(|forms| !forms.is_empty())
            .map(|forms| self.one_of(forms))?;
        let form =
            if window.is_some() { form.replace("#>", "").replace("DISTINCT", "") } else { form.into() };
        Some(self.scoped(|generator| {
            generator.scope = own.to_vec();
            let keys = own.iter().map(|column| column.sql.as_str()).filter(|sql| sql.ends_with(".id"));
            let order = Vec::from_iter(BTreeSet::from_iter(keys)).join(", ");
            let call = generator.fill(&form, kind, 1, &order);
            let filter =
                generator.maybe(15, |generator| format!(" FILTER (WHERE {})", generator.condition(1)));
            format!("{call}{filter}{}", window.map_or(String::new(), |window| format!(" OVER ({window})")))
        }))
    }

    pub(super) fn grouped(&mut self, kinds: &[Kind], depth: usize, may_have_keys: bool) -> String {
        self.scoped(|generator| {
            let outer = generator.scope.len();
            let from = generator.joins(depth, true);
            let (filter, own) = (generator.filter(40, depth), generator.scope.split_off(outer));
            let keys = if may_have_keys && generator.chance(75) {
                generator.several(2, |generator| generator.pick(&own))
            } else {
                Vec::new()
            };
            let keys: Vec<_> =
                keys.iter().map(|key| Column { sql: generator.key(key), kind: key.kind }).collect();
            generator.scope.extend(
                keys.iter().map(|key| Column { sql: grammar::one_spelling(key.kind, &key.sql), ..*key }),
            );
            if generator.mistakes > 0 && generator.chance(30) {
                generator.mistakes -= 1;
                generator.scope.extend(own.iter().filter(|column| column.kind == 't').cloned());
            }
            let outputs = generator.outputs(kinds, |generator, kind| {
                let aggregate = if keys.is_empty() || generator.chance(70) {
                    generator.aggregate(kind, &own, None)
                } else {
                    None
                };
                let sql = aggregate.unwrap_or_else(|| generator.expression(kind, 0));
                if may_have_keys { grammar::one_spelling(kind, &sql) } else { sql }
            });
            let group = keys.iter().map(|key| key.sql.as_str()).collect::<Vec<_>>().join(", ");
            let having = generator.maybe(if may_have_keys { 25 } else { 0 }, |generator| {
                format!(
                    " HAVING {} > {}",
                    generator.aggregate('i', &own, None).unwrap_or_default(),
                    generator.expression('i', 0)
                )
            });
            format!(
                "SELECT {outputs} FROM {from}{filter}{}{group}{having}",
                if keys.is_empty() { "" } else { " GROUP BY " }
            )
        })
    }

    fn key(&mut self, column: &Column) -> String {
        match column.kind {
            'i' if self.chance(30) => format!("({} % 2)", column.sql),
            's' if self.chance(30) => format!("date_trunc('month', {})", column.sql),
            _ => column.sql.clone(),
        }
    }

    fn windowed(&mut self, kinds: &[Kind], depth: usize) -> String {
        self.scoped(|generator| {
            let outer = generator.scope.len();
            let (from, total) = generator.table_and_order();
            let own = generator.scope[outer..].to_vec();
            let call = |generator: &mut Self, kind| generator.window_call(kind, depth, &own, &total);
            let outputs = generator.outputs(kinds, call);
            format!("SELECT {outputs} FROM {from}{}", generator.filter(30, depth))
        })
    }

    /// A call over a window of the columns in `own`, of which `total` is a total order.
    fn window_call(&mut self, kind: Kind, depth: usize, own: &[Column], total: &str) -> String {
        let partition = self.maybe(50, |generator| format!("PARTITION BY {} ", generator.pick(own).sql));
        let window = format!("{partition}ORDER BY {total} {}", self.one_of(grammar::FRAMES));
        if "in".contains(kind) && self.chance(40) {
            // These give the same answer whatever the order among peers.
            let forms =
                if kind == 'i' { "rank();dense_rank();count(*)" } else { "sum(#n);avg(#i);cume_dist()" };
            let form = self.one_of(forms);
            let call = self.fill(form, kind, 0, "");
            let call =
                format!("{call} OVER ({partition}ORDER BY {} {})", self.pick(own).sql, self.direction());
            return if kind == 'n' { call + "::numeric" } else { call };
        }
        let aggregate = if self.chance(50) { self.aggregate(kind, own, Some(&window)) } else { None };
        aggregate.unwrap_or_else(|| {
            let forms =
                if kind == 'i' && self.chance(50) { "row_number();ntile(3)" } else { grammar::NEIGHBOURS };
            let form = self.one_of(forms);
            format!("{} OVER ({window})", self.fill(form, kind, depth.min(1), ""))
        })
    }

    fn joins(&mut self, depth: usize, only_tables: bool) -> String {
        let outer = self.scope.clone();
        let mut sql = self.source(depth, only_tables, &outer);
        for _ in 0..self.pick(&[0, 0, 0, 0, 1, 1, 1, 2]).min(depth) {
            let (join, left) =
                (self.one_of("JOIN;JOIN;LEFT JOIN;LEFT JOIN;RIGHT JOIN;FULL JOIN"), self.scope.len());
            let lateral = !only_tables && !join.starts_with(['R', 'F']) && self.chance(20);
            let right =
                if lateral { self.lateral(depth - 1) } else { self.source(depth, only_tables, &outer) };
            // PostgreSQL can do a FULL JOIN only on an equality.
            let (lefts, rights) = (self.scope[outer.len()..left].to_vec(), self.scope[left..].to_vec());
            let pairs = lefts.iter().flat_map(|left| {
                rights.iter().filter(|right| right.kind == left.kind).map(move |right| (left, right))
            });
            let equalities: Vec<_> =
                pairs.map(|(left, right)| format!("{} = {}", left.sql, right.sql)).collect();
            sql += &match equalities.is_empty() {
                true => format!(" CROSS JOIN {right}"),
                false => format!(
                    " {join} {right} ON {}{}",
                    self.pick(&equalities),
                    self.maybe(if join == "FULL JOIN" { 0 } else { 30 }, |generator| format!(
                        " AND {}",
                        generator.condition(1)
                    ))
                ),
            };
        }
        sql
    }

    fn lateral(&mut self, depth: usize) -> String {
        let (alias, kinds) = (self.name(), self.several(3, Self::any_kind));
        match self.column('a').filter(|_| self.chance(30)) {
            Some(array) => self.derived(&format!("unnest({array})"), &alias, &['i']),
            None => {
                let sql = format!("LATERAL ({})", self.query(&kinds, depth));
                self.derived(&sql, &alias, &kinds)
            }
        }
    }

    fn source(&mut self, depth: usize, only_tables: bool, outer: &[Column]) -> String {
        let alias = self.name();
        let siblings = std::mem::replace(&mut self.scope, outer.to_vec());
        let derived = match self.shape.random_range(0..20) {
            _ if only_tables => None,
            ..8 if !self.common.is_empty() => self.common.last().cloned(),
            8..12 if depth > 0 => {
                let kinds = self.several(4, Self::any_kind);
                Some((format!("({})", self.query(&kinds, depth - 1)), kinds))
            }
            12 => {
                let kinds = self.several(3, Self::any_kind);
                let rows = self.several(4, |generator| {
                    kinds.iter().map(|&kind| generator.literal(kind)).collect::<Vec<_>>().join(", ")
                });
                Some((format!("(VALUES ({}))", rows.join("), (")), kinds))
            }
            13 => Some((
                self.one_of("generate_series(1, 4);generate_series(10, 0, -5);unnest(ARRAY[2, NULL, 2])")
                    .into(),
                vec!['i'],
            )),
            _ => None,
        };
        self.scope = siblings;
        let Some((sql, kinds)) = derived else {
            self.bring_into_scope(&alias);
            return format!("{} {alias}", self.one_of("a;a;b;b;c;c;v"));
        };
        self.derived(&sql, &alias, &kinds)
    }

    fn derived(&mut self, sql: &str, alias: &str, kinds: &[Kind]) -> String {
        let names = Vec::from_iter((1..=kinds.len()).map(|at| format!("x{at}")));
        let column = |(name, &kind)| Column { sql: format!("{alias}.{name}"), kind };
        self.scope.extend(names.iter().zip(kinds).map(column));
        format!("{sql} {alias}({})", names.join(", "))
    }
}
