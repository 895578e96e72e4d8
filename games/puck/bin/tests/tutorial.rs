//! All that the tutorial builds plays through a kill, and the guides quote the code that does.

#[path = "../../../../sdk/tests/studio.rs"]
mod studio;

use std::fs;
use std::path::Path;
use std::process::Command;

use studio::{Studio, root, run, token, trial};
use surefoot::SessionId;

const SERVER: &str = env!("CARGO_BIN_EXE_puck");

#[test]
fn the_lab_plays_through_a_kill() {
    trial(&Studio::new(), Command::new(env!("CARGO_BIN_EXE_puck-lab")));
}

#[test]
fn the_lab_plays_in_a_world_from_a_file() {
    let studio = Studio::new();
    fs::write(studio.path("rink.txt"), "5000\n").unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_puck-lab"));
    lab.env("SUREFOOT_WORLD", studio.path("rink.txt"));
    trial(&studio, lab);
}

#[test]
fn only_a_client_with_the_clusters_world_file_gets_in() {
    let mut studio = Studio::new();
    // These two rinks are so large that the fingerprint's run cannot tell them apart.
    fs::write(studio.path("ours"), "9000000").unwrap();
    fs::write(studio.path("other"), "9000001").unwrap();
    let admin = studio.serve(|| {
        let mut server = Command::new(SERVER);
        server.env("SUREFOOT__WORLD", "ours");
        server
    });
    let play = |world, code| {
        let mut client = Command::new(env!("CARGO_BIN_EXE_puck-client"));
        client.env("SUREFOOT_TOKEN", token(&admin, SessionId(1)));
        run(client.arg("2").arg(studio.path(world)), code)
    };
    let refusal = play("other", 1);
    assert!(refusal.contains("WrongWorld") && refusal.contains("must be updated"), "{refusal}");
    assert!(admin.player(SessionId(1)).unwrap().is_none());
    play("ours", 0);
}

#[test]
fn the_rust_client_plays_through_a_kill() {
    let mut studio = Studio::new();
    let admin = studio.serve(|| Command::new(SERVER));
    studio.play_through_a_kill(&admin, Path::new(env!("CARGO_BIN_EXE_puck-client")));
}

#[test]
fn a_c_client_plays_the_rust_game_through_a_kill() {
    let library = studio::library("puck-c", "so");
    let mut studio = Studio::new();
    let files = [Path::new("sdk/examples/play.c"), &library];
    let client = studio.cc("play", "-DPUCK", &files);
    let admin = studio.serve(|| Command::new(SERVER));
    studio.play_through_a_kill(&admin, &client);
}

/// A block of Rust or C names its file after its language, and must be a piece of that file.
#[test]
fn the_guides_quote_their_files_exactly() {
    for guide in [
        "build/browser",
        "build/contact",
        "build/engines",
        "build/floats",
        "build/recipes",
        "start/tutorial",
        "build/unity-and-bevy",
        "build/world",
    ] {
        let text = fs::read_to_string(root().join(format!("docs/{guide}.md"))).unwrap();
        let blocks = text.split("```").skip(1).step_by(2).filter_map(|it| it.split_once('\n'));
        let mut quoted = 0;
        for (info, code) in blocks {
            let Some((_, file)) = info.split_once(' ') else {
                assert!(!["rust", "c"].contains(&info), "{guide} has code from no file:\n{code}");
                continue;
            };
            let source = fs::read_to_string(root().join(file)).unwrap();
            assert!(source.contains(code), "{guide} has this, and {file} does not:\n{code}");
            quoted += 1;
        }
        assert!(quoted > 0);
    }
}
