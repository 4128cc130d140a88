//! The reference model of a session: PostgreSQL's rules, one message at a time, and what a fault adds.
//!
//! It is told nothing of the faults, and takes them from the replies:
//!
//! - 40001 and 57014 may fall anywhere, and are then errors like any other. They may also leave a failed
//!   block where there was none, if ReadyForQuery says so.
//! - 40003 may fall only in a transaction that goes on to commit. Every later message up to that commit
//!   is refused too, and the transaction's rows land once, between any two later transactions, or never.

use std::collections::BTreeMap;

use super::{Conversation, Database, Message, Name, Row, Sql, trace::Trace};

const UNKNOWN: &str = "40003";
const CANCELED: &str = "57014";
const FAULTS: [&str; 3] = ["40001", CANCELED, UNKNOWN];

/// An SQLSTATE.
type Outcome<T = ()> = Result<T, &'static str>;
type Rows = Vec<(Database, Row)>;

/// Checks a conversation's replies, followed by those of its audit. Returns the faults that they show.
pub fn check(conversation: &Conversation, replies: &[String]) -> Result<Vec<&'static str>, String> {
    let audit = Message::Query(Conversation::AUDIT.into());
    let steps: Vec<_> = conversation.messages.iter().chain([&audit]).flat_map(steps).collect();
    let (mut readings, mut furthest) = (vec![Model::new(&steps, replies)], Trace::DEAF);
    while let Some(mut model) = readings.pop() {
        while model.at < steps.len() && model.trace.missed.is_none() {
            readings.extend(model.landings());
            model.step();
        }
        if model.trace.missed.is_none() && model.trace.read == replies.len() {
            return Ok(model.faults);
        } else if model.trace.read >= furthest.read {
            furthest = model.trace;
        }
    }
    let (before, after) = replies.split_at(furthest.read);
    let expected = furthest.missed.unwrap_or("nothing more".into());
    Err(format!(
        "{conversation}< {}\nThe model then expects {expected}, not {}",
        before.join(" "),
        after.join(" ")
    ))
}

/// A query is taken apart into its statements.
#[derive(Clone, Copy)]
enum Step<'a> {
    QueryStart,
    Statement { sql: Sql, is_alone: bool },
    QueryEnd { is_empty: bool },
    Extended(&'a Message),
}

fn steps(message: &Message) -> Vec<Step<'_>> {
    let Message::Query(statements) = message else { return vec![Step::Extended(message)] };
    let inner = statements.iter().map(|&sql| Step::Statement { sql, is_alone: statements.len() == 1 });
    [Step::QueryStart]
        .into_iter()
        .chain(inner)
        .chain([Step::QueryEnd { is_empty: statements.is_empty() }])
        .collect()
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Block {
    #[default]
    None,
    Open,
    /// With the error that its statements get.
    Failed(&'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum Dropping {
    Nothing,
    RestOfQuery,
    UntilSync,
}

#[derive(Clone, Copy, Default)]
struct Settings {
    path: Database,
    application: Option<u8>,
}

/// What ROLLBACK TO takes back.
#[derive(Clone, Default)]
struct Work {
    rows: Rows,
    /// As they will be if the transaction commits.
    settings: Settings,
    local_path: Option<Database>,
    read_only: bool,
}

#[derive(Clone, Default)]
struct Transaction {
    block: Block,
    work: Work,
    /// Each with the step that made it.
    savepoints: Vec<(Name, usize, Work)>,
    portals: BTreeMap<Name, Portal>,
    has_snapshot: bool,
    chained_read_only: bool,
}

#[derive(Clone)]
struct Portal {
    sql: Sql,
    path: Database,
    bound_at: usize,
    /// What it has yet to return.
    rows: Option<Vec<String>>,
    has_run: bool,
    error: Option<&'static str>,
}

#[derive(Clone)]
struct Model<'a> {
    steps: &'a [Step<'a>],
    at: usize,
    trace: Trace<'a>,
    dropping: Dropping,
    /// A query's last tag waits for the commit.
    tag: Option<String>,
    /// The step that committed a transaction with an unknown outcome, until we are past it.
    doubt_until: Option<usize>,

    statements: BTreeMap<Name, Sql>,
    settings: Settings,
    reported: Option<u8>,
    transaction: Transaction,
    /// No step has been taken in it.
    is_fresh: bool,
    stored: Rows,
    /// Of transactions that may yet land.
    in_doubt: Vec<Rows>,
    faults: Vec<&'static str>,
    /// When looking ahead: what the transaction has come to.
    foreseen: Option<Foreseen>,
}

