//! A way to a bucket's server that can be cut, as the one between two regions can.

use anyhow::Result;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};

pub struct Link {
    pub endpoint: String,
    is_cut: watch::Sender<bool>,
}

impl Link {
    /// `endpoint` is one of plain HTTP.
    pub async fn to(endpoint: &str) -> Result<Self> {
        let (server, listener) = (endpoint.replace("http://", ""), TcpListener::bind("127.0.0.1:0").await?);
        let (is_cut, heard) = watch::channel(false);
        let link = Self { endpoint: format!("http://{}", listener.local_addr()?), is_cut };
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let (server, mut heard) = (server.clone(), heard.clone());
                let carry = async move {
                    let mut far = TcpStream::connect(server).await?;
                    near.set_nodelay(true).and(far.set_nodelay(true))?;
                    copy_bidirectional(&mut near, &mut far).await
                };
                tokio::spawn(async move {
                    tokio::select! { biased; _ = heard.wait_for(|&is_cut| is_cut) => {}, _ = carry => {} }
                });
            }
        });
        Ok(link)
    }

    /// A cut ends its connections, and each new one.
    pub fn set_cut(&self, is_cut: bool) {
        self.is_cut.send_replace(is_cut);
    }
}
