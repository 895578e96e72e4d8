//! How long a leader may go on confirming without news of the rest of the cluster.
//!
//! An ordinary takeover fences the old replica set. One under an accepted loss cannot, and a leader
//! and its follower that are cut off together could go on committing in an era that has ended. So a
//! leader holds a lease, and such a takeover waits until any that it could overlap has run out.
//!
//! A lease from the coordinator alone would stop play whenever that is away. So it is also renewed
//! by answers from a quorum of members, if none knows of a later era. The takeover's wait begins only
//! once too few servers are unaware of its era to make such a quorum. Gossip will not do as an answer,
//! since a frozen server may pass it on at any later time.
//!
//! Any quorum is safe, if it is no smaller than the leader has ever gossiped. It is a majority of the
//! most servers that have been in service at once, so a server and its replacement count as one.
//! A retirement or a departure makes it smaller by one at most. So the leader gossips how many of those it
//! knows of, and the takeover counts each one that there has been as a server that is unaware.
//!
//! A lease trusts the leader's clock, which a hypervisor's pause can stop. So whatever may have been
//! asked after such a pause is answered only once the lease has been renewed since it was asked.

pub mod check;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::Time;

use crate::gossip::{ClusterView, DOWN_AFTER};
use crate::link::links::Links;
use crate::link::message::Frame;
use crate::map::{Member, Peer, ServerId};
use crate::time::interval::Interval;

const LEASE: Duration = Duration::from_secs(2);
/// How long a takeover without proof waits once enough servers know of its era. What it waits
/// beyond a lease is a margin.
pub const OUTLAST_LEASES: Duration = LEASE.saturating_add(DOWN_AFTER);
/// Rounds that an answer waits for are this far apart for each question, which bounds their cost.
const GAP_PER_QUESTION: Duration = Duration::from_micros(500);
/// Such a round asks so many more members than a quorum needs.
const SPARE_QUESTIONS: usize = 2;
/// Any other round is spread over ticks, since a hundred datagrams at once hold up the log behind
/// them. A tick has so many questions, or more if the round would take over so many ticks.
const QUESTIONS_PER_TICK: usize = 12;
const MOST_TICKS_PER_ROUND: usize = 20;
/// An answer that has waited this long for the peers waits for the coordinator as well.
const PEERS_PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LeaseRenewal {
    /// For each member, when this worker last asked a question to which it knew of no later era.
    agreed_at: BTreeMap<ServerId, Time>,
    /// Whether one has agreed since they were last counted.
    pub has_news: bool,
    asked_at: Time,
    /// How many members were asked then.
    questions: u32,
    /// Those of them whose question has yet to leave, the next last.
    unasked: Vec<Peer>,
    asked_all: Interval,
    /// The first and the last moment since which an answer waits for a renewal.
    awaited: Option<(Time, Time)>,
}

impl LeaseRenewal {
    /// Asks early enough that the coordinator need not be asked, and again if a round was lost.
    pub fn ask_if_due(&mut self, now: Time, view: &ClusterView, lease: Lease) {
        if (now - lease.renewed_at > LEASE / 4 || self.is_overdue(now)) && self.unasked.is_empty() {
            self.begin_round(now, view, usize::MAX);
        }
    }

    /// Asks every member, unless that has been done within `period`.
    pub fn ask_every(&mut self, period: Duration, now: Time, view: &ClusterView) {
        if self.asked_all.is_due(now, period) && self.unasked.is_empty() {
            self.begin_round(now, view, usize::MAX);
        }
    }

    /// Asks every member as soon as it may, unless a round that began at `since` or later is still young.
    pub fn ask_since(&mut self, since: Time, now: Time, links: &mut Links, view: &ClusterView) {
        let age = now - self.asked_at;
        if (self.asked_at < since || age > PEERS_PATIENCE)
            && age >= GAP_PER_QUESTION * self.questions
        {
            self.begin_round(now, view, usize::MAX);
        }
        self.send(usize::MAX, now, links);
    }

