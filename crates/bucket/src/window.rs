//! How many of a great number of reads are in flight.
//!
//! After many deaths, every node has a log to read. If the bucket has little to give, a fixed number
//! of reads from each makes a queue in which heartbeats are late, and requests time out and are
//! repeated. So each prompt answer makes room for two reads, and each slow one for none. Whatever the
//! bucket's capacity and the cluster's size, that holds the queue at about [`SLOW`].

use std::time::Duration;

use host::Host;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const LEAST: usize = 8;
const FIRST: usize = 32;
/// Long enough that logs lag, and so write less often, too.
const SLOW: Duration = Duration::from_secs(1);

pub struct Window {
    turns: Semaphore,
    size: Mutex<usize>,
}

impl Default for Window {
    fn default() -> Self {
        Self { turns: Semaphore::new(FIRST), size: Mutex::new(FIRST) }
    }
}

impl Window {
    pub async fn admit<T>(&self, host: &Host, read: impl Future<Output = T>) -> T {
        let turn = self.turns.acquire().await.expect("never closed");
        let began = host.now();
        let answer = read.await;
        let (is_slow, mut size) = (host.now() - began > SLOW, self.size.lock());
        if is_slow && *size > LEAST {
            *size -= 1;
            turn.forget();
        } else if !is_slow && self.turns.available_permits() == 0 {
            *size += 1;
            self.turns.add_permits(1);
        }
        answer
    }
}
