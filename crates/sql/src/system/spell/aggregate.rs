//! Calls of aggregates and window functions.

use sqlparser::ast::{self, Expr, FunctionArgumentClause, WindowFrameBound, WindowFrameUnits, WindowType};
use values::{Type, quote_identifier as quote};

use super::{Shape, Speller, Spelt, list, view::order_of};
use crate::{bind::plain_arguments, syntax};

impl Speller<'_> {
    pub(super) fn aggregate(
        &mut self,
        name: &str,
        call: &ast::Function,
        given: &ast::FunctionArgumentList,
    ) -> Option<Spelt> {
        let (mut inside, ty) = match name {
            "count" if given.to_string() == "*" => ("*".to_owned(), Type::Int8),
            _ => {
                let values = self.expressions(plain_arguments(&given.args).ok()?)?;
                self.typed_call(name, values).map(|(values, ty)| (list(&values), ty))?
            }
        };
        if given.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct) {
            inside.insert_str(0, "DISTINCT ");
        }
        for clause in &given.clauses {
            let FunctionArgumentClause::OrderBy(keys) = clause else { return None };
            inside += &format!(" ORDER BY {}", self.sort_keys(keys)?);
        }
        let mut text = format!("{name}({inside})");
        if let Some(filter) = &call.filter {
            text += &format!(" FILTER (WHERE {})", self.typed(filter, Type::Bool)?.text);
        }
        match &call.over {
            None => {}
            Some(WindowType::NamedWindow(name)) => text += &format!(" OVER {}", quote(&syntax::name(name))),
            // PostgreSQL would call it by the name that the same window has.
            Some(WindowType::WindowSpec(window)) if self.scope?.windows.contains(&format!("({window})")) => {
                return None;
            }
            Some(WindowType::WindowSpec(window)) => text += &format!(" OVER {}", self.window(window)?),
        }
        Some(Spelt::new(text, ty, Shape::Atom))
    }

    /// The arguments with their casts, and the result's type.
    fn typed_call(&mut self, name: &str, values: Vec<Spelt>) -> Option<(Vec<Spelt>, Type)> {
        let first = values.first().map(|value| value.ty);
        let (types, result) = match name {
            "row_number" | "rank" | "dense_rank" => (Vec::new(), Type::Int8),
            "percent_rank" | "cume_dist" => (Vec::new(), Type::Float8),
            "ntile" => (vec![Type::Int4], Type::Int4),
            "lag" | "lead" | "first_value" | "last_value" | "nth_value" => {
                let ty =
                    values::common_type("", &[first?, values.get(2).map_or(first?, |default| default.ty)])
                        .ok()?;
                (vec![ty, Type::Int4, ty], ty)
            }
            _ => {
                let aggregate =
                    values::aggregate(name, &Vec::from_iter(values.iter().map(|value| value.ty))).ok()?;
                return Some((self.fit(values, &aggregate.args, aggregate.untyped_from)?, aggregate.result));
            }
        };
        Some((self.fit(values, &types, types.len())?, result))
    }

    fn sort_keys(&mut self, keys: &[ast::OrderByExpr]) -> Option<String> {
        Some(
            keys.iter()
                .map(|key| Some(self.key(&key.expr)? + order_of(key)?))
                .collect::<Option<Vec<_>>>()?
                .join(", "),
        )
    }

    pub(super) fn window(&mut self, window: &ast::WindowSpec) -> Option<String> {
        let mut parts = Vec::from_iter(window.window_name.iter().map(|name| quote(&syntax::name(name))));
        if !window.partition_by.is_empty() {
            let keys = window.partition_by.iter().map(|key| self.key(key)).collect::<Option<Vec<_>>>()?;
            parts.push(format!("PARTITION BY {}", keys.join(", ")));
        }
        if !window.order_by.is_empty() {
            parts.push(format!("ORDER BY {}", self.sort_keys(&window.order_by)?));
        }
        if let Some(ast::WindowFrame { units, start_bound, end_bound, .. }) = &window.window_frame {
            let is_plain = |bound: &WindowFrameBound| match bound {
                WindowFrameBound::Preceding(Some(count)) | WindowFrameBound::Following(Some(count)) => {
                    *units != WindowFrameUnits::Range
                        && matches!(**count, Expr::Value(_))
                        && count.to_string().parse::<i32>().is_ok()
                }
                _ => true,
            };
            [start_bound].into_iter().chain(end_bound).all(is_plain).then_some(())?;
            parts.push(match end_bound {
                Some(end) => format!("{units} BETWEEN {start_bound} AND {end}"),
                None => format!("{units} {start_bound}"),
            });
        }
        Some(format!("({})", parts.join(" ")))
    }
}
