//! Keeping out a program, or a game's library, that the operator has not admitted.
//!
//! The fingerprint of the rules is only a sample, and nobody checks a leader's own steps. A build
//! that differs elsewhere would show and store states that the cluster's rules do not allow.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use surefoot_coordinator::{ClusterRecord, Coordinator};
use surefoot_game::Game;

/// Unlike the program's path, this is still the running file after an upgrade has replaced it.
pub const RUNNING_PROGRAM: &str = "/proc/self/exe";
pub const HOW_TO_PATCH: &str = "To move the cluster and its players to this build, run its `patch` command: see docs/operate/patching.md";

/// A hash of the running program and of the library that it takes its rules from, if any.
pub fn name<G: Game>() -> Result<String> {
    let mut hasher = blake3::Hasher::new();
    for file in [PathBuf::from(RUNNING_PROGRAM)].into_iter().chain(G::library()) {
        File::open(&file)
            .and_then(|opened| hasher.update_reader(opened).map(drop))
            .with_context(|| format!("cannot read {} to tell the build", file.display()))?;
    }
    // The prefix keeps a name of only digits from being read as a number in the settings.
    Ok(format!("b3-{}", &hasher.finalize().to_hex()[..16]))
}

/// Fails unless the build `ours` has been admitted, or may be because the operator names it in `asked`.
/// That setting may have been forgotten in a file, so it never brings back what a patch has replaced.
pub fn check(
    coordinator: &Coordinator,
    record: &ClusterRecord,
    ours: &str,
    asked: Option<&str>,
) -> Result<()> {
    let last = record.patch.as_ref().map(|it| it.build.clone()).or(coordinator.first_build());
    let Some(last) = last.filter(|_| !coordinator.has_admitted(record, ours)) else {
        return Ok(());
    };
    ensure!(
        coordinator.first_admission(ours).is_none(),
        "a patch has replaced this build, {ours}, and the cluster now runs {last}. {HOW_TO_PATCH}"
    );
    ensure!(
        asked == Some(ours),
        "this build, {ours}, has not been admitted to the cluster, which runs {last}. {HOW_TO_PATCH}. \
         Or if you are sure that its rules are the same in every case, set `admit_build = \"{ours}\"`"
    );
    Ok(())
}

/// Makes [`check`], and notes the admission.
pub fn admit(
    coordinator: &Coordinator,
    record: &ClusterRecord,
    ours: &str,
    asked: Option<&str>,
) -> Result<()> {
    coordinator.offer_first_build(ours)?;
    check(coordinator, record, ours, asked)?;
    if !coordinator.has_admitted(record, ours) {
        tracing::warn!(build = ours, "admitting a new build to the cluster");
    }
    coordinator.admit_build(record, ours)
}
