//! The rows that INSERT and COPY propose, and what ON CONFLICT makes of them.

use sqlparser::ast::{self, ConflictTarget, Expr, InsertOverriding, OnConflictAction, SetExpr};
use values::{Result, SqlState, Type, fail};

use super::{
    Binder, Field, Place, Typed,
    clauses::{Clauses, Insert},
    expression::is_default,
    finish,
    scope::{Clause, Scope},
    target::Target,
    write::copied_columns,
    writer::assignment,
};
use crate::{
    Column,
    catalog::{self, Fill, IndexKind, Table},
    grammar,
    plan::{NewRows, OnConflict, Scalar, Slot, Upsert, WriteKind},
    sqlite::layout,
    syntax::{self, refuse},
};

impl<'a> Binder<'a> {
    pub(super) fn insert(
        &mut self,
        target: &Target<'a>,
        insert: &Insert,
    ) -> Result<(WriteKind, Option<Vec<Field>>)> {
        target.check_has_columns()?;
        let (table, name) = (target.table, insert.alias.as_ref().unwrap_or(&target.name));
        let earlier_constants = self.constants.found.len();
        let source = self.new_rows(target, insert)?;
        let (own_constants, earlier_reads) =
            (earlier_constants..self.constants.found.len(), self.reads.len());
        let first_site = self.sites.len();
        let on_conflict = insert
            .on_conflict
            .map(|clause| self.row_by_row(|binder| binder.on_conflict(target, name, clause)))
            .transpose()?;
        self.sites.follow_triggers(first_site);
        let (mut names, _) = self.target_row(target, name, Place::Input(0))?;
        // Applications ask whether it is 0, to learn whether an upsert inserted.
        let xmax = match on_conflict {
            Some(_) => Typed::slot(Slot::Input(layout::row_types(table).len(), Type::Oid), Type::Oid),
            None => Typed::constant(0.into(), Type::Oid),
        };
        names.relations[0].hidden.extend((!target.is_view()).then(|| Field::new("xmax", xmax)));
        let returning = self.returning(insert.returning, names)?;
        let on_conflict =
            on_conflict.transpose().or_else(|unmatched| self.try_constants().and(Err(unmatched)))?;
        // Each of these rows is worked out anyway, and only a draw for an earlier one could tell when.
        if let NewRows::Values(rows, _) = &source
            && !rows[..rows.len() - 1].iter().flatten().any(Scalar::draws)
        {
            self.constants.forget(own_constants);
        }
        // Conflicts are settled row by row, so a subquery would see the rows before, as it must not.
        let is_one_row = matches!(&source, NewRows::Values(rows, _) if rows.len() == 1);
        if on_conflict.is_some() && !is_one_row && self.reads[earlier_reads..].contains(&table.id) {
            return refuse(
                "reading a table in ON CONFLICT or RETURNING while upserting several rows into it",
            );
        }
        Ok((WriteKind::Insert(source, on_conflict), returning))
    }

    /// One row of VALUES, as a MERGE has.
    pub(super) fn given_row(
        &mut self,
        target: &Target,
        columns: &[ast::ObjectName],
        exprs: &[Expr],
        overriding: Option<&InsertOverriding>,
    ) -> Result<Vec<Scalar>> {
        let (positions, fills) = (inserted(target, columns, exprs.len())?, self.fills(target)?);
        let values = self.given_values(target.table, &positions, exprs)?;
        self.new_row(target.table, &fills, positions.into_iter().zip(values), overriding)
    }

    fn given_values(
        &mut self,
        table: &Table,
        positions: &[usize],
        exprs: &[Expr],
    ) -> Result<Vec<Option<Typed>>> {
        let ty = |at: usize| positions.get(at).map(|&at| table.columns[at].ty);
        exprs.iter().enumerate().map(|(at, expr)| self.unless_default(expr, ty(at))).collect()
    }

