//! The tables at whose rows open transactions take turns from their first change on, as they all do in PostgreSQL.
//!
//! Elsewhere they change a row side by side, and lock it only if they come to draw from a sequence. By then another that shares
//! it may hold a later row, so two that take rows in one order could deadlock. So where draws are the rule, they do not share.
//! No id's order rests on a turn, and nobody fails for want of one: its waiter goes on if the holder is idle, or waits for it.

use host::Map;

/// So many transactions that draw nothing undo one draw. Turns are taken while a quarter of them draw.
const WORTH_OF_A_DRAW: u8 = 3;
const MOST_CREDIT: u8 = 24;

#[derive(Default)]
pub struct Turns(Map<u32, u8>);

impl Turns {
    pub fn are_taken_in(&self, table: u32) -> bool {
        self.0.contains_key(&table)
    }

    /// A row of this table is being locked before a draw.
    pub fn note_draw(&mut self, table: u32) {
        let credit = self.0.entry(table).or_default();
        *credit = (*credit + WORTH_OF_A_DRAW).min(MOST_CREDIT);
    }

    /// A transaction has had its turn at a row of this table, and has committed without a draw.
    pub fn note_needless(&mut self, table: u32) {
        if let Some(credit @ 2..) = self.0.remove(&table) {
            self.0.insert(table, credit - 1);
        }
    }
}
