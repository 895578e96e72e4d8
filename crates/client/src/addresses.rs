//! The addresses at which this client has heard states, and which challenges it therefore answers.
//!
//! A stranger who copies our packets can pass its own challenges on to us. If our originals cannot
//! reach the owner, nothing there gives it away, and we find out only by hearing no states.

use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::Epoch;
use surefoot_wire::address::{AddressTag, Likeness};

/// A silence asks for each address in turn, for long enough to be invited there and to answer.
const TURN: Duration = Duration::from_millis(600);
/// A few states may be on their way to the last address when the owner moves them.
const LEAST_STATES: u32 = 25;
/// Invitations follow our probes, so the next one to the same address comes within this.
const INVITATION_LIFE: Duration = Duration::from_millis(400);
/// A way back to the owner that is not the login's may be a stranger's, and each try costs a search.
const DOUBT_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Addresses {
    /// The first login's, the last other that proved itself, the one before with the most states, and the
    /// latest. Each with its count of states.
    known: [(AddressTag, u32); 4],
    in_use: usize,
    last_move: (Epoch, u32),
    /// The last challenge for a wanted host, and for a wanted address: its order, and when it came.
    invitations: [Option<((Epoch, u32), Time)>; 2],
    doubts_until: Time,
}

impl Addresses {
    pub fn new(at_login: AddressTag) -> Addresses {
        let known = [(at_login, LEAST_STATES), (at_login, 0), (at_login, 0), (at_login, 0)];
        Addresses {
            known,
            in_use: 0,
            last_move: (Epoch(0), 0),
            invitations: [None; 2],
            doubts_until: Time(0),
        }
    }

    /// For a new login, which counts as a move. A stranger may have outrun it, and only an address
    /// from before can then bring the replies back.
    pub fn after_login(&self, at_login: AddressTag) -> Addresses {
        let mut addresses = Addresses::new(at_login);
        let [(_, at_first), others @ ..] = self.known;
        if at_first > LEAST_STATES || others.iter().any(|(_, states)| *states >= LEAST_STATES) {
            addresses.known = self.known;
            addresses.move_to(at_login);
        }
        addresses
    }

    #[inline]
    pub fn states_heard(&mut self, count: u32) {
        let states = &mut self.known[self.in_use].1;
        *states = states.saturating_add(count);
    }

    /// The login has been welcomed again, at `tag`. If no state has ever come to its first address,
    /// that may have been a stranger's.
    pub fn note_welcome(&mut self, tag: AddressTag) {
        if let (at_login, LEAST_STATES) = &mut self.known[0] {
            *at_login = tag;
        }
    }

    /// The address to ask for after so long a silence.
    pub fn wanted(&self, silence: Duration) -> AddressTag {
        let proven = self.known.iter().filter(|(_, states)| *states >= LEAST_STATES);
        let turn = (silence.as_millis() / TURN.as_millis()) as usize % proven.clone().count();
        proven.map(|(tag, _)| *tag).nth(turn).unwrap_or(AddressTag::NONE)
    }

    /// Notes a challenge for `tag` to a client that has heard nothing `since`. Returns false if it is
    /// a replay, or if we are being invited at an address more like the one that we want.
    pub fn admits(
        &mut self,
        (since, now): (Time, Time),
        tag: AddressTag,
        order: (Epoch, u32),
    ) -> bool {
        let better = match tag.likeness(self.wanted(now - since).abridged()) {
            Likeness::Unlike => 0,
            Likeness::SameHost => 1,
            Likeness::Same => 2,
        };
        if let Some(last) = self.invitations[..better].last_mut() {
            match *last {
                // The first may have been a copy, with a forged source.
                Some((newest, at)) if order == newest && now - at < INVITATION_LIFE => {}
                // Replays could otherwise keep a client that has moved from every true challenge.
                Some((newest, _)) if order <= newest => return false,
                _ => *last = Some((order, now)),
            }
        }
        let mut others = self.invitations[better..].iter().flatten();
        others.all(|(_, at)| *at <= since || now - *at >= INVITATION_LIFE)
    }

    /// Whether a client that a follower serves may try the direct path at `tag`. It then counts as tried.
    pub fn may_go_direct(&mut self, now: Time, tag: AddressTag) -> bool {
        if tag == self.known[0].0.abridged() {
            return true;
        }
        let may = now >= self.doubts_until;
        if may {
            self.doubts_until = now + DOUBT_FOR;
        }
        may
    }

    /// The owner says that the next states go to `tag`. Our answer to a challenge does not show that:
    /// it may have been a stranger's, which the owner has seen through.
    pub fn note_move(&mut self, tag: AddressTag, order: (Epoch, u32)) {
        if order > self.last_move {
            self.last_move = order;
            self.move_to(tag);
        }
    }

    fn move_to(&mut self, tag: AddressTag) {
        self.in_use = self.known.iter().position(|(it, _)| *it == tag).unwrap_or_else(|| {
            let [_, last, longest, latest] = &mut self.known;
            if latest.1 >= LEAST_STATES {
                *longest = std::cmp::max_by_key(*longest, *last, |it| it.1);
                *last = *latest;
            }
            *latest = (tag, 0);
            3
        });
    }
}
