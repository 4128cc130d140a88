//! A crashed cluster's bucket with an object mutated inside its checksum. `verify`'s checks read it,
//! and then a node recovers from it, serves, snapshots, compacts and collects.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use node::{Inspector, Tuning};
use protocol::Audit;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    fuzz, mutate, nudge,
    world::{self, DATABASES, SECOND, World},
};

type Objects = BTreeMap<String, Bytes>;

const KINDS: [&str; 7] =
    ["/log/", "/segment/", "/truncation/", "/decision/", "/lease/", "/image/", "/pages/"];
const ENVELOPE_HEADER: usize = 12;
const FRAME_BYTES: usize = 32 << 10;

/// What is left after a handover, a death, and then the death of the rest.
async fn wreck(world: &Arc<World>) -> Result<Objects, String> {
    let tuning = Tuning { snapshot_after: 3 * SECOND, clean_up_after: 60 * SECOND, ..Tuning::eager() };
    let (store, mut nodes) = (world.store(), Vec::new());
    nodes.push(world.start(&store, "a", tuning.clone()).await);
    for database in 0..DATABASES {
        nodes[0].create(&format!("m{database}")).await?;
    }
    for (address, seconds) in [("b", 6), ("c", 2)] {
        nodes.push(world.start(&store, address, tuning.clone()).await);
        nodes.drain(..nodes.len() - 2);
        let client = async |number: usize| while nodes[number % 2].transact().await.is_some() {};
        let _ = timeout(seconds * SECOND, join_all((0..8).map(client))).await;
    }
    Ok(store.objects().clone())
}

fn reseal(envelope: &mut [u8]) {
    let checksum = bucket::envelope::checksum(envelope[3], &envelope[ENVELOPE_HEADER..]);
    envelope[4..ENVELOPE_HEADER].copy_from_slice(&checksum);
}

/// A segment's index and frames, each an envelope after the length of the next.
fn envelopes(body: &[u8]) -> Vec<Range<usize>> {
    let starts: Vec<_> = (0..body.len()).filter(|&at| body[at..].starts_with(&body[..4])).collect();
    let ends = starts[1..].iter().map(|start| start - 4).chain([body.len()]);
    starts.iter().zip(ends).map(|(&start, end)| start..end).collect()
}

fn forge_envelope(key: &str, envelope: &mut Vec<u8>, random: &mut SmallRng) {
    let mut plain = bucket::envelope::inflate(key, envelope).unwrap();
    (0..random.random_range(1..3)).for_each(|_| mutate(&mut plain, random));
    envelope.splice(ENVELOPE_HEADER.., lz4_flex::block::compress_prepend_size(&plain));
    reseal(envelope);
}

fn forge(key: &str, body: &[u8], random: &mut SmallRng) -> Bytes {
    let mut body = body.to_vec();
    if key.contains("/segment/") {
        // In place and compressed, or no offset would lead to it.
        let span = envelopes(&body).choose(random).unwrap().clone();
        nudge(&mut body[span.start + ENVELOPE_HEADER..span.end], random);
        reseal(&mut body[span]);
    } else if key.contains("/image/") {
        let mut tail = body.split_off(u32::from_le_bytes(*body.first_chunk().unwrap()) as usize);
        let mut head = body.split_off(4);
        forge_envelope(
            key,
            if tail.is_empty() || random.random_bool(0.8) { &mut head } else { &mut tail },
            random,
        );
        body = [&(4 + head.len() as u32).to_le_bytes(), &head[..], &tail].concat();
    } else if body.starts_with(b"BKB") {
        forge_envelope(key, &mut body, random);
    } else {
        let key = key.trim_end_matches(".first");
        let nonce = u64::from_str_radix(&key[key.len() - 16..], 16).unwrap();
        let number = random.random_range(0..body.len().div_ceil(FRAME_BYTES));
        let (checksum, content) = body.chunks_mut(FRAME_BYTES).nth(number).unwrap().split_at_mut(8);
        nudge(content, random);
        checksum
            .copy_from_slice(&xxh3_64_with_seed(content, nonce.wrapping_add(number as u64)).to_le_bytes());
    }
    body.into()
}

async fn round(world: &Arc<World>, mut objects: Objects) -> Result<(), String> {
    let key = {
        let random = &mut *world.random.lock();
        let kind = KINDS.choose(random).unwrap();
        let key = objects.keys().filter(|key| key.contains(kind)).collect::<Vec<_>>().choose(random).copied();
        let key = key.unwrap_or_else(|| panic!("the bucket has no {kind}")).clone();
        objects.insert(key.clone(), forge(&key, &objects[&key], random));
        key
    };
    let mut audit = Audit::default();
    for (key, body) in &objects {
        let _ = (pages::check_object(key, body), audit.show(key, body));
    }
    audit.gaps(&Default::default());

    let store = world.store();
    *store.objects() = objects;
    let inspector = Inspector::new(&world.host(), Arc::new(store.clone()));
    for shard in audit.shards() {
        let inspect = async {
            let Ok((image, version)) = inspector.recover(shard).await else { return };
            let _ = (
                audit.check_recovery(shard, version),
                image.audit().await,
                image.export(&mut Vec::new()).await,
            );
        };
        timeout(60 * SECOND, inspect).await.map_err(|_| format!("{key}: a hang in inspecting {shard}"))?;
    }

    let node = world.start(&store, "successor", Tuning::eager()).await;
    let use_all =
        async |database| node.insist(&[format!("UPDATE m{database}.t SET cents = 0 WHERE id % 9 = 0")]).await;
    for _ in 0..2 {
        if let Some(hang) = join_all((0..DATABASES).map(use_all)).await.into_iter().find_map(Result::err) {
            return Err(format!("{key}: {hang}"));
        }
        sleep(4 * SECOND).await;
    }
    Ok(())
}

#[test]
fn mutated_objects() {
    let wrecks = [1, 2, 3].map(|seed| world::run(seed, wreck).unwrap());
    fuzz(150, |seed| {
        match world::run(seed, async |world| round(world, wrecks[seed as usize % 3].clone()).await) {
            // A node that reads both stops, rather than guess.
            Err(failure) if !failure.contains("has two decisions") => Err(failure),
            _ => Ok(1),
        }
    });
}
