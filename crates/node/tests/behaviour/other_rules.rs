//! Builds whose rules differ where no fingerprint looks, and which replay each other's steps.

use std::cell::Cell;
use std::thread::LocalKey;
use std::time::Duration;

use surefoot_client::{Ending, Status};
use surefoot_game::{Era, Game, SessionId};
use surefoot_node::admin::{Failure, Request, RequestId, Response};
use surefoot_node::counters::Count;
use surefoot_node::incident::{Call, Cause};
use surefoot_node::outbox::Outbox;
use surefoot_node::rescue::{Rescue, lift};
use surefoot_node::status::{Condition, Load};
use surefoot_wire::{Epoch, ShardId};

use crate::cluster::toy::{DRIFTS, PANICS, Toy};
use crate::cluster::{Cluster, SERVERS, ports, record};
use crate::damage::answer;
use crate::losses::import;
use crate::restores::read;
use crate::store::{begin_era, salvage};

const ALICE: SessionId = SessionId(0);
const BOB: SessionId = SessionId(1);

type Quirk = &'static LocalKey<Cell<bool>>;

/// Kills the leader, whose first `odd` followers have other rules until one of them leads.
fn fail_over(quirk: Quirk, odd: usize) -> Cluster {
    let mut cluster = Cluster::playing();
    let replica_set = cluster.placement.1.active.clone().unwrap();
    for follower in &replica_set.followers[..odd] {
        cluster.servers[usize::from(follower.worker.server.0)].quirk = Some(quirk);
    }
    cluster.run(40);
    cluster.servers[cluster.leader()].worker = None;
    cluster.run_until(|it| it.placement.1.active.as_ref().unwrap().epoch > replica_set.epoch);
    cluster.servers.iter_mut().for_each(|server| server.quirk = None);
    cluster.run(50);
    cluster
}

fn assert_no_violation(cluster: &Cluster) {
    cluster.players.iter().for_each(|it| assert_eq!(it.audit.findings().violations, []));
}

#[test]
fn a_successor_with_other_rules_takes_the_true_states_from_the_other_follower() {
    for quirk in [&DRIFTS, &PANICS] {
        let cluster = fail_over(quirk, 1);
        assert_eq!(cluster.count(Count::FailedReplays), 2);
        assert!(cluster.players.iter().all(|it| it.client.status(cluster.now) == Status::Playing));
        assert_no_violation(&cluster);
    }
}

/// A cluster whose first follower has other rules, with its leader and its two followers.
fn with_odd_successor(quirk: Quirk) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::playing();
    let members = cluster.placement.1.active.iter().flat_map(|it| it.members());
    let servers = Vec::from_iter(members.map(|it| usize::from(it.worker.server.0)));
    cluster.servers[servers[1]].quirk = Some(quirk);
    cluster.run(40);
    (cluster, servers.try_into().unwrap())
}

fn load(cluster: &Cluster, server: usize) -> Load {
    cluster.servers[server].worker.as_ref().unwrap().load()
}

fn log_position(cluster: &mut Cluster, server: usize) -> (Epoch, u64) {
    let (request, mut out) = (Request::LogPosition { shard: ShardId(0) }, Outbox::default());
    let worker = cluster.servers[server].worker.as_mut().unwrap();
    worker.handle_request(cluster.now, RequestId(0), request, &mut out);
    let Some((_, Response::LogPosition(Some(position)))) = out.responses.pop() else { panic!() };
    position
}

fn drain(cluster: &mut Cluster, server: usize) {
    cluster.servers[server].worker.as_mut().unwrap().drain();
}

/// Runs until `server` leads and Alice plays on, which may take 2 s.
fn play_on_at(cluster: &mut Cluster, server: usize) {
    let since = cluster.now;
    cluster.run_until(|it| it.leader() == server && it.placement.1.claim.is_none());
    let seen = cluster.confirmed(0).unwrap();
    cluster.run_until(|it| it.confirmed(0) > Some(seen + 5));
    assert!(cluster.now - since < Duration::from_secs(2));
}

