//! The secrets that a cluster shares. Nothing here prints one unless asked to `reveal`, not even
//! when a file of them is malformed.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use subtle::ConstantTimeEq;
use surefoot_types::store::Credentials;
use surefoot_wire::{Keyring, Secret};

use crate::protocol::random;

/// In each list the first secret is used and any is accepted, so that they can be rotated.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Secrets {
    /// They encrypt connect tokens.
    pub tokens: Vec<Secret>,
    /// They encrypt what workers say to each other.
    pub peers: Vec<Secret>,
    /// Bearer tokens for the HTTP API.
    pub admin: Vec<Secret>,
    /// They encrypt bundles. They are all that a relay holds. Without any, no relay is heard.
    pub relays: Vec<Secret>,
    /// Bearer tokens for the view feed, and for asking a view server who is near a point. They are
    /// all that a view server holds.
    pub views: Vec<Secret>,
    /// Bearer tokens that can stream figures, and do nothing else.
    pub figures: Vec<Secret>,
    /// The password of `coordinator.user`.
    pub etcd_password: Option<String>,
    /// The password of the user in `store.url`, if the store is PostgreSQL.
    pub store_password: Option<String>,
    /// The secret that the data plane asks for, if `io` is memif.
    pub memif_password: Option<String>,
}

impl Secrets {
    /// One fresh secret in each list.
    pub fn generate() -> Secrets {
        let fresh = || vec![Secret(random())];
        Secrets {
            tokens: fresh(),
            peers: fresh(),
            admin: fresh(),
            relays: fresh(),
            views: fresh(),
            figures: fresh(),
            ..Secrets::default()
        }
    }

    /// Reads `file`, if given, and lets `SUREFOOT_SECRET_*` variables override it.
    /// Any list but `admin` may be empty.
    pub fn load(file: Option<&Path>) -> Result<Secrets> {
        let secrets = Secrets::load_any(file)?;
        ensure!(
            !secrets.admin.is_empty(),
            "no admin secret was given: make a file with `surefoot secrets FILE` and pass it \
             with --secrets, or set SUREFOOT_SECRET_ADMIN"
        );
        Ok(secrets)
    }

    #[doc(hidden)]
    pub fn load_any(file: Option<&Path>) -> Result<Secrets> {
        let mut secrets = file.map(Secrets::read).transpose()?.unwrap_or_default();
        let Secrets {
            tokens,
            peers,
            admin,
            relays,
            views,
            figures,
            etcd_password,
            store_password,
            memif_password,
        } = &mut secrets;
        for (name, list) in [
            ("TOKENS", tokens),
            ("PEERS", peers),
            ("ADMIN", admin),
            ("RELAYS", relays),
            ("VIEWS", views),
            ("FIGURES", figures),
        ] {
            if let Ok(text) = std::env::var(format!("SUREFOOT_SECRET_{name}")) {
                let parsed = text.split(',').map(|text| Secret::try_from(text.to_owned()));
                let parsed: Result<_, _> = parsed.collect();
                *list = parsed.map_err(|rule| anyhow!("SUREFOOT_SECRET_{name}: {rule}"))?;
            }
        }
        for (name, password) in
            [("ETCD", etcd_password), ("STORE", store_password), ("MEMIF", memif_password)]
        {
            if let Ok(text) = std::env::var(format!("SUREFOOT_SECRET_{name}_PASSWORD")) {
                *password = Some(text);
            }
        }
        Ok(secrets)
    }

    fn read(file: &Path) -> Result<Secrets> {
        let name = file.display();
        let text = surefoot_service::file::read_text(file)?;
        // The parser's own message would quote the line.
        toml::from_str(&text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            anyhow!(
                "{name}, line {}: expected `tokens`, `peers`, `admin`, `relays`, `views` and \
                 `figures`, each a list of 32-byte secrets in unpadded URL-safe base64, and perhaps \
                 `etcd_password`, `store_password` and `memif_password`",
                before.matches('\n').count() + 1
            )
        })
    }

    /// The text of a file of these secrets.
    pub fn reveal(&self) -> String {
        let lists = [
            ("tokens", &self.tokens),
            ("peers", &self.peers),
            ("admin", &self.admin),
            ("relays", &self.relays),
            ("views", &self.views),
            ("figures", &self.figures),
        ];
        let mut table = toml::Table::new();
        for (name, list) in lists {
            table.insert(name.into(), list.iter().map(Secret::reveal).collect::<Vec<_>>().into());
        }
        table.extend(self.etcd_password.clone().map(|it| ("etcd_password".into(), it.into())));
        table.extend(self.store_password.clone().map(|it| ("store_password".into(), it.into())));
        table.extend(self.memif_password.clone().map(|it| ("memif_password".into(), it.into())));
        table.to_string()
    }

    /// Writes a new file that only its owner can read. Fails if it exists.
    pub fn write(&self, file: &Path) -> Result<()> {
        let created = OpenOptions::new().write(true).create_new(true).mode(0o600).open(file);
        created
            .and_then(|mut out| out.write_all(self.reveal().as_bytes()).and(out.sync_all()))
            .with_context(|| format!("cannot create {}", file.display()))
    }

    /// The part that a relay may be given.
    pub fn for_relays(&self) -> Secrets {
        Secrets { relays: self.relays.clone(), ..Secrets::default() }
    }

    /// The part that a view server may be given.
    pub fn for_views(&self) -> Secrets {
        Secrets { views: self.views.clone(), ..Secrets::default() }
    }

    /// The part that opens the store of offline players.
    pub fn for_store(&self) -> Credentials {
        Credentials { peers: self.peers.clone(), password: self.store_password.clone() }
    }

    /// The keys of bundles, unless there is no such secret.
    pub fn relay_keys(&self) -> Result<Option<Keyring>> {
        let keys = (!self.relays.is_empty()).then(|| Keyring::for_relays(&self.relays));
        keys.transpose().map_err(|rule| anyhow!("bad `relays` secrets: {rule}"))
    }

    /// Whether `bearer` is one of the admin tokens.
    pub fn admits(&self, bearer: &str) -> bool {
        is_among(&self.admin, bearer)
    }

    /// Whether `bearer` is one of the view secrets.
    pub fn admits_view(&self, bearer: &str) -> bool {
        is_among(&self.views, bearer)
    }

    /// Whether `bearer` may stream figures, as an admin token also may.
    pub fn admits_figures(&self, bearer: &str) -> bool {
        is_among(&self.figures, bearer) || self.admits(bearer)
    }
}

/// The time taken does not say how close `bearer` is.
fn is_among(secrets: &[Secret], bearer: &str) -> bool {
    Secret::try_from(bearer.to_owned())
        .is_ok_and(|given| secrets.iter().any(|known| known.0.ct_eq(&given.0).into()))
}
