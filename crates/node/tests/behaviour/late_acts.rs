//! What a leader may still do or say once it has closed, or has been deposed without knowing.

use surefoot_client::{Ending, Status};
use surefoot_game::{SessionId, WorldTime};
use surefoot_node::admin::{Act, Failure, Request, Response};
use surefoot_wire::ShardId;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, ports};
use crate::damage::answer;
use crate::quarantine::report;
use crate::store::OFFLINE;

#[test]
fn what_waited_for_a_row_changes_nothing_after_the_last_count() {
    let (mut cluster, session) = (Cluster::playing(), OFFLINE);
    cluster.store.holds_fetches = true;
    cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
    cluster.ask(Request::Command { session, key: 1, bytes: [0; _] });
    cluster.ask(Request::Kick { session, asked_unix_ms: u64::MAX });
    cluster.ask(Request::Delete { session, key: 2 });
    cluster.run(10);
    cluster.servers.iter_mut().flat_map(|it| &mut it.worker).for_each(|it| it.close());
    let leader = cluster.leader();
    cluster.run(50);
    cluster.store.holds_fetches = false;
    for _ in 0..50 {
        assert_eq!(cluster.servers[leader].worker.as_mut().unwrap().left_behind(), Some(0));
        cluster.run(1);
    }
    assert_eq!(cluster.responses, vec![Response::Failed(Failure::Busy); 3]);
}

/// Runs while `server` hears neither its peers nor the coordinator. Players still reach it.
fn run_cut_off(cluster: &mut Cluster, server: usize, passes: u32) {
    (cluster.lacks_coordinator[server], cluster.proposes_in_vain[server]) = (true, true);
    // The next leader's first write would tell it.
    cluster.store.takes_no_writes = true;
    for _ in 0..passes {
        let its = ports(server);
        cluster.to_peers.retain(|it| it.to != its.peers && it.from != its.players);
        cluster.run(1);
    }
}

/// Both players are in quarantine. Returns the old leader too, which had nothing to commit.
fn after_quiet_takeover() -> (Cluster, usize) {
    let mut cluster = Cluster::playing();
    report(&mut cluster, 1, 0);
    report(&mut cluster, 2, 1);
    cluster.run(250);
    let deposed = cluster.leader();
    run_cut_off(&mut cluster, deposed, 500);
    assert_ne!(cluster.leader(), deposed);
    (cluster, deposed)
}

#[test]
fn a_deposed_leader_does_not_say_that_its_shard_has_no_events() {
    let (mut cluster, deposed) = after_quiet_takeover();
    let request = Request::Events { shard: ShardId(0), after: Default::default(), limit: 1 };
    cluster.ask_server(deposed, request.clone());
    run_cut_off(&mut cluster, deposed, 100);
    assert!(cluster.responses.iter().all(|it| matches!(it, Response::Failed(_))));
    cluster.run(100);
    assert!(matches!(answer(&mut cluster, request), Response::Events(_)));
}

#[test]
fn a_deposed_leader_does_not_turn_a_released_player_away() {
    let (mut cluster, deposed) = after_quiet_takeover();
    cluster.ask(Request::Release { session: SessionId(0), drop_commands: false });
    run_cut_off(&mut cluster, deposed, 50);
    assert_eq!(cluster.responses, [Response::Done]);
    cluster.players[0].token.endpoints = vec![ports(deposed).players];
    cluster.players[0].log_in_again(cluster.now);
    run_cut_off(&mut cluster, deposed, 100);
    assert_ne!(cluster.players[0].client.status(cluster.now), Status::Ended(Ending::Quarantined));
}

#[test]
fn a_late_copy_of_a_release_drops_no_later_command_even_at_a_follower_that_came_since() {
    let (mut cluster, session) = (Cluster::playing(), SessionId(0));
    let release = |key| Request::Once { session, key, act: Act::Release { drop_commands: true } };
    report(&mut cluster, 1, 0);
    assert_eq!(answer(&mut cluster, release(1)), Response::Done);
    report(&mut cluster, 2, 0);
    answer(&mut cluster, Request::Command { session, key: 9, bytes: [0; _] });
    for server in 0..crate::cluster::SERVERS {
        cluster.stop(server);
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
        (0..4).for_each(|_| cluster.run(250));
    }
    for (key, is_held) in [(1, true), (2, false)] {
        let done = if is_held { Response::DoneBefore } else { Response::Done };
        assert_eq!(answer(&mut cluster, release(key)), done);
        let player = crate::restores::read(&mut cluster, session).unwrap();
        assert_eq!(
            (player.quarantined, player.commands.unwrap().pending.len()),
            (is_held, is_held.into())
        );
    }
}

#[test]
fn a_kick_that_is_repeated_after_a_loss_acts_again_whatever_its_key() {
    let mut cluster = Cluster::playing();
    let (session, act) = (SessionId(0), Act::Kick { asked_unix_ms: u64::MAX });
    let bars = [(); 2].map(|()| {
        crate::restores::enter_new_era(&mut cluster);
        assert_eq!(answer(&mut cluster, Request::Once { session, key: 1, act }), Response::Done);
        crate::restores::read(&mut cluster, session).unwrap().barred_before_unix_ms
    });
    assert!(bars[0] < bars[1]);
}

#[test]
fn a_command_that_was_refused_for_an_offline_player_is_not_taken_after_its_login_at_any_leader() {
    let (mut cluster, session) = (Cluster::playing(), OFFLINE);
    let soon = cluster.unix_ms() / 10 + 6_000;
    let command = |key, expires| Request::ExpiringCommand {
        session,
        key,
        bytes: [0; _],
        expires: WorldTime(expires),
    };
    let refused = Response::Failed(Failure::UnknownKey);
    assert_eq!(answer(&mut cluster, command(1, soon)), refused);
    crate::restores::enter_new_era(&mut cluster);
    cluster.stop(cluster.leader());
    cluster.run(250);
    cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
    cluster.run(250);
    assert_eq!(answer(&mut cluster, command(1, soon)), refused);
    for another in [command(2, soon), command(1, soon + 1)] {
        assert!(matches!(answer(&mut cluster, another), Response::Commanded(..)));
    }
}
