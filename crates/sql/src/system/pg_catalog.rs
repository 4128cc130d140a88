//! The tables of `pg_catalog` that clients are known to read. The system's own relations and
//! functions are not listed in them, and those for features that we lack are empty.

use std::collections::BTreeSet;

use values::{Category, Type};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    ADMINISTRATOR, Row, Table,
    describe::{self, Describer},
    row,
};
use crate::{
    bind::{Binder, STORED},
    catalog::{self, Action, Column, Fill, Id, IndexKind, Relation, Term},
    sqlite::context::Context,
};

const PG_CLASS: Id = 1259;
/// The system tables that clients name as a `regclass`.
pub const CLASSES: &[(&str, Id)] = &[
    ("pg_class", PG_CLASS),
    ("pg_type", 1247),
    ("pg_attribute", 1249),
    ("pg_constraint", 2606),
    ("pg_namespace", 2615),
];
/// Those below it are PostgreSQL's own.
const FIRST_OID: Id = 16_384;
const HEAP: Id = 2;
const BTREE: Id = 403;
const HASH: Id = 405;
const COLLATIONS: [(&str, Id); 4] = [("default", 100), ("C", 950), ("POSIX", 951), ("ucs_basic", 12_340)];

/// Nothing numbers databases or roles, so their oids are hashes of their names, and do not depend on what
/// else is listed. Where two in a list collide, the later takes the next that is free. All fit an `int4`.
fn oids_of<'a>(names: impl Iterator<Item = &'a String>) -> impl Iterator<Item = Id> {
    let mut taken = BTreeSet::new();
    names.map(move |name| {
        let mut oid = FIRST_OID + (xxh3_64(name.as_bytes()) % 2_000_000_000) as Id;
        while !taken.insert(oid) {
            oid += 1;
        }
        oid
    })
}

