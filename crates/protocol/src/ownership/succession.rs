//! Working out the lease that takes a group from a dead holder.
//!
//! The holder's log names the snapshots that it has published since its last directory, and has the entries after them.
//! It stops naming a snapshot once a directory does, and says which revision that was. We read the directory before
//! the log, since it tells us whose log that is, and so may have to read it again.

use bucket::{Bucket, envelope::Corrupt};

use super::directory::{Arrival, Directory, Lease};
use crate::{
    keys,
    names::IncarnationId,
    recovery::{LogRecovery, RecoveryPeers},
};

pub struct Succession<'a, P> {
    pub bucket: &'a Bucket,
    pub recovery: &'a LogRecovery,
    pub peers: &'a P,
    pub me: IncarnationId,
}

impl<P: RecoveryPeers> Succession<'_, P> {
    /// Seals the log of `found`'s holder, and returns the next lease. `None` if there is a newer directory to start from.
    pub async fn after(&self, mut found: Directory) -> Result<Option<Directory>, Corrupt> {
        if found.lease.arrival == Arrival::Founded {
            return Ok(Some(self.lease_after(found)));
        }
        let (group, epoch, holder) = (found.group, found.epoch, found.lease.holder);
        let log = self.recovery.recover(holder, self.peers).await?;
        if log.filed(group) > found.revision {
            let newest = Directory::newest(self.bucket, group).await?;
            return match newest.is_some_and(|it| (it.epoch, it.revision) > (epoch, found.revision)) {
                true => Ok(None),
                false => Err(Corrupt::new(&keys::group(group), "its newest directory is missing")),
            };
        }
        for shard in log.shards_of(group) {
            let record = found.records.entry(shard.clone()).or_default();
            record.heed(shard, &log);
            if log.last_of(shard).is_some_and(|last| last.epoch == epoch && last > record.covered) {
                record.logs.push((epoch, holder));
            }
        }
        Ok(Some(self.lease_after(found)))
    }

    /// The same if that log cannot be recovered. Any of the group's shards may have entries in it, so none can be opened
    /// until it is mended. But they can be dropped, and new ones created.
    pub async fn after_fencing(&self, found: &Directory) -> Result<Option<Directory>, Corrupt> {
        self.recovery.fence(found.lease.holder).await;
        // Only now can its holder log nothing more for a name that we have not seen.
        let newest = Directory::newest(self.bucket, found.group).await?;
        let Some(mut newest) = newest.filter(|it| it.epoch == found.epoch) else { return Ok(None) };
        newest.records.values_mut().for_each(|record| record.logs.push((found.epoch, found.lease.holder)));
        Ok(Some(self.lease_after(newest)))
    }

    /// Its clock is enough only once the last holder's log has been recovered.
    fn lease_after(&self, found: Directory) -> Directory {
        self.recovery.clock.observe(found.lease.clock);
        let arrival = Arrival::TakenFrom(found.lease.holder);
        found.passed_on(Lease { holder: self.me, arrival, clock: self.recovery.clock.latest() })
    }
}
