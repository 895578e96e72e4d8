//! What clients can prove, or only claim, of a shard that starts again from its disks.

use surefoot_game::{Era, SessionId};
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::settings::{Keys, Saved, Settings};
use surefoot_wire::input::Report;
use surefoot_wire::proof::Proof;
use surefoot_wire::{Epoch, Secret, ShardId};

use crate::cluster::player::Player;
use crate::cluster::{CLUSTER_ID, Cluster, Datagram, PASS, SECRET, SERVERS, ports};
use crate::damage::answer;
use crate::disks::{
    assert_stalled, crash_onto_older_disks, lose_the_time_since_a_floor, run_past_a_floor,
    saving_to_disk,
};
use crate::losses::accept_loss;
use crate::store::begin_era;

/// Adds players whose clients speak version 4.
pub fn add_older_clients(cluster: &mut Cluster, numbers: [u8; 2]) {
    for number in numbers {
        let mut player = Player::new(cluster.now, number);
        player.is_older = true;
        cluster.players.push(player);
    }
    cluster.run(100);
}

/// The proof that the player's client returns once it hears nothing.
fn proof_of(cluster: &mut Cluster, player: usize) -> Option<Proof> {
    cluster.players[player].held = Some(Vec::new());
    let (from, mut proof) = (cluster.players[player].address, None);
    for _ in 0..30 {
        cluster.run(1);
        for sent in cluster.from_players.iter_mut().filter(|it| it.from == from) {
            proof = proof.or(Proof::split_probe(&mut sent.bytes).1);
        }
    }
    cluster.players[player].held = None;
    cluster.run(30);
    proof
}

/// Every server crashes, and keeps its disk. The last two players then name a tick that they were
/// never confirmed, and show these proofs. Returns whether the shard is taken over in spite of them.
pub fn resumes_despite_two_cheats(cluster: &mut Cluster, proofs: &[Proof]) -> bool {
    let confirmed = cluster.confirmed(cluster.players.len() - 1).unwrap();
    let mut cheats = cluster.players.split_off(cluster.players.len() - 2);
    let placement = cluster.placement.clone();
    crash_onto_older_disks(cluster, 0, |_| {});
    let report = Report { confirmed: Some(confirmed + 3_000), ..Report::default() };
    for _ in 0..60 {
        for server in 0..SERVERS {
            for cheat in &mut cheats {
                for proof in proofs.iter().map(Some).chain([None]) {
                    let (from, to, mut bytes) = (cheat.address, ports(server).players, Vec::new());
                    cheat.client.uplink().unwrap().write_probe(&report, [], &mut bytes);
                    proof.inspect(|it| it.write_after_probe(&mut bytes));
                    cluster.from_players.push(Datagram { from, to, bytes });
                }
            }
        }
        cluster.run(10);
    }
    assert_eq!(cluster.placement.1.era, placement.1.era, "a loss was made up");
    cluster.placement.1.active != placement.1.active
}

fn set_peer_secrets(cluster: &mut Cluster, cluster_id: u64, secrets: &[Secret]) {
    let keys = Keys::new(cluster_id, &[SECRET], secrets).unwrap();
    let workers = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    workers.for_each(|it| it.set_keys(keys.clone()));
}

#[test]
fn disks_that_go_back_by_less_than_a_second_are_noticed_without_two_witnesses() {
    let mut cluster = saving_to_disk();
    cluster.players.truncate(1);
    let placement = cluster.placement.clone();
    lose_the_time_since_a_floor(&mut cluster);
    (0..3).for_each(|_| cluster.run(200));
    assert!(cluster.placement == placement, "two-old-disks: the shard goes on from the copies");
}

/// The disks are the latest, and the two accounts name a tick that they were never confirmed.
#[test]
fn two_cheats_cannot_stall_a_shard_whose_disks_are_the_latest() {
    let mut cluster = saving_to_disk();
    cluster.players.push(Player::new(cluster.now, 2));
    cluster.run(100);
    let mut cheats = cluster.players.split_off(1);
    (0..SERVERS).for_each(|server| cluster.start(server));
    cluster.to_peers.clear();
    let before = cluster.confirmed(0).unwrap();
    let report = Report { confirmed: Some(before + 30), ..Report::default() };
    for _ in 0..60 {
        for server in 0..SERVERS {
            for cheat in &mut cheats {
                let (from, to, mut bytes) = (cheat.address, ports(server).players, Vec::new());
                cheat.client.uplink().unwrap().write_probe(&report, [], &mut bytes);
                cluster.from_players.push(Datagram { from, to, bytes });
            }
        }
        cluster.run(10);
    }
    assert!(cluster.confirmed(0).unwrap() > before + 100, "false-witnesses: the shard stalls");
}

