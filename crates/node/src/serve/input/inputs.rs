//! The main job: open a player's packet, check it, and step and log its new inputs.

use std::ops::ControlFlow;

use surefoot_game::bytemuck::bytes_of_mut;
use surefoot_game::{Game, Tick, Zeroable};
use surefoot_wire::Slot;
use surefoot_wire::input::{Header, Inputs, PROBE_BYTES, Report};
use surefoot_wire::lanes::Opened;
use surefoot_wire::notice::{BURST_PACKETS, Notice};
use surefoot_wire::state::{self, Downlink, PathChallenge};

use super::answers::Answers;
use super::client_path::NOTIFY_EVERY;
use super::hot_session::HotSession;
use super::lead::SUSPICIOUS_LEAD;
use super::owed::{self, DUE_STEPS};
use super::player::Player;
use super::{awaiting_lease, path, reply, slow_time};
use crate::context::Context;
use crate::counters::{Count, Dropped};
use crate::incident::Incident;
use crate::io::outbox::PlayerAddress;
use crate::serve::login::handshake;
use crate::serve::quarantine;
use crate::serve::serving::Serving;
use crate::settings::Replies;
use crate::state::entry::Change;

/// How an authentic packet has come.
struct Arrival {
    from: PlayerAddress,
    header: Header,
    packet_len: usize,
    /// Whether the client's link has lost several packets just before it.
    is_after_burst: bool,
    /// Whether its client must begin to wait for the lease.
    is_after_silence: bool,
}

/// The inner error is the packet's, and the outer one the game's.
type Stepped = Result<Result<(), Dropped>, Box<Incident>>;

/// Whether every packet for the shard needs to be [attended to](attend).
#[inline(always)]
pub fn is_unusual<G: Game>(serving: &Serving<G>) -> bool {
    serving.is_stalled() || serving.replica.is_clock_due(serving.cx.env.now)
}

/// Takes an Input or a Probe.
///
/// Their one path is compiled twice. The header that a game's clients mostly send leaves out nearly all
/// that can be unusual, so the `USUAL` copy has no checks for that.
#[inline(always)]
pub fn handle_packet<G: Game>(
    (serving, is_shard_unusual): (&mut Serving<G>, bool),
    answers: &mut Answers,
    from: &PlayerAddress,
    packet: &mut [u8],
    copy: Option<Opened>,
) -> Result<(), Dropped> {
    let header = Header::read(packet)?;
    match header.is_usual::<G>() && !is_shard_unusual && !answers.come_before(serving, header.slot)
    {
        true => handle_inputs::<G, true>((serving, false), answers, from, header, packet, copy),
        false => handle_any((serving, is_shard_unusual), answers, from, packet, copy),
    }
}

#[inline(never)]
fn handle_any<G: Game>(
    serving: (&mut Serving<G>, bool),
    answers: &mut Answers,
    from: &PlayerAddress,
    packet: &mut [u8],
    copy: Option<Opened>,
) -> Result<(), Dropped> {
    let header = Header::read(packet)?;
    if answers.come_before(serving.0, header.slot) {
        answers.make(serving.0);
    }
    handle_inputs::<G, false>(serving, answers, from, header, packet, copy)
}

