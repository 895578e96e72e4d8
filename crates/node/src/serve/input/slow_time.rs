//! Shedding load, when answering fewer packets is not enough: every player's time passes more slowly.
//!
//! Credit then grows more slowly, so there are fewer steps and less log whatever the clients do. Those that
//! heed the rate send less too. `journal/decisions/slowed-time.md` compares this with stopping players in turns.

use surefoot_game::Game;
use surefoot_wire::TimeRate;
use surefoot_wire::input::Header;
use surefoot_wire::notice::Notice;

use crate::serve::serving::Serving;

/// Sets the shard's clock to the share of its players' time that the worker can afford. Called about once a tick.
pub(super) fn obey_share<G: Game>(serving: &mut Serving<G>) {
    let now = serving.cx.env.now;
    // A shard with no players may go dormant, and nothing would then set its clock right again.
    let share = if serving.players.census.playing > 0 { serving.cx.vitals.reactions.playing_share } else { 1.0 };
    serving.replica.set_rate(now, TimeRate::from_percent((100.0 * share) as u8));
    if serving.replica.rate().is_slow() {
        serving.players.sweep.hold_fillers(now);
    }
}

/// Answers a packet whose inputs cannot be taken. On a full link, no state can be saved until the clients
/// have slowed down, so this waits for no commit. It says nothing of the player.
#[cold]
pub(super) fn tell_of_stall<G: Game>(serving: &mut Serving<G>, header: Header) {
    let (rate, now) = (serving.replica.rate(), serving.cx.env.now);
    if rate.is_slow()
        && let Some(connection) = serving.session(header.slot).connection
        && serving.local(header.slot).path.take_stall_notice(now)
    {
        let entropy = &mut serving.cx.io.entropy;
        serving.out.to_players.push(connection.address, |out| {
            Notice::Stalled(rate).write_answer(header.number, &connection.key, entropy, out)
        });
    }
}

