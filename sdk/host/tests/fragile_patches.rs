//! Patches of a living world to versions whose migrations are slow or fail, or that have no events.

#[path = "../../tests/studio.rs"]
#[allow(dead_code, reason = "the other tests of a studio's programs use the rest")]
mod studio;

use std::path::{Path, PathBuf};
use std::process::Command;

use studio::{Studio, root, run, token, wait_until};
use surefoot::server::AdminClient;
use surefoot::server::api::{
    AcceptLoss, CommandRequest, EventsRequest, FactRequest, Page, Player, Restore,
};
use surefoot::{Region, SessionId};

/// A wind's `from` says what its migration does. Any other is sound.
const TAKES_5_MS: u8 = 1;
const CRASHES: u8 = 2;
const LOOPS: u8 = 3;
const CRASHES_WHILE_FILE_EXISTS: u8 = 4;
const SLIPS: &str = r#"Wind wind = *(const Wind *)old;
    struct timespec now;
    long long until = 0, ns = 0;
    while (wind.from == 1 && ns <= until && !clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now)) {
        ns = now.tv_sec * 1000000000LL + now.tv_nsec;
        if (!until) until = ns + 5000000;
    }
    if (wind.from == 2 || (wind.from == 4 && !access("broken", F_OK))) abort();
    for (volatile uint64_t from = wind.from; from == 3;) {}"#;

/// A cluster of Windy's first version, and the builds of a second.
struct World {
    studio: Studio,
    admin: AdminClient,
    next: PathBuf,
}

fn hosting(game: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_surefoot-host"));
    command.env("SUREFOOT_GAME", game);
    command
}

/// It blows to the north.
fn wind(from: u8, Region { min_mm, max_mm }: Region) -> FactRequest {
    let hex = Some(format!("{from:02x}{:0>30}", "01000000"));
    FactRequest { min_mm, max_mm, hex, ..FactRequest::default() }
}

impl World {
    fn with_slips() -> World {
        World::before_a_change_of("Wind wind = *(const Wind *)old;", SLIPS)
    }

    fn before_a_change_of(old: &str, new: &str) -> World {
        let mut studio = Studio::new();
        let source = std::fs::read_to_string(root().join("sdk/examples/windy.c")).unwrap();
        assert!(source.contains(old));
        let headers = "#include <stdlib.h>\n#include <time.h>\n#include <unistd.h>\n";
        let library = studio::library("surefoot-c", "so");
        let [first, next] = [(1, old), (2, new)].map(|(version, text)| {
            let file = studio.path("windy.c");
            std::fs::write(&file, headers.to_owned() + &source.replacen(old, text, 1)).unwrap();
            let client = format!("-DVERSION={version} sdk/examples/play.c {}", library.display());
            studio.cc(&format!("play-{version}"), &client, &[&file]);
            let flags = format!("-DVERSION={version} -shared -fPIC");
            studio.cc(&format!("windy-{version}.so"), &flags, &[&file])
        });
        let admin = studio.serve(|| hosting(&first));
        World { studio, admin, next }
    }

    fn put(&self, name: &str, from: u8) {
        self.admin.change_facts([(name.into(), Some(wind(from, Region::EVERYWHERE)))]).unwrap();
    }

    fn patch(&self) {
        self.studio.patch(|| hosting(&self.next), &[]);
        self.wait_for_facts();
    }

    fn wait_for_facts(&self) {
        let has_facts =
            |server| self.studio.client_of(server).change_facts([("none".into(), None)]).is_ok();
        (0..4).for_each(|server| wait_until("it has the facts", || has_facts(server)));
        // Only a server that has restarted is sure to know of that.
        let is_safe = |it| self.studio.client_of(it).status().is_ok_and(|it| it.is_protected());
        wait_until("all is protected", || (0..4).all(is_safe));
    }

    fn restart(&mut self, server: u8) {
        self.studio.restart(server, || hosting(&self.next));
    }

    fn wait_for_a_loss(&mut self) {
        let studio = std::cell::RefCell::new(&mut self.studio);
        wait_until("a server has ended", || studio.borrow_mut().servers_lost() > 0);
    }

    /// Plays for three seconds, and returns how far the winds have blown the player meanwhile.
    fn play(&self, version: u8, player: SessionId) -> u32 {
        let north = || {
            let saved = self.admin.player(player).unwrap();
            saved.map_or(0, |it| u32::from_le_bytes(it.state[4..8].try_into().unwrap()))
        };
        let is_offline =
            || self.admin.player(player).is_ok_and(|it| it.is_none_or(|it| !it.online));
        let (before, client) = (north(), self.studio.path(&format!("play-{version}")));
        run(Command::new(client).arg("3").env("SUREFOOT_TOKEN", token(&self.admin, player)), 0);
        wait_until("it has left", is_offline);
        north() - before
    }
}

