//! Becoming a shard's owner: seal the previous holder's log, claim the next epoch, and recover the state.
//!
//! The state is the newest snapshot, plus the entries after it in its own epoch and in each later one. A
//! truncation point drops entries only once a snapshot holds them, so we must read every truncation point
//! *before* we list the snapshots. In the other order, we could pair an old snapshot with a point that
//! relies on a newer one, and lose the entries in between. To save round trips we start from an earlier
//! listing, and keep the result only if a listing made after the points shows the same newest snapshot.
//!
//! That earlier listing need not be a real one. If we have a dead holder's sealed log in memory, we *predict*
//! the listing from it, and send the claim, the reads and the real listing together. `models/takeover.py`
//! shows why the real one cannot be left out.
//!
//! A listing cannot show what the bucket has lost. So we compare the leases with their witnesses and the shard's
//! newest snapshot, and that snapshot with what each sealed log relied on. A shard that fails this is not served.
//!
//! It can still be dropped. Its claimant [begins again](Takeover::abandon) from a stand-in, at version 0 of its own epoch,
//! and logs nothing but the drop. The earlier epochs cease to count when that commits, and not before.

use std::{pin::pin, sync::Arc};

use bucket::{Bucket, Listed, envelope::Corrupt};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{Either, select, try_join, try_join_all},
};

use super::lease::Lease;
use crate::{
    keys,
    names::{Epoch, IncarnationId, ShardId, SnapshotId, Timestamp, Version},
    recovery::{Damage, LogRecovery, RecoveryPeers, SealedLog},
    wal::{Entry, Holding},
};

/// An object that we are about to read is deleted only when another node makes progress. If that happens
/// this many times in a row, we conclude that the object is lost.
const ATTEMPTS: usize = 8;

/// A snapshot's content, or the empty shard.
pub struct Opened<S> {
    pub state: S,
    pub id: Option<SnapshotId>,
    pub version: Version,
}

/// How to read snapshots. The page store implements this, so that the protocol need not know their format.
pub trait Snapshots: Sync {
    type State: Send;

    /// The key under which a listing would show a snapshot.
    fn key(&self, shard: &ShardId, id: SnapshotId) -> String;

    /// The epoch whose holder published the snapshot at this key.
    fn epoch_of(&self, key: &str) -> Option<Epoch>;

    /// Lists the shard's newest snapshot. The size is how much of it to read.
    fn newest(&self, bucket: &Bucket, shard: &ShardId) -> impl Future<Output = Option<Listed>> + Send;

    /// Opens that snapshot, for the holder of `epoch`.
    fn open(
        &self,
        shard: &ShardId,
        newest: Option<&Listed>,
        epoch: Epoch,
    ) -> impl Future<Output = Result<Opened<Self::State>, Damage>> + Send;

    /// The delta that turns the empty shard into the stand-in for one that is to be dropped.
    fn stand_in(&self) -> Bytes;

    /// Turns the delta in a log entry into the full change. The entry of a large change holds only the
    /// names of the objects in which it was staged.
    fn unstage(&self, shard: &ShardId, logged: Bytes) -> impl Future<Output = Result<Bytes, Damage>> + Send;
}

/// Decides when we may claim a shard from its holder. Safety does not depend on the answer.
pub trait Rights: RecoveryPeers {
    fn is_gone(&self, holder: IncarnationId) -> impl Future<Output = bool> + Send;
}

pub struct Acquired<S> {
    pub epoch: Epoch,
    pub lease: Lease,
    /// The dead holder from which we took the shard, if this was a takeover.
    pub from: Option<IncarnationId>,
    pub snapshot: Opened<S>,
    /// What to apply to the snapshot, in order, to reach `version`.
    pub changes: Vec<Recovered>,
    pub version: Version,
}

/// One change that came after the snapshot.
pub struct Recovered {
    pub stamp: Timestamp,
    /// What its entry held. For a large change, that is not the delta itself.
    pub logged: Bytes,
    pub delta: Bytes,
}

