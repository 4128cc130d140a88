//! TLS and signatures, so that a client pays for them and can get them wrong as it would at S3. They protect nothing.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use s3s::{
    S3Result,
    auth::{S3Auth, SecretKey},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

pub(super) const SECRET: &str = "not-a-secret";
const CERTIFICATE: &str = "certificate.pem";

/// The certificate is made once for each folder, so that clients go on trusting a bucket that restarts.
pub(super) fn acceptor(dir: &Path, address: &str) -> anyhow::Result<TlsAcceptor> {
    let (certificate, key) = (dir.join(CERTIFICATE), dir.join("key.pem"));
    if !certificate.exists() {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let made = rcgen::generate_simple_self_signed(["localhost", "127.0.0.1", host].map(String::from))?;
        std::fs::write(&key, made.signing_key.serialize_pem())?;
        std::fs::write(&certificate, made.cert.pem())?;
    }
    let (chain, key) =
        (vec![CertificateDer::from_pem_file(certificate)?], PrivateKeyDer::from_pem_file(key)?);
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    Ok(Arc::new(
        config.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?,
    )
    .into())
}

/// As [`variables`](super::variables), for a secure bucket that keeps its objects in `dir`.
pub fn secure_variables(url: &str, client: &str, dir: &Path) -> BTreeMap<String, String> {
    let mut variables = BTreeMap::from(super::variables(&url.replace("http://", "https://"), client));
    variables.insert("AWS_CA_BUNDLE".into(), dir.join(CERTIFICATE).display().to_string());
    variables
}

pub(super) struct OneSecret;

#[async_trait::async_trait]
impl S3Auth for OneSecret {
    async fn get_secret_key(&self, _: &str) -> S3Result<SecretKey> {
        Ok(SECRET.into())
    }
}
