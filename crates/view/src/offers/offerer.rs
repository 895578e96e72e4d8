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
        let newcomer = Player { round: *round, empty_offers_left: EMPTY_OFFERS, sufficed: None };
        let player = players.entry(own.session).or_insert(newcomer);
        let mut offer = Offer { own: offered(own), ..Offer::default() };
        if own.body.is_some() {
            let touches = |it: &Presence| {
                it.body.is_some() && it.session != own.session && may_touch(own, it)
            };
            let seat = settings.riding.and_then(|it| it.seat(&own.outfit));
            let mount = seat.and_then(|it| world.presence(it.mount)).filter(|it| touches(it));
            let mount_id = mount.map(|it| it.session);
            let is_candidate = |it: &Presence| Some(it.session) != mount_id && touches(it);
            let reach = u64::from(settings.contact.reach_mm).pow(2);
            player.find_nearest(world, (own.position_mm, reach), is_candidate, found);
            nearest.clear();
            nearest.extend(found.iter().map(|it| offered(world.presence_at(it.member))));
            let slots = settings.contact.slots - usize::from(mount.is_some());
            offer = Offer::choose(&Contact { slots, ..settings.contact }, offer.own, nearest);
            if let Some(mount) = mount {
                let at = offer.bodies.partition_point(|it| it.session < mount.session);
                offer.bodies.insert(at, offered(mount));
            }
        }
        // Otherwise it is forgotten.
        if own.body.is_some() || player.empty_offers_left > 0 {
            player.round = *round;
        }
        player.empty_offers_left = match offer.bodies.is_empty() {
            true => player.empty_offers_left.checked_sub(1)?,
            false => EMPTY_OFFERS,
        };
        Some(offer)
    }
}

impl Player {
    /// Looks first only a little further than sufficed last time. It never gives up among hidden players,
    /// as a view's search does, or a crowd of them would open a wall.
    fn find_nearest(
        &mut self,
        world: &Snapshot,
        (point_mm, furthest): ([i64; 3], u64),
        accepts: impl Fn(&Presence) -> bool,
        found: &mut Vec<Found>,
    ) {
        let likely = self.sufficed.map(|it| it + it / 4).filter(|it| *it < furthest);
        for reach in likely.into_iter().chain([furthest]) {
            let rank = |it: &Presence| accepts(it).then_some(0);
            world.search_past_hidden(point_mm, reach, (MAX_CANDIDATES, usize::MAX), rank, found);
            if found.len() == MAX_CANDIDATES {
                break;
            }
        }
        let distances = found.iter().map(|it| it.distance);
        self.sufficed = distances.max().filter(|_| found.len() == MAX_CANDIDATES);
    }
}

#[inline]
fn offered(&Presence { session, tick, position_mm, body, .. }: &Presence) -> OfferedBody {
    OfferedBody { session, time: WorldTime(tick.0), position_mm, body: body.unwrap_or_default() }
}
