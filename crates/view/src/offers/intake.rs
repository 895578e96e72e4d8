//! Which offers a server takes: those of the view server that has the player's tile, by the server's own
//! latest read of that player.

use std::sync::Arc;

use enum_map::{Enum, EnumMap};
use foldhash::HashMap;
use strum::IntoStaticStr;
use surefoot_game::{Offer, SessionId, Tick};
use surefoot_wire::ShardId;
use surefoot_wire::codec::Reader;
use surefoot_wire::view::{Range, Tile};

use crate::{ShardRead, ViewServer, home_of};

/// An offer that was made from a state so many ticks before the player's latest has been held up. Taken as
/// new, it would put every body back.
const STALE_AFTER_TICKS: u64 = 50;

/// Why an offer was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum OfferDrop {
    /// It cannot be read, and nor can the rest of its request. Or no view server makes such an offer.
    Malformed,
    /// Its player has left, or has another owner now.
    NotHere,
    /// Another view server has the player's tile.
    WrongTile,
    /// It is too old, or no newer than one that has been taken.
    Stale,
}

/// A count for each cause.
pub type OfferDrops = EnumMap<OfferDrop, u64>;

/// Make one for each round of the feed.
pub struct Intake {
    range: Range,
    views: Vec<ViewServer>,
    reads: Vec<Arc<ShardRead>>,
    /// Built when the round's first offer comes, so a game without contact pays nothing.
    players: HashMap<SessionId, Known>,
    homes: HashMap<Tile, Option<usize>>,
}

struct Known {
    shard: ShardId,
    tile: Tile,
    is_solid: bool,
    latest: Tick,
    /// The earliest state for which an offer is still taken. So a round takes only so many for one player.
    earliest: Tick,
}

impl Intake {
    /// For a round that has divided these reads among these view servers.
    pub fn new(range: Range, views: Vec<ViewServer>, reads: Vec<Arc<ShardRead>>) -> Intake {
        Intake { range, views, reads, players: HashMap::default(), homes: HashMap::default() }
    }

    /// Reads offers that lie one after another, and gives `take` those that count, each with its shard.
    pub fn handle_offers(
        &mut self,
        from: ViewServer,
        bytes: &[u8],
        drops: &mut OfferDrops,
        mut take: impl FnMut(ShardId, Offer),
    ) {
        if self.players.is_empty() {
            self.index();
        }
        let (sender, mut reader) =
            (self.views.iter().position(|it| *it == from), Reader::new(bytes));
        while !reader.is_empty() {
            let Ok(offer) = surefoot_wire::offer::read(&mut reader) else {
                return drops[OfferDrop::Malformed] += 1;
            };
            match self.judge(sender, &offer) {
                Ok(shard) => take(shard, offer),
                Err(why) => drops[why] += 1,
            }
        }
    }

    fn index(&mut self) {
        self.players.reserve(self.reads.iter().map(|it| it.2.len()).sum());
        for (shard, _, players) in self.reads.iter().map(|it| &**it) {
            self.players.extend(players.iter().map(|(it, _)| {
                let known = Known {
                    shard: *shard,
                    tile: self.range.tile_of(it.position_mm),
                    is_solid: it.body.is_some(),
                    latest: it.tick,
                    earliest: Tick(it.tick.0.saturating_sub(STALE_AFTER_TICKS)),
                };
                (it.session, known)
            }));
        }
    }

    fn judge(&mut self, sender: Option<usize>, offer: &Offer) -> Result<ShardId, OfferDrop> {
        let Offer { own, bodies, .. } = offer;
        let known = self.players.get_mut(&own.session).ok_or(OfferDrop::NotHere)?;
        let home = self.homes.entry(known.tile).or_insert_with(|| home_of(known.tile, &self.views));
        let is_sound = own.time.0 <= known.latest.0
            && bodies.is_sorted_by(|a, b| a.session < b.session)
            && bodies.iter().all(|it| it.session != own.session);
        if sender.is_none() || *home != sender {
            Err(OfferDrop::WrongTile)
        } else if !is_sound {
            Err(OfferDrop::Malformed)
        } else if own.time.0 < known.earliest.0 || !known.is_solid && !bodies.is_empty() {
            Err(OfferDrop::Stale)
        } else {
            known.earliest = Tick(own.time.0.saturating_add(1));
            Ok(known.shard)
        }
    }
}
