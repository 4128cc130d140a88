//! The requests that wait to be sent, and which of them goes next.
//!
//! Classes share the bucket by weight (stride scheduling). Sending a request moves its class's virtual
//! clock on by the inverse of the class's weight, and the class with the earliest virtual finish time
//! goes first. So an urgent request passes a backlog at once, yet the backlog never starves.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

use super::{Class, Permit, Request};

/// The highest weight, so that every stride is a whole number.
const STRIDES: u64 = 256;

pub struct Waiter {
    pub request: Request,
    /// Whether it needs a slot in the windows. A retry or a hedge uses the slot of its first attempt.
    pub needs_slot: bool,
    pub granted: oneshot::Sender<Permit>,
}

/// Waiters by rank and then by arrival.
type Lane = BTreeMap<(u64, u64), Waiter>;

#[derive(Default)]
struct Lanes {
    /// Retries, small requests and transfers, first for reads and then for writes. They wait for
    /// different things, so none may block another.
    lanes: [Lane; 6],
    clock: u64,
}

#[derive(Default)]
pub struct Queue {
    classes: [Lanes; Class::ALL.len()],
    clock: u64,
    arrivals: u64,
}

impl Queue {
    pub fn len(&self, class: Class) -> usize {
        self.classes[class as usize].lanes.iter().map(Lane::len).sum()
    }

    pub fn writes(&self, class: Class) -> usize {
        self.classes[class as usize].lanes[3..].iter().map(Lane::len).sum()
    }

    pub fn push(&mut self, waiter: Waiter) {
        let Request { class, rank, .. } = waiter.request;
        let (lane, rank) = match (waiter.needs_slot, waiter.request.is_transfer()) {
            (false, _) => (0, 0),
            (true, false) => (1, rank),
            (true, true) => (2, rank),
        };
        let lane = lane + 3 * waiter.request.direction() as usize;
        self.arrivals += 1;
        self.classes[class as usize].lanes[lane].insert((rank, self.arrivals), waiter);
    }

    /// The first waiter of each lane, most urgent first. Those whose callers have gone are dropped on the way.
    pub fn heads(&mut self) -> impl Iterator<Item = &Waiter> {
        self.classes.iter_mut().flat_map(|class| &mut class.lanes).filter_map(|lane| {
            while lane.first_entry().is_some_and(|first| first.get().granted.is_closed()) {
                lane.pop_first();
            }
            lane.values().next()
        })
    }

    /// Takes the next of the waiters that there is room for.
    pub fn pop(&mut self, has_room: impl Fn(&Waiter) -> bool) -> Option<Waiter> {
        let (mut next, mut is_ready) = (None, [false; Class::ALL.len()]);
        for (class, Lanes { lanes, clock }) in Class::ALL.into_iter().zip(&self.classes) {
            let heads = lanes.iter().enumerate().filter_map(|(lane, it)| Some((lane, it.first_key_value()?)));
            let ready =
                heads.filter(|(_, (_, waiter))| has_room(waiter)).map(|(lane, (&place, _))| (place, lane));
            if let Some((_, lane)) = ready.min() {
                let turn = (*clock + STRIDES / class.weight(), class, lane);
                next = Some(next.map_or(turn, |earlier| turn.min(earlier)));
                is_ready[class as usize] = true;
            }
        }
        let (ends, class, lane) = next?;
        // A class saves nothing up while others go and it cannot. While none can, each keeps its place,
        // or the most urgent would win every turn that a full window gives out.
        for (lanes, _) in self.classes.iter_mut().zip(is_ready).filter(|(_, is_ready)| !is_ready) {
            lanes.clock = self.clock;
        }
        let lanes = &mut self.classes[class as usize];
        (self.clock, lanes.clock) = (self.clock.max(ends), ends);
        lanes.lanes[lane].pop_first().map(|(_, waiter)| waiter)
    }
}
