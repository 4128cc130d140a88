//! Reads a local bucket's totals and switches its faults, over HTTP.

use std::time::Duration;

use anyhow::Context;
use reqwest::Method;
use serde::{Deserialize, Serialize};

use super::{Census, Faults};

/// Requests received since the server started, whatever came of them, and what it holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub put: u64,
    pub get: u64,
    pub list: u64,
    /// Keys, however they were batched.
    pub delete: u64,
    pub throttled: u64,
    pub objects: u64,
    pub bytes: u64,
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
        })
    }
}

/// The body of `PUT /_faults`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Switch {
    pub client: Option<String>,
    pub faults: Faults,
    /// Narrows a client's faults to the keys that contain this.
    #[serde(default)]
    pub keys: String,
}

#[derive(Clone)]
pub struct Control {
    url: String,
    http: reqwest::Client,
}

impl Control {
    pub fn new(url: &str) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(10));
        Self { url: url.trim_end_matches('/').to_owned(), http: http.build().expect("a plain HTTP client") }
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
        self.switch(Switch { client: client.map(str::to_owned), faults, keys: String::new() }).await
    }

    /// Replaces the faults of one access key id with some that strike only keys containing `keys`.
    pub async fn set_faults_on(&self, client: &str, keys: &str, faults: Faults) -> anyhow::Result<()> {
        self.switch(Switch { client: Some(client.to_owned()), faults, keys: keys.to_owned() }).await
    }

    async fn switch(&self, switch: Switch) -> anyhow::Result<()> {
        self.call(Method::PUT, "_faults", serde_json::to_vec(&switch)?).await.map(drop)
    }

    /// Ends all faults, for everyone. Late writes that are on their way still land.
    pub async fn clear_faults(&self) -> anyhow::Result<()> {
        self.call(Method::DELETE, "_faults", Vec::new()).await.map(drop)
    }

    async fn call(&self, method: Method, path: &str, body: Vec<u8>) -> anyhow::Result<bytes::Bytes> {
        let request = self.http.request(method, format!("{}/{path}", self.url)).body(body);
        let reply = async { request.send().await?.error_for_status()?.bytes().await };
        reply.await.with_context(|| format!("cannot reach the local bucket at {}", self.url))
    }
}
