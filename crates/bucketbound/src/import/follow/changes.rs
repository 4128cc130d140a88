//! Turns the slot's messages into statements for a connection to `postgres`, and gathers whole transactions of them.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use pgoutput::{Field, Message, Shape};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::{horizon::Horizon, transaction::Statement};
use crate::{
    client::printable,
    import::{inventory::Relation, survey::Tenant},
};

/// Month-end at 40,000 transactions a second fills it in one second.
const BATCH_BYTES: usize = 12 << 20;
/// The cluster would refuse more, so there is no use in holding it.
const TRANSACTION_BYTES: usize = 64 << 20;
pub const START_OVER: &str = "Drop that database in the cluster, and run this again";

/// No statement touches two databases, so only the order within each matters.
#[derive(Default)]
pub struct Batch<'a> {
    pub databases: BTreeMap<&'a str, Vec<Statement>>,
    pub transactions: u64,
    /// How far the log has been read.
    pub end: u64,
    /// When its first transaction committed.
    pub time: Option<u64>,
    bytes: usize,
}

impl<'a> Batch<'a> {
    pub fn is_full(&self, most_transactions: u64) -> bool {
        self.bytes >= BATCH_BYTES || self.transactions >= most_transactions
    }

    fn add(&mut self, database: &'a str, statements: Vec<Statement>) {
        self.bytes += statements.iter().map(|it| it.sql.len()).sum::<usize>();
        self.databases.entry(database).or_default().extend(statements);
    }
}

pub struct Followed<'a> {
    pub tenant: &'a Tenant,
    pub attempt: &'a str,
    pub horizon: Arc<Horizon>,
}

/// It lasts as long as one connection to the slot.
pub struct Changes<'a> {
    tables: HashMap<u32, (&'a Tenant, &'a Relation, Arc<Horizon>)>,
    described: HashMap<u32, Table<'a>>,
    /// The id of the transaction that is arriving, and where it committed.
    open: Option<(u32, u64)>,
    arriving: Batch<'a>,
    pub whole: Batch<'a>,
}

impl<'a> Changes<'a> {
    pub fn new(followed: &BTreeMap<&'a str, Followed<'a>>) -> Self {
        let tables = followed.values().flat_map(|it| {
            it.tenant.tables.iter().map(move |table| (table.oid, (it.tenant, table, it.horizon.clone())))
        });
        Self {
            tables: tables.collect(),
            described: HashMap::new(),
            open: None,
            arriving: Batch::default(),
            whole: Batch::default(),
        }
    }

    pub fn reach(&mut self, position: u64) {
        if self.open.is_none() {
            self.whole.end = self.whole.end.max(position);
        }
    }

    pub fn take(&mut self, message: Message) -> Result<()> {
        match message {
            Message::Begin { committed_at, id } => self.open = Some((id, committed_at)),
            Message::Commit { end, time } => self.commit(end, time),
            Message::Relation(oid, shape) => {
                if let Some((tenant, relation, _)) = self.tables.get(&oid) {
                    self.described.insert(oid, Table::new(&tenant.name, relation, shape));
                }
            }
            Message::Insert(oid, new) => self.change(oid, |table| Ok(vec![table.insert(&new)?]))?,
            Message::Update(oid, old, new) => {
                self.change(oid, |table| table.update(old.as_deref().unwrap_or(&new), &new))?
            }
            Message::Delete(oid, old) => self.change(oid, |table| Ok(vec![table.delete(&old)?]))?,
            Message::Truncate(oids) => {
                let mut emptied = BTreeMap::<_, (_, Vec<_>)>::new();
                for (tenant, table) in oids.into_iter().filter_map(|oid| self.lacking(oid)) {
                    emptied.entry(&tenant.name).or_insert((tenant, Vec::new())).1.push(table);
                }
                for (tenant, tables) in emptied.into_values() {
                    self.arriving.add(&tenant.name, truncation(tenant, tables));
                }
            }
            Message::Other => {}
        }
        Ok(())
    }