#[test]
fn a_player_whose_login_the_old_disks_lack_stalls_them() {
    let mut cluster = saving_to_disk();
    cluster.players.truncate(1);
    run_past_a_floor(&mut cluster);
    crash_onto_older_disks(&mut cluster, 30, |it| it.players = vec![Player::new(it.now, 2)]);
    assert!(cluster.confirmed(0).is_some());
    assert_stalled(&mut cluster);
}

#[test]
fn a_witness_who_reaches_only_the_oldest_disk_stalls_the_others_too() {
    for oldest in 0..SERVERS {
        let mut cluster = saving_to_disk();
        cluster.players.truncate(1);
        let copy = cluster.servers[oldest].disk.clone();
        cluster.run(10);
        lose_the_time_since_a_floor(&mut cluster);
        cluster.servers[oldest].disk = copy;
        cluster.start(oldest);
        let placement = cluster.placement.clone();
        for _ in 0..600 {
            cluster.from_players.retain(|it| it.to == ports(oldest).players);
            cluster.run(1);
        }
        assert_eq!(cluster.placement, placement);
    }
}

#[test]
fn cheats_who_are_alone_cannot_stall_a_shard_with_a_true_proof_or_an_altered_one() {
    let mut cluster = saving_to_disk();
    let proof = proof_of(&mut cluster, 0).unwrap();
    let proofs = [
        proof,
        Proof { committed: u64::MAX, ..proof },
        Proof { epoch: Epoch(proof.epoch.0 + 1), ..proof },
        Proof { era: Era(1), committed: u64::MAX, ..proof },
    ];
    assert!(resumes_despite_two_cheats(&mut cluster, &proofs));
}

#[test]
fn a_proof_from_another_cluster_with_the_same_secrets_stalls_nothing() {
    let mut other = saving_to_disk();
    set_peer_secrets(&mut other, CLUSTER_ID + 1, &[SECRET]);
    (0..3).for_each(|_| other.run(200));
    let proof = proof_of(&mut other, 0).unwrap();
    assert!(resumes_despite_two_cheats(&mut saving_to_disk(), &[proof]));
}

#[test]
fn a_proof_of_what_an_operator_has_given_up_stalls_nothing() {
    let mut cluster = saving_to_disk();
    let old = cluster.servers.each_ref().map(|server| server.disk.clone());
    (0..5).for_each(|_| cluster.run(200));
    let proof = proof_of(&mut cluster, 0).unwrap();
    for (server, disk) in old.into_iter().enumerate() {
        cluster.servers[server].disk = disk;
        cluster.start(server);
    }
    assert_stalled(&mut cluster);
    accept_loss(&mut cluster);
    cluster.run_until(|it| it.players.iter().all(|player| player.losses == 1));
    cluster.run(100);
    assert!(resumes_despite_two_cheats(&mut cluster, &[proof]));
}

#[test]
fn a_proof_outlasts_a_rotation_of_the_secret_that_made_it() {
    let mut cluster = saving_to_disk();
    lose_the_time_since_a_floor(&mut cluster);
    set_peer_secrets(&mut cluster, CLUSTER_ID, &[Secret([8; 32]), SECRET]);
    assert_stalled(&mut cluster);
}

#[test]
fn a_cluster_that_saves_to_memory_gives_no_proofs() {
    assert_eq!(proof_of(&mut Cluster::playing(), 0), None);
}

#[test]
fn a_client_with_proofs_plays_on_when_the_cluster_changes_to_saving_to_memory() {
    let mut cluster = saving_to_disk();
    cluster.settings.saved = Saved::Memory;
    (0..SERVERS).for_each(|server| cluster.stop(server));
    (0..SERVERS).for_each(|server| cluster.start(server));
    let (before, key) =
        (cluster.confirmed(0).unwrap(), cluster.players[0].client.uplink().unwrap().key);
    cluster.run_until(|it| it.confirmed(0).unwrap() > before + 300);
    assert_eq!(cluster.players[0].client.uplink().unwrap().key, key, "it had to log in again");
    assert_eq!(cluster.players[0].audit.findings().violations, []);
}