const fn empty(name: &'static str, columns: &'static str) -> Table {
    Table { name, columns, rows: |_| Vec::new() }
}

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_class",
        columns: "oid:oid relname:name relnamespace:oid reltype:oid=0 reloftype:oid=0 relowner:oid=10 relam:oid
            relfilenode:oid reltablespace:oid=0 relpages:int4=0 reltuples:float4=-1 relallvisible:int4=0
            reltoastrelid:oid=0 relhasindex:bool=f relisshared:bool=f relpersistence:byte=p relkind:byte relnatts:int2
            relchecks:int2=0 relhasrules:bool=f relhastriggers:bool=f relhassubclass:bool=f relrowsecurity:bool=f
            relforcerowsecurity:bool=f relispopulated:bool=t relreplident:byte=n relispartition:bool=f relacl:text[]
            reloptions:text[] relpartbound:text",
        rows: |context| context.catalog.relations().map(|relation| class(context, relation)).collect(),
    },
    Table {
        name: "pg_namespace",
        columns: "oid:oid nspname:name nspowner:oid=10 nspacl:text[]",
        rows: |context| super::namespaces(context).map(|(oid, name)| row![oid: oid, nspname: name]).collect(),
    },
    Table {
        name: "pg_attribute",
        columns: "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 attnum:int2 attndims:int4
            atttypmod:int4 attstorage:byte attcompression:byte= attnotnull:bool atthasdef:bool atthasmissing:bool=f
            attidentity:byte attgenerated:byte attisdropped:bool attislocal:bool=t attinhcount:int4=0 attcollation:oid
            attacl:text[] attoptions:text[] attfdwoptions:text[]",
        rows: |context| context.catalog.relations().flat_map(|relation| attributes(context, relation)).collect(),
    },
    Table {
        name: "pg_attrdef",
        columns: "oid:oid=0 adrelid:oid adnum:int2 adbin:text",
        rows: |context| {
            let of = |table: &catalog::Table, (at, column): (usize, &Column)| {
                Some(row![adrelid: table.id, adnum: at + 1, adbin: describe::tree(context, |it| it.default(table, column))?])
            };
            context.catalog.tables.iter().flat_map(|table| table.live_columns().filter_map(move |column| of(table, column))).collect()
        },
    },
    Table {
        name: "pg_type",
        columns: "oid:oid typname:name typnamespace:oid=11 typowner:oid=10 typlen:int2 typbyval:bool typtype:byte
            typcategory:byte typispreferred:bool typisdefined:bool=t typdelim:byte=, typrelid:oid=0 typelem:oid
            typarray:oid typinput:text typreceive:text typstorage:byte typnotnull:bool=f typbasetype:oid=0 typtypmod:int4=-1
            typndims:int4=0 typcollation:oid typdefault:text",
        rows: |_| Type::all().map(data_type).collect(),
    },
    Table {
        name: "pg_index",
        columns: "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool indnullsnotdistinct:bool=f
            indisprimary:bool indisexclusion:bool=f indimmediate:bool=t indisclustered:bool=f indisvalid:bool=t
            indcheckxmin:bool=f indisready:bool=t indislive:bool=t indisreplident:bool=f indkey:int2vector indcollation:oid[]
            indclass:oid[] indoption:int2vector indexprs:text indpred:text",
        rows: |context| indexes(context).map(|(table, own)| index(context, table, own)).collect(),
    },
    Table {
        name: "pg_constraint",
        columns: "oid:oid conname:name connamespace:oid contype:byte condeferrable:bool=f condeferred:bool=f
            convalidated:bool=t conrelid:oid contypid:oid=0 conindid:oid=0 conparentid:oid=0 confrelid:oid=0
            confupdtype:byte confdeltype:byte confmatchtype:byte conislocal:bool=t coninhcount:int4=0
            connoinherit:bool=f conkey:int2[] confkey:int2[] conbin:text",
        rows: |context| context.catalog.tables.iter().flat_map(|table| constraints(context, table)).collect(),
    },
    Table {
        name: "pg_sequence",
        columns: "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 seqcache:int8 seqcycle:bool",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![seqrelid: own.id, seqtypid: own.ty.oid(), seqstart: own.start, seqincrement: own.increment,
                     seqmax: own.max, seqmin: own.min, seqcache: own.cache, seqcycle: own.cycle]
            };
            context.catalog.sequences.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_depend",
        columns: "classid:oid=1259 objid:oid objsubid:int4=0 refclassid:oid=1259 refobjid:oid refobjsubid:int4 deptype:byte",
        rows: |context| {
            let of = |sequence: &catalog::Sequence| {
                let (table, column) = (sequence.owner?.relation, sequence.owner?.column?);
                let identity = matches!(context.catalog.table(table).columns[column].fill, Fill::Identity { .. });
                Some(row![objid: sequence.id, refobjid: table, refobjsubid: column + 1, deptype: if identity { "i" } else { "a" }])
            };
            context.catalog.sequences.iter().filter_map(of).collect()
        },
    },
    Table {
        name: "pg_description",
        columns: "objoid:oid classoid:oid=1259 objsubid:int4 description:text",
        rows: |context| {
            let of = |(part, text): &(catalog::Part, String)| {
                row![objoid: part.relation, objsubid: part.column.map_or(0, |at| at + 1), description: text]
            };
            context.catalog.comments.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_am",
        columns: "oid:oid amname:name amtype:byte",
        rows: |_| [(HEAP, "heap", "t"), (BTREE, "btree", "i"), (HASH, "hash", "i")].map(|(oid, name, kind)| row![oid: oid, amname: name, amtype: kind]).into(),
    },
    Table {
        name: "pg_collation",
        columns: "oid:oid collname:name collnamespace:oid=11 collisdeterministic:bool=t",
        rows: |_| COLLATIONS.map(|(name, oid)| row![oid: oid, collname: name]).into(),
    },
    Table {
        name: "pg_database",
        columns: "oid:oid datname:name datdba:oid=10 encoding:int4=6 datlocprovider:byte=c datistemplate:bool=f
            datallowconn:bool=t datconnlimit:int4=-1 dattablespace:oid=1663 datcollate:text=C datctype:text=C
            daticulocale:text datacl:text[]",
        rows: |context| {
            // The session leaves it to us to say whether the statement's own database exists.
            let exists = |(name, _): &&(String, i32)| !context.is_missing || *name != context.database;
            let names = Vec::from_iter(context.databases.as_deref().unwrap_or_default().iter().filter(exists));
            let oids = oids_of(names.iter().map(|(name, _)| name));
            names.iter().zip(oids).map(|((name, limit), oid)| row![oid: oid, datname: name, datconnlimit: *limit]).collect()
        },
    },
    Table {
        name: "pg_roles",
        columns: "rolname:name rolsuper:bool=f rolinherit:bool=t rolcreaterole:bool=f rolcreatedb:bool=f rolcanlogin:bool=t
            rolreplication:bool=f rolconnlimit:int4=-1 rolvaliduntil:timestamptz rolbypassrls:bool=f oid:oid",
        rows: |context| {
            let others = context.roles.as_deref().unwrap_or_default();
            let oids = oids_of(others.iter().map(|(name, ..)| name));
            let others = others.iter().zip(oids).map(|((name, may_log_in, limit), oid)| {
                row![oid: oid, rolname: name, rolcanlogin: *may_log_in, rolconnlimit: *limit]
            });
            let administrator = row![oid: ADMINISTRATOR, rolname: "postgres", rolsuper: true, rolcreaterole: true, rolcreatedb: true];
            std::iter::once(administrator).chain(others).collect()
        },
    },
    Table {
        name: "pg_tables",
        columns: "schemaname:name tablename:name tableowner:name=postgres tablespace:name hasindexes:bool hasrules:bool=f
            hastriggers:bool rowsecurity:bool=f",
        rows: |context| {
            let of = |table: &catalog::Table| row![schemaname: context.schema(table.schema), tablename: &table.name, hasindexes: !table.indexes.is_empty(),
                hastriggers: is_linked(context, table)];
            context.catalog.tables.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_indexes",
        columns: "schemaname:name tablename:name indexname:name tablespace:name indexdef:text",
        rows: |context| {
            let of = |(table, index): (&catalog::Table, &catalog::Index)| {
                row![schemaname: context.schema(table.schema), tablename: &table.name, indexname: &index.name,
                     indexdef: Describer::plain(context).index(table, index)]
            };
            indexes(context).map(of).collect()
        },
    },
    Table {
        name: "pg_views",
        columns: "schemaname:name viewname:name viewowner:name=postgres definition:viewtext",
        rows: |context| {
            let of = |view: &catalog::View| row![schemaname: context.schema(view.schema), viewname: &view.name, definition: view.id.to_string()];
            context.catalog.views.iter().map(of).collect()
        },
    },
    super::activity::TABLE,
    empty("pg_auth_members", "roleid:oid member:oid grantor:oid admin_option:bool"),
    empty("pg_enum", "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name"),
    empty("pg_extension", "oid:oid extname:name extowner:oid extnamespace:oid extversion:text"),
    empty("pg_inherits", "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"),
    empty("pg_opclass", "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcintype:oid opcdefault:bool"),
    empty("pg_partitioned_table", "partrelid:oid partstrat:byte partnatts:int2"),
    empty("pg_policy", "oid:oid polname:name polrelid:oid polcmd:byte polpermissive:bool polroles:oid[] polqual:text polwithcheck:text"),
    empty("pg_publication", "oid:oid pubname:name puballtables:bool"),
    empty("pg_publication_namespace", "oid:oid pnpubid:oid pnnspid:oid"),
    empty("pg_publication_rel", "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2[]"),
    empty("pg_range", "rngtypid:oid rngsubtype:oid rngmultitypid:oid"),
    empty("pg_rewrite", "oid:oid rulename:name ev_class:oid ev_enabled:byte"),
    empty("pg_statistic_ext", "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxstattarget:int4 stxkeys:int2[] stxkind:byte[]"),
    empty("pg_tablespace", "oid:oid spcname:name"),
    empty("pg_trigger", "oid:oid tgrelid:oid tgparentid:oid tgname:name tgenabled:byte tgisinternal:bool tgconstraint:oid"),
];

fn indexes(context: &Context) -> impl Iterator<Item = (&catalog::Table, &catalog::Index)> {
    context.catalog.tables.iter().flat_map(|table| table.indexes.iter().map(move |index| (table, index)))
}

/// PostgreSQL keeps foreign keys with triggers, and psql looks for them only if there are any.
fn is_linked(context: &Context, table: &catalog::Table) -> bool {
    context.catalog.foreign_keys().any(|(child, key)| child.id == table.id || key.parent == table.id)
}

fn class(context: &Context, relation: Relation) -> Row {
    let (unlogged, parameters, own) = match relation {
        Relation::Table(table) => {
            let own = row![relkind: "r", relam: HEAP, relnatts: table.columns.len(), relhasindex: !table.indexes.is_empty(),
                relchecks: table.checks.len(), relhastriggers: is_linked(context, table), relreplident: "d"];
            (table.unlogged, &table.parameters[..], own)
        }
        Relation::Index(table, index) => {
            let own = row![relkind: "i", relam: if index.hashed { HASH } else { BTREE }, relnatts: index.keys.len() + index.include.len()];
            (table.unlogged, &index.parameters[..], own)
        }
        Relation::View(view) => (
            false,
            &view.parameters[..],
            row![relkind: "v", relam: 0, relfilenode: 0, relnatts: view.columns.len(), relhasrules: true],
        ),
        Relation::Sequence(sequence) => {
            (sequence.unlogged, &[][..], row![relkind: "S", relam: 0, relnatts: 3])
        }
    };
    let common = row![oid: relation.id(), relname: relation.name(), relnamespace: relation.schema(), relfilenode: relation.id(),
        relpersistence: if unlogged { "u" } else { "p" },
        reloptions: (!parameters.is_empty()).then(|| parameters.to_vec())];
    [common, own].concat()
}

fn collation(ty: Type, chosen: Option<&str>) -> Id {
    let name = match ty.element().unwrap_or(ty) {
        Type::Name => chosen.unwrap_or("C"),
        ty if ty.category() == Category::String => chosen.unwrap_or("default"),
        _ => return 0,
    };
    COLLATIONS.iter().find(|(own, _)| *own == name).map_or(0, |(_, oid)| *oid)
}

fn storage(ty: Type) -> &'static str {
    match ty {
        Type::Numeric => "m",
        _ if ty.length() == -1 => "x",
        _ => "p",
    }
}

