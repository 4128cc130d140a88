//! The rows that INSERT and COPY propose, and what ON CONFLICT makes of them.

use sqlparser::ast::{self, ConflictTarget, Expr, InsertOverriding, OnConflictAction, SetExpr};
use values::{Result, Type, fail};

use super::{
    Binder, Field, Place, Typed,
    clauses::{Clauses, Insert},
    expression::is_default,
    finish,
    scope::{Clause, Namespace, Scope},
    write::{copied_columns, targets},
    writer::assignment,
};
use crate::{
    Column,
    catalog::{self, Fill, Table},
    plan::{NewRows, OnConflict, Scalar, Slot, Upsert, WriteKind},
    sqlite::layout,
    syntax::{self, refuse},
};

impl Binder<'_> {
    pub(super) fn insert(
        &mut self,
        table: &Table,
        name: String,
        insert: &Insert,
    ) -> Result<(WriteKind, Option<Vec<Field>>)> {
        let earlier_constants = self.constants.found.len();
        let source = self.new_rows(table, insert)?;
        // Each of these rows is worked out anyway, and only a draw for an earlier one could tell when.
        if let NewRows::Values(rows) = &source
            && !rows[..rows.len() - 1].iter().flatten().any(Scalar::draws)
        {
            self.constants.found.truncate(earlier_constants);
        }
        let earlier_reads = self.reads.len();
        let on_conflict = insert
            .on_conflict
            .map(|clause| self.row_by_row(|binder| binder.on_conflict(table, &name, clause)))
            .transpose()?;
        let names = Namespace::of_table(name, table, Place::Input(0));
        let returning = self.returning(insert.returning, names)?;
        // Conflicts are settled row by row, so a subquery would see the rows before, as it must not.
        let is_one_row = matches!(&source, NewRows::Values(rows) if rows.len() == 1);
        if on_conflict.is_some() && !is_one_row && self.reads[earlier_reads..].contains(&table.id) {
            return refuse(
                "reading a table in ON CONFLICT or RETURNING while upserting several rows into it",
            );
        }
        Ok((WriteKind::Insert(source, on_conflict), returning))
    }

    fn new_rows(&mut self, table: &Table, insert: &Insert) -> Result<NewRows> {
        let named = insert.columns.iter().map(syntax::local).collect::<Result<Vec<_>>>()?;
        let (targets, fills) = (targets(table, &named)?, self.fills(table)?);
        let row = |binder: &mut Self, values: Vec<Option<Typed>>| {
            if values.len() > targets.len() {
                fail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
            } else if values.len() < named.len() {
                fail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
            }
            binder.new_row(table, &fills, targets.iter().copied().zip(values), insert.overriding)
        };
        let source = match insert.source.map(Clauses::of).transpose()? {
            None => NewRows::Values(vec![row(self, Vec::new())?]),
            Some(query)
                if let SetExpr::Values(values) = query.body
                    && query.is_bare() =>
            {
                NewRows::Values(self.value_rows(values, |binder, exprs| {
                    let values = (exprs.iter().enumerate())
                        .map(|(at, expr)| {
                            binder.unless_default(expr, targets.get(at).map(|&at| table.columns[at].ty))
                        })
                        .collect::<Result<_>>()?;
                    row(binder, values)
                })?)
            }
            Some(query) => {
                let query = self.query_of(&query)?;
                let input = |(at, value): (usize, Typed)| match value.ty {
                    Type::Unknown => Some(value),
                    ty => Some(Typed {
                        typmod: value.typmod,
                        alias: value.alias,
                        ..Typed::slot(Slot::Input(at, ty), ty)
                    }),
                };
                let row = row(self, query.values().into_iter().enumerate().map(input).collect())?;
                let types = query.outputs.iter().map(|field| field.value.ty).collect();
                NewRows::Query(finish(&query.sql()), types, row)
            }
        };
        Ok(source)
    }

    pub(super) fn copy(&mut self, table: &Table, columns: &[ast::Ident]) -> Result<NewRows> {
        let targets = copied_columns(table, columns)?;
        self.parameters = targets.iter().map(|&at| table.columns[at].ty).collect();
        let described = |column: &catalog::Column| Column {
            name: column.name.as_str().into(),
            oid: column.ty.oid(),
            modifier: column.typmod.0,
        };
        self.copied = Some(targets.iter().map(|&at| described(&table.columns[at])).collect());
        let fields = targets.iter().enumerate().map(|(at, &target)| {
            let ty = table.columns[target].ty;
            (target, Some(Typed::slot(Slot::Input(at, ty), ty)))
        });
        let fills = self.fills(table)?;
        Ok(NewRows::Copy(self.new_row(table, &fills, fields, Some(&InsertOverriding::System))?))
    }

    pub(super) fn unless_default(
        &mut self,
        expr: &Expr,
        target: Option<values::Type>,
    ) -> Result<Option<Typed>> {
        if let Some(ty) = target
            && let Some(row) = self.row_for(expr, ty, values::Coercion::Assignment)?
        {
            Ok(Some(row))
        } else if is_default(syntax::unparenthesized(expr)) {
            Ok(None)
        } else {
            self.expression(expr).map(Some)
        }
    }

    fn fills(&mut self, table: &Table) -> Result<Vec<Typed>> {
        table.columns.iter().map(|column| self.fill(column)).collect()
    }

    /// A whole row: the values given for some positions, and `fills` for the rest.
    fn new_row(
        &mut self,
        table: &Table,
        fills: &[Typed],
        given: impl Iterator<Item = (usize, Option<Typed>)>,
        overriding: Option<&InsertOverriding>,
    ) -> Result<Vec<Scalar>> {
        let mut row = vec![None; fills.len()];
        for (position, value) in given.filter_map(|(position, value)| Some((position, value?))) {
            let column = &table.columns[position];
            let value = self.assign(value, column)?;
            match (&column.fill, overriding) {
                (Fill::Identity { always: _, sequence: _ }, Some(InsertOverriding::User)) => {}
                (Fill::Identity { always: true, sequence: _ }, None) | (Fill::Generated(_), _) => {
                    fail!(
                        GENERATED_ALWAYS,
                        "cannot insert a non-DEFAULT value into column \"{}\"",
                        column.name
                    )
                }
                _ => row[position] = Some(value),
            }
        }
        let scalar = |(value, fill): (Option<Typed>, &Typed)| {
            let value = value.unwrap_or_else(|| fill.clone());
            self.constants.note(self.constants.found.len(), &value);
            value.into_scalar()
        };
        Ok(row.into_iter().zip(fills).map(scalar).collect())
    }

    /// Which of the table's unique indexes an ON CONFLICT is about.
    fn arbiters(&mut self, table: &Table, name: &str, clause: &ast::OnConflict) -> Result<Vec<usize>> {
        let uniques: Vec<_> = table.indexes.iter().filter(|index| index.is_unique()).collect();
        let mut arbiters: Vec<_> = (0..uniques.len()).collect();
        let ast::OnConflict { conflict_target, action } = clause;
        match (conflict_target, action) {
            (None, OnConflictAction::DoNothing) => {}
            (None, _) => fail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            ),
            (Some(ConflictTarget::OnConstraint(constraint)), _) => {
                let constraint = syntax::local(constraint)?;
                arbiters.retain(|&at| uniques[at].name == constraint && uniques[at].is_constraint());
                if arbiters.is_empty() && table.has_constraint(&constraint) {
                    fail!(WRONG_OBJECT_TYPE, "constraint in ON CONFLICT clause has no associated index");
                } else if arbiters.is_empty() {
                    fail!(
                        UNDEFINED_OBJECT,
                        "constraint \"{constraint}\" for table \"{}\" does not exist",
                        table.name
                    );
                }
            }
            (Some(ConflictTarget::Columns { columns, predicate }), _) => {
                let columns = columns
                    .iter()
                    .map(|column| table.position(&syntax::name(column)))
                    .collect::<Result<Vec<_>>>()?;
                let scope = Scope::new(Namespace::of_table(name.into(), table, Place::Bare), Clause::WHERE);
                let given = |binder: &mut Self| match predicate {
                    None => Ok(String::new()),
                    Some(predicate) => binder.inlining(true, |binder| {
                        Ok(format!(" WHERE {}", binder.condition(predicate, "WHERE")?.sql))
                    }),
                };
                let sources = self.sources;
                let (given, _) = self.within(scope, given)?;
                syntax::refuse_any(&[(
                    self.sources > sources || given.contains("(SELECT "),
                    "a subquery in an index's condition",
                )])?;
                arbiters.clear();
                for (at, index) in
                    uniques.iter().enumerate().filter(|(_, index)| index.makes_unique(&columns))
                {
                    if index.predicate.is_none() || self.index_filter(table, index, Place::Bare)? == given {
                        arbiters.push(at);
                    }
                }
                let has_partial = uniques.iter().any(|index| index.makes_unique(&columns));
                if arbiters.is_empty() && has_partial && predicate.is_some() {
                    // It may imply the index's condition, which PostgreSQL would prove.
                    return refuse("an ON CONFLICT condition that is not the index's own");
                } else if arbiters.is_empty() {
                    fail!(
                        INVALID_COLUMN_REFERENCE,
                        "there is no unique or exclusion constraint matching the ON CONFLICT specification"
                    );
                }
            }
        }
        Ok(arbiters)
    }

    fn on_conflict(&mut self, table: &Table, name: &str, clause: &ast::OnConflict) -> Result<OnConflict> {
        let arbiters = self.arbiters(table, name, clause)?;
        let OnConflictAction::DoUpdate(ast::DoUpdate { assignments, selection }) = &clause.action else {
            return Ok(OnConflict { arbiters, update: None });
        };
        let mut names = Namespace::of_table(name.into(), table, Place::Input(0));
        names.overlay(Namespace::of_table(
            "excluded".into(),
            table,
            Place::Input(layout::row_types(table).len()),
        ));
        let (update, _) = self.within(Scope::new(names, Clause::UPDATE), |binder| {
            let (columns, values) = binder.assignments(table, assignments)?;
            let condition =
                selection.as_ref().map(|condition| binder.condition(condition, "WHERE")).transpose()?;
            Ok(Upsert {
                condition: condition.map(Typed::into_scalar),
                values: values.into_iter().map(Typed::into_scalar).collect(),
                assignment: assignment(table, columns),
            })
        })?;
        Ok(OnConflict { arbiters, update: Some(update) })
    }
}
