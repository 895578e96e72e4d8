//! Strangers who see all of a player's packets, and search, copy or replay to keep it waiting.

use std::net::SocketAddr;

use surefoot_client::{Ending, Status};
use surefoot_game::SessionId;
use surefoot_node::admin;
use surefoot_node::counters::Count;
use surefoot_wire::join::{Answer, Request};
use surefoot_wire::{Key, Kind};

use crate::carrying::{WAYS, assert_short, warmed_up};
use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, ports};
use crate::detours::servers;
use crate::lasting_faults::{SECOND, members};
use crate::quarantine::report;

/// In each pass, `meddle` may change what the first player has sent, and all that comes back to any
/// address. The cut then applies to the player's own. Returns its longest pause.
pub fn play<const N: usize>(
    cluster: &mut Cluster<N>,
    passes: u32,
    (cut, (up, down)): (&[usize], (bool, bool)),
    mut meddle: impl FnMut(&mut Vec<Datagram>, &mut Vec<Datagram>),
) -> u32 {
    let cut = Vec::from_iter(cut.iter().map(|it| ports(*it).players));
    let (victim, mut longest, mut pause) = (cluster.players[0].address, 0, 0);
    for _ in 0..passes {
        let (before, mut player) = (cluster.confirmed(0), cluster.players.remove(0));
        cluster.run(1);
        let (mut sent, mut arrived) = (Vec::new(), std::mem::take(&mut cluster.to_strangers));
        arrived.retain(|it| !(down && it.to == victim && cut.contains(&it.from)));
        player.play(cluster.now, |to, bytes| sent.push(Datagram { from: victim, to, bytes }));
        meddle(&mut sent, &mut arrived);
        sent.retain(|it| !(up && it.from == victim && cut.contains(&it.to)));
        cluster.from_players.extend(sent);
        // A state that only tells of fillers does not end a pause.
        let mut is_answered = false;
        for it in arrived.iter().filter(|it| it.to == victim) {
            let reply = player.client.open_reply(&mut it.bytes.clone()).map(|it| it.account.spare);
            is_answered |= matches!(reply, Ok(Some(_)));
            player.hear(cluster.now, it.from, &it.bytes);
        }
        cluster.players.insert(0, player);
        pause = if cluster.confirmed(0) > before && is_answered { 0 } else { pause + 1 };
        longest = longest.max(pause);
    }
    assert_eq!(cluster.players[0].audit.findings().violations, []);
    longest
}

pub const NO_CUT: (&[usize], (bool, bool)) = (&[], (false, false));

fn is(kind: Kind, datagram: &Datagram) -> bool {
    Kind::of(&datagram.bytes) == Ok(kind)
}

pub fn is_welcome(datagram: &Datagram, key: &Key) -> bool {
    is(Kind::JoinAnswer, datagram)
        && matches!(Answer::open(&mut datagram.bytes.clone(), key), Ok((_, Answer::Welcome { .. })))
}

/// The first Join of a new login names no shard.
pub fn begins_login(datagram: &Datagram) -> bool {
    is(Kind::Join, datagram) && Request::read(&datagram.bytes).unwrap().shard.is_none()
}

/// Loses the Joins that repeat the connection's attempt, so that only a new login can help.
fn only_a_new_login() -> impl FnMut(&mut Vec<Datagram>) {
    let mut has_begun = false;
    move |sent| {
        sent.retain(|it| {
            has_begun |= begins_login(it);
            has_begun || !is(Kind::Join, it)
        })
    }
}

/// There is no cut. The player loses its replies for a `gap` of passes, and `copiers` outrun all its packets
/// and pass back all but states. The followers see the player at `nat`. Returns its longest pause.
fn play_outrun(cluster: &mut Cluster, copiers: &[SocketAddr], nat: SocketAddr, gap: u32) -> u32 {
    let (victim, leader) = (cluster.players[0].address, ports(cluster.leader()).players);
    let mut pass = 0;
    play(cluster, gap + 8 * SECOND, NO_CUT, |sent, arrived| {
        for it in std::mem::take(sent) {
            sent.extend(copiers.iter().map(|from| Datagram { from: *from, ..it.clone() }));
            sent.push(Datagram { from: if it.to == leader { victim } else { nat }, ..it });
        }
        pass += 1;
        arrived.retain(|it| match it.to == victim || it.to == nat {
            true => pass > gap,
            false => !is(Kind::State, it),
        });
        arrived.iter_mut().for_each(|it| it.to = victim);
    })
}

