//! Players who cannot reach their leader, and the followers that carry their packets.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use surefoot_game::SessionId;
use surefoot_node::counters::{Count, Dropped};
use surefoot_node::settings::{Replies, Settings};
use surefoot_wire::input::Report;
use surefoot_wire::join::{Answer, Attempt, Body, Echo, REQUEST_BYTES, Request};
use surefoot_wire::notice::Route;
use surefoot_wire::{Claims, Entropy, Key, Keyring, Kind, MAX_PACKET_BYTES, ShardId, TAG_BYTES};

use crate::cluster::player::Player;
use crate::cluster::toy::TOY;
use crate::cluster::{Cluster, Datagram, SECRET, SERVERS, ports};
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::overload::press;
use crate::paths::outrun;

/// Whether the way up is cut, and whether the way down is.
pub const WAYS: [(bool, bool); 3] = [(true, false), (false, true), (true, true)];

pub fn assert_short(pause: u32) {
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

pub fn warmed_up() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    cluster
}

/// So many are enough to make a leader step aside, if they are all carried.
pub fn five_players() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..5).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    cluster
}

pub fn cut_from_players(cluster: &mut Cluster, servers: &[usize]) {
    cluster.from_players.retain(|it| servers.iter().all(|server| it.to != ports(*server).players));
}

/// Plays for three seconds while the first player alone is cut off. Returns its longest pause.
pub fn play_cut_off(cluster: &mut Cluster, servers: &[usize], (up, down): (bool, bool)) -> u32 {
    let endpoints = Vec::from_iter(servers.iter().map(|it| ports(*it).players));
    let player = cluster.players[0].address;
    cluster.players[0].deaf_to = if down { endpoints.clone() } else { Vec::new() };
    let pause = longest_pause(cluster, 3 * SECOND, |it| {
        it.from_players.retain(|it| !(up && it.from == player && endpoints.contains(&it.to)))
    });
    assert_eq!(cluster.players[0].audit.findings().violations, []);
    pause
}

/// The server to which the first player sends.
fn endpoint(cluster: &Cluster) -> usize {
    let endpoint = cluster.players[0].client.endpoint();
    (0..SERVERS).find(|it| Some(ports(*it).players) == endpoint).unwrap()
}

#[test]
fn a_login_gets_in_although_its_leader_has_no_players_and_cannot_be_reached() {
    let mut cluster = Cluster::playing();
    cluster.players.clear();
    (0..4).for_each(|_| cluster.run(200));
    let leader = cluster.leader();
    cluster.players.push(Player::new(cluster.now, 2));
    let wait = longest_pause(&mut cluster, 6 * SECOND, |it| cut_from_players(it, &[leader]));
    assert_short(wait);
}

#[test]
fn a_player_who_alone_cannot_reach_its_leader_plays_on() {
    let mut cluster = warmed_up();
    let (player, unreachable) = (cluster.players[0].address, ports(cluster.leader()).players);
    let pause = longest_pause(&mut cluster, 6 * SECOND, |it| {
        it.from_players.retain(|it| (it.from, it.to) != (player, unreachable))
    });
    assert_short(pause);
}

#[test]
fn players_who_cannot_reach_their_next_leader_either_play_on() {
    let mut cluster = five_players();
    let first = cluster.leader();
    assert_short(longest_pause(&mut cluster, 2 * SECOND, |it| cut_from_players(it, &[first])));
    assert_ne!(cluster.leader(), first);
    let both = [first, cluster.leader()];
    let pause = longest_pause(&mut cluster, 15 * SECOND, |it| cut_from_players(it, &both));
    assert_short(pause);
}

#[test]
fn players_who_cannot_reach_a_leader_play_on_while_all_servers_are_short_of_time() {
    let mut cluster = warmed_up();
    (0..SERVERS).for_each(|server| press(&mut cluster, server, 99, true));
    cluster.run(100);
    let leader = cluster.leader();
    let pause = longest_pause(&mut cluster, 6 * SECOND, |it| cut_from_players(it, &[leader]));
    assert_short(pause);
}

