//! A node's copy of the roles that are connected to it, and of every database's settings.
//!
//! One task refreshes it, in rounds, and everyone who needs fresh news waits for the next round. So
//! a node has one read of the roles in flight however many clients, or strangers, are logging in.
//!
//! A round first asks the owner of the roles whether they have changed. That is a hint from its
//! memory and costs no bucket request, so it can be asked twice a second of an idle cluster, and is
//! how idle sessions come to be ended. Rights do not rest on a hint: a role's login, and its requests
//! once the copy is 4 s old, wait for a real read, which the bucket confirms.
//!
//! The exception is an outage of the roles' own database, which must not stop every other. Open sessions then go on
//! with the copy, for no longer than a takeover takes. But the copy may lack that database's last change, and a node that is
//! cut off sees the same silence. So a change that takes a right away is acknowledged only once the bucket has a mark of
//! it, and the copy stands only while the bucket has no later mark.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use host::{Host, Instant, Map, TICK};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::{Notify, SetOnce};
use values::{Result, fail};

use super::{ROLES_DATABASE, Role, Stored, definers, grant::Resolved, store};
use crate::{Backend, quota::Quota, registry::Registry};

const ROUND_EVERY: Duration = Duration::from_millis(500);
/// A role's request waits for a real read once the copy is this old. At half this age it asks for one, and goes on.
const STALE_AFTER: Duration = Duration::from_secs(4);
/// How long the copy may outlast the last round that succeeded, while the roles' database is out.
const LONGEST_OUTAGE: Duration = Duration::from_secs(25);
/// Nothing vouches for a hint, so there is a real read this often whatever it says.
const READ_EVERY: Duration = Duration::from_secs(300);
/// Longer than the backend takes to refuse a read.
const PATIENCE: Duration = Duration::from_secs(6);
/// The administrator must be able to log in while the roles cannot be read.
const ADMINISTRATORS_PATIENCE: Duration = Duration::from_secs(1);

/// Marks in the bucket, each of a generation of the roles by which some right had been taken away.
pub trait Revocations: Send + Sync {
    fn mark(&self, generation: u64) -> BoxFuture<'_, ()>;

    /// The last mark, or this generation if none is later.
    fn last_since(&self, generation: u64) -> BoxFuture<'_, u64>;
}

pub struct Roles {
    pub(super) host: Host,
    /// This node's default for a statement's memory and scratch space.
    pub(super) statement_bytes: u64,
    state: Mutex<State>,
    /// What is set for every role, by database.
    databases: RwLock<Map<String, Stored>>,
    pub(super) resolved: Mutex<Resolved>,
    pub(super) definers: RwLock<definers::Known>,
    wake: Notify,
    /// The last [mark](Revocations), with when we asked for it. One session asks for all.
    last_mark: tokio::sync::Mutex<Option<(u64, Instant)>>,
    /// Each change takes the lock that a REVOKE needs, so a role may not make its own without end.
    own_changes: Mutex<Quota<Arc<str>>>,

    // Every request reads these, so they are behind no lock.
    has_databases: AtomicBool,
    /// Rises whenever a role in the cache is replaced.
    edition: AtomicU64,
    /// Rises whenever any role has changed.
    generation: AtomicI64,
    /// When the last real read was sent, in nanoseconds. No role is seated before the first.
    confirmed: AtomicU64,
    /// The next round must make a real read.
    wants_read: AtomicBool,
    /// At a standby, a moment whose every change the copy has.
    pub(super) has_applied: AtomicU64,
}

#[derive(Default)]
struct State {
    /// Ordered and not hashed, because strangers choose the keys.
    held: BTreeMap<Arc<str>, Held>,
    /// The names among them that have not been read yet.
    wanted: BTreeSet<Arc<str>>,
    /// Says whether the next round to begin succeeded.
    next_round: Arc<SetOnce<bool>>,
    is_answering: bool,
    /// When the last round that succeeded began.
    heard_at: Instant,
}

struct Held {
    holds: usize,
    role: Arc<Role>,
}

