//! Strangers who outrun a player that cannot reach its leader, so that no original gives them away.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use surefoot_node::counters::Count;
use surefoot_wire::Kind;

use crate::carrying::{WAYS, warmed_up};
use crate::cluster::{Cluster, Datagram, SERVERS, ports};
use crate::detours::{play_without, servers};
use crate::lasting_faults::{SECOND, longest_pause, members};

/// The stranger reaches the leader, and the player does not. So no original gives the copies away.
#[test]
fn a_stranger_cannot_keep_the_replies_of_a_player_who_is_cut_off_from_its_leader() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (victim, leader) = (cluster.players[0].address, ports(cluster.leader()).players);
    let pause = longest_pause(&mut cluster, 6 * SECOND, |it| {
        for Datagram { from, bytes, .. } in std::mem::take(&mut it.to_strangers) {
            if Kind::of(&bytes) != Ok(Kind::State) {
                it.players[0].hear(it.now, from, &bytes);
            }
        }
        for original in Vec::from_iter(it.from_players.extract_if(.., |it| it.from == victim)) {
            it.from_players.push(Datagram { from: ([10, 6, 6, 6], 1).into(), ..original.clone() });
            it.from_players.extend((original.to != leader).then_some(original));
        }
    });
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

/// A stranger who copies all of the first player's packets, and passes back all but its states.
#[derive(Clone, Copy, Debug)]
pub struct Attack {
    /// Whether the way up to the leader is cut, and whether the way down is.
    cut: (bool, bool),
    /// By how many passes the copies lead.
    lead: usize,
    /// The stranger's own.
    host: [u8; 4],
    /// How many hosts it has, from that one on.
    hosts: u8,
    /// From how many ports it sends each copy. It takes others every second, unless it has only one.
    ports: u16,
    /// The player's address at the followers, if a NAT makes that another.
    nat: Option<SocketAddr>,
    /// For how many passes it hands the states on too, at first.
    helps_for: u32,
    /// Whether it also replays the last challenges that the player got, in every pass.
    replays: bool,
    /// Whether it also outruns the player's own challenges, in the name of another server.
    misleads: bool,
}

pub const PLAIN: Attack = Attack {
    cut: (true, true),
    lead: 0,
    host: [10, 6, 6, 6],
    hosts: 1,
    ports: 1,
    nat: None,
    helps_for: 0,
    replays: false,
    misleads: false,
};
/// The first player's host.
const SAME_HOST: [u8; 4] = [10, 0, 0, 0];

impl Attack {
    pub fn behind_nat(self, address: SocketAddr) -> Attack {
        Attack { nat: Some(address), ..self }
    }

