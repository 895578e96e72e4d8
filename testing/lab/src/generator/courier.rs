//! Takes the crowd's commands and reads to the HTTP API, as a studio's backend would, on threads that may
//! block.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use surefoot_game::{Game, SessionId};
use surefoot_node::admin::{Failure, Player, Request, RequestId, Response};
use surefoot_node::commands::CommandLog;
use surefoot_server::api::{self, Release};
use surefoot_server::{AdminClient, AdminError};

use super::news::News;

const COURIERS: usize = 16;
/// After this, the crowd repeats the command under the same key, to a server that is well.
const PATIENCE: Duration = Duration::from_secs(1);
const READS_PER_REQUEST: usize = 512;
/// A large crowd is read just as it has left, while the player store is taking all of it in.
const PATIENCE_PER_READ: Duration = Duration::from_millis(10);

/// The crowd's idempotency keys, by the hashes under which the API lists them.
type Keys = Mutex<HashMap<u128, u128>>;

/// One request, and who wants the answer.
pub struct AdminCall {
    pub id: RequestId,
    pub session: SessionId,
    pub request: Request,
    pub answer_to: Sender<News>,
}

/// Where admin calls are handed in. Reads have a queue of their own, so that none holds a command
/// up.
#[derive(Clone)]
pub struct AdminCalls {
    commands: Sender<AdminCall>,
    reads: Sender<AdminCall>,
}

impl AdminCalls {
    pub fn send(&self, admin_call: AdminCall) {
        let is_read = matches!(admin_call.request, Request::Read { .. });
        let _ = if is_read { &self.reads } else { &self.commands }.send(admin_call);
    }
}

/// The threads end once every sender of admin calls is gone.
pub struct Couriers {
    pub admin_calls: AdminCalls,
    admin: Arc<Mutex<AdminClient>>,
}

impl Couriers {
    pub fn start<G: Game>(admin: AdminClient) -> Couriers {
        let (commands, queue) = crossbeam_channel::unbounded::<AdminCall>();
        let (admin, keys) = (Arc::new(Mutex::new(admin)), Arc::<Keys>::default());
        for _ in 0..COURIERS {
            let (queue, admin, keys) = (queue.clone(), admin.clone(), keys.clone());
            std::thread::spawn(move || {
                for admin_call in queue {
                    let admin = admin.lock().unwrap_or_else(PoisonError::into_inner).clone();
                    let response =
                        carry::<G>(&admin.with_command_patience(PATIENCE), &admin_call, &keys);
                    let _ = admin_call.answer_to.send(News::Response(admin_call.id, response));
                }
            });
        }
        let (reads, queue) = crossbeam_channel::unbounded();
        let reader = admin.clone();
        std::thread::spawn(move || read_in_bulk(&queue, &reader, &keys));
        Couriers { admin_calls: AdminCalls { commands, reads }, admin }
    }

    /// Sends later admin calls to another server.
    pub fn redirect(&self, admin: &AdminClient) {
        *self.admin.lock().unwrap_or_else(PoisonError::into_inner) = admin.clone();
    }
}

fn read_in_bulk(queue: &Receiver<AdminCall>, admin: &Mutex<AdminClient>, keys: &Keys) {
    let answer = |admin_call: AdminCall, it| {
        drop(admin_call.answer_to.send(News::Response(admin_call.id, it)))
    };
    while let Ok(first) = queue.recv() {
        let batch = std::iter::once(first).chain(queue.try_iter()).take(READS_PER_REQUEST);
        let batch: Vec<_> = batch.collect();
        let sessions: Vec<_> = batch.iter().map(|admin_call| admin_call.session).collect();
        let admin = admin.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let patience = PATIENCE + PATIENCE_PER_READ * sessions.len() as u32;
        let Ok(found) = admin.with_command_patience(patience).players(&sessions) else {
            // A shard may be stalled, and then all that has queued up would wait in vain too.
            let waiting = batch.into_iter().chain(queue.try_iter());
            waiting.for_each(|admin_call| answer(admin_call, Response::Failed(Failure::Busy)));
            continue;
        };
        let mut found = found.into_iter().peekable();
        for admin_call in batch {
            let player = found.next_if(|player| player.session == admin_call.session);
            let player = player.map(|it| saved(it, keys));
            answer(admin_call, Response::Players(player.into_iter().collect()));
        }
    }
}

fn saved(player: api::Player, keys: &Keys) -> Player {
    let mut commands = player.commands.as_ref().map(CommandLog::from);
    let keys = keys.lock().unwrap_or_else(PoisonError::into_inner);
    for (hash, _) in commands.iter_mut().flat_map(|log| &mut *log.applied) {
        *hash = keys.get(hash).copied().unwrap_or(*hash);
    }
    let api::Player { session, tick, fillers, online, quarantined, strikes, state, .. } = player;
    Player {
        earlier_version: None,
        barred_before_unix_ms: 0,
        oldest_token_unix_ms: 0,
        session,
        tick,
        fillers,
        online,
        quarantined,
        strikes,
        state,
        commands,
    }
}

fn carry<G: Game>(admin: &AdminClient, admin_call: &AdminCall, keys: &Keys) -> Response {
    if let Request::Release { session, drop_commands } = admin_call.request {
        let released = admin.release(session, Release { drop_commands, accept_loss: false });
        return released.map_or(Response::Failed(Failure::Busy), |()| Response::Done);
    }
    let Request::Command { key, bytes, .. } = &admin_call.request else {
        return Response::Failed(Failure::Busy);
    };
    let text = format!("{key:x}");
    keys.lock().unwrap_or_else(PoisonError::into_inner).insert(api::hash_key(&text), *key);
    match admin.command(admin_call.session, &text, &bytes[..size_of::<G::Command>()]) {
        Ok(done) => Response::Commanded(done.into(), done.lineage.unwrap_or_default()),
        Err(AdminError::Refused(status, _)) if status == 409 => {
            Response::Failed(Failure::TooManyCommands)
        }
        Err(_) => Response::Failed(Failure::Busy),
    }
}
