//! World time, facts, events and commands that expire, on a cluster of Puck's real servers.

#[path = "../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these tests compile no C, and run no trial")]
mod studio;

#[path = "world/confirming.rs"]
mod confirming;
#[path = "world/late_copies.rs"]
mod late_copies;
#[path = "world/losses.rs"]
mod losses;
#[path = "world/races.rs"]
mod races;
#[path = "world/refusals.rs"]
mod refusals;
#[path = "world/revisions.rs"]
mod revisions;
#[path = "world/scaling.rs"]
mod scaling;
#[path = "world/unread_events.rs"]
mod unread_events;

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use puck::level::{OpenDoor, PLATE, WALL_Z, way_to_plate};
use puck::{Input, Puck, State};
use serde_json::json;
use studio::{Studio, run, token, wait_until};
use surefoot::player::{Ticket, UdpPlayer};
use surefoot::server::api::{BatchedCommand, EventsRequest, Fact, FactRequest};
use surefoot::server::{AdminClient, AdminError};
use surefoot::{Loaded, Region, SessionId, WorldTime};

fn server() -> Command {
    Command::new(env!("CARGO_BIN_EXE_puck"))
}

fn join(admin: &AdminClient, session: u64) -> UdpPlayer<Puck> {
    let token = token(admin, SessionId(session)).parse().unwrap();
    let ticket = Ticket { token, views: Vec::new() };
    UdpPlayer::connect(&Loaded::new(ticket.token.world_seed), ticket).unwrap()
}