/// The one path of every Input and Probe. Whatever is unusual about a packet is attended to at one
/// place, before its steps.
#[inline(always)]
fn handle_inputs<G: Game, const USUAL: bool>(
    (serving, is_shard_unusual): (&mut Serving<G>, bool),
    answers: &mut Answers,
    from: &PlayerAddress,
    header: Header,
    packet: &mut [u8],
    copy: Option<Opened>,
) -> Result<(), Dropped> {
    let (slot, now, packet_len) = (header.slot, serving.cx.env.now, packet.len());
    let our_route = serving.version.0 as u8;
    let mut player = serving.player(slot).ok_or(Dropped::UnknownSession)?;
    let (session, hot) = (&mut *player.stepper.session, &mut player.local.hot);
    let connection = session.connection.as_mut().ok_or(Dropped::UnknownSession)?;
    // Until a long header has named a route, short ones count as naming an old one.
    let (route, tick) = (hot.route().unwrap_or(!our_route), session.tick);
    let header = header.expand(connection.number_seen, tick, route);
    let missed = header.number.wrapping_sub(connection.number_seen).wrapping_sub(1);
    let mut inputs = match connection.open::<G>(header, packet, copy) {
        Err(Dropped::Replayed) => {
            std::hint::cold_path();
            step_overtaken(serving, header, packet)?;
            return path::handle_duplicate(serving, *from, header, packet);
        }
        opened => opened?,
    };
    hot.dialect.note_options(&inputs, &connection.key);
    let report = &{ inputs.report };
    // A new leader has not seen the old packets' numbers. But they name an old route, so a
    // replay cannot pass for a sign of life. A goodbye or a step happens once, so it always is one.
    if report.route == our_route || report.goodbye {
        hot.hear(now);
    }
    // What a new leader has missed went to the old one.
    let is_after_burst = missed >= BURST_PACKETS && hot.knows_leader();
    hot.note_header(header, report, missed);
    let is_after_silence = hot.count_unanswered(header, report, missed);
    if is_shard_unusual
        || is_after_silence
        || is_after_burst
        || hot.awaits_lease()
        || report.confirmed > Some(tick)
        || report.goodbye
        || report.is_unplayed
        || report.route != our_route
        || *from != connection.address
        || session.has_untold_loss
        || !session.marks.is_empty()
        || !hot.dialect.read_if_usual::<G>(&mut inputs, tick)
    {
        let arrival = Arrival { from: *from, header, packet_len, is_after_burst, is_after_silence };
        return handle_unusual(serving, answers, arrival, inputs);
    }
    note_report(player.cx, &mut player.local.hot, &inputs, tick);
    let stepped = step_packet::<G, USUAL>(&mut player, answers, (header, tick), inputs);
    conclude(serving, slot, stepped)
}

#[cold]
#[inline(never)]
fn handle_unusual<G: Game>(
    serving: &mut Serving<G>,
    answers: &mut Answers,
    arrival: Arrival,
    mut inputs: Inputs,
) -> Result<(), Dropped> {
    let (header, slot) = (arrival.header, arrival.header.slot);
    let tick = serving.session(slot).tick;
    serving.local(slot).hot.dialect.read(&mut inputs, tick);
    if attend(serving, arrival, inputs)?.is_break() {
        return Ok(());
    }
    let mut player = serving.player(slot).ok_or(Dropped::UnknownSession)?;
    let stepped = step_packet::<G, false>(&mut player, answers, (header, tick), inputs);
    conclude(serving, slot, stepped)
}

/// Steps a packet that found its session at `tick`, and lists it for an answer.
#[inline(always)]
fn step_packet<G: Game, const USUAL: bool>(
    player: &mut Player<G>,
    answers: &mut Answers,
    (header, tick): (Header, Tick),
    inputs: Inputs,
) -> Stepped {
    let (newest, horizon) =
        (inputs.newest(), player.stepper.session.tick + player.stepper.credit());
    let answered = newest.filter(|newest| !header.probe && newest.era() == tick.era());
    let spare = answered.map(|it| horizon.0.wrapping_sub(it.0).cast_signed());
    let lead =
        if newest > Some(horizon + SUSPICIOUS_LEAD) { Err(Dropped::NoCredit) } else { Ok(()) };
    let stepped = step_inputs::<G, USUAL>(player, inputs)?;
    let reached = player.stepper.session.tick;
    let spare = spare.map(|it| state::spare(it, newest > Some(reached)));
    let (has_stepped, hot) = (reached > tick, &mut player.local.hot);
    if has_stepped {
        hot.hear(player.cx.env.now);
    }
    answers.add((header.slot, hot), has_stepped, spare);
    Ok(stepped.and(lead))
}

#[inline(always)]
fn conclude<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    stepped: Stepped,
) -> Result<(), Dropped> {
    match stepped {
        Ok(Ok(())) => Ok(()),
        Ok(Err(Dropped::NoCredit)) => note_lead(serving, slot),
        Ok(Err(why)) => strike(serving, slot, why),
        Err(incident) => {
            std::hint::cold_path();
            quarantine::quarantine(serving, *incident);
            Ok(())
        }
    }
}

