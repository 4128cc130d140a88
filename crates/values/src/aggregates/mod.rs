//! Aggregates, over groups and over moving window frames.

mod numbers;
mod ordered;
mod pairs;
mod values;

use std::collections::VecDeque;

use crate::{
    Env, Result, Routine, Type, Value,
    resolve::Table,
    routine::{Call, parse_symbol},
};

/// An aggregate's running state.
pub trait Fold: Send {
    fn step(&mut self, row: &Call) -> Result<()>;
    fn value(&self, result: Type) -> Result<Value>;

    /// Takes out its oldest row, if that gives exactly what folding the others would.
    fn remove(&mut self, _row: &Call) -> Result<bool> {
        Ok(false)
    }
}

type Start = fn() -> Box<dyn Fold>;
type Aggregates = Table<Start>;
pub type Aggregate = Routine<Start>;

pub(crate) static AGGREGATES: account::Lazy<Aggregates> =
    account::Lazy::new(|| Table::build(&[numbers::add, ordered::add, pairs::add, values::add]));

fn start<State: Fold + Default + 'static>() -> Box<dyn Fold> {
    Box::<State>::default()
}

/// `count(*)` is `count` with no arguments.
pub fn aggregate(name: &str, args: &[Type]) -> Result<Aggregate> {
    AGGREGATES.resolve(name, args)
}

pub fn is_aggregate(name: &str) -> bool {
    AGGREGATES.contains(name)
}

impl Aggregate {
    /// For a group, or a frame that only grows.
    pub fn start(&self) -> Accumulator {
        Accumulator { fold: (self.body)(), frame: None, stale: false }
    }

    /// For a frame that rows also leave. It keeps them, to fold them again where subtracting would not restore a
    /// float's rounding, a numeric's scale or a minimum. PostgreSQL does the same.
    pub fn start_moving(&self) -> Accumulator {
        Accumulator { frame: Some(VecDeque::new()), ..self.start() }
    }

    pub fn step(&self, accumulator: &mut Accumulator, row: &[Value], env: &Env) -> Result<()> {
        if let Some(frame) = &mut accumulator.frame {
            frame.push_back(row.to_vec());
        }
        if accumulator.stale { Ok(()) } else { self.fold(&mut *accumulator.fold, row, env) }
    }

    /// Takes the oldest row out of a moving frame.
    pub fn remove_oldest(&self, accumulator: &mut Accumulator, env: &Env) -> Result<()> {
        let oldest = accumulator.frame.as_mut().expect("only a moving frame loses rows").pop_front();
        if let Some(oldest) = oldest.filter(|_| !accumulator.stale)
            && let Some(row) = self.bind(&oldest, env)?
        {
            accumulator.stale = !accumulator.fold.remove(&row)?;
        }
        Ok(())
    }

    /// The answer for the rows so far. More may follow.
    pub fn value(&self, accumulator: &mut Accumulator, env: &Env) -> Result<Value> {
        if std::mem::take(&mut accumulator.stale) {
            accumulator.fold = (self.body)();
            for row in accumulator.frame.iter().flatten() {
                self.fold(&mut *accumulator.fold, row, env)?;
            }
        }
        let value = accumulator.fold.value(self.result)?;
        account::spend_on(value.size())?;
        Ok(value)
    }

    fn fold(&self, fold: &mut dyn Fold, row: &[Value], env: &Env) -> Result<()> {
        self.bind(row, env)?.map_or(Ok(()), |row| fold.step(&row))
    }

    pub fn from_symbol(symbol: &str) -> Option<Self> {
        let (name, types, _) = parse_symbol(symbol)?;
        aggregate(name, &types).ok()
    }
}

/// One group's or frame's progress through an [`Aggregate`].
pub struct Accumulator {
    fold: Box<dyn Fold>,
    frame: Option<VecDeque<Vec<Value>>>,
    /// Whether `fold` still counts rows that have left the frame.
    stale: bool,
}
