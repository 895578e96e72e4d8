//! Answering the studio's backend and operators.

use std::ops::RangeInclusive;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Era, Game, MAX_COMMAND_BYTES, SessionId};
use surefoot_wire::Slot;
use surefoot_wire::notice::Notice;

use super::Serving;
use super::cold_store::{Found, PendingOperation};
use crate::admin::{Failure, Player, Request, RequestId, Response};
use crate::commands::{MAX_PENDING_COMMANDS, Receipt};
use crate::counters::Count;
use crate::incident::Call;
use crate::replica::entry::{Change, Entry};
use crate::replica::session::Session;

const EXPORT_PAGE: usize = 256;

impl<G: Game> Serving<'_, G> {
    pub fn handle_request(&mut self, id: RequestId, request: Request) {
        if self.is_stalled() {
            return self.fail(id, Failure::Busy);
        }
        let players = match &request {
            Request::Read { session }
            | Request::Command { session, .. }
            | Request::Kick { session }
            | Request::Release { session, .. }
            | Request::Import { session, .. } => {
                return self.with_player(*session, PendingOperation::Request(id, request));
            }
            Request::Copy { .. } => unreachable!("the worker answers this itself"),
            Request::Export { after, .. } => return self.export(id, *after),
            Request::Quarantined { .. } => {
                let incidents =
                    self.replica.sessions.quarantine.incidents.values().cloned().collect();
                return self.respond(id, Response::Incidents(incidents));
            }
            Request::Survey { region, .. } => {
                self.inside(region).into_iter().map(|(slot, _)| self.player_in(slot)).collect()
            }
            Request::Glance { region, .. } => {
                let inside = self.inside(region).into_iter();
                let seen = |(slot, at)| (self.session(slot).id, self.session(slot).tick, at);
                return self.respond(id, Response::Positions(inside.map(seen).collect()));
            }
            Request::Suspects { .. } => {
                let struck = |slot: &Slot| self.leader.locals[usize::from(slot.0)].strikes > 0;
                self.online()
                    .map(|(slot, _)| slot)
                    .filter(struck)
                    .map(|it| self.player_in(it))
                    .collect()
            }
        };
        self.respond(id, Response::Players(players));
    }

    fn online(&self) -> impl Iterator<Item = (Slot, &Session<G>)> {
        self.replica.sessions.iter().filter(|(_, session)| session.connection.is_some())
    }

    /// The online players in a region, and their positions.
    fn inside(&mut self, region: &[RangeInclusive<i64>; 3]) -> Vec<(Slot, [i64; 3])> {
        let (mut inside, mut incidents) = (Vec::new(), Vec::new());
        for (slot, session) in self.online() {
            let position = || self.cx.game.position(&session.state);
            match self.cx.guard.run(session.id, Call::Position, position) {
                Ok(at) if region.iter().zip(&at).all(|(range, at)| range.contains(at)) => {
                    inside.push((slot, at));
                }
                Ok(_) => {}
                Err(incident) => incidents.push(*incident),
            }
        }
        incidents.into_iter().for_each(|incident| self.quarantine(incident));
        inside
    }

    /// A deposed leader may not know it yet. Committing one more entry shows that this one is not,
    /// so that even a read is never out of date.
    pub(super) fn respond(&mut self, id: RequestId, response: Response) {
        self.replica.record(self.cx, &Entry::Clock(0));
        self.leader.pending.response(self.replica.log.end(), id, response);
    }

    pub(super) fn finish_request(&mut self, id: RequestId, request: &Request, found: Found<G>) {
        let outcome = match (request, found) {
            (Request::Read { .. }, found) => Ok(Response::Players(match found {
                Found::InMemory(slot) => {
                    vec![with_commands(self.player_in(slot), self.session(slot))]
                }
                Found::Evicted(session) => vec![with_commands(self.player(session), session)],
                Found::New(_) => Vec::new(),
            })),
            (_, found) => {
                self.enter(found).ok_or(Failure::Busy).and_then(|slot| self.alter(slot, request))
            }
        };
        self.respond(id, outcome.unwrap_or_else(Response::Failed));
    }

    fn alter(&mut self, slot: Slot, request: &Request) -> Result<Response, Failure> {
        let (session, era) = (self.session(slot), self.replica.sessions.era);
        match *request {
            Request::Command { key, bytes, .. } => {
                return self.command(slot, key, bytes).map(Response::Commanded);
            }
            Request::Import { .. } if era < self.placement.era => return Err(Failure::Busy),
            Request::Import { ref state, ref commands, .. } => {
                let unseen = era > Era(0) && session.last_login_era < era;
                if !unseen || state.len() != size_of::<G::State>() || !commands.is_plausible() {
                    return Err(Failure::NotImportable);
                }
                // The API may have shown the present state. A repeated import changes nothing.
                if bytes_of(&session.state) != state {
                    self.change(slot, Change::SkipTick);
                    self.reset_local(slot);
                }
                self.change(slot, Change::Restore { state, commands: commands.clone().into() });
                let lost = self.session(slot).commands().map(|log| log.lost.clone());
                return Ok(Response::Imported(lost.unwrap_or_default()));
            }
            Request::Release { session, drop_commands } => {
                self.release_player(session, Some(slot), drop_commands);
            }
            _ => {
                let connection = session.connection;
                self.change(slot, Change::Kick);
                self.notify_when_committed(connection, &Notice::Kicked);
            }
        }
        Ok(Response::Done)
    }

    fn command(
        &mut self,
        slot: Slot,
        key: u128,
        bytes: [u8; MAX_COMMAND_BYTES],
    ) -> Result<Receipt, Failure> {
        let receipt = |it: &Session<G>| it.commands()?.receipt(key, it.tick);
        let session = self.session(slot);
        let has_room = session.commands().is_none_or(|it| it.pending.len() < MAX_PENDING_COMMANDS);
        if has_room && receipt(session).is_none() {
            self.change(slot, Change::Command { key, bytes });
            self.cx.count(Count::Commands);
        }
        receipt(self.session(slot)).ok_or(Failure::TooManyCommands)
    }

    /// Memory is read before the cold store, so a player who moves there meanwhile is not missed.
    fn export(&mut self, id: RequestId, after: Option<SessionId>) {
        let later = self.replica.sessions.iter().filter(|(_, session)| Some(session.id) > after);
        let in_memory = later
            .take(EXPORT_PAGE)
            .map(|(slot, it)| with_commands(self.player_in(slot), it))
            .collect();
        let read = self.cx.disk.scan(self.shard, self.replica.lineage, after, EXPORT_PAGE);
        self.scan(id, read, in_memory);
    }

    pub(super) fn finish_export(
        &mut self,
        id: RequestId,
        mut players: Vec<Player>,
        evicted: &[Session<G>],
    ) {
        players.extend(evicted.iter().map(|it| with_commands(self.player(it), it)));
        // The sort is stable, so of two versions the one from memory is kept.
        players.sort_by_key(|player| player.session);
        players.dedup_by_key(|player| player.session);
        players.truncate(EXPORT_PAGE);
        self.respond(id, Response::Players(players));
    }

    fn player_in(&self, slot: Slot) -> Player {
        let strikes = self.leader.locals[usize::from(slot.0)].strikes;
        Player { strikes, ..self.player(self.session(slot)) }
    }

    fn player(&self, session: &Session<G>) -> Player {
        Player {
            session: session.id,
            tick: session.tick,
            fillers: session.fillers,
            online: session.connection.is_some(),
            quarantined: self.replica.sessions.quarantine.holds(session.id),
            strikes: 0,
            commands: None,
            state: bytes_of(&session.state).to_vec(),
        }
    }
}

fn with_commands<G: Game>(player: Player, session: &Session<G>) -> Player {
    Player { commands: session.commands().cloned(), ..player }
}
