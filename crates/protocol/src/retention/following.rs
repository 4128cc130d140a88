//! What the retention record says while the whole fleet's changes are followed.
//!
//! Every node then captures the rows that it changes, and the record keeps the *roll* of the groups that exist, so that a
//! reader finds a new one without listing them all. The roll is opened before it is filled from a listing, and whoever
//! has filed a new name looks for a roll before the first write. `models/feed.py` checks that.
//!
//! A standby needs the roll but no rows. So it has one of its own, which is kept for ever once a shipper has asked for it.

use bucket::envelope::Corrupt;
use serde::{Deserialize, Serialize};

use super::{Record, Retention};
use crate::names::{GroupId, Timestamp};

/// A bit for each group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll([u128; GroupId::COUNT as usize / 128]);

impl Roll {
    fn add(&mut self, group: GroupId) {
        self.0[group.index() / 128] |= 1 << (group.0 % 128);
    }

    pub fn groups(self) -> impl Iterator<Item = GroupId> {
        (0..GroupId::COUNT).map(GroupId).filter(move |it| self.0[it.index() / 128] >> (it.0 % 128) & 1 == 1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Following {
    /// The numbers of the records in which it was first, and last, asked for.
    first: u64,
    last: u64,
    /// Set once the roll is whole. Every later change has its rows.
    pub since: Option<Timestamp>,
    pub roll: Roll,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeptRoll {
    is_whole: bool,
    roll: Roll,
}

impl Retention {
    /// Every group that had been written when we last read the record. The first call in a cluster's life lists them.
    pub async fn kept_roll(&self) -> Result<Vec<GroupId>, Corrupt> {
        let known = self.known.lock().kept_roll;
        if let Some(kept) = known.filter(|it| it.is_whole) {
            return Ok(kept.roll.groups().collect());
        }
        let open =
            |record: Record| Record { kept_roll: Some(record.kept_roll.unwrap_or_default()), ..record };
        Box::pin(self.change(open)).await?;
        let listed = crate::all_groups(&self.bucket).await;
        let fill = |mut record: Record| {
            let kept = record.kept_roll.get_or_insert_default();
            listed.iter().for_each(|&group| kept.roll.add(group));
            kept.is_whole = true;
            record
        };
        Ok(Box::pin(self.change(fill)).await?.kept_roll.unwrap_or_default().roll.groups().collect())
    }

    /// What we last read, however long ago.
    pub fn following(&self) -> Option<Following> {
        self.known.lock().following
    }

    /// Opens the roll, unless it is open, and keeps anyone who has not seen this call from [ending](Self::end_following) it.
    pub async fn ask_to_follow(&self) -> Result<Option<Following>, Corrupt> {
        let ask = |record: Record| {
            let (first, last) = (record.number + 1, record.number + 1);
            let following = record.following.unwrap_or(Following { first, ..Following::default() });
            Record { following: Some(Following { last, ..following }), ..record }
        };
        Ok(self.change(ask).await?.following)
    }

    /// Every node was told of `asked` before `since`, and these groups were listed afterwards.
    pub async fn begin_following(
        &self,
        asked: Following,
        since: Timestamp,
        listed: &[GroupId],
    ) -> Result<(), Corrupt> {
        self.change_following(|mut following| {
            if following.first == asked.first {
                listed.iter().for_each(|&group| following.roll.add(group));
                following.since = Some(following.since.map_or(since, |earlier| earlier.min(since)));
            }
            Some(following)
        })
        .await
    }

    /// For one who has read `seen`, and has then found that nobody follows.
    pub async fn end_following(&self, seen: Following) -> Result<(), Corrupt> {
        self.change_following(|following| Some(following).filter(|it| it.last != seen.last)).await
    }

    /// Puts a group on the roll, if the record that we last read has any. A crowd shares each change.
    pub async fn enrol(&self, group: GroupId) -> Result<(), Corrupt> {
        if self.following().is_none() && self.known.lock().kept_roll.is_none() {
            return Ok(());
        }
        self.newcomers.lock().add(group);
        let add = |mut record: Record| {
            let of_feed = record.following.iter_mut().map(|it| &mut it.roll);
            for roll in of_feed.chain(record.kept_roll.iter_mut().map(|it| &mut it.roll)) {
                self.newcomers.lock().groups().for_each(|group| roll.add(group));
            }
            record
        };
        Box::pin(self.change(add)).await.map(drop)
    }

    async fn change_following(&self, change: impl Fn(Following) -> Option<Following>) -> Result<(), Corrupt> {
        Box::pin(self.change(|record| Record { following: record.following.and_then(&change), ..record }))
            .await
            .map(drop)
    }
}