/// Does all that only some packets need, and says whether this one goes on to its steps.
#[cold]
fn attend<G: Game>(
    serving: &mut Serving<G>,
    Arrival { from, header, packet_len, is_after_burst, is_after_silence }: Arrival,
    inputs: Inputs,
) -> Result<ControlFlow<()>, Dropped> {
    let (slot, report) = (header.slot, inputs.report);
    let session = serving.session(slot);
    let (tick, is_at_home) =
        (session.tick, session.connection.is_some_and(|it| it.address == from));
    let is_news = session.has_untold_loss && report.confirmed >= Some(tick.era().first_tick())
        || session.marks.iter().any(|it| Some(it.last()) <= report.confirmed);
    if is_after_burst {
        tell_of_burst(serving, slot);
    }
    // The state that a client waits for must hold no input that came after it began to wait.
    let was_waiting = serving.local(slot).hot.awaits_lease();
    if is_after_silence {
        awaiting_lease::add(serving, slot);
    }
    if report.confirmed > Some(tick) {
        if serving.local(slot).hot.has_state() {
            strike(serving, slot, Dropped::FromTheFuture)?;
        }
        // It may hold a state of the cluster that this one has replaced, until it gets one of ours.
        awaiting_lease::add(serving, slot);
        return Err(Dropped::FromTheFuture);
    }
    // A goodbye is sent once, and lessens the load. But it would change a player who has been saved.
    let is_stalled = serving.is_stalled() && (!report.goodbye || serving.is_closed());
    if is_stalled || (was_waiting && !report.goodbye) {
        slow_time::tell_of_stall(serving, slot, slow_time::ANSWER_EVERY);
        return Err(Dropped::Uncommitted);
    }
    if let Some(confirmed) = report.confirmed.filter(|_| is_news) {
        serving.change(slot, Change::Confirm(confirmed));
    }
    if report.goodbye {
        handshake::close(serving, slot, Change::Hangup);
        let may_step = inputs.newest() > Some(tick) && !was_waiting;
        let taken = if may_step { take_last_inputs(serving, slot, inputs) } else { Ok(()) };
        return taken.map(ControlFlow::Break);
    }
    if !is_at_home || report.route != serving.version.0 as u8 {
        correct_path(serving, header, from, &report, packet_len);
    }
    note_report(serving.cx, &mut serving.players.locals[usize::from(slot.0)].hot, &inputs, tick);
    serving.replica.record_clock(serving.cx);
    Ok(fill_unplayed(serving, slot, &report))
}

/// A goodbye is never repeated, so all of its inputs are owed, however long they must wait.
fn take_last_inputs<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    inputs: Inputs,
) -> Result<(), Dropped> {
    serving.replica.record_clock(serving.cx);
    let mut player = serving.player(slot).ok_or(Dropped::UnknownSession)?;
    let (newest, unpacked) = owed::hold_inputs(&mut player, inputs);
    // A stalled shard makes no step. The sweep then finds the debt.
    player.local.debt.iter_mut().for_each(|it| it.until = it.until.max(newest));
    if !serving.is_stalled() {
        _ = owed::owe_steps(serving, slot, newest);
    }
    unpacked
}

/// Notes what the client says that it holds and can decode. It must not be ahead of `tick`.
#[inline(always)]
fn note_report<G: Game>(cx: &Context<G>, hot: &mut HotSession, inputs: &Inputs, tick: Tick) {
    let theirs = inputs.extrapolation.filter(|_| cx.env.settings.replies != Replies::Whole);
    let decodes_steps = theirs.map(|theirs| theirs != 0 && theirs == cx.env.extrapolation);
    hot.note_report(&inputs.report, decodes_steps, tick);
}

/// Steps the inputs of an Input that was overtaken, since the later packets may have had no room for
/// them. A stranger may have held it back, so nothing else in it is heeded, and it is no sign of life.
#[cold]
fn step_overtaken<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    packet: &[u8],
) -> Result<(), Dropped> {
    let (slot, hot) = (header.slot, &serving.players.local(header.slot).hot);
    let Some(connection) = serving.session(slot).connection else { return Ok(()) };
    let behind = connection.number_seen - header.number;
    if header.probe || !hot.awaits_overtaken(behind) || hot.awaits_lease() || serving.is_stalled() {
        return Ok(());
    }
    let (tick, mut packet) = (serving.session(slot).tick, packet.to_vec());
    let Ok(mut inputs) = header.open(&mut packet, &connection.key, size_of::<G::Input>()) else {
        return Ok(());
    };
    serving.local(slot).hot.note_overtaken_opened(behind);
    serving.local(slot).hot.dialect.read(&mut inputs, tick);
    if inputs.report.confirmed > Some(tick) {
        return Ok(());
    }
    let stepped = step_unanswered(serving, slot, inputs);
    if serving.session(slot).tick > tick {
        reply::reply_unasked(serving, slot);
    }
    stepped
}

