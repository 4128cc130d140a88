//! Which groups an overloaded node gives away, and to whom.
//!
//! *Strain* is the share of a node's capacity that its work needs, so it compares slow machines with fast ones, and a few
//! long statements with thousands of short ones. It passes 1 when long statements queue for threads.

/// Moving a busy group makes its clients a second late. Below this, an uneven load does less harm than that.
pub const STRAINED: f32 = 0.8;
/// With fewer transactions a second, it is not they that keep the serving threads busy.
const BUSY: f32 = 200.0;
/// A node sheds groups only while it has this many times the mean strain.
const UNEVEN: f32 = 1.35;

/// The work of a group, or of a whole node.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// Transactions a second.
    pub rate: f32,
    /// How many databases have a long statement, running or waiting.
    pub long: usize,
}

/// What work costs this node at present.
pub struct Capacity {
    /// The share of the time for which the serving threads were busy, and at how many transactions a second.
    pub busy: f32,
    pub rate: f32,
    pub long_threads: usize,
}

impl Capacity {
    pub fn strain(&self, work: Work) -> f32 {
        let serving = if self.rate < BUSY { 0.0 } else { self.busy * work.rate / self.rate };
        serving + work.long as f32 / (2 * self.long_threads) as f32
    }
}

/// Given the strains of our `groups` and our `peers`: the moves that would end ours, heaviest first. Each leaves its taker
/// less strained than us. A node that is swamped gives up even its lightest groups, for their own sake.
pub fn excess<G, N: Copy>(
    mut ours: f32,
    is_swamped: bool,
    mut groups: Vec<(f32, G)>,
    mut peers: Vec<(f32, N)>,
    mut random: impl FnMut() -> u64,
) -> impl Iterator<Item = (G, N)> {
    let mean = (ours + peers.iter().map(|(strain, _)| strain).sum::<f32>()) / (peers.len() + 1) as f32;
    let lightest = if is_swamped { 0.0 } else { ours / 100.0 };
    groups.sort_by(|a, b| b.0.total_cmp(&a.0));
    groups.into_iter().filter_map(move |(strain, group)| {
        (ours >= STRAINED.max(mean * UNEVEN)).then_some(())?;
        // One of the quietest quarter, so that busy nodes do not all pick the same.
        peers.sort_by(|a, b| a.0.total_cmp(&b.0));
        let taker = random() as usize % (1 + peers.len() / 4);
        let (theirs, to) = peers.get_mut(taker)?;
        (lightest..(ours - *theirs) / 2.0).contains(&strain).then_some(())?;
        (ours, *theirs) = (ours - strain, *theirs + strain);
        Some((group, *to))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The index of the group that moves, given each one's rate and long statements.
    fn shed(busy: f32, groups: &[(f32, usize)], peers: [f32; 2]) -> Option<usize> {
        let capacity = Capacity { busy, rate: groups.iter().map(|it| it.0).sum(), long_threads: 8 };
        let strains = groups.iter().map(|&(rate, long)| capacity.strain(Work { rate, long }));
        let (ours, peers) = (strains.clone().sum(), peers.map(|it| (it, ())).into());
        Some(excess(ours, false, strains.zip(0..).collect(), peers, || 0).next()?.0)
    }

    #[test]
    fn a_swamped_node_keeps_only_the_group_that_swamps_it() {
        let (groups, peers) = (vec![(0.002, 'a'), (0.95, 'b'), (0.048, 'c')], vec![(0.3, 1), (0.31, 2)]);
        let moves = |is_swamped| Vec::from_iter(excess(1.0, is_swamped, groups.clone(), peers.clone(), || 0));
        assert_eq!(moves(true), [('c', 1), ('a', 2)]);
        assert_eq!(moves(false), [('c', 1)]);
    }

    #[test]
    fn work_leaves_a_node_that_cannot_keep_up() {
        let usual = [(150.0, 0), (90.0, 0), (60.0, 0)];
        assert_eq!(shed(0.95, &usual, [0.3, 0.3]), Some(1), "a slow machine, with no more than its share");
        assert_eq!(shed(0.6, &usual, [0.1, 0.1]), None, "it keeps up");
        assert_eq!(shed(0.95, &usual, [0.7, 0.9]), None, "all are busy");
        assert_eq!(shed(1.0, &[(9000.0, 0)], [0.0, 0.0]), None, "that would only move the trouble");
        assert_eq!(shed(1.0, &[(20.0, 0), (10.0, 0)], [0.0, 0.0]), None, "something else has the processors");
        assert_eq!(shed(0.1, &[(1.0, 5), (1.0, 6), (1.0, 5)], [0.0, 0.0]), Some(1), "long statements queue");
        assert_eq!(shed(0.1, &[(1.0, 3), (1.0, 2), (1.0, 3)], [0.0, 0.0]), None, "each has a thread");
    }
}
