//! What a player must be told, although it was not listening when that happened.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_client::{Ending, Status};
use surefoot_game::{Era, SessionId, Time};
use surefoot_node::admin::Request;
use surefoot_node::counters::Count;
use surefoot_wire::join::Answer;
use surefoot_wire::{Claims, Entropy, Key, Keyring, Kind};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SECRET, SERVERS, UNIX_MS, ports};
use crate::losses::accept_loss;

/// Long enough for a silent session to rest, and to be evicted to the store.
const LONG_S: u32 = 15;

fn run_s(cluster: &mut Cluster, seconds: u32) {
    (0..seconds).for_each(|_| cluster.run(100));
}

/// Gives the client a token that is newer than any other, as a backend does when it is asked.
pub fn renew(cluster: &mut Cluster, player: usize) {
    give_token(&mut cluster.players[player], cluster.now, cluster.now);
}

pub fn give_token(Player { token, client, .. }: &mut Player, now: Time, issued_at: Time) {
    let issued_unix_ms = UNIX_MS + issued_at.millis() - 1_000;
    let (session, key) = (token.session, Key([issued_unix_ms as u8; 16]));
    let claims =
        Claims { session, issued_unix_ms, expires_unix_ms: u64::MAX, key, is_new_account: false };
    let (keys, entropy) = (Keyring::for_tokens(&[SECRET]).unwrap(), &mut Entropy::new([9; 32]));
    *token = claims.issue(&keys, entropy, 0, token.endpoints.clone(), false);
    client.set_token(now, token.clone());
}

/// Gives the client a token which says that its account is younger than every loss.
pub fn renew_as_new_account(cluster: &mut Cluster, player: usize, issued_unix_ms: u64) {
    let Player { token, client, .. } = &mut cluster.players[player];
    let (session, key, expires_unix_ms) = (token.session, Key([5; 16]), u64::MAX);
    let claims = Claims { session, issued_unix_ms, expires_unix_ms, key, is_new_account: true };
    let (keys, entropy) = (Keyring::for_tokens(&[SECRET]).unwrap(), &mut Entropy::new([5; 32]));
    *token = claims.issue(&keys, entropy, 0, token.endpoints.clone(), false);
    client.set_token(cluster.now, token.clone());
}

/// The first player's device sleeps through `meanwhile`, and wakes with a fresh token.
fn status_after_sleeping(seconds: u32, meanwhile: impl FnOnce(&mut Cluster)) -> Status {
    let mut cluster = Cluster::playing();
    let sleeper = cluster.players.remove(0);
    meanwhile(&mut cluster);
    run_s(&mut cluster, seconds);
    cluster.players.insert(0, sleeper);
    renew(&mut cluster, 0);
    run_s(&mut cluster, 3);
    assert!(cluster.players[1..].iter().all(|it| it.client.status(cluster.now) == Status::Playing));
    cluster.players[0].client.status(cluster.now)
}

fn log_in_elsewhere(cluster: &mut Cluster) {
    let mut device = Player::new(cluster.now, 0);
    device.address = ([10, 0, 1, 0], 1).into();
    device.log_in_again(cluster.now);
    cluster.players.push(device);
    cluster.run(50);
}

/// Its player is further on there, so it would otherwise take another history for its own.
#[test]
fn a_client_of_a_wiped_world_ends_if_its_player_has_begun_anew_elsewhere() {
    let logged_in_after = |seconds| {
        let mut cluster = Cluster::playing();
        cluster.players.clear();
        run_s(&mut cluster, seconds);
        cluster.players.push(Player::new(cluster.now, 2));
        run_s(&mut cluster, 2);
        assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
        cluster
    };
    for (old_s, new_s) in [(2, 5), (5, 2)] {
        let (mut sleeper, mut cluster) =
            (logged_in_after(old_s).players.remove(0), logged_in_after(new_s));
        run_s(&mut cluster, 10);
        sleeper.address = ([10, 0, 1, 0], 1).into();
        cluster.players.insert(0, sleeper);
        renew(&mut cluster, 0);
        run_s(&mut cluster, 3);
        let statuses = [0, 1].map(|it| cluster.players[it].client.status(cluster.now));
        assert_eq!(statuses, [Status::Ended(Ending::Replaced), Status::Playing]);
    }
}

/// To a leader that has been deposed, a login at its heir looks like one in a world that was wiped.
#[test]
fn a_leader_that_is_cut_off_dismisses_no_login_that_it_does_not_know() {
    let [mut heir, mut deposed] = [(); 2].map(|()| Cluster::playing());
    heir.players[0].log_in_again(heir.now);
    run_s(&mut heir, 2);
    // Its players stay in memory, and its log is all committed.
    deposed.players.clear();
    deposed.store.takes_no_writes = true;
    run_s(&mut deposed, LONG_S);
    deposed.coordinator_is_down = true;
    deposed.players.push(heir.players.remove(0));
    renew(&mut deposed, 0);
    for _ in 0..300 {
        deposed.to_peers.clear();
        deposed.run(1);
    }
    assert!(!matches!(deposed.players[0].client.status(deposed.now), Status::Ended(_)));
}

