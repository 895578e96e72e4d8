//! Reads a command's JSON in a process of its own, where a crash or a loop costs no server.
//!
//! That takes milliseconds, so it is done only while the game's `Deserialize` is known to fail.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output, Stdio};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;
use surefoot_game::SessionId;
use tokio::sync::Semaphore;

use super::rules::{Served, parse_command};

/// The hidden subcommand that runs [`answer`].
pub const SUBCOMMAND: &str = "parse-command";
const PATIENCE: Duration = Duration::from_secs(1);
/// A first try may compute or sleep for this long. Waiting for a core does not count, or a busy
/// machine would put sound commands behind those that loop.
const FIRST_TRY: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// The exit code of a process that has run out of patience, as `timeout` has it.
const TIMED_OUT: i32 = 124;
/// What the other process prints just before it runs the game's code.
const BEGUN: &str = "reading the command";
/// A supervisor sends these to all of a server's processes, and the kernel to any if memory is short.
const SIGNALS_FROM_OUTSIDE: [Signal; 4] = [Signal::TERM, Signal::INT, Signal::HUP, Signal::KILL];

/// Nothing tells a loop from a sound command before it has run, so each gets a brief try first.
static FIRST_TRIES: Semaphore = Semaphore::const_new(2);
/// Bounds the cores that commands which loop can take.
static SECOND_TRIES: Semaphore = Semaphore::const_new(2);
/// A player's commands are read one at a time, so that its loops leave a process for the others.
static TURNS: Mutex<BTreeMap<SessionId, Weak<Semaphore>>> = Mutex::new(BTreeMap::new());

/// A command's bytes, or why it is refused.
pub type Verdict = Result<Vec<u8>, String>;

/// An error says nothing about the command, since the machine may only be starved.
pub async fn parse_apart(session: SessionId, json: Value) -> Result<Verdict> {
    let held = Arc::new((turn_of(session).acquire_owned().await?, pack(json)));
    let try_in = async |queue: &'static Semaphore, is_brief| {
        let (held, permit) = (held.clone(), queue.acquire().await?);
        let ask = move || {
            let _permit = permit;
            ask(&held.1, is_brief)
        };
        tokio::task::spawn_blocking(ask).await?
    };
    let mut output = try_in(&FIRST_TRIES, true).await?;
    if output.status.code() == Some(TIMED_OUT) {
        output = try_in(&SECOND_TRIES, false).await?;
    }
    verdict_in(&output)
}

fn turn_of(session: SessionId) -> Arc<Semaphore> {
    let mut turns = TURNS.lock();
    turns.retain(|_, it| it.strong_count() > 0);
    let turn = turns.get(&session).and_then(Weak::upgrade);
    let turn = turn.unwrap_or_else(|| Arc::new(Semaphore::new(1)));
    turns.insert(session, Arc::downgrade(&turn));
    turn
}

fn ask(json: &Value, is_brief: bool) -> Result<Output> {
    // This is the running build, even if an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg(SUBCOMMAND).args(is_brief.then_some("--briefly"));
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().context("cannot start a process to read the command")?;
    let sent = child.stdin.take().map(|mut it| it.write_all(json.to_string().as_bytes()));
    let output = child.wait_with_output()?;
    sent.transpose()?;
    Ok(output)
}

/// A refusal is final to a backend, so it is given only if the game's own code has ended the process.
fn verdict_in(Output { status, stdout, .. }: &Output) -> Result<Verdict> {
    let is_stopped = SIGNALS_FROM_OUTSIDE.iter().any(|it| status.signal() == Some(it.as_raw()));
    ensure!(
        !is_stopped && String::from_utf8_lossy(stdout).contains(BEGUN),
        "the process that was to read the command has ended too soon ({status})"
    );
    ensure!(status.code() != Some(TIMED_OUT), "the game's code is stuck");
    let last_line = stdout.rsplit(|it| *it == b'\n').next().unwrap_or_default();
    let crashed = |_| Err(format!("the game's JSON code has crashed on this command ({status})"));
    Ok(serde_json::from_slice(last_line).unwrap_or_else(crashed))
}

/// The whole of the other process. It keeps its own time, so that it cannot outlive a server for long.
pub fn answer<G: Served>(is_brief: bool) -> Result<()> {
    let json = serde_json::from_str(&io::read_to_string(io::stdin())?)?;
    std::thread::Builder::new().spawn(move || {
        if is_brief {
            wait_out_first_try()
        } else {
            std::thread::sleep(PATIENCE)
        }
        std::process::exit(TIMED_OUT);
    })?;
    writeln!(io::stdout(), "{BEGUN}")?;
    let verdict: Verdict = parse_command::<G>(unpack(json)).map_err(|error| error.to_string());
    // On a line of its own, since the game may have printed something.
    write!(io::stdout(), "\n{}", serde_json::to_string(&verdict)?)?;
    Ok(io::stdout().flush()?)
}

fn wait_out_first_try() {
    let computed =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    // This is the state of the main thread, which runs the game's code.
    let is_asleep =
        || std::fs::read_to_string("/proc/self/stat").is_ok_and(|it| it.contains(") S "));
    let (began, before, mut slept) = (Instant::now(), computed(), Duration::ZERO);
    while computed() + slept < before + FIRST_TRY && began.elapsed() < PATIENCE {
        std::thread::sleep(LOOK_EVERY);
        slept += LOOK_EVERY * u32::from(is_asleep());
    }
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
    fn only_the_games_own_code_gets_a_command_refused() {
        let is_refused = |wait_status, printed: &str| {
            let status = ExitStatusExt::from_raw(wait_status);
            let output = Output { status, stdout: printed.into(), stderr: Vec::new() };
            verdict_in(&output).is_ok_and(|it| it.is_err())
        };
        let exit = |code: i32| code << 8;
        assert!(is_refused(Signal::ABORT.as_raw(), BEGUN) && is_refused(exit(1), BEGUN));
        assert!(!is_refused(Signal::TERM.as_raw(), BEGUN) && !is_refused(exit(TIMED_OUT), BEGUN));
        // It could not start a thread, or load the game's library.
        assert!(!is_refused(exit(1), ""));
    }

    #[test]
    fn a_command_reaches_the_other_process_to_the_last_bit() {
        let fractions = Vec::from_iter((1..1_000).map(|it| 1.0 / f64::from(it)));
        let json =
            serde_json::json!({"to": fractions, "rest": ["12", "s", "", u64::MAX, -1, null]});
        let sent = pack(json.clone()).to_string();
        assert_eq!(unpack(serde_json::from_str(&sent).unwrap()), json);
    }
}
