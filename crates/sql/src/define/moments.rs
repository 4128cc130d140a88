//! Dates and times in a definition. PostgreSQL reads them once, by the session's zone and `DateStyle`. We keep the
//! text, so one that another session would read otherwise is respelt. That needs its type to be plain to see.

use sqlparser::ast::{self, Expr};
use syntax::walk::{Edit, Walk};
use values::{Env, Result, SqlError, Type, Zone};

use super::{Definer, regclass::literal};
use crate::{catalog::Table, syntax};

impl Definer<'_> {
    pub(super) fn reads_moments_as_stored(&self) -> bool {
        let env = &self.runner.connection.context().env;
        env.zone == Zone::UTC && env.date_order == Default::default()
    }

    pub(super) fn respell_moment(&self, literal: Option<&mut ast::Value>, ty: Type) {
        let Some(literal) = literal.filter(|_| ty.holds_moments() && !self.reads_moments_as_stored()) else {
            return;
        };
        // A word such as `now` is a mistake in a definition, and stays refused.
        if let Some(text) = literal.clone().into_string().filter(|text| text.contains(char::is_numeric))
            && let Ok(value) = ty.parse_text(&text, &self.runner.connection.context().env)
        {
            *literal = ast::Value::SingleQuotedString(ty.to_text(&value, &Env::default()));
        }
    }

    /// The text to store for a trigger's WHEN, which is bound anew for each writer. So every such constant is read now, `today` too.
    pub(super) fn settled_condition(&self, table: &Table, written: &Expr) -> Result<String> {
        let mut tree = self.qualified(written)?.into_owned();
        let text = syntax::stored(&tree, syntax::expression)?;
        let mut unsettled = crate::bind::trigger_condition(&self.catalog, table, &text)?.unsettled;
        while let Some((text, ty)) = unsettled.first().cloned() {
            let value = ty.parse_text(&text, &self.runner.connection.context().env)?;
            let (mut places, settled) =
                (0, ast::Value::SingleQuotedString(ty.to_text(&value, &Env::default())));
            tree.edit(|part| {
                let own = match part {
                    Edit::Expr(Expr::Value(own)) => &mut own.value,
                    Edit::Expr(Expr::TypedString(typed)) => &mut typed.value.value,
                    _ => return,
                };
                if own.clone().into_string().as_ref() == Some(&text) {
                    (*own, places) = (settled.clone(), places + 1);
                }
            });
            if places == 0 || unsettled.extract_if(.., |it| it.0 == text && it.1 == ty).count() < places {
                let hint = "Write the year first, and a time with its offset.";
                return Err(SqlError::unsupported(format_args!("'{text}' in a trigger's condition"), hint));
            }
        }
        syntax::stored(&tree, syntax::expression)
    }

    /// Those that are cast, or are compared with a column of `table`.
    pub(super) fn respell_moments(&self, tree: &mut impl Walk, table: Option<&Table>) {
        let of_type = |written: &_| syntax::data_type(written).map_or(Type::Unknown, |(ty, _)| ty);
        let of_column = |expr: &Expr| match (expr, table) {
            (Expr::Identifier(name), Some(table)) => {
                table.position(&syntax::name(name)).map_or(Type::Unknown, |at| table.columns[at].ty)
            }
            _ => Type::Unknown,
        };
        tree.edit(|part| match part {
            Edit::ExprEnd(Expr::Cast { expr, data_type, kind: _, format: _ }) => {
                self.respell_moment(literal(expr), of_type(data_type))
            }
            Edit::ExprEnd(Expr::TypedString(typed)) => {
                self.respell_moment(Some(&mut typed.value.value), of_type(&typed.data_type))
            }
            Edit::ExprEnd(Expr::BinaryOp { left, op, right }) if op.to_string().contains(['<', '=', '>']) => {
                self.respell_moment(literal(right), of_column(left));
                self.respell_moment(literal(left), of_column(right));
            }
            Edit::ExprEnd(Expr::Between { expr, low, high, negated: _ }) => {
                [low, high].into_iter().for_each(|bound| self.respell_moment(literal(bound), of_column(expr)))
            }
            _ => {}
        });
    }
}