    /// Sends this tick's share of the round's questions.
    pub fn send_due(&mut self, now: Time, links: &mut Links) {
        let share = (self.questions as usize).div_ceil(MOST_TICKS_PER_ROUND);
        self.send(share.max(QUESTIONS_PER_TICK), now, links);
    }

    fn send(&mut self, most: usize, now: Time, links: &mut Links) {
        for peer in self.unasked.drain(self.unasked.len().saturating_sub(most)..).rev() {
            links.send(peer, &Frame::AskEras { asked_at: now });
        }
    }

    /// Asks one worker of each of so many other members: those that agreed last, and among those the
    /// next after this server, so that all are asked alike.
    fn begin_round(&mut self, now: Time, view: &ClusterView, most: usize) {
        let me = view.me().worker;
        let mut others = Vec::from_iter(view.members().filter(|it| it.id != me.server));
        others.sort_by_cached_key(|it| (Reverse(self.agreed_at.get(&it.id)), it.id < me.server));
        if most >= others.len() {
            self.asked_all = Interval::since(now);
        }
        others.truncate(most);
        (self.asked_at, self.questions) = (now, others.len() as u32);
        let across = |it: &&Member| it.peers().nth(usize::from(me.index) % it.workers.len());
        self.unasked = others.iter().rev().filter_map(across).map(|(peer, _)| peer).collect();
    }

    pub fn note_agreement(&mut self, server: ServerId, asked_at: Time) {
        let latest = self.agreed_at.entry(server).or_default();
        *latest = asked_at.max(*latest);
        self.has_news = true;
    }

    /// An answer waits until the lease has been renewed as of `now`.
    pub fn await_renewal(&mut self, now: Time) {
        self.awaited = Some((self.awaited.map_or(now, |(first, _)| first), now));
    }