/// A follower answers an old probe only at the host or the address that it asks for.
#[test]
fn a_stranger_cannot_search_for_an_address_that_passes_for_a_players() {
    let mut cluster = warmed_up();
    let (set, victim) = (members(&cluster), cluster.players[0].address);
    let mut probes = Vec::new();
    play(&mut cluster, 45, (&set, (false, true)), |sent, _| {
        let is_wanted = |it: &&Datagram| is(Kind::Probe, it) && it.to == ports(set[1]).players;
        probes.extend(sent.iter().filter(is_wanted).cloned());
    });
    play(&mut cluster, 2 * SECOND, NO_CUT, |_, _| {});
    let mut last_answered = |nth: usize, addresses: Vec<SocketAddr>| {
        let replays = addresses.into_iter().map(|from| Datagram { from, ..probes[nth].clone() });
        cluster.from_players.extend(replays);
        let mut last = None;
        play(&mut cluster, 9, NO_CUT, |_, arrived| {
            last = arrived.iter().map(|it| it.to).rfind(|it| *it != victim).or(last);
        });
        last
    };
    let hosts = (0..30_000u16).map(|it| ([10, 6, (it >> 8) as u8, it as u8], 1).into());
    // The owner invites nobody at the first complaint.
    last_answered(0, hosts.clone().collect());
    let host = last_answered(1, hosts.collect());
    let mut search = |nth, after: Option<SocketAddr>| {
        let (host, port) = after.map(|it| (it.ip(), it.port()))?;
        last_answered(nth, (port + 1..u16::MAX).map(|port| (host, port).into()).collect())
    };
    let first = search(2, host);
    let twins = Vec::from_iter([first, search(3, first)].into_iter().flatten());
    play(&mut cluster, 2 * SECOND, NO_CUT, |_, _| {});
    assert_short(play_outrun(&mut cluster, &twins, victim, 30));
    assert_eq!(host, None);
}

#[test]
fn no_nat_lets_a_stranger_keep_the_replies_without_a_cut() {
    let own = [10, 0, 0, 0];
    for nat in [(own, 1), (own, 2), ([10, 7, 7, 7], 1)] {
        for (host, ports) in [(own, 1), (own, 8), ([10, 6, 6, 6], 1), ([10, 6, 6, 6], 8)] {
            let copiers = Vec::from_iter((100..100 + ports).map(|port| (host, port).into()));
            let pause = play_outrun(&mut warmed_up(), &copiers, nat.into(), 30);
            assert!(pause <= 2 * SECOND, "a pause of {pause} passes with {nat:?} and {copiers:?}");
        }
    }
}

/// After a second of silence the player logs in again, and the new connection is at the stranger's address.
#[test]
fn a_stranger_who_outruns_a_later_login_cannot_keep_the_replies() {
    let own = [10, 0, 0, 0];
    for nat in [(own, 1), (own, 2), ([10, 7, 7, 7], 1)] {
        for (host, ports) in [(own, 1), (own, 8), ([10, 6, 6, 6], 1), ([10, 6, 6, 6], 8)] {
            let copiers = Vec::from_iter((100..100 + ports).map(|port| (host, port).into()));
            for gap in [65, 115, 220, 700] {
                let pause = play_outrun(&mut warmed_up(), &copiers, nat.into(), gap);
                assert!(pause <= gap + SECOND, "{pause} passes, with {gap}, {nat:?}, {copiers:?}");
            }
        }
    }
}

#[test]
fn replayed_routes_do_not_hold_up_a_player_who_can_reach_no_replica() {
    for way in WAYS {
        let mut cluster = servers::<4>();
        let (replicas, mut recorded) = (members(&cluster), Vec::new());
        // Some of them the player has never heard.
        play(&mut cluster, 60, (&replicas[..1], (true, true)), |_, arrived| {
            recorded.extend(arrived.drain(..).filter(|it| is(Kind::Notice, it)));
        });
        play(&mut cluster, 3 * SECOND, NO_CUT, |_, _| {});
        assert!(recorded.len() > 5);
        let mut pass = 0;
        assert_short(play(&mut cluster, 8 * SECOND, (&replicas, way), |_, arrived| {
            pass += 1;
            arrived.push(recorded[pass / 50 % recorded.len()].clone());
        }));
    }
}

