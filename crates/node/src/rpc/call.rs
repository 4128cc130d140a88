//! The two ends of a call, which look the same whether the other is at a peer or in this node.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use front::{Cancel, Loan};
use futures::{FutureExt, future::BoxFuture};
use host::{Counted, Host, Instant};
use sql::Reservation;
use tokio::sync::oneshot;

use super::{
    batch::{Batch, Bundle, Gathering, Replies},
    channel::{Frame, Haste, Outbox},
    incoming::Incoming,
    large::Large,
    loopback::Loopback,
    message::{Load, Notice, Reply, Request, Response},
    plan::Heat,
    refusal::Refusal,
};
use crate::proof::Proof;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallError {
    NotSent,
    /// It was not sent, because the peer has stopped answering.
    Silent,
    /// The peer may have acted on it.
    Lost,
    /// The peer has acted on it, and its tenant had no room here for the reply.
    NoRoom,
}

/// Serves the requests and notices that reach a node, whether they come from a peer or from the node itself.
pub trait Handler: Send + Sync {
    /// Responds to the caller in due course.
    fn serve(self: Arc<Self>, request: Request, caller: Caller);

    /// The same in the caller's own task, unless the request is a prepare or [is for a lane](Request::is_for_lane).
    /// The future is boxed because a coordinator calls its own node.
    fn handle(&self, request: Request, cancel: Option<Cancel>) -> BoxFuture<'_, Response>;

    /// Responds to each entry in due course.
    fn serve_batch(self: Arc<Self>, batch: Batch, origin: Origin);

    /// For the replies to our own batches.
    fn deliver(self: Arc<Self>, recipients: Vec<Recipient>, bundle: Bundle);

    fn notice(&self, notice: Notice);

    fn load(&self) -> Load;
}

pub enum Returned {
    Whole(Response),
    InPieces(Box<Large>),
}

/// Whom a call's response is given to. Dropping it says that the call is lost.
pub enum Waiting {
    Task(oneshot::Sender<Returned>),
    Callback(Callback),
    Socket(Recipient),
}

impl Waiting {
    pub fn give(self, returned: Returned) {
        match (self, returned) {
            (Self::Socket(recipient), returned) => recipient.hand_over(returned),
            (Self::Task(task), returned) => drop(task.send(returned)),
            (Self::Callback(callback), Returned::Whole(response)) => callback.call(Ok(response)),
            (Self::Callback(callback), Returned::InPieces(_)) => callback.call(Err(CallError::NoRoom)),
        }
    }
}

/// Hears how a call has ended, exactly once, in whichever task learns that. So it must be brief, and the call
/// must be one of the cluster's own, whose responses come whole.
pub struct Callback(Option<Box<dyn FnOnce(Ended) + Send + Sync>>);

type Ended = Result<Response, CallError>;

impl Callback {
    pub fn new(hear: impl FnOnce(Ended) + Send + Sync + 'static) -> Self {
        Self(Some(Box::new(hear)))
    }

    pub fn call(mut self, ended: Ended) {
        self.0.take().expect("only this and dropping take it")(ended);
    }
}

impl Drop for Callback {
    fn drop(&mut self) {
        if let Some(hear) = self.0.take() {
            hear(Err(CallError::Lost));
        }
    }
}

/// A connection that a peer has made to us.
pub struct Accepted {
    pub host: Host,
    pub outbox: Arc<Outbox>,
    pub incoming: Arc<Incoming>,
}

impl Accepted {
    fn respond(&self, call: u64, tenant: Option<Arc<str>>, response: Response) {
        let Self { host, outbox, incoming } = self;
        if matches!(response.result, Ok(Reply::Changes(_))) {
            outbox.send_and_keep(Frame::Return(call, response));
        } else {
            outbox.send_for(host, call, tenant, Haste::Urgent, Frame::Return(call, response));
        }
        incoming.close(call);
    }
}

/// Where a batch has come from.
#[derive(Clone)]
pub enum Origin {
    Here(Arc<Loopback>),
    Peer(Arc<Accepted>),
}

impl Origin {
    pub fn incoming(&self) -> &Incoming {
        match self {
            Self::Here(loopback) => &loopback.incoming,
            Self::Peer(connection) => &connection.incoming,
        }
    }

