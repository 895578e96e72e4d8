//! Connect tokens: the studio's backend tells the cluster, through the client, who may play.

use std::net::SocketAddr;
use std::str::FromStr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use surefoot_game::SessionId;

use crate::codec::{Reader, Rejected, Writer};
use crate::view::Grant;
use crate::{Entropy, Key, Keyring};

/// A zero that keeps these nonces apart from any packet's, then the key's ID.
const HEADER_BYTES: usize = 3;
/// The bit of the date of issue that holds [`Claims::is_new_account`].
const NEW_ACCOUNT: u64 = 1 << 63;

/// What a token says. Only the backend and the cluster can read or write it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claims {
    /// Who may play.
    pub session: SessionId,
    /// Once a token has been used, the session's older ones are refused.
    pub issued_unix_ms: u64,
    /// No login is accepted after this. Those already playing go on.
    pub expires_unix_ms: u64,
    /// Also given to the client. A token copied off the wire is useless without it.
    pub key: Key,
    /// Whether the account is younger than every loss before this token. If not, and the cluster has
    /// never heard of the player, a loss may have erased its visits.
    pub is_new_account: bool,
}

/// [`Claims`], encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncryptedToken(pub [u8; 71]);

/// All that a client needs to play. It is a credential: deliver it over HTTPS.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// Who may play.
    pub session: SessionId,
    /// The world that the cluster runs, for [`surefoot_game::Game::new`].
    pub world_seed: u64,
    /// A copy of [`Claims::key`].
    pub key: Key,
    /// What the client shows to the cluster.
    pub encrypted: EncryptedToken,
    /// Whether the endpoints are relays, which the client then never goes round.
    pub relayed: bool,
    /// Where to knock: a few workers, or a few relays.
    pub endpoints: Vec<SocketAddr>,
    /// Lets the player see more neighbours than others do. The client shows it to view servers.
    pub grant: Option<Grant>,
}

impl Claims {
    /// Makes a token, with a keyring from [`Keyring::for_tokens`].
    pub fn issue(
        &self,
        keys: &Keyring,
        entropy: &mut Entropy,
        world_seed: u64,
        endpoints: Vec<SocketAddr>,
        relayed: bool,
    ) -> Token {
        let (id, key) = keys.current();
        let mut out = vec![0, id[0], id[1]];
        key.encrypt_at_random(entropy, &mut out, 0, |out| {
            out.put_u64(self.session.0);
            let flag = if self.is_new_account { NEW_ACCOUNT } else { 0 };
            out.put_u64(self.issued_unix_ms.min(NEW_ACCOUNT - 1) | flag);
            out.put_u64(self.expires_unix_ms);
            out.put(&self.key.0);
        });
        let encrypted = EncryptedToken(out.try_into().expect("claims have a fixed size"));
        let Claims { session, key, .. } = *self;
        Token { session, world_seed, key, encrypted, relayed, endpoints, grant: None }
    }
}

impl EncryptedToken {
    /// Checks the tag. The caller checks the time.
    pub fn open(mut self, keys: &Keyring) -> Result<Claims, Rejected> {
        let key = keys.find([self.0[1], self.0[2]]).ok_or(Rejected::Forged)?;
        let mut body = key.open_at_random(&mut self.0, HEADER_BYTES)?;
        let (session, issued) = (SessionId(body.u64()?), body.u64()?);
        Ok(Claims {
            session,
            issued_unix_ms: issued & !NEW_ACCOUNT,
            is_new_account: issued & NEW_ACCOUNT != 0,
            expires_unix_ms: body.u64()?,
            key: Key(body.array()?),
        })
    }
}

impl Token {
    /// The text that a backend hands to a client. Parse it with [`str::parse`].
    pub fn reveal(&self) -> String {
        let mut out = Vec::new();
        out.put_u64(self.session.0);
        out.put_u64(self.world_seed);
        out.put(&self.key.0);
        out.put(&self.encrypted.0);
        out.put_u8(self.relayed.into());
        out.put_list(&self.endpoints, Writer::put_address);
        self.grant.iter().for_each(|it| it.write(&mut out));
        BASE64_URL_SAFE_NO_PAD.encode(out)
    }
}

impl FromStr for Token {
    type Err = Rejected;

    fn from_str(text: &str) -> Result<Token, Rejected> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim()).map_err(|_| Rejected::Malformed)?;
        let mut reader = Reader::new(&bytes);
        let token = Token {
            session: SessionId(reader.u64()?),
            world_seed: reader.u64()?,
            key: Key(reader.array()?),
            encrypted: EncryptedToken(reader.array()?),
            relayed: reader.bool()?,
            endpoints: reader.list(Reader::address)?,
            grant: Grant::read_if_any(&mut reader)?,
        };
        if token.endpoints.is_empty() { Err(Rejected::Malformed) } else { Ok(token) }
    }
}
