//! What a replica does with the packets of players whom it does not serve: it says who does, and
//! carries them there if they cannot go straight.
//!
//! The leader remains the only judge. It gets each packet still encrypted, and takes the way through a
//! follower for one more address, which must answer a challenge like any other.
//!
//! A worker that is no follower carries too, but only Joins and the connections that they have made.

use std::collections::BTreeMap;
use std::time::Duration;

use enum_map::{Enum, EnumMap};
use surefoot_game::{Game, RateLimiter, TICK, Tick, Time};
use surefoot_wire::address::Likeness;
use surefoot_wire::input::{Header, PROBE_BYTES, Report};
use surefoot_wire::join::{Answer, Attempt, REQUEST_BYTES};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Key, MAX_PACKET_BYTES, Slot};

use crate::context::Context;
use crate::counters::Dropped;
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::io::replay_window::ReplayWindow;
use crate::link::message::Message;
use crate::map::{Cluster, Peer, Version};
use crate::replica::core::ShardCore;
use crate::serve::input::client_path::{NOTIFY_EVERY, VOUCH_EVERY};
use crate::serve::input::path::MOST_OUTRUN;
use crate::serve::login::request::Login;
use crate::state::session::Connection;
use crate::time::interval::Interval;

/// One session may have 400 packets carried in a second, as at a relay. The log shares that link.
const PACKET_COST: Duration = Duration::from_micros(2_500);
/// A session's own share of the link is a packet for each tick, with this many inputs in it.
const SHARE_INPUTS: usize = 32;
/// What such a packet has beside its inputs.
const SHARE_HEADER_BYTES: usize = 48;
/// Beyond their shares, all of a worker's sessions together get a megabyte a second.
const SURPLUS_BYTE_COST: Duration = Duration::from_micros(1);
/// A worker carries no more Joins than a leader can finish, which is 8,000 a second.
const JOIN_COST: Duration = Duration::from_micros(125);
/// Tokens that seem to have expired have a limit of their own. Only the leader judges dates.
const UNTIMELY_JOIN_COST: Duration = Duration::from_millis(1);
/// Unless the leader renews it. An account could otherwise collect the shares of all its old slots.
const GUEST_LIFE: Duration = VOUCH_EVERY.saturating_mul(4);

/// It is forgotten with each new epoch.
#[derive(Default)]
pub(crate) struct Carrier {
    /// The sessions that have had a long Input carried. A short one does not name its route.
    carried: BTreeMap<Slot, Carried>,
    /// The sessions for which a packet has come from another address than their own.
    strayed: BTreeMap<Slot, Strayed>,
    /// The sessions that have logged in by way of this worker, although it is no follower.
    guests: BTreeMap<Slot, Guest>,
}

/// What a replica would know of a session.
struct Guest {
    connection: Connection,
    vouched_at: Time,
}

/// Such packets may be a stranger's copies. They must not use up the client's numbers or answers, so
/// each kind of sender has its own.
#[derive(Default)]
struct Strayed {
    senders: EnumMap<Sender, Option<Heard>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Enum)]
enum Sender {
    /// The session's address. A stranger may have drawn it away behind a cut.
    Home,
    /// The address that the packet itself asks for.
    Wanted,
    /// Another port of that host.
    WantedHost,
    Other,
}

#[derive(Default)]
struct Heard {
    /// A duplicate with a higher number is this sender's first.
    number_seen: u32,
    notice_timer: Interval,
}

impl Strayed {
    /// Notes a packet whose number is new to the session. Numbers start again with each login.
    fn note_new(&mut self, sender: Sender, number: u32) {
        for heard in self.senders.values_mut().flatten() {
            heard.number_seen = heard.number_seen.min(number - 1);
        }
        self.senders[sender].get_or_insert_default().number_seen = number;
    }

    /// Whether a duplicate may be the original of a copy that has outrun it. It then counts as seen.
    fn take_original(&mut self, sender: Sender, number: u32) -> bool {
        let seen = &mut self.senders[sender].get_or_insert_default().number_seen;
        let is_first = *seen < number;
        *seen = number.max(*seen);
        is_first
    }

