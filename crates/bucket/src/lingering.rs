//! Lets a request that nobody waits for any more run on for a moment.
//!
//! HTTP/1 can abandon a request only by closing its connection, and the port is then out of use for a
//! minute. On a bucket that answers unevenly, so many copies lose their race that a machine runs out
//! of ports. Most losers are answered soon after, and their connections can then be used again.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use crate::{Fault, Reply};

const GRACE: Duration = Duration::from_secs(3);

pub fn linger<T: 'static>(request: impl Future<Output = Result<T, Fault>> + Send + 'static) -> Reply<T> {
    Box::pin(Lingering { reply: Some(Box::pin(request)), is_under_way: false })
}

struct Lingering<T: 'static> {
    reply: Option<Reply<T>>,
    is_under_way: bool,
}

impl<T> Future for Lingering<T> {
    type Output = Result<T, Fault>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        self.is_under_way = true;
        let answer = ready!(self.reply.as_mut().expect("only dropping takes it").as_mut().poll(context));
        self.is_under_way = false;
        Poll::Ready(answer)
    }
}

impl<T> Drop for Lingering<T> {
    #[allow(clippy::disallowed_methods, reason = "real requests are never simulated")]
    fn drop(&mut self) {
        if let Some(reply) = self.reply.take().filter(|_| self.is_under_way)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async { drop(tokio::time::timeout(GRACE, reply).await) });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_outlives_its_caller_only_once_sent_and_not_for_long() {
        for (is_sent, is_answered, ends) in [(true, true, true), (true, false, false), (false, true, false)] {
            let ((answer, answered), (end, ended)) = (oneshot::channel(), oneshot::channel());
            let mut reply = linger(async { Ok(end.send(answered.await)) });
            assert!(!is_sent || (&mut reply).now_or_never().is_none());
            drop(reply);
            let _kept = if is_answered { answer.send(()).err().and(None) } else { Some(answer) };
            assert_eq!(ended.await.is_ok(), ends);
        }
    }
}
