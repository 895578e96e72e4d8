//! Looking at a thread that runs the game's code, for a call that crashes, never returns, or is long.

use std::sync::Arc;
use std::time::Duration;

use surefoot_net::thread::{Watched, all_page_faults, anonymous_memory, become_watchdog, sleep};
use surefoot_node::guard::Guard;

pub const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A call that has run for this long is taken for a loop. A step takes about a microsecond.
const LOOP_AFTER: Duration = Duration::from_millis(40);
/// A call that has slept for this long, or run for this long with its time in the kernel, will never
/// return. A game has no cause for either, but one that allocates may briefly wait for a lock or a page.
pub const HUNG_AFTER: Duration = Duration::from_millis(150);
/// A call is long if it goes on for this time after a look, and runs for half of that or sleeps.
const SECOND_LOOK_AFTER: Duration = Duration::from_micros(500);
/// A call that has taken this much memory is taken for a loop at once. Within [`HUNG_AFTER`] it could
/// take gigabytes, and a server that the kernel kills for that names nobody.
const MOST_BYTES: u64 = 128 << 20;
const PAGE_BYTES: u64 = 4 << 10;
const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// `Call` tells one call from every other.
pub struct Lookout<Call> {
    thread: Watched,
    hung_after: Duration,
    running: Stopwatch<Call>,
    running_anywhere: Stopwatch<Call>,
    sleeping: Stopwatch<Call>,
    slept: Duration,
    /// As it was when this call was first found to be long.
    memory: Option<(Call, Memory)>,
    /// What the last look took beyond its wait, so that looks stay [`LOOK_EVERY`] apart.
    overran: Duration,
}

pub enum Finding<Call> {
    Nothing,
    /// The thread has ended, outside any call.
    Ended,
    Long {
        is_asleep: bool,
    },
    /// It loops or hangs, as the text says.
    Stuck(Call, String),
    /// It is being held, for the reason given.
    Crashed(String),
}

/// Watches the calling thread, which calls the game under `guard`, and any threads that those calls wait for.
pub fn watch_under(guard: Arc<Guard>) -> std::io::Result<Watched> {
    Ok(Watched::this_thread()?.hold_helpers(move || guard.current_call().map(|it| it.0)))
}

impl<Call: Copy + PartialEq> Lookout<Call> {
    pub fn new(thread: Watched, hung_after: Duration) -> Self {
        let (running, sleeping) = (Stopwatch::NEW, Stopwatch::NEW);
        Lookout {
            thread,
            hung_after,
            running,
            running_anywhere: Stopwatch::NEW,
            sleeping,
            slept: Duration::ZERO,
            memory: None,
            overran: Duration::ZERO,
        }
    }

    /// Waits until the next look is due, and takes it.
    pub fn look(&mut self, current_call: impl Fn() -> Option<Call>) -> Finding<Call> {
        become_watchdog();
        std::thread::sleep(LOOK_EVERY - std::mem::take(&mut self.overran));
        if let Some(how) = self.thread.crash() {
            return Finding::Crashed(how);
        }
        let Ok(user_time) = self.thread.user_time() else {
            let crashed = current_call().map(|_| Finding::Crashed("it ended its thread".into()));
            return crashed.unwrap_or(Finding::Ended);
        };
        let call = current_call();
        let finding =
            call.map_or(Finding::Nothing, |it| self.look_again(|| current_call() == Some(it)));
        if matches!(finding, Finding::Long { is_asleep: true }) {
            self.slept += LOOK_EVERY;
        }
        let (ran, waited) =
            (self.running.observe(call, user_time), self.sleeping.observe(call, self.slept));
        let all_time = self.thread.user_and_system_time().unwrap_or_default();
        let ran_anywhere = self.running_anywhere.observe(call, all_time);
        let long_call = call.filter(|_| matches!(finding, Finding::Long { .. }));
        let taken = long_call.and_then(|it| self.bytes_taken_by(it)).unwrap_or(0);
        let stuck = |after| match self.thread.helpers_crash() {
            Some(how) => {
                format!("it had not returned after {after}, and another thread has crashed: {how}")
            }
            None => format!("it had not returned after {after}"),
        };
        match call {
            Some(call) if taken >= MOST_BYTES => {
                Finding::Stuck(call, stuck(format!("taking {} MiB of memory", taken >> 20)))
            }
            Some(call) if ran >= LOOP_AFTER => {
                Finding::Stuck(call, stuck(format!("{LOOP_AFTER:?} of CPU time")))
            }
            Some(call) if ran_anywhere >= self.hung_after => {
                Finding::Stuck(call, stuck(format!("{:?}, mostly in the kernel", self.hung_after)))
            }
            Some(call) if waited >= self.hung_after => {
                Finding::Stuck(call, stuck(format!("{:?} asleep", self.hung_after)))
            }
            _ => finding,
        }
    }

    /// See [`Watched::sideline`].
    pub fn sideline(&self) -> std::io::Result<()> {
        self.thread.sideline()
    }

    /// See [`Watched::pause`].
    pub fn pause(&self) -> std::io::Result<()> {
        self.thread.pause()
    }

    fn bytes_taken_by(&mut self, call: Call) -> Option<u64> {
        let now = Memory::read(&self.thread)?;
        self.memory.take_if(|it| it.0 != call);
        Some(now.taken_since(self.memory.get_or_insert((call, now)).1))
    }