#[test]
fn two_older_clients_still_stall_old_disks() {
    let mut cluster = saving_to_disk();
    cluster.players.clear();
    add_older_clients(&mut cluster, [2, 3]);
    assert_eq!(proof_of(&mut cluster, 0), None);
    lose_the_time_since_a_floor(&mut cluster);
    assert_stalled(&mut cluster);
}

#[test]
fn cheats_who_pose_as_older_clients_stall_nothing_beside_as_many_clients_with_proofs() {
    let mut cluster = saving_to_disk();
    add_older_clients(&mut cluster, [2, 3]);
    assert!(resumes_despite_two_cheats(&mut cluster, &[]));
}

#[test]
fn cheats_who_are_alone_stall_nothing_if_older_clients_are_not_believed() {
    let settings =
        Settings { saved: Saved::Disk, believe_older_clients: false, ..Settings::default() };
    let mut cluster = Cluster::playing_with(settings);
    cluster.players.clear();
    add_older_clients(&mut cluster, [2, 3]);
    assert!(resumes_despite_two_cheats(&mut cluster, &[]));
}

#[test]
fn a_witness_who_comes_after_the_takeover_has_every_player_told_of_the_loss() {
    for away_for in [200, 1_000] {
        let mut cluster = saving_to_disk();
        lose_the_time_since_a_floor(&mut cluster);
        let (late, gone) = (cluster.players.pop().unwrap(), cluster.players.pop().unwrap());
        (0..away_for).for_each(|_| cluster.run(1));
        assert_eq!(cluster.placement.1.era, Era(0));
        cluster.players.push(late);
        (0..2).for_each(|_| cluster.run(200));
        let era = cluster.placement.1.era;
        assert!(era > Era(0) && cluster.confirmed(0).unwrap().era() == era, "{away_for}");
        assert!(cluster.players[0].losses > 0);

        // The other player's new client holds nothing by which it could notice.
        cluster.players.push(gone);
        cluster.players[1].log_in_again(cluster.now);
        cluster.run(200);
        assert_eq!((cluster.players[1].losses, cluster.placement.1.era), (1, era));
    }
}

#[test]
fn a_witness_who_comes_after_a_takeover_from_the_latest_disks_changes_nothing() {
    for passes in 0..10 {
        let mut cluster = saving_to_disk();
        crash_onto_older_disks(&mut cluster, 0, |_| {});
        let late = std::mem::take(&mut cluster.players);
        cluster.run(150 + 10 * passes);
        cluster.players = late;
        (0..2).for_each(|_| cluster.run(200));
        assert_eq!((cluster.placement.1.era, cluster.players[0].losses), (Era(0), 0));
    }
}

/// Each request is confirmed within so many passes. Then the disks go back to just before it, and
/// nobody is waiting.
fn assert_confirmed_changes_stall_old_disks(most_passes: u32, before: fn(&mut Cluster)) {
    let session = SessionId(0);
    for request in [
        Request::Command { session, key: 1, bytes: [0; _] },
        Request::Kick { session },
        Request::Delete { session, key: 1 },
    ] {
        let mut cluster = saving_to_disk();
        run_past_a_floor(&mut cluster);
        before(&mut cluster);
        let copies = cluster.servers.each_ref().map(|server| server.disk.clone());
        let asked_at = cluster.now;
        let response = answer(&mut cluster, request);
        assert!(matches!(response, Response::Commanded(..) | Response::Done));
        assert!(cluster.now - asked_at <= most_passes * PASS, "it waited for a regular floor");
        cluster.players.clear();
        for (server, copy) in copies.into_iter().enumerate() {
            cluster.servers[server].disk = copy;
            cluster.start(server);
        }
        cluster.to_peers.clear();
        cluster.store.is_away_for = [false; SERVERS];
        assert_stalled(&mut cluster);
    }
}

