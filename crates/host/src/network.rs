//! Byte streams between nodes.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use futures::future::BoxFuture;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
};

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectError {
    /// The machine answered that nothing listens there, so the process is plainly gone.
    Refused,
    Unreachable,
}

/// What a caller has proved that it may do to the cluster. A network that checks nothing trusts everyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

/// One node's end of the network between nodes.
pub trait Network: Send + Sync + 'static {
    /// May hang for ever, as a connection to a silent machine does.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>>;
    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, Access)>>;
}

pub struct Tcp {
    listener: TcpListener,
    address: SocketAddr,
}

impl Tcp {
    pub async fn listen(address: &str) -> io::Result<Self> {
        let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        // Every other node dials at once. Those beyond the usual 128 would wait a second to try again.
        let listener = bind(address)?.listen(4096)?;
        Ok(Self { address: listener.local_addr()?, listener })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Network for Tcp {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>> {
        Box::pin(connect(self.address.ip(), address))
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, Access)>> {
        Box::pin(async move {
            let (stream, _) = self.listener.accept().await?;
            set_options(&stream)?;
            Ok((Box::new(stream) as _, Access::Write))
        })
    }
}

/// TCP for a tool, which calls nodes and is never called.
pub struct Outgoing;

impl Network for Outgoing {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>> {
        Box::pin(connect(Ipv4Addr::UNSPECIFIED.into(), address))
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, Access)>> {
        Box::pin(std::future::pending())
    }
}

/// A socket that holds its port and does not listen yet. A restarted process gets the same port at once.
pub fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// For this long, the machine at a connection's other end may answer nothing.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(120);

/// For a connection with a client or a peer. If the machine at the other end vanishes, nothing else would ever end
/// an idle one, and its session would keep its locks. Its kernel answers the probes, so a paused process is safe.
pub fn set_options(stream: &TcpStream) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(LONGEST_SILENCE / 2).with_interval(LONGEST_SILENCE / 12);
    SockRef::from(stream).set_tcp_keepalive(&probes.with_retries(6))?;
    stream.set_nodelay(true)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

async fn connect(from: IpAddr, address: &str) -> Result<Box<dyn Stream>, ConnectError> {
    match dial(from, address).await {
        Ok(stream) => Ok(Box::new(stream)),
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Err(ConnectError::Refused),
        Err(_) => Err(ConnectError::Unreachable),
    }
}

async fn dial(from: IpAddr, address: &str) -> io::Result<TcpStream> {
    let mut targets: Vec<_> = tokio::net::lookup_host(address).await?.collect();
    targets.sort_by_key(|target| target.is_ipv4() != from.is_ipv4());
    let target = *targets.first().ok_or(io::ErrorKind::NotFound)?;
    let socket = socket_for(target)?;
    // Calling from the address we listen on lets firewalls, and fault injectors, tell nodes apart. But
    // a bound socket shares its port with no other, and 200 nodes on one address would need 39,800.
    if target.is_ipv4() == from.is_ipv4() && !from.is_unspecified() && from != target.ip() {
        socket.bind(SocketAddr::new(from, 0))?;
    }
    let stream = socket.connect(target).await?;
    set_options(&stream)?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idle_connections_are_probed() -> io::Result<()> {
        let peer = Tcp::listen("127.0.0.1:0").await?;
        let stream = dial(Ipv4Addr::UNSPECIFIED.into(), &peer.address().to_string()).await?;
        assert!(SockRef::from(&stream).keepalive()?);
        Ok(())
    }
}
