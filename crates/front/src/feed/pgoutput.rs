//! Turns windows of commits into the messages of PostgreSQL's `pgoutput`, a few at a time.

use std::{collections::VecDeque, sync::Arc};

use bytes::{Buf, BufMut};
use host::Map;
use sql::{
    ALWAYS_THERE, PUBLIC,
    feed::{Described, DescribedColumn, Lsn, Operation, Operations, Publication, Record, records},
};
use values::{Result, SqlError, Type, fail};

use super::{Commit, Scope, wanted::Wanted};

/// Beyond this it forgets them all, and describes each again.
const MOST_RELATIONS: usize = 500_000;
const RELATION_BYTES: usize = 100;
/// What a record counts for beside its bytes, towards the end of a turn.
const RECORD_BYTES: usize = 50;
const FIRST_OID: u32 = 16_384;

/// Takes a message's position, its transaction's id, and its bytes in two parts.
pub trait Sink: FnMut(Lsn, u32, [&[u8]; 2]) {}
impl<F: FnMut(Lsn, u32, [&[u8]; 2])> Sink for F {}

/// What the consumer knows of a table.
struct Relation {
    oid: u32,
    digest: blake3::Hash,
    operations: Operations,
    /// The message that describes it, until that has been sent.
    unsent: Option<Box<[u8]>>,
}

/// The transaction that is being spelt.
struct Open {
    commit: Lsn,
    /// The position of its next record. Consumers that resume in the middle of a transaction need each to have its own.
    next: Lsn,
    has_begun: bool,
    /// The tables of one TRUNCATE must be named together, or their foreign keys would forbid it.
    truncated: Vec<u32>,
    truncation_options: u8,
}

pub struct Encoder {
    wanted: Wanted,
    relations: Map<(Arc<str>, u32), Relation>,
    oids_given: u32,
    /// Each with the position at which its transaction commits.
    commits: VecDeque<(Lsn, Commit)>,
    open: Option<Open>,
}

impl Encoder {
    pub fn new(own: &Arc<str>, options: &[(String, String)]) -> Result<Self> {
        let (mut names, mut version) = (Vec::new(), "0");
        for (name, value) in options {
            match &**name {
                "proto_version" => version = value,
                "publication_names" => names = sql::scan::split_names(value, ',').unwrap_or_default(),
                "binary" if Type::Bool.parse_text(value, &Default::default())?.bool() => {
                    return Err(SqlError::unsupported("pgoutput's binary values", "Leave the option out."));
                }
                // Only whole transactions are ever sent, and none has a message or an origin.
                "binary" | "streaming" | "two_phase" | "messages" | "origin" => {}
                _ => fail!(INVALID_PARAMETER, "unrecognized pgoutput option: {name}"),
            }
        }
        if !["1", "2", "3", "4"].contains(&version) {
            fail!(
                NOT_SUPPORTED,
                "client sent proto_version={version:.20} but we only support protocols 1 to 4"
            );
        } else if names.is_empty() {
            fail!(INVALID_PARAMETER, "publication_names parameter missing");
        }
        let (relations, oids_given, commits, open) = Default::default();
        Ok(Self { wanted: Wanted::new(own, names), relations, oids_given, commits, open })
    }

    /// See [`Wanted::heed`].
    pub fn heed(&mut self, publications: Vec<Publication>) -> Result<bool> {
        let has_changed = self.wanted.heed(publications)?;
        if has_changed {
            self.check_tables_again();
        }
        Ok(has_changed)
    }

    /// The names of the publications that it is for, as one text.
    pub fn publications(&self) -> String {
        format!("{:?}", self.wanted.names)
    }

    pub fn scope(&self) -> Scope {
        self.wanted.scope()
    }

    /// Without its commits, which are [counted](super::Window::is_counted) already.
    pub fn size_in_bytes(&self) -> usize {
        self.relations.len() * RELATION_BYTES
    }

