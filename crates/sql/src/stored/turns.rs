//! Refusing what would show that a statement's calls are not [in PostgreSQL's turn](crate::plan::Caller).
//!
//! There is one rule for their number: a call that PostgreSQL might not make may change nothing. And there is one for their order:
//! the calls of one strand may not change what those of another use. The statement's own writes and triggers count as strand 0.
//! A site's first call is for the first row in any plan, so that has no other order to keep.

use std::sync::Arc;

use catalog::Id;
use values::{Result, SqlError};

use crate::plan::{Callee, Caller, Sure};

#[derive(Default)]
pub struct Turns {
    callers: Arc<[Caller]>,
    /// How often each has been called.
    made: Vec<usize>,
    /// The one whose call is under way.
    current: Option<usize>,
    unread: Unread,
    met: Vec<Met>,
}

/// The calls that may be for nothing, because the statement's caller wants only its first rows.
#[derive(Clone, Copy, Default)]
pub enum Unread {
    #[default]
    None,
    Ahead,
    /// All but those of its [late](crate::plan::Late) outputs.
    Gathered,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Touch {
    Reads(Shared),
    Changes(Shared),
    /// Two draws in another order only exchange their values.
    Draws(Id),
    /// `currval` or `lastval`. The latter has no sequence before the statement's first draw.
    Recalls(Option<Id>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Shared {
    Table(Id),
    /// With a hash of its name.
    Setting(u64),
}

#[derive(Clone, Copy, PartialEq)]
struct Met {
    touch: Touch,
    strand: Option<usize>,
    is_out_of_turn: bool,
}

impl Shared {
    pub fn setting(name: &str) -> Self {
        Self::Setting(xxhash_rust::xxh3::xxh3_64(name.to_ascii_lowercase().as_bytes()))
    }
}

impl Touch {
    fn shows_to(self, other: Self) -> bool {
        match (self, other) {
            (Self::Changes(own), Self::Reads(other) | Self::Changes(other)) => own == other,
            (Self::Draws(own), Self::Recalls(other)) => other.is_none_or(|it| it == own),
            _ => false,
        }
    }
}

impl Turns {
    pub fn new(callers: &Arc<[Caller]>, unread: Unread) -> Self {
        Self { callers: callers.clone(), made: vec![0; callers.len()], unread, ..Self::default() }
    }

    pub fn is_watching(&self) -> bool {
        !self.made.is_empty()
    }

    /// The statement itself makes a call.
    pub fn begin_call(&mut self, callee: Callee) {
        self.current = self.callers.binary_search_by_key(&callee, |it| it.callee).ok();
        self.current.into_iter().for_each(|at| self.made[at] += 1);
    }

    pub fn end_call(&mut self) {
        self.current = None;
    }

    /// Comes before the call at hand does something that `writes`, or else may give another result each time.
    pub fn check_effect(&self, writes: bool) -> Result<()> {
        let Some((caller, made)) = self.current.map(|at| (&self.callers[at], self.made[at])) else {
            return Ok(());
        };
        let may_be_unread = match self.unread {
            Unread::None => false,
            Unread::Ahead => caller.is_ahead,
            Unread::Gathered => caller.strand != Some(0),
        };
        let is_sure = match caller.sure {
            Sure::All if !may_be_unread => true,
            Sure::All | Sure::First => made <= caller.first_calls,
            Sure::None => false,
            Sure::Steady => {
                return Err(SqlError::unsupported(
                    "a function that writes, or whose result is random, in a key to group by or in a place like it,",
                    "Call the function in a subquery in FROM, and use its column here.",
                ));
            }
        };
        if writes && !is_sure {
            return Err(SqlError::unsupported(
                "a function that writes, beside ALL, ANY or a set, or in a WITH query or a subquery that is read only in part,",
                "Put the LIMIT or the condition inside that query, or call the function in a statement of its own.",
            ));
        }
        Ok(())
    }

    /// False if it could matter whether this comes before or after something that another strand has done.
    pub fn touch(&mut self, touch: Touch) -> bool {
        if !self.is_watching() {
            return true;
        }
        let own = match self.current.map(|at| (&self.callers[at], self.made[at])) {
            Some((&Caller { strand, first_calls, sure, .. }, made)) => Met {
                touch,
                strand,
                is_out_of_turn: strand != Some(0) && (made > first_calls || sure > Sure::First),
            },
            None => Met { touch, strand: Some(0), is_out_of_turn: false },
        };
        account::charge(self.met.len() / 4);
        if !self.met.contains(&own) {
            self.met.push(own);
        }
        !self.met.iter().any(|other| {
            (own.is_out_of_turn || other.is_out_of_turn)
                && (own.strand != other.strand || own.strand.is_none())
                && (touch.shows_to(other.touch) || other.touch.shows_to(touch))
        })
    }
}

/// `what` has been touched out of turn.
pub fn out_of_turn(what: impl std::fmt::Display) -> SqlError {
    SqlError::unsupported(
        format_args!(
            "using {what} both in a function that is called in a join or ahead of its rows, and elsewhere in the statement,"
        ),
        "Call the function in the outermost select list, or declare it STABLE if it need not see the statement's changes.",
    )
}
