//! The groups that we hold, and claiming one when it is first asked for.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Class, envelope::Corrupt};
use futures::{StreamExt, stream};
use host::{Host, Instant, Map, TICK};
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use protocol::{
    Arrival, Clock, Directory, Epoch, GroupId, IncarnationId, Lease, Log, Members, ShardId, Succession,
    keys::DirectoryKey,
};

use super::{filing::Filer, group::Group};
use crate::{
    cluster::{recovery::Recovery, routes::Router},
    shared::Context,
};

/// A directory is replaced under us only when another node makes progress.
pub const ATTEMPTS: usize = 8;
/// On a full link, a directory that is not read early adds two waits to its takeover. See journal/groups.md.
const READS_AHEAD: usize = 128;

/// However many lists are being made. It is less than a client waits for a shard to be opened.
const LONGEST_WAIT_OF_A_NAME: Duration = Duration::from_secs(3);

/// What a group is wanted for.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    Serve(&'a ShardId),
    Create(&'a ShardId),
    /// Serve the shard if it can be read, and otherwise let it be dropped.
    Drop(&'a ShardId),
    List,
}

#[derive(Clone)]
pub enum NotClaimed {
    /// There was no such name, or no such group, at some moment during the call.
    Absent,
    Elsewhere(IncarnationId),
    Contended,
    Unreadable(Corrupt),
}

impl From<Corrupt> for NotClaimed {
    fn from(corrupt: Corrupt) -> Self {
        Self::Unreadable(corrupt)
    }
}

/// What one attempt to claim a group leaves for the next.
#[derive(Default)]
struct Attempts {
    /// The last epoch that we have held. A lease that names us is new only if it is later.
    last_held: Option<Epoch>,
    /// The directory of a dead holder, as it was some time ago.
    read_ahead: Option<Directory>,
    last_failure: Option<(Instant, NotClaimed)>,
}

pub struct Groups {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    clock: Arc<Clock>,
    log: Arc<Log>,
    members: Arc<Members>,
    router: Arc<Router>,
    recovery: Arc<Recovery>,
    pub filer: Arc<Filer>,
    /// Also those whose claim is in flight.
    entered: RwLock<Map<GroupId, Arc<Group>>>,
    /// Each lock is held while the bucket is asked about its group.
    attempts: Mutex<Map<GroupId, Arc<tokio::sync::Mutex<Attempts>>>>,
    new_names_wait_until: Mutex<Instant>,
    claimed: Counter,
}

impl Groups {
    pub fn new(
        cx: &Context,
        router: &Arc<Router>,
        recovery: &Arc<Recovery>,
        filer: &Arc<Filer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            router: router.clone(),
            recovery: recovery.clone(),
            filer: filer.clone(),
            entered: RwLock::default(),
            attempts: Mutex::default(),
            new_names_wait_until: Mutex::default(),
            claimed: cx.shared.metrics.claimed_groups.clone(),
        })
    }

    pub fn held(&self) -> Vec<Arc<Group>> {
        self.entered.read().values().filter(|group| group.is_won.get() == Some(&true)).cloned().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.entered.read().is_empty()
    }

    pub fn get(&self, id: GroupId) -> Option<Arc<Group>> {
        self.entered.read().get(&id).cloned()
    }

    fn attempts_at(&self, id: GroupId) -> Arc<tokio::sync::Mutex<Attempts>> {
        self.attempts.lock().entry(id).or_default().clone()
    }

    /// Only once the next lease exists.
    pub async fn release(&self, group: &Group) {
        self.attempts_at(group.id).lock().await.last_held = Some(group.epoch);
        self.entered.write().remove(&group.id);
    }

    /// Reads the directories of a dead node's busy groups that hash to us, so that claiming one takes a single round trip.
    pub async fn read_ahead(&self, dead: IncarnationId, groups: Vec<GroupId>) {
        let bucket = &self.bucket.for_class(Class::Takeover);
        let read = async |id| {
            let is_wanted = self.members.roster().home_of(id, |_| true) == Some(self.me)
                && self.get(id).is_none()
                && self.attempts_at(id).try_lock().is_ok_and(|it| it.read_ahead.is_none());
            if is_wanted
                && let Ok(Some(found)) = Directory::newest(bucket, id).await
                && found.lease.holder == dead
                && self.get(id).is_none()
                && let Ok(mut attempts) = self.attempts_at(id).try_lock()
            {
                attempts.read_ahead = Some(found);
            }
        };
        // These would then queue behind the takeovers, which read the same directories for themselves.
        let is_wasted = async {
            while !bucket.do_takeovers_lack_connections() {
                self.host.sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            () = is_wasted => {}
            () = stream::iter(groups).for_each_concurrent(READS_AHEAD, read) => {}
        }
    }

    /// Its last holder has stored this lease for us, so we need not look for it.
    pub fn expect(&self, lease: Directory) {
        if self.get(lease.group).is_none()
            && let Ok(mut attempts) = self.attempts_at(lease.group).try_lock()
        {
            attempts.read_ahead = Some(lease);
        }
    }

    /// The lease that would follow the directory that a listing has shown. `None` if its holder may be alive, or anything
    /// is amiss. It takes one request, where a claim takes five.
    pub async fn foresee(&self, (key, size): (DirectoryKey, u64), bucket: &Bucket) -> Option<Directory> {
        let (attempts, name) = (self.attempts_at(key.group), key.to_string());
        let kept = attempts.try_lock().ok()?.read_ahead.clone().filter(|it| it.key(key.is_witness) == name);
        let found = match kept {
            Some(found) => found,
            None => Directory::decode(&name, &bucket.get_sized(&name, size).await?).ok()?,
        };
        (found.lease.holder != self.me).then_some(())?;
        let next = self.succeed(found.clone(), Purpose::List, bucket).await.ok()??;
        let mut attempts = attempts.try_lock().ok()?;
        (self.get(key.group).is_none() && Some(found.epoch) > attempts.last_held).then_some(())?;
        attempts.read_ahead = Some(found);
        Some(next)
    }

    /// In the directories that we hold, or have read ahead.
    pub fn count_names(&self) -> usize {
        let held: usize = self.held().iter().map(|it| it.state.lock().directory.records.len()).sum();
        let attempts = self.attempts.lock();
        let read =
            attempts.values().filter_map(|it| Some(it.try_lock().ok()?.read_ahead.as_ref()?.records.len()));
        held + read.sum::<usize>()
    }

    /// See [`Survey::Present`](crate::rpc::message::Survey::Present).
    pub fn keep_new_names_waiting(&self, time: Duration) {
        let mut until = self.new_names_wait_until.lock();
        *until = (self.host.now() + time.min(LONGEST_WAIT_OF_A_NAME)).max(*until);
    }

    pub async fn await_turn_to_add(&self, name: &ShardId) {
        let gives_up_at = self.host.now() + LONGEST_WAIT_OF_A_NAME;
        let until = || gives_up_at.min(*self.new_names_wait_until.lock());
        let has_it = |group: Arc<Group>| group.state.lock().directory.records.contains_key(name);
        while until() > self.host.now() && !self.get(name.group()).is_some_and(has_it) {
            self.host.sleep_until(until()).await;
        }
    }

    /// Returns the group once it is ours.
    pub async fn hold(self: &Arc<Self>, id: GroupId, bucket: &Bucket) -> Result<Arc<Group>, NotClaimed> {
        let group = self.enter(id, Purpose::List, bucket).await?;
        let is_won = *group.is_won.wait().await;
        is_won.then_some(group).ok_or(NotClaimed::Contended)
    }

    /// Returns the group if it is ours, or as soon as our claim to it has been sent. See [`Group::is_won`].
    pub async fn enter(
        self: &Arc<Self>,
        id: GroupId,
        purpose: Purpose<'_>,
        bucket: &Bucket,
    ) -> Result<Arc<Group>, NotClaimed> {
        let (asked_at, attempts) = (self.host.now(), self.attempts_at(id));
        let mut attempts = attempts.lock().await;
        if let Some(group) = self.get(id) {
            return Ok(group);
        }
        // Those who have waited together share one answer, unless it depends on their purpose.
        match (attempts.last_failure.clone().filter(|(at, _)| *at > asked_at), purpose) {
            (Some((_, failure @ NotClaimed::Elsewhere(_))), _)
            | (Some((_, failure @ NotClaimed::Unreadable(_))), Purpose::Serve(_) | Purpose::List) => {
                return Err(failure);
            }
            _ => {}
        }
        let (lease, garbage) =
            self.next_lease(id, purpose, &mut attempts, bucket).await.inspect_err(|failure| {
                attempts.last_failure = Some((self.host.now(), failure.clone()));
                if let NotClaimed::Elsewhere(holder) = failure {
                    self.router.set_holder(id, Some(*holder));
                }
            })?;
        self.members.enlist().await;
        let group = Arc::new(Group::new(lease.clone(), self.host.now()));
        self.entered.write().insert(id, group.clone());
        self.host.duty(self.clone().claim(group.clone(), lease, garbage, bucket.clone()));
        Ok(group)
    }

    /// The lease for us to create, or one that has been created for us. Also returns what it makes garbage.
    async fn next_lease(
        &self,
        id: GroupId,
        purpose: Purpose<'_>,
        attempts: &mut Attempts,
        bucket: &Bucket,
    ) -> Result<(Directory, Vec<String>), NotClaimed> {
        let first_home = self.members.roster().home_of(id, |_| true);
        let will_do = |found: &Directory| match purpose {
            Purpose::Serve(shard) | Purpose::Drop(shard) => found.records.contains_key(shard),
            Purpose::Create(_) | Purpose::List => true,
        };
        for _ in 0..ATTEMPTS {
            let found = match attempts.read_ahead.take() {
                Some(found) if will_do(&found) && Some(found.epoch) > attempts.last_held => Some(found),
                _ => Directory::newest(bucket, id).await?,
            };
            let garbage = found.as_ref().map(Directory::garbage).unwrap_or_default();
            let next = match found {
                None if matches!(purpose, Purpose::Create(_)) => {
                    let lease = Lease { holder: self.me, arrival: Arrival::New, clock: self.clock.latest() };
                    Some(Directory::first(id, Epoch(0), lease))
                }
                Some(found) if Some(found.epoch) <= attempts.last_held => {
                    let lost = Directory::first(id, found.epoch.next(), found.lease).key(false);
                    return Err(Corrupt::new(&lost, "it is missing").into());
                }
                Some(found) if will_do(&found) && found.lease.holder == self.me => {
                    self.clock.observe(found.lease.clock);
                    return Ok((found, Vec::new()));
                }
                Some(found) if will_do(&found) => self.succeed(found, purpose, bucket).await?,
                _ => return Err(NotClaimed::Absent),
            };
            let Some(mut next) = next else { continue };
            // When a whole cluster starts, the first node is home to every group until the others have joined,
            // and they do so while it waits for the logs. If every node is cordoned, a group has no home.
            let roster = self.members.roster();
            if let Some(home) = roster.home_of(id, |_| true).filter(|&home| home != self.me)
                && (Some(home) != first_home || roster.is_cordoned(self.me))
            {
                return Err(NotClaimed::Elsewhere(home));
            }
            if let Purpose::Create(shard) = purpose {
                next.records.entry(shard.clone()).or_default();
            }
            return Ok((next, garbage));
        }
        Err(NotClaimed::Contended)
    }

    async fn succeed(
        &self,
        found: Directory,
        purpose: Purpose<'_>,
        bucket: &Bucket,
    ) -> Result<Option<Directory>, NotClaimed> {
        let (recovery, holder) = (&self.recovery.logs, found.lease.holder);
        if holder != IncarnationId::NOBODY && !self.recovery.is_dead(holder).await {
            return Err(NotClaimed::Elsewhere(holder));
        }
        let succession = Succession { bucket, recovery, peers: &*self.recovery, me: self.me };
        Ok(match (succession.after(found.clone()).await, purpose) {
            (Err(_), Purpose::Create(_) | Purpose::Drop(_)) if !recovery.has_recovered(holder) => {
                succession.after_fencing(&found).await?
            }
            (next, _) => next?,
        })
    }

    /// The witness is stored beside the group's first write, whose answer waits for both.
    async fn claim(
        self: Arc<Self>,
        group: Arc<Group>,
        lease: Directory,
        garbage: Vec<String>,
        bucket: Bucket,
    ) {
        let is_given = matches!(group.lease.arrival, Arrival::HandedOver | Arrival::ForLoad);
        if !is_given && !lease.claim(&bucket).await {
            self.entered.write().remove(&group.id);
            let _ = group.is_won.set(false);
            return;
        }
        let away_from_home = self.members.roster().home_of(group.id, |_| true) != Some(self.me);
        self.router.set_holder(group.id, away_from_home.then_some(self.me));
        let _ = group.is_won.set(true);
        self.claimed.inc();
        if !lease.store_witness(&bucket).await {
            return self.log.end("a lease of ours had been lost, and another node holds its epoch");
        }
        let _ = group.witnessed.set(());
        self.filer.discard(garbage);
    }
}
