//! The tables of `pg_catalog`. The system's own relations are listed without their columns, and of its functions
//! only those that `pg_type` refers to.

use values::{Category, Type};

use super::{
    ADMINISTRATOR, Datum, Row, Table, depend,
    describe::{self, Describer},
    objects,
    postgres::{self, OPERATOR_CLASSES},
    row, row_types,
    session::DATABASE_OWNER,
    table,
};
use crate::{
    bind::{Binder, STORED},
    catalog::{self, Action, Catalog, Column, Fill, Id, IndexKind, Method, PUBLIC_ID, Relation, Term},
    namespace::INFORMATION_SCHEMA_ID,
    rights::WHOLE,
    sqlite::context::Context,
};

const HEAP: Id = 2;

const COLLATIONS: [(&str, Id); 4] = [("default", 100), ("C", 950), ("POSIX", 951), ("ucs_basic", 12_340)];

/// Each with its type's oid and length. They are numbered from -1 down.
const SYSTEM_COLUMNS: [(&str, Id, i32); 6] = [
    ("ctid", 27, 6),
    ("xmin", 28, 4),
    ("cmin", 29, 4),
    ("xmax", 28, 4),
    ("cmax", 29, 4),
    ("tableoid", 26, 4),
];

/// The oids of each range, of its multirange, and of its subtype's operator class.
const RANGES: [[Id; 3]; 6] = [
    [3904, 4451, 1978],
    [3906, 4532, 3125],
    [3908, 4533, 3128],
    [3910, 4534, 3127],
    [3912, 4535, 3122],
    [3926, 4536, 3124],
];

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_class",
        columns: "relowner=10 reltuples=-1 relpersistence=p relispopulated=t relreplident=n",
        rows: |context| {
            let system = table::ALL.iter().map(|table| {
                row![oid: table.oid, relname: table.name, relnamespace: table.schema, relkind: if table.is_view { "v" } else { "r" },
                     relam: if table.is_view { 0 } else { HEAP }, relhasindex: !table.is_view, relhasrules: table.is_view]
            });
            let composites = context.catalog.composites().map(|(object, own)| {
row![oid: own.relation, relname: &object.name, relnamespace: object.schema, reltype: object.id, relkind: "c", relnatts: own.fields.len()]
});
            system
                .chain(context.catalog.relations().map(|relation| class(context, relation)))
                .chain(composites)
                .collect()
        },
    },
    Table {
        name: "pg_namespace",
        columns: "",
        rows: |context| {
            let of = |(oid, name)| {
                let (owner, rights) = first_rights(context, oid).unzip();
                let owner = Some(context.owner_oid(oid)).filter(|&it| it != ADMINISTRATOR).or(owner);
                let granted =
                    context.access_list(oid, WHOLE).map(|items| match owner == Some(DATABASE_OWNER.0) {
                        true => items.iter().map(|it| super::rights::as_database_owners(it)).collect(),
                        false => items,
                    });
                row![oid: oid, nspname: name, nspowner: owner.unwrap_or(ADMINISTRATOR), nspacl: granted.or(rights)]
            };
            super::namespaces(context).map(of).collect()
        },
    },
    Table {
        name: "pg_init_privs",
        columns: "classoid=2615 privtype=i",
        rows: |context| {
            let of = |(oid, _)| Some(row![objoid: oid, initprivs: first_rights(context, oid)?.1]);
            super::namespaces(context).filter_map(of).collect()
        },
    },
    Table {
        name: "pg_attribute",
        columns: "attcacheoff=-1 attislocal=t",
        rows: |context| {
            let fields =
                context.catalog.composites().flat_map(|(_, own)| attribute_rows(own.relation, &own.fields));
            context
                .catalog
                .relations()
                .flat_map(|relation| attributes(context, relation))
                .chain(fields)
                .collect()
        },
    },
    Table {
        name: "pg_attrdef",
        columns: "",
        rows: |context| {
            let of = |table: &catalog::Table, (at, column): (usize, &Column)| {
                Some(
                    row![oid: depend::default_oid(table, at), adrelid: table.id, adnum: at + 1, adbin: describe::tree(context, |it| it.default(table, column))?],
                )
            };
            context
                .catalog
                .tables
                .iter()
                .flat_map(|table| table.live_columns().filter_map(move |column| of(table, column)))
                .collect()
        },
    },
    Table {
        name: "pg_type",
        columns: "typnamespace=11 typowner=10 typisdefined=t typdelim=, typtypmod=-1",
        rows: |context| {
            postgres::TYPES
                .iter()
                .flat_map(|record| system_type(record))
                .chain(objects::type_rows(context))
                .chain(row_types::rows(context))
                .collect()
        },
    },
    Table {
        name: "pg_index",
        columns: "indisvalid=t indisready=t indislive=t",
        rows: |context| {
            indexes(context)
                .map(|(table, own)| {
                    // No query can use one that is only recorded. But pg_dump would lose the definition of an invalid one.
                    let is_of_use = own.method.is_built() || own.is_constraint() || context.is_dumped();
                    let is_valid = is_of_use && !table.partitioning.incomplete.contains(&own.id);
                    [index(context, table, own), row![indisvalid: is_valid]].concat()
                })
                .collect()
        },
    },
    Table {
        name: "pg_constraint",
        columns: "convalidated=t conislocal=t",
        rows: |context| {
            context
                .catalog
                .tables
                .iter()
                .flat_map(|table| constraints(context, table))
                .chain(objects::constraint_rows(context))
                .chain(super::triggers::constraint_rows(&context.catalog))
                .collect()
        },
    },
    Table {
        name: "pg_sequence",
        columns: "",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![seqrelid: own.id, seqtypid: own.ty.oid(), seqstart: own.start, seqincrement: own.increment,
                     seqmax: own.max, seqmin: own.min, seqcache: own.cache, seqcycle: own.cycle]
            };
            context.catalog.sequences.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_range",
        columns: "",
        rows: |_| {
            let of = |[range, multirange, class]: [Id; 3]| {
                Some(
                    row![rngtypid: range, rngsubtype: Type::from_oid(range)?.subtype()?.oid(), rngmultitypid: multirange, rngsubopc: class],
                )
            };
            RANGES.into_iter().filter_map(of).collect()
        },
    },
    Table { name: "pg_depend", columns: "", rows: depend::rows },
    Table {
        name: "pg_rewrite",
        columns: "rulename=_RETURN ev_type=1 ev_enabled=O is_instead=t",
        rows: |context| context.catalog.queries().map(|view| row![oid: view.id, ev_class: view.id]).collect(),
    },
    Table {
        name: "pg_description",
        columns: "",
        rows: |context| {
            let of = |(catalog, object, column, text)| row![classoid: postgres::class(catalog), objoid: object, objsubid: column, description: text];
            comments(&context.catalog).map(of).collect()
        },
    },
    Table {
        name: "pg_am",
        columns: "",
        rows: |_| {
            let indexes =
                Method::ALL.map(|method| row![oid: method.oid(), amname: method.name(), amtype: "i"]);
            [&[row![oid: HEAP, amname: "heap", amtype: "t"]][..], &indexes].concat()
        },
    },
    Table {
        name: "pg_opclass",
        columns: "opcnamespace=11 opcowner=10",
        rows: |context| {
            OPERATOR_CLASSES
                .iter()
                .map(|record| recorded("oid opcname opcmethod opcfamily opcintype opcdefault", record))
                .chain(objects::operator_class_rows(context))
                .collect()
        },
    },
    Table {
        name: "pg_collation",
        columns: "collnamespace=11 collowner=10 collisdeterministic=t collencoding=-1",
        rows: |_| {
            let of = |(name, oid)| match name {
                "default" => row![oid: oid, collname: name, collprovider: "d"],
                _ => row![oid: oid, collname: name, collprovider: "c", collcollate: "C", collctype: "C"],
            };
            COLLATIONS.map(of).into()
        },
    },
    Table {
        name: "pg_proc",
        columns: "pronamespace=11 proowner=10 prolang=12 procost=1 prokind=f proisstrict=t proparallel=s",
        rows: |context| {
            let of = |record: &Vec<&str>| {
                let types = Vec::from_iter(record[4..].iter().map(|ty| postgres::oid(ty)));
                [
                    recorded("oid proname prorettype provolatile", record),
                    row![prosrc: record[1], pronargs: types.len(), proargtypes: types],
                ]
                .concat()
            };
            postgres::FUNCTIONS.iter().map(of).chain(objects::function_rows(context)).collect()
        },
    },
    Table {
        name: "pg_language",
        columns: "lanowner=10",
        rows: |_| {
            super::objects::LANGUAGES
                .map(|(oid, name)| row![oid: oid, lanname: name, lanpltrusted: name.ends_with("sql")])
                .into()
        },
    },
    Table {
        name: "pg_tablespace",
        columns: "spcowner=10",
        rows: |_| vec![row![oid: 1663, spcname: "pg_default"], row![oid: 1664, spcname: "pg_global"]],
    },
];

