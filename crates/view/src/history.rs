//! The last few seconds of the view feed, and who was near a point at a world time within them.
//! `docs/build/rewind.md` is its manual.
//!
//! Taking in a frame only copies it. Whatever a search needs is built by the first search that needs it,
//! unless [`History::index_newest`] has done so.

mod layer;
mod riders;
mod seam;
mod search;
mod tree;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use surefoot_game::{Riding, Tick, Time, WorldTime};
use surefoot_wire::ShardId;
use surefoot_wire::view::Range;

use self::layer::{Layer, Read};
use self::seam::Seam;
use self::search::{Among, Search};
pub use self::search::{Placed, Question};
use crate::{Frame, ViewServer, home_of};

/// A shot is up to a second old when it is fired, and its event may then wait out a failover.
const KEEP_FOR: Duration = Duration::from_secs(3);
/// No line is drawn between reads that are more ticks apart than the longest failover.
pub(crate) const LONGEST_GAP: u64 = 200;
/// No player's time is more ticks ahead of the cluster's (W1). So a read is the last word on later
/// times only from this far on.
const MOST_LEAD: u64 = 30;

/// The view servers among which a frame's sender divided the world.
type Division = Arc<[ViewServer]>;

/// What one view server has been told of its tiles. A clone shares all that is large.
#[derive(Clone)]
pub struct History {
    me: ViewServer,
    range: Range,
    riding: Option<Riding>,
    /// `None` until a shard has been read, and again once its last read is forgotten.
    shards: Vec<Option<Series>>,
    /// The oldest first, each with when it came.
    layers: VecDeque<(Time, Arc<Layer>)>,
    division: Division,
    /// Every player's latest world time, in order, each with how many are there or earlier in this list.
    latest_times: OnceLock<Arc<[(Tick, usize)]>>,
    /// The earliest time at which any shard's latest read came.
    quietest: OnceLock<Option<Time>>,
}

/// One shard's reads since the last long gap.
#[derive(Clone)]
struct Series {
    latest: Arc<Read>,
    came_at: Time,
    /// Each with the first read that is kept of it, the oldest first.
    divisions: Vec<(WorldTime, Division)>,
    seams: Vec<Arc<Seam>>,
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rewound {
    /// The nearest first.
    pub players: Vec<Placed>,
    /// Whether the limit has left somebody out.
    pub more: bool,
    /// How many players, near or not, have no saved state as late as the question's time.
    pub trailing: usize,
}

/// The shards whose players an answer might lack.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Missing {
    /// In order.
    pub shards: Vec<ShardId>,
    /// If the time is too early for some shard, so that waiting cannot help: the earliest that is not.
    pub known_from: Option<WorldTime>,
}

impl History {
    /// For the view server `me`, in a cluster with so many shards.
    pub fn new(me: ViewServer, range: Range, shards: u16) -> History {
        let (layers, division, latest_times, quietest) = Default::default();
        let shards = vec![None; shards.into()];
        History { me, range, riding: None, shards, layers, division, latest_times, quietest }
    }

    /// For a game with this riding. Its rewinds then find each rider on its seat. Call it before any frame.
    pub fn with_riding(self, riding: Option<Riding>) -> History {
        History { riding, ..self }
    }

