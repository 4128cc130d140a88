//! `ship`: keeps a standby up to date, and retires the source once that has been promoted. [`node::Shipper`] says how.

use std::time::Duration;

use anyhow::{Context, bail};
use bucket::Bucket;
use host::Host;
use node::{ClusterKey, Purpose, Shipper, Succession, Target};
use protocol::Timestamp;

use crate::{
    progress,
    promote::spell,
    route::{Ends, Route},
};

const LOOK_AT_KEY_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Make a standby to rehearse with. Its promotion never stops the source, whose bucket is only read
    #[arg(long, env = "BUCKETBOUND_DRILL")]
    drill: bool,
    /// Make a real standby though the source has one already. Only the first to be promoted takes its place
    #[arg(long, env = "BUCKETBOUND_ADDITIONAL", conflicts_with = "drill")]
    additional: bool,
    #[command(flatten)]
    route: Route,
}

pub async fn run(Args { drill, additional, route }: Args) -> anyhow::Result<()> {
    let purpose = match (drill, additional) {
        (true, _) => Purpose::Drill,
        (_, true) => Purpose::Additional,
        _ => Purpose::Standby,
    };
    let host = &Host::real();
    let ends = route.ends(host).await?;
    let Ends { from, there, identity, addresses } = &ends;
    let (bucket, place) = (there.open(host)?, there.place());
    let target = &Target::new(host, &bucket);
    let succession = Succession { host, source: from, target, place };
    // This needs none of the source's nodes, and had better come before they are back.
    let promoted = there.reach(host, &bucket, target.promoted_as_of()).await;
    if let Some(moment) = promoted.with_context(|| format!("refusing {place}"))??
        && !drill
        && target.expect_to_replace(*identity).await.is_ok()
    {
        return conclude(succession, moment).await;
    }

    let key = ClusterKey::read(from).await?.fingerprint();
    let backup = route.open(host, &ends, Some((succession, purpose))).await?;
    let (shipper, bar) = (Shipper::new(backup), progress::bar("Seeding databases", "pos", 0));
    shipper.seed(purpose, progress::counting(&bar)).await?;
    bar.finish_and_clear();
    drop(bar);
    // A rival may have seeded it for the other purpose.
    succession.expect(purpose, &addresses[1]).await.with_context(|| format!("refusing {place}"))?;
    println!(
        "{place} is a standby, and is kept up to date until this is stopped. Run nodes on it, which apply what is shipped."
    );
    let moment = tokio::select! {
        promoted = shipper.run_as(succession, purpose, addresses.clone()) => promoted?,
        () = until_new_key(host, from, key) => bail!("the source has a new key, so start this again"),
    };
    conclude(succession, moment).await
}

/// No node answers one who has only the old key. A supervisor's next shipper checks anew whose standby this is.
async fn until_new_key(host: &Host, source: &Bucket, fingerprint: u64) {
    while !ClusterKey::read(source).await.is_ok_and(|key| key.fingerprint() != fingerprint) {
        host.sleep(LOOK_AT_KEY_EVERY).await;
    }
}

async fn conclude(succession: Succession<'_>, moment: Timestamp) -> anyhow::Result<()> {
    let promoted = format!("{} has been promoted as of {}", succession.place, spell(moment));
    eprintln!("{promoted}.");
    match succession.conclude(moment).await.with_context(|| promoted.clone())? {
        true => bail!("{promoted}. The source has been fenced, and takes no more writes"),
        false => bail!("{promoted}. It does not replace the source, which goes on"),
    }
}
