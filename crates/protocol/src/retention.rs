//! The retention record says how much of the past the cluster keeps.
//!
//! Its versions are numbered, create-only and never deleted. Every change competes for the next number, so each is
//! made to the record that was newest. Once a longer period has been acknowledged, no node can move the horizon by
//! the shorter one. `models/retention.py` checks that.
//!
//! Nothing else speaks of the newest record, so a change counts as made only once a later record repeats it. The bucket
//! may then lose or damage either.

mod following;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bucket::{
    Bucket, Created,
    envelope::{self, Corrupt},
};
use host::{Host, Instant};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::following::Following;
use self::following::{KeptRoll, Roll};
use crate::{
    clock::{Clock, MOST_SKEW},
    keys,
    names::Timestamp,
    tuning::Tuning,
};

/// How long a reader goes by what we last read. At worst it tries a moment that has expired, and finds an object gone.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// Record 0 is the default, and is never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub number: u64,
    /// `None` until an administrator chooses one.
    pub period: Option<Duration>,
    pub horizon: Timestamp,
    fixed: Timestamp,
    turn: Turn,
    following: Option<Following>,
    /// From format 14, as is the next.
    #[serde(skip)]
    kept_roll: Option<KeptRoll>,
    /// In a standby that has been promoted, the last position of the feed that it shares with its primary, and the first of its own.
    #[serde(skip)]
    gap: Option<(Timestamp, Timestamp)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Turn {
    /// It is from before changes were repeated.
    #[default]
    Only,
    First,
    Repeat,
}

impl Record {
    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let (record, (kept_roll, gap)): (Self, _) = envelope::unwrap_with(key, bytes)?;
        let record = Self { kept_roll, gap, ..record };
        let fits = keys::retention(record.number) == key && record.number < u64::MAX;
        if fits { Ok(record) } else { Err(Corrupt::new(key, "it belongs at another key")) }
    }

    fn encode(&self) -> bytes::Bytes {
        envelope::wrap_with(self, &(self.kept_roll, self.gap))
    }
}

/// What one version of the record says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// How long a moment stays readable.
    pub period: Duration,
    /// What only earlier moments need may be deleted. It never goes back.
    pub horizon: Timestamp,
    /// A name that is in no directory yet will have no write at or before this moment.
    pub fixed: Timestamp,
}

/// Enough that none waits long for a turn.
const SHARED_AT_ONCE: usize = 2;

pub struct Retention {
    host: Host,
    bucket: Bucket,
    clock: Arc<Clock>,
    default_period: Duration,
    known: Mutex<Record>,
    has_been_read: AtomicBool,
    /// When [`Retention::recent`] last asked the bucket. The lock is held meanwhile, so that a crowd shares one request.
    checked_at: tokio::sync::Mutex<Option<Instant>>,
    /// The same for changes, which would otherwise race each other for every number.
    changing: tokio::sync::Mutex<()>,
    shared_turns: tokio::sync::Semaphore,
    /// How many shared readings have begun, and the number of the last to begin that has ended.
    shared: Mutex<(u64, u64)>,
    /// The groups that we have asked to [enrol](Retention::enrol).
    newcomers: Mutex<Roll>,
    /// See [`Retention::hold_at`].
    held_at: AtomicU64,
}

