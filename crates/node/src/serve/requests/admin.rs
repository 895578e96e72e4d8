//! Answering the studio's backend and operators.

use std::ops::RangeInclusive;

use surefoot_game::{
    Era, Game, MAX_COMMAND_BYTES, MAX_STATE_BYTES, Migrated, Presence, SessionId, Time, WorldTime,
};
use surefoot_wire::view::view_key;
use surefoot_wire::{Key, Slot};

use super::shown::{exported, has_known_state, if_alive, in_full, player, player_in, state_of};
use super::{deletion, events, expiry, kick, restore_start};
use crate::admin::{Act, Failure, Player, Request, RequestId, Response};
use crate::commands::CommandLog;
use crate::counters::Count;
use crate::facts_head::FactsOffer;
use crate::incident::Call;
use crate::serve::input::reply::list_commands;
use crate::serve::serving::{Run, Serving};
use crate::serve::store::earlier_era;
use crate::serve::store::reads::{Found, Page, PendingOperation};
use crate::serve::{migration, quarantine};
use crate::state::done_acts::ActKey;
use crate::state::entry::{Change, Entry};
use crate::state::session::Session;
use crate::store::Op;

const EXPORT_PAGE: usize = 256;

fn must_wait<G: Game>(serving: &Serving<G>, request: &Request) -> bool {
    // An operator's word or a dry run waits for these, and may be needed before the world can open.
    let is_awaited = serving.cx.vitals.is_patching
        && matches!(
            request,
            Request::Era { .. } | Request::Residents { .. } | Request::FactsHead(_)
        );
    match request {
        _ if is_awaited => false,
        // The facts that its players wait for may need these very answers, or an operator's word that does.
        Request::FactsHead(_) | Request::Era { .. } | Request::LastWrite { .. } => {
            serving.takes_no_entries()
        }
        _ => serving.is_stalled(),
    }
}

pub(in crate::serve) fn handle_request<G: Game>(
    serving: &mut Serving<G>,
    id: RequestId,
    request: Request,
    run: Run<G>,
) {
    if must_wait(serving, &request) {
        return serving.say_busy(id);
    }
    let time = serving.cx.env.wall_clock.world_time(serving.cx.env.now);
    let response = match &request {
        Request::Read { session }
        | Request::Commands { session }
        | Request::ReadIfSmall { session }
        | Request::CommandsIfSmall { session }
        | Request::Once { session, .. }
        | Request::Command { session, .. }
        | Request::Receipt { session, .. }
        | Request::HoldKey { session, .. }
        | Request::Kick { session, .. }
        | Request::Bar { session, .. }
        | Request::GiveUpSteps { session }
        | Request::Delete { session, .. }
        | Request::Release { session, .. }
        | Request::Import { session, .. } => {
            return with_player(serving, *session, id, request, run);
        }
        Request::ExpiringCommand { session, .. } => {
            let Some(time) = time else {
                return serving.say_busy(id);
            };
            let (session, judged) = (*session, expiry::judge(serving, time, request));
            return with_player(serving, session, id, judged, run);
        }
        &Request::Events { after, limit, .. } => {
            return events::answer(serving, id, (after, limit), respond);
        }
        Request::CarryEvents { era, carried, may_be_late, .. } => {
            events::carry(serving, (*era, carried), *may_be_late)
        }
        Request::LogPosition { .. } | Request::Standing { .. } => {
            unreachable!("the shard answers these in any role")
        }
        Request::Export { after, .. } => return export(serving, id, *after),
        Request::Residents { after, .. } => residents(serving, *after),
        Request::Era { .. } => Response::Era(serving.replica.sessions.era),
        Request::LastWrite { .. } => Response::LastWrite(serving.replica.sessions.stored),
        &Request::FactsHead(offer) => take_offer(serving, offer),
        Request::Online { .. } => count_online(serving, false),
        Request::Visiting { .. } => count_online(serving, true),
        Request::Visitors { .. } => restore_start::visitors(serving),
        Request::Quarantined { .. } => Response::Incidents(quarantine::incidents(serving)),
        Request::Survey { region, .. } => {
            let inside = inside(serving, region);
            inside.iter().for_each(|(slot, _)| list_commands(serving, &Found::InMemory(*slot)));
            let players = inside.into_iter().map(|(slot, at)| (player_in(serving, slot), at));
            return respond(serving, id, Response::Surveyed(players.collect()));
        }
        Request::Glance { region, .. } => {
            let inside = inside(serving, region).into_iter();
            let seen = |(slot, at)| (serving.session(slot).id, serving.session(slot).tick, at);
            return respond(serving, id, Response::Positions(inside.map(seen).collect()));
        }
        Request::Presences { .. } => {
            let Some(time) = time else {
                return serving.say_busy(id);
            };
            let presences = presences(serving, time);
            return respond(serving, id, presences);
        }
        Request::Suspects { .. } => Response::Players(suspects(serving)),
    };
    respond(serving, id, response);
}

