//! PEM files, and rustls settings that follow them: each new connection uses what the files hold
//! now. Open connections keep the certificates that they began with.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
pub use rustls;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};

use crate::{Reloaded, file};

/// The cryptography of all of Surefoot's TLS.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with cc alone")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Settings for a server that shows `identity`, and asks clients for no certificate.
pub fn server(identity: Arc<dyn ResolvesServerCert>) -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(provider());
    let builder = builder.with_safe_default_protocol_versions().expect("ring has them all");
    builder.with_no_client_auth().with_cert_resolver(identity)
}

/// Settings for a client that trusts what `trust` does, most often [`Authorities`].
pub fn client(trust: Arc<dyn ServerCertVerifier>, identity: Option<Arc<Identity>>) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(provider());
    let builder = builder.with_safe_default_protocol_versions().expect("ring has them all");
    let builder = builder.dangerous().with_custom_certificate_verifier(trust);
    let mut config = match identity {
        Some(identity) => builder.with_client_cert_resolver(identity),
        None => builder.with_no_client_auth(),
    };
    // A resumed session shows and checks no certificate, so it would outlive a renewal.
    config.resumption = Resumption::disabled();
    config
}

/// Every PEM section of one kind in a file. There is at least one.
fn read_pem<T: PemObject>(path: &Path, kind: &str) -> Result<Vec<T>> {
    // Text between sections may be in any encoding, and files that were joined with `cat` have
    // byte order marks in the middle too.
    let text = encoding_rs::UTF_8.decode(&file::read(path)?).0.replace('\u{feff}', "");
    // The first of two such files may lack its last newline.
    let text = text.replace("----------BEGIN ", "-----\n-----BEGIN ");
    let lines = Vec::from_iter(text.split(['\r', '\n']).map(str::trim)).join("\n");
    let name = path.display();
    // The parser's own messages would quote a key's bytes.
    let found = T::pem_slice_iter(lines.as_bytes()).collect::<Result<Vec<T>, _>>();
    let found = found.map_err(|error| match error {
        pem::Error::MissingSectionEnd { .. } => {
            anyhow!("{name} is cut short: it lacks an END line")
        }
        _ => anyhow!("{name} is not valid PEM: a BEGIN line, or the base64 below it, is damaged"),
    })?;
    ensure!(!found.is_empty(), "{name} holds no {kind} in PEM form");
    Ok(found)
}

/// A value, and the certificates that it was made from, by which it is compared.
#[derive(Debug)]
struct FromCertificates<T>(Vec<CertificateDer<'static>>, Arc<T>);

impl<T> PartialEq for FromCertificates<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

/// A certificate chain with its private key, for a server or a client. It follows its files, and
/// takes a renewal only once the two match.
#[derive(Debug)]
pub struct Identity(Reloaded<FromCertificates<CertifiedKey>>);

impl Identity {
    /// Fails, naming the file and the cause, unless the pair is usable now.
    pub fn follow(chain: &Path, key: &Path) -> Result<Arc<Identity>> {
        let what = format!("certificate and key of {}", chain.display());
        let (chain, key) = (chain.to_owned(), key.to_owned());
        Ok(Arc::new(Identity(Reloaded::new(&what, move || read_identity(&chain, &key))?)))
    }
}

fn read_identity(chain_file: &Path, key_file: &Path) -> Result<FromCertificates<CertifiedKey>> {
    let chain = read_pem::<CertificateDer>(chain_file, "certificate")?;
    let key = read_pem::<PrivateKeyDer>(key_file, "unencrypted private key")?.swap_remove(0);
    let (chain_file, key_file) = (chain_file.display(), key_file.display());
    let pair = CertifiedKey::from_der(chain.clone(), key, &provider());
    let pair = pair.map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => {
            anyhow!("{key_file} is not the key of the first certificate in {chain_file}")
        }
        rustls::Error::InvalidCertificate(why) => {
            anyhow!("{chain_file} has a certificate that cannot be used: {why}")
        }
        why => anyhow!("{key_file} has a key that cannot be used: {why}"),
    })?;
    Ok(FromCertificates(chain, Arc::new(pair)))
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.get().1.clone())
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.get().1.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// Verifies servers by the authorities' certificates in a file, which it follows.
#[derive(Debug)]
pub struct Authorities(Reloaded<FromCertificates<WebPkiServerVerifier>>);

impl Authorities {
    /// Fails, naming the file and the cause, unless it has a usable certificate now.
    pub fn follow(file: &Path) -> Result<Arc<Authorities>> {
        let (what, file) = (format!("authorities of {}", file.display()), file.to_owned());
        Ok(Arc::new(Authorities(Reloaded::new(&what, move || read_authorities(&file))?)))
    }

    fn verifier(&self) -> Arc<WebPkiServerVerifier> {
        self.0.get().1.clone()
    }
}

fn read_authorities(file: &Path) -> Result<FromCertificates<WebPkiServerVerifier>> {
    let certificates = read_pem::<CertificateDer>(file, "certificate")?;
    let mut roots = RootCertStore::empty();
    // A system's bundle often has a few ancient certificates that do not parse.
    roots.add_parsable_certificates(certificates.clone());
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build();
    let verifier = verifier.with_context(|| format!("{} has no valid certificate", file.display()));
    Ok(FromCertificates(certificates, verifier?))
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verifier().verify_server_cert(end_entity, intermediates, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier().supported_verify_schemes()
    }
}
