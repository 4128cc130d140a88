//! What is logged while the last release may still run. The format is the process's, so this has a file to itself.

mod common;

use common::World;
use pages::Tuning;

#[tokio::test(start_paused = true)]
async fn no_patch_has_moves_before_format_14() {
    let world = World::new(1, Tuning::default());
    let mut owner = world.load(64 << 20, 3000).await;
    let (before, mut have_moves) = (owner.tip.clone(), Vec::new());
    owner.write("UPDATE t SET v = 'longer ' || v WHERE id = 7").await;
    for _ in 0..2 {
        let (delta, mut offsets) = (owner.delta_from(&before), Vec::new());
        // The offset of the first range of each patch, after the lengths of the file.
        let mut rest = &delta[8..];
        while let Some((prefix, ranges)) = rest.split_at_checked(10) {
            offsets.push([ranges[0], ranges[1]]);
            rest = &ranges[u16::from_le_bytes([prefix[8], prefix[9]]).into()..];
        }
        have_moves.push(offsets.contains(&[0xff; 2]));
        bucket::format::begin_with_the_oldest();
    }
    assert_eq!(have_moves, [true, false]);
}
