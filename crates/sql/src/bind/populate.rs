//! Replacing some of a row's fields, by their names, from JSON or an `hstore`. A trigger that serves many tables changes NEW so.

use sqlparser::ast::{self, Expr};
use values::{Coercion, Result, Type};

use super::{
    Binder, Field, Typed,
    volatile::{most_volatile, unrepeatable},
};

/// Whether it is a call that fills a row which may not be NULL.
pub fn has_base(name: &str, arguments: &[&Expr]) -> bool {
    let is_null = |expr: &Expr| matches!(expr, Expr::Value(it) if it.value == ast::Value::Null);
    name.ends_with("populate_record")
        && !matches!(arguments.first(), Some(Expr::Cast { expr, .. }) if is_null(expr))
}

impl Binder<'_> {
    /// `None` unless it is such a function or operator, on a row.
    pub(super) fn overlaid(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let ty = match name {
            "json_populate_record" => Type::Json,
            "jsonb_populate_record" => Type::Jsonb,
            "populate_record" | "#=" if self.catalog.extension("hstore").is_some() => Type::Hstore,
            _ => return Ok(None),
        };
        let [base @ Typed { ty: Type::Composite(_) | Type::Record, domain: None, .. }, source] = arguments
        else {
            return Ok(None);
        };
        if ty != Type::Hstore {
            return self.populated(base, source, ty).map(Some);
        } else if most_volatile(arguments).is_volatile() {
            return Err(unrepeatable("in an argument of populate_record"));
        } else if !values::can_cast(source.ty, ty, Coercion::Implicit) {
            return Ok(None);
        }
        let source = self.coerce(source.clone(), ty, Coercion::Implicit)?;
        let mut members = Vec::new();
        for Field { name, value: old, .. } in self.spread(base)? {
            let key = Typed::constant(name.as_str().into(), Type::Text);
            let text = self.operator(source.clone(), "->", key.clone())?;
            let new = self.coerce(text, old.ty, Coercion::Explicit)?;
            let is_given = self.operator(source.clone(), "?", key)?;
            let sql = format!("(CASE WHEN {} THEN {} ELSE {} END)", is_given.sql, new.sql, old.sql);
            members.push(Field::new(
                name,
                self.conform(Typed::new(sql, old.ty), old.declared(), Coercion::Assignment)?,
            ));
        }
        let row = match base.ty {
            Type::Record => self.anonymous(members),
            named => {
                self.composite(members.into_iter().map(|it| it.value).collect(), named, Coercion::Assignment)
            }
        }?;
        let exceptions = format!("WHEN {} IS NULL AND {} IS NULL THEN NULL", base.sql, source.sql);
        Ok(Some(Typed {
            nullable: true,
            ..row.moved_to(format!("(CASE {exceptions} ELSE {} END)", row.sql))
        }))
    }
}
