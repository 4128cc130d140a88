//! Which names mean what, at each level of a query.

use std::rc::Rc;

use sqlparser::ast::{Ident, TableAlias};
use values::{Result, SqlError, SqlState, fail};

use super::{Binder, Typed, aggregate::Window, clauses, collation};
use crate::{
    catalog::{Id, Name, Part, Table},
    naming::{PUBLIC, PUBLIC_ALIAS},
    plan::{Direct, Slot},
    sqlite::draft,
    syntax,
};

/// To make or copy a [`Field`].
const STEPS_PER_FIELD: usize = 12;

/// A column of a table, a subquery or a result.
#[derive(Clone)]
pub struct Field {
    pub name: String,
    pub value: Typed,
    pub(super) origin: Option<Part>,
    /// Where to note that it is read.
    pub(super) reading: Option<super::needs::Reading>,
    /// The relation and the number of the column that it is, through any subqueries. Clients are told of it.
    pub(super) source: Option<(Id, i16)>,
    /// Its table's primary key. Grouping by that leaves this field one value in each group.
    pub(super) key: Option<Rc<[String]>>,
    /// For a column of USING, the columns that it is computed from. It is grouped if they all are.
    pub(super) parts: Rc<[Field]>,
    /// What SQLite adds to a statement for each use, when it merges a subquery into its parent.
    pub(super) copied_bytes: usize,
    /// Whether it is all that a function in FROM returns, and so goes by its relation's name too.
    pub(super) whole: bool,
    /// Whether it is in sight but must not be read, as is the left of a RIGHT JOIN from its right.
    pub(super) is_barred: bool,
    /// For an output of a SELECT, what may take its place if it is [not read](super::unread).
    pub(super) stand_in: Option<&'static str>,
    pub(super) behind: Option<Box<super::constants::Behind>>,
    pub(super) inlets: super::inlets::Inlets,
    pub(super) group_key: Option<Rc<super::grouped::GroupKey>>,
}

impl Field {
    pub fn new(name: impl Into<String>, value: Typed) -> Self {
        Self {
            name: name.into(),
            value,
            origin: None,
            reading: None,
            source: None,
            key: None,
            parts: Rc::default(),
            copied_bytes: 0,
            whole: false,
            is_barred: false,
            stand_in: None,
            behind: None,
            inlets: Default::default(),
            group_key: None,
        }
    }

    /// For a column whose values are never read.
    pub(super) fn blank(column: &crate::catalog::Column) -> Self {
        Self::new(&column.name, Typed::declared_as("NULL".into(), column.declared()))
    }

    /// This column as USING shows it, in the type that it has in common with the other side's.
    pub(super) fn cast_to(self, value: Typed) -> Self {
        let source = self.source.filter(|_| self.value.is_same(&value));
        Self { value, parts: [self.clone()].into(), source, behind: None, ..self }
    }
}

/// Where a table's row is to be found.
#[derive(Clone, Copy)]
pub enum Place<'a> {
    /// In SQLite, under this alias.
    Source(&'a str),
    /// In SQLite, unqualified, as in the definition of an index. A subquery could capture such a name.
    Bare,
    /// In the row at hand, from this position on.
    Input(usize),
}

/// Our own statements over one table call it `t`.
pub const STORED: Place = Place::Source("t");

impl Place<'_> {
    /// The value at a position of a row, which may be the rowid's.
    pub fn value(self, table: &Table, position: usize) -> Typed {
        account::charge(STEPS_PER_FIELD);
        let column = table.columns.get(position);
        let ty = column.map_or(values::Type::Int8, |column| column.ty);
        let value = match self {
            Self::Source(alias) => Typed::new(format!("{alias}.{}", draft::column(table, position)), ty),
            Self::Bare => Typed::new(draft::column(table, position), ty),
            Self::Input(first) => Typed::slot(Slot::Input(first + position, ty), ty),
        };
        let typmod = column.map(|column| column.typmod).unwrap_or_default();
        let collation = column.and_then(collation::of_column);
        Typed {
            typmod,
            collation,
            domain: column.and_then(|column| column.domain),
            nullable: column.is_some_and(|column| !column.not_null),
            ..value
        }
    }
}

