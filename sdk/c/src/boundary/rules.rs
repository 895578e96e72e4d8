//! A game's table of callbacks: its shape, its checks, its loading, and safe calls through it.
//!
//! Every buffer that a callback gets is aligned, and at least as large as any valid table says.

mod contact;
mod places;
mod views;

use std::ffi::{c_char, c_void};
use std::mem::{MaybeUninit, offset_of};
use std::path::Path;

use bytemuck::{Zeroable, bytes_of, bytes_of_mut};
use surefoot_game::{
    EventListener, EventsLayout, FactBytes, Layout, MAX_COMMAND_BYTES, MAX_EVENT_BYTES,
    MAX_FACT_BYTES, MAX_FACT_SLOTS, MAX_INPUT_BYTES, MAX_STATE_BYTES, MAX_VIEW_RANGE_MM,
    SurroundingsLayout,
};

pub use self::contact::*;
pub use self::places::{SurefootClock, SurefootFactHead};
pub use self::views::SurefootPresence;
use super::text;
use crate::foreign::State;

/// Rises whenever a function or a layout in this header changes.
pub const SUREFOOT_ABI_VERSION: u32 = 6;
/// How much a bot may remember.
pub const SUREFOOT_BOT_BYTES: usize = 256;

/// No state shows an event that a reset has wiped in the same call, so the rules must tell of each.
const NO_HOOK: &str = "the rules have events, but do not announce them. Export the variable `void \
    (*surefoot_emitting)(const uint64_t *count, const void *event, size_t size);`, which must not be \
    static or hidden. Just before writing each event, call `if (surefoot_emitting) \
    surefoot_emitting(&state->count, &event, sizeof event);`. See docs/build/world.md";

pub type BotMemory = [u64; SUREFOOT_BOT_BYTES / 8];
/// Room for any input, command or fact.
type Aligned = [u64; MAX_INPUT_BYTES.div_ceil(8)];

