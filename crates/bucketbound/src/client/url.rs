//! Reads `--url` as libpq would. No error quotes it, since it may hold a password.

use std::env;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::{
    Config,
    config::{Host, SslMode},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::{self, Trust};

const DEFAULT_PORT: u16 = 5432;

pub struct Target {
    pub nodes: Vec<(String, u16)>,
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

pub fn parse(url: &str, command: &str) -> Result<Target> {
    let is_url = url.starts_with("postgres://") || url.starts_with("postgresql://");
    ensure!(is_url, "--url must look like postgres://USER@HOST:PORT");

    // The driver knows neither `sslrootcert` nor the modes that verify, so we take those two options out.
    let (address, options) = url.split_once('?').unwrap_or((url, ""));
    let mut options = Vec::from_iter(options.split('&').filter(|option| !option.is_empty()));
    let mut take = |key: &str, variable: &str| {
        let option = options.extract_if(.., |option| option.starts_with(key)).last();
        let value = option.map(|option| percent_decode_str(&option[key.len()..]).decode_utf8_lossy().into());
        value.or_else(|| env::var(variable).ok())
    };
    let (mode, roots) = (take("sslmode=", "PGSSLMODE"), take("sslrootcert=", "PGSSLROOTCERT"));
    let (mode, trust) = match (mode.as_deref(), roots.as_deref()) {
        (Some("disable"), _) => (SslMode::Disable, Trust::Anyone),
        (Some("verify-full"), _) | (None, Some("system")) => (SslMode::Require, Trust::ChainAndName),
        (_, Some("system")) | (Some("verify-ca"), None) => {
            bail!("any site can get a certificate from the system's authorities, so use sslmode=verify-full")
        }
        (None | Some("allow" | "prefer"), _) => (SslMode::Prefer, Trust::Anyone),
        (Some("require"), None) => (SslMode::Require, Trust::Anyone),
        (Some("require" | "verify-ca"), Some(_)) => (SslMode::Require, Trust::Chain),
        (Some(other), _) => bail!("there is no sslmode \"{other}\""),
    };
    let tls = tls::connector(trust, roots.as_deref().filter(|&roots| roots != "system"))?;

    let mut config: Config =
        format!("{address}?{}", options.join("&")).parse().context("cannot read --url")?;
    config.ssl_mode(mode);
    if config.get_user().is_none() {
        config.user(env::var("PGUSER").unwrap_or("postgres".into()));
    }
    if let (None, Ok(password)) =
        (config.get_password(), env::var("PGPASSWORD").or(env::var("BUCKETBOUND_PASSWORD")))
    {
        config.password(password);
    }
    if config.get_application_name().is_none() {
        config.application_name(format!("bucketbound {command}"));
    }

    let ports = config.get_ports();
    let node = |(at, host): (usize, &Host)| match host {
        Host::Tcp(name) => Ok((name.clone(), *ports.get(at).or(ports.first()).unwrap_or(&DEFAULT_PORT))),
        Host::Unix(_) => bail!("nodes do not listen on Unix sockets"),
    };
    let nodes: Vec<_> = config.get_hosts().iter().enumerate().map(node).collect::<Result<_>>()?;
    ensure!(!nodes.is_empty(), "--url names no host");
    Ok(Target { nodes, config, tls })
}
