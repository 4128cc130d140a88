//! A node's open sessions: how many there may be, what each is doing, and how to cancel or end one.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use host::{Host, Instant, Map};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sql::{Activity, SessionState, Signal, advisory::Hold};
use tokio::sync::{Notify, SetOnce};
use values::{Result, SqlError, SqlState, fail};

use crate::{
    Cancel,
    roles::{Access, Role, RoleId},
    totals::{ByDatabase, Totals},
};

/// A tenth of the seats are kept for the administrator, but no more than this.
const MOST_RESERVED: usize = 100;
/// Sessions that hold a socket and no seat, having lost it or not got it yet. Most do so for a millisecond.
const MOST_STANDING: usize = 512;
/// How much of a statement `pg_stat_activity` shows, as in PostgreSQL.
const SHOWN_BYTES: usize = 1023;

pub struct Registry {
    limit: usize,
    seated: Mutex<Seated>,
    /// When sessions inside a transaction have had their time, in nanoseconds. Zero unless draining.
    draining: AtomicU64,
    is_promoted: AtomicBool,
    is_retired: AtomicBool,
    left: Notify,
    pub waits: crate::waits::Waits,
    pub occupations: crate::waits::Occupations,
    pub statistics: crate::statistics::Statistics,
    pub totals: Totals,
}

#[derive(Default)]
struct Seated {
    lines: Map<u32, Arc<Line>>,
    by_role: Map<Arc<str>, usize>,
    by_database: Map<Arc<str>, usize>,
    /// The sessions of each merchant's [tenant](Access::tenant), without those that are `standing`.
    by_merchant: Map<Arc<str>, BTreeSet<u32>>,
    /// Those whose seats have gone to others, and logins that will take another's once they have passed every check.
    standing: BTreeSet<u32>,
}

impl Seated {
    fn taken(&self) -> usize {
        self.lines.len() - self.standing.len()
    }

    /// The merchant that has most must give up a seat for one that has under half as many, or for the platform
    /// while merchants have over half of the `seats`. So no number of roles can keep the others out.
    fn who_gives_way_to(&self, merchant: Option<&str>, seats: usize) -> Option<Arc<str>> {
        let (largest, sessions) =
            self.by_merchant.iter().max_by_key(|&(merchant, sessions)| (sessions.len(), merchant))?;
        let is_unfair = match merchant {
            Some(merchant) => {
                sessions.len() > 2 * (self.by_merchant.get(merchant).map_or(0, BTreeSet::len) + 1)
            }
            None => self.by_merchant.values().map(BTreeSet::len).sum::<usize>() > seats.div_ceil(2),
        };
        is_unfair.then(|| largest.clone())
    }

    /// A role may have as many standing as there is still room for, so that its logins leave some for others.
    fn has_standing_room(&self, role: &str) -> bool {
        let own = self.standing.iter().filter(|process| *self.lines[*process].role == *role).count();
        own + self.standing.len() < MOST_STANDING
    }

    fn unseat_one_of(&mut self, merchant: &str) {
        let sessions = &self.by_merchant[merchant];
        let is_idle = |process: &&u32| self.lines[*process].activity.lock().state == SessionState::Idle;
        let process = *sessions.iter().find(is_idle).or(sessions.first()).expect("no set is empty");
        self.lines[&process].end("terminating connection because its role holds seats that other roles need");
        self.forget_merchants(merchant, process);
        self.standing.insert(process);
    }

    fn seat(&mut self, merchant: Option<&Arc<str>>, process: u32) {
        self.standing.remove(&process);
        merchant.map(|merchant| self.by_merchant.entry(merchant.clone()).or_default().insert(process));
    }

    fn forget_merchants(&mut self, merchant: &str, process: u32) {
        if self
            .by_merchant
            .get_mut(merchant)
            .is_some_and(|sessions| sessions.remove(&process) && sessions.is_empty())
        {
            self.by_merchant.remove(merchant);
        }
    }
}

pub const HIDDEN: &str = "<not shown, as it may hold a password>";

