//! Tables with random keys, constraints and indexes, and the writes that fill and change them.

use rand::Rng;

use super::{COLUMNS, Generator, TABLES, expression::quoted};
use crate::wire::Request;

const IDS: i32 = 16;

impl Generator {
    pub fn setup(&mut self) -> Vec<Request> {
        let mut script = Vec::new();
        for table in TABLES {
            let key = self.one_of("int PRIMARY KEY;bigint PRIMARY KEY;int NOT NULL UNIQUE");
            let columns = COLUMNS.map(|(name, kind, ty)| {
                format!(
                    "{name} {ty}{}",
                    self.maybe(20, |generator| format!(" DEFAULT {}", quoted(generator.literal_text(kind))))
                )
            });
            let check = self.one_of(";;, CHECK (i < 1000);, CHECK (price > -100 OR ok)");
            script
                .push(format!("CREATE TABLE {table} (id {key}, {}, parent int{check})", columns.join(", ")));
            let indexes = self.several(5, |generator| {
                let keys = generator.several(2, |generator| {
                    format!("{} {}", generator.pick(&COLUMNS).0, generator.one_of(";;DESC"))
                });
                let keys = if generator.chance(10) { "lower(t)".into() } else { keys.join(", ") };
                format!("CREATE INDEX ON {table} ({keys}) {}", generator.one_of(";;;;WHERE ok;WHERE i > 1"))
            });
            let ids: Vec<_> = (1..IDS).filter(|_| self.chance(60)).collect();
            let rows: Vec<_> = ids.into_iter().map(|id| self.row(id)).collect();
            script.extend(
                indexes.into_iter().chain([format!("INSERT INTO {table} VALUES {}", rows.join(", "))]),
            );
        }
        for (child, parent) in [("b", "a"), ("c", self.one_of("b;c"))] {
            let [deleted, updated] = [(); 2].map(|()| self.one_of("CASCADE;SET NULL;NO ACTION"));
            let timing = self.one_of(";;DEFERRABLE INITIALLY DEFERRED");
            script.push(format!(
                "UPDATE {child} w SET parent = (SELECT max(id) FROM {parent} WHERE id < w.id)"
            ));
            script.push(format!("ALTER TABLE {child} ADD FOREIGN KEY (parent) REFERENCES {parent} (id) ON DELETE {deleted} ON UPDATE {updated} {timing}"));
        }
        script.push("CREATE VIEW v AS SELECT * FROM b WHERE ok IS NOT FALSE".into());
        script.push(format!("SET TimeZone = '{}'", self.one_of("UTC;UTC;America/New_York")));
        script.iter().map(|sql| Request::parse(sql)).collect()
    }

    fn row(&mut self, id: i32) -> String {
        let values = COLUMNS.map(|(_, kind, _)| match self.shape.random_range(0..20) {
            ..3 => "NULL".into(),
            3 => "DEFAULT".into(),
            _ => quoted(self.literal_text(kind)),
        });
        format!("({id}, {})", values.join(", "))
    }

    fn assignments(&mut self) -> String {
        let first = self.shape.random_range(0..COLUMNS.len());
        let columns = COLUMNS.iter().cycle().skip(first).step_by(5).take(self.pick(&[1, 1, 2, 3]));
        let assign = |&(name, kind, _)| {
            format!("{name} = {}", if self.chance(5) { "DEFAULT".into() } else { self.expression(kind, 1) })
        };
        columns.map(assign).collect::<Vec<_>>().join(", ")
    }

    pub(super) fn write(&mut self) -> String {
        let table = self.pick(&TABLES);
        let (other, id) = (self.pick(&TABLES), self.values.random_range(1..IDS));
        let sql = match self.shape.random_range(0..12) {
            10.. => format!(
                "UPDATE {table} w SET {} = {} WHERE id = {id}",
                self.one_of("id;parent"),
                self.values.random_range(1..IDS)
            ),
            ..3 => {
                let rows = [id, id + 1].map(|id| self.row(id))[..self.pick(&[1, 2])].join(", ");
                let insert = format!("INSERT INTO {table} AS w VALUES {rows}");
                match self.shape.random_range(0..5) {
                    0 => insert,
                    1 => insert + " ON CONFLICT DO NOTHING",
                    _ => self.scoped(|generator| {
                        generator.bring_into_scope("w");
                        generator.bring_into_scope("excluded");
                        format!(
                            "{insert} ON CONFLICT (id) DO UPDATE SET {}{}",
                            generator.assignments(),
                            generator.filter(30, 0)
                        )
                    }),
                }
            }
            3 => self.scoped(|generator| {
                generator.bring_into_scope("o");
                let (name, kind, _) = generator.pick(&COLUMNS);
                let select = format!(
                    "SELECT o.id, {} FROM {other} o{}",
                    generator.expression(kind, 1),
                    generator.filter(100, 1)
                );
                format!("INSERT INTO {table} AS w (id, {name}) {select} ON CONFLICT (id) DO NOTHING")
            }),
            choice => self.scoped(|generator| {
                generator.bring_into_scope("w");
                let joined = generator.chance(25);
                if joined {
                    generator.bring_into_scope("o");
                }
                let (head, keyword, narrow) = match choice {
                    4 => (format!("DELETE FROM {table} w"), "USING", format!("w.id % 5 = {}", id % 5)),
                    _ => (
                        format!("UPDATE {table} w SET {}", generator.assignments()),
                        "FROM",
                        generator.pick(&["true".into(), format!("w.id = {id}")]),
                    ),
                };
                let join = if joined {
                    format!("{keyword} {other} o WHERE o.id = w.id + 1 AND")
                } else {
                    "WHERE".into()
                };
                format!(
                    "{head} {join} {narrow}{}",
                    generator.maybe(70, |generator| format!(" AND {}", generator.condition(1)))
                )
            }),
        };
        self.bring_into_scope("w");
        sql + &self.maybe(40, |generator| generator.fill(" RETURNING w.id, #?", 'i', 1, ""))
    }
}
