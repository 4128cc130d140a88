//! The tables of the catalogs as a query sees them: PostgreSQL's columns, filled with our rows.

use std::ops::Range;

use values::{Env, Result, SqlError, Type, Typmod, Value};

use super::{Alias, Row, Table, activity, information_schema, pg_catalog, postgres, session, views};
use crate::{
    catalog::{Id, Name},
    namespace::{INFORMATION_SCHEMA_ID, PG_CATALOG_ID},
    sqlite::context::Context,
};

/// These would list things that we have none of, or only the system's own. Any other that has no rows of ours is
/// refused, since its being empty would be a wrong answer.
const EMPTY: &str = "pg_amop pg_amproc pg_cast pg_conversion \
    pg_event_trigger \
    pg_group pg_largeobject pg_largeobject_metadata pg_opfamily \
    pg_parameter_acl pg_prepared_xacts pg_replication_origin \
    pg_rules pg_seclabel pg_seclabels pg_shdescription pg_shseclabel \
    pg_stat_replication pg_stat_subscription pg_stat_wal_receiver pg_statistic pg_statistic_ext \
    pg_statistic_ext_data pg_stats pg_stats_ext pg_subscription pg_subscription_rel pg_transform \
    pg_ts_config pg_ts_config_map pg_ts_dict pg_ts_parser pg_ts_template pg_user_mapping pg_user_mappings \
    administrable_role_authorizations applicable_roles attributes column_options \
    foreign_data_wrapper_options foreign_data_wrappers \
    foreign_server_options foreign_servers foreign_table_options transforms \
    user_mapping_options user_mappings";

pub struct SystemTable {
    pub schema: Id,
    pub name: &'static str,
    pub oid: Id,
    pub is_view: bool,
    /// The last is `tableoid`, which `*` leaves out.
    pub columns: Vec<SystemColumn>,
    rows: Option<fn(&Context) -> Vec<Row>>,
}

pub struct SystemColumn {
    pub name: &'static str,
    pub ty: Type,
    pub typmod: Typmod,
    pub alias: Option<Alias>,
    /// Whether its oids, if it has any, are of the database at hand.
    is_local: bool,
    default: Value,
}

impl SystemColumn {
    fn new(definition: &'static str) -> Self {
        let (name, written) = definition.split_once(':').expect("a column has a type");
        let type_name = written.trim_end_matches('!');
        let alias = Alias::named(type_name.trim_end_matches("[]"));
        let (held, typmod, alias) = match type_name {
            "int2vector" => ("int2[]", Typmod::NONE, Some(Alias::Vector)),
            "oidvector" => ("oid[]", Typmod::NONE, Some(Alias::Vector)),
            "yes_or_no" => ("varchar", Type::Varchar.typmod(&[3]).expect("it is a length"), None),
            "char" => ("\"char\"", Typmod::NONE, None),
            "char[]" => ("\"char\"[]", Typmod::NONE, None),
            _ if alias.is_some() => {
                (if type_name.ends_with("[]") { "oid[]" } else { "oid" }, Typmod::NONE, alias)
            }
            other => (other, Typmod::NONE, None),
        };
        let ty = Type::from_name(held).expect("a type that we know");
        let mut column = Self { name, ty, typmod, alias, is_local: true, default: Value::Null };
        if written.ends_with('!') {
            column.set_default(match ty {
                Type::Array(_) => "{}",
                Type::Lsn => "0/0",
                Type::Char | Type::Name | Type::Text | Type::Bytea => "",
                _ => "0",
            });
        }
        column
    }

    fn set_default(&mut self, text: &str) {
        self.default = self.ty.parse_text(text, &Env::default()).expect("a default is of its column's type");
    }
}

/// Each is `name:type`.
pub fn columns(definitions: &'static str) -> Vec<SystemColumn> {
    definitions.split_whitespace().map(SystemColumn::new).collect()
}

impl SystemTable {
    fn new(schema: Id, name: &'static str, oid: Id, theirs: &[&'static str], ours: Option<&Table>) -> Self {
        let mut columns: Vec<_> = theirs.iter().map(|definition| SystemColumn::new(definition)).collect();
        for word in ours.iter().flat_map(|table| table.columns.split_whitespace()) {
            let (definition, default) =
                word.split_once('=').map_or((word, None), |(own, text)| (own, Some(text)));
            let column = match columns.iter().position(|own| Some(own.name) == definition.split(':').next()) {
                Some(at) => &mut columns[at],
                None => columns.push_mut(SystemColumn::new(definition)),
            };
            default.into_iter().for_each(|text| column.set_default(text));
        }
        columns.push(SystemColumn { default: i64::from(oid).into(), ..SystemColumn::new("tableoid:oid") });
        columns.iter_mut().for_each(|column| column.is_local = name != super::locks::TABLE.name);
        let is_empty = EMPTY.split(' ').any(|own| own == name);
        let rows = ours.map(|table| table.rows).or(is_empty.then_some(|_| Vec::new()));
        Self { schema, name, oid, is_view: true, columns, rows }
    }

    /// Whether PostgreSQL keeps it from PUBLIC.
    pub fn is_closed(&self) -> bool {
        const CLOSED: &str = "pg_authid pg_backend_memory_contexts pg_config pg_file_settings pg_hba_file_rules \
            pg_ident_file_mappings pg_largeobject pg_replication_origin_status pg_shadow pg_shmem_allocations pg_statistic \
            pg_statistic_ext_data pg_subscription pg_user_mapping";
        CLOSED.split(' ').any(|name| name == self.name)
    }

    pub fn is_readable(&self) -> bool {
        self.rows.is_some()
    }
}

