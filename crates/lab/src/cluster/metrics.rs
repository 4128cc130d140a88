//! Reading a node's `/metrics`.

use std::{fs, time::Duration};

use super::Node;

pub struct Metrics {
    http: reqwest::Client,
    url: String,
}

impl Metrics {
    /// The node must have been started with `--http-listen`.
    pub fn of(node: &Node, patience: Duration) -> Self {
        let log = fs::read_to_string(&node.launch.log).unwrap_or_default();
        let line = log.lines().rfind(|line| line.contains("serving /metrics")).unwrap_or_default();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(patience);
        Self {
            http: http.build().expect("a plain HTTP client"),
            url: format!("http://{}/metrics", line.rsplit("address=").next().unwrap_or_default()),
        }
    }

    /// The sum of the whole numbers on the lines that have this text.
    pub async fn sum(&self, part: &str) -> Option<u64> {
        let text = self.http.get(&self.url).send().await.ok()?.text().await.ok()?;
        let lines = text.lines().filter(|line| !line.starts_with('#') && line.contains(part));
        lines.map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
    }
}
