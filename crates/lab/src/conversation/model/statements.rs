//! What each statement does to the rows, the settings and the transaction.

use super::{Block, Database, Foreseen, Model, Outcome, Portal, Row, Rows, Sql, Transaction, UNKNOWN, Work};

fn leads_out(sql: Sql) -> bool {
    matches!(sql, Sql::End { .. } | Sql::RollbackTo(_))
}

pub(super) fn has_duplicate(rows: &Rows) -> bool {
    let key = |&(database, row): &(Database, Row)| Some((database, row.key?));
    rows.iter()
        .enumerate()
        .any(|(at, row)| key(row).is_some() && rows[..at].iter().any(|it| key(it) == key(row)))
}

impl Model<'_> {
    pub(super) fn admit(&self, sql: Sql) -> Outcome {
        match self.transaction.block {
            Block::Failed(error) if !leads_out(sql) => Err(error),
            _ => Ok(()),
        }
    }

    pub(super) fn plan(&mut self, sql: Sql) {
        self.transaction.has_snapshot |= matches!(sql, Sql::Insert(..) | Sql::Select(_) | Sql::Fail(_));
    }

    fn path(&self) -> Database {
        self.transaction.work.local_path.unwrap_or(self.transaction.work.settings.path)
    }

    fn visible(&self) -> Rows {
        [&self.stored[..], &self.transaction.work.rows].concat()
    }

    /// A query sees the rows as they are at Bind.
    pub(super) fn bind(&self, sql: Sql) -> Portal {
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
    pub(super) fn run(&mut self, portal: &mut Portal, limit: usize, is_implicit: bool) -> Outcome<String> {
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
        self.transaction.has_snapshot |=
            self.transaction.was_struck && self.trace.next_error() == Some("25001");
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

    pub(super) fn end_request(&mut self) -> Outcome {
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

    pub(super) fn start_transaction(&mut self) {
        let work = Work { settings: self.settings, ..Work::default() };
        (self.transaction, self.is_fresh) = (Transaction { work, ..Transaction::default() }, true);
    }

    pub(super) fn abort(&mut self, error: &'static str) {
        // With a savepoint it may yet go on, and commit.
        if self.transaction.savepoints.is_empty() {
            self.foreseen.get_or_insert(Foreseen::Rollback);
        }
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
}
