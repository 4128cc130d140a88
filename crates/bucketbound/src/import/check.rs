//! What would be refused.
//!
//! Only the cluster knows what it takes, so the definitions are rehearsed there, in a scratch database.
//! Most tenants have the same ones, and share one rehearsal.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use sql::ALWAYS_THERE;
use tokio::sync::OnceCell;
use tokio_postgres::error::SqlState;

use super::{
    Import, definitions,
    marker::{self, Found, State},
    source::Snapshot,
    survey::Tenant,
    target::{Target, patiently},
};
use crate::client::Error;

/// What each was refused, by the hash of its definitions.
pub type Rehearsals = Mutex<HashMap<String, Arc<OnceCell<Vec<Refusal>>>>>;
/// The opening of a statement, and its error.
type Refusal = (String, Error);

const MISSING: [SqlState; 4] = [
    SqlState::INVALID_SCHEMA_NAME,
    SqlState::UNDEFINED_TABLE,
    SqlState::UNDEFINED_FUNCTION,
    SqlState::UNDEFINED_OBJECT,
];

pub(super) async fn refusals(import: &Import, tenant: &Tenant) -> Result<Vec<String>> {
    let mut refusals = tenant.refusals.clone();
    match marker::read(&import.cluster, &tenant.name, &tenant.origin).await? {
        Found::Foreign => refusals.push(marker::FOREIGN.into()),
        Found::Ours(marker) if import.args.follow && marker.state == State::Finished => {
            refusals.push("its import has finished, so it may be in use. To follow it, drop it".into());
        }
        _ => {}
    }
    let rehearsal = import.rehearsals.lock().entry(tenant.definitions.hash()).or_default().clone();
    let refused = rehearsal.get_or_try_init(|| patiently(import, || rehearse(import, tenant))).await;
    let refused = refused.context("cannot try the definitions in a scratch database")?;
    // What depends on a refused thing would only repeat that it is not there.
    let (effects, causes): (Vec<_>, _) =
        refused.iter().partition(|it| MISSING.iter().any(|code| it.1.is(code)));
    let telling = if refusals.is_empty() && causes.is_empty() { effects } else { causes };
    refusals.extend(telling.iter().map(|(statement, error)| format!("{statement}: {error}")));
    Ok(refusals)
}

/// The values that the cluster cannot hold. This reads whole tables, so a load leaves it out, and fails on such a value.
pub(super) async fn refused_values(
    import: &Import,
    snapshot: &Snapshot,
    tenant: &Tenant,
) -> Result<Vec<String>> {
    let mut selects = String::new();
    for table in tenant.tables.iter().filter(|table| table.is_readable) {
        for column in table.columns.iter().filter(|column| column.is_array) {
            selects += &format!(
                "SELECT {} FROM {} WHERE array_ndims({name}) > 1 OR array_lower({name}, 1) <> 1 LIMIT 1;",
                escape_literal(&format!("{}.{}", table.name, column.name)),
                table.at_source(),
                name = escape_identifier(&column.name)
            );
        }
    }
    if selects.is_empty() {
        return Ok(Vec::new());
    }
    let rows = snapshot.reader(&import.source, &[]).await?.query(&selects).await?;
    let refusal =
        |column| format!("{column} holds an array that has several dimensions, or does not start at 1");
    Ok(rows.iter().map(|row| refusal(row.text(0))).collect())
}

async fn rehearse(import: &Import, tenant: &Tenant) -> Result<Vec<Refusal>> {
    // The next run comes to the same name, and so clears up after one that was killed.
    let name =
        format!("bucketbound_check_{}", definitions::hash(&(tenant.definitions.hash() + &tenant.origin)));
    let old = match marker::read(&import.cluster, &name, &tenant.origin).await? {
        Found::Nothing => None,
        Found::Ours(marker) => Some(marker),
        Found::Foreign => bail!("{name}: {}", marker::FOREIGN),
    };
    let scratch = Target::create(import, &name, tenant, old.as_ref()).await?;
    let (statements, mut refusals) = (tenant.definitions.all(), Vec::new());
    if scratch.refusal_of(&statements.join(";")).await?.is_some() {
        for sql in &statements {
            refusals.extend(scratch.refusal_of(sql).await?.map(|error| (opening(sql), error)));
        }
    }
    drop(scratch);
    import.cluster.session(ALWAYS_THERE).query(&format!("DROP DATABASE IF EXISTS {name}")).await?;
    Ok(refusals)
}

/// Enough of a statement to know it by.
fn opening(sql: &str) -> String {
    let words = sql.split('(').next().unwrap_or(sql).split_whitespace();
    Vec::from_iter(words.take_while(|&word| word != "AS").take(10)).join(" ")
}