#[test]
fn a_client_that_missed_its_replacement_ends_and_does_not_throw_the_new_one_out() {
    for seconds in [1, LONG_S] {
        assert_eq!(
            status_after_sleeping(seconds, log_in_elsewhere),
            Status::Ended(Ending::Replaced)
        );
    }
}

#[test]
fn a_client_is_told_of_its_replacement_after_a_failover_and_an_eviction() {
    let status = status_after_sleeping(LONG_S, |cluster| {
        log_in_elsewhere(cluster);
        cluster.servers[cluster.leader()].worker = None;
        cluster.run(100);
        cluster.players.pop();
    });
    assert_eq!(status, Status::Ended(Ending::Replaced));
}

#[test]
fn a_client_that_missed_its_kick_or_deletion_ends() {
    let session = SessionId(0);
    for request in
        [Request::Kick { session, asked_unix_ms: u64::MAX }, Request::Delete { session, key: 1 }]
    {
        for seconds in [1, LONG_S] {
            let status = status_after_sleeping(seconds, |it| it.ask(request.clone()));
            assert_eq!(status, Status::Ended(Ending::Kicked), "{request:?}, {seconds} s");
        }
    }
}

fn give_expired_token(Player { token, client, .. }: &mut Player, now: Time) {
    let (session, key, expires_unix_ms) = (token.session, Key([5; 16]), UNIX_MS + 1);
    let claims =
        Claims { session, issued_unix_ms: UNIX_MS, expires_unix_ms, key, is_new_account: false };
    let (keys, entropy) = (Keyring::for_tokens(&[SECRET]).unwrap(), &mut Entropy::new([5; 32]));
    client.set_token(now, claims.issue(&keys, entropy, 0, token.endpoints.clone(), false));
}

/// One pass, in which the first player hears only the answers to its logins.
fn lose_states(cluster: &mut Cluster) {
    cluster.players[0].held = Some(Vec::new());
    cluster.run(1);
    let (owner, player) = (ports(cluster.leader()).players, &mut cluster.players[0]);
    for packet in player.held.take().unwrap() {
        if Kind::of(&packet) == Ok(Kind::JoinAnswer) {
            player.hear(cluster.now, owner, &packet);
        }
    }
}

#[test]
fn a_refusal_ends_with_a_login_that_proves_needless() {
    let mut cluster = Cluster::playing();
    give_expired_token(&mut cluster.players[0], cluster.now);
    for _ in 0..20 {
        for _ in 0..15 {
            cluster.run(1);
            cluster.from_players.retain(|it| it.from != cluster.players[0].address);
        }
        cluster.run(5);
    }
    let is_refused = (0..300).any(|_| {
        lose_states(&mut cluster);
        matches!(cluster.players[0].client.status(cluster.now), Status::Refused(_))
    });
    assert!(is_refused);
    renew(&mut cluster, 0);
    (0..5).for_each(|_| lose_states(&mut cluster));
    cluster.run(100);
    assert_eq!(cluster.count(Count::Logins), 2, "the old connection has lasted");
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
}

#[test]
fn a_client_that_missed_its_kick_ends_although_its_token_has_expired() {
    let mut cluster = Cluster::playing();
    let mut sleeper = cluster.players.remove(0);
    give_expired_token(&mut sleeper, cluster.now);
    cluster.ask(Request::Kick { session: SessionId(0), asked_unix_ms: u64::MAX });
    cluster.run(20);
    cluster.players.insert(0, sleeper);
    run_s(&mut cluster, 3);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Ended(Ending::Kicked));
}

/// The sleeper's own login was among what was lost, so the session knows nothing of it.
#[test]
fn a_client_that_slept_through_a_loss_and_then_its_dismissal_ends() {
    let session = SessionId(0);
    let kicks =
        [Request::Kick { session, asked_unix_ms: u64::MAX }, Request::Delete { session, key: 1 }];
    for kick in [None].into_iter().chain(kicks.map(Some)) {
        let ending = if kick.is_some() { Ending::Kicked } else { Ending::Replaced };
        let status = status_after_sleeping(1, |cluster| {
            for server in 0..SERVERS {
                cluster.servers[server].disk = Default::default();
                cluster.start(server);
            }
            accept_loss(cluster);
            cluster.run_until(|it| it.confirmed(0).unwrap().era() == Era(1));
            match kick {
                Some(request) => cluster.ask(request),
                None => log_in_elsewhere(cluster),
            }
        });
        assert_eq!(status, Status::Ended(ending));
    }
}

