//! A player who has fallen behind costs little more than one who keeps up.

use std::collections::{BTreeMap, VecDeque};

use surefoot_game::Tick;
use surefoot_game::fixed::Rng;
use surefoot_node::counters::Count;
use surefoot_node::settings::Replies;
use surefoot_wire::state::Form;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports};
use crate::lasting_faults::SECOND;
use crate::overload::{press_others, run_s};

fn playing() -> Cluster {
    let mut cluster = Cluster::playing();
    assert_eq!(cluster.settings.replies, Replies::Delta);
    cluster.players.truncate(1);
    run_s(&mut cluster, 7);
    cluster
}

#[track_caller]
pub fn assert_sound(cluster: &Cluster) {
    for findings in cluster.players.iter().map(|it| it.audit.findings()) {
        assert_eq!((&findings.violations[..], findings.honest_states_undecided), (&[][..], 0));
    }
}

/// Runs, and counts the whole states that the first player is sent. It loses the first `lost` of them,
/// and all that it is sent takes `delay` passes.
fn count_whole_states(cluster: &mut Cluster, passes: u32, lost: usize, delay: usize) -> usize {
    let (mut count, mut on_the_way) = (0, VecDeque::from(vec![Vec::new(); delay]));
    for _ in 0..passes {
        cluster.players[0].held = Some(Vec::new());
        cluster.run(1);
        let (now, from) = (cluster.now, ports(cluster.leader()).players);
        let player = &mut cluster.players[0];
        on_the_way.push_back(player.held.take().unwrap());
        for packet in on_the_way.pop_front().unwrap() {
            let form = player.client.open_reply(&mut packet.clone()).map(|it| it.form);
            count += usize::from(form == Ok(Form::Whole));
            if form != Ok(Form::Whole) || count > lost {
                player.hear(now, from, &packet);
            }
        }
    }
    count
}

/// The heir then begins beyond the tick that the first player has confirmed, which is returned.
fn crash_with_replies_lost(cluster: &mut Cluster) -> Tick {
    cluster.players[0].held = Some(Vec::new());
    cluster.run(3);
    cluster.servers[cluster.leader()].worker = None;
    cluster.confirmed(0).unwrap()
}

#[test]
fn fillers_take_under_half_the_log_that_they_would_one_by_one() {
    const SILENT: usize = 100;
    /// An input, a digest and a slot.
    const BYTES_OF_ONE_FILLER: usize = 3 + 4 + 1;
    let mut cluster = playing();
    cluster.players.extend((2..=SILENT as u8).map(|number| Player::new(cluster.now, number)));
    run_s(&mut cluster, 3);
    let players = std::mem::take(&mut cluster.players);
    run_s(&mut cluster, 1);
    let (follower, fillers) =
        (ports((cluster.leader() + 1) % SERVERS).peers, cluster.count(Count::Fillers));
    let mut bytes = 0;
    for _ in 0..100 {
        cluster.run(1);
        let its_own = cluster.to_peers.iter().filter(|it| it.to == follower);
        bytes += its_own.map(|it| it.bytes.len()).sum::<usize>();
    }
    let fillers = (cluster.count(Count::Fillers) - fillers) as usize;
    assert!(fillers >= 95 * SILENT && 2 * bytes < fillers * BYTES_OF_ONE_FILLER, "{bytes} bytes");

    // The heir must make the same states of those entries.
    cluster.servers[cluster.leader()].worker = None;
    cluster.players = players;
    let before = cluster.confirmed(0).unwrap();
    run_s(&mut cluster, 2);
    assert!(cluster.confirmed(0).unwrap().since(before) > 300);
    assert_eq!(cluster.count(Count::FailedReplays), 0);
    assert_sound(&cluster);
}

#[test]
fn a_client_replays_a_run_of_fillers_from_its_mark() {
    let mut cluster = playing();
    let before = cluster.confirmed(0).unwrap();
    let player = cluster.players.pop().unwrap();
    cluster.run(90);
    cluster.players.push(player);
    cluster.run_until(|it| it.confirmed(0).unwrap().since(before) > 30);
    assert!(cluster.count(Count::Fillers) > 30);
    assert_eq!(cluster.players[0].told_by, Some(Form::Digest));
    assert_sound(&cluster);
}

