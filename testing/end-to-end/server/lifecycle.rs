//! What an operator does: stop and start, drain, back up, accept a loss, rotate secrets, `up`.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use surefoot_client::Status;
use surefoot_coordinator::Coordinator;
use surefoot_game::{Era, SessionId};
use surefoot_node::map::Proposal;
use surefoot_node::status::ShardHealth;
use surefoot_server::Secrets;
use surefoot_server::api::{self, ClusterStatus};

use crate::api::teleport;
use crate::player::{Player, token};
use crate::rig::{Rig, run, surefoot};
use crate::wait_until;

fn sessions(count: u64) -> Vec<SessionId> {
    (0..count).map(SessionId).collect()
}

/// Plays a little with each session, leaves, and reads them once they are at rest.
pub fn play_and_leave(rig: &Rig, sessions: &[SessionId]) -> Vec<api::Player> {
    let admin = rig.admin(0);
    let players: Vec<_> = sessions.iter().map(|&it| Player::knocking(token(&admin, it))).collect();
    players.iter().for_each(Player::plays_on);
    players.into_iter().for_each(Player::leave);
    wait_until("they are offline", || admin.players(sessions).unwrap().iter().all(|it| !it.online));
    // Their time runs on for a second. Until then, gossip of nobody may date from before the logins.
    std::thread::sleep(std::time::Duration::from_secs(1));
    wait_until("their time has stopped", || admin.status().unwrap().sessions_reported() == 0);
    admin.players(sessions).unwrap()
}

fn states(players: &[api::Player]) -> Vec<(SessionId, &[u8])> {
    players.iter().map(|player| (player.session, &*player.state)).collect()
}

/// A server takes about a second to decide whether a move was a failover.
fn assert_no_failover_is_reported_later(rig: &Rig, server: usize) {
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(rig.admin(server).status().unwrap().failovers.is_empty());
}

#[test]
fn stopping_and_starting_the_whole_cluster_loses_nothing() {
    let mut rig = Rig::started(3);
    let offline = play_and_leave(&rig, &sessions(8));
    let online = Player::playing(&rig.admin(0), SessionId(100));
    for _ in 0..2 {
        rig.stop_all();
        let confirmed = online.seen().tick;
        rig.start_all();
        assert!(rig.admin(1).player(SessionId(100)).unwrap().unwrap().tick >= confirmed);
        let found = rig.admin(2).players(&sessions(8)).unwrap();
        let lifted = offline.iter().zip(&found).map(|(before, now)| api::Player {
            tick: now.tick.era().first_tick(),
            fillers: 0,
            ..before.clone()
        });
        assert_eq!((found.len(), &found), (offline.len(), &Vec::from_iter(lifted)));
        wait_until("it is in the next era", || online.seen().tick.era() > confirmed.era());
        online.plays_on();
        assert!(!online.seen().told_of_loss);
        assert!(rig.admin(0).status().unwrap().failovers.is_empty());
    }
    assert_no_failover_is_reported_later(&rig, 0);
}

#[test]
fn a_drained_server_holds_nothing_and_stops_cleanly() {
    let mut rig = Rig::started(4);
    let player = Player::playing(&rig.admin(0), SessionId(1));
    let owner = rig.owner(SessionId(1));
    assert!(rig.cli(&["drain", &owner.to_string()]).unwrap().contains("It can be stopped"));
    assert!(rig.cli(&["status"]).unwrap().contains("draining"));
    rig.signal(owner, Signal::TERM);
    assert!(rig.wait(owner).success());
    player.plays_on();
    assert!(rig.admin((owner + 1) % 4).status().unwrap().failovers.is_empty());
    assert_no_failover_is_reported_later(&rig, (owner + 1) % 4);
}