#[test]
fn a_client_whose_own_logins_went_unanswered_is_not_taken_for_replaced() {
    let mut cluster = Cluster::playing();
    cluster.players[0].log_in_again(cluster.now);
    cluster.run(50);
    for _ in 0..2 {
        let sleeper = cluster.players.remove(0);
        run_s(&mut cluster, LONG_S);
        cluster.players.insert(0, sleeper);
        renew(&mut cluster, 0);
        // The owner saves the login, but the client never hears of that.
        let logins = cluster.count(Count::Logins);
        cluster.run_until(|it| it.count(Count::Logins) > logins);
    }
    cluster.run(200);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
}

/// It hears no Welcome until the server has closed its connection, and has challenged it anew.
#[test]
fn a_welcome_that_a_challenge_overtakes_does_not_make_a_client_replace_itself() {
    let mut cluster = Cluster::playing();
    cluster.players[0].log_in_again(cluster.now);
    let (logins, owner) = (cluster.count(Count::Logins), ports(cluster.leader()).players);
    let mut late = None;
    while cluster.count(Count::Logins) < logins + 2 {
        assert!(cluster.now < Time(0) + Duration::from_secs(60), "it makes no second connection");
        cluster.players[0].held = Some(Vec::new());
        cluster.run(1);
        let player = &mut cluster.players[0];
        for packet in player.held.take().unwrap() {
            match Answer::open(&mut packet.clone(), &player.token.key) {
                Ok((_, Answer::Welcome { .. })) => _ = late.get_or_insert(packet),
                Ok(_) => player.hear(cluster.now, owner, &packet),
                Err(_) => {}
            }
        }
    }
    cluster.players[0].hear(cluster.now, owner, &late.unwrap());
    run_s(&mut cluster, 8);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
}

/// If the game still fails on it, it is awake to be told this time.
#[test]
fn a_client_that_slept_through_its_quarantine_and_release_plays_on_from_its_saved_state() {
    for seconds in [1, LONG_S] {
        let status = status_after_sleeping(seconds, |cluster| {
            crate::quarantine::report(cluster, 1, 0);
            cluster.run(50);
            cluster.ask(Request::Release { session: SessionId(0), drop_commands: false });
        });
        assert_eq!(status, Status::Playing);
    }
}

/// The first player leaves, and is in the store when every replica is lost.
fn after_a_loss_while_away() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players[0].client.leave();
    run_s(&mut cluster, LONG_S);
    for server in 0..SERVERS {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    accept_loss(&mut cluster);
    cluster.run_until(|it| it.confirmed(1).unwrap().era() == Era(1));
    cluster
}

#[test]
fn a_player_who_was_away_during_a_loss_is_told_once_and_a_new_one_never() {
    let mut cluster = after_a_loss_while_away();
    cluster.players.push(Player::new(cluster.now, 2));
    renew_as_new_account(&mut cluster, 2, UNIX_MS);
    for _ in 0..2 {
        cluster.players[0].log_in_again(cluster.now);
        cluster.run(100);
        assert_eq!(Vec::from_iter(cluster.players.iter().map(|it| it.losses)), [1, 1, 0]);
    }
}

#[test]
fn a_player_whose_first_login_after_a_loss_went_unanswered_is_told_at_the_next() {
    let mut cluster = after_a_loss_while_away();
    let logins = cluster.count(Count::Logins);
    cluster.players[0].log_in_again(cluster.now);
    cluster.run_until(|it| it.count(Count::Logins) > logins);
    let mut player = cluster.players.remove(0);
    run_s(&mut cluster, LONG_S);
    assert_eq!(player.losses, 0);
    player.log_in_again(cluster.now);
    cluster.players.insert(0, player);
    cluster.run(100);
    assert_eq!(cluster.players[0].losses, 1);
}

/// The leader dies when only the first datagrams of its log have reached the followers.
#[test]
fn a_deletion_that_a_takeover_cuts_short_and_that_is_repeated_bars_clients_and_spare_tokens() {
    for datagrams in 1..8 {
        let mut cluster = Cluster::playing();
        cluster.players.extend((2..200).map(|number| Player::new(cluster.now, number)));
        run_s(&mut cluster, 3);
        let (mut players, asked_at) = (std::mem::take(&mut cluster.players), cluster.now);
        cluster.run(2);
        let delete_all = |cluster: &mut Cluster| {
            players
                .iter()
                .for_each(|it| cluster.ask(Request::Delete { session: it.token.session, key: 1 }));
        };
        delete_all(&mut cluster);
        cluster.run_until(|it| it.to_peers.iter().any(|datagram| datagram.bytes.len() > 1_000));
        let (leader, mut sent) = (cluster.leader(), BTreeMap::new());
        cluster
            .to_peers
            .retain(|it| *sent.entry(it.to).and_modify(|n| *n += 1).or_insert(1) <= datagrams);
        cluster.servers[leader].worker = None;
        cluster.run_until(|it| it.leader() != leader && it.placement.1.claim.is_none());
        cluster.run(50);
        delete_all(&mut cluster);
        cluster.run(50);

        for (number, player) in players.iter_mut().enumerate() {
            give_token(player, cluster.now, asked_at);
            (number % 2 == 0).then(|| player.log_in_again(cluster.now));
        }
        let logins = cluster.count(Count::Logins);
        cluster.players = players;
        run_s(&mut cluster, 3);
        assert_eq!(cluster.count(Count::Logins), logins, "cut after {datagrams}");
    }
}

