//! What comes before each packet in a bundle: its connection ID and its length.

use crate::codec::{Reader, Writer};

/// What a label costs for a low connection ID, if its packet is about as long as the last.
pub const LABEL_BYTES: usize = 2;
/// What it costs for any small packet, and what any other costs.
pub(super) const MEDIUM_LABEL_BYTES: usize = 3;
pub(super) const LONG_LABEL_BYTES: usize = 5;
/// Connection IDs are below this.
pub const CONNECTION_ID_LIMIT: u32 = 1 << 21;
/// Those below each of these fit the short label, the medium and the long.
pub const ID_LIMITS: [u32; 3] = [1 << 14, 1 << 16, CONNECTION_ID_LIMIT];

/// A short label begins with two bits: the length less the last packet's, plus one. This value says
/// that the label is not short.
const NOT_SHORT: u32 = 3;
/// That of the smallest compact State.
const LEAST_LENGTH: usize = 11;
/// Six bits follow, with the length less the least. This value says that the label is long.
const LONG: u32 = 63;
const LONG_LENGTH_SHIFT: u32 = CONNECTION_ID_LIMIT.ilog2();

/// `last_len` is that of the packet before, or 0 for the first of a bundle.
#[inline]
pub(super) fn write(connection_id: u32, (last_len, len): (usize, usize), out: &mut Vec<u8>) {
    let change = (len + 1).wrapping_sub(last_len) as u32;
    let small_len = len.wrapping_sub(LEAST_LENGTH) as u32;
    if small_len < LONG && connection_id < ID_LIMITS[1] {
        // Lengths vary at random, so a branch between these two would often be mispredicted.
        let is_short = (change < NOT_SHORT) & (connection_id < ID_LIMITS[0]);
        let (short, medium) =
            (connection_id << 2 | change, connection_id << 8 | small_len << 2 | NOT_SHORT);
        let end = out.len() + MEDIUM_LABEL_BYTES - usize::from(is_short);
        out.put_u32(std::hint::select_unpredictable(is_short, short, medium));
        out.truncate(end);
    } else {
        out.put_u8((LONG << 2 | NOT_SHORT) as u8);
        out.put_u32((len as u32) << LONG_LENGTH_SHIFT | connection_id);
    }
}

/// Returns the connection ID, the packet's length and the label's own.
#[inline]
pub(super) fn read(parcels: &[u8], last_len: usize) -> Option<(u32, usize, usize)> {
    // No packet with a short label is empty.
    let &[first, second, third] = parcels.first_chunk()?;
    let label = u32::from_le_bytes([first, second, third, 0]);
    if u32::from(first) == LONG << 2 | NOT_SHORT {
        let label = Reader::new(&parcels[1..]).u32().ok()?;
        let len = (label >> LONG_LENGTH_SHIFT) as usize;
        return Some((label % CONNECTION_ID_LIMIT, len, LONG_LABEL_BYTES));
    }
    let short_len = (last_len + (label & NOT_SHORT) as usize).saturating_sub(1);
    let short = (label >> 2 & (ID_LIMITS[0] - 1), short_len, LABEL_BYTES);
    let medium = (label >> 8, usize::from(first >> 2) + LEAST_LENGTH, MEDIUM_LABEL_BYTES);
    Some(std::hint::select_unpredictable(label & NOT_SHORT != NOT_SHORT, short, medium))
}
