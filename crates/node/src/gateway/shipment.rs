//! A node of the primary gathers a window for a [shipper](crate::shipping), as it would for the fleet's [feed](super::feed).

use std::time::Duration;

use protocol::Timestamp;

use super::windows::{of_groups, share_of_bytes};
use crate::{
    incarnation::Incarnation,
    rpc::{
        changes::GroupsWindow,
        refusal::Refusal,
        shipping::{Shipment, Slice},
    },
};

/// The busiest database has a far larger share of the changes than one of many nodes has, and would cut every window short.
const MOST_SHARES: usize = 16;

/// The window after a moment, if no owner cuts it short, lasts for `span` or reaches the present.
pub async fn gather(
    node: &Incarnation,
    after: Timestamp,
    span: Duration,
    slice: Slice,
) -> Result<Shipment, Refusal> {
    node.shared.expect_primary()?;
    let (timekeeper, retention) = (&node.timekeeper, &node.shared.retention);
    // A group that is not on the roll, once every clock has passed a moment, has no write within that.
    let present = timekeeper.agree().await?;
    timekeeper.check_horizon(after).await?;
    let groups = timekeeper.consult(retention.kept_roll()).await?;
    let owners = node.members.roster().live.len().min(MOST_SHARES);
    let most_bytes = share_of_bytes(node, owners, Slice::AT_ONCE.min(slice.count.into()));
    let (through, patterns) = (present.min(after.plus(span)), Default::default());
    let asked = GroupsWindow { groups: Vec::new(), after, through, patterns, most_bytes };
    let (changes, through) =
        of_groups(node, groups.into_iter().filter(|group| slice.holds(*group)), asked).await?;
    let retention = retention.known().period;
    Ok(Shipment { changes, through, present, retention })
}
