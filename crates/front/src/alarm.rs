//! Waits for rare things, at next to no cost for as long as none of them happens.
//!
//! A session's task is woken twice for each transaction. Polling its cancel, its end, the node's draining and a timer each
//! time would take eight locks that have left the processor's cache. So those are polled with a waker of their own,
//! and again only once that has been woken.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::future::BoxFuture;
use host::{Host, Instant};

use crate::watch::Watch;

struct Bell {
    has_rung: AtomicBool,
    task: Waker,
}

impl Bell {
    fn of(task: &Waker) -> Arc<Self> {
        Arc::new(Self { has_rung: true.into(), task: task.clone() })
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.task.wake_by_ref();
    }
}

pub struct Alarm {
    bell: Arc<Bell>,
    /// What the bell wakes, kept where it is at hand.
    task: Waker,
    event: BoxFuture<'static, ()>,
    watch: Watch,
}

impl Alarm {
    pub fn new(host: Host, event: BoxFuture<'static, ()>) -> Self {
        Self { bell: Bell::of(Waker::noop()), task: Waker::noop().clone(), event, watch: Watch::new(host) }
    }

    /// Ready once the event or the deadline has come. It must not be polled after that.
    pub fn poll(&mut self, context: &mut Context, deadline: Option<Instant>) -> Poll<()> {
        if !self.task.will_wake(context.waker()) {
            (self.bell, self.task) = (Bell::of(context.waker()), context.waker().clone());
        }
        if !self.bell.has_rung.load(SeqCst) && deadline.is_none_or(|it| self.watch.wakes_by(it)) {
            return Poll::Pending;
        }
        self.bell.has_rung.store(false, SeqCst);
        let waker = Waker::from(self.bell.clone());
        let context = &mut Context::from_waker(&waker);
        if deadline.is_none() {
            self.watch.unset();
        }
        match self.event.as_mut().poll(context) {
            Poll::Pending => pin!(self.watch.until(deadline)).poll(context),
            ready => ready,
        }
    }
}
