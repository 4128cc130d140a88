//! `promote --fence`: the standby takes the primary's place, with all that it has acknowledged.
//!
//! The primary serves on until the standby has shown that it can take over: it has applied all so far, its objects are sound, and it
//! lacks no database that the primary could give. This may be cut short anywhere, and done again.

use std::{collections::BTreeSet, sync::OnceLock};

use protocol::{
    ShardId, Timestamp,
    lacks::{self, Lack},
};

use super::{
    read_back::{ReadBack, read_whole},
    shipper::Shipper,
    succession::Succession,
    windows::{POLL_FOR_WINDOW, Windows},
};
use crate::admin::backup::{Backup, BackupError};

pub struct Handover<'a> {
    pub shipper: &'a Shipper,
    /// The standby's. The caller has checked that it [is to replace](crate::Target::expect_to_replace) the source.
    pub place: &'a str,
    pub read_back: ReadBack<'a>,
}

impl Handover<'_> {
    /// Returns the promotion's moment, and whether that is known to lack no commit. It is not if a rival has promoted first.
    pub async fn run(&self) -> Result<(Timestamp, bool), BackupError> {
        let Backup { host, source, target, .. } = &self.shipper.backup;
        let succession = Succession { host, source: &source.bucket, target, place: self.place };
        succession.expect_no_rival().await?;
        let last = OnceLock::new();
        let moment = match target.windows().await? {
            None => target.promote().await?,
            Some(windows) => {
                let drain = async {
                    self.read_back.note_damage(target, &windows).await?;
                    let hopeless = &mut BTreeSet::new();
                    let shipped = self.until_whole(&windows, hopeless).await?;
                    succession.expect_to_succeed().await?;
                    succession.retire(shipped).await;
                    // Nobody takes writes now, so the claim must add no time.
                    let last_window = self.until_whole(&windows, hopeless);
                    let (whole, ()) = futures::future::try_join(last_window, succession.claim()).await?;
                    let _ = last.set(whole);
                    Ok(())
                };
                tokio::select! {
                    biased;
                    drained = drain => drained,
                    promoted = self.shipper.run() => promoted.map(drop),
                }?;
                windows.close(last.get().copied()).await?.through
            }
        };
        match last.get() {
            Some(_) => succession.note_fenced().await,
            None => succession.fence(moment).await?,
        }
        Ok((moment, last.get().is_some_and(|&last| moment >= last)))
    }

    /// Returns a moment that holds every commit before this call, once the standby has applied it and lacks only `hopeless` databases.
    async fn until_whole(
        &self,
        windows: &Windows,
        hopeless: &mut BTreeSet<ShardId>,
    ) -> Result<Timestamp, BackupError> {
        let Backup { host, source, target, .. } = &self.shipper.backup;
        let (moment, _) = source.present().await?;
        windows.until_applied(moment).await?;
        let mut readable = BTreeSet::new();
        loop {
            let lacking = lacks::names(&Lack::all(&target.bucket).await);
            for shard in lacking.iter().filter(|it| !readable.contains(*it)).cloned().collect::<Vec<_>>() {
                if hopeless.contains(&shard) || self.is_damaged_at_the_source(&shard, moment).await? {
                    hopeless.insert(shard);
                } else {
                    readable.insert(shard);
                }
            }
            if lacking.iter().all(|shard| hopeless.contains(shard)) {
                return Ok(moment);
            }
            host.sleep(POLL_FOR_WINDOW).await;
        }
    }

    /// An object is lost only if we miss it twice.
    async fn is_damaged_at_the_source(
        &self,
        shard: &ShardId,
        moment: Timestamp,
    ) -> Result<bool, BackupError> {
        for _ in 0..2 {
            match self.shipper.backup.source.image(shard, moment, Timestamp::default()).await {
                Ok(Some((_, image))) if read_whole(&image).await.is_err() => {}
                Ok(_) => return Ok(false),
                Err(BackupError::Unreadable(_) | BackupError::Damage(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }
}
