//! Which peers a server turns to about facts.

use std::cmp::Reverse;

use surefoot_node::map::ServerId;
use surefoot_node::rank::Rank;
use surefoot_node::status::{Condition, Load};

use crate::hub::Hub;

/// Those in other zones come first, and then those that follow this server. `None` if its worker is stuck.
pub async fn that_are_up(hub: &Hub) -> Option<Vec<ServerId>> {
    let servers = hub.recent_servers().await?;
    let up = servers.iter().filter(|it| can_answer(&it.loads));
    let mut peers = Vec::from_iter(up.map(|it| &it.member).filter(|it| it.id != hub.me.id));
    peers.sort_by_key(|it| (it.zone == hub.me.zone, it.id < hub.me.id));
    Some(peers.iter().map(|it| it.id).collect())
}

/// A server that hears nobody may still be heard, and is of no more use than a dead one.
fn can_answer(workers: &[Load]) -> bool {
    workers.iter().any(|it| !matches!(it.condition, Condition::Down | Condition::CutOffFromPeers))
}

/// The writer, unless that is this server. Servers that disagree only race more.
pub async fn writer(hub: &Hub) -> Option<ServerId> {
    let servers = hub.recent_servers().await?;
    let loads = servers.iter().flat_map(|it| it.loads.iter().map(|load| (it.member.id, load)));
    best(loads).filter(|it| *it != hub.me.id)
}

/// The first of the fit servers that are best placed to commit a change.
fn best<'a>(loads: impl Iterator<Item = (ServerId, &'a Load)>) -> Option<ServerId> {
    // While all lack the coordinator, their ranks hide which also lack the store or the date.
    let demerits = |(id, load): &(ServerId, &Load)| {
        (!load.store.is_reached(), load.lacks_date, Reverse(load.as_leader()), *id)
    };
    let fit = loads.filter(|(_, load)| load.as_leader() > Rank::LastResort);
    fit.min_by_key(demerits).map(|(id, _)| id)
}

#[cfg(test)]
mod tests {
    use surefoot_node::status::StoreHealth;

    use super::*;

    #[test]
    fn nobody_waits_for_the_word_of_a_deaf_server() {
        let can = |condition| can_answer(&[Load { condition, ..Load::default() }]);
        assert!(!can(Condition::CutOffFromPeers) && !can(Condition::Down));
        assert!(can(Condition::CutOffFromStore) && can(Condition::Reconnected));
    }

    #[test]
    fn a_fit_server_that_would_refuse_every_change_is_passed_over() {
        for lacks_coordinator in [false, true] {
            let fit = Load { condition: Condition::Fit, lacks_coordinator, ..Load::default() };
            let (store, lacks_date) = (StoreHealth::Unavailable, true);
            let loads = [Load { store, ..fit }, Load { lacks_date, ..fit }, fit, fit];
            assert_eq!(best((0..).map(ServerId).zip(&loads)), Some(ServerId(2)));
        }
    }
}