    /// All kinds of sender that have been heard get an equal part of the answers.
    fn may_answer(&mut self, now: Time, sender: Sender) -> bool {
        let period = NOTIFY_EVERY * self.senders.values().flatten().count() as u32;
        self.senders[sender].get_or_insert_default().notice_timer.fire(now, period)
    }
}

struct Carried {
    limiter: RateLimiter<250>,
    share: RateLimiter<250>,
    /// The session's address and the one before, each with the last number carried from there.
    homes: [(PlayerAddress, u32); 2],
    /// The highest number that has been carried, and those below it that have not.
    window: (u32, ReplayWindow),
    /// The last tick that it has confirmed. Short headers are expanded near that, since a replica's
    /// own sessions may trail the log by seconds.
    confirmed: Tick,
}

impl Carried {
    fn new(home: PlayerAddress) -> Carried {
        let (limiter, share, window) = Default::default();
        Carried { limiter, share, window, homes: [(home, u32::MAX); 2], confirmed: Tick(0) }
    }

    /// Notes a packet that had not been seen, for a session that is now at `home`.
    fn note_new(&mut self, home: PlayerAddress, from: PlayerAddress, number: u32) {
        if self.homes[0].0 != home {
            self.homes = [(home, number), self.homes[0]];
        }
        for (address, last) in &mut self.homes {
            *last = if *address == from { number } else { (*last).min(number - 1) };
        }
        self.advance_to(number);
    }

    fn advance_to(&mut self, number: u32) {
        let (highest, window) = &mut self.window;
        window.advance(number.wrapping_sub(*highest).wrapping_sub(1));
        *highest = number;
    }

    /// Whether a packet with an old number was overtaken, or may be the original of a copy that has
    /// outrun it. The leader needs the first for its inputs, and the second to see that the client
    /// has not moved. Each is carried once, so replays spend no limit.
    fn awaits(&self, from: PlayerAddress, number: u32) -> bool {
        let is_overtaken = self.window.1.awaits(self.window.0.wrapping_sub(number));
        self.homes
            .iter()
            .any(|(address, last)| *address == from && (*last < number || is_overtaken))
    }

    fn note_awaited(&mut self, from: PlayerAddress, number: u32) {
        self.homes.iter_mut().filter(|it| it.0 == from).for_each(|it| it.1 = it.1.max(number));
        match self.window.0.checked_sub(number) {
            Some(behind) => self.window.1.note_overtaken(behind),
            None => self.advance_to(number),
        }
    }

    fn carry<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (leader, from): (Peer, PlayerAddress),
        encrypted: &[u8],
    ) -> Result<(), Dropped> {
        let (now, bytes) = (cx.env.now, encrypted.len() as u32);
        let share_bytes = SHARE_HEADER_BYTES + SHARE_INPUTS * size_of::<G::Input>();
        let share_cost = TICK * bytes / share_bytes.min(MAX_PACKET_BYTES) as u32;
        // No flood can take a session's share, so one limit on the sum would serve honest players worse.
        let has_room = self.limiter.take(now, PACKET_COST)
            && (self.share.take(now, share_cost)
                || cx.budget.carried_surplus.take(now, SURPLUS_BYTE_COST * bytes));
        if !has_room {
            return Err(Dropped::CarriedTooMuch);
        }
        cx.io.carry(leader, from, encrypted);
        Ok(())
    }
}

impl Carrier {
    /// The leader says that the client with this key is at `address`, by way of this worker.
    pub fn handle_guest(&mut self, now: Time, slot: Slot, key: Key, address: PlayerAddress) {
        match self.guests.get_mut(&slot).filter(|it| it.connection.key == key) {
            Some(guest) => (guest.connection.address, guest.vouched_at) = (address, now),
            None => {
                let connection = Connection::new(key, Attempt(0), address);
                self.guests.insert(slot, Guest { connection, vouched_at: now });
            }
        }
    }