#[test]
fn an_outvoted_successor_gives_way_and_makes_no_step() {
    for (quirk, is_planned) in [(&DRIFTS, false), (&PANICS, false), (&DRIFTS, true)] {
        let (mut cluster, [leader, odd, other]) = with_odd_successor(quirk);
        if is_planned {
            drain(&mut cluster, leader);
        } else {
            cluster.servers[leader].worker = None;
        }
        cluster.run_until(|it| it.leader() == odd);
        play_on_at(&mut cluster, other);
        cluster.start(leader);
        (0..3).for_each(|_| cluster.run(200));
        assert_eq!(load(&cluster, odd).condition, Condition::OtherRules);
        let counts = cluster.servers[odd].worker.as_ref().unwrap().counters().counts;
        assert_eq!((counts[Count::Inputs], counts[Count::Fillers]), (0, 0));
        assert_eq!(cluster.count(Count::Quarantines), 0);
        assert_no_violation(&cluster);
    }
}

#[test]
fn a_successor_is_outvoted_though_its_followers_first_answers_are_lost() {
    let (mut cluster, [leader, odd, other]) = with_odd_successor(&DRIFTS);
    let (old_epoch, _) = log_position(&mut cluster, other);
    cluster.servers[leader].worker = None;
    while log_position(&mut cluster, other).0 == old_epoch {
        cluster.run(1);
    }
    for _ in 0..15 {
        cluster.run(1);
        cluster.to_peers.retain(|it| it.to != ports(odd).peers);
    }
    cluster.run_until(|it| it.placement.1.claim.is_none());
    cluster.run(20);
    assert_eq!(cluster.count(Count::Quarantines), 0);
    assert!(load(&cluster, odd).outvoted);
}

#[test]
fn an_outvoted_server_leads_again_once_the_server_that_outvoted_it_leaves() {
    let (mut cluster, [leader, odd, other]) = with_odd_successor(&DRIFTS);
    cluster.servers[leader].worker = None;
    play_on_at(&mut cluster, other);
    assert!(load(&cluster, odd).outvoted);
    // The odd build is the mended one, and it is the other server's turn to be replaced.
    drain(&mut cluster, other);
    play_on_at(&mut cluster, odd);
    cluster.run(50);
    assert_eq!(load(&cluster, odd).condition, Condition::Fit);
    assert_eq!(cluster.count(Count::Quarantines), 0);
}

#[test]
fn an_outvoted_successor_leads_if_nobody_else_can_claim() {
    let (mut cluster, [leader, odd, other]) = with_odd_successor(&DRIFTS);
    cluster.lacks_coordinator[other] = true;
    cluster.servers[leader].worker = None;
    play_on_at(&mut cluster, odd);
    assert!(load(&cluster, odd).outvoted);
}

#[test]
fn an_old_leaders_own_states_outvote_nobody() {
    let mut cluster = Cluster::playing();
    let odd = cluster.leader();
    cluster.servers[odd].quirk = Some(&DRIFTS);
    cluster.run(40);
    drain(&mut cluster, odd);
    cluster.run_until(|it| it.leader() != odd);
    cluster.run(100);
    assert!(cluster.count(Count::FailedReplays) > 0 && cluster.count(Count::Quarantines) == 0);
    assert!((0..SERVERS).all(|server| !load(&cluster, server).outvoted));
}

#[test]
fn a_state_that_comes_after_the_candidate_has_proposed_itself_is_not_logged() {
    let (mut cluster, [leader, odd, other]) = with_odd_successor(&DRIFTS);
    let (old_epoch, _) = log_position(&mut cluster, other);
    cluster.servers[leader].worker = None;
    while log_position(&mut cluster, other).0 == old_epoch {
        cluster.run(1);
    }
    // The follower's ack arrives. Its states are held up until the coordinator has named the
    // candidate, which does not know that yet.
    cluster.lacks_coordinator[odd] = true;
    let mut held = Vec::new();
    while cluster.placement.1.claim.is_some() {
        cluster.run(1);
        held.extend(cluster.to_peers.extract_if(.., |it| it.to == ports(odd).peers));
    }
    let proposed = log_position(&mut cluster, odd);
    cluster.to_peers.extend(held);
    cluster.run(2);
    assert!(load(&cluster, odd).outvoted, "the answers have arrived");
    assert_eq!(log_position(&mut cluster, odd), proposed);
}

#[test]
fn a_follower_never_runs_the_game() {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    for (_, server) in cluster.servers.iter_mut().enumerate().filter(|(at, _)| *at != leader) {
        server.quirk = Some(&PANICS);
    }
    cluster.ask(Request::Command { session: ALICE, key: 1, bytes: [1; _] });
    cluster.players.truncate(1);
    (0..4).for_each(|_| cluster.run(200));
    assert!(cluster.count(Count::Fillers) > 0 && cluster.count(Count::FailedReplays) == 0);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
}

