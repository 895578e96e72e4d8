//! Reading and writing integers, addresses and byte strings. Everything is little-endian.

use std::net::{IpAddr, SocketAddr};

/// Why some bytes were not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// They do not have the layout that they should.
    #[error("malformed")]
    Malformed,
    /// They were not encrypted with the key that they should have been.
    #[error("not authentic")]
    Forged,
}

/// A cursor over untrusted bytes. Reading past the end is an error, never a panic.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(&'a [u8]);

#[expect(missing_docs, reason = "each reads the type that it is named after")]
impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader(bytes)
    }

    /// What has not been read yet.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn bytes(&mut self, len: usize) -> Result<&'a [u8], Rejected> {
        self.0.split_off(..len).ok_or(Rejected::Malformed)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Rejected> {
        let (head, rest) = self.0.split_first_chunk().ok_or(Rejected::Malformed)?;
        self.0 = rest;
        Ok(*head)
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8, Rejected> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn bool(&mut self) -> Result<bool, Rejected> {
        self.u8().map(|byte| byte != 0)
    }

    #[inline]
    pub fn u16(&mut self) -> Result<u16, Rejected> {
        self.array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn u32(&mut self) -> Result<u32, Rejected> {
        self.array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn u64(&mut self) -> Result<u64, Rejected> {
        self.array().map(u64::from_le_bytes)
    }

    /// Reads an unsigned LEB128 number, which must fit `T`.
    #[inline]
    pub fn varint<T: TryFrom<u64>>(&mut self) -> Result<T, Rejected> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return T::try_from(value).map_err(|_| Rejected::Malformed);
            }
        }
        Err(Rejected::Malformed)
    }

    /// Reads a varint length and that many bytes.
    #[inline]
    pub fn blob(&mut self) -> Result<&'a [u8], Rejected> {
        let len = self.varint()?;
        self.bytes(len)
    }

    pub fn address(&mut self) -> Result<SocketAddr, Rejected> {
        let ip = match self.u8()? {
            4 => IpAddr::from(self.array::<4>()?),
            6 => IpAddr::from(self.array::<16>()?),
            _ => return Err(Rejected::Malformed),
        };
        Ok(SocketAddr::new(ip, self.u16()?))
    }

    /// Reads a varint count and that many items.
    pub fn list<T>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> Result<T, Rejected>,
    ) -> Result<Vec<T>, Rejected> {
        (0..self.varint::<usize>()?).map(|_| item(self)).collect()
    }

    /// Reads a flag byte and, if it is set, one item.
    pub fn option<T>(
        &mut self,
        item: impl FnOnce(&mut Self) -> Result<T, Rejected>,
    ) -> Result<Option<T>, Rejected> {
        self.bool()?.then(|| item(self)).transpose()
    }
}

/// The number nearest to `expected` that has the same lowest `bits` bits as `truncated`.
#[inline]
pub(crate) fn expand(truncated: u64, bits: u32, expected: u64) -> u64 {
    let distance = truncated.wrapping_sub(expected).cast_signed() << (64 - bits) >> (64 - bits);
    expected.wrapping_add_signed(distance)
}

/// Maps numbers near zero, of either sign, to small ones.
#[inline(always)]
pub const fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)).cast_unsigned()
}

/// Undoes [`zigzag`].
#[inline(always)]
pub const fn unzigzag(code: u64) -> i64 {
    ((code >> 1) ^ (code & 1).wrapping_neg()).cast_signed()
}

/// Copies `from` to the start of `to`, in four pieces that may overlap. From one piece's length to
/// four, that needs no branch, where `memcpy` would often guess wrong.
#[inline(always)]
pub fn copy_in_pieces<const PIECE: usize>(from: &[u8], to: &mut [u8]) {
    let (len, to) = (from.len(), &mut to[..from.len()]);
    if !(PIECE..=4 * PIECE).contains(&len) {
        return to.copy_from_slice(from);
    }
    for nth in 0..4 {
        let at = (nth * PIECE).min(len - PIECE);
        to[at..at + PIECE].copy_from_slice(&from[at..at + PIECE]);
    }
}

/// Appends `bytes` by [`copy_in_pieces`].
#[inline(always)]
pub fn put_in_pieces<const PIECE: usize>(out: &mut Vec<u8>, bytes: &[u8]) {
    if !(PIECE..=4 * PIECE).contains(&bytes.len()) {
        return out.put(bytes);
    }
    let start = out.len();
    out.put([[0; PIECE]; 4].as_flattened());
    copy_in_pieces::<PIECE>(bytes, &mut out[start..]);
    out.truncate(start + bytes.len());
}

/// The mirror image of [`Reader`].
#[expect(missing_docs, reason = "each writes what the Reader method of that name reads")]
pub trait Writer: Sized {
    fn put(&mut self, bytes: &[u8]);

    #[inline]
    fn put_u8(&mut self, value: u8) {
        self.put(&[value]);
    }

    #[inline]
    fn put_u16(&mut self, value: u16) {
        self.put(&value.to_le_bytes());
    }

    #[inline]
    fn put_u32(&mut self, value: u32) {
        self.put(&value.to_le_bytes());
    }

    #[inline]
    fn put_u64(&mut self, value: u64) {
        self.put(&value.to_le_bytes());
    }

    #[inline]
    fn put_varint(&mut self, value: impl Into<u64>) {
        let mut value = value.into();
        while value >= 0x80 {
            self.put_u8(value as u8 | 0x80);
            value >>= 7;
        }
        self.put_u8(value as u8);
    }

    #[inline]
    fn put_blob(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.put(bytes);
    }

    fn put_address(&mut self, address: &SocketAddr) {
        match address.ip() {
            IpAddr::V4(ip) => {
                self.put_u8(4);
                self.put(&ip.octets());
            }
            IpAddr::V6(ip) => {
                self.put_u8(6);
                self.put(&ip.octets());
            }
        }
        self.put_u16(address.port());
    }

    fn put_list<T>(&mut self, items: &[T], mut item: impl FnMut(&mut Self, &T)) {
        self.put_varint(items.len() as u64);
        items.iter().for_each(|each| item(self, each));
    }

    fn put_option<T>(&mut self, value: Option<T>, item: impl FnOnce(&mut Self, T)) {
        self.put_u8(value.is_some().into());
        if let Some(value) = value {
            item(self, value);
        }
    }
}

impl Writer for Vec<u8> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// A game whose sizes are known only at run time pads its states and inputs with zeros, which need not travel.
#[cold]
pub fn without_trailing_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
}
