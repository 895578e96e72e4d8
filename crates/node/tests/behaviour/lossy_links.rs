//! Links between servers that lose many of their packets, but not all.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use surefoot_game::SessionId;
use surefoot_game::fixed::Rng;
use surefoot_node::admin::Request;
use surefoot_node::counters::Suspicion;
use surefoot_node::map::{Claim, Placement, Proposal};
use surefoot_node::settings::Settings;
use surefoot_node::status::Condition;
use surefoot_wire::{Epoch, ShardId};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports};
use crate::disks::saving_to_disk;
use crate::lasting_faults::{SECOND, longest_pause, members};

fn warmed_up() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    cluster
}

/// Loses `percent` of the datagrams between the servers that `is_lossy` picks, as sender and receiver.
pub fn lose<const N: usize>(
    seed: u64,
    percent: i64,
    is_lossy: impl Fn(usize, usize) -> bool,
) -> impl Fn(&mut Cluster<N>) {
    let rng = RefCell::new(Rng::new(seed));
    let server = |ip| (0..N).find(|it| ports(*it).peers.ip() == ip).unwrap();
    move |cluster| {
        cluster.to_peers.retain(|it| {
            !is_lossy(server(it.from.ip()), server(it.to.ip()))
                || rng.borrow_mut().between(0, 99) >= percent
        })
    }
}

fn losing<const N: usize>(cluster: &Cluster<N>) -> Vec<usize> {
    let condition = |it: usize| cluster.servers[it].worker.as_ref().unwrap().load().condition;
    (0..N).filter(|it| condition(*it) == Condition::LosingPackets).collect()
}

#[test]
fn a_server_that_loses_most_of_its_packets_gives_its_shards_away() {
    for seed in 0..40 {
        let mut cluster = warmed_up();
        let (leader, mut rng) = (cluster.leader(), Rng::new(seed));
        let crosses =
            |it: &Datagram| [it.from.ip(), it.to.ip()].contains(&ports(leader).peers.ip());
        for _ in 0..10 * SECOND {
            cluster.to_peers.retain(|it| !crosses(it) || rng.between(0, 99) >= 60);
            cluster.run(1);
        }
        assert_ne!(cluster.leader(), leader, "with seed {seed}");
    }
}

#[test]
fn a_lossy_server_is_out_within_three_seconds_and_stays_out_until_it_is_well() {
    for (seed, percent) in (0..10).flat_map(|seed| [(seed, 50), (seed, 70)]) {
        for (outward, inward) in [(true, true), (true, false), (false, true)] {
            let mut cluster = Cluster::<4>::new(Settings::default());
            cluster.run(200);
            let lossy = cluster.leader();
            let fault =
                lose(seed, percent, |from, to| outward && from == lossy || inward && to == lossy);
            let case = format!("seed {seed}, {percent}%, out {outward}, in {inward}");
            assert!(longest_pause(&mut cluster, 3 * SECOND, &fault) <= 2 * SECOND, "{case}");
            assert!(longest_pause(&mut cluster, 10 * SECOND, &fault) < 10, "{case}");
            assert!(!members(&cluster).contains(&lossy), "{case}");
            longest_pause(&mut cluster, 5 * SECOND, |_| {});
            assert_eq!(losing(&cluster), [0; 0], "{case}");
        }
    }
}

#[test]
fn no_server_steps_aside_for_one_lossy_link_or_for_loss_that_strikes_all() {
    for (seed, strikes_all) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = warmed_up();
        let ends = [members(&cluster)[0], members(&cluster)[1]];
        let fault =
            lose(seed, 50, |from, to| strikes_all || ends.contains(&from) && ends.contains(&to));
        for _ in 0..10 * SECOND {
            fault(&mut cluster);
            cluster.run(1);
            assert_eq!(losing(&cluster), [0; 0], "seed {seed}, all: {strikes_all}");
        }
    }
}

#[test]
fn no_server_steps_aside_when_loss_that_struck_all_has_ended() {
    for seed in 0..10 {
        let mut cluster = Cluster::<5>::new(Settings::default());
        cluster.run(200);
        let fault = lose(seed, 50, |_, _| true);
        for pass in 0..30 * SECOND {
            if pass % (6 * SECOND) < 2 * SECOND {
                fault(&mut cluster);
            }
            cluster.run(1);
            assert_eq!(losing(&cluster), [0; 0], "seed {seed}, pass {pass}");
        }
    }
}

