//! What history costs to keep and to read, and what it must never be mistaken for.

mod common;

use bucket::Listed;
use bytes::Bytes;
use common::{Owner, PREFIX, World, ask, table};
use pages::{PageError, Past, Tuning};

const COUNTER: &str = "SELECT k FROM t WHERE id = 1";

/// An owner that records its changes. At moment n, the counter is n.
struct Diarist {
    owner: Owner,
    past: Past,
}

impl Diarist {
    async fn begin(world: &World, rows: u32) -> Self {
        let owner = world.open(&world.node(64 << 20), 1).await.unwrap();
        let mut diarist = Self { past: owner.archive.past(), owner };
        diarist.write(&table(rows)).await;
        diarist
    }

    async fn write(&mut self, sql: &str) {
        let stamp = self.past.stamp() + 1;
        self.past
            .push(stamp, &self.owner.write(&format!("{sql}; UPDATE t SET k = {stamp} WHERE id = 1")).await);
    }

    async fn publish(&mut self) {
        let published = self.owner.archive.publish(&self.owner.tip, &self.past, Bytes::new()).await.unwrap();
        self.owner.tip = published.rebase(&self.owner.tip);
        self.past.rebase(&published);
    }

    async fn counter_at(&self, past: &Past, moment: u64) -> Result<u64, PageError> {
        Ok(ask(&self.owner.connection, &past.image_at(moment).await?, COUNTER).await?.parse().unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn any_moment_in_a_day_of_snapshots_takes_a_few_round_trips_and_a_snapshot_still_one_put() {
    let world = World::new(1, Tuning::default());
    let mut diarist = Diarist::begin(&world, 10).await;
    for _ in 0..576 {
        diarist.write("").await;
        diarist.write("").await;
        assert_eq!(world.cost(diarist.publish()).await.1.put, 1);
    }
    let past = world.open(&world.node(1 << 20), 2).await.unwrap().archive.past();
    for moment in (1..=past.stamp()).step_by(7) {
        let (counter, cost) = world.cost(diarist.counter_at(&past, moment)).await;
        assert_eq!(counter.unwrap(), moment);
        assert!(cost.round_trips <= 4 && cost.get <= 5 && cost.list == 0, "{cost:?}");
    }

    let (_, cost) = world.cost(diarist.owner.expire(1001)).await;
    // The manifests, the uploads and the pins.
    assert!(cost.get <= 4 && cost.list <= 3, "{cost:?}");
    assert_eq!(world.manifests(PREFIX).len(), 576 - 499);
    assert_eq!(diarist.counter_at(&past, 1001).await.unwrap(), 1001);
    assert!(matches!(diarist.counter_at(&past, 1000).await, Err(PageError::Missing(_))));
}

#[tokio::test(start_paused = true)]
async fn a_takeover_reads_no_history_and_one_that_guesses_short_reads_again() {
    let world = World::new(1, Tuning::default());
    let mut diarist = Diarist::begin(&world, 20_000).await;
    diarist.publish().await;
    let (manifest, head) =
        (world.manifests(PREFIX).remove(0), u64::from(diarist.owner.archive.head().unwrap().bytes));
    assert!(manifest.size > 10 * head);
    for (size, gets, bytes) in [(head, 1, head), (100, 2, 100 + head)] {
        let (node, listed) = (world.node(1 << 20), Listed { size, ..manifest.clone() });
        let (opened, cost) = world.cost(node.open(PREFIX, Some(&listed), 2)).await;
        assert_eq!(opened.unwrap().1.header(), diarist.owner.header());
        assert_eq!((cost.get, node.stats().bucket_bytes_read), (gets, bytes));
    }
}

/// A listing stops at the first upload that history still needs, so its cost does not grow with what is kept.
#[tokio::test(start_paused = true)]
async fn a_large_databases_expiry_lists_each_lane_once_however_much_history_it_keeps() {
    const LANES: u64 = 8;
    let world = World::new(1, Tuning::tiny());
    let mut diarist = Diarist::begin(&world, 300).await;
    while world.keys().len() < 4000 {
        diarist.write("UPDATE t SET v = substr(v, 2) || 'v'").await;
        diarist.publish().await;
    }
    for horizon in 2..=40 {
        let (_, cost) = world.cost(diarist.owner.expire(horizon)).await;
        // One more for the manifests, and one for the pins.
        assert!(cost.list <= LANES + 2, "at {horizon}: {cost:?}");
    }
    assert!((2500..4000).contains(&world.keys().len()), "{} objects are left", world.keys().len());
}

#[tokio::test(start_paused = true)]
async fn the_stored_bytes_are_what_expiry_frees() {
    let world = World::new(1, Tuning::default());
    let mut diarist = Diarist::begin(&world, 2000).await;
    for round in 0..6 {
        diarist.write(&format!("UPDATE t SET v = {round} || substr(v, 2) WHERE id % 3 = 0")).await;
        diarist.publish().await;
    }
    let stored = || world.objects.listing("").iter().map(|listed| listed.size).sum::<u64>();
    let before = (stored(), diarist.past.stored_bytes());
    let base = diarist.owner.archive.expiry().unwrap().base(u64::MAX).await.unwrap();
    diarist.owner.collect().await;
    diarist.past.note_expiry(&base);
    // The newest manifest's changes go only with the manifest.
    let tail = world.manifests(PREFIX)[0].size - u64::from(diarist.owner.archive.head().unwrap().bytes);
    assert_eq!((before.0 - stored() + tail, diarist.past.stored_bytes()), (before.1, 0));
}

/// As when an abandoned manifest lands in a key that expiry has freed.
#[tokio::test(start_paused = true)]
async fn another_manifest_in_an_ancestors_key_is_never_read_as_that() {
    let (world, elsewhere) = (World::new(1, Tuning::default()), World::new(2, Tuning::default()));
    let (mut diarist, mut rival) = (Diarist::begin(&world, 10).await, Diarist::begin(&elsewhere, 10).await);
    for _ in 0..3 {
        diarist.publish().await;
        rival.publish().await;
        diarist.write("").await;
        rival.write("").await;
    }
    let key = world.manifests(PREFIX).remove(1).key;
    let impostor = elsewhere.objects.objects()[&key].clone();
    world.objects.objects().insert(key, impostor);
    let past = world.open(&world.node(1 << 20), 2).await.unwrap().archive.past();
    assert!(past.image_at(2).await.is_err() && past.image_at(1).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_stray_object_neither_hides_the_newest_manifest_nor_is_deleted() {
    let world = World::new(1, Tuning::tiny());
    let mut owner = world.load(1 << 20, 300).await;
    owner.publish().await;
    let newest = world.manifests(PREFIX).remove(0).key;
    let folders = world.keys().into_iter().map(|key| key[..=key.rfind('/').unwrap()].to_owned());
    let strays: Vec<_> = folders.flat_map(|folder| [folder.clone(), folder + "zebra.jpg"]).collect();
    world.objects.objects().extend(strays.iter().map(|key| (key.clone(), Bytes::new())));
    owner.collect().await;
    assert_eq!(pages::newest_manifest(&world.bucket, PREFIX).await.unwrap().key, newest);
    assert_eq!(world.manifests(PREFIX).len(), 1);
    assert!(strays.iter().all(|key| world.objects.objects().contains_key(key)));
}

/// Each of a row of deposed owners has sent a manifest that landed after its successor had chosen one.
async fn a_copy_outlives_expiry_off_the_chain(
    tuning: Tuning,
    rows: u32,
    lent_change: &str,
    lent_is_newer: bool,
) {
    let (world, fork_prefix) = (World::new(1, tuning), "00/shard/copy/");
    let mut first = Diarist::begin(&world, rows).await;
    first.publish().await;
    let open = async |epoch| {
        let owner = world.open(&world.node(1 << 20), epoch).await.unwrap();
        Diarist { past: owner.archive.past(), owner }
    };
    let (earlier, later) = (open(2).await, open(3).await);
    let (mut lender, mut keeper) = if lent_is_newer { (later, earlier) } else { (earlier, later) };
    lender.write(lent_change).await;
    lender.publish().await;
    keeper.write("UPDATE t SET v = 'rewritten'").await;
    keeper.publish().await;

    let (node, fork) = (world.node(1 << 20), lender.owner.fork().await.unwrap());
    let pin = world.open_at(&node, fork_prefix, 0).await.unwrap().archive.staging();
    let pin = pin.pin(fork.needs().unwrap().clone());
    node.create_pin(fork_prefix, &pin, async {}).await;
    let expected = common::exported(&lender.owner).await;

    let newest = keeper.owner.archive.newest().unwrap().key(PREFIX);
    let newest = world.manifests(PREFIX).into_iter().find(|it| it.key == newest);
    let (archive, tip, _) = world.node(1 << 20).open(PREFIX, newest.as_ref(), 4).await.unwrap();
    let horizon = archive.past().stamp();
    (keeper.past, keeper.owner.archive, keeper.owner.tip) = (archive.past(), archive, tip);
    keeper.write("").await;
    keeper.publish().await;
    keeper.owner.expire(horizon).await;

    let mut copy = pages::Image::empty();
    world.node(1 << 20).apply(fork_prefix, &mut copy, &fork.into_delta(Some(pin))).unwrap();
    assert!(common::exported(&copy).await == expected);
}

#[tokio::test(start_paused = true)]
async fn a_pinned_manifest_that_is_newer_than_the_base_keeps_its_objects() {
    a_copy_outlives_expiry_off_the_chain(Tuning::tiny(), 300, "", true).await;
}

#[tokio::test(start_paused = true)]
async fn a_pinned_manifest_is_kept_though_the_chain_has_never_had_an_object() {
    let grow = format!("DROP TABLE t; {}", table(3000));
    a_copy_outlives_expiry_off_the_chain(Tuning { wide_pages: 8, ..Tuning::default() }, 1, &grow, false)
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_change_with_no_rows_shows_what_it_did_to_its_file_however_it_is_staged() {
    use pages::Outline::{Creates, Drops, MayReplace, Redefines};
    for staged_bytes in [1, 4 << 10, usize::MAX] {
        let world = World::new(1, Tuning { staged_bytes, ..Tuning::default() });
        let node = world.node(64 << 20);
        let mut owner = world.open(&node, 1).await.unwrap();
        let (mut past, mut images) = (owner.archive.past(), vec![owner.tip.clone()]);
        for sql in [&table(500), "UPDATE t SET k = 7", "PRAGMA user_version = 7; UPDATE t SET k = 8"] {
            owner.write(sql).await;
            images.push(owner.tip.clone());
        }
        let other = owner.tip.with_identity(7);
        images.extend([other.clone(), other.truncated()]);
        for (stamp, pair) in (2..).zip(images.windows(2)) {
            let mut logged = pair[1].delta_from(&pair[0]);
            if node.should_stage(logged.len()) {
                logged = owner.archive.staging().stage(&pair[1], logged, stamp == 2).await;
            }
            past.push(stamp, &logged);
        }
        let mut found = Vec::new();
        for rows in past.recent::<pages::Rows>(0, u64::MAX).unwrap().changes {
            found.push((rows.stamp, node.fetch_rows(|| PREFIX.into(), rows).await.unwrap().1));
        }
        found.retain(|(_, outline)| *outline != pages::Outline::Keeps);
        assert_eq!(found, [(2, Creates), (4, Redefines), (5, MayReplace), (6, Drops)], "{staged_bytes}");
        assert_eq!(past.outline_of_replacement(4).await.unwrap(), Redefines);
        assert_eq!(past.outline_of_replacement(5).await.unwrap(), Drops);
    }
}
