//! The servers' own roll call, run in every order against a coordinator that is restored.
//!
//! The coordinator is a list of writes, and a restore cuts it short at any point. Each server reads
//! the list at its own pace. A server that knows of a lost write only stays away: safety must not rest
//! on its objection. No operator speaks.

use stateright::{Checker, HasDiscoveries, Model, Property};
use surefoot_coordinator::roll_call::{ASK_EVERY, Doubt, Post, Question, RollCall, remembers};
use surefoot_game::Time;
use surefoot_node::map::{Departures, Incarnation, Member, Ports, ServerId};

const NO_LOSS_IS_BELIEVED: &str = "nobody is sure of a coordinator that has lost a used grant";

/// A rule left out on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// A server that has crashed says that it remembers.
    UnsealedFileVouches,
    /// A server asks the same question after a break.
    NonceIsKept,
    /// Questions from before our own count.
    CopiedQuestionsCount,
    /// A member speaks to a server of which it has not heard.
    StrangersAreAnswered,
    /// One member that is absent, or has lost its disk, is not waited for.
    AllButOneSuffice,
    /// A member speaks to a server of whose return it has not heard.
    ReturnsAreNotCounted,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    /// The servers that are members at first, and sure. One more may join.
    founders: usize,
    /// Crashes, orderly stops and broken connections, besides the restore.
    faults: u8,
    /// How many the coordinator takes after the founding.
    writes: usize,
    /// Whether the last founder has left, or any but the first may leave.
    departures: Leaving,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Leaving {
    Never,
    Later,
    AtFirst,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Write {
    Member(ServerId, Incarnation, Departures),
    Post(Post),
    /// Any change of a shard's placement. It is used once its maker has read it.
    Grant {
        by: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    process: Option<RollCall>,
    is_connected: bool,
    /// How many writes it has read. A sealed file keeps this, and a crash loses it.
    read: usize,
    nonces: u64,
    has_crashed: bool,
    knows_better: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    writes: Vec<Write>,
    servers: Vec<Server>,
    faults: u8,
    written: usize,
    is_restored: bool,
    has_lost_a_grant: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Start(usize),
    Read(usize),
    /// It writes what its roll call says, or repeats its question.
    Post(usize),
    Grant(usize),
    Break(usize),
    Reconnect(usize),
    Stop(usize),
    /// It stops, and writes its departure.
    Leave(usize),
    Crash(usize),
    /// Only so many writes are left.
    Restore(usize),
}

impl State {
    fn version(&self, is_key: impl Fn(&Write) -> bool) -> u32 {
        self.writes.iter().filter(|it| is_key(it)).count() as u32
    }

    fn record(&self, at: usize) -> Option<Member> {
        self.writes.iter().rev().find_map(|write| match *write {
            Write::Member(id, incarnation, departures) if usize::from(id.0) == at => {
                Some(member(id, incarnation, departures))
            }
            _ => None,
        })
    }

    /// The first founder stays, as the members of a replica set do.
    fn leave(&mut self, at: usize) -> Option<()> {
        let last = self.record(at).filter(|_| at > 0 && self.is_sure(at))?.departure();
        self.writes.push(Write::Member(last.id, last.incarnation, last.departures));
        self.end(at, true)
    }

    fn start(&mut self, at: usize, flaw: Option<Flaw>) -> Option<()> {
        let (id, before) = (ServerId(at as u16), self.record(at));
        let starts = before.as_ref().map_or(0, |it| it.incarnation.0);
        let departures = before.as_ref().map(|it| it.departures.ended()).unwrap_or_default();
        self.writes.push(Write::Member(id, Incarnation(starts + 1), departures));
        let server = Some(&mut self.servers[at]).filter(|it| it.process.is_none())?;
        let is_sealed =
            !server.has_crashed || starts == 0 || flaw == Some(Flaw::UnsealedFileVouches);
        let sealed_by = is_sealed.then_some(Incarnation(starts));
        let remembers = remembers(Incarnation(starts + 1), sealed_by, before.as_ref());
        server.process = Some(RollCall::new(id, Incarnation(starts + 1), remembers, 0));
        server.read = 0;
        self.connect(at, flaw)
    }

    fn connect(&mut self, at: usize, flaw: Option<Flaw>) -> Option<()> {
        let server =
            Some(&mut self.servers[at]).filter(|it| !it.is_connected && !it.knows_better)?;
        server.nonces += u64::from(flaw != Some(Flaw::NonceIsKept));
        server.process.as_mut()?.handle_break(100 * at as u64 + server.nonces);
        server.is_connected = true;
        // A snapshot is heard as a whole.
        while self.hear(at, flaw).is_some() {}
        self.servers[at].process.as_mut()?.poll(Time(0));
        Some(())
    }

    fn hear(&mut self, at: usize, flaw: Option<Flaw>) -> Option<()> {
        let server = Some(&mut self.servers[at]).filter(|it| it.is_connected)?;
        let (roll_call, heard) = (server.process.as_mut()?, self.writes.get(..=server.read)?);
        let is_first_start = |it: &&Write| matches!(it, Write::Member(_, Incarnation(1), _));
        let servers = heard.iter().filter(is_first_start).count();
        match heard[server.read].clone() {
            Write::Member(id, incarnation, mut departures) => {
                departures.returns *= u32::from(flaw != Some(Flaw::ReturnsAreNotCounted));
                roll_call.handle_member(&member(id, incarnation, departures));
            }
            Write::Post(Post::Question(id, version, question))
                if flaw == Some(Flaw::StrangersAreAnswered) =>
            {
                roll_call.handle_post(Post::Question(
                    id,
                    version,
                    Question { servers, ..question },
                ));
            }
            Write::Post(post) => roll_call.handle_post(post),
            Write::Grant { .. } => {}
        }
        for write in heard.iter().filter(|_| flaw == Some(Flaw::CopiedQuestionsCount)) {
            if let Write::Post(question @ Post::Question(..)) = write {
                roll_call.handle_post(question.clone());
            }
        }
        server.read += 1;
        Some(())
    }

    fn read(&mut self, at: usize, flaw: Option<Flaw>) -> Option<()> {
        self.hear(at, flaw)?;
        let roll_call = self.servers[at].process.as_mut()?;
        let lacks_one =
            |it: Doubt| it.absent.len() + it.forgetful.len() == 1 && !it.vouchers.is_empty();
        if flaw == Some(Flaw::AllButOneSuffice) && roll_call.doubt().is_some_and(lacks_one) {
            roll_call.take_operators_word();
        }
        roll_call.poll(Time(0));
        Some(())
    }

    fn post(&mut self, at: usize) -> Option<()> {
        let server = Some(&self.servers[at]).filter(|it| it.is_connected)?;
        let post = server.process.clone()?.poll(ASK_EVERY.into())?;
        let (version, found) = match &post {
            Post::Question(id, version, _) => (
                version,
                self.version(
                    |it| matches!(it, Write::Post(Post::Question(same, ..)) if same == id),
                ),
            ),
            Post::Answer(version, _) => {
                (version, self.version(|it| matches!(it, Write::Post(Post::Answer(..)))))
            }
            Post::Objection(..) => unreachable!("a roll call makes no objection"),
        };
        (*version == found + 1).then(|| self.writes.push(Write::Post(post)))
    }

    fn is_sure(&self, at: usize) -> bool {
        let server = &self.servers[at];
        server.is_connected && server.process.as_ref().is_some_and(RollCall::is_sure)
    }

    fn end(&mut self, at: usize, seals: bool) -> Option<()> {
        let server = &mut self.servers[at];
        server.has_crashed = !(server.process.take()?.remembers() && seals);
        server.is_connected = false;
        if !seals {
            // A grant that it has used stays used.
            let used = self.writes.iter_mut().take(std::mem::take(&mut server.read));
            used.filter(|it| **it == Write::Grant { by: at }).for_each(|it| *it = USED_GRANT);
            server.knows_better = false;
        }
        Some(())
    }

    fn restore(&mut self, kept: usize) {
        let lost = Vec::from_iter((kept..).zip(self.writes.split_off(kept)));
        self.has_lost_a_grant = lost.iter().any(|(index, write)| match write {
            Write::Grant { by } => self.servers.get(*by).is_none_or(|it| it.read > *index),
            _ => false,
        });
        for server in &mut self.servers {
            // A file has only the members and the placements.
            let is_kept = |it: &Write| server.process.is_some() || !matches!(it, Write::Post(_));
            server.knows_better = lost.iter().any(|(at, it)| *at < server.read && is_kept(it));
            (server.is_connected, server.read) = (false, server.read.min(kept));
        }
        self.is_restored = true;
    }
}

const USED_GRANT: Write = Write::Grant { by: usize::MAX };

fn member(id: ServerId, incarnation: Incarnation, departures: Departures) -> Member {
    let address = ([127, 0, 0, 1], 1).into();
    let workers = vec![Ports { players: address, players_ipv6: None, peers: address }];
    Member { id, incarnation, zone: String::new(), admin: address, workers, departures }
}

impl Bounds {
    /// The founders have vouched together, and have read everything.
    fn founded(&self) -> State {
        let servers = vec![Server::default(); self.founders + 1];
        let mut state = State { servers, ..State::default() };
        let catch_up = |state: &mut State| {
            (0..self.founders).for_each(|at| while state.read(at, None).is_some() {});
        };
        (0..self.founders).for_each(|at| state.start(at, None).expect("it is stopped"));
        for at in (0..self.founders).chain([0]) {
            catch_up(&mut state);
            state.post(at).expect("it has something to say");
        }
        catch_up(&mut state);
        assert!((0..self.founders).all(|at| state.is_sure(at)));
        if self.departures == Leaving::AtFirst {
            state.leave(self.founders - 1).expect("it is sure");
            catch_up(&mut state);
            state.servers.truncate(self.founders);
        }
        state
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.founded()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let everyone = |step: fn(usize) -> Step| (0..state.servers.len()).map(step);
        steps.extend(everyone(Read).chain(everyone(Reconnect)));
        if state.written < self.writes {
            steps.extend(everyone(Start).chain(everyone(Post)));
        }
        if state.faults < self.faults {
            steps.extend(everyone(Break).chain(everyone(Stop)).chain(everyone(Crash)));
            steps.extend(everyone(Leave).filter(|_| self.departures != Leaving::Never));
        }
        if !state.is_restored {
            // One grant is enough to lose.
            let may_grant = state.version(|it| matches!(it, Write::Grant { .. })) == 0;
            steps.extend(everyone(Grant).filter(|_| may_grant));
            let founded = state.writes.len() - state.written - usize::from(!may_grant);
            steps.extend((founded..=state.writes.len()).map(Restore));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Start(at) => next.start(at, self.flaw)?,
            Step::Read(at) => next.read(at, self.flaw)?,
            Step::Post(at) => next.post(at)?,
            Step::Grant(by) => next.is_sure(by).then(|| next.writes.push(Write::Grant { by }))?,
            Step::Break(at) => std::mem::take(&mut next.servers[at].is_connected).then_some(())?,
            Step::Reconnect(at) => next.connect(at, self.flaw)?,
            Step::Stop(at) => next.end(at, true)?,
            Step::Leave(at) => next.leave(at)?,
            Step::Crash(at) => next.end(at, false)?,
            Step::Restore(kept) => next.restore(kept),
        }
        next.written +=
            usize::from(matches!(step, Step::Start(_) | Step::Post(_) | Step::Leave(_)));
        next.faults += u8::from(matches!(
            step,
            Step::Break(_) | Step::Stop(_) | Step::Leave(_) | Step::Crash(_)
        ));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_anyone_sure(state: &State) -> bool {
            (0..state.servers.len()).any(|at| state.is_sure(at))
        }
        vec![
            Property::always(NO_LOSS_IS_BELIEVED, |_, state: &State| {
                !(state.has_lost_a_grant && is_anyone_sure(state))
            }),
            Property::sometimes("the members vouch after a restart", |_, state: &State| {
                state.is_restored && is_anyone_sure(state)
            }),
            Property::sometimes("a server that has crashed is answered", |_, state: &State| {
                (0..state.servers.len())
                    .any(|at| state.servers[at].has_crashed && state.is_sure(at))
            }),
        ]
    }
}

const ONE_FOUNDER: Bounds =
    Bounds { founders: 1, faults: 2, writes: 6, departures: Leaving::Never, flaw: None };
const TWO_FOUNDERS: Bounds =
    Bounds { founders: 2, faults: 1, writes: 4, departures: Leaving::Later, flaw: None };
const ONE_HAS_LEFT: Bounds = Bounds { founders: 2, departures: Leaving::AtFirst, ..ONE_FOUNDER };

#[test]
fn no_server_believes_a_coordinator_that_has_lost_a_grant() {
    for bounds in [ONE_FOUNDER, TWO_FOUNDERS, ONE_HAS_LEFT] {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = bounds.checker().threads(threads).spawn_dfs().join();
        println!("{bounds:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_of_the_roll_call_is_needed() {
    for (flaw, bounds) in [
        (Flaw::UnsealedFileVouches, ONE_FOUNDER),
        (Flaw::StrangersAreAnswered, ONE_FOUNDER),
        (Flaw::NonceIsKept, TWO_FOUNDERS),
        (Flaw::CopiedQuestionsCount, TWO_FOUNDERS),
        (Flaw::AllButOneSuffice, TWO_FOUNDERS),
        (Flaw::ReturnsAreNotCounted, ONE_HAS_LEFT),
    ] {
        let checker = Bounds { flaw: Some(flaw), ..bounds }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        assert!(checker.discovery(NO_LOSS_IS_BELIEVED).is_some(), "{flaw:?} does no harm");
    }
}
