//! Ends the connection of a client whose machine has vanished with replies on their way.
//!
//! The kernel probes only an idle connection, and repeats unacknowledged data for a quarter of an hour.
//! `TCP_USER_TIMEOUT` would shorten that, but also ends a live client that is slow to read.

use std::{
    io,
    os::fd::AsRawFd,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

pub struct Watched {
    stream: TcpStream,
    longest_silence: Duration,
    next_look: Pin<Box<Sleep>>,
}

impl Watched {
    pub fn new(stream: TcpStream, longest_silence: Duration) -> Self {
        Self { stream, longest_silence, next_look: Box::pin(sleep(longest_silence)) }
    }

    fn watch<T>(
        &mut self,
        context: &mut Context<'_>,
        transfer: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(result) = transfer(Pin::new(&mut self.stream), context) {
            return Poll::Ready(result);
        }
        loop {
            ready!(self.next_look.as_mut().poll(context));
            let state = kernels_view(&self.stream);
            let silence = Duration::from_millis(state.tcpi_last_ack_recv.into());
            // The answer to one try may still be on its way.
            if silence >= self.longest_silence && state.tcpi_retransmits.max(state.tcpi_probes) > 1 {
                // This wakes whoever waits in the other direction.
                let _ = SockRef::from(&self.stream).shutdown(std::net::Shutdown::Both);
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            let wait = self.longest_silence.saturating_sub(silence).max(self.longest_silence / 60);
            self.next_look.as_mut().reset(Instant::now() + wait);
        }
    }
}

/// All zeros if the kernel does not say, which ends no connection.
#[allow(unsafe_code)]
fn kernels_view(stream: &TcpStream) -> libc::tcp_info {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `size` bytes of it.
    unsafe {
        let mut state: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut state).cast(),
            &mut size,
        );
        state
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.watch(context, |stream, context| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.watch(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::timeout,
    };

    use super::*;

    const SILENCE: Duration = Duration::from_secs(1);

    async fn pair() -> io::Result<(Watched, TcpStream)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = TcpStream::connect(listener.local_addr()?).await?;
        Ok((Watched::new(listener.accept().await?.0, SILENCE), client))
    }

    fn vanish(client: &TcpStream) -> io::Result<()> {
        let keep_nothing = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        SockRef::from(client).attach_filter(&[keep_nothing])
    }

    async fn send_for_ever(node: &mut Watched) -> io::Error {
        tokio::io::copy(&mut tokio::io::repeat(0), node).await.unwrap_err()
    }

    #[tokio::test]
    async fn a_client_that_vanishes_before_its_reply_is_given_up() -> io::Result<()> {
        let (mut node, client) = pair().await?;
        vanish(&client)?;
        node.write_all(b"a reply").await?;
        assert_eq!(timeout(20 * SILENCE, node.read_u8()).await?.unwrap_err().kind(), io::ErrorKind::TimedOut);
        Ok(())
    }

    #[tokio::test]
    #[should_panic(expected = "it is still kept")]
    async fn known_bug_a_client_that_had_long_stopped_reading_is_given_up_late() {
        let (mut node, client) = pair().await.unwrap();
        assert!(timeout(8 * SILENCE, send_for_ever(&mut node)).await.is_err());
        vanish(&client).unwrap();
        timeout(2 * SILENCE, send_for_ever(&mut node)).await.expect("it is still kept");
    }

    #[tokio::test]
    async fn a_client_that_does_not_read_is_kept_until_it_vanishes() -> io::Result<()> {
        let (mut node, client) = pair().await?;
        assert!(timeout(2 * SILENCE, node.read_u8()).await.is_err());
        assert!(timeout(4 * SILENCE, send_for_ever(&mut node)).await.is_err());
        vanish(&client)?;
        assert_eq!(timeout(120 * SILENCE, send_for_ever(&mut node)).await?.kind(), io::ErrorKind::TimedOut);
        Ok(())
    }
}
