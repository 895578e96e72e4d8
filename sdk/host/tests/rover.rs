//! A game written in C, built by the C compiler: on the client, the server and the lab.

#[path = "../../tests/studio.rs"]
mod studio;

#[path = "rover/facts_in_a_patch.rs"]
mod facts_in_a_patch;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use studio::{Studio, run, token, trial};
use surefoot::server::api::{CommandRequest, EventsRequest, FactRequest, Figure};
use surefoot::{Region, SessionId};

const SERVER: &str = env!("CARGO_BIN_EXE_surefoot-host");
const LAB: &str = env!("CARGO_BIN_EXE_surefoot-host-lab");
const PLAY: &str = "-std=c11 sdk/examples/play.c sdk/examples/rover.c";

fn rover(studio: &Studio, input_bytes: usize) -> PathBuf {
    let arguments = format!("-shared -fPIC -DINPUT_BYTES={input_bytes} sdk/examples/rover.c");
    studio.cc("rover.so", &arguments, &[])
}

fn hosting(program: &str, game: &Path) -> Command {
    let mut command = Command::new(program);
    command.env("SUREFOOT_GAME", game);
    command
}

fn plays_through_a_kill(arguments: &str) {
    let mut studio = Studio::new();
    let (game, client) = (rover(&studio, 2), studio.cc("play", arguments, &[]));
    let admin = studio.serve(|| hosting(SERVER, &game));
    studio.play_through_a_kill(&admin, &client);
}

#[test]
fn the_shared_library_plays_through_a_kill_on_the_built_in_socket() {
    plays_through_a_kill(&format!("{PLAY} {}", studio::library("surefoot-c", "so").display()));
}

#[test]
fn the_static_library_plays_through_a_kill_on_the_games_own_socket() {
    let archive = studio::library("surefoot-c", "a");
    plays_through_a_kill(&format!("-DOWN_SOCKET {PLAY} {} -lm", archive.display()));
}

#[test]
fn the_lab_judges_it_with_either_size_of_input() {
    let studio = Studio::new();
    let hashes = [2, 100].map(|input_bytes| {
        let game = rover(&studio, input_bytes);
        trial(&studio, hosting(LAB, &game));
        run(hosting(LAB, &game).arg("determinism"), 0)
    });
    assert!(hashes.iter().all(|it| it.contains("every replay matched")));
}

#[test]
fn the_lab_replays_rules_with_contact() {
    let studio = Studio::new();
    let game = studio.cc("bumper.so", "-shared -fPIC sdk/examples/bumper.c", &[]);
    assert!(run(hosting(LAB, &game).arg("determinism"), 0).contains("every replay matched"));
}

#[test]
fn the_lab_catches_rules_that_remember() {
    let studio = Studio::new();
    let source = std::fs::read_to_string(studio::root().join("sdk/examples/rover.c")).unwrap();
    let leaky = source.replacen("* asked->throttle", "* (calls++ % 255)", 1);
    std::fs::write(studio.path("leaky.c"), format!("static int calls;\n{leaky}")).unwrap();
    let game = studio.cc("leaky.so", "-shared -fPIC", &[&studio.path("leaky.c")]);
    assert!(run(hosting(LAB, &game).arg("determinism"), 1).contains("the replay differs"));

    // After a kill, its players are quarantined, and no release frees them.
    let scenario =
        "duration_s = 5\ndefaults = { join_s = 0 }\nfault = [{ at_s = 3, action = 'kill' }]";
    std::fs::write(studio.path("kill.toml"), scenario).unwrap();
    let mut lab = hosting("timeout", &game);
    lab.args(["120", LAB, "trial"]).arg(studio.path("kill.toml")).env("TMPDIR", studio.path(""));
    assert!(run(lab.args(["--sessions=12", "--no-pin", "--rigour=safety"]), 1).contains("S5"));
}

#[test]
fn a_callers_mistakes_get_their_results_and_commands_are_bytes() {
    let mut studio = Studio::new();
    let game = rover(&studio, 2);
    let files =
        [Path::new("sdk/host/tests/mistakes.cpp"), &game, &studio::library("surefoot-c", "so")];
    let mistakes = studio.cc("mistakes", "-lstdc++", &files);
    let admin = studio.serve(|| hosting(SERVER, &game));
    run(Command::new(mistakes).args([1, 2].map(|id| token(&admin, SessionId(id)))), 0);

    assert_eq!(admin.status().unwrap().game, "rover");
    let send = |bytes: &[u8]| {
        let request = CommandRequest { key: "k".into(), command: Some(bytes.into()), hex: None };
        admin.send_command(SessionId(3), &request)
    };
    assert!(send(&[0; 17]).unwrap_err().to_string().contains("16 bytes at most"));
    assert!(send(&[1; 16]).unwrap_err().to_string().contains("commands have 8 bytes"));
    send(&[1, 2]).unwrap();
    admin.command(SessionId(3), "in hex", &[1; 8]).unwrap();
}

