//! Authenticated, encrypted streams between nodes, with nothing to set up.
//!
//! The first node leaves a private key in the bucket, and both ends of every connection prove, in TLS 1.3,
//! that they hold it. It is a raw key (RFC 7250): a certificate would bring names and an expiry date,
//! and we trust no clock. That shows that they can read the bucket. From format 14, nodes go on to prove that they
//! can [write](super::writers) it. Either end asks for that once it has heard of the format, and the other follows.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use futures::future::BoxFuture;
use host::{Access, ConnectError, Host, Network, Stream, WarningLimit};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    sync::{mpsc, oneshot},
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        self, CertificateError, ClientConfig, ConnectionCommon, DigitallySignedStruct, DistinguishedName,
        ServerConfig, SignatureScheme,
        client::{
            AlwaysResolvesClientRawPublicKeys, Resumption,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        },
        crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs},
        pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
        server::{
            AlwaysResolvesServerRawPublicKeys,
            danger::{ClientCertVerified, ClientCertVerifier},
        },
        sign::CertifiedKey,
        version::TLS13,
    },
};

use super::writers::{CHALLENGE, Session, Writers};

/// The protocol that a caller names in its handshake (RFC 7301) to ask for a writer's proof.
const WRITERS: &[u8] = b"bucketbound-writers";
/// What precedes an Ed25519 seed in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// Strangers may connect and say nothing. Each gets this long, and the oldest makes room for a new
/// one, so they can neither use up our sockets nor keep a peer waiting.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const HANDSHAKES_AT_ONCE: usize = 2048;

/// The cluster's one secret. It has no `Debug`, so that it cannot reach a log.
pub struct ClusterKey([u8; 32]);

impl ClusterKey {
    pub const OBJECT: &str = "cluster/key";

    /// The bucket's key, or a new one if this is the first node.
    pub async fn adopt(bucket: &Bucket) -> Result<Self, Corrupt> {
        let mut seed = [0; 32];
        provider().secure_random.fill(&mut seed).expect("the system has randomness");
        Self::decode(&bucket.get_or_create(Self::OBJECT, envelope::wrap(&seed)).await)
    }

    pub async fn read(bucket: &Bucket) -> Result<Self, Corrupt> {
        Self::decode(
            &bucket.get(Self::OBJECT).await.ok_or_else(|| Corrupt::new(Self::OBJECT, "it is missing"))?,
        )
    }

    pub fn decode(object: &[u8]) -> Result<Self, Corrupt> {
        envelope::unwrap(Self::OBJECT, object).map(Self)
    }

    /// For [`front::Config::secret`]. It tells nothing of the key.
    pub fn login_secret(&self) -> [u8; 32] {
        blake3::derive_key("bucketbound 2027-01 salts for logins", &self.0)
    }

    /// Tells this cluster from others, and nothing of the key.
    pub fn fingerprint(&self) -> u64 {
        let derived = blake3::derive_key("bucketbound 2027-01 the source of a backup", &self.0);
        u64::from_le_bytes(*derived.first_chunk().expect("a key is longer"))
    }

    fn configure(&self) -> Result<(TlsConnector, TlsAcceptor), rustls::Error> {
        let provider = Arc::new(provider());
        let private = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &self.0].concat());
        let private = provider.key_provider.load_private_key(private.into())?;
        let public = CertificateDer::from(private.public_key().expect("Ed25519 has one").to_vec());
        let key = Arc::new(CertifiedKey::new(vec![public.clone()], private));
        let verifier = Arc::new(SameKey { public, algorithms: provider.signature_verification_algorithms });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        // A connection lasts as long as its two nodes do, so there is never one to resume.
        (client.resumption, server.send_tls13_tickets) = (Resumption::disabled(), 0);
        server.alpn_protocols = vec![WRITERS.into()];
        Ok((Arc::new(client).into(), Arc::new(server).into()))
    }
}

fn provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    }
}

type Admitted = io::Result<(Box<dyn Stream>, Access)>;

/// A network on which only holders of the cluster's key can be reached or heard.
pub struct SecureNetwork<N> {
    host: Host,
    plain: N,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    writers: Arc<Writers>,
    /// Oldest first. Dropping one ends its handshake.
    handshakes: Mutex<VecDeque<oneshot::Sender<()>>>,
    admit: mpsc::Sender<Admitted>,
    admitted: tokio::sync::Mutex<mpsc::Receiver<Admitted>>,
    warnings: WarningLimit,
}

impl<N: Network> SecureNetwork<N> {
    pub fn new(host: &Host, plain: N, key: &ClusterKey, writers: Arc<Writers>) -> Self {
        // The first random bytes take tens of milliseconds of CPU, which no peer's deadline should include.
        provider().secure_random.fill(&mut [0]).expect("the system has randomness");
        let (connector, acceptor) = key.configure().expect("any 32 bytes are a key");
        let (admit, admitted) = mpsc::channel(HANDSHAKES_AT_ONCE);
        let (handshakes, warnings) = Default::default();
        Self {
            host: host.clone(),
            plain,
            connector,
            acceptor,
            writers,
            handshakes,
            admit,
            admitted: admitted.into(),
            warnings,
        }
    }

