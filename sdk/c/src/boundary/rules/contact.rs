//! The parts of a game's table by which players touch and carry each other.
//!
//! A library of rules is not linked to ours, so a step is handed the engine's helpers as pointers.
//! The header says `nearby`, since Windows defines `near` as a macro.

use std::ffi::c_void;

use surefoot_game::{Appearance, Riding, Seat, SessionId, Touch};
use surefoot_game::{Body, Contact, MAX_BODIES, Near, NearBody, OfferedBody, Presence};

use super::{SurefootMaySee, SurefootRules, World, aligned, to_read, to_write};
use crate::foreign::State;

/// The most bodies that are near a player at once.
pub const SUREFOOT_MAX_BODIES: usize = 16;
/// The length of a direction, in fixed point.
pub const SUREFOOT_ONE: i64 = 16_384;

const _: () =
    assert!(SUREFOOT_MAX_BODIES == MAX_BODIES && SUREFOOT_ONE == surefoot_game::fixed::ONE);
const _: () = assert!(size_of::<SurefootTouch>() == size_of::<Touch>());

/// Contact between players, each an upright cylinder. It needs `has_clock`, and a view server.
/// A game without contact leaves all of this zero.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct SurefootContact {
    /// Takes the place of `step`. `nearby` lasts only for the call.
    pub step_among: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            state: *mut c_void,
            input: *const c_void,
            nearby: *const SurefootNear,
        ),
    >,
    /// Fills in what others' steps know of the player, or gives false while it is not solid.
    pub body: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            state: *const c_void,
            body: *mut SurefootBody,
        ) -> bool,
    >,
    /// Optional. Whether `other`'s body may be in the way of `viewer`, who may see it.
    pub may_touch: SurefootMaySee,
    /// Where the state has its `SurefootTouch`.
    pub touch_offset: u32,
    /// Where the input has a spare byte, in which the client library names the bodies that it has seen.
    pub name_offset: u32,
    /// Two players touch when their centres are this far apart. 0 stands for 800.
    pub width_mm: u32,
    /// The narrower width at which a body blocks even a client that has not seen it. 0 stands for 600.
    pub core_mm: u32,
    /// Two whose heights differ by this much pass over each other. 0 stands for 1,800.
    pub height_mm: u32,
    /// Bodies further off are not near. Up to 60,000, and 0 stands for 12,000.
    pub reach_mm: u32,
    /// How many bodies a step is given, up to `SUREFOOT_MAX_BODIES`. 0 stands for 8.
    pub slots: u32,
}

/// How players carry each other. A game without riding leaves all of this zero.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct SurefootRiding {
    /// Fills in where the player rides, or gives false if it is on foot. With this, the last 15 bytes of
    /// every outfit are the engine's.
    pub seat: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            state: *const c_void,
            seat: *mut SurefootSeat,
        ) -> bool,
    >,
    /// Whether seats turn with their mounts.
    pub has_heading: bool,
    /// Where an appearance has the heading: two bytes, low first, in 65,536ths of a turn from x towards z.
    pub heading_offset: u32,
}

/// Where a player rides.
#[derive(Default)]
#[repr(C)]
pub struct SurefootSeat {
    /// Who carries it.
    pub mount: u64,
    /// From the mount's position, while that heads along x.
    pub offset_mm: [i16; 3],
}

/// The engine's record of a player's contact, as a field of a state. It begins as zeros.
#[repr(C)]
pub struct SurefootTouch {
    /// The engine's.
    pub seen: [u32; 2],
    /// How many steps no client could have predicted. The count wraps.
    pub marks: u32,
}

/// What others' steps know of a solid player, besides who and where it is.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct SurefootBody {
    /// In a tick. Others take the body to go on like this until they hear more.
    pub velocity_mm: [i16; 3],
    /// Packed as the game likes.
    pub data: [u8; 6],
}

/// A body, as one of its player's saved states has it.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct SurefootSavedBody {
    /// Whose it is.
    pub session: u64,
    /// The state's clock.
    pub time: u64,
    /// From `position`.
    pub position_mm: [i64; 3],
    /// From `contact.body`.
    pub body: SurefootBody,
}