    /// Runs for 12 s. Returns the player's longest pause, and in how many passes it got no state.
    pub fn run<const N: usize>(self, cluster: &mut Cluster<N>) -> (u32, u32) {
        let (victim, leader) = (cluster.players[0].address, ports(cluster.leader()).players);
        // With a fourth server, the cut is from all three replicas.
        let replicas = members(cluster).map(|it| ports(it).players);
        let cut = if N > SERVERS { &replicas[..] } else { &[leader] };
        cluster.players[0].deaf_to = Vec::new();
        let (mut slow_path, mut recorded) =
            (VecDeque::from(vec![Vec::new(); self.lead]), Vec::new());
        let (mut longest, mut pause, mut missed, mut balance) = (0, 0, 0, BTreeMap::new());
        for pass in 0..12 * SECOND {
            let sent = Vec::from_iter(cluster.from_players.extract_if(.., |it| it.from == victim));
            let first = 100 + if self.ports > 1 { (pass / SECOND) as u16 * self.ports } else { 0 };
            let [a, b, c, d] = self.host;
            let hosts = (0..self.hosts).map(|nth| [a, b, c, d + nth]);
            let own = hosts.flat_map(|host| (0..self.ports).map(move |nth| (host, first + nth)));
            for (original, from) in sent.iter().flat_map(|it| own.clone().map(move |at| (it, at))) {
                let from = SocketAddr::from(from);
                *balance.entry(from).or_insert(0) += original.bytes.len();
                cluster.from_players.push(Datagram { from, ..original.clone() });
            }
            let sent = sent.into_iter().filter(|it| !(self.cut.0 && cut.contains(&it.to)));
            let from = |to| self.nat.filter(|_| to != leader).unwrap_or(victim);
            slow_path.push_back(sent.map(|it| Datagram { from: from(it.to), ..it }).collect());
            cluster.from_players.extend(slow_path.pop_front().unwrap());

            // The player is out of the way meanwhile, so that all that it is sent can be seen.
            let (before, mut player) = (cluster.confirmed(0), cluster.players.remove(0));
            cluster.run(1);
            let arrived = std::mem::take(&mut cluster.to_strangers);
            let replayed = recorded.iter().rev().take(4).cloned().collect::<Vec<Datagram>>();
            for it in arrived {
                let (is_own, kind) =
                    (it.to == victim || Some(it.to) == self.nat, Kind::of(&it.bytes));
                let is_lost = match is_own {
                    true => self.cut.1 && cut.contains(&it.from),
                    false => kind == Ok(Kind::State) && pass >= self.helps_for,
                };
                if self.misleads && is_own && kind == Ok(Kind::PathChallenge) {
                    let other = members(cluster)
                        .map(|it| ports(it).players)
                        .into_iter()
                        .filter(|at| *at != it.from);
                    player.hear(
                        cluster.now,
                        other.cycle().nth((pass / 300) as usize).unwrap(),
                        &it.bytes,
                    );
                }
                if !is_lost {
                    player.hear(cluster.now, it.from, &it.bytes);
                }
                if !is_own && kind == Ok(Kind::PathChallenge) {
                    let left = balance.get_mut(&it.to).unwrap();
                    *left = left.checked_sub(it.bytes.len()).expect("no amplification");
                }
                recorded.extend((self.replays && kind == Ok(Kind::PathChallenge)).then_some(it));
            }
            replayed.iter().for_each(|it| player.hear(cluster.now, it.from, &it.bytes));
            let send = |to, bytes| cluster.from_players.push(Datagram { from: victim, to, bytes });
            player.play(cluster.now, send);
            cluster.players.insert(0, player);

            pause = if cluster.confirmed(0) > before { 0 } else { pause + 1 };
            (longest, missed) = (longest.max(pause), missed + u32::from(pause > 0));
        }
        assert_eq!(cluster.players[0].audit.findings().violations, []);
        (longest, missed)
    }

    /// `SECURITY.md` lets it draw the replies once in 2 s, and each time costs the player a search.
    fn assert_fails<const N: usize>(self, mut cluster: Cluster<N>) {
        let logins = cluster.count(Count::Logins);
        let (pause, missed) = self.run(&mut cluster);
        let is_harmless = pause <= 2 * SECOND && missed <= 4 * SECOND;
        assert!(is_harmless, "a pause of {pause} passes, and {missed} in all, with {self:?}");
        assert_eq!(cluster.count(Count::Logins), logins, "{self:?}");
    }
}

/// `base` with each cut, lead and number of ports, and with and without replays.
fn variants(base: Attack) -> impl Iterator<Item = Attack> {
    let cuts = WAYS.into_iter().map(move |cut| Attack { cut, ..base });
    let leads = cuts.flat_map(|it| [0, 1, 3, 10].map(|lead| Attack { lead, ..it }));
    let ports = leads.flat_map(|it| [1, 8].map(|ports| Attack { ports, ..it }));
    ports.flat_map(|it| [false, true].map(|replays| Attack { replays, ..it }))
}

#[test]
fn no_lead_and_no_number_of_ports_lets_a_stranger_keep_the_replies_behind_a_cut() {
    variants(PLAIN).for_each(|it| it.assert_fails(warmed_up()));
}