#[test]
fn a_player_whom_nobody_can_replay_is_kept_and_shown_to_nobody_until_the_right_build_releases_it() {
    for (quirk, cause) in [(&DRIFTS, Cause::Mismatch), (&PANICS, Cause::Panic)] {
        let mut cluster = fail_over(quirk, 2);
        let seen = cluster.confirmed(0).unwrap();
        assert_eq!(
            cluster.players[0].client.status(cluster.now),
            Status::Ended(Ending::Quarantined)
        );
        let listed = answer(&mut cluster, Request::Quarantined { shard: ShardId(0) });
        let Response::Incidents(incidents) = listed else { panic!("{listed:?}") };
        assert_eq!((incidents[0].cause, incidents[0].call), (cause, Call::Replay));
        assert!(incidents[0].inputs.last().unwrap().0 >= seen);

        (0..2).for_each(|_| cluster.run(200));
        let unreplayed = Response::Failed(Failure::Unreplayed(ALICE));
        assert_eq!(answer(&mut cluster, Request::Read { session: ALICE }), unreplayed);
        let exported = answer(&mut cluster, Request::Export { shard: ShardId(0), after: None });
        assert_eq!(exported, Response::Failed(Failure::Unreadable(ALICE)));
        assert!(Failure::Unreadable(ALICE).to_string().contains("cannot replay its saved steps"));
        assert_eq!(cluster.count(Count::StoreWrites), 0);

        let release = Request::Release { session: ALICE, drop_commands: false };
        quirk.set(true);
        cluster.ask(release.clone());
        quirk.set(false);
        cluster.run(5);
        assert_eq!(cluster.responses.last(), Some(&unreplayed));
        assert_eq!(answer(&mut cluster, release), Response::Done);
        cluster.players[0].log_in_again(cluster.now);
        cluster.run_until(|it| it.confirmed(0) > Some(seen + 20));
        assert_no_violation(&cluster);
    }
}

/// The store will never take them, and a restore, which can mend them, waits for this count to be 0.
#[test]
fn players_whom_nobody_can_replay_are_not_counted_as_online_for_ever() {
    for mut cluster in [fail_over(&DRIFTS, 2), stranded()] {
        cluster.run(250);
        assert_eq!(
            answer(&mut cluster, Request::Online { shard: ShardId(0) }),
            Response::Online(0)
        );
    }
}

/// Neither player can be replayed, and the shard has entered a new era since.
fn stranded() -> Cluster {
    let mut cluster = fail_over(&DRIFTS, 2);
    let refused = answer(&mut cluster, Request::GiveUpSteps { session: ALICE });
    assert_eq!(refused, Response::Failed(Failure::Unreplayed(ALICE)));
    begin_era(&mut cluster);
    cluster.run(100);
    cluster
}

/// A player from an earlier era goes by way of the store, and is busy meanwhile.
fn repeat_once(cluster: &mut Cluster, request: Request) -> Response {
    assert_eq!(answer(cluster, request.clone()), Response::Failed(Failure::Busy));
    cluster.run(50);
    answer(cluster, request)
}

#[test]
fn giving_up_one_players_steps_in_a_new_era_keeps_those_of_another() {
    let mut cluster = stranded();
    let (seen, state) = cluster.players[1].client.confirmed().map(|it| (it.0, *it.1)).unwrap();
    assert_eq!(repeat_once(&mut cluster, Request::GiveUpSteps { session: ALICE }), Response::Done);
    let release = |session| Request::Release { session, drop_commands: false };
    assert_eq!(answer(&mut cluster, release(ALICE)), Response::Done);
    cluster.players[0].log_in_again(cluster.now);
    cluster.run_until(|it| it.confirmed(0).is_some());
    assert_eq!(cluster.confirmed(0).unwrap().era(), Era(1));

    let unreplayed = Response::Failed(Failure::Unreplayed(BOB));
    assert_eq!(answer(&mut cluster, Request::Read { session: BOB }), unreplayed);
    let export = |after| Request::Export { shard: ShardId(0), after };
    let exported = answer(&mut cluster, export(Some(ALICE)));
    assert_eq!(exported, Response::Failed(Failure::Unreadable(BOB)));
    let Response::Incidents(kept) =
        answer(&mut cluster, Request::Quarantined { shard: ShardId(0) })
    else {
        panic!()
    };
    let mut expected = state;
    for (_, input) in kept[0].inputs.iter().filter(|(tick, _)| *tick > seen) {
        Toy.step(&mut expected, input[..].try_into().unwrap());
    }
    cluster.players[1].log_in_again(cluster.now);
    cluster.run(50);
    assert_eq!(cluster.players[1].client.status(cluster.now), Status::Ended(Ending::Quarantined));

    assert_eq!(repeat_once(&mut cluster, release(BOB)), Response::Done);
    let read = answer(&mut cluster, Request::Read { session: BOB });
    assert!(matches!(read, Response::Players(found) if found[0].state == expected));
}

