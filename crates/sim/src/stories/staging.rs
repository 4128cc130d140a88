//! Transactions that go round the log. In these stories every write is taken for a large one.

use futures::join;
use lab::history::Action;

use super::{LONGEST_STALL, Step};
use crate::{Cluster, Halt, Point, Setup, Verb, cluster::list, millis, secs};

pub fn stage_everything(setup: &mut Setup) {
    setup.pages.staged_bytes = 1;
}

pub fn prepare(setup: &mut Setup) {
    super::trio(setup);
    stage_everything(setup);
}

/// The log goes on, and confirms whoever asks, while a write that a read has seen is in no log at all.
pub async fn the_owner_dies_during_an_upload(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let upload = cluster.traps.stall(Point::before(Verb::Put, "/db/d0/").by(owner));
    let write = [Action::Append(list(0))];
    let read = async {
        cluster.reach(&upload).await?;
        cluster.read(other, 0).await;
        Ok(())
    };
    let kill = async {
        cluster.sleep(secs(1)).await;
        cluster.kill(owner);
    };
    join!(cluster.run(other, &write), read, kill).1?;
    cluster.commit(other).await
}

/// Only its own database waits for it.
pub async fn an_upload_hangs(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let neighbour = cluster.databases().skip(1).find(|&it| cluster.owner(it) == Some(owner));
    let neighbour = neighbour.ok_or(Halt::Astray)?;
    let upload = cluster.traps.stall(Point::before(Verb::Put, "/db/d0/").by(owner));
    let meanwhile = async {
        cluster.reach(&upload).await?;
        cluster.sleep(millis(500)).await;
        let is_served = cluster.until(LONGEST_STALL, async || cluster.serves(other, neighbour).await).await;
        drop(upload);
        is_served
            .then_some(())
            .ok_or(Halt::Wrong(format!("database {neighbour} waited for another's upload")))
    };
    join!(cluster.commit(other), meanwhile).1
}
