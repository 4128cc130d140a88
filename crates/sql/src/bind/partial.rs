//! Partial indexes whose predicates a query only implies.
//!
//! SQLite uses such an index only if the query repeats each part of its predicate. Where a condition leaves a column a few
//! known values, we try that part on each of them, and say it too if all pass.

use values::{Env, Type, Value};

use super::{
    Binder, Place, Typed,
    expression::boolean,
    joins::{Entry, alias},
    volatile::conjuncts,
};
use crate::{
    catalog::Table,
    plan::{Direct, Interest, Slot},
    sqlite::{estimates, names},
    syntax,
};

impl<'a> Binder<'a> {
    /// What follows from the condition that has just been noted.
    pub(super) fn implied_predicates(&mut self) -> Vec<Typed> {
        let membership = self.joins.membership.take();
        let is_partial = |entry: &Entry| {
            let table = self.catalog.table(entry.table.filter(|_| !self.is_outline)?);
            table
                .indexes
                .iter()
                .any(|it| it.predicate.is_some())
                .then(|| (table, alias(&entry.sql).to_owned()))
        };
        let mut implied = Vec::new();
        for (table, source) in Vec::from_iter(self.joins.entries.iter().filter_map(is_partial)) {
            let predicates = || table.indexes.iter().filter_map(|index| index.predicate.as_ref());
            for &at in std::collections::BTreeSet::from_iter(predicates().flat_map(|it| &it.columns)) {
                let column = Place::Source(&source).value(table, at);
                let Some(values) =
                    self.values_left(&column, estimates::is_category(table, at), membership.as_ref())
                else {
                    continue;
                };
                for predicate in predicates().filter(|it| it.columns.contains(&at)) {
                    implied.extend(
                        self.parts_passed(&predicate.text, (table, &source), at, &values).unwrap_or_default(),
                    );
                }
            }
        }
        implied
    }

    /// All that the column can be where the latest condition holds.
    fn values_left(
        &mut self,
        column: &Typed,
        is_category: bool,
        membership: Option<&(String, Typed, Vec<Typed>)>,
    ) -> Option<Vec<Value>> {
        let (condition, own) = (self.joins.conditions.last()?, &column.sql);
        let is_it = |value: &Typed| value.sql == *own && value.ty.collation() == column.ty.collation();
        let given = match (&condition.sides, membership) {
            (Some([left, right]), _) if is_it(left) => vec![right.clone()],
            (Some([left, right]), _) if is_it(right) => vec![left.clone()],
            (_, Some((sql, subject, list))) if *sql == condition.sql && is_it(subject) => list.clone(),
            _ if column.ty != Type::Bool => return None,
            _ if [own.clone(), format!("({own} IS 1)")].contains(&condition.sql) => {
                return Some(vec![true.into()]);
            }
            _ if [format!("(NOT {own})"), format!("({own} IS 0)")].contains(&condition.sql) => {
                return Some(vec![false.into()]);
            }
            _ => return None,
        };
        let mut values = Vec::new();
        for value in given {
            let is_alike = |ty: Type| {
                ty == column.ty || [ty, column.ty].iter().all(|it| matches!(it, Type::Text | Type::Varchar))
            };
            if !is_alike(value.ty.element().unwrap_or(value.ty)) || column.ty.is_array() {
                return None;
            }
            match self.known_value(&value, is_category)? {
                Value::Array(items) => values.extend(items),
                one => values.push(one),
            }
        }
        // NULL equals nothing.
        values.retain(|it| !it.is_null());
        Some(values)
    }

    /// A column of few values makes few plans, so only for such a one is an argument pinned.
    fn known_value(&mut self, value: &Typed, may_pin: bool) -> Option<Value> {
        let Direct::Slot(Slot::Argument(index)) = *value.direct.as_ref()? else {
            return value.direct.as_ref()?.immutable_value(&|_| None);
        };
        let is_plain = matches!(
            value.ty.element().unwrap_or(value.ty),
            Type::Bool | Type::Text | Type::Varchar | Type::Enum(_)
        );
        let bytes = (may_pin && is_plain).then(|| self.pin(index, Interest::Short))??;
        // The plan does not know the format. But no text of a boolean or an array begins with such a byte, and a string is the same in both.
        match bytes {
            [0 | 1, ..] if value.ty == Type::Bool || value.ty.is_array() => {
                value.ty.read_binary(bytes, &Env::default()).ok()
            }
            _ => value.ty.read_text(bytes, &Env::default()).ok(),
        }
    }

    /// The parts of a predicate that hold for each of these values of one column.
    fn parts_passed(
        &self,
        predicate: &str,
        (table, source): (&Table, &str),
        at: usize,
        values: &[Value],
    ) -> Option<Vec<Typed>> {
        let (whole, mut binder, mut passed) =
            (syntax::expression(predicate).ok()?, Binder::for_definition(self.catalog, true), Vec::new());
        binder.path = self.path.clone();
        for part in conjuncts(&whole) {
            let mut bound =
                |place| binder.over_row(part, table, place, "a definition").ok().map(Typed::tested);
            let (test, spelt) = (bound(Place::Input(0))?.direct?, bound(Place::Source(source))?.sql);
            let passes = |value: &Value| {
                let slot = |slot| matches!(slot, Slot::Input(own, _) if own == at).then(|| value.clone());
                test.immutable_value(&slot) == Some(true.into())
            };
            // A callback could fail on another row.
            if !spelt.contains(names::PREFIX)
                && values.iter().all(passes)
                && self.joins.conditions.last()?.sql != spelt
            {
                passed.push(boolean(spelt));
            }
        }
        Some(passed)
    }
}
