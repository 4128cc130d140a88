//! What an audit trigger logs of the client and of its transaction.

use values::{
    Result,
    Type::{self, Inet, Int4, Int8, Text},
    Value,
};

use super::{
    Datum,
    functions::{Builtin, define},
};
use crate::{
    asking::{Numbers, Wants},
    sqlite::context::Context,
};

pub const BUILTINS: &[Builtin] = &[
    define("pg_backend_pid", &[], Int4, |context, _| Ok(context.client()?.numbers.process.datum())),
    define("inet_client_addr", &[], Inet, |context, _| match context.client()?.address {
        Some(address) => Inet.parse_text(&address.ip().to_canonical().to_string(), &context.env),
        None => Ok(Value::Null),
    }),
    define("inet_client_port", &[], Int4, |context, _| {
        Ok(context.client()?.address.map(|it| i32::from(it.port())).into())
    }),
    define("current_query", &[], Text, |context, _| match &context.client()?.query {
        Some(query) => context.check_may_use_session().map(|()| (**query).into()),
        None => context.ask(Wants::SESSION).and_then(|()| {
            syntax::refuse("current_query() of a query that is very long, or is about roles,")
        }),
    })
    .shows_rights(),
    define("pg_current_xact_id", &[], Type::Xid8, transaction_number),
    define("txid_current", &[], Int8, transaction_number),
];

/// No row has an `xmin` to compare this with. A transaction that its backend has not numbered gets one from its time.
fn transaction_number(context: &mut Context, _: &[Value]) -> Result<Value> {
    let Numbers { process, transaction } = context.client()?.numbers;
    let made_up = context.env.transaction_time << 11 | i64::from(process % 2048);
    Ok(transaction.map_or(made_up, |own| own.get() as i64).into())
}
