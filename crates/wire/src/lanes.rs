//! Encrypting and opening small packets several at a time, one in each lane of a register.
//!
//! A small packet takes AEGIS-128L 19 updates, each of which waits for the last, so four take no longer
//! than one. Larger packets go one at a time, as do all on a processor without VAES.

#[cfg(target_arch = "x86_64")]
pub(crate) mod x86;

use crate::{Key, TAG_BYTES, ccm};

const LANES: usize = 4;
/// So many packets are laid out before the first is loaded. A register that is loaded from several
/// recent writes has to wait for them.
pub const BATCH: usize = 16;
const BLOCK_BYTES: usize = 16;

type Block = [u8; BLOCK_BYTES];

/// Four packets. Each field fills one register or two, and the bytes beyond a header or a body do not count.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Lanes {
    keys: [Block; LANES],
    nonces: [Block; LANES],
    headers: [Block; LANES],
    bodies: [[Block; 2]; LANES],
    /// Of the header and the body.
    lens: [[u64; 2]; LANES],
    tags: [Block; LANES],
}

/// Opens copies of up to [`BATCH`] packets, ahead of their turns.
#[derive(Default)]
pub struct Opener {
    lanes: [Lanes; BATCH / LANES],
    /// A bit for each place that has a packet to open.
    added: u32,
    /// A bit for each place whose packet was authentic.
    opened: u32,
}

/// An authentic packet's body, with what opened it.
#[derive(Clone, Copy)]
pub struct Opened<'a> {
    lanes: &'a Lanes,
    lane: usize,
}

/// Packets that lie unencrypted in one buffer, each with room for its tag.
#[derive(Default)]
pub struct Unencrypted {
    /// They have the keys, nonces and lengths.
    lanes: [Lanes; BATCH / LANES],
    /// Where each packet begins in the buffer.
    starts: [usize; BATCH],
    count: usize,
    pub(crate) with_short_tags: Box<ccm::Unencrypted>,
}

/// Whether the header takes one update and the body another.
#[inline(always)]
fn is_small(len: usize, header_len: usize) -> bool {
    (1..=BLOCK_BYTES).contains(&header_len)
        && (1..=2 * BLOCK_BYTES).contains(&len.wrapping_sub(header_len + TAG_BYTES))
}

/// Whether this processor can take several packets at once.
#[inline(always)]
pub fn are_available() -> bool {
    #[cfg(target_arch = "x86_64")]
    return x86::Cpu::find().is_some();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl Lanes {
    /// The packet must be small.
    #[inline(always)]
    fn describe(&mut self, lane: usize, key: &Key, nonce: &Block, len: usize, header_len: usize) {
        (self.keys[lane], self.nonces[lane]) = (key.0, *nonce);
        self.lens[lane] = [header_len as u64, (len - TAG_BYTES - header_len) as u64];
    }

    /// Where a packet's body, the second block of that, and its tag begin. Since it ends in its tag,
    /// a whole block lies at each.
    #[inline(always)]
    fn offsets(&self, lane: usize) -> [usize; 3] {
        let [header_len, body_len] = self.lens[lane].map(|len| usize::from(len as u8));
        [0, body_len.min(BLOCK_BYTES), body_len].map(|within| header_len + within)
    }

    /// Copies the packet that has been described.
    #[inline(always)]
    fn load(&mut self, lane: usize, packet: &[u8]) {
        let [body, second, tag] = self.offsets(lane);
        let packet = &packet[..tag + TAG_BYTES];
        let block = |at: usize| *packet[at..].first_chunk().expect("a packet ends in its tag");
        (self.headers[lane], self.tags[lane]) = (block(0), block(tag));
        self.bodies[lane] = [block(body), block(second)];
    }

    #[inline(always)]
    fn store(&self, lane: usize, packet: &mut [u8]) {
        let [body, second, tag] = self.offsets(lane);
        let packet = &mut packet[..tag + TAG_BYTES];
        let mut put = |at: usize, block: &Block| packet[at..][..BLOCK_BYTES].copy_from_slice(block);
        // The tag overwrites whatever these two put beyond the body.
        put(body, &self.bodies[lane][0]);
        put(second, &self.bodies[lane][1]);
        put(tag, &self.tags[lane]);
    }
}

impl Opener {
    /// Gives a packet a place, which is below [`BATCH`]. One that is not small is left out.
    #[inline(always)]
    pub fn add(
        &mut self,
        place: usize,
        key: &Key,
        nonce: &Block,
        packet: &[u8],
        header_len: usize,
    ) {
        if is_small(packet.len(), header_len) {
            let lanes = &mut self.lanes[place / LANES];
            lanes.describe(place % LANES, key, nonce, packet.len(), header_len);
            lanes.load(place % LANES, packet);
            self.added |= 1 << place;
            self.opened = 0;
        }
    }

    /// Opens the packets that have been added since the last call, and forgets all others.
    #[inline]
    pub fn open(&mut self) {
        self.opened = 0;
        #[cfg(target_arch = "x86_64")]
        if let Some(cpu) = x86::Cpu::find() {
            let used = (u32::BITS - self.added.leading_zeros()) as usize;
            self.opened = self.added & cpu.open(&mut self.lanes[..used.div_ceil(LANES)]);
        }
        self.added = 0;
    }

    /// The packet in this place, unless it was left out or is not authentic.
    #[inline(always)]
    pub fn get(&self, place: usize) -> Option<Opened<'_>> {
        let (lanes, lane) = (&self.lanes[place / LANES], place % LANES);
        (self.opened >> place & 1 != 0).then_some(Opened { lanes, lane })
    }
}