/// Where a relation's rows come from, which decides whether they could be locked, among other things.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A table, or a query that only picks among the rows of tables.
    Stored,
    /// A table of the catalogs.
    System,
    /// Rows that are not one table's each: they are grouped, say.
    Merged,
    /// What would be `Stored`, but for the rows of NULLs that an outer join may make up.
    Outer,
    /// A function or a member of a WITH, which FOR UPDATE passes over unless it names it.
    Computed,
    /// The member of a WITH RECURSIVE that is being defined.
    Recursion,
}

#[derive(Clone)]
pub struct Entry {
    pub name: String,
    /// For a relation without an alias, which tells it from one of the same name in another schema.
    pub schema: Option<String>,
    /// Set in stored text for a relation whose schema may have had another name when the text was written.
    pub may_have_moved: bool,
    pub kind: Kind,
    pub fields: Vec<Field>,
    /// Set if an outer join makes up rows for it, to a column that is NULL only in those, if it has one.
    pub witness: Option<Option<String>>,
    /// The system columns, which `*` leaves out.
    pub hidden: Vec<Field>,
}

/// What a FROM clause, or a part of one, offers.
#[derive(Clone, Default)]
pub struct Namespace {
    /// For qualified names.
    pub relations: Vec<Entry>,
    /// For unqualified names and `*`. A join's USING columns appear here once.
    pub visible: Vec<Field>,
}

impl Namespace {
    pub fn of(name: String, kind: Kind, fields: Vec<Field>) -> Self {
        Self {
            visible: fields.clone(),
            relations: vec![Entry {
                name,
                schema: None,
                may_have_moved: false,
                kind,
                fields,
                witness: None,
                hidden: Vec::new(),
            }],
        }
    }

    pub fn of_table(name: String, table: &Table, place: Place) -> Self {
        Self::of(name, Kind::Stored, table_fields(table, place))
    }

    /// Lets its one relation be named with this schema.
    pub fn in_schema(mut self, schema: Option<&str>) -> Self {
        self.relations[0].schema = schema.map(String::from);
        self
    }

    /// Lets its one relation be named with any schema that no other has.
    pub fn movable(mut self, may_have_moved: bool) -> Self {
        self.relations[0].may_have_moved = may_have_moved;
        self
    }

    /// Under the client's alias if there is one, which may rename the first few fields too.
    pub fn aliased(
        name: &str,
        kind: Kind,
        mut fields: Vec<Field>,
        alias: Option<&TableAlias>,
    ) -> Result<Self> {
        let Some(alias) = alias else { return Ok(Self::of(name.into(), kind, fields)) };
        let (name, columns) = clauses::alias(alias)?;
        rename(&mut fields, &name, &columns)?;
        Ok(Self::of(name, kind, fields))
    }

    pub fn extend(&mut self, other: Self) -> Result<()> {
        account::spend((self.visible.len() + other.visible.len()) * STEPS_PER_FIELD)?;
        for Entry { name, schema, .. } in &other.relations {
            let is_apart = |own: &Entry| own.schema.is_some() && schema.is_some() && own.schema != *schema;
            if self.relations.iter().any(|own| own.name == *name && !is_apart(own)) {
                fail!(DUPLICATE_ALIAS, "table name \"{name}\" specified more than once");
            }
        }
        self.overlay(other);
        Ok(())
    }

    /// The same, where a name that both have is a mistake only if it is used.
    pub fn overlay(&mut self, other: Self) {
        self.relations.extend(other.relations);
        self.visible.extend(other.visible);
    }

    pub fn barred(mut self, is_barred: bool) -> Self {
        self.fields_mut().for_each(|field| field.is_barred |= is_barred);
        self
    }

