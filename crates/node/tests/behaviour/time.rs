//! Stopping a player's time, tokens and servers whose clocks are wrong, and long silences.

mod dates;

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_client::{Refusal, Status};
use surefoot_game::{SessionId, Tick};
use surefoot_node::admin::Request;
use surefoot_node::counters::Count;
use surefoot_wire::input::Report;
use surefoot_wire::{Claims, Entropy, Keyring, Slot};

use crate::cluster::{Cluster, Datagram, PASS, SECRET, SERVERS, UNIX_MS, ports};
use crate::overload::press;

const YEAR_MS: u64 = 365 * 86_400_000;
/// The grace, and what passes between two sweeps.
const GRACE: u64 = 55;

fn alone() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.truncate(1);
    (0..3).for_each(|_| cluster.run(200));
    cluster
}

fn steps(cluster: &Cluster) -> u64 {
    cluster.count(Count::Inputs) + cluster.count(Count::Fillers)
}

/// Of the player's packets, only requests to join get through.
fn run_without_inputs(cluster: &mut Cluster, passes: u32) {
    for _ in 0..passes {
        cluster.from_players.retain(|it| it.bytes[0] == surefoot_wire::Kind::Join as u8);
        cluster.run(1);
    }
}

fn run_in_silence(cluster: &mut Cluster, passes: u32) {
    for _ in 0..passes {
        cluster.from_players.clear();
        cluster.run(1);
    }
}

#[test]
fn logging_in_again_and_again_after_a_rest_stops_no_time() {
    let mut cluster = alone();
    cluster.players[0].client.leave();
    cluster.run(150);
    let before = steps(&cluster);
    for _ in 0..10 {
        cluster.players[0].log_in_again(cluster.now);
        run_without_inputs(&mut cluster, 80);
    }
    assert!(steps(&cluster) - before >= 800 - GRACE, "{} steps", steps(&cluster) - before);
    assert_eq!(cluster.players[0].audit.findings().violations, []);
}

#[test]
fn a_goodbye_forgives_none_of_the_time_before_it() {
    let mut cluster = alone();
    let before = steps(&cluster);
    for _ in 0..10 {
        cluster.players[0].log_in_again(cluster.now);
        run_without_inputs(&mut cluster, 120);
        cluster.players[0].client.leave();
        cluster.run(110);
    }
    // Each time, it was online for 120 ticks and lingered for 100.
    assert!(steps(&cluster) - before >= 2_200, "{} steps", steps(&cluster) - before);
}

#[test]
fn inputs_that_name_an_old_route_are_no_silence() {
    let mut cluster = alone();
    let logins = cluster.count(Count::Logins);
    for _ in 0..600 {
        let (confirmed, to) = (cluster.confirmed(0), ports(cluster.leader()).players);
        let (player, mut bytes) = (&mut cluster.players[0], Vec::new());
        let report = Report { confirmed, route: 200, ..Report::default() };
        player.client.uplink().unwrap().write_inputs(&report, [&[0; 3][..]; 9], &mut bytes);
        cluster.from_players = vec![Datagram { from: player.address, to, bytes }];
        cluster.run(1);
    }
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
    assert_eq!(cluster.count(Count::Logins), logins);
}

#[test]
fn a_hold_on_fillers_that_never_ends_loses_no_time() {
    let mut cluster = alone();
    let (leader, before) = (cluster.leader(), steps(&cluster));
    for _ in 0..20 {
        (0..SERVERS).for_each(|server| press(&mut cluster, server, 0, true));
        run_in_silence(&mut cluster, 50);
    }
    assert_eq!(cluster.leader(), leader);
    assert!(steps(&cluster) - before >= 1_000 - 240, "{} steps", steps(&cluster) - before);
}

