//! What a statement writes to: a table, or a view whose rows are each one row of a table.
//!
//! Such a view is not bound as a subquery. Its outputs and its condition are bound over the table's own row, wherever
//! that is to be found, so the write is an ordinary one under other names.

use sqlparser::ast::{self, Expr, ObjectName, SetExpr, TableFactor};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Binder, Field, Place, STORED, Typed,
    clauses::{Clauses, Named, Select},
    needs,
    scope::{Clause, Kind, Namespace, Scope, table_fields},
};
use crate::{
    catalog::{Column, Fill, Relation, Table, View, no_relation, trigger::Event},
    plan::Scalar,
    rights::{self, Allowed},
    syntax::{self, refuse},
    system::{self, spans_rows},
};

/// No query can read through more views than this.
const MAX_VIEWS: usize = 40;

pub struct Target<'a> {
    pub table: &'a Table,
    /// As the statement wrote it.
    pub name: String,
    /// The innermost comes first.
    views: Vec<(&'a View, Box<ast::Query>)>,
    /// The outermost view's, each with its position in the table unless it is computed.
    columns: Vec<(&'a str, Option<usize>)>,
    /// The positions that the innermost view shows.
    shown: Vec<usize>,
    /// The place of the need for the relation that the statement named.
    pub need: usize,
    /// `None` if row security does not bind the write.
    pub policies: Option<super::policies::Policies<'a>>,
}

impl<'a> Target<'a> {
    fn new(table: &'a Table, name: String, views: Vec<(&'a View, Box<ast::Query>)>, need: usize) -> Self {
        Self { table, name, views, columns: Vec::new(), shown: Vec::new(), need, policies: None }
    }

    /// From the innermost outwards.
    pub fn views(&self) -> impl Iterator<Item = &'a View> {
        self.views.iter().map(|(view, _)| *view)
    }

    /// The numbers of the named relation's columns that stand for these positions in the table.
    pub fn numbers(&self, positions: &[usize]) -> Vec<u16> {
        let shown =
            (1..).zip(&self.columns).filter(|(_, (_, at))| at.is_some_and(|at| positions.contains(&at)));
        match self.is_view() {
            true => shown.map(|(number, _)| number).collect(),
            false => positions.iter().map(|&at| at as u16 + 1).collect(),
        }
    }

    pub fn is_view(&self) -> bool {
        !self.views.is_empty()
    }

    pub fn position(&self, name: &str) -> Result<usize> {
        if !self.is_view() {
            return self.table.position(name);
        }
        match self.columns.iter().find(|(own, _)| *own == name) {
            Some((_, Some(position))) => Ok(*position),
            Some((_, None)) => Err(SqlError::unsupported(
                format_args!("writing to column \"{name}\" of view \"{}\"", self.name),
                "Only those of a view's columns that are columns of its table can be written.",
            )),
            None => fail!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{}\" does not exist", self.name),
        }
    }

    pub fn column_names(&self) -> Vec<String> {
        match self.is_view() {
            true => self.columns.iter().map(|(name, _)| (*name).into()).collect(),
            false => self.table.live_columns().map(|(_, column)| column.name.clone()).collect(),
        }
    }

    /// For an INSERT or an UPDATE.
    pub fn check_has_columns(&self) -> Result<()> {
        match self.is_view() && self.columns.iter().all(|(_, position)| position.is_none()) {
            true => Err(not_updatable(&self.name)),
            false => Ok(()),
        }
    }
}

fn not_updatable(view: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_STATE, format!("cannot change view \"{view}\"")).with_detail(
        "A view can be written if it selects columns of one table or view, without WITH, DISTINCT, LIMIT, grouping, \
         windows or set-returning functions.",
    )
}

/// The one SELECT of a view, and the one relation that it reads, if it neither merges nor multiplies its rows.
fn picking<'q>(catalog: &catalog::Catalog, query: &'q ast::Query) -> Result<Option<(Select<'q>, Named<'q>)>> {
    let clauses = Clauses::of(query)?;
    let select = match clauses.body {
        SetExpr::Select(select) => Select::of(select)?,
        SetExpr::Table(_) => return refuse("writing through a view that is written with TABLE"),
        _ => return Ok(None),
    };
    let [ast::TableWithJoins { relation: relation @ TableFactor::Table { .. }, joins }] = select.from else {
        return Ok(None);
    };
    let source = Named::of(relation)?;
    let is_plain = clauses.members.is_empty()
        && clauses.limit.is_none()
        && clauses.offset.is_none()
        && !select.distinct
        && select.distinct_on.is_empty()
        && select.group_by.is_empty()
        && select.having.is_none()
        && joins.is_empty()
        && source.arguments.is_none()
        && !select.outputs.iter().any(|it| spans_rows(catalog, it))
        && !clauses.order.iter().any(|it| spans_rows(catalog, it));
    Ok(is_plain.then_some((select, source)))
}

