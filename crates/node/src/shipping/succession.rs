//! Which promotions [retire](protocol::retirement) the primary.
//!
//! That cannot be left to the flags of `promote`, or one slip in a rehearsal would stop production. It is settled when a standby is
//! seeded, and both buckets must say so: the standby's record that it replaces its source, and the source's that it has this standby.
//! A second standby is refused unless its operator says which kind it is.
//!
//! Of several, only the one that the source's bucket names as its [`Successor`] may take its place. One that was promoted by force
//! while that bucket was out, and then finds another named, retires itself. That name is for good, so it is stored only once its
//! standby has been promoted or the source fenced. Until then a [`Turn`], which runs out, holds the others back.
//!
//! Shippers note at the source how far they have come. A bucket that is behind that is a copy of the standby's, and stops nobody.

use std::time::Duration;

use bucket::{Bucket, envelope};
use futures::FutureExt;
use host::Host;
use protocol::{
    Timestamp, keys,
    pairing::{Address, Noted, Pairing, Standbys, Successor, Turn, Verdict},
    retirement,
};

use super::windows::Windows;
use crate::{
    admin::backup::{BackupError, Target},
    rpc::shipping::has_format_15,
};

/// A long backlog is read only in part, since the primary's commits are being lost meanwhile.
const CHECK_PATIENCE: Duration = Duration::from_secs(2);
const LOOK_FOR_RIVAL_EVERY: Duration = Duration::from_secs(2);
/// If its command dies just after the promotion, a node has so long to claim the source.
const TURN_LASTS: Duration = Duration::from_secs(10);
const LONG_PATIENCE: Duration = Duration::from_secs(3600);
const LOOK_AT_TURN_EVERY: Duration = Duration::from_millis(500);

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
    /// Damage here must not keep the standby out, just when it is needed.
    async fn pairing(&self) -> Option<Pairing> {
        Pairing::of_standby(&self.target.bucket).await.unwrap_or_default()
    }

    async fn noted(&self, id: u64) -> Option<Noted> {
        Noted::of(self.source, id).await.unwrap_or_default()
    }

    /// It must be read after what it is compared with.
    async fn highest_window(&self) -> u64 {
        Windows::new(self.host, &self.target.bucket, Timestamp::default(), Duration::ZERO)
            .highest_number()
            .await
    }

    /// Whether the source has the target as a standby, or `None` if it has noted no pairing of the target's.
    pub async fn is_the_original(&self) -> Option<bool> {
        let noted = self.noted(self.pairing().await?.id).await?;
        Some(!noted.is_ahead_of(self.highest_window().await))
    }

    async fn is_registered(&self) -> bool {
        if let Some(is_the_original) = self.is_the_original().await {
            return is_the_original;
        }
        let standbys = Standbys::of(self.source).await;
        match self.pairing().await {
            Some(_) => standbys.places.iter().any(|it| it == self.place),
            None => standbys.all_places().contains(self.place),
        }
    }

    /// `address` is the target's. It writes nothing.
    pub async fn expect(&self, purpose: Purpose, address: &Address) -> Result<(), BackupError> {
        let (standbys, is_drill) = (Standbys::of(self.source).await, purpose == Purpose::Drill);
        let id = self.pairing().await.map(|it| it.id);
        let is_ours = |Noted { pairing, .. }: &Noted| Some(pairing.id) == id || pairing.standby == *address;
        let is_known =
            standbys.paired.iter().any(is_ours) || standbys.places.iter().any(|it| it == self.place);
        let places = Vec::from_iter(standbys.all_places());
        match self.target.is_drill().await? {
            Some(true) if !is_drill => Err(BackupError::Drill),
            Some(false) if is_drill => Err(BackupError::NoDrill),
            _ if purpose == Purpose::Standby && !is_known && !places.is_empty() => {
                Err(BackupError::HasStandby(places.join(" and ")))
            }
            // One that is a standby already is told so, by `keep_paired`.
            None if !is_drill => self.expect_no_rival().await,
            _ => Ok(()),
        }
    }

    /// The addresses are the source's and the target's.
    pub async fn register(&self, purpose: Purpose, addresses: &[Address; 2]) {
        if purpose == Purpose::Drill {
        } else if has_format_15() {
            self.pair(addresses, true).await;
        } else if !self.is_registered().await {
            self.source.put(&keys::standby(self.place), envelope::wrap(&())).await;
        }
    }

    /// Brings both buckets up to date. The addresses stay as they are unless we `insist`, since a rival shipper may have others.
    async fn pair(&self, [primary, standby]: &[Address; 2], insist: bool) {
        let (bucket, id) = (&self.target.bucket, self.host.random());
        let (fresh, held) =
            (Pairing { id, primary: primary.clone(), standby: standby.clone() }, self.pairing().await);
        let pairing = match &held {
            Some(held) if !insist => held.clone(),
            Some(held) => Pairing { id: held.id, ..fresh.clone() },
            None => Pairing { id: fresh.offer(bucket).await.unwrap_or(id), ..fresh.clone() },
        };
        let (noted, window) = (self.noted(pairing.id).await, self.highest_window().await);
        // A copy that is shipped to becomes a standby of its own.
        let pairing = if noted.as_ref().is_some_and(|it| it.is_ahead_of(window)) { fresh } else { pairing };
        let ours = Noted { pairing, window };
        if noted.as_ref() != Some(&ours) {
            ours.store(self.source).await;
        }
        if held.as_ref() != Some(&ours.pairing) {
            ours.pairing.store(bucket).await;
        }
    }

    /// For a shipper of a standby that has been registered. It returns if another has become the source's successor.
    pub(super) async fn keep_paired(&self, purpose: Purpose, addresses: [Address; 2]) -> BackupError {
        loop {
            if purpose != Purpose::Drill && has_format_15() {
                match self.heed_successor().await {
                    Err(beaten @ BackupError::Beaten(_)) => return beaten,
                    Err(error) => tracing::error!(%error, "cannot tell whether the source has a successor"),
                    Ok(()) => self.pair(&addresses, false).await,
                }
            }
            self.host.sleep(LOOK_FOR_RIVAL_EVERY).await;
        }
    }

    /// Fails if the source has another successor, and else returns whether it has this one. It writes nothing.
    async fn is_successor(&self) -> Result<bool, BackupError> {
        match Successor::of(self.source).await? {
            Some(named) if !named.is(&self.target.bucket).await? => Err(BackupError::Beaten(named.place)),
            Some(_) => Ok(true),
            // While its fence stands, the source has only lost the name.
            None => match Verdict::of(&self.target.bucket).await {
                Ok(Some(Verdict::Beaten(by))) if retirement::progress(self.source).await.is_some() => {
                    Err(BackupError::Beaten(by))
                }
                _ => Ok(false),
            },
        }
    }

    /// Fails if the source has another successor. It writes nothing.
    pub async fn expect_no_rival(&self) -> Result<(), BackupError> {
        self.is_successor().await.map(drop)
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

    /// Fails unless the target may take the source's place. One that could never apply its windows must stop nobody.
    pub async fn expect_to_succeed(&self) -> Result<(), BackupError> {
        if let Some(windows) = self.target.windows().await? {
            self.host.timeout(CHECK_PATIENCE, windows.check()).await.transpose()?;
        }
        self.expect_no_rival().await
    }

    /// Waits while another standby may be about to be promoted, and fails if it is. The others then wait for us, for a while.
    /// It gives up, with `false`, if a few requests take longer than `patience`.
    pub async fn take_turn(&self, patience: Duration) -> Result<bool, BackupError> {
        let (ours, mut waited) = (self.pairing().await.map(|it| it.id), None);
        let mut step = async || {
            let last = Turn::last(self.source).await;
            let since = waited.filter(|(turn, _)| *turn == last).map_or(self.host.now(), |(_, since)| since);
            waited = Some((last, since));
            let is_free = last.is_none_or(|it| it.holder == ours) || self.host.now() - since >= TURN_LASTS;
            // The last one's holder may have claimed the source just before that ran out.
            let is_ours = is_free && Turn::take(self.source, last, ours).await.holder == ours;
            Ok::<_, BackupError>(self.is_successor().await? || is_ours)
        };
        while has_format_15() {
            match self.host.timeout(patience, step()).await.transpose()? {
                Some(false) => self.host.sleep(LOOK_AT_TURN_EVERY).await,
                taken => return Ok(taken.is_some()),
            }
        }
        Ok(true)
    }

    /// Makes the target the source's one successor, unless another is.
    pub(super) async fn claim(&self) -> Result<(), BackupError> {
        if has_format_15() {
            while !self.take_turn(LONG_PATIENCE).await? {}
            let named =
                Successor::claim(self.source, &self.target.bucket, self.place, self.host.random()).await?;
            if !named.is(&self.target.bucket).await? {
                return Err(BackupError::Beaten(named.place));
            }
        }
        Ok(())
    }

    /// The target holds the moment `shipped` at least.
    pub(super) async fn retire(&self, shipped: Timestamp) {
        retirement::retire(self.host, self.source, shipped).await;
    }

    /// Once the source has been claimed and retired.
    pub(super) async fn note_fenced(&self) {
        if has_format_15() {
            Verdict::Fenced.store(&self.target.bucket).await;
        }
    }

    /// For a target that has been promoted as of `moment`. It leaves one primary: the target, or else the source's other successor.
    /// It waits for as long as either bucket is out, and any number may do it at once.
    pub async fn fence(&self, moment: Timestamp) -> Result<(), BackupError> {
        let retired = async {
            self.expect_to_succeed().await?;
            // Whichever standby wins, the source must stop.
            futures::future::try_join(self.claim(), self.retire(moment).map(Ok)).await.map(drop)
        };
        let retired = retired.await;
        match &retired {
            Ok(()) => self.note_fenced().await,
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
