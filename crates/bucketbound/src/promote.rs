//! `promote`: makes a backup a cluster. Until then no node serves it, so one that is started there by mistake uses nothing up.

use anyhow::Context;
use host::Host;
use node::{Standing, Target};
use serde_json::json;
use values::Zone;

use crate::{adoption, location::Location};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(Args { location, json }: Args) -> anyhow::Result<()> {
    let (host, place) = (Host::real(), location.place());
    let bucket = location.open(&host)?;
    let target = Target::new(&host, &bucket);
    let promote = async {
        let standing = location.reach(&host, &bucket, target.standing()).await??;
        standing.expect_backup()?;
        // Every refusal comes first, since no backup can mend a target once it is promoted.
        adoption::adopt(&host, &location, &bucket).await?;
        anyhow::Ok((target.promote().await?, standing == Standing::Promoted))
    };
    let (moment, was_promoted) = promote.await.with_context(|| format!("refusing {place}"))?;
    let moment = Zone::UTC.spell_moment(moment.micros());
    if json {
        println!("{:#}", json!({"bucket": place, "moment": moment, "was_promoted": was_promoted}));
    } else if was_promoted {
        println!("{place} is a cluster already. It began as the backup of {moment}.");
    } else {
        println!("{place} is now a cluster, as of {moment}, and takes no more backups. Start nodes on it.");
    }
    Ok(())
}