#[test]
fn a_new_owner_sends_no_whole_state_to_a_client_that_predicts_its_own() {
    for delay in [0, 15] {
        let mut cluster = playing();
        let before = crash_with_replies_lost(&mut cluster);
        assert_eq!(count_whole_states(&mut cluster, 200, 0, delay), 0);
        assert!(cluster.confirmed(0).unwrap().since(before) >= 180);
        assert_sound(&cluster);
    }
}

#[test]
fn a_new_owner_sends_a_distant_client_its_whole_state_once_if_it_has_missed_fillers() {
    for lost in [0, 1] {
        let mut cluster = playing();
        let player = cluster.players.pop().unwrap();
        cluster.run(90);
        cluster.players.push(player);
        let before = cluster.confirmed(0).unwrap();
        cluster.servers[cluster.leader()].worker = None;
        assert_eq!(count_whole_states(&mut cluster, 200, lost, 15), 1);
        assert!(cluster.confirmed(0).unwrap().since(before) >= 180);
        assert_sound(&cluster);
    }
}

#[test]
fn a_lost_whole_state_goes_again_to_a_client_that_cannot_predict() {
    let mut cluster = playing();
    cluster.players[0].drifts = true;
    let before = crash_with_replies_lost(&mut cluster);
    assert_eq!(count_whole_states(&mut cluster, 200, 2, 0), 3);
    assert!(cluster.confirmed(0).unwrap().since(before) >= 195);
}

#[test]
fn an_overloaded_owner_repeats_a_first_state_ever_more_seldom() {
    let mut cluster = playing();
    press_others(&mut cluster, SERVERS, 60, true);
    run_s(&mut cluster, 1);
    cluster.players[0].log_in_again(cluster.now);
    let repeats = count_whole_states(&mut cluster, 90, usize::MAX, 0);
    assert!((3..=4).contains(&repeats), "{repeats}");
    cluster.run(50);
    assert!(cluster.confirmed(0).is_some());
    assert_sound(&cluster);
}

const PLAYERS: u8 = 200;

/// A cluster whose servers all receive through one link, with a queue of 100 ms.
struct Narrowed {
    cluster: Cluster,
    /// The bytes of one pass, before the link was narrowed.
    need: usize,
    queue: VecDeque<Datagram>,
    rng: Rng,
}

fn size(datagram: &Datagram) -> usize {
    28 + datagram.bytes.len()
}

impl Narrowed {
    fn new() -> Narrowed {
        let mut cluster = Cluster::playing();
        cluster.players.extend((2..PLAYERS).map(|number| Player::new(cluster.now, number)));
        run_s(&mut cluster, 7);
        let mut need = 0;
        for _ in 0..SECOND {
            cluster.run(1);
            need += cluster.to_peers.iter().chain(&cluster.from_players).map(size).sum::<usize>();
        }
        let (need, queue) = (need / SECOND as usize, VecDeque::new());
        Narrowed { cluster, need, queue, rng: Rng::new(0) }
    }

    /// Runs with so many percent of the need, and returns how many inputs each player had applied.
    fn run(&mut self, percent: usize, passes: u32) -> u64 {
        let Narrowed { cluster, need, queue, rng } = self;
        let (allowed, before, mut credit) =
            (*need * percent / 100, cluster.count(Count::Inputs), 0);
        for _ in 0..passes {
            let mut sent =
                [&mut cluster.to_peers, &mut cluster.from_players].map(std::mem::take).concat();
            // Each sender keeps its order, and none is always first.
            let mut turns = BTreeMap::new();
            sent.sort_by_cached_key(|it| *turns.entry(it.from).or_insert_with(|| rng.roll()));
            let mut queued: usize = queue.iter().map(size).sum();
            for it in sent {
                if queued < 10 * allowed {
                    queued += size(&it);
                    queue.push_back(it);
                }
            }
            credit = queued.min(credit + allowed);
            while let Some(it) = queue.pop_front_if(|it| size(it) <= credit) {
                credit -= size(&it);
                cluster.to_peers.push(it);
            }
            cluster.run(1);
        }
        cluster.count(Count::Inputs).saturating_sub(before) / u64::from(PLAYERS)
    }
}

#[test]
fn a_dip_does_not_outlast_itself_on_a_link_that_slowing_down_makes_do_with() {
    let mut it = Narrowed::new();
    assert!(it.run(60, 5 * SECOND) >= 490);
    it.run(5, 5 * SECOND);
    it.run(60, 5 * SECOND);
    let applied = it.run(60, 5 * SECOND);
    assert!(applied >= 400, "{applied} inputs in 5 s");
    assert_sound(&it.cluster);
}
