//! How many of a recovery's reads a node has in flight.
//!
//! A recovery would take all that the bucket can give. If that is little, a fixed number of reads
//! from each node makes a queue in which logs and heartbeats are late, and requests time out and are
//! repeated. So each prompt answer makes room for two reads, and each slow one for none. Whatever the
//! bucket's capacity and the cluster's size, that holds the queue at about [`SLOW`].

use std::{pin::pin, time::Duration};

use host::Host;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const LEAST: usize = 4;
/// It goes back to this as it empties, since nothing says that the next recovery will find as much room.
const FIRST: usize = 32;
const MOST: usize = 1024;
const SLOW: Duration = Duration::from_secs(1);
/// A read that hangs gives its turn up, or one sick prefix would stop the reads of all the others.
const LONGEST_TURN: Duration = Duration::from_secs(3);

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
        let (mut read, began) = (pin!(read), host.now());
        let answer = host.timeout(LONGEST_TURN, &mut read).await;
        let wanted = match (host.now() - began < SLOW, self.turns.available_permits()) {
            (true, 0) => MOST,
            (true, _) => FIRST,
            (false, _) => LEAST,
        };
        {
            let mut size = self.size.lock();
            if *size > wanted {
                *size -= 1;
                turn.forget();
            } else {
                self.turns.add_permits(usize::from(*size < wanted));
                *size = wanted.min(*size + 1);
                drop(turn);
            }
        }
        match answer {
            Some(answer) => answer,
            None => read.await,
        }
    }
}