    #[inline]
    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// Whether an answer has waited so long that the peers may be too few.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.awaited.is_some_and(|(first, _)| now - first > PEERS_PATIENCE)
    }

    /// Asks as soon as it may, if an answer waits that no round so far can release.
    pub fn ask_if_awaited(
        &mut self,
        now: Time,
        links: &mut Links,
        view: &ClusterView,
        lease: Lease,
    ) {
        self.awaited.take_if(|(_, last)| lease.was_renewed_since(*last));
        let Some((first, last)) = &mut self.awaited else { return };
        if lease.was_renewed_since(*first) {
            *first = *last;
        }
        let last = *last;
        self.send(usize::MAX, now, links);
        if self.asked_at < last && now - self.asked_at >= GAP_PER_QUESTION * self.questions {
            let most = match lease.was_renewed_since(self.asked_at) {
                true => view.lease_quorum() + SPARE_QUESTIONS - 1,
                false => usize::MAX,
            };
            self.begin_round(now, view, most);
            self.send(most, now, links);
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Lease {
    renewed_at: Time,
}

impl Lease {
    pub fn new(now: Time) -> Lease {
        Lease { renewed_at: now }
    }

    /// No loss that this worker does not know of had been accepted by `as_of`.
    pub fn renew(&mut self, as_of: Time) {
        self.renewed_at = self.renewed_at.max(as_of);
    }

    /// `era_sum` is the sum of the eras in this worker's map.
    pub fn renew_by_peers(
        &mut self,
        now: Time,
        view: &ClusterView,
        asked: &LeaseRenewal,
        era_sum: u64,
    ) {
        if view.highest_era_sum() <= era_sum {
            let me = view.me().worker.server;
            let agreed_at = |id| asked.agreed_at.get(&id).copied().unwrap_or_default();
            let heard_at = |id| if id == me { now } else { agreed_at(id) };
            let news = view.members().map(|it| heard_at(it.id));
            self.renew_by_news(news.collect(), view.lease_quorum());
        }
    }

    /// `news` says when each member was last heard of.
    fn renew_by_news(&mut self, mut news: Vec<Time>, quorum: usize) {
        news.sort_unstable();
        if let Some(&as_of) = news.iter().nth_back(quorum - 1) {
            self.renew(as_of);
        }
    }

    #[inline]
    pub fn was_renewed_since(self, moment: Time) -> bool {
        self.renewed_at >= moment
    }

    /// The lease, or one that has run out if it was last renewed before `moment`.
    #[inline]
    pub fn if_renewed_since(self, moment: Time) -> Lease {
        if self.was_renewed_since(moment) { self } else { Lease::new(Time(0)) }
    }

    /// Whether it is time to ask the coordinator.
    pub fn is_due(&self, now: Time) -> bool {
        now - self.renewed_at > LEASE / 2
    }

    /// Whether the coordinator has not answered either, so that shards had better go elsewhere.
    pub fn is_running_out(&self, now: Time) -> bool {
        now - self.renewed_at > LEASE * 3 / 4
    }

    #[inline]
    pub fn has_run_out(&self, now: Time) -> bool {
        now - self.renewed_at > LEASE
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::TICK;
    use surefoot_wire::Secret;

    use super::*;
    use crate::gossip::Gossip;
    use crate::io::outbox::Datagrams;
    use crate::settings::Keys;

    /// How many of so many servers are asked in each tick of a round. An answer waits from `awaited_at`.
    fn asked_by_tick(servers: u16, awaited_at: u32) -> Vec<usize> {
        let (gossip, mut links) = Gossip::of_fleet(servers, 1).next().unwrap();
        let lease = Lease::new(Time(0));
        let keys = Keys::new(1, &[Secret([1; 32])], &[Secret([1; 32])]).unwrap().peers;
        let (mut renewal, began) = (LeaseRenewal::default(), Time(0) + LEASE / 3);
        renewal.ask_if_due(began, gossip.view(), lease);
        let tick = |nth| {
            let (now, mut sent) = (began + TICK * nth, Datagrams::default());
            renewal.send_due(now, &mut links);
            if nth == awaited_at {
                renewal.await_renewal(now);
                renewal.ask_if_awaited(now, &mut links, gossip.view(), lease);
            }
            links.flush(now, (false, false), &keys, &mut sent);
            sent.iter().count()
        };
        (0..).map(tick).take_while(|asked| *asked > 0).collect()
    }

    #[test]
    fn a_large_round_is_spread_over_ticks_unless_an_answer_waits() {
        assert_eq!(asked_by_tick(13, u32::MAX), [12]);
        assert_eq!(asked_by_tick(40, u32::MAX), [12, 12, 12, 3]);
        assert_eq!(asked_by_tick(1_001, u32::MAX), [50; MOST_TICKS_PER_ROUND]);
        assert_eq!(asked_by_tick(100, 1), [12, 87]);
    }

    /// The coordinator last answers at 10 s. Each other member falls silent at its given second.
    fn holds_at_20_s(silent_from: &[u64]) -> bool {
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        let (mut lease, majority) = (Lease::new(at(10)), silent_from.len().div_ceil(2) + 1);
        for now in 10..=20 {
            let others = silent_from.iter().map(|&it| at(it.min(now)));
            lease.renew_by_news(others.chain([at(now)]).collect(), majority);
        }
        !lease.has_run_out(at(20))
    }

    #[test]
    fn a_server_that_was_down_may_be_the_second_beyond_the_cut() {
        assert!(!holds_at_20_s(&[5, 10, 99]));
    }

    #[test]
    fn servers_that_fall_silent_in_turn_are_not_excused_in_turn() {
        assert!(!holds_at_20_s(&[11, 15, 99]));
    }

    #[test]
    fn servers_that_were_lost_before_the_coordinator_still_count() {
        assert!(!holds_at_20_s(&[5, 5, 99]));
    }

    #[test]
    fn a_silent_minority_ends_no_lease() {
        assert!(holds_at_20_s(&[10, 99]));
        assert!(holds_at_20_s(&[10, 99, 99]));
        assert!(holds_at_20_s(&[5, 15, 99, 99]));
    }
}
