//! Who is behind each ticket, and how far they are trusted.
//!
//! A relay can check no credential, so it takes the servers' word: they send states only to an
//! address that has proved itself. Until then an address is a *stranger*. Strangers share one
//! ration and push only each other out, so no flood of them can touch a *player*.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::bundle::{TICKET_LIMIT, Ticket};
use surefoot_wire::{Entropy, Kind};

use crate::Limits;
use crate::counters::{Count, Counters, Dropped};

/// A ticket lasts this long after its last state. A server closes a silent session sooner.
type Ration = surefoot_game::Ration<250>;

const TICKET_LIFE: Duration = Duration::from_secs(10);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A sealed answer shows that a stranger has a credential. This many of its packets then pass
/// outside the shared ration, so that a flood cannot stall a handshake half-way.
const PASSES_PER_ANSWER: u8 = 32;

pub(crate) struct Tickets<P> {
    /// An attacker picks these keys, so they get the standard library's stronger hash.
    by_address: HashMap<P, Ticket>,
    holders: foldhash::HashMap<Ticket, Holder<P>>,
    /// The latest tickets issued, oldest first. One that drops off as a stranger's is withdrawn.
    latest: VecDeque<Ticket>,
    players: usize,
    limits: Limits,
    packet_cost: Duration,
    stranger_cost: Duration,
    strangers_ration: Ration,
    swept_at: Time,
    entropy: Entropy,
}

struct Holder<P> {
    address: P,
    standing: Standing,
    ration: Ration,
    renewed_at: Time,
}

#[derive(Clone, Copy)]
enum Standing {
    Stranger { unanswered_bytes: u32, was_answered: bool, passes: u8 },
    Player,
}

impl<P: Copy + Eq + Hash> Tickets<P> {
    pub fn new(limits: Limits, entropy: Entropy) -> Self {
        Tickets {
            by_address: HashMap::new(),
            holders: Default::default(),
            latest: VecDeque::new(),
            players: 0,
            limits,
            packet_cost: Duration::from_secs(1) / limits.packets_per_s_each,
            stranger_cost: Duration::from_secs(1) / limits.stranger_packets_per_s,
            strangers_ration: Ration::default(),
            swept_at: Time(0),
            entropy,
        }
    }

    /// Charges `from` for a packet. Returns its ticket, and whether it is a player.
    #[inline]
    pub fn charge(
        &mut self,
        now: Time,
        from: P,
        len: usize,
        counters: &mut Counters,
    ) -> Result<(Ticket, bool), Dropped> {
        let known =
            self.by_address.get(&from).and_then(|it| Some((*it, self.holders.get_mut(it)?)));
        let Some((ticket, holder)) = known else {
            self.charge_strangers(now)?;
            counters.counts[Count::TicketsIssued] += 1;
            return Ok((self.issue(now, from, len), false));
        };
        if !holder.ration.take(now, self.packet_cost) {
            return Err(Dropped::TooFast);
        }
        let Standing::Stranger { unanswered_bytes, passes, .. } = &mut holder.standing else {
            return Ok((ticket, true));
        };
        *unanswered_bytes = unanswered_bytes.saturating_add(len as u32);
        match passes.checked_sub(1) {
            Some(left) => *passes = left,
            None => self.charge_strangers(now)?,
        }
        Ok((ticket, false))
    }

    fn charge_strangers(&mut self, now: Time) -> Result<(), Dropped> {
        self.strangers_ration.take(now, self.stranger_cost).then_some(()).ok_or(Dropped::Strangers)
    }

    #[cold]
    fn issue(&mut self, now: Time, address: P, len: usize) -> Ticket {
        // Two seconds' worth, so that even a flood leaves a stranger time for its handshake.
        if self.latest.len() >= 2 * self.limits.stranger_packets_per_s as usize
            && let Some(oldest) = self.latest.pop_front()
            && let Some(holder) = self.holders.get(&oldest).filter(|it| !it.is_player())
        {
            self.by_address.remove(&holder.address);
            self.holders.remove(&oldest);
        }
        // At random, so that a server which still uses a ticket from before a restart is unlikely
        // to name anyone. `Limits::check` keeps most tickets free.
        let ticket = loop {
            let drawn = Ticket::new(self.entropy.below(TICKET_LIMIT.into()) as u32);
            if let Some(free) = drawn.filter(|it| !self.holders.contains_key(it)) {
                break free;
            }
        };
        let standing =
            Standing::Stranger { unanswered_bytes: len as u32, was_answered: false, passes: 0 };
        let holder = Holder { address, standing, ration: Ration::default(), renewed_at: now };
        self.holders.insert(ticket, holder);
        self.by_address.insert(address, ticket);
        self.latest.push_back(ticket);
        ticket
    }

    /// Where a server's packet for `ticket` may go.
    #[inline]
    pub fn redeem(
        &mut self,
        now: Time,
        ticket: Ticket,
        packet: &[u8],
        counters: &mut Counters,
    ) -> Result<P, Dropped> {
        let holder = self.holders.get_mut(&ticket).ok_or(Dropped::UnknownTicket)?;
        match (&mut holder.standing, Kind::of(packet)?) {
            (Standing::Player, Kind::State) => holder.renewed_at = now,
            (Standing::Player, _) => {}
            // Every address is challenged before its first state, so this one is another's.
            (Standing::Stranger { was_answered: false, .. }, Kind::State) => {
                return Err(Dropped::Unsolicited);
            }
            (_, Kind::State) if self.players >= self.limits.players as usize => {
                return Err(Dropped::Full);
            }
            (_, Kind::State) => {
                (holder.standing, holder.renewed_at) = (Standing::Player, now);
                self.players += 1;
                counters.counts[Count::Admissions] += 1;
            }
            (Standing::Stranger { unanswered_bytes, was_answered, passes }, kind) => {
                let left = unanswered_bytes.checked_sub(packet.len() as u32);
                *unanswered_bytes = left.ok_or(Dropped::Unsolicited)?;
                if !matches!(kind, Kind::Rebuff | Kind::Reset) {
                    (*was_answered, *passes) = (true, PASSES_PER_ANSWER);
                }
            }
        }
        Ok(holder.address)
    }

    /// Withdraws the tickets that have run out.
    pub fn sweep(&mut self, now: Time) {
        if now - self.swept_at < SWEEP_EVERY {
            return;
        }
        self.swept_at = now;
        for (_, holder) in self.holders.extract_if(|_, it| now - it.renewed_at >= TICKET_LIFE) {
            self.by_address.remove(&holder.address);
            self.players -= usize::from(holder.is_player());
        }
    }

    /// How many players hold a ticket, and how many strangers.
    pub fn census(&self) -> (usize, usize) {
        (self.players, self.holders.len() - self.players)
    }
}

impl<P> Holder<P> {
    fn is_player(&self) -> bool {
        matches!(self.standing, Standing::Player)
    }
}
