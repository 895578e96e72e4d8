//! The 1,200 bytes of one player.
//!
//! A reply carries the bytes that changed. So what changes at every step is in the first 64,
//! times are stamps and not countdowns, and histories are rings.

use bytemuck::{Pod, Zeroable};
use serde::Serialize;
use surefoot::Blocks;
use surefoot::fixed::Rng;

use crate::gear::{Effect, Item};
use crate::units::{MAX_STAMINA, Vector};

pub(crate) const TRAIL_STEPS: usize = 100;
const REMEMBERED_ISLANDS: usize = 24;
/// Longer than any cooldown.
pub(crate) const LONG_AGO_STEPS: u32 = 1 << 16;

/// Everything about one player. Lengths are in [`METRE`](crate::METRE)ths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct State {
    /// Where the feet are: east, up, south.
    pub position: [i32; 3],
    /// Movement per step. It is level while the player stands on something.
    pub velocity: [i16; 3],
    /// The last input's aim.
    pub yaw: u16,
    /// The last input's aim.
    pub pitch: i8,
    /// The last input's buttons, which tell a press from a hold.
    pub buttons: u8,
    pub(crate) mode: u8,
    /// What the last step touched: [`Contact`] bits.
    pub contacts: u8,
    /// The player's own clock, which every stamp and deadline refers to. It wraps.
    pub steps: u32,
    /// Up to [`MAX_STAMINA`].
    pub stamina: u16,
    /// The newest entry of the trail.
    pub trail_head: u8,
    /// Jumps since the player last stood.
    pub air_jumps: u8,
    /// The rise of the ground underfoot along `x` and `z`, in 256ths. Hills slow a runner.
    pub ground_slope: [i16; 2],
    /// The glider.
    pub glider: Glider,
    /// The height at which the present fall began.
    pub fall_from: i32,
    /// Distance on foot. It wraps. It wears boots out, and can time an animation.
    pub stride: u32,
    /// When things last happened, for cooldowns.
    pub stamps: Stamps,
    /// How often they have happened.
    pub record: Record,
    /// Timed effects, which stack.
    pub effects: [Effect; 8],
    /// Boots, greaves, belt, cloak, wings, harness, ring and charm.
    pub equipment: [Item; 8],
    /// A ring of the islands last found. Landing on any other is rewarded.
    pub islands: [u32; REMEMBERED_ISLANDS],
    /// A ring of the last second's steps, for lag compensation: see [`State::rewind`].
    pub trail: [TrailEntry; TRAIL_STEPS],
}

const _: () = assert!(size_of::<State>() == 1_200);

/// How a player is moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Standing or running.
    Running,
    /// Running fast, for stamina.
    Sprinting,
    /// Jumping or falling.
    Airborne,
    /// Under the glider.
    Gliding,
    /// On a slope too steep to stand on.
    Sliding,
}

impl Mode {
    #[inline]
    pub(crate) fn from_byte(byte: u8) -> Mode {
        match byte {
            0 => Mode::Running,
            1 => Mode::Sprinting,
            3 => Mode::Gliding,
            4 => Mode::Sliding,
            _ => Mode::Airborne,
        }
    }

    /// Whether the player stands on something.
    pub fn on_foot(self) -> bool {
        matches!(self, Mode::Running | Mode::Sprinting)
    }
}

/// The bits of [`State::contacts`].
#[derive(Debug)]
pub enum Contact {}

impl Contact {
    /// Terrain gentle enough to stand on.
    pub const GROUND: u8 = 1;
    /// Terrain too steep to stand on.
    pub const CLIFF: u8 = 2;
    /// The top of an island.
    pub const ISLAND_TOP: u8 = 4;
    /// The wall around an island.
    pub const ISLAND_WALL: u8 = 8;
    /// The underside of an island.
    pub const ISLAND_KEEL: u8 = 16;
    /// The edge or the ceiling of the world.
    pub const BOUNDS: u8 = 32;
    /// Another player, in [`SolidSkyreach`](crate::SolidSkyreach).
    pub const PLAYER: u8 = 64;
}

/// A glider lags behind its pilot's aim, and takes a moment to open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Glider {
    /// Its compass bearing, in the units of [`Input::yaw`](crate::Input::yaw).
    pub heading: u16,
    /// Its lean to the right, from -100 to 100, which is what turns it.
    pub bank: i8,
    /// How far open it is, in percent.
    pub spread: u8,
}

