//! The certificate that a node shows its clients.

use std::sync::Arc;

use parking_lot::Mutex;
use pgwire::{
    api::auth::sasl::scram::ScramServerAuth,
    tokio::{
        TlsAcceptor,
        tokio_rustls::rustls::{
            ServerConfig,
            crypto::aws_lc_rs,
            pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        },
    },
};

/// Its clones share one certificate, which can be replaced.
#[derive(Clone)]
pub struct Tls(Arc<Mutex<Arc<Certificate>>>);

pub(crate) struct Certificate {
    pub acceptor: TlsAcceptor,
    /// Offers to bind the login to this certificate, where its signature algorithm allows that.
    pub scram: ScramServerAuth,
}

impl Tls {
    /// Takes a certificate chain, the node's own first, and its private key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let certificates = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(certificates, PrivateKeyDer::from_pem_slice(key)?)?;
        let mut scram = ScramServerAuth::new();
        if let Err(error) = scram.configure_certificate(chain) {
            tracing::warn!(%error, "logins cannot be bound to this certificate");
        }
        Ok(Self(Arc::new(Mutex::new(Arc::new(Certificate { acceptor: Arc::new(config).into(), scram })))))
    }

    /// Connections that have begun keep the old one.
    pub fn replace_with(&self, renewed: &Self) {
        *self.0.lock() = renewed.current();
    }

    pub(crate) fn current(&self) -> Arc<Certificate> {
        self.0.lock().clone()
    }
}
