//! Runs statements on images.
//!
//! Each thread has a [`Worker`] of its own, so nothing is shared or contended on the way. A worker's
//! caches change how long a run takes and never what it gives.

use std::sync::{Arc, atomic::AtomicBool};

use account::{Account, Pool, Terms};
use pages::{Image, Miss, OnMiss, PageError};
use values::{SqlError, SqlState};

use crate::{
    Answer, Arguments, Description, Drawn, Effect, Limits, Progress, Shortage, Statement,
    database::{self, Management},
    parse,
    program::{self, Ended, Output},
    schema::FingerprintKey,
    seats::Seats,
    worker::Worker,
};

/// Between runs, all workers together may keep a third as much as the pool has for runs.
const POOL_BYTES_PER_KEPT_BYTE: usize = 3;
/// For an engine outside a node.
const DEFAULT_POOL_BYTES: usize = 1 << 30;

pub struct RunOptions<'a> {
    /// The database's name, for error messages and `current_database()`.
    pub database: &'a str,
    /// Whether these statements end their transaction, so that deferred constraints are due.
    pub last: bool,
    /// Must be a new one whenever versions of the database may have been lost. Sequences then skip
    /// the values that those versions may have granted.
    pub era: u64,
    /// The image is that of a past moment, whose answers are the same in every era.
    pub is_past: bool,
    /// Stop with [`Stop::OverBudget`] after about this many steps (some 20 ns each), or on needing more
    /// than a few MiB. Such a run never touches the pool.
    pub budget: Option<u64>,
    pub on_miss: OnMiss,
    /// Polled while running. Once set, the run stops with [`Stop::Canceled`].
    pub cancel: Option<Arc<AtomicBool>>,
    /// Told as each statement begins.
    pub progress: Option<&'a Progress>,
    pub limits: Limits,
    /// Whose share of the pool the run draws from, if not the database's.
    pub payer: Option<&'a str>,
    /// Whether a COPY first moves its table to unused pages, so that all that it changes can [spill](pages::Spill).
    pub moves_table: bool,
    pub locking: crate::locks::Locking,
    /// Set if the image is a snapshot whose rights may be out of date.
    pub rights_change: Option<&'a Arc<crate::RightsChange>>,
}

impl<'a> RunOptions<'a> {
    /// For statements that end their transaction, and stop only at a missing page.
    pub fn new(database: &'a str) -> Self {
        Self {
            database,
            last: true,
            era: 0,
            is_past: false,
            budget: None,
            on_miss: OnMiss::Stop,
            cancel: None,
            progress: None,
            limits: Limits::default(),
            payer: None,
            moves_table: false,
            locking: Default::default(),
            rights_change: None,
        }
    }
}

/// What running statements on an image gave.
pub struct Run {
    /// One for each statement before the first that failed.
    pub answers: Vec<Answer>,
    /// The image after all of them, or the first error. A deferred constraint's error comes after
    /// the last answer.
    pub result: Result<Image, SqlError>,
    /// What became of sequences, in order. It must be kept even if the image is not.
    pub drawn: Vec<Drawn>,
    /// The locks and effects of the statement that failed, or else of the deferred triggers that ended the transaction.
    /// It counts as coming after the last answer, and is `None` if there is nothing in it.
    pub unanswered: Option<Box<Answer>>,
    pub footprint: crate::locks::Footprint,
}

/// Why a run has no result yet. None of these says anything about the data.
#[derive(Debug)]
pub enum Stop {
    Miss(Miss),
    Unreadable(PageError),
    OverBudget,
    Canceled,
    /// It needs more than it may have, or it panicked, and this is the error for its client. That depends on the node
    /// and on what else is running, so unlike an error in a [`Run`] it is no answer to be compared
    /// with a replay's.
    OverLimit(Box<SqlError>),
    /// The statement at this index needs a grant, as may some after it.
    Short(usize, Shortage, Box<crate::locks::PartialRun>),
    /// The statement with this index and template was sent as a read, and has called a function that writes. Nothing is kept. Its
    /// sender must [make it a write](Statement::promote) and send it again, since it would send a read twice.
    Needs(usize, Arc<str>),
    /// The statement at this index needs more of its session. Nothing is kept.
    Asks(usize, Box<values::Question>),
}

