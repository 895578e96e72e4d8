//! Keeping out a program, or a game's library, that the operator has not admitted.
//!
//! The fingerprint of the rules is only a sample, and nobody checks a leader's own steps. A build
//! that differs elsewhere would show and store states that the cluster's rules do not allow.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use surefoot_coordinator::Coordinator;
use surefoot_game::Game;

/// A hash of the running program and of the library that it takes its rules from, if any.
pub fn name<G: Game>() -> Result<String> {
    let mut hasher = blake3::Hasher::new();
    // Unlike the program's path, this is still the running file after an upgrade has replaced it.
    for file in [PathBuf::from("/proc/self/exe")].into_iter().chain(G::library()) {
        File::open(&file)
            .and_then(|opened| hasher.update_reader(opened).map(drop))
            .with_context(|| format!("cannot read {} to tell the build", file.display()))?;
    }
    // The prefix keeps a name of only digits from being read as a number in the settings.
    Ok(format!("b3-{}", &hasher.finalize().to_hex()[..16]))
}

/// Fails unless the build `ours` is the cluster's first, has been admitted, or is `admitted` now.
pub fn admit(coordinator: &Coordinator, ours: &str, admitted: Option<&str>) -> Result<()> {
    let first = coordinator.first_build(ours)?;
    if first == ours || coordinator.has_admitted(ours) {
        return Ok(());
    }
    ensure!(
        admitted == Some(ours),
        "this build, {ours}, has not been admitted to the cluster, whose first was {first}. \
         If you are sure that its rules are the same in every case, set `admit_build = \"{ours}\"`"
    );
    tracing::warn!(build = ours, "admitting a new build to the cluster");
    coordinator.admit_build(ours)
}
