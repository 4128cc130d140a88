//! The requests that wait to be sent, and which of them goes next.
//!
//! Classes take turns by weight (stride scheduling): sending a request moves its class's clock on by the class's
//! stride, and the earliest clock goes first. So an urgent request passes a backlog, and the backlog does not starve.
//!
//! A bucket is many servers, each with some of the key prefixes, and one of them can be slow by itself. Its
//! requests would soon hold every slot. So a prefix that has had a straggler is moved to a second [`Path`],
//! with windows of its own, until one of its requests is answered promptly and none has lately been late.

use std::collections::BTreeMap;

use host::{Instant, Map};
use tokio::sync::oneshot;

use super::{
    Class, ClassReport, LONGEST_WAIT, Limit, Permit, Request, SMALL_BYTES,
    connections::Connections,
    request::{Direction, Kind},
    timing::SLOWEST,
    window::Window,
};

pub struct Waiter {
    pub request: Request,
    pub is_repeat: bool,
    pub since: Instant,
    pub granted: oneshot::Sender<Permit>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Path {
    Usual,
    Slow,
}

/// A prefix that is on the slow path.
#[derive(Default)]
pub struct SlowPrefix {
    pub tried_at: Instant,
    pub tried_folder: u64,
    /// Its smallest requests get through a full link promptly, so until then such an answer proves nothing.
    pub late_until: Instant,
}

impl SlowPrefix {
    pub fn note_try(&mut self, request: &Request, now: Instant) {
        (self.tried_at, self.tried_folder) = (now, request.folder);
    }
}

pub struct Windows {
    pub requests: Window,
    /// By direction, since a link carries each way separately.
    pub bytes: [Window; 2],
}

impl Default for Windows {
    fn default() -> Self {
        // Nodes that restart together flood the link with downloads, so that window starts narrower.
        Self { requests: Window::of_requests(), bytes: [1 << 20, 4 << 20].map(Window::of_bytes) }
    }
}

/// Requests that wait for the same things. Repeats have no path, because they need only a connection.
type Lane = (Class, Kind, Option<Path>);
/// A waiter's rank, and then its order of arrival.
type Place = (u64, u64);

#[derive(Default)]
pub struct Admission {
    lanes: BTreeMap<Lane, BTreeMap<Place, Waiter>>,
    arrivals: u64,
    clocks: [u64; Class::ALL.len()],
    /// By path.
    pub windows: [Windows; 2],
    /// How many slots the requests from each lane hold.
    held: BTreeMap<Lane, usize>,
    pub classes: [ClassReport; Class::ALL.len()],
    pub connections: Connections,
    pub slow_prefixes: Map<u64, SlowPrefix>,
    sorted_at: Instant,
}

impl Admission {
    fn lane(&self, Waiter { request, is_repeat, .. }: &Waiter) -> Lane {
        let is_slow = self.slow_prefixes.contains_key(&request.prefix);
        let path = if is_slow && !request.class.is_urgent() { Path::Slow } else { Path::Usual };
        (request.class, request.kind(), (!is_repeat).then_some(path))
    }

    pub fn push(&mut self, waiter: Waiter) {
        self.arrivals += 1;
        self.insert((if waiter.is_repeat { 0 } else { waiter.request.rank }, self.arrivals), waiter);
    }

    fn insert(&mut self, place: Place, waiter: Waiter) {
        self.lanes.entry(self.lane(&waiter)).or_default().insert(place, waiter);
    }

    /// Takes the next waiter that has room, and says which path it goes on.
    pub fn pop(&mut self, now: Instant) -> Option<(Waiter, Option<Path>)> {
        let mut untried = None;
        if now - self.sorted_at > SLOWEST {
            self.sort(now);
            untried = self.longest_untried(now);
        }
        loop {
            let open = self.lanes.iter().filter(|(lane, _)| self.blocking(lane).is_none());
            let turns = open.filter_map(|(lane @ (class, ..), waiters)| {
                Some((self.turn(*class), *waiters.first_key_value()?.0, *lane))
            });
            let (place, lane) =
                untried.take().or_else(|| turns.min().map(|(_, place, lane)| (place, lane)))?;
            let waiter = self.lanes.get_mut(&lane)?.remove(&place)?;
            self.lanes.retain(|_, waiters| !waiters.is_empty());
            if self.lane(&waiter) != lane {
                self.insert(place, waiter);
            } else if !waiter.granted.is_closed() {
                // A repeat does not count as a try, because keys that never answer are repeated without end.
                if let Some(prefix) = self.slow_prefixes.get_mut(&waiter.request.prefix)
                    && !waiter.is_repeat
                {
                    prefix.note_try(&waiter.request, now);
                }
                self.clocks[lane.0 as usize] = self.turn(lane.0);
                return Some((waiter, lane.2));
            }
        }
    }

