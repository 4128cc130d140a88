//! The aggregates of `WITHIN GROUP`. Each is handed its values in order, and the fraction with every one.

use super::{Aggregates, Fold};
use crate::{Result, Type, Value, error::check_size, fail, routine::Call};

pub fn add(table: &mut Aggregates) {
    table.add("ordered_mode(anyelement) -> anyelement", || start(mode));
    table.add("ordered_percentile_disc(anyelement, float8) -> anyelement", || start(discrete));
    table.add("ordered_percentile_disc(anyelement, float8[]) -> anyarray", || start(discrete));
    table.add("ordered_percentile_cont(float8, float8) -> float8", || start(continuous));
    table.add("ordered_percentile_cont(float8, float8[]) -> float8[]", || start(continuous));
    table.refuse("ordered_percentile_cont(interval, float8[]) -> interval[]");
    table.refuse("ordered_percentile_cont(interval, float8) -> interval");
}

type Pick = fn(&[Value], f64, Type) -> Value;

struct Sorted {
    values: Vec<Value>,
    bytes: usize,
    /// One, or an array of them.
    fractions: Value,
    pick: Pick,
}

fn start(pick: Pick) -> Box<dyn Fold> {
    Box::new(Sorted { values: Vec::new(), bytes: 0, fractions: Value::Float(0.0), pick })
}

fn discrete(values: &[Value], fraction: f64, _: Type) -> Value {
    values[((fraction * values.len() as f64).ceil() as usize).max(1) - 1].clone()
}

fn continuous(values: &[Value], fraction: f64, _: Type) -> Value {
    let place = fraction * (values.len() - 1) as f64;
    let (low, high) = (values[place.floor() as usize].float(), values[place.ceil() as usize].float());
    Value::Float(if place.fract() == 0.0 { low } else { low + place.fract() * (high - low) })
}

/// The first of the commonest.
fn mode(values: &[Value], _: f64, ty: Type) -> Value {
    let runs = values.chunk_by(|one, other| ty.compare(one, other).is_eq());
    runs.rev().max_by_key(|run| run.len()).map_or(Value::Null, |run| run[0].clone())
}

impl Fold for Sorted {
    fn step(&mut self, row: &Call) -> Result<()> {
        if let (true, Some(fractions)) = (self.values.is_empty(), row.get(1)) {
            self.fractions = fractions.copy()?;
        }
        self.values.push(row[0].clone());
        self.bytes += row[0].size();
        check_size(self.bytes)
    }

    fn value(&self, result: Type) -> Result<Value> {
        account::spend(self.values.len())?;
        let pick = |fraction: &Value| match *fraction {
            Value::Float(fraction @ 0.0..=1.0) => Ok((self.pick)(&self.values, fraction, result)),
            Value::Float(other) => fail!(OUT_OF_RANGE, "percentile value {other} is not between 0 and 1"),
            _ => Ok(Value::Null),
        };
        match &self.fractions {
            _ if self.values.is_empty() => Ok(Value::Null),
            Value::Array(fractions) => Value::gather(fractions.iter().map(pick)),
            fraction => pick(fraction),
        }
    }
}
