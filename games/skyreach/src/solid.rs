//! Skyreach with contact: players block each other, except under a glider.
//!
//! It is a game of its own, since the benchmarks' rules are frozen. Their state has no room for the engine's
//! fields, so this one leaves out the trail, which no rule reads.

use std::mem::offset_of;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, pod_read_unaligned};
use serde::{Serialize, Serializer};
use surefoot::{Appearance, Body, Game, Movement, Near, OfferName, Playtest, Presence};
use surefoot::{SessionId, Surroundings, SurroundingsLayout, Touch};

use crate::collide::{self, Moved};
use crate::units::{METRE, Vector};
use crate::{Bot, Command, Contact, Input, Mode, Skyreach, State, step};

const BYTES_BEFORE_TRAIL: usize = offset_of!(State, trail);
/// A sprint downhill and a dash cover this in a second.
const REACH_MM: u32 = 30_000;
/// A slide rounds outwards, and must not add speed by that.
const ROUNDING_MM: i64 = 3;

/// The world of [`Skyreach`].
#[derive(Clone, Copy, Debug)]
pub struct SolidSkyreach(pub Skyreach);

/// One player.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct SolidState {
    before_trail: [[u8; 16]; BYTES_BEFORE_TRAIL / 16],
    world: Surroundings,
    touch: Touch,
}

/// An [`Input`], and the name that the client library gives it.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct SolidInput {
    /// What the player asks for.
    pub plain: Input,
    offer: OfferName,
    unused: u8,
}

impl From<Input> for SolidInput {
    fn from(plain: Input) -> SolidInput {
        SolidInput { plain, ..SolidInput::default() }
    }
}

impl SolidState {
    /// With an empty trail.
    pub fn plain(&self) -> State {
        let mut plain = State::zeroed();
        bytes_of_mut(&mut plain)[..BYTES_BEFORE_TRAIL]
            .copy_from_slice(bytes_of(&self.before_trail));
        plain
    }

    fn change(&mut self, how: impl FnOnce(&mut State)) {
        let mut plain = self.plain();
        how(&mut plain);
        self.before_trail = pod_read_unaligned(&bytes_of(&plain)[..BYTES_BEFORE_TRAIL]);
    }
}

impl Serialize for SolidState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.plain().serialize(serializer)
    }
}

impl Game for SolidSkyreach {
    const NAME: &'static str = "solid-skyreach";
    const VERSION: u32 = 1;

    type State = SolidState;
    type Input = SolidInput;
    type Command = Command;

    fn new(world_seed: u64) -> SolidSkyreach {
        SolidSkyreach(Skyreach::new(world_seed))
    }

    fn spawn(&self, session: SessionId) -> SolidState {
        let mut state = SolidState::zeroed();
        state.change(|it| *it = self.0.spawn(session));
        state
    }

    fn step(&self, state: &mut SolidState, input: &SolidInput) {
        self.step_among(state, input, &Near::nobody());
    }

    fn step_among(&self, state: &mut SolidState, input: &SolidInput, near: &Near) {
        state.world.advance();
        state.change(|it| step::step(&self.0, it, &input.plain, Some(near)));
    }

    fn filler(&self, state: &SolidState) -> SolidInput {
        self.0.filler(&state.plain()).into()
    }

    fn command(&self, state: &mut SolidState, command: &Command) {
        state.change(|it| self.0.command(it, command));
    }

    fn position(&self, state: &SolidState) -> [i64; 3] {
        self.0.position(&state.plain())
    }

    fn appearance(&self, state: &SolidState) -> Appearance {
        self.0.appearance(&state.plain())
    }

    fn visibility(&self, state: &SolidState) -> u64 {
        self.0.visibility(&state.plain())
    }

    fn may_see(&self, viewer: &Presence, other: &Presence) -> bool {
        self.0.may_see(viewer, other)
    }

    fn surroundings(&self) -> Option<SurroundingsLayout> {
        Some(SurroundingsLayout::of(|state: &SolidState| &state.world))
    }

    fn contact(&self) -> Option<surefoot::Contact> {
        let usual = surefoot::Contact::of(|it: &SolidState| &it.touch, |it: &SolidInput| &it.offer);
        Some(surefoot::Contact { reach_mm: REACH_MM, ..usual })
    }

    fn body(&self, state: &SolidState) -> Option<Body> {
        let plain = state.plain();
        let velocity_mm = millimetres(plain.velocity.into()).map(|it| it as i16);
        is_solid(plain.mode()).then_some(Body { velocity_mm, data: [0; 6] })
    }
}

impl Playtest for SolidSkyreach {
    type Bot = Bot;

    fn bot(&self, seed: u64, movement: Movement) -> Bot {
        self.0.bot(seed, movement)
    }

    fn play(&self, bot: &mut Bot, predicted: &SolidState) -> SolidInput {
        self.0.play(bot, &predicted.plain()).into()
    }

    fn sample_command(&self, seed: u64) -> Command {
        self.0.sample_command(seed)
    }

    fn check_limits(
        &self,
        before: &SolidState,
        after: &SolidState,
        steps: u64,
    ) -> Result<(), String> {
        self.0.check_limits(&before.plain(), &after.plain(), steps)
    }
}

/// A glider is too fast for others to know where it is.
fn is_solid(mode: Mode) -> bool {
    mode != Mode::Gliding
}

fn millimetres(Vector { x, y, z }: Vector) -> [i64; 3] {
    [x, y, z].map(|along| along * 1_000 / METRE)
}

/// Travels as far as the bodies allow. Height stays the world's business.
#[inline(never)]
pub(crate) fn travel(
    world: &Skyreach,
    near: &Near,
    from: Vector,
    velocity: Vector,
    mode: Mode,
) -> Moved {
    let travel = |velocity| collide::travel(world, from, velocity, mode.on_foot());
    let (free, start) = (travel(velocity), millimetres(from));
    let end = millimetres(free.position);
    let wanted = Vector::from([end[0] - start[0], 0, end[2] - start[2]]);
    let slide = |Vector { x, z, .. }| Vector::from(near.slide(start, [x, 0, z], |it| it));
    if !is_solid(mode) || slide(wanted) == wanted {
        return free;
    }
    let target = Vector::from(start) + slide(wanted.capped((wanted.length() - ROUNDING_MM).max(0)));
    // The nearest point that is at just that millimetre, so that no rounding lets a player creep into a body.
    let exactly = |mm: i64| (mm * METRE + 999 * mm.signum()) / 1_000;
    let by = (Vector::from([exactly(target.x), 0, exactly(target.z)]) - from).level();
    // A wall that turned this move could steer it through a body.
    let is_as_meant = |it: &Moved| (it.position - from).level() == by;
    let adds_no_speed = by.length_squared() <= velocity.level().length_squared();
    let slid = Some(travel(by.with_y(velocity.y))).filter(|it| adds_no_speed && is_as_meant(it));
    let moved = slid.unwrap_or_else(|| travel(Vector::ZERO.with_y(velocity.y)));
    Moved { contacts: moved.contacts | Contact::PLAYER, ..moved }
}