/// Runs statements on images. Holds the plans and SQLite connections that databases with the same
/// schema share. Nothing in it belongs to one database, and no result depends on what it caches.
pub struct Engine {
    seats: Seats,
    pool: Arc<Pool>,
    fingerprint_key: FingerprintKey,
    pub(crate) planted_bug: Option<PlantedBug>,
    pub capture: crate::feed::Switch,
}

/// For tests of what a panic costs. It is shown each statement of a run, once they have all made their changes.
pub type PlantedBug = fn(&Statement);

impl Default for Engine {
    fn default() -> Self {
        Self::new(Arc::new(Pool::new(DEFAULT_POOL_BYTES)))
    }
}

impl Engine {
    /// Its runs draw their memory, scratch files and written pages from `pool`.
    pub fn new(pool: Arc<Pool>) -> Self {
        Self {
            seats: Seats::new(pool.size_in_bytes() / POOL_BYTES_PER_KEPT_BYTE),
            pool,
            fingerprint_key: FingerprintKey::default(),
            planted_bug: None,
            capture: Default::default(),
        }
    }

    /// Keys the fingerprints of the schemas that it makes. Databases share connections best if all nodes have one secret.
    pub fn with_secret(self, secret: &[u8; 32]) -> Self {
        Self {
            fingerprint_key: blake3::derive_key("bucketbound 2027-01 fingerprints of schemas", secret),
            ..self
        }
    }

    pub fn with_planted_bug(self, planted_bug: Option<PlantedBug>) -> Self {
        Self { planted_bug, ..self }
    }

    pub fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    /// Roughly what its plans, schemas and connections take.
    pub fn kept_bytes(&self) -> usize {
        self.seats.kept_bytes()
    }

    /// An empty image is a database that does not exist, except for `postgres`, which always does.
    pub fn run(&self, image: &Image, statements: &[&Statement], options: &RunOptions) -> Result<Run, Stop> {
        let mut output = Output { answers: Vec::with_capacity(statements.len()), ..Output::default() };
        let result = self.with_worker(options, |worker| {
            let result = program::run(image, statements, &mut output, |image, stretch, is_last, output| {
                run_stretch(worker, image, stretch, options, options.last && is_last, output)
            })?;
            self.planted_bug.inspect(|bug| statements.iter().copied().for_each(bug));
            Ok(result)
        })?;
        if let Ok(after) = &result {
            options.limits.check_growth(image, after)?;
        }
        let Output { answers, drawn, unanswered, footprint } = output;
        Ok(Run { answers, result, drawn, unanswered, footprint })
    }

    pub fn describe(
        &self,
        image: &Image,
        statement: &Statement,
        options: &RunOptions,
    ) -> Result<Result<Description, SqlError>, Stop> {
        if let Err(error) = database::check_identity(image, options.database, statement) {
            return Ok(Err(error));
        }
        if Management::is(statement) {
            let parsed = self.on_account(options, || Management::parse(statement))?;
            return Ok(parsed.map(|_| Description::new(Vec::new(), None)));
        }
        let is_missing = database::is_missing(image, options.database);
        let image = match database::existing(image, options.database, &[statement]) {
            Ok(image) => image,
            Err(error) => return Ok(Err(error)),
        };
        let described = self.with_worker(options, |worker| {
            worker.transact(&image, options, |open| open.set_missing(is_missing).describe(statement))
        })?;
        match described.as_ref().err().and_then(crate::format13::question_that_stops) {
            Some(question) => Err(Stop::Asks(0, question)),
            None => {
                let is_shared = statement.is_look_up() && image.is_shared();
                Ok(described.map(|(description, _)| Description { is_shared, ..description }))
            }
        }
    }

    /// For an image that is not empty.
    pub fn permissions(
        &self,
        image: &Image,
        options: &RunOptions,
    ) -> Result<Result<crate::Permissions, SqlError>, Stop> {
        let read =
            self.with_worker(options, |worker| worker.transact(image, options, |open| open.permissions()))?;
        Ok(read.map(|(permissions, _)| permissions))
    }

    /// Does other work for a statement, such as scanning it, within the limits that running it would have.
    /// A panic in it is [`Stop::OverLimit`], with XX000.
    pub fn on_account<T>(&self, options: &RunOptions, work: impl FnOnce() -> T) -> Result<T, Stop> {
        let bytes = |limit: Option<u64>| limit.unwrap_or(Limits::default_bytes(&self.pool)) as usize;
        let payer = options.payer.unwrap_or(options.database);
        let account = Account::open(Terms {
            steps: options.budget,
            stop: options.cancel.clone(),
            memory_bytes: bytes(options.limits.statement_memory),
            scratch_bytes: bytes(options.limits.temp_file_limit),
            reservation: options.budget.is_none().then(|| self.pool.reservation(payer)),
        });
        let done = account::contain(work);
        if options.budget.is_none() {
            // A thread for long work may now be idle for seconds.
            pages::heap::release_own_pages();
        }
        account.close()?;
        Ok(done?)
    }

