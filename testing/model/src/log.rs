//! A log. An epoch has one writer, so its epoch and offset say all there is to say of an entry.

pub const ENTRIES: usize = 8;

/// Counts from 0, the epoch that a run starts in.
pub type Epoch = u8;

/// The last entry's epoch, then the length. An empty log is below every other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: Option<Epoch>,
    pub len: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    entries: [Epoch; ENTRIES],
    len: u8,
}

impl Log {
    pub fn len(&self) -> u8 {
        self.len
    }

    pub fn entries(&self) -> &[Epoch] {
        &self.entries[..self.len.into()]
    }

    pub fn position(&self) -> Position {
        Position { epoch: self.entries().last().copied(), len: self.len }
    }

    pub fn push(&mut self, epoch: Epoch) {
        self.entries[usize::from(self.len)] = epoch;
        self.len += 1;
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.entries[len.into()..].fill(0);
        Self { len, ..self }
    }

    pub fn extends(&self, other: &Self) -> bool {
        self.entries().starts_with(other.entries())
    }

    /// The length up to and including the entry that opened the last epoch.
    pub fn through_epoch_entry(&self) -> u8 {
        let last = self.position().epoch;
        self.entries().iter().take_while(|&&epoch| Some(epoch) != last).count() as u8 + 1
    }
}