/// The owner of a schema that a new database has, and the rights on it. pg_dump says nothing of those that are still so.
fn first_rights(context: &Context, schema: Id) -> Option<(Id, Vec<String>)> {
    let (oid, owner) = match schema {
        PUBLIC_ID if context.naming.sees_schemas => DATABASE_OWNER,
        ..=INFORMATION_SCHEMA_ID => (ADMINISTRATOR, "postgres"),
        _ => return None,
    };
    Some((oid, vec![format!("{owner}=UC/{owner}"), format!("=U/{owner}")]))
}

/// A row of the first words of a record.
fn recorded(columns: &'static str, record: &[&str]) -> Row {
    columns.split(' ').zip(record).map(|(column, word)| (column, word.datum())).collect()
}

/// Each comment, after the catalog that lists its object, that object, and the number of its column or 0.
pub fn comments(catalog: &Catalog) -> impl Iterator<Item = (&'static str, Id, usize, &str)> {
    let relations = catalog
        .comments
        .iter()
        .map(|(part, text)| ("pg_class", part.relation, part.column.map_or(0, |at| at + 1), &**text));
    let constraints = catalog.constraint_comments.iter().map(|(id, text)| ("pg_constraint", *id, 0, &**text));
    let schemas = catalog
        .schemas
        .iter()
        .filter_map(|schema| Some(("pg_namespace", schema.id, 0, schema.comment.as_deref()?)));
    let objects =
        catalog.objects().filter_map(|it| Some((objects::address(it).0, it.id, 0, it.comment.as_deref()?)));
    let triggers =
        catalog.triggers().filter_map(|(_, it)| Some(("pg_trigger", it.id, 0, it.comment.as_deref()?)));
    relations.chain(constraints).chain(triggers).chain(schemas).chain(objects).inspect(|_| account::charge(1))
}