fn attributes(context: &Context, relation: Relation) -> Vec<Row> {
    let of = |(at, column): (usize, &Column)| {
        let Column { name, ty, typmod, not_null, fill, dropped, collation: chosen } = column;
        let identity = match fill {
            Fill::Identity { always, .. } => ["d", "a"][usize::from(*always)],
            _ => "",
        };
        row![attrelid: relation.id(), attname: name, atttypid: if *dropped { 0 } else { ty.oid() }, attlen: i32::from(ty.length()),
             attnum: at + 1, attndims: i32::from(ty.is_array()), atttypmod: typmod.0, attstorage: storage(*ty), attnotnull: *not_null,
             atthasdef: !matches!(fill, Fill::Null | Fill::Identity { .. }), attidentity: identity,
             attgenerated: if matches!(fill, Fill::Generated(_)) { "s" } else { "" }, attisdropped: *dropped, attcollation: collation(*ty, chosen.as_deref())]
    };
    let counter = |(name, ty): (&str, Type)| Column {
        not_null: true,
        ..Column::new(name.into(), ty, Default::default())
    };
    let columns = match relation {
        Relation::Table(_) | Relation::View(_) => relation.columns().to_vec(),
        Relation::Index(table, index) => index_columns(context, table, index),
        Relation::Sequence(_) => {
            [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)]
                .map(counter)
                .into()
        }
    };
    columns.iter().enumerate().map(of).collect()
}