fn take_offer<G: Game>(serving: &mut Serving<G>, offer: FactsOffer) -> Response {
    let old = serving.replica.sessions.facts_head;
    let new = old.after(serving.placement.salvaged_in, offer);
    if new != old {
        serving.replica.record(&Entry::FactsHead(new.into()));
    }
    Response::FactsHead(new)
}

fn suspects<G: Game>(serving: &Serving<G>) -> Vec<Player> {
    let struck = |slot: &Slot| serving.players.local(*slot).strikes > 0;
    playing(serving).map(|(slot, _)| slot).filter(struck).map(|it| player_in(serving, it)).collect()
}

/// Finishes a request for one player: now if it is in memory, and otherwise once it has been read.
fn with_player<G: Game>(
    serving: &mut Serving<G>,
    session: SessionId,
    id: RequestId,
    request: Request,
    run: Run<G>,
) {
    if is_done(serving, &request) {
        return respond(serving, id, Response::DoneBefore);
    }
    if let Some(slot) = serving.find(session) {
        return run(serving, PendingOperation::Request(id, request), Found::InMemory(slot));
    }
    if let Some(slot) = serving.find_stranded(session) {
        let outcome = with_stranded(serving, slot, &request);
        return respond(serving, id, outcome.unwrap_or_else(Response::Failed));
    }
    // A read must not lift it, nor call it offline yet, nor keep it in memory by asking for its row.
    let is_early = matches!(request, Request::Read { .. } | Request::ReadIfSmall { .. })
        && earlier_era::hurry(serving, session);
    if is_early || !serving.fetch(session, PendingOperation::Request(id, request)) {
        serving.say_busy(id);
    }
}

fn is_done<G: Game>(serving: &Serving<G>, request: &Request) -> bool {
    let done = &serving.replica.sessions.done_acts;
    matches!(*request, Request::Once { key, .. } if done.contains(ActKey::of_kick_or_release(key)))
}

/// Only a request that would discard this player's state gives up its steps. That happens once its row
/// has been read, in [`earlier_era::settle`], and the request is then repeated.
fn with_stranded<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    request: &Request,
) -> Result<Response, Failure> {
    let session = serving.session(slot);
    let follows_loss = session.tick.era() < serving.replica.sessions.last_loss;
    match *request {
        Request::Release { .. } | Request::Once { act: Act::Release { .. }, .. } => {
            quarantine::replay_steps(serving, slot)?
        }
        Request::GiveUpSteps { .. } if !follows_loss => {
            return Err(Failure::Unreplayed(session.id));
        }
        Request::Delete { key, .. } if session.receipt(key).is_some() => return Ok(Response::Done),
        Request::GiveUpSteps { .. } | Request::Delete { .. } | Request::Import { .. } => {
            check_import(serving, request, &Found::InMemory(slot))?;
            serving.begin_fetch(serving.session(slot).id);
        }
        _ => return Err(Failure::Unreplayed(session.id)),
    }
    Err(Failure::Busy)
}

/// One whose state is unknown will never be written to the store, and must not hold up the restore
/// that would mend it.
fn count_online<G: Game>(serving: &Serving<G>, only_visitors: bool) -> Response {
    let counts = |slot: &Slot| {
        has_known_state(serving, *slot)
            && serving.is_online(*slot)
            && !(only_visitors && serving.players.local(*slot).stored.is_only_requested())
    };
    Response::Online(serving.replica.sessions.iter().map(|it| it.0).filter(counts).count() as u64)
}