#[test]
fn a_restore_or_a_deletion_gives_up_the_steps_of_only_the_player_whom_it_names() {
    for request in [import(ALICE, vec![9; 70]), Request::Delete { session: ALICE, key: 1 }] {
        let mut cluster = stranded();
        assert!(!matches!(repeat_once(&mut cluster, request), Response::Failed(_)));
        let read = answer(&mut cluster, Request::Read { session: BOB });
        assert_eq!(read, Response::Failed(Failure::Unreplayed(BOB)));
    }
}

/// The store has Alice from among the steps that nobody can replay. In her quarantine, she has been
/// sent a command and kicked. Returns the state in that row too.
fn changed_in_quarantine() -> (Cluster, Vec<u8>) {
    let mut cluster = Cluster::playing();
    cluster.run(20);
    cluster.players[0].client.leave();
    cluster.run_until(|it| it.store.contents.clone().rows().any(|row| row.tick.0 > 0));
    cluster.run(5);
    let leader = cluster.leader();
    cluster.servers.iter_mut().for_each(|server| server.quirk = Some(&DRIFTS));
    cluster.servers[leader].worker = None;
    cluster.run(150);
    let unreplayed = Response::Failed(Failure::Unreplayed(ALICE));
    assert_eq!(answer(&mut cluster, Request::Read { session: ALICE }), unreplayed);
    let command = Request::Command { session: ALICE, key: 7, bytes: [1; _] };
    assert!(matches!(answer(&mut cluster, command), Response::Commanded(..)));
    assert_eq!(
        answer(&mut cluster, Request::Kick { session: ALICE, asked_unix_ms: u64::MAX }),
        Response::Done
    );
    cluster.run(150);
    let stored = cluster.store.contents.rows().next().unwrap().state.clone().unwrap();
    (cluster, stored)
}

fn assert_only_steps_are_lost(cluster: &mut Cluster, stored: &[u8]) {
    let alice = read(cluster, ALICE).unwrap();
    assert_eq!(alice.state, stored);
    assert_eq!(alice.commands.unwrap_or_default().pending, [(7, [1; _])]);
    cluster.players[0].log_in_again(cluster.now);
    cluster.run(100);
    assert_eq!(cluster.confirmed(0), None, "her token is from before the kick");
}

#[test]
fn giving_up_steps_keeps_what_was_confirmed_in_the_quarantine() {
    let (mut cluster, stored) = changed_in_quarantine();
    begin_era(&mut cluster);
    cluster.run(100);
    assert_eq!(repeat_once(&mut cluster, Request::GiveUpSteps { session: ALICE }), Response::Done);
    answer(&mut cluster, Request::Release { session: ALICE, drop_commands: false });
    assert_only_steps_are_lost(&mut cluster, &stored);
}

#[test]
fn a_rescue_that_gives_up_steps_keeps_what_was_confirmed_in_the_quarantine() {
    let (mut cluster, stored) = changed_in_quarantine();
    let mut rescue = Rescue::<Toy>::default();
    rescue.add(&cluster.servers[cluster.leader()].disk.recovered()[0], 1).unwrap();
    DRIFTS.set(true);
    let rescued = rescue.finish(&Toy, &record()).remove(0);
    DRIFTS.set(false);
    let held = cluster.store.contents.rows().next().unwrap();
    let lifted =
        |held: &_| lift::<Toy>(&rescued.rewound[0], Some(held), &record(), Era(1)).unwrap();
    *held = lifted(held).expect("the store lacks her command");
    assert_eq!(lifted(held), None, "a second run changes nothing");
    cluster.players.truncate(1);
    salvage(&mut cluster, Default::default());
    assert_only_steps_are_lost(&mut cluster, &stored);
}