    pub fn fields_mut(&mut self) -> impl Iterator<Item = &mut Field> {
        self.relations
            .iter_mut()
            .flat_map(|entry| entry.fields.iter_mut().chain(&mut entry.hidden))
            .chain(&mut self.visible)
    }

    pub fn has(&self, kind: Kind) -> bool {
        self.relations.iter().any(|entry| entry.kind == kind)
    }

    pub fn relation(&self, name: &str) -> Result<Option<&Entry>> {
        self.relation_that(name, |_| true)
    }

    fn relation_that(&self, name: &str, fits: impl Fn(&Entry) -> bool) -> Result<Option<&Entry>> {
        let mut matches = self.relations.iter().filter(|entry| entry.name == name && fits(entry));
        match (matches.next(), matches.next()) {
            (_, Some(_)) => fail!(AMBIGUOUS_ALIAS, "table reference \"{name}\" is ambiguous"),
            (found, None) => Ok(found),
        }
    }
}

pub fn table_fields(table: &Table, place: Place) -> Vec<Field> {
    let key = table.primary_key().and_then(|index| index.columns());
    let key = key.map(|key| key.iter().map(|&position| place.value(table, position).sql).collect());
    let field = |(position, column): (usize, &crate::catalog::Column)| Field {
        name: column.name.clone(),
        value: place.value(table, position),
        origin: Some(Part { relation: table.id, column: Some(position) }),
        source: Some((table.id, position as i16 + 1)),
        key: key.clone(),
        reading: None,
        parts: Rc::default(),
        copied_bytes: 0,
        whole: false,
        is_barred: false,
        stand_in: None,
        inlets: Default::default(),
        group_key: None,
        behind: None,
    };
    table.live_columns().map(field).collect()
}

/// Makes these the columns of a relation, in their order.
pub fn set_sources(fields: &mut [Field], relation: Id) {
    fields.iter_mut().zip(1..).for_each(|(field, number)| field.source = Some((relation, number)));
}

pub fn rename(fields: &mut [Field], name: &str, columns: &[String]) -> Result<()> {
    let (has, given) = (fields.len(), columns.len());
    if given > has {
        fail!(
            INVALID_COLUMN_REFERENCE,
            "table \"{name}\" has {has} columns available but {given} columns specified"
        );
    }
    for (field, column) in fields.iter_mut().zip(columns) {
        field.name.clone_from(column);
    }
    Ok(())
}

pub fn only<'f>(fields: &'f [Field], name: &str) -> Result<Option<&'f Field>> {
    account::spend(fields.len() / 4)?;
    let mut matches = fields.iter().filter(|field| field.name == name);
    match (matches.next(), matches.next()) {
        (_, Some(_)) => fail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous"),
        (found, None) => Ok(found),
    }
}

fn no_column(name: &str, written: &str) -> SqlError {
    if crate::catalog::SYSTEM_COLUMNS.contains(&name) {
        return SqlError::unsupported(format_args!("the system column {name}"), "Use the primary key.");
    }
    SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column {written} does not exist"))
}