    /// Takes in the frames that have come together, and forgets what is too old.
    pub fn handle_frames<'a>(&mut self, now: Time, frames: impl IntoIterator<Item = &'a Frame>) {
        while let Some((_, old)) = self.layers.pop_front_if(|(at, _)| now - *at >= KEEP_FOR) {
            old.reads().for_each(|read| self.forget(read));
        }
        let mut layer = Layer::default();
        for frame in frames {
            if *self.division != *frame.views {
                self.division = frame.views.as_slice().into();
            }
            frame.parts.iter().for_each(|part| self.add(now, Read::of(part).into(), &mut layer));
        }
        self.riding.inspect(|it| layer.measure_seats(*it));
        self.layers.push_back((now, layer.into()));
        self.latest_times.take();
        self.quietest.take();
    }

    /// Builds all that searches will need of the last frames, so that none of them waits for that.
    pub fn index_newest(&self) {
        self.layers.back().inspect(|(_, layer)| layer.index_all());
    }

    /// The cluster's time at the latest read of any shard.
    pub fn newest(&self) -> Option<WorldTime> {
        self.latest_reads().map(|read| read.at).max()
    }

    /// Which shards have not been read, for this point, both before and after this time.
    pub fn missing(&self, question: &Question) -> Missing {
        let (tile, mut missing) = (self.range.tile_of(question.at_mm), Missing::default());
        let find = |among: &Division| home_of(tile, among).is_some_and(|it| among[it] == self.me);
        let is_mine_now = find(&self.division);
        let is_mine = |it| if Arc::ptr_eq(it, &self.division) { is_mine_now } else { find(it) };
        for (series, shard) in self.shards.iter().zip((0..).map(ShardId)) {
            let known = series.as_ref().and_then(|Series { latest, divisions, .. }| {
                let (since, _) = divisions.iter().rev().take_while(|it| is_mine(&it.1)).last()?;
                Some((*since + MOST_LEAD, latest.at))
            });
            let seams = series.iter().flat_map(|it| &it.seams);
            let seam = seams.rev().find(|it| it.may_hide(self.range, question));
            match known {
                Some((from, _)) if question.time < from.0 as f64 => {
                    missing.known_from = missing.known_from.max(Some(from));
                }
                Some(_) if seam.is_some() => {
                    missing.known_from =
                        missing.known_from.max(seam.map(|it| it.until + MOST_LEAD));
                }
                Some((_, until)) if question.time <= until.0 as f64 => continue,
                _ => {}
            }
            missing.shards.push(shard);
        }
        missing
    }

    /// Whether a client can have drawn the question's moment although that is later than every read.
    /// A player's time may be a little ahead of the cluster's, and the nearest are drawn soon.
    pub fn is_drawn_ahead(&self, question: &Question) -> bool {
        let Some(newest) = self.newest() else { return false };
        let mut times = self.latest_reads().flat_map(|read| &read.times);
        (newest.0 as f64..=(newest + MOST_LEAD).0 as f64).contains(&question.time)
            && times.any(|(tick, _)| question.time <= tick.0 as f64)
            && self.missing(&Question { time: newest.0 as f64, ..*question }).shards.len()
                < self.shards.len()
    }

    /// Answers from whatever it has. [`History::missing`] says whether that is everything.
    pub fn rewind(&self, question: &Question) -> Rewound {
        let longest_seat_mm =
            |it| Some((it, self.layers.iter().map(|it| it.1.longest_seat_mm).max()??));
        let search = match self.riding.and_then(longest_seat_mm) {
            Some(seats) => self.search_with_riders(*question, seats),
            None => self.run(Search::new(*question, Among::All)),
        };
        let times = self.latest_times.get_or_init(|| {
            let counts = self.latest_reads().flat_map(|read| &read.times);
            let mut times = Vec::from_iter(counts.map(|&(tick, count)| (tick, count as usize)));
            times.sort_unstable();
            (1..times.len()).for_each(|at| times[at].1 += times[at - 1].1);
            times.into()
        });
        let earlier = &times[..times.partition_point(|(it, _)| (it.0 as f64) < question.time)];
        let (players, more) = search.finish();
        Rewound { players, more, trailing: earlier.last().map_or(0, |(_, count)| *count) }
    }

    fn run<'a>(&'a self, mut search: Search<'a>) -> Search<'a> {
        let came_at = || self.shards.iter().flatten().map(|series| series.came_at).min();
        let quietest = *self.quietest.get_or_init(came_at);
        for (came_at, layer) in self.layers.iter().rev() {
            let may_have_latest = quietest.is_some_and(|it| it <= *came_at);
            layer.search(&mut search, may_have_latest.then_some(|read: &_| self.is_latest(read)));
        }
        search
    }

    fn add(&mut self, now: Time, read: Arc<Read>, layer: &mut Layer) {
        let Some(place) = self.shards.get_mut(usize::from(read.shard.0)) else { return };
        // A deposed leader's last read can come after its successor's first.
        if place.as_ref().is_some_and(|it| read.at <= it.latest.at) {
            return;
        }
        let series = place.take().filter(|it| read.at <= it.latest.at + LONGEST_GAP);
        let (previous, mut divisions, mut seams) =
            series.map(|it| (Some(it.latest), it.divisions, it.seams)).unwrap_or_default();
        let is_shared =
            self.division.len() > 1 || divisions.last().is_some_and(|it| it.1.len() > 1);
        let unlinked = previous.as_ref().filter(|it| is_shared && read.follows != Some(it.at));
        seams.extend(unlinked.map(|previous| Seam::between(previous, &read).into()));
        match divisions.last_mut().filter(|(_, last)| *last == self.division) {
            Some((_, same)) => *same = self.division.clone(),
            None => divisions.push((read.at, self.division.clone())),
        }
        layer.add(previous, read.clone());
        *place = Some(Series { latest: read, came_at: now, divisions, seams });
    }

    /// The lines that end at `read` are gone. Those that begin there are kept with the next read.
    fn forget(&mut self, read: &Arc<Read>) {
        let place = &mut self.shards[usize::from(read.shard.0)];
        place.take_if(|it| Arc::ptr_eq(&it.latest, read));
        let Some(Series { divisions, seams, .. }) = place else { return };
        seams.retain(|it| it.until > read.at);
        let ended = divisions[1..].partition_point(|(since, _)| *since <= read.at);
        divisions.drain(..ended);
        divisions[0].0 = divisions[0].0.max(read.at);
    }

    fn latest_reads(&self) -> impl Iterator<Item = &Arc<Read>> {
        self.shards.iter().flatten().map(|series| &series.latest)
    }

    fn is_latest(&self, read: &Arc<Read>) -> bool {
        let series = self.shards[usize::from(read.shard.0)].as_ref();
        series.is_some_and(|it| Arc::ptr_eq(&it.latest, read))
    }
}
