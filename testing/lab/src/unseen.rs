//! The faults that an operator is to carry out beside `load`, until the status bears them out.

use std::time::Duration;

use surefoot_load::Scenario;
use surefoot_load::scenario::{Action, Fault, Target};
use surefoot_node::status::{Condition, ServerStatus};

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
        [before, after]: [&[ServerStatus]; 2],
    ) {
        let is_up = |it: &&ServerStatus| it.loads.iter().any(|it| it.condition != Condition::Down);
        let process = |it: &ServerStatus| (it.member.id.0, it.member.incarnation);
        let still_up = Vec::from_iter(after.iter().filter(is_up).map(process));
        let were_up = before.iter().filter(is_up).map(process);
        for (server, _) in were_up.filter(|it| !still_up.contains(it)) {
            self.bear_out((scenario, struck), now, server, |_| true);
        }
        let has_restarted = |(server, incarnation): &(u16, _)| {
            before.iter().map(process).any(|it| it.0 == *server && it.1 != *incarnation)
        };
        // The map can name a new process before gossip says that it is up.
        for (server, _) in after.iter().map(process).filter(has_restarted) {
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

#[cfg(test)]
mod tests {
    use surefoot_node::map::{Incarnation, Member, ServerId};
    use surefoot_node::status::Load;

    use super::*;

    #[test]
    fn a_restart_is_seen_though_the_new_process_first_shows_as_down() {
        let faults = "[{ at_s = 1, action = 'kill' }, { at_s = 9, action = 'restart' }]";
        let scenario: Scenario = format!("duration_s = 20\nfault = {faults}").parse().unwrap();
        let server = |incarnation, condition| {
            let (id, incarnation) = (ServerId(1), Incarnation(incarnation));
            let (zone, admin, workers) = (String::new(), ([127, 0, 0, 1], 1).into(), vec![]);
            let member =
                Member { id, incarnation, zone, admin, workers, departures: Default::default() };
            [ServerStatus {
                member,
                loads: vec![Load { condition, ..Load::default() }],
                rounds: vec![],
            }]
        };
        let (mut unseen, mut before) = (Unseen::of(&scenario), server(1, Condition::Fit));
        for (second, incarnation, left) in [(1, 1, &[1][..]), (9, 1, &[1]), (9, 2, &[])] {
            let after = server(incarnation, Condition::Down);
            unseen.look((&scenario, &[]), Duration::from_secs(second), [&before, &after]);
            assert_eq!(unseen.0, left);
            before = after;
        }
    }
}
