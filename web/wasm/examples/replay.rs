//! `replay SEED SESSION < SCRIPT > STATES`: the native half of `web/tests/same-bytes.test.js`.

use std::io::{Read, Write, stdin, stdout};

use anyhow::{Context, Result};
use skyreach::Skyreach;
use surefoot::{Game, SessionId, play_script};

fn main() -> Result<()> {
    let mut numbers = std::env::args().skip(1).map(|number| number.parse());
    let (seed, session) =
        numbers.next().zip(numbers.next()).context("usage: replay SEED SESSION")?;
    let mut script = Vec::new();
    stdin().read_to_end(&mut script)?;
    Ok(stdout().write_all(&play_script(&Skyreach::new(seed?), SessionId(session?), &script))?)
}
