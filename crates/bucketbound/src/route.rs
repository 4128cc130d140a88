//! The flags that say from where to where `backup` and `ship` copy, and the checks that come before anything is written.

use anyhow::{Context, ensure};
use bucket::{Bucket, Class, FORMAT_KEY, envelope};
use host::Host;
use node::{Backup, BackupError, ClusterKey, Purpose, Source, Standing, Succession, Target};
use pages::Scrutiny;
use protocol::pairing::Address;

use crate::{
    apart,
    aws::Elsewhere,
    identity::Identity,
    location::{Location, visitor},
};

/// Standbys begin with this format.
const STANDBY_FORMAT: u8 = 14;

#[derive(clap::Args)]
pub struct Route {
    #[command(flatten)]
    location: Location,
    /// Where to copy it: an empty place, or one that this command has copied the same cluster to
    #[arg(long, env = "BUCKETBOUND_TO", value_name = "s3://NAME/PREFIX")]
    pub to: String,
    /// How many databases to copy at once. Fewer take less of the bucket and the nodes
    #[arg(long, env = "BUCKETBOUND_CONCURRENCY", default_value_t = 64, value_name = "N",
        value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

/// The two places, before anything has been asked of the target.
pub struct Ends {
    pub from: Bucket,
    /// The source's.
    pub identity: u64,
    pub there: Location,
    /// The source's and the target's.
    pub addresses: [Address; 2],
}

type Standby<'a> = Option<(Succession<'a>, Purpose)>;

impl Route {
    pub async fn ends(&self, host: &Host) -> anyhow::Result<Ends> {
        let (from, identity) = open_source(host, &self.location).await?;
        let there = self.location.beside(&self.to, self.elsewhere.clone());
        Ok(Ends { from, identity, addresses: [self.location.address()?, there.address()?], there })
    }

    /// Reserves the target for the source's backups, or for a standby.
    pub async fn open(&self, host: &Host, ends: &Ends, standby: Standby<'_>) -> anyhow::Result<Backup> {
        let (Self { location, to, concurrency, .. }, Ends { from, identity, there, addresses }) =
            (self, ends);
        ensure!(
            standby.is_none() || bucket::format::active() >= STANDBY_FORMAT,
            "a standby needs format {STANDBY_FORMAT}: upgrade the source's nodes, and run `bucketbound upgrade --finish`"
        );
        let is_standby = Target::new(host, from).standing().await.is_ok_and(|it| it == Standing::Standby);
        ensure!(!is_standby, "{} is a standby: copy from its primary, or promote it first", location.place());
        let source = running_source(host, from).await?;
        let open = async {
            apart::expect(host, from, location, there).await?;
            open_target(host, there, *identity, standby).await
        };
        let target = open.await.with_context(|| format!("refusing {to}"))?;
        if let Some((succession, purpose)) = standby {
            let registered = location.reach(host, from, succession.register(purpose, addresses)).await;
            registered
                .context("a standby needs the right to write its source's bucket, in order to fence it")?;
        }
        let (concurrency, scrutiny) = (usize::from(*concurrency), Scrutiny::EveryByte);
        Ok(Backup { host: host.clone(), source, target, concurrency, scrutiny })
    }
}

/// With its identity.
pub async fn open_source(host: &Host, location: &Location) -> anyhow::Result<(Bucket, u64)> {
    let from = location.open_cluster(host).await?.for_class(Class::Bulk);
    let identity = Identity::number(location, &from, &ClusterKey::read(&from).await?).await;
    Ok((from, identity))
}

pub async fn running_source(host: &Host, from: &Bucket) -> anyhow::Result<Source> {
    let visitor = visitor(host, from).await?;
    // For a copy of a bucket, the original's nodes would say what the original holds.
    visitor.serving().await.ok_or(BackupError::NoNodes)?;
    Ok(Source::new(host, from, visitor))
}

async fn open_target(
    host: &Host,
    location: &Location,
    source: u64,
    standby: Standby<'_>,
) -> anyhow::Result<Target> {
    let bucket = location.open(host)?.for_class(Class::Bulk);
    // A rival shipper may be reserving it, so we look for that after we have listed. One that was killed may have left a probe.
    let is_foreign = |key: &str| key.split('/').nth(1) != Some("probe");
    let first = async {
        match standby {
            Some(_) => bucket.first("", is_foreign).await,
            None => bucket.get(FORMAT_KEY).await.and(None),
        }
    };
    let (first, target) = (location.reach(host, &bucket, first).await?, Target::new(host, &bucket));
    // The probe writes, so a wrong place is refused first.
    let is_seeded = match (target.is_reserved(source).await, first) {
        (Err(BackupError::Standby), _) if standby.is_some() => true,
        (Ok(false), Some(first)) => anyhow::bail!("it is not empty: it holds {}", first.key),
        (is_reserved, _) => is_reserved.map(|_| false)?,
    };
    if let Some((succession, purpose)) = standby {
        succession.expect(purpose, &location.address()?).await?;
    }
    if !is_seeded {
        location.probe(host, &bucket).await?;
        match target.reserve(source).await {
            Err(BackupError::Standby) if standby.is_some() => return Ok(target),
            reserved => reserved?,
        }
        give_format_and_key(&bucket).await?;
    }
    Ok(target)
}

/// It gets a key of its own, so nodes that serve it cannot pass for the source's.
async fn give_format_and_key(bucket: &Bucket) -> anyhow::Result<()> {
    if bucket.get(FORMAT_KEY).await.is_some_and(|found| !envelope::is_intact(&found)) {
        eprintln!("The target's {FORMAT_KEY} was damaged, and is stored again.");
        bucket.delete(vec![FORMAT_KEY.into()]).await;
    }
    bucket.raise_format(bucket::format::active()).await.map_err(anyhow::Error::msg)?;
    if let Err(damage) = ClusterKey::adopt(bucket).await {
        eprintln!("The target gets a new key, since no node has used this one: {damage}");
        bucket.delete(vec![ClusterKey::OBJECT.into()]).await;
        ClusterKey::adopt(bucket).await?;
    }
    Ok(())
}