#[derive(Clone)]
enum Foreseen {
    Commit(Rows),
    Rollback,
}

fn leads_out(sql: Sql) -> bool {
    matches!(sql, Sql::End { .. } | Sql::RollbackTo(_))
}

fn description(sql: Sql) -> &'static str {
    match sql {
        Sql::Select(_) | Sql::Fail(_) => "T(n:23)",
        Sql::ShowPath => "T(search_path:25)",
        _ => "n",
    }
}

fn has_duplicate(rows: &Rows) -> bool {
    let key = |&(database, row): &(Database, Row)| Some((database, row.key?));
    rows.iter()
        .enumerate()
        .any(|(at, row)| key(row).is_some() && rows[..at].iter().any(|it| key(it) == key(row)))
}

impl<'a> Model<'a> {
    fn new(steps: &'a [Step<'a>], replies: &'a [String]) -> Self {
        let mut model = Self {
            steps,
            at: 0,
            trace: Trace::new(replies),
            dropping: Dropping::Nothing,
            tag: None,
            doubt_until: None,
            statements: BTreeMap::new(),
            settings: Settings { path: 1, application: None },
            reported: None,
            transaction: Transaction::default(),
            is_fresh: true,
            stored: Rows::new(),
            in_doubt: Vec::new(),
            faults: Vec::new(),
            foreseen: None,
        };
        model.start_transaction();
        model
    }

    /// The other readings, in each of which one transaction in doubt lands now.
    fn landings(&self) -> impl Iterator<Item = Self> {
        (0..self.in_doubt.len()).filter(|_| self.is_fresh).filter_map(|index| {
            let mut other = self.clone();
            other.stored.extend(other.in_doubt.remove(index));
            (!has_duplicate(&other.stored)).then_some(other)
        })
    }

    fn step(&mut self) {
        let step = self.steps[self.at];
        let ends_request = matches!(step, Step::QueryEnd { .. } | Step::Extended(Message::Sync));
        let is_dropped = match step {
            Step::Extended(Message::Flush) => true,
            _ => self.dropping != Dropping::Nothing,
        };
        self.is_fresh = false;
        if !is_dropped && let Err(error) = self.attempt(step) {
            let error = if FAULTS.contains(&error) { error } else { self.cancellation().unwrap_or(error) };
            self.tag = None;
            self.trace.expect(format!("E({error})"));
            self.abort(error);
            self.dropping =
                if let Step::Extended(_) = step { Dropping::UntilSync } else { Dropping::RestOfQuery };
        }
        if self.doubt_until.take_if(|&mut until| until == self.at).is_some() && !self.trace.ends_failed() {
            self.start_transaction();
        }
        if ends_request && (self.dropping != Dropping::UntilSync || matches!(step, Step::Extended(_))) {
            self.ready();
        }
        self.at += 1;
    }

    fn attempt(&mut self, step: Step) -> Outcome {
        match step {
            Step::Extended(Message::Sync) if self.doubt_until.is_some() => Ok(()),
            _ if self.doubt_until.is_some() => Err(UNKNOWN),
            Step::QueryStart => {
                self.statements.remove(&0);
                self.transaction.portals.remove(&0);
                Ok(())
            }
            Step::Statement { sql, is_alone } => {
                self.tag.take().inspect(|tag| self.trace.expect(tag));
                self.admit(sql)?;
                self.strike(Some(sql))?;
                let mut portal = self.bind(sql);
                if description(sql) != "n" {
                    self.trace.expect_unless_error(description(sql));
                }
                self.tag = Some(self.run(&mut portal, 0, !is_alone)?);
                Ok(())
            }
            Step::QueryEnd { is_empty } => {
                self.end_request()?;
                let last = self.tag.take().or(is_empty.then(|| "I".into()));
                last.inspect(|reply| self.trace.expect(reply));
                Ok(())
            }
            Step::Extended(message) => self.extended(message),
        }
    }

    fn extended(&mut self, message: &Message) -> Outcome {
        match *message {
            Message::Parse(name, sql) => {
                if name == 0 {
                    self.statements.remove(&0);
                }
                self.admit(sql)?;
                self.plan(sql);
                self.strike(None)?;
                if self.statements.contains_key(&name) {
                    return Err("42P05");
                }
                self.statements.insert(name, sql);
                self.trace.expect("1");
            }
            Message::Bind { portal, statement } => {
                let sql = *self.statements.get(&statement).ok_or("26000")?;
                self.admit(sql)?;
                self.strike(None)?;
                self.plan(sql);
                if portal != 0 && self.transaction.portals.contains_key(&portal) {
                    return Err("42P03");
                }
                let bound = self.bind(sql);
                self.transaction.portals.insert(portal, bound);
                self.trace.expect("2");
            }
            Message::DescribeStatement(name) => {
                self.strike(None)?;
                self.trace.expect("t()");
                self.trace.expect(description(self.statements[&name]));
            }
            Message::DescribePortal(name) => {
                self.trace.expect_unless_error(description(self.transaction.portals[&name].sql));
            }
            Message::Execute { portal, limit } => self.execute(portal, limit)?,
            Message::ClosePortal(name) => {
                self.transaction.portals.remove(&name);
                self.trace.expect("3");
            }
            Message::CloseStatement(name) => {
                self.statements.remove(&name);
                self.trace.expect("3");
            }
            Message::Sync => self.end_request()?,
            Message::Query(_) | Message::Flush => unreachable!("they are not attempted"),
        }
        Ok(())
    }

    fn execute(&mut self, name: Name, limit: usize) -> Outcome {
        let Some(mut portal) = self.transaction.portals.get(&name).cloned() else {
            // Whether a failed block still knows its portals is the server's own affair.
            return match self.transaction.block {
                Block::Failed(error) if self.trace.next_error() == Some(error) => Err(error),
                _ => Err("34000"),
            };
        };
        self.admit(portal.sql)?;
        // We may refuse a query that would have to be run as of its Bind.
        let runs =
            |step: &Step| matches!(step, Step::Statement { .. } | Step::Extended(Message::Execute { .. }));
        let is_overtaken = !portal.has_run && self.steps[portal.bound_at..self.at].iter().any(runs);
        // It may have been cancelled before it began.
        let has_failed =
            portal.error.is_some_and(|error| error != CANCELED || self.trace.next_error() == Some("55000"));
        let outcome = self.strike(Some(portal.sql)).and_then(|()| match portal.sql {
            _ if has_failed || portal.has_run && portal.rows.is_none() => Err("55000"),
            Sql::Select(_) | Sql::Fail(_) if is_overtaken && self.trace.next_error() == Some("0A000") => {
                Err("0A000")
            }
            _ => self.run(&mut portal, limit, false),
        });
        if let Some(kept) = self.transaction.portals.get_mut(&name) {
            let error = portal.error.filter(|_| has_failed).or(outcome.as_ref().err().copied());
            *kept = Portal { has_run: portal.has_run || outcome.is_ok(), error, ..portal };
        }
        self.trace.expect(outcome?);
        Ok(())
    }

    fn admit(&self, sql: Sql) -> Outcome {
        match self.transaction.block {
            Block::Failed(error) if !leads_out(sql) => Err(error),
            _ => Ok(()),
        }
    }

    fn plan(&mut self, sql: Sql) {
        self.transaction.has_snapshot |= matches!(sql, Sql::Insert(..) | Sql::Select(_) | Sql::Fail(_));
    }

    fn path(&self) -> Database {
        self.transaction.work.local_path.unwrap_or(self.transaction.work.settings.path)
    }

    fn visible(&self) -> Rows {
        [&self.stored[..], &self.transaction.work.rows].concat()
    }

    /// A query sees the rows as they are at Bind.
    fn bind(&self, sql: Sql) -> Portal {
        let path = self.path();
        let rows = if let Sql::Select(database) = sql {
            let rows = self.visible().into_iter().filter(|(of, _)| *of == database.unwrap_or(path));
            let mut numbers: Vec<_> = rows.map(|(_, row)| row.n).collect();
            numbers.sort_unstable();
            Some(numbers.iter().map(u32::to_string).collect())
        } else {
            None
        };
        Portal { sql, path, bound_at: self.at, rows, has_run: false, error: None }
    }

    /// Returns the reply that ends its answer.
    fn run(&mut self, portal: &mut Portal, limit: usize, is_implicit: bool) -> Outcome<String> {
        self.plan(portal.sql);
        self.transaction.has_snapshot |= matches!(portal.sql, Sql::Copy(..) | Sql::Deallocate(_));
        let tag = match portal.sql {
            Sql::Select(_) | Sql::ShowPath => {
                let rows = portal.rows.get_or_insert_with(|| vec![format!("m{}", self.path())]);
                let count = if limit == 0 { rows.len() } else { limit.min(rows.len()) };
                rows.drain(..count).for_each(|row| self.trace.expect(format!("D({row})")));
                match portal.sql {
                    _ if limit > 0 && count == limit => return Ok("s".into()),
                    Sql::ShowPath => "SHOW",
                    _ => return Ok(format!("C(SELECT {count})")),
                }
            }
            Sql::Fail(None) => return Err("22012"),
            Sql::Fail(Some(_)) => self.refuse("22012").map(|()| "SELECT 1")?,
            Sql::Insert(database, row) => {
                self.insert(database.unwrap_or(portal.path), row).map(|()| "INSERT 0 1")?
            }
            Sql::Copy(..) if self.transaction.work.read_only => return Err("25006"),
            Sql::Copy(database, row) => {
                self.trace.expect("G");
                self.strike(None)?;
                self.insert(database.unwrap_or(portal.path), row).map(|()| "COPY 1")?
            }
            Sql::Deallocate(name) => self.statements.remove(&name).map(|_| "DEALLOCATE").ok_or("26000")?,
            sql => self.control(sql, is_implicit)?,
        };
        Ok(format!("C({tag})"))
    }

    fn insert(&mut self, database: Database, row: Row) -> Outcome {
        self.transaction.work.rows.push((database, row));
        if self.transaction.work.read_only {
            self.refuse("25006")
        } else if has_duplicate(&self.visible()) {
            self.refuse("23505")
        } else {
            Ok(())
        }
    }

    /// An error that comes from a database. A server that runs ahead asks for the commit before it has
    /// heard, so looking ahead goes on, with a transaction that cannot commit.
    fn refuse(&mut self, error: &'static str) -> Outcome {
        if !self.trace.is_deaf() {
            return Err(error);
        }
        self.transaction.work.rows.push((0, Row { n: 0, key: None, dangles: true }));
        Ok(())
    }

    fn control(&mut self, sql: Sql, is_implicit: bool) -> Outcome<&'static str> {
        let block = self.transaction.block;
        let is_local = matches!(sql, Sql::SetReadOnly(_) | Sql::SetPath { local: true, .. });
        if is_local && block == Block::None && !is_implicit {
            self.trace.expect("N(25P01)");
        }
        // A statement that a fault struck may or may not have taken it.
        self.transaction.has_snapshot |= !self.faults.is_empty() && self.trace.next_error() == Some("25001");
        let Transaction { work, savepoints, has_snapshot, .. } = &mut self.transaction;
        let find = |name| savepoints.iter().rposition(|(other, ..)| *other == name).ok_or("3B001");
        match sql {
            Sql::Begin { read_only } => {
                if block == Block::Open {
                    self.trace.expect("N(25001)");
                }
                work.read_only |= read_only;
                self.transaction.block = Block::Open;
                return Ok("BEGIN");
            }
            Sql::End { commits, chains } => return self.end_block(commits, chains),
            Sql::Savepoint(_) | Sql::Release(_) | Sql::RollbackTo(_) if block == Block::None => {
                return Err("25P01");
            }
            Sql::Savepoint(name) => {
                savepoints.push((name, self.at, work.clone()));
                return Ok("SAVEPOINT");
            }
            Sql::Release(name) => {
                work.read_only = savepoints.split_off(find(name)?)[0].2.read_only;
                return Ok("RELEASE");
            }
            Sql::RollbackTo(name) => {
                savepoints.truncate(find(name)? + 1);
                let (_, made_at, kept) = savepoints[savepoints.len() - 1].clone();
                self.transaction.portals.retain(|_, portal| portal.bound_at < made_at);
                (self.transaction.block, self.transaction.work) = (Block::Open, kept);
                return Ok("ROLLBACK");
            }
            Sql::SetReadOnly(false) if work.read_only && (*has_snapshot || !savepoints.is_empty()) => {
                return Err("25001");
            }
            Sql::SetReadOnly(on) => work.read_only = on,
            Sql::SetPath { database, local: true } => work.local_path = Some(database),
            Sql::SetPath { database, local: false } => {
                (work.settings.path, work.local_path) = (database, None)
            }
            Sql::SetApplication(name) => work.settings.application = Some(name),
            _ => unreachable!("{sql:?} is run elsewhere"),
        }
        Ok("SET")
    }

    fn end_block(&mut self, commits: bool, chains: bool) -> Outcome<&'static str> {
        let Transaction { block, ref work, ref savepoints, .. } = self.transaction;
        let commits_work = commits && !matches!(block, Block::Failed(_));
        let read_only =
            savepoints.first().filter(|_| !commits_work).map_or(work, |(.., work)| work).read_only;
        match block {
            Block::None if chains => return Err("25P01"),
            Block::None if let Some(canceled) = self.cancellation() => return Err(canceled),
            Block::None => self.trace.expect("N(25P01)"),
            Block::Open | Block::Failed(_) => {}
        }
        let tag = if commits_work {
            self.commit().map(|()| "COMMIT")?
        } else {
            self.foreseen.get_or_insert(Foreseen::Rollback);
            self.start_transaction();
            if commits && block == Block::Failed(UNKNOWN) {
                return Err(UNKNOWN);
            }
            "ROLLBACK"
        };
        if chains {
            let next = &mut self.transaction;
            (next.block, next.work.read_only, next.chained_read_only) = (Block::Open, read_only, read_only);
        }
        Ok(tag)
    }

    fn end_request(&mut self) -> Outcome {
        if self.transaction.block == Block::None { self.commit() } else { Ok(()) }
    }

    fn commit(&mut self) -> Outcome {
        let work = self.transaction.work.clone();
        let dangles = work.rows.iter().any(|(_, row)| row.dangles);
        let rows = if dangles { Rows::new() } else { work.rows };
        self.foreseen.get_or_insert_with(|| Foreseen::Commit(rows.clone()));
        let fault = self.fault();
        if fault == Some(UNKNOWN) {
            self.in_doubt.push(rows);
        } else if fault.is_none() && !dangles {
            self.stored.extend(rows);
            self.settings = work.settings;
        }
        self.start_transaction();
        // PostgreSQL checks a key by locking a row, which it then refuses itself if it is read-only.
        let is_locked_out = work.read_only && self.trace.next_error() == Some("25006");
        fault.or(dangles.then_some(if is_locked_out { "25006" } else { "23503" })).map_or(Ok(()), Err)
    }

    fn start_transaction(&mut self) {
        let work = Work { settings: self.settings, ..Work::default() };
        (self.transaction, self.is_fresh) = (Transaction { work, ..Transaction::default() }, true);
    }

    fn abort(&mut self, error: &'static str) {
        self.foreseen.get_or_insert(Foreseen::Rollback);
        let transaction = &mut self.transaction;
        transaction.block = match transaction.block {
            Block::None if self.doubt_until.is_none() => return self.start_transaction(),
            Block::Failed(earlier) => Block::Failed(earlier),
            _ if error == UNKNOWN => Block::Failed(UNKNOWN),
            _ => Block::Failed("25P02"),
        };
        let at_start =
            Work { settings: self.settings, read_only: transaction.chained_read_only, ..Work::default() };
        transaction.work = transaction.savepoints.last().map_or(at_start, |(.., work)| work.clone());
    }

    fn ready(&mut self) {
        self.dropping = Dropping::Nothing;
        let application = self.transaction.work.settings.application;
        if std::mem::replace(&mut self.reported, application) != application {
            let name = application.map(|name| format!("a{name}")).unwrap_or_default();
            self.trace.expect(format!("S(application_name={name})"));
        }
        self.trace.expect(match self.transaction.block {
            Block::None => "Z(I)",
            Block::Open => "Z(T)",
            Block::Failed(_) => "Z(E)",
        });
    }

    fn fault(&mut self) -> Option<&'static str> {
        let fault = FAULTS.into_iter().find(|&fault| self.trace.next_error() == Some(fault));
        fault.inspect(|fault| self.faults.push(fault))
    }

    /// It may come before a statement has looked at anything, and so before its own error or warning.
    fn cancellation(&mut self) -> Option<&'static str> {
        (self.trace.next_error() == Some(CANCELED)).then(|| self.fault())?
    }

    /// Fails this step if the replies say that a fault did.
    fn strike(&mut self, running: Option<Sql>) -> Outcome {
        let is_commit = matches!(running, Some(Sql::End { commits: true, .. }));
        if is_commit && !self.trace.ends_failed() {
            return Ok(());
        }
        let Some(fault) = self.fault() else { return Ok(()) };
        if fault == UNKNOWN {
            let Some((commit, rows)) = self.look_ahead() else {
                self.trace.missed = Some("no 40003, since this transaction does not go on to commit".into());
                return Ok(());
            };
            self.in_doubt.push(rows);
            self.doubt_until = Some(commit);
            self.transaction.savepoints.clear();
        } else if self.transaction.block == Block::None && self.trace.ends_failed() {
            self.transaction.block = Block::Open;
        }
        Err(fault)
    }

    /// Where the transaction would commit if no fault came, and with which rows.
    fn look_ahead(&self) -> Option<(usize, Rows)> {
        let mut ahead = Self { trace: Trace::DEAF, foreseen: None, ..self.clone() };
        while ahead.foreseen.is_none() && ahead.at < self.steps.len() {
            ahead.step();
        }
        match ahead.foreseen? {
            Foreseen::Commit(rows) => Some((ahead.at - 1, rows)),
            Foreseen::Rollback => None,
        }
    }
}