/// Pushes in the direction that `steer` gives, if any, and returns the first saved state that `is_so`.
fn play(
    player: &mut UdpPlayer<Puck>,
    steer: fn(&State) -> Option<u8>,
    is_so: impl Fn(&State) -> bool,
) -> State {
    let push = |it: &State| Input::push(steer(it).unwrap_or(0), steer(it).map_or(0, |_| 255));
    let began = Instant::now();
    loop {
        player.frame(push).unwrap();
        match player.client().confirmed() {
            Some((_, state)) if is_so(state) => return *state,
            last => assert!(began.elapsed().as_secs() < 20, "it got no further than {last:?}"),
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn door(name: &str, region: Region, from: WorldTime) -> (String, Option<FactRequest>) {
    (name.into(), Some(FactRequest::new(region, &OpenDoor { from, until: from + 10_000 })))
}

/// The file in which a server notes how far the log of facts has got.
fn note_of(studio: &Studio, id: u8) -> Option<PathBuf> {
    let mut files = std::fs::read_dir(studio.path(&format!("data-{id}"))).unwrap().flatten();
    let is_note = |name: &str| name.starts_with("facts-") && name.ends_with(".json");
    Some(files.find(|it| is_note(&it.file_name().to_string_lossy()))?.path())
}

fn refusal(outcome: Result<Vec<Fact>, AdminError>) -> String {
    outcome.unwrap_err().to_string()
}

#[test]
fn a_door_opens_for_whoever_is_there_or_comes_later_and_shuts_when_it_is_deleted() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let mut first = join(&admin, 1);
    let bounced = play(&mut first, |_| Some(64), |it| it.velocity[1] < 0);
    assert!(bounced.position[1] < WALL_Z);
    let from = admin.world_time().unwrap() + 50;
    let beyond = Region::around([0, 0, 28_000], 3_000);
    admin
        .change_facts([
            door("door", OpenDoor::region(), from),
            door("beyond", beyond, WorldTime(7)),
        ])
        .unwrap();
    let through = play(&mut first, |_| Some(64), |it| it.position[1] >= WALL_Z);
    assert!(through.world.now() >= from);
    play(&mut first, |_| Some(64), |it| it.world.facts().count() == 2);

    let before = admin.world_time().unwrap();
    let arrived = play(&mut join(&admin, 2), |_| None, |_| true);
    assert_eq!(Vec::from_iter(arrived.world.facts().map(|it| it.from)), [from]);
    assert!(
        before <= arrived.world.now() + 25
            && arrived.world.now() <= admin.world_time().unwrap() + 25
    );

    admin.change_facts([("door".into(), None)]).unwrap();
    play(&mut first, |_| Some(64), |it| it.world.facts().all(|door| door.from != from));
}

#[test]
fn a_bad_request_for_facts_names_its_fault_and_changes_nothing() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let at = |name: &str, x| door(name, Region::around([x, 0, 0], 10), WorldTime(1));
    let saved = admin.change_facts([at("a", 0), at("b", 5), at("c", 10), at("d", 20)]).unwrap();
    let with = |spoil: fn(&mut FactRequest)| {
        let (name, mut request) = at("z", 900);
        request.iter_mut().for_each(spoil);
        refusal(admin.change_facts([at("sound", 500), ("a".into(), None), (name, request)]))
    };
    for (refusal, reason) in [
        (
            refusal(admin.change_facts([at("e", 500), at("f", 1)])),
            "`f`: a player at 10,-10,-10 would be in the regions of more than 4 facts",
        ),
        (refusal(admin.change_facts([at("", 500)])), "name has 1 to 128 bytes"),
        (with(|it| it.fact = Some(json!({ "from": 1 }))), "missing field `until`"),
        (with(|it| it.hex = Some("00".into())), "either `fact`, or `hex`"),
        (with(|it| (it.fact, it.hex) = (None, Some("00".into()))), "this game's facts have 16"),
        (with(|it| it.min_mm[1] = 11), "`min_mm` is above `max_mm`"),
        (with(|it| it.if_revision = Some(5)), "its revision is 0 (412"),
    ] {
        assert!(refusal.contains(reason), "{refusal}");
    }
    assert_eq!(admin.facts().unwrap(), saved);
    admin.change_facts([at("e", 10), at("d", 500)]).unwrap();
}

#[test]
fn facts_and_unacknowledged_events_outlive_a_stop_and_facts_a_restore() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let saved = admin.change_facts([door("door", OpenDoor::region(), WorldTime(5))]).unwrap();
    play(&mut join(&admin, 1), way_to_plate, |it| it.events.count() > 0);
    let unacknowledged = admin.events(&EventsRequest::default()).unwrap().events.remove(0);
    let crossed_at = unacknowledged.event.as_ref().unwrap()["at"][0].as_i64().unwrap();
    assert!(crossed_at.abs_diff(PLATE[0].into()) <= 3_000);
    let backlog = |admin: &AdminClient| admin.status().unwrap().event_backlog();
    wait_until("the status has it", || (1..20).contains(&backlog(&admin).oldest_s));
    assert!(
        run(studio.pointed(&mut server()).arg("status"), 0).contains("events wait for the backend")
    );
    studio.stop();

    let admin = studio.serve(server);
    assert_eq!(admin.facts().unwrap(), saved);
    let again = admin.events(&EventsRequest::default()).unwrap();
    assert_eq!((&again.events[0], again.gaps), (&unacknowledged, vec![]));
    let next = EventsRequest { acknowledge: Some(again.cursor), ..EventsRequest::default() };
    assert_eq!(admin.events(&next).unwrap().events, []);
    assert_eq!(admin.events(&EventsRequest::default()).unwrap().events, []);
    wait_until("the status has none", || backlog(&admin).unread == 0);

    let operate = |verb| run(studio.pointed(&mut server()).arg(verb).arg(studio.path("backup")), 0);
    operate("backup");
    admin.change_facts([door("door", Region::EVERYWHERE, WorldTime(6))]).unwrap();
    assert!(operate("restore").contains("Restored 1 facts."));
    assert_eq!(Fact { revision: saved[0].revision, ..admin.facts().unwrap().remove(0) }, saved[0]);
    assert!(admin.events(&next).unwrap().gaps[0].follows_loss);
}

#[test]
fn servers_keep_the_facts_while_the_store_is_away_and_mend_it_if_it_comes_back_old() {
    let mut studio = Studio::new();
    let (admin, [file, old]) =
        (studio.serve(server), ["store/players.redb", "old"].map(|it| studio.path(it)));
    admin.change_facts([door("gone", OpenDoor::region(), WorldTime(1))]).unwrap();
    studio.kill_store();
    std::fs::copy(&file, &old).unwrap();
    studio.start_store(server);
    let changes = [door("door", OpenDoor::region(), WorldTime(2)), ("gone".into(), None)];
    wait_until("the store takes a change", || admin.change_facts(changes.clone()).is_ok());
    let saved = admin.facts().unwrap();
    let has_them = |client: AdminClient| client.facts().is_ok_and(|it| it == saved);
    wait_until("every server has read them", || (0..4).all(|id| has_them(studio.client_of(id))));

    studio.kill_store();
    assert!(refusal(admin.change_facts([("door".into(), None)])).contains("503"));
    studio.restart(0, server);
    let is_lent = || refusal(studio.client_of(0).facts()).contains("its facts may be out of date");
    wait_until("a peer has lent its facts", is_lent);

    std::fs::copy(&old, &file).unwrap();
    studio.start_store(server);
    wait_until("the store is mended", || admin.change_facts([("none".into(), None)]).is_ok());
    studio.stop();
    assert_eq!(studio.serve(server).facts().unwrap(), saved);
}

