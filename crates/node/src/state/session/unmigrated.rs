//! A session whose state an earlier version of the game saved. It never plays. Its bytes are
//! replicated, stored and backed up unread, until a leader needs the state and migrates it.

use surefoot_game::bytemuck::{bytes_of, try_pod_read_unaligned};
use surefoot_game::{CommandBytes, Game, Migrated, Zeroable};
use surefoot_wire::Rejected;

use super::Session;
use crate::game::guard::Guard;
use crate::incident::{Call, Incident};
use crate::state::format::Unmigrated;

impl<G: Game> Session<G> {
    /// The version of the game that its state is of, unless that is the cluster's.
    pub fn earlier_version(&self) -> Option<u32> {
        self.unmigrated.as_ref().map(|it| it.version)
    }

    /// Its state, in whichever version.
    pub fn state_bytes(&self) -> &[u8] {
        self.unmigrated.as_ref().map_or(bytes_of(&self.state), |it| &it.state)
    }

    /// Replaces the state with one of the cluster's version, or of an earlier one.
    pub fn set_state_bytes(
        &mut self,
        earlier_version: Option<u32>,
        bytes: &[u8],
    ) -> Result<(), Rejected> {
        self.set_state(match earlier_version {
            Some(_) => G::State::zeroed(),
            None => try_pod_read_unaligned(bytes).map_err(|_| Rejected::Malformed)?,
        });
        self.unmigrated = earlier_version.map(|version| Unmigrated::new(version, bytes));
        Ok(())
    }

    /// Leaves it with no state, as a tombstone has.
    pub fn clear_state(&mut self) {
        self.set_state(G::State::zeroed());
        self.unmigrated = None;
    }

    /// What its migration gives, or `None` if it is of the cluster's version.
    pub fn migrated(&self, game: &G, guard: &Guard) -> Result<Option<Migrated<G>>, Box<Incident>> {
        let Some(old) = &self.unmigrated else { return Ok(None) };
        let pending = self.commands().into_iter().flat_map(|log| &log.pending).map(|(_, it)| it);
        let (id, call) = (self.id, Call::Migrate);
        let refusal = |why: String| Incident::refusal(id, &why);
        let mut state = G::State::zeroed();
        if !old.state.is_empty() {
            state = guard
                .run(id, call, || game.migrate(old.version, id, &old.state))?
                .map_err(refusal)?;
            guard.run(id, call, || game.validate(&state))?.map_err(refusal)?;
        }
        let padded = |command: G::Command| {
            std::array::from_fn(|at| bytes_of(&command).get(at).copied().unwrap_or(0))
        };
        // These hold the worker for all their time, so they are one call. A dry run then refuses a
        // build in which they would take long enough to depose each leader in turn.
        let commands = pending.map(|it| game.migrate_command(old.version, it).map(padded));
        Ok(Some(Migrated { state, commands: guard.run(id, call, || commands.collect())? }))
    }

    /// Has the game judge a state of this player's, in the cluster's version.
    pub fn validate(&self, state: &G::State, game: &G, guard: &Guard) -> Result<(), Box<Incident>> {
        let verdict = guard.run(self.id, Call::Migrate, || game.validate(state))?;
        verdict.map_err(|why| Incident::refusal(self.id, &why).into())
    }

    /// Takes the result of its migration.
    pub fn migrate(&mut self, state: G::State, commands: &[Option<CommandBytes>]) {
        let tick = self.tick;
        self.set_state(state);
        self.unmigrated = None;
        self.change_commands(|log| log.migrate_pending(tick, commands));
    }

    /// Takes only the losses of its migration. The other commands keep their old bytes, as the state does.
    pub fn lose_commands(&mut self, are_lost: &[bool]) {
        let tick = self.tick;
        self.change_commands(|log| {
            let kept =
                log.pending.iter().zip(are_lost).map(|(it, is_lost)| (!is_lost).then_some(it.1));
            log.migrate_pending(tick, &Vec::from_iter(kept));
        });
    }

    /// A patch that was taken back before it opened has left states of the cluster's own `version`.
    pub fn adopt_if_of(&mut self, version: u32) -> Result<(), Rejected> {
        let own = self.unmigrated.take_if(|it| it.version == version).filter(|_| !self.is_deleted);
        own.map_or(Ok(()), |it| self.set_state_bytes(None, &it.state))
    }
}
