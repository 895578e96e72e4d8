//! Contact: a view server that reads the real leaders and makes offers, and the judging of C1 across players.
//!
//! It runs in every story, if the game has contact. Each player's own checker judges the rest.

mod doorway;
mod scene;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surefoot_game::{Offer, OfferedBody, Playtest, Presence, SessionId, Time};
use surefoot_load::Report;
use surefoot_node::admin::{Request, RequestId, Response};
use surefoot_node::counters::Count;
use surefoot_view::{Dealer, Frame, OfferSettings, Offerer, ViewServer};
use surefoot_wire::view::Range;
use surefoot_wire::{Key, ShardId};

pub(crate) use self::doorway::Doorway;
use self::scene::Tracks;
pub use self::scene::{Figures, Scene};
use crate::server::Arrival;
use crate::world::{Event, World};

const ROUND: Duration = Duration::from_millis(50);
/// From asking the leaders to making offers of what they have answered.
const FEED_TAKES: Duration = Duration::from_millis(12);
/// Until another view server has a dead one's tiles.
const OUTAGE: Duration = Duration::from_millis(900);
const OUTAGES_A_ROUND: f64 = 0.01;
/// By then the body's own client has usually heard of its state.
const REPLAY_AFTER: Duration = Duration::from_secs(2);
/// Of the offers, which then have one body replayed. That takes a thousand steps.
const REPLAYED_SHARE: f64 = 0.05;
/// The backend's requests count from 1.
const FIRST_REQUEST: u64 = 1 << 62;

#[derive(Default)]
pub(crate) struct Contact {
    /// `None` while it is down.
    process: Option<Process>,
    down_until: Time,
    /// Whether this run lets it fail, and whether it has.
    may_fail: bool,
    has_failed: bool,
    requests: u64,
    unanswered: BTreeMap<RequestId, (ShardId, Time)>,
    /// Each player's last, by which the offers' choice is judged.
    presences: BTreeMap<SessionId, Presence>,
    unreplayed: VecDeque<(Time, OfferedBody)>,
    tracks: Tracks,
}

struct Process {
    dealer: Dealer,
    world: surefoot_view::World,
    offerer: Offerer,
}

fn view_server() -> ViewServer {
    let address = ([10, 9, 0, 2], 1).into();
    ViewServer { players: address, players_ipv6: None, admin: address }
}

impl<G: Playtest> World<G> {
    /// Called as the players start.
    pub fn start_offers(&mut self) {
        if self.game.contact().is_some() {
            // A wall is promised to hold through one fault at a time.
            self.contact.may_fail = match self.plan.scene {
                Some(Scene::Wall) => self.plan.faults.is_empty() && self.rng.chance(0.4),
                Some(Scene::Gate | Scene::Cheats) => false,
                _ => self.rng.chance(0.5),
            };
            self.events.add(self.now, Event::ReadBodies);
        }
    }

    pub fn read_bodies(&mut self) {
        let (Some(contact), Some(players)) = (self.game.contact(), &self.players) else { return };
        let is_steady = self.now - players.started_at > self.plan.calm + ROUND * 10
            && self.now - self.contact.down_until > OUTAGE;
        self.after(ROUND, Event::ReadBodies);
        self.judge_replays();
        if self.contact.may_fail && is_steady && self.rng.chance(OUTAGES_A_ROUND) {
            self.outcome.schedule.push((self.now, "the view server crashes".into()));
            (self.contact.process, self.contact.down_until) = (None, self.now + OUTAGE);
            self.contact.has_failed = true;
        }
        if self.now < self.contact.down_until {
            return;
        }
        let (range, riding) = (Range::new(self.game.view_range_mm()), self.game.riding());
        let settings =
            OfferSettings { me: view_server(), range, shards: self.plan.shards, contact, riding };
        self.contact.process.get_or_insert_with(|| Process {
            dealer: Dealer::new(range),
            world: Default::default(),
            offerer: Offerer::new(settings),
        });
        for shard in (0..self.plan.shards).map(ShardId) {
            self.contact.requests += 1;
            let id = RequestId(FIRST_REQUEST + self.contact.requests);
            self.contact.unanswered.insert(id, (shard, self.now));
            self.send_to_leader(shard, Arrival::Request(id, Request::Presences { shard }));
            self.send_to_leader(shard, Arrival::ViewServer(view_server().players));
        }
        self.after(FEED_TAKES, Event::MakeOffers);
    }

