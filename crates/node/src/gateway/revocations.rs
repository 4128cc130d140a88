//! The marks by which a node that cannot read the roles learns that its copy of them is too old.

use bucket::{Bucket, Class, envelope};
use futures::future::BoxFuture;
use host::Host;
use protocol::keys;

use crate::shared::Shared;

pub struct Marks {
    host: Host,
    bucket: Bucket,
}

impl Marks {
    pub fn of(shared: &Shared) -> Self {
        Self { host: shared.host.clone(), bucket: shared.bucket.for_class(Class::Read) }
    }
}

async fn list(bucket: &Bucket, after: Option<&str>) -> Vec<u64> {
    bucket
        .list(keys::REVOCATIONS, after)
        .await
        .iter()
        .filter_map(|it| keys::parse_revocation(&it.key))
        .collect()
}

impl front::Revocations for Marks {
    fn mark(&self, generation: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.bucket.put(&keys::revocation(generation), envelope::wrap(&())).await;
            let bucket = self.bucket.for_class(Class::Background);
            // A listing goes upwards, so one that misses an earlier mark finds this one.
            self.host.spawn(async move {
                let earlier = list(&bucket, None).await.into_iter().filter(|&it| it < generation);
                bucket.delete(earlier.map(keys::revocation).collect()).await;
            });
        })
    }

    fn last_since(&self, generation: u64) -> BoxFuture<'_, u64> {
        Box::pin(async move {
            list(&self.bucket, Some(&keys::revocation(generation))).await.pop().unwrap_or(generation)
        })
    }
}
