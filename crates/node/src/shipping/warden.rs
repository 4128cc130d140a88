//! After a forced promotion, the nodes of either cluster fence the old primary as soon as they can reach both buckets.
//!
//! The first in line of each looks at the other's bucket every few seconds, with its own keys. Nothing waits for that, and a bucket
//! that is out or refuses costs one request each time. It acts only if both buckets hold the same [`Pairing`], and that names its
//! own bucket, so a copy of either bucket stops nobody.
//!
//! While the first in line cannot get that done, it asks every other node to look too, since their links or keys may be better.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use bucket::{Bucket, FORMAT_KEY, Store, envelope};
use futures::future::{OptionFuture, join, join_all};
use host::Host;
use parking_lot::Mutex;
use protocol::{
    Timestamp,
    lacks::{self, Lack},
    pairing::{Address, Noted, Pairing, Standbys, Verdict},
    retirement,
};

use super::succession::Succession;
use crate::{
    admin::backup::{BackupError, Target},
    incarnation::Incarnations,
    rpc::{message::Notice, shipping::has_format_15},
    shared::Shared,
};

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// For the other bucket's first answer, which may need a connection and keys.
const KNOCK_PATIENCE: Duration = Duration::from_secs(3);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// For one try, which the next takes up again.
const PATIENCE: Duration = Duration::from_secs(20);
/// For how long a node looks once it has been asked to. Those who go on failing ask more often than this.
const HELP_FOR: Duration = Duration::from_secs(10);
/// For each node, so that few of them seal the same logs at once.
const STAGGER: Duration = Duration::from_millis(100);

type Open = dyn Fn(&Address) -> Result<Arc<dyn Store>, String> + Send + Sync;

/// How a node gets at other buckets than its own.
pub struct Reach {
    /// Its own bucket's name and prefix.
    pub place: String,
    pub open: Box<Open>,
}

/// Another cluster's bucket, if it answers one request now and is in a format that we write.
pub async fn knock(host: &Host, store: Arc<dyn Store>) -> Result<Bucket, String> {
    let found =
        host.timeout(KNOCK_PATIENCE, store.get(FORMAT_KEY, None)).await.ok_or("it does not answer")?;
    let found = found.map_err(|fault| fault.to_string())?.ok_or("it holds no cluster")?;
    // We would have to stop at an object of a newer one.
    if envelope::is_intact(&found) && envelope::format_of(&found) > bucket::format::active() {
        return Err("it is in a newer format".into());
    }
    Ok(Bucket::new(host.clone(), store))
}

/// Whether the bucket that a pairing has for ours answers, and is another. Ours is then a copy of the same name on another server.
pub async fn is_a_copy(host: &Host, ours: &Bucket, paired: Arc<dyn Store>) -> bool {
    let name = format!("{:016x}", host.random());
    let key = format!("{}/probe/{name}", bucket::spread(&name));
    ours.put(&key, envelope::wrap(&())).await;
    let found =
        host.timeout(PROBE_PATIENCE, join(paired.get(FORMAT_KEY, None), paired.get(&key, None))).await;
    ours.delete(vec![key]).await;
    matches!(found, Some((Ok(Some(_)), Ok(None))))
}

/// With whether we have said that it is out of reach.
type Known = (Arc<dyn Store>, bool);

pub struct Warden {
    shared: Arc<Shared>,
    node: Arc<Incarnations>,
    reach: Reach,
    stores: Mutex<BTreeMap<Address, Known>>,
}

impl Warden {
    pub fn new(node: Arc<Incarnations>, reach: Reach) -> Self {
        Self { shared: node.shared.clone(), node, reach, stores: Mutex::default() }
    }

    /// It outlasts our incarnations, since a fence of our own cluster ends those.
    pub async fn keep_watch(self) {
        let (host, alarms) = (&self.shared.host, &self.shared.alarms);
        let as_standby = async {
            loop {
                if !self.is_first_in_line() {
                    alarms.lacking_databases.store(0, SeqCst);
                    alarms.has_unfenced_primary.store(false, SeqCst);
                }
                if self.is_on_duty() && self.try_to(self.look_at_primary()).await {
                    break;
                }
                host.sleep(LOOK_EVERY).await;
            }
            alarms.has_unfenced_primary.store(false, SeqCst);
        };
        let as_primary = async {
            while !(self.is_on_duty() && self.look_at_standbys().await) {
                host.sleep(LOOK_EVERY).await;
            }
        };
        futures::join!(
            OptionFuture::from(self.shared.config.has_been_standby.then_some(as_standby)),
            as_primary
        );
    }

    fn is_first_in_line(&self) -> bool {
        let node = self.node.current();
        node.members.roster().first_in_line(|_| true) == Some(node.me)
    }

    fn is_on_duty(&self) -> bool {
        let asked_at = *self.shared.asked_to_look_at.lock();
        let is_asked = asked_at.is_some_and(|it| self.shared.host.now() - it < HELP_FOR);
        has_format_15() && (self.is_first_in_line() || is_asked)
    }

    fn ask_for_help(&self) {
        if self.is_first_in_line() {
            self.node.current().peers.tell_all(&Notice::LookAtOtherRegions);
        }
    }

