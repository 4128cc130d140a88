//! Which databases exist, as one of a transaction's answers.
//!
//! The list must be true of the same moment as the rest, and there may be 40,000 databases, too many to
//! lock. So we take a [census](super::super::census), then a joint snapshot of what the transaction has
//! read, and then another census. A database that did not change between the two was so at the snapshot.
//! One that did joins the next snapshot, and is *probed* there. All this is done again whenever the
//! transaction moves to a later moment. If new names keep coming, a census has them wait until the next is over.
//!
//! A write takes effect at a moment when locks are held, and no census can be taken under a lock. So before
//! its first write, a transaction probes each name that it has asked about, in a step that COMMIT compares
//! like any other. That cannot be done for names that nobody has thought of yet, so one that has asked
//! for *all* databases may not write.
//!
//! To make a list moves the transaction, which can make it conflict. Its next attempt then makes the list with its first snapshot.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use front::{Cancel, Routed};
use futures::{
    FutureExt,
    future::{OptionFuture, try_join},
};
use protocol::ShardId;
use sql::{ALWAYS_THERE, Statement};
use values::SqlError;

use crate::{
    gateway::interactive::Interactive,
    rpc::{
        message::{Task, existing},
        refusal::{Cause, Refusal},
    },
};

/// Each takes its shard's lock.
const MOST_PROBES: usize = 64;
/// More than this between two censuses are taken for a stream that will go on.
const FEW_CHANGES: usize = 4;
/// Only databases that are dropped one after another, without a pause, can spoil so many.
const ATTEMPTS: usize = 8;

type Names = BTreeSet<ShardId>;

/// The names that a transaction has asked about. `None` for all.
#[derive(Clone)]
pub struct Asked(Option<Names>);

/// A list that its client has not asked for yet.
pub enum Forecast {
    None,
    /// The last attempt asked this.
    Due(Asked),
    /// It is true of the transaction's pins.
    Made(Listing),
}

impl From<Option<Asked>> for Forecast {
    fn from(asked: Option<Asked>) -> Self {
        asked.map_or(Self::None, Self::Due)
    }
}

impl Forecast {
    pub fn is_due(&self) -> bool {
        matches!(self, Self::Due(_))
    }

    /// Some pin is about to move.
    pub fn spoil(&mut self) {
        *self = Self::None;
    }
}

fn union(earlier: Option<Names>, among: Option<&Names>) -> Option<Names> {
    earlier.zip(among).map(|(earlier, among)| &earlier | among)
}

/// What the client has been told.
#[derive(Clone)]
pub struct Listing {
    /// The names that it asked about. `None` for all.
    among: Option<Names>,
    found: Arc<Names>,
}

impl Listing {
    fn covers(&self, among: Option<&Names>) -> bool {
        self.among.as_ref().is_none_or(|own| among.is_some_and(|among| among.is_subset(own)))
    }
}

fn within(found: &Arc<Names>, among: Option<&Names>) -> Arc<Names> {
    among.map_or_else(|| found.clone(), |among| Arc::new(&**found & among))
}

impl Interactive {
    /// Leaves `beside` pinned at the list's moment, so that the statement that shows the list need not move on.
    pub(super) async fn list(
        &mut self,
        among: Option<Vec<Arc<str>>>,
        beside: &ShardId,
        cancel: &Cancel,
    ) -> Result<Vec<String>, Refusal> {
        self.prove_shown(cancel).await?;
        let always = ShardId(ALWAYS_THERE.into());
        let mut among: Option<Names> = among.map(|names| names.into_iter().map(ShardId).collect());
        let is_asked = among.as_mut().is_none_or(|among| among.remove(&always));
        let earlier = self.asked.take().map_or(Some(Names::new()), |asked| asked.0);
        self.asked = Some(Asked(union(earlier, among.as_ref())));
        if self.forecast.is_due() {
            self.list_ahead(beside, cancel).await?;
        }
        let found = match &among {
            Some(among) if among.is_empty() => Arc::default(),
            Some(all) if all.len() <= MOST_PROBES && all.iter().all(|shard| self.is_pinned(shard)) => {
                self.probe_each(among.as_ref(), cancel).await?.into()
            }
            // To ask again would move the transaction on, and so could only make it conflict.
            _ if self.is_pinned(beside)
                && let Some(told) = self.listing.as_ref().filter(|told| told.covers(among.as_ref())) =>
            {
                within(&told.found, among.as_ref())
            }
            _ if self.has_written() => self.probe_each(among.as_ref(), cancel).await?.into(),
            _ => {
                let earlier =
                    self.listing.as_ref().map_or(Some(Names::new()), |listing| listing.among.clone());
                let all_asked = union(earlier, among.as_ref());
                let found = match &self.forecast {
                    Forecast::Made(made) if made.covers(all_asked.as_ref()) && self.is_pinned(beside) => {
                        let found = within(&made.found, all_asked.as_ref());
                        self.listing = Some(Listing { among: all_asked, found: found.clone() });
                        found
                    }
                    _ => self.list_again(all_asked, beside, cancel).await?,
                };
                within(&found, among.as_ref())
            }
        };
        let others = found.iter().filter(|name| **name != always);
        Ok(others.chain(is_asked.then_some(&always)).map(|name| name.0.to_string()).collect())
    }

