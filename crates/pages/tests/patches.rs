//! Dirty pages that are kept as patches, by a successor that has not read them or by an owner that is short of memory.

mod common;

use bytes::Bytes;
use common::{Owner, World, exported};
use pages::{Image, Past, Tuning};

/// Each puts an entry in the middle of an index's leaf, and changes a row's length.
async fn write(owner: &mut Owner, steps: std::ops::Range<u32>) -> Vec<Bytes> {
    let mut log = Vec::new();
    for step in steps {
        let (id, k) = (1 + step % 700, step * 7919 % 1_000_003);
        let sql = format!("UPDATE t SET k = {k}, v = {step} || substr(v, -150) WHERE id = {id}");
        log.push(owner.write(&sql).await);
    }
    log
}

fn replayed(image: &Image, log: &[Bytes]) -> Image {
    let mut image = image.clone();
    log.iter().for_each(|delta| image.apply(delta).unwrap());
    image
}

async fn assert_same(image: &Image, expected: &Image) {
    let mut file = Vec::new();
    let outcome = image.export(&mut file).await;
    assert!(outcome.is_ok() && file == exported(expected).await, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn patches_that_a_later_snapshot_holds_are_not_applied_again() {
    let world = World::new(1, Tuning::default());
    let mut owner = world.load(64 << 20, 3000).await;
    // With no cache, no page is at hand to be patched at once.
    let mut successor = world.open(&world.node(0), 2).await.unwrap();
    successor.tip = replayed(&successor, &write(&mut owner, 0..300).await);
    let ahead = replayed(&successor, &write(&mut owner, 300..600).await);
    let ahead = successor.snapshot().await.rebase(&ahead);
    let (then, further) = (owner.tip.clone(), replayed(&ahead, &write(&mut owner, 600..900).await));
    assert_same(&ahead, &then).await;
    assert_same(&further, &owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_made_of_pages_with_any_number_of_patches() {
    for steps in [30, 30_000] {
        let world = World::new(1, Tuning::default());
        let mut owner = world.load(64 << 20, 3000).await;
        let mut successor = world.open(&world.node(0), 2).await.unwrap();
        successor.tip = replayed(&successor, &write(&mut owner, 0..20).await);
        let ahead = replayed(&successor, &write(&mut owner, 20..steps).await);
        let fork = successor.snapshot().await.rebase(&ahead).fork().await.unwrap();
        let mut copy = Image::empty();
        world.node(0).apply("00/shard/copy/", &mut copy, &fork.into_delta(None)).unwrap();
        assert_same(&copy, &owner).await;
    }
}

/// An owner of a large table, and its past, after so many writes since its snapshot.
async fn written(world: &World, steps: u32) -> (Owner, Past) {
    let mut owner = world.load(64 << 20, 60_000).await;
    let mut past = owner.archive.past();
    for step in 1..=steps {
        let sql = format!("UPDATE t SET k = {} WHERE id = {}", step * 7919, step * 211);
        past.push(step.into(), &owner.write(&sql).await);
    }
    (owner, past)
}

#[tokio::test(start_paused = true)]
async fn settled_pages_shrink_to_their_patches_and_later_writes_stay() {
    let world = World::new(1, Tuning { shrinks_any_page: true, ..Tuning::default() });
    let (mut owner, past) = written(&world, 100).await;
    let settled = owner.tip.clone();
    let shrunk = owner.archive.shrink(&settled, past.clone()).await.unwrap();
    let small = shrunk.restate(&settled);
    assert!(small.memory_bytes() < settled.memory_bytes() / 10, "{}", small.memory_bytes());
    assert_eq!(small.dirty_bytes(), settled.dirty_bytes());
    assert!(settled.bytes_kept_beside(&small) >= settled.memory_bytes() / 10 * 9);

    owner.write("UPDATE t SET k = -1 WHERE id = 211").await;
    let tip = shrunk.restate(&owner);
    assert_same(&tip, &owner).await;
    let published = owner.archive.publish(&small, &past, Bytes::new()).await.unwrap();
    assert_same(&published.rebase(&tip), &owner).await;
    assert_same(&world.open(&world.node(0), 2).await.unwrap(), &settled).await;
}

#[tokio::test(start_paused = true)]
async fn a_successor_holds_only_the_bytes_of_its_patches_though_it_has_read_their_pages() {
    let world = World::new(1, Tuning::default());
    let mut owner = world.load(64 << 20, 3000).await;
    let successor =
        replayed(&world.open(&world.node(0), 2).await.unwrap().tip, &write(&mut owner, 0..20).await);
    assert_same(&successor, &owner).await;
    assert!(successor.memory_bytes() < owner.memory_bytes() / 4, "{}", successor.memory_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_page_stays_whole_if_its_old_content_would_take_a_request() {
    let world = World::new(1, Tuning::default());
    let (mut owner, past) = written(&world, 100).await;
    let shrunk = owner.archive.shrink(&owner.tip, past).await;
    assert!(shrunk.is_none_or(|it| it.restate(&owner).memory_bytes() > owner.memory_bytes() / 10 * 9));
}
