//! The certificate that a node shows its clients.

use std::sync::Arc;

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

#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    /// Offers to bind the login to this certificate, where its signature algorithm allows that.
    pub(crate) scram: ScramServerAuth,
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
        Ok(Self { acceptor: Arc::new(config).into(), scram })
    }
}