#[test]
fn a_backup_restores_in_place_and_into_a_new_cluster() {
    let mut rig = Rig::started(3);
    let saved = play_and_leave(&rig, &sessions(8));
    assert!(rig.cli(&["backup", "saved"]).unwrap().contains("8 players"));
    let later = play_and_leave(&rig, &sessions(8));

    let text = fs::read_to_string(rig.file("saved")).unwrap();
    fs::write(rig.file("changed"), text.replacen("\"strikes\":0", "\"strikes\":1", 1)).unwrap();
    fs::write(rig.file("short"), &text[..=text.trim_end().rfind('\n').unwrap()]).unwrap();
    assert!(rig.cli(&["restore", "changed"]).unwrap_err().contains("checksum"));
    assert!(rig.cli(&["restore", "short"]).unwrap_err().contains("cut short"));
    assert_eq!(rig.admin(0).players(&sessions(8)).unwrap(), later);

    rig.cli(&["restore", "saved"]).unwrap();
    let restored = rig.admin(1).players(&sessions(8)).unwrap();
    assert_eq!(states(&restored), states(&saved));
    assert!(restored.iter().zip(&later).all(|(restored, later)| restored.tick > later.tick));

    rig.stop_and_erase_all();
    rig.configs.iter_mut().for_each(|config| config.cluster.shards = Some(7));
    rig.start_all();
    rig.cli(&["restore", "saved"]).unwrap();
    assert_eq!(states(&rig.admin(2).players(&sessions(8)).unwrap()), states(&saved));
    Player::playing(&rig.admin(0), SessionId(0));
}

#[test]
fn a_compressed_backup_of_many_pages_restores_and_a_cut_one_changes_nothing() {
    let rig = Rig::started(3);
    let (admin, all) = (rig.admin(0), sessions(5_000));
    let played = play_and_leave(&rig, &sessions(8));
    let copy = |(session, like): (&SessionId, &api::Player)| api::Player {
        session: *session,
        ..like.clone()
    };
    let saved = Vec::from_iter(all.iter().zip(played.iter().cycle()).map(copy));
    admin.accept_loss(api::AcceptLoss::All { after: Era(0) }).unwrap();
    for batch in saved.chunks(1_000) {
        admin.import(batch, api::Restore { after: Some(Era(0)) }).unwrap();
    }
    assert!(rig.cli(&["backup", "saved.zst"]).unwrap().contains("5000 players"));
    let later = play_and_leave(&rig, &sessions(8));

    let bytes = fs::read(rig.file("saved.zst")).unwrap();
    assert!(bytes.len() < saved.len() * saved[0].state.len());
    fs::write(rig.file("cut.zst"), &bytes[..bytes.len() - 5]).unwrap();
    assert!(rig.cli(&["restore", "cut.zst"]).unwrap_err().contains("cut short"));
    assert_eq!(admin.players(&sessions(8)).unwrap(), later);

    fs::rename(rig.file("saved.zst"), rig.file("renamed")).unwrap();
    assert!(rig.cli(&["restore", "renamed"]).unwrap().contains("5000 of 5000"));
    assert_eq!(states(&admin.players(&all).unwrap()), states(&saved));
}

#[test]
fn a_backup_from_before_backups_had_an_identity_restores() {
    let printed = restore_sample(include_str!("samples/backup-087c4b6.jsonl"));
    assert!(printed.contains("not checked") && printed.contains("4 of 4 players"), "{printed}");
}

#[test]
fn a_backup_from_before_the_shared_store_restores() {
    let printed = restore_sample(include_str!("samples/backup-34221ac.jsonl"));
    assert!(!printed.contains("not checked") && printed.contains("4 of 4 players"), "{printed}");
}

/// Returns what the command printed, having checked that each player is as saved, and can play.
fn restore_sample(sample: &str) -> String {
    let rig = Rig::started(2);
    fs::write(rig.file("sample"), sample).unwrap();
    let printed = rig.cli(&["restore", "sample"]).unwrap();
    for line in sample.lines().filter(|line| line.starts_with("{\"player\"")) {
        let saved = &serde_json::from_str::<serde_json::Value>(line).unwrap()["player"];
        let session = SessionId(saved["session"].as_str().unwrap().parse().unwrap());
        let restored = serde_json::to_value(rig.admin(0).player(session).unwrap()).unwrap();
        assert_eq!(restored["state"], saved["state"]);
        assert_eq!(restored["commands"]["pending"], saved["commands"]["pending"]);
        Player::playing(&rig.admin(0), session);
    }
    printed
}

