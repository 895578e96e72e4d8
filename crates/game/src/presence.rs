//! What view servers know of a player, which is far less than its state.

use bytemuck::bytes_of;
use serde::{Deserialize, Serialize};

use crate::{Body, Game, Seat, SessionId, Tick};

/// What other players are shown of a player besides its position, packed as the game likes.
pub type Appearance = [u8; 8];

/// More of the same, for what seldom changes, such as a model or equipment. Unchanged, it costs one bit.
pub type Outfit = [u8; 24];

/// What [`Game::view_range_mm`] is unless a game says otherwise.
pub const DEFAULT_VIEW_RANGE_MM: u32 = 200_000;
/// The longest [`Game::view_range_mm`].
pub const MAX_VIEW_RANGE_MM: u32 = 900_000;

/// A player who moves faster than this along an axis, 200 m/s, has teleported. It is neither drawn
/// nor rewound to anywhere on the way.
pub const TELEPORT_MM_PER_TICK: u32 = 2_000;

/// No player is drawn between two states that are more ticks apart than this.
pub const LONGEST_LINE_TICKS: u32 = 300;

/// One saved state, reduced to what decides who sees it and what they are shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// Whose state it is.
    pub session: SessionId,
    /// The state's tick, or its [`WorldTime`](crate::WorldTime) if the game has one.
    pub tick: Tick,
    /// From [`Game::position`].
    pub position_mm: [i64; 3],
    /// From [`Game::appearance`].
    pub appearance: Appearance,
    /// From [`Game::outfit`], with any [`Seat`].
    pub outfit: Outfit,
    /// From [`Game::visibility`]. No client is ever sent it.
    pub visibility: u64,
    /// From [`Game::body`], in a game with contact. Only offers have it.
    pub body: Option<Body>,
}

impl Presence {
    /// Asks the game.
    #[inline]
    pub fn of<G: Game>(game: &G, session: SessionId, tick: Tick, state: &G::State) -> Presence {
        let mut outfit = game.outfit(state);
        if game.riding().is_some() {
            Seat::write(game.seat(state), &mut outfit);
        }
        Presence {
            session,
            tick: game.surroundings().map_or(tick, |it| Tick(it.time(bytes_of(state)).0)),
            position_mm: game.position(state),
            appearance: game.appearance(state),
            outfit,
            visibility: game.visibility(state),
            body: game.contact().and_then(|_| game.body(state)),
        }
    }

    /// The square of its distance from a point, in square millimetres. It saturates at 4,295 km.
    #[inline]
    pub fn distance_squared(&self, point_mm: [i64; 3]) -> u64 {
        let along = |axis: usize| self.position_mm[axis].abs_diff(point_mm[axis]);
        (0..3).fold(0, |sum, axis| sum.saturating_add(along(axis).saturating_mul(along(axis))))
    }
}
