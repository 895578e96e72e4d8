//! Finds the player on whom the game's `may_see`, `priority` or `may_touch` crashes, loops or is slow, and bars it.
//!
//! A view server may not change a player, so it cannot have one quarantined. It names the player in
//! its requests for frames, and the servers then leave that player out of every view server's.
//!
//! A call has two players, and only one may be at fault. So each is tried without the other, on a
//! thread that can be abandoned. After a crash or a loop the process starts afresh, which loses
//! nothing but the bars. Those it passes on in its environment.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, compiler_fence, fence};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use surefoot_game::{Game, Presence, SessionId};
use surefoot_net::thread::{Watched, trap_exits};
use surefoot_server::process::lookout::{Finding, HUNG_AFTER, Lookout};
use surefoot_server::process::{catch_panic, start_afresh};
use surefoot_view::{Kind, Snapshot};

use super::bars::{self, Bar};
use super::board::Board;

/// A call is tried by itself once so many of the last 64 looks have found a long one.
const LONG_LOOKS: u32 = 5;
/// A trial repeats its call so often, and fails if [`LONG_LOOKS`] looks find it long.
const TRIAL_CALLS: usize = 200;
/// If neither player fails alone, each is tried with up to so many others.
const BYSTANDERS: usize = 4;
/// If both fail alone, up to so many others are tried, to see whether everybody does.
const CONTROLS: usize = 8;
/// Time for a request to tell each server of a new bar.
const TELL_SERVERS_FOR: Duration = Duration::from_millis(150);

/// One player can fail on several threads at once. Only one watchdog at a time acts on that.
static ACTING: Mutex<()> = Mutex::new(());

/// Which call of `may_see` a thread is in. Only that thread writes it.
#[derive(Default)]
pub struct Asking {
    /// Goes up by one at each call and at each return, so it is odd within a call.
    count: AtomicU64,
    pair: [AtomicU64; 2],
    /// Whether the second of the pair is a figure.
    is_figure: AtomicBool,
    /// Where the pair is to be found.
    pub world: Mutex<Arc<Snapshot>>,
    pub figures: Mutex<Arc<Snapshot>>,
}

impl Asking {
    /// The game's priority for `other`, unless it hides that, or panics.
    #[inline]
    pub fn rank(
        &self,
        game: &impl Game,
        kind: Kind,
        viewer: &Presence,
        other: &Presence,
    ) -> Option<u8> {
        self.watched(kind, viewer, other, || match kind {
            Kind::Player => game.may_see(viewer, other).then(|| game.priority(viewer, other)),
            Kind::Figure => game.may_see_figure(viewer, other).then_some(0),
        })?
    }

    /// Whether the game lets `player` both see and touch `other`, without a panic.
    #[inline]
    pub fn may_touch(&self, game: &impl Game, player: &Presence, other: &Presence) -> bool {
        let ask = || game.may_see(player, other) && game.may_touch(player, other);
        self.watched(Kind::Player, player, other, ask) == Some(true)
    }

    #[inline]
    fn watched<T>(
        &self,
        kind: Kind,
        viewer: &Presence,
        other: &Presence,
        call: impl FnOnce() -> T,
    ) -> Option<T> {
        let count = self.count.load(Relaxed);
        self.pair[0].store(viewer.session.0, Release);
        self.pair[1].store(other.session.0, Release);
        self.is_figure.store(kind == Kind::Figure, Release);
        self.count.store(count + 1, Release);
        // The compiler may otherwise move a pure call ahead of the store that announces it.
        compiler_fence(SeqCst);
        let answer = catch_panic(call);
        self.count.store(count + 2, Release);
        answer
    }

    fn current_call(&self) -> Option<u64> {
        Some(self.count.load(Acquire)).filter(|count| count % 2 == 1)
    }