#[test]
fn a_backup_has_every_page_of_a_large_shard() {
    let mut rig = Rig::new(2);
    rig.configs.iter_mut().for_each(|config| config.cluster.shards = Some(2));
    rig.start_all();
    let admin = rig.admin(0);
    for session in sessions(700) {
        admin.send_command(session, &teleport("exist", 0.0)).unwrap();
    }
    assert!(rig.cli(&["backup", "saved"]).unwrap().contains("700 players"));
}

#[test]
fn a_server_that_names_no_number_of_shards_takes_the_clusters_and_status_warns_of_too_few() {
    let mut rig = Rig::new(2);
    rig.configs.iter_mut().for_each(|config| config.cluster.shards = Some(6));
    rig.start_all();
    rig.stop_all();
    rig.configs.iter_mut().for_each(|config| config.cluster.shards = None);
    rig.start_all();
    Player::playing(&rig.admin(0), SessionId(0));
    let printed = rig.cli(&["status"]).unwrap_or_else(|printed| printed);
    assert!(printed.contains("6 shards are too few for 4 workers, which can be 75%"), "{printed}");
}

#[test]
fn stalled_shards_are_named_and_wait_for_an_operator() {
    let mut rig = Rig::started(4);
    let player = Player::playing(&rig.admin(0), SessionId(1));
    let shard = rig.admin(0).locate(&[SessionId(1)]).unwrap()[0].shard;
    let replica_set = &rig.admin(0).status().unwrap().shards[usize::from(shard.0)];
    let lost =
        replica_set.leader.iter().chain(&replica_set.followers).map(|it| usize::from(it.server.0));
    let lost: Vec<_> = lost.collect();
    lost.iter().for_each(|&server| rig.signal(server, Signal::STOP));
    for &server in &lost {
        rig.kill(server);
        fs::remove_dir_all(&rig.configs[server].data).unwrap();
    }
    lost.iter().for_each(|&server| rig.start(server));
    wait_until("the status says so", || {
        let status = rig.command(&["status"]).output().unwrap();
        status.status.code() == Some(3)
            && String::from_utf8_lossy(&status.stdout).contains("Stalled")
    });
    assert!(rig.cli(&["accept-loss"]).unwrap_err().contains("--yes"));
    assert!(!player.seen().told_of_loss);
    wait_until("all are back", || rig.admin(0).status().is_ok_and(|it| it.endpoints().len() == 8));
    rig.cli(&["accept-loss", "--yes"]).unwrap();
    wait_until("the player is told", || player.seen().told_of_loss);
    player.plays_on();
}

#[test]
fn a_stall_shows_in_the_log_the_readiness_the_metrics_and_the_exit_code() {
    let mut rig = Rig::started(3);
    (0..3).for_each(|server| rig.signal(server, Signal::STOP));
    (0..3).for_each(|server| rig.kill(server));
    (0..3).for_each(|server| rig.start(server));
    let get = |server: usize, path: &str| {
        let url = format!("http://{}/{path}", rig.configs[server].admin.bind);
        let answer = reqwest::blocking::get(url).unwrap();
        (answer.status().as_u16(), answer.text().unwrap())
    };
    for server in 0..3 {
        wait_until("it is logged", || rig.log(server).contains("32 of 32 shards are stalled"));
        let (code, why) = get(server, "readyz");
        assert!(code == 503 && why.contains("accept-loss"), "{code} {why}");
        assert!(get(server, "metrics").1.contains("surefoot_shards{health=\"stalled\"} 32"));
        wait_until("a balancer would use it", || get(server, "readyz?exclude=shards").0 == 200);
    }
    let status = rig.command(&["status"]).output().unwrap();
    let printed = String::from_utf8(status.stdout).unwrap();
    assert_eq!(status.status.code(), Some(3));
    assert!(printed.contains("Stalled: ") && printed.contains("accept-loss"), "{printed}");

    rig.cli(&["accept-loss", "--yes"]).unwrap();
    wait_until("its end is logged", || rig.log(0).contains("no shard is stalled any more"));
    wait_until("it is ready", || get(0, "readyz").0 == 200);
    rig.cli(&["status"]).unwrap();
}

