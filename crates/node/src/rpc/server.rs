//! Accepts peers' connections, and runs each call on them in a task of its own. Every call gets a reply.

use std::{io, sync::Arc, time::Duration};

use front::{Cancel, no_room};
use host::{Host, Stream, TICK};
use protocol::{IncarnationId, Members};
use tokio::io::AsyncReadExt;

use super::{
    channel::{Frame, Haste, Inbox, Outbox},
    incoming::Incoming,
    large::{Assembly, Large},
    message::{Handler, Request, Response},
    peers::Peers,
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
                    self.host.sleep(TICK).await;
                }
            }
        }
    }

    async fn answer(self: &Arc<Self>, stream: Box<dyn Stream>) -> io::Result<()> {
        let ((mut reader, mut writer), outbox) =
            (tokio::io::split(stream), Arc::new(Outbox::new(&self.shared.clock)));
        let here = |reaches_caller| {
            outbox.send(&Frame::Here(self.me, self.handler.load(), reaches_caller, self.host.now().0))
        };
        here(false);
        let incoming = self.peers.add_caller();
        let _closing = Closing(&incoming);
        let listen = async {
            let opening = reader.read_u64().await?.to_be_bytes();
            if opening == OPENING {
                return Ok(());
            }
            let mut inbox = Inbox::new(opening.chain(&mut reader), &self.shared.clock);
            let mut assembly = Assembly::default();
            loop {
                let frame = inbox.next(|| incoming.heard()).await?;
                if self.peers.is_stale(&incoming) {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                match frame {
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
                    Frame::Ping => {
                        incoming.pinged();
                        here(incoming.caller().is_some_and(|node| self.peers.is_connected(node)))
                    }
                    Frame::Hello(card, expected) if expected == self.me => {
                        self.peers.introduce(&incoming, card.node);
                        self.members.meet(card.node, card.location, card.beat)
                    }
                    Frame::Hello(..) => {}
                    Frame::Here(..) | Frame::Return(..) => {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                }
            }
        };
        tokio::select! {
            biased;
            ended = outbox.pump(&mut writer, &self.host, || self.peers.beat()) => ended,
            ended = listen => ended,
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
        cancel.allow(&self.host, time_left);
        let tenant = request.tenant().cloned();
        let response = self.handler.handle(request, Some(cancel)).await;
        outbox.send_for(&self.host, id, tenant, Haste::Urgent, Frame::Return(id, response));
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

/// Cancels a connection's calls however its task ends.
struct Closing<'a>(&'a Incoming);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.cancel_all();
    }
}
