//! A connection that sends any bytes, and keeps nothing of the replies but how they ended.

use std::{io, net::SocketAddr};

use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader, copy, sink},
    net::TcpStream,
};

use crate::client::{Connection, Login};

pub const SUCCESS: &str = "success";

pub struct Wire {
    stream: BufReader<TcpStream>,
    address: SocketAddr,
    cancel_request: Vec<u8>,
}

impl Wire {
    pub async fn log_in(address: SocketAddr, login: &Login) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let connection = Connection::open(&mut stream, login).await.map_err(io::Error::other)?;
        let cancel_request = connection.cancel_request().to_vec();
        Ok(Self { stream: BufReader::with_capacity(64 << 10, stream), address, cancel_request })
    }

    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await
    }

    pub async fn ask(&mut self, request: &[u8]) -> io::Result<String> {
        self.send(request).await?;
        self.ending().await
    }

    /// Closes the sending side after these bytes, and reads until the server closes too.
    pub async fn send_last(mut self, bytes: &[u8]) -> io::Result<u64> {
        self.send(bytes).await?;
        self.stream.shutdown().await?;
        copy(&mut self.stream, &mut sink()).await
    }

    /// Reads until the server is ready or awaits a COPY. Returns the last error's SQLSTATE, or [`SUCCESS`].
    pub async fn ending(&mut self) -> io::Result<String> {
        let mut ending = SUCCESS.to_owned();
        loop {
            let (tag, length) = (self.stream.read_u8().await?, self.stream.read_u32().await?);
            let mut body = (&mut self.stream).take(u64::from(length).saturating_sub(4));
            if tag == b'E' {
                let mut head = Vec::new();
                (&mut body).take(64).read_to_end(&mut head).await?;
                let code = head.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C"));
                ending = String::from_utf8_lossy(code.unwrap_or_default()).into();
            }
            copy(&mut body, &mut sink()).await?;
            if matches!(tag, b'Z' | b'G') {
                return Ok(ending);
            }
        }
    }

    pub async fn cancel(&self) -> io::Result<()> {
        TcpStream::connect(self.address).await?.write_all(&self.cancel_request).await
    }
}

/// A message whose body is these pieces.
pub fn message(tag: u8, pieces: &[&[u8]]) -> BytesMut {
    let body = pieces.concat();
    BytesMut::from(&[&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()[..])
}

pub fn query(sql: &str) -> BytesMut {
    message(b'Q', &[sql.as_bytes(), b"\0"])
}
