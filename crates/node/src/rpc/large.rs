//! A tenant's large requests and results, on a link that everyone's votes and pings share.
//!
//! Sent whole, sixty megabytes would hold every other frame up, and nothing would bound how many such
//! frames arrived at once. So one goes in pieces, which other frames overtake, and one at a time. Its
//! heading says whose it is, and the receiver keeps it only if that tenant has room for it.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use host::Host;
use serde::{Deserialize, Serialize};
use sql::{Pool, Reservation};
use tokio::sync::oneshot;

use super::{
    channel::{Frame, Haste, Outbox},
    message::Request,
};

/// A millisecond at a gigabit a second.
const PIECE_BYTES: usize = 128 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct Heading {
    /// The call that the frame is, or answers.
    pub call: u64,
    pub tenant: Arc<str>,
    pub bytes: usize,
}

impl Outbox {
    /// Sends a call. If it has to go in pieces, a task of its own sees that through, and says when it has.
    pub fn send_call(
        self: &Arc<Self>,
        host: &Host,
        call: u64,
        request: Request,
        time_left: Option<Duration>,
    ) -> Option<oneshot::Receiver<()>> {
        let (haste, tenant) = (Haste::of_call(&request), request.tenant().cloned());
        self.send_for(host, call, tenant, haste, Frame::Call(call, request, time_left))
    }

    /// The same for any frame of a call. The cluster's own frames, which have no tenant, always go whole.
    pub fn send_for(
        self: &Arc<Self>,
        host: &Host,
        call: u64,
        tenant: Option<Arc<str>>,
        haste: Haste,
        frame: Frame,
    ) -> Option<oneshot::Receiver<()>> {
        let Some(tenant) = tenant else {
            self.send_with(haste, &frame);
            return None;
        };
        if self.send_if_small(haste, &frame) {
            return None;
        }
        let (outbox, sender, (sent, has_gone)) = (self.clone(), host.clone(), oneshot::channel());
        host.spawn(async move {
            outbox.send_in_pieces(&sender, call, tenant, frame).await;
            let _ = sent.send(());
        });
        Some(has_gone)
    }

    /// Returns once the frame has gone, or the connection has. The frame is kept until then, and with it
    /// any reservation that it carries, which stands for the encoded copy too.
    async fn send_in_pieces(&self, host: &Host, call: u64, tenant: Arc<str>, frame: Frame) {
        let _turn = self.sending_pieces.lock().await;
        let encode = move || (Bytes::from(postcard::to_stdvec(&frame).expect("messages serialize")), frame);
        let (mut rest, _frame) = host.offload_for_tenant(encode).await;
        self.send(&Frame::Heading(Heading { call, tenant, bytes: rest.len() }));
        while !rest.is_empty() && self.send_piece(rest.split_to(PIECE_BYTES.min(rest.len()))).await {}
    }
}

/// The large frame that is arriving, if one is.
#[derive(Default)]
pub struct Assembly(Option<(usize, Large)>);

pub struct Large {
    pub heading: Heading,
    /// `None` if there was no room for it.
    body: Option<(Vec<u8>, Reservation)>,
}

impl Assembly {
    pub fn begin(&mut self, heading: Heading, pool: &Arc<Pool>) -> io::Result<()> {
        let mut reservation = pool.reservation(&heading.tenant);
        let body =
            reservation.resize(heading.bytes).ok().map(|()| (Vec::with_capacity(heading.bytes), reservation));
        match self.0.replace((heading.bytes, Large { heading, body })) {
            None => Ok(()),
            Some(_) => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// Returns the frame if this was its last piece.
    pub fn add(&mut self, piece: &[u8]) -> io::Result<Option<Large>> {
        let (missing, large) = self.0.as_mut().ok_or(io::ErrorKind::InvalidData)?;
        *missing = missing.checked_sub(piece.len()).ok_or(io::ErrorKind::InvalidData)?;
        large.body.iter_mut().for_each(|(bytes, _)| bytes.extend_from_slice(piece));
        Ok(self.0.take_if(|(missing, _)| *missing == 0).map(|(_, large)| large))
    }
}

impl Large {
    /// `None` if there was no room for it, or it makes no sense. Hold the reservation as long as the frame.
    pub async fn decode(self, host: &Host) -> Option<(Frame, Reservation)> {
        let (bytes, reservation) = self.body?;
        Some((host.offload_for_tenant(move || postcard::from_bytes(&bytes).ok()).await?, reservation))
    }
}