/// The first server without the shard has made the connection, and the second brings the Welcome.
#[test]
fn a_welcome_that_is_repeated_by_another_way_is_good_for_that_way() {
    for way in WAYS {
        let mut cluster = servers::<5>();
        let (replicas, logins) = (members(&cluster), cluster.count(Count::Logins));
        cluster.players[0].log_in_again(cluster.now);
        let (key, mut first) = (cluster.players[0].token.key, None);
        assert_short(play(&mut cluster, 4 * SECOND, (&replicas, way), |_, arrived| {
            arrived.retain(|it| !is_welcome(it, &key) || *first.get_or_insert(it.from) != it.from);
        }));
        assert_eq!(cluster.count(Count::Logins), logins + 1);
    }
}

/// Each endpoint that is out of reach takes a try, and there is no time for two rounds.
#[test]
fn a_new_token_does_not_send_a_login_back_to_endpoints_that_it_has_tried() {
    for renewed_after in 105..170 {
        let mut cluster = servers::<4>();
        let replicas = members(&cluster);
        let cut = (&replicas[..], (true, true));
        let mut lose = only_a_new_login();
        let before = play(&mut cluster, renewed_after, cut, |sent, _| lose(sent));
        let player = &mut cluster.players[0];
        player.client.set_token(cluster.now, player.token.clone());
        let pause = before + play(&mut cluster, SECOND, cut, |_, _| {});
        assert!(
            pause <= 2 * SECOND,
            "a pause of {pause} passes with a token after {renewed_after}"
        );
    }
}

#[test]
fn a_player_who_can_reach_no_replica_has_its_own_inputs_confirmed_in_time() {
    for way in WAYS {
        let mut cluster = servers::<4>();
        let replicas = members(&cluster);
        assert_short(play(&mut cluster, 4 * SECOND, (&replicas, way), |_, _| {}));
    }
}

