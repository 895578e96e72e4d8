//! The faults that an operator is to carry out beside `load`, until the status bears them out.

use std::time::Duration;

use surefoot_load::Scenario;
use surefoot_load::scenario::{Action, Fault, Target};
use surefoot_node::status::{Condition, ServerStatus};
use surefoot_server::api::ClusterStatus;

/// A shorter pause can fall between two looks at the status.
const SURE_TO_SHOW: Duration = Duration::from_secs(2);
/// An operator may be this early.
const SLACK: Duration = Duration::from_secs(2);

/// By their numbers in the scenario.
pub struct Unseen(pub Vec<usize>);

/// Whether the status would show that this fault has taken a server away.
pub fn must_show(scenario: &Scenario, fault: &Fault) -> bool {
    let takes_away = match fault.action {
        Action::Kill | Action::AwaitCrash | Action::Stop | Action::Restart => true,
        Action::Pause => fault.lasts().is_none_or(|it| it >= SURE_TO_SHOW),
        _ => false,
    };
    takes_away && hits_a_server(scenario, fault)
}

fn hits_a_server(scenario: &Scenario, fault: &Fault) -> bool {
    match &fault.target {
        Target::Same(id) => {
            scenario.faults.iter().any(|it| it.id == *id && hits_a_server(scenario, it))
        }
        Target::Relay | Target::View | Target::Store | Target::Coordinator => false,
        _ => true,
    }
}

impl Unseen {
    pub fn of(scenario: &Scenario) -> Unseen {
        let all = 0..scenario.faults.len();
        Unseen(all.filter(|it| must_show(scenario, &scenario.faults[*it])).collect())
    }

    /// Takes two successive statuses. `struck` names the servers of some faults, and others may hit any.
    pub fn look(
        &mut self,
        (scenario, struck): (&Scenario, &[(String, u16)]),
        now: Duration,
        [before, after]: [&ClusterStatus; 2],
    ) {
        let is_up = |it: &&ServerStatus| it.loads.iter().any(|it| it.condition != Condition::Down);
        let process = |it: &ServerStatus| (it.member.id.0, it.member.incarnation);
        let still_up = Vec::from_iter(after.servers.iter().filter(is_up).map(process));
        let were_up = before.servers.iter().filter(is_up).map(process);
        for (server, _) in were_up.filter(|it| !still_up.contains(it)) {
            self.bear_out((scenario, struck), now, server, |_| true);
        }
        let has_restarted = |(server, incarnation): &(u16, _)| {
            before.servers.iter().map(process).any(|it| it.0 == *server && it.1 != *incarnation)
        };
        for (server, _) in still_up.into_iter().filter(has_restarted) {
            self.bear_out((scenario, struck), now, server, |it| it.action == Action::Restart);
        }
    }

    fn bear_out(
        &mut self,
        (scenario, struck): (&Scenario, &[(String, u16)]),
        now: Duration,
        server: u16,
        fits: impl Fn(&Fault) -> bool,
    ) {
        self.0.retain(|index| {
            let fault = &scenario.faults[*index];
            let mut named = struck.iter().filter(|(id, _)| *id == fault.id).peekable();
            let may_hit = named.peek().is_none() || named.any(|(_, it)| *it == server);
            !(may_hit && fits(fault) && fault.at() <= now + SLACK)
        });
    }
}
