//! TLS 1.3 between holders of one of the cluster's `peers` secrets.
//!
//! rustls takes no pre-shared key. So each secret gives an Ed25519 key pair, and each end proves
//! that it has the private half and expects the same public half of the other (RFC 7250). The client
//! uses its first secret, and names that in place of a host, so that the secrets can be rotated.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use surefoot_service::tls::provider;
use surefoot_wire::Secret;
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

/// Names the version of the calls that follow the handshake.
const PROTOCOL: &[u8] = b"surefoot-store/4";
/// What precedes the 32 bytes of an Ed25519 private key in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];

/// The key pair of one secret. As a verifier, it accepts only its own public key.
#[derive(Debug)]
pub struct Identity {
    name: String,
    key: Arc<CertifiedKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

pub async fn connect(stream: TcpStream, ours: Arc<Identity>) -> Result<TlsStream<TcpStream>> {
    let resolver = AlwaysResolvesClientRawPublicKeys::new(ours.key.clone());
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(ours.clone())
        .with_client_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![PROTOCOL.into()];
    let name = ServerName::try_from(ours.name.clone())?;
    let opened = TlsConnector::from(Arc::new(config)).connect(name, stream).await;
    Ok(opened.context("it refused: does it have this server's build and `peers` secrets?")?.into())
}

/// Also gives the identity that the client has proved.
pub async fn accept(
    stream: TcpStream,
    known: &[Arc<Identity>],
) -> Result<(TlsStream<TcpStream>, Arc<Identity>)> {
    let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
    let ours = known.iter().find(|it| start.client_hello().server_name() == Some(&it.name));
    let ours = ours.context("it has another secret")?;
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(ours.clone())
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(ours.key.clone())));
    (config.alpn_protocols, config.send_tls13_tickets) = (vec![PROTOCOL.into()], 0);
    Ok((start.into_stream(Arc::new(config)).await?.into(), ours.clone()))
}

impl Identity {
    pub fn new(secret: &Secret) -> Result<Arc<Identity>> {
        let (provider, seed) = (provider(), blake3::derive_key("surefoot 1 store key", &secret.0));
        let private = PrivateKeyDer::Pkcs8([&PKCS8_PREFIX[..], &seed].concat().into());
        let private = provider.key_provider.load_private_key(private)?;
        let public = private.public_key().context("the key has no public half")?.to_vec();
        Ok(Arc::new(Identity {
            name: format!("key-{}", &blake3::hash(&public).to_hex()[..16]),
            key: Arc::new(CertifiedKey::new(vec![public.into()], private)),
            algorithms: provider.signature_verification_algorithms,
        }))
    }

    fn check_key(&self, theirs: &CertificateDer) -> Result<(), Error> {
        match self.key.cert.first() == Some(theirs) {
            true => Ok(()),
            false => Err(CertificateError::UnknownIssuer.into()),
        }
    }
}

impl PartialEq for Identity {
    fn eq(&self, other: &Identity) -> bool {
        self.key.cert == other.key.cert
    }
}

/// The part that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Identity {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _chain: &[CertificateDer],
        _name: &ServerName,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Identity {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _chain: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// The name of a secret is no secret, since it travels in the clear.
    #[tokio::test]
    async fn neither_end_takes_another_key_under_the_right_name() {
        let identity = |byte| Identity::new(&Secret([byte; 32])).unwrap();
        let (real, other) = (identity(1), identity(2));
        // It expects the real key of the other end, but can sign only with its own.
        let key = Arc::new(CertifiedKey::new(real.key.cert.clone(), other.key.key.clone()));
        let impostor = |key| Arc::new(Identity { name: real.name.clone(), key, ..*other });
        let (forger, stranger) = (impostor(key), impostor(other.key.clone()));
        for (client, server, is_accepted) in [
            (&real, &real, true),
            (&forger, &real, false),
            (&real, &forger, false),
            (&stranger, &real, false),
            (&real, &stranger, false),
        ] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (far, known) = (listener.accept().await.unwrap().0, [server.clone()]);
            let (_near, far) = tokio::join!(connect(near, client.clone()), accept(far, &known));
            assert_eq!(far.is_ok(), is_accepted);
        }
    }
}
