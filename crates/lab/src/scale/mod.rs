//! Benchmarks of what must not grow with the size of a database, the number of idle databases, or
//! the age of the cluster, and of what happens when it is asked for more than it can carry.
//!
//! Each case runs real processes over the local bucket, checks every answer, and holds its figures
//! against their bars. A wrong answer is an error. A missed bar is only reported, since it may say
//! more about the machine than about the system. `journal/runs-at-scale.md` has the results.

mod across;
mod billing;
mod cold;
mod documents;
mod findings;
mod fleet;
mod invoices;
mod keys;
mod large;
mod merchants;
mod pressure;
mod purge;
mod restart;
mod serve;
mod site;
mod soak;
mod standby;
mod traffic;
mod uploads;

use anyhow::Result;

use self::{findings::Findings, site::Site};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    case: Case,
    #[command(flatten)]
    site: site::Options,
    /// Print the figures as JSON
    #[arg(long, global = true, env = "BUCKETBOUND_JSON")]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Case {
    /// Create many databases with their schema, and count requests once the cluster is idle
    Idle(merchants::Idle),
    /// Run month-end beside very many idle databases, then restart, list and back up all of them
    Fleet(fleet::Fleet),
    /// Sum all merchants by a fleet table, and run month-end beside such sums or on a shared table
    Across(across::Across),
    /// Load a table that has a random unique key, by one COPY and then in batches
    Keys(keys::Keys),
    /// Count what a month-end transaction uploads, and its processor time, with data beyond memory and within it
    Uploads(uploads::Uploads),
    /// Serve wide rows with uuid keys, all equally busy, at rising rates, with data beyond memory and within it
    Billing(billing::Billing),
    /// Time the first answer of each of those databases, on a node that has started with an empty disk
    Waking(billing::Waking),
    /// Delete one row in each database, and count what is uploaded again, before and after VACUUM FULL
    Purge(purge::Purge),
    /// Kill every node under month-end load, over real data and a finite bucket, and restart them
    Restart(restart::Restart),
    /// Ship month-end to a far standby, let the shipper catch up, lose the primary, and audit the standby
    Standby(standby::Standby),
    /// Time the first read and the first commit on a large and on a small cold database
    Cold(cold::Cold),
    /// Kill the owner of a large database under load
    Takeover(cold::Takeover),
    /// The same, where the next owner has had the time and the disk to get warm
    Successor(cold::Successor),
    /// Load one very large database, serve, backfill, index, validate and stream it, move it and take it over, beside neighbours
    Large(large::Large),
    /// Serve far more data than the caches hold, beside a scan, and while the caches are damaged
    Serve(serve::Serve),
    /// Update steadily for a long time, and see whether anything grows
    Soak(soak::Soak),
    /// Load gigabytes through a narrow link (80MB/s unless --bandwidth says otherwise), beside month-end
    Bulk(pressure::Bulk),
    /// Offer three times what the processors or the bucket can carry, and then stop
    Overload(pressure::Overload),
    /// Cut the bucket's bandwidth or request rate for a minute, under month-end load
    Squeeze(pressure::Squeeze),
}

pub async fn run(Args { case, site, json }: Args) -> Result<()> {
    let (site, mut findings) = (Site::new(site)?, Findings::new(json));
    findings.note_load("before");
    let outcome = match case {
        Case::Idle(case) => case.run(&site, &mut findings).await,
        Case::Fleet(case) => case.run(&site, &mut findings).await,
        Case::Across(case) => case.run(&site, &mut findings).await,
        Case::Keys(case) => case.run(&site, &mut findings).await,
        Case::Uploads(case) => case.run(&site, &mut findings).await,
        Case::Billing(case) => case.run(&site, &mut findings).await,
        Case::Waking(case) => case.run(&site, &mut findings).await,
        Case::Purge(case) => case.run(&site, &mut findings).await,
        Case::Restart(case) => case.run(&site, &mut findings).await,
        Case::Standby(case) => case.run(&site, &mut findings).await,
        Case::Cold(case) => case.run(&site, &mut findings).await,
        Case::Takeover(case) => case.run(&site, &mut findings).await,
        Case::Successor(case) => case.run(&site, &mut findings).await,
        Case::Large(case) => case.run(&site, &mut findings).await,
        Case::Serve(case) => case.run(&site, &mut findings).await,
        Case::Soak(case) => case.run(&site, &mut findings).await,
        Case::Bulk(case) => case.run(&site, &mut findings).await,
        Case::Overload(case) => case.run(&site, &mut findings).await,
        Case::Squeeze(case) => case.run(&site, &mut findings).await,
    };
    findings.note_load("after");
    findings.finish(outcome)
}
