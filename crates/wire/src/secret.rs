//! Long-lived secrets, the keys derived from them, and randomness that logic is handed.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use crate::Key;

/// 32 random bytes from an operator. It is never printed except by [`Secret::reveal`].
#[derive(Clone, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// The text form, as it stands in a file of secrets.
    pub fn reveal(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(self.0)
    }
}

impl TryFrom<String> for Secret {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Secret, Self::Error> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim()).unwrap_or_default();
        bytes.try_into().map(Secret).map_err(|_| "a secret is 32 bytes in unpadded URL-safe base64")
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Names a key of a [`Keyring`] on the wire.
pub type KeyId = [u8; 2];

/// The keys in use for one purpose. The first encrypts and any opens, so a secret can be rotated
/// without downtime: add the new one last, then move it first, then remove the old one.
#[derive(Clone, Debug)]
pub struct Keyring(Vec<(KeyId, Key)>);

impl Keyring {
    /// Derives a key from each secret. Fails if there is none, or if two would share an ID.
    pub fn new(purpose: &str, secrets: &[Secret]) -> Result<Keyring, &'static str> {
        let mut keys: Vec<(KeyId, Key)> = Vec::new();
        for secret in secrets {
            let derived = blake3::derive_key(purpose, &secret.0);
            let id = [derived[16], derived[17]];
            if keys.iter().any(|(other, _)| *other == id) {
                return Err("two secrets are the same or have the same ID: replace the newer");
            }
            keys.push((id, Key(prefix(&derived))));
        }
        if keys.is_empty() { Err("at least one secret is needed") } else { Ok(Keyring(keys)) }
    }

    /// The keys of connect tokens.
    pub fn for_tokens(secrets: &[Secret]) -> Result<Keyring, &'static str> {
        Keyring::new("surefoot 1 connect token", secrets)
    }

    /// The key to encrypt with.
    pub fn current(&self) -> (KeyId, Key) {
        self.0[0]
    }

    /// Every key, for what does not name its own.
    pub fn all(&self) -> impl Iterator<Item = Key> {
        self.0.iter().map(|(_, key)| *key)
    }

    /// The key to open with.
    pub fn find(&self, id: KeyId) -> Option<Key> {
        self.0.iter().find(|(other, _)| *other == id).map(|(_, key)| *key)
    }
}

/// Unpredictable bytes, drawn from a seed so that a simulation can repeat them.
pub struct Entropy {
    seed: [u8; 32],
    draws: u64,
}

impl Entropy {
    /// Outside a simulation, `seed` must come from the operating system and be used only once.
    pub fn new(seed: [u8; 32]) -> Entropy {
        Entropy { seed, draws: 0 }
    }

    /// Up to 32 fresh bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.draws += 1;
        prefix(blake3::keyed_hash(&self.seed, &self.draws.to_le_bytes()).as_bytes())
    }

    /// A number below `bound`, or 0 if there is none.
    pub fn below(&mut self, bound: u64) -> u64 {
        u64::from_le_bytes(self.bytes()) % bound.max(1)
    }
}

pub(crate) fn prefix<const N: usize>(hash: &[u8; 32]) -> [u8; N] {
    const { assert!(N <= 32) };
    std::array::from_fn(|i| hash[i])
}