/// The way to one session. Each has its own, so that serving a request touches nothing shared.
pub struct Line {
    pub process: u32,
    pub secret: u32,
    pub role: Arc<str>,
    /// The role's, when it logged in.
    pub identity: String,
    pub database: Arc<str>,
    pub address: Option<SocketAddr>,
    pub cancel: Mutex<Cancel>,
    pub drain: Notify,
    /// Why the session must end.
    pub ended: SetOnce<SqlError>,
    pub activity: Mutex<Activity>,
    pub locks: Mutex<LockState>,
}

/// What other sessions may ask about this one's advisory locks.
#[derive(Default)]
pub struct LockState {
    pub holds: BTreeSet<Hold>,
    pub waits_for: Vec<Hold>,
    /// One of `holds` that may not have been granted yet.
    pub wanted: Option<Hold>,
}

impl LockState {
    fn granted(&self) -> BTreeSet<sql::ListedLock> {
        let is_shown =
            |hold: &&Hold| self.wanted != Some(**hold) && hold.lock.key != sql::advisory::Key::Temporary;
        self.holds.iter().filter(is_shown).map(|hold| sql::ListedLock::Advisory(hold.lock)).collect()
    }
}

impl Inquiry {
    /// Whether it is about a session on a node that has none of these names.
    pub fn goes_beyond<'a>(&self, nodes: impl Iterator<Item = &'a str>) -> bool {
        let Self::Locks { holds, .. } = self else { return false };
        let nodes = BTreeSet::from_iter(nodes.map(node_hash));
        holds.iter().any(|hold| !nodes.contains(&hold.node))
    }
}

/// Stands for a node's name in a merchant's database, where the name itself has no business.
pub fn node_hash(name: &str) -> u64 {
    name.bytes().fold(0, |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// A session's place in the registry, until it is dropped.
pub struct Seat<'a> {
    registry: &'a Registry,
    pub process: u32,
    pub line: Arc<Line>,
    merchant: Option<Arc<str>>,
    /// Until it is [claimed](Seat::claim), another session still has it.
    is_anothers: bool,
}

/// What one node asks another about its sessions. A role of `None` stands for all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    Waits,
    /// The locks of these processes on rows and tables. The asker's own node is asked like any other.
    HeldAtOwners(BTreeSet<u32>),
    Count {
        role: String,
        database: String,
    },
    List {
        role: Option<RoleId>,
    },
    Signal {
        role: Option<RoleId>,
        signals: Vec<(u32, Signal)>,
    },
    Locks {
        database: String,
        holds: Vec<Hold>,
    },
    Usage {
        role: Option<RoleId>,
        resets: bool,
    },
    Totals {
        among: Option<Vec<String>>,
    },
    Dropped(Vec<String>),
    /// What is being done for the statements of these processes. From format 14.
    Work {
        role: Option<RoleId>,
        processes: BTreeSet<u32>,
    },
}

/// The answer to an [`Inquiry`], with only the part that it asked for.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub of_role: usize,
    pub in_database: usize,
    pub sessions: Vec<Activity>,
    /// They also come with the sessions.
    pub waits: Vec<crate::waits::LockWait>,
    /// Each with its process.
    pub held: Vec<(u32, sql::ListedLock)>,
    pub usage: Vec<sql::Usage>,
    pub usage_losses: u64,
    pub totals: ByDatabase,
    /// Those that were taken on this node. With each that is still held comes what its session waits for.
    pub holds: Vec<(Hold, Option<Vec<Hold>>)>,
    /// Format 13 has no room for this, so it travels in a reply of its own.
    #[serde(skip)]
    pub work: Option<Box<Work>>,
}

/// By process: the databases that this node's sessions are using, and what it does as an owner.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Work {
    pub databases: Vec<(u32, String)>,
    pub occupations: Vec<(u32, sql::Occupation)>,
}

/// The part of a statement that `pg_stat_activity` shows.
pub fn shown(text: &str) -> &str {
    &text[..text.floor_char_boundary(SHOWN_BYTES)]
}

impl Line {
    /// Stops the session's statement and then the session. A commit in flight is still answered.
    pub fn end(&self, message: &str) {
        self.ended.set(SqlError::new(SqlState::SHUTTING_DOWN, message)).ok();
        self.interrupt();
    }

