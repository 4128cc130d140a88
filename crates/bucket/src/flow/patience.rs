//! For how long a transfer goes without a copy, because others show that it is more likely slow than lost.
//!
//! Prompt answers from the bucket's other servers make a transfer to an overloaded one look lost. Its copies would keep that
//! server overloaded. But one that ends late without a copy's help shows that the server works, and how far behind it is.

use std::time::Duration;

use host::{Instant, Map};

use super::{Class, Flight, LONGEST_WAIT, Request, admission::Path, request::Direction};
use crate::NARROWEST_LINK;

/// The most that a transfer waits, and that a late one is remembered, unless its own server is known to take longer.
const USUAL: Duration = LONGEST_WAIT.saturating_mul(3);

#[derive(Default)]
pub struct Patience {
    /// By direction: until when all stragglers are taken to be slow.
    are_slow_until: [Instant; 2],
    /// By prefix and direction: twice what its last transfer took, and until when that counts.
    backlogs: Map<(u64, Direction), (Duration, Instant)>,
}

impl Patience {
    /// A transfer's attempt that was `sent` then has been answered.
    pub fn note_answer(&mut self, flight: &Flight, sent: Instant, is_prompt: bool, now: Instant) {
        let (prefix, direction) = (flight.request.prefix, flight.request.kind().direction);
        if is_prompt {
            self.backlogs.remove(&(prefix, direction));
        } else if flight.path == Path::Slow && sent == flight.first_sent {
            self.are_slow_until[direction as usize] = now + USUAL;
            let wait = 2 * (now - sent);
            self.backlogs.retain(|_, (_, until)| now < *until);
            self.backlogs.insert((prefix, direction), (wait, now + wait.max(USUAL)));
        }
    }

    /// A copy takes as much of the link as the first. So if nobody is waiting, or if bulk transfers have been ending late
    /// without one, there is none while a narrow link would explain the wait.
    pub fn holds(&self, Flight { request, path, last_sent, .. }: &Flight, now: Instant) -> bool {
        let (&Request { class, prefix, bytes, .. }, direction) = (request, request.kind().direction);
        let backlog = self.backlogs.get(&(prefix, direction)).filter(|(_, until)| last_sent < until);
        let are_slow = *path == Path::Slow && now < self.are_slow_until[direction as usize];
        let is_patient =
            class == Class::Background || class == Class::Bulk && (are_slow || backlog.is_some());
        // It may be lost all the same, and a client's large write may be waiting for it.
        let longest = backlog.map_or(USUAL, |&(wait, _)| wait.max(USUAL));
        let wait = Duration::from_secs_f64(bytes as f64 / NARROWEST_LINK).min(longest);
        is_patient && request.is_transfer() && now - *last_sent < wait
    }
}
