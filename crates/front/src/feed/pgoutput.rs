//! Turns windows of commits into the messages of PostgreSQL's `pgoutput`, a few at a time.

use std::{collections::VecDeque, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use host::{Map, Set};
use sql::{
    ALWAYS_THERE, Answer, Command, PUBLIC,
    feed::{Described, DescribedColumn, Event, Lsn, Operation, Operations, Publication, Record, records},
};
use values::{Result, SqlError, SqlState, Type, fail};

use super::{
    Commit, Scope,
    lookup::{self, Lack, Lookup},
    wanted::Wanted,
};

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
    /// A hash of its schema and its name.
    called: u64,
    operations: Operations,
    /// The message that describes it, until that has been sent.
    unsent: Option<Box<[u8]>>,
    /// Its name, if it has row security.
    guarded: Option<Box<str>>,
}

impl Relation {
    /// For each change of its rows.
    fn check_rights(&self, database: &str, bypasses_row_security: bool) -> Result<()> {
        match &self.guarded {
            Some(name) if !bypasses_row_security && self.operations != Operations::default() => {
                fail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied for table {name} of database {database}: it has row security"
                )
            }
            _ => Ok(()),
        }
    }
}

/// The transaction that is being spelt.
#[derive(Default)]
struct Open {
    commit: Lsn,
    /// The position of its next record. Consumers that resume in the middle of a transaction need each to have its own.
    next: Lsn,
    has_begun: bool,
    /// The tables of one TRUNCATE must be named together, or their foreign keys would forbid it. Each is an oid, and
    /// what that was [called](Relation::called).
    truncated: Vec<(u32, u64)>,
    truncation_options: u8,
    /// Descriptions that wait until those tables' old names have been emptied, each after its oid and its position.
    renamed: Vec<(u32, Lsn, Box<[u8]>)>,
    /// The tables that it has described in the database whose part is being spelt, and how.
    described: Vec<(u32, Bytes)>,
    /// What that part's next record needs, with the answers so far.
    lack: Option<(Lack, Vec<Answer>)>,
}

/// A drop of format 12 may belong to any transaction across databases that has its stamp, so those are sent as one.
fn join_around_drop(of_a_stamp: &mut [(Lsn, Commit)], from: Lsn) -> Result<()> {
    let alone = of_a_stamp.partition_point(|(_, commit)| commit.transaction == 0);
    let across = &mut of_a_stamp[alone..];
    let (first, last) = match &*across {
        [(first, _), .., (last, commit)] if commit.transaction == pages::Rows::UNNUMBERED => (*first, *last),
        _ => return Ok(()),
    };
    if first < from && from <= last {
        let message =
            format!("the transaction at {last} cannot be sent, since a part of it may have been sent before");
        return Err(SqlError::new(SqlState::WRONG_OBJECT_STATE, message).with_hint(format!(
            "Put its rows right at the consumer, and pass it with pg_replication_slot_advance to '{}'.",
            last.next()
        )));
    }
    across.iter_mut().for_each(|(at, _)| *at = last);
    Ok(())
}

