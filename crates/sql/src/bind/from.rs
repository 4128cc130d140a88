//! FROM: tables, views, subqueries, functions and joins.

use sqlparser::ast::{
    self, BinaryOperator, Expr, JoinConstraint, JoinOperator, TableAlias, TableFactor, TableWithJoins,
};
use values::{Result, SqlError, Type, Volatility, fail};

use super::{
    Binder, Field, Place, QUERY_DEPTH, Typed, barrier,
    callee::{Callee, named_arguments},
    clauses::{Named, RowLock, foreign},
    coerce::call_arguments,
    constants::Behind,
    expression::{boolean, connect},
    holding,
    inlets::is_one_column,
    join,
    joins::{self, Stands},
    locking::{hide_keys, show_keys},
    needs,
    query::{Query, seen_as},
    scope::{Clause, Kind, Namespace, Scope, only, set_sources, table_fields},
    system::{counter, fields, may_tell_schema},
    volatile::{FENCE, most_volatile},
    with::{Rows, misplaced_recursion},
};
use crate::{
    catalog::{Id, Name, Part, Relation, ViewSource, no_relation, policy::Verb},
    objects::Declared,
    rights::{self, Allowed},
    sqlite::names,
    syntax::{self, refuse},
    system,
};

/// SQLite's limit.
const MAX_JOINED: usize = 64;

/// A part of a FROM clause.
struct Source {
    sql: String,
    kind: Kind,
    fields: Vec<Field>,
}

/// What the entries of one FROM clause must know about each other.
struct Joining {
    /// Whether there are several.
    is_join: bool,
    /// Set once an entry is both lateral and volatile. It must run once for each row on its left, so from
    /// there on SQLite has to join the entries in the order in which they are written.
    keeps_order: bool,
    /// Set once an entry reads another.
    is_lateral: bool,
    /// The locking clauses that apply to the entry at hand.
    locks: Vec<RowLock>,
}

fn called(name: &str, alias: Option<&TableAlias>) -> String {
    alias.map_or_else(|| name.into(), |alias| syntax::name(&alias.name))
}

