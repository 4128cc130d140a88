//! Accepts peers' connections, and gives each call on them to the handler. Every call gets a reply.

use std::{io, sync::Arc, time::Duration};

use front::no_room;
use host::{Access, Host, Stream, TICK};
use protocol::{Clock, IncarnationId, Members};
use tokio::io::AsyncReadExt;

use super::{
    call::{Accepted, Caller, Handler, Origin},
    channel::{Frame, Inbox, Outbox},
    incoming::Incoming,
    large::{Assembly, Large},
    message::Request,
    peers::Peers,
    readers,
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
                Ok((stream, access)) => {
                    let this = self.clone();
                    self.host.duty(async move {
                        if let Err(error) = this.answer(stream, access).await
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

    async fn answer(self: &Arc<Self>, stream: Box<dyn Stream>, access: Access) -> io::Result<()> {
        let ((mut reader, mut writer), outbox) =
            (tokio::io::split(stream), Arc::new(Outbox::new(&self.shared.clock)));
        let here = |reaches_caller| outbox.send(&Frame::Here(self.me, self.handler.load(), reaches_caller));
        here(false);
        let incoming = self.peers.add_caller();
        let _closing = Closing(&incoming);
        let connection = Arc::new(Accepted {
            host: self.host.clone(),
            outbox: outbox.clone(),
            incoming: incoming.clone(),
        });
        let listen = async {
            let opening = reader.read_u64().await?.to_be_bytes();
            if opening == OPENING && access == Access::Write {
                return Ok(());
            }
            // A reader must not move our clock.
            let clock =
                if access == Access::Write { self.shared.clock.clone() } else { Clock::new(&self.host) };
            let mut inbox = Inbox::new(opening.chain(&mut reader), &clock);
            let mut assembly = Assembly::default();
            loop {
                let frame = inbox.next(|| incoming.heard()).await?;
                if self.peers.is_stale(&incoming) {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                match frame {
                    _ if access == Access::Read && !readers::may_send(&frame) => {
                        return Err(io::Error::new(
                            io::ErrorKind::InvalidData,
                            "it may only read the bucket",
                        ));
                    }
                    Frame::Call(id, request, time_left) if access == Access::Read => {
                        match readers::restrict(request) {
                            Ok(request) => {
                                let caller = Caller::peer(&connection, id, request.tenant().cloned());
                                self.serve_call(request, time_left, caller);
                            }
                            Err(refusal) => Caller::peer(&connection, id, None).refuse(refusal),
                        }
                    }
                    Frame::Call(id, request, time_left) => {
                        let caller = Caller::peer(&connection, id, request.tenant().cloned());
                        self.serve_call(request, time_left, caller);
                    }
                    Frame::Batch(batch) => {
                        self.handler.clone().serve_batch(batch, Origin::Peer(connection.clone()))
                    }
                    Frame::Heading(heading) => assembly.begin(heading, &self.shared.front.transit)?,
                    Frame::Piece(piece) => {
                        let Some(large) = assembly.add(&piece)? else { continue };
                        let caller =
                            Caller::peer(&connection, large.heading.call, Some(large.heading.tenant.clone()));
                        self.host.spawn(self.clone().serve_large_call(large, caller));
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
                    Frame::Here(..) | Frame::Return(..) | Frame::Bundle(_) => {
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

    fn serve_call(&self, request: Request, time_left: Option<Duration>, caller: Caller) {
        caller.cancel.allow(&self.host, time_left);
        self.handler.clone().serve(request, caller);
    }

    async fn serve_large_call(self: Arc<Self>, large: Large, mut caller: Caller) {
        let (bytes, transit) = (large.heading.bytes, &self.shared.front.transit);
        let refusal = match large.decode(&self.host).await {
            Some((Frame::Call(_, request, time_left), reservation)) => {
                caller.room = Some(Box::new(reservation));
                return self.serve_call(request, time_left, caller);
            }
            _ if transit.could_hold(bytes) => Cause::Overloaded.into(),
            _ => Refusal::Failed(Box::new(no_room(transit))),
        };
        caller.refuse(refusal);
    }
}

/// Cancels a connection's calls however its task ends.
struct Closing<'a>(&'a Incoming);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.cancel_all();
    }
}
