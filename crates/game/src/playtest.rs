//! What a game adds so that the lab can play it and judge it.

use crate::{Game, Region, WorldTime};

/// How a simulated player behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Movement {
    /// Always moving, with the aim changing at every input.
    #[default]
    Active,
    /// Standing still.
    Idle,
}

/// Bots and limits for a [`Game`]. The server never uses them.
pub trait Playtest: Game {
    /// What a simulated player remembers between inputs. The lab clones it to play ahead.
    type Bot: Clone + Send;

    /// A player whose every choice follows from `seed`.
    fn bot(&self, seed: u64, movement: Movement) -> Self::Bot;

    /// The bot's next input, given the state that it predicts for itself.
    fn play(&self, bot: &mut Self::Bot, predicted: &Self::State) -> Self::Input;

    /// A command that visibly moves a player, such as a teleport, drawn from `seed`.
    fn sample_command(&self, seed: u64) -> Self::Command;

    /// A fact that some bots will meet, drawn from `seed`, as its region and its bytes. The simulator
    /// puts such facts while it plays. What one changes should begin no sooner than `date`.
    fn sample_fact(&self, _seed: u64, _date: WorldTime) -> Option<(Region, Vec<u8>)> {
        None
    }

    /// Checks that `steps` steps with no command could lead from `before` to `after`.
    ///
    /// This is the second opinion on [`Game::step`], so it must not call it.
    fn check_limits(
        &self,
        before: &Self::State,
        after: &Self::State,
        steps: u64,
    ) -> Result<(), String>;
}
