//! A proxy that holds back files' transactions, so that a fault strikes in the middle of a run whatever the timing.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use anyhow::Result;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};

use crate::common::eventually;

pub struct Gate {
    pub address: SocketAddr,
    permits: Semaphore,
    arrivals: AtomicUsize,
    /// For so many more transactions, it hangs up in place of passing on the answer.
    pub answers_to_lose: AtomicUsize,
}

impl Gate {
    /// It lets so many transactions through, and holds the rest.
    pub async fn before(node: SocketAddr, permits: usize) -> Result<Arc<Self>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let gate = Arc::new(Self {
            address: listener.local_addr()?,
            permits: Semaphore::new(permits),
            arrivals: 0.into(),
            answers_to_lose: 0.into(),
        });
        let shared = gate.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(shared.clone().relay(client, node));
            }
        });
        Ok(gate)
    }

    pub fn open(&self) {
        self.permits.close();
    }

    pub async fn await_arrivals(&self, count: usize) -> Result<()> {
        eventually("transactions came to the gate", async || Ok(self.arrivals.load(SeqCst) >= count)).await
    }

    async fn relay(self: Arc<Self>, mut client: TcpStream, node: SocketAddr) -> io::Result<()> {
        let mut node = TcpStream::connect(node).await?;
        let ((mut from_client, mut to_client), (mut from_node, mut to_node)) = (client.split(), node.split());
        let hangs_up = AtomicBool::new(false);
        let requests = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = from_client.read(&mut buffer).await? {
                // After a query's tag and length.
                if buffer[..length].get(5..10) == Some(b"BEGIN") {
                    self.arrivals.fetch_add(1, SeqCst);
                    self.permits.acquire().await.map(|permit| permit.forget()).ok();
                    let lost = self.answers_to_lose.try_update(SeqCst, SeqCst, |left| left.checked_sub(1));
                    hangs_up.store(lost.is_ok(), SeqCst);
                }
                to_node.write_all(&buffer[..length]).await?;
            }
            Ok(())
        };
        let answers = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = from_node.read(&mut buffer).await?
                && !hangs_up.load(SeqCst)
            {
                to_client.write_all(&buffer[..length]).await?;
            }
            Ok(())
        };
        tokio::select! {
            ended = requests => ended,
            ended = answers => ended,
        }
    }
}
