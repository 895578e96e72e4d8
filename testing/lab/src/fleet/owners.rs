//! Who leads each shard, as the first machine passes it on to the generators.
//!
//! A status of 100 servers has 500 kB, which hold up the inputs behind them. So during play only the
//! first machine asks for one, and the others are told what has changed.

use serde::{Deserialize, Serialize};
use surefoot_node::map::{ServerId, WorkerId};
use surefoot_node::status::{Condition, ServerStatus, ShardStatus};
use surefoot_wire::{Epoch, ShardId};

/// All that generators use of a status, or the part of that which is new.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Owners {
    leaders: Vec<(ShardId, Epoch, Option<WorkerId>)>,
    conditions: Vec<(ServerId, Vec<Condition>)>,
}

impl Owners {
    /// Takes in a status, and gives what is new in it. Servers are asked in turn, and one whose map
    /// is behind takes no shard back.
    pub fn learn(&mut self, servers: &[ServerStatus], shards: &[ShardStatus]) -> Option<Owners> {
        let mut news = Owners::default();
        for (at, shard) in shards.iter().enumerate() {
            let leader = (shard.id, shard.epoch, shard.leader);
            match self.leaders.get_mut(at) {
                Some((_, epoch, _)) if *epoch >= shard.epoch => continue,
                Some(known) => *known = leader,
                None => self.leaders.push(leader),
            }
            news.leaders.push(leader);
        }
        let conditions = |it: &ServerStatus| {
            (it.member.id, Vec::from_iter(it.loads.iter().map(|load| load.condition)))
        };
        let known =
            std::mem::replace(&mut self.conditions, servers.iter().map(conditions).collect());
        news.conditions.extend(self.conditions.iter().filter(|it| !known.contains(it)).cloned());
        (news != Owners::default()).then_some(news)
    }

    /// Brings an older status up to date.
    pub fn apply(&self, servers: &mut [ServerStatus], shards: &mut [ShardStatus]) {
        for &(id, epoch, leader) in &self.leaders {
            if let Some(shard) = shards.get_mut(usize::from(id.0)) {
                (shard.epoch, shard.leader) = (epoch, leader);
            }
        }
        for (id, conditions) in &self.conditions {
            let server = servers.iter_mut().filter(|it| it.member.id == *id);
            let loads = server.flat_map(|it| &mut it.loads);
            loads.zip(conditions).for_each(|(load, condition)| load.condition = *condition);
        }
    }
}

#[cfg(test)]
mod tests {
    use surefoot_node::map::{Incarnation, Member};
    use surefoot_node::status::{Load, ShardHealth};

    use super::*;

    /// Server 1 in this condition, and shards with these epochs and leaders.
    fn status(condition: Condition, led: [(u32, u16); 2]) -> (Vec<ServerStatus>, Vec<ShardStatus>) {
        let member = Member {
            id: ServerId(1),
            incarnation: Incarnation(1),
            zone: String::new(),
            admin: ([127, 0, 0, 1], 1).into(),
            workers: Vec::new(),
            departures: Default::default(),
        };
        let loads = vec![Load { condition, ..Load::default() }];
        let shard = |(id, (epoch, server))| ShardStatus {
            id: ShardId(id),
            epoch: Epoch(epoch),
            era: Default::default(),
            leader: Some(WorkerId { server: ServerId(server), index: 0 }),
            followers: Vec::new(),
            health: ShardHealth::Protected,
            exposure: None,
            crashes_survived: 1,
        };
        (vec![ServerStatus { member, loads, rounds: vec![0] }], (0..).zip(led).map(shard).collect())
    }

    #[test]
    fn a_generator_follows_moves_by_their_news_alone_and_never_goes_back() {
        let (mut first, mut copy) = (Owners::default(), status(Condition::Down, [(0, 9), (0, 9)]));
        let mut pass_on = |(servers, shards): &(Vec<_>, Vec<_>)| {
            let news = first.learn(servers, shards)?;
            news.apply(&mut copy.0, &mut copy.1);
            assert_eq!((&copy.0, &copy.1), (servers, shards));
            Some((news.leaders.len(), news.conditions.len()))
        };
        assert_eq!(pass_on(&status(Condition::Fit, [(1, 1), (1, 2)])), Some((2, 1)));
        assert_eq!(pass_on(&status(Condition::Fit, [(1, 1), (1, 2)])), None);
        assert_eq!(pass_on(&status(Condition::Ejected, [(2, 3), (1, 2)])), Some((1, 1)));
        assert_eq!(pass_on(&status(Condition::Ejected, [(1, 1), (1, 2)])), None);
    }
}
