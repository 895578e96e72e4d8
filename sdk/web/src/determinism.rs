//! The test that a wasm build steps to the same bytes as a native one. It runs the wasm in Node,
//! whose engine is Chromium's.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use surefoot_game::{Playtest, assert_same_in};

const TARGET: &str = "wasm32-unknown-unknown";

/// Makes one call: the message is its standard input, and the answer its standard output.
const CALL_ONCE: &str = "
    const { readFileSync } = require('node:fs');
    const compiled = new WebAssembly.Module(readFileSync(process.argv[1]));
    const { memory, surefoot_buffer, surefoot_call } = new WebAssembly.Instance(compiled).exports;
    const buffer = (size) => {
        const start = surefoot_buffer(size) >>> 0;
        return new Uint8Array(memory.buffer, start, size);
    };
    const chunks = [];
    process.stdin.on('data', (chunk) => chunks.push(chunk)).on('end', () => {
        const message = Buffer.concat(chunks);
        buffer(message.length).set(message);
        process.stdout.write(buffer(surefoot_call()));
    });";

/// Builds the library of the package in `directory` as wasm, with any further `flags` for Cargo.
/// Returns the file. It has rustup add the target if that is missing.
/// A test passes `env!("CARGO_MANIFEST_DIR")`.
pub fn build_wasm(directory: impl AsRef<Path>, flags: &[&str]) -> io::Result<PathBuf> {
    add_target(directory.as_ref())?;
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(["rustc", "--lib", "--release", "--crate-type=cdylib", "--target", TARGET]);
    cargo.arg("--message-format=json-render-diagnostics").args(flags).current_dir(directory);
    let output = cargo.stderr(Stdio::inherit()).output()?;
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let files = messages.flatten().filter_map(|it| it["filenames"][0].as_str().map(PathBuf::from));
    let built = files.last().filter(|_| output.status.success());
    built.ok_or_else(|| io::Error::other("the build for wasm failed"))
}

fn add_target(directory: &Path) -> io::Result<()> {
    let mut rustc = Command::new("rustc");
    rustc.args(["--print", "target-libdir", "--target", TARGET]).current_dir(directory);
    if Path::new(String::from_utf8_lossy(&rustc.output()?.stdout).trim()).exists() {
        return Ok(());
    }
    match Command::new("rustup").args(["target", "add", TARGET]).current_dir(directory).status() {
        Ok(status) if status.success() => Ok(()),
        _ => Err(io::Error::other(format!(
            "Rust's target {TARGET} is missing, and rustup could not add it. Run `rustup target \
             add {TARGET}`, or, if your Rust is not from rustup, install that target as you did Rust"
        ))),
    }
}

/// Plays what [`assert_deterministic`](surefoot_game::assert_deterministic) does, both here and in
/// a wasm file that [`export_page!`](crate::export_page) is part of, and compares every state.
///
/// wasm has its own mathematical library and 32-bit pointers. So this also finds most of what
/// would differ on another system, and is worth running for a game that no browser plays.
///
/// # Panics
///
/// If any byte differs, or if `node` cannot be run.
pub fn assert_same_in_wasm<G: Playtest>(wasm: &Path) {
    assert_same_in::<G>("wasm", |player, script| {
        let mut node = Command::new("node");
        node.args(["--eval", CALL_ONCE]).arg(wasm).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut node = node.spawn().expect("this test needs Node.js, as `node`");
        let call = json!({"replay": {"seed": player.to_string(), "session": player.to_string()}});
        let message = [format!("{call}\n").as_bytes(), script].concat();
        // If Node has ended early, what it printed says more than a broken pipe does.
        let _ = node.stdin.take().expect("it is piped").write_all(&message);
        let answer = node.wait_with_output().expect("Node should end").stdout;
        let states = answer.strip_prefix(b"{\"ok\":null}\n");
        states.unwrap_or_else(|| panic!("{} failed on player {player}", wasm.display())).to_vec()
    });
}
