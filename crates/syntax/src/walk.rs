//! Going through every part of a syntax tree.
//!
//! The parsing library compiles its whole traversal again for each type of visitor. So there are only two, both
//! private, and they hand each part to a `dyn` closure.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Expr, ObjectName, Query, TableFactor};
use values::Result;

/// What a walk meets. A part comes before those inside it, and its end after them.
#[derive(Clone, Copy)]
pub enum Met<'t> {
    Query(&'t Query),
    QueryEnd(&'t Query),
    Expr(&'t Expr),
    ExprEnd(&'t Expr),
    Factor(&'t TableFactor),
    Relation(&'t ObjectName),
}

/// The same, for a walk that may change the tree.
pub enum Edit<'t> {
    Query(&'t mut Query),
    Expr(&'t mut Expr),
    ExprEnd(&'t mut Expr),
    Factor(&'t mut TableFactor),
    FactorEnd(&'t mut TableFactor),
}

pub trait Walk {
    fn walk(&self, visit: &mut dyn FnMut(Met) -> ControlFlow<()>) -> ControlFlow<()>;

    fn walk_mut(&mut self, visit: &mut dyn FnMut(Edit) -> ControlFlow<()>) -> ControlFlow<()>;

    /// Stops at the first part that `is_it`.
    fn has(&self, mut is_it: impl FnMut(Met) -> bool) -> bool {
        self.walk(&mut |part| stop_if(is_it(part))).is_break()
    }

    fn check(&self, mut check: impl FnMut(Met) -> Result<()>) -> Result<()> {
        let mut outcome = Ok(());
        self.has(|part| {
            outcome = check(part);
            outcome.is_err()
        });
        outcome
    }

    fn edit(&mut self, mut edit: impl FnMut(Edit)) {
        let _ = self.walk_mut(&mut |part| {
            edit(part);
            ControlFlow::Continue(())
        });
    }

    fn try_edit(&mut self, mut edit: impl FnMut(Edit) -> Result<()>) -> Result<()> {
        let mut outcome = Ok(());
        let _ = self.walk_mut(&mut |part| {
            outcome = edit(part);
            stop_if(outcome.is_err())
        });
        outcome
    }
}

fn stop_if(is_done: bool) -> ControlFlow<()> {
    if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

struct Reader<'v>(&'v mut dyn FnMut(Met) -> ControlFlow<()>);
struct Editor<'v>(&'v mut dyn FnMut(Edit) -> ControlFlow<()>);

macro_rules! hand_on {
    ($($method:ident($part:ty) => $wrap:path;)+) => {
        type Break = ();
        $(fn $method(&mut self, part: $part) -> ControlFlow<()> {
            self.0($wrap(part))
        })+
    };
}

impl ast::Visitor for Reader<'_> {
    hand_on! {
        pre_visit_query(&Query) => Met::Query;
        post_visit_query(&Query) => Met::QueryEnd;
        pre_visit_expr(&Expr) => Met::Expr;
        post_visit_expr(&Expr) => Met::ExprEnd;
        pre_visit_table_factor(&TableFactor) => Met::Factor;
        pre_visit_relation(&ObjectName) => Met::Relation;
    }
}

impl ast::VisitorMut for Editor<'_> {
    hand_on! {
        pre_visit_query(&mut Query) => Edit::Query;
        pre_visit_expr(&mut Expr) => Edit::Expr;
        post_visit_expr(&mut Expr) => Edit::ExprEnd;
        pre_visit_table_factor(&mut TableFactor) => Edit::Factor;
        post_visit_table_factor(&mut TableFactor) => Edit::FactorEnd;
    }
}

/// A generic implementation would be compiled in each crate that used it.
macro_rules! roots {
    ($($root:ident)+) => {$(
        impl Walk for ast::$root {
            #[inline(never)]
            fn walk(&self, visit: &mut dyn FnMut(Met) -> ControlFlow<()>) -> ControlFlow<()> {
                ast::Visit::visit(self, &mut Reader(visit))
            }

            #[inline(never)]
            fn walk_mut(&mut self, visit: &mut dyn FnMut(Edit) -> ControlFlow<()>) -> ControlFlow<()> {
                ast::VisitMut::visit(self, &mut Editor(visit))
            }
        }
    )+};
}

roots!(Cte Expr NamedWindowDefinition OrderByExpr Query SelectItem SetExpr Statement);

impl<T: Walk> Walk for Box<T> {
    fn walk(&self, visit: &mut dyn FnMut(Met) -> ControlFlow<()>) -> ControlFlow<()> {
        T::walk(self, visit)
    }

    fn walk_mut(&mut self, visit: &mut dyn FnMut(Edit) -> ControlFlow<()>) -> ControlFlow<()> {
        T::walk_mut(self, visit)
    }
}