/// Steps more inputs of a session's latest packet, whose turn had ended. Returns whether any are left.
#[cold]
pub fn resume_packet<G: Game>(serving: &mut Serving<G>, packet: &[u8]) -> Result<bool, Dropped> {
    let header = Header::read(packet)?;
    let (slot, is_stalled, route) = (header.slot, serving.is_stalled(), serving.version.0 as u8);
    let player = serving.player(slot).ok_or(Dropped::UnknownSession)?;
    let (session, awaits_lease) = (&*player.stepper.session, player.local.hot.awaits_lease());
    let (tick, mut packet) = (session.tick, packet.to_vec());
    let Some(connection) = session.connection.filter(|_| !is_stalled && !awaits_lease) else {
        return Ok(false);
    };
    let header = header.expand(connection.number_seen, tick, route);
    let mut inputs = header.open(&mut packet, &connection.key, size_of::<G::Input>()).ok();
    inputs.iter_mut().for_each(|it| player.local.hot.dialect.read(it, tick));
    let Some(inputs) = inputs.filter(|it| it.newest() > Some(tick)) else { return Ok(false) };
    let newest = inputs.newest();
    step_unanswered(serving, slot, inputs)?;
    let reached = serving.session(slot).tick;
    let has_more = reached > tick && Some(reached) < newest;
    // It may have been quarantined.
    if !has_more && serving.session(slot).connection.is_some() {
        reply::reply_unasked(serving, slot);
    }
    Ok(has_more)
}

/// Steps the inputs of a packet that gets no reply of its own.
#[cold]
fn step_unanswered<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    inputs: Inputs,
) -> Result<(), Dropped> {
    serving.replica.record_clock(serving.cx);
    if fill_unplayed(serving, slot, &inputs.report).is_break() {
        return Ok(());
    }
    let mut player = serving.player(slot).ok_or(Dropped::UnknownSession)?;
    let stepped = step_inputs::<G, false>(&mut player, inputs);
    stepped.map_err(|incident| quarantine::quarantine(serving, *incident)).unwrap_or(Ok(()))
}

/// Steps the inputs that are for the session's next ticks, as far as its credit goes. The client
/// will send the rest again. Only a few are stepped here, and more are a [backlog](take_backlog).
#[inline(always)]
fn step_inputs<G: Game, const USUAL: bool>(player: &mut Player<G>, mut inputs: Inputs) -> Stepped {
    let session = &*player.stepper.session;
    // After a gap nothing is stepped. The reply shows it, by a spare that is less than the credit.
    let Some(base) = inputs.report.base().filter(|base| *base <= session.tick) else {
        return Ok(hold_beyond_gap(&mut player.reborrow(), inputs));
    };
    let repeated = session.tick.since(base);
    let count = repeated.saturating_add(player.stepper.credit()).min(inputs.count.into());
    if count <= repeated || !session.can_take_input() {
        return Ok(Ok(()));
    }
    if count - repeated > DUE_STEPS {
        return take_backlog(&mut player.reborrow(), inputs);
    }
    let mut input = G::Input::zeroed();
    for nth in 0..count {
        if let Err(why) = inputs.unpack_next(bytes_of_mut(&mut input)) {
            return Ok(Err(why.into()));
        }
        if nth >= repeated {
            let has_stepped = match USUAL {
                true => player.step_in_line::<true>(Some(&input)),
                false => player.step(Some(&input)),
            };
            if !has_stepped? {
                break;
            }
            player.cx.io.count(Count::Inputs);
        }
    }
    Ok(Ok(()))
}

