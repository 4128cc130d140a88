//! What the catalogs say of publications and replication slots, and the functions of slots.

use catalog::publication::{Operation, Publication};
use values::{
    Record, Result, SqlError,
    Type::{self, Bool, Bytea, Int4, Name, Oid, Text, Void},
    Value, fail,
};

use super::{
    Datum, Row, Table,
    functions::{Builtin, define, id, shelved},
    row, table,
};
use crate::{
    catalog::Relation,
    feed::{ListedSlot, Lsn, SlotCall, Slots},
    oids,
    sqlite::context::Context,
};

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_publication",
        columns: "pubowner=10",
        rows: |context| {
            let of = |it: &Publication| {
                let [inserts, updates, deletes, truncates] =
                    Operation::ALL.map(|operation| it.operations.has(operation));
                row![oid: it.id, pubname: &it.name, puballtables: it.has_all_tables,
                    pubinsert: inserts, pubupdate: updates, pubdelete: deletes, pubtruncate: truncates]
            };
            // pg_dump would write one of the fleet without its databases, and once restored that would send nothing.
            let is_dumped = context.is_dumped();
            context
                .catalog
                .publications
                .iter()
                .filter(|it| !(it.is_trace() || is_dumped && it.is_of_fleet()))
                .map(of)
                .collect()
        },
    },
    Table {
        name: "pg_publication_rel",
        columns: "",
        rows: |context| {
            let tables = members(context).filter(|(_, member)| context.catalog.find_id(*member).is_some());
            tables
                .map(|(publication, table)| row![oid: table, prpubid: publication, prrelid: table])
                .collect()
        },
    },
    Table {
        name: "pg_publication_namespace",
        columns: "",
        rows: |context| {
            let schemas =
                members(context).filter(|(_, member)| context.catalog.schema_name(*member).is_some());
            schemas
                .map(|(publication, schema)| row![oid: schema, pnpubid: publication, pnnspid: schema])
                .collect()
        },
    },
    Table {
        name: "pg_publication_tables",
        columns: "",
        rows: |context| {
            let of = |(publication, table): (&Publication, &catalog::Table)| {
                let columns = Vec::from_iter(table.live_columns().map(|(_, column)| &column.name));
                row![pubname: &publication.name, schemaname: context.schema(table.schema), tablename: &table.name, attnames: columns]
            };
            let of_fleet = context.sessions.iter().flat_map(|sessions| &sessions.published).map(|[publication, schema, table, columns]| {
                row![pubname: publication, schemaname: schema, tablename: table, attnames: columns]
            });
            published(context).map(of).chain(of_fleet).collect()
        },
    },
    Table {
        name: "pg_replication_slots",
        columns: "plugin=pgoutput slot_type=logical two_phase=f",
        rows: |context| slots(context).iter().flat_map(|slots| &slots.listed).map(describe).collect(),
    },
];

const CREATED: &str = "slot_name:name lsn:pg_lsn";
const ADVANCED: &str = "slot_name:name end_lsn:pg_lsn";
const CHANGES: &str = "lsn:pg_lsn xid:int8 data:bytea";
const PUBLISHED: &str = "relid:oid attrs:int2vector qual:text";
const READING: &[Type] = &[Name, Type::Lsn, Int4, Text, Text, Text, Text, Text, Text, Text, Text, Text, Text];

pub const BUILTINS: &[Builtin] = &[
    define("pg_current_wal_lsn", &[], Type::Lsn, present),
    define("pg_current_wal_flush_lsn", &[], Type::Lsn, present),
    define("pg_current_wal_insert_lsn", &[], Type::Lsn, present),
    define("pg_current_snapshot", &[], Text, |context, _| only_value(context, SlotCall::Snapshot)),
    define("pg_last_wal_receive_lsn", &[], Type::Lsn, |_, _| Ok(Value::Null)),
    define("pg_last_wal_replay_lsn", &[], Type::Lsn, |_, _| Ok(Value::Null)),
    define("pg_create_logical_replication_slot", &[Name, Name, Bool, Bool], Text, |context, given| {
        rows(context, CREATED, creation(given))
    })
    .optional(2)
    .with_columns(CREATED),
    define(
        "pg_create_logical_replication_slot_row",
        &[Name, Name, Bool, Bool],
        Type::Record,
        |context, given| record(context, CREATED, creation(given)),
    )
    .optional(2)
    .has_effects(),
    define("pg_replication_slot_advance", &[Name, Type::Lsn], Text, |context, given| {
        rows(context, ADVANCED, advance(given))
    })
    .with_columns(ADVANCED),
    define("pg_replication_slot_advance_row", &[Name, Type::Lsn], Type::Record, |context, given| {
        record(context, ADVANCED, advance(given))
    })
    .has_effects(),
    define("pg_drop_replication_slot", &[Name], Void, |context, slot| {
        slots(context)?.call(SlotCall::Drop(slot[0].text().into())).map(|_| "".into())
    })
    .has_effects(),
    define("pg_logical_slot_get_binary_changes", READING, Text, |context, given| {
        let poll = reading(given, true)?;
        if context.shelf.polls.contains(&poll) {
            return Err(Slots::used_again());
        }
        context.shelf.polls.push(poll.clone());
        rows(context, CHANGES, poll)
    })
    .consumes()
    .optional(READING.len() - 3)
    .takes_nulls()
    .with_columns(CHANGES),
    define("pg_logical_slot_peek_binary_changes", READING, Text, |context, given| {
        rows(context, CHANGES, reading(given, false)?)
    })
    .optional(READING.len() - 3)
    .takes_nulls()
    .with_columns(CHANGES),
    define("pg_get_publication_tables", &[Text], Text, |context, name| {
        let name = name[0].text();
        if context.catalog.publications.iter().all(|it| it.name != name) {
            fail!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist");
        }
        let tables = published(context)
            .filter(|(it, _)| it.name == name)
            .map(|(_, table)| row![relid: table.id])
            .collect();
        shelved(context, PUBLISHED, tables)
    })
    .with_columns(PUBLISHED),
    define("pg_get_replica_identity_index", &[Oid], Oid, |context, oid| {
        let table = context.catalog.tables.iter().find(|table| table.id == id(oid));
        Ok(table.and_then(catalog::Table::replica_key).map(|index| index.id).datum())
    })
    .of_relation()
    .gives(super::Alias::Class),
    define("pg_relation_is_publishable", &[Oid], Bool, |context, oid| {
        let is_so =
            |relation| matches!(relation, Relation::Table(table) if context.catalog.is_publishable(table));
        Ok(context.catalog.find_id(id(oid)).map(is_so).datum())
    })
    .of_relation(),
    define("bucketbound_publications", &[], Bytea, |context, _| {
        Ok(Value::Bytes(postcard::to_stdvec(&context.catalog.publications).expect("plain data serializes")))
    }),
    define("bucketbound_tables", &[], Bytea, |context, _| {
        crate::feed::Published::describe_all(&context.catalog).map(Value::Bytes)
    }),
];