    pub fn interrupt(&self) {
        let error = SqlError::new(SqlState::CANCELED, "canceling statement due to user request");
        self.cancel.lock().set(error).ok();
    }

    /// Ends the session, unless `role` is still the one that logged in.
    pub fn check_against(&self, role: &Role) {
        if self.identity != role.identity {
            self.end("terminating connection because its role was dropped, disabled or given a new password");
        }
    }
}

impl Registry {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            seated: Mutex::default(),
            draining: AtomicU64::new(0),
            is_promoted: false.into(),
            is_retired: false.into(),
            left: Notify::new(),
            waits: Default::default(),
            occupations: Default::default(),
            statistics: Default::default(),
            totals: Totals::default(),
        }
    }

    pub fn check_open(&self) -> Result<()> {
        if self.draining().is_some() {
            fail!(CANNOT_CONNECT_NOW, "this node is shutting down, or cut off from its peers");
        }
        Ok(())
    }

    pub fn retire(&self) {
        self.end_all(
            &self.is_retired,
            "terminating connection because a standby has taken this cluster's place",
        );
    }

    pub fn end_standby(&self) {
        self.end_all(&self.is_promoted, "terminating connection because this standby has been promoted");
    }

    /// A login looks at the flag once it is seated, so it is either ended or refused.
    fn end_all(&self, flag: &AtomicBool, message: &str) {
        let seated = self.seated.lock();
        if !flag.swap(true, SeqCst) {
            seated.lines.values().for_each(|line| line.end(message));
        }
    }

    /// For a login that began at a standby.
    pub fn check_not_promoted(&self) -> Result<()> {
        if self.is_promoted.load(SeqCst) && !self.is_retired.load(SeqCst) {
            fail!(CANNOT_CONNECT_NOW, "this standby has just been promoted");
        }
        Ok(())
    }

    /// For a login or a statement that names no past moment.
    pub fn check_in_service(&self) -> Result<()> {
        if self.is_retired.load(SeqCst) {
            let error =
                SqlError::new(SqlState::CANNOT_CONNECT_NOW, "a standby has taken this cluster's place");
            return Err(
                error.with_hint("To read what it held, connect with options=-cbucketbound.as_of=now.")
            );
        }
        Ok(())
    }

    fn seats_for_roles(&self) -> usize {
        self.limit - self.limit.div_ceil(10).min(MOST_RESERVED).min(self.limit / 2)
    }

    fn no_seat(&self, seated: &Seated) -> SqlError {
        let message = match seated.taken() < self.limit {
            true => "remaining connection slots are reserved for the administrator".into(),
            false => format!("sorry, too many clients already: this node takes {}", self.limit),
        };
        SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message)
    }

    /// Unless it `is_unshared`, a role gets at most half of the seats that roles may take.
    pub fn enter(
        &self,
        host: &Host,
        access: &Access,
        is_unshared: bool,
        database: &Arc<str>,
        address: Option<SocketAddr>,
    ) -> Result<Seat<'_>> {
        let (role, merchant, mut seated) = (&access.role, access.tenant(), self.seated.lock());
        self.check_open()?;
        let mut is_anothers = false;
        if !access.is_administrator() {
            let for_roles = self.seats_for_roles();
            let share = for_roles.div_ceil(2);
            if !is_unshared && seated.by_role.get(&role.name).is_some_and(|&taken| taken >= share) {
                let message = format!("too many connections for role \"{}\"", role.name);
                let hint = format!("A role without a CONNECTION LIMIT may have {share} on this node.");
                return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message).with_hint(hint));
            }
            is_anothers = seated.taken() >= for_roles;
            if is_anothers
                && (seated.who_gives_way_to(merchant.as_deref(), for_roles).is_none()
                    || !seated.has_standing_room(&role.name))
            {
                return Err(self.no_seat(&seated));
            }
        } else if seated.taken() >= self.limit {
            return Err(self.no_seat(&seated));
        }
        let mut process = (host.random() >> 33) as u32;
        while seated.lines.contains_key(&process) {
            process = (process + 1) & i32::MAX as u32;
        }
        let started = host.wall_micros();
        let activity = Activity {
            process,
            role: role.name.clone(),
            database: database.clone(),
            address,
            started,
            state_changed: started,
            ..Activity::default()
        };
        let line = Arc::new(Line {
            process,
            secret: host.random() as u32,
            role: role.name.clone(),
            identity: role.identity.clone(),
            database: database.clone(),
            address,
            cancel: Mutex::default(),
            drain: Notify::new(),
            ended: SetOnce::new(),
            activity: Mutex::new(activity),
            locks: Mutex::default(),
        });
        seated.lines.insert(process, line.clone());
        *seated.by_role.entry(role.name.clone()).or_default() += 1;
        *seated.by_database.entry(database.clone()).or_default() += 1;
        match is_anothers {
            true => _ = seated.standing.insert(process),
            false => seated.seat(merchant.as_ref(), process),
        }
        Ok(Seat { registry: self, process, line, merchant, is_anothers })
    }

    pub fn empty_seats(&self) -> usize {
        self.limit.saturating_sub(self.len())
    }

    pub fn len(&self) -> usize {
        self.seated.lock().lines.len()
    }

    pub fn is_empty(&self) -> bool {
        self.seated.lock().lines.is_empty()
    }

    pub fn cancel(&self, process: u32, secret: u32) {
        self.seated
            .lock()
            .lines
            .get(&process)
            .filter(|line| line.secret == secret)
            .inspect(|it| it.interrupt());
    }

    /// Ends the sessions that logged in as earlier versions of these roles.
    pub fn check_against(&self, roles: &Map<Arc<str>, Arc<Role>>) {
        for line in self.seated.lock().lines.values() {
            roles.get(&line.role).inspect(|role| line.check_against(role));
        }
    }

    /// All but the administrator's.
    pub fn end_roles_sessions(&self, message: &str) {
        let is_roles = |line: &&Arc<Line>| *line.role != *crate::roles::ADMINISTRATOR;
        self.seated.lock().lines.values().filter(is_roles).for_each(|line| line.end(message));
    }

    pub fn end_merchants_sessions(&self, merchant: &str, message: &str) {
        let seated = self.seated.lock();
        seated
            .by_merchant
            .get(merchant)
            .into_iter()
            .flatten()
            .for_each(|process| seated.lines[process].end(message));
    }

    /// `node` is this one's name.
    pub fn answer(&self, inquiry: &Inquiry, node: &Arc<str>) -> Report {
        let is_of = |line: &Line, role: &Option<RoleId>| {
            role.as_ref().is_none_or(|role| *role.name == *line.role && role.identity == line.identity)
        };
        let (seated, mut report) = (self.seated.lock(), Report::default());
        match inquiry {
            Inquiry::Count { role, database } => {
                report.of_role = seated.by_role.get(role.as_str()).copied().unwrap_or(0);
                report.in_database = seated.by_database.get(database.as_str()).copied().unwrap_or(0);
            }
            Inquiry::HeldAtOwners(_) => {}
            Inquiry::Waits => report.waits = self.waits.list(),
            Inquiry::List { role } => {
                report.waits = self.waits.list();
                let lines = Vec::from_iter(seated.lines.values().filter(|line| is_of(line, role)).cloned());
                drop(seated);
                // Where the nodes are is no business of a merchant's.
                let node = role.is_none().then(|| node.clone());
                let describe = |line: Arc<Line>| {
                    let mut activity = Activity { node: node.clone(), ..line.activity.lock().clone() };
                    activity.using = String::new();
                    activity.locks = line.locks.lock().granted();
                    // The scanner knows statements about roles, but not those inside DO or EXPLAIN, or behind a typo.
                    if activity.query.to_ascii_lowercase().contains("password") {
                        activity.query = HIDDEN.into();
                    }
                    activity
                };
                report.sessions = lines.into_iter().map(describe).collect();
            }
            Inquiry::Work { role, processes } => {
                let lines =
                    processes.iter().filter_map(|it| seated.lines.get(it)).filter(|it| is_of(it, role));
                let lines = Vec::from_iter(lines.cloned());
                drop(seated);
                let using = |line: Arc<Line>| {
                    let activity = line.activity.lock();
                    let is_using = activity.state == SessionState::Active && !activity.using.is_empty();
                    is_using.then(|| (line.process, activity.using.clone()))
                };
                let databases = lines.into_iter().filter_map(using).collect();
                report.work =
                    Some(Box::new(Work { databases, occupations: self.occupations.among(processes) }));
            }
            Inquiry::Usage { role, resets } => {
                drop(seated);
                match resets {
                    true => self.statistics.reset(role),
                    false => (report.usage, report.usage_losses) = self.statistics.list(role),
                }
            }
            Inquiry::Totals { among } => {
                let is_asked =
                    |name: &str| among.as_ref().is_none_or(|names| names.iter().any(|it| it == name));
                let mut sessions = seated.by_database.clone();
                drop(seated);
                report.totals = self.totals.list(among.as_deref());
                for (name, count) in sessions.extract_if(|name, _| is_asked(name)) {
                    report.totals.entry(name).or_default().sessions = count as u32;
                }
            }
            Inquiry::Dropped(databases) => databases.iter().for_each(|name| self.totals.forget(name)),
            Inquiry::Locks { database, holds } => {
                for &hold in holds.iter().filter(|hold| hold.node == node_hash(node)) {
                    // A copy of a database has the rows of the original's locks.
                    let line = seated.lines.get(&hold.process).filter(|line| *line.database == **database);
                    let state =
                        line.map(|line| line.locks.lock()).filter(|state| state.holds.contains(&hold));
                    report.holds.push((hold, state.map(|state| state.waits_for.clone())));
                }
            }
            Inquiry::Signal { role, signals } => {
                for (process, signal) in signals {
                    let Some(line) = seated.lines.get(process).filter(|line| is_of(line, role)) else {
                        continue;
                    };
                    match signal {
                        Signal::Cancel => line.interrupt(),
                        Signal::Terminate => line.end("terminating connection due to administrator command"),
                    }
                }
            }
        }
        report
    }

    pub fn drain(&self, deadline: Instant) {
        let seated = self.seated.lock();
        self.draining.store(deadline.0.as_nanos() as u64, SeqCst);
        seated.lines.values().for_each(|line| line.drain.notify_one());
    }

    pub fn reopen(&self) {
        self.draining.store(0, SeqCst);
    }

    pub fn draining(&self) -> Option<Instant> {
        let nanoseconds = self.draining.load(SeqCst);
        (nanoseconds > 0).then(|| Instant(Duration::from_nanos(nanoseconds)))
    }

    pub async fn emptied(&self) {
        loop {
            let left = self.left.notified();
            if self.is_empty() {
                return;
            }
            left.await;
        }
    }
}

