//! What a crowd of payers leaves of a pool.

use std::sync::Arc;

use account::Pool;

/// Each stays within its share, and the last eight hold little enough to pass for modest.
#[test]
#[should_panic(expected = "a dozen tenants have taken the pool")]
fn known_bug_a_dozen_tenants_take_a_pool() {
    let pool = Arc::new(Pool::new(6400));
    let mut greedy = Vec::from_iter((0..12).map(|tenant| pool.reservation(&tenant.to_string())));
    for reservation in &mut greedy {
        while reservation.resize(reservation.bytes() + 1).is_ok() {}
    }
    assert!(pool.reservation("honest").resize(64).is_ok(), "a dozen tenants have taken the pool");
}
