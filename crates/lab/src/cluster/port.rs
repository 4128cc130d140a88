//! TCP ports that stay ours while the process behind them is down.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::Context;
use tokio::net::TcpSocket;

/// Below the ports that the kernel gives to outgoing connections, so that none of those takes ours.
const CANDIDATES: Range<u16> = 12_000..32_000;

/// A port that no other cluster on this machine will choose until this is dropped.
///
/// The reservation is the UDP port of the same number. Only one process can hold that, it does not
/// get in TCP's way, and it ends with its holder.
pub struct Port {
    number: u16,
    _reservation: UdpSocket,
}

impl Port {
    pub fn any() -> anyhow::Result<Self> {
        let mut tries = (0..1000).map(|_| Self::exactly(rand::random_range(CANDIDATES)));
        tries.find_map(Result::ok).context("no port is free")
    }

    pub fn exactly(number: u16) -> anyhow::Result<Self> {
        let address = (Ipv4Addr::LOCALHOST, number).into();
        // Without listening: a child that another thread is starting would hold the port for a moment.
        let is_free = || {
            let tcp = TcpSocket::new_v4()?;
            tcp.set_reuseaddr(true).and_then(|()| tcp.bind(address))
        };
        let reservation = UdpSocket::bind(address).and_then(|udp| is_free().map(|()| udp));
        Ok(Self { number, _reservation: reservation.with_context(|| format!("cannot use port {number}"))? })
    }

    pub fn number(&self) -> u16 {
        self.number
    }

    /// The port on 127.0.0.1.
    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.number).into()
    }
}
