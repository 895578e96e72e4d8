//! What must be the same in every server, client, disk and backup of one cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Game;

/// One version of a game in one world. Two programs with the same identity read each other's
/// states, and step them alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// A hash of [`Game::name`].
    pub name: Digest,
    /// [`Game::version`].
    pub version: u32,
    /// [`Game::layout`].
    pub layout: Layout,
    /// A hash of the world's seed and its file.
    pub world: Digest,
    /// The fingerprint of the rules: a hash of the states in a fixed run of steps. As it hashes
    /// their bytes, it also shows fields that have moved within a state of the same size.
    pub rules: Digest,
}

/// The sizes of a game's types, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Of a state.
    pub state: u16,
    /// Of an input.
    pub input: u16,
    /// Of a command.
    pub command: u16,
}

/// The first 8 bytes of a BLAKE3 hash, in hex in JSON. It catches mistakes, not attackers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 8]);

/// The first part in which two identities differ. Each part influences those after it, so the
/// first is the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant is a field of `Identity`")]
pub enum Mismatch {
    Name,
    Version { ours: u32, theirs: u32 },
    Layout { ours: Layout, theirs: Layout },
    World { ours: Digest, theirs: Digest },
    Rules { ours: Digest, theirs: Digest },
}

impl Identity {
    pub(crate) fn of<G: Game>(
        game: &G,
        rules: Digest,
        world_seed: u64,
        world_file: &[u8],
    ) -> Identity {
        Identity {
            name: Digest::of(&[game.name().as_bytes()]),
            version: game.version(),
            layout: game.layout(),
            world: Digest::of(&[&world_seed.to_le_bytes(), world_file]),
            rules,
        }
    }

    /// Checks that `theirs` is the same.
    pub fn check(&self, theirs: &Identity) -> Result<(), Mismatch> {
        if self.name != theirs.name {
            Err(Mismatch::Name)
        } else if self.version != theirs.version {
            Err(Mismatch::Version { ours: self.version, theirs: theirs.version })
        } else if self.layout != theirs.layout {
            Err(Mismatch::Layout { ours: self.layout, theirs: theirs.layout })
        } else if self.world != theirs.world {
            Err(Mismatch::World { ours: self.world, theirs: theirs.world })
        } else if self.rules != theirs.rules {
            Err(Mismatch::Rules { ours: self.rules, theirs: theirs.rules })
        } else {
            Ok(())
        }
    }
}

impl Digest {
    /// The digest of `parts`, joined together.
    pub fn of(parts: &[&[u8]]) -> Digest {
        let mut hasher = blake3::Hasher::new();
        parts.iter().for_each(|part| _ = hasher.update(part));
        Digest::finish(&hasher)
    }

    pub(crate) fn finish(hasher: &blake3::Hasher) -> Digest {
        let hash = hasher.finalize();
        Digest(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Layout { state, input, command } = self;
        write!(f, "a state of {state} bytes, an input of {input} and a command of {command}")
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Identity { name, version, layout, world, rules } = self;
        write!(f, "game {name} version {version} with {layout}, world {world}, rules {rules}")
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Mismatch::Name => write!(f, "it is of another game"),
            Mismatch::Version { ours, theirs } => {
                write!(f, "the game's version differs: it is {ours}, not {theirs}")
            }
            Mismatch::Layout { ours, theirs } => {
                write!(f, "the layout differs: it has {ours}, not {theirs}")
            }
            Mismatch::World { ours, theirs } => {
                write!(f, "the world differs: its seed and file hash to {ours}, not {theirs}")
            }
            Mismatch::Rules { ours, theirs } => write!(
                f,
                "the rules differ: a fixed run of steps hashes to {ours}, not {theirs}, so a rule \
                 or the order of a state's fields has changed"
            ),
        }
    }
}

impl std::error::Error for Mismatch {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Loaded, SessionId};

    /// Adds `GAIN` times each input to field `FIELD` of `FIELDS`, and panics on inputs below `SAFE`.
    struct Sum<const FIELDS: usize, const FIELD: usize, const GAIN: u32, const SAFE: u8>;

    impl<const FIELDS: usize, const FIELD: usize, const GAIN: u32, const SAFE: u8> Game
        for Sum<FIELDS, FIELD, GAIN, SAFE>
    {
        const NAME: &'static str = "sum";
        const VERSION: u32 = 1;
        type State = [u32; FIELDS];
        type Input = u8;
        type Command = ();

        fn new(_: u64) -> Self {
            Sum
        }
        fn spawn(&self, _: SessionId) -> Self::State {
            [0; FIELDS]
        }
        fn step(&self, state: &mut Self::State, input: &u8) {
            state[FIELD] += GAIN * u32::from(input.checked_sub(SAFE).expect("a safe input"));
        }
        fn filler(&self, _: &Self::State) -> u8 {
            SAFE
        }
        fn command(&self, _: &mut Self::State, (): &()) {}
        fn position(&self, _: &Self::State) -> [i64; 3] {
            [0; 3]
        }
    }

    fn compare<A: Game, B: Game>(seed: u64) -> Result<(), Mismatch> {
        Loaded::<A>::new(0).identity().check(&Loaded::<B>::new(seed).identity())
    }

    #[test]
    fn each_kind_of_change_is_named() {
        type Usual = Sum<2, 0, 1, 0>;
        assert_eq!(compare::<Usual, Usual>(0), Ok(()));
        assert!(matches!(compare::<Usual, Usual>(1), Err(Mismatch::World { .. })));
        assert!(matches!(compare::<Usual, Sum<3, 0, 1, 0>>(0), Err(Mismatch::Layout { .. })));
        assert!(matches!(compare::<Usual, Sum<2, 1, 1, 0>>(0), Err(Mismatch::Rules { .. })));
        assert!(matches!(compare::<Usual, Sum<2, 0, 2, 0>>(0), Err(Mismatch::Rules { .. })));
    }

    #[test]
    fn a_game_that_panics_on_some_inputs_has_a_fingerprint_of_the_rest() {
        assert_eq!(compare::<Sum<2, 0, 1, 64>, Sum<2, 0, 1, 64>>(0), Ok(()));
        assert!(compare::<Sum<2, 0, 1, 64>, Sum<2, 0, 2, 64>>(0).is_err());
    }

    #[test]
    fn a_game_that_reads_no_world_file_refuses_one() {
        assert!(Loaded::<Sum<2, 0, 1, 0>>::load(0, b"a level").is_err());
    }
}