impl Binder<'_> {
    /// The entries of a FROM list, and `names` with all that they add. `target` is the SQL of what `names`
    /// holds at the start: the table that an UPDATE or a DELETE changes.
    pub(super) fn sources(
        &mut self,
        list: &[TableWithJoins],
        target: Option<String>,
        mut names: Namespace,
    ) -> Result<(Vec<String>, Namespace)> {
        let (mut entries, mut lateral) = (Vec::<String>::new(), names.clone().barred(true));
        let mut joining = Joining {
            is_join: list.len() + names.relations.len() > 1,
            keeps_order: false,
            is_lateral: false,
            locks: Vec::new(),
        };
        for entry in list {
            let (sql, added) = self.joins(entry, &lateral, &mut joining)?;
            // SQLite's comma is just another join, so it must not come under an outer join's left side.
            let keeps_right =
                |join: &ast::Join| join_kind(&join.join_operator).is_ok_and(|(kind, _)| kind.keeps_right);
            let grouped = !names.relations.is_empty() && entry.joins.iter().any(keeps_right);
            let sql = if grouped { format!("({sql})") } else { sql };
            match entries.last_mut().filter(|_| joining.keeps_order) {
                Some(last) => *last += &format!(" CROSS JOIN {sql}"),
                None => entries.push(sql),
            }
            lateral.overlay(added.clone());
            names.extend(added)?;
        }
        match (target, entries.last_mut().filter(|_| joining.keeps_order)) {
            (Some(target), Some(last)) => *last += &format!(" CROSS JOIN {target}"),
            (Some(target), None) => entries.insert(0, target),
            (None, _) => {}
        }
        Ok((entries, names))
    }

    /// `before` is what a lateral reference may see.
    fn joins(
        &mut self,
        entry: &TableWithJoins,
        before: &Namespace,
        joining: &mut Joining,
    ) -> Result<(String, Namespace)> {
        let TableWithJoins { relation, joins } = entry;
        joining.is_join |= !joins.is_empty();
        let first_entry = self.joins.entries.len();
        let (mut sql, mut left) = self.factor(relation, before, joining)?;
        for (at, join) in joins.iter().enumerate() {
            let ast::Join { relation, global: false, join_operator } = join else { return foreign() };
            let (kind, constraint) = join_kind(join_operator)?;
            let mut lateral = before.clone();
            lateral.overlay(left.clone().barred(kind.keeps_right));
            let (first_on_right, first_of_right) = (self.joins.entries.len(), self.joins.conditions.len());
            let (right_sql, right) = self.factor(relation, &lateral, joining)?;
            let on;
            let (first_condition, first_never_null) =
                (self.joins.conditions.len(), self.joins.never_null.len());
            (on, left) = self.join(left, kind, right, constraint)?;
            self.joins.tree.push(holding::Join {
                sides: [
                    (first_entry..first_on_right, kind.keeps_left),
                    (first_on_right..self.joins.entries.len(), kind.keeps_right),
                ],
                conditions: first_condition..self.joins.conditions.len(),
                never_null: first_never_null..self.joins.never_null.len(),
            });
            for (index, entry) in self.joins.entries.iter_mut().enumerate().skip(first_entry) {
                entry.is_nullable |= if index < first_on_right { kind.keeps_right } else { kind.keeps_left };
            }
            // In brackets, a lateral entry could no longer see what it reads.
            let can_move = !joining.keeps_order && !joining.is_lateral;
            let operand = || if at > 0 { format!("({sql})") } else { sql.clone() };
            let (joined, stands) = match (kind.keeps_left, kind.keeps_right) {
                (false, false) => (None, Stands::InnerJoin),
                (true, false) => {
                    let unnested = self.unnested(
                        &right_sql,
                        &on,
                        first_on_right..self.joins.entries.len(),
                        first_of_right,
                    );
                    self.joins.unnested.extend(unnested.filter(|_| can_move));
                    self.joins.left_ons.push((joins::alias(&right_sql).into(), on.clone()));
                    (None, Stands::LeftJoin(joins::alias(&right_sql).into()))
                }
                (false, true) if can_move => (
                    Some(format!("{right_sql} LEFT JOIN {} ON {on}", operand())),
                    Stands::LeftJoin(joins::alias(&operand()).into()),
                ),
                (true, true) if can_move => {
                    (self.full_join(&operand(), &right_sql, first_condition), Stands::FullJoin)
                }
                (_, true) => (None, Stands::FullJoin),
            };
            self.joins.conditions[first_condition..]
                .iter_mut()
                .for_each(|condition| condition.stands = stands.clone());
            sql = joined
                .unwrap_or_else(|| format!("{sql} {} {right_sql} ON {on}", kind.sql(joining.keeps_order)));
        }
        Ok((sql, left))
    }

    #[inline(never)]
    fn join(
        &mut self,
        mut left: Namespace,
        kind: JoinKind,
        mut right: Namespace,
        constraint: &JoinConstraint,
    ) -> Result<(String, Namespace)> {
        let shared: Vec<String> = match constraint {
            JoinConstraint::Using(columns) => columns.iter().map(syntax::local).collect::<Result<_>>()?,
            JoinConstraint::Natural => {
                let on_right = |name: &&String| right.visible.iter().any(|field| field.name == **name);
                left.visible.iter().map(|field| &field.name).filter(on_right).cloned().collect()
            }
            JoinConstraint::UsingAlias(_, _) => return refuse("USING (...) AS"),
            JoinConstraint::On(_) | JoinConstraint::None => Vec::new(),
        };
        for (side, _) in
            [(&mut left, kind.keeps_right), (&mut right, kind.keeps_left)].into_iter().filter(|it| it.1)
        {
            make_nullable(side)?;
        }

        let (mut merged, mut conditions) = (Vec::<Field>::new(), Vec::new());
        for name in shared {
            if merged.iter().any(|field| field.name == name) {
                fail!(DUPLICATE_COLUMN, "column name \"{name}\" appears more than once in USING clause");
            }
            let mut take = |side: &mut Namespace, which| {
                let Some(field) = only(&side.visible, &name)?.cloned() else {
                    fail!(
                        UNDEFINED_COLUMN,
                        "column \"{name}\" specified in USING clause does not exist in {which} table"
                    );
                };
                side.visible.retain(|field| field.name != name);
                self.used.extend(field.origin);
                self.note_reading(&field);
                self.constants.note_read(&field);
                Ok(field)
            };
            let (mut field, other) = (take(&mut left, "left")?, take(&mut right, "right")?);
            // It is an output of the join, which GROUP BY must tell from the columns that it is cast from.
            let both = vec![field.value.clone(), other.value.clone()];
            let mut pair = self.in_clause(Clause::Outputs, |binder| binder.unify("JOIN/USING", both))?;
            let equality = self.operator(field.value.clone(), "=", other.value.clone())?;
            self.note_condition(conditions.push_mut(equality));
            let compared = [&field, &other].map(|it| it.value.sql.clone());
            self.joins.never_null.extend(compared.into_iter().filter(|sql| is_one_column(sql)));
            let is_uncast = |own: &Typed| (own.ty, own.typmod) == (pair[0].ty, pair[0].typmod);
            // Equal values may be spelt differently. An inner join shows the one that needs no cast.
            let prefers_right = !is_uncast(&field.value) && is_uncast(&other.value);
            match (kind.keeps_left, kind.keeps_right, prefers_right) {
                (true, true, _) => {
                    let either = pair[0].moved_to(format!("coalesce({}, {})", pair[0].sql, pair[1].sql));
                    field = Field { parts: [field, other].into(), ..Field::new(name, either) };
                }
                (false, true, _) | (false, false, true) => field = other.cast_to(pair.remove(1)),
                (true, false, _) | (false, false, false) => field = field.cast_to(pair.remove(0)),
            }
            merged.push(field);
        }
        left.extend(right)?;
        left.visible.splice(..0, merged);
        if let JoinConstraint::On(condition) = constraint {
            let (scope, first) = (Scope::new(left, Clause::JOIN), self.sites.len());
            let (bound, scope) = self.within(scope, |binder| binder.filter(condition, "JOIN/ON"))?;
            self.sites.shuffle(self.sites.since(first));
            if kind.keeps_left && kind.keeps_right && scope.references > 0 && !has_equality(condition) {
                // PostgreSQL refuses this too.
                return refuse("a FULL JOIN without an equality among its conditions");
            }
            return Ok((bound.sql, scope.names));
        }
        Ok((if conditions.is_empty() { "1".into() } else { connect(&conditions, "AND").sql }, left))
    }

    fn factor(
        &mut self,
        factor: &TableFactor,
        before: &Namespace,
        joining: &mut Joining,
    ) -> Result<(String, Namespace)> {
        if before.relations.len() >= MAX_JOINED {
            return Err(syntax::too_deep());
        }
        let (name, source, alias) = match factor {
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_ordinality,
                with_offset: false,
                with_offset_alias: None,
            } => {
                let (arrays, alias) = (Vec::from_iter(array_exprs), alias.as_ref());
                (
                    "unnest".into(),
                    self.function_source(
                        &Name::plain("unnest"),
                        (&arrays, &[]),
                        *with_ordinality,
                        alias,
                        before,
                        joining,
                    )?,
                    alias,
                )
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                super::precheck::check_alias(factor)?;
                joining.locks = self.clauses_for(&called("", alias.as_ref()));
                let names = if *lateral { before.clone() } else { Namespace::default() };
                (String::new(), self.subquery_source(subquery, names, joining)?, alias.as_ref())
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let (sql, names) =
                    self.nested(QUERY_DEPTH, |binder| binder.joins(table_with_joins, before, joining))?;
                let Some(alias) = alias else { return Ok((format!("({sql})"), names)) };
                if self.joins.clauses.iter().any(|clause| clause.of == Some(syntax::name(&alias.name))) {
                    return Err(super::select::nothing_to_lock());
                }
                let kind = [Kind::Recursion, Kind::Merged].into_iter().find(|&kind| names.has(kind));
                let kind = kind.or(names.has(Kind::Outer).then_some(Kind::Merged));
                let source = Source {
                    sql: format!("({sql})"),
                    kind: kind.unwrap_or(Kind::Stored),
                    fields: names.visible,
                };
                (String::new(), source, Some(alias))
            }
            other => match Named::of(other)? {
                Named { name, alias, arguments: None, with_ordinality: _, is_only } => {
                    // A view that an earlier release stored goes on meaning the table.
                    if !self.is_stored_text() {
                        syntax::grammar::check_not_a_value(name)?;
                    }
                    let name = syntax::object_name(name)?;
                    joining.locks = self.clauses_for(&called(&name.name, alias));
                    let (mut source, home) = self.named(&name, is_only, joining)?;
                    let hidden = source.fields.pop_if(|_| source.kind == Kind::System);
                    self.note_source(&source, &name.name, alias);
                    let mut names = Namespace::aliased(&name.name, source.kind, source.fields, alias)?;
                    names.relations[0].schema = home.filter(|_| alias.is_none());
                    names.relations[0].hidden.extend(hidden);
                    let is_known = self.view_sources.iter().any(|source| source.written == name);
                    let may_have_moved =
                        is_known && name.schema.is_none() && names.relations[0].schema.is_some();
                    return Ok((source.sql, names.movable(may_have_moved)));
                }
                Named { name, alias, arguments: Some(arguments), with_ordinality, is_only: _ } => {
                    let (name, (arguments, names)) =
                        (syntax::object_name(name)?, named_arguments(arguments)?);
                    let of_json = name.name.strip_prefix("json_").or(name.name.strip_prefix("jsonb_"));
                    if let (
                        Some("to_record" | "to_recordset" | "populate_recordset"),
                        None | Some("pg_catalog"),
                        false,
                    ) = (of_json, name.schema.as_deref(), with_ordinality || !names.is_empty())
                        && !super::populate::has_base(&name.name, &arguments)
                    {
                        return self.records(&name.name, &arguments, alias, before, joining);
                    } else if name.schema.is_some() && name.name == "unnest" && arguments.len() > 1 {
                        fail!(UNDEFINED_FUNCTION, "function pg_catalog.unnest takes one array");
                    }
                    let source = self.function_source(
                        &name,
                        (&arguments, &names),
                        with_ordinality,
                        alias,
                        before,
                        joining,
                    )?;
                    (name.name, source, alias)
                }
            },
        };
        self.note_source(&source, &name, alias);
        Ok((source.sql, Namespace::aliased(&name, source.kind, source.fields, alias)?))
    }

    fn note_source(&mut self, source: &Source, name: &str, alias: Option<&TableAlias>) {
        if !source.sql.ends_with(')') && source.kind != Kind::Recursion {
            let first = source.fields.first().filter(|_| source.kind == Kind::Stored);
            let table = first.and_then(|field| self.catalog.find_id(field.origin?.relation));
            let table = table.filter(|relation| matches!(relation, Relation::Table(_))).map(Relation::id);
            self.note_entry(&source.sql, table, [name, &called("", alias)]);
            if let Some(table) = table {
                self.note_locked(&source.sql, table, &self.clauses_for(&called(name, alias)));
            }
        }
    }

    /// The rows of a member of a WITH, if one has this name.
    #[inline(never)]
    fn member_source(&mut self, name: &str) -> Result<Option<Source>> {
        let is_row_by_row = self.is_row_by_row;
        let Some(member) = self.member_named(name)? else { return Ok(None) };
        member.references += usize::from(is_row_by_row || !matches!(member.rows, Rows::Inlined(..)));
        let (is_sorted, keys, may_narrow) =
            (member.is_sorted, member.keys.clone(), member.narrowings.is_some());
        let (mut fields, rows, outline) =
            (member.fields.clone(), member.rows.clone(), member.outline.clone());
        let (sites, streamed) = (member.sites.clone(), member.streamed);
        fields.iter_mut().for_each(if may_narrow { Field::keep_only_group_key } else { Field::close_inlets });
        self.constants.found.extend(outline);
        self.sites.add_copies(sites);
        self.volatility = self.volatility.max(streamed.unwrap_or(Volatility::Immutable));
        let behind = Vec::from_iter(fields.iter().map(|field| field.behind.clone()));
        let source = self.new_source();
        let named =
            |name, kind| Source { sql: format!("{name} {source}"), kind, fields: seen_as(&source, &fields) };
        let mut source = match rows {
            Rows::Named(name, bytes) => {
                self.copied_bytes += bytes;
                Ok(named(name, Kind::Computed))
            }
            Rows::Recursing(name) => Ok(named(name, Kind::Recursion)),
            Rows::Inlined(_, sql) if !is_row_by_row => Ok(named(format!("({sql})"), Kind::Computed)),
            Rows::Member(index) | Rows::Inlined(index, _) => {
                Ok(self.shelved(&format!("{}({index})", names::MEMBER), fields, false))
            }
            Rows::None => refuse(format_args!("reading WITH query \"{name}\", which has no RETURNING,")),
        }?;
        source.fields.iter_mut().zip(behind).for_each(|(field, behind)| field.behind = behind);
        self.sorted.extend(is_sorted.then(|| joins::alias(&source.sql).into()));
        self.summaries.extend(keys.map(|keys| (joins::alias(&source.sql).into(), keys)));
        Ok(Some(source))
    }

    /// What a name in FROM stands for, and the name of its schema if it has one.
    fn named(
        &mut self,
        written: &Name,
        is_only: bool,
        joining: &mut Joining,
    ) -> Result<(Source, Option<String>)> {
        let Name { schema, name } = written;
        if schema.is_none()
            && let Some(source) = self.member_source(name)?
        {
            return Ok((source, None));
        }
        if let Some((handles, fields)) = self.transition_table(written)? {
            return Ok((self.shelved(&handles, fields, false), None));
        }
        if let Some((header, handles, fields)) = self.brought(written)? {
            if let Some(fleet) = &header.fleet {
                let query = syntax::query(&fleet.query(&header.columns, self.catalog)?)?;
                let mut source = self.subquery_source(&query, Namespace::default(), joining)?;
                // A condition must mean here what it does in the rest, whatever this database's own collation.
                for (own, declared) in source.fields.iter_mut().zip(&fields) {
                    own.value.collation = declared.value.collation;
                }
                return Ok((source, None));
            }
            if !joining.locks.is_empty() {
                let hint =
                    "Write FOR UPDATE OF with the tables of one database, and name one of those first.";
                return Err(SqlError::unsupported("locking rows of two databases in one statement", hint));
            }
            let mut source = self.shelved(&handles, fields, false);
            super::brought::set_key(&header, &mut source.fields);
            return Ok((source, Some(header.schema)));
        }
        let known = self.view_sources.iter().find(|source| source.written == *written);
        if let Some(table) = system::table(written, self.path_of_text()).filter(|_| known.is_none()) {
            if !table.is_readable() && !self.is_stored_text() {
                return refuse(format_args!("the system table {name}"));
            }
            // All but one of that table's columns are open.
            if table.is_closed() && table.name != "pg_subscription" {
                self.demands.closed_catalogs.push((table, self.through));
            }
            let handles = self.system_handles(table)?;
            let mut source = self.shelved(&handles, fields(&table.columns), false);
            self.compute_columns(table, &mut source.fields)?;
            set_sources(&mut source.fields, table.oid);
            if let Some(tableoid) = source.fields.last_mut() {
                tableoid.source = Some((table.oid, -6));
            }
            self.catalog_reads += 1;
            return Ok((
                Source { kind: Kind::System, ..source },
                self.catalog.schema_name(table.schema).map(String::from),
            ));
        }
        let found = match known {
            Some(source) => self.catalog.find_id(source.relation),
            None => self.find_relation(written)?,
        };
        let relation = found.ok_or_else(|| no_relation(&written.to_string()))?;
        self.need_schema(relation.schema());
        let (privileges, verbs) = match joining.locks[..] {
            [] => (Allowed::SELECT, &[Verb::Select][..]),
            _ => (Allowed::SELECT | Allowed::UPDATE, &[Verb::Update, Verb::Select][..]),
        };
        let need = self.need(relation.id(), rights::Kind::of(relation), privileges);
        let mut source = match relation {
            Relation::Table(table) => {
                self.reads.extend(self.catalog.sharing_rows(table));
                self.searched.push(self.catalog.root_of(table));
                self.note_indexes(table);
                let source = self.new_source();
                let fields = table_fields(table, Place::Source(&source));
                let mut sql = format!("{} {source}", self.rows_of(table, is_only)?);
                if let Some(policies) = self.policies(table) {
                    sql = barrier::around(
                        &sql,
                        Some(table),
                        &self.reachable((table, &policies), verbs, &source)?,
                    );
                }
                Source { sql, kind: Kind::Stored, fields }
            }
            Relation::View(view) if view.is_fleet() => return Err(crate::across::fleet::misplaced()),
            Relation::View(view) => self.view(view.id, joining)?,
            Relation::Sequence(_) if self.stored.is_some() => {
                return refuse("reading a sequence in a definition");
            }
            Relation::Sequence(sequence) => {
                let ([last, called], rest) = counter(&sequence.id.to_string());
                let columns = [
                    ("last_value", last, Type::Int8),
                    ("log_cnt", "0".into(), Type::Int8),
                    ("is_called", called, Type::Bool),
                ];
                let mut fields = columns.map(|(name, sql, ty)| Field::new(name, Typed::new(sql, ty)));
                set_sources(&mut fields, sequence.id);
                self.derived(&Query::new(fields.into(), rest))
            }
            Relation::Index(_, _) => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"),
        };
        self.used.push(Part { relation: relation.id(), column: None });
        needs::watch(&mut source.fields, need);
        match known {
            Some(ViewSource { width, .. }) => {
                source.fields.retain(|field| field.origin.is_some_and(|origin| origin.column < Some(*width)));
            }
            None if self.named.iter().any(|source| source.written == *written) => {}
            None => self.named.push(ViewSource {
                written: written.clone(),
                relation: relation.id(),
                width: relation.columns().len(),
            }),
        }
        Ok((source, schema.clone().or_else(|| self.catalog.schema_name(relation.schema()).map(String::from))))
    }

    /// A view's rows, under the names that its stand-in has for its columns.
    pub(super) fn rows_of_stand_in(&mut self, table: &catalog::Table) -> Result<String> {
        let Source { sql, fields, .. } = self.view(
            table.id,
            &mut Joining { is_join: true, keeps_order: false, is_lateral: false, locks: Vec::new() },
        )?;
        let column = |(at, field): (usize, &Field)| {
            format!(", {} AS {}", field.value.sql, crate::sqlite::draft::column(table, at))
        };
        Ok(format!("(SELECT 0 AS rowid{} FROM {sql})", join(fields.iter().enumerate().map(column), "")))
    }

    fn view(&mut self, id: Id, joining: &mut Joining) -> Result<Source> {
        let view = self.catalog.views.iter().find(|view| view.id == id).expect("the view was just found");
        let (used, outer) = (self.used.len(), std::mem::replace(&mut self.view_sources, &view.sources));
        let (catalog_reads, through) =
            (self.catalog_reads, std::mem::replace(&mut self.through, needs::through(view)));
        let host = self.host;
        self.host = self.through.or(host);
        let mut source = if self.is_outline {
            Source {
                sql: "()".into(),
                kind: Kind::Stored,
                fields: view.columns.iter().map(Field::blank).collect(),
            }
        } else {
            let (query, scope) = (syntax::query(&view.query)?, Scope::empty(Clause::Plain("a view")));
            self.unnamed(scope, |binder| binder.subquery_source(&query, Namespace::default(), joining))?
        };
        let may_tell_schema = self.catalog_reads > catalog_reads && source.fields.iter().any(may_tell_schema);
        self.note_stored_query(&view.query, catalog_reads, may_tell_schema)?;
        self.used.truncate(used);
        (self.view_sources, self.through, self.host) = (outer, through, host);
        if view.is_set("security_barrier") && !self.is_outline {
            source.sql = barrier::around(&source.sql, None, "1");
            source.fields.iter_mut().for_each(Field::guard_inlets);
        }
        set_sources(&mut source.fields, id);
        for (position, (field, column)) in source.fields.iter_mut().zip(&view.columns).enumerate() {
            (field.name, field.origin) =
                (column.name.clone(), Some(Part { relation: id, column: Some(position) }));
        }
        Ok(source)
    }

    fn subquery_source(
        &mut self,
        query: &ast::Query,
        lateral: Namespace,
        joining: &mut Joining,
    ) -> Result<Source> {
        let (body, is_one_select) = (&query.body, super::unread::is_one_select(&query.body)?);
        let (first, references) = (self.sites.len(), self.references());
        let ((mut query, mut locked), scope) = self
            .within(Scope::new(lateral, Clause::Plain("FROM")), |binder| {
                binder.subquery_under(query, &joining.locks)
            })?;
        self.sites.as_entry(first, joining.is_join, scope.references > 0);
        self.sites.note_correlation(first, scope.references > 0 || self.references() > references, true);
        let mut behind = Behind::constants_of(&query, body)?;
        if is_one_select {
            self.constants.take_outputs(&query, &mut behind);
        }
        show_keys(&locked, &mut query.outputs);
        let keys = query
            .keys
            .take()
            .filter(|_| is_one_select && scope.references == 0 && !query.volatility.is_volatile());
        let mut source = self.marked_source(query, is_one_select, scope.references > 0, joining);
        self.summaries.extend(keys.map(|keys| (joins::alias(&source.sql).into(), keys)));
        hide_keys(&mut locked, &mut source.fields);
        self.joins.locked.extend(locked);
        source.fields.iter_mut().zip(behind).for_each(|(field, behind)| field.behind = behind);
        Ok(source)
    }

    #[inline(never)]
    fn marked_source(
        &mut self,
        mut query: Query,
        is_one_select: bool,
        is_lateral: bool,
        joining: &mut Joining,
    ) -> Source {
        if query.calls_volatile_code() && !query.volatility.is_volatile() {
            // Its function is taken for STABLE, so a recursion may join it.
            let (joined_draws, query) =
                (self.joined_draws, Query { volatility: Volatility::Volatile, ..query });
            let source = self.query_source(query, is_lateral, joining);
            self.joined_draws = joined_draws;
            return source;
        } else if !is_one_select
            || query.volatility.is_volatile()
            || (is_lateral && query.only_names_values())
        {
            return self.query_source(query, is_lateral, joining);
        }
        let guard =
            query.guard.take().filter(|_| !is_lateral && query.kind == Kind::Stored && !query.is_limited);
        let has_guard = guard.is_some();
        query
            .outputs
            .extend(guard.map(|sql| Field { stand_in: Some("NULL"), ..Field::new("", boolean(sql)) }));
        query.mark_outputs(self.sources + 1);
        let mut source = self.query_source(query, is_lateral, joining);
        self.joins.guards.extend(source.fields.pop_if(|_| has_guard).map(|hidden| hidden.value));
        source
    }

    fn query_source(&mut self, mut query: Query, is_lateral: bool, joining: &mut Joining) -> Source {
        let kind = query.kind;
        if is_lateral && query.only_names_values() {
            joining.is_lateral = true;
            // Each is worked out where it is read, unless an outer join has made the row up.
            let source = self.new_source();
            let field = |field: Field| {
                let value =
                    field.value.moved_to(format!("(CASE WHEN {source}.c0 THEN {} END)", field.value.sql));
                Field {
                    copied_bytes: field.copied_bytes + value.sql.len(),
                    source: field.source,
                    ..Field::new(field.name, value)
                }
            };
            let fields = query.outputs.into_iter().map(field).collect();
            return Source { sql: format!("(SELECT 1 AS c0) {source}"), kind, fields };
        } else if is_lateral {
            // SQLite has no LATERAL, but the argument of a table function may look to its left.
            joining.keeps_order |= query.volatility.is_volatile();
            joining.is_lateral = true;
            return Source { kind, ..self.shelved(&collected(&query), query.outputs, true) };
        }
        if query.volatility.is_volatile() {
            self.joined_draws += usize::from(joining.is_join);
            query = if joining.is_join { self.materialized(query) } else { self.fenced(query) };
        }
        Source { kind, ..self.derived(&query) }
    }

    fn derived(&mut self, query: &Query) -> Source {
        let source = self.new_source();
        self.sorted.extend((query.is_sorted && !query.at_most_one_row).then(|| source.clone()));
        Source {
            sql: format!("({}) {source}", query.sql()),
            kind: Kind::Computed,
            fields: seen_as(&source, &query.outputs),
        }
    }

    /// Rows from the shelf. Unless they depend on what is to their left, SQLite copies them once, and
    /// may then index them for a join.
    fn shelved(&mut self, handles: &str, fields: Vec<Field>, lateral: bool) -> Source {
        let source = self.new_source();
        let cell = |(at, field): (usize, Field)| match field.value.sql == ORDINALITY {
            true => Field::new(field.name, field.value.moved_to(format!("({source}.key + 1)"))),
            false => {
                let value = field.value.moved_to(format!("{}({source}.value, {at})", names::CELL));
                let mut cell = Field { source: field.source, ..Field::new(&field.name, value) };
                cell.add_inlets_of(&field);
                cell
            }
        };
        let fields = fields.into_iter().enumerate().map(cell).collect();
        let sql = format!("json_each({handles}) {source}");
        if lateral {
            Source { sql, kind: Kind::Computed, fields }
        } else {
            self.derived(&Query::new(fields, format!(" FROM {sql}{FENCE}")))
        }
    }

    /// The rows of a query that runs only once in its statement.
    pub(super) fn shelved_once(&mut self, query: Query) -> Query {
        let handles = self.once(collected(&query), true);
        let Source { sql, kind: _, mut fields } = self.shelved(&handles, query.outputs, true);
        fields.iter_mut().for_each(Field::close_inlets);
        Query::new(fields, format!(" FROM {sql}"))
    }

    fn function_source(
        &mut self,
        name: &Name,
        (arguments, names): (&[&Expr], &[String]),
        with_ordinality: bool,
        alias: Option<&TableAlias>,
        before: &Namespace,
        joining: &mut Joining,
    ) -> Result<Source> {
        let scope = Scope::new(before.clone(), Clause::Plain("functions in FROM"));
        let (references, comes_first) = (self.references(), std::mem::take(&mut self.may_call_first));
        let first = self.sites.len();
        let (arguments, scope) = self.within(scope, |binder| binder.arguments_for(name, arguments))?;
        let (is_lateral, is_volatile) = (scope.references > 0, most_volatile(&arguments).is_volatile());
        if let Some(Callee::Own(object, function, arguments)) = self.callee(name, &arguments, names)? {
            syntax::refuse_any(&[(with_ordinality, "WITH ORDINALITY on a database's own function")])?;
            let column = alias.map_or_else(|| name.name.clone(), |alias| syntax::name(&alias.name));
            let is_for_each_row = is_lateral || self.references() > references;
            let takes_turns =
                is_for_each_row && self.writes_between_rows && super::inline::reads_afresh(function);
            // PostgreSQL makes the rows of a call among the outputs only as they are read.
            let was_output = alias.is_some_and(|alias| alias.name.value == "the set");
            let runs_whole = function.returns.is_set() && !was_output && self.must_run_to_its_end(function);
            let pasted = match takes_turns
                || super::inline::takes_locks(function)
                || self.must_interpret(object, function, &arguments)
            {
                true => None,
                false => self.keeping_path(function, |it| {
                    it.inline_rows(object, function, arguments.clone(), &column)
                })?,
            };
            if !was_output {
                self.sites.come_first(self.sites.since(first));
            }
            let query = match pasted {
                None => {
                    let (handles, fields) =
                        self.interpreted_rows(object, function, &arguments, &column, comes_first)?;
                    self.sites.come_first(self.sites.since(first));
                    let handles = self.once(handles, !is_lateral && self.references() == references);
                    let Source { sql, kind: _, fields } = self.shelved(&handles, fields, true);
                    joining.keeps_order |= is_lateral && function.volatility == 'v';
                    Query::new(fields, format!(" FROM {sql}{FENCE}"))
                }
                Some(query) if runs_whole && !is_lateral && !self.is_outline => self.materialized(query),
                Some(query) => query,
            };
            self.sites.as_entry(first, joining.is_join, is_lateral);
            let mut source = match self.is_outline {
                true => Source { sql: query.rest, kind: Kind::Computed, fields: query.outputs },
                false => Source { kind: Kind::Computed, ..self.query_source(query, is_lateral, joining) },
            };
            source.fields.iter_mut().for_each(|field| field.source = None);
            if let Some(relation) = function.returns.relation() {
                let columns = self.catalog.find_id(relation).into_iter().flat_map(Relation::columns);
                let live = columns.enumerate().filter(|(_, column)| !column.dropped);
                for (field, (position, _)) in source.fields.iter_mut().zip(live) {
                    field.origin = Some(Part { relation, column: Some(position) });
                }
            } else if let [field] = &mut source.fields[..] {
                field.whole = true;
            }
            return Ok(source);
        }
        let is_correlated = is_lateral
            || self.references() > references
            || self.common_tables.iter().any(|member| member.is_correlated);
        let mut source =
            self.function_rows(&name.name, arguments, with_ordinality, alias, is_lateral, is_correlated)?;
        self.sites.come_first(self.sites.since(first));
        self.sites.as_entry(first, joining.is_join, is_lateral);
        joining.keeps_order |= is_volatile && is_lateral;
        joining.is_lateral |= is_lateral;
        if is_volatile && !is_lateral {
            self.note_kept_rows(self.references() > references);
            let query = self.materialized(Query::new(source.fields, format!(" FROM {}", source.sql)));
            source = self.derived(&query);
        }
        if let [field] = &mut source.fields[..] {
            field.whole = true;
        }
        Ok(Source { fields: self.spread_columns(source.fields)?, ..source })
    }

    /// `jsonb_to_recordset(...) AS t (a int)`, `jsonb_populate_recordset(NULL::t, ...)` and their kin. Each column is
    /// a member of an object, read as its type.
    #[inline(never)]
    fn records(
        &mut self,
        name: &str,
        mut arguments: &[&Expr],
        alias: Option<&TableAlias>,
        before: &Namespace,
        joining: &mut Joining,
    ) -> Result<(String, Namespace)> {
        let (columns, alias) = match name.contains("populate") {
            true => (self.columns_of_row_type(arguments.split_off_first().copied())?, alias.cloned()),
            false => (
                self.defined_columns(alias.map_or(&[], |alias| &alias.columns))?,
                alias.map(|alias| TableAlias { columns: Vec::new(), ..alias.clone() }),
            ),
        };
        let scope = Scope::new(before.clone(), Clause::Plain("functions in FROM"));
        let (arguments, scope) =
            self.within(scope, |binder| binder.expressions(arguments.iter().copied()))?;
        syntax::refuse_any(&[(
            most_volatile(&arguments).is_volatile(),
            "a volatile argument of this function",
        )])?;
        joining.is_lateral |= scope.references > 0;
        let mut calls = [self.generator(&format!("{}_object", name.replace("populate", "to")), arguments)?];
        let mut rows = |calls: &[_]| {
            let source = self.side_by_side(calls, &[name], false, scope.references > 0);
            let field = |(name, declared): &(String, Declared)| {
                Ok(Field::new(name, self.member_as(source.fields[0].value.clone(), name, *declared)?))
            };
            Ok::<_, SqlError>(Source { fields: columns.iter().map(field).collect::<Result<_>>()?, ..source })
        };
        // PostgreSQL reads the whole document first, so a bad member fails even a query that has no use for it.
        let trial = rows(&calls)?;
        let counts = join(trial.fields.iter().map(|field| format!("count({})", field.value.sql)), ", ");
        let document = &mut calls[0].1[0];
        document.sql = format!("iif((SELECT -1 IN ({counts}) FROM {}), NULL, {})", trial.sql, document.sql);
        let source = rows(&calls)?;
        self.note_source(&source, name, alias.as_ref());
        Ok((source.sql, Namespace::aliased(name, source.kind, source.fields, alias.as_ref())?))
    }

    fn function_rows(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        with_ordinality: bool,
        alias: Option<&TableAlias>,
        is_lateral: bool,
        is_correlated: bool,
    ) -> Result<Source> {
        if let ("json_each" | "json_each_text" | "jsonb_each" | "jsonb_each_text" | "each", [object]) =
            (name, &arguments[..])
            && !object.volatility.is_volatile()
        {
            let calls =
                ["key", "value"].map(|part| self.generator(&format!("{name}_{part}"), arguments.clone()));
            let calls = calls.into_iter().collect::<Result<Vec<_>>>()?;
            return Ok(self.side_by_side(&calls, &["key", "value"], with_ordinality, is_lateral));
        } else if let ("_pg_expandarray", [array]) = (name, &arguments[..]) {
            let numbered = vec![array.clone(), Typed::constant(1.into(), Type::Int4)];
            let calls = [
                self.generator("unnest", vec![array.clone()])?,
                self.generator("generate_subscripts", numbered)?,
            ];
            return Ok(self.side_by_side(&calls, &["x", "n"], with_ordinality, is_lateral));
        } else if name == "coalesce" {
            return refuse("COALESCE in FROM");
        } else if !super::function::is_set_function(name)
            || !values::is_builtin(name) && values::Extension::of_function(name).is_none()
        {
            return self.single_function(name, arguments, alias, with_ordinality, is_lateral, is_correlated);
        }
        let from_zero = name == "generate_subscripts"
            && arguments
                .first()
                .is_some_and(|array| array.alias.is_some_and(system::Alias::counts_from_zero));
        let calls = match name {
            "unnest" => {
                arguments.into_iter().map(|array| self.generator(name, vec![array])).collect::<Result<_>>()?
            }
            _ => vec![self.generator(name, arguments)?],
        };
        let column = match alias {
            _ if name.starts_with("json") && name.contains("elements") => "value".into(),
            _ if name == "pg_partition_ancestors" => "relid".into(),
            Some(alias) if calls.len() == 1 => syntax::name(&alias.name),
            _ => name.to_owned(),
        };
        if let [(function, bounds)] = &calls[..]
            && (name, bounds.len(), with_ordinality) == ("generate_series", 2, false)
            && function.result.is_integer()
        {
            // The usual source of bulk loads: SQLite counts, and no row is kept.
            let bounds =
                bounds.iter().map(|bound| Ok(self.builtin("pg_series_bound", vec![bound.clone()])?.sql));
            let (bounds, source) = (bounds.collect::<Result<Vec<_>>>()?.join(", "), self.new_source());
            let field = Field::new(column, Typed::new(format!("{source}.value"), function.result));
            return Ok(Source {
                sql: format!("generate_series({bounds}) {source}"),
                kind: Kind::Computed,
                fields: vec![field],
            });
        }
        let mut source = self.side_by_side(&calls, &vec![&*column; calls.len()], with_ordinality, is_lateral);
        if from_zero {
            let value = self.counted_from_zero(source.fields[0].value.clone())?;
            source.fields[0].value = Typed { direct: None, ..value };
        }
        Ok(source)
    }

    /// A builtin that gives rows of several columns, or any function that gives one value.
    fn single_function(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        alias: Option<&TableAlias>,
        with_ordinality: bool,
        is_lateral: bool,
        is_correlated: bool,
    ) -> Result<Source> {
        let (handles, mut fields) =
            match system::builtin(name).and_then(|it| Some((it.columns?, it.consumes))) {
                Some((columns, consumes)) => {
                    let call = self.builtin(name, arguments)?.sql;
                    (self.once(call, consumes && !is_correlated), fields(&system::columns(columns)))
                }
                None => {
                    let is_installed = values::Extension::of_function(name)
                        .is_some_and(|it| self.catalog.extension(it.name).is_some());
                    let value = if let Some(row) = self.overlaid(name, &arguments)? {
                        row
                    } else if is_installed {
                        self.function(name, arguments)?
                    } else {
                        self.named_call(name, arguments)?
                    };
                    if value.volatility.is_volatile() {
                        return refuse(format_args!("{name}() in FROM"));
                    }
                    let column = alias.map_or(name.into(), |alias| syntax::name(&alias.name));
                    let query = Query::new(vec![Field::new(column, value)], String::new());
                    (collected(&query), query.outputs)
                }
            };
        fields.extend(ordinality(with_ordinality));
        Ok(self.shelved(&handles, fields, is_lateral))
    }

    /// The rows of set-returning functions, each of which gives one column.
    fn side_by_side(
        &mut self,
        calls: &[(values::SetFunction, Vec<Typed>)],
        columns: &[&str],
        with_ordinality: bool,
        is_lateral: bool,
    ) -> Source {
        let results = calls.iter().zip(columns).map(|((function, arguments), &column)| {
            let alias = arguments
                .first()
                .and_then(|first| first.alias?.of_part())
                .filter(|alias| function.result == Type::Oid && alias.oid().is_some());
            Field::new(column, Typed { alias, ..Typed::new(String::new(), function.result) })
        });
        let fields = results.chain(ordinality(with_ordinality)).collect();
        let calls = join(
            calls.iter().map(|(function, arguments)| call_arguments(&function.symbol(), arguments)),
            ", ",
        );
        self.shelved(&format!("{}({calls})", names::GENERATE), fields, is_lateral)
    }
}

