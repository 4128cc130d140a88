//! The functions and operators of `inet` and `cidr`.

use std::cmp::Ordering;

use super::Scalars;
use crate::{Result, Value, fail, network::Network, routine::Call};

pub fn add(table: &mut Scalars) {
    table.add("<<(inet, inet) -> bool", |call| nests(call, Ordering::is_gt));
    table.add("<<=(inet, inet) -> bool", |call| nests(call, Ordering::is_ge));
    table.add(">>(inet, inet) -> bool", |call| nests(call, Ordering::is_lt));
    table.add(">>=(inet, inet) -> bool", |call| nests(call, Ordering::is_le));
    table.add("&&(inet, inet) -> bool", |call| nests(call, |_| true));
    table.add("host(inet) -> text", |call| Ok(Network::held(&call[0]).host().into()));
    table.add("masklen(inet) -> int4", |call| Ok(i32::from(Network::held(&call[0]).prefix).into()));
    table.add("family(inet) -> int4", |call| Ok(if Network::held(&call[0]).is_v6 { 6 } else { 4 }.into()));
    table.add("network(inet) -> cidr", |call| Ok(Network::held(&call[0]).into_value(call.result)));
    for ty in ["inet", "cidr"] {
        table.add(&format!("set_masklen({ty}, int4) -> {ty}"), |call| {
            let mut network = Network::held(&call[0]);
            network.prefix = match call[1].int() {
                -1 => network.width(),
                bits if (0..=network.width().into()).contains(&bits) => bits as u8,
                bits => fail!(INVALID_PARAMETER, "invalid mask length: {bits}"),
            };
            Ok(network.into_value(call.result))
        });
    }
    for signature in ["+ -(inet, int8)", "+(int8, inet)", "- & |(inet, inet)", "~(inet)"] {
        table.refuse(&format!("{signature} -> inet"));
    }
}

/// Whether one network is within the other, and their prefixes compare as asked.
fn nests(call: &Call, holds: fn(Ordering) -> bool) -> Result<Value> {
    let [left, right] = [&call[0], &call[1]].map(Network::held);
    Ok((left.overlaps(right) && holds(left.prefix.cmp(&right.prefix))).into())
}