    fn current_pair(&self) -> Option<(Kind, [Presence; 2])> {
        let call = self.current_call()?;
        let pair = self.pair.each_ref().map(|it| SessionId(it.load(Relaxed)));
        let kind = if self.is_figure.load(Relaxed) { Kind::Figure } else { Kind::Player };
        fence(Acquire);
        let world = self.world.lock().clone();
        let others = if kind == Kind::Figure { self.figures.lock().clone() } else { world.clone() };
        let pair = [*world.presence(pair[0])?, *others.presence(pair[1])?];
        (self.current_call() == Some(call)).then_some((kind, pair))
    }
}

struct Watchdog<G> {
    game: Arc<G>,
    board: Arc<Board>,
    asking: Arc<Asking>,
    /// Whether a thread has crashed or is stuck, so that the process must start afresh.
    has_lost_thread: bool,
}

/// Starts a watchdog for the calling thread, which must call the game through `asking`.
pub fn watch_this_thread<G: Game>(
    game: Arc<G>,
    board: Arc<Board>,
    asking: Arc<Asking>,
) -> Result<()> {
    let (thread, calls) =
        (Watched::this_thread().context("cannot watch for crashes")?, asking.clone());
    let lookout = Lookout::new(thread.hold_helpers(move || calls.current_call()), HUNG_AFTER);
    let watchdog = Watchdog { game, board, asking, has_lost_thread: false };
    let thread = std::thread::Builder::new().name("watchdog".into());
    thread.spawn(move || watchdog.run(lookout)).context("cannot start a watchdog")?;
    trap_exits().context("cannot trap `_exit` with seccomp")
}

impl<G: Game> Watchdog<G> {
    fn run(mut self, mut lookout: Lookout<u64>) {
        let mut long_looks = 0u64;
        loop {
            let finding = lookout.look(|| self.asking.current_call());
            long_looks = long_looks << 1 | u64::from(matches!(finding, Finding::Long { .. }));
            match (finding, self.asking.current_pair()) {
                (Finding::Ended, _) => return,
                (Finding::Crashed(how), None) => {
                    tracing::error!("the view server has crashed: {how}");
                    std::thread::sleep(TELL_SERVERS_FOR);
                    std::process::abort();
                }
                (Finding::Stuck(call, _), _) if self.asking.current_call() != Some(call) => {}
                (Finding::Crashed(how) | Finding::Stuck(_, how), Some((kind, pair))) => {
                    let _acting = ACTING.lock();
                    self.has_lost_thread = true;
                    self.bar_culprits(kind, pair, &how);
                    self.start_afresh_if_need_be();
                }
                (Finding::Long { .. }, Some((kind, pair)))
                    if long_looks.count_ones() >= LONG_LOOKS =>
                {
                    long_looks = 0;
                    let _acting = ACTING.lock();
                    let is_barred =
                        self.board.bars.lock().covers(kind, pair[0].session, pair[1].session);
                    if !is_barred && self.fails(kind, pair) {
                        self.bar_culprits(kind, pair, "it is slow");
                    }
                    self.start_afresh_if_need_be();
                }
                _ => {}
            }
        }
    }

    fn start_afresh_if_need_be(&self) {
        if !self.has_lost_thread {
            return;
        }
        tracing::error!("starting afresh");
        std::thread::sleep(TELL_SERVERS_FOR);
        let bearings = self.board.bearings.lock().to_variable();
        start_afresh(&[(bars::VARIABLE, self.board.bars.lock().to_variable()), bearings]);
        std::process::abort();
    }

    fn bar_culprits(&mut self, kind: Kind, pair: [Presence; 2], why: &str) {
        let bars = match kind {
            Kind::Player => self.find_culprits(pair),
            Kind::Figure => vec![self.blame_viewer_or_figure(pair)],
        };
        for bar in bars {
            tracing::error!(?bar, why, "the game's `may_see` has failed: barring that from views");
            self.board.bars.lock().add(bar);
        }
    }