#[test]
fn a_server_whose_loss_is_hard_to_judge_does_not_keep_coming_back() {
    // It is near the threshold, or the others' links are near theirs.
    for (seed, (own, all)) in (0..8).flat_map(|seed| [(seed, (20, 0)), (seed, (60, 8))]) {
        let mut cluster = warmed_up();
        let lossy = cluster.leader();
        let own_fault = lose(seed, own, |from, to| from == lossy || to == lossy);
        let (shared_fault, mut returns) = (lose(seed + 8, all, |_, _| true), 0);
        for _ in 0..60 * SECOND {
            let was_out = losing(&cluster) == [lossy];
            own_fault(&mut cluster);
            shared_fault(&mut cluster);
            cluster.run(1);
            returns += u32::from(was_out && losing(&cluster).is_empty());
        }
        assert!(returns <= 3, "{returns} returns with seed {seed} and {own}%");
    }
}

#[test]
fn a_server_that_loses_too_few_packets_to_step_aside_pauses_nobody_for_long() {
    for (seed, percent) in (0..3).flat_map(|seed| [5, 15, 20, 29].map(|it| (seed, it))) {
        let mut cluster = warmed_up();
        let lossy = cluster.leader();
        let fault = lose(seed, percent, |from, to| from == lossy || to == lossy);
        let pause = longest_pause(&mut cluster, 20 * SECOND, fault);
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed} and {percent}%");
    }
}

/// A reply is late if it trails that of a clean cluster by over two passes, which are 20 ms.
#[test]
fn the_players_of_a_server_that_loses_some_of_its_packets_are_on_time_after_three_seconds() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (lossy, start) = (cluster.leader(), cluster.confirmed(0).unwrap());
    let fault = lose(0, 15, |from, to| from == lossy || to == lossy);
    longest_pause(&mut cluster, 3 * SECOND, &fault);
    let mut late = 0;
    for pass in 3 * SECOND + 1..=23 * SECOND {
        fault(&mut cluster);
        cluster.run(1);
        late += u32::from(cluster.confirmed(0).unwrap() + 2 < start + u64::from(pass));
    }
    assert!(late <= 20, "{late} of 2,000 replies are late");
}

#[test]
fn two_servers_of_three_that_lose_most_of_their_packets_pause_nobody_for_long() {
    let pause_with = |seed, lossy: usize| {
        let mut cluster = Cluster::playing();
        cluster.run(200);
        let lossy = &members(&cluster)[..lossy];
        let fault = lose(seed, 70, |from, to| lossy.contains(&from) || lossy.contains(&to));
        longest_pause(&mut cluster, 3 * SECOND, &fault);
        longest_pause(&mut cluster, 20 * SECOND, &fault)
    };
    assert!(pause_with(0, 1) <= 2 * SECOND, "one lossy server is too many");
    let pause = (0..10).map(|seed| pause_with(seed, 2)).max().unwrap();
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

#[test]
fn a_server_that_steps_aside_for_its_losses_hands_over_in_small_datagrams() {
    let mut cluster = warmed_up();
    let leader = cluster.leader();
    let fault = lose(0, 40, |from, _| from == leader);
    for _ in 0..5 * SECOND {
        if losing(&cluster).is_empty() {
            longest_pause(&mut cluster, 1, &fault);
        }
    }
    assert_eq!((losing(&cluster), cluster.leader()), (vec![leader], leader));
    // Enough at once to fill a datagram.
    for key in 0..40 {
        cluster.ask(Request::Command { session: SessionId(0), key, bytes: [0; _] });
    }
    cluster.run(1);
    let sent = cluster.to_peers.iter().filter(|it| it.from.ip() == ports(leader).peers.ip());
    assert!(sent.map(|it| it.bytes.len()).max().is_some_and(|bytes| bytes <= 512));
}

/// For 15 s every server may send three quarters of what the leader needs for its peers and players.
/// The rest is dropped at once, as by a policer, so no queue shows the shortage.
#[test]
fn a_shortage_of_network_without_a_queue_moves_no_shard() {
    const HEADERS: usize = 28;
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..40).map(|number| Player::new(cluster.now, number)));
    (0..3).for_each(|_| cluster.run(200));
    let (leader, mut needed, mut credit) = (cluster.leader(), 0, [0; SERVERS]);
    for pass in 0..16 * SECOND {
        let allowed = needed * 3 / 4;
        credit = credit.map(|it| allowed.min(it + allowed / SECOND as usize));
        let mut passes = |server: usize, packet: &[u8]| {
            let bytes = HEADERS + packet.len();
            needed += bytes * usize::from(pass < SECOND && server == leader);
            pass < SECOND
                || credit[server].checked_sub(bytes).map(|it| credit[server] = it).is_some()
        };
        cluster.players.iter_mut().for_each(|it| it.held = Some(Vec::new()));
        cluster.run(1);
        for player in &mut cluster.players {
            for packet in player.held.take().unwrap().iter().filter(|it| passes(leader, it)) {
                player.hear(cluster.now, ports(leader).players, packet);
            }
        }
        let sender = |from| (0..SERVERS).find(|it| ports(*it).players == from).unwrap();
        cluster.to_peers.retain(|it| passes(sender(it.from), &it.bytes));
        assert!(cluster.leader() == leader || pass > SECOND, "it moved before the shortage");
        assert_eq!(cluster.leader(), leader, "the shard moves");
    }
}

