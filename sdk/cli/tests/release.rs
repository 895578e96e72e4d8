//! `cargo surefoot release`, with the real compiler, on a server and a lab of a few lines each.

use std::fs;
use std::process::{Command, Output};

use tempfile::TempDir;

const SERVER: &str = r#"
#[inline(never)]
fn serve_a_player() {
    println!("served");
}
fn main() {
    serve_a_player();
    std::io::stdin().read_line(&mut String::new()).unwrap();
}
"#;

/// As the real lab does, it ends its server with `SIGKILL`.
const LAB: &str = r#"
use std::process::{Command, Stdio};
fn main() {
    let scenario = std::fs::read_to_string(std::env::args().nth(2).unwrap()).unwrap();
    assert!(scenario.contains("[[population]]"));
    let mut server = Command::new(std::env::current_exe().unwrap().with_file_name("toy"));
    let mut server = server.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(server.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    server.kill().unwrap();
    server.wait().unwrap();
}
"#;

fn release(options: &[&str]) -> (TempDir, Output) {
    let game = tempfile::Builder::new().prefix("my game").tempdir().unwrap();
    fs::create_dir_all(game.path().join("bin/src/bin")).unwrap();
    let write = |path, text| fs::write(game.path().join(path), text).unwrap();
    write("bin/Cargo.toml", "[package]\nname = \"toy\"\nedition = \"2024\"\n[workspace]");
    write("bin/src/bin/toy.rs", SERVER);
    write("bin/src/bin/toy-lab.rs", LAB);
    write("empty.toml", "");
    let mut command = Command::new(env!("CARGO_BIN_EXE_cargo-surefoot"));
    command.args(["surefoot", "release"]).args(options).current_dir(&game);
    let output = command.env("CARGO_TARGET_DIR", game.path().join("target")).output().unwrap();
    (game, output)
}

#[test]
fn the_profile_has_the_counts_of_killed_servers_and_the_result_counts_nothing() {
    let (game, output) = release(&[]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let shell = xshell::Shell::new().unwrap();
    let out = game.path().join("target/pgo");
    let tools = xshell::cmd!(shell, "rustc --print target-libdir").read().unwrap() + "/../bin";
    let show = xshell::cmd!(shell, "{tools}/llvm-profdata show --covered {out}/counts.profdata");
    assert!(show.read().unwrap().contains("serve_a_player"));

    let counts = out.join("afterwards.profraw");
    let server = xshell::cmd!(shell, "{out}/toy").env("LLVM_PROFILE_FILE", &counts).stdin("");
    assert_eq!(server.read().unwrap(), "served");
    assert!(out.join("toy-lab").exists() && !counts.exists());
}

#[test]
fn a_trial_that_fails_leaves_no_server() {
    let (game, output) = release(&["--scenario", "empty.toml"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("toy-lab trial"));
    assert!(!output.status.success() && !game.path().join("target/pgo/toy").exists());
}