/// Those for whom time passes. A cheat can play with no connection between its packets.
fn playing<'a, G: Game>(serving: &'a Serving<G>) -> impl Iterator<Item = (Slot, &'a Session<G>)> {
    serving.replica.sessions.iter().filter(|(_, session)| session.playing)
}

/// The online players in a region, and their positions.
fn inside<G: Game>(
    serving: &mut Serving<G>,
    region: &[RangeInclusive<i64>; 3],
) -> Vec<(Slot, [i64; 3])> {
    let (mut inside, mut incidents) = (Vec::new(), Vec::new());
    for (slot, session) in playing(serving) {
        let position = || serving.cx.env.game.position(&session.state);
        match serving.cx.env.guard.run(session.id, Call::Position, position) {
            Ok(at) if region.iter().zip(&at).all(|(range, at)| range.contains(at)) => {
                inside.push((slot, at));
            }
            Ok(_) => {}
            Err(incident) => incidents.push(*incident),
        }
    }
    incidents.into_iter().for_each(|incident| quarantine::quarantine(serving, incident));
    inside
}

fn presences<G: Game>(serving: &mut Serving<G>, time: WorldTime) -> Response {
    let (mut presences, mut incidents) = (Vec::new(), Vec::new());
    // Whoever has said goodbye is shown until it rests, but under a key that no client has.
    let nobodys = Key(serving.cx.io.entropy.bytes());
    for (_, session) in playing(serving) {
        let key = session.connection.as_ref().map_or(&nobodys, |it| &it.key);
        let game: &G = &serving.cx.env.game;
        let presence = || Presence::of(game, session.id, session.tick, &session.state);
        match serving.cx.env.guard.run(session.id, Call::Position, presence) {
            Ok(presence) => presences.push((presence, view_key(key).0)),
            Err(incident) => incidents.push(*incident),
        }
    }
    incidents.into_iter().for_each(|incident| quarantine::quarantine(serving, incident));
    Response::Presences(time, presences)
}

/// A deposed leader may not know it yet. Committing one more entry shows that this one is not,
/// so that even a read is never out of date.
pub(in crate::serve) fn respond<G: Game>(
    serving: &mut Serving<G>,
    id: RequestId,
    response: Response,
) {
    serving.replica.record(&Entry::Clock(0));
    // Views and maps ask many times a second, and confirm nothing to anybody. Events are asked for as
    // often, and like a playing client's states, they need only a lease that has not run out.
    let mut since = Time(0);
    if !matches!(response, Response::Presences(..) | Response::Positions(_) | Response::Events(_)) {
        since = serving.cx.env.now;
        serving.cx.renewal.await_renewal(since);
    }
    let until = (serving.replica.log.end(), since);
    serving.players.pending.response(until, id, response);
}

/// Only `resume::run` calls this.
pub(in crate::serve) fn answer<G: Game>(
    serving: &mut Serving<G>,
    id: RequestId,
    request: &Request,
    found: Found<G>,
) {
    // Two copies may have waited for the same row.
    if is_done(serving, request) {
        return respond(serving, id, Response::DoneBefore);
    }
    let (key, request) = match *request {
        Request::Once { session, key, act } => (Some(key), &act.on(session)),
        _ => (None, request),
    };
    let migrated_import = migration::of_import(serving, request, &found);
    let request = migrated_import.as_ref().unwrap_or(request);
    let outcome = match serving.session_of(&found).earlier_version() {
        Some(_) => carry_out_unmigrated(serving, request, found),
        None => carry_out(serving, request, found, None),
    };
    // This comes last, so that an act which a takeover cuts short is not taken for done.
    if let (Some(key), Ok(_)) = (key, &outcome) {
        serving.replica.record(&Entry::ActDone(ActKey::of_kick_or_release(key)));
    }
    respond(serving, id, outcome.unwrap_or_else(Response::Failed));
}

