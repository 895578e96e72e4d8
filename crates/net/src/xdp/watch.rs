//! An interface's own thread. It keeps the routes fresh, and finds out whether the direct path works.
//!
//! A probe would prove little: many clouds' routers answer none. So players' own frames are the test.
//! Each that the program redirects must reach a socket, and each that we send must be given back.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use super::netlink::{Changes, Link, Netlink};
use super::survey::{Survey, survey};
use crate::LinkState;
use crate::frames::Queues;
use crate::sys::bpf::Counts;

const TICK: Duration = Duration::from_millis(250);
/// The kernel does not announce every change, and an unanswered gateway must be asked for again.
const SURVEY_EVERY: Duration = Duration::from_secs(1);
/// However many routes a machine has, and however often they change, surveys take this share of a core.
const REST_PER_SURVEY: u32 = 50;
/// The counts are not read at one instant, so one look can miss a frame.
const LOOKS_TO_CONVICT: u32 = 2;
/// A server that is unfit is sent little. If no more frames are lost for so many looks, it tries again.
const LOOKS_TO_FORGIVE: u32 = 120;

/// Is told news for the log: `Err` if an operator should act on it.
pub(super) type Tell = Box<dyn Fn(Result<&str, &str>) + Send>;

pub(super) struct Watch {
    pub queues: Weak<Queues>,
    pub netlink: Netlink,
    pub name: String,
    pub index: u32,
    pub ours: Ipv4Addr,
    /// By queue.
    pub redirected: Arc<Counts>,
    pub tell: Tell,
}

/// What the thread has found so far.
#[derive(Default)]
struct Findings {
    /// What is wrong with the interface itself.
    fault: Option<LinkState>,
    detour: Option<String>,
    /// For each queue, inward and outward.
    flows: Vec<[Flow; 2]>,
}

impl Watch {
    /// Looks once, and starts the thread, which ends soon after the queues are dropped.
    pub fn start(mut self) -> io::Result<()> {
        let (changes, mut found) = (Changes::open()?, Findings::default());
        self.survey(&mut found)?;
        self.judge(&found);
        let run = move || {
            let (mut counted_at, mut surveyed_at) = (Instant::now(), Instant::now());
            let (mut rest, mut has_changed) = (Duration::ZERO, false);
            while self.queues.strong_count() > 0 {
                match has_changed {
                    true => {
                        std::thread::sleep(TICK.min(rest.saturating_sub(surveyed_at.elapsed())))
                    }
                    false => has_changed = changes.wait(TICK),
                }
                let due = if has_changed { rest } else { rest.max(SURVEY_EVERY) };
                if surveyed_at.elapsed() >= due {
                    let began = crate::thread::cpu_time();
                    // If it fails, the old routes stay until the next.
                    _ = self.survey(&mut found);
                    rest = REST_PER_SURVEY * (crate::thread::cpu_time() - began);
                    (surveyed_at, has_changed) = (Instant::now(), false);
                }
                if counted_at.elapsed() >= TICK {
                    self.count(&mut found);
                    counted_at = Instant::now();
                }
                self.judge(&found);
            }
        };
        std::thread::Builder::new().name("xdp".into()).spawn(run).map(drop)
    }

    fn survey(&mut self, found: &mut Findings) -> io::Result<()> {
        let links = self.netlink.links()?;
        found.fault = match links.iter().find(|it| it.index == self.index) {
            None => Some(LinkState::Gone),
            Some(Link { has_carrier: false, .. }) => Some(LinkState::NoCarrier),
            Some(_) => None,
        };
        let Survey { routes, detour } = match found.fault {
            None => survey(&mut self.netlink, (self.index, self.ours), &links)?,
            Some(_) => Survey::all_through_kernel(),
        };
        self.queues.upgrade().inspect(|it| it.set_routes(routes));
        if let Some(why) = detour.as_ref().filter(|_| detour != found.detour) {
            let name = &self.name;
            (self.tell)(Err(&format!(
                "replies go through the kernel, and not by AF_XDP on {name}: {why}"
            )));
        }
        found.detour = detour;
        Ok(())
    }

    fn count(&self, found: &mut Findings) {
        let Some(queues) = self.queues.upgrade() else { return };
        found.flows.resize_with(queues.read(), Default::default);
        for (queue, [inward, outward]) in found.flows.iter_mut().enumerate() {
            // This comes first, so that a frame which it counts has had time to arrive.
            let Ok(redirected) = self.redirected.get(queue as u32) else { continue };
            let progress = queues.progress(queue);
            inward.look(redirected, progress.arrived);
            outward.look(progress.starved, progress.completed);
        }
    }

    fn judge(&self, found: &Findings) {
        let is_stuck = |way: usize| found.flows.iter().any(|it| it[way].is_stuck());
        let state = match found.fault {
            Some(fault) => fault,
            None if is_stuck(0) => LinkState::NotReceiving,
            None if is_stuck(1) => LinkState::NotSending,
            None => LinkState::Up,
        };
        let Some(queues) = self.queues.upgrade().filter(|it| it.link() != Some(state)) else {
            return;
        };
        queues.set_link(state);
        match state {
            LinkState::Up => (self.tell)(Ok(&format!("AF_XDP is up on {}", self.name))),
            _ => {
                (self.tell)(Err(&format!("AF_XDP is down on {}: {}", self.name, state.describe())))
            }
        }
    }
}

/// Whether frames get through one queue, in one direction.
#[derive(Default)]
struct Flow {
    last: Option<(u64, u64)>,
    /// Since anything last got through: the looks that found new tries, and those since the last such.
    in_vain: u32,
    quiet: u32,
}

impl Flow {
    /// Takes two counts, of which only the changes matter.
    fn look(&mut self, tried: u64, passed: u64) {
        let Some(last) = self.last.replace((tried, passed)) else { return };
        (self.in_vain, self.quiet) = match (tried != last.0, passed != last.1) {
            (true, false) => (LOOKS_TO_CONVICT.min(self.in_vain + 1), 0),
            (false, false) if self.quiet < LOOKS_TO_FORGIVE => (self.in_vain, self.quiet + 1),
            _ => (0, 0),
        };
    }

    fn is_stuck(&self) -> bool {
        self.in_vain == LOOKS_TO_CONVICT
    }
}

#[test]
fn a_flow_is_stuck_from_the_second_try_in_vain_until_a_frame_passes_or_all_is_long_quiet() {
    let mut flow = Flow::default();
    let mut look = |tried, passed| {
        flow.look(tried, passed);
        flow.is_stuck()
    };
    assert_eq!([look(9, 0), look(10, 0), look(10, 0), look(11, 0)], [false, false, false, true]);
    assert_eq!([look(12, 1), look(13, 1), look(14, 1)], [false, false, true]);
    assert!((0..LOOKS_TO_FORGIVE).all(|_| look(14, 1)));
    assert!(!look(14, 1));
}