#[test]
fn a_server_that_cannot_seal_what_it_has_seen_exits_with_1() {
    let mut rig = Rig::started(3);
    let cluster = rig.admin(0).cluster().unwrap().id;
    let file = rig.configs[0].data.join(format!("coordinator-{cluster:016x}.json"));
    // No file can take the place of a directory. The server may write one between the two calls.
    wait_until("it is a directory", || {
        fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).is_ok()
    });
    rig.signal(0, Signal::TERM);
    assert_eq!(rig.wait(0).code(), Some(1));
}

#[test]
fn a_loss_keeps_the_best_running_copy_and_servers_that_return_change_nothing() {
    const UNTIL_EVICTED: Duration = Duration::from_secs(4);
    let mut rig = Rig::new(4);
    rig.configs.iter_mut().for_each(|config| config.node.founding_servers = 3);
    (0..3).for_each(|server| rig.start(server));
    let (admin, everyone) = (rig.admin(2), sessions(24));
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    play_and_leave(&rig, &everyone[..16]);
    std::thread::sleep(UNTIL_EVICTED);
    // The store never hears of this one, so only a replica can bring it through.
    let online = Player::playing(&admin, SessionId(100));
    std::thread::sleep(Duration::from_millis(500));
    rig.kill(2);
    let players: Vec<_> = everyone.iter().map(|it| Player::playing(&rig.admin(0), *it)).collect();
    players.into_iter().for_each(Player::leave);
    std::thread::sleep(UNTIL_EVICTED);
    let second_visit = rig.admin(0).players(&everyone).unwrap();
    [0, 1].into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    [0, 1].into_iter().for_each(|server| rig.kill(server));
    drop(online);
    [2, 3].into_iter().for_each(|server| rig.start(server));
    wait_until("all have stalled, and both new servers are up", || {
        let is_both =
            |it: &api::LossPreview| it.absent_replicas.len() + it.absent_others.len() == 2;
        admin.preview_loss().is_ok_and(|all| all.len() == 32 && all.iter().all(is_both))
            && admin.status().is_ok_and(|it| it.endpoints().len() == 4)
    });
    // Servers 0 and 1 never knew of 3. If they were only cut off, they would still be confirming.
    let refusal = rig.cli(&["accept-loss", "--yes"]).unwrap_err();
    assert!(refusal.contains("servers 0, 1 may only be cut off"), "{refusal}");
    let said = rig.cli(&["accept-loss", "--yes", "--absent-are-stopped"]).unwrap();
    assert!(
        said.contains("the best copy is on server 2") && said.contains("likely hold more: 0, 1")
    );
    let salvaged = admin.players(&everyone).unwrap();
    assert_eq!(states(&salvaged), states(&second_visit));
    assert!(admin.player(SessionId(100)).unwrap().is_some());

    [0, 1].into_iter().for_each(|server| rig.start(server));
    wait_until("all are back", || admin.status().is_ok_and(|it| it.endpoints().len() == 8));
    for server in ["2", "3"] {
        rig.cli(&["drain", server]).unwrap();
        assert_eq!(rig.admin(0).players(&everyone).unwrap(), salvaged);
    }
    assert!(rig.log(0).contains("keeping a copy from an earlier era"));
}

#[test]
fn an_id_that_is_started_at_another_address_does_not_vouch_that_its_old_server_has_stopped() {
    let mut rig = Rig::started(3);
    let admin = rig.admin(2);
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    // To the others, this is how it looks if the two are cut off and play on.
    [0, 1].into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    [0, 1].into_iter().for_each(|server| rig.kill(server));
    fs::remove_dir_all(&rig.configs[1].data).unwrap();
    let mut elsewhere = rig.configs[1].admin.advertised();
    elsewhere.set_port(elsewhere.port() + 1);
    rig.configs[1].admin = elsewhere.into();
    rig.start(1);
    wait_until("shards have stalled, and the new server is up", || {
        admin.preview_loss().is_ok_and(|all| !all.is_empty())
            && admin.status().is_ok_and(|it| it.endpoints().len() == 4)
    });
    let refusal = rig.cli(&["accept-loss", "--yes"]).unwrap_err();
    assert!(refusal.contains("servers 0, 1 (at its former address) may only be"), "{refusal}");
    rig.cli(&["accept-loss", "--yes", "--absent-are-stopped"]).unwrap();
}

