//! A hypervisor pauses a leader and its follower with all their clocks, and their loss is accepted.

use surefoot_game::SessionId;
use surefoot_node::admin::{Request, Response};
use surefoot_node::counters::Count;
use surefoot_node::map::Version;
use surefoot_node::settings::Settings;
use surefoot_wire::Kind;

use crate::cluster::{Cluster, Datagram, ports};
use crate::lasting_faults::{SECOND, add_absent_members, members};
use crate::strangers::{NO_CUT, play};

/// Runs while only the players reach the `paused` servers, and reach no others.
pub fn run_apart(cluster: &mut Cluster<5>, paused: [usize; 2], passes: u32) {
    for _ in 0..passes {
        let is_paused = |address| {
            paused.iter().any(|&it| [ports(it).players, ports(it).peers].contains(&address))
        };
        cluster.to_peers.retain(|it| is_paused(it.from) == is_paused(it.to));
        cluster.from_players.retain(|it| is_paused(it.to));
        cluster.run(1);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Clients {
    Wait,
    Sleep,
    /// They are on the same host, so their clocks stop too.
    Pause,
    /// They learn of the new leader, so the old one hears no more of them and makes fillers.
    TurnAway,
}

/// Returns once the others serve a new era, and the two have woken out of their reach. `network`
/// takes what the players sent meanwhile, and returns what arrives then.
fn pause_through_a_loss(
    clients: Clients,
    network: fn(Vec<Datagram>) -> Vec<Datagram>,
) -> (Cluster<5>, [usize; 2]) {
    let mut cluster = Cluster::<5>::new(Settings::default());
    cluster.run(200);
    let [leader, follower, _] = members(&cluster);
    let (paused, paused_at) = ([leader, follower], cluster.now);
    let workers = paused.map(|server| cluster.servers[server].worker.take());
    let is_asleep = matches!(clients, Clients::Sleep | Clients::Pause);
    let mut asleep = Vec::from_iter(cluster.players.extract_if(.., |_| is_asleep));
    cluster.players.iter_mut().for_each(|it| it.held = (clients == Clients::Wait).then(Vec::new));
    let (version, placement) = cluster.placement.clone();
    cluster.placement = (Version(version.0 + 1), placement.with_loss_accepted(0, 2).unwrap());
    let mut sent = Vec::new();
    for _ in 0..5 * SECOND {
        sent.append(&mut cluster.from_players);
        cluster.run(1);
    }
    assert!(!cluster.placement.1.loss_accepted);
    for (server, worker) in paused.into_iter().zip(workers) {
        cluster.servers[server].worker = worker;
        cluster.servers[server].clock_lag = cluster.now - paused_at;
        cluster.lacks_coordinator[server] = true;
    }
    if clients == Clients::Pause {
        asleep.iter_mut().for_each(|it| it.clock_lag = cluster.now - paused_at);
    }
    cluster.players.extend(asleep);
    cluster.players.iter_mut().for_each(|it| it.held = None);
    cluster.from_players = network(sent);
    (cluster, paused)
}

#[test]
fn servers_that_were_paused_with_all_their_clocks_confirm_nothing_after_an_accepted_loss() {
    let (mut cluster, paused) = pause_through_a_loss(Clients::Wait, |_| Vec::new());
    // A clock that runs never gives two passes one time.
    run_apart(&mut cluster, paused, 1);
    for key in 0..30 {
        let session = SessionId(0);
        cluster.ask_server(paused[0], Request::Command { session, key, bytes: [0; _] });
        cluster.ask_server(paused[0], Request::Read { session });
        run_apart(&mut cluster, paused, 10);
    }
    assert!(cluster.responses.iter().all(|it| matches!(it, Response::Failed(_))));
}

#[test]
fn a_client_that_was_playing_before_the_pause_is_confirmed_no_step_after_it() {
    for meanwhile in [Clients::Wait, Clients::Sleep, Clients::TurnAway] {
        let (mut cluster, paused) = pause_through_a_loss(meanwhile, |_| Vec::new());
        let confirmed = cluster.confirmed(0);
        run_apart(&mut cluster, paused, 3 * SECOND);
        // Two ticks were on their way when the pause began.
        assert!(cluster.confirmed(0).unwrap() <= confirmed.unwrap() + 2, "{meanwhile:?}");
    }
}

/// `accept-loss` refuses such a loss, so the operator has falsely vouched that nobody is paused.
#[test]
fn a_client_that_was_paused_with_the_servers_is_confirmed_no_longer_than_their_lease() {
    let (mut cluster, paused) = pause_through_a_loss(Clients::Pause, |_| Vec::new());
    let before = cluster.confirmed(0).unwrap();
    run_apart(&mut cluster, paused, 3 * SECOND);
    let steps = cluster.confirmed(0).unwrap().since(before);
    assert!(steps <= 2 * u64::from(SECOND) + 2, "{steps} steps outlast the lease");
}

#[test]
fn of_the_inputs_that_were_queued_during_the_pause_only_the_first_are_confirmed() {
    let (mut cluster, paused) = pause_through_a_loss(Clients::Wait, |sent| sent);
    let confirmed = cluster.confirmed(0).unwrap();
    run_apart(&mut cluster, paused, 3 * SECOND);
    assert!(cluster.confirmed(0).unwrap() < confirmed + SECOND.into());
}

#[test]
fn a_new_client_is_shown_no_state_of_the_ended_era() {
    let (mut cluster, paused) = pause_through_a_loss(Clients::Wait, |_| Vec::new());
    cluster.players[0].log_in_again(cluster.now);
    run_apart(&mut cluster, paused, 3 * SECOND);
    assert!(cluster.players[0].client.endpoint().is_some());
    assert_eq!(cluster.confirmed(0), None);
}

#[test]
fn requests_and_logins_need_only_the_coordinator_or_only_most_members() {
    for coordinator_is_down in [false, true] {
        let mut cluster = Cluster::playing();
        cluster.coordinator_is_down = coordinator_is_down;
        add_absent_members(&mut cluster, if coordinator_is_down { 2 } else { 3 });
        cluster.run(1);
        cluster.ask(Request::Read { session: SessionId(0) });
        cluster.players[0].log_in_again(cluster.now);
        cluster.run(4);
        assert!(matches!(cluster.responses[..], [Response::Players(_)]));
        cluster.run(10);
        assert!(cluster.confirmed(0).is_some());
    }
}

/// A silent player's last fillers wait for the lease, and it logs in again before that is renewed.
#[test]
fn no_state_of_an_old_connection_follows_a_welcome() {
    assert_no_old_state_follows_a_welcome(Cluster::playing());
}

#[test]
fn nor_does_one_if_the_player_comes_back_in_another_slot() {
    let mut cluster = Cluster::playing();
    cluster.players.remove(0);
    assert_no_old_state_follows_a_welcome(cluster);
}

/// The first player falls silent, and logs in again while its last state waits for the lease.
fn assert_no_old_state_follows_a_welcome(mut cluster: Cluster) {
    add_absent_members(&mut cluster, 3);
    play(&mut cluster, 450, NO_CUT, |sent, _| sent.clear());
    cluster.coordinator_is_down = true;
    play(&mut cluster, 80, NO_CUT, |sent, _| sent.clear());
    let logins = cluster.count(Count::Logins);
    cluster.players[0].log_in_again(cluster.now);
    play(&mut cluster, 10, NO_CUT, |_, _| {});
    assert_eq!(cluster.count(Count::Logins), logins + 1);

    cluster.coordinator_is_down = false;
    let mut states = 0;
    for _ in 0..SECOND {
        let mut arrived = Vec::new();
        play(&mut cluster, 1, NO_CUT, |_, it| arrived = it.clone());
        arrived.retain(|it| it.to == cluster.players[0].address);
        for it in arrived.iter_mut().filter(|it| Kind::of(&it.bytes) == Ok(Kind::State)) {
            assert!(
                cluster.players[0].client.open_reply(&mut it.bytes).is_ok(),
                "it has the old key"
            );
            states += 1;
        }
    }
    assert!(states > 0);
}

/// The other follower is deaf to the leader, and asks for pre-votes all the while. Only its
/// proposals land, since the leader would rightly replace it or hand the shard over.
#[test]
fn a_follower_that_wakes_helps_nobody_to_depose_a_leader_that_runs() {
    for (asleep, awake) in [(8, 1), (50, 10), (85, 3), (85, 30), (150, 7), (300, 50)] {
        let mut cluster = Cluster::<5>::new(Settings::default());
        cluster.run(200);
        let ([leader, rival, voter], before) = (members(&cluster), cluster.placement.clone());
        cluster.proposes_in_vain = std::array::from_fn(|it| it != rival);
        let (mut sleeper, mut queue) = (None, Vec::new());
        for pass in 0..10 * SECOND {
            let at = pass % (asleep + awake);
            if at == 0 || at == asleep {
                std::mem::swap(&mut sleeper, &mut cluster.servers[voter].worker);
            }
            let is_from_leader = |it: &Datagram| it.from == ports(leader).players;
            cluster.to_peers.retain(|it| !is_from_leader(it) || it.to != ports(rival).peers);
            // The voter's socket keeps nothing of the leader's, and all of the rival's.
            if sleeper.is_some() {
                let to_voter = cluster.to_peers.extract_if(.., |it| it.to == ports(voter).peers);
                queue.extend(to_voter.filter(|it| !is_from_leader(it)));
            } else {
                cluster.to_peers.splice(..0, queue.drain(..));
            }
            cluster.run(1);
        }
        assert_eq!(cluster.placement, before, "asleep for {asleep} passes, awake for {awake}");
    }
}