#[test]
fn a_command_that_expires_is_taken_only_in_time_and_never_waits_for_a_login() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let mut player = join(&admin, 1);
    let now = play(&mut player, |_| None, |_| true).world.now();
    let command = |session, at: i32, expires| BatchedCommand {
        session: SessionId(session),
        key: at.to_string(),
        command: Some(json!({ "at": [at, 0] })),
        hex: None,
        expires,
    };
    let (later, past) = (Some(now + 6_000), Some(WorldTime(now.0 - 100)));
    let bad = BatchedCommand { command: Some(json!(1)), ..command(1, 5, None) };
    let batch =
        [command(1, 1, past), command(2, 2, later), bad, command(1, 3, later), command(3, 4, None)];
    let answers = admin.commands(&batch).unwrap();
    assert_eq!(Vec::from_iter(answers.iter().map(|it| it.status)), [410, 410, 400, 200, 200]);
    play(&mut player, |_| None, |it| it.position == [3, 0]);
    assert_eq!(admin.commands(&[command(1, 3, past)]).unwrap()[0], answers[3]);
    assert!(admin.player(SessionId(2)).unwrap().is_none());
}

#[test]
fn no_server_that_starts_believes_a_store_that_has_lost_facts_until_that_is_accepted() {
    let mut studio = Studio::new();
    let [file, old] = ["store/players.redb", "old"].map(|it| studio.path(it));
    let put = |admin: AdminClient, from| {
        let change = || admin.change_facts([door("door", OpenDoor::region(), WorldTime(from))]);
        wait_until("the store takes a change", || change().is_ok());
        admin.facts().unwrap()
    };
    let first = put(studio.serve(server), 1);
    studio.stop();
    std::fs::copy(&file, &old).unwrap();
    put(studio.serve(server), 2);
    studio.stop();
    std::fs::copy(&old, &file).unwrap();

    studio.serve(server);
    // This server's disk forgets, so only its peers know better.
    std::thread::sleep(Duration::from_secs(1));
    std::fs::remove_file(note_of(&studio, 0).unwrap()).unwrap();
    studio.restart(0, server);
    for client in [0, 1].map(|id| studio.client_of(id)) {
        wait_until("it is up", || client.world_time().is_ok());
        assert!(refusal(client.facts()).contains("503"));
        assert!(
            refusal(client.change_facts([("door".into(), None)])).contains("has lost confirmed")
        );
    }
    wait_until("the loss is accepted", || studio.client_of(1).accept_loss_of_facts().is_ok());
    wait_until("another server goes on", || {
        studio.client_of(0).facts().is_ok_and(|it| are_renewed(&it, &first))
    });
}

/// Makes each list of changes just before everything crashes, and keeps the store that it leaves as
/// `copy-N`. Then starts again on the first of those. Gives the facts that each list put.
fn go_back_after_crashes<const N: usize>(
    studio: &mut Studio,
    lists: [Vec<(String, Option<FactRequest>)>; N],
) -> [Vec<Fact>; N] {
    let file = studio.path("store/players.redb");
    studio.serve(server);
    std::array::from_fn(|nth| {
        let admin = studio.client_of(0);
        wait_until("the store takes a change", || admin.change_facts([("-".into(), None)]).is_ok());
        let saved = admin.change_facts(lists[nth].clone()).unwrap();
        studio.crash();
        std::fs::create_dir(studio.path(&format!("copy-{nth}"))).unwrap();
        std::fs::copy(&file, studio.path(&format!("copy-{nth}/players.redb"))).unwrap();
        if nth + 1 == N {
            std::fs::copy(studio.path("copy-0/players.redb"), &file).unwrap();
        }
        start_after_crash(studio);
        saved
    })
}

fn start_after_crash(studio: &mut Studio) {
    let admin = studio.client_of(0);
    studio.start(server, 4);
    wait_until("all are up", || (0..4).all(|id| studio.client_of(id).world_time().is_ok()));
    wait_until("the coordinator is vouched for", || {
        studio.pointed(&mut server()).args(["accept-loss", "--yes"]).output().unwrap();
        admin.status().is_ok_and(|it| !it.coordinator_in_doubt)
    });
}

