//! Makes an offer for each solid player of a view server's tiles, at each snapshot.

use std::time::Duration;

use foldhash::HashMap;
use surefoot_game::fixed::mix;
use surefoot_game::{
    Contact, MAX_CANDIDATES, Offer, OfferedBody, Presence, Riding, SessionId, Time, WorldTime,
};
use surefoot_wire::ShardId;
use surefoot_wire::view::{Range, Tile};

use crate::snapshot::Found;
use crate::{Member, Snapshot, ViewServer};

/// So that the caller can soon turn to its clients, and take a newer snapshot.
const TURNS_PER_ADVANCE: usize = 64;
/// Only an empty offer ends the last one before its time, so a player who has nobody near any more is
/// sent that many. So is a newcomer, who may have had an offer from another view server.
const EMPTY_OFFERS: u8 = 3;
/// After those, a solid player who has nobody within reach needs only a new fence, and gets one this often.
const LONERS_EVERY: Duration = Duration::from_millis(240);
/// A search goes out to so many times the reach, or to the range of a view. A player covers less than one reach
/// in a second, so the fence stops no loner whose inputs are held up by a failover, or whose offers have ceased.
const HORIZON_REACHES: u64 = 5;
/// That search gives up after so many who are hidden or not solid, and the fence then stands at the reach.
const MOST_HIDDEN: usize = 256;
/// A tile of which some shard is unknown gets no offers for this long. When it has just changed hands, an
/// offer that lacked a wall would replace the last one, which has it.
const AWAIT_SHARDS_FOR: Duration = Duration::from_millis(400);

/// What the game and the cluster have chosen.
#[derive(Clone, Copy, Debug)]
pub struct OfferSettings {
    /// This view server.
    pub me: ViewServer,
    /// How far players see, which decides the tiles.
    pub range: Range,
    /// How many shards the cluster has.
    pub shards: u16,
    /// The game's.
    pub contact: Contact,
    /// The game's. A rider's offer has its mount, however far off or low in rank.
    pub riding: Option<Riding>,
}

/// Call [`Offerer::advance`] for each new snapshot, and again while [`Offerer::is_busy`].
pub struct Offerer {
    settings: OfferSettings,
    /// Which of how many offerers this is.
    share: (u32, u32),
    /// The time of the snapshot with which the last round began.
    began_with: Option<Time>,
    /// Who is yet to have a turn, each with its place in that snapshot. No round begins before the last has
    /// ended, so a server that falls behind slows everybody alike.
    turns: Vec<(SessionId, u32)>,
    players: HashMap<SessionId, Player>,
    tiles: HashMap<Tile, TileState>,
    round: u32,
    found: Vec<Found>,
    nearest: Vec<OfferedBody>,
}

#[derive(Clone, Copy)]
struct Player {
    round: u32,
    empty_offers_left: u8,
    /// When its last offer was made, and where it was.
    offered: (Time, [i64; 3]),
    /// The squared distance within which the last search had its fill.
    sufficed: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct TileState {
    round: u32,
    is_served: bool,
    incomplete_since: Option<Time>,
}

impl Offerer {
    /// For all of the view server's players.
    pub fn new(settings: OfferSettings) -> Offerer {
        Offerer::sharing(settings, 0, 1)
    }

    /// The `nth` of `count`, which divide the players among them.
    pub fn sharing(settings: OfferSettings, nth: u32, count: u32) -> Offerer {
        Offerer {
            settings,
            share: (nth, count),
            began_with: None,
            turns: Vec::new(),
            players: HashMap::default(),
            tiles: HashMap::default(),
            round: 0,
            found: Vec::new(),
            nearest: Vec::new(),
        }
    }

    /// Whether a round is under way.
    pub fn is_busy(&self) -> bool {
        !self.turns.is_empty()
    }

    /// A whole round, unless this snapshot has had one.
    pub fn offer_to_all(
        &mut self,
        world: &Snapshot,
        may_touch: impl Fn(&Presence, &Presence) -> bool,
        mut send: impl FnMut(ShardId, Offer),
    ) {
        while !self.advance(world, &may_touch, &mut send) && self.is_busy() {}
    }

