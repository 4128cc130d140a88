//! The certificate that a node shows its clients, which SIGHUP has it read again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use front::Tls;
use tokio::signal::unix::{SignalKind, signal};

#[derive(Clone, clap::Args)]
pub struct Files {
    /// A PEM certificate chain to show clients, who must then use TLS. SIGHUP reads it again
    #[arg(long, env = "BUCKETBOUND_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, env = "BUCKETBOUND_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Files {
    /// Reads the files now and at each SIGHUP, which no longer ends the process even if there are none.
    pub fn follow(self) -> Result<Option<Tls>> {
        let (mut hangups, tls) = (signal(SignalKind::hangup())?, self.read()?);
        let shown = tls.clone();
        tokio::spawn(async move {
            while let (Some(shown), Some(())) = (&shown, hangups.recv().await) {
                let files = self.clone();
                match tokio::task::spawn_blocking(move || files.read()).await.expect("a panic stops the node")
                {
                    Ok(renewed) => {
                        renewed.iter().for_each(|renewed| shown.replace_with(renewed));
                        tracing::info!("read the certificate again");
                    }
                    Err(error) => tracing::error!("the old certificate stays in use: {error:#}"),
                }
            }
        });
        Ok(tls)
    }

    fn read(&self) -> Result<Option<Tls>> {
        let (Some(chain), Some(key)) = (&self.tls_cert, &self.tls_key) else { return Ok(None) };
        let read =
            |path: &Path| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        let tls = Tls::from_pem(&read(chain)?, &read(key)?).map_err(anyhow::Error::from_boxed);
        tls.map(Some).context("--tls-cert and --tls-key are not a certificate and its key")
    }
}
