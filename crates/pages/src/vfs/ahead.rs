//! What a write learns by [looking up its keys](super::Connection::fetch_for) before it inserts them.

use host::Set;

use crate::{
    btree,
    page::{Page, PageNumber},
    trail::Trail,
};

#[derive(Default)]
pub struct LookAhead {
    pub lacking: Vec<PageNumber>,
    /// The leaves that earlier keys may fill.
    claimed: Set<PageNumber>,
}

impl LookAhead {
    /// SQLite shares out the cells of a leaf that overflows among it and two neighbours. The next key may then belong in
    /// one of those, and overflow it in turn.
    #[cold]
    pub fn visit(
        &mut self,
        number: PageNumber,
        page: &Page,
        trail: &Trail,
        mut at_hand: impl FnMut(PageNumber) -> Option<Page>,
    ) {
        let reach = match btree::is_interior(number, page) {
            false if !self.claimed.insert(number) => 2,
            false if btree::is_full_leaf(number, page) => 1,
            _ => return,
        };
        for neighbour in trail.neighbours(number, reach, &mut at_hand) {
            if self.claimed.insert(neighbour) && at_hand(neighbour).is_none() {
                self.lacking.push(neighbour);
            }
        }
    }
}