/// Keeps a role in the cache, and fresh, until it is dropped.
pub struct Hold<'a> {
    pub(super) roles: &'a Roles,
    pub(super) name: Arc<str>,
}

/// How far the cache has followed the roles.
#[derive(Default)]
struct Progress {
    generation: i64,
    /// With when it was given.
    hint: Option<(u128, Instant)>,
    /// The database of roles is made with the first role, and never dropped.
    exists: bool,
}

impl Roles {
    pub fn new(host: Host, statement_bytes: u64) -> Self {
        let roles = Self {
            host,
            statement_bytes,
            state: Mutex::default(),
            databases: RwLock::default(),
            resolved: Mutex::default(),
            definers: RwLock::default(),
            wake: Notify::new(),
            last_mark: Default::default(),
            own_changes: Mutex::new(Quota::new(100, Duration::from_secs(1))),
            has_databases: AtomicBool::new(false),
            edition: AtomicU64::new(1),
            generation: AtomicI64::new(0),
            confirmed: AtomicU64::new(0),
            wants_read: AtomicBool::new(false),
            has_applied: AtomicU64::new(0),
        };
        // Never released, so that the administrator's logins need no real read.
        std::mem::forget(roles.hold(super::ADMINISTRATOR));
        roles
    }

    /// The role is known after the next round.
    pub fn hold(&self, name: &str) -> Hold<'_> {
        let (State { held, wanted, .. }, name) = (&mut *self.state.lock(), Arc::<str>::from(name));
        let unknown = || {
            wanted.insert(name.clone());
            Held { holds: 0, role: Arc::new(Role::unknown(name.clone())) }
        };
        held.entry(name.clone()).or_insert_with(unknown).holds += 1;
        Hold { roles: self, name }
    }

    pub(super) fn held(&self, name: &str) -> Option<Arc<Role>> {
        self.state.lock().held.get(name).map(|held| held.role.clone())
    }

    pub(super) fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    pub(super) fn generation(&self) -> i64 {
        self.generation.load(SeqCst)
    }

    pub(super) fn has_databases(&self) -> bool {
        self.has_databases.load(SeqCst)
    }

    pub(super) fn databases(&self) -> RwLockReadGuard<'_, Map<String, Stored>> {
        self.databases.read()
    }

    fn age(&self) -> Duration {
        self.host.now() - Instant(Duration::from_nanos(self.confirmed.load(SeqCst)))
    }

    pub(super) fn is_stale(&self) -> bool {
        let age = self.age();
        if age >= STALE_AFTER / 2 && !self.wants_read.load(SeqCst) {
            self.wants_read.store(true, SeqCst);
        }
        age >= STALE_AFTER
    }

    /// Waits until the cache has every change that was committed before the call.
    pub async fn confirm(&self) -> Result<()> {
        let round = {
            let state = self.state.lock();
            self.wants_read.store(true, SeqCst);
            state.next_round.clone()
        };
        self.wake.notify_one();
        match self.host.timeout(PATIENCE, round.wait()).await {
            Some(true) => Ok(()),
            _ => fail!(RETRY, "the roles cannot be read just now"),
        }
    }

    /// Like [`Roles::confirm`], but lets the copy stand while the roles' database is out.
    pub(super) async fn refresh(&self, backend: &mut impl Backend) -> Result<()> {
        self.wants_read.store(true, SeqCst);
        let has_caught_up = self.await_round(ROUND_EVERY).await && self.age() < STALE_AFTER;
        let State { is_answering, heard_at, .. } = *self.state.lock();
        let is_outage = !is_answering && self.host.now() - heard_at < LONGEST_OUTAGE;
        let stands = match backend.revocations() {
            _ if has_caught_up || !is_outage => has_caught_up,
            Some(marks) => {
                self.host.timeout(STALE_AFTER, self.has_every_revocation(&*marks)).await == Some(true)
            }
            None => false,
        };
        if stands { Ok(()) } else { self.confirm().await }
    }

    /// Of those that were acknowledged over [`STALE_AFTER`] ago.
    async fn has_every_revocation(&self, marks: &dyn Revocations) -> bool {
        let mut last = self.last_mark.lock().await;
        let (generation, now) = (self.generation() as u64, self.host.now());
        if last.is_none_or(|(_, asked)| now - asked >= STALE_AFTER) {
            *last = Some((marks.last_since(generation).await, now));
        }
        last.is_some_and(|(mark, _)| mark <= generation)
    }

    /// Follows the commit of a change that takes a right away, and comes before its answer. If it has to give up, every
    /// copy that lacks the change has lapsed by then.
    pub async fn publish_revocation(&self, marks: &dyn Revocations) {
        let publish = async {
            while self.confirm().await.is_err() {}
            marks.mark(self.generation() as u64).await
        };
        self.host.timeout(LONGEST_OUTAGE, publish).await;
    }

    /// Takes up every change as far as a hint can tell, and only while the roles' owner answers promptly.
    pub async fn catch_up(&self) {
        self.await_round(ADMINISTRATORS_PATIENCE).await;
    }

    /// Says whether the next round succeeded in time. It does not wait at all if the last one did not.
    async fn await_round(&self, patience: Duration) -> bool {
        let Some(round) =
            Some(self.state.lock()).filter(|state| state.is_answering).map(|it| it.next_round.clone())
        else {
            return false;
        };
        self.wake.notify_one();
        let answered = self.host.timeout(patience, round.wait()).await == Some(&true);
        if !answered {
            self.state.lock().is_answering = false;
        }
        answered
    }

    /// This node has changed the roles, so there is no need to wait for the next hint.
    pub fn hurry(&self) {
        self.wake.notify_one();
    }

    pub fn count_own_change(&self, role: &Arc<str>) -> Result<()> {
        if !self.own_changes.lock().take(role.clone(), self.host.now()) {
            fail!(CONFIGURATION_LIMIT_EXCEEDED, "a role may change itself about once a second");
        }
        Ok(())
    }

    /// [`Roles::follow`] is about to start, so even the first login can wait for it.
    pub fn expect_rounds(&self) {
        self.state.lock().is_answering = true;
    }

    /// Runs rounds for ever: when asked to, and regularly while any session is open.
    pub async fn follow(&self, mut backend: impl Backend, registry: &Registry) {
        let mut progress = Progress::default();
        loop {
            let is_asked = self.host.timeout(ROUND_EVERY, self.wake.notified()).await.is_some();
            if !is_asked && self.state.lock().is_at_rest() {
                self.wake.notified().await;
            }
            let (round, wanted, must_read) = {
                let state = &mut *self.state.lock();
                let must_read = self.wants_read.swap(false, SeqCst);
                (
                    std::mem::take(&mut state.next_round),
                    Vec::from_iter(state.wanted.iter().cloned()),
                    must_read,
                )
            };
            let began = self.host.now();
            let succeeded =
                self.round(&mut backend, registry, &mut progress, &wanted, must_read).await.is_ok();
            {
                let mut state = self.state.lock();
                (state.is_answering, state.heard_at) =
                    (succeeded, if succeeded { began } else { state.heard_at });
            }
            round.set(succeeded).ok();
            if !succeeded {
                // Only a real read ends an outage, since a deposed owner may still give hints.
                self.wants_read.store(true, SeqCst);
                self.end_doubtful_sessions(&mut backend, registry).await;
                self.host.sleep(TICK).await;
            }
        }
    }

    /// A mark does not say whose right has gone. So once the copy has lapsed, any role's session may be a disabled one's.
    async fn end_doubtful_sessions(&self, backend: &mut impl Backend, registry: &Registry) {
        let has_lapsed = {
            let state = self.state.lock();
            state.held.len() > 1 && self.host.now() - state.heard_at >= LONGEST_OUTAGE
        };
        if let Some(marks) = backend.revocations().filter(|_| has_lapsed)
            && self.host.timeout(STALE_AFTER, self.has_every_revocation(&*marks)).await == Some(false)
        {
            registry.end_roles_sessions(
                "terminating connection because the roles have changed, and cannot be read",
            );
        }
    }

    async fn round(
        &self,
        backend: &mut impl Backend,
        registry: &Registry,
        progress: &mut Progress,
        wanted: &[Arc<str>],
        must_read: bool,
    ) -> Result<()> {
        let began = self.host.now();
        // Asked first, so that a change which the read misses makes the next hint differ.
        let hint = backend.revision(ROLES_DATABASE).await?;
        // A hint that was not watched could have changed and changed back, as when an owner comes and goes.
        let is_same = progress.hint.is_some_and(|(last, at)| Some(last) == hint && began - at < STALE_AFTER);
        if must_read || !is_same || !wanted.is_empty() || self.age() >= READ_EVERY {
            progress.exists = progress.exists || backend.exists(ROLES_DATABASE).await?;
            if progress.exists {
                self.read(backend, registry, progress, wanted).await?;
            } else {
                // Any role that is made from now on will be among the changes.
                self.state.lock().wanted.clear();
            }
            self.confirmed.store(began.0.as_nanos() as u64, SeqCst);
        }
        progress.hint = hint.map(|hint| (hint, began));
        Ok(())
    }

    async fn read(
        &self,
        backend: &mut impl Backend,
        registry: &Registry,
        progress: &mut Progress,
        wanted: &[Arc<str>],
    ) -> Result<()> {
        let (changes, mut roles) = store::read(backend, progress.generation, wanted).await?;
        let mut changed = changes.roles;
        if !changed.is_empty() {
            let groups = BTreeSet::from_iter(changed.iter().cloned());
            let is_member =
                |it: &&Held| it.role.principal.groups.iter().any(|group| groups.contains(&*group.name));
            changed.extend(self.state.lock().held.values().filter(is_member).map(|it| it.role.name.clone()));
        }
        changed.retain(|name| !roles.contains_key(name) && self.state.lock().held.contains_key(name));
        if !changed.is_empty() {
            // They may be newer than `changes`, and are then read once more than they need be.
            roles.extend(store::read(backend, i64::MAX, &changed).await?.1);
        }
        progress.generation = progress.generation.max(changes.generation);
        self.generation.store(progress.generation, SeqCst);

        if !changes.databases.is_empty() {
            let mut databases = self.databases.write();
            for (name, stored) in changes.databases {
                match stored {
                    Some(stored) => databases.insert(name, stored),
                    None => databases.remove(&name),
                };
            }
            self.has_databases.store(!databases.is_empty(), SeqCst);
        }
        let mut has_sessions_to_end = false;
        for (name, role) in &roles {
            let mut state = self.state.lock();
            state.wanted.remove(name);
            let Some(held) = state.held.get_mut(name) else { continue };
            has_sessions_to_end |= !held.role.identity.is_empty() && held.role.identity != role.identity;
            held.role = role.clone();
        }
        if !roles.is_empty() {
            self.edition.fetch_add(1, SeqCst);
        }
        if has_sessions_to_end {
            registry.check_against(&roles);
        }
        Ok(())
    }
}

impl State {
    /// Nobody is connected or logging in, so the administrator's lasting hold is the only one.
    fn is_at_rest(&self) -> bool {
        self.held.len() == 1 && self.held.values().all(|held| held.holds == 1)
    }
}

impl Hold<'_> {
    pub(super) fn is_unread(&self) -> bool {
        self.roles.state.lock().wanted.contains(&self.name)
    }

    pub fn role(&self) -> Arc<Role> {
        self.roles.state.lock().held[&self.name].role.clone()
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let State { held, wanted, .. } = &mut *self.roles.state.lock();
        let holds = &mut held.get_mut(&self.name).expect("a hold keeps its role").holds;
        *holds -= 1;
        if *holds == 0 {
            held.remove(&self.name);
            wanted.remove(&self.name);
        }
    }
}
