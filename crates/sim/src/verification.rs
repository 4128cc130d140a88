//! The checks of `bucketbound verify`, on a simulated bucket. SQLite's own check is left out, since it needs a file.

use std::error::Error;

use bucket::Bucket;
use host::Map;
use node::Inspector;
use protocol::Audit;

use crate::{Cluster, network::CLIENTS};

impl Cluster {
    /// No node may be running, and no request may be on its way.
    pub async fn verify(&self) -> Result<(), Box<dyn Error>> {
        let process = self.executor.start_process(CLIENTS);
        let listed = Bucket::new(process.host(), self.bucket.store(CLIENTS, &process)).list("", None).await;
        let (content, mut audit) = (self.bucket.content(), Audit::of(&listed));
        for (key, body) in &content {
            if !pages::check_object(key, body)? {
                audit.show(key, body)?;
            }
        }
        audit.gaps(&Map::default()).pop().map_or(Ok(()), Err)?;

        let inspector = Inspector::new(&process.host(), self.bucket.store(CLIENTS, &process));
        for shard in audit.shards() {
            let (image, version) = inspector.recover(shard).await?;
            audit.check_recovery(shard, version)?;
            inspector.audit_history(shard, audit.oldest_moment(), |key| content.contains_key(key)).await?;
            image.audit().await?;
            image.export(&mut tokio::io::sink()).await?;
        }
        process.kill();
        Ok(())
    }
}