/// Another player, from where this one stands.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct SurefootNearBody {
    /// Its saved state.
    pub saved: SurefootSavedBody,
    /// Where the step takes it to be.
    pub position_mm: [i64; 3],
    /// The room between the two on the ground. It is negative if they overlap.
    pub gap_mm: i64,
    /// The way from it to this player, along x and z, with a length of `SUREFOOT_ONE`.
    pub away: [i64; 2],
    /// Whether the two are level enough to touch.
    pub is_level: bool,
}

/// Cuts a move from `position_mm` down to what the game's own walls leave of it.
pub type SurefootClip = Option<
    unsafe extern "C" fn(context: *const c_void, position_mm: *const i64, movement_mm: *mut i64),
>;

/// What a step knows of other players. Pass it to its own functions, and only during that step.
#[repr(C)]
pub struct SurefootNear {
    /// Writes the bodies around a player at `position_mm`, in order of ID, and gives their number.
    /// `bodies` needs room for `SUREFOOT_MAX_BODIES`.
    pub bodies: unsafe extern "C" fn(
        nearby: *const SurefootNear,
        position_mm: *const i64,
        bodies: *mut SurefootNearBody,
    ) -> usize,
    /// Cuts a move from `position_mm` down to what is left once it has slid along the bodies in its way.
    /// Every move must go through this. `clip`, which may be null, is called some times with `context`.
    /// Walls that were applied afterwards could steer a player through a body.
    pub slide: unsafe extern "C" fn(
        nearby: *const SurefootNear,
        position_mm: *const i64,
        movement_mm: *mut i64,
        clip: SurefootClip,
        context: *const c_void,
    ),
    /// This player's own saved body, from the moment at which the others were chosen. Null if there are none.
    pub own: *const SurefootSavedBody,
    /// The engine's.
    pub engine: *const c_void,
    /// Whether nobody stands between two places, for a short move that does not slide, such as climbing onto
    /// a mount. A look at `bodies` cannot tell, since a guard may have had no slot.
    pub is_clear: unsafe extern "C" fn(
        nearby: *const SurefootNear,
        from_mm: *const i64,
        to_mm: *const i64,
    ) -> bool,
}

impl From<Body> for SurefootBody {
    #[inline]
    fn from(Body { velocity_mm, data }: Body) -> Self {
        SurefootBody { velocity_mm, data }
    }
}

impl From<&OfferedBody> for SurefootSavedBody {
    fn from(&OfferedBody { session, time, position_mm, body }: &OfferedBody) -> Self {
        SurefootSavedBody { session: session.0, time: time.0, position_mm, body: body.into() }
    }
}

impl From<NearBody<'_>> for SurefootNearBody {
    fn from(it: NearBody) -> Self {
        let NearBody { saved, position_mm, is_level, .. } = it;
        let (gap_mm, away) = (it.gap_mm(), it.away());
        SurefootNearBody { saved: saved.into(), position_mm, gap_mm, away, is_level }
    }
}

impl SurefootRules {
    #[inline]
    pub(super) fn contact(&self) -> Option<Contact> {
        let it = &self.contact;
        it.step_among?;
        let usual = Contact::at(it.touch_offset as usize, it.name_offset as usize);
        let or = |given: u32, usual: u32| if given == 0 { usual } else { given };
        Some(Contact {
            width_mm: or(it.width_mm, usual.width_mm),
            core_mm: or(it.core_mm, usual.core_mm),
            height_mm: or(it.height_mm, usual.height_mm),
            reach_mm: or(it.reach_mm, usual.reach_mm),
            slots: or(it.slots, usual.slots as u32) as usize,
            ..usual
        })
    }

    pub(super) fn check_contact(&self) -> Result<(), &'static str> {
        let SurefootRiding { has_heading, heading_offset, .. } = self.riding;
        if has_heading && heading_offset as usize > size_of::<Appearance>() - size_of::<u16>() {
            return Err("`riding.heading_offset` is beyond the appearance");
        } else if self.contact.step_among.is_some() != self.contact.body.is_some() {
            return Err("contact needs both `step_among` and `body`");
        }
        let Some(contact) = self.contact() else { return Ok(()) };
        let clock = self.surroundings().ok_or("contact needs `has_clock`")?;
        contact.check_within(self.layout(), Some(clock), self.view_range_mm())?;
        let (touch, events) = (contact.touch_bytes(), self.events().map_or(0..0, |it| it.bytes()));
        let overlaps = touch.start < events.end && events.start < touch.end;
        if overlaps { Err("the events overlap the `SurefootTouch`") } else { Ok(()) }
    }
}