/// A player of an earlier version is migrated only for a request that needs its state or its pending commands.
fn carry_out_unmigrated<G: Game>(
    serving: &mut Serving<G>,
    request: &Request,
    found: Found<G>,
) -> Result<Response, Failure> {
    let is_needed = match request {
        Request::Read { .. } | Request::Command { .. } => true,
        // Pending commands outlive a restore.
        Request::Import { earlier_version: None, .. }
        | Request::Commands { .. }
        | Request::Receipt { .. } => serving.session_of(&found).has_pending_commands(),
        _ => false,
    };
    let attempt = if is_needed { migration::attempt(serving, &found) } else { Ok(None) };
    let session = serving.session_of(&found);
    match (request, attempt) {
        (
            Request::Read { .. } | Request::Commands { .. } | Request::Receipt { .. },
            Ok(Some(it)),
        ) => {
            // A question must leave the old state, which is the way back from a bad patch.
            let online = matches!(found, Found::InMemory(slot) if serving.is_online(slot));
            let mut copy = session.duplicate();
            copy.migrate(it.state, &it.commands);
            migration::log_losses(serving, found, &it)?;
            let mut response = carry_out(serving, request, Found::Evicted(&copy), None)?;
            if let Response::Players(players) = &mut response {
                players.iter_mut().for_each(|it| it.online = online);
            }
            Ok(response)
        }
        (Request::Read { .. }, Err(_)) => Err(Failure::Unmigrated(session.id)),
        // A backend that repeats a command must still be given its receipt.
        (&Request::Command { key, .. }, Err(_)) => {
            let (receipt, lineage) = session.receipt(key).ok_or(Failure::Unmigrated(session.id))?;
            Ok(Response::Commanded(receipt, lineage))
        }
        // This may be a command that the migration loses, sent again in its new form.
        (Request::Command { .. }, Ok(Some(migrated))) if migrated.commands.contains(&None) => {
            let slot = migration::enter(serving, found, Some(migrated)).ok_or(Failure::Busy)?;
            carry_out(serving, request, Found::InMemory(slot), None)
        }
        (_, attempt) => carry_out(serving, request, found, attempt.unwrap_or(None)),
    }
}

/// `migrated` is logged if the request brings the player into memory.
fn carry_out<G: Game>(
    serving: &mut Serving<G>,
    request: &Request,
    found: Found<G>,
    migrated: Option<Migrated<G>>,
) -> Result<Response, Failure> {
    match (request, found) {
        (&Request::Read { session } | &Request::GiveUpSteps { session }, Found::InMemory(slot))
            if !serving.session(slot).is_current() =>
        {
            Err(Failure::Unreplayed(session))
        }
        (Request::Read { .. }, found) => Ok(Response::Players(match found {
            Found::InMemory(slot) => {
                Vec::from_iter(if_alive(player_in(serving, slot), serving.session(slot)))
            }
            Found::Evicted(session) => Vec::from_iter(if_alive(player(serving, session), session)),
            Found::New(_) => Vec::new(),
        })),
        (Request::Commands { .. }, found) => {
            let commands = serving.session_of(&found).commands();
            Ok(Response::Commands(
                commands.cloned().unwrap_or_default().into(),
                serving.replica.sessions.last_loss,
            ))
        }
        (&Request::Receipt { key, .. }, found) => {
            let known = serving.session_of(&found).receipt(key).ok_or(Failure::UnknownKey);
            known.map(|(receipt, lineage)| Response::Commanded(receipt, lineage))
        }
        (&Request::HoldKey { key, ticks, .. }, found) => {
            expiry::hold_key(serving, found, key, ticks).map(|()| Response::Done)
        }
        (Request::GiveUpSteps { .. }, _) => Ok(Response::Done),
        (&Request::Bar { before_unix_ms, quarantined, .. }, found) => {
            kick::restore(serving, found, before_unix_ms, quarantined).map(|()| Response::Done)
        }
        // A request that changes nothing brings nobody into memory. That would lift the player into
        // the present era, where it outranks its row in a later copy of the store.
        (&Request::Command { key, .. }, ref found @ Found::Evicted(session))
            if let Some((receipt, lineage)) = session.receipt(key) =>
        {
            list_commands(serving, found);
            Ok(Response::Commanded(receipt, lineage))
        }
        (Request::Command { .. }, Found::Evicted(it)) if !has_room_for_command(it) => {
            Err(Failure::TooManyCommands)
        }
        (&Request::Delete { key, .. }, Found::Evicted(it)) if it.receipt(key).is_some() => {
            if it.is_deleted {
                quarantine::end_quarantine(serving, it.id);
            }
            Ok(Response::Done)
        }
        (&Request::Release { drop_commands, .. }, Found::Evicted(it) | Found::New(it))
            if !(drop_commands
                && serving.replica.sessions.quarantine.holds(it.id)
                && it.commands().is_some_and(|log| !log.pending.is_empty())) =>
        {
            quarantine::end_quarantine(serving, it.id);
            Ok(Response::Done)
        }
        (_, found) if repeats_unnamed_import(serving, request, serving.session_of(&found)) => {
            Ok(imported(serving.session_of(&found)))
        }
        (&Request::Command { key, .. }, found)
            if let session = serving.session_of(&found)
                && session.is_deleted
                && session.receipt(key).is_none() =>
        {
            deletion::enter_afresh(serving, found).and_then(|slot| alter(serving, slot, request))
        }
        (_, found) => check_import(serving, request, &found)
            .and_then(|()| migration::enter(serving, found, migrated).ok_or(Failure::Busy))
            .and_then(|slot| alter(serving, slot, request)),
    }
}

