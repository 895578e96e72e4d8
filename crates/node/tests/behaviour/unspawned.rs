//! Players who have no state, and on whom the game's `spawn` fails.

use surefoot_client::Status;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::counters::Count;

use crate::cluster::Cluster;
use crate::cluster::player::Player;
use crate::cluster::toy::SPAWN_PANICS;
use crate::damage::answer;
use crate::losses::import;
use crate::missed_news::renew;
use crate::restores::{enter_new_era, read};
use crate::store::OFFLINE;

const RELEASE: Request = Request::Release { session: OFFLINE, drop_commands: false };

fn with_unspawned_player() -> Cluster {
    let mut cluster = Cluster::playing();
    SPAWN_PANICS.set(true);
    let refusal =
        answer(&mut cluster, Request::Command { session: OFFLINE, key: 1, bytes: [0; _] });
    SPAWN_PANICS.set(false);
    assert_eq!(refusal, Response::Failed(Failure::Quarantined));
    cluster
}

#[test]
fn only_a_login_or_a_command_runs_spawn() {
    let session = OFFLINE;
    for request in [
        Request::Read { session },
        Request::Commands { session },
        Request::Receipt { session, key: 1 },
        Request::Kick { session, asked_unix_ms: u64::MAX },
        Request::Delete { session, key: 1 },
        Request::GiveUpSteps { session },
        import(session, vec![9; 70]),
        RELEASE,
    ] {
        let mut cluster = Cluster::playing();
        enter_new_era(&mut cluster);
        SPAWN_PANICS.set(true);
        answer(&mut cluster, request.clone());
        SPAWN_PANICS.set(false);
        assert_eq!(cluster.count(Count::Quarantines), 0, "{request:?}");
    }
}

#[test]
fn a_kick_or_a_deletion_bars_the_tokens_of_a_player_who_could_not_be_spawned() {
    for ban in [
        Request::Kick { session: OFFLINE, asked_unix_ms: u64::MAX },
        Request::Delete { session: OFFLINE, key: 2 },
    ] {
        let mut cluster = with_unspawned_player();
        for request in [ban, RELEASE] {
            assert_eq!(answer(&mut cluster, request), Response::Done);
            cluster.run(250);
        }
        cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
        cluster.run(100);
        assert_eq!(cluster.confirmed(2), None);
        renew(&mut cluster, 2);
        cluster.players[2].log_in_again(cluster.now);
        cluster.run_until(|it| it.players[2].client.status(it.now) == Status::Playing);
    }
}

#[test]
fn a_restore_brings_back_a_quarantined_player_who_has_no_state() {
    for has_tombstone in [false, true] {
        let mut cluster = with_unspawned_player();
        has_tombstone.then(|| {
            answer(&mut cluster, Request::Kick { session: OFFLINE, asked_unix_ms: u64::MAX })
        });
        enter_new_era(&mut cluster);
        let imported = answer(&mut cluster, import(OFFLINE, vec![9; 70]));
        assert_eq!(imported, Response::Imported(Vec::new()));
        let player = read(&mut cluster, OFFLINE).unwrap();
        assert_eq!((player.state, player.quarantined), (vec![9; 70], true));

        answer(&mut cluster, RELEASE);
        cluster.run(250);
        cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
        renew(&mut cluster, 2);
        cluster.run(100);
        assert_eq!(cluster.players[2].losses, 1, "it is told that it has gone back");
    }
}