    pub(crate) fn with_worker<T>(
        &self,
        options: &RunOptions,
        work: impl FnOnce(&mut Worker) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        self.seats.lend(|worker| {
            let captures_all = self.capture.round().captures_all();
            // All its plans were made for the other case.
            if worker.caches.captures_all != captures_all {
                *worker = Worker::default();
                worker.caches.captures_all = captures_all;
            }
            worker.caches.fingerprint_key = self.fingerprint_key;
            let done = self.on_account(options, || work(worker));
            if account::panics() > 0 {
                *worker = Worker::default();
            }
            done
        })?
    }
}

/// Fails if the parser finds a syntax error in a template. Any other mistake is left for when it runs.
pub fn check_syntax(template: Arc<str>) -> Result<(), SqlError> {
    let mut statement = Statement::new(template, Arguments::default(), Effect::Read);
    // The grammar of schemas is the same whatever they stand for.
    statement.naming.sees_schemas = true;
    let error = match Management::is(&statement) {
        true => Management::parse(&statement).err(),
        false => parse::statement(&statement.template).and_then(|tree| parse::check_grammar(&tree)).err(),
    };
    error.filter(may_be_syntax_error).map_or(Ok(()), Err)
}

/// What we refuse to read, or find too long to, may be wrong in PostgreSQL's grammar too.
pub fn may_be_syntax_error(error: &SqlError) -> bool {
    [SqlState::SYNTAX_ERROR, SqlState::NOT_SUPPORTED, SqlState::TOO_COMPLEX].contains(&error.state)
}

/// Creating or dropping the database replaces its file, so it parts the statements around it. So does a
/// statement that is confined to another database: those before it are answered, and then it fails.
fn run_stretch(
    worker: &mut Worker,
    image: &Image,
    statements: &[&Statement],
    options: &RunOptions,
    ends_transaction: bool,
    output: &mut Output,
) -> Ended {
    let mut image = image.clone();
    let mut rest = statements;
    loop {
        let check = |statement: &Statement| database::check_identity(&image, options.database, statement);
        let end = rest.iter().position(|statement| check(statement).is_err() || Management::is(statement));
        let ordinary;
        (ordinary, rest) = rest.split_at(end.unwrap_or(rest.len()));
        let last = ends_transaction && rest.is_empty();
        let commit = rest.first().filter(|statement| statement.is_commit());
        let management = rest
            .split_off_first()
            .map(|statement| check(statement).and_then(|()| Management::parse(statement)));
        let mut holds_objects = false;
        let looks_inside = matches!(&management, Some(Ok(management)) if !management.drops_anything());
        if !ordinary.is_empty() || (!image.is_empty() && (last || looks_inside)) {
            let is_missing = database::is_missing(&image, options.database);
            let before = match database::existing(&image, options.database, ordinary) {
                Ok(before) => before,
                Err(error) => return Ok(Err(error)),
            };
            match worker.transact(&before, options, |open| {
                open.set_missing(is_missing).set_moving(options.moves_table).run(
                    ordinary,
                    last,
                    options.progress,
                    output,
                )
            })? {
                // A stand-in is never kept, and `postgres` gets a file only when something is put in it.
                Ok(_) if is_missing => {}
                Ok((false, _)) if image.is_empty() => {}
                Ok(after) => (holds_objects, image) = after,
                Err(error) => return Ok(Err(error)),
            }
        }
        if let Some(commit) = commit {
            image = crate::Owed::take_view_of_commit(image, commit, output.answers.last());
        }
        let Some(management) = management else { return Ok(Ok(image)) };
        let managed = management.and_then(|management| {
            let before = image.clone();
            let answer = management.apply(&mut image, options.database, holds_objects)?;
            image = crate::Owed::past_a_drop(&before, image.clone(), worker.caches.captures_all)?;
            Ok(answer)
        });
        match managed {
            Ok(answer) => output.answers.push(answer),
            Err(error) => return Ok(Err(error)),
        }
    }
}
