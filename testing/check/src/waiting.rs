//! Putting off the judgment of a state until a leader has said which commands it has.
//!
//! A reply lists only the newest few commands, and a cheat may confirm marks unseen. The harness
//! must then read the player. Meanwhile all that clients send and receive waits in order.

use std::net::SocketAddr;

use surefoot_client::Event;
use surefoot_game::{Era, Playtest, Time};
use surefoot_node::commands::Receipt;

use crate::commands::{false_receipt, shown_again};
use crate::{Audit, Checker, ClientId};

/// One call to a [`Checker`], and the number of losses that had been accepted when it was made.
pub(crate) type Call<G> = (u32, Box<dyn FnOnce(&mut Checker<G>, &mut Audit<G>) + Send>);

impl<G: Playtest> Checker<G> {
    /// Whether a state cannot be judged until a read of the player says which commands it has.
    #[inline]
    pub fn awaits_commands(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a receipt has proved false of its era, unless that began with an import.
    pub fn doubts_a_receipt(&self) -> bool {
        self.chain.commands.iter().any(|it| !it.doubted.is_empty())
    }

    /// The run is over. A state whose commands are still untold now fails it.
    pub fn finish(&mut self, audit: &mut Audit<G>) {
        self.is_over = true;
        self.resume(audit);
        let mut doubted = self.chain.commands.iter().flat_map(|it| &it.doubted);
        if let Some(it) = doubted.find(|it| !self.chain.explains(&audit.game, it)) {
            audit.judge(self.session(), self.chain.tick, false_receipt(it.receipt));
        }
        let mut salvaged = self.chain.commands.iter().flat_map(|it| &it.salvaged);
        let is_false = |((key, era), _): &(&(u128, Era), _)| {
            audit.losses_accepted == 0 || !self.chain.may_have_salvaged(&audit.game, *key, *era)
        };
        if let Some((_, receipt)) = salvaged.find(is_false) {
            audit.judge(self.session(), self.chain.tick, false_receipt(*receipt));
        }
        let mut strayed = self.chain.commands.iter().flat_map(|it| it.strayed());
        let is_false = |(at, heir, past): &(Receipt, Era, Vec<_>)| {
            !self.chain.was_salvaged(&audit.game, at.tick, past, *heir)
        };
        if let Some((receipt, ..)) = strayed.find(is_false) {
            audit.judge(self.session(), self.chain.tick, false_receipt(receipt));
        }
        let lossless =
            self.chain.commands.as_ref().filter(|_| audit.has_only_restarts(self.session()));
        let excess = lossless.and_then(|it| it.find_excess());
        if let Some(tick) = self.chain.find_repeat(&audit.game).or(excess) {
            audit.judge(self.session(), tick, shown_again(tick));
        }
    }

    #[cold]
    pub(crate) fn wait(
        &mut self,
        audit: &Audit<G>,
        call: impl FnOnce(&mut Self, &mut Audit<G>) + Send + 'static,
    ) {
        self.waiting.push((audit.losses_accepted, Box::new(call)));
    }

    #[cold]
    pub(crate) fn wait_with_event(
        &mut self,
        audit: &Audit<G>,
        (now, client, server): (Time, ClientId, SocketAddr),
        event: &Event,
    ) {
        let event = match *event {
            Event::Heard(reply, _) => {
                let (payload, reply) = (reply.payload.to_vec(), reply.with_payload(&[]));
                return self.wait(audit, move |it, audit| {
                    let reply = reply.with_payload(&payload);
                    it.client_event(audit, now, client, server, &Event::Heard(&reply, None));
                });
            }
            Event::Joined => Event::Joined,
            Event::Confirmed { tick, corrected } => Event::Confirmed { tick, corrected },
            Event::ProgressLost { confirmed, resumed } => {
                Event::ProgressLost { confirmed, resumed }
            }
            Event::Refused { why, retry_after } => Event::Refused { why, retry_after },
            Event::Ended(how) => Event::Ended(how),
        };
        self.wait(audit, move |it, audit| it.client_event(audit, now, client, server, &event));
    }

    /// Makes the waiting calls again. Those from a state whose commands are still untold wait anew.
    pub(crate) fn resume(&mut self, audit: &mut Audit<G>) {
        let losses_now = audit.losses_accepted;
        for (losses_then, call) in std::mem::take(&mut self.waiting) {
            // A loss excuses nothing that arrived before it was accepted.
            audit.losses_accepted = losses_then;
            call(self, audit);
        }
        audit.losses_accepted = losses_now;
    }
}