/// The player starts afresh with a token of this date. Returns how it fares.
fn log_in_dated(cluster: &mut Cluster, issued_unix_ms: u64) -> Status {
    let (player, keys) = (&mut cluster.players[0], Keyring::for_tokens(&[SECRET]).unwrap());
    let (session, key, endpoints) =
        (player.token.session, player.token.key, &player.token.endpoints);
    let claims = Claims {
        session,
        issued_unix_ms,
        expires_unix_ms: issued_unix_ms + 60_000,
        key,
        is_new_account: false,
    };
    player.token = claims.issue(&keys, &mut Entropy::new([1; 32]), 0, endpoints.clone(), false);
    player.log_in_again(cluster.now);
    cluster.run(50);
    cluster.players[0].client.status(cluster.now)
}

fn set_wall_clocks(cluster: &mut Cluster, servers: impl IntoIterator<Item = usize>, unix_ms: u64) {
    for server in servers {
        cluster.servers[server].worker.as_mut().unwrap().set_wall_clock(cluster.now, unix_ms);
    }
    cluster.run(30);
}

#[test]
fn a_token_from_the_future_is_refused_and_bars_nobody() {
    let mut cluster = alone();
    let refused = Status::Refused(Refusal::NotYetValid);
    assert_eq!(log_in_dated(&mut cluster, UNIX_MS + YEAR_MS), refused);
    assert_eq!(log_in_dated(&mut cluster, UNIX_MS + 1), Status::Playing);
    cluster.ask(Request::Kick { session: SessionId(0), asked_unix_ms: u64::MAX });
    assert_eq!(log_in_dated(&mut cluster, UNIX_MS + 1), Status::Refused(Refusal::Superseded));
}

#[test]
fn one_wrong_clock_locks_nobody_out_and_admits_no_token_of_its_own_date() {
    let mut cluster = alone();
    let leader = cluster.leader();
    let (ahead, behind) = (UNIX_MS + YEAR_MS, UNIX_MS - YEAR_MS);
    for (wrong, refusal) in [(ahead, Refusal::NotYetValid), (behind, Refusal::Expired)] {
        set_wall_clocks(&mut cluster, [leader], wrong);
        assert_eq!(log_in_dated(&mut cluster, wrong), Status::Refused(refusal));
        let right = UNIX_MS + cluster.now.millis() - 1_000;
        assert_eq!(log_in_dated(&mut cluster, right), Status::Playing);
        let own_token =
            cluster.servers[leader].worker.as_ref().unwrap().unix_ms(cluster.now).unwrap();
        assert_eq!(log_in_dated(&mut cluster, own_token), Status::Playing);
    }
}

#[test]
fn a_follower_whose_clock_is_behind_still_passes_a_login_on() {
    let mut cluster = alone();
    let (leader, today) = (cluster.leader(), UNIX_MS + YEAR_MS);
    set_wall_clocks(&mut cluster, [leader, (leader + 1) % SERVERS], today);
    cluster.players[0].token.endpoints = vec![ports((leader + 2) % SERVERS).players];
    assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
}

#[test]
fn a_server_that_thaws_does_not_go_by_the_dates_in_the_gossip_that_has_waited() {
    let mut cluster = alone();
    let frozen = (cluster.leader() + 1) % SERVERS;
    let (worker, mut queued) = (cluster.servers[frozen].worker.take(), Vec::new());
    for _ in 0..100 {
        queued.extend(cluster.to_peers.iter().filter(|it| it.to == ports(frozen).peers).cloned());
        cluster.run(1);
    }
    (0..3).for_each(|_| cluster.run(200));
    (cluster.servers[frozen].worker, cluster.to_peers) = (worker, queued);
    for _ in 0..300 {
        cluster.run(1);
        let date = |server: usize| {
            cluster.servers[server].worker.as_ref().unwrap().unix_ms(cluster.now).unwrap()
        };
        assert_eq!(date(frozen), date((frozen + 1) % SERVERS));
    }
}

