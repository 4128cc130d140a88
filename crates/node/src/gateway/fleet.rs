//! Gathers a [fleet table](sql::across::Gather) from all [owners](crate::txn::fleet).
//!
//! The groups are listed only once no database can come to have existed at the moment.

use std::sync::Arc;

use bytes::Bytes;
use front::Cancel;
use futures::future::try_join_all;
use protocol::IncarnationId;

use super::{client::Client, groups::Unheard};
use crate::{
    rpc::{
        fleet::{Scan, Scanned},
        message::{Reply, Request},
        refusal::Refusal,
    },
    txn::fleet::Pile,
};

impl Client {
    /// A moment that `is_agreed` has been passed by every node's clock.
    pub async fn scan(&self, scan: Arc<Scan>, is_agreed: bool, cancel: &Cancel) -> Result<Bytes, Refusal> {
        self.check_moment(scan.moment, cancel).await?;
        let node = self.node.current();
        let listed = node.scanner.listed.lock().clone().filter(|(moment, _)| *moment >= scan.moment);
        if !is_agreed && listed.is_none() {
            self.fix_names(scan.moment, cancel).await?;
        }
        let pile = Pile::new(&node.shared, &scan);
        let ask = async |(owner, groups): (IncarnationId, Vec<_>)| {
            let kind = if scan.gather.keeps_answers { Request::ScanForAnswers } else { Request::Scan };
            let request = kind(scan.clone(), groups.clone());
            match node
                .peers
                .call_cancellably(owner, request, Some(&Cancel::default()))
                .await
                .map(|it| it.result)
            {
                Ok(Ok(Reply::Scanned(scanned))) => {
                    let Scanned { rows, missed } = *scanned.into_inner();
                    pile.add(&rows).await.map(|()| missed)
                }
                Ok(Err(refusal @ Refusal::Failed(_))) => Err(refusal),
                _ => Ok(groups.into_iter().map(|(group, _)| (group, None)).collect()),
            }
        };
        let hear_all = async {
            let (_, groups) = match listed {
                Some(listed) => listed,
                None => {
                    let groups = node.health.within_deadline(protocol::all_groups(&node.bucket)).await?;
                    node.scanner.listed.lock().insert((scan.moment, groups.into())).clone()
                }
            };
            let mut unheard = Unheard::new(groups.iter().copied());
            while let Some(by_owner) = unheard.next_round(&node).await? {
                let missed = try_join_all(Vec::from_iter(by_owner.into_iter().map(ask))).await?;
                unheard.extend(missed.concat());
            }
            pile.take().await
        };
        node.health.unless_canceled(cancel, hear_all).await
    }
}