    /// Takes all the commits of a window, and keeps the transactions that commit at `from` or later.
    pub fn load(&mut self, mut commits: Vec<Commit>, from: Lsn) {
        commits.sort_unstable_by(|a, b| {
            (a.stamp, a.transaction, &a.database).cmp(&(b.stamp, b.transaction, &b.database))
        });
        let (mut last, mut rank) = (None, 0);
        let place = |commit: Commit| {
            rank = match last.replace((commit.stamp, commit.transaction)) {
                Some((stamp, transaction @ 1..))
                    if (stamp, transaction) == (commit.stamp, commit.transaction) =>
                {
                    rank
                }
                // Transactions of one stamp are independent, so any beyond the last rank may as well be one.
                Some((stamp, _)) if stamp == commit.stamp => (rank + 1).min(Lsn::RANKS - 1),
                _ => 0,
            };
            (Lsn::of_commit(commit.stamp, rank), commit)
        };
        self.commits = commits
            .into_iter()
            .map(place)
            .filter(|(at, commit)| *at >= from && !commit.rows.is_empty())
            .collect();
    }

    /// Where the transaction commits that is being spelt, or is next.
    pub fn next_commit(&self) -> Option<Lsn> {
        self.commits.front().map(|(at, _)| *at)
    }

    /// Spells the rest of that transaction, or as much as `budget` has bytes for.
    pub fn spell(
        &mut self,
        budget: &mut usize,
        bypasses_row_security: bool,
        sink: &mut impl Sink,
    ) -> Result<()> {
        let Some(commit) = self.next_commit() else { return Ok(()) };
        let mut open = self.open.take().unwrap_or_else(|| {
            let parts = self.commits.iter().take_while(|(at, _)| *at == commit);
            let next =
                Lsn(commit.0.saturating_sub(parts.map(|(_, part)| records(&part.rows).count() as u64).sum()));
            Open { commit, next, has_begun: false, truncated: Vec::new(), truncation_options: 0 }
        });
        while let Some((_, mut part)) = self.commits.pop_front_if(|(at, _)| *at == commit) {
            while let Some(record) = { records(&part.rows).next() }.transpose()? {
                if *budget == 0 {
                    self.commits.push_front((commit, part));
                    self.open = Some(open);
                    return Ok(());
                }
                *budget = budget.saturating_sub(RECORD_BYTES + record.body.len());
                let key = (part.database.clone(), record.table);
                match (record.operation, self.relations.get_mut(&key)) {
                    (None, _) => self.describe(key, record.body, bypasses_row_security)?,
                    (Some(operation), Some(relation)) => open.change(relation, operation, record.body, sink),
                    (Some(_), None) => fail!(CORRUPT, "a changed row's table has not been described"),
                }
                open.next = open.next.next();
                let length = record.size_in_bytes();
                part.rows.advance(length);
            }
            open.end_truncation(sink);
        }
        open.end(sink);
        if self.relations.len() > MOST_RELATIONS {
            self.relations.clear();
        }
        Ok(())
    }

    fn describe(
        &mut self,
        key: (Arc<str>, u32),
        description: &[u8],
        bypasses_row_security: bool,
    ) -> Result<()> {
        let (digest, known) = (blake3::hash(description), self.relations.get(&key));
        if known.is_some_and(|known| known.digest == digest) {
            return Ok(());
        }
        let (database, table) = (&*key.0, Described::decode(description)?);
        let operations = self.wanted.operations(database, &table);
        let is_published = operations != Operations::default();
        if is_published && table.has_row_security && !bypasses_row_security {
            fail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for table {} of database {database}: it has row security",
                table.name
            );
        }
        let (is_fleet, is_own) = (*self.wanted.own == *ALWAYS_THERE, *self.wanted.own == *database);
        let oid = known.map(|known| known.oid).or((!is_fleet).then_some(key.1)).unwrap_or_else(|| {
            self.oids_given += 1;
            FIRST_OID + self.oids_given
        });
        let schema = schema_in_feed(&self.wanted.own, database, table.schema.as_deref());
        let unsent = is_published.then(|| relation_message(oid, &schema, &table, is_own));
        self.relations.insert(key, Relation { oid, digest, operations, unsent });
        Ok(())
    }

    /// For one whose publications have changed, or who has lost the right to bypass row security.
    pub fn check_tables_again(&mut self) {
        self.relations.values_mut().for_each(|relation| relation.digest = blake3::hash(&[]));
    }
}

