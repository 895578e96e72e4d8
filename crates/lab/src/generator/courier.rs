//! Takes the crowd's commands to the HTTP API, as a studio's backend would, on threads that may
//! block.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use crossbeam_channel::Sender;
use surefoot_game::{Game, SessionId};
use surefoot_node::admin::{Failure, Request, RequestId, Response};
use surefoot_node::commands::Receipt;
use surefoot_server::api::Release;
use surefoot_server::{AdminClient, AdminError};

use super::thread::News;

const COURIERS: usize = 16;
/// After this, the crowd repeats the command under the same key, to a server that is well.
const PATIENCE: Duration = Duration::from_secs(1);

/// One request, and who wants the answer.
pub struct Errand {
    pub id: RequestId,
    pub session: SessionId,
    pub request: Request,
    pub answer_to: Sender<News>,
}

/// The threads end once every sender of errands is gone.
pub struct Couriers {
    pub errands: Sender<Errand>,
    admin: Arc<Mutex<AdminClient>>,
}

impl Couriers {
    pub fn start<G: Game>(admin: AdminClient) -> Couriers {
        let (errands, queue) = crossbeam_channel::unbounded::<Errand>();
        let admin = Arc::new(Mutex::new(admin));
        for _ in 0..COURIERS {
            let (queue, admin) = (queue.clone(), admin.clone());
            std::thread::spawn(move || {
                for errand in queue {
                    let admin = admin.lock().unwrap_or_else(PoisonError::into_inner).clone();
                    let response = carry::<G>(&admin.with_command_patience(PATIENCE), &errand);
                    let _ = errand.answer_to.send(News::Response(errand.id, response));
                }
            });
        }
        Couriers { errands, admin }
    }

    /// Sends later errands to another server.
    pub fn redirect(&self, admin: &AdminClient) {
        *self.admin.lock().unwrap_or_else(PoisonError::into_inner) = admin.clone();
    }
}

fn carry<G: Game>(admin: &AdminClient, errand: &Errand) -> Response {
    if let Request::Release { session, drop_commands } = errand.request {
        let released = admin.release(session, Release { drop_commands });
        return released.map_or(Response::Failed(Failure::Busy), |()| Response::Done);
    }
    let Request::Command { key, bytes, .. } = &errand.request else {
        return Response::Failed(Failure::Busy);
    };
    match admin.command(errand.session, &format!("{key:x}"), &bytes[..size_of::<G::Command>()]) {
        Ok(done) => Response::Commanded(Receipt { tick: done.tick, number: done.number }),
        Err(AdminError::Refused(status, _)) if status == 409 => {
            Response::Failed(Failure::TooManyCommands)
        }
        Err(_) => Response::Failed(Failure::Busy),
    }
}
