//! The warm set: the pages that ride in a manifest so that a cold shard does not ask for them.
//!
//! A cold transaction pays a round trip for each b-tree level that it lacks, one after another. So
//! the set is the schema, the roots, each tree's right edge, where rows are appended, and as many whole upper
//! levels as fit. It is small, because in a mass restart every database's manifest crosses the same link.

use std::collections::BTreeSet;

use crate::{
    Image, PageError, Tuning, btree, frame,
    page::{PAGE_SIZE, Page, PageNumber},
    spare,
};

/// Leaves are taken only from a tree with this few.
const SMALL_TREE_LEAVES: usize = 4;
/// A guess at what a page of a level weighs, so that levels that cannot fit are not read.
const USUAL_WEIGHT: usize = PAGE_SIZE / 2;
/// SQLite's own limit.
const DEEPEST_TREE: usize = 20;

struct Walk<'a> {
    image: &'a Image,
    chosen: BTreeSet<PageNumber>,
    /// In compressed bytes.
    weight: usize,
    limit: usize,
}

/// The pages, and what they weigh. A page that cannot be read ends the search, and is left for a reader to report.
pub async fn choose(image: &Image, tuning: &Tuning) -> (BTreeSet<PageNumber>, usize) {
    // The set grows as the trees do, by a third for each doubling of the file above a megabyte.
    let doublings = (image.page_count() >> 8).max(1).ilog2() as usize;
    let limit = tuning.warm_bytes + tuning.warm_bytes / 3 * doublings;
    // Without its root, no lookup in a tree can join the first wave of fetches, so roots get more room.
    let mut walk =
        Walk { image, chosen: BTreeSet::new(), weight: 0, limit: limit.max(3 * tuning.warm_bytes) };
    let walked = async {
        let roots = walk.take_roots().await?;
        walk.limit = limit;
        walk.descend(roots).await
    };
    if let Err(error) = walked.await {
        tracing::warn!(%error, "a snapshot will have an incomplete warm set");
    }
    (walk.chosen, walk.weight)
}

impl Walk<'_> {
    fn room(&self) -> usize {
        self.limit.saturating_sub(self.weight)
    }

    /// Takes the schema, and returns the roots that it names.
    async fn take_roots(&mut self) -> Result<Vec<(PageNumber, Page)>, PageError> {
        let (mut level, mut roots) = (vec![1], Vec::new());
        // The depth is bounded because the pages may be anything, a cycle included.
        for _ in 0..4 {
            let pages = self.take(level).await?;
            roots.extend(pages.iter().flat_map(|(number, page)| btree::roots(*number, page)));
            level = children_of(&pages);
        }
        self.take(roots).await
    }

    async fn descend(&mut self, roots: Vec<(PageNumber, Page)>) -> Result<(), PageError> {
        self.take(vec![btree::first_free_trunk(&self.image.0.header)]).await?;

        // Each tree as its lowest chosen level, and how many levels lie below that.
        let mut trees = Vec::new();
        for root in roots {
            trees.push((self.take_right_edge(root.clone()).await?, vec![root]));
        }
        while !trees.is_empty() {
            let mut next: Vec<_> =
                trees.drain(..).map(|(below, level)| (below, children_of(&level))).collect();
            next.sort_by_key(|(_, level)| level.len());
            for (below, level) in next {
                let wanted = below > 1 || (below == 1 && level.len() <= SMALL_TREE_LEAVES);
                if wanted && level.len() * USUAL_WEIGHT <= self.room() {
                    trees.push((below - 1, self.take(level).await?));
                }
            }
        }
        Ok(())
    }

    /// Returns the number of levels below `root`.
    async fn take_right_edge(&mut self, root: (PageNumber, Page)) -> Result<usize, PageError> {
        let (mut edge, mut below) = (vec![root], 0);
        while let Some(last) = children_of(&edge).pop().filter(|_| below < DEEPEST_TREE) {
            (edge, below) = (self.take(vec![last]).await?, below + 1);
        }
        Ok(below)
    }

    /// Chooses and reads as many as there is room for.
    async fn take(&mut self, mut numbers: Vec<PageNumber>) -> Result<Vec<(PageNumber, Page)>, PageError> {
        let spare = spare::pages(&self.image.0.header);
        numbers.retain(|number| (1..=self.image.page_count()).contains(number) && !spare.contains(number));
        numbers.truncate(self.room() / frame::LEAST_WEIGHT);
        numbers.sort_unstable();
        numbers.dedup();
        let mut pages: Vec<_> = numbers.iter().copied().zip(self.image.read(&numbers).await?).collect();
        pages.retain(|(number, page)| self.chosen.contains(number) || self.admit(*number, page));
        Ok(pages)
    }

    fn admit(&mut self, number: PageNumber, page: &Page) -> bool {
        let weight = frame::weight(page);
        if weight > self.room() {
            return false;
        }
        self.weight += weight;
        self.chosen.insert(number)
    }
}

fn children_of(level: &[(PageNumber, Page)]) -> Vec<PageNumber> {
    level.iter().flat_map(|(number, page)| btree::children(*number, page)).collect()
}