/// Rover with one piece of its source replaced, and its version left as it was.
fn changed_rover(studio: &Studio, name: &str, (old, new): (&str, &str)) -> PathBuf {
    let source = std::fs::read_to_string(studio::root().join("sdk/examples/rover.c")).unwrap();
    assert!(source.contains(old));
    std::fs::write(studio.path("changed.c"), source.replacen(old, new, 1)).unwrap();
    studio.cc(name, "-shared -fPIC", &[&studio.path("changed.c")])
}

#[test]
fn a_server_with_another_layout_rules_or_world_is_refused_and_no_player_is_lost() {
    let mut studio = Studio::new();
    let game = rover(&studio, 2);
    let wider = changed_rover(&studio, "wider.so", ("sizeof(RoverState),", "12,"));
    let faster = changed_rover(&studio, "faster.so", ("throttle / 255", "throttle / 254"));
    std::fs::write(studio.path("level"), [50]).unwrap();
    let admin = studio.serve(|| hosting(SERVER, &game));
    let sessions: Vec<_> = (0..20).map(SessionId).collect();
    let request = CommandRequest { key: "k".into(), command: Some([1, 2].into()), hex: None };
    sessions.iter().for_each(|&session| _ = admin.send_command(session, &request).unwrap());
    let mut saved = admin.players(&sessions).unwrap();
    studio.stop();

    let level = ["--world", "level"];
    for (game, flags, reason) in [
        (&wider, &[][..], "the layout differs: it has a state of 12 bytes"),
        (&faster, &[], "the rules differ"),
        (&game, &level, "the world differs"),
    ] {
        // A server that is wrongly let in would run for ever.
        let mut server = hosting("timeout", game);
        server.args(["10", SERVER, "serve", "--id", "0", "--data", "data-0"]).args(flags);
        server.args(["--secrets", "secrets.toml", "--set", "coordinator.dir=coordinator"]);
        server.args(["--set", "store.url=surefoot://127.0.0.1:1"]);
        server.args(["--set", "cluster.shards=32"]).current_dir(studio.path(""));
        let error = String::from_utf8(server.output().unwrap().stderr).unwrap();
        assert!(error.contains(reason), "expected `{reason}` in: {error}");
    }
    // A restart of every server begins an era, into which pending commands are carried.
    let found = studio.serve(|| hosting(SERVER, &game)).players(&sessions).unwrap();
    for (saved, found) in saved.iter_mut().zip(&found) {
        let (before, after) = (saved.commands.as_mut().unwrap(), found.commands.clone().unwrap());
        saved.tick = found.tick.era().first_tick();
        (saved.online, before.carried, before.earlier) = (false, after.carried, after.earlier);
        assert_eq!(Vec::from_iter(after.crossings.iter().map(|it| it.count)), [1]);
        before.crossings = after.crossings;
    }
    assert_eq!(found, saved);
}

/// Version 2 swaps the axes, has no place for a rover beyond 1 m, and loses a command that names x = 9.
const MIGRATIONS: &str = r#"
static const char *migrate(const void *world, uint32_t from, uint64_t session, const void *old, void *state) {
    (void)world, (void)session;
    *(RoverState *)state = (RoverState){(int32_t)from, ((const RoverState *)old)->x};
    return NULL;
}
static bool migrate_command(const void *world, uint32_t from, const void *old, void *bytes) {
    (void)world, (void)from;
    *(Drop *)bytes = (Drop){0, ((const Drop *)old)->x};
    return ((const Drop *)old)->x != 9;
}
static const char *validate(const void *world, const void *state) {
    (void)world;
    return ((const RoverState *)state)->z > 1000 ? "it is in the new wall" : NULL;
}
const SurefootRules *surefoot_rules(void) {
    static SurefootRules rules;
    rules = *first_rules();
    rules.version = 2, rules.migrate = migrate, rules.migrate_command = migrate_command, rules.validate = validate;
    return &rules;
}
"#;

