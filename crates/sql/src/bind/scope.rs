//! Which names mean what, at each level of a query.

use std::rc::Rc;

use sqlparser::ast::{Ident, TableAlias};
use values::{Result, SqlError, SqlState, fail};

use super::{Binder, Typed, aggregate::Window};
use crate::{
    catalog::{Part, Table},
    plan::Slot,
    sqlite::layout,
    syntax,
};

/// A column of a table, a subquery or a result.
#[derive(Clone)]
pub struct Field {
    pub name: String,
    pub value: Typed,
    pub(super) origin: Option<Part>,
    /// Its table's primary key. Grouping by that leaves this field one value in each group.
    pub(super) key: Option<Rc<[String]>>,
    /// What SQLite adds to a statement for each use, when it merges a subquery into its parent.
    pub(super) copied_bytes: usize,
    /// Whether it is all that a function in FROM returns, and so goes by its relation's name too.
    pub(super) whole: bool,
}

impl Field {
    pub fn new(name: impl Into<String>, value: Typed) -> Self {
        Self { name: name.into(), value, origin: None, key: None, copied_bytes: 0, whole: false }
    }
}

/// Where a table's row is to be found.
#[derive(Clone, Copy)]
pub enum Place<'a> {
    /// In SQLite, under this alias.
    Source(&'a str),
    /// In SQLite, unqualified, as in the definition of an index.
    Bare,
    /// In the row at hand, from this position on.
    Input(usize),
}

/// Our own statements over one table call it `t`.
pub const STORED: Place = Place::Source("t");

impl Place<'_> {
    /// The value at a position of a row, which may be the rowid's.
    pub fn value(self, table: &Table, position: usize) -> Typed {
        let column = table.columns.get(position);
        let ty = column.map_or(values::Type::Int8, |column| column.ty);
        let value = match self {
            Self::Source(alias) => Typed::new(format!("{alias}.{}", layout::column(table, position)), ty),
            Self::Bare => Typed::new(layout::column(table, position), ty),
            Self::Input(first) => Typed::slot(Slot::Input(first + position, ty), ty),
        };
        let typmod = column.map(|column| column.typmod).unwrap_or_default();
        Typed { typmod, nullable: column.is_some_and(|column| !column.not_null), ..value }
    }
}

/// What a FROM clause, or a part of one, offers.
#[derive(Clone, Default)]
pub struct Namespace {
    /// For qualified names.
    pub relations: Vec<(String, Vec<Field>)>,
    /// For unqualified names and `*`. A join's USING columns appear here once.
    pub visible: Vec<Field>,
}

impl Namespace {
    pub fn of(name: String, fields: Vec<Field>) -> Self {
        Self { visible: fields.clone(), relations: vec![(name, fields)] }
    }

    pub fn of_table(name: String, table: &Table, place: Place) -> Self {
        Self::of(name, table_fields(table, place))
    }

    /// Under the client's alias if there is one, which may rename the first few fields too.
    pub fn aliased(name: &str, mut fields: Vec<Field>, alias: Option<&TableAlias>) -> Result<Self> {
        let Some(alias) = alias else { return Ok(Self::of(name.into(), fields)) };
        rename(&mut fields, alias)?;
        Ok(Self::of(syntax::name(&alias.name), fields))
    }

    pub fn extend(&mut self, other: Self) -> Result<()> {
        for (name, _) in &other.relations {
            if self.relations.iter().any(|(own, _)| own == name) {
                fail!(DUPLICATE_ALIAS, "table name \"{name}\" specified more than once");
            }
        }
        self.relations.extend(other.relations);
        self.visible.extend(other.visible);
        Ok(())
    }

    pub fn fields_mut(&mut self) -> impl Iterator<Item = &mut Field> {
        self.relations.iter_mut().flat_map(|(_, fields)| fields).chain(&mut self.visible)
    }

    fn relation(&self, name: &str) -> Option<&[Field]> {
        self.relations.iter().find(|(own, _)| own == name).map(|(_, fields)| &fields[..])
    }
}

