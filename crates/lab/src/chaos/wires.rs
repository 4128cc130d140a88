//! The network between nodes, as proxies that can be cut.
//!
//! Each node listens for peers on a loopback address of its own and dials from it, so the proxy in
//! front of a node knows who is calling. A cut holds bytes back and says nothing, as a real one does,
//! and TCP delivers them when it heals. A dead node's proxy refuses connections as its port would.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Mutex, watch},
    task::JoinSet,
    time::sleep,
};

use crate::cluster::Port;

/// The sender and the receiver.
pub type Direction = (usize, usize);
type Cuts = watch::Receiver<BTreeSet<Direction>>;

pub struct Wires {
    ends: Vec<End>,
    cuts: watch::Sender<BTreeSet<Direction>>,
}

struct End {
    proxy: Port,
    peer: Port,
    /// Empty while the node is dead.
    listening: Mutex<JoinSet<()>>,
}

impl Wires {
    pub async fn new(nodes: usize) -> anyhow::Result<Self> {
        let end = |_| Ok(End { proxy: Port::any()?, peer: Port::any()?, listening: Mutex::default() });
        let wires =
            Self { ends: (0..nodes).map(end).collect::<anyhow::Result<_>>()?, cuts: Default::default() };
        for node in 0..nodes {
            wires.plug(node).await?;
        }
        Ok(wires)
    }

    /// Where the node should listen.
    pub fn peer_address(&self, node: usize) -> SocketAddr {
        (address_of(node), self.ends[node].peer.number()).into()
    }

    /// What the node should advertise.
    pub fn proxy_address(&self, node: usize) -> SocketAddr {
        self.ends[node].proxy.address()
    }

    /// Must come before the node starts, or its peers would take it for dead.
    pub async fn plug(&self, node: usize) -> io::Result<()> {
        let mut listening = self.ends[node].listening.lock().await;
        listening.shutdown().await;
        let listener = listen_again(self.proxy_address(node)).await?;
        let (target, cuts, nodes) = (self.peer_address(node), self.cuts.subscribe(), self.ends.len());
        listening.spawn(async move {
            while let Ok((stream, from)) = listener.accept().await {
                let caller = (0..nodes).find(|caller| address_of(*caller) == from.ip()).unwrap_or(node);
                tokio::spawn(relay(stream, target, (caller, node), cuts.clone()));
            }
        });
        Ok(())
    }

    pub async fn unplug(&self, node: usize) {
        self.ends[node].listening.lock().await.shutdown().await;
    }

    pub fn cut(&self, directions: &[Direction]) {
        self.cuts.send_modify(|cuts| cuts.extend(directions));
    }

    pub fn mend(&self, directions: &[Direction]) {
        self.cuts.send_modify(|cuts| cuts.retain(|cut| !directions.contains(cut)));
    }
}

/// A child that another thread is starting holds a copy of the last listener until it runs its program.
async fn listen_again(address: SocketAddr) -> io::Result<TcpListener> {
    for _ in 0..500 {
        match TcpListener::bind(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => sleep(Duration::from_millis(10)).await,
            bound => return bound,
        }
    }
    TcpListener::bind(address).await
}

fn address_of(node: usize) -> IpAddr {
    Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + 1 + node as u32).into()
}

async fn relay(
    mut near: TcpStream,
    target: SocketAddr,
    (from, to): Direction,
    mut cuts: Cuts,
) -> io::Result<()> {
    passable((from, to), &mut cuts).await?;
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
    let there = pump(near_in, far_out, (from, to), cuts.clone());
    tokio::try_join!(there, pump(far_in, near_out, (to, from), cuts)).map(drop)
}

async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    way: Direction,
    mut cuts: Cuts,
) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let read = from.read(&mut buffer).await;
        // The news that a connection has ended cannot cross a cut either.
        passable(way, &mut cuts).await?;
        match read? {
            0 => return to.shutdown().await,
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}

async fn passable(way: Direction, cuts: &mut Cuts) -> io::Result<()> {
    cuts.wait_for(|cuts| !cuts.contains(&way)).await.map(drop).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use host::{ConnectError, Network, Tcp};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_cut_holds_bytes_one_way_and_a_dead_node_refuses() {
        let wires = Wires::new(2).await.unwrap();
        let listen = async |node| Tcp::listen(&wires.peer_address(node).to_string()).await.unwrap();
        let (first, second, proxy) = (listen(0).await, listen(1).await, wires.proxy_address(1).to_string());
        let mut caller = first.connect(&proxy).await.unwrap();
        let (mut called, _) = second.accept().await.unwrap();

        wires.cut(&[(0, 1)]);
        caller.write_u8(1).await.unwrap();
        called.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(200), called.read_u8()).await.is_err());
        wires.mend(&[(0, 1)]);
        assert_eq!(called.read_u8().await.unwrap(), 1);

        wires.unplug(1).await;
        assert_eq!(first.connect(&proxy).await.err(), Some(ConnectError::Refused));
    }
}
