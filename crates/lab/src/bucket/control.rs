//! Reads a local bucket's totals and switches its faults, over HTTP.

use std::time::Duration;

use anyhow::Context;
use reqwest::Method;
use serde::{Deserialize, Serialize};

use super::{Capacity, Census, Faults};

/// Requests received since the server started, whatever came of them, and what it holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    pub put: u64,
    pub get: u64,
    pub list: u64,
    /// Keys, however they were batched.
    pub delete: u64,
    pub throttled: u64,
    pub objects: u64,
    pub bytes: u64,
    /// All that crossed the link, headers and abandoned requests included. A census has only the
    /// bodies that arrived whole or were asked for, and none of the figures below.
    pub bytes_received: u64,
    pub bytes_sent: u64,
    /// Open now. A connection counts from its first byte.
    pub connections: u64,
    pub peak_connections: u64,
    pub refused_connections: u64,
}

impl Stats {
    pub fn requests(&self) -> u64 {
        self.put + self.get + self.list + self.delete
    }

    /// The requests since `earlier`, and what is held now.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            put: self.put - earlier.put,
            get: self.get - earlier.get,
            list: self.list - earlier.list,
            delete: self.delete - earlier.delete,
            throttled: self.throttled - earlier.throttled,
            bytes_received: self.bytes_received - earlier.bytes_received,
            bytes_sent: self.bytes_sent - earlier.bytes_sent,
            refused_connections: self.refused_connections - earlier.refused_connections,
            ..self
        }
    }
}

impl std::iter::Sum for Stats {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            put: sum.put + part.put,
            get: sum.get + part.get,
            list: sum.list + part.list,
            delete: sum.delete + part.delete,
            throttled: sum.throttled + part.throttled,
            objects: sum.objects + part.objects,
            bytes: sum.bytes + part.bytes,
            bytes_received: sum.bytes_received + part.bytes_received,
            bytes_sent: sum.bytes_sent + part.bytes_sent,
            connections: sum.connections + part.connections,
            peak_connections: sum.peak_connections + part.peak_connections,
            refused_connections: sum.refused_connections + part.refused_connections,
        })
    }
}

/// The body of `PUT /_faults`. What it leaves out stays as it is.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Switch {
    pub client: Option<String>,
    pub faults: Option<Faults>,
    /// Narrows a client's faults to the keys that contain this.
    #[serde(default)]
    pub keys: String,
    /// For the whole bucket, whatever `client` says.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capacity: Option<Capacity>,
}

pub(crate) fn plain_http() -> reqwest::Client {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(10));
    http.build().expect("a plain HTTP client")
}

#[derive(Clone)]
pub struct Control {
    url: String,
    http: reqwest::Client,
}

impl Control {
    pub fn new(url: &str) -> Self {
        Self { url: url.trim_end_matches('/').to_owned(), http: plain_http() }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn stats(&self) -> anyhow::Result<Stats> {
        Ok(serde_json::from_slice(&self.call(Method::GET, "_stats", Vec::new()).await?)?)
    }

    pub async fn census(&self) -> anyhow::Result<Census> {
        Ok(serde_json::from_slice(&self.call(Method::GET, "_census", Vec::new()).await?)?)
    }

    /// Replaces the faults of one access key id, or with `None` those that everyone suffers.
    /// A client gets the worse of the two.
    pub async fn set_faults(&self, client: Option<&str>, faults: Faults) -> anyhow::Result<()> {
        self.switch(Switch { client: client.map(str::to_owned), faults: Some(faults), ..Switch::default() })
            .await
    }

    /// Replaces the faults of one access key id with some that strike only keys containing `keys`.
    pub async fn set_faults_on(&self, client: &str, keys: &str, faults: Faults) -> anyhow::Result<()> {
        let (client, keys) = (Some(client.to_owned()), keys.to_owned());
        self.switch(Switch { client, faults: Some(faults), keys, capacity: None }).await
    }

    /// Any limit that is absent goes back to what the bucket was started with.
    pub async fn set_capacity(&self, capacity: Capacity) -> anyhow::Result<()> {
        self.switch(Switch { capacity: Some(capacity), ..Switch::default() }).await
    }

    async fn switch(&self, switch: Switch) -> anyhow::Result<()> {
        self.call(Method::PUT, "_faults", serde_json::to_vec(&switch)?).await.map(drop)
    }

    /// Ends all faults, for everyone, and restores the capacity. Late writes that are on their way still land.
    pub async fn clear_faults(&self) -> anyhow::Result<()> {
        self.call(Method::DELETE, "_faults", Vec::new()).await.map(drop)
    }

    async fn call(&self, method: Method, path: &str, body: Vec<u8>) -> anyhow::Result<bytes::Bytes> {
        let request = self.http.request(method, format!("{}/{path}", self.url)).body(body);
        let reply = async { request.send().await?.error_for_status()?.bytes().await };
        reply.await.with_context(|| format!("cannot reach the local bucket at {}", self.url))
    }
}
