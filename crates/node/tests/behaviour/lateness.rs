//! What a leader says of its inputs' lateness, beside what its players saw.

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_game::fixed::Rng;
use surefoot_game::{Tick, Time};
use surefoot_node::map::ServerId;
use surefoot_node::punctuality::LateCause;
use surefoot_node::settings::{Saved, Settings};
use surefoot_node::status::ServerFilter;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, ports};

const STEP: Duration = Duration::from_millis(1);
const PLAYERS: u8 = 40;
/// The published share is of the last five seconds.
const JUDGED_MS: u32 = 4_800;

struct Watched {
    cluster: Cluster<4>,
    leader: usize,
    /// Each player's unanswered inputs, with when they were made.
    unanswered: Vec<VecDeque<(Tick, Time)>>,
    answered: u32,
    late: u32,
    /// Datagrams that a fault holds up: those to peers, and those from players.
    held: [VecDeque<Datagram>; 2],
}

impl Watched {
    fn new(saved: Saved) -> Watched {
        // The leader must keep its players, to be compared with them.
        Watched::with(Settings { saved, balances_players: false, ..Settings::default() })
    }

    fn with(settings: Settings) -> Watched {
        let mut cluster = Cluster::new(settings);
        cluster.players.extend((2..PLAYERS).map(|number| Player::new(cluster.now, number)));
        cluster.run_spaced(250, STEP);
        // Logins are answered together. After this, four players' ticks fall in each millisecond.
        for step in 1..10 {
            let later = cluster.players.iter_mut().skip(4 * step);
            later.for_each(|it| it.clock_lag += STEP);
            cluster.run_spaced(1, STEP);
        }
        (0..30).for_each(|_| cluster.run_spaced(200, STEP));
        let (leader, unanswered) = (cluster.leader(), vec![VecDeque::new(); PLAYERS.into()]);
        Watched { cluster, leader, unanswered, answered: 0, late: 0, held: Default::default() }
    }

    fn step(&mut self) {
        let made = |it: &Player| it.client.predicted().map(|(tick, _)| tick);
        let before = Vec::from_iter(self.cluster.players.iter().map(made));
        self.cluster.run_spaced(1, STEP);
        let now = self.cluster.now;
        for (at, unanswered) in self.unanswered.iter_mut().enumerate() {
            let newest = made(&self.cluster.players[at]).filter(|it| Some(*it) > before[at]);
            unanswered.extend(newest.map(|tick| (tick, now)));
            let confirmed = self.cluster.confirmed(at);
            while let Some((_, made_at)) = unanswered.pop_front_if(|it| Some(it.0) <= confirmed) {
                self.answered += 1;
                self.late += u32::from(now - made_at > Duration::from_millis(20));
            }
        }
    }

    /// Makes one step, in which such datagrams do not arrive. They do in the next step that holds none.
    fn step_holding(&mut self, is_held: impl Fn(&Datagram) -> bool) {
        let Cluster { to_peers, from_players, .. } = &mut self.cluster;
        for (flying, held) in [to_peers, from_players].into_iter().zip(&mut self.held) {
            let all = held.drain(..).chain(flying.drain(..));
            let (kept, let_go): (Vec<_>, _) = all.partition(&is_held);
            (*held, *flying) = (kept.into(), let_go);
        }
        self.step();
    }

    /// About twice a second, `during` makes the steps of 5 to 50 ms.
    fn suffer(&mut self, mut during: impl FnMut(&mut Watched)) {
        let (mut rng, mut left) = (Rng::new(1), 0);
        for ms in 0..JUDGED_MS {
            if ms % 470 == 100 {
                left = rng.between(5, 50);
            }
            match left > 0 {
                true => during(self),
                false => self.step_holding(|_| false),
            }
            left -= 1;
        }
    }

    fn freeze(&mut self, server: usize) {
        let worker = self.cluster.servers[server].worker.take();
        self.step_holding(|it| is_at(server, it.to));
        self.cluster.servers[server].worker = worker;
    }

    /// The share that the leader says was late, and why.
    fn verdict(&self) -> (f64, Option<LateCause>) {
        assert_eq!(self.cluster.leader(), self.leader);
        let said = self.cluster.servers[self.leader].worker.as_ref().unwrap().load().punctuality;
        (1.0 - said.on_time_share(), said.cause)
    }

    #[track_caller]
    fn assert_knows(&self, cause: LateCause) {
        let ((said, blamed), seen) =
            (self.verdict(), f64::from(self.late) / f64::from(self.answered));
        println!("{blamed:?}: the leader says {said:.4}, and the players saw {seen:.4}");
        assert!(seen > 0.01, "the fault made only {seen} late");
        assert!((said - seen).abs() <= seen / 4.0, "it says {said}, and the players saw {seen}");
        assert_eq!(blamed, Some(cause));
        let other = self.cluster.servers[(self.leader + 1) % 4].worker.as_ref().unwrap();
        let gossiped = other.status().servers[self.leader].punctuality();
        assert_eq!(gossiped.and_then(|it| it.breach()), Some(cause));
    }
}

