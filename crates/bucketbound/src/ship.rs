//! `ship`: keeps a standby up to date. [`node::Shipper`] says how.

use anyhow::bail;
use host::Host;
use node::Shipper;
use values::Zone;

use crate::{
    progress,
    route::{Purpose, Route},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    route: Route,
}

pub async fn run(Args { route }: Args) -> anyhow::Result<()> {
    let (backup, to) = (route.open(&Host::real(), Purpose::Standby).await?, &route.to);
    let (shipper, bar) =
        (Shipper { backup, part_bytes: Shipper::PART_BYTES }, progress::bar("Seeding databases", "pos", 0));
    shipper.seed(progress::counting(&bar)).await?;
    bar.finish_and_clear();
    drop(bar);
    println!(
        "{to} is a standby, and is kept up to date until this is stopped. Run nodes on it, which apply what is shipped."
    );
    let moment = Zone::UTC.spell_moment(shipper.run().await?.micros());
    bail!(
        "{to} has been promoted as of {moment}, and lacks whatever the source has committed since. Stop the source's nodes"
    )
}