/// A world and its rules of movement. The servers and the client all run them.
///
/// Each callback must be pure, and give the same bytes on every processor: no clock, no globals
/// that change, and only the floating point of docs/build/floats.md. Many threads call them at once. None
/// may throw, jump out or call this library.
///
/// Inputs and commands may hold any bytes. Every buffer is aligned to 8 bytes, and those that a
/// callback is to fill start as zeroes.
///
/// For the servers, export `const SurefootRules *surefoot_rules(void)` from a shared library.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct SurefootRules {
    /// `SUREFOOT_ABI_VERSION`.
    pub abi_version: u32,
    /// Raise it whenever a rule or a layout changes: a client with another version is refused.
    pub version: u32,
    /// Names the game, in UTF-8.
    pub name: *const c_char,
    /// From 1 to 1216. The struct must have no padding.
    pub state_bytes: u32,
    /// From 1 to 100. Up to 16 are sent as 16, and more as 100.
    pub input_bytes: u32,
    /// Up to 16.
    pub command_bytes: u32,
    /// Given to `new_world`. Without that, it is the world.
    pub context: *mut c_void,
    /// Optional. Builds the world, which nothing may change afterwards.
    pub new_world: Option<unsafe extern "C" fn(context: *mut c_void, seed: u64) -> *mut c_void>,
    /// Optional. Frees what `new_world` or `load_world` built.
    pub free_world: Option<unsafe extern "C" fn(world: *mut c_void)>,
    /// Fills in the state of a player who has never played.
    pub spawn: Option<unsafe extern "C" fn(world: *const c_void, session: u64, state: *mut c_void)>,
    /// Moves the player on by 10 ms. With `contact.step_among`, it is never called and may be null.
    pub step: Option<
        unsafe extern "C" fn(world: *const c_void, state: *mut c_void, input: *const c_void),
    >,
    /// Fills in where the player is: x, y and z in millimetres, with y up.
    pub position:
        Option<unsafe extern "C" fn(world: *const c_void, state: *const c_void, mm: *mut i64)>,
    /// Optional. Fills in the input for a player who has sent none for too long.
    pub filler: Option<
        unsafe extern "C" fn(world: *const c_void, state: *const c_void, input: *mut c_void),
    >,
    /// Applies a command from your backend. Optional if `command_bytes` is 0.
    pub command: Option<
        unsafe extern "C" fn(world: *const c_void, state: *mut c_void, command: *const c_void),
    >,
    /// Only for the lab. Fills in a bot's next input. `memory` is the bot's own
    /// `SUREFOOT_BOT_BYTES`, zeroes at first. A bot that is not `active` stands still.
    pub play: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            memory: *mut c_void,
            seed: u64,
            active: bool,
            state: *const c_void,
            input: *mut c_void,
        ),
    >,
    /// Only for the lab. Fills in a command that visibly moves a player.
    pub sample_command:
        Option<unsafe extern "C" fn(world: *const c_void, seed: u64, command: *mut c_void)>,
    /// Only for the lab. Null if `steps` steps could lead from `before` to `after`, or else a
    /// constant string that names the limit. It is the second opinion, so it must not call `step`.
    pub check_limits: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            before: *const c_void,
            after: *const c_void,
            steps: u64,
        ) -> *const c_char,
    >,
    /// Optional. Builds the world in place of `new_world` when there is a world file, or gives
    /// null if the file is bad. The file's bytes last only for this call, and need not be aligned.
    pub load_world: Option<
        unsafe extern "C" fn(
            context: *mut c_void,
            seed: u64,
            file: *const u8,
            size: usize,
        ) -> *mut c_void,
    >,
    /// Optional. Fills in this version's state from `old`, which the earlier `from_version` saved.
    /// Gives null, or else a constant string that says why it cannot, and the player is quarantined.
    /// Without it a state keeps its bytes, and any fields that were added at its end are zero.
    pub migrate: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            from_version: u32,
            session: u64,
            old: *const c_void,
            state: *mut c_void,
        ) -> *const c_char,
    >,
    /// Optional. The same for a command that was waiting for the player's next step. If it gives
    /// false, the command is listed as lost.
    pub migrate_command: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            from_version: u32,
            old: *const c_void,
            command: *mut c_void,
        ) -> bool,
    >,
    /// Optional. Null if this version allows the state, in this world, or else a constant string
    /// that says why not. A patch asks that of every saved player.
    pub validate:
        Option<unsafe extern "C" fn(world: *const c_void, state: *const c_void) -> *const c_char>,
    /// Whether the state has a `SurefootClock`. docs/build/world.md explains this and the rest.
    pub has_clock: bool,
    /// Where the clock is in the state.
    pub clock_offset: u32,
    /// How many slots follow the clock directly, up to 32. Each is a `SurefootFactHead` and a fact.
    pub fact_slots: u32,
    /// A multiple of 8, up to 64.
    pub fact_bytes: u32,
    /// Where the state has a `uint64_t` count of events, followed directly by a ring of them. To emit
    /// one, a step must tell `surefoot_emitting` (see docs/build/world.md), and write `ring[count++ % event_slots]`.
    pub events_offset: u32,
    /// How many the ring holds, and so one step can emit. 0 if there are none.
    pub event_slots: u32,
    /// Up to 64.
    pub event_bytes: u32,
    /// Optional. Like `migrate`, for a fact. A patch is refused unless this succeeds for every fact.
    pub migrate_fact: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            from_version: u32,
            old: *const c_void,
            fact: *mut c_void,
        ) -> *const c_char,
    >,
    /// Optional. Fills in the 8 bytes that other players are shown of this one. docs/build/views.md explains
    /// this and the rest.
    pub appearance:
        Option<unsafe extern "C" fn(world: *const c_void, state: *const c_void, bytes: *mut u8)>,
    /// Optional. Whatever else `may_see` needs to know of a player, such as a team or an instance.
    /// No client is sent it.
    pub visibility: Option<unsafe extern "C" fn(world: *const c_void, state: *const c_void) -> u64>,
    /// Optional. Whether `viewer` may be told of `other`, who is within range. Keep it cheap.
    pub may_see: SurefootMaySee,
    /// Optional. The same for a figure, whose `session` is its own ID. Without it, `may_see` decides.
    pub may_see_figure: SurefootMaySee,
    /// How far a player can see others, from 1,000 to 900,000. 0 stands for 200,000.
    pub view_range_mm: u32,
    /// Optional. Fills in 24 more bytes that others are shown. They are sent only when they change.
    pub outfit:
        Option<unsafe extern "C" fn(world: *const c_void, state: *const c_void, bytes: *mut u8)>,
    /// Optional. Those with a higher one are shown to `viewer` first and most often, anywhere in range.
    pub priority: Option<
        unsafe extern "C" fn(
            world: *const c_void,
            viewer: *const SurefootPresence,
            other: *const SurefootPresence,
        ) -> u8,
    >,
    /// Optional. How players block and push each other. docs/build/contact.md explains it.
    pub contact: SurefootContact,
    /// Optional. How they carry each other. docs/build/contact.md#riding explains it.
    pub riding: SurefootRiding,
}

