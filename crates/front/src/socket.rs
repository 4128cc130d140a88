//! A client's socket, which its session *lends* to the backend while it waits for a plain request.
//!
//! By the time that the replies come, the session has left the processor's cache. Waking it only to write them would fetch
//! it all back, so whoever has the replies writes them, and the session finds that out when its client next speaks.
//! Anything else wakes it: another answer, a full socket, or a request that is slow enough to be logged.
//!
//! Loans are numbered. One that the session has given up writes nothing, or its replies would pass for a later request's.

use std::{
    any::Any,
    io, mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use host::Stream;
use parking_lot::Mutex;
use sql::SessionState;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{form::Filled, registry::Line};

/// What a backend tells its own flight, when it has no replies to write.
pub type Letter = Box<dyn Any + Send>;

/// The session's end.
pub struct Socket(Arc<Mutex<State>>);

struct State {
    /// `None` once the session has ended, which closes the connection even if a loan is out.
    stream: Option<Box<dyn Stream>>,
    loans: u64,
    lent: Lent,
    line: Option<Arc<Line>>,
    /// From this time of day on, the session must see the replies off itself.
    slow_at: i64,
    session: Option<Waker>,
    /// Its client has sent more already, so nothing else would wake it.
    must_wake: bool,
    lessons: Vec<u8>,
}

enum Lent {
    No,
    Out,
    Over(Ending),
}

/// How a loan has ended.
pub enum Ending {
    /// The transaction has committed, and its client has the replies.
    Sent,
    /// It has committed, and so much of the replies is left to send.
    Unsent(Vec<u8>),
    GivenBack(Option<Letter>),
}

/// The backend's end. Dropping it gives the socket back.
pub struct Loan {
    /// `None` once it has ended.
    socket: Option<Arc<Mutex<State>>>,
    number: u64,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self(Arc::new(Mutex::new(State {
            stream: Some(stream),
            loans: 0,
            lent: Lent::No,
            line: None,
            slow_at: 0,
            session: None,
            must_wake: false,
            lessons: Vec::new(),
        })))
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        self.0.lock().stream.take().expect("only its end takes a socket's stream")
    }

    /// The session must write nothing until the loan has ended, or has been [recalled](Self::recall).
    pub fn lend(&self, line: &Arc<Line>, slow_at: i64) -> Loan {
        let state = &mut *self.0.lock();
        assert!(matches!(state.lent, Lent::No), "a socket is lent for one request at a time");
        state.line.get_or_insert_with(|| line.clone());
        (state.loans, state.lent, state.slow_at, state.must_wake) =
            (state.loans + 1, Lent::Out, slow_at, false);
        Loan { socket: Some(self.0.clone()), number: state.loans }
    }

    /// Unless the session `must_wake`, it is not woken for replies that have been sent.
    pub fn poll_loan(&self, context: &mut Context, must_wake: bool) -> Poll<Ending> {
        let state = &mut *self.0.lock();
        match mem::replace(&mut state.lent, Lent::No) {
            Lent::Over(ending) => return Poll::Ready(ending),
            lent => (state.lent, state.must_wake) = (lent, must_wake),
        }
        if !state.session.as_ref().is_some_and(|it| it.will_wake(context.waker())) {
            state.session = Some(context.waker().clone());
        }
        Poll::Pending
    }

    /// Ends the loan now, unless it has just ended by itself.
    pub fn recall(&self) -> Ending {
        match mem::replace(&mut self.0.lock().lent, Lent::No) {
            Lent::Over(ending) => ending,
            Lent::No | Lent::Out => Ending::GivenBack(None),
        }
    }

    /// Shows what the last replies have left for the session to learn.
    pub fn with_lessons(&self, learn: impl FnOnce(&[u8])) {
        let lessons = &mut self.0.lock().lessons;
        learn(lessons);
        lessons.clear();
    }

    fn with_stream<T>(&self, use_it: impl FnOnce(Pin<&mut Box<dyn Stream>>) -> T) -> T {
        use_it(Pin::new(self.0.lock().stream.as_mut().expect("only its end takes a socket's stream")))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let state = &mut *self.0.lock();
        (state.stream, state.session, state.lent) = (None, None, Lent::No);
    }
}

impl Loan {
    /// Writes the replies that [`fill`](crate::fill) has made. `now` is the [backend's](crate::Backend::now) time of day.
    pub fn send(mut self, filled: &[u8], now: i64) {
        self.end(|state| {
            let Some(Filled { lessons, replies }) = Filled::read(filled) else {
                return Ending::GivenBack(None);
            };
            state.lessons.extend_from_slice(lessons);
            let (Some(stream), Some(line), true) = (&mut state.stream, &state.line, now < state.slow_at)
            else {
                return Ending::Unsent(replies.into());
            };
            // A failure is left for the session, which meets it again.
            let (mut stream, context) = (Pin::new(stream), &mut Context::from_waker(Waker::noop()));
            let sent = if let Poll::Ready(Ok(sent)) = stream.as_mut().poll_write(context, replies) {
                sent
            } else {
                0
            };
            if sent < replies.len() || !matches!(stream.poll_flush(context), Poll::Ready(Ok(()))) {
                return Ending::Unsent(replies[sent..].into());
            }
            let activity = &mut *line.activity.lock();
            (activity.state, activity.state_changed) = (SessionState::Idle, now);
            activity.transaction_started = None;
            Ending::Sent
        });
    }

    /// The session hands the letter to [`Backend::take_back`](crate::Backend::take_back).
    pub fn give_back(mut self, letter: Letter) {
        self.end(|_| Ending::GivenBack(Some(letter)));
    }

    fn end(&mut self, ending: impl FnOnce(&mut State) -> Ending) {
        let Some(socket) = self.socket.take() else { return };
        let state = &mut *socket.lock();
        let is_current = state.loans == self.number && matches!(state.lent, Lent::Out);
        if is_current {
            let ending = ending(state);
            if state.must_wake || !matches!(ending, Ending::Sent) {
                state.session.iter().for_each(Waker::wake_by_ref);
            }
            state.lent = Lent::Over(ending);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.end(|_| Ending::GivenBack(None));
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut &*self).poll_read(context, buffer)
    }
}

/// The session reads on while it waits for a loan.
impl AsyncRead for &Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.with_stream(|stream| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.with_stream(|stream| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.with_stream(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.with_stream(|stream| stream.poll_shutdown(context))
    }
}
