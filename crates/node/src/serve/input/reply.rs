//! Telling a client its state.

use std::time::Duration;

use surefoot_game::Game;
use surefoot_game::bytemuck::bytes_of;
use surefoot_wire::state::{Account, CompactSteps, Downlink, MAX_SEND_EVERY, Outgoing, Payload};
use surefoot_wire::{MAX_PACKET_BYTES, Slot, parts};

use super::client_path::ClientPath;
use super::hot_session::HotSession;
use super::player::Player;
use super::whole_states::{Recipient, Telling};
use crate::context::Context;
use crate::counters::{Count, Dropped};
use crate::health::pressure::Reactions;
use crate::io::outbox::CommandList;
use crate::replica::local::Stepper;
use crate::serve::serving::Serving;
use crate::serve::store::reads::Found;
use crate::settings::Replies;
use crate::state::log::LogOffset;
use crate::state::session::{Connection, Session};
use crate::time::interval::Interval;

/// Beyond their own shares, all of a leader's carried sessions together get half a megabyte a second.
const CARRIED_SURPLUS_BYTE_COST: Duration = Duration::from_micros(2);

/// Encrypts the session's state for its client, and holds it until the log so far is committed.
pub(in crate::serve) fn reply<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    write(serving, slot, None, false);
}

/// Encrypts the state with which a silent client's connection is about to be closed, and holds it
/// until the lease has been renewed too.
pub(in crate::serve) fn reply_in_farewell<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    serving.cx.renewal.await_renewal(serving.cx.env.now);
    write(serving, slot, None, true);
}

/// What a shard's answers have in common while it is at ease. Nearly all are then a few step codes.
#[derive(Clone, Copy)]
pub(super) struct UsualReplies {
    clock: u64,
    until: LogOffset,
}

impl UsualReplies {
    #[inline(always)]
    pub fn of<G: Game>(Serving { cx, replica, .. }: &Serving<G>) -> Option<UsualReplies> {
        let has_codes = cx.env.extrapolation != 0 && cx.env.settings.replies == Replies::Delta;
        let is_at_ease = !replica.rate().is_slow() && !cx.vitals.reactions.slows_sessions();
        (has_codes && is_at_ease)
            .then(|| UsualReplies { clock: replica.sessions.clock, until: replica.log.end() })
    }

    /// Makes the reply that [`write`] would, if that is a [`CompactSteps`]. Otherwise it does nothing.
    #[inline(always)]
    pub fn write<G: Game>(
        self,
        serving: &mut Serving<G>,
        slot: Slot,
        spare: Option<i8>,
    ) -> Option<()> {
        let Serving { players, replica, cx, epoch, out, .. } = serving;
        let session @ &Session { tick, fillers, .. } = replica.sessions.get(slot)?;
        let hot = &mut players.locals[usize::from(slot.0)].hot;
        let to =
            session.connection.as_ref().map(|it| &it.address).filter(|it| it.carrier.is_none())?;
        (session.marks.is_empty() && !hot.awaits_lease() && hot.can_expand(tick)).then_some(())?;
        let credit = session.credit(self.clock) as u8;
        let account = Account { tick, fillers, credit, spare, ..Account::default() };
        let (key, (codes, has_digest)) = (hot.short_tag_key(tick)?, hot.new_steps(tick)?);
        let reply =
            CompactSteps::new(account, *epoch, has_digest.then_some(session.digest), codes)?;
        players.pending.packet(
            (cx.env.now, &mut cx.replies),
            self.until,
            to,
            #[inline(always)]
            |out, unencrypted| reply.write(key, out, unencrypted),
        );
        hot.next_packet_number();
        *hot.reply_timer() = Interval::since(cx.env.now);
        hot.note_reply(tick);
        cx.io.count(Count::Replies);
        if out.command_lists.is_some() {
            players.pending.command_list(self.until, command_list(session));
        }
        Some(())
    }
}

/// Makes any reply. `spare` is for one that answers inputs.
#[inline(never)]
pub(super) fn write<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    spare: Option<i8>,
    is_farewell: bool,
) {
    let Some(player) = &mut serving.player(slot) else { return };
    if player.local.hot.awaits_lease() {
        return;
    }
    let can_expand = player.local.hot.can_expand(player.stepper.session.tick);
    let telling = if can_expand || is_farewell { Telling::InFull } else { choose_telling(player) };
    if telling == Telling::Withheld {
        return;
    }
    let Player { stepper, local, pending, cx, epoch, .. } = player;
    let (session, hot) = (&*stepper.session, &mut local.hot);
    let (Some(connection), Some(number)) = (&session.connection, hot.next_packet_number()) else {
        return;
    };
    *hot.reply_timer() = Interval::since(cx.env.now);
    let tick = session.tick;
    let (key, until) = (&connection.key, stepper.log_end());
    let policy = (cx.env.settings.replies, &cx.vitals.reactions);
    let bytes = pending.packet(
        (cx.env.now, &mut cx.replies),
        until,
        &connection.address,
        #[inline(always)]
        |out, unencrypted| {
            let mut news = None;
            let reply = outgoing(policy, stepper, hot, (spare, Telling::InFull), &mut news);
            if can_expand && reply.fits_short_header() {
                let short_tag_key = hot.short_tag_key(tick);
                if !short_tag_key
                    .is_some_and(|it| reply.write_compact(it, *epoch, out, unencrypted))
                {
                    reply.write_short_unencrypted(key, *epoch, out, unencrypted);
                }
            } else {
                // Passed to this call, the first would have to be in memory, and not in registers.
                std::hint::cold_path();
                outgoing(policy, stepper, hot, (spare, telling), &mut None)
                    .write(Downlink { key, epoch: *epoch, number }, out);
            }
        },
    );
    // An ordinary reply is written in place and costs nothing more. Any other is taken back.
    if (bytes > MAX_PACKET_BYTES || is_farewell || connection.address.carrier.is_some())
        && !requeue(player, number, is_farewell)
    {
        // It never leaves, so the next reply must tell all that this one would have.
        player.cx.io.counters.dropped[Dropped::CarriedTooMuch] += 1;
        return;
    }
    player.local.hot.note_reply(tick);
    player.cx.io.count(Count::Replies);
    if player.lists_commands {
        player.pending.command_list(until, command_list(player.stepper.session));
    }
}

