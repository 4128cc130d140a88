//! How far a plan makes its volatile calls when PostgreSQL would, and as often.
//!
//! That shows only if calls write or see what others write, which is not known until they do: most functions that are declared
//! VOLATILE only compute. So the plan says what it can promise of each, and [the runner](crate::stored) refuses what goes beyond.
//!
//! A call begins in turn with the rows of its own query. Whatever reads that query must then say how it does, by one of the methods
//! here. The calls of a query whose reader has not are trusted with nothing.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use catalog::Id;
use values::Result;

use super::volatile::unrepeatable;
use crate::plan::{Callee, Caller, Sure};

/// The places of a statement's volatile calls, in the order in which they were bound.
#[derive(Default)]
pub struct Sites {
    all: Vec<Site>,
    /// The last number that a site or a strand was given.
    numbered: usize,
}

#[derive(Clone)]
pub struct Site {
    callee: Callee,
    /// Each reader of a WITH's member has a copy.
    number: usize,
    /// See [`Caller::strand`].
    strand: usize,
    sure: Sure,
    timing: Timing,
    follows: bool,
    /// PostgreSQL plans its query without regard to what reads that.
    is_apart: bool,
    /// It is in a subquery that reads no outer row, and whose rows a plan may keep.
    may_be_kept: bool,
    /// It is for a row that is being written, and has been through its BEFORE triggers.
    follows_triggers: bool,
    awaits_reader: bool,
}

/// When the calls are made, as seen from the query at hand.
#[derive(Clone, Copy, PartialEq)]
enum Timing {
    /// As its rows are asked for.
    ByRow,
    /// All before its first row, in PostgreSQL too.
    First,
    /// Also for rows that PostgreSQL may never be asked for.
    Ahead,
}

impl Sites {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn since(&self, first: usize) -> Range<usize> {
        first..self.all.len()
    }

    pub fn add(&mut self, callee: Callee) {
        let (number, timing) = (self.new_number(), Timing::ByRow);
        let (strand, follows, is_apart, may_be_kept, follows_triggers, awaits_reader) = Default::default();
        self.all.push(Site {
            callee,
            number,
            strand,
            sure: Sure::All,
            timing,
            follows,
            is_apart,
            may_be_kept,
            follows_triggers,
            awaits_reader,
        });
    }

    /// For what has been bound but is not run here.
    pub fn take(&mut self, first: usize) -> Vec<Site> {
        self.all.split_off(first)
    }

    pub fn add_copies(&mut self, sites: Vec<Site>) {
        account::charge(sites.len());
        self.all.extend(sites);
    }

    fn new_number(&mut self) -> usize {
        self.numbered += 1;
        self.numbered
    }

    fn each(&mut self, range: Range<usize>, change: impl FnMut(&mut Site)) {
        account::charge(range.len() / 8);
        self.all[range].iter_mut().for_each(change);
    }

    /// A query has been bound, and its reader comes next.
    pub fn end_query(&mut self, first: usize, has_one_row: bool) {
        self.doubt_unread(first);
        if has_one_row {
            self.come_first(self.since(first));
        }
        self.each(self.since(first), |site| site.awaits_reader = true);
    }

    fn doubt_unread(&mut self, first: usize) {
        for at in self.since(first) {
            if self.all[at].awaits_reader {
                self.doubt(at..at + 1, Sure::None);
            }
        }
    }

    /// The reader takes the query's rows one by one, as it needs them.
    pub fn hand_on(&mut self, first: usize) {
        self.each(self.since(first), |site| site.awaits_reader = false);
    }

    /// The reader is done with the query before it goes on with its own row.
    pub fn within_row(&mut self, first: usize) {
        self.each(self.since(first), |site| {
            (site.awaits_reader, site.is_apart, site.timing) = (false, false, Timing::ByRow)
        });
    }

    /// The same for a query of which we make a list. Unless it `is_read_whole`, PostgreSQL stops at the row that it looks for.
    pub fn as_list(&mut self, first: usize, is_read_whole: bool) {
        if !is_read_whole {
            self.run_ahead(self.since(first));
            self.cut_short(first);
        }
        self.within_row(first);
    }

    /// For an entry of FROM. SQLite makes all rows of one that is joined, and of a lateral one all for the row on its left.
    pub fn as_entry(&mut self, first: usize, is_joined: bool, is_lateral: bool) {
        self.hand_on(first);
        if is_joined || is_lateral {
            self.run_ahead(self.since(first));
        }
        self.each(self.since(first), |site| {
            site.is_apart &= !is_lateral;
            if is_lateral && site.timing == Timing::First {
                site.timing = Timing::ByRow;
            }
        });
    }

    /// All of these calls are made before the query at hand gives a row, as they are before a sort.
    pub fn come_first(&mut self, range: Range<usize>) {
        self.each(range, |site| site.timing = Timing::First);
    }

    /// The same for those of them that run ahead.
    pub fn catch_up(&mut self, range: Range<usize>) {
        self.each(range, |site| {
            if site.timing == Timing::Ahead {
                site.timing = Timing::First;
            }
        });
    }

