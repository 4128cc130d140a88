//! The system columns of a table, as far as applications use them.
//!
//! A `ctid` here is whatever identifies the row: its primary key, or its rowid. So it can be compared with another of
//! the same table, which is how rows are deleted in batches and duplicates removed. It cannot be shown or kept.

use sqlparser::ast::{BinaryOperator, Expr, InTarget};
use values::{Result, SqlError, Type};

use super::{
    Binder, Field, Place, Typed, join,
    partitions::PARTITION_ID,
    scope::{Entry, Kind},
};
use crate::{
    catalog::Relation,
    sqlite::{layout, names},
    syntax,
};

fn misused() -> SqlError {
    SqlError::unsupported("this use of ctid", "Compare it only with another ctid, or use the primary key.")
}

impl Typed {
    pub(super) fn check_is_value(&self) -> Result<()> {
        if self.is_locator { Err(misused()) } else { Ok(()) }
    }
}

impl Binder<'_> {
    /// `None` unless we have this column, and the entry is a table that SQLite is reading.
    pub(super) fn system_column(&self, entry: &Entry, name: &str) -> Option<Field> {
        let first = entry.fields.first().filter(|_| {
            ["ctid", "tableoid"].contains(&name) && matches!(entry.kind, Kind::Stored | Kind::Outer)
        })?;
        let Relation::Table(table) = self.catalog.find_id(first.origin?.relation)? else { return None };
        let alias = first.value.sql.split_once('.')?.0;
        let place = Place::Source(alias);
        let own = table.live_columns().map(|(at, _)| place.value(table, at).sql);
        if own.ne(entry.fields.iter().map(|field| field.value.sql.clone()))
            || (self.stored.is_some() && !self.is_in_function)
        {
            return None;
        }
        // No privilege on single columns covers these.
        let reading = first.reading.map(|(need, _)| (need, u16::MAX));
        if name == "tableoid" {
            let key = place.value(table, layout::locator(table)[0]).sql;
            let is_union = self
                .joins
                .entries
                .iter()
                .any(|it| it.sql.starts_with('(') && super::joins::alias(&it.sql) == alias);
            let id = if table.is_partitioned() {
                is_union.then(|| format!("{alias}.{PARTITION_ID}"))?
            } else {
                format!("iif({key} IS NULL, NULL, {})", table.id)
            };
            let field =
                Field::new(name, Typed::new(format!("{}('pg_oid_of_id', {id})", names::BUILTIN), Type::Oid));
            return Some(Field { source: Some((table.id, -6)), reading, ..field });
        }
        let value =
            match &Vec::from_iter(layout::locator(table).into_iter().map(|at| place.value(table, at)))[..] {
                [only] => only.clone(),
                keys => {
                    let spelt = join(keys.iter().map(|key| format!("quote({})", key.sql)), " || ',' || ");
                    Typed::new(format!("iif({} IS NULL, NULL, {spelt})", keys[0].sql), Type::Text)
                }
            };
        self.has_keyed_locator.update(|has| has || table.primary_key().is_some() || table.is_partitioned());
        Some(Field { reading, ..Field::new(name, Typed { is_locator: true, nullable: true, ..value }) })
    }

    pub(super) fn check_locators_have_order(&self) -> Result<()> {
        if self.has_keyed_locator.get() {
            return Err(SqlError::unsupported(
                "the order of ctid in a table with a primary key or partitions",
                "Choose the rows by the key, or by a column with their time.",
            ));
        }
        Ok(())
    }

    /// For an expression that had so many `ctid`s among its operands.
    #[inline(never)]
    pub(super) fn check_locators(&self, expr: &Expr, count: usize, value: &mut Typed) -> Result<()> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let asks_order = match expr {
            Expr::BinaryOp { op: Lt | LtEq | Gt | GtEq, .. } => true,
            Expr::Function(call) => {
                matches!(&*syntax::qualified(&call.name)?.1, "min" | "max" | "row_number")
            }
            _ => false,
        };
        if asks_order {
            self.check_locators_have_order()?;
        }
        match expr {
            Expr::Nested(_) | Expr::Subquery(_) | Expr::Exists { .. } => {}
            Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. }
            | Expr::In { target: InTarget::Subquery(_), .. }
            | Expr::AnyOp { .. }
            | Expr::AllOp { .. }
                if count > 1 =>
            {
                value.is_locator = false
            }
            Expr::Function(call) => match &*syntax::qualified(&call.name)?.1 {
                "min" | "max" | "array_agg" => value.is_locator = true,
                "array" | "count" | "row_number" => {}
                _ => return Err(misused()),
            },
            _ => return Err(misused()),
        }
        Ok(())
    }
}
