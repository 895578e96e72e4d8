//! Whether a command that expires is taken, and keeping a key until its request has expired.

use surefoot_game::fixed::mix;
use surefoot_game::{Game, WorldTime};

use crate::admin::{Failure, Request};
use crate::commands::Hold;
use crate::serve::serving::Serving;
use crate::serve::store::reads::Found;
use crate::state::done_acts::ActKey;
use crate::state::entry::{Change, Entry};

/// Gives the plain command, or else a question for the receipt that an earlier copy may have.
///
/// An online player steps within the grace, so a command that is taken now never waits for a login.
pub(in crate::serve) fn judge<G: Game>(
    serving: &mut Serving<G>,
    time: WorldTime,
    request: Request,
) -> Request {
    let Request::ExpiringCommand { session, key, bytes, expires } = request else { return request };
    let words = [session.0, key as u64, (key >> 64) as u64, expires.0];
    let refusal = ActKey::of_refusal(words.into_iter().fold(0, |hash, it| mix(hash ^ it)));
    if time < expires && !serving.replica.sessions.done_acts.contains(refusal) {
        if serving.find(session).is_some_and(|slot| serving.session(slot).playing) {
            return Request::Command { session, key, bytes };
        }
        // The backend takes the refusal for final, and a late copy may find the player online.
        serving.replica.record(&Entry::ActDone(refusal));
    }
    Request::Receipt { session, key }
}

/// See [`Request::HoldKey`].
pub(in crate::serve) fn hold_key<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
    key: u128,
    ticks: u64,
) -> Result<(), Failure> {
    let session = serving.session_of(&found);
    let (receipt, _) = session.receipt(key).ok_or(Failure::UnknownKey)?;
    // A hold counts from the command's step. The copies of a much older one have expired.
    let age = session.tick.0.saturating_sub(receipt.tick.0).min(ticks);
    let wanted = Hold { number: receipt.number, ticks: ticks.saturating_add(age) };
    let held = session.commands().and_then(|it| it.hold).unwrap_or_default();
    // A repeat that changes nothing brings nobody into memory.
    if held.number < wanted.number || held.ticks < wanted.ticks {
        let slot = serving.enter(found).ok_or(Failure::Busy)?;
        serving.change(slot, Change::HoldKeys(wanted));
    }
    Ok(())
}
