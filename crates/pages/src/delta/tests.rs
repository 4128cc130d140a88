use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{moves::Move, *};
use crate::{Connection, Image, OnMiss, btree};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, key BLOB UNIQUE, paid INTEGER, memo TEXT);
    CREATE INDEX by_payment ON t (paid); CREATE TABLE clustered (key BLOB PRIMARY KEY, memo TEXT) WITHOUT ROWID";

/// Each page that SQLite changes in a row of random transactions, before and after.
fn changed_pages(seed: u64, transactions: usize) -> Vec<(Page, Page)> {
    let (connection, mut random) = (Connection::open().unwrap(), StdRng::seed_from_u64(seed));
    let run = |image: &Image, sql: &str| {
        connection.attach(image, OnMiss::Stop);
        connection.sqlite().execute_batch(sql).unwrap();
        connection.detach().unwrap()
    };
    let (mut image, mut pairs) = (run(&Image::empty(), SCHEMA), Vec::new());
    for count in 1..=transactions {
        let (key, id) = (random.random::<u128>(), random.random_range(0..count));
        let length = if random.random_ratio(1, 50) { 6000 } else { random.random_range(250..900) };
        let memo = String::from_iter((0..length).map(|_| random.random_range('a'..='z')));
        let sql = match random.random_range(0..10) {
            0..5 => format!("INSERT INTO t VALUES ({count}, x'{key:032x}', 0, '{memo}')"),
            5..8 => format!("UPDATE t SET paid = paid * 300 % 1000003 + 2 WHERE id = {id}"),
            8 => format!("INSERT INTO clustered VALUES (x'{key:032x}', '{}')", &memo[..length / 4]),
            _ => format!("DELETE FROM t WHERE id = {id}"),
        };
        let next = run(&image, &sql);
        let changed = next.0.changed_since(image.0.generation).into_iter();
        pairs.extend(changed.filter_map(|(it, _)| Some((image.0.own(it)?.clone(), next.0.own(it)?.clone()))));
        image = next;
    }
    pairs
}

fn encoded(old: &Page, new: &Page) -> Vec<u8> {
    let mut encoder = Encoder::new(2, 2);
    encoder.compare(2, Some(&old[..]), &new[..]);
    encoder.finish()
}

fn applied(delta: &[u8], old: &Page) -> Option<Page> {
    Delta::parse(delta)?.patches.first().filter(|patch| patch.number != HEADER)?.applied_to(old)
}

fn damage(bytes: &mut [u8], random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        // What gives a page or a patch its shape is at its start.
        let within = bytes.len().min(1 << random.random_range(3..13));
        bytes[random.random_range(0..within)] =
            [0, 0x0f, 0x80, 0xff, random.random()][random.random_range(0..5)];
    }
}

#[test]
fn moves_halve_the_patches_of_wide_rows_and_random_keys() {
    let (mut with_moves, mut plain) = (0, Vec::new());
    for (old, new) in changed_pages(1, 4000) {
        let delta = encoded(&old, &new);
        assert!(applied(&delta, &old) == Some(new.clone()));
        let (before, length) = (plain.len(), Delta::parse(&delta).unwrap().patches[0].ranges.len());
        push_differences(&mut plain, Comparison::of(&old[..], &new[..]));
        assert!(length <= plain.len() - before);
        with_moves += length;
    }
    assert!(2 * with_moves < plain.len(), "{with_moves} of {}", plain.len());
}

#[test]
fn pages_that_only_look_like_a_trees_are_patched_exactly() {
    let mut random = StdRng::seed_from_u64(2);
    for (old, new) in changed_pages(2, 1500) {
        for _ in 0..20 {
            let mut pair = [old.clone(), new.clone()];
            damage(Page::make_mut(&mut pair[random.random_range(0..2)]), &mut random);
            assert!(applied(&encoded(&pair[0], &pair[1]), &pair[0]).as_ref() == Some(&pair[1]));
        }
    }
}

#[test]
fn a_damaged_patch_or_another_page_gives_the_right_page_or_none() {
    let (mut random, mut refused) = (StdRng::seed_from_u64(3), 0);
    for (old, new) in changed_pages(3, 1500) {
        let sound = encoded(&old, &new);
        for _ in 0..30 {
            let (mut delta, mut old) = (sound.clone(), old.clone());
            match random.random_range(0..4) {
                0 => damage(Page::make_mut(&mut old), &mut random),
                1 => old = new.clone(),
                _ => damage(&mut delta, &mut random),
            }
            let page = applied(&delta, &old);
            refused += usize::from(page.is_none());
            assert!(page.is_none_or(|page| page == new));
        }
        let field = |_| {
            [random.random(), random.random_range(0..4200), 0x8000, u16::MAX, 3][random.random_range(0..5)]
        };
        let noise = Vec::from_iter((0..12).map(field).flat_map(u16::to_le_bytes));
        moves::apply(&mut { *old }, &noise[..random.random_range(0..=noise.len())]);
    }
    assert!(refused > 10_000, "{refused}");
}

/// Stored patches depend on these bytes.
#[test]
fn moves_mean_what_they_did_in_format_14() {
    let mut old = [0; PAGE_SIZE];
    old[..14].copy_from_slice(&[btree::TABLE_LEAF, 0, 0, 0, 3, 0, 0, 0, 0, 100, 0, 200, 1, 0]);
    old[100..105].copy_from_slice(&[2, 0x81, 1, 7, 7]);
    old[200..204].copy_from_slice(&[0, 9, 8, 8]);
    // Of 5,000 bytes, 908 stay in the cell.
    old[256..259].copy_from_slice(&[0xa7, 0x08, 10]);
    let (mut moves, mut new) = (Vec::new(), old);
    Move::Cells { to: 1, from: 0, count: 3, end: PAGE_SIZE }.encode(&mut moves);
    Move::Zeros { to: 100, length: 4 }.encode(&mut moves);
    Move::Bytes { to: 50, from: 101, length: 2 }.encode(&mut moves);
    assert_eq!(moves, [1, 0x80, 0, 0, 3, 0, 0, 0x10, 100, 0, 0xff, 0xff, 4, 0, 50, 0, 101, 0, 2, 0]);
    moves::apply(&mut new, &moves).unwrap();
    assert_eq!([10, 12, 14].map(|at| moves::number(&new, at).unwrap()), [4091, 4087, 4087 - 915]);
    assert_eq!(new[4087..], [0, 9, 8, 8, 2, 0x81, 1, 7, 7]);
    assert_eq!((&new[100..105], &new[50..52]), (&[0, 0, 0, 0, 7][..], &[0x81, 1][..]));
}

#[test]
fn the_header_has_no_moves() {
    let mut encoder = Encoder::new(1, 1);
    encoder.patch(HEADER, 0, |bytes| push_range(bytes, MOVES, &[0; 6]));
    assert!(Delta::parse(&encoder.finish()).is_none());
}

#[test]
fn checksums_are_those_that_every_format_has_stored() {
    let mut page = [0; PAGE_SIZE];
    StdRng::seed_from_u64(1).fill(&mut page);
    for bytes in [&page[..HEADER_SIZE], &page] {
        assert_eq!(checksum(bytes), xxhash_rust::xxh3::xxh3_64(bytes) as u32);
    }
}
