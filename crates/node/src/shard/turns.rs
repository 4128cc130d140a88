//! Turns for interactive transactions that keep fighting over one row.
//!
//! Of all who read a row and write it back, one wins per round trip, and left to chance some lose
//! for ever. So once a statement's answer has cost someone a conflict, transactions that begin
//! with that same statement go one at a time, in order. A turn is not a lock: no other
//! transaction waits for it, it lapses soon, and COMMIT still compares.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant, Map};
use parking_lot::Mutex;
use protocol::ShardId;
use sql::Statement;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    health::Health,
    rpc::plan::{Goal, Part, Token},
    shared::Context,
};

/// A few round trips and some thinking. A client that takes longer goes on without its turn.
const TURN: Duration = Duration::from_millis(500);
/// How long a contest is remembered once nobody is queuing for it.
const MEMORY: Duration = Duration::from_secs(2);

pub type Turn = OwnedSemaphorePermit;

/// A statement with its arguments, on one shard.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Contest(u64);

impl Contest {
    pub fn over(shard: &str, statement: &Statement) -> Self {
        let words = (shard, &statement.template, &statement.arguments);
        Self(xxh3_64(&postcard::to_stdvec(&words).expect("statements serialize")))
    }
}

/// The queues for contested statements, and who has the turn in each.
pub struct Turns {
    host: Host,
    health: Arc<Health>,
    queues: Mutex<Map<Contest, (Arc<Semaphore>, Instant)>>,
    taken: Mutex<Map<Token, (Turn, Instant)>>,
}

impl Turns {
    pub fn new(cx: &Context, health: &Arc<Health>) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            health: health.clone(),
            queues: Mutex::default(),
            taken: Mutex::default(),
        })
    }

    pub fn note_conflict(&self, contest: Contest, now: Instant) {
        self.queues.lock().entry(contest).or_insert_with(|| (Arc::new(Semaphore::new(1)), now));
    }

    /// The next in line may go once this is dropped, which should be after our write is appended.
    pub fn finish(&self, transaction: Token) -> Option<Turn> {
        self.taken.lock().remove(&transaction).map(|(turn, _)| turn)
    }

    /// The transaction has ended without writing. Readers must not be made to queue, so this
    /// statement is left to chance for a while.
    pub fn waste(&self, transaction: Token) {
        self.finish(transaction).inspect(|turn| turn.semaphore().close());
    }

    pub fn lapse(&self, now: Instant) {
        self.taken.lock().retain(|_, (_, since)| now - *since < TURN);
        self.queues.lock().retain(|_, (queue, since)| Arc::strong_count(queue) > 1 || now - *since < MEMORY);
    }

    pub fn finish_turn(&self, part: &Part, goal: Goal) -> Option<Turn> {
        self.finish(part.interactive.filter(|_| goal == Goal::Commit)?)
    }

    /// Returns whether it has taken a turn.
    pub async fn await_turn(&self, shard: &ShardId, statements: &[Statement], transaction: Token) -> bool {
        let queue = {
            let queues = self.queues.lock();
            let mut contests = statements.iter().take_while(|_| !queues.is_empty());
            contests.find_map(|statement| Some(queues.get(&Contest::over(&shard.0, statement))?.0.clone()))
        };
        // Without a turn we merely take our chances.
        if let Some(queue) = queue.filter(|_| !self.taken.lock().contains_key(&transaction))
            && let Ok(Ok(turn)) = self.health.within_deadline(queue.acquire_owned()).await
        {
            self.taken.lock().insert(transaction, (turn, self.host.now()));
            return true;
        }
        false
    }
}
