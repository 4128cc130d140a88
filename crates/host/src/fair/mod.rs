//! How tenants share a node.
//!
//! Wherever work must wait for the node, tenants take turns in a [`FairQueue`]. [`Admission`] has one for when the
//! processors are behind, and [`UnderWay`] keeps one merchant from putting them there.
//!
//! Brief work runs where it is, on the threads that serve requests, because handing it over would cost
//! more than doing it. [`Debts`] holds back whoever takes more than brief turns there. Long work runs on
//! [`TenantThreads`], which are few, yield to every other thread, and are shared out evenly.

mod admission;
mod debts;
mod queue;
mod threads;
mod turn;
mod under_way;

use std::{future::poll_fn, task::Poll};

pub use admission::{Admission, Queued, Stage};
pub use debts::Debts;
pub use queue::FairQueue;
pub use threads::{TenantThreads, Thread};
pub use turn::Turn;
pub use under_way::{Counted, UnderWay};

/// Lets other tasks run first. Unlike tokio's `yield_now`, it needs no runtime.
pub async fn give_way() {
    let mut given = false;
    poll_fn(|context| {
        if std::mem::replace(&mut given, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