#[test]
fn a_cut_either_way_costs_no_filler_login_or_move_and_the_direct_path_is_taken_up_again() {
    for way in WAYS {
        let mut cluster = warmed_up();
        let (leader, placement) = (cluster.leader(), cluster.placement.clone());
        let pause = play_cut_off(&mut cluster, &[leader], way);
        assert!(pause < SECOND / 2, "a pause of {pause} passes with {way:?}");
        assert_ne!(endpoint(&cluster), leader);

        assert!(play_cut_off(&mut cluster, &[], way) < 5);
        let carried = cluster.count(Count::Carried);
        cluster.run(100);
        assert_eq!((endpoint(&cluster), cluster.count(Count::Carried)), (leader, carried));
        let counts = [Count::Fillers, Count::Logins, Count::AddressChanges];
        assert_eq!(counts.map(|it| cluster.count(it)), [0, 2, 2]);
        assert_eq!(cluster.placement, placement);
    }
}

#[test]
fn states_that_tell_of_fillers_do_not_hide_a_cut_on_the_way_up() {
    let mut cluster = warmed_up();
    let (leader, player) = (cluster.leader(), cluster.players[0].address);
    longest_pause(&mut cluster, SECOND, |it| it.from_players.retain(|it| it.from != player));
    play_cut_off(&mut cluster, &[leader], (true, false));
    let fillers = cluster.count(Count::Fillers);
    play_cut_off(&mut cluster, &[leader], (true, false));
    assert!((1..100).contains(&fillers) && cluster.count(Count::Fillers) == fillers);
}

/// A login has no end, so it can outlast its cluster. The next one counts its routes from 1 again.
#[test]
fn a_login_that_knows_a_route_of_an_earlier_cluster_gets_into_the_next() {
    for is_cut_off in [false, true] {
        let mut cluster = warmed_up();
        let [leader, followers @ ..] = members(&cluster).map(|it| ports(it).players);
        let mut player = Player::new(cluster.now, 2);
        player.token.endpoints = followers.into();
        player.log_in_again(cluster.now);
        let (mut join, mut redirect) = (Vec::new(), Vec::new());
        player.play(cluster.now, |_, bytes| join = bytes);
        let route = Route { version: 1_000, endpoints: vec![([127, 0, 0, 9], 1).into()] };
        let (echo, mut entropy) = (Request::read(&join).unwrap().echo, Entropy::new([0; 32]));
        let answer = Answer::Redirect { shard: ShardId(0), route };
        answer.write(echo, &player.token.key, &mut entropy, &mut redirect);
        player.hear(cluster.now, followers[0], &redirect);
        let address = player.address;
        cluster.players.insert(0, player);
        longest_pause(&mut cluster, 4 * SECOND, |it| {
            it.from_players.retain(|it| it.from != address)
        });
        assert_short(longest_pause(&mut cluster, 10 * SECOND, |it| {
            it.from_players.retain(|it| !(is_cut_off && (it.from, it.to) == (address, leader)))
        }));
    }
}

#[test]
fn one_follower_within_reach_is_enough_to_log_in_and_play() {
    for (way, follower) in WAYS.into_iter().flat_map(|way| [(way, 1), (way, 2)]) {
        let mut cluster = warmed_up();
        let cut = [cluster.leader(), members(&cluster)[follower]];
        cluster.players.insert(0, Player::new(cluster.now, 2));
        assert_short(play_cut_off(&mut cluster, &cut, way));
    }
}

#[test]
fn a_carried_player_plays_on_whichever_server_dies() {
    for (way, dead) in WAYS.into_iter().flat_map(|way| (0..SERVERS).map(move |it| (way, it))) {
        let mut cluster = warmed_up();
        let leader = cluster.leader();
        play_cut_off(&mut cluster, &[leader], way);
        cluster.servers[dead].worker = None;
        assert_short(play_cut_off(&mut cluster, &[leader], way));
    }
}

