//! When each database was asked and did not serve.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use serde::Serialize;

use super::{Outcome, Transaction};

/// From the first request that a database left waiting until it next committed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Outage {
    pub database: u32,
    pub from: Duration,
    pub until: Duration,
}

impl Outage {
    pub fn length(&self) -> Duration {
        self.until - self.from
    }

    /// Its longest part that none of the `excused` spans interrupts.
    pub fn longest_stretch_outside(&self, excused: &[Range<Duration>]) -> Duration {
        let resumptions = excused.iter().map(|span| span.end).filter(|end| *end > self.from);
        let stretches = resumptions.chain([self.from]).map(|from| {
            let interruptions = excused.iter().filter(|span| span.end > from).map(|span| span.start);
            interruptions.fold(self.until, Duration::min).saturating_sub(from)
        });
        stretches.max().unwrap_or_default()
    }
}

/// Outages that overlap, as those of one fault do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Spell {
    pub span: Range<Duration>,
    pub databases: BTreeSet<u32>,
    pub longest: Duration,
}

pub fn spells(mut outages: Vec<Outage>) -> Vec<Spell> {
    outages.sort_by_key(|outage| outage.from);
    let mut spells = Vec::<Spell>::new();
    for outage @ Outage { database, from, until } in outages {
        match spells.last_mut().filter(|spell| from <= spell.span.end) {
            Some(spell) => {
                spell.span.end = spell.span.end.max(until);
                spell.databases.insert(database);
                spell.longest = spell.longest.max(outage.length());
            }
            None => spells.push(Spell {
                span: from..until,
                databases: [database].into(),
                longest: outage.length(),
            }),
        }
    }
    spells
}

/// Every outage of at least `shortest`, by database and then by time. One that never ended runs to
/// the last request's end.
///
/// A transaction over several databases shows that they all serve when it commits, and nothing
/// when it fails, since any of them may be to blame.
pub fn outages<'a>(
    transactions: impl IntoIterator<Item = &'a Transaction>,
    shortest: Duration,
) -> Vec<Outage> {
    let mut requests = BTreeMap::<u32, Vec<&Transaction>>::new();
    for transaction in transactions {
        let databases = transaction.databases();
        let tells = match transaction.outcome {
            Outcome::Committed => true,
            Outcome::Refused | Outcome::Unknown => databases.len() == 1,
            _ => false,
        };
        for database in databases.into_iter().filter(|_| tells) {
            requests.entry(database).or_default().push(transaction);
        }
    }

    let mut outages = Vec::new();
    for (database, mut requests) in requests {
        requests.sort_by_key(|request| request.end);
        // Backwards, so that `asked` is the earliest start among the requests still unanswered.
        let (mut asked, mut until) = (Duration::MAX, requests[requests.len() - 1].end);
        for request in requests.iter().rev() {
            if request.outcome == Outcome::Committed {
                outages.push(Outage { database, from: asked.clamp(request.end, until), until });
                until = request.end;
            }
            asked = asked.min(request.start);
        }
        outages.push(Outage { database, from: asked, until });
        outages.retain(|outage| outage.length() >= shortest);
    }
    outages.sort_by_key(|outage| (outage.database, outage.from));
    outages
}
