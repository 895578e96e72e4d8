//! What `cargo surefoot play` says on a machine that lacks something. `sdk/tests` plays a real game.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

#[test]
fn without_the_wasm_target_or_rustup_it_says_what_to_install() {
    let game = tempfile::tempdir().unwrap();
    let at = |path: &str| game.path().join(path);
    ["bin", "web", "tools"].iter().for_each(|name| fs::create_dir(at(name)).unwrap());
    ["bin/Cargo.toml", "web/index.html"].iter().for_each(|name| fs::write(at(name), "").unwrap());
    // This compiler names no directory for any target.
    ["tools/cargo", "tools/rustc"].iter().for_each(|name| symlink("/bin/true", at(name)).unwrap());

    let mut play = Command::new(env!("CARGO_BIN_EXE_cargo-surefoot"));
    play.args(["surefoot", "play"]).current_dir(&game).env("PATH", at("tools"));
    let output = play.output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success());
    assert!(error.contains("Run `rustup target add wasm32-unknown-unknown`"), "{error}");
}