#[test]
fn a_carrier_that_loses_the_leader_is_left_for_the_other_follower() {
    let mut cluster = warmed_up();
    let (leader, player) = (cluster.leader(), cluster.players[0].address);
    play_cut_off(&mut cluster, &[leader], (true, true));
    let ends = [leader, endpoint(&cluster)].map(|server| ports(server).peers.ip());
    assert_short(longest_pause(&mut cluster, 6 * SECOND, |it| {
        it.from_players.retain(|it| (it.from, it.to) != (player, ports(leader).players));
        it.to_peers.retain(|it| !(ends.contains(&it.from.ip()) && ends.contains(&it.to.ip())));
    }));
}

#[test]
fn a_carried_player_follows_its_shard_to_another_leader_that_it_cannot_reach() {
    let mut cluster = warmed_up();
    let [leader, successor, _] = members(&cluster);
    play_cut_off(&mut cluster, &[leader, successor], (true, true));
    cluster.servers[leader].worker = None;
    assert_short(play_cut_off(&mut cluster, &[leader, successor], (true, true)));
    assert_eq!(cluster.leader(), successor);
}

#[test]
fn a_packet_that_is_larger_than_the_servers_datagrams_is_carried() {
    let mut cluster = Cluster::playing_with(Settings { mtu: 612, ..Settings::default() });
    let (follower, mut bytes) = (ports(members(&cluster)[1]).players, Vec::new());
    let (route, confirmed) = (cluster.placement.0.0 as u8, cluster.confirmed(0));
    let inputs = Vec::from_iter((0..235).map(|nth| [nth; 3]));
    let uplink = cluster.players[0].client.uplink().unwrap();
    let report = Report { route, confirmed, ..Report::default() };
    uplink.write_inputs(&report, inputs.iter().map(|it| &it[..]), &mut bytes);
    assert!(bytes.len() > 900);
    let from = cluster.players.remove(0).address;
    cluster.players.clear();
    cluster.from_players = vec![Datagram { from, to: follower, bytes }];
    let before = cluster.count(Count::Inputs);
    cluster.run(1);
    assert!(cluster.to_peers.iter().all(|it| it.bytes.len() < 612));
    cluster.run(1);
    assert!(cluster.count(Count::Inputs) > before);
}

#[test]
fn one_account_cannot_flood_the_link_to_its_leader() {
    let mut cluster = warmed_up();
    let to = ports(members(&cluster)[1]).players;
    for _ in 0..SECOND {
        let flood = Vec::from_iter((0..100).map(|_| cluster.forge(1, Report::default(), 200)));
        cluster.from_players.extend(flood.into_iter().map(|it| Datagram { to, ..it }));
        cluster.run(1);
    }
    assert!((1..=505).contains(&cluster.count(Count::Carried)));
}

/// Adds players until there are `count`.
fn crowd(count: u8) -> Cluster {
    crowd_in(warmed_up(), count)
}

fn crowd_in(mut cluster: Cluster, count: u8) -> Cluster {
    let now = cluster.now;
    cluster.players.extend((2..count).map(|number| Player::new(now, number)));
    cluster.run(200);
    assert!((0..count.into()).all(|player| cluster.confirmed(player).is_some()));
    cluster
}