    /// Their place among the other calls is up to the plan.
    pub fn shuffle(&mut self, range: Range<usize>) {
        let strand = self.new_number();
        self.each(range, |site| {
            if site.timing != Timing::First && site.strand == 0 {
                site.strand = strand;
            }
        });
    }

    /// We make them all at once, and PostgreSQL may make them row by row.
    pub fn run_ahead(&mut self, range: Range<usize>) {
        self.shuffle(range.clone());
        self.each(range, |site| {
            if site.timing == Timing::ByRow {
                site.timing = Timing::Ahead;
            }
        });
    }

    /// For a member of a WITH, or a query that has volatile outputs.
    pub fn set_apart(&mut self, first: usize) {
        self.each(self.since(first), |site| site.is_apart = true);
    }

    /// For the calls beneath a sort by an indexed column of a subquery. PostgreSQL may merge that into its reader, and sort nothing.
    pub fn come_first_if_apart(&mut self, range: Range<usize>) {
        self.each(range.clone(), |site| {
            if site.is_apart {
                site.timing = Timing::First;
            }
        });
        self.run_ahead(range);
    }

    /// For a subquery. If one that `is_correlated` has an entry of FROM inside that is not, the plan decides whether that runs once or
    /// again for each outer row. Any subquery that `may_be_entry` counts, since PostgreSQL may make a join of an IN.
    pub fn note_correlation(&mut self, first: usize, is_correlated: bool, may_be_entry: bool) {
        for at in self.since(first) {
            let site = &mut self.all[at];
            if !is_correlated {
                site.may_be_kept |= may_be_entry && site.timing != Timing::ByRow;
            } else if site.may_be_kept {
                self.doubt(at..at + 1, Sure::None);
            }
        }
    }

    /// They are for rows that follow those of other sites, as in VALUES.
    pub fn follow(&mut self, first: usize) {
        self.each(self.since(first), |site| site.follows = true);
    }

    pub fn follow_triggers(&mut self, first: usize) {
        self.each(self.since(first), |site| site.follows_triggers = true);
    }

    /// For a write that works out all its rows before the first meets a BEFORE trigger.
    pub fn precede_triggers(&mut self, first: usize) {
        let strand = self.new_number();
        self.each(self.since(first), |site| {
            if !site.follows_triggers && site.timing != Timing::First && site.strand == 0 {
                site.strand = strand;
            }
        });
    }

    /// The reader may stop before the last row.
    pub fn cut_short(&mut self, first: usize) {
        self.each(self.since(first), |site| {
            if site.timing == Timing::Ahead {
                site.sure = site.sure.max(Sure::First);
            }
        });
    }

    /// They come in their turn, but PostgreSQL may make each more than once.
    pub fn doubt_number(&mut self, range: Range<usize>) {
        self.each(range, |site| site.sure = site.sure.max(Sure::None));
    }

    /// Neither the order nor, beyond `sure`, the number of these calls is known.
    pub fn doubt(&mut self, range: Range<usize>, sure: Sure) {
        for at in range {
            let strand = self.new_number();
            self.each(at..at + 1, |site| (site.strand, site.sure) = (strand, site.sure.max(sure)));
        }
    }

    /// For the whole statement. There are none if every call is in turn, however few rows are read.
    pub fn into_callers(mut self) -> Result<Arc<[Caller]>> {
        self.doubt_unread(0);
        if self.all.iter().any(|it| it.callee == Callee::Notify && it.sure != Sure::All) {
            return Err(unrepeatable("in a query that is read only in part"));
        } else if self
            .all
            .iter()
            .all(|it| it.strand == 0 && it.sure == Sure::All && it.timing != Timing::Ahead)
        {
            return Ok(Arc::default());
        }
        self.all.sort_by_key(|site| site.number);
        let mut callers = BTreeMap::new();
        for copies in self.all.chunk_by(|one, next| one.number == next.number) {
            let Site { callee, strand, sure, follows, .. } = copies[0];
            let new = Caller { callee, first_calls: 0, strand: Some(strand), sure, is_ahead: false };
            let caller = callers.entry(callee).or_insert(new);
            caller.first_calls += usize::from(!follows);
            for site in copies {
                caller.strand.take_if(|strand| *strand != site.strand);
                caller.sure = caller.sure.max(site.sure);
                caller.is_ahead |= site.timing == Timing::Ahead;
            }
        }
        Ok(callers.into_values().collect())
    }
}

/// The functions that the next try at a plan takes for STABLE ones, after a refusal. `called` are the VOLATILE ones that had been
/// bound by then, so the last is the likeliest cause. False if there is no other to try.
pub fn add_steady(steady: &mut Vec<Id>, called: impl DoubleEndedIterator<Item = Id>) -> bool {
    const TRIED_SINGLY: usize = 3;
    let earlier = steady.len();
    for id in called.rev() {
        account::charge(steady.len());
        if !steady.contains(&id) && (earlier >= TRIED_SINGLY || steady.len() == earlier) {
            steady.push(id);
        }
    }
    steady.len() > earlier
}
