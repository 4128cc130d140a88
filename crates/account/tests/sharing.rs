//! What a crowd of payers leaves of a pool.

use std::sync::Arc;

use account::{Account, Pool, Refusal, Reservation, Terms};

const MIB: usize = 1 << 20;

/// Each stays within its share, and all but the first two hold little enough to pass for modest.
fn take_all(pool: &Arc<Pool>, tenants: std::ops::Range<usize>) -> Vec<Reservation> {
    let mut greedy = Vec::from_iter(tenants.map(|tenant| pool.reservation(&tenant.to_string())));
    for reservation in &mut greedy {
        while reservation.resize(reservation.bytes() + pool.size_in_bytes() / 6400).is_ok() {}
    }
    greedy
}

#[test]
fn a_dozen_tenants_leave_room_at_the_expense_of_the_largest() {
    let pool = Arc::new(Pool::new(6400));
    let mut greedy = take_all(&pool, 0..12);
    assert_eq!(pool.reservation("honest").resize(64), Ok(()));
    assert_eq!(pool.debtor().as_deref(), Some("0"));
    assert!(greedy.remove(0).is_recalled() && !greedy.iter().any(Reservation::is_recalled));
    assert_eq!(pool.debtor(), None);
}

#[test]
fn a_debtor_that_gives_nothing_back_costs_an_eighth_more() {
    let pool = Arc::new(Pool::new(6400));
    let _greedy = take_all(&pool, 0..100);
    assert_eq!(pool.bytes_held(), 7200);
}

#[test]
fn a_debtor_that_has_paid_is_left_alone_though_the_pool_is_still_overdrawn() {
    let pool = Arc::new(Pool::new(6400));
    let mut largest = pool.reservation("largest");
    assert_eq!(largest.resize(300), Ok(()));
    let mut modest = Vec::from_iter((0..100).map(|tenant| pool.reservation(&tenant.to_string())));
    modest.retain_mut(|reservation| reservation.resize(100).is_ok());
    assert!(largest.is_recalled());
    assert_eq!(largest.resize(10), Ok(()));
    assert!(pool.bytes_held() > 6400 && !largest.is_recalled());
}

#[test]
fn a_debtors_running_statement_is_refused_though_it_asks_for_no_more() {
    let pool = Arc::new(Pool::new(6400 * MIB));
    let reservation = Some(pool.reservation("largest"));
    let _account = Account::open(Terms {
        steps: None,
        stop: None,
        memory_bytes: usize::MAX / 4,
        scratch_bytes: 0,
        reservation,
    });
    account::allocated(4000 * MIB as isize);
    assert_eq!(account::review(), Ok(()));
    let _greedy = take_all(&pool, 0..12);
    assert_eq!(account::review(), Err(Refusal::Share));
}