impl Retention {
    pub fn new(host: &Host, bucket: &Bucket, clock: &Arc<Clock>, tuning: &Tuning) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            bucket: bucket.clone(),
            clock: clock.clone(),
            default_period: tuning.retention,
            known: Mutex::default(),
            has_been_read: false.into(),
            checked_at: Default::default(),
            changing: Default::default(),
            shared_turns: tokio::sync::Semaphore::new(SHARED_AT_ONCE),
            shared: Mutex::default(),
            newcomers: Mutex::default(),
            held_at: u64::MAX.into(),
        })
    }

    /// Gives a bucket that holds nothing before `moment` its first records, unless it has them.
    pub async fn begin_at(bucket: &Bucket, moment: Timestamp, period: Duration) {
        for (number, turn) in [(1, Turn::First), (2, Turn::Repeat)] {
            let record = Record {
                number,
                period: Some(period),
                horizon: moment,
                fixed: moment,
                turn,
                ..Record::default()
            };
            bucket.create(&keys::retention(number), record.encode()).await;
        }
    }

    /// Stores the newest record twice more, unchanged but in our format. No earlier build can then read the retention, and
    /// without that it serves no new name.
    pub(crate) async fn restate(&self) {
        'again: while self.newest().await.is_ok() {
            let known = *self.known.lock();
            for (number, turn) in (known.number + 1..).zip([Turn::First, Turn::Repeat]) {
                let body = Record { number, turn, ..known }.encode();
                if self.bucket.create(&keys::retention(number), body).await != bucket::Created::Ours {
                    continue 'again;
                }
            }
            break;
        }
    }

    /// What we last read, however long ago.
    pub fn known(&self) -> Policy {
        self.policy(*self.known.lock())
    }

    /// What was in force about a second ago, or since.
    pub async fn recent(&self) -> Result<Policy, Corrupt> {
        let (asked_at, mut checked_at) = (self.host.now(), self.checked_at.lock().await);
        if checked_at.is_none_or(|at| asked_at - at >= FRESH_FOR) {
            let began = self.host.now();
            self.newest().await?;
            *checked_at = Some(began);
        }
        Ok(self.known())
    }

    /// What was in force at some moment during this call. It takes one LIST unless that has changed. Asking for the
    /// next number would be cheaper, but one lost record would then hide all later ones.
    pub async fn newest(&self) -> Result<Policy, Corrupt> {
        let number = self.newest_number().await;
        if number > self.known.lock().number {
            self.learn_newest(number, self.read(number).await).await?;
        }
        self.has_been_read.store(true, SeqCst);
        Ok(self.known())
    }

    /// Until then we know nothing of a promotion.
    pub fn has_been_read(&self) -> bool {
        self.has_been_read.load(SeqCst)
    }

    /// The same for a crowd, which shares each reading that begins after they have asked.
    pub async fn newest_for_many(&self) -> Result<Policy, Corrupt> {
        let (too_early, _) = *self.shared.lock();
        let _turn = self.shared_turns.acquire().await;
        let number = {
            let (begun, ended) = &mut *self.shared.lock();
            if *ended > too_early {
                return Ok(self.known());
            }
            *begun += 1;
            *begun
        };
        let policy = self.newest().await?;
        let (_, ended) = &mut *self.shared.lock();
        *ended = number.max(*ended);
        Ok(policy)
    }

    async fn read(&self, number: u64) -> Result<Record, Corrupt> {
        let key = keys::retention(number);
        Record::decode(&key, &self.bucket.get(&key).await.ok_or_else(|| Corrupt::new(&key, "it is missing"))?)
    }

    /// If the newest record is damaged, the one before has every change that counts.
    async fn learn_newest(&self, number: u64, found: Result<Record, Corrupt>) -> Result<(), Corrupt> {
        self.learn(match found {
            Ok(record) => record,
            Err(corrupt) => {
                let before = self.read(number - 1).await.ok().filter(|before| before.turn != Turn::Only);
                Record { number, turn: Turn::First, ..before.ok_or(corrupt)? }
            }
        });
        Ok(())
    }

    async fn newest_number(&self) -> u64 {
        let newest = self.bucket.first(keys::RETENTION, |key| keys::retention_number(key).is_some()).await;
        newest.and_then(|listed| keys::retention_number(&listed.key)).unwrap_or(0)
    }

    /// The earliest moment that may be read under `policy`.
    pub fn oldest(&self, policy: Policy) -> Timestamp {
        policy.horizon.max(self.kept_from(self.clock.now(), policy.period))
    }

    /// Has the period end at this moment at the latest, or with `None` at the present again.
    pub fn hold_at(&self, moment: Option<Timestamp>) {
        self.held_at.store(moment.map_or(u64::MAX, |it| it.0), SeqCst);
    }

    /// The start of a period that ends `now`, as far as this machine's own clocks agree that it does.
    fn kept_from(&self, now: Timestamp, period: Duration) -> Timestamp {
        let now = now.min(Timestamp(self.held_at.load(SeqCst)));
        if period.is_zero() { now } else { now.min(self.clock.vouched_time(period)).minus(period) }
    }

    /// How far [`Retention::advance_horizon`] would go, as far as we know.
    pub fn due_horizon(&self) -> Timestamp {
        self.due_under(self.known())
    }

    /// A fast clock, ours or one that we have heard, must not shorten the retention, so the bucket's has to agree.
    /// That lags by seconds, which matters only where nothing is to be kept at all.
    fn due_under(&self, Policy { period, horizon, .. }: Policy) -> Timestamp {
        let now = self.clock.now();
        horizon.max(
            self.kept_from(if period.is_zero() { now } else { now.min(self.clock.bucket_time()) }, period),
        )
    }

    /// Publishes the latest horizon that the period allows, and returns a horizon that is in the bucket.
    pub async fn advance_horizon(&self) -> Result<Timestamp, Corrupt> {
        let advance = |record| Record { horizon: self.due_under(self.policy(record)), ..record };
        Ok(self.change(advance).await?.horizon)
    }

    /// `None` stands for the default. No moment comes back that was too old under the period before.
    /// It returns once every node's readers go by the new period too.
    pub async fn set_period(&self, period: Option<Duration>) -> Result<(), Corrupt> {
        // What we know may say so already, and be out of date.
        self.newest().await?;
        let replace = |record: Record| {
            let (before, after) = (self.policy(record), self.policy(Record { period, ..record }));
            // Readers have gone by our clock. But one that is far ahead must not take history with it.
            let refused = self.oldest(before).min(self.due_under(before).plus(MOST_SKEW));
            Record {
                period,
                horizon: if after.period > before.period { refused } else { record.horizon },
                ..record
            }
        };
        self.change(replace).await?;
        self.host.sleep(FRESH_FOR).await;
        Ok(())
    }

    /// Fixes which names had a history at `moment`. If a listing that begins afterwards shows no lease for a name,
    /// it had none. Such a name has no owner to promise that, so whoever first opens it reads this record.
    pub async fn fix_names(&self, moment: Timestamp) -> Result<(), Corrupt> {
        // Going up to the present saves a record for each moment in between.
        let fix = |record: Record| match record.fixed < moment {
            true => Record { fixed: self.clock.now().max(moment), ..record },
            false => record,
        };
        if self.known().fixed < moment { self.change(fix).await.map(drop) } else { Ok(()) }
    }

    /// For a standby that has applied its last window, which ends at `shipped`. Whatever it writes is stamped after now.
    ///
    /// After a forced promotion no earlier position counts. Its consumer may have been sent later commits, whatever it says.
    pub async fn note_promotion(&self, shipped: Timestamp, is_forced: bool) -> Result<(), Corrupt> {
        let shared = if is_forced { Timestamp::default() } else { shipped };
        let note = |record: Record| {
            let now = self.clock.now().max(shipped).max(record.fixed);
            if record.gap.is_some() {
                record
            } else {
                Record { fixed: now, gap: Some((shared, now)), ..record }
            }
        };
        self.change(note).await.map(drop)
    }

    /// When this cluster was promoted, if that was by force.
    pub fn forced_at(&self) -> Option<Timestamp> {
        self.known
            .lock()
            .gap
            .filter(|(shared, _)| *shared == Timestamp::default())
            .map(|(_, promoted)| promoted)
    }

    /// Whether a consumer at this position may have commits that a promotion has lost, by the record that we last read.
    pub fn was_given_up(&self, moment: Timestamp) -> bool {
        self.known.lock().gap.is_some_and(|(shared, promoted)| shared < moment && moment < promoted)
    }

    async fn change(&self, change: impl Fn(Record) -> Record) -> Result<Record, Corrupt> {
        let _alone = self.changing.lock().await;
        let mut ours = None;
        loop {
            let known = *self.known.lock();
            let changed = if ours.is_some() { known } else { change(known) };
            let turn = match known.turn {
                _ if changed != known => Turn::First,
                Turn::First if ours.is_none_or(|ours| ours == known.number) => Turn::Repeat,
                _ => return Ok(known),
            };
            let next = Record { number: known.number + 1, turn, ..changed };
            let key = keys::retention(next.number);
            let create = self.bucket.create(&key, next.encode());
            let (created, newest) = tokio::join!(biased; create, self.newest_number());
            match created {
                // If there are later records, ours may only have taken the place of one that was lost.
                _ if newest > next.number => _ = self.newest().await?,
                Created::Taken(found) => self.learn_newest(next.number, Record::decode(&key, &found)).await?,
                Created::Ours => {
                    self.learn(next);
                    ours = Some(next.number);
                }
            }
        }
    }

    fn learn(&self, record: Record) {
        self.clock.observe(record.fixed.max(record.horizon));
        let mut known = self.known.lock();
        if record.number > known.number {
            *known = record;
        }
    }

    fn policy(&self, Record { period, horizon, fixed, .. }: Record) -> Policy {
        Policy { period: period.unwrap_or(self.default_period), horizon, fixed }
    }
}
