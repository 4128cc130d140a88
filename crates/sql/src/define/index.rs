//! Indexes, in the catalog and in SQLite.

use values::{Category, Result, SqlError, SqlState, Type, Volatility, fail};

use super::{
    Definer, Purpose, STORED, invent,
    parameters::{self, Holder},
    table::collation,
    tree::{IndexKey, Indexed, NewIndex},
};
use crate::{
    Answer, Command, Object, Slice,
    bind::{Place, Typed},
    catalog::{Id, Index, IndexKind, Key, Method, Table, Term},
    sqlite::{draft, layout},
    syntax::refuse,
    system::index_column_names,
};

/// PostgreSQL's limit, which holds for foreign keys too.
pub fn check_width(columns: usize) -> Result<()> {
    const MAX_KEYS: usize = 32;
    if columns > MAX_KEYS {
        fail!(TOO_MANY_COLUMNS, "cannot use more than {MAX_KEYS} columns in an index or a key");
    }
    Ok(())
}

/// An operator class's name for the catalog. Text sorts by bytes here, so those for patterns are as good as
/// the default.
fn operator_class(written: Option<&str>, ty: Type) -> Result<Option<String>> {
    let is_text = matches!(ty, Type::Text | Type::Varchar);
    match written {
        None => Ok(None),
        Some("text_ops") if is_text => Ok(None),
        Some(name @ ("text_pattern_ops" | "varchar_pattern_ops" | "varchar_ops")) if is_text => {
            Ok(Some(name.into()))
        }
        Some(name @ "bpchar_pattern_ops") if ty == Type::Bpchar => Ok(Some(name.into())),
        Some(name) if !ty.is_array() && name.strip_suffix("_ops") == Some(ty.name()) => Ok(None),
        Some(name) => refuse(format_args!("the operator class {name} for type {ty}")),
    }
}

