//! The network link in front of the local bucket: its bandwidth each way, and its connections.
//!
//! The link sits beneath HTTP, so it carries headers, refused requests and abandoned ones like any
//! other bytes. A connection books one small quantum at a time, behind all that are already booked.
//! So busy connections take turns and get equal shares, as TCP flows do, and a small request waits
//! for one quantum of each. Bytes that have not had their turn stay in the socket, and hold the
//! sender back.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::{Notify, futures::OwnedNotified},
    time::{Instant, Timeout, timeout_at},
};

use super::is_in_slow_sixth;
use super::{Capacity, Stats};

/// Timers fire late, by a millisecond or more. The link makes up for this much lost time.
const CATCH_UP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Link {
    inbound: Direction,
    outbound: Direction,
    /// A second link, inbound and outbound, which only the keys of the slow sixth cross.
    slow_sixth: [Direction; 2],
    /// Zero for no limit.
    connection_limit: AtomicU64,
    connections: AtomicU64,
    peak_connections: AtomicU64,
    refused_connections: AtomicU64,
}

#[derive(Default)]
struct Direction {
    /// Zero for no limit.
    bytes_per_second: AtomicU64,
    booked_until: Mutex<Option<Instant>>,
    resized: Arc<Notify>,
    carried: AtomicU64,
}

impl Link {
    /// Connections that are already open stay open, even above a new limit.
    pub fn resize(&self, capacity: Capacity) {
        for direction in [&self.inbound, &self.outbound] {
            direction.resize(capacity.bandwidth.unwrap_or(0));
        }
        self.slow_sixth.iter().for_each(|direction| direction.resize(capacity.slow_sixth.unwrap_or(0)));
        self.connection_limit.store(capacity.connection_limit.unwrap_or(0), Relaxed);
    }

    /// Carries bytes of a request for a key in `folder`, or of its answer, to or from the slow sixth if it lies there.
    pub async fn reach_server(&self, folder: &str, is_answer: bool, bytes: u64) {
        let direction = &self.slow_sixth[usize::from(is_answer)];
        let mut left = if is_in_slow_sixth(folder) { bytes as usize } else { 0 };
        while let Some(quantum) = direction.quantum().filter(|_| left > 0) {
            let mut booking = direction.book(quantum.min(left));
            std::future::poll_fn(|context| booking.poll(context)).await;
            left = left.saturating_sub(quantum);
        }
    }

    /// Fills in the totals that only the link knows.
    pub fn describe(&self, stats: Stats) -> Stats {
        Stats {
            bytes_received: self.inbound.carried.load(Relaxed),
            bytes_sent: self.outbound.carried.load(Relaxed),
            connections: self.connections.load(Relaxed),
            peak_connections: self.peak_connections.load(Relaxed),
            refused_connections: self.refused_connections.load(Relaxed),
            ..stats
        }
    }

    /// `None`, and the stream closed, if the link has all the connections that it can take.
    pub fn admit(self: &Arc<Self>, stream: TcpStream) -> Option<Connection> {
        let limit = self.connection_limit.load(Relaxed);
        let one_more = |open| (limit == 0 || open < limit).then_some(open + 1);
        let Ok(others) = self.connections.fetch_update(Relaxed, Relaxed, one_more) else {
            self.refused_connections.fetch_add(1, Relaxed);
            return None;
        };
        self.peak_connections.fetch_max(others + 1, Relaxed);
        let (reading, writing) = Default::default();
        Some(Connection { stream, link: self.clone(), arriving: Bytes::new(), reading, writable: 0, writing })
    }
}

impl Direction {
    /// What was booked at the old bandwidth is let through, or a squeeze would outlast its end.
    fn resize(&self, bytes_per_second: u64) {
        let mut booked_until = self.booked_until.lock();
        if self.bytes_per_second.swap(bytes_per_second, Relaxed) != bytes_per_second {
            *booked_until = None;
            self.resized.notify_waiters();
        }
    }

    /// What the link carries in 0.1 ms, within reason. `None` if it has no limit.
    fn quantum(&self) -> Option<usize> {
        let rate = self.bytes_per_second.load(Relaxed);
        (rate > 0).then(|| (rate / 10_000).clamp(1_500, 64 << 10) as usize)
    }

    fn book(&self, bytes: usize) -> Booking {
        let (mut booked_until, now) = (self.booked_until.lock(), Instant::now());
        let rate = self.bytes_per_second.load(Relaxed);
        if rate == 0 {
            return Booking(None);
        }
        let start = booked_until.unwrap_or(now).max(now - CATCH_UP);
        let end = *booked_until.insert(start + Duration::from_secs_f64(bytes as f64 / rate as f64));
        Booking((end > now).then(|| Box::pin(timeout_at(end, self.resized.clone().notified_owned()))))
    }
}

/// The wait until some bytes have crossed the link.
#[derive(Default)]
struct Booking(Option<Pin<Box<Timeout<OwnedNotified>>>>);

impl Booking {
    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        if let Some(wait) = &mut self.0 {
            let _ = ready!(wait.as_mut().poll(context));
            self.0 = None;
        }
        Poll::Ready(())
    }
}

/// A client's connection, as the bucket sees it from its end of the link.
pub struct Connection {
    stream: TcpStream,
    link: Arc<Link>,
    /// Taken from the socket, and ours once `reading` is over.
    arriving: Bytes,
    reading: Booking,
    /// How many bytes we may write once `writing` is over.
    writable: usize,
    writing: Booking,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.link.connections.fetch_sub(1, Relaxed);
    }
}

impl AsyncRead for Connection {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, link, arriving, reading, .. } = self.get_mut();
        let before = buffer.filled().len();
        if arriving.is_empty() {
            if let Some(quantum) = link.inbound.quantum() {
                ready!(stream.poll_read_ready(context))?;
                let mut bytes = vec![0; quantum];
                let mut space = ReadBuf::new(&mut bytes);
                ready!(Pin::new(stream).poll_read(context, &mut space))?;
                let length = space.filled().len();
                *arriving = Bytes::from(bytes).slice(..length);
                *reading = link.inbound.book(length);
            } else {
                ready!(Pin::new(stream).poll_read(context, buffer))?;
            }
        }
        if !arriving.is_empty() {
            ready!(reading.poll(context));
            buffer.put_slice(&arriving.copy_to_bytes(arriving.len().min(buffer.remaining())));
        }
        link.inbound.carried.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Connection {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, link, writable, writing, .. } = self.get_mut();
        let written = if let Some(quantum) = link.outbound.quantum() {
            if *writable == 0 {
                *writable = quantum.min(pieces.iter().map(|piece| piece.len()).sum());
                *writing = link.outbound.book(*writable);
            }
            ready!(writing.poll(context));
            let written = ready!(Pin::new(stream).poll_write_vectored(context, &prefix(pieces, *writable)))?;
            *writable -= written;
            written
        } else {
            ready!(Pin::new(stream).poll_write_vectored(context, pieces))?
        };
        link.outbound.carried.fetch_add(written as u64, Relaxed);
        Poll::Ready(Ok(written))
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// The first `length` bytes of `pieces`.
fn prefix<'a>(pieces: &'a [IoSlice], mut length: usize) -> Vec<IoSlice<'a>> {
    let cut = |piece: &'a IoSlice| {
        let taken = piece.len().min(length);
        length -= taken;
        IoSlice::new(&piece[..taken])
    };
    pieces.iter().map(cut).collect()
}