/// Whether those are the `old` facts, each with a later revision.
fn are_renewed(facts: &[Fact], old: &[Fact]) -> bool {
    let is_renewed = |(new, old): (&Fact, &Fact)| {
        new.revision > old.revision && Fact { revision: old.revision, ..new.clone() } == *old
    };
    facts.len() == old.len() && facts.iter().zip(old).all(is_renewed)
}

#[test]
fn two_disks_know_of_a_change_of_facts_by_the_time_that_it_is_confirmed() {
    let mut studio = Studio::new();
    studio.serve(server);
    let admin = studio.client_of(0);
    let noted = |id| {
        let text = std::fs::read(note_of(&studio, id)?).ok()?;
        serde_json::from_slice(&text).ok().map(|[_term, position]: [u64; 2]| position)
    };
    for from in 0..20 {
        let saved = admin.change_facts([door("door", OpenDoor::region(), WorldTime(from))]);
        let revision = saved.unwrap()[0].revision;
        assert!((0..4).filter(|id| noted(*id) == Some(revision)).count() >= 2);
    }
}

#[test]
fn a_merge_brings_facts_back_and_ends_the_doubt_only_once_all_are_there() {
    let (mut studio, at) =
        (Studio::new(), |name, from| door(name, OpenDoor::region(), WorldTime(from)));
    let lists =
        [vec![at("a", 1), at("b", 1)], vec![at("a", 2)], vec![("b".into(), None), at("c", 3)]];
    let [_, second, third] = go_back_after_crashes(&mut studio, lists);
    assert!(studio.merge(server, "copy-1").contains("The facts were taken."));
    std::thread::sleep(Duration::from_secs(1));
    (0..4).for_each(|id| assert!(refusal(studio.client_of(id).facts()).contains("503")));
    studio.merge(server, "copy-2");
    let all = [second, third].concat();
    let has_all = |id| studio.client_of(id).facts().is_ok_and(|it| it == all);
    wait_until("every server has them", || (0..4).all(has_all));
    assert!(!studio.merge(server, "copy-0").contains("facts"));
}

#[test]
fn no_merge_undoes_an_accepted_loss_of_facts() {
    let (mut studio, at) =
        (Studio::new(), |from| vec![door("a", OpenDoor::region(), WorldTime(from))]);
    let [first, _] = go_back_after_crashes(&mut studio, [at(1), at(2)]);
    let admin = studio.client_of(0);
    wait_until("the loss is accepted", || admin.accept_loss_of_facts().is_ok());
    let accepted = admin.facts().unwrap();
    assert!(are_renewed(&accepted, &first));
    assert!(!studio.merge(server, "copy-1").contains("facts"));
    assert_eq!(admin.facts().unwrap(), accepted);
}

/// The others may know that the store has lost changes.
#[test]
fn a_server_that_starts_alone_changes_no_fact() {
    let mut studio = Studio::new();
    studio.serve(server);
    studio.stop();
    studio.start(server, 1);
    let admin = studio.client_of(0);
    wait_until("it is up", || admin.status().is_ok());
    for outcome in [admin.facts(), admin.change_facts([("door".into(), None)])] {
        assert!(refusal(outcome).contains("too many servers have not answered"));
    }
}

#[test]
fn changes_that_race_through_every_server_are_each_made_once_or_refused() {
    let mut studio = Studio::new();
    let clients = studio.serve(server).one_for_each_server();
    let count = |from, if_revision| {
        let (name, request) = door("count", OpenDoor::region(), WorldTime(from));
        [(name, request.map(|it| FactRequest { if_revision: Some(if_revision), ..it }))]
    };
    let read = |client: &AdminClient| {
        let fact = client.facts().unwrap().remove(0);
        (surefoot::decode::<OpenDoor>(&fact.hex).unwrap().from.0, fact.revision)
    };
    let add_one = |client: &AdminClient| loop {
        let (old, revision) = read(client);
        match client.change_facts(count(old + 1, revision)) {
            Ok(_) => break,
            refused => assert!(refusal(refused).contains("its revision is")),
        }
    };
    clients[0].change_facts(count(0, 0)).unwrap();
    std::thread::scope(|scope| {
        for client in &clients {
            scope.spawn(|| (0..25).for_each(|_| add_one(client)));
        }
    });
    assert_eq!(read(&clients[3]).0, 100);
}

#[test]
fn a_change_that_was_confirmed_just_before_the_store_died_reaches_every_servers_players() {
    change_just_before(Studio::kill_store, |_| {});
}

