//! Whether a forecast of facts would change a step.
//!
//! A forecast may be false, so it never enters the prediction. It only says when to wait for a state.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Game, Knowledge, Offers, SurroundingsLayout, Tick};
use surefoot_wire::notice::Forecast;

/// The latest forecast that came before it would have changed the prediction.
pub(crate) struct TimelyForecast {
    forecast: Forecast,
    /// The predicted tick when the forecast last came. An owner may have made the steps up to this
    /// before the facts reached it. `None` after a wait, so that a false forecast costs only one.
    holds_until: Option<Tick>,
}

impl TimelyForecast {
    pub fn new(forecast: Forecast, predicted: Tick) -> Self {
        TimelyForecast { forecast, holds_until: Some(predicted) }
    }

    /// Notes a forecast that repeats this one. Returns whether it is a newer one with other facts.
    pub fn is_outdated_by(&mut self, other: &Forecast, predicted: Tick) -> bool {
        let is_repeat = other.facts == self.forecast.facts;
        if is_repeat && let Some(until) = &mut self.holds_until {
            *until = predicted;
        }
        !is_repeat && other.tick >= self.forecast.tick
    }

    pub fn end_wait(&mut self) {
        self.holds_until = None;
    }

    /// Whether the forecast still holds, and would change the step from `predicted` with `input`.
    #[inline]
    pub fn changes_step<G: Game>(
        &self,
        (game, layout, offers): (&G, SurroundingsLayout, &Offers),
        confirmed: Tick,
        (predicted, input): (&G::State, &G::Input),
    ) -> bool {
        if self.holds_until < Some(confirmed) {
            return false;
        }
        let (mut plain, mut foreseen) = (*predicted, *predicted);
        layout.assume_facts(bytes_of_mut(&mut foreseen), self.forecast.tick, &self.forecast.facts);
        offers.step(game, &mut plain, input, Knowledge::Named);
        offers.step(game, &mut foreseen, input, Knowledge::Named);
        layout.differ_elsewhere(bytes_of(&plain), bytes_of(&foreseen))
    }
}
