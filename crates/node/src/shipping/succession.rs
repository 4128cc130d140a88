//! Which promotions [retire](protocol::retirement) the primary.
//!
//! That cannot be left to the flags of `promote`, or one slip in a rehearsal would stop production. It is settled when a standby is
//! seeded, and both buckets must say so: the standby's record that it replaces its source, and the source's that it has this standby.
//! A second standby is refused unless its operator says which kind it is.

use bucket::{Bucket, envelope};
use host::Host;
use protocol::{Timestamp, keys, retirement};

use crate::admin::backup::{BackupError, Target};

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
    async fn standbys(&self) -> Vec<String> {
        let listed = self.source.list(keys::STANDBYS, None).await;
        listed.iter().filter_map(|it| keys::parse_standby(&it.key)).collect()
    }

    async fn is_registered(&self) -> bool {
        self.standbys().await.iter().any(|it| it == self.place)
    }

    /// It writes nothing.
    pub async fn expect(&self, purpose: Purpose) -> Result<(), BackupError> {
        let (standbys, is_drill) = (self.standbys().await, purpose == Purpose::Drill);
        let is_registered = standbys.iter().any(|it| it == self.place);
        match self.target.is_drill().await? {
            Some(true) if !is_drill => Err(BackupError::Drill),
            Some(false) if is_drill => Err(BackupError::NoDrill),
            _ if purpose == Purpose::Standby && !is_registered && !standbys.is_empty() => {
                Err(BackupError::HasStandby(standbys.join(" and ")))
            }
            _ => Ok(()),
        }
    }

    pub async fn register(&self, purpose: Purpose) {
        if purpose != Purpose::Drill && !self.is_registered().await {
            self.source.put(&keys::standby(self.place), envelope::wrap(&())).await;
        }
    }

    /// For a shipper that has found the target promoted as of `moment`. Returns whether the source is now retired.
    /// It waits for as long as the source's bucket is out.
    pub async fn conclude(&self, moment: Timestamp) -> Result<bool, BackupError> {
        let replaces = self.target.replaces_source().await? && self.is_registered().await;
        if replaces {
            retirement::retire(self.host, self.source, moment).await;
        }
        Ok(replaces)
    }
}
