//! The front, message by message, over the real SQL engine and databases in memory.

mod across;
mod asked;
mod cancels;
mod copying;
mod databases;
mod door;
mod explain;
mod faults;
mod fuzz;
mod greed;
mod hidden_rows;
mod leaving;
mod lending;
mod limits;
mod locks;
mod model;
mod names;
mod plain;
mod portals;
mod privileges;
mod procedures;
mod reruns;
mod reserved;
mod reused_names;
mod roles;
mod schemas;
mod scripts;
mod temporary;
mod wire;

use std::sync::Arc;

use front::{Config, Front};
use host::Host;
use tokio::io::DuplexStream;

use crate::{
    databases::{Caller, Databases},
    wire::Wire,
};

struct Server {
    front: Arc<Front>,
    databases: Databases,
    host: Host,
}

impl Server {
    fn new(config: Config) -> Self {
        Self::over(Databases::default(), config, Caller::Duties)
    }

    fn over(databases: Databases, config: Config, duties: Caller) -> Self {
        Self::on(Host::real(), databases, config, duties)
    }

    fn on(host: Host, databases: Databases, config: Config, duties: Caller) -> Self {
        let front = Front::new(host.clone(), config);
        tokio::spawn(front.duties(databases.called_by(duties)));
        Self { front, databases, host }
    }

    fn accept(&self) -> (DuplexStream, tokio::task::JoinHandle<()>) {
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        let (front, backend) = (self.front.clone(), self.databases.clone());
        (ours, tokio::spawn(async move { front.serve(theirs, backend).await }))
    }

    async fn connect(&self) -> Wire {
        Wire::log_in(self.accept().0).await
    }

    /// A server with one table, `m1.t`, and a connection whose search path leads to it.
    async fn with_table() -> (Self, Wire) {
        let server = Self::new(Config::default());
        let mut wire = server.connect().await;
        wire.check("Q CREATE DATABASE m1; SET search_path = m1", "C(CREATE DATABASE) C(SET) Z(I)").await;
        wire.check("Q CREATE TABLE t (a int PRIMARY KEY)", "C(CREATE TABLE) Z(I)").await;
        server.databases.take_calls();
        (server, wire)
    }
}