/// Only a reply with a long header can be one that has to be whole.
#[cold]
fn choose_telling<G: Game>(Player { stepper, local, cx, .. }: &mut Player<G>) -> Telling {
    let (hot, replies) = (&local.hot, cx.env.settings.replies);
    let policy = (replies, &cx.vitals.reactions);
    let mut news = None;
    let Outgoing { account, payload, .. } =
        outgoing(policy, stepper, hot, (None, Telling::InFull), &mut news);
    if replies == Replies::Whole || !matches!(payload, Payload::Whole) {
        return Telling::InFull;
    }
    let confirmed = hot.has_state().then_some(hot.confirmed());
    // Only its leader's log has the news of the world that an earlier leader gave the player.
    let has_played_on = !local.whole_states.follows_login
        && cx.env.game.surroundings().is_none()
        && confirmed.is_some_and(|it| it.era() == account.tick.era());
    // After a crash, the last leader's final replies are lost to a large part of its players. Whole
    // states for them all would be a burst of a hundred times the usual bytes.
    let is_inherited = has_played_on && !hot.holds_first_tick();
    if is_inherited && !hot.wants_state() && stepper.session.marks.is_empty() {
        return Telling::AfterWhole;
    }
    let to = Recipient {
        confirmed,
        can_replay: hot.holds_first_tick() || has_played_on,
        wants_state: hot.wants_state(),
        is_slowed: account.skipped_ticks > 0,
    };
    local.whole_states.judge(cx.env.now, account.tick, to)
}

/// What a reply says. `news` is room for what the last one lacked.
#[inline(always)]
fn outgoing<'a, G: Game>(
    (replies, reactions): (Replies, &Reactions),
    stepper: &'a Stepper<G>,
    hot: &'a HotSession,
    (spare, telling): (Option<i8>, Telling),
    news: &'a mut Option<Payload<'a>>,
) -> Outgoing<'a> {
    let Session { tick, fillers, digest, ref marks, ref state, .. } = *stepper.session;
    // A digest is the shortest reply, however many steps it answers.
    let rate = stepper.rate;
    let send_every =
        if rate.is_slow() { MAX_SEND_EVERY } else { reactions.send_every(stepper.slot) };
    let replies = match replies {
        Replies::Delta if send_every > 1 => Replies::Digest,
        chosen => chosen,
    };
    let (credit, skipped_ticks) = (stepper.credit() as u8, send_every - 1);
    Outgoing {
        account: Account { tick, fillers, credit, spare, skipped_ticks, rate },
        marks,
        state: bytes_of(state),
        payload: match telling {
            Telling::AfterWhole => hot.payload_after_last(replies, (tick, digest), news),
            _ => hot.payload(replies, (tick, digest, marks), news),
        },
    }
}

/// Takes back the reply that has just been made, and queues its parts. Returns false if there is
/// no room for them on the way through a follower.
#[cold]
fn requeue<G: Game>(player: &mut Player<G>, number: u32, is_farewell: bool) -> bool {
    let Player { stepper, local, pending, cx, epoch, .. } = player;
    let Connection { key, address, .. } = stepper.session.connection.expect("it has a reply");
    let downlink = Downlink { key: &key, epoch: *epoch, number };
    let packets = parts::packets_for(pending.take_last_packet(&mut cx.replies), downlink);
    let (now, end) = (cx.env.now, stepper.log_end());
    let bytes = packets.iter().map(|packet| packet.len() as u32).sum();
    if is_farewell {
        packets
            .into_iter()
            .for_each(|it| pending.farewell((end, now), (stepper.session.id, address), it));
    } else if address.carrier.is_none() || take_room_for_reply(cx, &mut local.path, bytes) {
        packets.iter().for_each(|it| {
            _ = pending.packet((now, &mut cx.replies), end, &address, |out, _| out.extend(it))
        });
    } else {
        return false;
    }
    true
}

/// Whether a reply of so many bytes may go by way of a follower, which then counts as done.
/// A cheat can have whole states for the asking, and the log shares that link too.
fn take_room_for_reply<G: Game>(cx: &mut Context<G>, path: &mut ClientPath, bytes: u32) -> bool {
    path.take_carried_share(cx.env.now, bytes)
        || cx.budget.carried_replies.take(cx.env.now, CARRIED_SURPLUS_BYTE_COST * bytes)
}

/// Only the answer to a packet tells a client how far behind it is, so this does not delay one.
pub(in crate::serve) fn reply_unasked<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let timer = *serving.local(slot).hot.reply_timer();
    reply(serving, slot);
    *serving.local(slot).hot.reply_timer() = timer;
}

/// Says which commands the session's present state has, if the worker's caller wants to know.
#[inline]
pub(in crate::serve) fn list_commands<G: Game>(serving: &mut Serving<G>, found: &Found<G>) {
    if serving.out.command_lists.is_some() {
        let list = command_list(serving.session_of(found));
        serving.players.pending.command_list(serving.replica.log.end(), list);
    }
}

#[cold]
fn command_list<G: Game>(session: &Session<G>) -> CommandList {
    let log = session.commands().cloned().unwrap_or_default();
    CommandList { session: session.id, tick: session.tick, log }
}