#[test]
fn old_disks_that_lack_a_confirmed_change_stall_the_shard_without_any_witness() {
    assert_confirmed_changes_stall_old_disks(10, |_| {});
}

#[test]
fn so_do_those_that_lack_a_change_which_was_confirmed_while_the_store_was_away() {
    assert_confirmed_changes_stall_old_disks(15, |it| it.store.is_away_for = [true; SERVERS]);
    assert_confirmed_changes_stall_old_disks(15, |it| {
        it.store.is_away_for = [true; SERVERS];
        it.run(100);
    });
}

#[test]
fn commands_are_confirmed_without_both_the_store_and_the_coordinator() {
    let mut cluster = saving_to_disk();
    (cluster.store.is_away_for, cluster.coordinator_is_down) = ([true; SERVERS], true);
    for (key, most_passes) in [(1, 110), (2, 10)] {
        let asked_at = cluster.now;
        let request = Request::Command { session: SessionId(0), key, bytes: [0; _] };
        assert!(matches!(answer(&mut cluster, request), Response::Commanded(..)));
        assert!(cluster.now - asked_at <= most_passes * PASS);
    }
}

/// The first player's link is down, both ways, while its client runs on.
fn run_with_the_link_down(cluster: &mut Cluster, passes: usize) {
    let address = cluster.players[0].address;
    cluster.players[0].deaf_to = (0..SERVERS).map(|server| ports(server).players).collect();
    for _ in 0..passes {
        cluster.from_players.retain(|it| it.from != address);
        cluster.run(1);
    }
    cluster.from_players.retain(|it| it.from != address);
    cluster.players[0].deaf_to.clear();
}

/// The new leader's states may reach it before its next probe leaves, and they have proofs too.
#[test]
fn a_witness_whose_link_comes_back_after_the_takeover_ends_the_era_whoever_speaks_first() {
    for away_for in (100..700).step_by(21) {
        let mut cluster = saving_to_disk();
        lose_the_time_since_a_floor(&mut cluster);
        cluster.players.truncate(1);
        run_with_the_link_down(&mut cluster, away_for);
        assert_eq!(cluster.placement.1.era, Era(0));
        cluster.run(200);
        assert!(cluster.placement.1.era > Era(0) && cluster.players[0].losses > 0, "{away_for}");
    }
}

#[test]
fn a_witness_whose_link_comes_back_after_a_takeover_from_the_latest_disks_changes_nothing() {
    for away_for in (100..700).step_by(21) {
        let mut cluster = saving_to_disk();
        crash_onto_older_disks(&mut cluster, 0, |_| {});
        run_with_the_link_down(&mut cluster, away_for);
        cluster.run(200);
        assert_eq!((cluster.placement.1.era, cluster.players[0].losses), (Era(0), 0));
    }
}

/// Each later candidate finds the first one's epoch on the disks, and so skips nothing itself.
#[test]
fn a_late_witness_ends_the_era_although_the_takeover_took_many_claims() {
    let mut cluster = saving_to_disk();
    lose_the_time_since_a_floor(&mut cluster);
    let late = std::mem::take(&mut cluster.players);
    cluster.proposes_in_vain = [true; SERVERS];
    for _ in 0..1_500 {
        cluster.run(1);
        let proposals = std::mem::take(&mut cluster.lost_proposals).into_iter();
        proposals.filter(|it| it.placement.claim.is_some()).for_each(|it| cluster.land(it));
    }
    assert!(cluster.placement.1.claim.unwrap().epoch > Epoch(4));
    cluster.proposes_in_vain = [false; SERVERS];
    cluster.run_until(|it| it.placement.1.claim.is_none());
    cluster.players = late;
    cluster.run(200);
    assert!(cluster.placement.1.era > Era(0));
}

/// The disks go back by less than a second, and the shard goes on while its clients are away.
fn after_an_unnoticed_takeover() -> (Cluster, Vec<Player>) {
    let mut cluster = saving_to_disk();
    lose_the_time_since_a_floor(&mut cluster);
    let late = std::mem::take(&mut cluster.players);
    cluster.run(200);
    assert_eq!((cluster.placement.1.era, cluster.placement.1.claim), (Era(0), None));
    (cluster, late)
}

