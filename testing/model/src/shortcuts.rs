//! Runs that need not be explored, because another run breaks any promise that they would break.
//!
//! The tests also check small bounds with none of this.

use crate::log::Position;
use crate::state::{Phase, State};
use crate::steps::Step;

/// Whether a step is worth taking.
pub fn is_needed(state: &State, step: Step) -> bool {
    // A compare-and-set that succeeds has no claim between its sending and its landing, and nothing
    // else reads the register, so it might as well land at once. One that fails only holds its
    // sender back.
    if state.terms.iter().any(|term| term.proposal.is_some_and(|proposal| !proposal.landed)) {
        return matches!(step, Step::Land { .. });
    }
    // A candidate's log is judged as soon as it has its proof. What the last candidate does after
    // that could matter only to a later one, and so could a restart.
    let last = state.record.claimed + state.left.claims;
    match step {
        Step::Propose { epoch, .. } => epoch == state.record.claimed && epoch != last,
        Step::Deliver { epoch, .. } | Step::Append { epoch } => epoch != last,
        Step::Restart { .. } => state.terms[usize::from(last)].log.len() == 0,
        _ => true,
    }
}

/// Forgets what no later step can read, so that states which differ only in that are one.
pub fn forget(state: &mut State) {
    for (epoch, term) in (0..).zip(&mut state.terms) {
        let overtaken = epoch < state.record.claimed && term.proposal.is_none();
        if term.phase == Phase::Spreading(None) && overtaken {
            term.end();
        }
        // Until a server restarts, its own log and promise turn older messages away.
        for (delivered, replica) in term.delivered.iter_mut().zip(&state.replicas) {
            let passed =
                replica.copy.position() >= Position { epoch: Some(epoch), len: *delivered };
            if state.left.restarts == 0 && (passed || replica.promised > epoch) {
                *delivered = 0;
            }
        }
    }
}