#[derive(Clone, Debug)]
pub enum NotAcquired {
    /// The shard has never had a lease.
    NoSuchShard,
    Held(IncarnationId),
    /// Other nodes kept claiming the shard first.
    Contended,
    Unreadable(Damage),
}

impl From<Corrupt> for NotAcquired {
    fn from(corrupt: Corrupt) -> Self {
        Self::Unreadable(corrupt.into())
    }
}

pub struct Takeover<'a, S, R> {
    pub bucket: Bucket,
    pub recovery: &'a LogRecovery,
    pub snapshots: &'a S,
    pub rights: &'a R,
    pub shard: &'a ShardId,
    /// The node that should claim the shard in our place, if any. We ask at the last moment before a claim.
    pub claims_instead: &'a (dyn Fn() -> Option<IncarnationId> + Sync),
}

struct Listing {
    newest_lease: Option<Epoch>,
    newest_snapshot: Option<Listed>,
    source: Source,
}

enum Source {
    /// A real listing, and when it began, as counted by [`LogRecovery::moment`].
    Bucket { began_at: u64 },
    /// A prediction, from what a dead holder left in its log.
    SealedLog(Holding),
}

/// A shard's entries in one epoch, and the log that they are from.
type Logged = (Epoch, Arc<SealedLog>, Vec<Entry>);

type Rebuilt<S> = (Opened<S>, Vec<Recovered>, Version);