/// The value of [`State::steps`] when the player last did each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Stamps {
    /// Left the ground. A jump just afterwards still counts as one from the ground.
    pub left_ground: u32,
    /// Pressed jump. A press just before landing is kept.
    pub asked_to_jump: u32,
    /// Jumped.
    pub jumped: u32,
    /// Dashed.
    pub dashed: u32,
    /// Spent stamina.
    pub exerted: u32,
    /// Ran out of stamina.
    pub exhausted: u32,
    /// Folded the glider.
    pub folded: u32,
    /// Spawned or was teleported. The trail ends there.
    pub arrived: u32,
}

/// Lifetime counts, which wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct Record {
    /// Jumps, from the ground or the air.
    pub jumps: u32,
    /// Dashes.
    pub dashes: u32,
    /// Openings of the glider.
    pub glides: u32,
    /// Landings.
    pub landings: u32,
    /// Landings from high enough to hurt.
    pub hard_landings: u32,
    /// Collisions with the wall or the underside of an island.
    pub crashes: u32,
    /// Islands found.
    pub islands: u32,
    /// Times out of stamina.
    pub exhaustions: u32,
}

/// One past step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct TrailEntry {
    /// How far it moved the player.
    pub moved: [i16; 3],
    /// Where the player faced before it.
    pub yaw: u16,
}

impl State {
    pub(crate) fn new(position: Vector, rng: &mut Rng) -> State {
        let mut state = State::zeroed();
        state.stamps = bytemuck::cast([LONG_AGO_STEPS.wrapping_neg(); 8]);
        state.yaw = rng.roll() as u16;
        state.stamina = MAX_STAMINA;
        state.equipment = std::array::from_fn(|_| Item::random(rng));
        state.arrive(position);
        state
    }

    /// How the player is moving.
    pub fn mode(&self) -> Mode {
        Mode::from_byte(self.mode)
    }

    /// Exactly where the player was, and its yaw, up to 100 steps ago, but not before a teleport.
    pub fn rewind(&self, steps: usize) -> Option<([i32; 3], u16)> {
        if steps > TRAIL_STEPS.min(self.since(self.stamps.arrived) as usize) {
            return None;
        }
        let (mut position, mut yaw) = (Vector::from(self.position), self.yaw);
        for back in 0..steps {
            let entry =
                self.trail[(usize::from(self.trail_head) + TRAIL_STEPS - back) % TRAIL_STEPS];
            (position, yaw) = (position - entry.moved.into(), entry.yaw);
        }
        Some((position.to_position(), yaw))
    }

    pub(crate) fn since(&self, stamp: u32) -> u32 {
        self.steps.wrapping_sub(stamp)
    }

    /// Changes the mode, and does what leaving the old one entails.
    pub(crate) fn set_mode(&mut self, mode: Mode) {
        let old = self.mode();
        if old == Mode::Gliding && mode != Mode::Gliding {
            self.glider = Glider::default();
            self.stamps.folded = self.steps;
        }
        if old.on_foot() && !mode.on_foot() {
            self.stamps.left_ground = self.steps;
            self.fall_from = self.position[1];
        }
        self.mode = mode as u8;
    }

    /// Puts the player somewhere, at rest. The next step finds the ground, if it is there.
    pub(crate) fn arrive(&mut self, position: Vector) {
        self.set_mode(Mode::Airborne);
        self.position = position.to_position();
        self.velocity = [0; 3];
        self.fall_from = self.position[1];
        self.stamps.arrived = self.steps;
    }

    /// Of the trail, a step writes only one entry.
    #[inline]
    pub(crate) fn footprint(&self) -> Blocks {
        const TRAIL: usize = std::mem::offset_of!(State, trail);
        let entry = TRAIL + self.next_trail_head() * size_of::<TrailEntry>();
        Blocks::holding(0..TRAIL) | Blocks::holding(entry..entry + size_of::<TrailEntry>())
    }

    #[inline]
    fn next_trail_head(&self) -> usize {
        (usize::from(self.trail_head) + 1) % TRAIL_STEPS
    }

    pub(crate) fn extend_trail(&mut self, entry: TrailEntry) {
        let head = self.next_trail_head();
        self.trail[head] = entry;
        self.trail_head = head as u8;
    }

    /// Remembers an island, and says whether it is new.
    pub(crate) fn find_island(&mut self, id: u32) -> bool {
        let new = !self.islands.contains(&id);
        if new {
            self.islands[self.record.islands as usize % REMEMBERED_ISLANDS] = id;
            count(&mut self.record.islands);
        }
        new
    }
}

pub(crate) fn count(counter: &mut u32) {
    *counter = counter.wrapping_add(1);
}