    /// Takes an Input or a Probe.
    pub fn handle_inputs<G: Game>(
        &mut self,
        (core, cx): (&mut ShardCore<G>, &mut Context<G>),
        from: PlayerAddress,
        packet: &mut [u8],
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        let header = Header::read(packet)?;
        let (slot, is_follower) = (header.slot, is_follower(core, cx));
        let guest = self.guests.get_mut(&slot);
        let guest = guest.filter(|it| !is_follower && cx.env.now - it.vouched_at < GUEST_LIFE);
        let leader = leader_within_reach(core, cx, from).filter(|_| is_follower || guest.is_some());
        let (connection, tick) = match guest {
            Some(Guest { connection, .. }) => (connection, Tick(0)),
            None => {
                let session = core.replica.as_mut().and_then(|it| it.sessions.get_mut(slot));
                let session = session.ok_or(Dropped::NotLeader)?;
                (session.connection.as_mut().ok_or(Dropped::NotLeader)?, session.tick)
            }
        };
        let tick = self.carried.get(&slot).map_or(tick, |it| it.confirmed);
        let encrypted = packet.to_vec();
        let header = header.expand(connection.number_seen, tick, 0);
        if header.number <= connection.number_seen
            && !header.probe
            && let Some((leader, carried)) = leader.zip(self.carried.get_mut(&slot))
            && carried.awaits(from, header.number)
            && header.open(packet, &connection.key, size_of::<G::Input>()).is_ok()
        {
            carried.note_awaited(from, header.number);
            return carried.carry(cx, (leader, from), &encrypted);
        }
        let (home, is_duplicate) =
            (connection.address.via(None), header.number <= connection.number_seen);
        let (report, sender) =
            open::<G>((&mut self.strayed, &cx.env.cluster), connection, from, header, packet)?;
        // A client with an old route has merely come to the wrong place.
        let leader = leader.filter(|_| match header.short {
            Some(_) => self.carried.contains_key(&slot),
            None => is_current(core.version, report.route),
        });
        if let Some(leader) = leader.filter(|_| !header.probe) {
            let carried = self.carried.entry(slot).or_insert_with(|| Carried::new(home));
            if !is_duplicate {
                carried.note_new(home, from, header.number);
                carried.confirmed = report.confirmed.unwrap_or(tick);
            }
            return carried.carry(cx, (leader, from), &encrypted);
        }
        let is_validated = from == home;
        let may_answer = (is_validated || encrypted.len() >= PROBE_BYTES)
            && match self.strayed.get_mut(&slot) {
                Some(strayed) => strayed.may_answer(cx.env.now, sender),
                None => connection.notice_timer.fire(cx.env.now, NOTIFY_EVERY),
            };
        let key = connection.key;
        if !may_answer {
            return Err(Dropped::NotLeader);
        }
        // With the leader's challenge, a route could come to more bytes than a stranger has sent.
        if is_validated || leader.is_none() {
            let notice = Notice::Route(core.route(cx, from.socket.is_ipv6()));
            out.to_players.push(from, |out| {
                notice.write_answer(header.number, &key, &mut cx.io.entropy, out)
            });
        }
        if let Some(replica_set) = core.placement.active.as_ref().filter(|_| header.probe) {
            let complaint = Message::Unreachable { slot, heard_at: leader.map(|_| from) };
            cx.io.send(replica_set.leader, core.id, replica_set.epoch, complaint);
        }
        Ok(())
    }
}