#[test]
fn a_patch_swaps_the_library_and_runs_its_migrations() {
    let mut studio = Studio::new();
    let first = "#define surefoot_rules first_rules\n#include \"rover.c\"\n#undef surefoot_rules\n";
    std::fs::write(studio.path("next.c"), [first, MIGRATIONS].concat()).unwrap();
    let (game, next) =
        (rover(&studio, 2), studio.cc("next.so", "-shared -fPIC", &[&studio.path("next.c")]));
    let admin = studio.serve(|| hosting(SERVER, &game));
    for (session, x) in [(1, 5), (1, 9), (3, 5)] {
        let request = CommandRequest { key: format!("{x}"), command: Some([x].into()), hex: None };
        admin.send_command(SessionId(session), &request).unwrap();
    }
    studio::wait_until("both are saved", || admin.versions().unwrap().get(&1) == Some(&2));
    let printed = studio.patch(|| hosting(SERVER, &next), &["--quarantine"]);
    assert!(printed.contains("Player 3 fails (error): it is in the new wall"), "{printed}");

    let player = admin.player(SessionId(1)).unwrap().unwrap();
    assert_eq!(player.state[..8], [1_i32, 500].map(i32::to_le_bytes).concat());
    let commands = player.commands.unwrap();
    assert_eq!(
        (commands.pending.len(), commands.pending[0].hex[4], commands.lost.len()),
        (1, 5, 1)
    );
    assert!(admin.player(SessionId(3)).unwrap_err().to_string().contains("keeps its old state"));
}

#[test]
fn a_server_is_judged_by_the_library_that_it_loaded_though_the_file_is_replaced_since() {
    let mut studio = Studio::new();
    let game = rover(&studio, 2);
    let planted = "if (rover->x == 49500) rover->x = 0;\nconst RoverInput *asked";
    let odd = changed_rover(&studio, "odd.so", ("const RoverInput *asked", planted));
    studio.serve(|| hosting(SERVER, &game));
    studio.stop();

    // A pipe holds the server up, as a large world or an absent coordinator would.
    let pipe = studio.path("pipe");
    run(Command::new("mkfifo").arg(&pipe), 0);
    let mut server = hosting("timeout", &odd);
    server.args(["--signal=KILL", "10", SERVER, "serve", "--id", "0", "--data", "data-0"]);
    server.args(["--secrets", "pipe"]);
    server.args(["--set", "coordinator.dir=coordinator", "--set", "cluster.shards=32"]);
    server.args(["--set", "store.url=surefoot://127.0.0.1:1"]).current_dir(studio.path(""));
    let server = server.stderr(Stdio::piped()).spawn().unwrap();
    let mut opened = std::fs::File::create(pipe).unwrap();
    std::fs::rename(game, odd).unwrap();
    opened.write_all(&std::fs::read(studio.path("secrets.toml")).unwrap()).unwrap();
    drop(opened);
    let error = String::from_utf8(server.wait_with_output().unwrap().stderr).unwrap();
    assert!(error.contains("has not been admitted"), "{error}");
}

#[test]
fn a_step_that_crashes_exits_or_loops_costs_one_player_and_one_server() {
    for (bug, told) in [
        ("*(volatile int *)(intptr_t)(rover->x - 49500) = 1;", "SIGSEGV"),
        ("exit(0);", "`exit`"),
        ("for (volatile int on = 1; on;) {}", "had not returned"),
    ] {
        let mut studio = Studio::new();
        // Only session 99 starts there.
        let planted = format!("if (rover->x == 49500) {{ {bug} }}\nconst RoverInput *asked");
        let game = changed_rover(&studio, "buggy.so", ("const RoverInput *asked", &planted));
        let arguments = format!("{PLAY} {}", studio::library("surefoot-c", "so").display());
        let client = studio.cc("play", &arguments, &[]);
        let admin = studio.serve(|| hosting(SERVER, &game));
        let play = |seconds, session, code| {
            let token = token(&admin, SessionId(session));
            run(Command::new(&client).arg(seconds).env("SUREFOOT_TOKEN", token), code)
        };
        play("10", 99, 1);
        let [incident] = admin.quarantine().unwrap().try_into().unwrap();
        assert!(
            incident.session == SessionId(99) && incident.message.contains(told),
            "{incident:?}"
        );
        play("1", 1, 0);
        assert_eq!(studio.servers_lost(), 1);
    }
}

#[test]
fn a_backup_is_refused_by_a_cluster_with_other_rules() {
    let mut studio = Studio::new();
    let game = rover(&studio, 2);
    let faster = changed_rover(&studio, "faster.so", ("throttle / 255", "throttle / 254"));
    let mut run_in_new_cluster = |game: &Path, command, code| {
        let address =
            studio.serve(|| hosting(SERVER, game)).status().unwrap().servers[0].member.admin;
        let mut cli = hosting(SERVER, game);
        cli.arg(command).arg(studio.path("backup")).args(["--cluster", &address.to_string()]);
        let printed = run(cli.arg("--secrets").arg(studio.path("secrets.toml")), code);
        studio.stop();
        for entry in std::fs::read_dir(studio.path("")).unwrap().map(|it| it.unwrap().path()) {
            entry.is_dir().then(|| std::fs::remove_dir_all(entry).unwrap());
        }
        printed
    };
    run_in_new_cluster(&game, "backup", 0);
    assert!(run_in_new_cluster(&faster, "restore", 1).contains("the rules differ"));
}

