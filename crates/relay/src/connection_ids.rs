//! Who is behind each connection ID, and how far they are trusted.
//!
//! A relay can check no credential, so it takes the servers' word: they send states only to an
//! address that has proved itself. Until then an address is a *stranger*. Strangers share one
//! rate limit and push only each other out, so no flood of them can touch a *player*.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::bundle::{CONNECTION_ID_LIMIT, ConnectionId, ID_LIMITS};
use surefoot_wire::{Entropy, Kind};

use crate::Limits;
use crate::counters::{Count, Counters, Dropped};
use crate::slots::Slots;

type RateLimiter = surefoot_game::RateLimiter<250>;

/// A connection ID lasts this long after its last state. A server closes a silent session sooner.
const CONNECTION_ID_LIFE: Duration = Duration::from_secs(10);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// On a full relay, a player who has moved takes the place of an address that has neither sent nor had
/// a state for this long, which is likely its own. No login does: that player may only be late.
const SILENCE_WHEN_FULL: Duration = Duration::from_millis(500);
const SWEEP_WHEN_FULL_EVERY: Duration = Duration::from_millis(250);
/// An encrypted answer shows that a stranger has a credential. This many of its packets then pass
/// outside the shared rate limit, so that a flood cannot stall a handshake half-way.
const PASSES_PER_ANSWER: u8 = 32;

pub(crate) struct ConnectionTable<P, S> {
    by_address: HashMap<P, ConnectionId, S>,
    holders: Slots<Holder<P>>,
    /// The latest connection IDs issued, oldest first. One that drops off as a stranger's is
    /// withdrawn.
    latest: VecDeque<ConnectionId>,
    players: usize,
    /// The players who were silent at the last sweep, if the table was full. The longest silent is last.
    silent: Vec<ConnectionId>,
    limits: Limits,
    packet_cost: Duration,
    stranger_cost: Duration,
    strangers_rate_limiter: RateLimiter,
    swept_at: Time,
    entropy: Entropy,
}

struct Holder<P> {
    address: P,
    standing: Standing,
    renewed_at: Time,
    rate_limiter: RateLimiter,
}

#[derive(Clone, Copy)]
enum Standing {
    Stranger { unanswered_bytes: u32, answered: Answered, passes: u8 },
    Player,
}

/// What the servers have taken a stranger for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Answered {
    Never,
    /// A connection from before, at a new address.
    AsMoved,
    AsLogin,
}

impl<P: Copy + Eq + Hash, S: BuildHasher + Default> ConnectionTable<P, S> {
    pub fn new(limits: Limits, entropy: Entropy) -> Self {
        ConnectionTable {
            by_address: HashMap::default(),
            holders: Slots::new(),
            latest: VecDeque::new(),
            players: 0,
            silent: Vec::new(),
            limits,
            packet_cost: Duration::from_secs(1) / limits.packets_per_s_each,
            stranger_cost: Duration::from_secs(1) / limits.stranger_packets_per_s,
            strangers_rate_limiter: RateLimiter::default(),
            swept_at: Time(0),
            entropy,
        }
    }

    /// Starts to load what [`Self::charge`] or [`Self::redeem`] will read.
    #[inline]
    pub fn fetch_holder(&self, connection_id: ConnectionId) {
        self.holders.prefetch(connection_id);
    }

    /// Charges `from` for a packet. Returns its connection ID, which `guess` may be, and whether it is
    /// a player.
    #[inline]
    pub fn charge(
        &mut self,
        now: Time,
        (from, guess): (P, Option<ConnectionId>),
        len: usize,
        counters: &mut Counters,
    ) -> Result<(ConnectionId, bool), Dropped> {
        let guess =
            guess.filter(|it| self.holders.get_mut(*it).is_some_and(|it| it.address == from));
        let Some(connection_id) = guess.or_else(|| self.by_address.get(&from).copied()) else {
            self.charge_strangers(now)?;
            counters.counts[Count::ConnectionIdsIssued] += 1;
            return Ok((self.issue(now, from, len), false));
        };
        let holder = self.holders.get_mut(connection_id).expect("each address has a holder");
        if !holder.rate_limiter.take(now, self.packet_cost) {
            return Err(Dropped::TooFast);
        }
        let Standing::Stranger { unanswered_bytes, passes, .. } = &mut holder.standing else {
            return Ok((connection_id, true));
        };
        *unanswered_bytes = unanswered_bytes.saturating_add(len as u32);
        match passes.checked_sub(1) {
            Some(left) => *passes = left,
            None => self.charge_strangers(now)?,
        }
        Ok((connection_id, false))
    }

    fn charge_strangers(&mut self, now: Time) -> Result<(), Dropped> {
        self.strangers_rate_limiter
            .take(now, self.stranger_cost)
            .then_some(())
            .ok_or(Dropped::Strangers)
    }

