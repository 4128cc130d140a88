//! The PostgreSQL wire protocol and a client's session.
#![allow(unused_variables)]

mod backend;

use std::sync::Arc;

pub use backend::{Backend, Cancel, Ending, Outcome, Routed, Transaction};
use host::Host;
use tokio::io::{AsyncRead, AsyncWrite};

#[derive(Clone, Default)]
pub struct Config {
    /// The administrator's password. With none, the administrator is not asked for one.
    pub password: Option<String>,
    /// Connections beyond this many are refused. `None` for the default.
    pub max_connections: Option<usize>,
}

/// What a node's client connections share.
pub struct Front;

impl Front {
    pub fn new(host: Host, config: Config) -> Arc<Self> {
        Arc::new(Self)
    }

    /// Serves one connection to its end.
    pub async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin + Send, backend: impl Backend) {
        todo!()
    }

    /// Lets transactions in progress finish and closes every session.
    pub async fn drain(&self) {}
}
