//! What a leader does with the reports of servers that the game's code has ended.

use surefoot_client::{Ending, Status};
use surefoot_game::SessionId;
use surefoot_node::admin::{Request, Response};
use surefoot_node::incident::{Call, Cause, Incident, ReportNumber};
use surefoot_node::outbox::Outbox;
use surefoot_wire::ShardId;

use crate::cluster::toy::{FOOTPRINTS, PANICS};
use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::losses::accept_loss;
use crate::overload::run_s;
use crate::restores::{read, restore};

pub fn report<const N: usize>(cluster: &mut Cluster<N>, number: u32, player: u64) {
    let incident = Incident {
        session: SessionId(player),
        cause: Cause::Loop,
        call: Call::Step,
        message: String::new(),
        inputs: Vec::new(),
    };
    for worker in cluster.servers.iter_mut().flat_map(|it| &mut it.worker) {
        let out = &mut Outbox::default();
        worker.handle_crash_report(cluster.now, ReportNumber(number), incident.clone(), out);
    }
}

#[test]
fn a_later_report_does_not_hide_an_earlier_one() {
    let mut cluster = Cluster::playing();
    cluster.servers[cluster.leader()].worker = None;
    report(&mut cluster, 1, 0);
    report(&mut cluster, 2, 1);
    cluster.run(100);
    for player in &cluster.players {
        assert_eq!(player.client.status(cluster.now), Status::Ended(Ending::Quarantined));
    }
}

#[test]
fn no_packet_makes_the_game_look_at_a_quarantined_player() {
    let mut cluster = Cluster::playing();
    let mut packet = cluster.forge(0, Default::default(), 0);
    report(&mut cluster, 1, 0);
    let before = FOOTPRINTS.get();
    let leader = cluster.leader();
    let worker = cluster.servers[leader].worker.as_mut().unwrap();
    worker.handle_player(
        cluster.now,
        packet.from.into(),
        &mut packet.bytes,
        &mut Outbox::default(),
    );
    assert_eq!(FOOTPRINTS.get(), before);
}

#[test]
fn a_restore_takes_from_the_list_the_inputs_that_followed_the_state_it_replaces() {
    let mut cluster = Cluster::playing();
    let backup = read(&mut cluster, SessionId(1)).unwrap();
    cluster.run(50);
    let leader = cluster.leader();
    cluster.servers[leader].quirk = Some(&PANICS);
    cluster.run(2);
    cluster.servers[leader].quirk = None;
    let inputs = |cluster: &mut Cluster| {
        let listed = answer(cluster, Request::Quarantined { shard: ShardId(0) });
        let Response::Incidents(all) = listed else { panic!("{listed:?}") };
        all.iter().find(|it| it.session == backup.session).unwrap().inputs.len()
    };
    assert_ne!(inputs(&mut cluster), 0);
    restore(&mut cluster, &backup);
    assert_eq!(inputs(&mut cluster), 0);
}

/// A player is released, plays and leaves. Then every replica is lost, and the servers read the coordinator anew.
fn is_held_after_a_loss(coordinator_has_release: bool) -> bool {
    let (mut cluster, session) = (Cluster::playing(), SessionId(0));
    report(&mut cluster, 1, 0);
    cluster.run(50);
    cluster.coordinator_is_down = !coordinator_has_release;
    let release = Request::Release { session, drop_commands: false };
    assert_eq!(answer(&mut cluster, release), Response::Done);
    cluster.players[0].log_in_again(cluster.now);
    cluster.run(200);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
    cluster.players.clear();
    run_s(&mut cluster, 15);
    let saved = read(&mut cluster, session).unwrap();
    assert!(!saved.online && !saved.quarantined);

    for server in 0..SERVERS {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    cluster.coordinator_is_down = false;
    report(&mut cluster, 1, 0);
    let told = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    told.filter(|_| coordinator_has_release)
        .for_each(|it| it.handle_release(ReportNumber(1), session));
    accept_loss(&mut cluster);
    run_s(&mut cluster, 5);
    let found = read(&mut cluster, session).unwrap();
    assert_eq!(found.state, saved.state);
    found.quarantined
}

#[test]
#[should_panic(expected = "loss-undoes-release")]
fn a_loss_undoes_no_release_that_was_made_while_the_coordinator_was_away() {
    assert!(!is_held_after_a_loss(true));
    assert!(!is_held_after_a_loss(false), "loss-undoes-release");
}
