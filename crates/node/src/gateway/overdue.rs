//! Every wait on a request's path has a bound, and this is the net under them.

use protocol::ShardId;

use crate::{
    health::ANSWER_DEADLINE,
    rpc::refusal::{Cause, Refusal},
    shared::Shared,
};

/// For work that has been told to stop. It has at most three waits left, unless it is a commit whose upload is crossing a narrow link.
pub async fn give_up(shared: &Shared, shard: &ShardId, may_commit: bool) -> Refusal {
    shared.host.sleep(ANSWER_DEADLINE * if may_commit { 60 } else { 3 }).await;
    tracing::warn!(database = %shard, "gave up a request that is overdue");
    shared.metrics.overdue_requests.inc();
    if may_commit { Refusal::unknown(Cause::Overdue) } else { Refusal::from(Cause::Overdue).at(shard) }
}