fn members(context: &Context) -> impl Iterator<Item = (catalog::Id, catalog::Id)> {
    context
        .catalog
        .publications
        .iter()
        .filter(|it| !it.is_trace())
        .flat_map(|it| it.members.iter().map(|member| (it.id, *member)))
}

fn published(context: &Context) -> impl Iterator<Item = (&Publication, &catalog::Table)> {
    let tables = context.catalog.tables.iter().filter(|table| !table.is_partitioned());
    tables
        .flat_map(|table| context.catalog.publications_of(table).map(move |publication| (publication, table)))
        .filter(|(it, _)| !it.is_trace())
}

fn describe(slot: &ListedSlot) -> Row {
    row![slot_name: &slot.name, datoid: oids::of_name(&slot.database), database: &slot.database, temporary: slot.is_temporary,
        active: slot.process.is_some(), active_pid: slot.process, confirmed_flush_lsn: slot.confirmed.to_string(),
        restart_lsn: (!slot.is_lost).then(|| slot.confirmed.to_string()), wal_status: if slot.is_lost { "lost" } else { "reserved" }]
}

pub(super) fn slots(context: &Context) -> Result<&Slots> {
    context.sessions.as_deref().and_then(|sessions| sessions.slots.as_ref()).ok_or_else(|| {
        let what =
            "using replication slots or their positions in a view, in a function or with another table";
        SqlError::unsupported(what, "Use them in a query of their own.")
    })
}

fn present(context: &mut Context, _: &[Value]) -> Result<Value> {
    only_value(context, SlotCall::Present)
}

fn only_value(context: &Context, call: SlotCall) -> Result<Value> {
    Ok(slots(context)?.call(call)?.concat().pop().unwrap_or_default())
}

fn rows(context: &mut Context, columns: &'static str, call: SlotCall) -> Result<Value> {
    let names = Vec::from_iter(table::columns(columns).iter().map(|column| column.name));
    let rows =
        slots(context)?.call(call)?.into_iter().map(|row| names.iter().copied().zip(row).collect()).collect();
    shelved(context, columns, rows)
}

fn record(context: &Context, columns: &'static str, call: SlotCall) -> Result<Value> {
    let fields = table::columns(columns).into_iter().zip(slots(context)?.call(call)?.concat());
    Record::of(fields.map(|(column, value)| (column.name.into(), column.ty, value)).collect())
}

fn creation(given: &[Value]) -> SlotCall {
    let is_temporary = given.get(2).is_some_and(Value::bool);
    SlotCall::Create { slot: given[0].text().into(), plugin: given[1].text().into(), is_temporary }
}

fn advance(given: &[Value]) -> SlotCall {
    SlotCall::Advance(given[0].text().into(), Lsn::from(&given[1]))
}

fn reading(given: &[Value], confirms: bool) -> Result<SlotCall> {
    let [slot, up_to, most, options @ ..] = given else { unreachable!("the first three are not optional") };
    let (pairs, rest) = options.as_chunks();
    if slot.is_null() || !rest.is_empty() || options.iter().any(Value::is_null) {
        fail!(INVALID_PARAMETER, "a slot's name, and a value for each option, must be given");
    }
    Ok(SlotCall::Read {
        slot: slot.text().into(),
        up_to: (!up_to.is_null()).then(|| Lsn::from(up_to)),
        most: (!most.is_null() && most.int() > 0).then(|| most.int() as usize),
        options: pairs.iter().map(|[name, value]| (name.text().into(), value.text().into())).collect(),
        confirms,
    })
}
