//! Sums, averages and variances. Those of integers and NUMERIC are exact until the last division.

use super::{Aggregates, Fold, start};
use crate::{
    Decimal, Numeric, Result, Type, Value,
    cast::convert,
    functions::{float, integer},
    routine::Call,
};

pub fn add(table: &mut Aggregates) {
    for (ty, sum) in [("int2", "int8"), ("int4", "int8"), ("int8", "numeric")] {
        let total = table.add(&format!("sum({ty}) -> {sum}"), start::<IntegerSum<false>>);
        // SQLite adds up in 64 bits too.
        if sum == "int8" {
            total.native(crate::Native::Aggregate);
        }
        table.add(&format!("avg({ty}) -> numeric"), start::<IntegerSum<true>>);
    }
    for ty in ["numeric", "float4", "float8", "interval", "money"] {
        table.add(&format!("sum({ty}) -> {ty}"), start::<Sum<false>>);
    }
    for ty in ["numeric", "interval"] {
        table.add(&format!("avg({ty}) -> {ty}"), start::<Sum<true>>);
    }
    for ty in ["float4", "float8"] {
        table.add(&format!("avg({ty}) -> float8"), start::<FloatMoments>);
    }
    for ty in ["int2", "int4", "int8", "numeric", "float4", "float8"] {
        let result = if ty.starts_with("float") { "float8" } else { "numeric" };
        table.add(&format!("variance var_samp({ty}) -> {result}"), || Spread::start(true, false));
        table.add(&format!("var_pop({ty}) -> {result}"), || Spread::start(false, false));
        table.add(&format!("stddev stddev_samp({ty}) -> {result}"), || Spread::start(true, true));
        table.add(&format!("stddev_pop({ty}) -> {result}"), || Spread::start(false, true));
    }
}

#[derive(Default)]
struct IntegerSum<const AVERAGE: bool> {
    total: i128,
    count: i64,
}

impl<const AVERAGE: bool> Fold for IntegerSum<AVERAGE> {
    fn step(&mut self, row: &Call) -> Result<()> {
        self.total += i128::from(row[0].int());
        self.count += 1;
        Ok(())
    }

    fn remove(&mut self, row: &Call) -> Result<bool> {
        self.total -= i128::from(row[0].int());
        self.count -= 1;
        Ok(true)
    }

    fn value(&self, result: Type) -> Result<Value> {
        let total = || Numeric::Finite(Decimal::new(self.total, 0));
        match result {
            _ if self.count == 0 => Ok(Value::Null),
            Type::Int8 => integer::fit(result, self.total.try_into().ok()),
            _ if AVERAGE => total().divide(&self.count.into()).map(Value::from),
            _ => Ok(total().into()),
        }
    }
}

/// The largest scale among some numbers, which is that of their sum, and how many have it.
#[derive(Default)]
struct Finest(i32, usize);

impl Finest {
    fn add(&mut self, number: &Numeric) {
        match number.finite().map(Decimal::scale) {
            Some(scale) if scale > self.0 => *self = Self(scale, 1),
            scale => self.1 += usize::from(scale == Some(self.0)),
        }
    }

    /// Whether subtracting the number gives the sum of the others.
    fn remove(&mut self, number: &Numeric) -> bool {
        number.finite().is_some_and(|number| {
            self.1 -= usize::from(number.scale() == self.0);
            self.1 > 0
        })
    }
}

#[derive(Default)]
struct Sum<const AVERAGE: bool> {
    finest: Finest,
    total: Value,
    count: i64,
}

impl<const AVERAGE: bool> Fold for Sum<AVERAGE> {
    fn step(&mut self, row: &Call) -> Result<()> {
        self.total = match (&self.total, &row[0]) {
            (Value::Numeric(total), next) => total.add(next.numeric())?.into(),
            (Value::Interval(total), next) => total.add(1, next.interval())?.into(),
            (Value::Float(total), next) => float::sum(row.result, *total, next.float())?,
            (Value::Int(total), next) => integer::fit(row.result, total.checked_add(next.int()))?,
            (_, first) => first.clone(),
        };
        if let Value::Numeric(number) = &row[0] {
            self.finest.add(number);
        }
        self.count += 1;
        Ok(())
    }

    fn remove(&mut self, row: &Call) -> Result<bool> {
        self.count -= 1;
        let rest = match (&self.total, &row[0]) {
            _ if self.count == 0 => None,
            (Value::Numeric(total), Value::Numeric(gone)) if self.finest.remove(gone) => {
                Some(total.subtract(gone)?.into())
            }
            (Value::Interval(total), gone) => total.add(-1, gone.interval()).ok().map(Value::from),
            (Value::Int(total), gone) => total.checked_sub(gone.int()).map(Value::Int),
            _ => None,
        };
        Ok(rest.map(|rest| self.total = rest).is_some())
    }