/// A rule for who is shown to whom.
pub type SurefootMaySee = Option<
    unsafe extern "C" fn(
        world: *const c_void,
        viewer: *const SurefootPresence,
        other: *const SurefootPresence,
    ) -> bool,
>;

/// A table that has been checked, and that C has vouched for.
pub struct Rules {
    pub name: String,
    table: SurefootRules,
    is_hooked: bool,
}

/// A world, and the callbacks that take it.
pub struct World {
    table: SurefootRules,
    pub name: String,
    world: *mut c_void,
    /// Whether a callback built it. Otherwise it is the table's context.
    is_built: bool,
    is_hooked: bool,
}

// SAFETY: the table's terms: its callbacks may run on any threads at once, and change no world.
unsafe impl Send for Rules {}
// SAFETY: as above.
unsafe impl Sync for Rules {}
// SAFETY: as above.
unsafe impl Send for World {}
// SAFETY: as above.
unsafe impl Sync for World {}

impl Rules {
    /// `table` must point to a table, of any version, that keeps its terms.
    pub(super) unsafe fn copy(table: *const SurefootRules) -> Result<Rules, String> {
        // SAFETY: every version starts with this field. Another may be shorter than ours.
        let abi_version = unsafe { table.cast::<u32>().read() };
        let size = match abi_version {
            2 => offset_of!(SurefootRules, migrate),
            3 => offset_of!(SurefootRules, has_clock),
            4 => offset_of!(SurefootRules, appearance),
            5 => offset_of!(SurefootRules, outfit),
            SUREFOOT_ABI_VERSION => size_of::<SurefootRules>(),
            _ => return Err(format!("`abi_version` is {abi_version}, not {SUREFOOT_ABI_VERSION}")),
        };
        let mut copy = MaybeUninit::<SurefootRules>::zeroed();
        // SAFETY: the caller's promise, now that the layout is known to begin as ours does. The
        // fields beyond `size` may all be zero.
        let (table, name) = unsafe {
            table.cast::<u8>().copy_to_nonoverlapping(copy.as_mut_ptr().cast(), size);
            let table = copy.assume_init();
            (table, text(table.name))
        };
        let name = name.and_then(|name| name.to_str().ok()).filter(|name| !name.is_empty());
        for (field, size, least, most) in [
            ("state_bytes", table.state_bytes, 1, MAX_STATE_BYTES),
            ("input_bytes", table.input_bytes, 1, MAX_INPUT_BYTES),
            ("command_bytes", table.command_bytes, 0, MAX_COMMAND_BYTES),
            ("clock_offset", table.clock_offset, 0, MAX_STATE_BYTES),
            ("fact_slots", table.fact_slots, 0, MAX_FACT_SLOTS),
            ("fact_bytes", table.fact_bytes, 0, MAX_FACT_BYTES),
            ("events_offset", table.events_offset, 0, MAX_STATE_BYTES),
            ("event_slots", table.event_slots, 0, MAX_STATE_BYTES),
            ("event_bytes", table.event_bytes, 0, MAX_EVENT_BYTES),
            ("view_range_mm", table.view_range_mm(), 1_000, MAX_VIEW_RANGE_MM as usize),
        ] {
            if !(least..=most).contains(&(size as usize)) {
                return Err(format!("`{field}` is {size}, but must be from {least} to {most}"));
            }
        }
        table.check_places().and_then(|()| table.check_contact())?;
        let needed = [
            ("spawn", table.spawn.is_some()),
            ("step", table.step.is_some() || table.contact().is_some()),
            ("position", table.position.is_some()),
            ("command", table.command.is_some() || table.command_bytes == 0),
        ];
        if let Some((callback, _)) = needed.iter().find(|(_, is_there)| !is_there) {
            return Err(format!("`{callback}` is null"));
        }
        let name = name.ok_or("`name` must be some UTF-8")?.into();
        Ok(Rules { name, table, is_hooked: false })
    }