impl<S: Snapshots, R: Rights> Takeover<'_, S, R> {
    /// Claims the shard for `me` if its holder is gone, or adopts a lease that already names `me`. The
    /// caller must not be serving the shard or handing it over. That guarantees that a lease naming `me` is
    /// one that we have not served under before.
    pub async fn acquire(
        &self,
        me: IncarnationId,
        may_create: bool,
    ) -> Result<Acquired<S::State>, NotAcquired> {
        if let Some(acquired) = self.acquire_as_predicted(me).await {
            return Ok(acquired);
        }
        for _ in 0..ATTEMPTS {
            let (listing, newest) = self.survey().await?;
            let (epoch, lease, previous) = match newest {
                None if may_create => (Epoch(0), self.lease_for(me), None),
                None => return Err(NotAcquired::NoSuchShard),
                Some((epoch, lease)) => match lease {
                    lease if lease.holder == me => (epoch, lease, None),
                    lease
                        if self.recovery.has_recovered(lease.holder)
                            || self.rights.is_gone(lease.holder).await =>
                    {
                        (epoch.next(), self.lease_for(me), Some(lease))
                    }
                    lease => return Err(NotAcquired::Held(lease.holder)),
                },
            };
            assert!(listing.newest_lease <= Some(epoch), "epochs must never go back");
            let adopted = listing.newest_lease == Some(epoch);
            let from = previous.as_ref().map(|previous| previous.holder);
            // The log comes first, since every other takeover is waiting for it too, and it says how much to read.
            if let Some(holder) = from {
                self.recovery.recover(holder, self.rights).await?;
            }
            let listing = self.refine(listing, from);
            let claim = async {
                match (self.claims_instead)() {
                    Some(other) if !adopted => Err(NotAcquired::Held(other)),
                    _ => Ok(adopted || self.lease_for(me).create(&self.bucket, self.shard, epoch).await),
                }
            };
            // Rebuilding the state does not need the lease, so the first try runs while the claim is in
            // flight.
            let known: Vec<_> = previous.into_iter().chain([lease.clone()]).collect();
            let first_try = self.recover_from(&listing, epoch, &known);
            let (claimed, first_try) = while_claiming(claim, first_try).await?;
            if claimed {
                let (snapshot, changes, version) = match first_try {
                    Ok(Some(recovered)) => recovered,
                    _ => self.recover(epoch, &known).await?,
                };
                // The witness must have a clock no lower than the lease that we did create.
                let lease = if adopted { lease } else { self.lease_for(me) };
                return Ok(Acquired { epoch, lease, from, snapshot, changes, version });
            }
        }
        Err(NotAcquired::Contended)
    }

    /// Adds what the sealed logs know of the listed snapshot. A listing does not show where a manifest's head ends, and
    /// a guess reads several times as much. If they know of the `holder`'s epoch, its entries need not wait for that head.
    fn refine(&self, mut listing: Listing, holder: Option<IncarnationId>) -> Listing {
        if let Some((writer, holding)) = self.recovery.last_holder(self.shard)
            && let Some((id, listed)) = holding.snapshot.zip(listing.newest_snapshot.as_mut())
            && listed.key == self.snapshots.key(self.shard, id)
        {
            listed.size = holding.snapshot_bytes.into();
            if (Some(writer), Some(holding.epoch)) == (holder, listing.newest_lease) {
                listing.source = Source::SealedLog(holding);
            }
        }
        listing
    }

    /// The lease that we would claim with. Its clock is enough only once the last holder's log has been recovered.
    fn lease_for(&self, me: IncarnationId) -> Lease {
        Lease { holder: me, handed_over_at: None, for_load: false, clock: self.recovery.clock.latest() }
    }

    /// Lists the shard, and reads its newest lease. If the newest snapshot is of a later epoch than any listed lease, we
    /// take its word. Its lease has then been created meanwhile, or else it is lost.
    async fn survey(&self) -> Result<(Listing, Option<(Epoch, Lease)>), Corrupt> {
        // A shard with no lease may have lost its only one.
        let first = Lease::witnessed(&self.bucket, self.shard, Epoch(0));
        let (listing, first) = tokio::join!(biased; self.list(), first);
        let published = listing.newest_snapshot.as_ref().and_then(|it| self.snapshots.epoch_of(&it.key));
        let Some(listed) = listing.newest_lease.max(published).or(first.map(|_| Epoch(0))) else {
            return Ok((listing, None));
        };
        let (epoch, lease) = Lease::read_newest(&self.bucket, self.shard, listed).await?;
        self.recovery.clock.observe(lease.clock);
        Ok((Listing { newest_lease: Some(epoch), ..listing }, Some((epoch, lease))))
    }

    /// Takes the shard in one round trip, if nothing has happened to it since its last holder's log said so.
    /// Otherwise the caller starts from a listing, and adopts the lease if we did create it.
    async fn acquire_as_predicted(&self, me: IncarnationId) -> Option<Acquired<S::State>> {
        let (holder, holding) =
            self.recovery.last_holder(self.shard).filter(|_| (self.claims_instead)().is_none())?;
        let ours = self.lease_for(me);
        let listed = |id| Listed {
            key: self.snapshots.key(self.shard, id),
            size: holding.snapshot_bytes.into(),
            ..Listed::default()
        };
        let (newest_lease, newest_snapshot) = (Some(holding.epoch), holding.snapshot.map(listed));
        let listing = Listing { newest_lease, newest_snapshot, source: Source::SealedLog(holding) };
        // How the holder came by the shard matters only if we must replay earlier epochs than its own.
        let began_afresh = holding.snapshot.map_or(Epoch(0), |id| id.epoch) == holding.epoch;
        let previous = began_afresh.then(|| Lease { holder, ..ours.clone() });
        let (epoch, known) =
            (holding.epoch.next(), Vec::from_iter(previous.into_iter().chain([ours.clone()])));
        let claim = ours.create(&self.bucket, self.shard, epoch);
        let witness = Lease::witnessed(&self.bucket, self.shard, epoch);
        let attempt = while_claiming(claim.map(Ok), self.recover_from(&listing, epoch, &known));
        let (Ok((true, Ok(Some((snapshot, changes, version))))), None) =
            tokio::join!(biased; attempt, witness)
        else {
            return None;
        };
        Some(Acquired { epoch, lease: ours, from: Some(holder), snapshot, changes, version })
    }

    /// For a shard that `acquire` could not rebuild. It begins again as a stand-in, of which the holder must publish no
    /// snapshot, and to which it must append only a drop. `None` unless the last holder can be fenced.
    pub async fn abandon(&self, me: IncarnationId) -> Option<Acquired<S::State>> {
        let (mut epoch, mut lease) = self.survey().await.ok()?.1?;
        if lease.holder != me {
            self.rights.is_gone(lease.holder).await.then_some(())?;
            self.recovery.fence(lease.holder).await;
            (epoch, lease) = (epoch.next(), self.lease_for(me));
            lease.create(&self.bucket, self.shard, epoch).await.then_some(())?;
        }
        let (snapshot, changes) = self.stand_in(epoch).await?;
        Some(Acquired { epoch, lease, from: None, snapshot, changes, version: Version { epoch, counter: 0 } })
    }

    /// Returns what a successor would recover, without claiming the shard. This seals the holder's log, so
    /// it must be run on a `stores::Rehearsal` of the bucket.
    pub async fn inspect(&self) -> Result<Acquired<S::State>, NotAcquired> {
        let (epoch, lease) = self.survey().await?.1.ok_or(NotAcquired::NoSuchShard)?;
        let known = [lease.clone(), Lease { handed_over_at: None, ..lease.clone() }];
        let (snapshot, changes, version) = self.recover(epoch.next(), &known).await?;
        Ok(Acquired { epoch, lease, from: None, snapshot, changes, version })
    }

    async fn list(&self) -> Listing {
        let source = Source::Bucket { began_at: self.recovery.moment() };
        let (newest_lease, newest_snapshot) =
            tokio::join!(biased; Lease::newest_epoch(&self.bucket, self.shard), self.newest_snapshot());
        Listing { newest_lease, newest_snapshot, source }
    }

    async fn newest_snapshot(&self) -> Option<Listed> {
        self.snapshots.newest(&self.bucket, self.shard).await
    }

    /// Recovers the state in which `epoch` begins. `known` holds the last few leases, ending with the lease
    /// for `epoch`.
    async fn recover(&self, epoch: Epoch, known: &[Lease]) -> Result<Rebuilt<S::State>, NotAcquired> {
        let mut failure = NotAcquired::Contended;
        for _ in 0..ATTEMPTS {
            let listing = self.list().await;
            if listing.newest_lease > Some(epoch) {
                return Err(NotAcquired::Contended);
            }
            match self.recover_from(&listing, epoch, known).await {
                Ok(Some(recovered)) => return Ok(recovered),
                Ok(None) => {}
                Err(missing @ Damage::Missing(_)) => failure = NotAcquired::Unreadable(missing),
                Err(corrupt) => {
                    failure = NotAcquired::Unreadable(corrupt);
                    break;
                }
            }
        }
        Box::pin(self.recover_since_drop(epoch, known)).await.ok_or(failure)
    }

    /// The same for a shard that was [abandoned](Self::abandon) and dropped, and has had no snapshot since.
    async fn recover_since_drop(&self, epoch: Epoch, known: &[Lease]) -> Option<Rebuilt<S::State>> {
        let newest = self.newest_snapshot().await.and_then(|it| self.snapshots.epoch_of(&it.key));
        let (mut next, mut entries) = (known.last()?.clone(), Vec::new());
        for earlier in (newest.unwrap_or_default().0 + 1..epoch.0).rev().map(Epoch) {
            // Either would mean a snapshot of that epoch, which the listing has missed or the bucket has lost.
            next.handed_over_at.is_none().then_some(())?;
            next = Lease::read(&self.bucket, self.shard, earlier).await.ok()?;
            let sealed = self.recovery.recover(next.holder, self.rights).await.ok()?;
            sealed.relies_on(self.shard).is_none_or(|id| id.epoch < earlier).then_some(())?;

            entries.splice(..0, self.entries(&sealed, earlier, Version::default()).await.ok()?);
            let start = Version { epoch: earlier, counter: 0 };
            if entries.iter().any(|entry| entry.base == start) {
                let (chain, version) = replay(start, entries.into_iter()).ok()?;
                let (snapshot, mut changes) = self.stand_in(epoch).await?;
                changes.extend(self.unstage(chain).await.ok()?);
                return Some((snapshot, changes, version));
            }
        }
        None
    }

    /// It has always been there, or a reader of the past would be told that there was no such shard.
    async fn stand_in(&self, epoch: Epoch) -> Option<(Opened<S::State>, Vec<Recovered>)> {
        let (empty, delta) =
            (self.snapshots.open(self.shard, None, epoch).await.ok()?, self.snapshots.stand_in());
        Some((empty, vec![Recovered { stamp: Timestamp(1), logged: delta.clone(), delta }]))
    }

    /// Makes one attempt at recovery from a listing. Returns `None` if the listing turns out to be stale.
    async fn recover_from(
        &self,
        listing: &Listing,
        epoch: Epoch,
        known: &[Lease],
    ) -> Result<Option<Rebuilt<S::State>>, Damage> {
        let open = self.snapshots.open(self.shard, listing.newest_snapshot.as_ref(), epoch);
        let read_after = |snapshot, version| self.read_logs(listing, snapshot, version, epoch, known);
        let (snapshot, entries) = match listing.source {
            Source::SealedLog(holding) => {
                try_join(open, read_after(holding.snapshot, holding.covered)).await?
            }
            Source::Bucket { .. } => {
                let snapshot = open.await?;
                let entries = read_after(snapshot.id, snapshot.version).await?;
                (snapshot, entries)
            }
        };
        let Some(mut logged) = entries else { return Ok(None) };
        let replayed =
            replay(snapshot.version, logged.iter_mut().flat_map(|(.., entries)| entries.drain(..)));
        // An entry is missing from a log only if recovery has put a seal in the place of its batch.
        let (entries, version) = replayed.map_err(|lost| {
            let log = logged.iter().find(|(epoch, ..)| *epoch == lost.epoch);
            Damage::Missing(log.map_or_else(|| keys::snapshots(self.shard), |(_, log, _)| log.first_seal()))
        })?;
        Ok(Some((snapshot, self.unstage(entries).await?, version)))
    }

    async fn unstage(&self, entries: Vec<Entry>) -> Result<Vec<Recovered>, Damage> {
        let unstage = async |Entry { stamp, delta: logged, .. }| {
            let delta = self.snapshots.unstage(self.shard, logged.clone()).await?;
            Ok::<_, Damage>(Recovered { stamp, logged, delta })
        };
        try_join_all(entries.into_iter().map(unstage)).await
    }

    /// Reads the entries that follow `snapshot`, which holds those up to `after`, for each epoch before
    /// `epoch`. Returns `None` if the listing that showed the snapshot turns out to be stale.
    async fn read_logs(
        &self,
        listing: &Listing,
        snapshot: Option<SnapshotId>,
        after: Version,
        epoch: Epoch,
        known: &[Lease],
    ) -> Result<Option<Vec<Logged>>, Damage> {
        let first = snapshot.map_or(0, |id| id.epoch.0);
        if snapshot.is_some() && first >= epoch.0 {
            // The snapshot shows that this epoch, or a later one, has already been served.
            return Ok(None);
        }
        let lease = async |number: u64| match known.len().checked_sub((epoch.0 - number) as usize + 1) {
            Some(index) => Ok(known[index].clone()),
            // Its epoch ended at this very snapshot, so nothing that it says is used.
            None if snapshot.is_some() && known[0].handed_over_at == snapshot => Ok(known[0].clone()),
            None => Lease::read_served(&self.bucket, self.shard, Epoch(number)).await,
        };
        let leases = try_join_all((first..=epoch.0).map(lease)).await?;
        self.expect_snapshot(snapshot, leases.iter().map(|lease| lease.handed_over_at))?;

        let taken_over =
            (first..).zip(leases.windows(2)).filter(|(_, pair)| pair[1].handed_over_at.is_none());
        let taken_over: Vec<_> = taken_over.map(|(number, pair)| (Epoch(number), pair[0].holder)).collect();
        let logs =
            try_join_all(taken_over.iter().map(|&(_, holder)| self.recovery.recover(holder, self.rights)))
                .await?;
        let may_be_stale = match listing.source {
            Source::Bucket { began_at } => logs.iter().any(|sealed| sealed.read_at > began_at),
            Source::SealedLog(_) => true,
        };
        // The leases need no second look. A later one would mean that we have been sealed, or that we handed the
        // shard over, which leaves a snapshot.
        let is_same = |now: Option<Listed>| {
            now.as_ref().map(|it| &it.key) == listing.newest_snapshot.as_ref().map(|it| &it.key)
        };
        let still_chosen = async { !may_be_stale || is_same(self.newest_snapshot().await) };

        let read =
            taken_over.iter().zip(&logs).map(|(&(epoch, _), sealed)| self.entries(sealed, epoch, after));
        let (is_chosen, entries) = tokio::join!(biased; still_chosen, try_join_all(read.collect::<Vec<_>>()));
        if !is_chosen {
            return Ok(None);
        }
        self.expect_snapshot(snapshot, logs.iter().map(|sealed| sealed.relies_on(self.shard)))?;
        let logged = taken_over.iter().zip(logs).zip(entries?);
        Ok(Some(logged.map(|((&(epoch, _), sealed), entries)| (epoch, sealed, entries)).collect()))
    }

    /// Fails if any snapshot that is `named` comes after the `newest`. Only older ones are ever deleted.
    fn expect_snapshot(
        &self,
        newest: Option<SnapshotId>,
        named: impl Iterator<Item = Option<SnapshotId>>,
    ) -> Result<(), Damage> {
        match named.flatten().max().filter(|&named| Some(named) > newest) {
            Some(lost) if lost.is_bound() => Err(Damage::Missing(keys::snapshots(self.shard))),
            Some(lost) => Err(Damage::Missing(self.snapshots.key(self.shard, lost))),
            None => Ok(()),
        }
    }

    async fn entries(&self, sealed: &SealedLog, epoch: Epoch, after: Version) -> Result<Vec<Entry>, Damage> {
        let entries = sealed.entries(&self.bucket, self.shard, epoch, after).await;
        if let Err(Damage::Missing(_)) = entries {
            self.recovery.forget(sealed.writer);
        }
        entries
    }
}

