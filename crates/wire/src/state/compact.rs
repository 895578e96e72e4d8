//! The compact State: a reply of a few bytes, with [a short tag](crate::ccm).
//!
//! Like any reply with a short header, it is its owner's only one for its tick.

use surefoot_game::Tick;

use super::{Account, Form, Newest, Outgoing, Payload, Reply, ShortHeader};
use crate::ccm::{MAX_BODY_BYTES, Nonce, SHORT_TAG_BYTES, ShortTagKey};
use crate::codec::{Reader, Rejected, Writer, copy_in_pieces, expand};
use crate::digest::StateDigest;
use crate::lanes::Unencrypted;
use crate::{COMPACT_STATE, Epoch, SHORT_INPUT};

/// A client can expand the tick if it has confirmed one that is no further behind than this.
pub const MAX_COMPACT_LAG: u64 = (1 << (TICK_BITS - 1)) - 1;

/// The header holds, from the top: the kind, two flags, the epoch's lowest bit, the credit and the tick.
const HEADER_BYTES: usize = 2;
const HAS_DIGEST: u16 = 1 << 13;
const HAS_STEPS: u16 = 1 << 12;
const EPOCH_SHIFT: u32 = 11;
const TICK_BITS: u32 = 6;
/// In the place of the credit, this says that the body begins as a short State's does.
const CREDIT_FOLLOWS: u8 = 31;

/// Whether a State is compact.
#[inline(always)]
pub fn is_compact(packet: &[u8]) -> bool {
    matches!(packet, [COMPACT_STATE..SHORT_INPUT, ..])
}

/// As for a short header, it is [`Form::Digest`] if there is a digest.
#[inline]
pub(super) fn form(first: u8) -> Form {
    match u16::from(first) << u8::BITS {
        header if header & HAS_DIGEST != 0 => Form::Digest,
        header if header & HAS_STEPS != 0 => Form::Steps,
        _ => Form::Delta,
    }
}

/// It holds the whole header, which therefore need not be associated data. A connection ends with
/// its era, so the era's higher bits are left out.
#[inline(always)]
fn nonce(header: u16, epoch: Epoch, tick: Tick, fillers: u64) -> Nonce {
    let low = u64::from(header.swap_bytes()) | (fillers % (1 << 24)) << 16;
    let high = u64::from(epoch.0) | tick.0 >> TICK_BITS << u32::BITS;
    Nonce::new(u128::from(low) | u128::from(high) << 40)
}

#[inline(always)]
fn header((has_digest, has_steps): (bool, bool), epoch: Epoch, credit: u8, tick: Tick) -> u16 {
    u16::from(COMPACT_STATE) << u8::BITS
        | (HAS_DIGEST * u16::from(has_digest))
        | (HAS_STEPS * u16::from(has_steps))
        | (epoch.0 as u16 % 2) << EPOCH_SHIFT
        | u16::from(credit) << TICK_BITS
        | (tick.0 as u16 % (1 << TICK_BITS))
}

/// The usual compact State, whose body is step codes and perhaps a digest. [`Outgoing::write_compact`] makes the
/// same bytes, in more time.
pub struct CompactSteps<'a> {
    header: u16,
    nonce: Nonce,
    digest: Option<StateDigest>,
    codes: &'a [u8],
}

impl<'a> CompactSteps<'a> {
    /// `None` unless the header can hold all of the account, and the body the codes.
    #[inline(always)]
    pub fn new(
        account: Account,
        epoch: Epoch,
        digest: Option<StateDigest>,
        codes: &'a [u8],
    ) -> Option<CompactSteps<'a>> {
        let Account { tick, fillers, credit, spare, skipped_ticks, .. } = account;
        let fits =
            credit < CREDIT_FOLLOWS && spare == Some(credit.cast_signed()) && skipped_ticks == 0;
        let header = header((digest.is_some(), true), epoch, credit, tick);
        let it = CompactSteps { header, nonce: nonce(header, epoch, tick, fillers), digest, codes };
        (fits && (1..=MAX_BODY_BYTES - it.digest_bytes()).contains(&codes.len())).then_some(it)
    }

    #[inline(always)]
    fn digest_bytes(&self) -> usize {
        size_of::<StateDigest>() * usize::from(self.digest.is_some())
    }

    /// Appends the packet, for `unencrypted` to encrypt.
    #[inline(always)]
    pub fn write(self, key: &ShortTagKey, out: &mut Vec<u8>, unencrypted: &mut Unencrypted) {
        const MOST_BYTES: usize = HEADER_BYTES + MAX_BODY_BYTES + SHORT_TAG_BYTES;
        let (start, len) = (out.len(), self.digest_bytes() + self.codes.len());
        out.put(&[0; MOST_BYTES]);
        let room: &mut [u8; MOST_BYTES] = out.last_chunk_mut().expect("it has just been added");
        room[..HEADER_BYTES].copy_from_slice(&self.header.to_be_bytes());
        room[HEADER_BYTES..][..4].copy_from_slice(&self.digest.unwrap_or_default().0.to_le_bytes());
        copy_in_pieces::<4>(self.codes, &mut room[HEADER_BYTES + self.digest_bytes()..]);
        out.truncate(start + HEADER_BYTES + len + SHORT_TAG_BYTES);
        unencrypted.with_short_tags.add(key, self.nonce, out, (start + HEADER_BYTES, len));
    }
}