    /// Gives `send` the next few dozen offers, each with its player's shard, and returns whether that has
    /// ended a round. `may_touch` is both of the game's rules: whether the first may see and touch the second.
    pub fn advance(
        &mut self,
        world: &Snapshot,
        may_touch: impl Fn(&Presence, &Presence) -> bool,
        mut send: impl FnMut(ShardId, Offer),
    ) -> bool {
        let is_new = self.began_with != Some(world.made_at());
        if !self.is_busy() {
            if !is_new {
                return false;
            }
            self.begin_round(world);
        }
        let has_same_places = self.began_with == Some(world.made_at());
        for _ in 0..TURNS_PER_ADVANCE {
            let Some((session, place)) = self.turns.pop() else { break };
            let place = if has_same_places { Some(place) } else { world.place_of(session) };
            if let Some(Member { presence, shard, .. }) = place.and_then(|it| world.member_at(it))
                && let Some(offer) = self.take_turn(world, presence, &may_touch)
            {
                send(*shard, offer);
            }
        }
        !self.is_busy()
    }

    fn begin_round(&mut self, world: &Snapshot) {
        let (last, (nth, count)) = (self.round, self.share);
        self.players.retain(|_, it| it.round == last);
        self.tiles.retain(|_, it| it.round == last);
        (self.began_with, self.round) = (Some(world.made_at()), last.wrapping_add(1));
        // In the tree's order, one search finds in the cache what the last has fetched.
        for (Member { presence, key, .. }, place) in
            (0..).map_while(|it| world.member_at(it)).zip(0..)
        {
            if mix(presence.session.0) as u32 % count == nth
                && key.is_some()
                && (presence.body.is_some() || self.players.contains_key(&presence.session))
                && self.serves(world, self.settings.range.tile_of(presence.position_mm))
            {
                self.turns.push((presence.session, place));
            }
        }
    }

    fn serves(&mut self, world: &Snapshot, tile: Tile) -> bool {
        let (state, now) = (self.tiles.entry(tile).or_default(), world.made_at());
        if state.round != self.round {
            let OfferSettings { me, shards, .. } = self.settings;
            let is_mine = world.home_of(tile) == Some(me);
            let is_incomplete = is_mine && world.known_shards(now, me, tile) < shards.into();
            let incomplete_since = is_incomplete.then(|| state.incomplete_since.unwrap_or(now));
            let is_served =
                is_mine && incomplete_since.is_none_or(|it| now - it >= AWAIT_SHARDS_FOR);
            *state = TileState { round: self.round, is_served, incomplete_since };
        }
        state.is_served
    }