#[test]
fn an_id_that_is_started_at_another_address_does_not_end_the_wait_of_an_accepted_loss() {
    let mut rig = Rig::started(3);
    let admin = rig.admin(2);
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    [0, 1].into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    [0, 1].into_iter().for_each(|server| rig.kill(server));
    // As `accept-loss` leaves it if the second server falls silent just after its check.
    let coordinator = Coordinator::connect(&rig.configs[2].coordinator, None).unwrap();
    let mut stalled = coordinator.read(|map| map.placements.clone());
    stalled.retain(|_, (_, it)| it.active.as_ref().unwrap().leader.worker.server.0 != 2);
    let placements = || {
        let mut all = coordinator.read(|map| map.placements.clone());
        all.retain(|shard, _| stalled.contains_key(shard));
        all
    };
    let all_wait = || placements().values().all(|(_, it)| it.loss_accepted);
    wait_until("the loss is accepted", || {
        for (shard, (expected, it)) in placements().into_iter().filter(|it| !it.1.1.loss_accepted) {
            let placement = it.with_loss_accepted(0, 1).unwrap();
            coordinator.propose(&Proposal { shard, expected, placement });
        }
        all_wait()
    });
    fs::remove_dir_all(&rig.configs[1].data).unwrap();
    let mut elsewhere = rig.configs[1].admin.advertised();
    elsewhere.set_port(elsewhere.port() + 1);
    rig.configs[1].admin = elsewhere.into();
    rig.start(1);
    wait_until("it is up", || admin.status().is_ok_and(|it| it.endpoints().len() == 4));
    std::thread::sleep(Duration::from_secs(5));
    assert!(all_wait());
    let refusal = rig.cli(&["accept-loss", "--yes"]).unwrap_err();
    assert!(refusal.contains("--absent-are-stopped"), "{refusal}");
    rig.cli(&["accept-loss", "--yes", "--absent-are-stopped"]).unwrap();
    wait_until("every shard has resumed", || placements().values().all(|it| !it.1.loss_accepted));
}

/// Freezes a shard's leader and a follower, two servers of five. To the others, that is how a paused
/// machine looks. Returns them, and another server, once that one calls the shard stalled.
fn freeze_a_leader_and_a_follower(rig: &Rig) -> ([usize; 2], usize) {
    wait_until("all is protected", || rig.admin(0).status().is_ok_and(|it| it.is_protected()));
    let shard = rig.admin(0).status().unwrap().shards.remove(0);
    let frozen = [shard.leader.unwrap(), shard.followers[0]].map(|it| usize::from(it.server.0));
    frozen.into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    let other = (0..5).find(|it| !frozen.contains(it)).unwrap();
    let is_stalled = |it: ClusterStatus| matches!(it.shards[0].health, ShardHealth::Stalled(_));
    wait_until("it has stalled", || rig.admin(other).status().is_ok_and(is_stalled));
    (frozen, other)
}

fn accept_loss_through(rig: &Rig, server: usize, flags: &[&str]) -> Result<String, String> {
    let cluster = rig.configs[server].admin.bind.to_string();
    run(rig.command(&["accept-loss", "--yes", "--cluster", &cluster]).args(flags))
}

#[test]
fn no_loss_is_accepted_while_its_leader_may_be_paused_unless_the_operator_vouches() {
    let rig = Rig::started(5);
    let ([leader, _], other) = freeze_a_leader_and_a_follower(&rig);
    let era = || rig.admin(other).status().unwrap().shards[0].era;
    let (before, refusal) = (era(), accept_loss_through(&rig, other, &[]).unwrap_err());
    assert!(
        refusal.contains(&leader.to_string()) && refusal.contains("may be paused"),
        "{refusal}"
    );
    assert_eq!(era(), before);
    accept_loss_through(&rig, other, &["--absent-are-not-paused"]).unwrap();
    assert!(era() > before);
}