    fn new_rows(&mut self, target: &Target, insert: &Insert) -> Result<NewRows> {
        let table = target.table;
        if !insert.columns.is_empty() {
            inserted(target, insert.columns, insert.columns.len())?;
        }
        let (fills, mut positions) = (self.fills(target)?, Vec::new());
        let row = |binder: &mut Self, positions: &[usize], values: Vec<Option<Typed>>| {
            binder.new_row(table, &fills, positions.iter().copied().zip(values), insert.overriding)
        };
        let source = match insert.source.map(Clauses::of).transpose()? {
            None => NewRows::Values(vec![row(self, &[], Vec::new())?], None),
            Some(query)
                if let SetExpr::Values(values) = query.body
                    && query.is_bare() =>
            {
                let rows = self.value_rows(values, |binder, exprs| {
                    // A mistake in a value is reported before one in their number.
                    let found = match positions.len() == exprs.len() {
                        true => Ok(()),
                        false => inserted(target, insert.columns, exprs.len()).map(|all| positions = all),
                    };
                    let values = binder.given_values(table, &positions, exprs)?;
                    found.and_then(|()| row(binder, &positions, values))
                })?;
                // PostgreSQL works out a lone row column by column, but each of several as it is written.
                let draws = rows.len() > 1 && rows.iter().flatten().any(Scalar::draws);
                let omitted = (0..fills.len()).filter(|at| !positions.contains(at));
                let order = draws.then(|| positions.iter().copied().chain(omitted).collect());
                NewRows::Values(rows, order)
            }
            Some(query) => {
                let first = self.sites.len();
                let query = self.query_of(&query)?;
                self.sites.hand_on(first);
                let input = |(at, value): (usize, Typed)| match value.ty {
                    Type::Unknown => Some(value),
                    ty => Some(Typed {
                        typmod: value.typmod,
                        domain: value.domain,
                        alias: value.alias,
                        ..Typed::slot(Slot::Input(at, ty), ty)
                    }),
                };
                let positions = inserted(target, insert.columns, query.outputs.len())?;
                let row = row(self, &positions, query.values().into_iter().enumerate().map(input).collect())?;
                let types = query.outputs.iter().map(|field| field.value.ty).collect();
                NewRows::Query(finish(&query.sql()), types, row)
            }
        };
        Ok(source)
    }

    pub(super) fn copy(&mut self, target: &Target, columns: &[ast::Ident]) -> Result<NewRows> {
        let table = target.table;
        let targets = copied_columns(table, columns)?;
        self.parameters = targets.iter().map(|&at| table.columns[at].ty).collect();
        let described =
            |column: &catalog::Column| Column::new(&column.name, column.ty.oid(), column.typmod.0);
        self.copied = Some(targets.iter().map(|&at| described(&table.columns[at])).collect());
        let fields = targets.iter().enumerate().map(|(at, &target)| {
            let ty = table.columns[target].ty;
            (target, Some(Typed::slot(Slot::Input(at, ty), ty)))
        });
        let fills = self.fills(target)?;
        Ok(NewRows::Copy(self.new_row(table, &fills, fields, Some(&InsertOverriding::System))?, targets))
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

    /// A whole row: the values given for some positions, and `fills` for the rest.
    fn new_row(
        &mut self,
        table: &Table,
        fills: &[Typed],
        given: impl Iterator<Item = (usize, Option<Typed>)>,
        overriding: Option<&InsertOverriding>,
    ) -> Result<Vec<Scalar>> {
        let mut row = vec![None; fills.len()];
        for (position, value) in given {
            self.inserted.insert(position);
            let Some(value) = value else { continue };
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
        let due = self.needs_of_defaults.extract_if(.., |(at, _)| row[*at].is_none());
        self.demands.needs.extend(due.map(|(_, need)| need));
        let scalar = |(value, fill): (Option<Typed>, &Typed)| {
            let value = value.unwrap_or_else(|| fill.clone());
            self.constants.note(self.constants.found.len(), &value);
            value.into_scalar()
        };
        Ok(row.into_iter().zip(fills).map(scalar).collect())
    }

    /// Which of the table's unique indexes an ON CONFLICT is about.
    fn arbiters(&mut self, target: &Target<'a>, name: &str, clause: &ast::OnConflict) -> Result<Vec<usize>> {
        let table = target.table;
        let uniques: Vec<_> = table.indexes.iter().filter(|index| index.kind != IndexKind::Plain).collect();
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
                let columns = arbiters.iter().flat_map(|&at| uniques[at].columns()).flatten();
                self.demands.needs[target.need]
                    .add(crate::rights::Allowed::SELECT, target.numbers(&Vec::from_iter(columns)));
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
                let scope = Scope::new(self.target_row(target, name, Place::Bare)?.0, Clause::WHERE);
                let given = |binder: &mut Self| {
                    let key = |key| {
                        let value = binder.expression(&grammar::conflict_key(key)?)?;
                        Ok((value.sql, value.ty))
                    };
                    let keys = columns.iter().map(key).collect::<Result<Vec<_>>>()?;
                    let condition = predicate.as_ref().map(|it| binder.claims(it)).transpose()?;
                    Ok((keys, condition.unwrap_or_default()))
                };
                let sources = self.sources;
                let ((keys, given), _) = self.within(scope, |binder| binder.inlining(true, given))?;
                syntax::refuse_any(&[(
                    self.sources > sources || given.iter().any(|claim| claim.contains("(SELECT ")),
                    "a subquery in an index's condition",
                )])?;
                arbiters.clear();
                let mut has_partial = false;
                for (at, index) in uniques.iter().enumerate().filter(|(_, index)| index.is_unique()) {
                    let own = self.index_keys(table, index, Place::Bare)?;
                    let own = Vec::from_iter(own.into_iter().map(|key| (key.sql, key.ty)));
                    if !own.iter().all(|key| keys.contains(key)) || !keys.iter().all(|key| own.contains(key))
                    {
                        continue;
                    }
                    has_partial = true;
                    let scope = Scope::new(
                        super::scope::Namespace::of_table(table.name.clone(), table, Place::Bare)
                            .movable(true),
                        Clause::WHERE,
                    );
                    let needed = index.predicate.as_ref().map(|it| {
                        self.apart(scope, |binder| {
                            binder.inlining(true, |binder| binder.claims(&syntax::expression(&it.text)?))
                        })
                    });
                    if needed.transpose()?.iter().flatten().all(|claim| given.contains(claim)) {
                        arbiters.push(at);
                    }
                }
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
        let chosen = || arbiters.iter().map(|&at| uniques[at]);
        if *action != OnConflictAction::DoNothing && chosen().any(|index| index.kind == IndexKind::Exclusion)
        {
            fail!(WRONG_OBJECT_TYPE, "ON CONFLICT DO UPDATE not supported with exclusion constraints");
        }
        Ok(arbiters)
    }

    /// The SQL of each condition that an AND joins, with `x = true` as `x` and `x = false` as `NOT x`, as PostgreSQL has them.
    fn claims(&mut self, condition: &Expr) -> Result<Vec<String>> {
        let claim = |conjunct| {
            let (operand, truth) = match syntax::unparenthesized(conjunct) {
                Expr::BinaryOp { left, op: ast::BinaryOperator::Eq, right }
                    if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Boolean(truth), span: _ }) =
                        **right =>
                {
                    (&**left, truth)
                }
                other => (other, true),
            };
            Ok(super::expression::negate(self.condition(operand, "WHERE")?, !truth).tested().sql)
        };
        super::volatile::conjuncts(condition).into_iter().map(claim).collect()
    }