fn index_columns(context: &Context, table: &catalog::Table, index: &catalog::Index) -> Vec<Column> {
    let bound =
        Binder::for_definition(&context.catalog, true).index_keys(table, index, STORED).unwrap_or_default();
    let keys = bound.into_iter().zip(&index.keys).map(|(value, key)| {
        let inherited =
            if let Term::Column(at) = key.term { table.columns[at].collation.clone() } else { None };
        (value, key.collation.clone().or(inherited))
    });
    let columns = keys.chain(index.include.iter().map(|&at| (STORED.value(table, at), None)));
    let named = columns.zip(describe::index_column_names(table, index));
    named
        .map(|((value, collation), name)| Column { collation, ..Column::new(name, value.ty, value.typmod) })
        .collect()
}

fn data_type(ty: Type) -> Row {
    let (name, routine) =
        if ty.is_array() { (format!("_{}", ty.name()), "array_") } else { (ty.name().into(), ty.name()) };
    row![oid: ty.oid(), typname: name, typlen: i32::from(ty.length()), typbyval: (1..=8).contains(&ty.length()),
         typtype: if matches!(ty, Type::Unknown | Type::Void) { "p" } else { "b" }, typcategory: char::from(ty.category() as u8).to_string(),
         typispreferred: ty.is_preferred(), typelem: ty.element().map_or(0, Type::oid), typarray: ty.array().map_or(0, Type::oid),
         typinput: format!("{routine}in"), typreceive: format!("{routine}recv"), typstorage: storage(ty), typcollation: collation(ty, None)]
}

