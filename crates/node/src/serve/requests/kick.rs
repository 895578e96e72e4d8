//! Barring a player's tokens and clients.
//!
//! A bar is a date, because backends make tokens without asking the cluster. Only setting it needs
//! a clock: a login compares it with the token, and never changes it.

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::join::{Dismissal, Stamp};
use surefoot_wire::notice::Notice;

use crate::admin::{Failure, Request};
use crate::serve::quarantine;
use crate::serve::serving::Serving;
use crate::serve::store::reads::Found;
use crate::state::entry::Change;
use crate::time::wall_clock::{trails, unissued_at};

/// A bar lies ahead if most clocks were fast then or are slow now, and lowering it frees the tokens
/// in between. So a new kick lowers only one that is too far ahead to be waited out.
const REPLACEABLE_LEAD_MS: u64 = 3_600_000;

/// A copy of the request that comes after a later kick must spare a player who has come back since.
/// It is not confirmed, because a new kick looks the same if its server's date trails.
pub(in crate::serve) fn kick<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    asked_unix_ms: u64,
) -> Result<(), Failure> {
    let today = today(serving)?;
    // Most clocks have just been set forward, and a bar by this date would miss the latest tokens.
    if trails(today, asked_unix_ms) {
        return Err(Failure::Busy);
    }
    // A bar can also seem recent because the clocks have been set back since.
    let is_late = today >= unissued_at(asked_unix_ms);
    let since_asked = unissued_at(asked_unix_ms)..=unissued_at(today);
    match is_late && since_asked.contains(&serving.session(slot).barred_before_unix_ms) {
        true => Err(Failure::Overtaken),
        false => bar_logins(serving, slot),
    }
}

/// Refuses every token that the player has been given so far, and every client that has logged in.
pub(in crate::serve) fn bar_logins<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
) -> Result<(), Failure> {
    let (new, old) = (unissued_at(today(serving)?), serving.session(slot).barred_before_unix_ms);
    let is_lowered = old.saturating_sub(new) > REPLACEABLE_LEAD_MS;
    // The clocks may be wrong now, and not then. This date counts again once it is no longer ahead.
    if is_lowered && serving.session(slot).oldest_token_unix_ms < old {
        serving.change(slot, Change::Supersede { unix_ms: old });
    }
    dismiss_and_bar(serving, slot, if is_lowered { new } else { new.max(old) });
    Ok(())
}

/// See [`crate::admin::Request::Bar`].
pub(in crate::serve) fn restore<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
    unix_ms: u64,
    is_quarantined: bool,
) -> Result<(), Failure> {
    let session = serving.session_of(&found);
    let (id, has_later_login) = (session.id, session.oldest_token_unix_ms >= unix_ms);
    let is_unmigrated = session.earlier_version().is_some();
    if session.barred_before_unix_ms < unix_ms {
        let slot = serving.enter(found).ok_or(Failure::Busy)?;
        match has_later_login {
            true => serving.change(slot, Change::Bar { unix_ms }),
            false => dismiss_and_bar(serving, slot, unix_ms),
        }
    }
    if is_quarantined {
        quarantine::hold_restored(serving, id, is_unmigrated);
    }
    Ok(())
}

/// An import brings this date, since the previous release kept the bars of its kicks only there.
pub(in crate::serve) fn restore_oldest_token<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    import: &Request,
) {
    if let &Request::Import { oldest_token_unix_ms: unix_ms, .. } = import
        && serving.session(slot).oldest_token_unix_ms < unix_ms
    {
        serving.change(slot, Change::Supersede { unix_ms });
    }
}

fn today<G: Game>(serving: &Serving<G>) -> Result<u64, Failure> {
    serving.cx.env.wall_clock.unix_ms(serving.cx.env.now).ok_or(Failure::Busy)
}

fn dismiss_and_bar<G: Game>(serving: &mut Serving<G>, slot: Slot, unix_ms: u64) {
    let session = serving.session(slot);
    let connection = session.connection;
    // Only once for each login, since it supersedes tokens by another millisecond.
    if session.dismissal_of(session.last_login) != Some(Dismissal::Kicked) {
        serving.change(slot, Change::Kick);
    }
    let stamp = Stamp { epoch: serving.epoch, at_ns: serving.cx.env.now.0 + 1 };
    serving.change(slot, Change::Dismiss(stamp, Dismissal::Kicked));
    // This comes last, so that a kick which a takeover cuts short is not taken for done.
    serving.change(slot, Change::Bar { unix_ms });
    serving.notify_when_committed(connection, &Notice::Kicked);
}