pub fn table_fields(table: &Table, place: Place) -> Vec<Field> {
    let key = table.primary_key().and_then(|index| index.columns());
    let key = key.map(|key| key.iter().map(|&position| place.value(table, position).sql).collect());
    let field = |(position, column): (usize, &crate::catalog::Column)| Field {
        name: column.name.clone(),
        value: place.value(table, position),
        origin: Some(Part { relation: table.id, column: Some(position) }),
        key: key.clone(),
        copied_bytes: 0,
        whole: false,
    };
    table.live_columns().map(field).collect()
}

pub fn rename(fields: &mut [Field], alias: &TableAlias) -> Result<()> {
    let (has, given) = (fields.len(), alias.columns.len());
    if given > has {
        let name = syntax::name(&alias.name);
        fail!(
            INVALID_COLUMN_REFERENCE,
            "table \"{name}\" has {has} columns available but {given} columns specified"
        );
    }
    for (field, column) in fields.iter_mut().zip(&alias.columns) {
        field.name = syntax::name(&column.name);
    }
    Ok(())
}

pub fn only<'f>(fields: &'f [Field], name: &str) -> Result<Option<&'f Field>> {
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
    /// Columns that were read after grouping but outside any key: a mistake, if the query groups.
    pub ungrouped: Vec<String>,
    pub aggregated: bool,
    pub windowed: bool,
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
            keys: Vec::new(),
            ungrouped: Vec::new(),
            aggregated: false,
            windowed: false,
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
        let stored = self.stored;
        self.stored.get_or_insert(true);
        let bound = bind(self);
        (self.scopes, self.common_tables, self.stored) = (scopes, common_tables, stored);
        bound
    }

    /// How many times names have been found in the present scopes.
    pub(super) fn references(&self) -> usize {
        self.scopes.iter().map(|scope| scope.references).sum()
    }

    pub(super) fn column(&mut self, parts: &[Ident]) -> Result<Typed> {
        let (qualifier, name) = match parts {
            [name] => (None, syntax::name(name)),
            [.., qualifier, name] if parts.len() <= 3 => (Some(syntax::name(qualifier)), syntax::name(name)),
            _ => fail!(SYNTAX_ERROR, "improper qualified name (too many dotted names)"),
        };
        if let Some(qualifier) = qualifier {
            let (level, fields) = self.relation(&qualifier)?;
            let Some(field) = only(fields, &name)?.cloned() else {
                return Err(no_column(&name, &format!("{qualifier}.{name}")));
            };
            return Ok(self.refer(level, field));
        }
        for level in (0..self.scopes.len()).rev() {
            if let Some(field) = only(&self.scopes[level].names.visible, &name)?.cloned() {
                return Ok(self.refer(level, field));
            }
        }
        match self.relation(&name) {
            Ok((level, [field])) if field.whole => Ok(self.refer(level, field.clone())),
            Ok(_) => syntax::refuse(format_args!("using the whole row \"{name}\" as a value")),
            Err(_) => Err(no_column(&name, &format!("\"{name}\""))),
        }
    }

    /// The level at which a relation is found, and its fields.
    pub(super) fn relation(&self, name: &str) -> Result<(usize, &[Field])> {
        let mut levels = self.scopes.iter().enumerate().rev();
        match levels.find_map(|(level, scope)| Some((level, scope.names.relation(name)?))) {
            Some(found) => Ok(found),
            None => fail!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\""),
        }
    }

    pub(super) fn refer(&mut self, level: usize, field: Field) -> Typed {
        let scope = &mut self.scopes[level];
        scope.references += 1;
        let is_key = |sql| scope.keys.contains(sql);
        let grouped =
            is_key(&field.value.sql) || field.key.as_ref().is_some_and(|key| key.iter().all(is_key));
        let is_after_grouping = !matches!(scope.clause, Clause::Plain(_));
        if is_after_grouping && !grouped {
            scope.ungrouped.push(field.name);
        } else if is_after_grouping && !is_key(&field.value.sql) {
            // Only the primary key gives it one value in each group, so a view must keep that key alive.
            let key = field.origin.and_then(|origin| self.catalog.table(origin.relation).primary_key());
            self.used.extend(key.map(|key| Part { relation: key.id, column: None }));
        }
        self.used.extend(field.origin);
        self.copied_bytes += field.copied_bytes;
        field.value
    }
}