/// SQL that puts a query's rows on the shelf, and gives their handles.
fn collected(query: &Query) -> String {
    let columns = join((0..query.outputs.len()).map(|at| format!("c{at}")), ", ");
    format!("(SELECT {}({columns}) FROM ({}))", names::COLLECT, query.sql())
}

/// Notes that an outer join makes up rows of NULLs for this side.
fn make_nullable(side: &mut Namespace) -> Result<()> {
    for entry in &mut side.relations {
        let not_null = entry.fields.iter().find(|field| !field.value.nullable);
        entry.witness.get_or_insert(not_null.map(|field| field.value.sql.clone()));
    }
    for field in side.fields_mut() {
        field.value.nullable = true;
        field.behind.iter_mut().for_each(|behind| behind.constant = None);
    }
    for entry in &mut side.relations {
        match entry.kind {
            Kind::Recursion => return Err(misplaced_recursion(&entry.name, "within an outer join")),
            Kind::Stored => entry.kind = Kind::Outer,
            Kind::System | Kind::Merged | Kind::Outer | Kind::Computed => {}
        }
    }
    Ok(())
}

fn has_equality(condition: &Expr) -> bool {
    let mut pending = vec![condition];
    while let Some(condition) = pending.pop() {
        match syntax::unparenthesized(condition) {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => pending.extend([&**left, right]),
            Expr::BinaryOp { left: _, op: BinaryOperator::Eq, right: _ } => return true,
            _ => {}
        }
    }
    false
}