#[test]
fn a_late_witness_ends_the_era_although_it_reaches_only_a_follower() {
    for nth in 1..SERVERS {
        let (mut cluster, late) = after_an_unnoticed_takeover();
        let follower = ports((cluster.leader() + nth) % SERVERS).players;
        cluster.players = late;
        for _ in 0..200 {
            cluster.from_players.retain(|it| it.to == follower);
            cluster.run(1);
        }
        assert!(cluster.placement.1.era > Era(0));
    }
}

#[test]
fn a_late_witness_ends_the_era_although_the_servers_have_restarted_since() {
    let restarts: [fn(&mut Cluster); 3] = [
        |it| (0..SERVERS).for_each(|server| it.start(server)),
        |it| {
            (0..SERVERS).for_each(|server| it.stop(server));
            (0..SERVERS).for_each(|server| it.start(server));
        },
        |it| {
            for server in 0..SERVERS {
                it.servers[server].disk = Default::default();
                it.start(server);
                (0..3).for_each(|_| it.run(200));
            }
        },
    ];
    for restart in restarts {
        let (mut cluster, late) = after_an_unnoticed_takeover();
        restart(&mut cluster);
        cluster.run(200);
        assert_eq!((cluster.placement.1.era, cluster.placement.1.claim), (Era(0), None));
        cluster.players = late;
        cluster.run(200);
        assert!(cluster.placement.1.era > Era(0));
    }
}

#[test]
fn old_disks_that_lack_what_a_view_or_a_feed_has_shown_stall_the_shard() {
    let (shard, region) = (ShardId(0), [(); 3].map(|()| i64::MIN..=i64::MAX));
    for is_coordinator_down in [false, true] {
        for request in [
            Request::Presences { shard },
            Request::Glance { shard, region: region.clone() },
            Request::Survey { shard, region: region.clone() },
        ] {
            let mut cluster = saving_to_disk();
            run_past_a_floor(&mut cluster);
            let copies = cluster.servers.each_ref().map(|server| server.disk.clone());
            let dump = cluster.store.contents.clone();
            cluster.coordinator_is_down = is_coordinator_down;
            cluster.run(5);
            let asked_at = cluster.now;
            assert!(!matches!(answer(&mut cluster, request), Response::Failed(_)));
            assert!(cluster.now - asked_at <= 15 * PASS, "it waited for a regular floor");
            // The store stands in for the coordinator, and is spared these writes otherwise.
            let is_written = cluster.store.contents.describe() != dump.describe();
            if !is_coordinator_down {
                cluster.store.contents = dump;
            }
            cluster.players.clear();
            for (server, copy) in copies.into_iter().enumerate() {
                cluster.servers[server].disk = copy;
                cluster.start(server);
            }
            cluster.to_peers.clear();
            cluster.coordinator_is_down = false;
            assert_stalled(&mut cluster);
            assert_eq!(is_written, is_coordinator_down);
        }
    }
}

/// A frame goes without a shard that takes half a second, so every player would stay hidden.
#[test]
fn views_go_on_without_the_store_while_the_coordinator_answers_but_records_nothing() {
    let mut cluster = saving_to_disk();
    run_past_a_floor(&mut cluster);
    (cluster.proposes_in_vain, cluster.store.is_away_for) = ([true; _], [true; _]);
    let mut waits = Vec::new();
    for _ in 0..10 {
        let asked_at = cluster.now;
        let shown = answer(&mut cluster, Request::Presences { shard: ShardId(0) });
        assert!(matches!(shown, Response::Presences(it) if !it.is_empty()));
        waits.push(cluster.now - asked_at);
    }
    assert!(waits[0] > 15 * PASS && waits[9] <= 15 * PASS, "{waits:?}");
}

