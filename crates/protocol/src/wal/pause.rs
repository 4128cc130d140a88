//! Keeping new entries from counting while the nodes agree on a moment.
//!
//! A paused log goes on sending. It only waits to take note that a batch is stored, if that batch may hold an entry from
//! after the pause began. A pause is usually far shorter than a PUT, and then delays nothing. One that lasts too long lapses,
//! and its moment is given up. So the clock here decides only which moments are used.

use host::Instant;

use crate::names::Position;

struct Pause {
    id: u64,
    lapses_at: Instant,
    /// The first position with entries that has been sent since it began. Later ones may carry that.
    first: Option<Position>,
}

#[derive(Default)]
pub(super) struct Pauses(Vec<Pause>);

/// What a pause has done, once it ends.
pub(super) enum Ended {
    Idle,
    KeptBack,
    Lapsed,
}

impl Pauses {
    pub fn begin(&mut self, id: u64, lapses_at: Instant) {
        self.0.push(Pause { id, lapses_at, first: None });
    }

    pub fn note_entries_sent(&mut self, position: Position) {
        for pause in &mut self.0 {
            pause.first.get_or_insert(position);
        }
    }

    /// Until when a stored object of this position must not count. A pause lapses only here, when something gets past it.
    pub fn keep_until(&mut self, position: Position, now: Instant) -> Option<Instant> {
        let covers = |pause: &Pause| pause.first.is_some_and(|first| first <= position);
        self.0.retain(|pause| !covers(pause) || now < pause.lapses_at);
        self.0.iter().filter(|pause| covers(pause)).map(|pause| pause.lapses_at).max()
    }

    pub fn end(&mut self, id: u64) -> Ended {
        match self.0.extract_if(.., |pause| pause.id == id).last() {
            Some(Pause { first: None, .. }) => Ended::Idle,
            Some(_) => Ended::KeptBack,
            None => Ended::Lapsed,
        }
    }
}