/// The class that was named, or else the default for the type or for those that it is indexed as.
fn operator_class(index: &catalog::Index, key: &catalog::Key, ty: Type) -> Id {
    const ANY_ARRAY: Id = 2277;
    const ANY_ENUM: Id = 3500;
    const ANY_RANGE: Id = 3831;
    let indexed_as = match ty {
        Type::Varchar | Type::Citext => Type::Text.oid(),
        Type::Cidr => Type::Inet.oid(),
        _ if ty.is_array() => ANY_ARRAY,
        _ if ty.category() == Category::Range => ANY_RANGE,
        _ if ty.category() as u8 == b'E' => ANY_ENUM,
        _ => ty.oid(),
    };
    let mut classes = OPERATOR_CLASSES.iter().filter(|record| postgres::oid(record[2]) == index.method.oid());
    let fits = |record: &&Vec<&str>| match &key.operator_class {
        Some(name) => record[1] == name,
        None => postgres::oid(record[4]) == indexed_as && record[5] == "t",
    };
    let of_trigrams =
        objects::TRIGRAM_CLASSES.iter().find(|class| key.operator_class.as_deref() == Some(class.1));
    classes
        .find(fits)
        .map(|record| postgres::oid(record[0]))
        .or(of_trigrams.map(|class| class.0))
        .unwrap_or(0)
}