pub static ALL: account::Lazy<Vec<SystemTable>> = account::Lazy::new(|| {
    let ours = || {
        [
            pg_catalog::TABLES,
            super::objects::TABLES,
            views::TABLES,
            super::partitions::TABLES,
            super::triggers::TABLES,
            super::rights::TABLES,
            super::replication::TABLES,
            &[super::databases::LIST],
            session::TABLES,
            information_schema::TABLES,
            &[super::databases::SETTINGS],
            super::foreign::TABLES,
        ]
        .into_iter()
        .flatten()
    };
    let of_postgres = |record: &Vec<&'static str>| {
        let schema = if record[0] == "pg_catalog" { PG_CATALOG_ID } else { INFORMATION_SCHEMA_ID };
        let own = ours().find(|table| table.name.split(' ').any(|name| name == record[1]));
        let table = SystemTable::new(schema, record[1], postgres::oid(record[2]), &record[4..], own);
        SystemTable { is_view: record[3] == "v", ..table }
    };
    let mut all: Vec<_> = postgres::RELATIONS.iter().map(of_postgres).collect();
    // PostgreSQL has given none of the oids just below a database's own.
    for (oid, table) in (16_000..).zip(ours().filter(|table| !table.name.contains(' '))) {
        if !all.iter().any(|own| own.name == table.name) {
            debug_assert!(postgres::is_system_table(table.name), "{} is not listed", table.name);
            all.push(SystemTable::new(PG_CATALOG_ID, table.name, oid, &[], Some(table)));
        }
    }
    all
});

/// The system's views, or else its tables.
pub fn all_of_kind(views: bool) -> impl Iterator<Item = &'static SystemTable> {
    ALL.iter().filter(move |table| table.is_view == views)
}

/// Whether any of the catalogs' columns of this name is for oids. `None` if they have none.
pub fn holds_oid(column: &str) -> Option<bool> {
    static NAMES: account::Lazy<host::Map<&str, bool>> = account::Lazy::new(|| {
        let mut names = host::Map::default();
        for own in ALL.iter().flat_map(|table| &table.columns) {
            *names.entry(own.name).or_default() |= own.ty.element().unwrap_or(own.ty) == Type::Oid;
        }
        names
    });
    NAMES.get(column).copied()
}

/// As in PostgreSQL, `pg_catalog` is searched before the database's own tables.
pub fn table(Name { schema, name }: &Name, path: &[Id]) -> Option<&'static SystemTable> {
    let schema = match schema.as_deref() {
        None if name.starts_with("pg_") => PG_CATALOG_ID,
        None if path.first() == Some(&INFORMATION_SCHEMA_ID) => INFORMATION_SCHEMA_ID,
        Some("pg_catalog") => PG_CATALOG_ID,
        Some("information_schema") => INFORMATION_SCHEMA_ID,
        _ => return None,
    };
    ALL.iter().find(|table| table.schema == schema && table.name == name)
}

/// Puts a table's rows on the shelf, unless the statement has already.
pub fn shelve(name: &str, context: &mut Context) -> Result<Range<usize>> {
    if let Some(name) = name.strip_prefix(super::IN_STORED_TEXT) {
        return context.for_stored_text(|context| shelve(name, context));
    }
    if name == "attributes" && context.catalog.composites().next().is_some() {
        return Err(SqlError::unsupported("information_schema.attributes", "Read pg_attribute."));
    }
    // The session supplies these, and only to a statement that names them itself.
    let is_lacking = match name {
        "pg_database"
        | "pg_roles"
        | "pg_user"
        | "pg_auth_members"
        | "pg_replication_slots"
        | "pg_stat_database"
        | "pg_stat_statements"
            if !context.is_clients() =>
        {
            true
        }
        "pg_database" => context.databases.names().is_none(),
        "pg_roles" | "pg_user" | "pg_auth_members" => context.roles.is_none(),
        "pg_replication_slots" => super::replication::slots(context).map(|_| false)?,
        "pg_settings" => session::settings(context).is_err(),
        "pg_stat_activity" | "pg_locks" => activity::sessions(context).map(|_| false)?,
        "pg_stat_database" | "pg_stat_statements" | "pg_stat_statements_info" => {
            activity::sessions_at_hand(context).map(|_| false)?
        }
        _ => false,
    };
    if is_lacking {
        return Err(SqlError::unsupported(format_args!("a view of {name}"), "Name it in the query itself."));
    } else if let Some((_, handles)) = context.shelf.system.iter().find(|(own, _)| *own == name) {
        return Ok(handles.clone());
    }
    let table = ALL.iter().find(|table| table.name == name).expect("plans name only tables that exist");
    let Some(rows) = table.rows else { return syntax::refuse(format_args!("the system table {name}")) };
    let handles = shelve_rows(&table.columns, rows(context), context)?;
    context.shelf.system.push((table.name, handles.clone()));
    Ok(handles)
}

/// A row may give a value as its text. Tables that share their rows each take the columns that they have.
pub fn shelve_rows(columns: &[SystemColumn], rows: Vec<Row>, context: &mut Context) -> Result<Range<usize>> {
    let types: Vec<_> = columns.iter().map(|column| column.ty).collect();
    let first = context.shelf.rows.len();
    for given in rows {
        let mut row: Vec<_> = columns.iter().map(|column| column.default.clone()).collect();
        for (name, value) in given {
            let Some(at) = columns.iter().position(|column| column.name == name) else { continue };
            row[at] = match value {
                Value::Text(text) if types[at].storage() != "TEXT" => {
                    types[at].parse_text(&text, &context.env)?
                }
                value => value,
            };
            if columns[at].is_local && types[at].element().unwrap_or(types[at]) == Type::Oid {
                context.show_oids(&mut row[at]);
            }
        }
        context.shelve_values(&types, &row)?;
        context.shelf.abridge(first);
    }
    Ok(first..context.shelf.rows.len())
}