#[cold]
#[inline(never)]
fn take_backlog<G: Game>(player: &mut Player<G>, inputs: Inputs) -> Stepped {
    let (tick, (newest, unpacked)) =
        (player.stepper.session.tick, owed::hold_inputs(player, inputs));
    // A client that has not heard of the slowed time would spend its whole bank at once, and the log would carry that.
    let until = if player.stepper.rate.is_slow() { newest.min(tick + DUE_STEPS) } else { newest };
    owed::owe(player, until, DUE_STEPS).map(|()| unpacked)
}

/// The inputs before these may be held, or be owed as fillers. A goodbye may follow, and repeats none.
#[cold]
#[inline(never)]
fn hold_beyond_gap<G: Game>(player: &mut Player<G>, inputs: Inputs) -> Result<(), Dropped> {
    if player.local.debt.is_some() { owed::hold_inputs(player, inputs).1 } else { Ok(()) }
}

/// Fills the ticks for which the client says that it has no inputs.
fn fill_unplayed<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    report: &Report,
) -> ControlFlow<()> {
    let session = serving.session(slot);
    let unplayed =
        report.base().filter(|_| report.is_unplayed).map_or(0, |it| it.since(session.tick));
    let until = session.tick + unplayed.min(session.credit(serving.replica.sessions.clock));
    owed::owe_steps(serving, slot, until)
}

/// Only the owner can tell packets that a link has lost from those that a failover or an overload did.
#[cold]
fn tell_of_burst<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let now = serving.cx.env.now;
    if serving.cx.vitals.reactions.is_calm
        && let Some(connection) = serving.session(slot).connection
        && serving.local(slot).path.take_burst_notice(now)
    {
        let write =
            |out: &mut _| Notice::Burst.write(&connection.key, &mut serving.cx.io.entropy, out);
        serving.out.to_players.push(connection.address, write);
    }
}

/// The client is at a new address, or has an old route.
#[cold]
fn correct_path<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    from: PlayerAddress,
    report: &Report,
    packet_len: usize,
) {
    let slot = header.slot;
    let Some(mut connection) = serving.session(slot).connection else { return };
    let response = path::expected_response(serving, from, &connection.key);
    if from != connection.address {
        let has_responded = report.path_response == Some(response);
        path::handle_stray(serving, header, (connection.address, from), has_responded);
        if has_responded {
            path::reclaim(serving, header, from, report);
            return;
        }
    }
    let now = serving.cx.env.now;
    let may_answer = match header.probe && path::is_other_relay(from, connection.address) {
        true => serving.local(slot).path.take_probe_answer(now),
        false => connection.notice_timer.fire(now, NOTIFY_EVERY),
    };
    if !may_answer {
        return;
    }
    // Anybody can copy a packet and send it from elsewhere. So a new address gets no state
    // until it has answered, and never more bytes than it sent.
    let (key, mut packet) = (&connection.key, Vec::new());
    let has_old_route = report.route != serving.version.0 as u8;
    if has_old_route && (from == connection.address || packet_len >= PROBE_BYTES) {
        let route = serving.route_for(from);
        Notice::Route(route).write_answer(
            header.number,
            key,
            &mut serving.cx.io.entropy,
            &mut packet,
        );
    } else if let Some(number) = serving.local(slot).hot.next_packet_number() {
        PathChallenge(response).write(Downlink { key, epoch: serving.epoch, number }, &mut packet);
    }
    let path = &mut serving.local(slot).path;
    if from != connection.address && !path.pay_for_answer(from, packet_len, packet.len()) {
        return;
    }
    if let Some(session) = serving.replica.sessions.get_mut(slot) {
        session.connection = Some(connection);
    }
    serving.out.to_players.push(from, |out| out.append(&mut packet));
}

#[cold]
fn note_lead<G: Game>(serving: &mut Serving<G>, slot: Slot) -> Result<(), Dropped> {
    let tick = serving.session(slot).tick;
    match serving.local(slot).lead.extend_to(tick) {
        true => strike(serving, slot, Dropped::NoCredit),
        false => Err(Dropped::NoCredit),
    }
}

/// Strikes are only reported. What to do about them is the studio's choice.
#[cold]
fn strike<G: Game>(serving: &mut Serving<G>, slot: Slot, why: Dropped) -> Result<(), Dropped> {
    let local = serving.local(slot);
    local.strikes = local.strikes.saturating_add(1);
    serving.cx.io.count(Count::Strikes);
    Err(why)
}
