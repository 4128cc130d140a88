//! Reads a URL as libpq would. No error quotes it, since it may hold a password.

use std::{env, ffi::OsString, os::unix::ffi::OsStringExt};

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::{
    Config,
    config::{ChannelBinding, Host, SslMode},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::{self, Trust};

const DEFAULT_PORT: u16 = 5432;

pub struct Target {
    pub nodes: Vec<(String, u16)>,
    pub config: Config,
    pub tls: MakeRustlsConnect,
    trust: Trust,
    roots: Option<String>,
}

impl Target {
    /// The variables that lead libpq to the first node. Unlike arguments, other users cannot read them.
    pub fn libpq_variables(&self) -> Vec<(&'static str, OsString)> {
        let mode = match (self.config.get_ssl_mode(), self.trust) {
            (SslMode::Disable, _) => "disable",
            (SslMode::Prefer, _) => "prefer",
            (_, Trust::Anyone) => "require",
            (_, Trust::Chain) => "verify-ca",
            (_, Trust::ChainAndName) => "verify-full",
        };
        let (host, port) = &self.nodes[0];
        let must_bind = self.config.get_channel_binding() == ChannelBinding::Require;
        let variables = [
            ("PGHOST", Some(host.into())),
            ("PGPORT", Some(port.to_string().into())),
            ("PGUSER", self.config.get_user().map(Into::into)),
            ("PGPASSWORD", self.config.get_password().map(|it| OsString::from_vec(it.into()))),
            ("PGSSLMODE", Some(mode.into())),
            ("PGSSLROOTCERT", self.roots.as_ref().map(Into::into)),
            ("PGCHANNELBINDING", must_bind.then(|| "require".into())),
        ];
        variables.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

/// Where a URL was given. Of two servers, neither is sent the other's password.
#[derive(Clone, Copy)]
pub enum Flag {
    Url,
    From,
    UrlBesideFrom,
}

pub fn parse(url: &str, flag: Flag, command: &str) -> Result<Target> {
    let (flag, passwords): (_, &[_]) = match flag {
        Flag::Url => ("--url", &["PGPASSWORD", "BUCKETBOUND_PASSWORD"]),
        Flag::From => ("--from", &["PGPASSWORD"]),
        Flag::UrlBesideFrom => ("--url", &["BUCKETBOUND_PASSWORD"]),
    };
    let is_url = url.starts_with("postgres://") || url.starts_with("postgresql://");
    ensure!(is_url, "{flag} must look like postgres://USER@HOST:PORT");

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
        format!("{address}?{}", options.join("&")).parse().with_context(|| format!("cannot read {flag}"))?;
    config.ssl_mode(mode);
    if config.get_user().is_none() {
        config.user(env::var("PGUSER").unwrap_or("postgres".into()));
    }
    if let (None, Some(password)) =
        (config.get_password(), passwords.iter().find_map(|variable| env::var(variable).ok()))
    {
        config.password(password);
    }
    if config.get_application_name().is_none() {
        config.application_name(format!("bucketbound {command}"));
    }

    let ports = config.get_ports();
    let node = |(at, host): (usize, &Host)| match host {
        Host::Tcp(name) => Ok((name.clone(), *ports.get(at).or(ports.first()).unwrap_or(&DEFAULT_PORT))),
        Host::Unix(_) => bail!("{flag} must name a host, and not a Unix socket"),
    };
    let nodes: Vec<_> = config.get_hosts().iter().enumerate().map(node).collect::<Result<_>>()?;
    ensure!(!nodes.is_empty(), "{flag} names no host");
    Ok(Target { nodes, config, tls, trust, roots })
}