    /// Before its first statement, which is on this shard.
    pub(super) async fn list_ahead(&mut self, shard: &ShardId, cancel: &Cancel) -> Result<(), Refusal> {
        if let Forecast::Due(Asked(among)) = std::mem::replace(&mut self.forecast, Forecast::None)
            && self.expected.contains(shard)
        {
            self.list_again(among, shard, cancel).await?;
            self.forecast = self.listing.take().map_or(Forecast::None, Forecast::Made);
        }
        Ok(())
    }

    /// Keeps what the client has been told true, through statements that are about to run on `shard`.
    pub(super) async fn keep_listing(
        &mut self,
        shard: &ShardId,
        writes: bool,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        let Some(Listing { among, found }) =
            self.listing.as_ref().filter(|_| writes || !self.is_pinned(shard)).cloned()
        else {
            return Ok(());
        };
        if !writes {
            return Box::pin(self.list_again(among, shard, cancel)).await.map(drop);
        }
        self.is_outdated = true;
        if Box::pin(self.probe_each(among.as_ref(), cancel)).await? != *found {
            return Err(Cause::Conflict.into());
        }
        (self.listing, self.is_outdated) = (None, false);
        Ok(())
    }

    /// Whether the shard can be read at the moment of all that the client has been told.
    pub(super) fn is_pinned(&self, shard: &ShardId) -> bool {
        !self.is_outdated && self.touched.iter().any(|touched| touched.shard == *shard && touched.revealed)
    }

    async fn probe_each(&mut self, among: Option<&Names>, cancel: &Cancel) -> Result<Names, Refusal> {
        let Some(among) = among.filter(|among| among.len() <= MOST_PROBES) else {
            let hint =
                "List databases in a transaction of its own, or ask for one with WHERE datname = 'name'.";
            let error =
                SqlError::unsupported("reading all of pg_database in a transaction that writes", hint);
            return Err(Refusal::Failed(Box::new(error)));
        };
        let mut found = Names::new();
        for shard in among {
            let results = self.run_on(shard.clone(), vec![Statement::probe()], false, cancel).await?;
            if results.answers.first().ok_or(Cause::Conflict)?.count == 1 {
                found.insert(shard.clone());
            }
        }
        Ok(found)
    }

    /// Moves the transaction to the present, where the list must agree with any that it has given.
    async fn list_again(
        &mut self,
        among: Option<Names>,
        beside: &ShardId,
        cancel: &Cancel,
    ) -> Result<Arc<Names>, Refusal> {
        let (host, mut new_names_wait) = (self.client.node.shared.host.clone(), Duration::ZERO);
        // In a cold fleet, opening it takes as long as the census does.
        let opening =
            OptionFuture::from(among.is_none().then(|| self.client.ask(beside, Task::Exists, true, cancel)));
        let census = self.client.census(among.as_ref(), None, new_names_wait, cancel);
        let (mut census, _) = try_join(census, Box::pin(opening).map(Ok)).await?;
        let mut probed = Names::new();
        // Until the list has been checked where the pins are, not even ROLLBACK TO may let it read on.
        self.is_outdated = self.listing.is_some();
        for attempt in 0..ATTEMPTS {
            let began = host.now();
            let there = self.probe_jointly(&probed, beside, cancel).await?;
            let after = self.client.census(among.as_ref(), Some(&census), new_names_wait, cancel).await?;
            let (count_before, mut changed) = (census.count(), census.update(after));
            changed.retain(|shard| !probed.contains(shard));
            if changed.is_empty() {
                let mut found = existing(census.into_listed());
                probed.iter().for_each(|shard| _ = found.remove(shard));
                found.extend(there);
                let found = Arc::new(found);
                if self.listing.as_ref().is_some_and(|told| within(&found, told.among.as_ref()) != told.found)
                {
                    break;
                }
                (self.listing, self.is_outdated) = (Some(Listing { among, found: found.clone() }), false);
                return Ok(found);
            }
            let can_probe = probed.len() + changed.len() <= MOST_PROBES;
            if (attempt > 0 || changed.len() > FEW_CHANGES) && census.count() > count_before {
                new_names_wait = 2 * (host.now() - began);
            }
            if can_probe {
                probed.extend(changed);
            }
        }
        Err(Cause::Conflict.into())
    }

    async fn probe_jointly(
        &mut self,
        probed: &Names,
        beside: &ShardId,
        cancel: &Cancel,
    ) -> Result<Names, Refusal> {
        let home = self.touch(beside);
        let indexes = Vec::from_iter(probed.iter().map(|shard| self.touch(shard)));
        // Should it not exist, the statement's error will have to come from an owner.
        self.touched[home].creates = true;
        let probe = |shard: &ShardId| Routed {
            database: shard.0.clone(),
            statement: Statement::probe(),
            terms: self.touched[home].terms.clone(),
        };
        let results =
            self.pin_with_expected(home, indexes, probed.iter().map(probe).collect(), cancel).await?;
        if results.answers.len() != probed.len() {
            return Err(Cause::Conflict.into());
        }
        Ok(probed
            .iter()
            .zip(results.answers)
            .filter(|(_, it)| it.count == 1)
            .map(|(shard, _)| shard.clone())
            .collect())
    }
}
