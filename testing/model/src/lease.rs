//! A model of the lease against a takeover without proof, while servers join and are retired.
//!
//! It has no clock. It asks that once the takeover has begun its wait, no round of questions can
//! renew the old leader's lease. An answer that waits for such a round is then never given.
//! The leader may choose any quorum, so no way of counting the servers in service can break that.

use stateright::{Model, Property};

const SERVERS: u8 = 6;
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
}

/// The rules, perhaps with a flaw.
#[derive(Clone, Copy, Debug)]
pub struct Leases(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    registered: Servers,
    retired: Servers,
}

/// Everything that is true at one moment. The old leader never hears of its loss, since it would
/// then renew nothing. A server that is retired may still run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    coordinator: Map,
    leader: Map,
    /// The leader's quorum, with the retirements that it has counted.
    promised: u32,
    /// The last that the operator has heard of that.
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
        self.registered & !self.retired
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let map = Map { registered: 0b11, retired: 0 };
        vec![State { coordinator: map, leader: map, promised: 2, gossiped: 2, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Register, Step::Gossip, Step::AcceptLoss, Step::Wait]);
        steps.extend([2, 4, 6].map(Step::Count));
        for step in [Step::Retire, Step::HearOfStart, Step::HearOfRetirement, Step::HearOfLoss] {
            steps.extend((1..SERVERS).map(|server| step(1 << server)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, map) = (*state, state.coordinator);
        match step {
            Step::Register => {
                let server = (map.registered + 1) % (1 << SERVERS);
                next.coordinator.registered |= server;
                // A server reads the map when it starts.
                next.aware |= state.loss.map_or(0, |_| server);
            }
            Step::Retire(server) => next.coordinator.retired |= server & map.registered,
            Step::HearOfStart(server) => next.leader.registered |= server & map.registered,
            Step::HearOfRetirement(server) => {
                let loss = state.loss.filter(|_| self.0 != Some(Flaw::RetirementOvertakesLoss));
                next.leader.retired |= server & loss.map_or(map, |(then, _)| then).retired;
            }
            Step::Count(servers) => {
                let servers = servers.min(state.leader.members().count_ones());
                let least = if self.0 == Some(Flaw::QuorumFalls) { 0 } else { state.promised };
                next.promised = least.max(servers / 2 + 1 + state.leader.retired.count_ones());
            }
            Step::Gossip if state.loss.is_none() => next.gossiped = state.promised,
            Step::Gossip => {}
            Step::AcceptLoss => _ = next.loss.get_or_insert((map, state.gossiped - 1)),
            Step::HearOfLoss(server) => {
                next.aware |= state.loss.map(|_| server & map.registered)?
            }
            Step::Wait => {
                // It has heard of every retirement that came before the loss, and perhaps of no more.
                let (then, may_be_unaware) = state.loss?;
                let unaware = match self.0 {
                    Some(Flaw::RetiredAreForgotten) => map.members() & !state.aware,
                    _ => (map.registered & !state.aware) | then.retired,
                };
                next.is_waiting |= unaware.count_ones() <= may_be_unaware;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no renewal after the wait has begun", |_, state: &State| {
                let agreeing = LEADER | (state.leader.members() & !state.aware);
                let quorum = state.promised.saturating_sub(state.leader.retired.count_ones());
                !state.is_waiting || agreeing.count_ones() < quorum
            }),
            Property::sometimes("a takeover waits after half are retired", |_, state: &State| {
                state.is_waiting && state.leader.retired.count_ones() >= 3
            }),
        ]
    }
}