    /// The rules in a shared library, which is never unloaded.
    pub fn load(file: &Path) -> Result<Rules, String> {
        // A bare name would be searched for along the system's path.
        let file = std::path::absolute(file).map_err(|error| error.to_string())?;
        // SAFETY: the operator names the library, and trusts it as much as this program.
        unsafe {
            let library = libloading::Library::new(file).map_err(|error| error.to_string())?;
            let library = Box::leak(Box::new(library));
            let entry =
                library.get::<unsafe extern "C" fn() -> *const SurefootRules>(b"surefoot_rules");
            let table = entry.map_err(|error| error.to_string())?();
            if table.is_null() {
                return Err("`surefoot_rules` gave null".into());
            }
            let hook = library.get::<*mut Emitting>(b"surefoot_emitting");
            let rules = Rules {
                is_hooked: hook.map(|it| it.write(emitting)).is_ok(),
                ..Rules::copy(table)?
            };
            if rules.table.events().is_some() && !rules.is_hooked {
                return Err(NO_HOOK.into());
            }
            Ok(rules)
        }
    }

    pub fn state_bytes(&self) -> usize {
        self.table.state_bytes as usize
    }

    pub fn input_bytes(&self) -> usize {
        self.table.input_bytes as usize
    }

    pub fn can_playtest(&self) -> bool {
        let SurefootRules { play, sample_command, check_limits, .. } = self.table;
        play.is_some() && sample_command.is_some() && check_limits.is_some()
    }

    pub fn world(&self, seed: u64) -> World {
        let SurefootRules { new_world, context, .. } = self.table;
        // SAFETY: the table's terms.
        let world = new_world.map_or(context, |build| unsafe { build(context, seed) });
        self.around(world, new_world.is_some())
    }

    pub fn load_world(&self, seed: u64, file: &[u8]) -> Result<World, String> {
        let load = self.table.load_world.ok_or("the rules have no `load_world`")?;
        // SAFETY: the table's terms, and `file` outlives the call.
        let world = unsafe { load(self.table.context, seed, file.as_ptr(), file.len()) };
        if world.is_null() {
            return Err("`load_world` refused it".into());
        }
        Ok(self.around(world, true))
    }

    fn around(&self, world: *mut c_void, is_built: bool) -> World {
        let Rules { table, is_hooked, .. } = *self;
        World { table, name: self.name.clone(), world, is_built, is_hooked }
    }
}

impl World {
    pub fn version(&self) -> u32 {
        self.table.version
    }

    pub fn layout(&self) -> Layout {
        self.table.layout()
    }

    pub fn spawn(&self, session: u64) -> State {
        let mut state = State::zeroed();
        if let Some(spawn) = self.table.spawn {
            // SAFETY: the table's terms, and this file's buffers.
            unsafe { spawn(self.world, session, to_write(&mut state)) };
        }
        state
    }

    #[inline]
    pub fn step(&self, state: &mut State, input: &[u8]) {
        if let Some(step) = self.table.step {
            // SAFETY: the table's terms, and this file's buffers.
            unsafe { step(self.world, to_write(state), to_read(&aligned(input))) };
        }
    }

    pub fn position(&self, state: &State) -> [i64; 3] {
        let mut mm = [0; 3];
        if let Some(position) = self.table.position {
            // SAFETY: the table's terms, and this file's buffers.
            unsafe { position(self.world, to_read(state), mm.as_mut_ptr()) };
        }
        mm
    }

    pub fn filler<const N: usize>(&self, state: &State) -> [u8; N] {
        // SAFETY: the table's terms, and this file's buffers.
        filled(self.table.filler, |filler, input| unsafe {
            filler(self.world, to_read(state), input)
        })
    }

    pub fn command(&self, state: &mut State, bytes: &[u8]) {
        if let Some(command) = self.table.command {
            // SAFETY: the table's terms, and this file's buffers.
            unsafe { command(self.world, to_write(state), to_read(&aligned(bytes))) };
        }
    }

    pub fn migrate(&self, from: u32, session: u64, old: &State) -> Result<State, String> {
        let Some(migrate) = self.table.migrate else {
            let fits = ends_within(bytes_of(old), self.table.state_bytes);
            return fits.then_some(*old).ok_or("the state has shrunk: write `migrate`".into());
        };
        let mut state = State::zeroed();
        // SAFETY: the table's terms, by which the answer is null or a constant string.
        unsafe { verdict(migrate(self.world, from, session, to_read(old), to_write(&mut state))) }
            .map(|()| state)
    }

    pub fn migrate_command(&self, from: u32, old: &[u8]) -> Option<[u8; MAX_COMMAND_BYTES]> {
        let Some(migrate) = self.table.migrate_command else {
            return old.try_into().ok().filter(|_| ends_within(old, self.table.command_bytes));
        };
        let mut is_kept = false;
        // SAFETY: the table's terms, and this file's buffers.
        let command = filled(Some(migrate), |migrate, out| unsafe {
            is_kept = migrate(self.world, from, to_read(&aligned(old)), out);
        });
        is_kept.then_some(command)
    }

