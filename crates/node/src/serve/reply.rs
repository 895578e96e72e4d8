//! Telling a client its state.

use surefoot_game::Game;
use surefoot_game::bytemuck::bytes_of;
use surefoot_wire::Slot;
use surefoot_wire::state::{Account, Downlink, Outgoing};

use super::serving::Serving;
use crate::counters::Count;
use crate::interval::Interval;

/// Seals the session's state for its client, and holds it until the log so far is committed.
#[inline]
pub(super) fn reply<G: Game>(serving: &mut Serving<G>, slot: Slot, spare: Option<i64>) {
    let Some(session) = serving.replica.sessions.get(slot) else { return };
    let local = &mut serving.players.locals[usize::from(slot.0)];
    let (Some(connection), Some(number)) = (&session.connection, local.next_packet_number()) else {
        return;
    };
    local.reply_timer = Interval::since(serving.cx.env.now);
    let reply = Outgoing {
        account: Account {
            tick: session.tick,
            fillers: session.fillers,
            credit: session.credit(serving.replica.sessions.clock) as u8,
            spare: spare.map(|spare| spare.clamp(i8::MIN.into(), i8::MAX.into()) as i8),
            skipped_ticks: serving.cx.vitals.controller.send_every(slot) - 1,
        },
        marks: &session.marks,
        state: bytes_of(&session.state),
        delta: local.delta().filter(|_| !serving.cx.env.settings.full_states),
    };
    let downlink = Downlink { key: &connection.key, epoch: serving.epoch, number };
    let write = |out: &mut _| reply.write(downlink, out);
    serving.players.pending.packet(
        serving.cx.env.now,
        serving.replica.log.end(),
        connection.address,
        write,
    );
    serving.cx.io.count(Count::Replies);
}