    fn value(&self, _: Type) -> Result<Value> {
        Ok(match &self.total {
            Value::Numeric(total) if AVERAGE => total.divide(&self.count.into())?.into(),
            Value::Interval(total) if AVERAGE => total.scale(|part| part / self.count as f64)?.into(),
            total => total.clone(),
        })
    }
}

/// Its value is the average. The squared deviations, summed by the method of Youngs and Cramer, are
/// kept even for that, since in PostgreSQL their overflow fails it.
#[derive(Default)]
struct FloatMoments {
    count: f64,
    sum: f64,
    deviations: f64,
}

impl Fold for FloatMoments {
    fn step(&mut self, row: &Call) -> Result<()> {
        let x = row[0].float();
        self.count += 1.0;
        self.sum = float::sum(Type::Float8, self.sum, x)?.float();
        if !self.sum.is_finite() {
            self.deviations = f64::NAN;
        } else if self.count > 1.0 {
            let deviation = x * self.count - self.sum;
            let total = self.deviations + deviation * deviation / (self.count * (self.count - 1.0));
            self.deviations = float::fit(Type::Float8, total, false, true)?.float();
        }
        Ok(())
    }

    fn value(&self, _: Type) -> Result<Value> {
        Ok((self.count > 0.0).then_some(self.sum / self.count).into())
    }
}

/// The variance of a sample or a population, or its root.
struct Spread {
    sample: bool,
    root: bool,
    count: i64,
    /// The sum, and the sum of squares.
    exact: [Numeric; 2],
    finest: Finest,
    float: FloatMoments,
}

impl Spread {
    fn start(sample: bool, root: bool) -> Box<dyn Fold> {
        Box::new(Self {
            sample,
            root,
            count: 0,
            exact: [0.into(), 0.into()],
            finest: Finest::default(),
            float: FloatMoments::default(),
        })
    }
}

impl Fold for Spread {
    fn step(&mut self, row: &Call) -> Result<()> {
        self.count += 1;
        if row.result == Type::Float8 {
            return self.float.step(row);
        }
        let (x, [sum, squares]) = (convert(&row[0], row.types[0], Type::Numeric, row.env)?, &self.exact);
        self.exact = [wide_sum(sum, x.numeric()), wide_sum(squares, &wide_product(x.numeric(), x.numeric()))];
        self.finest.add(x.numeric());
        Ok(())
    }

    fn remove(&mut self, row: &Call) -> Result<bool> {
        if row.result == Type::Float8 {
            return Ok(false);
        }
        let (x, [sum, squares]) = (convert(&row[0], row.types[0], Type::Numeric, row.env)?, &self.exact);
        let less = x.numeric().negate();
        self.exact = [wide_sum(sum, &less), wide_sum(squares, &wide_product(x.numeric(), &less))];
        self.count -= 1;
        Ok(self.finest.remove(x.numeric()))
    }

    fn value(&self, result: Type) -> Result<Value> {
        let freedom = self.count - i64::from(self.sample);
        if freedom <= 0 {
            return Ok(Value::Null);
        }
        if result == Type::Float8 {
            let variance = self.float.deviations / freedom as f64;
            return Ok(if self.root { variance.sqrt() } else { variance }.into());
        }
        let ([sum, squares], count) = (&self.exact, Numeric::from(self.count));
        let numerator = wide_sum(&wide_product(squares, &count), &wide_product(sum, sum).negate());
        if numerator.likeness() <= 0.0 {
            return Ok(Numeric::from(0).into());
        }
        let variance = numerator.divide(&count.multiply(&freedom.into())?)?;
        Ok(if self.root { variance.map(|variance| variance.sqrt(variance.scale()))? } else { variance }
            .into())
    }
}

/// Squares may have more digits than a value may, and lose none. Beside NaN or infinity there is no spread.
fn wide_product(left: &Numeric, right: &Numeric) -> Numeric {
    left.finite().zip(right.finite()).map_or(Numeric::NaN, |(left, right)| Numeric::Finite(left * right))
}

fn wide_sum(left: &Numeric, right: &Numeric) -> Numeric {
    left.finite().zip(right.finite()).map_or(Numeric::NaN, |(left, right)| Numeric::Finite(left + right))
}
