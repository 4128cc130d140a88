//! Partial failures of the bucket: some requests are slow or fail, while the rest go through.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Fault;
use host::{Host, Instant};
use parking_lot::Mutex;

use crate::{Verb, trap::Event};

/// What ails manifests also ails the packs that hold them.
fn is_about(key: &str, about: &str) -> bool {
    key.contains(about) || (about == "/image/" && key.contains("/pack/"))
}

/// Which requests are impaired. The default is all of them.
#[derive(Clone, Debug, Default)]
pub struct Requests {
    pub node: Option<usize>,
    /// Reads, or else writes and deletes.
    pub reads: Option<bool>,
    pub verb: Option<Verb>,
    /// Part of a key, such as `/pages/`.
    pub about: &'static str,
    /// One sixth of the keys, by their first segment, which is how S3 partitions a bucket.
    pub sixth: Option<u64>,
    /// In the body of a write, or in the answer to a read.
    pub least_bytes: usize,
    /// Only the first so many that match.
    pub first: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    Delay(Duration),
    /// The delay grows evenly from nothing, and then stays.
    Ramp {
        to: Duration,
        over: Duration,
    },
    /// It moves this many bytes a second.
    Crawl(u32),
    /// The node has this many connections, and a request that finds them all in use fails.
    Ration(usize),
    /// 500, with no effect.
    Fail,
    /// No effect, and no answer.
    Lose,
}

struct Impairment {
    requests: Requests,
    effect: Effect,
    since: Instant,
    hits: AtomicUsize,
    in_flight: Arc<()>,
}

/// The impairment ends when this is dropped.
pub struct Impaired(Arc<Impairment>);

impl Impaired {
    /// How many requests it has met.
    pub fn hits(&self) -> usize {
        self.0.hits.load(Relaxed)
    }
}

pub struct Impairments {
    world: Host,
    current: Mutex<Vec<Weak<Impairment>>>,
}

impl Impairments {
    pub fn new(world: Host) -> Self {
        Self { world, current: Mutex::default() }
    }

    pub fn add(&self, requests: Requests, effect: Effect) -> Impaired {
        tracing::info!(?requests, ?effect, "impaired");
        let impairment = Arc::new(Impairment {
            requests,
            effect,
            since: self.world.now(),
            hits: 0.into(),
            in_flight: Arc::default(),
        });
        self.current.lock().push(Arc::downgrade(&impairment));
        Impaired(impairment)
    }

    /// Does to a request what every impairment that it meets would do.
    pub async fn apply(&self, event: Event<'_>, bytes: usize) -> Result<(), Fault> {
        let effects: Vec<_> = {
            let mut current = self.current.lock();
            current.retain(|impairment| impairment.strong_count() > 0);
            let met = current.iter().filter_map(Weak::upgrade).filter(|it| it.meets(event, bytes));
            met.map(|it| (it.effect, self.world.now() - it.since, Arc::downgrade(&it.in_flight))).collect()
        };
        for (effect, age, in_flight) in effects {
            match effect {
                Effect::Delay(delay) => self.world.sleep(delay).await,
                Effect::Ramp { to, over } => {
                    self.world.sleep(to.mul_f64(age.div_duration_f64(over).min(1.0))).await
                }
                Effect::Crawl(rate) => self.world.sleep(Duration::from_secs(bytes as u64) / rate).await,
                Effect::Ration(connections) if in_flight.strong_count() <= connections => {
                    let _connection = in_flight.upgrade();
                    self.world.sleep(Duration::from_millis(100)).await;
                }
                Effect::Fail | Effect::Ration(_) => {
                    return Err(Fault::Unknown("500 Internal Server Error".into()));
                }
                Effect::Lose => std::future::pending().await,
            }
        }
        Ok(())
    }
}

impl Impairment {
    fn meets(&self, event: Event, bytes: usize) -> bool {
        let Requests { node, reads, verb, about, sixth, least_bytes, first } = self.requests;
        let sixth_of =
            |key: &str| xxhash_rust::xxh3::xxh3_64(key.split('/').next().unwrap_or_default().as_bytes()) % 6;
        let is_met = node.is_none_or(|node| node == event.node)
            && reads.is_none_or(|reads| reads == (event.verb < Verb::Put))
            && verb.is_none_or(|verb| verb == event.verb)
            && bytes >= least_bytes
            && first.is_none_or(|first| self.hits.load(Relaxed) < first)
            && event
                .keys
                .iter()
                .any(|key| is_about(key, about) && sixth.is_none_or(|it| it == sixth_of(key)));
        self.hits.fetch_add(usize::from(is_met), Relaxed);
        is_met
    }
}