    /// A class that has been idle has saved up no more than the longest stride.
    fn turn(&self, class: Class) -> u64 {
        let earliest = self.clocks.iter().max().unwrap_or(&0).saturating_sub(Class::Background.stride());
        self.clocks[class as usize].max(earliest) + class.stride()
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Drops the waiters whose callers have gone, and moves those whose prefixes have changed paths.
    fn sort(&mut self, now: Instant) {
        self.sorted_at = now;
        let waiters = std::mem::take(&mut self.lanes).into_values().flatten();
        for (place, waiter) in waiters.filter(|(_, waiter)| !waiter.granted.is_closed()) {
            self.insert(place, waiter);
        }
    }

    /// A waiter whose slow prefix has not been tried for a long time. It may pass a full window, or a prefix
    /// that has recovered could wait for ever behind keys that never answer. The prefix's folders take turns
    /// at this, because the fault may lie with one of them.
    fn longest_untried(&self, now: Instant) -> Option<(Place, Lane)> {
        let lanes = self.lanes.iter().filter(|(lane, _)| self.blocking(lane) != Some(Limit::Connections));
        let waiters = lanes.flat_map(|(lane, waiters)| waiters.iter().map(move |waiter| (*lane, waiter)));
        let slow = waiters.filter_map(|(lane, (place, it))| {
            let prefix = self.slow_prefixes.get(&it.request.prefix)?;
            let turn = it.request.folder.wrapping_sub(prefix.tried_folder).wrapping_sub(1);
            Some((prefix.tried_at, turn, *place, lane))
        });
        slow.min()
            .filter(|&(tried_at, ..)| now - tried_at > LONGEST_WAIT)
            .map(|(.., place, lane)| (place, lane))
    }

    /// The limit that keeps a lane waiting. Each lane has a reserve that no full window can take from it.
    fn blocking(&self, lane @ &(class, kind, path): &Lane) -> Option<Limit> {
        let has_reserve = self.classes[class as usize].in_flight < class.reserve();
        if !has_reserve && self.connections.limit().is_some_and(|most| self.in_flight() >= most) {
            return Some(Limit::Connections);
        }
        let (windows, direction) = (&self.windows[path? as usize], kind.direction as usize);
        let bytes = &windows.bytes[direction];
        // A log's bytes do not wait here, because its writers have already waited for the same window.
        let needs_bytes = kind.is_transfer && !class.is_urgent();
        // A log sends two objects for each position.
        let reserve = class.reserve() * if class == Class::Commit { 2 } else { 1 };
        if self.held.get(lane).copied().unwrap_or(0) < if needs_bytes { 1 } else { reserve } {
            None
        } else if needs_bytes && bytes.is_full() && bytes.used >= self.share_among_small_reads(lane) {
            Some([Limit::DownloadBytes, Limit::UploadBytes][direction])
        } else {
            windows.requests.is_full().then_some(Limit::RequestsInFlight)
        }
    }

    /// Small reads wait for no window of bytes, so when they fill the link, they close that window to everything else.
    /// Connections share a link evenly, so a log may then have one piece in flight for each of them.
    fn share_among_small_reads(&self, &(class, kind, path): &Lane) -> usize {
        if !class.reads_logs() || kind.direction != Direction::Read {
            return 0;
        }
        let small = Kind { is_transfer: false, ..kind };
        Class::ALL.iter().filter_map(|&class| self.held.get(&(class, small, path))).sum::<usize>()
            * SMALL_BYTES
    }

    /// Takes a slot for a request if `change` is 1, and gives it back if it is -1.
    pub fn hold(&mut self, request: &Request, path: Path, change: isize) {
        let (Windows { requests, bytes }, kind) = (&mut self.windows[path as usize], request.kind());
        let held = self.held.entry((request.class, kind, Some(path))).or_default();
        let bytes = &mut bytes[kind.direction as usize].used;
        for (count, amount) in [(held, 1), (&mut requests.used, 1), (bytes, request.bytes as isize)] {
            *count =
                count.checked_add_signed(change * amount).expect("only a slot that is held is given back");
        }
    }

    /// The attempts that are under way, each on a connection.
    pub fn in_flight(&self) -> usize {
        self.classes.iter().map(|class| class.in_flight).sum()
    }

    pub fn queued(&self, class: Class) -> usize {
        let waiters = self.lanes.iter().filter(|(lane, _)| lane.0 == class).flat_map(|(_, it)| it.values());
        waiters.filter(|waiter| !waiter.granted.is_closed()).count()
    }

    /// What the most urgent of the waiting requests is waiting for.
    pub fn binding(&self) -> Option<Limit> {
        self.lanes.keys().find_map(|lane| self.blocking(lane))
    }
}
