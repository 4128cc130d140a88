//! The prepares that hold a shard's lock, and have yet to be appended.
//!
//! Each has a *seat*, with a moment that its stamp is above. A reader of a later moment waits for it. So does a prepare
//! with a later stamp that [shares the lock](super::company), which keeps a shard's versions in the order of their stamps.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use host::Host;
use parking_lot::Mutex;
use protocol::{Clock, Remainder, Timestamp};
use tokio::sync::Notify;

use crate::rpc::link::LEAST_PATIENCE;

#[derive(Default)]
pub struct Stamps {
    /// The lowest floor, or zero if there is no seat.
    lowest: AtomicU64,
    seats: Mutex<Vec<Option<Awaited>>>,
    changed: Notify,
}

struct Awaited {
    floor: Timestamp,
    /// Its stamp is then the next after its floor.
    has_arrived: bool,
    /// Different nodes choose the stamps of those who share a lock, so each is told a remainder of its own.
    remainder: Option<Remainder>,
}

pub struct Seat {
    stamps: Arc<Stamps>,
    index: usize,
}

impl Stamps {
    /// Before the coordinator hears that it has the lock.
    pub fn seat(self: &Arc<Self>, clock: &Clock) -> Seat {
        let index = self.change(|seats| {
            let floor = clock.latest().max(Timestamp(1));
            seats.push(Some(Awaited { floor, has_arrived: false, remainder: None }));
            seats.len() - 1
        });
        Seat { stamps: self.clone(), index }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Vec<Option<Awaited>>) -> T) -> T {
        let mut seats = self.seats.lock();
        let result = change(&mut seats);
        self.lowest.store(seats.iter().flatten().map(|it| it.floor.0).min().unwrap_or(0), SeqCst);
        drop(seats);
        self.changed.notify_waiters();
        result
    }

    /// Whether a stamp that is still to come will have this remainder.
    pub fn awaits(&self, remainder: Remainder) -> bool {
        awaits(&self.seats.lock(), remainder)
    }

    /// Whether a prepare may yet be appended at or before `moment`.
    pub fn awaits_within(&self, moment: Timestamp) -> bool {
        (1..moment.0).contains(&self.lowest.load(SeqCst))
    }

    /// Waits until none can be. Our clock must have reached `moment`, so that those who come later cannot either.
    pub async fn through(&self, moment: Timestamp) {
        loop {
            match (self.changed.notified(), self.awaits_within(moment)) {
                (changed, true) => changed.await,
                _ => return,
            }
        }
    }

    /// Has each prepare refused that is stamped within `moment`, unless it has arrived already.
    pub fn refuse_within(&self, moment: Timestamp) {
        if self.awaits_within(moment) {
            self.change(|seats| {
                let awaited = seats.iter_mut().flatten().filter(|it| !it.has_arrived);
                awaited.for_each(|it| it.floor = it.floor.max(moment));
            });
        }
    }
}

fn awaits(seats: &[Option<Awaited>], remainder: Remainder) -> bool {
    seats.iter().flatten().any(|it| !it.has_arrived && it.remainder == Some(remainder))
}

impl Seat {
    /// Gives it a remainder that no other awaited stamp has. The search begins at `first`.
    pub fn take_remainder(&self, first: Remainder) -> Remainder {
        let mut seats = self.stamps.seats.lock();
        let free = first.and_all_others().find(|&it| !awaits(&seats, it)).unwrap_or(first);
        seats[self.index].iter_mut().for_each(|own| own.remainder = Some(free));
        free
    }

    /// Whether a prepare with this stamp may be appended.
    pub fn accept(&self, stamp: Timestamp) -> bool {
        let floor = Timestamp(stamp.0.saturating_sub(1));
        self.stamps.change(|seats| {
            let is_taken = seats.iter().flatten().any(|it| it.has_arrived && it.floor == floor);
            let own = seats[self.index].as_mut().filter(|own| own.floor < stamp && !is_taken);
            own.map(|own| (own.floor, own.has_arrived) = (floor, true)).is_some()
        })
    }

    /// Waits until all that may have earlier stamps have been appended. One that keeps us waiting has hardly ever been
    /// stamped yet, and then loses nothing if it must come after us.
    pub async fn await_turn(&self, host: &Host, stamp: Timestamp) {
        let before = Timestamp(stamp.0 - 1);
        // In two parts, so that a pause of our own is not held against it.
        for _ in 0..2 {
            if self.stamps.awaits_within(before) {
                host.timeout(LEAST_PATIENCE / 2, self.stamps.through(before)).await;
            }
        }
        self.stamps.refuse_within(stamp);
        self.stamps.through(before).await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.stamps.change(|seats| {
            seats[self.index] = None;
            while seats.pop_if(|it| it.is_none()).is_some() {}
        });
    }
}
