//! Statements that change the catalog, and SQLite's tables and indexes to match.
//!
//! They work on a copy of the catalog inside the transaction, so an error at any point leaves nothing
//! behind, and they may change the copy before they have checked everything.

mod alter;
mod constraint;
mod drop;
mod index;
mod regclass;
mod rename;
mod sequence;
mod table;
mod view;

use std::sync::Arc;

use sqlparser::ast::{self, Expr, Statement};
use values::{MAX_NAME_BYTES, Result, Type, Zone, fail};

use crate::{
    Answer,
    bind::{Binder, STORED, finish},
    catalog::{Catalog, Expression, Id, Part, Table},
    run::{Inputs, Runner},
    sqlite::layout,
    syntax::{self, Tree, refuse},
};

/// Each change of schema rewrites the catalog, and each connection loads all of it.
const MAX_RELATIONS: usize = 10_000;
/// What SQLite calls a table while it is being copied or renamed.
const OLD_TABLE: &str = "\"bucketbound old\"";

pub struct Definer<'a> {
    runner: Runner<'a>,
    pub catalog: Catalog,
}

impl<'a> Definer<'a> {
    pub fn new(runner: Runner<'a>, catalog: Catalog) -> Self {
        Self { runner, catalog }
    }

    /// Returns an answer only if it is not the usual one.
    pub fn define(&mut self, tree: &Tree) -> Result<Option<Answer>> {
        let statement = match tree {
            Tree::Parsed(statement) => &**statement,
            Tree::AlterSequence(alter) => return self.alter_sequence(alter).map(|()| None),
            Tree::Upkeep(_) | Tree::SetConstraints(..) => return Ok(None),
        };
        match statement {
            Statement::CreateTable(create) => return self.create_table(create),
            Statement::CreateIndex(create) => self.create_index(create),
            Statement::CreateView(create) => self.create_view(create),
            Statement::CreateSequence { temporary: true, .. } => refuse("a temporary sequence"),
            Statement::CreateSequence { if_not_exists, name, sequence_options, .. } => {
                let Some(name) = self.claim(name, *if_not_exists)? else { return Ok(None) };
                self.create_sequence(name, Type::Int8, sequence_options, None).map(drop)
            }
            Statement::AlterTable(alter) => self.alter_table(alter),
            Statement::AlterIndex {
                name,
                operation: ast::AlterIndexOperation::RenameIndex { index_name },
            } => self.rename(self.catalog.relation(&syntax::local(name)?)?.id(), index_name),
            Statement::Drop { object_type, if_exists, names, cascade, .. } => {
                self.drop(*object_type, names, *if_exists, *cascade)
            }
            Statement::Truncate(truncate) => self.truncate(truncate),
            Statement::Comment { object_type, object_name, comment, .. } => {
                self.comment(*object_type, object_name, comment.as_deref())
            }
            _ => unreachable!("the plan knows which statements are definitions"),
        }?;
        self.drop_stray_comments();
        Ok(None)
    }

