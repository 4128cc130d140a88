//! Several whole transactions that make one image.
//!
//! Most of a small write is spent on its pages: each is journaled, copied into the new image and compared with the old one. Writes
//! that come together share many of those pages, so they run one after another in one transaction of SQLite's.
//!
//! Each runs the ordinary code, and ends as any transaction does. One that fails cannot be undone alone, and one that
//! has more to commit than its pages needs an image of its own. Either ends the merge, and those before it run again,
//! unless it has failed before it changed anything.

use pages::Image;

use crate::{
    Answer, Engine, Flow, RunOptions, Statement,
    database::{self, Management},
    locks::Footprint,
    program::Output,
};

/// What the first of some transactions gave. All of these have succeeded.
pub struct Merged {
    pub image: Image,
    pub transactions: Vec<(Vec<Answer>, Footprint)>,
    /// The next has spoilt their first run.
    pub have_run_twice: bool,
}

impl Engine {
    /// Gives what [`Engine::run`] would for each in turn, up to the first that must run alone. `None` unless that
    /// leaves at least two. They share the budget in `options`, and the limit on the database's size.
    pub fn run_merged(
        &self,
        image: &Image,
        transactions: &[&[Statement]],
        options: &RunOptions,
    ) -> Option<Merged> {
        assert!(options.last && options.locking.is_taken.is_none(), "each commits, and meets no lock");
        let is_plain = |statement: &Statement| {
            statement.flow == Flow::Run
                && !(statement.has_yet_to_hear() || statement.is_step() || statement.sets_sequence())
                && !(statement.copies_in() || Management::is(statement))
                && database::check_identity(image, options.database, statement).is_ok()
        };
        let mut count =
            transactions.iter().take_while(|it| !image.is_empty() && it.iter().all(is_plain)).count();
        for have_run_twice in [false, true] {
            let (tried, mut ended) = (transactions.get(..count).filter(|it| it.len() > 1)?, Vec::new());
            let ran = self.with_worker(options, |worker| {
                let ran = worker.transact(image, options, |open| {
                    open.set_missing(false).run_merged(tried, options, &mut ended)
                });
                self.planted_bug.inspect(|bug| tried.iter().copied().flatten().for_each(bug));
                ran
            });
            if let Ok(Ok(((), after))) = ran
                && ended.len() > 1
            {
                options.limits.check_growth(image, &after).ok()?;
                let transactions = ended.into_iter().map(|it: Output| (it.answers, it.footprint)).collect();
                return Some(Merged { image: after, transactions, have_run_twice });
            }
            count = ended.len().min(count - 1);
        }
        None
    }
}