    fn commit(&mut self, end: u64, time: u64) {
        let databases = std::mem::take(&mut self.arriving).databases;
        if !databases.is_empty() {
            self.whole.transactions += 1;
            self.whole.time.get_or_insert(time);
        }
        for (database, statements) in databases {
            self.whole.add(database, statements);
        }
        self.open = None;
        self.reach(end);
    }

    /// The table and its database, unless that was loaded with the arriving transaction in it.
    fn lacking(&self, oid: u32) -> Option<(&'a Tenant, &'a Relation)> {
        let ((tenant, table, horizon), (id, committed_at)) = self.tables.get(&oid).zip(self.open)?;
        (!horizon.saw(id, committed_at)).then_some((tenant, table))
    }

    fn change(&mut self, oid: u32, write: impl Fn(&Table) -> Result<Vec<Statement>>) -> Result<()> {
        let Some((Tenant { name: database, .. }, _)) = self.lacking(oid) else { return Ok(()) };
        let table = self.described.get(&oid).context("pgoutput has sent a row before its table")?;
        ensure!(
            table.is_as_loaded,
            "the columns of {} have changed at the source. {START_OVER}",
            printable(&table.name)
        );
        self.arriving.add(database, write(table)?);
        ensure!(
            self.arriving.bytes <= TRANSACTION_BYTES,
            "a transaction in {} is too large to be applied whole. {START_OVER}",
            printable(database)
        );
        Ok(())
    }
}

/// Tables that refer to each other can only be emptied together. The slot names partitions alone, but it is their parent that refers.
fn truncation<'a>(tenant: &'a Tenant, mut tables: Vec<&'a Relation>) -> Vec<Statement> {
    let mut oids = HashSet::<u32>::from_iter(tables.iter().map(|table| table.oid));
    let is_emptied = |oids: &HashSet<u32>, parent: &Relation| {
        let mut parts = tenant
            .tables
            .iter()
            .chain(&tenant.partitioned)
            .filter(|it| it.parent == Some(parent.oid))
            .peekable();
        !oids.contains(&parent.oid) && parts.peek().is_some() && parts.all(|part| oids.contains(&part.oid))
    };
    while let Some(parent) = tenant.partitioned.iter().find(|parent| is_emptied(&oids, parent)) {
        oids.insert(parent.oid);
        tables.push(parent);
    }
    let names = Vec::from_iter(tables.iter().map(|table| full_name(&tenant.name, table))).join(", ");
    // A table cannot be emptied while checks of its rows are deferred. Those of others may not pass yet.
    tables.retain(|table| !table.deferrable_keys.is_empty());
    let keys = match tables.iter().all(|table| table.new_schema == sql::PUBLIC) {
        true => {
            Vec::from_iter(tables.iter().flat_map(|it| &it.deferrable_keys).map(|it| escape_identifier(it)))
                .join(", ")
        }
        // A connection to `postgres` has no name for them.
        false => "ALL".into(),
    };
    let set = |mode| (!keys.is_empty()).then(|| format!("SET CONSTRAINTS {keys} {mode};"));
    let statements = [set("IMMEDIATE"), Some(format!("TRUNCATE {names};")), set("DEFERRED")];
    statements.into_iter().flatten().map(|sql| Statement::new(sql, false)).collect()
}

fn full_name(database: &str, relation: &Relation) -> String {
    format!("{}.{}", escape_identifier(database), relation.in_cluster())
}

/// One that the slot has described.
struct Table<'a> {
    name: String,
    quoted_columns: Vec<String>,
    /// An INSERT as far as its rows.
    insertion: String,
    is_as_loaded: bool,
    relation: &'a Relation,
    shape: Shape,
}