    fn binder(&self) -> Binder<'_> {
        Binder::for_definition(&self.catalog, self.runner.connection.context().env.zone == Zone::UTC)
    }

    fn sqlite(&self, sql: &str) -> Result<()> {
        self.runner.connection.execute_once(sql)
    }

    /// Runs SQL that may call our functions, and returns whether it gave a row.
    fn run(&self, sql: &str) -> Result<bool> {
        self.runner.connection.context().catalog = Arc::new(self.catalog.clone());
        Ok(self.runner.first(&finish(sql), Inputs::default(), &[])?.is_some())
    }

    fn any_row(&self, table: &Table, condition: &str) -> Result<bool> {
        self.run(&format!("SELECT 1 FROM {} t WHERE {condition}", layout::table(table)))
    }

    /// The name for a new relation, or `None` if it is taken and that was expected.
    fn claim(&self, name: &ast::ObjectName, if_not_exists: bool) -> Result<Option<String>> {
        let name = syntax::local(name)?;
        if if_not_exists && self.catalog.find(&name).is_some() { Ok(None) } else { self.free(name).map(Some) }
    }

    /// Hands the name back, if a new relation can have it.
    fn free(&self, name: String) -> Result<String> {
        if self.catalog.find(&name).is_some() {
            fail!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
        }
        if self.catalog.relations().count() >= MAX_RELATIONS {
            fail!(
                LIMIT_EXCEEDED,
                "a database can have at most {MAX_RELATIONS} tables, indexes, views and sequences"
            );
        }
        Ok(name)
    }

    /// PostgreSQL's name for something that was given none, such as `invoices_number_key`.
    fn invent(&self, table: &str, columns: &[&str], label: &str) -> String {
        let columns = columns.join("_");
        let candidate = |attempt: usize| {
            let label = if attempt == 0 { label.into() } else { format!("{label}{attempt}") };
            let (mut table, mut columns) = (table, &*columns);
            while table.len() + columns.len() + usize::from(!columns.is_empty()) + 1 + label.len()
                > MAX_NAME_BYTES
            {
                let longer = if table.len() > columns.len() { &mut table } else { &mut columns };
                *longer = &longer[..longer.floor_char_boundary(longer.len() - 1)];
            }
            [table, columns, &label].into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("_")
        };
        let is_free = |name: &String| {
            self.catalog.find(name).is_none()
                && !self.catalog.tables.iter().any(|table| table.has_constraint(name))
        };
        (0..).map(candidate).find(is_free).expect("there are more numbers than names")
    }

    /// Checks an expression over one row of a table, and readies it for the catalog.
    fn row_expression(&self, expr: &Expr, table: Id, purpose: Purpose) -> Result<Expression> {
        let mut binder = self.binder();
        let value = binder.over_row(expr, self.catalog.table(table), STORED, purpose.clause())?;
        refuse_subquery(expr, purpose.clause())?;
        if purpose != Purpose::Check && binder.mutable_calls > 0 {
            fail!(INVALID_OBJECT_DEFINITION, "functions in {} must be marked IMMUTABLE", purpose.clause());
        }
        if matches!(purpose, Purpose::Check | Purpose::Predicate) {
            binder.require(value, Type::Bool, if purpose == Purpose::Check { "CHECK" } else { "WHERE" })?;
        }
        let mut columns: Vec<_> = binder.used.iter().filter_map(|part| part.column).collect();
        columns.sort_unstable();
        columns.dedup();
        Ok(Expression { text: syntax::stored(expr, syntax::expression)?, columns })
    }

    /// `table.column`
    fn column_named(&self, name: &ast::ObjectName) -> Result<Part> {
        let (Some(relation), column) = syntax::qualified(name)? else {
            fail!(SYNTAX_ERROR, "column name must be qualified")
        };
        let table = self.catalog.table_named(&relation)?;
        Ok(Part { relation: table.id, column: Some(table.position(&column)?) })
    }

    fn comment(
        &mut self,
        kind: ast::CommentObject,
        name: &ast::ObjectName,
        comment: Option<&str>,
    ) -> Result<()> {
        use ast::CommentObject::*;
        let part = match kind {
            Column => self.column_named(name)?,
            Table | View | Index | Sequence => {
                Part { relation: self.catalog.relation(&syntax::local(name)?)?.id(), column: None }
            }
            _ => return refuse(format_args!("COMMENT ON {kind}")),
        };
        self.catalog.comments.retain(|(own, _)| *own != part);
        self.catalog.comments.extend(comment.filter(|text| !text.is_empty()).map(|text| (part, text.into())));
        Ok(())
    }
}

/// What an expression over a row is for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Check,
    Key,
    Predicate,
    Generated,
}

impl Purpose {
    fn clause(self) -> &'static str {
        match self {
            Self::Check => "check constraints",
            Self::Key => "index expressions",
            Self::Predicate => "index predicates",
            Self::Generated => "column generation expressions",
        }
    }
}

fn refuse_subquery(expr: &Expr, clause: &str) -> Result<()> {
    struct Finder;
    impl ast::Visitor for Finder {
        type Break = ();
        fn pre_visit_query(&mut self, _: &ast::Query) -> std::ops::ControlFlow<()> {
            std::ops::ControlFlow::Break(())
        }
    }
    if ast::Visit::visit(expr, &mut Finder).is_break() {
        refuse(format_args!("a subquery in {clause}"))
    } else {
        Ok(())
    }
}