/// Opens a packet that is new, or that a stranger's copy may have outrun, and says who has sent it.
fn open<G: Game>(
    (strayed, cluster): (&mut BTreeMap<Slot, Strayed>, &Cluster),
    connection: &mut Connection,
    from: PlayerAddress,
    header: Header,
    packet: &mut [u8],
) -> Result<(Report, Sender), Dropped> {
    let (home, number_seen) = (connection.address.via(None), connection.number_seen);
    let is_duplicate = header.number <= number_seen;
    let report = match is_duplicate {
        false => connection.open::<G>(header, packet, None)?.report,
        true if header.short.is_some() || number_seen - header.number >= MOST_OUTRUN => {
            return Err(Dropped::Replayed);
        }
        true => {
            let opened = header.open(packet, &connection.key, size_of::<G::Input>());
            opened.map_err(|_| Dropped::Replayed)?.report
        }
    };
    let sender = match (from != home).then(|| from.likeness_to_wanted(cluster, &report)) {
        None => Sender::Home,
        Some(Likeness::Same) => Sender::Wanted,
        Some(Likeness::SameHost) => Sender::WantedHost,
        Some(Likeness::Unlike) if is_duplicate => return Err(Dropped::Replayed),
        Some(Likeness::Unlike) => Sender::Other,
    };
    if sender != Sender::Home {
        let home = &mut strayed.entry(header.slot).or_default().senders[Sender::Home];
        home.get_or_insert(Heard { number_seen, notice_timer: Interval::default() });
    }
    let mut strayed = strayed.get_mut(&header.slot);
    // Beside probes, the leader needs only the answer to an invitation.
    let is_needed = header.probe || sender != Sender::Home && report.path_response.is_some();
    if !is_duplicate {
        strayed.iter_mut().for_each(|it| it.note_new(sender, header.number));
    } else if !(is_needed
        && strayed.as_mut().is_some_and(|it| it.take_original(sender, header.number)))
    {
        return Err(Dropped::Replayed);
    }
    Ok((report, sender))
}

/// Takes a Join that has passed the rate limits. `encrypted` is its packet as it came.
pub(crate) fn handle_login<G: Game>(
    (core, cx): (&ShardCore<G>, &mut Context<G>),
    login: Login,
    encrypted: &[u8],
    out: &mut Outbox,
) -> Result<(), Dropped> {
    // Only a cheat pads a Join, and the limits on logins do not count its bytes.
    if encrypted.len() == REQUEST_BYTES
        && let Some(leader) = leader_within_reach(core, cx, login.from)
        && login.unanswered_route.is_some_and(|route| is_current(core.version, route))
    {
        let has_room = match cx.env.wall_clock.check(cx.env.now, &login.claims) {
            Some(Ok(())) => cx.budget.carried_joins.take(cx.env.now, JOIN_COST),
            _ => cx.budget.carried_untimely_joins.take(cx.env.now, UNTIMELY_JOIN_COST),
        };
        if !has_room {
            return Err(Dropped::CarriedTooMuch);
        }
        cx.io.carry(leader, login.from, encrypted);
    } else if core.placement.latest_claim().is_some_and(|claim| claim.by != cx.env.me) {
        let route = core.route(cx, login.from.socket.is_ipv6());
        login.answer(cx, &Answer::Redirect { shard: core.id, route }, out);
    } else {
        return Err(Dropped::NotLeader);
    }
    Ok(())
}

/// Whether the route with this low byte is ours or a later one. A follower that lacks the coordinator
/// misses changes, and a relay cannot tell that it should try another.
fn is_current(ours: Version, route: u8) -> bool {
    route.wrapping_sub(ours.0 as u8).cast_signed() >= 0
}

fn is_follower<G: Game>(core: &ShardCore<G>, cx: &Context<G>) -> bool {
    core.placement.active.as_ref().is_some_and(|it| it.followers.contains(&cx.env.me))
}

/// The leader, if this worker hears it and knows of no later one. No packet passes two carriers.
fn leader_within_reach<G: Game>(
    core: &ShardCore<G>,
    cx: &Context<G>,
    from: PlayerAddress,
) -> Option<Peer> {
    let replica_set = core.placement.active.as_ref()?;
    let leads =
        replica_set.epoch == core.promised() && replica_set.leader.worker != cx.env.me.worker;
    (leads && from.carrier.is_none() && !cx.io.links.is_down(cx.env.now, replica_set.leader))
        .then_some(replica_set.leader)
}