impl Open {
    fn send(&mut self, at: Lsn, message: [&[u8]; 2], sink: &mut impl Sink) {
        let id = self.commit.transaction_id();
        if !std::mem::replace(&mut self.has_begun, true) {
            let mut begin = [b'B'; 21];
            let mut fields = &mut begin[1..];
            fields.put_u64(self.commit.0);
            fields.put_u64(self.commit.time());
            fields.put_u32(id);
            sink(self.next, id, [&begin, &[]]);
        }
        sink(at, id, message);
    }

    fn change(&mut self, relation: &mut Relation, operation: Operation, body: &[u8], sink: &mut impl Sink) {
        if !relation.operations.has(operation) {
            return;
        } else if operation != Operation::Truncate || body != [self.truncation_options] {
            self.end_truncation(sink);
        }
        if let Some(message) = relation.unsent.take() {
            self.send(Lsn(0), [&message, &[]], sink);
        }
        match (operation, body) {
            (Operation::Truncate, &[options]) => {
                self.truncation_options = options;
                self.truncated.retain(|earlier| *earlier != relation.oid);
                self.truncated.push(relation.oid);
            }
            _ => {
                let [a, b, c, d] = relation.oid.to_be_bytes();
                self.send(self.next, [&[Record::kind(operation), a, b, c, d], body], sink);
            }
        }
    }

    fn end_truncation(&mut self, sink: &mut impl Sink) {
        if !self.truncated.is_empty() {
            let mut message = vec![Record::kind(Operation::Truncate)];
            message.put_u32(self.truncated.len() as u32);
            message.push(self.truncation_options);
            self.truncated.drain(..).for_each(|oid| message.put_u32(oid));
            self.send(Lsn(self.next.0 - 1), [&message, &[]], sink);
        }
    }

    fn end(mut self, sink: &mut impl Sink) {
        if self.has_begun {
            let fields = [self.commit.0, self.commit.next().0, self.commit.time()].map(u64::to_be_bytes);
            self.send(self.commit.next(), [b"C\0", fields.as_flattened()], sink);
        }
    }
}

/// What a consumer that is connected to `own` calls a database's schema. `None` stands for `public`.
pub fn schema_in_feed(own: &str, database: &str, schema: Option<&str>) -> String {
    match schema {
        _ if database == own => schema.unwrap_or(PUBLIC).into(),
        Some(schema) => format!("{database}.{schema}"),
        None => database.into(),
    }
}

fn relation_message(oid: u32, schema: &str, table: &Described, is_own: bool) -> Box<[u8]> {
    let mut message = vec![b'R'];
    message.put_u32(oid);
    message.extend([schema, "\0", &table.name, "\0", if table.is_full { "f" } else { "d" }].concat().bytes());
    message.put_u16(table.columns.len() as u16);
    for DescribedColumn { name, ty, modifier, domain, is_key } in &table.columns {
        message.push((*is_key).into());
        message.extend(name.bytes().chain([0]));
        // The consumer could not look up another database's own types.
        message.put_u32(match ty {
            _ if is_own => domain.unwrap_or(ty.oid()),
            _ if ty.oid() < FIRST_OID => ty.oid(),
            _ if ty.element().is_some() => Type::Array(&Type::Text).oid(),
            _ => Type::Text.oid(),
        });
        message.put_i32(if is_own && domain.is_some() { -1 } else { *modifier });
    }
    message.into()
}
