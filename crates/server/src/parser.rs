//! Reads a command's JSON in a process of its own, where a crash or a loop costs no server.
//!
//! That takes milliseconds, so it is done only while the game's `Deserialize` is known to fail.

use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::rules::{Served, parse_command};

/// The hidden subcommand that runs [`answer`].
pub const SUBCOMMAND: &str = "parse-command";
const PATIENCE: Duration = Duration::from_secs(1);
/// The exit code of a process that has run out of patience, as `timeout` has it.
const TIMED_OUT: i32 = 124;

/// Bounds the cores that commands which loop can take.
static PROCESSES: Semaphore = Semaphore::const_new(2);

/// A command's bytes, or why it is refused.
type Verdict = Result<Vec<u8>, String>;

/// An error says nothing about the command, since the machine may only be starved.
pub async fn parse_apart(json: Value) -> Result<Verdict> {
    let permit = PROCESSES.acquire().await?;
    let ask = move || {
        let _held = permit;
        ask(&pack(json))
    };
    tokio::task::spawn_blocking(ask).await?
}

fn ask(json: &Value) -> Result<Verdict> {
    // This is the running build, even if an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg(SUBCOMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().context("cannot start a process to read the command")?;
    let sent = child.stdin.take().map(|mut it| it.write_all(json.to_string().as_bytes()));
    let output = child.wait_with_output()?;
    sent.transpose()?;
    anyhow::ensure!(output.status.code() != Some(TIMED_OUT), "the game's code is stuck");
    let last_line = output.stdout.rsplit(|it| *it == b'\n').next().unwrap_or_default();
    let crashed =
        |_| Err(format!("the game's JSON code has crashed on this command ({})", output.status));
    Ok(serde_json::from_slice(last_line).unwrap_or_else(crashed))
}

/// The whole of the other process. It keeps its own time, so that it cannot outlive a server for long.
pub fn answer<G: Served>() -> Result<()> {
    std::thread::Builder::new().spawn(|| {
        std::thread::sleep(PATIENCE);
        std::process::exit(TIMED_OUT);
    })?;
    let json = serde_json::from_str(&io::read_to_string(io::stdin())?)?;
    let verdict: Verdict = parse_command::<G>(unpack(json)).map_err(|error| error.to_string());
    // On a line of its own, since the game may have printed something.
    write!(io::stdout(), "\n{}", serde_json::to_string(&verdict)?)?;
    Ok(io::stdout().flush()?)
}

/// Sends each fraction by its bits, since reading its digits again may change the last one.
fn pack(json: Value) -> Value {
    map_leaves(json, &|leaf| match leaf {
        Value::String(text) => format!("s{text}").into(),
        _ => match leaf.as_f64().filter(|_| leaf.is_f64()) {
            Some(number) => number.to_bits().to_string().into(),
            None => leaf,
        },
    })
}

fn unpack(json: Value) -> Value {
    map_leaves(json, &|leaf| match leaf {
        Value::String(text) => match text.parse() {
            Ok(bits) => f64::from_bits(bits).into(),
            Err(_) => text.strip_prefix('s').into(),
        },
        _ => leaf,
    })
}

fn map_leaves(json: Value, change: &dyn Fn(Value) -> Value) -> Value {
    match json {
        Value::Array(items) => items.into_iter().map(|it| map_leaves(it, change)).collect(),
        Value::Object(fields) => {
            fields.into_iter().map(|(name, it)| (name, map_leaves(it, change))).collect()
        }
        leaf => change(leaf),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_reaches_the_other_process_to_the_last_bit() {
        let fractions = Vec::from_iter((1..1_000).map(|it| 1.0 / f64::from(it)));
        let json =
            serde_json::json!({"to": fractions, "rest": ["12", "s", "", u64::MAX, -1, null]});
        let sent = pack(json.clone()).to_string();
        assert_eq!(unpack(serde_json::from_str(&sent).unwrap()), json);
    }
}
