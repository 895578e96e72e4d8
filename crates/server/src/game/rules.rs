//! What the HTTP API and the command line need of a game, with its types erased.

use std::cmp::Ordering;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use surefoot_game::{CommandBytes, EventsLayout, Game, SessionId, SurroundingsLayout, bytemuck};

/// A [`Game`] whose states can be shown, and whose commands can be written, as JSON.
/// Deriving the two serde traits is all that it takes.
pub trait Served: Game<State: Serialize, Command: DeserializeOwned> {}

impl<G: Game<State: Serialize, Command: DeserializeOwned>> Served for G {}

/// Only a [`super::translator::Translator`] may call the methods that take a state or a command.
pub trait Rules: Send + Sync {
    fn name(&self) -> &str;
    fn version(&self) -> u32;
    fn state_bytes(&self) -> usize;
    fn command_bytes(&self) -> usize;
    fn parse_command(&self, json: Value) -> serde_json::Result<Vec<u8>>;
    fn view(&self, state: &[u8]) -> Option<Value>;
    /// The game's surroundings, if they have room for any fact.
    fn facts(&self) -> Option<SurroundingsLayout>;
    fn migrate_fact(&self, from_version: u32, old: &[u8]) -> Result<Vec<u8>, String>;
    /// Migrates a state, unless it is of this version, and validates it.
    fn try_state(&self, session: SessionId, version: u32, state: &[u8]) -> Result<(), String>;
    /// Migrates a command of an earlier version, only to see that this returns.
    fn try_command(&self, from_version: u32, old: &CommandBytes);
    /// Applies a command to a state. Both are of this version.
    fn apply(&self, state: &mut [u8], command: &CommandBytes) -> Result<(), String>;
    fn events(&self) -> Option<EventsLayout>;
}

pub(crate) fn parse_command<G: Served>(json: Value) -> serde_json::Result<Vec<u8>> {
    let command = serde_json::from_value::<G::Command>(json)?;
    Ok(bytemuck::bytes_of(&command).to_vec())
}

impl<G: Served> Rules for G {
    fn name(&self) -> &str {
        Game::name(self)
    }

    fn version(&self) -> u32 {
        Game::version(self)
    }

    fn state_bytes(&self) -> usize {
        size_of::<G::State>()
    }

    fn command_bytes(&self) -> usize {
        self.layout().command.into()
    }

    fn parse_command(&self, json: Value) -> serde_json::Result<Vec<u8>> {
        parse_command::<G>(json)
    }

    fn view(&self, state: &[u8]) -> Option<Value> {
        let state = bytemuck::try_pod_read_unaligned::<G::State>(state).ok()?;
        serde_json::to_value(state).ok()
    }

    fn facts(&self) -> Option<SurroundingsLayout> {
        self.surroundings().filter(|it| it.slots > 0)
    }

    fn migrate_fact(&self, from_version: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        Game::migrate_fact(self, from_version, old)
    }

    fn try_state(&self, session: SessionId, version: u32, state: &[u8]) -> Result<(), String> {
        self.validate(&match version.cmp(&Game::version(self)) {
            Ordering::Less => self.migrate(version, session, state)?,
            Ordering::Equal => {
                bytemuck::try_pod_read_unaligned(state).or(Err("it has the wrong size"))?
            }
            Ordering::Greater => return Err(format!("it is of version {version} of the game")),
        })
    }

    fn try_command(&self, from_version: u32, old: &CommandBytes) {
        std::hint::black_box(self.migrate_command(from_version, old));
    }

    fn apply(&self, bytes: &mut [u8], command: &CommandBytes) -> Result<(), String> {
        let mut state = bytemuck::try_pod_read_unaligned(bytes).or(Err("it has the wrong size"))?;
        self.command(
            &mut state,
            &bytemuck::pod_read_unaligned(&command[..size_of::<G::Command>()]),
        );
        bytes.copy_from_slice(bytemuck::bytes_of(&state));
        Ok(())
    }

    fn events(&self) -> Option<EventsLayout> {
        Game::events(self)
    }
}