#[test]
fn a_leader_that_has_been_restarted_needs_nobody_to_vouch() {
    let mut rig = Rig::started(5);
    let (frozen @ [leader, _], other) = freeze_a_leader_and_a_follower(&rig);
    frozen.into_iter().for_each(|server| rig.kill(server));
    // A firewall could refuse connections in a paused machine's name.
    let refusal = accept_loss_through(&rig, other, &[]).unwrap_err();
    assert!(refusal.contains("may be paused"), "{refusal}");
    fs::remove_dir_all(&rig.configs[leader].data).unwrap();
    // The follower has led other shards, so it must be known to have ended too.
    frozen.into_iter().for_each(|server| rig.start(server));
    wait_until("all are back", || {
        rig.admin(other).status().is_ok_and(|it| it.endpoints().len() == 10)
    });
    accept_loss_through(&rig, other, &[]).unwrap();
}

/// Kills a shard's leader and a follower, and starts the leader's ID at another address.
fn move_a_leaders_id(rig: &mut Rig) -> ([usize; 2], usize) {
    let (frozen @ [leader, _], other) = freeze_a_leader_and_a_follower(rig);
    frozen.into_iter().for_each(|server| rig.kill(server));
    fs::remove_dir_all(&rig.configs[leader].data).unwrap();
    let mut elsewhere = rig.configs[leader].admin.advertised();
    elsewhere.set_port(elsewhere.port() + 1);
    rig.configs[leader].admin = elsewhere.into();
    rig.start(leader);
    let has_moved = |it: ClusterStatus| {
        it.servers[leader].member.admin == elsewhere && it.endpoints().len() == 8
    };
    wait_until("it is up", || rig.admin(other).status().is_ok_and(has_moved));
    (frozen, other)
}

#[test]
fn a_leader_may_be_paused_although_its_id_has_been_started_elsewhere() {
    let mut rig = Rig::started(5);
    let ([leader, follower], other) = move_a_leaders_id(&mut rig);
    rig.start(follower);
    wait_until("all are up", || {
        rig.admin(other).status().is_ok_and(|it| it.endpoints().len() == 10)
    });
    let refusal = accept_loss_through(&rig, other, &[]).unwrap_err();
    assert!(refusal.contains(&format!("{leader} (at its former address)")), "{refusal}");
    assert!(refusal.contains("may be paused"), "{refusal}");
}

/// The former process may have been cut off while the cluster was smaller, and need only one peer.
#[test]
fn a_leader_whose_id_has_moved_is_not_taken_to_need_the_present_quorum() {
    let mut rig = Rig::started(5);
    let ([leader, _], other) = move_a_leaders_id(&mut rig);
    let refusal = accept_loss_through(&rig, other, &["--absent-are-not-paused"]).unwrap_err();
    assert!(refusal.contains(&format!("{leader} (at its former address)")), "{refusal}");
    assert!(refusal.contains("may only be cut off"), "{refusal}");
    accept_loss_through(&rig, other, &["--absent-are-stopped"]).unwrap();
}

#[test]
fn accept_loss_does_not_ask_for_the_flags_that_it_was_given() {
    let rig = Rig::unfounded();
    let refusal = rig.cli(&["accept-loss", "--yes", "--absent-are-stopped"]).unwrap_err();
    assert!(refusal.contains("no accepted loss waits") && !refusal.contains("--yes"), "{refusal}");
}