#[test]
fn old_disks_that_lack_what_the_api_has_shown_stall_the_shard_without_any_witness() {
    let (shard, session) = (ShardId(0), SessionId(0));
    for is_store_away in [false, true] {
        for request in [
            Request::Read { session },
            Request::Commands { session },
            Request::Survey { shard, region: [(); 3].map(|()| i64::MIN..=i64::MAX) },
            Request::Export { shard, after: None },
        ] {
            let mut cluster = saving_to_disk();
            run_past_a_floor(&mut cluster);
            let copies = cluster.servers.each_ref().map(|server| server.disk.clone());
            cluster.run(5);
            // An export needs the store.
            cluster.store.is_away_for =
                [is_store_away && !matches!(request, Request::Export { .. }); SERVERS];
            let asked_at = cluster.now;
            let response = answer(&mut cluster, request);
            assert!(matches!(response, Response::Players(_) | Response::Commands(_)));
            assert!(cluster.now - asked_at <= 15 * PASS, "it waited for a regular floor");
            cluster.players.clear();
            for (server, copy) in copies.into_iter().enumerate() {
                cluster.servers[server].disk = copy;
                cluster.start(server);
            }
            cluster.to_peers.clear();
            cluster.store.is_away_for = [false; SERVERS];
            assert_stalled(&mut cluster);
        }
    }
}

#[test]
fn old_disks_that_lack_what_the_api_has_said_stall_the_shard_though_the_store_went_back_too() {
    let session = SessionId(0);
    for request in [Request::Command { session, key: 1, bytes: [0; _] }, Request::Read { session }]
    {
        let mut cluster = saving_to_disk();
        run_past_a_floor(&mut cluster);
        let copies = cluster.servers.each_ref().map(|server| server.disk.clone());
        let dump = cluster.store.contents.clone();
        assert!(!matches!(answer(&mut cluster, request), Response::Failed(_)));
        cluster.players.clear();
        for (server, copy) in copies.into_iter().enumerate() {
            cluster.servers[server].disk = copy;
            cluster.start(server);
        }
        cluster.to_peers.clear();
        cluster.store.contents = dump;
        assert_stalled(&mut cluster);
    }
}

#[test]
fn only_the_first_change_waits_long_for_a_coordinator_that_takes_no_floor() {
    let mut cluster = saving_to_disk();
    cluster.proposes_in_vain = [true; SERVERS];
    for (key, most_passes) in [(1, 60), (2, 10), (3, 10)] {
        let asked_at = cluster.now;
        let request = Request::Command { session: SessionId(0), key, bytes: [0; _] };
        assert!(matches!(answer(&mut cluster, request), Response::Commanded(..)));
        assert!(cluster.now - asked_at <= most_passes * PASS);
    }
}

#[test]
fn a_read_that_waits_for_the_floor_does_not_outlast_its_era() {
    let mut cluster = saving_to_disk();
    cluster.proposes_in_vain = [true; SERVERS];
    cluster.ask(Request::Read { session: SessionId(0) });
    cluster.run(10);
    begin_era(&mut cluster);
    cluster.run(100);
    assert_eq!(cluster.responses, [Response::Failed(Failure::Busy)]);
}

/// The first players are given proofs, and withhold them. Returns whether the shard stalls anyway.
pub fn two_older_clients_stall_old_disks_beside(cheats: usize) -> bool {
    let mut cluster = saving_to_disk();
    cluster.players.truncate(cheats);
    add_older_clients(&mut cluster, [2, 3]);
    lose_the_time_since_a_floor(&mut cluster);
    let placement = cluster.placement.clone();
    for _ in 0..600 {
        for Datagram { bytes, .. } in &mut cluster.from_players {
            *bytes = Proof::split_probe(bytes).0.to_vec();
        }
        cluster.run(1);
    }
    cluster.placement == placement
}

#[test]
fn one_cheat_who_withholds_its_proof_cannot_silence_the_older_clients() {
    assert!(two_older_clients_stall_old_disks_beside(1));
}

/// It sends just what an honest client would send if the disks were the latest.
#[test]
fn one_cheat_who_shows_an_old_proof_cannot_silence_the_older_clients() {
    let mut cluster = saving_to_disk();
    cluster.players.truncate(1);
    add_older_clients(&mut cluster, [2, 3]);
    let old = proof_of(&mut cluster, 0).unwrap();
    lose_the_time_since_a_floor(&mut cluster);
    let (placement, mut shown) = (cluster.placement.clone(), 0);
    for _ in 0..600 {
        for Datagram { bytes, .. } in &mut cluster.from_players {
            if let (probe, Some(_)) = Proof::split_probe(bytes) {
                *bytes = probe.to_vec();
                old.write_after_probe(bytes);
                shown += 1;
            }
        }
        cluster.run(1);
    }
    assert!(shown > 0 && cluster.placement == placement);
}
