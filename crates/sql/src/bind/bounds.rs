//! Ranges of a column that a condition implies, so that an index can serve it.
//!
//! SQLite cannot see through a cast or into a pattern. So the condition stays as it is, and beside it
//! go comparisons of the bare column, which are true wherever it is and NULL wherever it is.

use values::{Type, Value};

use super::{
    Binder, Typed,
    coerce::call,
    expression::boolean,
    joins::{Entry, alias, aliases, is_column},
    scope::Clause,
};
use crate::{
    plan::{Direct, Interest, Slot},
    sqlite::names,
};

/// Whether it reads no column, can be worked out twice with one result, and lends no collation.
fn is_fixed(value: &Typed) -> bool {
    value.direct.is_some() && !value.volatility.is_volatile() && !value.sql.contains("COLLATE")
}

impl Binder<'_> {
    /// What `written[0] name written[1]` implies, given its operands as they were `cast` for the operator.
    pub(super) fn bounds(&mut self, name: &str, written: &[Typed], cast: &[Typed]) -> Vec<Typed> {
        let filters = matches!(self.scope().clause, Clause::WHERE | Clause::JOIN);
        let side = usize::from(
            is_fixed(&cast[0])
                || written[0].ty == cast[0].ty && written[1].ty != cast[1].ty && cast[1].ty.holds_moments(),
        );
        let (column, other) = (&written[side], &cast[1 - side]);
        let is_range = || {
            name != "="
                && column.ty != other.ty
                && other.ty.holds_moments()
                && self.may_look_up(column, other)
        };
        let is_indexed = || {
            name == "~~"
                && !column.sql.contains("COLLATE")
                && self.joins.entries.iter().any(|it| self.is_indexed(it, column))
        };
        if !filters
            || self.inline_literals
            || !(is_column(column) || is_indexed())
            || !(is_fixed(other) || is_range())
        {
            return Vec::new();
        }
        let bound = |builtin, flags: &[bool]| {
            let flags = flags.iter().map(|&flag| Typed::constant(flag.into(), Type::Bool));
            call(names::BUILTIN, builtin, &Vec::from_iter([other.clone()].into_iter().chain(flags)))
        };
        let compare = |operator, bound: String| boolean(format!("({} {operator} {bound})", column.sql));
        match (column.ty, other.ty) {
            (Type::Date | Type::Timestamp, Type::Timestamptz) | (Type::Date, Type::Timestamp) => {
                let ends = match name {
                    "=" => &[false, true][..],
                    "<" | "<=" | ">" | ">=" => &[name.starts_with('<') == (side == 0)],
                    _ => &[],
                };
                let end = |&is_upper: &bool| {
                    let flags = [is_upper, column.ty == Type::Date, other.ty == Type::Timestamptz];
                    compare(if is_upper { "<=" } else { ">=" }, bound("pg_moment_bound", &flags))
                };
                ends.iter().map(end).collect()
            }
            (Type::Text | Type::Varchar, Type::Text)
                if name == "~~" && side == 0 && self.has_prefix(other) =>
            {
                // A blob comes after all text.
                let upper = format!("coalesce({}, x'')", bound("pg_prefix_bound", &[true]));
                vec![compare(">=", bound("pg_prefix_bound", &[false])), compare("<", upper)]
            }
            _ => Vec::new(),
        }
    }

    /// Whether an index has the column, and could be searched for each value of another row's.
    fn may_look_up(&self, column: &Typed, other: &Typed) -> bool {
        let is_indexed = |entry: &Entry| {
            let found =
                self.column_of(entry, column).filter(|_| !aliases(&other.sql).contains(alias(&entry.sql)));
            found.is_some_and(|(table, at)| table.indexes.iter().any(|index| index.mentions(at)))
        };
        !other.volatility.is_volatile()
            && !["SELECT ", names::STORED].iter().any(|it| other.sql.contains(it))
            && self.joins.entries.iter().any(is_indexed)
    }

    /// Whether a pattern seems to begin with plain text. If not, its bounds would only mislead the planner.
    fn has_prefix(&mut self, pattern: &Typed) -> bool {
        let mut start = pattern.direct.as_ref();
        while let Some(Direct::Call(_, arguments)) = start {
            start = arguments.first();
        }
        match start {
            Some(Direct::Constant(Value::Text(text))) => !text.starts_with(['%', '_']),
            Some(&Direct::Slot(Slot::Argument(index))) => self.pin(index, Interest::Prefix).is_some(),
            _ => false,
        }
    }
}
