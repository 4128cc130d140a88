//! Keeping truncation points small when most of their holdings stay the same.
//!
//! A point has a *line* for each shard that awaits a snapshot, or whose snapshot awaits filing. After a burst over
//! thousands of shards, every point would repeat those lines for minutes. So they go into *rolls*, which are objects of
//! their own, and a point has only the rolls' numbers and a few amendments. Rolls are merged as they grow, so there are few.
//!
//! An earlier point could serve as a roll. But if the newest were then lost, that one would pass for it.

use std::mem;

use bucket::{Bucket, envelope};
use bytes::Bytes;
use futures::future::try_join_all;

use super::truncation::{Lines, Roll, TruncationPoint, bits_of};
use crate::{keys, names::IncarnationId, stored::Damage};

/// So many lines take a kilobyte or two, which is not worth another request.
const FEW_LINES: usize = 48;
/// If more than one line in so many has changed since the last point, the next has them all.
const MUCH_CHANGED: usize = 8;

/// What a writer's last point said, and how.
#[derive(Default)]
pub(super) struct Rolls {
    pub lines: Lines,
    /// Oldest first, each with the number of the first point to name it.
    stored: Vec<(u64, Roll)>,
    amendments: Roll,
}

impl Rolls {
    /// Makes `point` say `lines`. Returns the body of a roll with the point's number, if one must be stored first.
    pub fn write(&mut self, point: &mut TruncationPoint, lines: Lines) -> Option<Bytes> {
        let before = mem::replace(&mut self.lines, lines);
        let lines = &self.lines;
        let changed = lines.iter().filter(|(shard, line)| before.get(shard) != Some(line)).map(|it| it.0);
        let changed = Vec::from_iter(changed.chain(before.keys().filter(|it| !lines.contains_key(it))));
        if lines.len() <= FEW_LINES.max(changed.len() * MUCH_CHANGED) {
            (self.stored, self.amendments) = Default::default();
            spell_out(point, lines);
            return None;
        }
        let changed = if self.stored.is_empty() { Vec::from_iter(lines.keys()) } else { changed };
        self.amendments.extend(changed.into_iter().map(|shard| (shard.clone(), lines.get(shard).cloned())));
        let body = (self.amendments.len() > FEW_LINES).then(|| self.roll_up(point.number));
        point.rolls = self.stored.iter().map(|(number, _)| *number).collect();
        point.amendments = self.amendments.clone();
        body
    }

    /// Whether the last point had many lines in itself. Another should then follow unasked, so that the burst is over
    /// and done with, and not left for the next small transaction to upload again.
    pub fn is_due(&self) -> bool {
        self.stored.is_empty() && self.lines.len() > FEW_LINES
    }

    fn roll_up(&mut self, number: u64) -> Bytes {
        let mut roll = mem::take(&mut self.amendments);
        while let Some((_, mut older)) = self.stored.pop_if(|(_, older)| older.len() <= 2 * roll.len()) {
            older.append(&mut roll);
            roll = older;
        }
        roll.retain(|_, line| line.is_some() || !self.stored.is_empty());
        envelope::wrap(self.stored.push_mut((number, roll)))
    }
}

fn spell_out(point: &mut TruncationPoint, lines: &Lines) {
    point.holdings = lines.iter().map(|(shard, line)| (shard.clone(), line.holding)).collect();
    point.summaries = lines.values().map(|line| line.summary).collect();
    let needs = |id| Some(bits_of(lines.values().map(|line| line.segments.contains(&id))));
    point.needs = point.segments.iter().map(|name| needs(name.id)).collect();
}

/// The same point with all its lines in itself.
pub(crate) async fn unroll(
    bucket: &Bucket,
    writer: IncarnationId,
    mut point: TruncationPoint,
) -> Result<TruncationPoint, Damage> {
    if point.rolls.is_empty() {
        return Ok(point);
    }
    let read = async |key: String| match bucket.get(&key).await {
        Some(body) => Ok(decode(&key, &body)?),
        None => Err(Damage::Missing(key)),
    };
    let read_either = async |number| {
        let [first, second] = keys::roll(writer, number);
        match read(first).await {
            Err(damage) => read(second).await.or(Err(damage)),
            roll => roll,
        }
    };
    let rolls = try_join_all(mem::take(&mut point.rolls).into_iter().map(read_either)).await?;
    let mut all = Roll::new();
    rolls.into_iter().chain([mem::take(&mut point.amendments)]).for_each(|roll| all.extend(roll));
    spell_out(&mut point, &all.into_iter().filter_map(|(shard, line)| Some((shard, line?))).collect());
    Ok(point)
}

pub(crate) fn decode(key: &str, body: &[u8]) -> Result<Roll, envelope::Corrupt> {
    let (number, roll): (u64, Roll) = envelope::unwrap(key, body)?;
    let fits =
        keys::parse(key).is_some_and(|(_, writer, _)| keys::roll(writer, number).iter().any(|it| it == key));
    if fits { Ok(roll) } else { Err(envelope::Corrupt::new(key, "it belongs at another key")) }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use host::Host;
    use stores::{Latency, MemoryStore};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{
        names::{Epoch, ShardId},
        wal::{
            segment::{self, Frames},
            truncation::{Holding, Line},
        },
    };

    #[tokio::test]
    async fn a_point_says_the_same_through_its_rolls_and_few_changes_take_few_bytes() {
        let bucket = Bucket::new(Host::real(), Arc::new(MemoryStore::new(Host::real(), Latency::NONE)));
        let (writer, mut draws) = (IncarnationId(1), 0u64..);
        let mut below = |bound: u64| xxh3_64(&draws.next().unwrap().to_le_bytes()) % bound;
        let segments = Vec::from_iter((0..3).map(|id| segment::encode(id, &Frames::default()).0));
        let (mut rolls, mut lines, mut bytes, mut plain_bytes) = (Rolls::default(), Lines::new(), 0, 0);
        for number in 1..300 {
            for _ in 0..if number % 150 == 1 { 3000 } else { below(20) } {
                let shard = ShardId(format!("m{}", below(3000)).into());
                let holding = Holding { epoch: Epoch(below(1000)), ..Holding::default() };
                match below(4) {
                    3 => lines.remove(&shard),
                    id => lines.insert(shard, Line { holding, summary: None, segments: vec![id] }),
                };
            }
            let mut point = TruncationPoint { number, segments: segments.clone(), ..Default::default() };
            let mut plain = point.clone();
            spell_out(&mut plain, &lines);
            if let Some(body) = rolls.write(&mut point, lines.clone()) {
                bytes += 2 * body.len();
                bucket.put(&keys::roll(writer, number)[below(2) as usize], body).await;
            }
            assert!(point.rolls.len() < 8);
            bytes += envelope::wrap(&point).len();
            plain_bytes += envelope::wrap(&plain).len();
            assert_eq!(
                envelope::wrap(&unroll(&bucket, writer, point).await.unwrap()),
                envelope::wrap(&plain)
            );
        }
        assert!(bytes < plain_bytes / 10, "{bytes} of {plain_bytes}");
    }
}
