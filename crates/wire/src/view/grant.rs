//! A backend's word that one player may see more neighbours than the operator's limit.

use surefoot_game::SessionId;

use crate::Secret;
use crate::codec::{Reader, Rejected, Writer};
use crate::secret::prefix;

/// It travels with a token, and then in every watch. Only view servers read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    neighbours: u16,
    until_unix_s: u32,
    mac: u64,
}

/// What makes and checks a [`Grant`]. It is derived from a `views` secret.
#[derive(Clone)]
pub struct GrantKey([u8; 32]);

impl GrantKey {
    /// Derives it.
    pub fn new(secret: &Secret) -> GrantKey {
        GrantKey(blake3::derive_key("surefoot 1 view grant", &secret.0))
    }

    /// Lets one player see so many neighbours, until that date.
    pub fn issue(&self, session: SessionId, neighbours: u16, until_unix_s: u32) -> Grant {
        let mut input = Vec::with_capacity(14);
        input.put_u64(session.0);
        input.put_u16(neighbours);
        input.put_u32(until_unix_s);
        let mac = u64::from_le_bytes(prefix(blake3::keyed_hash(&self.0, &input).as_bytes()));
        Grant { neighbours, until_unix_s, mac }
    }
}

impl Grant {
    /// How many neighbours it grants, if one of `keys` made it for this player and it still lasts.
    pub fn check(&self, session: SessionId, keys: &[GrantKey], unix_s: u64) -> Option<usize> {
        let Grant { neighbours, until_unix_s, mac } = *self;
        let has_made = |key: &GrantKey| key.issue(session, neighbours, until_unix_s).mac == mac;
        (unix_s < until_unix_s.into() && keys.iter().any(has_made)).then_some(neighbours.into())
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.put_u16(self.neighbours);
        out.put_u32(self.until_unix_s);
        out.put_u64(self.mac);
    }

    /// A grant is the last field of whatever has one.
    pub(crate) fn read_if_any(rest: &mut Reader) -> Result<Option<Grant>, Rejected> {
        if rest.is_empty() {
            return Ok(None);
        }
        Ok(Some(Grant { neighbours: rest.u16()?, until_unix_s: rest.u32()?, mac: rest.u64()? }))
    }
}