/// Judged before the player is brought into memory, which would make one who has never played.
fn check_import<G: Game>(
    serving: &Serving<G>,
    request: &Request,
    found: &Found<G>,
) -> Result<(), Failure> {
    let Request::Import { state, commands, after, since, earlier_version, .. } = request else {
        return Ok(());
    };
    let era = serving.replica.sessions.era;
    if era < serving.placement.era {
        return Err(Failure::Busy);
    }
    let session = serving.session_of(found);
    let allowed =
        session.last_login_era.max(session.oldest_import)..serving.replica.sessions.last_loss;
    let is_timely = allowed.contains(&after.unwrap_or(Era(0)))
        && !since.is_some_and(|it| restore_start::has_changed_since(session, it));
    let fits = match earlier_version {
        None => [0, size_of::<G::State>()].contains(&state.len()),
        Some(version) => {
            *version < serving.cx.env.cluster.game.version && state.len() <= MAX_STATE_BYTES
        }
    };
    let is_sound = fits && commands.is_plausible();
    let is_second =
        session.commands().is_some_and(|it| it.has_other_history(session.tick, era, commands));
    is_sound.then_some(()).ok_or(Failure::BadImport)?;
    (is_timely && !is_second).then_some(()).ok_or(Failure::NotImportable)
}

/// An import that names no restore bars all others of its kind, and so its own repeats too.
fn repeats_unnamed_import<G: Game>(
    serving: &Serving<G>,
    request: &Request,
    session: &Session<G>,
) -> bool {
    let Request::Import { state, commands, after: None, .. } = request else { return false };
    let era = serving.replica.sessions.last_loss;
    // A player whom the era spared has the same mark, and may happen to have the same state.
    let has_commands = session.commands().unwrap_or(&CommandLog::default()).includes(commands);
    session.oldest_import == era
        && session.last_login_era < era
        && state_of(session) == state
        && has_commands
}

fn imported<G: Game>(session: &Session<G>) -> Response {
    Response::Imported(session.commands().map(CommandLog::surely_lost).unwrap_or_default())
}