#[test]
fn players_know_every_fact_after_a_patch_that_takes_seconds_to_migrate_them() {
    let world = World::with_slips();
    let far = |nth: i64| wind(TAKES_5_MS, Region::around([-10_000 * nth, 0, 0], 1));
    world.admin.change_facts((1..500).map(|nth| (format!("a-{nth}"), Some(far(nth))))).unwrap();
    world.put("the last", TAKES_5_MS);
    world.patch();
    assert!(world.play(2, SessionId(1)) > 0);
    assert_eq!(world.admin.quarantine().unwrap().len(), 0);
}

#[test]
fn a_request_that_crashes_the_migration_takes_no_stored_fact_from_players() {
    let mut world = World::with_slips();
    world.put("sound", 0);
    world.patch();
    let fatal = FactRequest { game_version: Some(1), ..wind(CRASHES, Region::EVERYWHERE) };
    world.studio.client_of(0).change_facts([("fatal".into(), Some(fatal))]).unwrap_err();
    world.wait_for_a_loss();
    world.studio.restart_lost(|| hosting(&world.next));
    for server in 0..4 {
        world.wait_for_facts();
        world.restart(server);
    }
    world.wait_for_facts();
    assert!(world.play(2, SessionId(1)) > 0);
}

#[test]
fn a_stored_fact_that_fails_is_kept_by_those_who_know_it_and_given_to_others_after_the_release() {
    let (mut world, [veteran, newcomer]) = (World::with_slips(), [1, 2].map(SessionId));
    world.put("fragile", CRASHES_WHILE_FILE_EXISTS);
    world.patch();
    assert!(world.play(2, veteran) > 0);
    std::fs::write(world.studio.path("broken"), "").unwrap();
    world.restart(0);
    world.wait_for_a_loss();
    for server in 0..4 {
        world.restart(server);
        world.wait_for_facts();
    }
    assert!(world.play(2, veteran) > 0);
    assert_eq!(world.play(2, newcomer), 0);

    std::fs::remove_file(world.studio.path("broken")).unwrap();
    let [incident] = world.admin.quarantine().unwrap().try_into().unwrap();
    world.admin.release(incident.session, Default::default()).unwrap();
    wait_until("the newcomer learns it", || world.play(2, newcomer) > 0);
}

#[test]
fn a_patch_is_refused_if_a_fact_would_end_its_servers() {
    let world = World::with_slips();
    for from in [CRASHES, LOOPS] {
        world.put("fatal", from);
        let refusal = world.studio.try_patch(|| hosting(&world.next), &[], 1);
        assert!(refusal.contains("cannot take the fact `fatal`"), "{refusal}");
    }
}

#[test]
fn unread_events_outlive_a_patch_to_a_version_that_has_none() {
    let world = World::before_a_change_of(".event_slots = REPORT_SLOTS", ".event_slots = 0");
    world.play(1, SessionId(1));
    let read = |acknowledge| {
        let answer = world.admin.events(&EventsRequest { acknowledge, ..Default::default() });
        let answer = answer.unwrap();
        (Vec::from_iter(answer.events.into_iter().map(|it| (it.tick, it.hex))), answer.cursor)
    };
    wait_until("there are events", || !read(None).0.is_empty());
    let (before, _) = read(None);
    world.patch();
    wait_until("there are events again", || !read(None).0.is_empty());
    let (after, cursor) = read(None);
    assert_eq!((after, read(Some(cursor)).0), (before, Vec::new()));
}

#[test]
fn a_new_cluster_of_a_version_without_events_gives_those_of_a_backup() {
    let mut world = World::before_a_change_of(".event_slots = REPORT_SLOTS", ".event_slots = 0");
    world.play(1, SessionId(1));
    let read = |admin: &AdminClient| {
        let answer = admin.events(&EventsRequest::default()).unwrap();
        Vec::from_iter(answer.events.into_iter().map(|it| (it.tick, it.hex)))
    };
    wait_until("it has left", || world.admin.online().unwrap() == 0);
    wait_until("there are events", || !read(&world.admin).is_empty());
    let (before, file) = (read(&world.admin), world.studio.path("backup"));
    run(world.studio.pointed(hosting(&world.next).arg("backup").arg(&file)), 0);
    world.studio.crash();
    for dir in ["coordinator", "store", "data-0", "data-1", "data-2", "data-3"] {
        std::fs::remove_dir_all(world.studio.path(dir)).unwrap();
    }
    let admin = world.studio.serve(|| hosting(&world.next));
    run(world.studio.pointed(hosting(&world.next).arg("restore").arg(&file)), 0);
    wait_until("there are events again", || !read(&admin).is_empty());
    assert_eq!(read(&admin), before);
}