#[test]
fn a_bad_library_is_refused_with_the_reason() {
    let studio = Studio::new();
    let refusal = |game: &Path| run(hosting(SERVER, game).arg("serve"), 2);
    assert!(run(Command::new(SERVER).env_clear(), 2).contains("SUREFOOT_GAME"));
    assert!(refusal(Path::new("absent.so")).contains("absent.so"));
    assert!(refusal(&studio::library("surefoot-c", "so")).contains("surefoot_rules"));
    assert!(refusal(&rover(&studio, 101)).contains("`input_bytes` is 101"));
}

#[test]
fn rules_in_c_have_a_time_facts_and_events_through_a_kill_and_a_patch() {
    let mut studio = Studio::new();
    let [game, next] = [1, 2].map(|version| {
        let arguments = format!("-shared -fPIC -DVERSION={version} sdk/examples/windy.c");
        studio.cc(&format!("windy-{version}.so"), &arguments, &[])
    });
    let [client, next_client] = [1, 2].map(|version| {
        let (rules, library) =
            (PLAY.replace("rover", "windy"), studio::library("surefoot-c", "so"));
        let arguments = format!("-DVERSION={version} {rules} {}", library.display());
        studio.cc(&format!("play-{version}"), &arguments, &[])
    });
    let admin = studio.serve(|| hosting(SERVER, &game));
    let wind = |north: &str| {
        let (hex, Region { min_mm, max_mm }) = (Some(format!("{north:0>32}")), Region::EVERYWHERE);
        Some(FactRequest { min_mm, max_mm, hex, ..FactRequest::default() })
    };
    admin.change_facts([("wind".into(), wind("03000000"))]).unwrap();
    let began = admin.world_time().unwrap();
    studio.play_through_a_kill(&admin, &client);

    // Its last fillers would rightly feel the gale.
    studio::wait_until("the player's time has stopped", || admin.online().is_ok_and(|it| it == 0));
    admin.change_facts([("gale".into(), wind("00000001"))]).unwrap();
    let refusal = studio.try_patch(|| hosting(SERVER, &next), &[], 1);
    assert!(refusal.contains("cannot take the fact `gale`: too strong"), "{refusal}");
    admin.change_facts([("gale".into(), None)]).unwrap();
    assert!(studio.patch(|| hosting(SERVER, &next), &[]).contains("Facts tried: 1."));
    run(Command::new(next_client).arg("3").env("SUREFOOT_TOKEN", token(&admin, SessionId(99))), 0);

    let events = admin.events(&EventsRequest::default()).unwrap().events;
    for (version, speed) in [(1, 3), (2, 6)] {
        let reports = Vec::from_iter(events.iter().filter(|it| it.game_version == version));
        assert!(reports[0].world_time + 25 >= began && reports[0].tick.0 as u32 <= 100);
        assert!(reports.is_sorted_by(|one, next| one.world_time + 100 == next.world_time));
        for report in reports {
            assert_eq!(report.hex[4..], (report.tick.0 as u32 * speed).to_le_bytes());
        }
    }
}

#[test]
fn rules_in_c_say_how_players_look_and_who_sees_which_players_and_figures() {
    let mut studio = Studio::new();
    let game = studio.cc("dungeons.so", "-shared -fPIC sdk/examples/dungeons.c", &[]);
    let files = [Path::new("sdk/host/tests/sight.c"), &game, &studio::library("surefoot-c", "so")];
    let sight = studio.cc("sight", "-std=c11", &files);
    let admin = studio.serve(|| hosting(SERVER, &game));
    let views = studio.start_view(hosting(SERVER, &game));
    let tokens = [1, 2, 3, 99].map(|id| token(&admin, SessionId(id)));
    let mut watching = Command::new(sight).arg(views.to_string()).args(tokens).spawn().unwrap();
    let figure =
        |(id, visibility)| Figure { id, position_mm: [0, 0, -9], appearance: [8; 8], visibility };
    let (source, figures) =
        (admin.figure_source("dungeons"), [(0, 0), (1, 1), (2, u64::MAX)].map(figure));
    while watching.try_wait().unwrap().is_none() {
        source.show(admin.world_time().unwrap(), figures.into()).ok();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    assert!(watching.wait().unwrap().success());
}