/// Stands for a shelved row's number until its source has a name.
const ORDINALITY: &str = "ordinality";

fn ordinality(is_wanted: bool) -> Option<Field> {
    is_wanted.then(|| Field::new("ordinality", Typed::new(ORDINALITY.into(), Type::Int8)))
}

/// Which sides keep the rows that have no match.
#[derive(Clone, Copy)]
struct JoinKind {
    keeps_left: bool,
    keeps_right: bool,
}

impl JoinKind {
    /// A cross join is a plain one, because SQLite takes CROSS as an order to keep.
    fn sql(self, keeps_order: bool) -> &'static str {
        match (self.keeps_left, self.keeps_right) {
            (false, false) if keeps_order => "CROSS JOIN",
            (false, false) => "JOIN",
            (true, false) => "LEFT JOIN",
            (false, true) => "RIGHT JOIN",
            (true, true) => "FULL JOIN",
        }
    }
}

fn join_kind(operator: &JoinOperator) -> Result<(JoinKind, &JoinConstraint)> {
    use JoinOperator::*;
    let (keeps_left, keeps_right, constraint) = match operator {
        CrossJoin(constraint) => return Ok((JoinKind { keeps_left: false, keeps_right: false }, constraint)),
        Join(constraint) | Inner(constraint) => (false, false, constraint),
        Left(constraint) | LeftOuter(constraint) => (true, false, constraint),
        Right(constraint) | RightOuter(constraint) => (false, true, constraint),
        FullOuter(constraint) => (true, true, constraint),
        _ => return refuse("this kind of join"),
    };
    if *constraint == JoinConstraint::None {
        fail!(SYNTAX_ERROR, "JOIN needs ON or USING");
    }
    Ok((JoinKind { keeps_left, keeps_right }, constraint))
}
