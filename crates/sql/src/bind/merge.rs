//! MERGE. SQLite joins the source to the table, and the runner picks a clause for each row of that.

use sqlparser::ast::{self, MergeAction, MergeClauseKind, MergeInsertKind, MergeUpdateKind, TableWithJoins};
use values::{Result, fail};

use super::{
    Binder, Place, Typed,
    clauses::{self, Named, foreign},
    finish, join,
    scope::{Clause, Namespace, Scope},
    target::Target,
    writer::assignment,
};
use crate::{
    catalog::Relation,
    plan::{Slot, Then, When, WriteKind},
    sqlite::layout,
    syntax::{self, refuse},
};

impl<'a> Binder<'a> {
    pub(super) fn merge(&mut self, merge: &ast::Merge) -> Result<(Target<'a>, WriteKind)> {
        let ast::Merge {
            merge_token: _,
            optimizer_hints: _,
            into: true,
            table,
            source,
            on,
            clauses,
            output: None,
        } = merge
        else {
            return foreign();
        };
        let Named { name, alias, arguments: None, with_ordinality: false, is_only } = Named::of(table)?
        else {
            fail!(SYNTAX_ERROR, "only a table can be changed");
        };
        check_reachable(clauses)?;
        let relation = self.catalog.find(&syntax::object_name(name)?, &self.path);
        if relation.is_some_and(|it| !matches!(it, Relation::Table(table) if table.query.is_none())) {
            return refuse("MERGE into anything but a table");
        }
        let target = self.target(name, None)?;
        let name = alias.map(clauses::alias).transpose()?.map_or(target.name.clone(), |(alias, _)| alias);
        let (table, own) = (target.table, self.new_source());
        self.note_indexes(table);
        self.joins = Default::default();
        self.joins.first_site = self.sites.len();
        let mut joined = format!("{} {own}", self.rows_of(table, is_only)?);
        if target.policies.is_some() {
            joined = super::barrier::around(&joined, Some(table), "1");
        }
        self.note_entry(&joined, Some(table.id), [&table.name, &name]);
        let source = [TableWithJoins { relation: source.clone(), joins: Vec::new() }];
        let (mut from, mut source) = self.sources(&source, None, Namespace::default())?;

        let schema = self.schema_of(&target, &name).filter(|_| alias.is_none());
        let mut both = self.target_row(&target, &name, Place::Source(&own))?.0.in_schema(schema);
        both.extend(source.clone())?;
        let inserts = clauses.iter().any(|clause| matches!(clause.action, MergeAction::Insert(_)));
        let (on, _) = self.within(Scope::new(both, Clause::JOIN), |binder| {
            // A row of the source that fails ON is then of no use.
            if !inserts && binder.has_inlets() && !binder.may_have_effects(&**on) {
                binder.unlisted(|binder| binder.filter(on, "JOIN/ON"))?;
                binder.fill_inlets(&mut from, &mut String::new())?;
            }
            binder.condition(on, "JOIN/ON")
        })?;
        self.keep_orders(&mut from, &mut String::new(), false)?;
        self.sites.shuffle(self.sites.since(self.joins.first_site));
        let mut inputs = Vec::from_iter(
            (0..layout::row_types(table).len()).map(|at| Place::Source(&own).value(table, at)),
        );
        for field in source.fields_mut() {
            let known = inputs.iter().position(|input| input.sql == field.value.sql);
            let (at, ty) = (known.unwrap_or(inputs.len()), field.value.ty);
            inputs.extend(known.is_none().then(|| field.value.clone()));
            let slot = Typed::slot(Slot::Input(at, ty), ty);
            field.value = Typed { direct: slot.direct, nullable: true, ..field.value.moved_to(slot.sql) };
        }
        let mut both = self.target_row(&target, &name, Place::Input(0))?.0.in_schema(schema);
        both.overlay(source.clone());

        let mut bound = Vec::new();
        for clause in clauses {
            let names = if clause.clause_kind == MergeClauseKind::Matched { &both } else { &source };
            let when = |binder: &mut Self| binder.row_by_row(|binder| binder.when(&target, clause));
            bound.push(self.within(Scope::new(names.clone(), Clause::UPDATE), when)?.0);
        }
        self.blank_unread(&mut inputs, layout::row_types(table).len());
        let list = join(inputs.iter().map(|input| &input.sql), ", ");
        let sql = format!("SELECT {list} FROM {} LEFT JOIN {joined} ON {}", from.join(", "), on.tested().sql);
        let sql = self.hide_unreadable(&target, &own, sql)?;
        Ok((target, WriteKind::Merge(finish(&sql), inputs.iter().map(|input| input.ty).collect(), bound)))
    }

    fn when(&mut self, target: &Target<'a>, clause: &ast::MergeClause) -> Result<When> {
        let ast::MergeClause { when_token: _, clause_kind, predicate, action } = clause;
        let is_matched = match clause_kind {
            MergeClauseKind::Matched => true,
            MergeClauseKind::NotMatched => false,
            MergeClauseKind::NotMatchedByTarget | MergeClauseKind::NotMatchedBySource => {
                fail!(SYNTAX_ERROR, "syntax error at or near \"BY\"")
            }
        };
        let condition = predicate.as_ref().map(|predicate| self.condition(predicate, "WHEN")).transpose()?;
        let then = match action {
            MergeAction::Insert(ast::MergeInsertExpr {
                insert_token: _,
                columns,
                kind_token: _,
                kind: MergeInsertKind::Values(values),
                insert_predicate: None,
            }) if let [row] = &values.rows[..] => Then::Insert(self.given_row(target, columns, row, None)?),
            MergeAction::Update(ast::MergeUpdateExpr {
                update_token: _,
                kind: MergeUpdateKind::Set(assignments),
                update_predicate: None,
                delete_predicate: None,
            }) => {
                let (columns, values) = self.assignments(target, assignments)?;
                Then::Update(
                    values.into_iter().map(Typed::into_scalar).collect(),
                    assignment(target.table, columns),
                )
            }
            MergeAction::Delete { delete_token: _ } => Then::Delete,
            MergeAction::DoNothing { do_token: _, nothing_token: _ } => Then::Nothing,
            MergeAction::Insert(_) | MergeAction::Update(_) => return foreign(),
        };
        Ok(When { is_matched, condition: condition.map(Typed::into_scalar), then })
    }
}

fn check_reachable(clauses: &[ast::MergeClause]) -> Result<()> {
    let mut exhausted = Vec::new();
    for clause in clauses {
        if exhausted.contains(&&clause.clause_kind) {
            fail!(SYNTAX_ERROR, "unreachable WHEN clause specified after unconditional WHEN clause");
        }
        exhausted.extend(clause.predicate.is_none().then_some(&clause.clause_kind));
    }
    Ok(())
}
