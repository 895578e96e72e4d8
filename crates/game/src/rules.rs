//! The one trait between the engine and a game.

use bytemuck::Pod;
use serde::{Deserialize, Serialize};

use crate::fixed::Rng;
use crate::{
    Appearance, Blocks, Body, Coder, Contact, EventsLayout, Layout, Near, Outfit, Presence, Riding,
    Seat, SurroundingsLayout,
};

/// The largest state.
pub const MAX_STATE_BYTES: usize = 1216;
/// The largest input.
pub const MAX_INPUT_BYTES: usize = 100;
/// An input of up to this size travels as its difference from the last. See [`Game::INPUT_BITS`].
pub const MAX_SMALL_INPUT_BYTES: usize = 8;
/// The largest command.
pub const MAX_COMMAND_BYTES: usize = 16;

/// A player's lasting identity, chosen by the studio's backend.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SessionId(pub u64);

impl std::fmt::Display for SessionId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// A world and its rules of movement. The owner and the client both run them.
///
/// Every method must be pure and give the same bytes on every processor: no clock, and no random
/// source but the state itself. Floating point may use `+`, `-`, `*`, `/` and `sqrt`, but not the
/// system's `cos`, `powf` and the like, and must store no NaN. `docs/build/floats.md` has the whole list.
///
/// No method should fail, whatever the bytes of an input or a command, because inputs come straight
/// from players. If one does, that player is quarantined: a panic costs nothing more, and a loop or
/// a crash also costs the server that met it. Steps that keep taking over 2 ms fail too.
pub trait Game: Send + Sync + Sized + 'static {
    /// Names the game in logs and backups.
    const NAME: &'static str;
    /// Raise it whenever a rule or a layout changes: a client with another version is refused.
    /// If you forget, the rest of the [`Identity`](crate::Identity) catches most changes.
    const VERSION: u32;

    /// For each byte of a small input, how many bits usually hold its change from one tick to the next.
    /// Only those are sent, and a packet with a greater change has its inputs whole. A byte that is
    /// not listed takes 8. It may differ between builds.
    const INPUT_BITS: &'static [u8] = &[];

    /// Everything about one player that movement depends on. Replies carry the bytes that
    /// changed, so prefer deadlines to countdowns and rings to shifted arrays.
    type State: Pod + Send + Sync;
    /// What the player asks for during one tick.
    type Input: Pod + Send + Sync;
    /// What another game system does to a player: a teleport, an impulse, an effect.
    type Command: Pod + Send + Sync;

    /// The name that the engine goes by. Only a game whose rules are loaded at run time has a
    /// reason to override this, or the next three.
    fn name(&self) -> &str {
        Self::NAME
    }

    /// The version that the engine goes by.
    fn version(&self) -> u32 {
        Self::VERSION
    }

    /// The file that the rules were loaded from. A cluster takes another file for another build.
    fn library() -> Option<std::path::PathBuf> {
        None
    }

    /// The sizes of the three types.
    fn layout(&self) -> Layout {
        Layout {
            state: size_of::<Self::State>() as u16,
            input: size_of::<Self::Input>() as u16,
            command: size_of::<Self::Command>() as u16,
        }
    }

    /// Builds the world from a seed alone. It must read no file: the engine could not tell
    /// whether two servers had read the same one. That is what [`Game::load`] is for.
    fn new(world_seed: u64) -> Self;

    /// Builds the world from the bytes of the studio's file: a level, or an archive of many. The
    /// engine hashes them, and refuses a server or client that was given others.
    fn load(_world_seed: u64, _world_file: &[u8]) -> Result<Self, String> {
        Err("this game reads no world file".into())
    }

    /// An input for the run of steps that fingerprints the rules. Override it if random bytes
    /// would seldom do anything, or might stop a program that cannot catch a panic.
    fn sample_input(&self, rng: &mut Rng) -> Self::Input {
        rng.any()
    }

    /// The state of a player who has never played.
    fn spawn(&self, session: SessionId) -> Self::State;

    /// Moves the player on by one tick.
    fn step(&self, state: &mut Self::State, input: &Self::Input);

    /// The parts of `state` that its next step might change, whatever the input. Naming fewer than
    /// all spares the engine from fetching and comparing the rest.
    ///
    /// A change anywhere else would never reach the client. [`assert_deterministic`] checks this,
    /// and so does the lab, at every step.
    ///
    /// [`assert_deterministic`]: crate::assert_deterministic
    #[inline]
    fn footprint(_state: &Self::State) -> Blocks {
        Blocks::ALL
    }

    /// Guesses what a step has done, field by field, so that replies need carry only how far off
    /// the guesses were. Without it they carry the bytes that changed, with masks.
    ///
    /// It should cost far less than a step, and depend on nothing but what `coder` tells it. A bad
    /// guess costs bytes and nothing else, and a client that has other guesses than the server's
    /// is sent the changed bytes. `docs/build/extrapolation.md` shows how to write one.
    #[inline]
    fn extrapolate(_coder: &mut impl Coder) {}

    /// The input that the server makes up for a player who has sent none for too long.
    fn filler(&self, state: &Self::State) -> Self::Input;

    /// Applies a command. The engine calls it just before a step.
    fn command(&self, state: &mut Self::State, command: &Self::Command);

    /// Which field of the state holds its [`Surroundings`](crate::Surroundings), if the game has a
    /// shared time, or facts that its backend changes. `docs/build/world.md` explains them.
    #[inline(always)]
    fn surroundings(&self) -> Option<SurroundingsLayout> {
        None
    }

    /// Which field of the state holds its [`Events`](crate::Events), if steps tell the backend anything.
    #[inline(always)]
    fn events(&self) -> Option<EventsLayout> {
        None
    }

    /// How players block and push each other, if they do. That needs [`Game::surroundings`], and a view server.
    /// `docs/build/contact.md` explains it.
    #[inline(always)]
    fn contact(&self) -> Option<Contact> {
        None
    }

    /// What the engine calls in the place of [`Game::step`], if the game has contact. `step` should then
    /// call this with [`Near::nobody`].
    #[inline]
    fn step_among(&self, state: &mut Self::State, input: &Self::Input, _near: &Near) {
        self.step(state, input);
    }

    /// What others' steps know of this player, or `None` while it is not solid. It then meets nobody either.
    fn body(&self, _state: &Self::State) -> Option<Body> {
        None
    }

    /// Whether `other`'s body may be offered to `player`, who may see it. Allies might pass through each other.
    fn may_touch(&self, _player: &Presence, _other: &Presence) -> bool {
        true
    }

    /// How players carry each other, if they do. The last 15 bytes of every outfit are then the engine's.
    /// `docs/build/contact.md#riding` explains it.
    #[inline(always)]
    fn riding(&self) -> Option<Riding> {
        None
    }

    /// Where the player rides, in a game with [`Game::riding`]. Views and rewinds show it there.
    fn seat(&self, _state: &Self::State) -> Option<Seat> {
        None
    }

    /// Makes this version's state from one that the earlier `from_version` saved. A player may have
    /// been away for any number of versions. After an error it is quarantined, and keeps `old`.
    ///
    /// By default a state is kept as it is, if it has the right size. `docs/operate/patching.md` has an example.
    fn migrate(
        &self,
        from_version: u32,
        _session: SessionId,
        old: &[u8],
    ) -> Result<Self::State, String> {
        bytemuck::try_pod_read_unaligned(old).map_err(|_| {
            let (had, has) = (old.len(), size_of::<Self::State>());
            format!("a state of version {from_version} has {had} bytes, not {has}: write `migrate`")
        })
    }

    /// The same for a command that was waiting for the player's next step. `old` is padded with zeros.
    /// `None` lists the command as lost. By default it is kept as it is, if it fits.
    fn migrate_command(&self, _from_version: u32, old: &[u8]) -> Option<Self::Command> {
        crate::decode(old).ok()
    }

    /// The same for a fact, as bytes. A patch is refused unless this succeeds for every fact, and gives
    /// it this version's size. By default a fact is kept as it is.
    fn migrate_fact(&self, _from_version: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        Ok(old.into())
    }

    /// Whether this version allows a state, in this world: it might lie in a new wall. A patch asks
    /// that of every saved player, and a migration that gives any other state has failed.
    fn validate(&self, _state: &Self::State) -> Result<(), String> {
        Ok(())
    }

    /// Where the player is, in millimetres, with `y` up. Used for smoothing, the feed and views.
    fn position(&self, state: &Self::State) -> [i64; 3];

    /// What other players are shown of this one, besides its ID, its tick and its position.
    fn appearance(&self, _state: &Self::State) -> Appearance {
        Appearance::default()
    }

    /// More of what other players are shown. It is sent only when it changes, so it suits a model,
    /// equipment or a guild.
    fn outfit(&self, _state: &Self::State) -> Outfit {
        Outfit::default()
    }

    /// Whatever else [`Game::may_see`] needs to know of a player, such as a team, an instance or a
    /// cloak. View servers are told it, and clients are not.
    fn visibility(&self, _state: &Self::State) -> u64 {
        0
    }

    /// Whether `viewer` may be told of `other`, who is within range. A view server asks before
    /// every view, and sends nothing of a player who is hidden. It asks often, so keep it cheap.
    fn may_see(&self, _viewer: &Presence, _other: &Presence) -> bool {
        true
    }

    /// How much `viewer` needs to see `other`, whom it may see. Those with a higher priority are
    /// shown first and most often, however far away within the range: a party, or a target. Among
    /// equals the nearest come first. It is asked as often as [`Game::may_see`].
    fn priority(&self, _viewer: &Presence, _other: &Presence) -> u8 {
        0
    }

    /// As [`Game::may_see`], for one of the figures that the studio's servers stream, which `docs/build/figures.md`
    /// explains. Its `session` is its own ID, and no player's. By default it is hidden as a player is.
    fn may_see_figure(&self, viewer: &Presence, figure: &Presence) -> bool {
        self.may_see(viewer, figure)
    }

    /// How far a player can see others, up to [`MAX_VIEW_RANGE_MM`](crate::MAX_VIEW_RANGE_MM).
    fn view_range_mm(&self) -> u32 {
        crate::DEFAULT_VIEW_RANGE_MM
    }
}

/// Fails the build, when called in a `const` block, if a game's types are too large or empty.
pub const fn fits<G: Game>() {
    assert!(size_of::<G::State>() > 0 && size_of::<G::State>() <= MAX_STATE_BYTES);
    assert!(size_of::<G::Input>() > 0 && size_of::<G::Input>() <= MAX_INPUT_BYTES);
    assert!(size_of::<G::Command>() <= MAX_COMMAND_BYTES);
}
