//! The calls that one peer has open with us. Their work stops when the peer cancels them, and when
//! the peer itself is gone: otherwise a statement could hold its database's lock for ever.

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use front::{Cancel, no_room};
use host::{Host, Map, Stream};
use parking_lot::Mutex;
use protocol::{IncarnationId, Members};
use tokio::io::AsyncReadExt;

use super::{
    channel::{Frame, Haste, Inbox, Outbox},
    large::{Assembly, Large},
    link::{HANG_UP_AFTER, REASSURE_EVERY},
    message::{Handler, Request, Response},
    overdue::Label,
    peers::{CHECK_EVERY, Peers},
    refusal::{Cause, Refusal},
    relay::OPENING,
};
use crate::shared::{Context, Shared};

/// Accepts peers' connections, and gives their calls to the handler.
pub struct Server {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    handler: Arc<dyn Handler>,
}

impl Server {
    pub fn new(cx: &Context, peers: &Arc<Peers>, handler: Arc<dyn Handler>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            peers: peers.clone(),
            handler,
        })
    }

    pub async fn accept_peers(self: Arc<Self>) {
        loop {
            match self.shared.network.accept().await {
                Ok(stream) => {
                    let this = self.clone();
                    self.host.duty(async move {
                        if let Err(error) = this.answer(stream).await
                            && error.kind() == io::ErrorKind::InvalidData
                        {
                            tracing::warn!(%error, "refusing a caller");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept peers");
                    self.host.sleep(CHECK_EVERY).await;
                }
            }
        }
    }

    async fn answer(self: &Arc<Self>, stream: Box<dyn Stream>) -> io::Result<()> {
        let ((mut reader, mut writer), outbox) = (tokio::io::split(stream), Arc::new(Outbox::new()));
        let here = || outbox.send(&Frame::Here(self.me, self.handler.load()));
        here();
        let incoming = Arc::<Incoming>::default();
        let listen = async {
            let opening = reader.read_u64().await?.to_be_bytes();
            if opening == OPENING {
                return Ok(());
            }
            let (mut inbox, mut assembly) = (Inbox::new(opening.chain(&mut reader)), Assembly::default());
            loop {
                match inbox.next(|| incoming.hear()).await? {
                    Frame::Call(id, request, time_left) => {
                        let (this, outbox, incoming) = (self.clone(), outbox.clone(), incoming.clone());
                        let cancel = incoming.open(id);
                        self.host.spawn(async move {
                            this.serve_call(&outbox, id, request, time_left, cancel).await;
                            incoming.close(id);
                        });
                    }
                    Frame::Heading(heading) => assembly.begin(heading, &self.shared.front.transit)?,
                    Frame::Piece(piece) => {
                        let Some(large) = assembly.add(&piece)? else { continue };
                        let (this, outbox, incoming) = (self.clone(), outbox.clone(), incoming.clone());
                        let (id, cancel) = (large.heading.call, incoming.open(large.heading.call));
                        self.host.spawn(async move {
                            this.serve_large_call(&outbox, large, cancel).await;
                            incoming.close(id);
                        });
                    }
                    Frame::Cancel(id) => incoming.cancel(id),
                    Frame::Notice(notice) => self.handler.notice(notice),
                    Frame::Ping => here(),
                    Frame::Hello(card, expected) if expected == self.me => {
                        self.members.meet(card.node, card.location, card.beat)
                    }
                    Frame::Hello(..) => {}
                    Frame::Here(..) | Frame::Working(_) | Frame::Return(..) => {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                }
            }
        };
        tokio::select! {
            biased;
            ended = outbox.pump(&mut writer, &self.host, self.peers.beat()) => ended,
            ended = listen => ended,
            never = incoming.watch(&self.host) => match never {},
        }?;
        // Only a caller that wants a relay ends the above without an error.
        self.peers.relay(reader.unsplit(writer)).await
    }

    pub(super) async fn serve_call(
        self: &Arc<Self>,
        outbox: &Arc<Outbox>,
        id: u64,
        request: Request,
        time_left: Option<Duration>,
        cancel: Cancel,
    ) {
        // A little more, so that a caller that is alive is the first to know, even if its clock is slower.
        let grace = |time: Duration| time.saturating_add(time / 500 + Duration::from_millis(20));
        cancel.allow(&self.host, time_left.map(grace));
        let haste = Haste::of_return(&request);
        let tenant = request.tenant().cloned();
        let (label, reassure) = (Label::of(&request), || outbox.send(&Frame::Working(id)));
        let response =
            self.shared.watch(label, pin!(self.handler.handle(request, Some(cancel))), reassure).await;
        let response = response.unwrap_or_else(|refusal| Response { result: Err(refusal), heat: None });
        outbox.send_for(&self.host, id, tenant, haste, Frame::Return(id, response));
    }

    pub(super) async fn serve_large_call(
        self: &Arc<Self>,
        outbox: &Arc<Outbox>,
        large: Large,
        cancel: Cancel,
    ) {
        let (id, bytes, transit) = (large.heading.call, large.heading.bytes, &self.shared.front.transit);
        let refusal = match large.decode(&self.host).await {
            Some((Frame::Call(_, request, time_left), _reservation)) => {
                return self.serve_call(outbox, id, request, time_left, cancel).await;
            }
            _ if transit.could_hold(bytes) => Cause::Overloaded.into(),
            _ => Refusal::Failed(Box::new(no_room(transit))),
        };
        outbox.send(&Frame::Return(id, Response { result: Err(refusal), heat: None }));
    }
}

#[derive(Default)]
pub struct Incoming {
    calls: Mutex<Map<u64, Cancel>>,
    heard: AtomicBool,
}

impl Incoming {
    pub fn open(&self, id: u64) -> Cancel {
        let cancel = Cancel::default();
        self.calls.lock().insert(id, cancel.clone());
        cancel
    }

    pub fn close(&self, id: u64) {
        self.calls.lock().remove(&id);
    }

    pub fn cancel(&self, id: u64) {
        self.calls.lock().get(&id).inspect(|cancel| cancel.abandon());
    }

    pub fn hear(&self) {
        self.heard.store(true, Relaxed);
    }

    /// Never ends. Abandons the open calls when the peer falls silent, as one that is paused or cut off
    /// does, and when this future is dropped with the connection.
    pub async fn watch(&self, host: &Host) -> std::convert::Infallible {
        let calls = Abandoning(self);
        // Counted in rounds and not by the clock, so that a pause of our own is not held against the peer.
        let mut quiet_for = Duration::ZERO;
        loop {
            host.sleep(REASSURE_EVERY).await;
            quiet_for =
                if self.heard.swap(false, Relaxed) { Duration::ZERO } else { quiet_for + REASSURE_EVERY };
            if quiet_for >= HANG_UP_AFTER {
                calls.abandon();
            }
        }
    }
}

struct Abandoning<'a>(&'a Incoming);

impl Abandoning<'_> {
    fn abandon(&self) {
        self.0.calls.lock().values().for_each(|cancel| cancel.abandon());
    }
}

impl Drop for Abandoning<'_> {
    fn drop(&mut self) {
        self.abandon();
    }
}