#[test]
fn a_change_just_before_the_store_freezes_is_known_within_half_a_second() {
    change_just_before(Studio::freeze_store, |took| assert!(took.as_millis() < 500, "{took:?}"));
}

/// `judge` is told how long it took until every player knew of a change.
fn change_just_before(fault: fn(&mut Studio), judge: fn(Duration)) {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let mut players = Vec::from_iter((1..=12).map(|session| join(&admin, session)));
    players.iter_mut().for_each(|player| _ = play(player, |_| None, |_| true));
    // In one round, every server might happen to poll the store before it dies.
    for from in (1..=6).map(WorldTime) {
        studio.start_store(server);
        wait_until("all use the store", || (0..4).all(|id| studio.client_of(id).facts().is_ok()));
        admin.change_facts([door("door", OpenDoor::region(), from)]).unwrap();
        fault(&mut studio);
        let began = Instant::now();
        for player in &mut players {
            play(player, |_| None, |it| it.world.facts().any(|door| door.from == from));
        }
        judge(began.elapsed());
        studio.start_store(server);
        studio.kill_store();
    }
}

#[test]
fn a_server_that_lacks_the_last_change_does_not_hide_its_loss_by_putting_earlier_ones_back() {
    lose_a_deletion(|_| 3);
}

#[test]
fn a_server_that_starts_does_not_believe_an_old_store_on_the_word_of_one_that_doubts_it_too() {
    lose_a_deletion(|studio| {
        std::fs::remove_file(note_of(studio, 2).unwrap()).unwrap();
        studio.restart(2, server);
        wait_until("it is up", || studio.client_of(2).world_time().is_ok());
        2
    });
}

/// The store goes back while all three servers that know of its last change are frozen. `choose` then
/// gives the server that must not list the deleted fact.
fn lose_a_deletion(choose: fn(&mut Studio) -> usize) {
    let mut studio = Studio::new();
    let (admin, [file, old]) =
        (studio.serve(server), ["store/players.redb", "old"].map(|it| studio.path(it)));
    admin.change_facts([door("gone", OpenDoor::region(), WorldTime(1))]).unwrap();
    studio.kill_store();
    std::fs::copy(&file, &old).unwrap();
    studio.start_store(server);
    let earlier = [door("earlier", OpenDoor::region(), WorldTime(2))];
    wait_until("the store takes a change", || admin.change_facts(earlier.clone()).is_ok());
    let clients = [0, 1, 2, 3].map(|id| studio.client_of(id));
    let count = |client: &AdminClient| client.facts().ok().map(|it| it.len());
    wait_until("every server has read it", || clients.iter().all(|it| count(it) == Some(2)));

    // Server 3 misses the deletion, and is the first to meet the old store.
    studio.signal(3, "STOP");
    clients[0].change_facts([("gone".into(), None)]).unwrap();
    studio.kill_store();
    (0..3).for_each(|id| studio.signal(id, "STOP"));
    studio.signal(3, "CONT");
    std::fs::copy(&old, &file).unwrap();
    studio.start_store(server);
    let (asked, began) = (&clients[choose(&mut studio)], Instant::now());
    while began.elapsed() < Duration::from_secs(3) {
        let listed = asked.facts().unwrap_or_default();
        assert!(listed.iter().all(|it| it.name != "gone"), "a deleted fact is listed");
    }
    (0..3).for_each(|id| studio.signal(id, "CONT"));
    wait_until("the store is mended", || clients.iter().all(|it| count(it) == Some(1)));
}

#[test]
fn no_server_keeps_the_worlds_file_in_memory() {
    const FILE_MB: usize = 300;
    let mut studio = Studio::new();
    let file = studio.path("rink");
    std::fs::write(&file, [&b"5000"[..], &vec![b' '; FILE_MB << 20]].concat()).unwrap();
    studio.serve(|| {
        let mut command = server();
        command.env("SUREFOOT__WORLD", &file);
        command
    });
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let children = String::from_iter(threads.map(|it| read(it.path().join("children"))));
    let mut servers = 0;
    for child in children.split_whitespace().map(|it| PathBuf::from("/proc").join(it)) {
        if read(child.join("environ")).contains(file.to_str().unwrap()) {
            let status = read(child.join("status"));
            let kb = status.split_whitespace().skip_while(|it| *it != "RssAnon:").nth(1);
            assert!(kb.unwrap().parse::<usize>().unwrap() >> 10 < FILE_MB, "{status}");
            servers += 1;
        }
    }
    assert!(servers >= 3);
}