#[test]
fn facts_are_served_after_a_patch_with_three_servers_down() {
    let mut world = World::with_slips();
    let first = world.studio.path("windy-1.so");
    world.studio.stop();
    world.studio.start(|| hosting(&first), 7);
    let is_protected_by = |count| {
        world.studio.client_of(0).status().is_ok_and(|it| {
            let replicas = it.shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
            let is_among_them = replicas.into_iter().all(|it| it.server.0 < count);
            it.servers.len() == 7 && it.is_protected() && is_among_them
        })
    };
    wait_until("all seven are members", || is_protected_by(7));
    world.wait_for_facts();
    world.put("wind", 9);
    for server in [6, 5, 4] {
        world.studio.signal(server, "KILL");
        wait_until("it is replaced", || is_protected_by(server.into()));
    }
    world.patch();
    assert_eq!(world.admin.facts().unwrap().len(), 1);
}

#[test]
fn rules_in_c_keep_an_event_that_their_own_reset_wipes() {
    let wipe = "{ emit(state, state->at); state->report_count = 0; }";
    let world = World::before_a_change_of("emit(state, state->at);", wipe);
    world.patch();
    world.play(2, SessionId(1));
    let read = || world.admin.events(&EventsRequest::default()).unwrap();
    wait_until("there are events", || !read().events.is_empty());
}

#[test]
fn megabytes_of_json_are_refused_before_the_game_is_given_them() {
    let mut world = World::with_slips();
    let json = || Some(vec![vec![0]; 1_000_000].into());
    let command = CommandRequest { key: "k".into(), command: json(), hex: None };
    let fact = FactRequest { fact: json(), ..FactRequest::default() };
    let refusals = [
        world.admin.send_command(SessionId(1), &command).unwrap_err(),
        world.admin.change_facts([("large".into(), Some(fact))]).unwrap_err(),
    ];
    assert_eq!(world.studio.servers_lost(), 0);
    assert!(refusals.iter().all(|it| it.to_string().contains("may have 65536")), "{refusals:?}");
}

/// The second version marks each state that it migrates, and refuses all while the file `strict` exists.
fn with_a_player_to_migrate() -> World {
    const TABLE: &str =
        "const SurefootRules *surefoot_rules(void) {\n    static const SurefootRules rules = {";
    const MIGRATE: &str = r#"
    static const char *migrate(const void *world, uint32_t from, uint64_t id, const void *old, void *to) {
        (void)world, (void)from, (void)id;
        *(State *)to = *(const State *)old;
        ((State *)to)->at.z++;
        return access("strict", F_OK) ? NULL : "too old";
    }"#;
    let world =
        World::before_a_change_of(TABLE, &format!("{MIGRATE}\n{TABLE} .migrate = migrate,"));
    world.play(1, SessionId(1));
    world
}

#[test]
fn an_export_from_before_a_patch_is_migrated_and_one_without_a_version_is_refused() {
    let (world, player) = (with_a_player_to_migrate(), SessionId(1));
    let shard = world.admin.cluster().unwrap().shard_of(player);
    let page = Page { after: None, skip_unreadable: false, deleted: true, bars: false };
    let exported = world.admin.export(shard, page).unwrap();
    world.patch();
    let after = world.admin.status().unwrap().shards.iter().map(|it| it.era).max().unwrap();
    world.admin.accept_loss(AcceptLoss::All { after }).unwrap();
    let import = |players: &[Player]| world.admin.import(players, Restore { after: Some(after) });
    let refusal = import(&[Player { game_version: None, ..exported[0].clone() }]).unwrap_err();
    assert!(refusal.to_string().contains("`game_version`"), "{refusal}");
    assert_eq!(import(&exported).unwrap().saved, 1);
    assert_eq!(world.admin.player(player).unwrap().unwrap().state[4], 1);
}

#[test]
fn a_restore_replaces_nobody_if_the_game_cannot_take_the_backups_states() {
    let world = with_a_player_to_migrate();
    let tool = |words: &[&str], code| {
        let mut command = hosting(&world.next);
        run(
            world.studio.pointed(&mut command).args(words).arg(world.studio.path("all.jsonl")),
            code,
        )
    };
    tool(&["backup"], 0);
    world.patch();
    world.play(2, SessionId(1));
    let saved = || world.admin.player(SessionId(1)).unwrap().map(|it| (it.tick, it.state));
    let before = saved();
    std::fs::write(world.studio.path("strict"), "").unwrap();
    assert!(tool(&["restore"], 1).contains("Player 1 could not play: too old"));
    assert_eq!(saved(), before);
    assert!(tool(&["restore", "--quarantine"], 0).contains("Restored 1 of 1"));
}