impl Seat<'_> {
    /// The last step of a login, so that one that is refused costs nobody a session.
    pub fn claim(&mut self) -> Result<()> {
        self.line.ended.get().cloned().map_or(Ok(()), Err)?;
        if !std::mem::take(&mut self.is_anothers) {
            return Ok(());
        }
        let (mut seated, for_roles) = (self.registry.seated.lock(), self.registry.seats_for_roles());
        if seated.taken() >= for_roles {
            let largest = seated.who_gives_way_to(self.merchant.as_deref(), for_roles);
            let largest = largest.ok_or_else(|| self.registry.no_seat(&seated))?;
            seated.unseat_one_of(&largest);
        }
        seated.seat(self.merchant.as_ref(), self.process);
        Ok(())
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let seated = &mut *self.registry.seated.lock();
        self.merchant.iter().for_each(|merchant| seated.forget_merchants(merchant, self.process));
        let Seated { lines, by_role, by_database, standing, .. } = seated;
        lines.remove(&self.process);
        standing.remove(&self.process);
        for (counts, name) in [(by_role, &self.line.role), (by_database, &self.line.database)] {
            let count = counts.get_mut(name).expect("it was counted when it entered");
            *count -= 1;
            if *count == 0 {
                counts.remove(name);
            }
        }
        self.registry.left.notify_waiters();
    }
}