pub fn indexes(context: &Context) -> impl Iterator<Item = (&catalog::Table, &catalog::Index)> {
    context.catalog.tables.iter().flat_map(|table| table.indexes.iter().map(move |index| (table, index)))
}

/// PostgreSQL keeps foreign keys with triggers, and psql looks for them only if there are any.
pub fn is_linked(context: &Context, table: &catalog::Table) -> bool {
    context.catalog.foreign_keys().any(|(child, key)| child.id == table.id || key.parent == table.id)
        || !table.triggers.is_empty()
        || table.indexes.iter().any(|index| index.deferral.deferrable)
}

fn class(context: &Context, relation: Relation) -> Row {
    let (unlogged, parameters, own) = match relation {
        Relation::Table(table) => {
            let own = row![relkind: if table.query.is_some() { "m" } else { "r" }, relispopulated: !table.is_unpopulated, relhasrules: table.query.is_some(),
                relam: HEAP, relnatts: table.columns.len(), relrowsecurity: table.has_row_security, relforcerowsecurity: table.forces_row_security, relhasindex: !table.indexes.is_empty(),
                relchecks: table.checks.len(), relhastriggers: is_linked(context, table), relreplident: table.replica_identity.unwrap_or('d').to_string()];
            (table.unlogged, &table.parameters[..], own)
        }
        Relation::Index(table, index) => {
            let own = row![relkind: "i", relam: index.method.oid(), relnatts: index.keys.len() + index.include.len()];
            (table.unlogged, &index.parameters[..], own)
        }
        Relation::View(view) if view.is_fleet() => {
            (false, &[][..], row![relkind: "f", relam: 0, relfilenode: 0, relnatts: view.columns.len()])
        }
        Relation::View(view) => (
            false,
            &view.parameters[..],
            row![relkind: "v", relam: 0, relfilenode: 0, relnatts: view.columns.len(), relhasrules: true,
                relhastriggers: view.stand_in.is_some()],
        ),
        Relation::Sequence(sequence) => {
            (sequence.unlogged, &[][..], row![relkind: "S", relam: 0, relnatts: 3])
        }
    };
    let common = row![oid: relation.id(), relname: relation.name(), relnamespace: relation.schema(), relfilenode: None::<Id>,
        reltype: row_types::oid(relation).unwrap_or(0), relacl: context.access_list(relation.id(), WHOLE),
        relowner: context.owner_oid(if let Relation::Index(table, _) = relation { table.id } else { relation.id() }),
        relpersistence: if context.catalog.is_temporary(relation.schema()) { "t" } else if unlogged { "u" } else { "p" },
        reloptions: (!parameters.is_empty()).then(|| parameters.to_vec())];
    [common, own, super::partitions::class(context, relation)].concat()
}

pub fn collation(ty: Type, chosen: Option<&str>) -> Id {
    let name = match ty.element().unwrap_or(ty) {
        Type::Name => chosen.unwrap_or("C"),
        ty if ty.category() == Category::String => chosen.unwrap_or("default"),
        _ => return 0,
    };
    COLLATIONS.iter().find(|(own, _)| *own == name).map_or(0, |(_, oid)| *oid)
}

pub fn storage(ty: Type) -> &'static str {
    match ty {
        Type::Numeric | Type::Inet | Type::Cidr => "m",
        _ if ty.length() == -1 => "x",
        _ => "p",
    }
}