/// Rebuilds a shard while its claim is in flight, and says whether that won. If it has not, we stop at once, since the
/// rest could be megabytes on a full link, which we would then have to read again.
async fn while_claiming<T>(
    claim: impl Future<Output = Result<bool, NotAcquired>>,
    rebuild: impl Future<Output = Result<Option<T>, Damage>>,
) -> Result<(bool, Result<Option<T>, Damage>), NotAcquired> {
    match select(pin!(claim), pin!(rebuild)).await {
        Either::Left((Ok(false), _)) => Ok((false, Ok(None))),
        Either::Left((claimed, rebuild)) => Ok((claimed?, rebuild.await)),
        Either::Right((rebuilt, claim)) => Ok((claim.await?, rebuilt)),
    }
}

/// Collects the entries that form a chain from `tip`. Any other entry is older than the
/// snapshot, or was built on a prepare that aborted, or on an entry whose position got a seal. If an entry
/// names a settled version that the chain has not reached, data has been lost, and that version is the error.
fn replay(mut tip: Version, entries: impl Iterator<Item = Entry>) -> Result<(Vec<Entry>, Version), Version> {
    let mut chain = Vec::new();
    for entry in entries {
        // The stand-in of an abandoned shard counts only once an entry that builds on it has.
        if entry.settled > tip && (entry.settled.counter > 0 || entry.base == entry.settled) {
            return Err(entry.settled);
        }
        if entry.base == tip {
            tip = entry.version;
            chain.push(entry);
        }
    }
    Ok((chain, tip))
}
