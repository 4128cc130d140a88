//! What a link does for [batches](super::batch), for those that a node sends to itself.

use std::sync::{Arc, Weak};

use host::{Host, Map};
use parking_lot::Mutex;

use super::{
    batch::{Encoded, Gathering, Parcel},
    call::{Handler, Origin, Recipient, Returned},
    incoming::Incoming,
};

pub struct Loopback {
    host: Host,
    handler: Weak<dyn Handler>,
    pub incoming: Incoming,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_call: u64,
    calls: Map<u64, Recipient>,
    open: Gathering,
    /// A task will send whatever is open by the time that it runs.
    is_due: bool,
}

impl Loopback {
    pub fn new(host: &Host, handler: &Weak<dyn Handler>) -> Arc<Self> {
        // Nothing checks it. A session that is on the same node keeps its own time.
        let incoming = Incoming::new(Default::default());
        Arc::new(Self { host: host.clone(), handler: handler.clone(), incoming, state: Mutex::default() })
    }

    /// Returns the call's number.
    pub fn submit(self: &Arc<Self>, entry: &Encoded, recipient: Recipient) -> u64 {
        let mut state = self.state.lock();
        state.last_call += 1;
        let call = state.last_call;
        state.calls.insert(call, recipient);
        drop(state);
        self.gather(|open| open.add_entry(call, entry));
        call
    }

    pub fn gather(self: &Arc<Self>, add: impl FnOnce(&mut Gathering) -> Option<Parcel>) {
        let mut state = self.state.lock();
        let (full, was_due) = (add(&mut state.open), std::mem::replace(&mut state.is_due, true));
        drop(state);
        full.into_iter().for_each(|parcel| self.send(parcel));
        if !was_due {
            let this = self.clone();
            self.host.spawn(async move {
                let mut state = this.state.lock();
                state.is_due = false;
                let parcels = state.open.take();
                drop(state);
                parcels.for_each(|parcel| this.send(parcel));
            });
        }
    }

    fn send(self: &Arc<Self>, parcel: Parcel) {
        // Each flight keeps its incarnation, so nobody waits for one that is gone.
        let Some(handler) = self.handler.upgrade() else { return };
        match parcel {
            Parcel::Batch(batch) => handler.serve_batch(batch, Origin::Here(self.clone())),
            Parcel::Bundle(bundle) => {
                let recipients = Vec::from_iter(bundle.calls().map(|call| self.recipient(call)));
                handler.deliver(recipients, bundle);
            }
        }
    }

    fn recipient(&self, call: u64) -> Recipient {
        self.state.lock().calls.remove(&call).expect("each call is answered once")
    }

    pub fn respond(&self, call: u64, returned: Returned) {
        self.recipient(call).hand_over(returned);
    }
}