fn is_at(server: usize, address: std::net::SocketAddr) -> bool {
    address.ip() == ports(server).peers.ip()
}

fn followers(cluster: &Cluster<4>) -> Vec<usize> {
    let followers = &cluster.placement.1.active.as_ref().unwrap().followers;
    followers.iter().map(|it| it.worker.server.0.into()).collect()
}

#[test]
fn a_leader_that_stalls_says_so() {
    let mut watched = Watched::new(Saved::Memory);
    watched.suffer(|it| it.freeze(it.leader));
    watched.assert_knows(LateCause::Stalled);
}

#[test]
fn an_ejected_server_says_why_for_as_long_as_it_is_ejected() {
    let mut watched = Watched::with(Settings::default());
    (0..4).for_each(|_| watched.suffer(|it| it.freeze(it.leader)));
    let other = watched.cluster.servers[(watched.leader + 1) % 4].worker.as_ref().unwrap();
    let gossiped = &other.status().servers[watched.leader];
    assert_eq!((gossiped.ejected_for(), gossiped.punctuality()), (Some(LateCause::Stalled), None));
}

#[test]
fn a_link_that_holds_everything_up_is_blamed_though_the_leader_finds_its_queue_empty() {
    let mut watched = Watched::new(Saved::Memory);
    let leader = watched.leader;
    watched.suffer(|it| it.step_holding(|it| is_at(leader, it.to) || is_at(leader, it.from)));
    watched.assert_knows(LateCause::Link);
}

#[test]
fn a_link_that_holds_up_only_what_comes_in_is_blamed() {
    let mut watched = Watched::new(Saved::Memory);
    let leader = watched.leader;
    watched.suffer(|it| it.step_holding(|it| is_at(leader, it.to)));
    watched.assert_knows(LateCause::Link);
}

#[test]
fn a_link_that_holds_up_only_what_goes_out_is_blamed() {
    let mut watched = Watched::new(Saved::Memory);
    let leader = watched.leader;
    watched.suffer(|it| it.step_holding(|it| is_at(leader, it.from)));
    watched.assert_knows(LateCause::Link);
}

#[test]
fn a_leader_with_a_standing_queue_says_that_it_is_behind() {
    let mut watched = Watched::new(Saved::Memory);
    let (leader, mut queue) = (watched.leader, VecDeque::new());
    for ms in 0..JUDGED_MS {
        // Four inputs come in each step. For 150 ms in each second, it can take only three.
        queue.extend(watched.cluster.from_players.drain(..));
        let most = if ms % 1_000 < 150 { 3 } else { 8 };
        watched.cluster.from_players.extend(queue.drain(..queue.len().min(most)));
        watched.cluster.servers[leader].pass.backlogged = !queue.is_empty();
        watched.step();
    }
    watched.assert_knows(LateCause::Behind);
}

#[test]
fn slow_disks_are_told_apart_from_slow_followers() {
    for cause in [LateCause::Disk, LateCause::Followers] {
        let mut watched = Watched::new(Saved::Disk);
        let is_own = cause == LateCause::Disk;
        let slow = if is_own { vec![watched.leader] } else { followers(&watched.cluster) };
        watched.suffer(|it| {
            slow.iter().for_each(|at| it.cluster.servers[*at].sync_takes = 30 * STEP);
            it.step();
            slow.iter().for_each(|at| it.cluster.servers[*at].sync_takes = Duration::ZERO);
        });
        watched.assert_knows(cause);
    }
}

#[test]
fn one_follower_that_stalls_makes_nobody_late() {
    let mut watched = Watched::new(Saved::Memory);
    let follower = followers(&watched.cluster)[0];
    watched.suffer(|it| it.freeze(follower));
    assert_eq!((watched.late, watched.verdict()), (0, (0.0, None)));
}

#[test]
fn players_who_all_hold_their_inputs_back_do_not_condemn_their_leader() {
    let mut watched = Watched::new(Saved::Memory);
    let leader = ports(watched.leader).players;
    watched.suffer(|it| it.step_holding(|it| it.to == leader));
    assert!(watched.late > watched.answered / 100);
    assert_eq!(watched.verdict(), (0.0, None));
}

#[test]
fn an_heir_tells_for_how_long_its_players_had_no_leader() {
    let mut watched = Watched::new(Saved::Memory);
    watched.cluster.servers[watched.leader].worker = None;
    (0..10).for_each(|_| watched.step());
    let (killed_at, saved) = (watched.cluster.now, watched.cluster.confirmed(0));
    while watched.cluster.confirmed(0) == saved {
        watched.step();
    }
    let felt = watched.cluster.now - killed_at + 10 * STEP;
    (0..200).for_each(|_| watched.step());
    let heir = watched.cluster.servers[watched.cluster.leader()].worker.as_ref().unwrap().load();
    let told = Duration::from_millis(heir.takeover_pause_ms.into());
    assert!(told.abs_diff(felt) < felt / 5, "it says {told:?}, and a player felt {felt:?}");
    assert_eq!(heir.punctuality.breach(), None);
    assert_eq!(heir.lost_leaders, ServerFilter::from_iter([ServerId(watched.leader as u16)]));
}
