//! The members of a WITH. They become SQLite's own, unless something in the statement writes: then
//! `write` has each of them run beforehand.

use sqlparser::ast::{self, SetExpr, SetOperator};
use values::{Result, SqlError, fail};

use super::{Binder, Field, scope::rename};
use crate::{
    catalog::no_relation,
    syntax::{self, refuse},
};

/// A member of a WITH.
pub struct CommonTable {
    pub name: String,
    pub fields: Vec<Field>,
    pub rows: Rows,
    pub references: usize,
}

#[derive(Clone)]
pub enum Rows {
    /// SQLite has it under this name, and copies so many bytes' worth for each use.
    Named(String, usize),
    /// It is run beforehand, as the plan's member at this index.
    Member(usize),
    /// It writes, and has no RETURNING.
    None,
}

/// In WITH RECURSIVE a member may read a later one, which looks to us like a table that is missing.
fn refuse_forward_reference<T>(with: &ast::With, error: SqlError) -> Result<T> {
    if with.recursive
        && with.cte_tables.iter().any(|cte| error == no_relation(&syntax::name(&cte.alias.name)))
    {
        return refuse("reading a WITH query before it is defined");
    }
    Err(error)
}

impl Binder<'_> {
    /// Makes the members of a query's WITH known, and returns their definitions.
    pub(super) fn with_clause(&mut self, query: &ast::Query) -> Result<Vec<String>> {
        let (Some(with), first) = (&query.with, self.common_tables.len()) else { return Ok(Vec::new()) };
        let members = with.cte_tables.iter().map(|cte| self.common_table(cte, with.recursive, first));
        members.collect::<Result<_>>().or_else(|error| refuse_forward_reference(with, error))
    }

    /// Makes a member of a WITH known, and returns its definition. Its siblings start at `first`.
    pub(super) fn common_table(&mut self, cte: &ast::Cte, recursive: bool, first: usize) -> Result<String> {
        let name = format!("\"with {}\"", self.new_source());
        let (volatile_calls, copied_bytes) = (self.volatile_calls, self.copied_bytes);
        let plain =
            cte.query.with.is_none() && cte.query.order_by.is_none() && cte.query.limit_clause.is_none();
        let sql = match &*cte.query.body {
            SetExpr::SetOperation { left, op: op @ SetOperator::Union, set_quantifier, right }
                if recursive && plain =>
            {
                let anchor = self.body(left).and_then(|anchor| self.resolve_outputs(anchor))?;
                let mut anchor = self.open(anchor);
                anchor.outputs.iter_mut().for_each(|field| field.value.nullable = true);
                self.declare(cte, anchor.outputs.clone(), Rows::Named(name.clone(), 0), first)?;
                let step = self.body(right)?;
                let mut step = self.open(step);
                let operator = self.reconcile(&mut anchor, op, set_quantifier, &mut step)?;
                let declared = self.common_tables.pop().expect("it was declared above");
                let changed = |(old, new): (&Field, &Field)| old.value.ty != new.value.ty;
                if declared.references > 0 && declared.fields.iter().zip(&anchor.outputs).any(changed) {
                    fail!(
                        DATATYPE_MISMATCH,
                        "recursive query \"{}\" has other types than its non-recursive term",
                        declared.name
                    );
                }
                self.declare(cte, anchor.outputs.clone(), Rows::Named(name.clone(), 0), first)?;
                format!("{} {operator} {}", anchor.sql(), step.sql())
            }
            _ => {
                let query = self.subquery(&cte.query)?;
                self.declare(cte, query.outputs.clone(), Rows::Named(name.clone(), 0), first)?;
                query.sql()
            }
        };
        let declared = self.common_tables.last_mut().expect("it was declared above");
        declared.rows = Rows::Named(name.clone(), sql.len() + self.copied_bytes - copied_bytes);
        let once = self.volatile_calls > volatile_calls;
        Ok(format!("{name} AS {}({sql})", if once { "MATERIALIZED " } else { "" }))
    }

    pub(super) fn declare(
        &mut self,
        cte: &ast::Cte,
        mut fields: Vec<Field>,
        rows: Rows,
        first: usize,
    ) -> Result<()> {
        let name = syntax::name(&cte.alias.name);
        if self.common_tables[first..].iter().any(|sibling| sibling.name == name) {
            fail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
        }
        rename(&mut fields, &cte.alias)?;
        self.common_tables.push(CommonTable { name, fields, rows, references: 0 });
        Ok(())
    }
}