#[test]
fn a_stranger_on_the_players_own_host_cannot_keep_the_replies_behind_a_cut() {
    variants(Attack { host: SAME_HOST, ..PLAIN }).for_each(|it| it.assert_fails(warmed_up()));
}

#[test]
fn a_stranger_cannot_keep_the_replies_of_a_player_whom_the_followers_see_at_another_port() {
    variants(PLAIN.behind_nat((SAME_HOST, 2).into())).for_each(|it| it.assert_fails(warmed_up()));
}

#[test]
fn no_number_of_hosts_lets_a_stranger_keep_the_replies_of_a_player_who_knows_its_address() {
    let few_ports = variants(Attack { hosts: 20, ..PLAIN }).filter(|it| it.ports == 1);
    few_ports.for_each(|it| it.assert_fails(warmed_up()));
}

#[test]
fn a_stranger_cannot_keep_the_replies_by_handing_them_on_at_first() {
    let helpful = Attack { helps_for: 4 * SECOND, ..PLAIN };
    variants(helpful).for_each(|it| it.assert_fails(warmed_up()));
}

#[test]
fn a_stranger_cannot_keep_the_replies_of_a_player_who_has_moved_since_its_login() {
    for (attack, stays) in variants(PLAIN).flat_map(|it| [(it, &[100][..]), (it, &[200, 100])]) {
        let mut cluster = warmed_up();
        for stay in stays {
            cluster.players[0].address = ([10, 7, 7, *stay], 1).into();
            cluster.run(*stay);
        }
        assert_eq!(cluster.count(Count::Logins), 2);
        attack.assert_fails(cluster);
    }
}

#[test]
fn a_stranger_cannot_keep_the_replies_of_a_player_who_has_logged_in_again_from_elsewhere() {
    for attack in variants(PLAIN).filter(|it| it.ports == 1) {
        let mut cluster = warmed_up();
        for host in 1..5 {
            // It is away for longer than a connection lasts.
            let mut player = cluster.players.remove(0);
            (0..7).for_each(|_| cluster.run(100));
            player.address = ([10, 7, 7, host], 1).into();
            cluster.players.insert(0, player);
            (0..3).for_each(|_| cluster.run(100));
        }
        assert_eq!(cluster.count(Count::Logins), 6);
        cluster.to_strangers.clear();
        attack.assert_fails(cluster);
    }
}

#[test]
fn a_stranger_cannot_keep_the_replies_by_outrunning_the_invitations_too() {
    variants(Attack { misleads: true, ..PLAIN }).for_each(|it| it.assert_fails(warmed_up()));
}

#[test]
fn replays_of_an_invitation_to_its_old_address_do_not_hold_up_a_player_who_moves() {
    let mut cluster = warmed_up();
    let follower = ports(members(&cluster)[1]).players;
    cluster.players[0].held = Some(Vec::new());
    cluster.run(30);
    let held = cluster.players[0].held.take().unwrap();
    let old = held.into_iter().rfind(|it| Kind::of(it) == Ok(Kind::PathChallenge)).unwrap();
    cluster.players[0].hear(cluster.now, follower, &old);
    cluster.run(100);
    cluster.players[0].address = ([10, 7, 7, 7], 1).into();
    let (victim, moved_at) = (cluster.players[0].address, cluster.now);
    let pause = longest_pause(&mut cluster, 3 * SECOND, |it| {
        // The move takes long enough for the player to ask for its old address.
        let is_moving = (it.now - moved_at).as_millis() < 200;
        it.from_players.retain(|it| !(is_moving && it.from == victim));
        it.players[0].hear(it.now, follower, &old);
    });
    assert!(pause < SECOND / 2, "a pause of {pause} passes");
}

#[test]
fn a_stranger_cannot_keep_the_replies_of_a_player_whom_a_server_without_its_shard_carries() {
    for attack in variants(PLAIN) {
        let mut cluster = servers::<4>();
        let replicas = members(&cluster);
        play_without(&mut cluster, &replicas, attack.cut);
        attack.assert_fails(cluster);
    }
}