    fn respond(&self, call: u64, tenant: Option<Arc<str>>, response: Response) {
        match self {
            Self::Here(loopback) => {
                loopback.respond(call, Returned::Whole(response));
                loopback.incoming.close(call);
            }
            Self::Peer(connection) => connection.respond(call, tenant, response),
        }
    }
}

/// How the caller of a batch's entry would like to be answered.
pub struct Form {
    pub bytes: Bytes,
    /// What it takes the shard's to be.
    pub heat: Heat,
}

/// The callee's end of a batch's entry, once its form has been filled. No cancel reaches it.
pub struct Addressee {
    origin: Origin,
    call: u64,
}

impl Addressee {
    pub fn send(self, proof: Proof, replies: Replies) {
        let add = |open: &mut Gathering| open.add_replies(self.call, proof, replies);
        match &self.origin {
            Origin::Here(loopback) => loopback.gather(add),
            Origin::Peer(connection) => connection.outbox.gather(Haste::Urgent, add),
        }
    }

    pub fn refuse(self, refusal: Refusal) {
        self.origin.respond(self.call, None, Response { result: Err(refusal), heat: None });
    }

    /// Lets cancels reach it again, and any that has come meanwhile.
    pub fn listen(&self) -> Cancel {
        self.origin.incoming().open_late(self.call)
    }

    pub fn stop_listening(&self) {
        self.origin.incoming().close(self.call);
    }
}

/// The caller's end of a batch's entry. If it is dropped, the call is lost.
pub struct Recipient {
    pub loan: Loan,
    pub counted: Option<Box<Counted>>,
    pub may_write: bool,
    pub asked_at: Instant,
}

/// What a recipient's flight gets in place of replies.
pub struct Letter {
    pub returned: Returned,
    pub counted: Option<Box<Counted>>,
}

impl Recipient {
    pub fn hand_over(self, returned: Returned) {
        self.loan.give_back(Box::new(Letter { returned, counted: self.counted }));
    }
}

/// The callee's end.
pub struct Caller {
    pub cancel: Cancel,
    /// For a large request, until it has its response.
    pub room: Option<Box<Reservation>>,
    /// Its batch has been, as a whole.
    pub is_admitted: bool,
    way: Way,
}

enum Way {
    Here(Waiting),
    Peer { connection: Arc<Accepted>, call: u64, tenant: Option<Arc<str>> },
    Batched { origin: Origin, call: u64, tenant: Arc<str>, form: Box<Form> },
}

impl Caller {
    pub fn here(cancel: Cancel, waiting: Waiting) -> Self {
        Self { cancel, room: None, is_admitted: false, way: Way::Here(waiting) }
    }

    /// The `tenant` pays for a large response.
    pub fn peer(connection: &Arc<Accepted>, call: u64, tenant: Option<Arc<str>>) -> Self {
        Self {
            cancel: connection.incoming.open(call),
            room: None,
            is_admitted: false,
            way: Way::Peer { connection: connection.clone(), call, tenant },
        }
    }

    pub fn batched(origin: &Origin, call: u64, tenant: Arc<str>, form: Form) -> Self {
        let way = Way::Batched { origin: origin.clone(), call, tenant, form: Box::new(form) };
        Self { cancel: origin.incoming().open_late(call), room: None, is_admitted: false, way }
    }

    pub fn form(&self) -> Option<&Form> {
        if let Way::Batched { form, .. } = &self.way { Some(form) } else { None }
    }

    /// For one that has a form. It frees all else now, while that is in the processor's cache.
    pub fn into_addressee(self) -> Addressee {
        let Way::Batched { origin, call, .. } = self.way else { unreachable!("it has a form") };
        origin.incoming().set_aside(call);
        Addressee { origin, call }
    }

    /// Frees what only a large response would need.
    pub fn expect_small_response(&mut self) {
        if let Way::Peer { tenant, .. } = &mut self.way {
            *tenant = None;
        }
    }

    pub fn refuse(self, refusal: Refusal) {
        self.respond(Response { result: Err(refusal), heat: None });
    }

    pub fn respond(self, response: Response) {
        match self.way {
            Way::Here(waiting) => waiting.give(Returned::Whole(response)),
            Way::Peer { connection, call, tenant } => connection.respond(call, tenant, response),
            Way::Batched { origin, call, tenant, .. } => origin.respond(call, Some(tenant), response),
        }
    }
}