impl<'a> Binder<'a> {
    /// A MERGE has no one `event`.
    pub(super) fn target(&mut self, name: &ObjectName, event: Option<Event>) -> Result<Target<'a>> {
        let target = self.find_target(name, event)?;
        self.writes_between_rows |= self.row_editors_may_write(target.table);
        self.need_schema(target.views().last().map_or(target.table.schema, |view| view.schema));
        Ok(Target { policies: self.for_target(&target, |binder| binder.policies(target.table)), ..target })
    }

    fn find_target(&mut self, name: &ObjectName, event: Option<Event>) -> Result<Target<'a>> {
        let name = syntax::object_name(name)?;
        if system::table(&name, &self.path).is_some() {
            return refuse(format_args!("writing to the system table {name}"));
        }
        syntax::refuse_any(&[(self.transition_table(&name)?.is_some(), "writing to a transition table")])?;
        let table = match self.find_relation(&name)? {
            None => return Err(no_relation(&name.to_string())),
            Some(Relation::View(view)) if view.is_fleet() => return refuse("writing to a fleet table"),
            Some(Relation::View(view))
                if let Some(stand_in) = event.and_then(|event| view.instead_of(event)) =>
            {
                stand_in
            }
            Some(Relation::View(view)) => return self.view_as_target(view, event),
            Some(Relation::Table(Table { query: Some(_), .. })) => {
                fail!(WRONG_OBJECT_TYPE, "cannot change materialized view \"{name}\"")
            }
            Some(_) => self.catalog.table_named(&name, &self.path)?,
        };
        Ok(Target::new(
            table,
            name.name,
            Vec::new(),
            self.need(table.id, rights::Kind::Table, Allowed::empty()),
        ))
    }

    fn view_as_target(&mut self, outermost: &'a View, event: Option<Event>) -> Result<Target<'a>> {
        let (mut views, mut view) = (Vec::new(), outermost);
        let table = loop {
            if event.and_then(|event| view.instead_of(event)).is_some() {
                return refuse("writing through a view to one that has an INSTEAD OF trigger");
            }
            let query = syntax::query(&view.query)?;
            let Some((_, source)) = picking(self.catalog, &query)? else {
                return Err(not_updatable(&view.name));
            };
            let (written, is_only) = (syntax::object_name(source.name)?, source.is_only);
            let Some(source) = view.sources.iter().find(|source| source.written == written) else {
                return refuse(format_args!("writing to the system table {written}"));
            };
            views.insert(0, (view, query));
            match self.catalog.find_id(source.relation) {
                Some(Relation::Table(table)) if table.is_partitioned() && is_only => {
                    return refuse("writing through a view of ONLY a partitioned table");
                }
                Some(Relation::Table(table)) if table.query.is_none() => break table,
                Some(Relation::View(inner)) if views.len() < MAX_VIEWS => view = inner,
                Some(Relation::View(_)) => return Err(syntax::too_deep()),
                _ => return Err(not_updatable(&view.name)),
            }
        };
        let position = |Field { value, .. }: &Field| {
            let is_just = |own: Typed| {
                (&own.sql, own.ty, own.typmod, own.domain)
                    == (&value.sql, value.ty, value.typmod, value.domain)
                    && own.is_collated_like(value)
            };
            table.live_columns().map(|(at, _)| at).find(|&at| is_just(STORED.value(table, at)))
        };
        let outer = views.split_off(1);
        let mut target = Target::new(
            table,
            outermost.name.clone(),
            views,
            self.need(outermost.id, rights::Kind::Table, Allowed::empty()),
        );
        let (mut fields, _) = self.through_views(&target, STORED)?;
        target.shown = fields.iter().filter_map(position).collect();
        if !outer.is_empty() {
            target.views.extend(outer);
            (fields, _) = self.through_views(&target, STORED)?;
        }
        target.columns =
            outermost.columns.iter().map(|column| &*column.name).zip(fields.iter().map(position)).collect();
        Ok(target)
    }

    /// What an INSERT puts in each column that it gives no value. A view's column has no default of its own, but its
    /// domain's comes before the table's.
    pub(super) fn fills(&mut self, target: &Target) -> Result<Vec<Typed>> {
        self.needs_of_defaults.clear();
        let fill = |(at, column): (usize, &Column)| {
            let earlier = self.demands.needs.len();
            let value = match self.catalog.domains(column.domain).pop() {
                Some((_, domain))
                    if domain.default.is_some()
                        && target.shown.contains(&at)
                        && !matches!(column.fill, Fill::Generated(_)) =>
                {
                    self.fill(&Column { fill: Fill::Null, ..column.clone() })
                }
                _ => self.fill(column),
            };
            self.needs_of_defaults.extend(self.demands.needs.drain(earlier..).map(|need| (at, need)));
            value
        };
        target.table.columns.iter().enumerate().map(fill).collect()
    }

    /// For a view that is given a CHECK OPTION.
    pub fn check_updatable(&mut self, view: &'a View) -> Result<()> {
        match self.view_as_target(view, None).and_then(|target| target.check_has_columns()) {
            Err(error) if error.state == SqlState::WRONG_OBJECT_STATE => Err(SqlError::unsupported(
                "WITH CHECK OPTION on a view that cannot be written",
                "Leave the option out.",
            )),
            checked => checked,
        }
    }

    /// The target's columns for a row of its table, and each view's condition if it has one.
    fn through_views(
        &mut self,
        target: &Target<'a>,
        place: Place,
    ) -> Result<(Vec<Field>, Vec<Option<Typed>>)> {
        let (mut fields, mut conditions) = (table_fields(target.table, place), Vec::new());
        for (depth, (view, query)) in target.views.iter().enumerate() {
            let (select, source) = picking(self.catalog, query)?.expect("the target was made of such views");
            let written = syntax::object_name(source.name)?;
            let width = view.sources.iter().find(|source| source.written == written).map_or(0, |it| it.width);
            match depth {
                0 => fields.retain(|field| field.origin.is_some_and(|origin| origin.column < Some(width))),
                _ => fields.truncate(width),
            }
            let names = Namespace::aliased(&written.name, Kind::Stored, fields, source.alias)?
                .movable(source.alias.is_none());
            let outer = std::mem::replace(&mut self.view_sources, &view.sources);
            let through = std::mem::replace(&mut self.through, needs::through(view));
            let host = self.host;
            self.host = self.through.or(host);
            let (outputs, condition) = self.unnamed(Scope::new(names, Clause::Outputs), |binder| {
                let condition =
                    |expr: &Expr| binder.in_clause(Clause::WHERE, |it| it.condition(expr, "WHERE"));
                let condition = select.filter.map(condition).transpose()?.map(Typed::tested);
                let outputs = binder.outputs(select.outputs)?.into_iter().zip(&view.columns);
                // Its words said otherwise, but a mistake there would change rows that the view does not show.
                if binder.scope().aggregated || binder.scope().windowed {
                    return Err(not_updatable(&view.name));
                }
                let field = |(field, column): (Field, &Column)| {
                    Ok(Field::new(&column.name, binder.resolved(field.value)?))
                };
                Ok((outputs.map(field).collect::<Result<Vec<_>>>()?, condition))
            })?;
            (self.view_sources, self.through, self.host) = (outer, through, host);
            fields = outputs;
            super::scope::set_sources(&mut fields, view.id);
            conditions.push(condition);
        }
        Ok((fields, conditions))
    }

    /// The target's row under this name, and what must hold of it to be in sight.
    pub(super) fn target_row(
        &mut self,
        target: &Target<'a>,
        name: &str,
        place: Place,
    ) -> Result<(Namespace, Vec<Typed>)> {
        let (mut fields, conditions) = self.through_views(target, place)?;
        needs::watch(&mut fields, target.need);
        let names = Namespace::of(name.into(), Kind::Stored, fields).in_schema(self.schema_of(target, name));
        Ok((names, conditions.into_iter().flatten().collect()))
    }

    /// The schema that may stand before the target's name, unless `name` is an alias.
    pub(super) fn schema_of(&self, target: &Target, name: &str) -> Option<&'a str> {
        let schema = target.views.last().map_or(target.table.schema, |(view, _)| view.schema);
        self.catalog.schema_name(schema).filter(|_| name == target.name)
    }

    /// What CHECK OPTION asks of each new row, with the name of the view that would not show it. The innermost comes first.
    pub(super) fn check_options(&mut self, target: &Target<'a>) -> Result<Vec<(String, Scalar)>> {
        if target.views.iter().all(|(view, _)| view.check_option().is_none()) {
            return Ok(Vec::new());
        }
        let (earlier_reads, mut checks, mut cascades) = (self.reads.len(), Vec::new(), false);
        let (_, conditions) = self.row_by_row(|binder| binder.through_views(target, Place::Input(0)))?;
        for ((view, _), condition) in target.views.iter().zip(conditions).rev() {
            cascades |= view.check_option() == Some("cascaded");
            if let Some(mut holds) = condition.filter(|_| cascades || view.check_option().is_some()) {
                holds.sql = format!("(CASE WHEN {} THEN 1 ELSE 0 END)", holds.sql);
                checks.insert(0, (view.name.clone(), holds.into_scalar()));
            }
        }
        if self.reads[earlier_reads..].contains(&target.table.id) {
            return refuse("writing through a view WITH CHECK OPTION that reads its own table in a subquery");
        }
        Ok(checks)
    }
}