/// All but the first player send the followers as much as one session may have carried. Each link to
/// the leader takes 4 MB a second, and queues the rest. Returns the first player's longest pause.
fn play_beside_a_flood(cluster: &mut Cluster, mut fault: impl FnMut(&mut Cluster)) -> u32 {
    let [leader, followers @ ..] = members(cluster);
    let mut queues = followers.map(|it| (ports(it), VecDeque::new()));
    let (mut longest, mut pause) = (0, 0);
    for _ in 0..5 * SECOND {
        for (follower, queue) in &mut queues {
            for cheat in (1..cluster.players.len()).flat_map(|it| [it; 4]) {
                let large = cluster.forge(cheat, Report::default(), 235);
                cluster.from_players.push(Datagram { to: follower.players, ..large });
            }
            let ends = (follower.peers.ip(), ports(leader).peers);
            queue.extend(cluster.to_peers.extract_if(.., |it| (it.from.ip(), it.to) == ends));
            let mut room = 40_000;
            while let Some(next) = queue.pop_front_if(|it| it.bytes.len() <= room) {
                room -= next.bytes.len();
                cluster.to_peers.push(next);
            }
        }
        fault(cluster);
        let before = cluster.confirmed(0);
        cluster.run(1);
        pause = if cluster.confirmed(0) > before { 0 } else { pause + 1 };
        longest = longest.max(pause);
    }
    assert!(queues.iter().all(|it| it.1.is_empty()), "the log waits behind the flood");
    longest
}

#[test]
fn many_accounts_together_cannot_crowd_the_log_off_the_links() {
    let mut cluster = crowd(60);
    let placement = cluster.placement.clone();
    assert!(play_beside_a_flood(&mut cluster, |_| {}) < 5);
    assert_eq!(cluster.placement, placement);
}

#[test]
fn a_flood_by_many_accounts_keeps_nobody_from_being_carried() {
    // The longer delay makes for larger packets than a session's own share allows.
    for delay in [0, 25, 45] {
        let mut cluster = crowd(60);
        let (player, leader) = (cluster.players[0].address, ports(cluster.leader()).players);
        let mut path = VecDeque::from(vec![Vec::new(); delay]);
        let pause = play_beside_a_flood(&mut cluster, |it| {
            let sent = it.from_players.extract_if(.., |it| it.from == player);
            path.push_back(sent.filter(|it| it.to != leader).collect());
            it.from_players.extend(path.pop_front().unwrap());
        });
        assert!(pause < SECOND, "a pause of {pause} passes with a delay of {delay}");
        assert_eq!(cluster.players[0].corrections, 0);
        assert_eq!(cluster.players[0].audit.findings().violations, []);
    }
}

/// A Join of `len` bytes that asks a follower to carry it. Each pass gives a new one.
fn padded_join(cluster: &Cluster, account: u8, len: usize) -> Datagram {
    let Player { token, address, .. } = Player::new(cluster.now, account);
    let (route, mut bytes) = (cluster.placement.0.0 as u8, Vec::new());
    let echo = Echo { attempt: Attempt(1), sent_ms: cluster.now.millis() as u16 };
    let request = Request::new(echo, TOY.identity(), None, token.encrypted);
    request.write(Body::default(), &token.key, &mut Entropy::new([0; 32]), &mut bytes);
    // The header ends with 12 bytes of the nonce. Only the body is written anew.
    let (header_bytes, mut nonce) = (132, [0; 16]);
    bytes.truncate(header_bytes);
    nonce[0] = Kind::Join as u8;
    nonce[4..].copy_from_slice(&bytes[header_bytes - 12..]);
    bytes.extend([0, 0, 1, route]);
    bytes.resize(len - TAG_BYTES, 0);
    token.key.encrypt(&nonce, &mut bytes, 0, header_bytes);
    Datagram { from: address, to: ports(members(cluster)[1]).players, bytes }
}

#[test]
fn joins_that_ask_to_be_carried_cannot_crowd_the_log_off_the_links() {
    for (accounts, len) in [(60, MAX_PACKET_BYTES), (250, REQUEST_BYTES)] {
        let mut cluster = warmed_up();
        let pause = play_beside_a_flood(&mut cluster, |cluster| {
            let joins = Vec::from_iter((2..accounts).map(|it| padded_join(cluster, it, len)));
            cluster.from_players.extend(joins);
        });
        assert!(pause < 5, "a pause of {pause} passes with Joins of {len} bytes");
        assert!(len > REQUEST_BYTES || cluster.count(Count::Carried) > 30_000);
    }
}