/// The part of a query that is being bound, which decides what may be called.
#[derive(Clone, Copy, PartialEq)]
pub enum Clause {
    /// The select list and ORDER BY.
    Outputs,
    /// HAVING or a window's parts: aggregates may be called, but not window functions.
    Grouped(&'static str),
    /// Anywhere that sees single rows, under its name in messages.
    Plain(&'static str),
}

/// Those that the binder treats in some way of their own. Of the rest, only the name matters.
impl Clause {
    pub const WHERE: Self = Self::Plain("WHERE");
    pub const JOIN: Self = Self::Plain("JOIN conditions");
    pub const GROUP_BY: Self = Self::Plain("GROUP BY");
    /// The arguments of an aggregate.
    pub const AGGREGATE: Self = Self::Plain("aggregate functions");
    pub const VALUES: Self = Self::Plain("VALUES");
    /// The assignments of an UPDATE or an upsert.
    pub const UPDATE: Self = Self::Plain("UPDATE");
    pub const RETURNING: Self = Self::Plain("RETURNING");
}

pub struct Scope {
    pub names: Namespace,
    pub clause: Clause,
    /// How many times a name has been found here.
    pub references: usize,
    /// The SQL of each GROUP BY key.
    pub keys: Vec<String>,
    /// Those that only other [grouping sets](super::sets) have.
    pub absent_keys: Vec<String>,
    /// Columns that were read after grouping but outside any key: a mistake, if the query groups.
    pub ungrouped: Vec<Field>,
    pub aggregated: bool,
    pub windowed: bool,
    /// Conditions on constants alone. Unless they all hold, PostgreSQL discards the arm of a CASE that is being bound.
    pub alive_if: Vec<String>,
    /// What every window so far is partitioned by.
    pub common_partition: Option<Vec<String>>,
    /// The SQL of each aggregate that has a volatile argument.
    pub volatile_aggregates: Vec<String>,
    /// The SQL of every aggregate and window function.
    pub spanning: Vec<String>,
    pub reach: Option<super::reach::Reach>,
    /// The SQL of each window function so far whose argument is worked out only on the row that it reaches.
    pub reached: Vec<String>,
    pub windows: Vec<(String, Window)>,
    /// The source that stands for the set-returning functions in the select list, and their calls.
    pub generators: Option<(String, Vec<String>)>,
}

impl Scope {
    pub fn new(names: Namespace, clause: Clause) -> Self {
        Self {
            names,
            clause,
            references: 0,
            absent_keys: Vec::new(),
            keys: Vec::new(),
            ungrouped: Vec::new(),
            aggregated: false,
            windowed: false,
            alive_if: Vec::new(),
            common_partition: None,
            volatile_aggregates: Vec::new(),
            spanning: Vec::new(),
            reach: None,
            reached: Vec::new(),
            windows: Vec::new(),
            generators: None,
        }
    }

    pub fn empty(clause: Clause) -> Self {
        Self::new(Namespace::default(), clause)
    }
}

impl Binder<'_> {
    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("there is always a scope")
    }

