//! States as other versions of the game have saved them.

use surefoot_game::Game;
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// The version of the game that a state is of, and its size there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct StateFormat {
    pub version: u32,
    pub bytes: usize,
}

/// The session's pending commands are of the same version. A tombstone has one only for their sake,
/// with an empty state.
pub(super) struct Unmigrated {
    pub version: u32,
    pub state: Vec<u8>,
}

impl StateFormat {
    pub fn of<G: Game>(version: u32) -> StateFormat {
        StateFormat { version, bytes: size_of::<G::State>() }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        out.put_varint(self.version);
        out.put_varint(self.bytes as u64);
    }

    pub fn read(reader: &mut Reader) -> Result<StateFormat, Rejected> {
        Ok(StateFormat { version: reader.varint()?, bytes: reader.varint()? })
    }
}

impl Unmigrated {
    pub fn new(version: u32, state: &[u8]) -> Box<Unmigrated> {
        Box::new(Unmigrated { version, state: state.into() })
    }
}