    /// A thread that has only lost its core in a call neither runs nor sleeps.
    fn look_again(&mut self, goes_on: impl Fn() -> bool) -> Finding<Call> {
        let cpu_time = |it: &Self| it.thread.cpu_time().unwrap_or_default();
        let before = cpu_time(self);
        sleep(SECOND_LOOK_AFTER);
        self.overran = SECOND_LOOK_AFTER;
        let is_asleep = goes_on() && self.thread.is_asleep();
        let has_run = cpu_time(self).saturating_sub(before) >= SECOND_LOOK_AFTER / 2;
        if (is_asleep || has_run) && goes_on() {
            Finding::Long { is_asleep }
        } else {
            Finding::Nothing
        }
    }
}

/// The kernel counts bytes only for a whole process, and page faults for each thread.
#[derive(Clone, Copy)]
struct Memory {
    bytes: u64,
    /// Of the watched thread.
    own_faults: u64,
    /// Of all other threads: no more than when `bytes` was read, and no fewer.
    other_faults: [u64; 2],
}

impl Memory {
    fn read(thread: &Watched) -> Option<Memory> {
        let least = all_page_faults()?.saturating_sub(thread.page_faults()?);
        let (bytes, own_faults) = (anonymous_memory()?, thread.page_faults()?);
        let most = all_page_faults()?.saturating_sub(own_faults);
        Some(Memory { bytes, own_faults, other_faults: [least, most] })
    }

    /// The least that the watched thread has taken. A fault brings a small page or a huge one, so its
    /// own count as small, and those of the others as huge.
    fn taken_since(self, before: Memory) -> u64 {
        let growth = self.bytes.saturating_sub(before.bytes);
        let own = self.own_faults.saturating_sub(before.own_faults) * PAGE_BYTES;
        let others = self.other_faults[1].saturating_sub(before.other_faults[0]) * HUGE_PAGE_BYTES;
        own.min(growth).max(growth.saturating_sub(others))
    }
}

/// How long one call has lasted, by one of its thread's clocks. A worker that is frozen, starved or
/// waiting for a page may be in an innocent player's step for any length of wall time.
struct Stopwatch<Call> {
    call: Option<Call>,
    clock: Duration,
    ran: Duration,
}

impl<Call: PartialEq> Stopwatch<Call> {
    const NEW: Self = Stopwatch { call: None, clock: Duration::ZERO, ran: Duration::ZERO };

    fn observe(&mut self, call: Option<Call>, clock: Duration) -> Duration {
        // A virtual machine that was paused may charge the whole pause to the thread at once.
        let gained = clock.saturating_sub(self.clock).min(LOOK_EVERY);
        let ran =
            if call.is_some() && call == self.call { self.ran + gained } else { Duration::ZERO };
        *self = Stopwatch { call, clock, ran };
        ran
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    /// Each look is the call that the worker was in, and its user time in milliseconds.
    fn is_a_loop(looks: impl IntoIterator<Item = (Option<u64>, u64)>) -> bool {
        let mut stopwatch = Stopwatch::NEW;
        let mut looks = looks.into_iter();
        looks.any(|(call, ms)| stopwatch.observe(call, Duration::from_millis(ms)) >= LOOP_AFTER)
    }

    #[test]
    fn a_call_answers_for_none_of_what_other_threads_may_have_taken() {
        let taken_mib = |mib: u64, own_faults, others| {
            let now = Memory { bytes: mib << 20, own_faults, other_faults: [others; 2] };
            now.taken_since(Memory { bytes: 0, own_faults: 0, other_faults: [0; 2] }) >> 20
        };
        assert_eq!(taken_mib(256, 8_192, 7 * 8_192), 32, "eight tables in small pages");
        assert_eq!(taken_mib(256, 8_192, 7 * 16), 32, "the other seven in huge pages");
        assert_eq!(taken_mib(256, 128, 3), 250, "a hoard in huge pages");
        assert_eq!(taken_mib(256, 65_536, 500), 256, "a hoard in small pages");
    }

    #[test]
    fn a_call_is_stuck_once_it_has_taken_much_memory() {
        let take = || std::hint::black_box(vec![1u8; 4 * MOST_BYTES as usize]);
        let ((introduce, introduced), (go, may_go)) = (channel(), channel());
        let hoarder = std::thread::spawn(move || {
            introduce.send(Watched::this_thread().unwrap()).unwrap();
            may_go.recv().unwrap();
            let _hoard = take();
            introduce.send(Watched::this_thread().unwrap()).unwrap();
            may_go.recv().ok();
        });
        let mut lookout = Lookout::new(introduced.recv().unwrap(), Duration::MAX);
        let mut why_stuck = || loop {
            match lookout.look(|| Some(1)) {
                Finding::Stuck(_, why) => break Some(why),
                Finding::Long { .. } => break None,
                _ => {}
            }
        };
        assert_eq!(why_stuck(), None);
        go.send(()).unwrap();
        introduced.recv().unwrap();
        assert!(why_stuck().is_some_and(|why| why.contains("of memory")));
        drop(go);
        hoarder.join().unwrap();
    }

    #[test]
    fn only_one_call_that_keeps_running_is_a_loop() {
        assert!(is_a_loop((0..6).map(|nth| (Some(1), nth * 10))));
        assert!(is_a_loop((0..60).map(|nth| (Some(1), nth))), "a loop on a crowded core");
        assert!(!is_a_loop((0..500).map(|_| (Some(1), 7))), "starved in a step");
        assert!(!is_a_loop([(Some(1), 0), (Some(1), 5_000), (Some(1), 5_000)]), "a paused machine");
        assert!(!is_a_loop((0..500).map(|nth| (Some(nth), nth * 10))), "busy with many steps");
        assert!(!is_a_loop((0..500).map(|nth| (None, nth * 10))), "busy in the engine");
    }
}