fn attribute_rows(relation: Id, columns: &[Column]) -> Vec<Row> {
    let of = |(at, column): (usize, &Column)| {
        let Column {
            name,
            ty,
            typmod,
            not_null,
            fill,
            dropped,
            collation: chosen,
            domain,
            statistics,
            storage: stored,
        } = column;
        let identity = match fill {
            Fill::Identity { always, .. } => ["d", "a"][usize::from(*always)],
            _ => "",
        };
        row![attrelid: relation, attname: name, atttypid: if *dropped { 0 } else { column.declared().oid() }, attlen: i32::from(ty.length()),
             attnum: at + 1, attndims: i32::from(ty.is_array()), atttypmod: domain.map_or(typmod.0, |_| -1), attstorage: stored.map_or(storage(*ty).into(), String::from),
             attstattarget: if *dropped { 0 } else { statistics.unwrap_or(-1) }, attbyval: (1..=8).contains(&ty.length()),
             attalign: postgres::TYPES.iter().find(|it| postgres::oid(it[0]) == ty.oid()).map_or("i", |it| it[6]), attnotnull: *not_null,
             atthasdef: !matches!(fill, Fill::Null | Fill::Identity { .. }), attidentity: identity,
             attgenerated: if matches!(fill, Fill::Generated(_)) { "s" } else { "" }, attisdropped: *dropped, attcollation: collation(*ty, chosen.as_deref())]
    };
    columns.iter().enumerate().map(of).collect()
}

fn attributes(context: &Context, relation: Relation) -> Vec<Row> {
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
    let is_stored = matches!(relation, Relation::Table(_) | Relation::Sequence(_));
    let system = SYSTEM_COLUMNS.iter().zip(1..).filter(|_| is_stored).map(|(&(name, ty, length), number): (_, i32)| {
        row![attrelid: relation.id(), attname: name, atttypid: ty, attlen: length, attnum: -number, atttypmod: -1,
             attbyval: length == 4, attalign: if length == 4 { "i" } else { "s" }, attstorage: "p", attnotnull: true]
    });
    let mut rows = attribute_rows(relation.id(), &columns);
    for (number, _) in context.rights().column_lists(relation.id()) {
        rows[usize::from(number) - 1].extend(row![attacl: context.access_list(relation.id(), number)]);
    }
    if matches!(relation, Relation::Table(table) if table.parent().is_some()) {
        rows.iter_mut().for_each(|row| row.extend(row![attislocal: false, attinhcount: 1]));
    }
    rows.into_iter().chain(system).collect()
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

/// One of PostgreSQL's own types, and that of arrays of it.
fn system_type(record: &[&str]) -> Vec<Row> {
    let own = [
        recorded(postgres::TYPE_COLUMNS, record),
        row![typbyval: ["1", "2", "4", "8"].contains(&record[2]) && record[1] != "macaddr8"],
    ]
    .concat();
    let array = row![oid: record[9], typname: format!("_{}", record[1]), typlen: -1, typtype: record[3].replace('r', "b"), typelem: record[0],
        typcategory: if record[3] == "p" { "P" } else { "A" }, typalign: if record[6] == "d" { "d" } else { "i" }, typstorage: "x",
        typcollation: record[10], typinput: 750, typoutput: 751, typreceive: 2400, typsend: 2401];
    if record[9] == "0" { vec![own] } else { vec![own, array] }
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
    let classes: Vec<_> =
        index.keys.iter().zip(&columns).map(|(key, own)| operator_class(index, key, own.ty)).collect();
    row![indexrelid: index.id, indrelid: table.id, indnatts: numbers.len(), indnkeyatts: count, indisunique: index.is_unique(),
         indisprimary: index.kind == IndexKind::PrimaryKey, indkey: numbers, indoption: options, indclass: classes,
         indisexclusion: index.kind == IndexKind::Exclusion, indimmediate: !index.deferral.deferrable,
         indnullsnotdistinct: index.nulls_are_equal, indisclustered: index.is_clustered,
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
        let kind = match index.kind {
            IndexKind::PrimaryKey => "p",
            IndexKind::Exclusion => "x",
            _ => "u",
        };
        let number = |key: &catalog::Key| if let Term::Column(position) = key.term { position + 1 } else { 0 };
        row![oid: index.id, conname: &index.name, contype: kind, condeferrable: index.deferral.deferrable, condeferred: index.deferral.deferred,
             conrelid: table.id, conindid: index.id, connoinherit: true, conkey: Vec::from_iter(index.keys.iter().map(number))]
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
        .zip(table.constraints())
        .map(|(own, (id, _))| {
            [row![connamespace: table.schema], own, super::partitions::inheritance(table, id)].concat()
        })
        .collect()
}
