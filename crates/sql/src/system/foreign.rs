//! The catalogs of [fleet tables](crate::across::Gather). Their server is listed only where there is one, so other dumps lack it.

use super::{Row, Table, row};
use crate::{across::fleet::SERVER, catalog::View, sqlite::context::Context};

/// Below those of a database's own objects, and above PostgreSQL's.
const WRAPPER_OID: u32 = 16_380;
const SERVER_OID: u32 = 16_381;

fn tables(context: &Context) -> impl Iterator<Item = &View> {
    context.catalog.views.iter().filter(|view| view.is_fleet())
}

fn if_any(context: &Context, row: Row) -> Vec<Row> {
    tables(context).next().map(|_| row).into_iter().collect()
}

pub static TABLES: &[Table] = &[
    Table {
        name: "pg_foreign_data_wrapper",
        columns: "fdwowner=10",
        rows: |context| if_any(context, row![oid: WRAPPER_OID, fdwname: SERVER]),
    },
    Table {
        name: "pg_foreign_server",
        columns: "srvowner=10",
        rows: |context| if_any(context, row![oid: SERVER_OID, srvname: SERVER, srvfdw: WRAPPER_OID]),
    },
    Table {
        name: "pg_foreign_table",
        columns: "",
        rows: |context| {
            let of = |view: &View| row![ftrelid: view.id, ftserver: SERVER_OID, ftoptions: view.parameters.clone()];
            tables(context).map(of).collect()
        },
    },
    Table {
        name: "foreign_tables",
        columns: "foreign_server_name=fleet",
        rows: |context| {
            let of = |view: &View| {
                row![foreign_table_catalog: context.connected_to(), foreign_table_schema: context.schema(view.schema),
                     foreign_table_name: &view.name, foreign_server_catalog: context.connected_to()]
            };
            tables(context).map(of).collect()
        },
    },
];
