//! Covariance, correlation and linear regression, over pairs of a dependent value and an independent one.

use super::{Aggregates, Fold};
use crate::{Result, Type, Value, fail, routine::Call};

/// Each is given the sums of at least one pair, and gives nothing where it is undefined.
type Formula = fn(&Sums) -> Option<f64>;

pub fn add(table: &mut Aggregates) {
    let statistics: [(&str, super::Start); 11] = [
        ("regr_avgx", || Sums::start(|it| Some(it.x / it.count))),
        ("regr_avgy", || Sums::start(|it| Some(it.y / it.count))),
        ("regr_sxx", || Sums::start(|it| Some(it.xx))),
        ("regr_syy", || Sums::start(|it| Some(it.yy))),
        ("regr_sxy", || Sums::start(|it| Some(it.xy))),
        ("covar_pop", || Sums::start(|it| Some(it.xy / it.count))),
        ("covar_samp", || Sums::start(|it| (it.count > 1.0).then_some(it.xy / (it.count - 1.0)))),
        ("corr", || Sums::start(|it| (it.xx != 0.0 && it.yy != 0.0).then(|| it.xy / (it.xx * it.yy).sqrt()))),
        ("regr_slope", || Sums::start(|it| (it.xx != 0.0).then_some(it.xy / it.xx))),
        ("regr_intercept", || {
            Sums::start(|it| (it.xx != 0.0).then_some((it.y - it.x * it.xy / it.xx) / it.count))
        }),
        ("regr_r2", || {
            Sums::start(|it| {
                (it.xx != 0.0).then_some(if it.yy == 0.0 { 1.0 } else { it.xy * it.xy / (it.xx * it.yy) })
            })
        }),
    ];
    for (name, start) in statistics {
        table.add(&format!("{name}(float8, float8) -> float8"), start);
    }
}

/// The values' sums, and those of their deviations' products by the method of Youngs and Cramer.
struct Sums {
    formula: Formula,
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Sums {
    fn start(formula: Formula) -> Box<dyn Fold> {
        Box::new(Self { formula, count: 0.0, x: 0.0, y: 0.0, xx: 0.0, yy: 0.0, xy: 0.0 })
    }
}

impl Fold for Sums {
    fn step(&mut self, row: &Call) -> Result<()> {
        let (y, x) = (row[0].float(), row[1].float());
        let was_finite = [[self.x, x], [self.y, y]].map(|both| !both.iter().any(|it| it.is_infinite()));
        (self.count, self.x, self.y) = (self.count + 1.0, self.x + x, self.y + y);
        if self.count == 1.0 {
            let spread = |is_finite: bool| if is_finite { 0.0 } else { f64::NAN };
            (self.xx, self.yy) = (spread(x.is_finite()), spread(y.is_finite()));
            self.xy = self.xx + self.yy;
            return Ok(());
        }
        let (dx, dy, scale) =
            (x * self.count - self.x, y * self.count - self.y, 1.0 / (self.count * (self.count - 1.0)));
        (self.xx, self.yy, self.xy) =
            (self.xx + dx * dx * scale, self.yy + dy * dy * scale, self.xy + dx * dy * scale);
        if (self.x.is_infinite() || self.xx.is_infinite()) && was_finite[0]
            || (self.y.is_infinite() || self.yy.is_infinite()) && was_finite[1]
            || self.xy.is_infinite() && was_finite == [true; 2]
        {
            fail!(OUT_OF_RANGE, "value out of range: overflow");
        }
        for sum in [&mut self.xx, &mut self.yy, &mut self.xy].into_iter().filter(|sum| sum.is_infinite()) {
            *sum = f64::NAN;
        }
        Ok(())
    }

    fn value(&self, _: Type) -> Result<Value> {
        Ok((self.formula)(self).filter(|_| self.count > 0.0).into())
    }
}