pub struct Encoder {
    pub wanted: Wanted,
    relations: Map<(Arc<str>, u32), Relation>,
    /// The databases in which a relation rests on a lineage that was looked up.
    looked_into: Set<Arc<str>>,
    oids_given: u32,
    /// Each with the position at which its transaction commits.
    commits: VecDeque<(Lsn, Commit)>,
    open: Option<Open>,
    /// When it was given those commits.
    loaded_at: u64,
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
        let (relations, looked_into, oids_given, commits, open) = Default::default();
        Ok(Self {
            wanted: Wanted::new(own, names),
            relations,
            looked_into,
            oids_given,
            commits,
            open,
            loaded_at: 0,
        })
    }

    /// See [`Wanted::heed`].
    pub fn heed(&mut self, publications: Vec<Publication>) -> Result<bool> {
        let has_changed = self.wanted.heed(publications)?;
        if has_changed {
            self.check_tables_again();
        }
        Ok(has_changed)
    }

    /// See [`Wanted::enforce`].
    pub fn enforce(&mut self, publications: Vec<Publication>) -> bool {
        let has_changed = self.wanted.enforce(publications);
        if has_changed {
            self.check_tables_again();
        }
        has_changed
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
    pub fn load(&mut self, mut commits: Vec<Commit>, from: Lsn, now: u64) -> Result<()> {
        self.loaded_at = now;
        commits.sort_unstable_by(|a, b| {
            (a.stamp, a.transaction, &a.database).cmp(&(b.stamp, b.transaction, &b.database))
        });
        let (mut last, mut rank) = (None, 0);
        let place = |commit: Commit| {
            rank = match last.replace((commit.stamp, commit.transaction)) {
                // Only its stamp ties a drop of format 12 to the rest of its transaction.
                Some((stamp, transaction @ 1..))
                    if stamp == commit.stamp
                        && [transaction, pages::Rows::UNNUMBERED].contains(&commit.transaction) =>
                {
                    rank
                }
                // Transactions of one stamp are independent, so any beyond the last rank may as well be one.
                Some((stamp, _)) if stamp == commit.stamp => (rank + 1).min(Lsn::RANKS - 1),
                _ => 0,
            };
            (Lsn::of_commit(commit.stamp, rank), commit)
        };
        let mut placed = Vec::from_iter(commits.into_iter().map(place));
        for of_a_stamp in placed.chunk_by_mut(|(_, a), (_, b)| a.stamp == b.stamp) {
            join_around_drop(of_a_stamp, from)?;
        }
        placed.retain(|(at, commit)| *at >= from && !commit.rows.is_empty());
        self.commits = placed.into();
        Ok(())
    }

    /// Where the transaction commits that is being spelt, or is next.
    pub fn next_commit(&self) -> Option<Lsn> {
        self.commits.front().map(|(at, _)| *at)
    }

    /// What must be looked up, and [supplied](Self::supply), before it can spell any more.
    pub fn lacks(&self) -> Option<Lookup> {
        let (lack, answers) = self.open.as_ref()?.lack.as_ref()?;
        lack.lookup(&self.commits.front()?.1, answers.len())
    }

    pub fn supply(&mut self, found: Result<Answer>) -> Result<()> {
        let (Some((commit, part)), Some(Open { lack: Some((lack, answers)), .. })) =
            (self.commits.front(), &mut self.open)
        else {
            fail!(INTERNAL, "nothing was to be looked up")
        };
        let must_exist = matches!(lack, Lack::Tables(Event::Copied) | Lack::Rows(..));
        answers.push(match found {
            // The transaction itself has made it, or dropped it.
            Err(error) if error.state == SqlState::UNKNOWN_DATABASE && !must_exist => {
                Answer::counted(Command::Select, 0)
            }
            Err(error) if [SqlState::UNKNOWN_DATABASE, SqlState::CORRUPT].contains(&error.state) => {
                return Err(lookup::cannot_carry(&part.database, *commit, &error.message));
            }
            found => found?,
        });
        Ok(())
    }

    /// Spells the rest of that transaction, or as much as `budget` has bytes for, or up to what it [lacks](Self::lacks).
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
            Open { commit, next, ..Open::default() }
        });
        while let Some((_, mut part)) = self.commits.pop_front_if(|(at, _)| *at == commit) {
            while let Some(record) = { records(&part.rows).next() }.transpose()? {
                if *budget == 0
                    || !self.spell_record(&mut open, (&part, record), budget, bypasses_row_security, sink)?
                {
                    self.commits.push_front((commit, part));
                    self.open = Some(open);
                    return Ok(());
                }
                open.next = open.next.next();
                let length = record.size_in_bytes();
                part.rows.advance(length);
            }
            open.end_truncation(sink);
            open.described.clear();
        }
        open.end(sink);
        if self.relations.len() > MOST_RELATIONS {
            self.relations.clear();
        }
        Ok(())
    }

    /// Returns false if it has yet to be finished, once what it lacks has been looked up.
    fn spell_record(
        &mut self,
        open: &mut Open,
        (part, record): (&Commit, Record),
        budget: &mut usize,
        bypasses_row_security: bool,
        sink: &mut impl Sink,
    ) -> Result<bool> {
        *budget = budget.saturating_sub(RECORD_BYTES + record.body.len());
        let database = &part.database;
        let lack = match (open.lack.take(), record.operation) {
            (None, Some(operation)) => {
                let relation = self.relation(database, record.table)?;
                relation.check_rights(database, bypasses_row_security)?;
                open.change(relation, operation, record.body, sink);
                None
            }
            (None, None) => match Event::of(record) {
                Some(event) => self.meet(event, database, open.commit)?,
                None => {
                    open.described.push((record.table, part.rows.slice_ref(record.body)));
                    self.describe(part, record, &[])?
                }
            },
            (Some((Lack::Lineage(..), answers)), _) => self.describe(part, record, &answers)?,
            (Some((Lack::Tables(event), answers)), _) => {
                let descriptions = lookup::descriptions(&answers[0])?;
                // Those that the transaction has changed go by the names that it gave them.
                let changed = Set::from_iter(open.described.iter().map(|(table, _)| *table));
                let tables = records(&descriptions).collect::<Result<Vec<_>>>()?;
                for &table in tables.iter().filter(|it| !changed.contains(&it.table)) {
                    self.describe(part, table, &[])?;
                }
                match event {
                    Event::Copied => self.begin_copy(database, &tables)?,
                    _ => self.spell_drop(open, database, &tables, sink).map(|()| None)?,
                }
            }
            (Some((Lack::Rows(mut tables, sent), answers)), _) => {
                let (answer, (table, _)) = (&answers[0], &tables[tables.len() - 1]);
                if sent.is_some_and(|sent| !answer.window.as_ref().is_some_and(|it| it.follows(&sent))) {
                    fail!(RETRY, "the rest of the rows of database \"{database}\" can no longer be read");
                }
                let relation = self.relation(database, *table)?;
                for body in lookup::inserts(answer) {
                    *budget = budget.saturating_sub(RECORD_BYTES + body.len());
                    relation.check_rights(database, bypasses_row_security)?;
                    open.change(relation, Operation::Insert, &body, sink);
                }
                let sent = answer.window.as_deref().copied().filter(|it| it.has_more);
                tables.pop_if(|_| sent.is_none());
                (!tables.is_empty()).then_some(Lack::Rows(tables, sent))
            }
        };
        open.lack = lack.map(|lack| (lack, Vec::new()));
        Ok(open.lack.is_none())
    }

    fn relation(&mut self, database: &Arc<str>, table: u32) -> Result<&mut Relation> {
        match self.relations.get_mut(&(database.clone(), table)) {
            Some(relation) => Ok(relation),
            None => fail!(CORRUPT, "a changed row's table has not been described"),
        }
    }

    fn meet(&mut self, event: Event, database: &Arc<str>, commit: Lsn) -> Result<Option<Lack>> {
        if self.looked_into.remove(database) {
            let own = self.relations.iter_mut().filter(|((own, _), _)| own == database);
            own.for_each(|(_, relation)| relation.digest = blake3::hash(&[]));
        }
        let sent = self.wanted.operations_in(database);
        match event {
            Event::Copied => Ok(sent.has(Operation::Insert).then_some(Lack::Tables(event))),
            Event::Dropped => Ok(sent.has(Operation::Truncate).then_some(Lack::Tables(event))),
            Event::DroppedDamaged if sent != Operations::default() => Err(lookup::cannot_carry(
                database,
                commit,
                "It has been dropped, and its tables are not known.",
            )),
            Event::DroppedDamaged | Event::Republished | Event::Repartitioned | Event::Untraced => Ok(None),
        }
    }

    /// A copy is an insert of each row.
    fn begin_copy(&mut self, database: &Arc<str>, tables: &[Record]) -> Result<Option<Lack>> {
        let mut queries = Vec::new();
        for record in tables.iter().rev() {
            if self.relation(database, record.table)?.operations.has(Operation::Insert) {
                queries.push((record.table, lookup::query_for_rows(&Described::decode(record.body)?)));
            }
        }
        Ok((!queries.is_empty()).then_some(Lack::Rows(queries, None)))
    }

    /// A drop is one truncation of these tables, and of those that the transaction has changed. A consumer may have rows
    /// under each name that one of them has had since.
    fn spell_drop(
        &mut self,
        open: &mut Open,
        database: &Arc<str>,
        tables: &[Record],
        sink: &mut impl Sink,
    ) -> Result<()> {
        let (changed, mut names, mut ids) =
            (std::mem::take(&mut open.described), Set::default(), Set::default());
        let latest_first = changed.iter().rev().map(|(id, body)| (*id, &body[..]));
        for (id, body) in latest_first.chain(tables.iter().map(|it| (it.table, it.body))) {
            let (table, is_latest) = (Described::decode(body)?, ids.insert(id));
            if names.insert((table.schema.clone(), table.name.clone())) {
                let relation = match is_latest {
                    true => self.relation(database, id)?,
                    false => &mut self.new_relation(database, table, None),
                };
                open.change(relation, Operation::Truncate, &[0], sink);
            }
        }
        open.end_truncation(sink);
        Ok(())
    }

    /// `looked_up` has the answers for the table's lineage, if it has lacked that.
    fn describe(&mut self, part: &Commit, record: Record, looked_up: &[Answer]) -> Result<Option<Lack>> {
        let key = (part.database.clone(), record.table);
        let mut digest = blake3::hash(record.body);
        if self.relations.get(&key).is_some_and(|known| known.digest == digest) {
            return Ok(None);
        }
        let (database, mut table) = (&*key.0, Described::decode(record.body)?);
        if !looked_up.is_empty() {
            self.looked_into.insert(part.database.clone());
            let holds;
            (table.lineage, holds) = lookup::lineage(&table, looked_up)?;
            digest = if holds { digest } else { blake3::hash(&[]) };
        } else if table.lacks_lineage && self.wanted.depends_on_lineage(database, &table) {
            let later = Some(self.loaded_at).filter(|&it| it > part.stamp);
            let moments = [part.stamp - 1, part.stamp].into_iter().chain(later);
            return Ok(Some(Lack::Lineage(record.table, moments.collect())));
        }
        let own_oid = (*self.wanted.own != *ALWAYS_THERE).then_some(key.1);
        let oid = self.relations.get(&key).map(|known| known.oid).or(own_oid);
        let relation = Relation { digest, ..self.new_relation(database, table, oid) };
        self.relations.insert(key, relation);
        Ok(None)
    }

    fn new_relation(&mut self, database: &str, table: Described, oid: Option<u32>) -> Relation {
        let operations = self.wanted.operations(database, &table);
        let is_published = operations != Operations::default();
        let oid = oid.unwrap_or_else(|| {
            self.oids_given += 1;
            FIRST_OID + self.oids_given
        });
        let schema = schema_in_feed(&self.wanted.own, database, table.schema.as_deref());
        let unsent =
            is_published.then(|| relation_message(oid, &schema, &table, *self.wanted.own == *database));
        let called = blake3::hash([&schema, "\0", &table.name].concat().as_bytes()).as_slice().get_u64();
        let guarded = table.has_row_security.then(|| table.name.into());
        Relation { oid, digest: blake3::hash(&[]), called, operations, unsent, guarded }
    }

    fn check_tables_again(&mut self) {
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
            if self.truncated.iter().any(|&(oid, called)| oid == relation.oid && called != relation.called)
                || self.renamed.iter().any(|(oid, ..)| *oid == relation.oid)
            {
                self.renamed.push((relation.oid, self.next, message));
            } else {
                self.send(Lsn(0), [&message, &[]], sink);
            }
        }
        match (operation, body) {
            (Operation::Truncate, &[options]) => {
                self.truncation_options = options;
                self.truncated.retain(|(earlier, _)| *earlier != relation.oid);
                self.truncated.push((relation.oid, relation.called));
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
            self.truncated.drain(..).for_each(|(oid, _)| message.put_u32(oid));
            // Each time it names them all, since foreign keys may tie any to any other.
            for (_, at, description) in std::mem::take(&mut self.renamed) {
                self.send(Lsn(at.0 - 1), [&message, &[]], sink);
                self.send(Lsn(0), [&description, &[]], sink);
            }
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
