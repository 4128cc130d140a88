//! This node's copies of shared databases. [`sharing`](super::sharing) is the other side, and has the protocol.
//!
//! A copy serves twice. Our sessions read its rows. And for as long as we have it, its version is the present one, unless our
//! log has been sealed. So we can vouch for a statement that any node has made from that version, and ask nobody.

use std::sync::Arc;

use front::{Cancel, SharedCopy};
use futures::FutureExt;
use host::{Host, Instant, Map, TICK};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Log, Members, ShardId, Ticket, Timestamp};
use sql::across::{CopyRead, MAX_SHARED_BYTES};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, SetOnce};

use crate::{
    cluster::routes::Router,
    health::Health,
    rpc::{
        message::{Reply, Task},
        place::LOCK_PATIENCE,
        plan::Part,
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
};

/// Beyond this, the copy that has been idle longest is dropped.
const MOST_BYTES: u64 = 4 * MAX_SHARED_BYTES;
/// A request is made again if a recall has voided it, or the owner was moving.
const TRIES: usize = 4;

#[derive(Default)]
struct Entry {
    /// With when we got that version.
    copy: Option<(SharedCopy, Instant)>,
    used_at: Instant,
    recalls: u64,
    /// Set once the request that is under way has ended.
    asking: Option<Arc<SetOnce<()>>>,
    /// Each [`InUse`] shares it, whichever version it is of.
    users: Arc<RwLock<()>>,
}

/// While it is kept, a recall of these copies is not answered.
#[must_use]
pub struct InUse(Vec<OwnedRwLockReadGuard<()>>);

pub struct Copies {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    members: Arc<Members>,
    health: Arc<Health>,
    router: Arc<Router>,
    entries: Mutex<Map<Arc<str>, Entry>>,
}

fn bytes_of(entries: &Map<Arc<str>, Entry>) -> u64 {
    entries.values().flat_map(|it| &it.copy).map(|(copy, _)| copy.image.stored_bytes()).sum()
}

fn recalled(read: &CopyRead) -> Refusal {
    Refusal::from(Cause::Recalled).at(&ShardId(read.database.clone()))
}

impl Copies {
    pub fn new(cx: &Context, health: &Arc<Health>, router: &Arc<Router>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            router: router.clone(),
            entries: Mutex::default(),
        })
    }

    /// With when we got it.
    pub fn get(&self, database: &str) -> Option<(SharedCopy, Instant)> {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(database)?;
        entry.used_at = self.host.now();
        entry.copy.clone()
    }

    pub fn memory_bytes(&self) -> usize {
        bytes_of(&self.entries.lock()) as usize
    }

    /// Asks for the present version, unless we are doing so already.
    pub fn ask_for(self: &Arc<Self>, database: &Arc<str>) -> Arc<SetOnce<()>> {
        let asking = {
            let mut entries = self.entries.lock();
            match &mut entries.entry(database.clone()).or_default().asking {
                Some(asking) => return asking.clone(),
                none => none.insert(Arc::default()).clone(),
            }
        };
        let (this, shard, ended) = (self.clone(), ShardId(database.clone()), asking.clone());
        self.host.duty(async move {
            // A recall passes over a node that is on standby.
            if this.members.has_enlisted() && !this.shared.is_standby() {
                this.host.timeout(LOCK_PATIENCE, this.keep_asking(&shard)).await;
            }
            this.entries.lock().entry(shard.0).and_modify(|entry| entry.asking = None);
            this.trim();
            let _ = ended.set(());
        });
        asking
    }

    /// The same, and waits for longer than a change takes. Without a copy, a transaction goes to the database's owner.
    pub async fn await_asking(self: &Arc<Self>, database: &Arc<str>) {
        self.host.timeout(LOCK_PATIENCE / 4, self.ask_for(database).wait()).await;
    }

    async fn keep_asking(&self, shard: &ShardId) {
        for _ in 0..TRIES {
            let Some((recalls, known)) =
                self.entries.lock().get(&shard.0).map(|it| (it.recalls, it.copy.clone()))
            else {
                return;
            };
            let task = Task::Share(known.as_ref().map(|(copy, _)| Timestamp(copy.stamp)));
            let given = match self.router.ask_owner(shard, task, false, &Cancel::default()).await {
                Ok((_, Reply::Shared(Some(given)))) => given.into_inner(),
                Err(Refusal::Retry(..)) => {
                    self.host.sleep(TICK).await;
                    continue;
                }
                _ => return,
            };
            let copy = match given {
                (_, None) => known,
                (Timestamp(stamp), Some(pages)) => {
                    let mut image = Image::empty();
                    image.apply(&pages).ok().map(|()| (SharedCopy { stamp, image }, self.host.now()))
                }
            };
            // A recall can overtake the reply.
            if let Some(entry) = self.entries.lock().get_mut(&shard.0).filter(|it| it.recalls == recalls) {
                (entry.copy, entry.used_at) = (copy, self.host.now());
                return;
            }
        }
    }

    fn trim(&self) {
        let mut entries = self.entries.lock();
        while bytes_of(&entries) > MOST_BYTES
            && let Some(idlest) =
                entries.values_mut().filter(|it| it.copy.is_some()).min_by_key(|it| it.used_at)
        {
            idlest.copy = None;
        }
        entries.retain(|_, it| it.copy.is_some() || it.asking.is_some() || Arc::strong_count(&it.users) > 1);
    }

    fn is_behind(&self, read: &CopyRead) -> bool {
        self.get(&read.database).is_none_or(|(copy, _)| copy.stamp < read.stamp)
    }

    /// Whether [`Self::fetch_for`] has anything to do.
    pub fn lacks_any(&self, part: &Part) -> bool {
        part.copies_read().any(|read| self.is_behind(read))
    }

    /// Gets the copies that the part will be checked against.
    pub async fn fetch_for(self: &Arc<Self>, part: &Part) -> Result<(), Refusal> {
        for read in part.copies_read() {
            if self.is_behind(read) {
                Box::pin(self.await_asking(&read.database)).await;
            }
            if self.get(&read.database).is_none_or(|(copy, _)| copy.stamp != read.stamp) {
                return Err(recalled(read));
            }
        }
        Ok(())
    }

    /// For a part that has run, and is yet to be appended or answered. It fails unless the versions that it went by are the
    /// present ones. Nor is one let through that `awaits_upload`, since all readers would wait for that in a recall.
    pub fn check(&self, part: &Part, awaits_upload: bool) -> Result<InUse, Refusal> {
        let check = |read: &CopyRead| {
            let entries = self.entries.lock();
            let is_present = |it: &&Entry| it.copy.as_ref().is_some_and(|(copy, _)| copy.stamp == read.stamp);
            let entry = entries.get(&read.database).filter(is_present).filter(|_| !awaits_upload);
            entry.and_then(|it| it.users.clone().try_read_owned().ok()).ok_or_else(|| recalled(read))
        };
        part.copies_read().map(check).collect::<Result<_, _>>().map(InUse)
    }

    pub fn keep_until_settled(&self, in_use: InUse, ticket: &Ticket) {
        if !in_use.0.is_empty() {
            let ticket = ticket.clone();
            self.host.duty(async move {
                ticket.wait().await;
                drop(in_use);
            });
        }
    }

    /// The reply carries our clock, which is past all that went by the copy.
    pub async fn give_back(&self, shard: &ShardId) -> Result<Reply, Refusal> {
        let users = self.entries.lock().get_mut(&shard.0).map(|entry| {
            (entry.copy, entry.recalls) = (None, entry.recalls + 1);
            entry.users.clone()
        });
        if let Some(users) = users {
            drop(self.health.within_deadline(users.write()).await?);
        }
        // A seal ends their waits too, and only our log's recovery can then say what has become of them.
        if self.log.ended().now_or_never().is_some() { Err(Cause::Fenced.into()) } else { Ok(Reply::Done) }
    }
}
