//! The connections to one server, and how long those that are idle are kept.
//!
//! A bucket, or a proxy before it, may allow all its clients only so many. In a mass restart, each node needs many in
//! bursts, and what one keeps idle after its burst the others are refused. But to give them up soon at all times would
//! cost a quiet node a handshake for most requests. So we do that only while connections are being refused.

use std::time::Duration;

use bucket::LONGEST_WAIT;
use host::{Host, Instant, TICK};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse};
use parking_lot::Mutex;

use crate::transport::Transport;

/// Lookups and takeovers read less, so they share their connections with all other requests.
const LARGE_READ_BYTES: u64 = 128 << 10;
/// Fewer failures than this, each soon after the last, may be accidents.
const REFUSALS: u32 = 4;

pub struct Pool {
    host: Host,
    transport: Transport,
    state: Mutex<State>,
}

struct State {
    clients: Clients,
    is_sparing: bool,
    /// How many requests have lately got no answer, and when the last failed.
    failures: (u32, Instant),
}

/// To drop them closes their connections.
struct Clients {
    usual: HttpClient,
    /// A connection that has carried one keeps a buffer of 400 KB. Among the usual ones, hundreds soon would.
    for_large_reads: HttpClient,
}

impl Clients {
    fn new(transport: &Transport, idle: Option<Duration>) -> Result<Self, String> {
        Ok(Self { usual: transport.client(idle)?, for_large_reads: transport.client(idle)? })
    }
}

impl Pool {
    pub fn new(transport: Transport) -> Result<Self, String> {
        let state = State {
            clients: Clients::new(&transport, None)?,
            is_sparing: false,
            failures: Default::default(),
        };
        Ok(Self { host: Host::real(), transport, state: Mutex::new(state) })
    }

    pub async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_large = range_bytes(&request).is_some_and(|bytes| bytes > LARGE_READ_BYTES);
        let response = self.client(is_large).execute(request).await;
        if response.is_err() {
            let (now, mut state) = (self.host.now(), self.state.lock());
            let (count, last) = state.failures;
            let goes_on = state.is_sparing || now - last < 2 * TICK;
            state.failures = (if goes_on { count.saturating_add(1) } else { 1 }, now);
        }
        response
    }

    fn client(&self, is_large: bool) -> HttpClient {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let (count, last) = state.failures;
        let must_spare = count >= REFUSALS && now - last < 2 * LONGEST_WAIT;
        if std::mem::replace(&mut state.is_sparing, must_spare) != must_spare {
            // The same options have worked before. If they now fail, the old clients still do.
            if let Ok(clients) = Clients::new(&self.transport, must_spare.then_some(2 * TICK)) {
                state.clients = clients;
            }
        }
        if is_large { &state.clients.for_large_reads } else { &state.clients.usual }.clone()
    }
}

fn range_bytes(request: &HttpRequest) -> Option<u64> {
    let (first, last) =
        request.headers().get("range")?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)
}
