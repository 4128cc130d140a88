//! The flag that says where a cluster lives.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, anyhow, bail};
use bucket::{Bucket, Store, spread};
use futures::future::{join_all, try_join_all};
use host::{Host, Outgoing};
use node::{ClusterKey, Inspector, Reach, SecureNetwork, Visitor, Writers};
use protocol::pairing::Address;
use stores::{S3Store, Striped};

use crate::aws::{Elsewhere, Variables};

/// A bucket is asked until it answers, but a person is waiting.
const PATIENCE: Duration = Duration::from_secs(15);
/// One could fail for another reason than its damage.
const DAMAGED_UPLOADS: usize = 3;
/// One that is not answered must not hold up a restart.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, clap::Args)]
pub struct Location {
    /// The cluster's place in the bucket. Endpoint and credentials come from the AWS_* variables or the AWS profile
    #[arg(long, env = "BUCKETBOUND_BUCKET", value_name = "s3://NAME/PREFIX")]
    bucket: String,
    /// Several local buckets that share the keys, for clusters that outgrow one. The same list for all, for ever
    #[arg(long, hide = true, env = "BUCKETBOUND_BUCKET_SERVERS", value_delimiter = ',')]
    bucket_servers: Vec<String>,
    /// The most requests to have in flight, each on a connection. Fewer are used while the bucket is slow
    #[arg(long, env = "BUCKETBOUND_BUCKET_CONNECTIONS", default_value_t = 4096, value_name = "N")]
    bucket_connections: usize,
    #[arg(skip)]
    elsewhere: Elsewhere,
}

impl Location {
    /// Another place, which is reached in the same way except as `elsewhere` says.
    pub fn beside(&self, bucket: &str, elsewhere: Elsewhere) -> Self {
        let bucket_servers =
            if elsewhere.to_endpoint.is_some() { vec![] } else { self.bucket_servers.clone() };
        Self { bucket: bucket.into(), bucket_servers, elsewhere, ..*self }
    }

    /// The bucket's name and the prefix. The endpoint is left out, since each node may have its own.
    pub fn place(&self) -> &str {
        self.bucket.trim_end_matches('/')
    }

    /// For the other region, whose nodes may have to find this bucket.
    pub fn address(&self) -> anyhow::Result<Address> {
        let [endpoint, region] = self.variables()?.whereabouts();
        Ok(Address { place: self.place().into(), endpoint, region })
    }

    /// The bucket at an address, with our own keys, except as `elsewhere` says.
    pub fn store_at(&self, address: &Address, elsewhere: Elsewhere) -> anyhow::Result<Arc<dyn Store>> {
        let (ours, Address { place, endpoint, region }) = (self.address()?, address.clone());
        let elsewhere = elsewhere.or_at(endpoint.filter(|it| Some(it) != ours.endpoint.as_ref()), region);
        Ok(self.beside(&place, elsewhere).store()?)
    }

    pub fn reach_of_a_node(&self) -> Reach {
        let this = self.clone();
        let open =
            move |it: &Address| this.store_at(it, Elsewhere::default()).map_err(|error| error.to_string());
        Reach { place: self.place().into(), open: Box::new(open) }
    }

    fn store(&self) -> anyhow::Result<Arc<Striped<S3Store>>> {
        Ok(Arc::new(Striped::new(self.servers()?)))
    }

    /// There is one at least.
    pub fn servers(&self) -> anyhow::Result<Vec<S3Store>> {
        self.servers_with(self.variables()?)
    }

    /// The same, for one who has the keys of another place.
    pub fn servers_with_keys_of(&self, other: &Self) -> anyhow::Result<Vec<S3Store>> {
        self.servers_with(self.variables()?.with_keys_of(other.variables()?))
    }

    fn variables(&self) -> anyhow::Result<Variables> {
        Variables::from_environment()?.elsewhere(self.elsewhere.clone())
    }

    fn servers_with(&self, variables: Variables) -> anyhow::Result<Vec<S3Store>> {
        let open = |variables: Variables| S3Store::with_variables(&self.bucket, variables.0);
        let servers = match &self.bucket_servers[..] {
            [] => open(variables).map(|store| vec![store]),
            endpoints => endpoints.iter().map(|endpoint| open(variables.clone().at(endpoint))).collect(),
        };
        servers.map_err(anyhow::Error::msg)
    }

    pub fn open(&self, host: &Host) -> anyhow::Result<Bucket> {
        Ok(Bucket::new(host.clone(), self.store()?).with_connections(self.bucket_connections))
    }

    /// For whoever is about to write. Beyond what [`Bucket::probe`] tries, each server must refuse a damaged upload.
    pub async fn probe(&self, host: &Host, bucket: &Bucket) -> anyhow::Result<()> {
        let servers = self.servers()?;
        let digests = try_join_all(servers.iter().map(|server| expect_digests(host, server)));
        let (sound, digests) = tokio::join!(bucket.probe(), digests);
        sound.map_err(anyhow::Error::msg).and(digests.map(drop))
    }

    /// For a tool, which needs a cluster to be there already.
    pub async fn open_cluster(&self, host: &Host) -> anyhow::Result<Bucket> {
        let bucket = self.open(host)?;
        let format = self.reach(host, &bucket, bucket.follow_format()).await?;
        format.map_err(|why| anyhow!("refusing {}: {why}", self.bucket))?;
        Ok(bucket)
    }

    /// Waits for a tool's first request, which shows whether the bucket can be reached at all.
    pub async fn reach<T>(
        &self,
        host: &Host,
        bucket: &Bucket,
        request: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        host.timeout(PATIENCE, request).await.with_context(|| {
            let fault = bucket.last_fault().map_or("no answer".into(), |fault| fault.to_string());
            format!("cannot read {}, so check the AWS_* variables: {fault}", self.bucket)
        })
    }

    pub async fn inspector(&self, host: &Host) -> anyhow::Result<Inspector> {
        Ok(Inspector::new(host, self.store()?).finishing_backup().await?)
    }
}

/// A bucket that stored a damaged batch would have us acknowledge commits that nobody can read.
async fn expect_digests(host: &Host, server: &S3Store) -> anyhow::Result<()> {
    let name = format!("{:016x}", host.random());
    let keys = Vec::from_iter((0..DAMAGED_UPLOADS).map(|it| format!("{}/probe/{name}/{it}", spread(&name))));
    let uploads = keys.iter().map(|key| host.timeout(UPLOAD_PATIENCE, server.put_damaged(key)));
    if join_all(uploads).await.iter().any(|upload| matches!(upload, Some(Ok(())))) {
        host.timeout(PATIENCE, server.delete(keys)).await;
        bail!(
            "the bucket checks no digest: it stored an upload with a wrong bit. It must check signatures or x-amz-checksum-sha256, and \
             x-amz-checksum-crc64nvme if AWS_UNSIGNED_PAYLOAD or AWS_SKIP_SIGNATURE is set"
        );
    }
    Ok(())
}

pub async fn visitor(host: &Host, bucket: &Bucket) -> anyhow::Result<Visitor> {
    let key = ClusterKey::read(bucket).await?;
    let network = SecureNetwork::new(host, Outgoing, &key, Writers::watch(host, bucket));
    Ok(Visitor::new(host, bucket, Arc::new(network)))
}