    /// Binds within a new innermost scope, and hands that back too.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Scope)> {
        self.scopes.push(scope);
        let bound = bind(self);
        let scope = self.scopes.pop().expect("it was pushed above");
        Ok((bound?, scope))
    }

    pub(super) fn in_clause<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = std::mem::replace(&mut self.scope().clause, clause);
        let bound = bind(self);
        self.scope().clause = before;
        bound
    }

    /// Binds something from the catalog, which sees none of the statement's names.
    pub(super) fn apart<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let scopes = std::mem::replace(&mut self.scopes, vec![scope]);
        let common_tables = std::mem::take(&mut self.common_tables);
        let (stored, undefined) = (self.stored, std::mem::take(&mut self.undefined));
        let is_in_function = std::mem::take(&mut self.is_in_function);
        self.stored.get_or_insert(true);
        self.texts_apart += 1;
        let bound = self.as_form(crate::folding::Form::Doubtful, bind);
        self.texts_apart -= 1;
        self.is_in_function = is_in_function;
        (self.scopes, self.common_tables) = (scopes, common_tables);
        (self.stored, self.undefined) = (stored, undefined);
        bound
    }

    /// How many times names have been found in the present scopes.
    pub(super) fn references(&self) -> usize {
        self.scopes.iter().map(|scope| scope.references).sum()
    }

    pub(super) fn column(&mut self, parts: &[Ident]) -> Result<Typed> {
        if let Some(variable) = self.variable(parts)? {
            return Ok(variable);
        }
        let (qualifier, name) = match parts {
            [name] => (None, syntax::name(name)),
            [qualifier, name] | [_, qualifier, name] => (Some(syntax::name(qualifier)), syntax::name(name)),
            _ => fail!(SYNTAX_ERROR, "improper qualified name (too many dotted names)"),
        };
        if let (Some(qualifier), true) = (&qualifier, self.is_in_function)
            && (parts.len() == 2
                || self.relation(&syntax::name(&parts[0])).is_ok_and(|(level, _)| level == 0))
            && self.relation(qualifier).is_err()
            && let Ok(Some(parameter)) = only(&self.scopes[0].names.visible, qualifier)
            && let values::Type::Composite(_) = parameter.value.ty
        {
            return self.refer(0, parameter.clone()).and_then(|row| self.field_of(&row, &name));
        }
        if let Some(qualifier) = qualifier {
            let schema = if let [schema, _, _] = parts { Some(syntax::name(schema)) } else { None };
            let (level, entry) = self.relation_in(schema.as_deref(), &qualifier)?;
            let Some(field) = only(&entry.fields, &name)?.or(only(&entry.hidden, &name)?).cloned() else {
                let takes_row = |it: &&crate::objects::Defined| {
                    it.as_function()
                        .and_then(|it| it.parameters.first())
                        .is_some_and(|it| it.declared.ty.holds_composites())
                };
                let is_function = self.callables(&crate::catalog::Name::plain(&name)).iter().any(takes_row);
                syntax::refuse_any(&[(is_function, "calling a function as if it were a field")])?;
                let field = self
                    .system_column(entry, &name)
                    .ok_or_else(|| no_column(&name, &format!("{qualifier}.{name}")))?;
                return self.refer(level, field);
            };
            return self.refer_by(parts, level, field);
        }
        // A function's own name for a parameter stays good, whichever system columns a later release has.
        let is_parameter = self.is_in_function && only(&self.scopes[0].names.visible, &name)?.is_some();
        for level in (0..self.scopes.len()).rev() {
            let names = &self.scopes[level].names;
            let hidden = || match &names.relations[..] {
                [entry] if !is_parameter => entry
                    .hidden
                    .iter()
                    .find(|field| field.name == name)
                    .cloned()
                    .or_else(|| self.system_column(entry, &name)),
                _ => None,
            };
            if let Some(field) = only(&names.visible, &name)?.cloned().or_else(hidden) {
                return self.refer_by(parts, level, field);
            } else if crate::catalog::SYSTEM_COLUMNS.contains(&&*name)
                && (names.has(Kind::Stored) || names.has(Kind::Outer))
            {
                if !is_parameter {
                    // It must not be taken for that of an outer query's table.
                    break;
                } else if self.is_checking_function {
                    return Err(SqlError::unsupported(
                        format_args!(
                            "the parameter {name} beside a table, which has a system column of that name,"
                        ),
                        "Rename the parameter, or put the function's name before it.",
                    ));
                }
            }
        }
        self.relation_as_value(&name)
    }

    pub(super) fn relation_as_value(&mut self, name: &str) -> Result<Typed> {
        match self.relation(name).map(|(level, entry)| (level, &entry.fields[..])) {
            Ok((level, [field])) if field.whole => self.refer(level, field.clone()),
            Ok((level, _)) if self.scopes[level].names.has(Kind::System) => {
                syntax::refuse(format_args!("using the whole row \"{name}\" as a value"))
            }
            Ok(_) => self.row_as_value(&syntax::named::row_called(&Ident::with_quote('"', name))),
            Err(_) => Err(no_column(name, &format!("\"{name}\""))),
        }
    }

    fn refer_by(&mut self, written: &[Ident], level: usize, field: Field) -> Result<Typed> {
        super::system::check_is_known(&field)?;
        if self.is_outline {
            self.mentions.extend(written.last().map(|name| name.span).zip(field.origin));
        }
        self.refer(level, field)
    }

    /// A relation, and the level at which it is found.
    pub(super) fn relation(&self, name: &str) -> Result<(usize, &Entry)> {
        self.relation_in(None, name)
    }

    /// With a schema, it is never an alias, a subquery or a member of a WITH.
    pub(super) fn relation_in(&self, schema: Option<&str>, name: &str) -> Result<(usize, &Entry)> {
        let name = if name == PUBLIC_ALIAS.trim_matches(['"', '.']) { PUBLIC } else { name };
        let own = schema.map(|schema| {
            self.catalog.schemas_for(&Name { schema: Some(schema.into()), name: String::new() }, &self.path)
        });
        let own = own.and_then(|ids| self.catalog.schema_name(*ids.first()?));
        let is_in = |entry: &Entry| {
            schema.is_none() || (entry.schema.is_some() && [schema, own].contains(&entry.schema.as_deref()))
        };
        for fits in [&is_in as &dyn Fn(&Entry) -> bool, &|entry| entry.may_have_moved] {
            for (level, scope) in self.scopes.iter().enumerate().rev() {
                if let Some(entry) = scope.names.relation_that(name, fits)? {
                    return Ok((level, entry));
                }
            }
        }
        fail!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\"")
    }

    /// Whether a set-returning function of this select list went into a value.
    pub(super) fn returns_set(&mut self, value: &Typed) -> bool {
        let generators = self.scope().generators.as_ref();
        generators.is_some_and(|(source, _)| value.sql.contains(&format!("({source}.value")))
    }

    /// For the operands of what decides a condition.
    pub(super) fn check_single(&mut self, operands: &[Typed], construct: &str) -> Result<()> {
        if operands.iter().any(|value| self.returns_set(value)) {
            fail!(DATATYPE_MISMATCH, "argument of {construct} must not return a set");
        }
        Ok(())
    }

    /// For what works out only some of its operands, since a set's rows are made before any of them.
    pub(super) fn check_lazy(&mut self, value: Typed, construct: &str) -> Result<Typed> {
        if self.returns_set(&value) {
            let what = format!("a set-returning function inside {construct}");
            return Err(SqlError::unsupported(what, "Move the function into FROM, with LATERAL."));
        }
        Ok(value)
    }

    /// Whether a field has one value in each group of the scope at this level.
    fn is_grouped(&mut self, level: usize, field: &Field) -> bool {
        let keys = &self.scopes[level].keys;
        account::charge(keys.len());
        if keys.contains(&field.value.sql) {
            return true;
        } else if !field.parts.is_empty() {
            return field.parts.iter().all(|part| self.is_grouped(level, part));
        }
        let has_key = field.key.as_ref().is_some_and(|key| key.iter().all(|column| keys.contains(column)));
        if has_key {
            // Only the primary key gives it one value in each group, so a view must keep that key alive.
            let key = field.origin.and_then(|origin| self.catalog.table(origin.relation).primary_key());
            self.used.extend(key.map(|key| Part { relation: key.id, column: None }));
        }
        has_key
    }

    pub(super) fn refer(&mut self, level: usize, mut field: Field) -> Result<Typed> {
        if field.is_barred {
            fail!(
                INVALID_COLUMN_REFERENCE,
                "column \"{}\" cannot be read from this part of the query",
                field.name
            );
        }
        self.note_reading(&field);
        // A grouping set may make it NULL.
        if !self.scopes[level].absent_keys.is_empty() {
            field.behind.iter_mut().for_each(|behind| behind.constant = None);
        }
        if let Some(constant) =
            field.behind.as_ref().filter(|_| self.constants.unmasks).and_then(|it| it.constant.as_ref())
        {
            return Ok(constant.clone());
        }
        self.constants.note_read(&field);
        let scope = &mut self.scopes[level];
        scope.references += 1;
        account::charge(STEPS_PER_FIELD);
        if !matches!(scope.clause, Clause::Plain(_)) && !self.is_grouped(level, &field) {
            self.scopes[level].ungrouped.push(field.clone());
        }
        if let Some(Direct::Slot(Slot::Input(at, _))) = field.value.direct {
            self.read_inputs.insert(at);
        }
        self.used.extend(field.origin);
        self.copied_bytes += field.copied_bytes;
        Ok(field.value)
    }
}
