//! How many takeovers a node has under way.
//!
//! Too few, and clients wait for round trips that could have overlapped. Too many, and the bucket is
//! slow for the logs and heartbeats too. So each node starts from a share that any bucket can bear.
//! While takeovers are queueing and the bucket stays prompt, each one that ends makes room for two.

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Takeovers in the whole cluster. At five round trips each, that is 5,000 shards a second.
const CLUSTER_SHARE: usize = 1600;
/// Each node starts with at least 16 and at most 200, however many there are.
const SHARED_BY: (usize, usize) = (8, 100);
/// With 200 nodes that is 64 each, and about 2,000 requests a second on each of 256 prefixes.
const MOST_EXTRA: usize = 3 * CLUSTER_SHARE;

/// A takeover takes a permit for each node in the cluster.
pub struct Throttle {
    permits: Semaphore,
    extra: Mutex<usize>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { permits: Semaphore::new(CLUSTER_SHARE), extra: Mutex::new(0) }
    }
}

impl Throttle {
    pub async fn run<T>(
        &self,
        nodes: usize,
        is_prompt: impl Fn() -> bool,
        takeover: impl Future<Output = T>,
    ) -> T {
        let cost = nodes.clamp(SHARED_BY.0, SHARED_BY.1);
        let turn = self.permits.acquire_many(cost as u32).await.expect("never closed");
        let done = takeover.await;
        let wants_more = self.permits.available_permits() == 0 && is_prompt();
        let mut extra = self.extra.lock();
        if wants_more && *extra + cost <= MOST_EXTRA {
            *extra += cost;
            self.permits.add_permits(cost);
        } else if !wants_more && *extra >= cost {
            *extra -= cost;
            turn.forget();
        }
        done
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use super::*;

    /// The most of a thousand takeovers that are under way together, in a cluster of 200.
    async fn widest(throttle: &Throttle, is_prompt: bool) -> usize {
        let (now, most) = (Cell::new(0), Cell::new(0));
        let takeover = async || {
            now.set(now.get() + 1);
            most.set(most.get().max(now.get()));
            tokio::time::sleep(Duration::from_secs(1)).await;
            now.set(now.get() - 1);
        };
        futures::future::join_all((0..1000).map(|_| throttle.run(200, || is_prompt, takeover()))).await;
        most.get()
    }

    #[tokio::test(start_paused = true)]
    async fn it_widens_only_while_the_bucket_is_prompt_and_narrows_again() {
        let throttle = Throttle::default();
        assert_eq!(widest(&throttle, true).await, 64);
        assert_eq!(widest(&throttle, false).await, 16);
    }
}
