//! Finds the databases that an earlier run has made, and that the source has since renamed or dropped.
//!
//! Such a merchant would be counted twice, or would outlive its erasure. It may be in use, so only a person may drop it.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use sql::ALWAYS_THERE;

use super::{Import, inventory, marker, source};
use crate::client::matches;

const REASON: &str =
    "it was imported from this source, which no longer has it. Drop it, or leave its name out";

/// Reports each as refused. Those that the report has already are in this run's snapshots.
pub(super) async fn refuse(import: &Arc<Import>) -> Result<()> {
    let (args, holder) =
        (&import.args, source::connect(&import.source, import.source.named_database()).await?);
    let origin = source::Snapshot::take(&holder).await?.origin;
    let (patterns, present, from_here) = if args.schemas.is_empty() {
        let server = origin.split_inclusive('/').next().unwrap_or_default().to_owned();
        (&args.databases, source::databases(&import.source, &args.databases).await?, server)
    } else {
        (&args.schemas, inventory::schemas(&holder, args).await?, origin + "/")
    };
    let present = BTreeSet::from_iter(present);
    let list = format!("SELECT datname FROM pg_database WHERE {}", matches("datname", patterns));
    let mut names =
        Vec::from_iter(import.cluster.session(ALWAYS_THERE).query(&list).await?.iter().map(|it| it.exact(0)));
    names.retain(|name| !present.contains(name) && !import.report.lock().has(name));
    let signed = import.each(names, async |import, name| {
        marker::signature_of(&import.cluster, &name).await.map(|signature| (name, signature))
    });
    for found in signed.await {
        if let (name, Some(signature)) = found?
            && signature.starts_with(&from_here)
        {
            import.report.lock().refuse(name, REASON);
        }
    }
    Ok(())
}