impl Outgoing<'_> {
    /// Appends the packet as a compact one, for `unencrypted` to encrypt, unless it is too long.
    /// Returns whether it has. All that [`Outgoing::write_short`] requires holds here too.
    #[inline(always)]
    pub fn write_compact(
        &self,
        key: &ShortTagKey,
        epoch: Epoch,
        out: &mut Vec<u8>,
        unencrypted: &mut Unencrypted,
    ) -> bool {
        let Account { tick, fillers, credit, skipped_ticks, .. } = self.account;
        let (digest, news) = match self.payload {
            Payload::Digest(digest, news) => (Some(digest), news.copied()),
            news => (None, Some(news)),
        };
        let news = news.unwrap_or(Payload::Steps(&[]));
        let may_fit = match news {
            Payload::Steps(codes) => codes.len() <= MAX_BODY_BYTES,
            // It has a byte for the tick, and three of masks at the least.
            Payload::Delta { changes, .. } => {
                changes.iter().all(|it| it.has_at_most(MAX_BODY_BYTES as u32 - 4))
            }
            Payload::Whole | Payload::Digest(..) => false,
        };
        if !may_fit {
            return false;
        }
        let credit = if skipped_ticks == 0 { credit.min(CREDIT_FOLLOWS) } else { CREDIT_FOLLOWS };
        let header = header((digest.is_some(), news.form() == Form::Steps), epoch, credit, tick);
        let body = out.len() + HEADER_BYTES;
        out.put(&header.to_be_bytes());
        if credit == CREDIT_FOLLOWS {
            self.account.write_short(out);
        }
        let end = out.len() + digest.map_or(0, |_| size_of::<StateDigest>());
        out.put_u32(digest.unwrap_or_default().0);
        out.truncate(end);
        news.write(tick, self.state, out);
        let len = out.len() - body;
        if !(1..=MAX_BODY_BYTES).contains(&len) {
            out.truncate(body - HEADER_BYTES);
            return false;
        }
        out.put(&[0; SHORT_TAG_BYTES]);
        unencrypted.with_short_tags.add(key, nonce(header, epoch, tick, fillers), out, (body, len));
        true
    }
}

impl<'a> Reply<'a> {
    /// Opens a compact State. The caller must count its failures: see [`crate::ccm::MOST_FAILURES`].
    #[inline(always)]
    pub fn open_compact(
        packet: &'a mut [u8],
        key: &ShortTagKey,
        newest: &Newest,
    ) -> Result<Reply<'a>, Rejected> {
        let (header, sealed) = packet.split_first_chunk_mut().ok_or(Rejected::Malformed)?;
        let (header, fillers) = (u16::from_be_bytes(*header), newest.fillers);
        let epochs_behind = (newest.epoch.0 ^ u32::from(header >> EPOCH_SHIFT)) % 2;
        let epoch = Epoch(newest.epoch.0.wrapping_sub(epochs_behind));
        let tick = Tick(expand(header.into(), TICK_BITS, newest.tick.0));
        let mut body = Reader::new(key.open(nonce(header, epoch, tick, fillers), sealed)?);
        let form = if header & HAS_STEPS != 0 { Form::Steps } else { Form::Delta };
        let account = match (header >> TICK_BITS) as u8 & CREDIT_FOLLOWS {
            CREDIT_FOLLOWS => ShortHeader { form, epoch, tick, fillers }.account(&mut body)?,
            credit => {
                let spare = Some(credit.cast_signed());
                Account { tick, fillers, credit, spare, ..Account::default() }
            }
        };
        let digest = (header & HAS_DIGEST != 0).then(|| body.u32().map(StateDigest)).transpose()?;
        let form = if body.is_empty() { Form::Digest } else { form };
        Reply::read_news((epoch, 0), account, Vec::new(), (digest, form), body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entropy;

    #[test]
    fn compact_steps_are_the_bytes_of_the_general_form() {
        let (mut entropy, mut unencrypted) = (Entropy::new([1; 32]), Unencrypted::default());
        let mut written = 0;
        for _ in 0..20_000 {
            let mut below = |limit| entropy.below(limit);
            let (tick, fillers, credit) = (Tick(below(1 << 40)), below(1 << 30), below(40) as u8);
            let (spare, skipped_ticks) =
                (Some(credit as i8 - i8::from(below(9) == 0)), below(9) as u8 / 8);
            let account =
                Account { tick, fillers, credit, spare, skipped_ticks, ..Account::default() };
            let (epoch, codes) =
                (Epoch(below(9) as u32), Vec::from_iter((0..below(20)).map(|_| below(256) as u8)));
            let (digest, steps) = (
                (below(2) == 0).then(|| StateDigest(below(1 << 32) as u32)),
                Payload::Steps(&codes),
            );
            let Some(usual) = CompactSteps::new(account, epoch, digest, &codes) else { continue };
            let general = Outgoing {
                account,
                marks: &[],
                state: &[],
                payload: digest.map_or(steps, |it| Payload::Digest(it, Some(&steps))),
            };
            let (key, mut both) = (ShortTagKey(entropy.bytes()), Vec::new());
            usual.write(&key, &mut both, &mut unencrypted);
            assert!(general.fits_short_header());
            assert!(general.write_compact(&key, epoch, &mut both, &mut unencrypted));
            unencrypted.encrypt(&mut both);
            assert_eq!(both[..both.len() / 2], both[both.len() / 2..]);
            written += 1;
        }
        assert!(written > 5_000);
    }
}