/// A bar that lies far in the future counts for nothing, so kicks must not push it there.
#[test]
fn a_flood_of_kicks_bars_the_tokens_from_before_it_and_none_from_after_it() {
    for is_fresh in [false, true] {
        let mut cluster = Cluster::playing();
        let mut player = cluster.players.remove(0);
        for _ in 0..30 {
            (0..100).for_each(|_| {
                cluster.ask(Request::Kick { session: SessionId(0), asked_unix_ms: u64::MAX })
            });
            cluster.run(1);
        }
        // The API answers only then.
        cluster.run(102);
        is_fresh.then(|| give_token(&mut player, cluster.now, cluster.now));
        player.log_in_again(cluster.now);
        let logins = cluster.count(Count::Logins);
        cluster.players.push(player);
        cluster.run(50);
        assert_eq!(cluster.count(Count::Logins) - logins, u64::from(is_fresh));
    }
}

/// The first player's token expires, and it sleeps through `news` until it has left memory.
fn wakes_with_an_expired_token(news: fn(&mut Cluster)) -> Status {
    let mut cluster = Cluster::playing();
    let mut sleeper = cluster.players.remove(0);
    give_expired_token(&mut sleeper, cluster.now);
    news(&mut cluster);
    run_s(&mut cluster, LONG_S);
    cluster.players.insert(0, sleeper);
    run_s(&mut cluster, 5);
    cluster.players[0].client.status(cluster.now)
}

#[test]
fn a_client_that_wakes_with_an_expired_token_while_the_store_is_away_learns_of_its_kick_later() {
    let mut cluster = Cluster::playing();
    let mut sleeper = cluster.players.remove(0);
    give_expired_token(&mut sleeper, cluster.now);
    cluster.ask(Request::Kick { session: SessionId(0), asked_unix_ms: u64::MAX });
    run_s(&mut cluster, LONG_S);
    cluster.store.is_away_for = [true; _];
    cluster.players.insert(0, sleeper);
    run_s(&mut cluster, 12);
    let status = |it: &Cluster| it.players[0].client.status(it.now);
    assert_eq!(status(&cluster), Status::Refused(surefoot_client::Refusal::Expired));
    cluster.store.is_away_for = [false; _];
    run_s(&mut cluster, 10);
    assert_eq!(status(&cluster), Status::Ended(Ending::Kicked));
}

#[test]
fn an_expired_token_hides_no_kick_or_quarantine_of_a_player_who_has_left_memory() {
    let kick =
        |it: &mut Cluster| it.ask(Request::Kick { session: SessionId(0), asked_unix_ms: u64::MAX });
    assert_eq!(wakes_with_an_expired_token(kick), Status::Ended(Ending::Kicked));
    let fail = |it: &mut Cluster| crate::quarantine::report(it, 1, 0);
    assert_eq!(wakes_with_an_expired_token(fail), Status::Ended(Ending::Quarantined));
    let expired = Status::Refused(surefoot_client::Refusal::Expired);
    assert_eq!(wakes_with_an_expired_token(|_| {}), expired);
}

/// Otherwise its server's tokens would call an account younger than a loss that has taken its moves.
#[test]
fn a_worker_that_has_missed_a_loss_does_not_claim_to_know_all_eras() {
    let mut cluster = Cluster::playing();
    let server = (cluster.leader() + 1) % SERVERS;
    let knows_all_eras = |cluster: &mut Cluster| {
        let since = cluster.now + Duration::from_millis(1);
        for _ in 0..5 {
            cluster.run(1);
            cluster.servers[server].worker.as_mut().unwrap().ask_for_clocks(cluster.now, since);
        }
        let worker = cluster.servers[server].worker.as_ref().unwrap();
        worker.date_confirmation(since).unwrap().knows_all_eras
    };
    assert!(knows_all_eras(&mut cluster));
    cluster.lacks_coordinator[server] = true;
    let (version, placement) = &cluster.placement;
    cluster.placement = (surefoot_node::map::Version(version.0 + 1), placement.in_era(Era(1)));
    cluster.run(1);
    assert!(!knows_all_eras(&mut cluster));
}
