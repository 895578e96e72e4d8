//! Noting tips on this server's disk, one write at a time.
//!
//! Each write is of the highest tip that anybody wants by then. With a write for each change, a slow disk's
//! queue would outgrow it, and no change would be noted in time.

use std::mem::take;

use futures::channel::oneshot;
use surefoot_types::facts_head::Tip;

use crate::{Host, Service};

#[derive(Default)]
pub(crate) struct Notes {
    highest: Tip,
    waiting: Vec<Wish>,
    /// To drop this wakes the task that writes.
    idle: Option<oneshot::Sender<()>>,
}

struct Wish {
    tip: Tip,
    again: bool,
    reply: oneshot::Sender<bool>,
}

impl<H: Host> Service<H> {
    /// See [`Host::note`]. The tip is written even if this call is given up.
    pub(crate) async fn note(&self, tip: Tip, again: bool) -> bool {
        if self.host.noted() >= Some(tip) && !again {
            return true;
        }
        let (reply, answer) = oneshot::channel();
        {
            let mut notes = self.notes.lock();
            notes.waiting.retain(|it| !it.reply.is_canceled());
            notes.waiting.push(Wish { tip, again, reply });
            (notes.highest, notes.idle) = (notes.highest.max(tip), None);
        }
        answer.await.unwrap_or(false)
    }

    pub(crate) async fn keep_noting(&self) {
        loop {
            let (idle, woken) = oneshot::channel();
            let (tip, mut served) = {
                let mut notes = self.notes.lock();
                notes.idle = Some(idle);
                (take(&mut notes.highest), take(&mut notes.waiting))
            };
            if !served.is_empty() {
                let is_noted = self.host.note(tip, served.iter().any(|it| it.again)).await;
                let is_covered = |it: &mut Wish| is_noted && it.tip <= tip && !it.again;
                served.extend(self.notes.lock().waiting.extract_if(.., is_covered));
                served.into_iter().for_each(|it| _ = it.reply.send(is_noted));
            }
            woken.await.ok();
        }
    }
}
