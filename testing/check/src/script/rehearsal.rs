//! A new player's whole script, written before the run.
//!
//! Its steps are made, held to the limits and coded just as during play. They are used only while the
//! player's state is the one that they begin from, in every byte, so a filler or a command ends them.

use std::collections::VecDeque;

use surefoot_game::{Playtest, SessionId, Tick};

use super::{Line, STEPS_AHEAD, Script, first_steps};
use crate::Audit;
use crate::search::same;

/// The lines of one call of [`Script::play`].
struct Scene<G: Playtest> {
    lines: Box<[Line<G::Input>]>,
    codes: Box<[u8]>,
    /// After those lines.
    state: G::State,
    bot: G::Bot,
}

pub(crate) struct Rehearsal<G: Playtest> {
    /// Of the first scene, only the end is wanted.
    scenes: VecDeque<Scene<G>>,
    /// How many steps lead from the player's first state to that end.
    steps: u64,
}

impl<G: Playtest> Audit<G> {
    /// Makes the first `steps` of a session that will be new and lean, so that play need not.
    pub fn rehearse(&mut self, session: SessionId, bot: &G::Bot, steps: u64) {
        if !self.allows_lean() {
            return;
        }
        let mut script = Script::new(&self.game.spawn(session), bot);
        let counts = std::iter::repeat_n(STEPS_AHEAD, steps as usize / STEPS_AHEAD + 2);
        let scenes = [first_steps(session)].into_iter().chain(counts).map(|count| {
            script.lines.clear();
            script.codes.clear();
            script.extend(self, count, G::play);
            let (state, bot) = (*script.writer.state.state(), script.writer.bot.clone());
            Scene { lines: script.lines[..].into(), codes: script.codes[..].into(), state, bot }
        });
        let rehearsal = Rehearsal { scenes: scenes.collect(), steps: first_steps(session) as u64 };
        self.rehearsals.insert(session, rehearsal);
    }
}

impl<G: Playtest> Rehearsal<G> {
    /// Drops the scenes that begin before `tick`, and says how many steps after it the next one does.
    /// A player who was real for a moment has thrown away a scene or two.
    pub fn skip_to(&mut self, tick: Tick) -> usize {
        let played = tick.since(tick.era().first_tick());
        while self.steps < played && self.scenes.pop_front().is_some() {
            self.steps += STEPS_AHEAD as u64;
        }
        self.steps.saturating_sub(played) as usize
    }

    /// Adds the next scene to `script`, unless that has come to another state.
    pub fn continue_script(&mut self, script: &mut Script<G>) -> Option<()> {
        same::<G>(&self.scenes.front()?.state, script.writer.state.state()).then_some(())?;
        let (bot, scene) = (self.scenes.pop_front()?.bot, self.scenes.front()?);
        self.steps += STEPS_AHEAD as u64;
        script.note_bot(bot);
        script.lines.reserve_exact(STEPS_AHEAD);
        script.lines.extend_from_slice(&scene.lines);
        script.codes.extend_from_slice(&scene.codes);
        let writer = &mut *script.writer;
        (writer.digest, writer.bot) = (scene.lines[STEPS_AHEAD - 1].digest, scene.bot.clone());
        *writer.state.state_mut() = scene.state;
        Some(())
    }
}
