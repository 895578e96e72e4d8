//! How a server verifies PostgreSQL's certificate.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::CertificateError::{NotValidForName, NotValidForNameContext};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use surefoot_service::tls::{self, Authorities};
use tokio_postgres_rustls::MakeRustlsConnect;

/// libpq's `verify-ca` and `verify-full`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verify {
    Issuer,
    Full,
}

/// Takes a certificate for any name, if it is otherwise valid.
#[derive(Debug)]
struct AnyName(Arc<dyn ServerCertVerifier>);

/// Each connection is verified by what `ca` holds by then, or else by the system's roots.
pub fn connector(verify: Verify, ca: Option<&Path>) -> Result<MakeRustlsConnect> {
    let trust: Arc<dyn ServerCertVerifier> = match ca {
        Some(file) => Authorities::follow(file).context("cannot use store.ca")?,
        None => {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            WebPkiServerVerifier::builder_with_provider(roots.into(), tls::provider())
                .build()
                .context("there is no certificate to verify PostgreSQL's by: set store.ca")?
        }
    };
    let trust = if verify == Verify::Issuer { Arc::new(AnyName(trust)) } else { trust };
    Ok(MakeRustlsConnect::new(tls::client(trust, None)))
}

impl ServerCertVerifier for AnyName {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        // rustls looks at the name last.
        match self.0.verify_server_cert(leaf, chain, name, ocsp, now) {
            Err(Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. })) => {
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
