//! A cluster under load whose messages are mutated in flight, so that they name real locks, pins and
//! transactions. Afterwards it must serve again.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bucket::Bucket;
use futures::future::join_all;
use node::{Tuning, Visitor};
use protocol::ShardId;
use rand::{Rng, seq::IndexedRandom};
use tokio::time::{sleep, timeout};

use crate::{
    fuzz, mutate, nudge,
    world::{self, DATABASES, SECOND, Tamper, World, framed},
};

fn tamper(mutations: Arc<AtomicU64>) -> Tamper {
    let mut earlier: Vec<Vec<u8>> = Vec::new();
    Box::new(move |mut body, random| {
        earlier.push(body.clone());
        let roll = random.random_range(0..400);
        mutations.fetch_add(u64::from(roll < 40), Relaxed);
        match roll {
            0 => {
                let mut bytes = framed(&body);
                nudge(&mut bytes[..4], random);
                return bytes;
            }
            1 => return [framed(earlier.choose(random).unwrap()), framed(&body)].concat(),
            2..6 => return framed(&body).repeat(2),
            6..40 => mutate(&mut body, random),
            _ => {}
        }
        framed(&body)
    })
}

async fn round(world: &Arc<World>, mutations: &Arc<AtomicU64>) -> Result<(), String> {
    let (store, host) = (world.store(), world.host());
    let mut nodes =
        join_all(["a", "b", "c"].map(|address| world.start(&store, address, Tuning::eager()))).await;
    for database in 0..DATABASES {
        nodes[0].create(&format!("m{database}")).await?;
    }
    let visitor =
        Visitor::new(&host, &Bucket::new(host.clone(), Arc::new(store.clone())), world.listen("visitor"));

    *world.tamper.lock() = Some(tamper(mutations.clone()));
    for _ in 0..2 {
        let client = async |number: usize| {
            loop {
                nodes[number % nodes.len()].transact().await;
                sleep(SECOND / 20).await;
            }
        };
        let shard = ShardId("m0".into());
        let visit = visitor.borrow_snapshot(&shard);
        let _ = timeout(5 * SECOND, futures::future::join(join_all((0..12).map(client)), visit)).await;
        // For the messages that follow a death.
        nodes.truncate(2);
    }
    *world.tamper.lock() = None;

    // The old databases may hold what forged statements and decisions put there.
    let mended_at = host.now();
    for (number, node) in nodes.iter().enumerate() {
        // A silence takes two seconds to notice, so a node may take itself for cut off just after the faults have ended.
        while let Err(failure) = node.create(&format!("after{number}")).await {
            if !failure.contains("57P03") || host.now() - mended_at > 3 * SECOND {
                return Err(failure);
            }
            sleep(SECOND / 2).await;
        }
        for database in 0..DATABASES {
            let _ = node.insist(&[format!("UPDATE m{database}.t SET cents = 0 WHERE id = 1")]).await?;
        }
    }
    Ok(())
}

#[test]
fn mutated_messages() {
    fuzz(10, |seed| {
        let mutations = Arc::default();
        match world::run(seed, async |world| round(world, &mutations).await) {
            // A node that is told both stops, rather than guess.
            Err(failure) if !failure.contains("has two decisions") => Err(failure),
            _ => Ok(mutations.load(Relaxed)),
        }
    });
}

/// The link stays up and pings are answered, so only the frames' numbers show what is missing.
#[test]
fn lost_messages_hang_no_request() {
    for seed in 0..10 {
        let story = async |world: &Arc<World>| {
            let store = world.store();
            let nodes =
                join_all(["a", "b", "c"].map(|address| world.start(&store, address, Tuning::default())))
                    .await;
            for database in 0..DATABASES {
                nodes[0].create(&format!("m{database}")).await?;
            }
            *world.tamper.lock() =
                Some(Box::new(
                    |body, random| if random.random_ratio(1, 20) { Vec::new() } else { framed(&body) },
                ));
            let mend = async {
                sleep(SECOND / 5).await;
                *world.tamper.lock() = None;
            };
            let (answers, ()) =
                futures::join!(join_all((0..60).map(|number| nodes[number % 3].transact())), mend);
            answers.into_iter().collect::<Option<()>>().ok_or("a request got no answer".to_owned())
        };
        assert_eq!(world::run(seed, story), Ok(()), "seed {seed}");
    }
}