impl<'a> Table<'a> {
    fn new(database: &str, relation: &'a Relation, shape: Shape) -> Self {
        let (name, now) =
            (full_name(database, relation), shape.columns.iter().map(|it| (&it.name, it.data_type)));
        Self {
            insertion: format!("INSERT INTO {name} ({}) OVERRIDING SYSTEM VALUE", relation.column_list()),
            name,
            quoted_columns: shape.columns.iter().map(|it| escape_identifier(&it.name)).collect(),
            is_as_loaded: now.eq(relation.columns.iter().map(|it| (&it.name, it.data_type))),
            relation,
            shape,
        }
    }

    fn is_key(&self, at: usize) -> bool {
        if self.shape.is_full {
            self.relation.columns[at].key.is_some()
        } else {
            self.shape.columns[at].is_key
        }
    }

    fn has_key(&self) -> bool {
        (0..self.shape.columns.len()).any(|at| self.is_key(at))
    }

    /// Each field, with its place and its column's quoted name.
    fn fields<'f>(&self, row: &[Field<'f>]) -> impl Iterator<Item = (usize, &String, Field<'f>)> {
        self.quoted_columns.iter().zip(row).enumerate().map(|(at, (name, &field))| (at, name, field))
    }

    fn insert(&self, new: &[Field]) -> Result<Statement> {
        let values = new.iter().copied().map(literal).collect::<Result<Vec<_>>>()?.join(", ");
        Ok(Statement::new([&self.insertion, " VALUES (", &values, ");"].concat(), false))
    }

    fn update(&self, old: &[Field], new: &[Field]) -> Result<Vec<Statement>> {
        if !self.has_key() {
            let whole = Vec::from_iter(
                old.iter().zip(new).map(|(&old, &new)| if new == Field::Unchanged { old } else { new }),
            );
            return Ok(vec![self.delete(old)?, self.insert(&whole)?]);
        }
        let (mut settings, mut condition) = (Vec::new(), self.condition(old)?);
        for (at, name, field) in self.fields(new) {
            if field == Field::Unchanged || self.is_key(at) && old.get(at) == Some(&field) {
                continue;
            }
            let equation = format!("{name} = {}", literal(field)?);
            // If such a column has drawn a new value, no row is found, which is reported.
            match self.relation.columns[at].is_fixed {
                true => condition += &format!(" AND {equation}"),
                false => settings.push(equation),
            }
        }
        let sql = match settings.is_empty() {
            true => format!("SELECT 1 FROM {} WHERE {condition};", self.name),
            false => {
                format!("UPDATE {} SET {} WHERE {condition};", self.name, settings.join(", "))
            }
        };
        Ok(vec![Statement::new(sql, true)])
    }

    fn delete(&self, old: &[Field]) -> Result<Statement> {
        let (name, columns) = (&self.name, self.relation.column_list());
        let delete = format!("DELETE FROM {name} WHERE {}", self.condition(old)?);
        let sql = match self.has_key() {
            true => delete + ";",
            // Only one of several equal rows is to go.
            false => format!(
                "WITH gone AS ({delete} RETURNING {columns}) {} SELECT * FROM gone OFFSET 1;",
                self.insertion
            ),
        };
        Ok(Statement::new(sql, self.has_key()))
    }

    /// Without a key, rows are told apart by their text: `json` has no `=`, and 1.0 equals 1.00.
    fn condition(&self, old: &[Field]) -> Result<String> {
        let has_key = self.has_key();
        let terms = self.fields(old).filter(|it| !has_key || self.is_key(it.0)).map(|(_, name, field)| {
            Ok(match field {
                _ if has_key => format!("{name} = {}", literal(field)?),
                Field::Null => format!("{name}::text IS NULL"),
                _ => format!("{name}::text IS NOT NULL AND concat({name}) = {}", literal(field)?),
            })
        });
        Ok(terms.collect::<Result<Vec<_>>>()?.join(" AND "))
    }
}

fn literal(field: Field) -> Result<String> {
    match field {
        Field::Null => Ok("NULL".into()),
        Field::Text(text) => Ok(escape_literal(text)),
        Field::Unchanged => bail!("pgoutput has left out a value that is needed"),
    }
}
