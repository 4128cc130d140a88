//! Damaged buckets give errors that name the object. Damaged disks cost time. Garbage is only garbage.

mod common;

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use common::{Owner, PREFIX, ROUND_TRIP, World, exported};
use pages::{CacheConfig, Image, PageError, Tuning};

const EVERYTHING: &str = "SELECT sum(length(v)), (SELECT sum(k) FROM t INDEXED BY by_k WHERE k >= 0) FROM t";

/// The owner of a shard with a manifest, sections and page objects, which caches nothing.
async fn published(seed: u64) -> (World, Owner) {
    let world = World::new(seed, Tuning::tiny());
    let owner = world.load(0, 300).await;
    (world, owner)
}

async fn read_afresh(world: &World) -> Result<String, PageError> {
    world.open(&world.node(1 << 20), u64::MAX).await?.ask(EVERYTHING).await
}

async fn rewrite(owner: &mut Owner, letter: char) {
    owner.write(&format!("UPDATE t SET v = replace(v, substr(v, -1), '{letter}')")).await;
}

#[tokio::test(start_paused = true)]
async fn any_damage_to_any_object_is_an_error_that_names_it() {
    let (world, _owner) = published(1).await;
    let objects = world.objects.objects().clone();
    assert!(objects.len() > 6);
    for (key, body) in &objects {
        let flipped = |index: usize| {
            let mut body = body.to_vec();
            body[index] ^= 1;
            Bytes::from(body)
        };
        let flips = (0..body.len()).step_by(body.len() / 9 + 1).chain([body.len() - 1]).map(flipped);
        let cuts = [0, 5, body.len() / 2, body.len() - 1].map(|length| body.slice(..length));
        let others = objects.values().filter(|other| *other != body).cloned();
        for damaged in flips.chain(cuts).chain(others) {
            world.objects.objects().insert(key.clone(), damaged);
            assert!(
                matches!(read_afresh(&world).await, Err(PageError::Corrupt(corrupt)) if corrupt.key == *key),
                "{key}"
            );
        }
        if !key.contains("/image/") {
            world.objects.objects().remove(key);
            assert!(matches!(read_afresh(&world).await, Err(PageError::Missing(missing)) if missing == *key));
        }
        world.objects.objects().insert(key.clone(), body.clone());
    }
}

#[tokio::test(start_paused = true)]
async fn thousands_of_deltas_are_replayed_without_a_read_and_checked_at_the_first() {
    let (world, mut owner) = published(1).await;
    let mut deltas = vec![owner.write("UPDATE t SET v = upper(v) WHERE id = 101").await];
    for round in 0..3000 {
        let update = format!("UPDATE t SET v = {round} || substr(v, 5) WHERE id = 102 + {round} % 3");
        deltas.push(owner.write(&update).await);
    }
    for skipped in [0, 1] {
        let mut successor = world.open(&world.node(0), 2).await.unwrap();
        let replay = async { deltas[skipped..].iter().for_each(|delta| successor.tip.apply(delta).unwrap()) };
        assert_eq!(world.cost(replay).await.1.get, 0);
        match skipped {
            0 => assert_eq!(exported(&successor).await, exported(&owner).await),
            _ => assert!(matches!(successor.ask(EVERYTHING).await, Err(PageError::Corrupt(_)))),
        }
    }
}

/// The GETs that a new node with this disk makes to read the shard twice, with `between` in between.
async fn gets_with_disk(world: &World, folder: &Path, bytes: u64, between: impl FnOnce()) -> (u64, u64) {
    let expected = read_afresh(world).await.unwrap();
    let node = world.node_with(CacheConfig { memory_bytes: 0, disk: Some((folder.to_owned(), Some(bytes))) });
    let owner = world.open(&node, 2).await.unwrap();
    world.host.sleep(2 * ROUND_TRIP).await;
    let first = world.cost(owner.ask(EVERYTHING)).await;
    world.host.sleep(2 * ROUND_TRIP).await;
    between();
    let second = world.cost(owner.ask(EVERYTHING)).await;
    assert_eq!([first.0.unwrap(), second.0.unwrap()], [expected.as_str(); 2]);
    assert!(fs::metadata(folder.join("frames")).map_or(0, |file| file.len()) <= bytes);
    (first.1.get, second.1.get)
}