impl Definer<'_> {
    pub(super) fn create_index(&mut self, written: &NewIndex) -> Result<()> {
        let NewIndex { name, if_not_exists, table, is_only, unique, nulls_are_equal, indexed } = written;
        let (table, method) = (self.table_named(table)?, indexed.method);
        if *nulls_are_equal && (!unique || table.query.is_some()) {
            return refuse("NULLS NOT DISTINCT in anything but a unique index of a table");
        }
        let kind = if *unique { IndexKind::Unique } else { IndexKind::Plain };
        let mut index = Index { nulls_are_equal: *nulls_are_equal, ..self.index_of(table, kind, indexed)? };
        self.check_not_in_use(table.id, "CREATE INDEX")?;
        // The last slice is sent again if its answer is lost.
        let slice = self.slice.and_then(crate::Statement::slice).map(|(slice, _)| slice);
        let expected = name.as_deref().map(str::as_bytes).or_else(|| self.slice?.expected_name());
        let is_it = |other: &Index| {
            let bare = Index { id: 0, name: String::new(), ..other.clone() };
            expected == Some(other.name.as_bytes())
                && postcard::to_stdvec(&bare) == postcard::to_stdvec(&index)
        };
        if slice == Some(Slice::Finish) && table.indexes.iter().any(is_it) {
            return Ok(());
        }
        let name = name.clone().unwrap_or_else(|| {
            let columns = index_column_names(table, &index);
            let columns: Vec<_> = columns.iter().map(String::as_str).collect();
            invent(&table.name, &columns, "idx", |name| self.catalog.find_in(table.schema, name).is_some())
        });
        let (table, Some(name)) = (table.id, self.claim(table.schema, &name, *if_not_exists)?) else {
            return Ok(());
        };
        (index.id, index.name) = (self.catalog.new_id(), name);
        let own = self.catalog.table(table);
        if self.slice.is_none() {
            self.store_index(own, &index)?;
        } else if !self.build_in_slices(
            own,
            &index,
            self.index_definition(own, &index, 0)?.filter(|_| !index.is_probed()),
        )? {
            if slice == Some(Slice::CatchUp) {
                let answer =
                    Answer::one_row(Command::Create(Object::Index), [].into(), &[Some(index.name.into())]);
                self.of_slice.set(Some(Answer { count: self.headway.get() as u64, ..answer }));
            }
            return Ok(());
        }
        if !method.is_built() {
            let message =
                format!("index \"{}\" is recorded, but not built: queries will not use it", index.name);
            self.notice = Some(
                SqlError::new(SqlState::NOTICE, message).with_hint("Only B-tree and hash indexes are built."),
            );
        }
        self.catalog.table_mut(table).indexes.push(index);
        self.is_only = *is_only;
        Ok(())
    }

    /// Still without its oid and its name.
    pub(super) fn index_of(&self, table: &Table, kind: IndexKind, indexed: &Indexed) -> Result<Index> {
        let Indexed { method, keys, include, parameters, predicate } = indexed;
        let predicate =
            predicate.as_ref().map(|expr| self.row_expression(expr, table.id, Purpose::Predicate));
        let width = keys.len() + include.len();
        check_width(width)?;
        let takes_one_key = matches!(method, Method::Hash | Method::SpGist);
        let includes = matches!(method, Method::BTree | Method::Gist | Method::SpGist);
        if (kind == IndexKind::Unique && *method != Method::BTree)
            || (takes_one_key && keys.len() > 1)
            || (!includes && !include.is_empty())
        {
            return refuse(format_args!(
                "an index USING {} that is unique, or has these columns,",
                method.name()
            ));
        }
        Ok(Index {
            id: 0,
            name: String::new(),
            kind,
            predicate: predicate.transpose()?,
            parameters: parameters::checked(Holder::Index(*method), parameters)?,
            keys: keys.iter().map(|key| self.key(table, *method, key)).collect::<Result<_>>()?,
            include: table.positions(include)?,
            method: *method,
            nulls_are_equal: false,
            deferral: Default::default(),
            is_clustered: false,
        })
    }

    pub(super) fn cluster_on(&mut self, table: Id, name: Option<&str>) -> Result<()> {
        let indexes = &mut self.catalog.table_mut(table).indexes;
        let fits = |it: &Index| it.predicate.is_none() && matches!(it.method, Method::BTree | Method::Gist);
        if name.is_some_and(|name| !indexes.iter().any(|index| index.name == name && fits(index))) {
            return refuse("clustering on anything but a whole B-tree or GiST index of the table");
        }
        indexes.iter_mut().for_each(|index| index.is_clustered = Some(&*index.name) == name);
        Ok(())
    }

    fn key(&self, table: &Table, method: Method, key: &IndexKey) -> Result<Key> {
        let IndexKey { expr, collation: written, operator_class: class, descending, nulls_first, operator } =
            key;
        let expression = self.row_expression(expr, table.id, Purpose::Key)?;
        let value = self.binder().stored(&expression, table, STORED)?;
        let operator_class = match method.is_built() {
            true => check_ordered(value.ty).and_then(|()| operator_class(class.as_deref(), value.ty))?,
            false => self.unbuilt_class(method, class.as_deref(), value.ty)?,
        };
        // An operator class has only some of its type's operators.
        let is_range = value.ty.category() == Category::Range;
        if operator.as_deref().is_some_and(|it| {
            if it == "&&" { !is_range && operator_class.is_none() } else { it == "<>" && is_range }
        }) {
            return refuse(format_args!("this operator on type {} in an exclusion constraint", value.ty));
        }
        let is_just = |position| {
            let column = STORED.value(table, position);
            (&column.sql, column.ty, column.typmod) == (&value.sql, value.ty, value.typmod)
        };
        let term = match expression.columns[..] {
            [only] if is_just(only) => Term::Column(only),
            _ => Term::Expression(expression),
        };
        Ok(Key {
            term,
            descending: *descending,
            operator: operator.clone(),
            nulls_first: *nulls_first,
            collation: collation(written.as_ref(), value.ty)?,
            operator_class,
        })
    }

    pub(super) fn store_indexes(&self, table: Id) -> Result<()> {
        let table = self.catalog.table(table);
        table.indexes.iter().try_for_each(|index| self.store_index(table, index))
    }

    pub(super) fn store_index(&self, table: &Table, index: &Index) -> Result<()> {
        if let Some(definition) = self.index_definition(table, index, index.id)? {
            self.runner.connection.offer_root()?;
            self.sqlite(&definition).map_err(|error| duplicated(error, table, index))?;
        }
        if index.kind == IndexKind::PrimaryKey { Ok(()) } else { self.check_rivals(table, index) }
    }

    /// What creates it in SQLite under this id. The key of a clustered table needs no index.
    fn index_definition(&self, table: &Table, index: &Index, id: Id) -> Result<Option<String>> {
        let mut binder = self.binder();
        let keys = binder.index_keys(table, index, Place::Bare)?;
        let filter = binder.index_filter(table, index, Place::Bare)?;
        self.authorize_calls(&binder)?;
        // It was immutable when it was defined, but a column's type or a function may have changed since.
        if binder.volatility() != Volatility::Immutable {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "functions in index \"{}\" must be marked IMMUTABLE",
                index.name
            );
        }
        for (value, key) in keys.iter().zip(&index.keys) {
            match index.method.is_built() {
                true => check_ordered(value.ty)
                    .and_then(|()| operator_class(key.operator_class.as_deref(), value.ty))?,
                false => self.unbuilt_class(index.method, key.operator_class.as_deref(), value.ty)?,
            };
        }
        // Of an exclusion constraint, the keys that must be equal are built, to find a row's rivals by.
        let is_built = |(_, key): &(_, &Key)| index.method.is_built() || key.operator.as_deref() == Some("=");
        let keys = Vec::from_iter(keys.iter().zip(&index.keys).filter(is_built));
        if keys.is_empty() || (index.kind == IndexKind::PrimaryKey && !table.is_heap) {
            return Ok(None);
        }
        let spell = |(value, key): (&Typed, &Key)| {
            // SQLite would take a lone string for the name of a column.
            let value =
                if value.sql.starts_with('\'') { format!("+{}", value.collated()) } else { value.collated() };
            value + if key.descending { " DESC" } else { "" }
        };
        let keys = keys.into_iter().map(spell).collect::<Vec<_>>().join(", ");
        let unique = if index.is_unique() && !index.deferral.deferrable { "UNIQUE " } else { "" };
        let definition = format!(
            "CREATE {unique}INDEX {} ON {} ({keys}){filter}",
            layout::index(id),
            layout::table(table)
        );
        Ok(Some(draft::spelt_out(&definition).into()))
    }

    /// Checks the rows against a constraint that SQLite's index does not keep.
    fn check_rivals(&self, table: &Table, index: &Index) -> Result<()> {
        if !index.is_probed() {
            return Ok(());
        }
        let other = Place::Source("other");
        let clashes = self.binder().clashes(table, index, [other, STORED])?.sql;
        let differs =
            |at| format!("{} <> {}", other.value(table, at).collated(), STORED.value(table, at).collated());
        let is_another = Vec::from_iter(layout::locator(table).into_iter().map(differs)).join(" OR ");
        let rivals =
            format!("SELECT 1 FROM {} other WHERE {clashes} AND ({is_another})", layout::table(table));
        if !self.any_row(table, &format!("EXISTS ({rivals})"))? {
            return Ok(());
        } else if index.is_unique() {
            return Err(duplicated(SqlError::new(SqlState::UNIQUE_VIOLATION, ""), table, index));
        }
        let message = format!("could not create exclusion constraint \"{}\"", index.name);
        Err(SqlError::new(SqlState::EXCLUSION_VIOLATION, message)
            .with_table(&table.name)
            .with_constraint(&index.name))
    }
}

fn check_ordered(ty: Type) -> Result<()> {
    match ty {
        _ if ty.holds_records() => fail!(INVALID_TABLE_DEFINITION, "column \"row\" has pseudo-type {ty}"),
        _ if ty.is_ordered() => Ok(()),
        Type::Composite(_) | Type::CompositeArray(_) | Type::Array(_) => {
            refuse(format_args!("an index on type {ty}"))
        }
        _ => fail!(
            UNDEFINED_OBJECT,
            "data type {ty} has no default operator class for access method \"btree\""
        ),
    }
}

/// Names the index, if SQLite's error is that the rows do not fit it.
pub fn duplicated(error: SqlError, table: &Table, index: &Index) -> SqlError {
    if error.state != SqlState::UNIQUE_VIOLATION {
        return error;
    }
    SqlError::new(error.state, format!("could not create unique index \"{}\"", index.name))
        .with_table(&table.name)
        .with_constraint(&index.name)
}