impl World {
    #[inline]
    pub fn contact(&self) -> Option<Contact> {
        self.table.contact()
    }

    pub fn step_among(&self, state: &mut State, input: &[u8], near: &Near) {
        let Some(step) = self.table.contact.step_among else { return self.step(state, input) };
        let own = near.own().map(SurefootSavedBody::from);
        let own = own.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
        let near = SurefootNear { bodies, slide, own, engine: to_read(near), is_clear };
        // SAFETY: the table's terms, the parent module's buffers, and all of `near` outlives the call.
        unsafe { step(self.world, to_write(state), to_read(&aligned(input)), &near) };
    }

    pub fn body(&self, state: &State) -> Option<Body> {
        let (fill, mut body) = (self.table.contact.body?, SurefootBody::default());
        // SAFETY: the table's terms, and the parent module's buffers.
        let is_solid = unsafe { fill(self.world, to_read(state), &mut body) };
        is_solid.then_some(Body { velocity_mm: body.velocity_mm, data: body.data })
    }

    #[inline]
    pub fn may_touch(&self, player: &Presence, other: &Presence) -> bool {
        self.allows(self.table.contact.may_touch, player, other)
    }

    #[inline]
    pub fn riding(&self) -> Option<Riding> {
        let SurefootRiding { seat, has_heading, heading_offset } = self.table.riding;
        seat.map(|_| Riding { heading_offset: has_heading.then_some(heading_offset as usize) })
    }

    pub fn seat(&self, state: &State) -> Option<Seat> {
        let (fill, mut seat) = (self.table.riding.seat?, SurefootSeat::default());
        // SAFETY: the table's terms, and the parent module's buffers.
        let rides = unsafe { fill(self.world, to_read(state), &mut seat) };
        rides.then_some(Seat { mount: SessionId(seat.mount), offset_mm: seat.offset_mm })
    }
}

/// `near` must be that of the running step, and `position_mm` must have three axes.
unsafe fn opened<'a>(
    near: *const SurefootNear,
    position_mm: *const i64,
) -> (&'a Near<'a>, [i64; 3]) {
    // SAFETY: the caller's promise. `World::step_among` has put a `Near` there.
    unsafe { (&*(*near).engine.cast(), position_mm.cast::<[i64; 3]>().read()) }
}

unsafe extern "C" fn bodies(
    near: *const SurefootNear,
    position_mm: *const i64,
    out: *mut SurefootNearBody,
) -> usize {
    // SAFETY: the terms of `SurefootNear`.
    let (near, position_mm) = unsafe { opened(near, position_mm) };
    near.bodies(position_mm).take(SUREFOOT_MAX_BODIES).fold(0, |count, body| {
        // SAFETY: those terms, by which there is room for so many.
        unsafe { out.add(count).write(body.into()) };
        count + 1
    })
}

unsafe extern "C" fn is_clear(
    near: *const SurefootNear,
    from_mm: *const i64,
    to_mm: *const i64,
) -> bool {
    // SAFETY: the terms of `SurefootNear`, by which both places have three axes.
    let ((near, from), to) = unsafe { (opened(near, from_mm), to_mm.cast::<[i64; 3]>().read()) };
    near.is_clear(from, to)
}

unsafe extern "C" fn slide(
    near: *const SurefootNear,
    position_mm: *const i64,
    movement_mm: *mut i64,
    clip: SurefootClip,
    context: *const c_void,
) {
    // SAFETY: the terms of `SurefootNear`.
    let (near, from) = unsafe { opened(near, position_mm) };
    let clipped = |mut movement: [i64; 3]| {
        if let Some(clip) = clip {
            // SAFETY: the table's terms, and both arrays outlive the call.
            unsafe { clip(context, from.as_ptr(), movement.as_mut_ptr()) };
        }
        movement
    };
    let movement_mm = movement_mm.cast::<[i64; 3]>();
    // SAFETY: those terms, by which the move has three axes.
    unsafe { movement_mm.write(near.slide(from, movement_mm.read(), clipped)) };
}