fn index(context: &Context, table: &catalog::Table, index: &catalog::Index) -> Row {
    let number = |key: &catalog::Key| if let Term::Column(position) = key.term { position + 1 } else { 0 };
    let numbers: Vec<_> =
        index.keys.iter().map(number).chain(index.include.iter().map(|at| at + 1)).collect();
    let options: Vec<_> =
        index.keys.iter().map(|key| i32::from(key.descending) + 2 * i32::from(key.nulls_first)).collect();
    let expressions = |describer: Describer| {
        let keys =
            index.keys.iter().filter(|key| number(key) == 0).map(|key| describer.term(table, &key.term).0);
        keys.reduce(|list, next| format!("{list}, {next}"))
    };
    let (count, columns) = (index.keys.len(), index_columns(context, table, index));
    let collations: Vec<_> =
        columns.iter().take(count).map(|own| collation(own.ty, own.collation.as_deref())).collect();
    row![indexrelid: index.id, indrelid: table.id, indnatts: numbers.len(), indnkeyatts: count, indisunique: index.is_unique(),
         indisprimary: index.kind == IndexKind::PrimaryKey, indkey: numbers, indoption: options, indclass: vec![0; count],
         indcollation: collations, indexprs: describe::tree(context, expressions),
         indpred: describe::tree(context, |it| Some(it.condition(table, index.predicate.as_ref()?)))]
}

/// A key's constraint shares its index's oid.
fn constraints(context: &Context, table: &catalog::Table) -> Vec<Row> {
    let numbers = |columns: &[usize]| columns.iter().map(|at| at + 1).collect::<Vec<_>>();
    let letter = |action| match action {
        Action::Nothing => "a",
        Action::Restrict => "r",
        Action::Cascade => "c",
        Action::SetNull => "n",
        Action::SetDefault => "d",
    };
    let keys = table.indexes.iter().filter(|index| index.is_constraint()).map(|index| {
        row![oid: index.id, conname: &index.name, contype: if index.kind == IndexKind::PrimaryKey { "p" } else { "u" },
             conrelid: table.id, conindid: index.id, connoinherit: true, conkey: index.columns().as_deref().map(numbers)]
    });
    let checks = table.checks.iter().map(|check| {
        row![oid: check.id, conname: &check.name, contype: "c", conrelid: table.id, convalidated: check.validated,
             connoinherit: check.no_inherit, conkey: Some(numbers(&check.condition.columns)).filter(|all| !all.is_empty()),
             conbin: describe::tree(context, |it| Some(it.condition(table, &check.condition)))]
    });
    let foreign = table.foreign_keys.iter().map(|key| {
        row![oid: key.id, conname: &key.name, contype: "f", conrelid: table.id, convalidated: key.validated, connoinherit: true,
             condeferrable: key.deferrable, condeferred: key.deferred, conindid: key.parent_index, confrelid: key.parent,
             confupdtype: letter(key.on_update), confdeltype: letter(key.on_delete), confmatchtype: if key.match_full { "f" } else { "s" },
             conkey: numbers(&key.columns), confkey: numbers(&key.parent_columns)]
    });
    let blanks = |own| [row![confupdtype: " ", confdeltype: " ", confmatchtype: " "], own].concat();
    keys.chain(checks)
        .map(blanks)
        .chain(foreign)
        .map(|own| [row![connamespace: table.schema], own].concat())
        .collect()
}
