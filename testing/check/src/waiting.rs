//! Putting off the judgment of a state until a leader has said which commands it has.
//!
//! A reply lists only the newest few commands, and a cheat may confirm marks unseen. The harness
//! must then read the player. Meanwhile all that clients send and receive waits in order.

use std::net::SocketAddr;

use surefoot_client::Event;
use surefoot_game::{Playtest, Tick, Time};
use surefoot_node::admin::Player;
use surefoot_wire::state::Reply;

use crate::{Audit, Checker, ClientId, Sent};

/// One call to a [`Checker`], with its arguments.
pub(crate) enum Call<I> {
    Started(Time, ClientId),
    Left(Time, ClientId, String),
    Input(Sent, I),
    /// The reply's payload is kept beside it.
    Reply(Time, ClientId, SocketAddr, Reply<'static>, Vec<u8>),
    Event(Time, ClientId, SocketAddr, Event<'static>),
    Predicted(ClientId, Tick),
    Read(Time, Time, Option<Player>),
}

pub(crate) struct Waiting<I> {
    /// Each with the number of losses that had been accepted when it was made.
    calls: Vec<(u32, Call<I>)>,
    /// Whether the run is over, so that nothing more will be told.
    pub is_over: bool,
}

impl<I> Waiting<I> {
    pub fn new() -> Self {
        Waiting { calls: Vec::new(), is_over: false }
    }

    #[inline]
    pub fn has_begun(&self) -> bool {
        !self.calls.is_empty()
    }

    #[cold]
    pub fn push<G>(&mut self, audit: &Audit<G>, call: Call<I>) {
        self.calls.push((audit.losses_accepted, call));
    }
}

impl<I> Call<I> {
    #[cold]
    pub fn of_event(now: Time, client: ClientId, server: SocketAddr, event: &Event) -> Self {
        let event = match *event {
            Event::Heard(reply, _) => {
                let (payload, reply) = (reply.payload, reply.with_payload(&[]));
                return Call::Reply(now, client, server, reply, payload.to_vec());
            }
            Event::Joined => Event::Joined,
            Event::Confirmed { tick, corrected } => Event::Confirmed { tick, corrected },
            Event::ProgressLost { confirmed, resumed } => {
                Event::ProgressLost { confirmed, resumed }
            }
            Event::Refused { why, retry_after } => Event::Refused { why, retry_after },
            Event::Ended(how) => Event::Ended(how),
        };
        Call::Event(now, client, server, event)
    }
}

impl<G: Playtest> Checker<G> {
    /// Whether a state cannot be judged until a read of the player says which commands it has.
    #[inline]
    pub fn awaits_commands(&self) -> bool {
        self.waiting.has_begun()
    }

    /// Whether a receipt has proved false of its era, and no read has accounted for that yet.
    pub fn doubts_a_receipt(&self) -> bool {
        self.check_doubted().is_err()
    }

    /// The run is over. A state whose commands are still untold now fails it.
    pub fn finish(&mut self, audit: &mut Audit<G>) {
        self.waiting.is_over = true;
        self.resume(audit);
        audit.judge(self.session(), self.saved().map_or(Tick(0), |it| it.0), self.check_doubted());
    }

    /// Makes the waiting calls again. Those from a state whose commands are still untold wait anew.
    pub(crate) fn resume(&mut self, audit: &mut Audit<G>) {
        let losses_now = audit.losses_accepted;
        for (losses_then, call) in std::mem::take(&mut self.waiting.calls) {
            // A loss excuses nothing that arrived before it was accepted.
            audit.losses_accepted = losses_then;
            match call {
                Call::Started(now, client) => self.client_started(audit, now, client),
                Call::Left(now, client, how) => self.client_left(audit, now, client, &how),
                Call::Input(sent, input) => self.input_sent(audit, sent, &input),
                Call::Reply(now, client, server, reply, payload) => {
                    let reply = reply.with_payload(&payload);
                    self.client_event(audit, now, client, server, &Event::Heard(&reply, None));
                }
                Call::Event(now, client, server, event) => {
                    self.client_event(audit, now, client, server, &event);
                }
                Call::Predicted(client, tick) => self.predicted(audit, client, tick),
                Call::Read(asked, now, player) => {
                    self.judge_read_back(audit, asked, now, player.as_ref());
                }
            }
        }
        audit.losses_accepted = losses_now;
    }
}