#[test]
fn fewer_than_250_recorded_requests_leave_room_for_a_carried_login() {
    let mut cluster = warmed_up();
    let join = |account| padded_join(&cluster, account, REQUEST_BYTES);
    let recorded = Vec::from_iter((2..251).map(join));
    for _ in 0..SECOND {
        cluster.from_players.extend(recorded.clone());
        cluster.run(1);
    }
    assert!(cluster.count(Count::Carried) > 249);
    let mut workers = cluster.servers.iter().filter_map(|it| it.worker.as_ref());
    assert!(workers.all(|it| it.counters().dropped[Dropped::CarriedTooMuch] == 0));
}

#[test]
fn expired_tokens_take_no_room_from_carried_logins() {
    let mut cluster = warmed_up();
    let keys = Keyring::for_tokens(&[SECRET]).unwrap();
    let unanswered_route = Some(cluster.placement.0.0 as u8);
    let mut recorded = Vec::from_iter((2..251).map(|it| padded_join(&cluster, it, REQUEST_BYTES)));
    for nth in 0..100 {
        let (session, key) = (SessionId(1_000 + nth), Key([1; 16]));
        let claims =
            Claims { session, issued_unix_ms: 0, expires_unix_ms: 1, key, is_new_account: false };
        let (mut entropy, mut bytes) = (Entropy::new([0; 32]), Vec::new());
        let token = claims.issue(&keys, &mut entropy, 0, Vec::new(), false);
        let echo = Echo { attempt: Attempt(1), sent_ms: 0 };
        let request = Request::new(echo, TOY.identity(), None, token.encrypted);
        request.write(Body { unanswered_route, ..Body::default() }, &key, &mut entropy, &mut bytes);
        recorded.insert(0, Datagram { bytes, ..recorded[0].clone() });
    }
    let mut carried_of = |joins: &[Datagram]| {
        cluster.run(10);
        let before = cluster.count(Count::Carried);
        cluster.from_players.extend_from_slice(joins);
        cluster.run(1);
        cluster.count(Count::Carried) - before
    };
    // Some go, since only the leader judges dates.
    let expired = carried_of(&recorded[..100]);
    assert!(expired > 0);
    assert_eq!(carried_of(&recorded), expired + 249);
}

#[test]
fn all_of_a_workers_players_can_be_carried_at_once() {
    let mut cluster = crowd(250);
    for _ in 0..3 * SECOND {
        let leader = cluster.leader();
        cut_from_players(&mut cluster, &[leader]);
        cluster.run(1);
    }
    assert!(cluster.count(Count::Carried) > 250 * 100);
    let mut workers = cluster.servers.iter().flat_map(|it| &it.worker);
    assert!(workers.all(|it| it.counters().dropped[Dropped::CarriedTooMuch] == 0));
}

/// Any client can have whole states, by confirming none. Here the setting gives them to all.
#[test]
fn carried_replies_keep_to_their_shares_and_starve_nobody() {
    let settings = Settings { replies: Replies::Whole, ..Settings::default() };
    let mut cluster = crowd_in(Cluster::playing_with(settings), 250);
    // The shard cannot move, so they stay carried.
    cluster.coordinator_is_down = true;
    let leader = cluster.leader();
    longest_pause(&mut cluster, 3 * SECOND, |it| cut_from_players(it, &[leader]));
    let (before, mut bytes) = (Vec::from_iter((0..250).map(|it| cluster.confirmed(it))), 0);
    for _ in 0..SECOND {
        cut_from_players(&mut cluster, &[leader]);
        cluster.players.iter_mut().for_each(|it| it.heard.clear());
        cluster.run(1);
        bytes += cluster.players.iter().map(|it| it.heard.len()).sum::<usize>();
    }
    assert!(bytes <= 250 * 4_800 + 550_000, "{bytes} bytes were carried back in a second");
    for (player, before) in before.into_iter().enumerate() {
        assert!(cluster.confirmed(player).unwrap().since(before.unwrap()) >= 95);
        assert_eq!(cluster.players[player].audit.findings().violations, []);
    }
}

