//! W1 and S9 across a change of leader: neither a fact that is dated 500 ms ahead nor a false
//! forecast moves a prediction.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use surefoot_game::Region;
use surefoot_node::counters::Count;
use surefoot_node::facts::{Fact, Facts};

use crate::cluster::toy::{HAS_WORLD, ON_POSITION, TOY};
use crate::cluster::{Cluster, Datagram, ports};

/// A cluster whose players have a round trip of 250 ms.
struct Distant {
    cluster: Cluster,
    on_the_way: VecDeque<Vec<Datagram>>,
    /// For each player, the passes after which its client would take no input.
    waits: [u32; 2],
}

impl Distant {
    fn new() -> Distant {
        LazyLock::force(&TOY);
        HAS_WORLD.set(true);
        let on_the_way = vec![Vec::new(); 10].into();
        let mut it = Distant { cluster: Cluster::playing(), on_the_way, waits: [0; _] };
        it.set_facts(Facts::default());
        for player in &mut it.cluster.players {
            player.delay = Duration::from_millis(120);
            player.log_in_again(it.cluster.now);
        }
        it.run(1_000);
        it.cluster.players.iter_mut().for_each(|player| player.corrections = 0);
        it.waits = [0; _];
        it
    }

    fn run(&mut self, passes: u32) {
        for _ in 0..passes {
            self.on_the_way.push_back(std::mem::take(&mut self.cluster.from_players));
            self.cluster.from_players = self.on_the_way.pop_front().unwrap();
            self.cluster.run(1);
            for (waits, player) in self.waits.iter_mut().zip(&self.cluster.players) {
                *waits += u32::from(player.client.next_input_at(self.cluster.now).is_none());
            }
        }
    }

    fn set_facts(&mut self, facts: Facts) {
        let workers = self.cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
        workers.for_each(|it| it.set_facts(Arc::new(facts.clone())));
    }

    /// The servers hear of a fact that takes effect in so many ticks.
    fn open_door(&mut self, ticks_ahead: u64) {
        self.set_facts(self.door(ticks_ahead));
    }

    fn door(&self, ticks_ahead: u64) -> Facts {
        let (now, mut facts) = (self.cluster.now, Facts::default());
        let worker = self.cluster.servers.iter().find_map(|it| it.worker.as_ref()).unwrap();
        let mut fact = Fact { revision: 1, region: Region::EVERYWHERE, bytes: [0; _] };
        let time = surefoot_game::WorldTime::from_unix_ms(worker.unix_ms(now).unwrap());
        fact.bytes[..8].copy_from_slice(&(time + ticks_ahead).0.to_le_bytes());
        facts.insert(fact.into());
        facts
    }

    fn corrections(&mut self) -> u32 {
        self.run(200);
        for player in &self.cluster.players {
            assert_eq!(player.audit.findings().violations, []);
            assert_ne!(player.client.confirmed().unwrap().1[69], 0, "the door never opened");
        }
        self.cluster.players.iter().map(|it| it.corrections).sum()
    }
}

fn kill_leader(cluster: &mut Cluster) {
    cluster.servers[cluster.leader()].worker = None;
}

/// Of the fact's 500 ms, 40 are gone when the servers hear of it.
fn moves_nobody(fault: fn(&mut Cluster)) {
    for put_at in 0..70 {
        let mut it = Distant::new();
        for pass in 0..70 {
            if pass == 10 {
                fault(&mut it.cluster);
            }
            if pass == put_at {
                it.open_door(46);
            }
            it.run(1);
        }
        assert_eq!(it.corrections(), 0, "it was put in pass {put_at}");
        let most = if put_at < 60 { 30 } else { 0 };
        assert!(it.waits.iter().all(|it| *it <= most), "{:?} in pass {put_at}", it.waits);
    }
}

#[test]
fn a_door_that_is_put_at_any_moment_of_a_failover_moves_nobody() {
    moves_nobody(kill_leader);
}

#[test]
fn a_door_that_is_put_at_any_moment_of_a_handover_moves_nobody() {
    moves_nobody(|cluster| cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain());
}