/// Its port is open, and it is a member, while it still waits for the store.
#[test]
fn a_server_that_is_slow_to_start_does_not_go_by_the_dates_in_the_gossip_that_has_waited() {
    let mut cluster = alone();
    let (slow, mut queued) = ((cluster.leader() + 1) % SERVERS, Vec::new());
    cluster.start(slow);
    cluster.servers[slow].worker = None;
    for _ in 0..3_000 {
        queued.extend(cluster.to_peers.iter().filter(|it| it.to == ports(slow).peers).cloned());
        cluster.run(1);
    }
    queued.truncate(queued.len() / 2);
    cluster.servers[slow].starts -= 1;
    cluster.start(slow);
    cluster.to_peers = queued;
    for pass in 0..300 {
        cluster.run(1);
        let date = |at: usize| cluster.servers[at].worker.as_ref().unwrap().unix_ms(cluster.now);
        match date(slow) {
            Some(its) => assert!(its.abs_diff(date((slow + 1) % SERVERS).unwrap()) <= 10),
            None => assert!(pass < 10, "it has no date"),
        }
    }
}

#[test]
fn a_clock_that_is_behind_undoes_no_kick() {
    let mut cluster = alone();
    assert_eq!(log_in_dated(&mut cluster, UNIX_MS), Status::Playing);
    cluster.ask(Request::Kick { session: SessionId(0), asked_unix_ms: u64::MAX });
    let leader = cluster.leader();
    set_wall_clocks(&mut cluster, [leader], UNIX_MS - 30_000);
    assert_eq!(log_in_dated(&mut cluster, UNIX_MS - 40_000), Status::Refused(Refusal::Superseded));
}

#[test]
fn clocks_that_all_jump_leave_no_bar_behind() {
    let mut cluster = alone();
    for date in [UNIX_MS + YEAR_MS, UNIX_MS, UNIX_MS - YEAR_MS, UNIX_MS] {
        set_wall_clocks(&mut cluster, 0..SERVERS, date);
        assert_eq!(log_in_dated(&mut cluster, date), Status::Playing);
    }
}

#[test]
fn clocks_that_were_behind_at_the_start_need_no_restart() {
    let mut cluster = alone();
    let today = UNIX_MS + YEAR_MS;
    assert_eq!(log_in_dated(&mut cluster, today), Status::Refused(Refusal::NotYetValid));
    set_wall_clocks(&mut cluster, 0..SERVERS, today);
    cluster.run(200);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
    assert_eq!(log_in_dated(&mut cluster, UNIX_MS), Status::Refused(Refusal::Expired));
}

#[test]
fn a_client_back_from_a_long_silence_is_in_at_once_and_loses_no_input() {
    // Just closed, closed, in the store with its login backed off, and long gone.
    for passes in [510, 605, 1_000, 3_000] {
        let mut cluster = alone();
        let away = cluster.players.pop().unwrap();
        run_in_silence(&mut cluster, passes);
        cluster.players.push(away);
        let (back_at, fillers) = (cluster.now, cluster.count(Count::Fillers));
        cluster.run(3);
        assert_eq!(cluster.players[0].client.next_input_at(cluster.now), None, "it was not told");
        let inputs = cluster.count(Count::Inputs);
        cluster.run_until(|it| it.count(Count::Inputs) > inputs);
        assert!(cluster.now - back_at < Duration::from_millis(150));
        cluster.run(200);
        assert_eq!(cluster.count(Count::Fillers), fillers);
        assert_eq!(cluster.players[0].audit.findings().violations, []);
    }
}

#[test]
fn a_login_that_has_backed_off_goes_on_as_soon_as_the_link_is_back() {
    for passes in (1_000..1_050).step_by(10) {
        let mut cluster = alone();
        run_in_silence(&mut cluster, passes);
        let logins = cluster.count(Count::Logins);
        cluster.run(15);
        assert_eq!(cluster.count(Count::Logins), logins + 1);
    }
}