    /// Returns whether nothing is left to do.
    async fn try_to(&self, look: impl Future<Output = Result<bool, BackupError>>) -> bool {
        let host = &self.shared.host;
        let ask_while_slow = async {
            loop {
                host.sleep(LOOK_EVERY).await;
                self.ask_for_help();
            }
        };
        let looked = tokio::select! {
            biased;
            looked = host.timeout(PATIENCE, Box::pin(look)) => looked.unwrap_or(Ok(false)),
            never = ask_while_slow => never,
        };
        looked
            .inspect_err(|error| tracing::error!(%error, "cannot settle which cluster is the primary"))
            .unwrap_or(false)
    }

    /// As [`Succession::conclude`]. Another's bar has stopped the source's nodes already, so there is no hurry then.
    async fn conclude(&self, succession: Succession<'_>, moment: Timestamp) -> Result<bool, BackupError> {
        if !self.is_first_in_line() && retirement::progress(succession.source).await == Some(false) {
            let (host, nodes) = (&self.shared.host, self.node.current().members.roster().live.len());
            host.sleep(STAGGER * (host.random() % nodes.max(1) as u64) as u32).await;
        }
        succession.conclude(moment).await
    }

    async fn open(&self, address: &Address) -> Option<Bucket> {
        let known = self.stores.lock().get(address).map(|(store, _)| store.clone());
        let store = known.map_or_else(|| (self.reach.open)(address), Ok);
        let store = store.inspect_err(|_| self.ask_for_help()).ok()?;
        let bucket = knock(&self.shared.host, store.clone()).await;
        let before = self.stores.lock().insert(address.clone(), (store, bucket.is_err()));
        if let Err(why) = &bucket
            && before.is_none_or(|(_, has_said)| !has_said)
        {
            tracing::warn!(
                place = address.place,
                why,
                "this node cannot reach the other region, so it could not fence a primary"
            );
        }
        bucket.inspect_err(|_| self.ask_for_help()).ok()
    }

    async fn is_a_copy_of(&self, paired: &Address) -> bool {
        let Ok(paired) = (self.reach.open)(paired) else { return false };
        is_a_copy(&self.shared.host, &self.shared.bucket, paired).await
    }

    async fn look_at_primary(&self) -> Result<bool, BackupError> {
        let Shared { host, bucket, alarms, .. } = &*self.shared;
        let is_promoted = !self.shared.is_standby();
        if self.is_first_in_line() {
            let lacking = if is_promoted { 0 } else { lacks::names(&Lack::all(bucket).await).len() };
            alarms.lacking_databases.store(lacking, SeqCst);
        }
        let pairing = Pairing::of_standby(bucket).await?.filter(|it| it.standby.place == self.reach.place);
        let (Some(pairing), target) = (pairing, &Target::new(host, bucket)) else { return Ok(is_promoted) };
        let place = &*pairing.standby.place;
        if is_promoted {
            let is_settled = match Verdict::of(bucket).await.unwrap_or_default() {
                Some(Verdict::Fenced) => true,
                Some(Verdict::Beaten(_)) => self.shared.is_retired(),
                None => !target.replaces_source().await?,
            };
            if is_settled {
                return Ok(true);
            }
            alarms.has_unfenced_primary.store(self.is_first_in_line(), SeqCst);
        }
        let Some(source) = &self.open(&pairing.primary).await else { return Ok(false) };
        if Noted::of(source, pairing.id).await?.is_none() {
            return Ok(false);
        }
        let succession = Succession { host, source, target, place };
        if is_promoted && let Some(moment) = target.promoted_as_of().await? {
            return Ok(self.is_a_copy_of(&pairing.standby).await || self.conclude(succession, moment).await?);
        }
        match succession.heed_successor().await {
            Ok(()) | Err(BackupError::Beaten(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns whether one has taken our place.
    async fn look_at_standbys(&self) -> bool {
        let standbys = Standbys::of(&self.shared.bucket).await.paired;
        let ours = standbys.iter().map(|it| &it.pairing).filter(|it| it.primary.place == self.reach.place);
        join_all(ours.map(|it| self.try_to(self.look_at_standby(it)))).await.contains(&true)
    }

    async fn look_at_standby(&self, pairing: &Pairing) -> Result<bool, BackupError> {
        let (Shared { host, bucket: source, .. }, place) = (&*self.shared, &*pairing.standby.place);
        let Some(bucket) = &self.open(&pairing.standby).await else { return Ok(false) };
        let target = &Target::new(host, bucket);
        // Its own nodes say so if it is damaged.
        let Ok(Some(moment)) = target.promoted_as_of().await else { return Ok(false) };
        if Pairing::of_standby(bucket).await?.is_none_or(|it| it.id != pairing.id) {
            return Ok(false);
        }
        if self.is_a_copy_of(&pairing.primary).await {
            return Ok(true);
        }
        match self.conclude(Succession { host, source, target, place }, moment).await {
            Err(BackupError::Beaten(_)) => Ok(false),
            concluded => concluded,
        }
    }
}
