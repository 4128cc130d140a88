//! Partial failures of one node: it runs, answers its peers and reaches the bucket, but not well.
//!
//! These are the faults that a heartbeat does not show by itself, so they are the test of whether a
//! node is judged by its work.

use std::time::Duration;

use crate::{Cluster, Effect, Harm, Requests, millis, secs};

#[derive(Clone, Copy, Debug)]
pub enum Partial {
    /// Every bucket request is slower by the same amount, from one moment to the next.
    LatencyStep,
    /// The same, but so gradually that each request looks like the last.
    LatencyRamp,
    /// Reads or writes of one kind of object are slow or fail.
    OneKind,
    /// The same for a sixth of all keys.
    OneSixth,
    /// A transfer stalls, which teaches a wrong pace, and later ones are lost.
    LostTransfers,
    /// Messages to and from its peers are slow.
    SlowLinks,
}

pub const PARTIAL_FAULTS: [Partial; 7] = {
    use Partial::*;
    [LatencyStep, LatencyRamp, OneKind, OneKind, OneSixth, LostTransfers, SlowLinks]
};

const KINDS: [&str; 9] = [
    "/log/",
    "/fence/",
    "/truncation/",
    "/segment/",
    "/decision/",
    "/lease/",
    "/image/",
    "/pages/",
    "nodes/",
];

impl Partial {
    pub async fn inflict(self, cluster: &Cluster, node: usize, lasts: Duration) {
        let (dice, impairments) = (&cluster.dice, &cluster.bucket.impairments);
        let all = Requests { node: Some(node), ..Requests::default() };
        let delay = dice.any_scale(millis(100), secs(12));
        let effect = dice.pick(&[Effect::Delay(delay), Effect::Fail, Effect::Lose]);
        let reads = dice.pick(&[None, Some(true), Some(false)]);
        let _harm =
            cluster.harm(if let Self::SlowLinks = self { Harm::Links(node) } else { Harm::Node(node) });
        let _impaired = match self {
            Self::LatencyStep => vec![impairments.add(all, Effect::Delay(delay))],
            Self::LatencyRamp => {
                vec![impairments.add(all, Effect::Ramp { to: delay, over: dice.up_to(lasts) })]
            }
            Self::OneKind => {
                vec![impairments.add(Requests { reads, about: dice.pick(&KINDS), ..all }, effect)]
            }
            Self::OneSixth => {
                vec![impairments.add(Requests { reads, sixth: Some(dice.bits() % 6), ..all }, effect)]
            }
            Self::LostTransfers => {
                let large = Requests { least_bytes: dice.pick(&[1 << 10, 8 << 10, 64 << 10]), ..all };
                let stall =
                    impairments.add(Requests { first: Some(1), ..large.clone() }, Effect::Delay(secs(3)));
                cluster.sleep(lasts / 4).await;
                let _loss =
                    impairments.add(Requests { first: Some(dice.within(1..4)), ..large }, Effect::Lose);
                cluster.sleep(lasts - lasts / 4).await;
                return drop(stall);
            }
            Self::SlowLinks => {
                cluster.wires.set_lag(node, dice.any_scale(millis(20), secs(2)));
                cluster.sleep(lasts).await;
                return cluster.wires.set_lag(node, Duration::ZERO);
            }
        };
        cluster.sleep(lasts).await;
    }
}