/// The stranger need not be fast, since no original reaches a replica. Its Welcome names no carrier.
#[test]
fn copies_of_its_joins_do_not_keep_out_a_player_who_can_reach_no_replica() {
    let mut cluster = servers::<4>();
    let (replicas, victim) = (members(&cluster), cluster.players[0].address);
    cluster.players[0].log_in_again(cluster.now);
    let (from, to) = (([10, 6, 6, 6], 1).into(), ports(replicas[0]).players);
    let mut copies = Vec::new();
    let pause = play(&mut cluster, 6 * SECOND, (&replicas, (true, true)), |sent, arrived| {
        let joins = sent.iter().filter(|it| is(Kind::Join, it));
        let next = joins.map(|it| Datagram { from, to, bytes: it.bytes.clone() }).collect();
        sent.extend(std::mem::replace(&mut copies, next));
        arrived.iter_mut().filter(|it| is(Kind::JoinAnswer, it)).for_each(|it| it.to = victim);
    });
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

#[test]
fn one_lost_welcome_does_not_send_a_login_back_to_endpoints_that_it_has_tried() {
    let mut cluster = servers::<4>();
    let (replicas, key) = (members(&cluster), cluster.players[0].token.key);
    let (mut has_lost_one, mut lose) = (false, only_a_new_login());
    assert_short(play(&mut cluster, 4 * SECOND, (&replicas, (true, true)), |sent, arrived| {
        lose(sent);
        arrived.retain(|it| !is_welcome(it, &key) || std::mem::replace(&mut has_lost_one, true));
    }));
}

/// The server that carried it last time comes second in its list, and redirects it at once.
#[test]
fn a_login_does_not_wait_again_for_a_leader_that_its_connection_has_waited_for() {
    let mut cluster = servers::<4>();
    let replicas = members(&cluster);
    let (cut, mut tries) = ((&replicas[..], (true, true)), 0);
    play(&mut cluster, 3 * SECOND, cut, |_, _| {});
    play(&mut cluster, 4 * SECOND, NO_CUT, |_, _| {});
    let mut lose = only_a_new_login();
    assert_short(play(&mut cluster, 3 * SECOND, cut, |sent, _| {
        lose(sent);
        let to = ports(replicas[0]).players;
        tries += sent.iter().filter(|it| is(Kind::Join, it) && it.to == to).count();
    }));
    assert_eq!(tries, 1);
}

/// The Probes still reach the followers. The stranger hands on one of their routes in each 500 ms.
#[test]
fn fresh_routes_that_are_handed_on_do_not_hold_up_a_player_who_can_hear_no_replica() {
    let mut cluster = servers::<4>();
    let replicas = Vec::from_iter(members(&cluster).iter().map(|it| ports(*it).players));
    let (from, mut pass, mut due) = (([10, 6, 6, 6], 1).into(), 0, 0);
    let pause = play(&mut cluster, 8 * SECOND, NO_CUT, |_, arrived| {
        pass += 1;
        let route = arrived.iter().find(|it| is(Kind::Notice, it) && it.from == replicas[1]);
        let copy = route.filter(|_| pass >= due).map(|it| Datagram { from, ..it.clone() });
        due = if copy.is_some() { pass + SECOND / 2 } else { due };
        arrived.retain(|it| !replicas.contains(&it.from));
        arrived.extend(copy);
    });
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

/// The copies outrun the answers, with the leader's address as their source.
#[test]
fn copies_of_a_carriers_answers_do_not_turn_a_login_back_to_the_leader() {
    let mut cluster = servers::<4>();
    let replicas = members(&cluster);
    let from = ports(replicas[0]).players;
    let pause = play(&mut cluster, 6 * SECOND, (&replicas, (true, true)), |_, arrived| {
        let answers = arrived.iter().filter(|it| is(Kind::JoinAnswer, it));
        let copies = Vec::from_iter(answers.map(|it| Datagram { from, ..it.clone() }));
        arrived.splice(..0, copies);
    });
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

/// The packets to and from the only server within reach are lost in turn, one in each run.
#[test]
fn no_one_lost_packet_makes_a_player_who_can_reach_no_replica_wait_too_long() {
    for lost in 1..10 {
        let mut cluster = servers::<4>();
        let (replicas, mut count) = (members(&cluster), 0);
        let carrier = ports((0..4).find(|it| !replicas.contains(it)).unwrap()).players;
        let mut passes = |it: &Datagram| {
            let is_carriers = it.from == carrier || it.to == carrier;
            count += u32::from(is_carriers);
            !is_carriers || count != lost
        };
        let pause = play(&mut cluster, 4 * SECOND, (&replicas, (true, true)), |sent, arrived| {
            arrived.retain(&mut passes);
            sent.retain(&mut passes);
        });
        assert!(pause <= 2 * SECOND, "{pause} passes without packet {lost}");
    }
}

#[test]
fn a_player_who_can_reach_no_replica_is_carried_without_a_login_each_time() {
    for way in WAYS {
        let mut cluster = servers::<4>();
        let (replicas, logins) = (members(&cluster), cluster.count(Count::Logins));
        for _ in 0..2 {
            let pause = play(&mut cluster, 3 * SECOND, (&replicas, way), |_, _| {});
            assert!(pause < SECOND, "a pause of {pause} passes with {way:?}");
            // The carrier forgets the key meanwhile.
            play(&mut cluster, 4 * SECOND, NO_CUT, |_, _| {});
        }
        assert_eq!(cluster.count(Count::Logins), logins);
    }
}

#[test]
fn a_client_that_was_replaced_while_cut_off_does_not_take_its_session_back() {
    let mut cluster = servers::<4>();
    let replicas = members(&cluster);
    let mut second = Player::new(cluster.now, 0);
    second.address.set_port(2);
    (0..2).for_each(|_| second.log_in_again(cluster.now));
    cluster.players.push(second);
    let logins = cluster.count(Count::Logins);
    play(&mut cluster, 4 * SECOND, (&replicas, (true, true)), |_, _| {});
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Ended(Ending::Replaced));
    assert_eq!(cluster.count(Count::Logins), logins + 1);
}

/// A stranger who takes late copies of the player's Joins to the leader, and hands the answers back.
#[derive(Clone, Copy, Debug)]
struct Copier {
    /// By how many passes.
    lag: usize,
    /// The server that it names as their source.
    source: usize,
    keeps_welcomes: bool,
}

impl Copier {
    fn run(self, is_new: bool) -> u32 {
        let mut cluster = servers::<4>();
        let (replicas, victim) = (members(&cluster), cluster.players[0].address);
        if is_new {
            cluster.players[0].log_in_again(cluster.now);
        }
        let (from, to) = (([10, 6, 6, 6], 1).into(), ports(replicas[0]).players);
        let (key, mut copies) = (cluster.players[0].token.key, vec![Vec::new(); self.lag]);
        play(&mut cluster, 5 * SECOND, (&replicas, (true, true)), |sent, arrived| {
            let joins = sent.iter().filter(|it| is(Kind::Join, it));
            copies.push(joins.map(|it| Datagram { from, to, bytes: it.bytes.clone() }).collect());
            sent.extend(copies.remove(0));
            for it in arrived.iter_mut().filter(|it| it.to == from && is(Kind::JoinAnswer, it)) {
                if !(self.keeps_welcomes && is_welcome(it, &key)) {
                    (it.from, it.to) = (ports(self.source).players, victim);
                }
            }
        })
    }
}

#[test]
fn no_late_copies_of_its_joins_keep_out_a_player_who_can_reach_no_replica() {
    let mut failures = Vec::new();
    for (lag, source) in [2, 3, 8, 20].into_iter().flat_map(|lag| (0..4).map(move |it| (lag, it))) {
        for (keeps_welcomes, is_new) in [false, true].map(|it| [(it, false), (it, true)]).concat() {
            let copier = Copier { lag, source, keeps_welcomes };
            let pause = copier.run(is_new);
            failures.extend((pause > 2 * SECOND).then(|| format!("{pause}: {copier:?}, {is_new}")));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Its token names three more endpoints that are out of reach, as other workers of those servers are.
fn with_more_out_of_reach(nth: usize) -> (Cluster<4>, [usize; 3]) {
    let mut cluster = servers::<4>();
    let replicas = members(&cluster);
    let carrier = ports((0..4).find(|it| !replicas.contains(it)).unwrap()).players;
    let player = &mut cluster.players[0];
    player.token.endpoints = (2..5).map(|it| ([10, 9, 9, 9], it).into()).collect();
    player.token.endpoints.insert(nth, carrier);
    player.client.set_token(cluster.now, player.token.clone());
    (cluster, replicas)
}

#[test]
fn the_one_endpoint_within_reach_is_found_before_a_login_although_a_join_is_lost() {
    for nth in 0..4 {
        let (mut cluster, replicas) = with_more_out_of_reach(nth);
        let (carrier, mut has_lost_one) = (cluster.players[0].token.endpoints[nth], false);
        let pause = play(&mut cluster, 3 * SECOND, (&replicas, (true, true)), |sent, _| {
            sent.retain(|it| it.to != carrier || std::mem::replace(&mut has_lost_one, true));
        });
        assert!(pause < 3 * SECOND / 2, "a pause of {pause} passes with endpoint {nth}");
    }
}

#[test]
fn a_new_token_with_its_endpoints_in_another_order_does_not_send_a_login_round_again() {
    let (mut cluster, replicas) = with_more_out_of_reach(3);
    let (cut, mut lose) = ((&replicas[..], (true, true)), only_a_new_login());
    let (endpoints, mut has_come) = (cluster.players[0].token.endpoints.clone(), false);
    while !has_come {
        play(&mut cluster, 1, cut, |sent, _| {
            lose(sent);
            has_come = sent.iter().any(|it| it.to == endpoints[2]);
        });
    }
    let player = &mut cluster.players[0];
    player.token.endpoints.reverse();
    player.client.set_token(cluster.now, player.token.clone());
    let pause = play(&mut cluster, 2 * SECOND, cut, |_, _| {});
    assert!(pause < SECOND / 2, "a pause of {pause} passes");
}

/// The route changes during the cut. The path is so short that each Join which follows a Redirect at
/// once comes within the 2 ms in which its session is not answered.
#[test]
fn a_join_that_follows_a_redirect_too_soon_costs_no_round_of_the_endpoints() {
    for is_login in [false, true] {
        let mut cluster = servers::<4>();
        let (replicas, key) = (members(&cluster), cluster.players[0].token.key);
        let logins = cluster.count(Count::Logins);
        cluster.placement.0.0 += 1;
        let (mut lose, mut is_redirected) = (only_a_new_login(), false);
        let pause = play(&mut cluster, 4 * SECOND, (&replicas, (true, true)), |sent, arrived| {
            let is_too_soon = is_redirected;
            sent.retain(|it| !(is_too_soon && is(Kind::Join, it)));
            is_redirected = arrived.iter().any(|it| {
                matches!(
                    Answer::open(&mut it.bytes.clone(), &key),
                    Ok((_, Answer::Redirect { .. }))
                )
            });
            if is_login {
                lose(sent);
            }
        });
        assert_short(pause);
        assert_eq!(cluster.count(Count::Logins) > logins, is_login);
    }
}

/// The first player says goodbye, and a stranger sends `joins` again and again for 4 s.
fn leave_and_replay<const N: usize>(cluster: &mut Cluster<N>, joins: &[Datagram]) {
    assert!(!joins.is_empty());
    let logins = cluster.count(Count::Logins);
    cluster.players[0].client.leave();
    for join in joins.iter().cycle().take(80) {
        cluster.from_players.push(join.clone());
        cluster.run(5);
    }
    assert_eq!(cluster.count(Count::Logins), logins);
}

/// The Joins that find a carrier make no login, so no login uses their cookies up.
#[test]
fn replays_of_the_joins_that_found_a_carrier_do_not_log_in_a_player_who_has_left() {
    let (mut cluster, mut joins) = (servers::<4>(), Vec::new());
    let (replicas, logins) = (members(&cluster), cluster.count(Count::Logins));
    play(&mut cluster, SECOND, (&replicas, (true, true)), |sent, _| {
        joins.extend(sent.iter().filter(|it| is(Kind::Join, it)).cloned())
    });
    assert_eq!(cluster.count(Count::Logins), logins);
    leave_and_replay(&mut cluster, &joins);
}

#[test]
fn nor_do_they_log_in_one_whose_quarantine_has_ended() {
    let (mut cluster, mut joins) = (servers::<4>(), Vec::new());
    let replicas = members(&cluster);
    play(&mut cluster, SECOND, (&replicas, (true, true)), |sent, _| {
        joins.extend(sent.iter().filter(|it| is(Kind::Join, it)).cloned())
    });
    report(&mut cluster, 1, 0);
    cluster.run(10);
    cluster.ask(admin::Request::Release { session: SessionId(0), drop_commands: false });
    leave_and_replay(&mut cluster, &joins);
}

/// The refusal has ended the client, and has used no cookie up.
#[test]
fn nor_do_those_of_a_login_that_was_refused_during_the_quarantine() {
    let (mut cluster, mut joins) = (warmed_up(), Vec::new());
    report(&mut cluster, 1, 0);
    cluster.run(10);
    cluster.players[0].log_in_again(cluster.now);
    play(&mut cluster, SECOND / 2, NO_CUT, |sent, _| {
        joins.extend(sent.iter().filter(|it| is(Kind::Join, it)).cloned())
    });
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Ended(Ending::Quarantined));
    cluster.ask(admin::Request::Release { session: SessionId(0), drop_commands: false });
    leave_and_replay(&mut cluster, &joins);
}

/// On a long path a login gets several Challenges, and only the first of their cookies is used up.
#[test]
fn replays_of_a_slow_logins_later_joins_do_not_log_in_a_player_who_has_left() {
    let (mut cluster, mut joins, mut late) = (warmed_up(), Vec::new(), vec![Vec::new(); 30]);
    cluster.players[0].token.endpoints = vec![ports(cluster.leader()).players];
    cluster.players[0].log_in_again(cluster.now);
    play(&mut cluster, 3 * SECOND / 2, NO_CUT, |sent, _| {
        joins.extend(sent.iter().filter(|it| is(Kind::Join, it)).cloned());
        late.push(std::mem::take(sent));
        *sent = late.remove(0);
    });
    leave_and_replay(&mut cluster, &joins);
}
