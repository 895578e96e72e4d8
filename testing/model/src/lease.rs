//! A model of the lease against a takeover without proof, while servers join, leave, return and
//! are retired.
//!
//! It has no clock. It asks that once the takeover has begun its wait, no round of questions can
//! renew the old leader's lease. An answer that waits for such a round is then never given.
//! The leader may choose any quorum, so no way of counting the servers in service can break that.

use stateright::{Model, Property};

const LEADER: Servers = 1;

/// A bit for each server.
type Servers = u8;

/// A rule left out on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The takeover does not count retired servers as unaware.
    RetiredAreForgotten,
    /// The leader may hear of a retirement, and not of a loss that was accepted before it.
    RetirementOvertakesLoss,
    /// The leader may go below the quorum that it has gossiped.
    QuorumFalls,
    /// The takeover counts only the servers that have left and not returned.
    ReturnsAreForgotten,
    /// The leader may hear of a departure, and not of a loss that was accepted before it.
    DepartureOvertakesLoss,
}

/// The rules, perhaps with a flaw.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// How many may start, up to eight.
    pub servers: u8,
    /// How often any may leave, in all.
    pub departures: u8,
    /// The rule that is left out.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    registered: Servers,
    retired: Servers,
    left: Servers,
    /// Of each server.
    departures: [u8; 8],
}

/// Everything that is true at one moment. The old leader never hears of its loss, since it would
/// then renew nothing. A server that is retired may still run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    coordinator: Map,
    leader: Map,
    /// The leader's quorum while nobody has left, with the retirements that it has counted.
    full: u32,
    /// The last that the operator has heard of its quorum, with the retirements and departures.
    gossiped: u32,
    /// The map as it was when the loss was accepted, and how many servers may stay unaware of that.
    loss: Option<(Map, u32)>,
    aware: Servers,
    is_waiting: bool,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next server starts.
    Register,
    /// The operator retires a server.
    Retire(Servers),
    /// A server leaves. An earlier process with its ID may still run.
    Leave(Servers),
    /// It starts again.
    Return(Servers),
    /// The leader hears whether a server has left, and how often.
    HearOfDeparture(Servers),
    /// The leader hears that a server has started.
    HearOfStart(Servers),
    /// The leader counts a retirement.
    HearOfRetirement(Servers),
    /// The leader finds so many servers in service.
    Count(u32),
    /// The operator hears of the leader's quorum.
    Gossip,
    /// The operator accepts the leader's loss.
    AcceptLoss,
    /// A server hears of that.
    HearOfLoss(Servers),
    /// The takeover begins its wait.
    Wait,
}

impl Map {
    fn members(self) -> Servers {
        self.registered & !self.retired & !self.left
    }

    fn departures(self) -> u32 {
        self.departures.into_iter().map(u32::from).sum()
    }

    fn promise_for(self, servers: u32) -> u32 {
        servers.min(self.members().count_ones()) / 2 + 1 + self.retired.count_ones()
    }
}

impl State {
    fn promised(&self) -> u32 {
        self.full.min(self.leader.promise_for(u32::MAX))
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let map = Map { registered: 0b11, ..Map::default() };
        vec![State { coordinator: map, leader: map, full: 2, gossiped: 2, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Register, Step::Gossip, Step::AcceptLoss, Step::Wait]);
        steps.extend([2, 4, 6].map(Step::Count));
        for step in [Step::Retire, Step::HearOfStart, Step::HearOfRetirement, Step::HearOfLoss] {
            steps.extend((1..self.servers).map(|server| step(1 << server)));
        }
        for step in [Step::Leave, Step::Return, Step::HearOfDeparture] {
            steps.extend((1..self.servers).map(|server| step(1 << server)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, map) = (*state, state.coordinator);
        match step {
            Step::Register => {
                let server = (map.registered + 1) % (1 << self.servers);
                next.coordinator.registered |= server;
                // A server reads the map when it starts.
                next.aware |= state.loss.map_or(0, |_| server);
            }
            Step::Retire(server) => next.coordinator.retired |= server & map.registered,
            Step::Leave(server) if map.departures() < self.departures.into() => {
                next.coordinator.left |= Some(server & map.members()).filter(|it| *it != 0)?;
                next.coordinator.departures[server.ilog2() as usize] += 1;
            }
            Step::Leave(_) => {}
            Step::Return(server) => {
                next.coordinator.left &= !server;
                next.aware |= state.loss.map_or(0, |_| server & map.left);
            }
            Step::HearOfDeparture(server) => {
                // A peer may tell it of a return at any time.
                let overtakes =
                    self.flaw == Some(Flaw::DepartureOvertakesLoss) || map.left & server == 0;
                let known = state.loss.filter(|_| !overtakes).map_or(map, |(then, _)| then);
                let at = server.ilog2() as usize;
                next.leader.left = state.leader.left & !server | known.left & server;
                next.leader.departures[at] = known.departures[at];
            }
            Step::HearOfStart(server) => next.leader.registered |= server & map.registered,
            Step::HearOfRetirement(server) => {
                let loss = state.loss.filter(|_| self.flaw != Some(Flaw::RetirementOvertakesLoss));
                next.leader.retired |= server & loss.map_or(map, |(then, _)| then).retired;
            }
            Step::Count(servers) => {
                let least = if self.flaw == Some(Flaw::QuorumFalls) { 0 } else { state.full };
                next.full = least.max(state.leader.promise_for(servers));
            }
            Step::Gossip if state.loss.is_none() => {
                next.gossiped = state.promised() + state.leader.departures()
            }
            Step::Gossip => {}
            Step::AcceptLoss => _ = next.loss.get_or_insert((map, state.gossiped - 1)),
            Step::HearOfLoss(server) => {
                next.aware |= state.loss.map(|_| server & map.registered)?
            }
            Step::Wait => {
                // It has heard of every retirement that came before the loss, and perhaps of no more.
                let (then, may_be_unaware) = state.loss?;
                let gone = match self.flaw {
                    Some(Flaw::RetiredAreForgotten) => then.departures(),
                    Some(Flaw::ReturnsAreForgotten) => (then.retired | then.left).count_ones(),
                    _ => then.retired.count_ones() + then.departures(),
                };
                let unaware = map.registered & !then.retired & !then.left & !state.aware;
                next.is_waiting |= unaware.count_ones() + gone <= may_be_unaware;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no renewal after the wait has begun", |_, state: &State| {
                // The leader may know a server that has left by an earlier process, which still runs.
                let then = state.loss.map_or(state.coordinator, |(then, _)| then);
                let is_stale = |at: &usize| state.leader.departures[*at] < then.departures[*at];
                let earlier: Servers = (0..8).filter(is_stale).map(|at| 1 << at).sum();
                let agreeing = LEADER | (state.leader.members() & (!state.aware | earlier));
                let quorum = state.promised().saturating_sub(state.leader.retired.count_ones());
                !state.is_waiting || agreeing.count_ones() < quorum
            }),
            Property::sometimes(
                "a takeover waits after half are gone",
                |bounds: &Self, state: &State| {
                    let Map { retired, left, .. } = state.leader;
                    let gone = if bounds.departures > 0 { left } else { retired };
                    state.is_waiting && 2 * gone.count_ones() >= bounds.servers.into()
                },
            ),
        ]
    }
}