#[tokio::test(start_paused = true)]
async fn the_disk_saves_gets_and_whatever_happens_to_it_costs_only_gets() {
    let ((world, _), folder) = (published(1).await, tempfile::tempdir().unwrap());
    let (folder, ample) = (folder.path(), 8 << 20);
    let file = folder.join("frames");
    let scribble = || {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().skip(40).step_by(8).for_each(|byte| *byte ^= 0x10);
        fs::write(&file, bytes).unwrap();
    };
    assert!(matches!(gets_with_disk(&world, folder, ample, || ()).await, (1.., 0)));
    assert!(matches!(gets_with_disk(&world, folder, ample, scribble).await, (0, 1..)), "it outlives a node");
    let truncate = || fs::write(&file, "").unwrap();
    assert!(matches!(gets_with_disk(&world, folder, ample, truncate).await, (_, 1..)));

    let (other_cluster, mut owner) = published(2).await;
    owner.write("DELETE FROM t WHERE id % 7 = 0").await;
    owner.publish().await;
    assert!(matches!(gets_with_disk(&other_cluster, folder, ample, || ()).await, (1.., 0)));
    assert!(matches!(gets_with_disk(&world, folder, 100_000, || ()).await, (1.., 1..)), "it is too small");
    assert!(matches!(gets_with_disk(&world, &file, ample, || ()).await, (1.., 1..)), "it is not a folder");
    gets_with_disk(&world, folder, ample, || fs::remove_dir_all(folder).unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_image_keeps_its_own_objects_from_collection_and_no_others() {
    let (world, mut owner) = published(1).await;
    let (pinned, expected) = (owner.tip.clone(), exported(&owner).await);
    for letter in ['a', 'b', 'c'] {
        rewrite(&mut owner, letter).await;
        owner.publish().await;
        assert!(owner.collect().await);
    }
    assert_eq!(exported(&pinned).await, expected);
    assert_eq!(world.keys(), needed_by(&[&pinned, &owner]).await);
    drop(pinned);
    assert!(!owner.collect().await);
    assert_eq!(world.keys(), needed_by(&[&owner]).await);
}

async fn needed_by(images: &[&Image]) -> Vec<String> {
    let mut keys = std::collections::BTreeSet::new();
    for image in images {
        keys.extend(image.audit().await.unwrap());
    }
    keys.into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn what_a_sleeper_uploads_after_our_first_expiry_goes_in_a_later_one() {
    // Its cache lets it publish even once the snapshot that it stands on is gone.
    let world = World::new(1, Tuning::tiny());
    let mut sleeper = world.load(1 << 20, 300).await;
    let mut owner = world.open(&world.node(1 << 20), 2).await.unwrap();
    rewrite(&mut sleeper, 'z').await;
    owner.publish().await;
    owner.collect().await;
    assert!(world.cost(sleeper.publish()).await.1.put > 1);
    owner.collect().await;
    assert_eq!(world.keys(), needed_by(&[&owner]).await);
}

// Each of the next four tests must fail under a deliberate mistake: see crates/sim/mistakes.

#[tokio::test(start_paused = true)]
async fn a_later_epoch_outranks_any_count() {
    let (world, mut deposed) = published(1).await;
    let mut owner = world.open(&world.node(0), 2).await.unwrap();
    rewrite(&mut owner, 'a').await;
    owner.publish().await;
    deposed.publish().await;
    assert!(world.open(&world.node(0), 3).await.unwrap().archive.newest() == owner.archive.newest());
}

#[tokio::test(start_paused = true)]
async fn nothing_is_collected_against_an_inherited_snapshot() {
    // The first two owners stand on one snapshot. The third stands on the first's next, which the second's outranks.
    let (world, mut first) = published(1).await;
    let mut second = world.open(&world.node(1 << 20), 2).await.unwrap();
    second.ask(EVERYTHING).await.unwrap();
    rewrite(&mut first, 'a').await;
    first.publish().await;
    let mut third = world.open(&world.node(0), 3).await.unwrap();
    third.collect().await;
    second.publish().await;
    assert!(read_afresh(&world).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn what_a_deposed_owner_publishes_above_an_inherited_snapshot_is_spared() {
    let (world, mut deposed) = published(1).await;
    let mut owner = world.open(&world.node(0), 2).await.unwrap();
    rewrite(&mut deposed, 'a').await;
    deposed.publish().await;
    owner.collect().await;
    assert!(read_afresh(&world).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn the_objects_of_an_abandoned_manifest_are_spared_since_it_may_have_landed() {
    let (world, mut owner) = published(1).await;
    rewrite(&mut owner, 'a').await;
    let landed = async {
        while world.manifests(PREFIX).len() < 2 {
            world.host.sleep(Duration::from_micros(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = landed => {}
        _ = owner.snapshot() => panic!("it was answered as it landed"),
    }
    owner.collect().await;
    assert!(read_afresh(&world).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_snapshot_is_collected_after_the_next() {
    for patience in (0..60).map(|step| step * ROUND_TRIP / 3) {
        let world = World::new(1, Tuning::tiny());
        let mut owner = world.load(1 << 20, 300).await;
        owner.collect().await;
        rewrite(&mut owner, 'a').await;
        drop(world.host.timeout(patience, owner.snapshot()).await);
        owner.publish().await;
        owner.collect().await;
        assert_eq!(world.keys(), needed_by(&[&owner]).await, "abandoned after {patience:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_on_the_disk_is_not_taken_for_another_of_the_same_key_and_size() {
    let (folder, mut sizes) = (tempfile::tempdir().unwrap(), Vec::new());
    for value in ["1", "2"] {
        let world = World::new(1, Tuning::default());
        let mut owner = world.open(&world.node(0), 1).await.unwrap();
        owner.write(&format!("CREATE TABLE t (v); INSERT INTO t VALUES ('{value}')")).await;
        owner.publish().await;
        sizes.extend(world.manifests(PREFIX).iter().map(|listed| listed.size));

        let node = world.node_with(CacheConfig { memory_bytes: 0, disk: Some((folder.path().into(), None)) });
        world.host.sleep(ROUND_TRIP).await;
        assert_eq!(world.open(&node, 2).await.unwrap().ask("SELECT v FROM t").await.unwrap(), value);
        world.host.sleep(ROUND_TRIP).await;
    }
    assert_eq!(sizes[0], sizes[1]);
}

#[tokio::test(start_paused = true)]
async fn pages_that_a_new_database_keeps_spare_lose_the_places_that_a_dropped_one_gave_them() {
    for (seed, spare) in (0..).zip([3, 8, 15, 40]) {
        let world = World::new(seed, Tuning::tiny());
        let mut owner = world.open(&world.node(1 << 20), 1).await.unwrap();
        let begin = "CREATE TABLE same (a); INSERT INTO same VALUES (1)";
        owner.write(begin).await;
        owner.write(&common::table(300)).await;
        owner.publish().await;

        // As a successor replays it: one delta, without the page that the two have in common.
        let dropped = owner.tip.clone();
        owner.tip = dropped.truncated();
        owner.write(begin).await;
        let delta = owner.tip.with_spare_roots(spare).delta_from(&dropped);
        owner.tip = dropped;
        owner.tip.apply(&delta).unwrap();
        let expected = exported(&owner).await;
        owner.publish().await;

        let reopened = world.open(&world.node(1 << 20), 2).await.unwrap();
        reopened.audit().await.unwrap();
        assert!(exported(&reopened).await == expected);
    }
}
