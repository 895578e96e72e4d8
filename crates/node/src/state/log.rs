//! The recent end of a shard's log, as bytes. It is kept to bring other replicas up to date.

use std::ops::{Add, Sub};

use serde::{Deserialize, Deserializer, Serialize, de};
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Epoch, Rejected};

/// A place in a shard's log, in bytes from its very beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogOffset(#[serde(deserialize_with = "deserialize_offset")] pub u64);

/// How far a log has got. Only one leader writes in each epoch, so two logs that share a position
/// are the same up to it, and the log with the highest position holds all that was committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The epoch of the last entry.
    pub epoch: Epoch,
    /// The length of the whole log, in bytes.
    pub offset: LogOffset,
}

pub(crate) struct Log {
    /// The offset of `tail[0]`.
    start: LogOffset,
    pub tail: Vec<u8>,
    /// Whether a leader has begun an entry that is not in `tail` yet. The end is then one byte into
    /// that entry, so that whatever waits for the end to be committed waits for the whole entry.
    pub is_entry_open: bool,
    /// Where each epoch in the tail begins, oldest first. Never empty.
    epochs: Vec<Position>,
}

impl LogOffset {
    pub const START: LogOffset = LogOffset(0);

    /// Leaves room to add any length without overflow.
    #[inline]
    pub fn read(reader: &mut Reader) -> Result<LogOffset, Rejected> {
        reader.varint::<i64>().map(|it| LogOffset(it.unsigned_abs()))
    }

    /// How many bytes it is past `earlier`, or `None` if it is before that.
    #[inline]
    pub fn since(self, earlier: LogOffset) -> Option<usize> {
        self.0.checked_sub(earlier.0)?.try_into().ok()
    }
}

impl Add<usize> for LogOffset {
    type Output = LogOffset;

    #[inline]
    fn add(self, bytes: usize) -> LogOffset {
        LogOffset(self.0 + bytes as u64)
    }
}

impl Sub<usize> for LogOffset {
    type Output = LogOffset;

    /// Stops at the start of the log.
    #[inline]
    fn sub(self, bytes: usize) -> LogOffset {
        LogOffset(self.0.saturating_sub(bytes as u64))
    }
}

impl Position {
    pub fn write(out: &mut Vec<u8>, position: Position) {
        out.put_varint(position.epoch.0);
        out.put_varint(position.offset.0);
    }

    pub fn read(reader: &mut Reader) -> Result<Position, Rejected> {
        Ok(Position { epoch: Epoch(reader.varint()?), offset: LogOffset::read(reader)? })
    }
}

/// With the bound of [`LogOffset::read`].
pub(crate) fn deserialize_offset<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    i64::try_from(u64::deserialize(from)?).map(i64::unsigned_abs).map_err(de::Error::custom)
}

impl Log {
    pub fn starting_at(position: Position) -> Log {
        Log {
            start: position.offset,
            tail: Vec::new(),
            is_entry_open: false,
            epochs: vec![position],
        }
    }

    #[inline]
    pub fn end(&self) -> LogOffset {
        self.start + self.tail.len() + usize::from(self.is_entry_open)
    }

    pub fn position(&self) -> Position {
        Position { epoch: self.epochs[self.epochs.len() - 1].epoch, offset: self.end() }
    }

    /// The entries from `offset` on belong to `epoch`.
    pub fn begin_epoch(&mut self, epoch: Epoch, offset: LogOffset) {
        self.epochs.push(Position { epoch, offset });
    }

    /// Whether a log at `position` is a prefix of this one, and the tail has all the rest.
    pub fn extends(&self, position: Position) -> bool {
        let Some(at) = self.epochs.iter().position(|it| it.epoch == position.epoch) else {
            return false;
        };
        let until = self.epochs.get(at + 1).map_or(self.end(), |next| next.offset);
        (self.epochs[at].offset.max(self.start)..=until).contains(&position.offset)
    }

    /// The bytes from `offset` to the end, if they are still kept.
    #[inline]
    pub fn from(&self, offset: LogOffset) -> Option<&[u8]> {
        self.tail.get(offset.since(self.start)?..)
    }

    /// Forgets the bytes before `offset`, once they are enough to be worth moving the rest for.
    /// Memory for `usual_bytes` stays, so that steady play never reallocates.
    pub fn trim(&mut self, offset: LogOffset, usual_bytes: usize) {
        assert!(offset <= self.end(), "only what was logged can be trimmed");
        let spare = offset.since(self.start).unwrap_or(0);
        if spare <= self.tail.len() / 4 {
            return;
        }
        let room = self.tail.len().max(usual_bytes);
        self.forget_before(offset);
        if self.tail.capacity() > 2 * room {
            self.tail.shrink_to(room);
        }
    }

    /// `offset` must lie within the tail.
    pub fn forget_before(&mut self, offset: LogOffset) {
        self.tail.drain(..offset.since(self.start).expect("it is not before the tail"));
        self.start = offset;
        let gone = self.epochs[1..].partition_point(|next| next.offset < self.start);
        self.epochs.drain(..gone);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u32, offset: u64) -> Position {
        Position { epoch: Epoch(epoch), offset: LogOffset(offset) }
    }

    #[test]
    fn a_log_extends_only_its_own_prefixes() {
        let mut log = Log::starting_at(at(1, 100));
        log.tail.resize(50, 0);
        log.begin_epoch(Epoch(3), LogOffset(150));
        log.tail.resize(90, 0);
        for prefix in [at(1, 100), at(1, 150), at(3, 160), at(3, 190)] {
            assert!(log.extends(prefix), "{prefix:?}");
        }
        for other in [at(1, 99), at(1, 151), at(2, 150), at(3, 191), at(4, 190)] {
            assert!(!log.extends(other), "{other:?}");
        }
        log.trim(LogOffset(160), 0);
        assert!(log.extends(at(3, 160)) && !log.extends(at(1, 150)));
    }
}
