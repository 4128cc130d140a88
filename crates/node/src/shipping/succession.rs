//! Which promotions [retire](protocol::retirement) the primary.
//!
//! That cannot be left to the flags of `promote`, or one slip in a rehearsal would stop production. It is settled when a standby is
//! seeded, and both buckets must say so: the standby's record that it replaces its source, and the source's that it has this standby.
//! A second standby is refused unless its operator says which kind it is.
//!
//! Of several, only the one that the source's bucket names as its [`Successor`] may take its place. One that was promoted by force
//! while that bucket was out, and then finds another named, retires itself.

use std::time::Duration;

use bucket::{Bucket, envelope};
use host::Host;
use protocol::{
    Timestamp, keys,
    pairing::{self, Address, Pairing, Successor, Verdict},
    retirement,
};

use crate::{
    admin::backup::{BackupError, Target},
    rpc::shipping::has_format_15,
};

/// A long backlog is read only in part, since the primary's commits are being lost meanwhile.
const CHECK_PATIENCE: Duration = Duration::from_secs(2);
const LOOK_FOR_RIVAL_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The source's only standby.
    Standby,
    /// One more, whose promotion also retires the source.
    Additional,
    /// Nothing is ever written to the source for it.
    Drill,
}

/// A primary, and a place that is or may become its standby.
#[derive(Clone, Copy)]
pub struct Succession<'a> {
    pub host: &'a Host,
    pub source: &'a Bucket,
    pub target: &'a Target,
    /// The target's bucket and prefix.
    pub place: &'a str,
}

impl Succession<'_> {
    async fn is_registered(&self) -> bool {
        pairing::standbys(self.source).await.iter().any(|it| it == self.place)
    }

    /// It writes nothing.
    pub async fn expect(&self, purpose: Purpose) -> Result<(), BackupError> {
        let (standbys, is_drill) = (pairing::standbys(self.source).await, purpose == Purpose::Drill);
        let is_registered = standbys.iter().any(|it| it == self.place);
        match self.target.is_drill().await? {
            Some(true) if !is_drill => Err(BackupError::Drill),
            Some(false) if is_drill => Err(BackupError::NoDrill),
            _ if purpose == Purpose::Standby && !is_registered && !standbys.is_empty() => {
                Err(BackupError::HasStandby(standbys.join(" and ")))
            }
            // One that is a standby already is told so, by `keep_paired`.
            None if !is_drill => self.expect_no_rival().await,
            _ => Ok(()),
        }
    }

    /// The addresses are the source's and the target's.
    pub async fn register(&self, purpose: Purpose, [primary, standby]: [Address; 2]) {
        if purpose == Purpose::Drill {
        } else if has_format_15() {
            Pairing { id: self.host.random(), primary, standby }
                .store(self.source, &self.target.bucket)
                .await;
        } else if !self.is_registered().await {
            self.source.put(&keys::standby(self.place), envelope::wrap(&())).await;
        }
    }

    /// For a shipper of a standby that has been registered. It returns if another has become the source's successor.
    pub(super) async fn keep_paired(&self, purpose: Purpose, addresses: [Address; 2]) -> BackupError {
        let mut is_paired = has_format_15();
        loop {
            if purpose != Purpose::Drill && has_format_15() {
                if !std::mem::replace(&mut is_paired, true) {
                    self.register(purpose, addresses.clone()).await;
                }
                match self.heed_successor().await {
                    Err(beaten @ BackupError::Beaten(_)) => return beaten,
                    Err(error) => tracing::error!(%error, "cannot tell whether the source has a successor"),
                    Ok(()) => {}
                }
            }
            self.host.sleep(LOOK_FOR_RIVAL_EVERY).await;
        }
    }

    async fn ours(&self) -> Successor {
        let pairing = Pairing::of_standby(&self.target.bucket).await.unwrap_or_default();
        Successor { place: self.place.into(), id: pairing.map(|it| it.id) }
    }

    /// Fails if the source has another successor. It writes nothing.
    pub async fn expect_no_rival(&self) -> Result<(), BackupError> {
        match Successor::of(self.source).await? {
            Some(named) if !named.is(&self.ours().await) => Err(BackupError::Beaten(named.place)),
            _ => Ok(()),
        }
    }

    /// The same, but the target remembers it, for a promotion that cannot reach the source. It forgets a fence that was undone.
    pub async fn heed_successor(&self) -> Result<(), BackupError> {
        let (bucket, known) = (&self.target.bucket, Verdict::of(&self.target.bucket).await);
        let (found, was_beaten) =
            (self.expect_no_rival().await, matches!(known, Ok(Some(Verdict::Beaten(_)))));
        match &found {
            Err(BackupError::Beaten(by)) if !was_beaten => Verdict::Beaten(by.clone()).store(bucket).await,
            Ok(()) if was_beaten => _ = bucket.delete(vec![keys::SUCCESSION.into()]).await,
            _ => {}
        }
        found
    }

    /// Makes the target the source's one successor, unless another is. One that could never apply its windows must stop nobody.
    pub async fn claim(&self) -> Result<(), BackupError> {
        if let Some(windows) = self.target.windows().await? {
            self.host.timeout(CHECK_PATIENCE, windows.check()).await.transpose()?;
        }
        let ours = self.ours().await;
        let named = if has_format_15() { ours.claim(self.source).await? } else { ours.clone() };
        if named.is(&ours) { Ok(()) } else { Err(BackupError::Beaten(named.place)) }
    }

    /// The target holds the moment `shipped` at least.
    pub(super) async fn retire(&self, shipped: Timestamp) -> Result<(), BackupError> {
        self.claim().await?;
        retirement::retire(self.host, self.source, shipped).await;
        Ok(())
    }

    /// For a target that has been promoted as of `moment`. It leaves one primary: the target, or else the source's other successor.
    /// It waits for as long as either bucket is out, and any number may do it at once.
    pub async fn fence(&self, moment: Timestamp) -> Result<(), BackupError> {
        let retired = self.retire(moment).await;
        match &retired {
            Ok(()) if has_format_15() => Verdict::Fenced.store(&self.target.bucket).await,
            Err(BackupError::Beaten(by)) => {
                retirement::retire(self.host, &self.target.bucket, moment).await;
                Verdict::Beaten(by.clone()).store(&self.target.bucket).await;
            }
            _ => {}
        }
        retired
    }

    /// The same, unless the target is not to replace the source. Returns whether the source is now retired.
    pub async fn conclude(&self, moment: Timestamp) -> Result<bool, BackupError> {
        let replaces = self.target.replaces_source().await? && self.is_registered().await;
        if replaces {
            self.fence(moment).await?;
        }
        Ok(replaces)
    }
}
