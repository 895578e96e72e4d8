//! A State that is too large for one packet travels as two Parts.
//!
//! The State is encrypted as any other and then cut in half, so nothing else need know of Parts. Each
//! half is encrypted again, so a stranger can neither spoil a State that is being joined nor make a
//! client hold anything.

use crate::codec::{Rejected, Writer};
use crate::state::Downlink;
use crate::{Epoch, FIRST_PART, Key, MAX_PACKET_BYTES, SECOND_PART};

/// A link that reorders mixes the Parts of several States, so so many may wait for their partners.
const MAX_WAITING: usize = 8;

/// The halves that a client holds while their partners have yet to come.
#[derive(Debug, Default)]
pub struct Reassembly {
    /// In the order in which they were sent.
    waiting: Vec<Half>,
}

#[derive(Debug)]
struct Half {
    /// The epoch and the number, which both Parts of a State share.
    state: (Epoch, u32),
    kind: u8,
    bytes: Vec<u8>,
}

/// Whether `packet` says that it is a Part.
#[inline]
pub fn is_part(packet: &[u8]) -> bool {
    matches!(packet.first(), Some(&(FIRST_PART | SECOND_PART)))
}

/// The packets in which an encrypted State travels: itself, or its Parts if it is too large.
pub fn packets_for(state: Vec<u8>, downlink: Downlink) -> Vec<Vec<u8>> {
    if state.len() <= MAX_PACKET_BYTES { vec![state] } else { split(&state, downlink).into() }
}

/// The Parts of an encrypted State. No other may be cut under `downlink`'s number. The halves are equal,
/// so that each also fits a QUIC datagram on its way to a browser.
pub fn split(state: &[u8], downlink: Downlink) -> [Vec<u8>; 2] {
    let (first, second) = state.split_at(state.len().div_ceil(2));
    [(FIRST_PART, first), (SECOND_PART, second)].map(|(kind, half)| {
        let mut part = Vec::new();
        downlink.write(kind, &mut part, |out| out.put(half));
        part
    })
}

impl Reassembly {
    /// Opens a Part. If its partner has come, returns their State, which is still encrypted.
    #[cold]
    pub fn add(&mut self, part: &mut [u8], key: &Key) -> Result<Option<Vec<u8>>, Rejected> {
        if !is_part(part) || part.len() > MAX_PACKET_BYTES {
            return Err(Rejected::Malformed);
        }
        let kind = part[0];
        let (epoch, number, body) = Downlink::open(kind, part, key)?;
        let (state, bytes) = ((epoch, number), body.rest());
        match self.waiting.binary_search_by_key(&state, |half| half.state) {
            Ok(at) if self.waiting[at].kind == kind => Ok(None),
            Ok(at) => {
                let partner = self.waiting.remove(at).bytes;
                let halves = if kind == FIRST_PART { [bytes, &partner] } else { [&partner, bytes] };
                Ok(Some(halves.concat()))
            }
            Err(at) => {
                self.waiting.insert(at, Half { state, kind, bytes: bytes.to_vec() });
                // The oldest gives way, so replays of old Parts displace no new one.
                if self.waiting.len() > MAX_WAITING {
                    self.waiting.remove(0);
                }
                Ok(None)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = Key([7; 16]);

    fn state(number: u32) -> Vec<u8> {
        Vec::from_iter((0..=MAX_PACKET_BYTES).map(|at| (at as u32 * number) as u8))
    }

    fn downlink(number: u32) -> Downlink<'static> {
        Downlink { key: &KEY, epoch: Epoch(3), number }
    }

    fn parts(number: u32) -> [Vec<u8>; 2] {
        packets_for(state(number), downlink(number)).try_into().unwrap()
    }

    fn add(reassembly: &mut Reassembly, number: u32, nth: usize) -> Option<Vec<u8>> {
        reassembly.add(&mut parts(number)[nth], &KEY).unwrap()
    }

    #[test]
    fn a_state_that_fits_is_left_alone() {
        let largest = vec![1; MAX_PACKET_BYTES];
        assert_eq!(packets_for(largest.clone(), downlink(1)), [largest]);
    }

    #[test]
    fn parts_are_joined_in_either_order_and_duplicates_join_nothing() {
        for (early, late) in [(0, 1), (1, 0)] {
            let reassembly = &mut Reassembly::default();
            assert_eq!([add(reassembly, 1, early), add(reassembly, 1, early)], [None, None]);
            assert_eq!(add(reassembly, 1, late), Some(state(1)));
            assert_eq!(add(reassembly, 1, late), None);
        }
    }

    #[test]
    fn the_newest_halves_are_kept_and_no_more() {
        let reassembly = &mut Reassembly::default();
        for number in (100..108).chain(1..100) {
            assert_eq!(add(reassembly, number, 0), None);
            assert!(reassembly.waiting.len() <= MAX_WAITING);
        }
        for number in (100..108).rev() {
            assert_eq!(add(reassembly, number, 1), Some(state(number)));
        }
    }

    #[test]
    fn a_forged_part_is_refused_and_spoils_nothing() {
        let (reassembly, [_, second]) = (&mut Reassembly::default(), parts(1));
        add(reassembly, 1, 0);
        for bit in 0..8 * second.len() {
            let mut forged = second.clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            assert!(reassembly.add(&mut forged, &KEY).is_err());
        }
        let mut relabelled = [&[SECOND_PART], &parts(1)[0][1..]].concat();
        assert_eq!(reassembly.add(&mut relabelled, &KEY), Err(Rejected::Forged));
        assert_eq!(add(reassembly, 1, 1), Some(state(1)));
    }

    /// Equal plaintexts would give equal ciphertexts under one nonce.
    #[test]
    fn each_part_has_a_nonce_of_its_own() {
        let ([first, second], mut plain) = (parts(0), Vec::new());
        downlink(0).write(crate::Kind::State as u8, &mut plain, |out| out.put(&state(0)));
        let [first, second, plain] = [&first, &second, &plain].map(|packet| &packet[3..19]);
        assert!(first != second && first != plain && second != plain);
    }
}