#[test]
fn every_secret_is_rotated_while_a_player_plays() {
    let mut rig = Rig::started(3);
    let (old, new) = (rig.secrets.clone(), Secrets::generate());
    let (old_admin, old_token) = (rig.admin(0), token(&rig.admin(0), SessionId(2)));
    let player = Player::playing(&old_admin, SessionId(1));
    let steps: [&[&Secrets]; 3] = [&[&old, &new], &[&new, &old], &[&new]];
    for (done, step) in (1..).zip(steps) {
        rig.secrets.tokens = step.iter().map(|it| it.tokens[0].clone()).collect();
        rig.secrets.peers = step.iter().map(|it| it.peers[0].clone()).collect();
        rig.secrets.admin = step.iter().map(|it| it.admin[0].clone()).collect();
        rig.write_secrets();
        rig.signal(0, Signal::HUP);
        let reloads = |server| rig.log(server).matches("new secrets are in force").count();
        wait_until("all have reloaded", || (0..3).all(|server| reloads(server) == done));
        player.plays_on();
    }
    assert_eq!(player.seen().logins, 1);
    assert!(old_admin.status().is_err());
    let latecomer = Player::knocking(old_token);
    wait_until("the old token is refused", || {
        matches!(latecomer.seen().status, Status::Refused(_))
    });

    let mangled = new.reveal().replace(['[', ']'], "");
    fs::write(rig.file("secrets.toml"), mangled).unwrap();
    wait_until("it complains", || rig.log(1).contains("keeping the old secrets"));
    Player::playing(&rig.admin(1), SessionId(3));
    for secret in [old, new].into_iter().flat_map(|it| [it.tokens, it.peers, it.admin]).flatten() {
        assert!((0..3).all(|server| !rig.log(server).contains(&secret.reveal())));
    }
}

#[test]
fn up_runs_a_cluster_and_keeps_its_world() {
    let rig = Rig::new(0);
    let in_dir = |arguments: &[&str]| {
        let mut command = surefoot();
        command.args(arguments).arg("--dir").arg(rig.file("up"));
        command
    };
    let status = || {
        let json = run(&mut in_dir(&["status", "--json"])).ok()?;
        serde_json::from_str::<ClusterStatus>(&json).ok()
    };
    let mut last_tick = None;
    for ends_with_a_crash in [false, true, false] {
        let mut up = in_dir(&["up", "--servers", "3", "--port", "28000"]);
        let mut up = up.stdout(Stdio::null()).spawn().unwrap();
        wait_until("it is up", || status().is_some_and(|status| status.is_protected()));
        assert!(run(&mut in_dir(&["up"])).unwrap_err().contains("another `surefoot up`"));
        let player = Player::knocking(run(&mut in_dir(&["token", "7"])).unwrap().parse().unwrap());
        wait_until("it has a state", || !player.seen().state.is_empty());
        assert!(Some(player.seen().tick) >= last_tick);
        player.plays_on();
        if ends_with_a_crash {
            let children =
                fs::read_to_string(format!("/proc/{0}/task/{0}/children", up.id())).unwrap();
            let words = |pid: &str| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
            let server = children.split(' ').find(|pid| words(pid).contains("\0serve\0")).unwrap();
            kill_process(Pid::from_raw(server.parse().unwrap()).unwrap(), Signal::KILL).unwrap();
        }
        kill_process(Pid::from_child(&up), Signal::INT).unwrap();
        assert!(up.wait().unwrap().success() && status().is_none());
        last_tick = Some(player.seen().tick);
    }
}

#[test]
fn only_a_server_that_is_gone_can_be_retired_and_it_never_starts_again() {
    let mut rig = Rig::started(4);
    assert!(rig.cli(&["retire", "3"]).unwrap_err().contains("is up"));
    assert!(rig.cli(&["retire", "9"]).unwrap_err().contains("there is no server 9"));
    rig.kill(3);
    wait_until("it is retired", || rig.cli(&["retire", "3"]).is_ok());
    rig.cli(&["retire", "3"]).unwrap();
    for server in 0..3 {
        let members = || rig.admin(server).status().map(|it| it.servers.len());
        wait_until("it is no member", || members().is_ok_and(|count| count == 3));
    }
    rig.start(3);
    assert!(!rig.wait(3).success());
    assert!(rig.log(3).contains("server 3 has been retired"), "{}", rig.log(3));
    Player::playing(&rig.admin(0), SessionId(1));
}