#[test]
fn a_reset_is_smaller_than_its_cause_and_does_not_move_a_client_that_hears_states() {
    let mut cluster = alone();
    let (logins, confirmed) = (cluster.count(Count::Logins), cluster.confirmed(0));
    cluster.to_strangers.clear();
    // A long header, because a short one that fails to open earns no reset.
    let mut copy = cluster.forge(0, Report::default(), 0);
    copy.from = ([10, 6, 6, 6], 1).into();
    *copy.bytes.last_mut().unwrap() ^= 1;
    cluster.from_players.splice(..0, vec![copy.clone(); 1_000]);
    cluster.run(1);
    assert!((1..100).contains(&cluster.to_strangers.len()));
    for reset in std::mem::take(&mut cluster.to_strangers) {
        assert!(reset.bytes.len() < copy.bytes.len());
        cluster.players[0].hear(cluster.now, reset.from, &reset.bytes);
    }
    // The next state would undo a reset that had been heeded, so this must be seen at once.
    assert!(cluster.players[0].client.next_input_at(cluster.now).is_some());
    cluster.run(50);
    assert_eq!(cluster.count(Count::Logins), logins);
    assert!(cluster.confirmed(0) >= confirmed.map(|tick| tick + 50));
}

#[test]
fn a_reset_is_smaller_than_a_short_input_for_an_empty_slot() {
    let mut cluster = alone();
    let mut uplink = cluster.players[0].client.uplink().unwrap().clone();
    let (from, to) = (([10, 6, 6, 6], 1).into(), ports(cluster.leader()).players);
    let mut bytes = Vec::new();
    uplink.slot = Slot(99);
    uplink.write_short(Tick(0), 0, [], &mut bytes);
    let sent = bytes.len();
    cluster.to_strangers.clear();
    cluster.from_players.push(Datagram { from, to, bytes });
    cluster.run(1);
    assert!(matches!(&cluster.to_strangers[..], [reset] if reset.bytes.len() < sent));
}

#[test]
fn a_follower_that_lacks_the_session_does_not_stop_a_client_that_probes() {
    let mut cluster = alone();
    let (follower, logins) = ((cluster.leader() + 1) % SERVERS, cluster.count(Count::Logins));
    run_in_silence(&mut cluster, 15);
    let (from, mut bytes) = (cluster.players[0].address, Vec::new());
    cluster.players[0].client.uplink().unwrap().write_probe(&Report::default(), [], &mut bytes);
    cluster.servers[follower].disk = Default::default();
    cluster.start(follower);
    cluster.from_players = vec![Datagram { from, to: ports(follower).players, bytes }];
    cluster.run(1);
    assert!(cluster.players[0].client.next_input_at(cluster.now).is_some());
    cluster.run(50);
    assert_eq!(cluster.count(Count::Logins), logins);
}

#[test]
fn a_player_on_a_long_link_loses_none_of_its_first_inputs() {
    // The rig's own round trip is 20 ms.
    for delay_passes in [18, 38, 43] {
        let mut cluster = alone();
        cluster.players[0].client.leave();
        (0..3).for_each(|_| cluster.run(200));
        let fillers = cluster.count(Count::Fillers);
        cluster.players[0].log_in_again(cluster.now);
        let mut on_the_way = VecDeque::from(vec![Vec::new(); delay_passes]);
        for _ in 0..800 {
            on_the_way.push_back(std::mem::take(&mut cluster.from_players));
            cluster.from_players = on_the_way.pop_front().unwrap();
            cluster.run(1);
        }
        assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
        assert_eq!(cluster.count(Count::Fillers), fillers, "{delay_passes}0 ms");
    }
}

#[test]
fn a_player_whose_first_states_are_lost_loses_no_input_to_the_fillers() {
    for lost_for in [30, 45, 60, 100] {
        let mut cluster = alone();
        cluster.players[0].client.leave();
        (0..3).for_each(|_| cluster.run(200));
        cluster.players[0].log_in_again(cluster.now);
        let logins = cluster.count(Count::Logins);
        let (mut on_the_way, mut passes) = (VecDeque::from(vec![Vec::new(); 10]), 0);
        while passes < lost_for + 200 {
            passes += u32::from(cluster.count(Count::Logins) > logins);
            cluster.players[0].held = (1..lost_for).contains(&passes).then(Vec::new);
            on_the_way.push_back(std::mem::take(&mut cluster.from_players));
            cluster.from_players = on_the_way.pop_front().unwrap();
            cluster.run(1);
        }
        assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
        assert_eq!(cluster.players[0].corrections, 0, "{lost_for}0 ms");
    }
}

