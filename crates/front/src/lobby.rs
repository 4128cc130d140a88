//! Connections that have not logged in yet, and the price of a wrong password.
//!
//! They have places of their own, so that strangers cannot take a session's seat, and they may also wait in the
//! seats that are empty. So a pool that has room on this node never loses a place, however slowly it logs in.
//! Nobody is ever refused for what others did from the same address, because a whole platform may share one: when
//! the lobby is full a newcomer takes the place of one who has dawdled, and after wrong passwords a
//! right one is only slow.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use host::{Host, Instant};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use crate::quota::Quota;

/// Besides the empty seats. Each holds a socket and at most some 60 kB, with TLS.
const PLACES: usize = 1024;
/// For the whole login, up to the proof of the password. It starts again whenever another from the same source
/// succeeds, since one process may have thousands of passwords to hash.
const DEADLINE: Duration = Duration::from_secs(10);
/// Nobody loses a place sooner, so that a flood only makes a prompt client queue.
const GRACE: Duration = Duration::from_secs(1);

/// Each recent failure adds this much delay, up to [`REMEMBERED_FAILURES`] of them.
const DELAY_PER_FAILURE: Duration = Duration::from_millis(100);
const REMEMBERED_FAILURES: u32 = 10;
const FORGET_FAILURE_EVERY: Duration = Duration::from_secs(10);

/// Whom an address stands for: with IPv6, anyone has a /64. `None` inside one process.
pub type Source = Option<IpAddr>;

pub fn source(address: Option<SocketAddr>) -> Source {
    address.map(|address| match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    })
}

pub struct Lobby {
    host: Host,
    waiting: Mutex<Waiting>,
    left: Notify,
    /// By source and role, and by source alone.
    failures: Mutex<Quota<(Source, Option<String>)>>,
}

#[derive(Default)]
struct Waiting {
    tickets: u64,
    count: usize,
    by_source: BTreeMap<Source, Crowd>,
}

#[derive(Default)]
struct Crowd {
    /// Oldest first.
    waiters: BTreeMap<u64, Waiter>,
    /// When one of them last proved who it was.
    advanced_at: Instant,
}

struct Waiter {
    since: Instant,
    evicted: Arc<SetOnce<()>>,
}

/// A connection's place in the lobby, until it is dropped.
pub struct Arrival {
    lobby: Arc<Lobby>,
    pub(crate) address: Option<SocketAddr>,
    ticket: u64,
    since: Instant,
    evicted: Arc<SetOnce<()>>,
}

impl Waiting {
    fn remove(&mut self, source: Source, ticket: u64) -> Option<Waiter> {
        let waiters = &mut self.by_source.get_mut(&source)?.waiters;
        let waiter = waiters.remove(&ticket)?;
        if waiters.is_empty() {
            self.by_source.remove(&source);
        }
        self.count -= 1;
        Some(waiter)
    }

    /// Frees a place if it must, from the source that has the most. Otherwise says when it could.
    fn make_room(&mut self, empty_seats: usize, now: Instant) -> Result<(), Instant> {
        if self.count < PLACES + empty_seats {
            return Ok(());
        }
        let oldest = self.by_source.iter().filter_map(|(&source, Crowd { waiters, .. })| {
            let (&ticket, waiter) = waiters.first_key_value()?;
            Some((std::cmp::Reverse(waiters.len()), ticket, source, waiter.since + GRACE))
        });
        let (_, ticket, source, safe_until) = oldest.min().expect("the lobby is full");
        if now < safe_until {
            return Err(safe_until);
        }
        self.remove(source, ticket).and_then(|waiter| waiter.evicted.set(()).ok());
        Ok(())
    }
}

impl Lobby {
    pub fn new(host: Host) -> Arc<Self> {
        let failures = Mutex::new(Quota::new(REMEMBERED_FAILURES, FORGET_FAILURE_EVERY));
        Arc::new(Self { host, waiting: Mutex::default(), left: Notify::new(), failures })
    }

    /// Takes a place, which is never further off than [`GRACE`].
    pub async fn enter(self: &Arc<Self>, address: Option<SocketAddr>, empty_seats: usize) -> Arrival {
        loop {
            let (left, since) = (self.left.notified(), self.host.now());
            let room_at = {
                let mut waiting = self.waiting.lock();
                match waiting.make_room(empty_seats, since) {
                    Err(room_at) => room_at,
                    Ok(()) => {
                        (waiting.tickets, waiting.count) = (waiting.tickets + 1, waiting.count + 1);
                        let (ticket, evicted) = (waiting.tickets, Arc::<SetOnce<()>>::default());
                        let waiter = Waiter { since, evicted: evicted.clone() };
                        waiting.by_source.entry(source(address)).or_default().waiters.insert(ticket, waiter);
                        return Arrival { lobby: self.clone(), address, ticket, since, evicted };
                    }
                }
            };
            self.host.timeout(room_at - since, left).await;
        }
    }
}

impl Arrival {
    /// `None` if it loses its place first, or its time runs out.
    pub(crate) async fn while_welcome<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let overdue = async {
            let mut from = self.since;
            loop {
                self.lobby.host.sleep_until(from + DEADLINE).await;
                match self.lobby.waiting.lock().by_source.get(&source(self.address)) {
                    Some(crowd) if crowd.advanced_at > from => from = crowd.advanced_at,
                    _ => return,
                }
            }
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = overdue => None,
            _ = self.evicted.wait() => None,
        }
    }

    /// Gives the place up for a seat.
    pub(crate) fn sit_down(self) {
        if let Some(crowd) = self.lobby.waiting.lock().by_source.get_mut(&source(self.address)) {
            crowd.advanced_at = self.lobby.host.now();
        }
    }

    /// Notes an attempt at a role's password, and says how long to hold back the result.
    ///
    /// A right password waits too, after wrong ones for the same role from the same source.
    /// Otherwise a guesser would take the silence for a no, and hang up.
    pub(crate) fn delay_after_attempt(&self, role: &str, was_right: bool) -> Duration {
        let (mut failures, now) = (self.lobby.failures.lock(), self.lobby.host.now());
        let (at_role, at_any) = ((source(self.address), Some(role.to_owned())), (source(self.address), None));
        let mut count = failures.recent(&at_role, now);
        if !was_right {
            failures.take(at_role, now);
            failures.take(at_any.clone(), now);
            count += failures.recent(&at_any, now);
        }
        DELAY_PER_FAILURE * count
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.lobby.waiting.lock().remove(source(self.address), self.ticket);
        self.lobby.left.notify_waiters();
    }
}
