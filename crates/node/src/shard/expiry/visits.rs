//! A request is repeated until the bucket answers it, so a visit to one shard or group may never end. The round leaves it behind.

use std::{sync::Arc, time::Duration};

use host::{Host, Set};
use parking_lot::Mutex;
use protocol::{GroupId, ShardId};
use tokio::sync::oneshot;

const PATIENCE: Duration = Duration::from_secs(30);
/// That is four of the bucket's 256 prefixes, for 65,000 databases. With more, the whole bucket is in trouble.
const MOST_LEFT_BEHIND: usize = 1024;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Subject {
    Shard(ShardId),
    Packs(GroupId),
}

/// Those that are under way.
#[derive(Default)]
pub struct Visits(Arc<Mutex<Set<Subject>>>);

impl Visits {
    pub fn has(&self, subject: Subject) -> bool {
        self.0.lock().contains(&subject)
    }

    /// The visit goes on if this returns first, since a large one may only be slow.
    pub async fn pay(&self, host: &Host, subject: Subject, visit: impl Future<Output = ()> + Send + 'static) {
        let ((done, mut ended), under_way) = (oneshot::channel(), self.0.clone());
        under_way.lock().insert(subject.clone());
        host.duty(async move {
            visit.await;
            under_way.lock().remove(&subject);
            let _ = done.send(());
        });
        while host.timeout(PATIENCE, &mut ended).await.is_none() && self.0.lock().len() > MOST_LEFT_BEHIND {}
    }
}