#[test]
fn a_first_state_that_overtakes_the_welcome_is_not_lost() {
    let mut cluster = alone();
    cluster.players[0].log_in_again(cluster.now);
    let from = ports(cluster.leader()).players;
    loop {
        cluster.players[0].held = Some(Vec::new());
        cluster.run(1);
        let (now, player) = (cluster.now, &mut cluster.players[0]);
        let held = player.held.take().unwrap();
        held.iter().rev().for_each(|packet| player.hear(now, from, packet));
        if player.client.endpoint().is_some() {
            return assert_eq!(player.client.status(now), Status::Playing);
        }
        assert!(now < Duration::from_secs(60).into());
    }
}

#[test]
fn a_frame_of_less_than_half_a_second_costs_no_filler() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let players = std::mem::take(&mut cluster.players);
    cluster.run(45);
    cluster.players = players;
    cluster.run(100);
    assert_eq!(cluster.count(Count::Fillers), 0);
}

#[test]
fn fillers_wait_for_half_a_second_whenever_the_silence_begins() {
    for played in (30..35).chain(600..605) {
        let mut cluster = Cluster::playing();
        (0..played).for_each(|_| cluster.run(1));
        let players = std::mem::take(&mut cluster.players);
        // With the pass that makes the next input, 50 go by.
        cluster.run(49);
        cluster.players = players;
        cluster.run(100);
        assert_eq!(cluster.count(Count::Fillers), 0, "after {played} passes");
    }
}

#[test]
fn a_session_that_sends_no_input_never_trails_by_over_half_a_second() {
    for phase in 0..5 {
        let mut cluster = alone();
        cluster.players[0].client.leave();
        cluster.run(150 + phase);
        let (before, logins) = (steps(&cluster), cluster.count(Count::Logins));
        cluster.players[0].log_in_again(cluster.now);
        while cluster.count(Count::Logins) == logins {
            run_without_inputs(&mut cluster, 1);
        }
        for passed in 1..300 {
            run_in_silence(&mut cluster, 1);
            let made = steps(&cluster) - before;
            assert!(made + 50 >= passed, "{made} steps in {passed} ticks");
        }
    }
}

#[test]
fn a_cheat_that_is_heard_but_sends_no_input_never_trails_by_over_half_a_second() {
    for played in 600..605 {
        let mut cluster = alone();
        let (began, before) = (cluster.now, steps(&cluster));
        (0..played).for_each(|_| cluster.run(1));
        for _ in 0..300 {
            cluster.from_players = vec![cluster.forge(0, Report::default(), 0)];
            cluster.run(1);
            let passed = (cluster.now - began).div_duration_f64(PASS) as u64;
            let made = steps(&cluster) - before;
            assert!(made + 50 >= passed, "{made} steps in {passed} ticks");
        }
    }
}

#[test]
fn a_player_whose_route_has_two_dead_servers_and_no_owner_is_back_in_good_time() {
    for passes in (1_000..1_200).step_by(20) {
        let mut cluster = alone();
        run_in_silence(&mut cluster, passes);
        let (logins, owner) = (cluster.count(Count::Logins), ports(cluster.leader()).players);
        for _ in 0..65 {
            cluster.from_players.retain(|it| it.to == owner);
            run_without_inputs(&mut cluster, 1);
        }
        assert_eq!(cluster.count(Count::Logins), logins + 1, "after {passes} passes");
    }
}

#[test]
fn a_client_that_wakes_after_its_timeout_makes_no_input_until_it_is_back() {
    let mut cluster = alone();
    let away = cluster.players.pop().unwrap();
    run_in_silence(&mut cluster, 600);
    cluster.players.push(away);
    run_in_silence(&mut cluster, 2);
    assert_eq!(cluster.players[0].client.next_input_at(cluster.now), None);
}