    #[inline]
    pub fn surroundings(&self) -> Option<SurroundingsLayout> {
        self.table.surroundings()
    }

    #[inline]
    pub fn events(&self) -> Option<EventsLayout> {
        self.table.events().map(|it| EventsLayout { is_hooked: self.is_hooked, ..it })
    }

    pub fn migrate_fact(&self, from: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        let migrate = self.table.migrate_fact.filter(|_| old.len() <= MAX_FACT_BYTES);
        let (Some(migrate), mut outcome) = (migrate, Ok(())) else { return Ok(old.into()) };
        // SAFETY: the table's terms, by which the answer is null or a constant string.
        let fact: FactBytes = filled(Some(migrate), |migrate, out| unsafe {
            outcome = verdict(migrate(self.world, from, to_read(&aligned(old)), out));
        });
        outcome.map(|()| fact[..self.table.fact_bytes as usize].into())
    }

    pub fn validate(&self, state: &State) -> Result<(), String> {
        let Some(validate) = self.table.validate else { return Ok(()) };
        // SAFETY: the table's terms, by which the answer is null or a constant string.
        unsafe { verdict(validate(self.world, to_read(state))) }
    }

    pub fn play<const N: usize>(
        &self,
        memory: &mut BotMemory,
        seed: u64,
        active: bool,
        state: &State,
    ) -> [u8; N] {
        // SAFETY: the table's terms, and this file's buffers.
        filled(self.table.play, |play, input| unsafe {
            play(self.world, to_write(memory), seed, active, to_read(state), input);
        })
    }

    pub fn sample_command(&self, seed: u64) -> [u8; MAX_COMMAND_BYTES] {
        // SAFETY: the table's terms, and this file's buffers.
        filled(self.table.sample_command, |sample, out| unsafe { sample(self.world, seed, out) })
    }

    pub fn broken_limit(&self, before: &State, after: &State, steps: u64) -> Option<String> {
        let check = self.table.check_limits?;
        // SAFETY: the table's terms, by which the answer is null or a constant string.
        let limit = unsafe { text(check(self.world, to_read(before), to_read(after), steps)) };
        Some(limit?.to_string_lossy().into())
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if let (true, Some(free)) = (self.is_built, self.table.free_world) {
            // SAFETY: a callback built it, and nothing else holds it.
            unsafe { free(self.world) };
        }
    }
}

/// The variable `surefoot_emitting`, which a library of rules must export if it has events.
type Emitting = unsafe extern "C" fn(count: *const u64, event: *const c_void, size: usize);

/// `count` must point to a state's count of events, and `event` to `size` bytes.
unsafe extern "C" fn emitting(count: *const u64, event: *const c_void, size: usize) {
    // SAFETY: the caller's promise.
    let (nth, event) = unsafe {
        (
            count.read_unaligned(),
            std::slice::from_raw_parts(event.cast(), size.min(MAX_EVENT_BYTES)),
        )
    };
    EventListener::announce(count.addr(), nth, event, &[]);
}

/// `objection` must be null or a constant string.
unsafe fn verdict(objection: *const c_char) -> Result<(), String> {
    // SAFETY: the caller's promise.
    unsafe { text(objection) }.map_or(Ok(()), |why| Err(why.to_string_lossy().into()))
}

/// Whether all beyond the first `size` bytes is padding.
fn ends_within(bytes: &[u8], size: u32) -> bool {
    bytes.iter().skip(size as usize).all(|it| *it == 0)
}

fn to_read<T>(buffer: &T) -> *const c_void {
    std::ptr::from_ref(buffer).cast()
}

fn to_write<T>(buffer: &mut T) -> *mut c_void {
    std::ptr::from_mut(buffer).cast()
}

#[inline]
fn aligned(bytes: &[u8]) -> Aligned {
    let mut buffer = Aligned::zeroed();
    bytes_of_mut(&mut buffer)[..bytes.len()].copy_from_slice(bytes);
    buffer
}

/// What `callback` writes, or zeroes if there is none.
fn filled<F, const N: usize>(callback: Option<F>, call: impl FnOnce(F, *mut c_void)) -> [u8; N] {
    let mut buffer = Aligned::zeroed();
    if let Some(callback) = callback {
        call(callback, to_write(&mut buffer));
    }
    std::array::from_fn(|at| bytes_of(&buffer)[at])
}