/// A stranger's copies of the first player's packets reach the followers `lead` passes before the
/// originals. If it `passes_on`, it sends the player its challenges. Returns the player's longest pause.
fn play_outrun(
    cluster: &mut Cluster,
    (up, down): (bool, bool),
    lead: usize,
    passes_on: bool,
) -> u32 {
    let (victim, leader) = (cluster.players[0].address, ports(cluster.leader()).players);
    cluster.players[0].deaf_to = Vec::from_iter(down.then_some(leader));
    let slow_path = std::cell::RefCell::new(VecDeque::from(vec![Vec::new(); lead]));
    longest_pause(cluster, 6 * SECOND, |it| {
        for Datagram { from, bytes, .. } in std::mem::take(&mut it.to_strangers) {
            if passes_on && Kind::of(&bytes) != Ok(Kind::State) {
                it.players[0].hear(it.now, from, &bytes);
            }
        }
        it.from_players.retain(|it| !(up && (it.from, it.to) == (victim, leader)));
        let (mut slow_path, from) = (slow_path.borrow_mut(), ([10, 6, 6, 6], 1).into());
        let copied = it.from_players.iter_mut().filter(|it| it.from == victim && it.to != leader);
        let swap = |it: &mut Datagram| std::mem::replace(it, Datagram { from, ..it.clone() });
        slow_path.push_back(copied.map(swap).collect());
        it.from_players.extend(slow_path.pop_front().unwrap());
    })
}

#[test]
fn a_stranger_who_outruns_a_players_probes_cannot_keep_it_from_being_carried() {
    for (way, lead) in WAYS.into_iter().flat_map(|way| [0, 1, 3, 10].map(|lead| (way, lead))) {
        for passes_on in [false, true] {
            let mut cluster = warmed_up();
            let pause = play_outrun(&mut cluster, way, lead, passes_on);
            assert!(pause < SECOND, "a pause of {pause} passes with {way:?} and a lead of {lead}");
            assert_eq!(cluster.players[0].audit.findings().violations, []);
        }
    }
}

#[test]
fn a_stranger_who_sends_copies_to_the_followers_gets_no_state_and_no_more_bytes_than_it_sent() {
    let mut cluster = warmed_up();
    let ([leader, followers @ ..], victim) = (members(&cluster), cluster.players[0].address);
    let (mut balance, mut answers) = (BTreeMap::<SocketAddr, usize>::new(), 0);
    for pass in 0..6 * SECOND as u16 {
        if pass == 300 {
            cluster.players[0].log_in_again(cluster.now);
        }
        let originals = cluster.from_players.iter().filter(|it| it.from == victim).cloned();
        for (nth, original) in (0..).zip(Vec::from_iter(originals)) {
            let from = SocketAddr::from(([10, 6, 6, nth], pass));
            let to = ports(followers[usize::from(pass % 2)]).players;
            balance.insert(from, original.bytes.len());
            cluster.from_players.insert(0, Datagram { from, to, ..original });
        }
        cluster.from_players.retain(|it| (it.from, it.to) != (victim, ports(leader).players));
        cluster.run(1);
        for Datagram { to, bytes, .. } in std::mem::take(&mut cluster.to_strangers) {
            assert_ne!(Kind::of(&bytes), Ok(Kind::State));
            let left = balance.get_mut(&to).unwrap();
            *left = left.checked_sub(bytes.len()).expect("no amplification");
            answers += 1;
        }
    }
    assert!(answers > 0);
}

#[test]
fn outrunning_a_carried_player_draws_no_more_replies_than_outrunning_a_direct_one() {
    for (lead, ports) in [(0, 1), (1, 1), (3, 1), (10, 1), (10, 50)] {
        let mut cluster = warmed_up();
        let leader = cluster.leader();
        play_cut_off(&mut cluster, &[leader], (false, true));
        let drawn = outrun(&mut cluster, lead, ports, 300);
        let most = if lead <= 1 { 0 } else { lead + 1 };
        assert!(drawn <= most, "{drawn} states with a lead of {lead}");
    }
}