    fn take_turn(
        &mut self,
        world: &Snapshot,
        own: &Presence,
        may_touch: impl Fn(&Presence, &Presence) -> bool,
    ) -> Option<Offer> {
        let Offerer { settings, players, round, found, nearest, .. } = self;
        let (contact, here) = (settings.contact, (world.made_at(), own.position_mm));
        let newcomer = Player {
            round: *round,
            empty_offers_left: EMPTY_OFFERS,
            offered: here,
            sufficed: None,
        };
        let player = players.entry(own.session).or_insert(newcomer);
        let mut offer = Offer { own: offered(own), ..Offer::default() };
        if own.body.is_none() {
            player.empty_offers_left = player.empty_offers_left.checked_sub(1)?;
            // Otherwise it is forgotten.
            player.round = *round;
            return Some(offer);
        }
        player.round = *round;
        let touches =
            |it: &Presence| it.body.is_some() && it.session != own.session && may_touch(own, it);
        let seat = settings.riding.and_then(|it| it.seat(&own.outfit));
        let mount = seat.and_then(|it| world.presence(it.mount)).filter(|it| touches(it));
        let mount_id = mount.map(|it| it.session);
        let is_candidate = |it: &Presence| Some(it.session) != mount_id && touches(it);
        let mut search = Search { world, point_mm: own.position_mm, is_candidate, found };
        if mount.is_none()
            && player.has_fence(&contact, own, world.made_at())
            && search.find(u64::from(contact.reach_mm).pow(2), 1, usize::MAX) == Some(0)
        {
            return None;
        }
        let searched_mm = search.find_nearest(settings, &mut player.sufficed);
        nearest.clear();
        nearest.extend(found.iter().map(|it| offered(world.presence_at(it.member))));
        let slots = contact.slots - usize::from(mount.is_some());
        offer = Offer::choose(&Contact { slots, ..contact }, offer.own, nearest, searched_mm);
        if let Some(mount) = mount {
            let at = offer.bodies.partition_point(|it| it.session < mount.session);
            offer.bodies.insert(at, offered(mount));
        }
        player.offered = here;
        player.empty_offers_left = match offer.bodies.is_empty() {
            true => player.empty_offers_left.saturating_sub(1),
            false => EMPTY_OFFERS,
        };
        Some(offer)
    }
}

impl Player {
    /// Whether its last offer had no bodies, and is recent and central enough to stand if nobody has come near.
    fn has_fence(&self, contact: &Contact, own: &Presence, now: Time) -> bool {
        let (offered_at, middle_mm) = self.offered;
        self.empty_offers_left == 0
            && now - offered_at < LONERS_EVERY
            && own.distance_squared(middle_mm) < u64::from(contact.reach_mm / 2).pow(2)
    }
}

/// For the bodies around one player. Its distances are squared.
struct Search<'a, F> {
    world: &'a Snapshot,
    point_mm: [i64; 3],
    is_candidate: F,
    found: &'a mut Vec<Found>,
}

impl<F: Fn(&Presence) -> bool> Search<'_, F> {
    /// Returns how many it has found, unless it has given up after `most_hidden` who are no candidates.
    fn find(&mut self, within: u64, count: usize, most_hidden: usize) -> Option<usize> {
        let rank = |it: &Presence| (self.is_candidate)(it).then_some(0);
        let limits = (count, most_hidden);
        let gave_up =
            self.world.search_past_hidden(self.point_mm, within, limits, rank, self.found);
        (!gave_up).then_some(self.found.len())
    }

    /// Returns the distance in millimetres short of which it has missed nobody.
    ///
    /// It looks first only a little further than `sufficed` last time. Within reach it never gives up among
    /// hidden players, as a view's search does, or a crowd of them would fence the player in.
    fn find_nearest(&mut self, settings: &OfferSettings, sufficed: &mut Option<u64>) -> u32 {
        let reach_mm = u64::from(settings.contact.reach_mm);
        let mut within = (HORIZON_REACHES * reach_mm).min(settings.range.enter_mm()).pow(2);
        let likely = sufficed.map(|it| it + it / 4).filter(|it| *it < within);
        if likely.and_then(|it| self.find(it, MAX_CANDIDATES, usize::MAX)) != Some(MAX_CANDIDATES)
            && self.find(within, MAX_CANDIDATES, MOST_HIDDEN).is_none()
        {
            within = reach_mm.pow(2);
            self.find(within, MAX_CANDIDATES, usize::MAX);
        }
        let furthest = self.found.iter().map(|it| it.distance).max();
        *sufficed = furthest.filter(|_| self.found.len() == MAX_CANDIDATES);
        within = sufficed.unwrap_or(within);
        // A fence leaves no room unless the search has passed a core, so a stack on one spot could never part.
        let least = (u64::from(settings.contact.core_mm) * 3 / 2).min(reach_mm).pow(2);
        if within < least {
            within = least;
            self.find(within, usize::MAX, usize::MAX);
            self.found.select_nth_unstable_by_key(MAX_CANDIDATES - 1, |it| it.distance);
        }
        within.isqrt() as u32
    }
}

#[inline]
fn offered(&Presence { session, tick, position_mm, body, .. }: &Presence) -> OfferedBody {
    OfferedBody { session, time: WorldTime(tick.0), position_mm, body: body.unwrap_or_default() }
}
