//! Putting off the judgment of a state until the receipts of its commands have come.
//!
//! A reply lists only the newest few commands, a cheat may confirm marks unseen, and a read has no
//! marks at all. Then only a receipt says where a command was applied, and the receipt can come
//! long after the state. So from such a state on, all that the session's checker is told waits in
//! order, and is judged once the receipts are in. At an era's first step, a read's list of applied
//! commands stands for the receipts of those that the last era left pending.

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

/// Whether a state may wait for a receipt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Patience {
    Wait,
    /// A loss has been accepted since it arrived, so a receipt may now tell of another history.
    EndedByLoss,
    EndedWithTheRun,
}

pub(crate) struct Waiting<I> {
    /// Each with the number of losses that had been accepted when it was made.
    calls: Vec<(u32, Call<I>)>,
    pub patience: Patience,
}

impl<I> Waiting<I> {
    pub fn new() -> Self {
        Waiting { calls: Vec::new(), patience: Patience::Wait }
    }

    #[inline]
    pub fn has_begun(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Whether the state that waits first arrived before the last of so many accepted `losses`.
    pub fn began_before(&self, losses: u32) -> bool {
        self.calls.first().is_some_and(|(then, _)| *then < losses)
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
                let Reply { epoch, number, account, marks, form, since, payload } = reply.clone();
                let reply = Reply { epoch, number, account, marks, form, since, payload: &[] };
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
    /// The run is over. Judges the states that still wait for a receipt, as far as that can be done.
    pub fn finish(&mut self, audit: &mut Audit<G>) {
        self.resume(audit, Patience::EndedWithTheRun);
    }

    /// Makes the waiting calls again. Those from a state that still lacks a receipt wait anew.
    pub(crate) fn resume(&mut self, audit: &mut Audit<G>, patience: Patience) {
        for (losses, call) in std::mem::take(&mut self.waiting.calls) {
            self.waiting.patience =
                if losses < audit.losses_accepted { Patience::EndedByLoss } else { patience };
            match call {
                Call::Started(now, client) => self.client_started(audit, now, client),
                Call::Left(now, client, how) => self.client_left(audit, now, client, &how),
                Call::Input(sent, input) => _ = self.input_sent(audit, sent, &input),
                Call::Reply(now, client, server, reply, payload) => {
                    let reply = Reply { payload: &payload, ..reply };
                    self.client_event(
                        audit,
                        now,
                        client,
                        server,
                        &Event::Heard(&reply, None),
                        drop,
                    );
                }
                Call::Event(now, client, server, event) => {
                    self.client_event(audit, now, client, server, &event, drop);
                }
                Call::Predicted(client, tick) => self.predicted(audit, client, tick),
                Call::Read(asked, now, player) => {
                    self.read_back(audit, asked, now, player.as_ref());
                }
            }
        }
        self.waiting.patience = Patience::Wait;
    }
}
