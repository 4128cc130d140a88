//! The flag that says where a cluster lives.

use std::sync::Arc;

use bucket::{Bucket, S3Store};
use host::Host;

#[derive(clap::Args)]
pub struct Location {
    /// The cluster's place in the bucket. Endpoint and credentials come from the AWS_* variables
    #[arg(long, env = "BUCKETBOUND_BUCKET", value_name = "s3://NAME/PREFIX")]
    bucket: String,
}

impl Location {
    pub fn open(&self, host: &Host) -> anyhow::Result<Bucket> {
        let store = S3Store::open(&self.bucket).map_err(anyhow::Error::msg)?;
        Ok(Bucket::new(host.clone(), Arc::new(store)))
    }
}