fn alter<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    request: &Request,
) -> Result<Response, Failure> {
    let session = serving.session(slot);
    match *request {
        Request::Delete { key, .. } => deletion::delete(serving, slot, key)?,
        Request::Kick { asked_unix_ms, .. } => kick::kick(serving, slot, asked_unix_ms)?,
        Request::Command { key, bytes, .. } => return command(serving, slot, key, bytes),
        Request::Import { tick, ref state, ref commands, after, earlier_version, .. } => {
            // The API may have shown the present state. A repeated import changes nothing.
            let changes_version = session.earlier_version() != earlier_version;
            let skips_tick = state_of(session) != state || changes_version;
            // `Change::Restore` takes a state that replaces a tombstone for a fresh start.
            let revives = session.is_deleted && !state.is_empty();
            // A player's pending commands are all of its state's version.
            if changes_version && session.has_pending_commands() {
                serving.change(slot, Change::DropCommands);
            }
            if revives {
                serving.change(slot, Change::ProgressLost);
            }
            if let &Request::Import { session, quarantined: true, .. } = request {
                quarantine::hold_restored(serving, session, earlier_version.is_some());
            }
            skips_tick.then(|| quarantine::follow_import(serving, request));
            kick::restore_oldest_token(serving, slot, request);
            let mut commands = commands.clone();
            commands.leave_era(tick);
            serving.change(slot, Change::Restore { skips_tick, state, commands, earlier_version });
            // This comes last, so that an import which a takeover cuts short can be repeated.
            let era = after.unwrap_or(serving.replica.sessions.last_loss);
            serving.change(slot, Change::BarImports(era));
            if skips_tick {
                serving.reset_local(slot);
            }
            return Ok(imported(serving.session(slot)));
        }
        Request::Release { drop_commands, .. } => {
            quarantine::release_player(serving, slot, drop_commands)?;
        }
        _ => unreachable!("no other request alters a player"),
    }
    Ok(Response::Done)
}

fn has_room_for_command<G: Game>(session: &Session<G>) -> bool {
    session.commands().is_none_or(|it| it.has_room(session.tick))
}

fn command<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    key: u128,
    bytes: [u8; MAX_COMMAND_BYTES],
) -> Result<Response, Failure> {
    let session = serving.session(slot);
    if has_room_for_command(session) && session.receipt(key).is_none() {
        serving.give_lineage(slot);
        serving.change(slot, Change::Command { key, bytes });
        serving.cx.io.count(Count::Commands);
    }
    list_commands(serving, &Found::InMemory(slot));
    let (receipt, lineage) = serving.session(slot).receipt(key).ok_or(Failure::TooManyCommands)?;
    Ok(Response::Commanded(receipt, lineage))
}

/// Memory is read before the store, so a player who moves there meanwhile is not missed.
fn in_memory<G: Game>(
    serving: &Serving<G>,
    after: Option<SessionId>,
) -> impl Iterator<Item = (SessionId, Result<Player, Failure>)> {
    let later = serving.replica.sessions.iter().filter(move |(_, it)| Some(it.id) > after);
    later.map(|(slot, it)| (it.id, exported(serving, slot)))
}

/// It leaves out those whose states are not known.
fn residents<G: Game>(serving: &Serving<G>, after: Option<SessionId>) -> Response {
    let known = in_memory(serving, after).filter_map(|(_, player)| player.ok());
    Response::Players(known.take(EXPORT_PAGE).collect())
}

fn export<G: Game>(serving: &mut Serving<G>, id: RequestId, after: Option<SessionId>) {
    let sessions = &serving.replica.sessions;
    let is_unsettled = |(slot, it)| sessions.awaits_its_row(it) && has_known_state(serving, slot);
    if !serving.may_read_store() || sessions.iter().any(is_unsettled) {
        return serving.say_busy(id);
    }
    let in_memory = in_memory(serving, after).take(EXPORT_PAGE).collect();
    let read = serving.ask_store(Op::Scan { after, limit: EXPORT_PAGE });
    serving.players.reads.await_page(id, read, in_memory);
}

pub(in crate::serve) fn finish_export<G: Game>(
    serving: &mut Serving<G>,
    id: RequestId,
    mut page: Page,
    evicted: &[Session<G>],
    unreadable: &[SessionId],
) {
    for stored in evicted {
        // One who has come into memory since the scan began may have moved on.
        let slot = serving.replica.sessions.find(stored.id);
        page.entry(stored.id).or_insert_with(|| match slot {
            Some(slot) => exported(serving, slot),
            None => Ok(in_full(player(serving, stored), stored)),
        });
    }
    for &id in unreadable {
        page.entry(id).or_insert(Err(Failure::Unreadable(id)));
    }
    let mut players = Vec::new();
    for entry in page.into_values().take(EXPORT_PAGE) {
        match entry {
            Ok(player) => players.push(player),
            Err(failure) if players.is_empty() => {
                return respond(serving, id, Response::Failed(failure));
            }
            Err(_) => break,
        }
    }
    respond(serving, id, Response::Players(players));
}
