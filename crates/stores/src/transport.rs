//! The HTTP client that reaches a bucket. It follows no redirection.
//!
//! The library's own client follows them, with no way to say otherwise. It turns a PUT into a GET of whatever page a proxy
//! names, and would take a session's token there.

use std::time::Duration;

use object_store::{ClientConfigKey as Key, ClientOptions, client::HttpClient};
use reqwest::{Certificate, NoProxy, Proxy, redirect};

use crate::{addresses::Addresses, settings::is_true};

#[derive(Clone)]
pub struct Transport {
    /// What the `AWS_*` variables say, in the library's words.
    pub options: ClientOptions,
    /// Those to trust beside the system's.
    pub authorities: Vec<Certificate>,
    pub addresses: Addresses,
}

impl Transport {
    /// One with connections of its own. It keeps an idle one for `idle`, or else as the options say.
    pub fn client(&self, idle: Option<Duration>) -> Result<HttpClient, String> {
        let get = |key| self.options.get_config_value(&key);
        let is_on = |key| get(key).is_some_and(|value| is_true(&value));
        let duration = |key: Key| {
            let parse = |text: String| humantime::parse_duration(&text);
            get(key).map(parse).transpose().map_err(|error| format!("{}: {error}", key.as_ref()))
        };
        let agent = concat!("bucketbound/", env!("CARGO_PKG_VERSION"));
        let mut client = reqwest::Client::builder()
            .redirect(redirect::Policy::none())
            .user_agent(get(Key::UserAgent).unwrap_or(agent.into()))
            .dns_resolver(self.addresses.clone())
            .https_only(!is_on(Key::AllowHttp))
            .danger_accept_invalid_certs(is_on(Key::AllowInvalidCertificates))
            .pool_idle_timeout(idle.or(duration(Key::PoolIdleTimeout)?))
            .http1_only();
        if let Some(limit) = duration(Key::Timeout)? {
            client = client.timeout(limit);
        }
        if let Some(limit) = duration(Key::ConnectTimeout)? {
            client = client.connect_timeout(limit);
        }
        let mut authorities = self.authorities.clone();
        if let Some(url) = get(Key::ProxyUrl) {
            let excluded = get(Key::ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
            client = client.proxy(Proxy::all(url).map_err(describe)?.no_proxy(excluded));
            if let Some(pem) = get(Key::ProxyCaCertificate) {
                authorities.push(Certificate::from_pem(pem.as_bytes()).map_err(describe)?);
            }
        }
        client = match is_on(Key::NoSystemCertificates) {
            true => client.tls_certs_only(authorities),
            false => client.tls_certs_merge(authorities),
        };
        Ok(HttpClient::new(client.build().map_err(describe)?))
    }
}

fn describe(error: reqwest::Error) -> String {
    crate::profile::causes(&error)
}
