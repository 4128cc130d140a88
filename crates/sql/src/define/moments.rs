//! Dates and times in a definition. PostgreSQL reads them once, by the session's zone and `DateStyle`. We keep the
//! text, so one that another session would read otherwise is respelt. That needs its type to be plain to see.

use sqlparser::ast::{self, Expr};
use syntax::walk::{Edit, Walk};
use values::{Env, Type, Zone};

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

    /// Those that are cast, or are compared with a column of `table`.
    pub(super) fn respell_moments(&self, tree: &mut impl Walk, table: Option<&Table>) {
        let of_type = |written: &_| syntax::data_type(written).map_or(Type::Unknown, |(ty, _)| ty);
        let named = |name: &ast::Ident| Some(table?.columns[table?.position(&syntax::name(name)).ok()?].ty);
        let of_column = |expr: &Expr| {
            let ty = match expr {
                Expr::Identifier(name) => named(name),
                // As in `OLD.day`.
                Expr::CompoundIdentifier(parts) if let [row, name] = &parts[..] => {
                    named(name).filter(|_| ["old", "new"].contains(&&*syntax::name(row)))
                }
                _ => None,
            };
            ty.unwrap_or(Type::Unknown)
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
