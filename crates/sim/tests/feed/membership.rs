//! Random tables, publications and renames, with a model that says what each feed must carry and list.

use std::collections::BTreeSet;

use lab::client::{Consumer, Event, Login};
use sim::{Cluster, Dice};
use sql::feed::Lsn;

use super::{CREATE, SECOND, ask_as, on_one_node};

const DATABASES: [&str; 3] = ["shop", "mill", "postgres"];
const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

#[derive(Clone)]
struct Table {
    database: &'static str,
    schema: &'static str,
    name: &'static str,
    parent: Option<usize>,
    is_partitioned: bool,
    is_unlogged: bool,
}

enum Members {
    All,
    Tables(BTreeSet<usize>),
    OfFleet { databases: &'static [&'static str], names: Option<Vec<&'static str>> },
}

/// A publication with its slot, and what its consumer has yet to get.
struct Feed {
    database: &'static str,
    name: String,
    members: Members,
    stream: Option<Consumer<Box<dyn host::Stream>>>,
    position: u64,
    due: Vec<BTreeSet<String>>,
}

struct World<'c> {
    cluster: &'c Cluster,
    dice: Dice,
    tables: Vec<Table>,
    feeds: Vec<Feed>,
    said: Vec<String>,
    numbers: usize,
}

impl World<'_> {
    async fn run(&mut self, database: &str, sql: String) {
        self.said.push(format!("{database}: {sql}"));
        assert_eq!(ask_as(self.cluster, "postgres", database, &sql).await, "", "{}", self.said.join("\n"));
    }

    fn upwards(&self, table: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(table), |&it| self.tables[it].parent)
    }

    /// What the feed calls the table, if it carries it.
    fn called(&self, feed: &Feed, at: usize) -> Option<String> {
        let Table { database, schema, name, is_partitioned, is_unlogged, .. } = self.tables[at];
        let is_member = match &feed.members {
            Members::All => database == feed.database,
            Members::Tables(tables) => self.upwards(at).any(|it| tables.contains(&it)),
            Members::OfFleet { databases, names } => {
                let mut above = self.upwards(at).map(|it| &self.tables[it]);
                databases.contains(&database)
                    && above.any(|it| {
                        names.as_ref().is_none_or(|names| it.schema == "public" && names.contains(&it.name))
                    })
            }
        };
        (is_member && !is_partitioned && !is_unlogged).then(|| match schema {
            _ if database == feed.database => format!("{schema}.{name}"),
            "public" => format!("{database}.{name}"),
            _ => format!("{database}.{schema}.{name}"),
        })
    }

    fn pick(&self, fits: impl Fn(usize, &Table) -> bool) -> Option<usize> {
        let all = Vec::from_iter((0..self.tables.len()).filter(|&at| fits(at, &self.tables[at])));
        (!all.is_empty()).then(|| self.dice.pick(&all))
    }

    fn free_name(&self, database: &str) -> Option<&'static str> {
        let name = self.dice.pick(&NAMES);
        self.tables.iter().all(|it| (it.database, it.name) != (database, name)).then_some(name)
    }

    fn spelt(&self, at: usize) -> String {
        format!("{}.{}", self.tables[at].schema, self.tables[at].name)
    }

    fn childless_parent(&self, database: &str, outside: Option<usize>) -> Option<usize> {
        self.pick(|at, it| {
            let is_free = self.tables.iter().all(|other| other.parent != Some(at));
            it.database == database
                && it.is_partitioned
                && is_free
                && self.upwards(at).all(|it| Some(it) != outside)
        })
    }

    async fn create_table(&mut self) {
        let database = self.dice.pick(&DATABASES);
        let Some(name) = self.free_name(database) else { return };
        let schema = if database != "postgres" && self.dice.chance(0.2) { "archive" } else { "public" };
        let (parent, is_partitioned) = (self.childless_parent(database, None), self.dice.chance(0.4));
        let is_unlogged = !is_partitioned && parent.is_none() && self.dice.chance(0.15);
        let columns =
            parent.map_or("(id int)".into(), |it| format!("PARTITION OF {} DEFAULT", self.spelt(it)));
        let kind = if is_unlogged { "UNLOGGED" } else { "" };
        let by = if is_partitioned { "PARTITION BY RANGE (id)" } else { "" };
        self.run(database, format!("CREATE {kind} TABLE {schema}.{name} {columns} {by}")).await;
        self.tables.push(Table { database, schema, name, parent, is_partitioned, is_unlogged });
    }

    async fn alter_table(&mut self) {
        let Some(at) = self.pick(|_, it| !it.is_unlogged) else { return };
        let (Table { database, parent, .. }, table) = (self.tables[at].clone(), self.spelt(at));
        let change = match (parent, self.childless_parent(database, Some(at)), self.free_name(database)) {
            (.., Some(name)) => {
                self.tables[at].name = name;
                format!("{table} RENAME TO {name}")
            }
            (Some(parent), ..) => {
                self.tables[at].parent = None;
                format!("{} DETACH PARTITION {table}", self.spelt(parent))
            }
            (None, Some(parent), _) => {
                self.tables[at].parent = Some(parent);
                format!("{} ATTACH PARTITION {table} DEFAULT", self.spelt(parent))
            }
            _ => return,
        };
        self.run(database, format!("ALTER TABLE {change}")).await;
    }

    async fn add_feed(&mut self, database: &'static str) {
        let is_all = self.dice.chance(0.3);
        let (members, definition) = if database == "postgres" && self.dice.chance(0.8) {
            let choices: [(_, &[_]); 4] = [
                ("*", &DATABASES),
                ("s*, postgres", &["shop", "postgres"]),
                ("????", &["shop", "mill"]),
                ("m*", &["mill"]),
            ];
            let (patterns, databases) = self.dice.pick(&choices);
            let names = Vec::from_iter(NAMES.into_iter().filter(|&it| it == "a" || self.dice.chance(0.4)));
            let tables = if is_all { "ALL TABLES".into() } else { format!("TABLE {}", names.join(", ")) };
            let names = Some(names).filter(|_| !is_all);
            (Members::OfFleet { databases, names }, format!("FOR {tables} WITH (databases = '{patterns}')"))
        } else if is_all {
            (Members::All, "FOR ALL TABLES".into())
        } else {
            (Members::Tables(BTreeSet::new()), String::new())
        };
        let (slot, name) = (format!("slot{}", self.feeds.len()), format!("feed{}", self.feeds.len()));
        self.run(database, format!("CREATE PUBLICATION {name} {definition}")).await;
        let create = CREATE.replace("'slot'", &format!("'{slot}'"));
        assert_eq!(ask_as(self.cluster, "postgres", database, &create).await, slot);
        self.feeds.push(Feed { database, name, members, stream: None, position: 0, due: Vec::new() });
    }

    async fn alter_publication(&mut self) {
        let at = self.dice.within(0..self.feeds.len());
        let (database, name) = (self.feeds[at].database, self.feeds[at].name.clone());
        let table =
            self.pick(|_, it| it.database == database && !it.is_unlogged).map(|it| (it, self.spelt(it)));
        let change = match (&mut self.feeds[at].members, table) {
            (Members::Tables(tables), Some((table, spelt))) if self.dice.chance(0.7) => {
                let adds = !tables.remove(&table) && tables.insert(table);
                format!("{} TABLE {spelt}", if adds { "ADD" } else { "DROP" })
            }
            _ => {
                self.feeds[at].name = format!("renamed{}", self.said.len());
                format!("RENAME TO {}", self.feeds[at].name)
            }
        };
        self.run(database, format!("ALTER PUBLICATION {name} {change}")).await;
    }

    /// One transaction, which reaches each table through itself or one above it.
    async fn write(&mut self) {
        let (mut sql, mut changes) = (String::new(), Vec::new());
        for _ in 0..3 {
            let Some(at) = self.pick(|_, it| !it.is_partitioned) else { return };
            let through = &self.tables[self.dice.pick(&Vec::from_iter(self.upwards(at)))];
            let table = format!("{}.{}.{}", through.database, through.schema, through.name);
            self.numbers += 1;
            if self.dice.chance(0.15) {
                sql += &format!("TRUNCATE {table};");
                changes.push((at, "T".into()));
            } else {
                sql += &format!("INSERT INTO {table} VALUES ({});", self.numbers);
                changes.push((at, format!("I{}", self.numbers)));
            }
        }
        self.run("postgres", sql).await;
        for at in 0..self.feeds.len() {
            let sent = |(table, change): &(usize, String)| {
                Some(format!("{} {change}", self.called(&self.feeds[at], *table)?))
            };
            let due = BTreeSet::from_iter(changes.iter().filter_map(sent));
            self.feeds[at].due.extend(Some(due).filter(|it| !it.is_empty()));
        }
    }

    /// Returns how many transactions the consumer got.
    async fn check(&mut self, at: usize) -> usize {
        let (cluster, feed, story) = (self.cluster, &self.feeds[at], self.said.join("\n"));
        let list = format!(
            "SELECT schemaname || '.' || tablename FROM pg_publication_tables WHERE pubname = '{}'",
            feed.name
        );
        let listed = ask_as(cluster, "postgres", feed.database, &list).await;
        assert_eq!(
            BTreeSet::from_iter(listed.split_whitespace().map(String::from)),
            BTreeSet::from_iter((0..self.tables.len()).filter_map(|table| self.called(feed, table))),
            "the tables of {} after\n{story}",
            feed.name
        );

        let feed = &mut self.feeds[at];
        let Lsn(now) =
            ask_as(cluster, "postgres", "postgres", "SELECT pg_current_wal_lsn()").await.parse().unwrap();
        let (login, mut got) =
            (Login { user: "postgres".into(), database: feed.database.into(), password: None }, Vec::new());
        while feed.position < now {
            let is_new = feed.stream.is_none();
            if is_new {
                let (stream, slot) = (cluster.connect(0).unwrap(), format!("slot{at}"));
                feed.stream =
                    Some(Consumer::start(stream, &login, &slot, &feed.name, feed.position).await.unwrap());
            }
            match feed.stream.as_mut().unwrap().next().await {
                Ok(Event::Reached(position)) => feed.position = feed.position.max(position),
                Ok(Event::Transaction { changes, end, .. }) => {
                    feed.position = end;
                    got.push(BTreeSet::from_iter(changes.into_iter().map(|it| {
                        let row = String::from_iter(it.row.into_iter().flatten());
                        format!("{}.{} {}{row}", it.table.schema, it.table.name, it.kind)
                    })));
                }
                // Its publication was renamed, or it has been left alone for too long.
                Err(failure) => {
                    assert!(!is_new, "{failure} after\n{story}");
                    feed.stream = None;
                }
            }
        }
        feed.stream.take_if(|_| self.dice.chance(0.5));
        assert_eq!(got, std::mem::take(&mut feed.due), "the changes of {} after\n{story}", feed.name);
        got.len()
    }
}

#[test]
fn every_feed_carries_and_lists_exactly_its_tables() {
    let mut transactions = 0;
    for seed in 0..12 {
        on_one_node(100 * SECOND, async |cluster| {
            let (tables, feeds, said) = Default::default();
            let mut world = World { cluster, dice: Dice::new(seed), tables, feeds, said, numbers: 0 };
            for database in ["shop", "mill"] {
                world.run(database, "DROP TABLE balance; CREATE SCHEMA archive".into()).await;
            }
            for _ in 0..12 {
                world.create_table().await;
            }
            for database in ["shop", "shop", "postgres", "postgres"] {
                world.add_feed(database).await;
            }
            for _ in 0..100 {
                match world.dice.within(0..12) {
                    0 => world.create_table().await,
                    1 | 2 => world.alter_table().await,
                    3..=5 => world.alter_publication().await,
                    6 => transactions += world.check(world.dice.within(0..4)).await,
                    _ => world.write().await,
                }
            }
            for at in 0..4 {
                transactions += world.check(at).await;
            }
        });
    }
    assert!(transactions > 500, "only {transactions} transactions were published");
}
