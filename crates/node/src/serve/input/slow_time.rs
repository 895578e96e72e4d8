//! Shedding load, when answering fewer packets is not enough: every player's time passes more slowly.
//!
//! Credit then grows more slowly, so there are fewer steps and less log whatever the clients do. Those that
//! heed the rate send less too. `journal/decisions/slowed-time.md` compares this with stopping players in turns.

use std::time::Duration;

use surefoot_game::Game;
use surefoot_wire::notice::Notice;
use surefoot_wire::{Slot, TimeRate};

use crate::serve::serving::Serving;
use crate::state::session::Connection;

/// A packet that a stall keeps from being answered draws a notice at most this often.
pub(super) const ANSWER_EVERY: Duration = Duration::from_millis(100);
/// A client is told unasked this often. It is longer than any gap between a slowed client's packets.
pub(crate) const UNANSWERED_AFTER: Duration = Duration::from_millis(400);
/// Each session is looked at for that once in so many ticks.
const TURNS: usize = 10;
/// However slow its time is, a client sends several packets within this.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);

/// Sets the shard's clock to the share of its players' time that the worker can afford. Called about once a tick.
pub(super) fn obey_share<G: Game>(serving: &mut Serving<G>) {
    let (now, is_stalled, old) = (serving.cx.env.now, serving.is_stalled(), serving.replica.rate());
    // A shard with no players may go dormant, and nothing would then set its clock right again.
    let is_played = serving.players.census.playing > 0;
    // Players who send nothing are not the overload, and their silence must not stop their time.
    let is_sent_to = now - serving.cx.vitals.reached_at < LONGEST_SILENCE;
    let sweep = &mut serving.players.sweep;
    let turn = sweep.next_turn(TURNS);
    let share = TimeRate::from_percent((100.0 * serving.cx.vitals.reactions.playing_share) as u8);
    // A new leader's share knows nothing yet of these players. So the rate that it has inherited only grows.
    let growth = u8::from(turn == 0 && !is_stalled) * (1 + old.percent() / 8);
    let inherited = TimeRate::from_percent(old.percent() + growth);
    sweep.has_own_rate |= share <= inherited;
    let rate = match is_played {
        true if !sweep.has_own_rate => inherited,
        true if is_sent_to => share,
        _ => TimeRate::FULL,
    };
    // Nobody can spend what a stalled shard grants, and a full bank would overflow into fillers.
    let is_stopped = is_stalled && rate.is_slow();
    serving.replica.set_rate(now, if is_stopped { TimeRate::LEAST } else { rate });
    if rate.is_slow() {
        sweep.hold_fillers(now);
        if is_stalled || !old.is_slow() {
            sweep.stalled_at = now;
        }
        // A full link may cost this leader its shard, and its heir must not begin at the full rate.
        if !serving.cx.vitals.is_halted() && !serving.is_closed() {
            serving.replica.record_slowing(serving.cx);
            is_stalled.then(|| serving.replica.record_clock(serving.cx));
        }
    }
    if rate.is_slow() || serving.cx.vitals.reactions.hushes_clients {
        tell_the_unanswered(serving, turn, is_stalled);
    }
}

/// Whether its clients should send next to nothing while they get no state.
fn hushes<G: Game>(serving: &Serving<G>) -> bool {
    serving.replica.rate().is_slow()
        || serving.cx.vitals.reactions.hushes_clients && serving.is_stalled()
}

/// A client whose packets a full link drops is never answered, and would go on filling that link.
#[cold]
fn tell_the_unanswered<G: Game>(serving: &mut Serving<G>, turn: usize, is_stalled: bool) {
    let now = serving.cx.env.now;
    for slot in (turn..serving.players.locals.len()).step_by(TURNS).map(|at| Slot(at as u16)) {
        if is_stalled || serving.local(slot).hot.silence(now) > UNANSWERED_AFTER {
            tell_of_stall(serving, slot, UNANSWERED_AFTER);
        }
        let hot = &serving.local(slot).hot;
        if !hot.knows_leader() && hot.silence(now) > UNANSWERED_AFTER / 2 {
            repeat_route(serving, slot);
        }
    }
}

/// A client that has been hushed does not look for a new leader, and the first news of that may be lost.
fn repeat_route<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let session = serving.replica.sessions.get_mut(slot);
    if let Some(connection) = session.and_then(|it| it.connection.as_mut())
        && connection.notice_timer.fire(serving.cx.env.now, UNANSWERED_AFTER)
    {
        let Connection { key, address, .. } = *connection;
        let route = Notice::Route(serving.route_for(address));
        let write = |out: &mut _| route.write(&key, &mut serving.cx.io.entropy, out);
        serving.out.to_players.push(address, write);
    }
}

/// Tells a client the rate, if it is to be hushed and has not been told for so long. On a full link, no state can be
/// saved until the clients have slowed down, so this waits for no commit. It says nothing of the player.
#[cold]
pub(super) fn tell_of_stall<G: Game>(serving: &mut Serving<G>, slot: Slot, every: Duration) {
    let (rate, now) = (serving.replica.rate(), serving.cx.env.now);
    if hushes(serving)
        && let Some(connection) = serving.replica.sessions.get(slot).and_then(|it| it.connection)
        && serving.local(slot).path.stall_timer.fire(now, every)
        && let Some(number) = serving.local(slot).hot.next_packet_number()
    {
        let (notice, entropy) =
            (Notice::Stalled(rate, (serving.epoch, number)), &mut serving.cx.io.entropy);
        serving
            .out
            .to_players
            .push(connection.address, |out| notice.write(&connection.key, entropy, out));
    }
}
