//! Draws riders on their mounts, and the client's own player on its seat.

use std::time::Duration;

use surefoot_game::{Pose, Riding, SessionId, Time};

use crate::Neighbour;

/// A player who gets off glides from its seat to its own position within this.
const ALIGHT_WITHIN: Duration = Duration::from_millis(200);

impl Neighbour {
    /// The same player on its seat, if it rides. `find` gives any other as it is drawn without riding.
    /// A rider is then drawn at its carrier's moment, which is the one that a shot at it should name.
    pub fn seated(
        self,
        riding: Riding,
        find: impl Fn(SessionId) -> Option<Neighbour>,
    ) -> Neighbour {
        self.on_seat(riding, find).unwrap_or(self)
    }

    fn on_seat(
        self,
        riding: Riding,
        find: impl Fn(SessionId) -> Option<Neighbour>,
    ) -> Option<Neighbour> {
        let pose = |Neighbour { position_mm, appearance, outfit, .. }| Pose {
            position_mm,
            appearance,
            outfit,
        };
        let carried = riding.carry(pose(self), |it| find(it).map(pose))?;
        let carrier = find(carried.carrier)?;
        let seat =
            |from: [f64; 3]| std::array::from_fn(|axis| from[axis] + carried.offset_mm[axis]);
        let Neighbour { tick, guessed_mm, .. } = carrier;
        Some(Neighbour { tick, position_mm: seat(carrier.position_mm), guessed_mm, ..self })
    }
}

/// Where to draw the client's own player, in a game with riding. Call [`Saddle::advance`] at each frame.
#[derive(Clone, Copy, Default)]
pub struct Saddle {
    /// When it was last on its seat, and how far that was from its own position.
    last_seated: Option<(Time, [f64; 3])>,
}

impl Saddle {
    /// Notes whether the player is on a seat. `own` is its prediction, as others would draw that.
    pub fn advance(
        &mut self,
        now: Time,
        riding: Riding,
        own: Neighbour,
        find: impl Fn(SessionId) -> Option<Neighbour>,
    ) {
        if let Some(seated) = own.on_seat(riding, find) {
            let apart = |axis: usize| seated.position_mm[axis] - own.position_mm[axis];
            self.last_seated = Some((now, std::array::from_fn(apart)));
        }
    }

    /// On its seat, on its way down from that, or else at its own position.
    pub fn position_mm(
        &self,
        now: Time,
        riding: Riding,
        own: Neighbour,
        find: impl Fn(SessionId) -> Option<Neighbour>,
    ) -> [f64; 3] {
        own.on_seat(riding, find).map(|it| it.position_mm).unwrap_or_else(|| {
            let Some((at, apart)) = self.last_seated else { return own.position_mm };
            let left = (1.0 - (now - at).div_duration_f64(ALIGHT_WITHIN)).max(0.0);
            std::array::from_fn(|axis| own.position_mm[axis] + apart[axis] * left)
        })
    }
}