/// A stranger's copies lead the first player's packets by `lead` passes, but only for two thirds of
/// each `period`. Returns the passes in which it began to draw states, and the player's longest pause.
fn outrun_in_fits(cluster: &mut Cluster, lead: usize, period: u32) -> (Vec<u32>, u32) {
    let (victim, from) = (cluster.players[0].address, ([10, 6, 6, 6], 1).into());
    let mut slow_path = VecDeque::from(vec![Vec::new(); lead]);
    let (mut draws, mut last_drawn, mut longest, mut pause) = (Vec::new(), None, 0, 0);
    for pass in 0..12 * SECOND {
        let sent = Vec::from_iter(cluster.from_players.extract_if(.., |it| it.from == victim));
        let copied = sent.iter().filter(|_| pass % period < period * 2 / 3);
        cluster.from_players.extend(copied.map(|it| Datagram { from, ..it.clone() }));
        slow_path.push_back(sent);
        cluster.from_players.extend(slow_path.pop_front().unwrap());
        let before = cluster.confirmed(0);
        cluster.run(1);
        pause = if cluster.confirmed(0) > before { 0 } else { pause + 1 };
        longest = longest.max(pause);
        for Datagram { from, bytes, .. } in std::mem::take(&mut cluster.to_strangers) {
            if Kind::of(&bytes) != Ok(Kind::State) {
                cluster.players[0].hear(cluster.now, from, &bytes);
            } else if last_drawn.replace(pass).is_none_or(|last| pass - last > 10) {
                draws.push(pass);
            }
        }
    }
    (draws, longest)
}

#[test]
fn a_stranger_cannot_keep_the_replies_of_a_player_who_comes_back_from_a_follower() {
    for (lead, period) in [(23, 60), (23, 75), (23, 120), (20, 135)] {
        let (_, pause) = outrun_in_fits(&mut warmed_up(), lead, period);
        assert!(pause < SECOND, "a pause of {pause} passes with a lead of {lead}");
    }
}

#[test]
fn a_turn_to_a_follower_does_not_let_a_stranger_draw_the_replies_again_within_two_seconds() {
    for period in [120, 150, 180] {
        let mut cluster = warmed_up();
        let leader = cluster.leader();
        play_cut_off(&mut cluster, &[leader], (false, true));
        let (draws, _) = outrun_in_fits(&mut cluster, 16, period);
        assert!(draws.windows(2).all(|it| it[1] - it[0] >= 2 * SECOND), "draws at {draws:?}");
    }
}

#[test]
fn replays_from_a_carried_players_own_address_do_not_spend_its_limit() {
    let mut cluster = warmed_up();
    let (leader, victim) = (cluster.leader(), cluster.players[0].address);
    play_cut_off(&mut cluster, &[leader], (false, true));
    let before = cluster.count(Count::Carried);
    let pause = longest_pause(&mut cluster, SECOND, |it| {
        let seen = Vec::from_iter(it.from_players.iter().filter(|it| it.from == victim).cloned());
        (0..20).for_each(|_| it.from_players.extend(seen.clone()));
    });
    assert!(pause < 5 && cluster.count(Count::Carried) - before <= 101);
}

/// Large inputs go in several packets, so a later one does not make up for one that it overtakes.
#[test]
fn an_overtaken_input_is_carried_once() {
    let mut cluster = warmed_up();
    let leader = cluster.leader();
    play_cut_off(&mut cluster, &[leader], (false, true));
    let carrier = ports(endpoint(&cluster)).players;
    let mut held = Vec::new();
    while held.len() < 3 {
        held.extend(cluster.from_players.extract_if(.., |it| it.to == carrier));
        cluster.run(1);
    }
    let before = cluster.count(Count::Carried);
    cluster.from_players.clear();
    cluster.from_players.extend(held.iter().rev().chain(&held).cloned());
    cluster.run(1);
    assert_eq!(cluster.count(Count::Carried) - before, held.len() as u64);
}