/// The copies alone would keep every pause under a second.
#[test]
fn links_that_all_lose_nine_packets_in_ten_are_not_taken_for_cut() {
    for seed in 0..6 {
        let mut cluster = Cluster::<5>::new(Default::default());
        cluster.run(200);
        let pause = longest_pause(&mut cluster, 20 * SECOND, lose(seed, 88, |_, _| true));
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

/// Until a peer has measured the loss and been heard to say so, nobody has asked for copies.
#[test]
fn the_onset_of_such_loss_pauses_nobody_for_long_either() {
    for seed in (0..150).chain([627]) {
        let mut cluster = Cluster::<5>::new(Default::default());
        cluster.run(200);
        let pause = longest_pause(&mut cluster, 4 * SECOND, lose(seed, 88, |_, _| true));
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

/// Two players would not use up what a lossy link may send.
#[test]
fn many_players_do_not_pause_for_long_while_every_link_loses_most_of_its_packets() {
    for seed in 0..10 {
        let mut cluster = saving_to_disk();
        cluster.players.extend((2..250).map(|number| Player::new(cluster.now, number)));
        cluster.run(200);
        let fault = lose(seed, 70, |_, _| true);
        longest_pause(&mut cluster, 3 * SECOND, &fault);
        let pause = longest_pause(&mut cluster, 20 * SECOND, &fault);
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
    }
}

#[test]
fn the_only_link_between_two_servers_is_not_taken_for_cut_for_its_losses() {
    for seed in 0..6 {
        let mut cluster = warmed_up();
        cluster.servers[members(&cluster)[2]].worker = None;
        cluster.run(250);
        let pause = longest_pause(&mut cluster, 20 * SECOND, lose(seed, 88, |_, _| true));
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

/// Each link may carry this share of the datagrams that the leader needs for one follower.
#[test]
fn a_policer_of_packets_between_servers_pauses_nobody_for_long() {
    for percent in [75, 50, 30] {
        let mut cluster = warmed_up();
        let (follower, mut needed) = (ports(members(&cluster)[1]).peers, 0);
        for _ in 0..SECOND {
            cluster.run(1);
            needed += cluster.to_peers.iter().filter(|it| it.to == follower).count() as u32;
        }
        let (price, credits) = (100 * SECOND, RefCell::new(BTreeMap::new()));
        let pause = longest_pause(&mut cluster, 20 * SECOND, |cluster| {
            let mut credits = credits.borrow_mut();
            credits.values_mut().for_each(|it| *it = (5 * price).min(*it + needed * percent));
            cluster.to_peers.retain(|it| {
                let credit = credits.entry((it.from, it.to)).or_insert(price);
                credit.checked_sub(price).map(|left| *credit = left).is_some()
            });
        });
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes at {percent}%");
    }
}

#[test]
fn loss_by_chance_slows_nobody_down() {
    for (seed, percent) in (0..4).flat_map(|seed| [10, 30, 50, 70].map(|it| (seed, it))) {
        let (mut cluster, fault) = (warmed_up(), lose(seed, percent, |_, _| true));
        for _ in 0..20 * SECOND {
            fault(&mut cluster);
            cluster.run(1);
            let mut workers = cluster.servers.iter().flat_map(|it| &it.worker);
            assert!(workers.all(|it| it.load().level == 0), "seed {seed}, {percent}%");
        }
    }
}

/// Half of the datagrams are lost, and a few of the rest are overtaken, so most wait behind a gap.
#[test]
fn a_wait_for_a_gap_to_fill_is_not_taken_for_a_queue() {
    for seed in 0..5 {
        let (mut cluster, mut rng) = (warmed_up(), Rng::new(seed));
        let (fault, mut held) = (lose(seed + 5, 80, |_, _| true), Vec::new());
        for pass in 0..10 * SECOND {
            fault(&mut cluster);
            let late = cluster.to_peers.extract_if(.., |_| rng.between(0, 99) < 20).collect();
            cluster.to_peers.extend(std::mem::replace(&mut held, late));
            cluster.run(1);
            let mut workers = cluster.servers.iter().flat_map(|it| &it.worker);
            assert!(workers.all(|it| it.load().level == 0), "seed {seed}, pass {pass}");
        }
    }
}

/// The copies would bring an echo in time, and so keep the follower.
#[test]
fn one_link_that_loses_nine_packets_in_ten_is_taken_for_cut() {
    for seed in 0..10 {
        let mut cluster = Cluster::<4>::new(Settings::default());
        cluster.run(200);
        let [leader, _, follower] = members(&cluster);
        let fault = |percent| lose(seed, percent, move |from, to| (from, to) == (follower, leader));
        // The loss sets in gently, so that there are copies before it could silence the link.
        longest_pause(&mut cluster, SECOND, fault(50));
        longest_pause(&mut cluster, 2 * SECOND, fault(92));
        let suspicions = cluster.servers[leader].worker.as_ref().unwrap().counters().suspicions;
        assert!(suspicions[Suspicion::Silent] > 0, "seed {seed}");
    }
}

/// Any other claim is left alone for 1.2 s.
#[test]
fn the_claim_of_a_server_that_loses_its_packets_is_displaced_at_once() {
    for seed in 0..10 {
        let mut cluster = warmed_up();
        let lossy = members(&cluster)[2];
        let fault = lose(seed, 60, |from, to| from == lossy || to == lossy);
        longest_pause(&mut cluster, 3 * SECOND, &fault);
        assert_eq!(losing(&cluster), [lossy]);
        let (expected, placement) = cluster.placement.clone();
        let active = placement.active.as_ref().unwrap();
        let by = active.members().find(|it| usize::from(it.worker.server.0) == lossy).unwrap();
        let claim = Some(Claim { epoch: Epoch(active.epoch.0 + 1), by });
        let placement = Placement { claim, ..placement };
        cluster.land(Proposal { shard: ShardId(0), expected, placement });
        cluster.proposes_in_vain[lossy] = true;
        longest_pause(&mut cluster, SECOND, &fault);
        assert_ne!(cluster.leader(), lossy, "seed {seed}");
    }
}

/// A sole follower must copy the shard to a spare server before it can lead. One of the two spares
/// is behind a link that loses half of its datagrams, and all of the large ones.
#[test]
fn a_candidate_does_not_wait_for_a_snapshot_to_cross_a_lossy_link() {
    for (seed, nth_spare) in (0..5).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut cluster = Cluster::<4>::new(Settings { followers: 1, ..Settings::default() });
        cluster.players.extend((2..60).map(|number| Player::new(cluster.now, number)));
        cluster.run(200);
        let active = |it: &Cluster<4>| it.placement.1.active.clone().unwrap();
        let (leader, heir) = (cluster.leader(), active(&cluster).followers[0]);
        let follower = usize::from(heir.worker.server.0);
        let spare = (0..4).filter(|it| ![leader, follower].contains(it)).nth(nth_spare).unwrap();
        let noise = lose(seed, 50, |from, to| (from, to) == (follower, spare));
        let fault = |cluster: &mut Cluster<4>| {
            noise(cluster);
            cluster.to_peers.retain(|it| it.to != ports(spare).peers || it.bytes.len() < 600);
        };
        longest_pause(&mut cluster, 8 * SECOND, fault);
        cluster.servers[leader].worker = None;
        let pause = longest_pause(&mut cluster, 3 * SECOND, fault);
        assert_eq!(active(&cluster).leader, heir);
        assert!(pause < 70, "a pause of {pause} passes with seed {seed} and spare {spare}");
    }
}

fn four_servers_with(players: u8) -> Cluster<4> {
    let mut cluster = Cluster::<4>::new(Settings::default());
    cluster.players.extend((2..players).map(|number| Player::new(cluster.now, number)));
    cluster.run(250);
    cluster
}

/// For 20 s, each server's `end` of the datagrams between servers may have three quarters of what the
/// busiest needs. What is over that is dropped by chance, so the last copy of a row fares no worse
/// than the first. Returns the longest pause.
fn pause_behind_a_limit_by_chance(players: u8, seed: u64, end: fn(&Datagram) -> SocketAddr) -> u32 {
    let mut cluster = four_servers_with(players);
    let is_of = |server, it: &Datagram| end(it).ip() == ports(server).peers.ip();
    let offered = |cluster: &Cluster<4>, server| -> i64 {
        let own = cluster.to_peers.iter().filter(|it| is_of(server, it));
        own.map(|it| it.bytes.len() as i64).sum()
    };
    let mut needed = 0;
    for _ in 0..SECOND {
        cluster.run(1);
        needed += (0..4).map(|server| offered(&cluster, server)).max().unwrap();
    }
    let allowed = needed * 3 / 4 / i64::from(SECOND);
    let (rng, means) = (RefCell::new(Rng::new(seed)), RefCell::new([0; 4]));
    let pause = longest_pause(&mut cluster, 20 * SECOND, |cluster| {
        for (server, mean) in means.borrow_mut().iter_mut().enumerate() {
            *mean = (9 * *mean + offered(cluster, server)) / 10;
            let passes = || rng.borrow_mut().between(0, *mean) < allowed;
            cluster.to_peers.retain(|it| !is_of(server, it) || passes());
        }
    });
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < SECOND, "play does not resume");
    pause
}

#[test]
fn a_limit_that_drops_its_excess_by_chance_pauses_nobody_for_long() {
    for seed in 0..4 {
        let pause = pause_behind_a_limit_by_chance(200, seed, |it| it.from);
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

/// So little is allowed that the copies of the other links' heartbeats would fill it.
#[test]
#[should_panic(expected = "shortage-without-queue")]
fn nor_does_such_a_limit_on_what_the_servers_of_few_players_receive() {
    for seed in 0..60 {
        let pause = pause_behind_a_limit_by_chance(40, seed, |it| it.to);
        assert!(pause <= 2 * SECOND, "shortage-without-queue: a pause of {pause} passes");
    }
}

/// Copies had a second in which to make that loss worse, and did not.
#[test]
fn mild_noise_that_turns_heavy_is_not_taken_for_such_a_limit() {
    for seed in 0..6 {
        let mut cluster = four_servers_with(40);
        longest_pause(&mut cluster, 2 * SECOND, lose(seed, 25, |_, _| true));
        let pause = longest_pause(&mut cluster, 6 * SECOND, lose(seed + 6, 88, |_, _| true));
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

#[test]
fn many_players_do_not_pause_for_long_while_every_link_loses_nine_packets_in_ten() {
    play_while_every_link_loses(250, 88);
}

#[test]
fn players_do_not_pause_for_long_while_every_link_loses_nineteen_packets_in_twenty() {
    play_while_every_link_loses(2, 95);
}

fn play_while_every_link_loses(players: u8, percent: i64) {
    for seed in 0..6 {
        let mut cluster = four_servers_with(players);
        let pause = longest_pause(&mut cluster, 15 * SECOND, lose(seed, percent, |_, _| true));
        assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < SECOND, "play does not resume");
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

/// A command has the whole state logged, as news of the world does.
#[test]
fn players_whose_states_are_often_logged_do_not_pause_for_long_on_such_links() {
    for seed in 0..16 {
        let mut cluster = four_servers_with(250);
        // Real servers have fallen back to small datagrams within a second of such a loss.
        longest_pause(&mut cluster, 2 * SECOND, |it| it.to_peers.retain(|it| it.bytes.len() < 600));
        let (key, lose) = (std::cell::Cell::new(0), lose(seed, 88, |_, _| true));
        let command = |cluster: &mut Cluster<4>| {
            for _ in 0..16 {
                key.set(key.get() + 1);
                let (session, key) = (SessionId(key.get() % 250), key.get().into());
                cluster.ask(Request::Command { session, key, bytes: [0; _] });
            }
        };
        assert!(
            longest_pause(&mut cluster, 2 * SECOND, command) < SECOND,
            "they pause with no loss"
        );
        let pause = longest_pause(&mut cluster, 15 * SECOND, |cluster| {
            command(cluster);
            lose(cluster);
        });
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}

#[test]
fn players_do_not_pause_for_long_while_links_are_lossy_and_servers_are_short_of_cpu() {
    for seed in 0..6 {
        let mut cluster = Cluster::playing();
        cluster.players.extend((2..20).map(|number| Player::new(cluster.now, number)));
        cluster.run(200);
        cluster.servers.iter_mut().for_each(|it| it.pass.backlogged = true);
        cluster.run(100);
        let pause = longest_pause(&mut cluster, 15 * SECOND, lose(seed, 88, |_, _| true));
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with seed {seed}");
    }
}