    #[cold]
    fn issue(&mut self, now: Time, address: P, len: usize) -> ConnectionId {
        // Two seconds' worth, so that even a flood leaves a stranger time for its handshake.
        if self.latest.len() >= 2 * self.limits.stranger_packets_per_s as usize
            && let Some(oldest) = self.latest.pop_front()
            && let Some(holder) = self.holders.get_mut(oldest).filter(|it| !it.is_player())
        {
            self.by_address.remove(&holder.address);
            self.holders.remove(oldest);
        }
        // At random, so that a server which still uses a connection ID from before a restart more
        // likely names nobody. `Limits::check` keeps most connection IDs free. Low IDs take
        // fewer bytes, so they are preferred while most of them are free too.
        let is_half_free = |limit: &u32| self.holders.len() < *limit as usize / 2;
        let limit = ID_LIMITS.into_iter().find(is_half_free).unwrap_or(CONNECTION_ID_LIMIT);
        let connection_id = loop {
            let drawn = ConnectionId::new(self.entropy.below(limit.into()) as u32);
            if let Some(free) = drawn.filter(|it| self.holders.has_room_for(*it)) {
                break free;
            }
        };
        let standing = Standing::Stranger {
            unanswered_bytes: len as u32,
            answered: Answered::Never,
            passes: 0,
        };
        let rate_limiter = RateLimiter::default();
        self.holders
            .insert(connection_id, Holder { address, standing, renewed_at: now, rate_limiter });
        self.by_address.insert(address, connection_id);
        self.latest.push_back(connection_id);
        connection_id
    }

    /// Where a server's packet for `connection_id` may go.
    #[inline]
    pub fn redeem(
        &mut self,
        now: Time,
        connection_id: ConnectionId,
        packet: &[u8],
        counters: &mut Counters,
    ) -> Result<P, Dropped> {
        let is_full = self.is_full();
        let holder = self.holders.get_mut(connection_id).ok_or(Dropped::UnknownConnectionId)?;
        match (&mut holder.standing, Kind::of(packet)?) {
            (Standing::Player, Kind::State) => holder.renewed_at = now,
            (Standing::Player, _) => {}
            // Every address is challenged before its first state, so this one is another's.
            (Standing::Stranger { answered: Answered::Never, .. }, Kind::State) => {
                return Err(Dropped::Unsolicited);
            }
            (Standing::Stranger { answered: Answered::AsMoved, .. }, Kind::State) if is_full => {
                self.forget_longest_silent(now)?;
                return self.redeem(now, connection_id, packet, counters);
            }
            (_, Kind::State) if is_full => return Err(Dropped::Full),
            (_, Kind::State) => {
                (holder.standing, holder.renewed_at) = (Standing::Player, now);
                self.players += 1;
                counters.counts[Count::Admissions] += 1;
            }
            (Standing::Stranger { unanswered_bytes, answered, passes }, kind) => {
                let left = unanswered_bytes.checked_sub(packet.len() as u32);
                *unanswered_bytes = left.ok_or(Dropped::Unsolicited)?;
                if !matches!(kind, Kind::StatelessReject | Kind::Reset) {
                    let is_login = kind == Kind::JoinAnswer;
                    let news = if is_login { Answered::AsLogin } else { Answered::AsMoved };
                    (*answered, *passes) = (news.max(*answered), PASSES_PER_ANSWER);
                }
            }
        }
        Ok(holder.address)
    }

    #[cold]
    fn forget_longest_silent(&mut self, now: Time) -> Result<(), Dropped> {
        loop {
            let connection_id = self.silent.pop().ok_or(Dropped::Full)?;
            if let Some(holder) = self.holders.get_mut(connection_id).filter(|it| it.is_silent(now))
            {
                self.by_address.remove(&holder.address);
                self.holders.remove(connection_id);
                self.players -= 1;
                return Ok(());
            }
        }
    }

    /// Withdraws the connection IDs that have run out.
    pub fn sweep(&mut self, now: Time) {
        let is_full = self.is_full();
        if now - self.swept_at < if is_full { SWEEP_WHEN_FULL_EVERY } else { SWEEP_EVERY } {
            return;
        }
        self.swept_at = now;
        for holder in self.holders.extract_if(|it| now.is_past(it.renewed_at, CONNECTION_ID_LIFE)) {
            self.by_address.remove(&holder.address);
            self.players -= usize::from(holder.is_player());
        }
        let mut silent = Vec::new();
        if self.is_full() {
            let all = self.holders.iter().filter(|(_, it)| it.is_silent(now));
            silent.extend(all.map(|(connection_id, it)| (it.renewed_at, connection_id)));
        }
        silent.sort_by_key(|(renewed_at, _)| Reverse(*renewed_at));
        self.silent = silent.into_iter().map(|(_, connection_id)| connection_id).collect();
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.players >= self.limits.players as usize
    }

    /// How many players hold a connection ID, and how many strangers.
    pub fn census(&self) -> (usize, usize) {
        (self.players, self.holders.len() - self.players)
    }
}

impl<P> Holder<P> {
    fn is_player(&self) -> bool {
        matches!(self.standing, Standing::Player)
    }

    fn is_silent(&self, now: Time) -> bool {
        self.is_player()
            && self.rate_limiter.idle_for(now) > SILENCE_WHEN_FULL
            && now.is_past(self.renewed_at, SILENCE_WHEN_FULL)
    }
}