    /// Where every server has the same rules, a replay can fail only for want of the leader's offers.
    fn judge_replays(&mut self) {
        let threads = self.servers.iter().flat_map(|it| &it.process).flat_map(|it| &it.threads);
        let mut counters = threads.map(|it| it.worker.counters());
        if self.plan.other_rules.is_none() && counters.any(|it| it.counts[Count::FailedReplays] > 0)
        {
            self.breach("C1", "a player's deferred steps did not replay");
        }
    }

    fn send_to_leader(&mut self, shard: ShardId, arrival: Arrival) {
        if let Some(leader) = self.named_leader(shard) {
            self.after(self.plan.link_profile.delay, Event::Arrive(leader, arrival));
        }
    }

    /// Takes the response, if it is to the view server.
    pub fn take_bodies(&mut self, id: RequestId, response: &Response) -> bool {
        let Contact { process, unanswered, presences, tracks, .. } = &mut self.contact;
        let Some((shard, asked_at)) = unanswered.remove(&id) else { return false };
        if let (Some(Process { dealer, world, .. }), Response::Presences(at, players)) =
            (process, response)
        {
            for (presence, _) in players {
                presences.insert(presence.session, *presence);
                tracks.note(presence);
            }
            let players = players.iter().map(|(presence, key)| (*presence, Key(*key))).collect();
            let views = vec![view_server()];
            let parts = dealer.deal(&views, vec![(shard, *at, players)]).swap_remove(0);
            dealer.note_taken(view_server());
            world.handle_frame(asked_at, Frame { views, parts, ..Frame::default() });
        }
        true
    }

    pub fn make_offers(&mut self) {
        let Some(Process { world, offerer, .. }) = &mut self.contact.process else { return };
        let (game, mut by_shard) = (self.game.shared(), BTreeMap::<_, Vec<Offer>>::new());
        let may_touch = |me: &_, other: &_| game.may_see(me, other) && game.may_touch(me, other);
        let send = |shard, offer| by_shard.entry(shard).or_default().push(offer);
        offerer.offer_to_all(&world.snapshot(self.now), may_touch, send);
        for (shard, offers) in by_shard {
            offers.iter().for_each(|it| self.judge_offer(it));
            self.send_to_leader(shard, Arrival::Offers(offers));
        }
        while let Some((_, body)) = self.contact.unreplayed.pop_front_if(|it| it.0 <= self.now) {
            self.with_crowd(|world, crowd, _| {
                world.outcome.contact.bodies_checked += u64::from(crowd.judge_offered(&body));
            });
        }
    }

    fn judge_offer(&mut self, offer: &Offer) {
        self.outcome.contact.offers += 1;
        let presence = |it: &OfferedBody| {
            self.contact.presences.get(&it.session).filter(|read| read.tick.0 == it.time.0)
        };
        let is_barred = |other: &&OfferedBody| {
            let pair = presence(&offer.own).zip(presence(other));
            pair.is_some_and(|(me, it)| !(self.game.may_see(me, it) && self.game.may_touch(me, it)))
        };
        if let Some(barred) = offer.bodies.iter().find(is_barred) {
            self.breach(
                "C1",
                format!("{} was offered {barred:?}, whom it may not touch", offer.own.session),
            );
        }
        if self.plan.scene != Some(Scene::Gate) && self.rng.chance(REPLAYED_SHARE) {
            let body = self.rng.pick(&offer.bodies);
            self.contact.unreplayed.extend(body.map(|it| (self.now + REPLAY_AFTER, it)));
        }
    }

    pub fn judge_scene(&mut self, report: &Report) {
        let Some(scene) = self.plan.scene else { return };
        let is_calm = self.plan.faults.is_empty() && !self.contact.has_failed;
        let play_ticks = (100.0 * (self.plan.scenario.duration_s - scene::OTHERS_JOIN_S)) as u64;
        if let Err(wrong) = self.contact.tracks.judge(
            (scene, play_ticks),
            is_calm,
            report,
            &mut self.outcome.contact,
        ) {
            self.breach("C1", wrong);
        }
    }
}
