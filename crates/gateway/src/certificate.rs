//! The certificate that browsers see, and its renewal.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use surefoot_service::tls::rustls::pki_types::PrivateKeyDer;
use surefoot_service::tls::rustls::server::{ClientHello, ResolvesServerCert};
use surefoot_service::tls::rustls::sign::CertifiedKey;
use surefoot_service::tls::{self, Identity};

const RENEW_AFTER: Duration = Duration::from_secs(3_600);

/// Where the certificate comes from.
#[derive(Clone, Debug)]
pub enum Certificate {
    /// Short-lived, so that WebTransport will trust it by the hash at `/certificate`. WebSockets
    /// have no such means, so they and that hash go without TLS: this is for one machine.
    SelfSigned,
    /// From an authority that browsers trust. Both transports use it, and follow its renewals.
    Files {
        /// The chain, as PEM.
        chain: PathBuf,
        /// Its private key, as PEM.
        key: PathBuf,
    },
}

#[derive(Debug)]
pub(crate) enum Credentials {
    SelfSigned(Mutex<SelfSigned>),
    Files(Arc<Identity>),
}

#[derive(Debug)]
pub(crate) struct SelfSigned {
    pair: Arc<CertifiedKey>,
    sha256: [u8; 32],
    made_at: SystemTime,
}

impl SelfSigned {
    fn new() -> Result<SelfSigned> {
        let made = wtransport::Identity::self_signed(["localhost"])?;
        let certificate = &made.certificate_chain().as_slice()[0];
        let key = PrivateKeyDer::try_from(made.private_key().secret_der().to_vec());
        let (chain, key) =
            (vec![certificate.der().to_vec().into()], key.map_err(|it| anyhow!(it))?);
        let pair = CertifiedKey::from_der(chain, key, &tls::provider())?.into();
        Ok(SelfSigned { pair, sha256: *certificate.hash().as_ref(), made_at: SystemTime::now() })
    }
}

impl Credentials {
    pub fn load(source: Certificate) -> Result<Credentials> {
        Ok(match source {
            Certificate::SelfSigned => Credentials::SelfSigned(SelfSigned::new()?.into()),
            Certificate::Files { chain, key } => Credentials::Files(
                Identity::follow(&chain, &key).context("bad certificate or key for browsers")?,
            ),
        })
    }

    /// The hash by which to trust the certificate, if no authority vouches for it. Every browser
    /// asks for this before it connects, so this is where an old one is renewed.
    pub fn pin(&self) -> Option<[u8; 32]> {
        let Credentials::SelfSigned(current) = self else { return None };
        let mut current = current.lock();
        if !current.made_at.elapsed().is_ok_and(|age| age < RENEW_AFTER) {
            match SelfSigned::new() {
                Ok(fresh) => *current = fresh,
                Err(error) => tracing::error!("cannot make a certificate for browsers: {error:#}"),
            }
        }
        Some(current.sha256)
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        match self {
            Credentials::SelfSigned(current) => Some(current.lock().pair.clone()),
            Credentials::Files(identity) => identity.resolve(hello),
        }
    }
}