    /// The inner error is that no index fits. PostgreSQL finds that last, once it has worked out the constants.
    fn on_conflict(
        &mut self,
        target: &Target<'a>,
        name: &str,
        clause: &ast::OnConflict,
    ) -> Result<Result<OnConflict>> {
        let is_late = |state: &SqlState| {
            [SqlState::INVALID_COLUMN_REFERENCE, SqlState::WRONG_OBJECT_TYPE].contains(state)
        };
        let (table, arbiters) = match self.arbiters(target, name, clause) {
            Err(error) if !is_late(&error.state) => return Err(error),
            arbiters => (target.table, arbiters),
        };
        let OnConflictAction::DoUpdate(ast::DoUpdate { assignments, selection }) = &clause.action else {
            return Ok(arbiters.map(|arbiters| OnConflict {
                arbiters,
                takes_any_index: clause.conflict_target.is_none(),
                update: None,
            }));
        };
        let (mut names, _) = self.target_row(target, name, Place::Input(0))?;
        names.overlay(self.target_row(target, "excluded", Place::Input(layout::row_types(table).len()))?.0);
        let (update, _) = self.within(Scope::new(names, Clause::UPDATE), |binder| {
            let (columns, values) = binder.assignments(target, assignments)?;
            let condition =
                selection.as_ref().map(|condition| binder.condition(condition, "WHERE")).transpose()?;
            Ok(Upsert {
                condition: condition.map(Typed::into_scalar),
                values: values.into_iter().map(Typed::into_scalar).collect(),
                assignment: assignment(table, columns),
            })
        })?;
        Ok(arbiters.map(|arbiters| OnConflict {
            arbiters,
            takes_any_index: clause.conflict_target.is_none(),
            update: Some(update),
        }))
    }
}

/// The positions in the table that `count` values go to.
fn inserted(target: &Target, columns: &[ast::ObjectName], count: usize) -> Result<Vec<usize>> {
    let mut names = columns.iter().map(syntax::local).collect::<Result<Vec<_>>>()?;
    if names.is_empty() {
        names = target.column_names();
        names.truncate(count);
    }
    let mut positions = Vec::new();
    for (at, name) in names.iter().enumerate() {
        let position = target.position(name)?;
        if names[..at].contains(name) {
            fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
        } else if positions.contains(&position) {
            fail!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\"");
        }
        positions.push(position);
    }
    if count > positions.len() {
        fail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
    } else if count < positions.len() {
        fail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    Ok(positions)
}