impl<'a> Opened<'a> {
    /// The body, if these are the key and the nonce that opened it.
    #[inline(always)]
    pub fn body(self, key: &Key, nonce: &Block) -> Option<&'a [u8]> {
        let Opened { lanes, lane } = self;
        (lanes.keys[lane] == key.0 && lanes.nonces[lane] == *nonce)
            .then(|| &lanes.bodies[lane].as_flattened()[..lanes.lens[lane][1] as usize])
    }
}

impl Unencrypted {
    /// Like [`Key::encrypt`], but may leave the work to [`Unencrypted::encrypt`].
    #[inline(always)]
    pub(crate) fn add(
        &mut self,
        key: &Key,
        nonce: Block,
        out: &mut Vec<u8>,
        start: usize,
        body: usize,
    ) {
        out.extend_from_slice(&[0; TAG_BYTES]);
        let (len, header_len) = (out.len() - start, body - start);
        if !is_small(len, header_len) || !are_available() {
            return key.encrypt_in_place(&{ nonce }, &mut out[start..], header_len);
        }
        if self.count == BATCH {
            self.encrypt_some(out);
        }
        let place = self.count % BATCH;
        self.lanes[place / LANES].describe(place % LANES, key, &nonce, len, header_len);
        (self.starts[place], self.count) = (start, place + 1);
    }

    /// Encrypts them all. They must be where they were written.
    #[inline]
    pub fn encrypt(&mut self, buffer: &mut [u8]) {
        self.with_short_tags.encrypt(buffer);
        if self.count > 0 {
            self.encrypt_some(buffer);
        }
    }

    fn encrypt_some(&mut self, buffer: &mut [u8]) {
        let starts = &self.starts[..std::mem::take(&mut self.count)];
        for (place, start) in starts.iter().enumerate() {
            self.lanes[place / LANES].load(place % LANES, &buffer[*start..]);
        }
        #[cfg(target_arch = "x86_64")]
        x86::Cpu::find()
            .expect("otherwise no packet is left for later")
            .encrypt(&mut self.lanes[..starts.len().div_ceil(LANES)]);
        for (place, start) in starts.iter().enumerate() {
            self.lanes[place / LANES].store(place % LANES, &mut buffer[*start..]);
        }
    }
}

