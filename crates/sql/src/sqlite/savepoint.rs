//! Going back to an earlier point of a run, from inside a statement.
//!
//! SQLite's own savepoints would not outlast [`Connection::offer_root`]. So a mark commits what has been written, which is
//! only to a private image, and keeps that image. No cursor may be open at either call.

pub use pages::Mark;
use values::Result;

use super::Connection;

impl Connection {
    pub fn mark(&self) -> Result<Mark> {
        self.stop_if_doomed()?;
        self.commit()?;
        let mark = self.file.mark();
        self.begin().map(|()| mark)
    }

    /// Undoes the rows and SQLite's definitions, and forgets the error that led here. The caller restores the catalog, and
    /// stores again the counters that have been drawn from. It fails if the run must stop, which nothing may catch.
    pub fn roll_back_to(&self, mark: &Mark) -> Result<()> {
        self.stop_if_doomed()?;
        account::spend(0)?;
        self.check_order()?;
        if self.file.return_to(mark) {
            self.forget_schema()?;
        }
        self.context().error = None;
        self.begin()
    }
}

#[cfg(test)]
mod tests {
    use pages::{Image, OnMiss};

    use super::*;
    use crate::{Arguments, Effect, Engine, RunOptions, Statement};

    #[test]
    fn a_mark_outlasts_definitions_and_inner_marks() -> Result<()> {
        let create = Statement::new("CREATE TABLE other (a int)".into(), Arguments::default(), Effect::Write);
        let run = Engine::default().run(&Image::empty(), &[&create], &RunOptions::new(crate::ALWAYS_THERE));
        let connection = Connection::open()?;
        connection.file.attach(&run.unwrap().result?, OnMiss::Stop);
        let sum = |table: &str| {
            connection
                .prepare(&format!("SELECT sum(a) FROM {table}"))
                .ok()?
                .query_row((), |row| row.get::<_, i64>(0))
                .ok()
        };
        connection.execute_once("BEGIN; CREATE TABLE t (a); INSERT INTO t VALUES (1)")?;
        let outer = connection.mark()?;
        for _ in 0..2 {
            connection.offer_root()?;
            connection.execute_once("CREATE TABLE u AS SELECT 5 AS a; INSERT INTO t VALUES (2)")?;
            let inner = connection.mark()?;
            connection.execute_once("INSERT INTO t VALUES (4); DROP TABLE u")?;
            connection.roll_back_to(&inner)?;
            assert_eq!((sum("t"), sum("u")), (Some(3), Some(5)));
            connection.roll_back_to(&outer)?;
            assert_eq!((sum("t"), sum("u")), (Some(1), None));
        }
        Ok(())
    }
}