    fn begin_handshake(&self, stream: Box<dyn Stream>) {
        let (place, evicted) = oneshot::channel();
        let mut handshakes = self.handshakes.lock();
        handshakes.retain(|place| !place.is_closed());
        handshakes.push_back(place);
        if handshakes.len() > HANDSHAKES_AT_ONCE {
            handshakes.pop_front();
        }
        let (host, admit) = (self.host.clone(), self.admit.clone());
        let handshake = answer(self.acceptor.clone(), self.writers.clone(), stream);
        self.host.spawn(async move {
            tokio::select! {
                biased;
                _ = evicted => {}
                ended = host.timeout(HANDSHAKE_LIMIT, handshake) => if let Some(ended) = ended {
                    // If nobody is accepting, the caller will dial again.
                    let _ = admit.try_send(ended);
                }
            }
        });
    }

    async fn call(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        let (anyone, asks) = (std::net::Ipv4Addr::UNSPECIFIED.into(), Writers::are_required());
        let protocols = Vec::from_iter(asks.then(|| WRITERS.into()));
        let mut stream = self.connector.with_alpn(protocols).connect(anyone, stream).await?;
        let session = session(stream.get_ref().1)?;
        if asks {
            self.writers.greet(&mut stream, &session).await?;
            return Ok(Box::new(stream));
        }
        // The callee always speaks first. Longer reads pass this buffer by.
        let mut stream = BufReader::with_capacity(1, stream);
        if stream.fill_buf().await? == [CHALLENGE] {
            self.writers.catch_up().await?;
            self.writers.greet(&mut stream, &session).await?;
        }
        Ok(Box::new(stream))
    }

    /// Says why a handshake failed, unless the connection merely broke.
    fn warn(&self, address: Option<&str>, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData && self.warnings.allows(self.host.now()) {
            tracing::warn!(address, %error, "refusing a peer: it did not prove that it holds this cluster's keys");
        }
    }
}

async fn answer(acceptor: TlsAcceptor, writers: Arc<Writers>, stream: Box<dyn Stream>) -> Admitted {
    let mut stream = acceptor.accept(stream).await?;
    let (tls, mut access) = (stream.get_ref().1, Access::Write);
    if tls.alpn_protocol().is_some() || Writers::are_required() {
        let session = session(tls)?;
        writers.catch_up().await?;
        access = writers.admit(&mut stream, &session).await?;
    }
    Ok((Box::new(stream), access))
}

fn session<Side>(tls: &ConnectionCommon<Side>) -> io::Result<Session> {
    tls.export_keying_material(Session::default(), b"EXPORTER-bucketbound-writers", None)
        .map_err(io::Error::other)
}

impl<N: Network> Network for SecureNetwork<N> {
    /// A failed handshake is never `Refused`: a stranger must not make us give a peer up.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>> {
        Box::pin(async move {
            let stream = self.plain.connect(address).await?;
            let secured = self.call(stream).await.inspect_err(|error| self.warn(Some(address), error));
            secured.map_err(|_| ConnectError::Unreachable)
        })
    }

    fn accept(&self) -> BoxFuture<'_, Admitted> {
        Box::pin(async move {
            let mut admitted = self.admitted.lock().await;
            loop {
                tokio::select! {
                    biased;
                    Some(ended) = admitted.recv() => match ended {
                        Ok(admitted) => return Ok(admitted),
                        Err(error) => self.warn(None, &error),
                    },
                    accepted = self.plain.accept() => self.begin_handshake(accepted?.0),
                }
            }
        })
    }
}

/// Accepts our own public key, and signatures made with it.
#[derive(Debug)]
struct SameKey {
    public: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

type Checked<T> = Result<T, rustls::Error>;

impl SameKey {
    fn check(&self, shown: &CertificateDer) -> Checked<()> {
        if *shown == self.public { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The methods that rustls asks of both verifiers alike.
macro_rules! signature_checks {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Checked<HandshakeSignatureValid> {
            let public = self.public.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &public, signature, &self.algorithms)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Checked<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    signature_checks!();

    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Checked<ServerCertVerified> {
        self.check(shown).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for SameKey {
    signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Checked<ClientCertVerified> {
        self.check(shown).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a server with `ours` admits a client that accepts it, and shows this key.
    async fn admits(ours: &ClusterKey, shown: CertifiedKey) -> bool {
        let (connector, acceptor) = ours.configure().unwrap();
        let mut client = ClientConfig::clone(connector.config());
        client.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(shown.into()));
        let (near, far) = tokio::io::duplex(1 << 16);
        let connect = TlsConnector::from(Arc::new(client)).connect("peer".try_into().unwrap(), near);
        tokio::join!(connect, acceptor.accept(far)).1.is_ok()
    }

    #[tokio::test]
    async fn a_caller_needs_the_private_key_and_not_just_the_public_one() {
        let pair = |key: &ClusterKey| {
            let resolver = key.configure().unwrap().0.config().client_auth_cert_resolver.clone();
            CertifiedKey::clone(&resolver.resolve(&[], &[]).unwrap())
        };
        let (ours, theirs) = (ClusterKey([1; 32]), ClusterKey([2; 32]));
        assert!(admits(&ours, pair(&ours)).await);
        assert!(!admits(&ours, pair(&theirs)).await);
        assert!(!admits(&ours, CertifiedKey::new(pair(&ours).cert, pair(&theirs).key)).await);
    }
}