/// Runs a test with the widest registers that this processor has, and then without AVX-512.
#[cfg(test)]
pub(crate) fn with_each_width(test: impl Fn()) {
    test();
    #[cfg(target_arch = "x86_64")]
    {
        let _only_test = archmage::testing::lock_token_testing();
        // It fails in a build for processors that all have AVX-512.
        if archmage::X64V4xToken::dangerously_disable_token_process_wide(true).is_ok() {
            assert!(!matches!(x86::Cpu::find(), Some(x86::Cpu::FourLanes(_))));
            test();
            _ = archmage::X64V4xToken::dangerously_disable_token_process_wide(false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entropy;

    struct Sample {
        key: Key,
        nonce: Block,
        header_len: usize,
        plain: Vec<u8>,
        encrypted: Vec<u8>,
    }

    /// Most are small. The library encrypts them.
    fn sample(entropy: &mut Entropy) -> Sample {
        let (header_len, body_len) = (entropy.below(19) as usize, entropy.below(36) as usize);
        let (key, nonce) = (Key(entropy.bytes()), entropy.bytes());
        let plain = Vec::from_iter((0..header_len + body_len).map(|_| entropy.below(256) as u8));
        let mut encrypted = [&plain[..], &[0; TAG_BYTES]].concat();
        key.encrypt_by_library(&nonce, &mut encrypted, header_len);
        Sample { key, nonce, header_len, plain, encrypted }
    }

    #[test]
    fn any_mix_of_packets_is_encrypted_as_the_library_would() {
        with_each_width(|| {
            let (mut entropy, mut unencrypted) = (Entropy::new([1; 32]), Unencrypted::default());
            for count in (0..3 * BATCH).cycle().take(2_000) {
                let (mut buffer, mut expected) = (Vec::new(), Vec::new());
                for it in (0..count).map(|_| sample(&mut entropy)) {
                    let start = buffer.len();
                    buffer.extend(it.plain);
                    unencrypted.add(&it.key, it.nonce, &mut buffer, start, start + it.header_len);
                    expected.extend(it.encrypted);
                }
                unencrypted.encrypt(&mut buffer);
                assert_eq!(buffer, expected);
            }
        });
    }

    #[test]
    fn a_flipped_bit_shuts_out_its_own_packet_and_no_other() {
        with_each_width(|| {
            let (mut entropy, mut opener) = (Entropy::new([2; 32]), Opener::default());
            for count in (1..=BATCH).cycle().take(600) {
                let samples = Vec::from_iter((0..count).map(|_| sample(&mut entropy)));
                let forged = entropy.below(count as u64) as usize;
                for bit in 0..8 * samples[forged].encrypted.len() {
                    for (place, it) in samples.iter().enumerate() {
                        let mut packet = it.encrypted.clone();
                        if place == forged {
                            packet[bit / 8] ^= 1 << (bit % 8);
                        }
                        opener.add(place, &it.key, &it.nonce, &packet, it.header_len);
                    }
                    opener.open();
                    for (place, it) in samples.iter().enumerate() {
                        let fits = are_available() && is_small(it.encrypted.len(), it.header_len);
                        let body = opener.get(place).and_then(|its| its.body(&it.key, &it.nonce));
                        assert_eq!(
                            body,
                            (fits && place != forged).then(|| &it.plain[it.header_len..])
                        );
                    }
                    assert!((count..BATCH).all(|place| opener.get(place).is_none()));
                }
            }
        });
    }

    #[test]
    fn a_body_is_given_only_for_its_own_key_and_nonce_and_only_in_its_own_batch() {
        let (key, mut packet, mut opener) = (Key([1; 16]), vec![7; 9], Opener::default());
        key.encrypt(&[2; 16], &mut packet, 0, 4);
        opener.add(5, &key, &[2; 16], &packet, 4);
        opener.open();
        let body = |key, nonce| opener.get(5)?.body(&Key([key; 16]), &[nonce; 16]);
        assert_eq!(body(1, 2), are_available().then_some(&[7; 5][..]));
        assert_eq!((body(3, 2), body(1, 3)), (None, None));
        opener.open();
        assert!(opener.get(5).is_none());
    }
}