    /// The figure is at fault only if it fails with everybody, so that no few players can hide all figures.
    fn blame_viewer_or_figure(&mut self, [viewer, figure]: [Presence; 2]) -> Bar {
        tracing::error!(?viewer, ?figure, "the game's `may_see_figure` has failed");
        let world = self.asking.world.lock().clone();
        let mut controls =
            world.sample(CONTROLS).filter(|it| it.session != viewer.session).peekable();
        match controls.peek().is_some()
            && controls.all(|it| self.fails(Kind::Figure, [*it, figure]))
        {
            true => Bar::Figures,
            false => Bar::FiguresFor(viewer.session),
        }
    }

    /// There are none in a game whose `may_see` is slow for everybody.
    fn find_culprits(&mut self, pair @ [viewer, other]: [Presence; 2]) -> Vec<Bar> {
        let world = self.asking.world.lock().clone();
        let is_bystander = |it: &Presence| ![viewer.session, other.session].contains(&it.session);
        let bystanders =
            world.nearest(viewer.position_mm, u32::MAX.into(), BYSTANDERS, is_bystander);
        let are_alone = bystanders.is_empty();
        let with_bystanders = bystanders.into_iter().map(|(_, it)| [[viewer, *it], [*it, other]]);
        let mut have_both_passed = false;
        // A player beside itself may well be a case that the game has not thought of, so that is last.
        for trials in with_bystanders.chain([[[viewer; 2], [other; 2]]]) {
            match trials.map(|it| self.fails(Kind::Player, it)) {
                [true, false] => return vec![Bar::Player(viewer.session)],
                [false, true] => return vec![Bar::Player(other.session)],
                [false, false] => have_both_passed = true,
                [true, true] => {}
            }
        }
        if have_both_passed || (are_alone && self.has_lost_thread) {
            return vec![Bar::pair(pair)];
        }
        // Both fail with anybody. Barred by pairs, a group of such would cost the square of its size.
        let mut controls = world.sample(CONTROLS).filter(|it| is_bystander(it));
        match self.has_lost_thread || controls.any(|it| !self.fails(Kind::Player, [*it; 2])) {
            true => pair.map(|it| Bar::Player(it.session)).into(),
            false => Vec::new(),
        }
    }

    /// Whether the call crashes, loops or is slow, on a thread of its own.
    fn fails(&mut self, kind: Kind, [viewer, other]: [Presence; 2]) -> bool {
        let (asking, game) = (Arc::<Asking>::default(), self.game.clone());
        let (shared, (introduce, introduced)) = (asking.clone(), mpsc::channel());
        let trial = move || {
            let calls = Arc::downgrade(&shared);
            introduce
                .send(
                    Watched::this_thread()
                        .map(|it| it.hold_helpers(move || calls.upgrade()?.current_call())),
                )
                .ok();
            trap_exits().ok();
            // It stops early once the watchdog has let go.
            for _ in (0..TRIAL_CALLS).take_while(|_| Arc::strong_count(&shared) > 1) {
                std::hint::black_box(shared.rank(&*game, kind, &viewer, &other));
                if viewer.body.and(other.body).is_some() {
                    std::hint::black_box(shared.may_touch(&*game, &viewer, &other));
                }
            }
        };
        std::thread::Builder::new().name("trial".into()).spawn(trial).ok();
        let Ok(Ok(thread)) = introduced.recv() else { return false };
        let (mut lookout, mut long_looks) = (Lookout::new(thread, HUNG_AFTER), 0);
        // A loop is long at every look, and only the end of its call tells it from a slow one.
        let mut first_long_call = None;
        while long_looks < LONG_LOOKS || asking.current_call() == first_long_call {
            match lookout.look(|| asking.current_call()) {
                Finding::Nothing => {}
                Finding::Ended => return long_looks >= LONG_LOOKS,
                Finding::Long { .. } => {
                    long_looks += 1;
                    first_long_call = first_long_call.or(asking.current_call());
                }
                Finding::Stuck(..) | Finding::Crashed(_) => {
                    self.has_lost_thread = true;
                    break;
                }
            }
        }
        true
    }
}