/// Reaches the callee of a batch's entry.
pub enum Submitted {
    Here(Arc<Loopback>, u64),
    Peer(Arc<Outbox>, u64),
}

impl Submitted {
    pub fn cancel(&self) {
        match self {
            Self::Here(loopback, call) => loopback.incoming.cancel(*call),
            Self::Peer(outbox, call) => outbox.send(&Frame::Cancel(*call)),
        }
    }
}

/// The caller's end. Dropping it cancels the call, so that a caller need only stop waiting.
pub struct Asked {
    returned: oneshot::Receiver<Returned>,
    /// For a call that goes in pieces.
    sent: Option<oneshot::Receiver<()>>,
    /// `None` once there is nothing to cancel.
    callee: Option<Callee>,
}

enum Callee {
    Here(Cancel),
    Peer(Arc<Outbox>, u64),
}

impl Asked {
    pub fn here(
        handler: Arc<dyn Handler>,
        host: &Host,
        request: Request,
        time_left: Option<Duration>,
    ) -> Self {
        let ((respond, returned), cancel) = (oneshot::channel(), Cancel::default());
        cancel.allow(host, time_left);
        handler.serve(request, Caller::here(cancel.clone(), Waiting::Task(respond)));
        Self { returned, sent: None, callee: Some(Callee::Here(cancel)) }
    }

    /// Without its connection and number, the call cannot be canceled.
    pub fn of_peer(
        returned: oneshot::Receiver<Returned>,
        sent: Option<oneshot::Receiver<()>>,
        call: Option<(Arc<Outbox>, u64)>,
    ) -> Self {
        Self { returned, sent, callee: call.map(|(outbox, call)| Callee::Peer(outbox, call)) }
    }

    pub fn ended(returned: Returned) -> Self {
        Self { returned: Self::kept(Some(returned)), sent: None, callee: None }
    }

    fn kept(returned: Option<Returned>) -> oneshot::Receiver<Returned> {
        let (keep, kept) = oneshot::channel();
        if let Some(returned) = returned {
            let _ = keep.send(returned);
        }
        kept
    }

    /// The callee is told to stop once `cancel` is set. It responds all the same, because only it knows whether
    /// a commit is already in flight.
    pub async fn response(mut self, host: &Host, cancel: Option<&Cancel>) -> Result<Response, CallError> {
        if let Some(sent) = self.sent.take() {
            // So that a cancellation cannot overtake it.
            let _ = sent.await;
        }
        let canceled = async { Some(cancel?.wait().await) };
        let returned = tokio::select! {
            biased;
            returned = &mut self.returned => returned,
            Some(_) = canceled => {
                self.cancel();
                (&mut self.returned).await
            }
        };
        self.callee = None;
        match returned.map_err(|_| CallError::Lost)? {
            Returned::Whole(Response { result, heat }) => {
                Ok(Response { result: result.and_then(Reply::unpack), heat })
            }
            Returned::InPieces(large) => match Box::pin(large.decode(host)).await {
                Some((Frame::Return(_, mut response), reservation)) => {
                    if let Ok(reply) = &mut response.result {
                        reply.tie(reservation);
                    }
                    Ok(response)
                }
                _ => Err(CallError::NoRoom),
            },
        }
    }

    /// The answers of a transaction that has committed. Any other response is kept for [`Asked::response`].
    pub fn poll_answers(&mut self, context: &mut Context) -> Poll<Option<(front::Outcome, Option<Heat>)>> {
        let mut returned = ready!(self.returned.poll_unpin(context));
        self.callee = None;
        if let Ok(Returned::Whole(Response { result, heat })) = returned {
            returned = match result.and_then(Reply::unpack) {
                Ok(Reply::Results(results)) if results.is_success() => {
                    return Poll::Ready(Some((results.into_inner().into(), heat)));
                }
                result => Ok(Returned::Whole(Response { result, heat })),
            };
        }
        self.returned = Self::kept(returned.ok());
        Poll::Ready(None)
    }

    fn cancel(&mut self) {
        match self.callee.take() {
            Some(Callee::Here(cancel)) => cancel.abandon(),
            Some(Callee::Peer(outbox, call)) => outbox.send(&Frame::Cancel(call)),
            None => {}
        }
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        self.cancel();
    }
}