/// Of the fact's 500 ms, 160 are gone when it is first forecast, and up to 400 when it is confirmed.
#[test]
fn a_door_that_waits_for_the_failover_of_shard_0_moves_nobody() {
    for (confirmed_after, leader_dies) in
        (10..=24).step_by(2).flat_map(|it| [(it, false), (it, true)])
    {
        let mut it = Distant::new();
        let mut door = it.door(50);
        door.position = 1;
        if leader_dies {
            kill_leader(&mut it.cluster);
        }
        it.run(16);
        for _ in 0..confirmed_after / 2 {
            let now = it.cluster.now;
            let workers = it.cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
            workers.for_each(|it| it.forecast_facts(now, Arc::new(door.clone())));
            it.run(2);
        }
        it.set_facts(door);
        assert_eq!(it.corrections(), 0, "it was confirmed after {confirmed_after} passes");
    }
}

/// The clients wait for longer than the grace, and must catch up before fillers take those ticks.
#[test]
fn a_door_that_is_put_in_a_slow_failover_moves_nobody() {
    for outage in (40..=180).step_by(20) {
        let mut it = Distant::new();
        kill_leader(&mut it.cluster);
        it.open_door(46);
        it.cluster.coordinator_is_down = true;
        it.run(outage);
        it.cluster.coordinator_is_down = false;
        it.run(200);
        assert_eq!((it.corrections(), it.cluster.count(Count::Fillers)), (0, 0), "{outage}");
    }
}

#[test]
fn a_forecast_that_comes_too_late_leaves_one_ordinary_correction() {
    let mut it = Distant::new();
    kill_leader(&mut it.cluster);
    it.open_door(10);
    assert_eq!(it.corrections(), 2);
}

/// The leader's packets to its followers become late. `meanwhile` is called while they hear nothing.
fn slow_down_leader(meanwhile: fn(&mut Distant)) -> Distant {
    let (mut it, mut held) = (Distant::new(), VecDeque::new());
    let leader = ports(it.cluster.leader()).peers.ip();
    for pass in 0..100 {
        if pass == 12 {
            meanwhile(&mut it);
        }
        held.push_back(Vec::from_iter(
            it.cluster.to_peers.extract_if(.., |it| it.from.ip() == leader),
        ));
        if pass >= 17 {
            it.cluster.to_peers.extend(held.pop_front().unwrap());
        }
        it.run(1);
    }
    it
}

#[test]
fn a_forecast_outlasts_the_states_that_a_slow_leader_made_before_it() {
    assert_eq!(slow_down_leader(|it| it.open_door(32)).corrections(), 0);
}

#[test]
fn a_forecast_of_a_fact_that_the_leader_lacks_corrects_nobody() {
    let mut it = slow_down_leader(|it| {
        it.open_door(32);
        let leader = it.cluster.leader();
        it.cluster.servers[leader].worker.as_mut().unwrap().set_facts(Arc::default());
    });
    it.run(200);
    for player in &it.cluster.players {
        assert_eq!(player.audit.findings().violations, []);
        assert_eq!(player.corrections, 0);
    }
    // One round trip, and the 170 ms by which the leader is slow.
    assert_eq!(it.waits, [42; 2]);
}

/// Otherwise a state on which `position` crashes would end the leader, and then both followers.
#[test]
fn a_follower_asks_for_the_position_of_no_state_that_its_leader_has_not_survived() {
    thread_local!(static ASKED: std::cell::RefCell<Vec<[u8; 70]>> = Default::default());
    ON_POSITION.set(|state| ASKED.with_borrow_mut(|it| it.push(*state)));
    let mut it = Distant::new();
    it.cluster.players.clear();
    it.cluster.coordinator_is_down = true;
    kill_leader(&mut it.cluster);
    let survived = ASKED.take();
    it.run(100);
    let asked = ASKED.take();
    assert!(!asked.is_empty() && asked.iter().all(|it| survived.contains(it)));
}
