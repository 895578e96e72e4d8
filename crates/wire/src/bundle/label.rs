//! What comes before each packet in a bundle: its connection ID and its length.

use crate::codec::{Reader, Writer};

/// What a label costs for a small packet with a low connection ID.
pub const LABEL_BYTES: usize = 3;
/// What any other costs.
pub(super) const LONG_LABEL_BYTES: usize = 5;
/// Connection IDs are below this.
pub const CONNECTION_ID_LIMIT: u32 = 1 << 21;
/// Those below this fit the shorter label.
pub const SHORT_ID_LIMIT: u32 = 1 << (8 * LABEL_BYTES as u32 - SHORT_LENGTH_BITS);

/// That of the smallest compact State.
const LEAST_LENGTH: usize = 11;
/// A label begins with the length, less the least. This value says that the label is long, and has
/// the real length at its end.
const LONG: u64 = (1 << SHORT_LENGTH_BITS) - 1;
const SHORT_LENGTH_BITS: u32 = 6;
const LONG_LENGTH_SHIFT: u32 = SHORT_LENGTH_BITS + CONNECTION_ID_LIMIT.ilog2();

#[inline]
pub(super) fn write(connection_id: u32, len: usize, out: &mut Vec<u8>) {
    let id = u64::from(connection_id) << SHORT_LENGTH_BITS;
    let short_len = len.wrapping_sub(LEAST_LENGTH) as u64;
    if short_len < LONG && connection_id < SHORT_ID_LIMIT {
        out.put(&(id | short_len).to_le_bytes()[..LABEL_BYTES]);
    } else {
        out.put(&((len as u64) << LONG_LENGTH_SHIFT | id | LONG).to_le_bytes()[..LONG_LABEL_BYTES]);
    }
}

/// Returns the connection ID and the length.
#[inline]
pub(super) fn read(reader: &mut Reader) -> Option<(u32, usize)> {
    let [first, second, third] = reader.array().ok()?;
    let mut label = u64::from(u32::from_le_bytes([first, second, third, 0]));
    let mut len = (label & LONG) as usize + LEAST_LENGTH;
    if label & LONG == LONG {
        label |= u64::from(reader.u16().ok()?) << (8 * LABEL_BYTES);
        len = (label >> LONG_LENGTH_SHIFT) as usize;
    }
    Some(((label >> SHORT_LENGTH_BITS) as u32 % CONNECTION_ID_LIMIT, len))
}
