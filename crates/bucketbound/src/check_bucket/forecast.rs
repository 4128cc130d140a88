//! What payments would have waited, had the timed creates been a cluster's logs.
//!
//! Each write to a log carries the batches that are still in flight, so an entry counts when the first write that was
//! sent after it lands. A payment needs that of two logs, and then two copies of its decision.

use std::time::Duration;

use bucket::DOLLARS_PER_PUT_OR_LIST;
use serde::Serialize;

use super::timing::{Trace, WINDOW, quantile};

/// In a window, beside two for each node's log.
const DECISION_WRITES: u16 = 3;
/// No later write is taken to carry an entry.
const CARRIERS: usize = 50;

#[derive(Serialize)]
pub struct Forecast {
    pub payment_p99_ms: u128,
    pub nodes: u16,
    pub dollars_an_hour: f64,
}

impl Forecast {
    /// `None` if hardly any create succeeded.
    pub fn of(creates: &Trace, nodes: u16) -> Option<Self> {
        let payment = |number: usize| {
            let due = WINDOW * number as u32 + WINDOW / 2;
            // The other log is the same trace, from its middle.
            let votes =
                [Duration::ZERO, WINDOW * creates.len() as u32 / 2].map(|by| wait(creates, due + by, 1));
            let voted = votes[0]?.max(votes[1]?);
            Some(voted + wait(creates, due + voted, 2)?)
        };
        let p99 = quantile(&mut Vec::from_iter((0..creates.len()).filter_map(payment)), 0.99)?;
        let writes = (2.0 * f64::from(nodes) + f64::from(DECISION_WRITES)) * 3600.0 / WINDOW.as_secs_f64();
        Some(Self {
            payment_p99_ms: p99.as_millis(),
            nodes,
            dollars_an_hour: writes * DOLLARS_PER_PUT_OR_LIST,
        })
    }
}

/// From `moment` until so many of the writes that were sent since have landed. The trace is taken to repeat.
fn wait(creates: &Trace, moment: Duration, copies: usize) -> Option<Duration> {
    let first = moment.div_duration_f64(WINDOW).ceil() as usize;
    let landed = |number: usize| Some(WINDOW * number as u32 + creates[number % creates.len()]?);
    let mut landings = Vec::from_iter((first..first + CARRIERS).filter_map(landed));
    landings.sort_unstable();
    landings.get(copies - 1).map(|landing| landing.saturating_sub(moment))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use stores::{Latency, Method};

    use super::*;

    /// The figures are those of `sim forecast --rate 5000`, which runs real nodes.
    #[test]
    fn it_is_within_a_fifth_of_what_a_simulated_cluster_waits() {
        for (curve, simulated) in
            [("20-80ms", 136), ("s3-fast", 107), ("s3", 193), ("s3-slow", 256), ("long-tail", 132)]
        {
            let (latency, mut dice) = (curve.parse::<Latency>().unwrap(), StdRng::seed_from_u64(0));
            let creates =
                Trace::from_iter((0..6000).map(|_| Some(latency.quantile(Method::Put, dice.random()))));
            let forecast = Forecast::of(&creates, 3).unwrap().payment_p99_ms;
            println!("{curve}: {forecast} ms");
            assert!(forecast.abs_diff(simulated) < simulated / 5, "{curve}: {forecast} ms");
        }
        assert!(Forecast::of(&vec![None; 100], 3).is_none());
    }
}
