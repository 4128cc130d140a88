//! What a transaction's statements should be answered with, and what they should leave behind.

use std::collections::BTreeMap;

/// The database that the session connects to.
pub const OWN: usize = 1;
/// Each cursor and portal has so many rows.
pub const ROWS: usize = 3;

/// A `usize` is a database or the name of a savepoint. A `u32` is a key that no other statement has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Op {
    Begin,
    Commit,
    Rollback,
    Savepoint(usize),
    Release(usize),
    RollbackTo(usize),
    Read(usize),
    /// It stores the tick, and shows it.
    Write(usize, u32),
    /// It shows only its count.
    WriteBlindly(usize, u32),
    /// A write by a function that needs one thing or another of its session.
    Ask(&'static str, u32),
    Fail(usize),
    Lock(Lock),
    Notify(u32),
    Open(Kind, usize, u32),
    Fetch(Kind, u32),
    Close(u32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lock {
    Row(usize),
    Advisory,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Declared,
    /// It takes several windows, and is read only after the commit.
    Held,
    OfFunction,
    /// Its first row is fetched at once.
    Portal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Status {
    #[default]
    Open,
    Failed,
    Committed,
    RolledBack,
}

#[derive(Clone, Default)]
pub struct Model {
    pub status: Status,
    /// The statements that have succeeded, and have not been undone.
    pub done: Vec<Op>,
    /// Each one's name, and how many of those came before it.
    pub savepoints: Vec<(usize, usize)>,
    /// Every cursor and portal that has been opened, with how many rows it has given. `None` once it has been closed.
    pub opened: BTreeMap<u32, (Kind, Option<usize>)>,
}

impl Model {
    pub fn is_over(&self) -> bool {
        matches!(self.status, Status::Committed | Status::RolledBack)
    }

    fn find(&self, name: usize) -> Result<usize, &'static str> {
        self.savepoints.iter().rposition(|&(own, _)| own == name).ok_or("3B001")
    }

    /// How many rows it has given.
    fn cursor(&mut self, key: u32) -> Result<&mut Option<usize>, &'static str> {
        let is_there = self.done.iter().any(|op| matches!(op, Op::Open(.., own) if *own == key));
        let found = self.opened.get_mut(&key).filter(|(_, given)| is_there && given.is_some());
        found.map(|(_, given)| given).ok_or("34000")
    }

    /// Gives how many ticks the statement shows, or its error. That must then be passed to [`Model::fail`].
    pub fn apply(&mut self, op: Op) -> Result<usize, &'static str> {
        let mut ticks = 0;
        match op {
            Op::Commit if self.status == Status::Open => self.status = Status::Committed,
            Op::Commit | Op::Rollback => (self.status, self.done) = (Status::RolledBack, Vec::new()),
            Op::RollbackTo(name) => {
                let at = self.find(name)?;
                self.savepoints.truncate(at + 1);
                self.done.truncate(self.savepoints[at].1);
                self.status = Status::Open;
            }
            _ if self.status == Status::Failed => return Err("25P02"),
            Op::Savepoint(name) => self.savepoints.push((name, self.done.len())),
            Op::Release(name) => self.savepoints.truncate(self.find(name)?),
            Op::Fail(_) => return Err("22012"),
            Op::Read(_) | Op::Write(..) => ticks = 1,
            Op::Open(kind, _, key) => {
                ticks = usize::from(kind == Kind::Portal);
                self.opened.insert(key, (kind, Some(ticks)));
            }
            Op::Fetch(_, key) => {
                let given = self.cursor(key)?.get_or_insert_default();
                (ticks, *given) = (usize::from(*given < ROWS), *given + 1);
            }
            Op::Close(key) => *self.cursor(key)? = None,
            Op::Begin | Op::WriteBlindly(..) | Op::Ask(..) | Op::Lock(_) | Op::Notify(_) => {}
        }
        self.done.push(op);
        Ok(ticks)
    }

    pub fn fail(&mut self, op: Op) {
        let is_over = matches!(op, Op::Commit | Op::Rollback);
        self.status = if is_over { Status::RolledBack } else { Status::Failed };
        self.done.truncate(self.savepoints.last().filter(|_| !is_over).map_or(0, |&(_, done)| done));
    }

    /// The keys that it has stored in this database.
    pub fn stored(&self, database: usize) -> Vec<u32> {
        let key = |op: &Op| match *op {
            Op::Write(at, key) | Op::WriteBlindly(at, key) if at == database => Some(key),
            Op::Ask(_, key) if database == OWN => Some(key),
            _ => None,
        };
        self.done.iter().filter_map(key).collect()
    }
}
