//! The latest list that each source has sent to one server, and which lists that server refuses.

use std::collections::BTreeMap;

use surefoot_game::{TICK, Time, WorldTime};
use surefoot_wire::codec::Writer;
use surefoot_wire::view::Range;

use super::news::put_list;
use super::{FigureList, LIST_LIFE, Revision};
use crate::ViewServer;
use crate::division::Division;

/// The most figures in one list.
pub const MAX_LIST_FIGURES: usize = 4_096;
/// The most figures that one server holds, of all sources together.
pub const MAX_HELD_FIGURES: usize = 65_536;
const MAX_HELD_SOURCES: usize = 1_024;
const MAX_NAME_BYTES: usize = 128;
/// How far a list's time may be from the cluster's, either way.
const MAX_SKEW_TICKS: u64 = 100;

/// Why a list was refused. Its source's last one stays as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum BadList {
    #[error("`source` must have 1 to {MAX_NAME_BYTES} bytes of plain text")]
    Name,
    #[error(
        "a list can have {MAX_LIST_FIGURES} figures, and this has {0}: divide them among several sources"
    )]
    TooLong(usize),
    #[error("figure {0} is in the list twice")]
    Repeated(u64),
    #[error(
        "`world_time` is {given}, but must be within {MAX_SKEW_TICKS} of the cluster's, which is {ours}. \
         It is Unix time, in ticks of 10 ms"
    )]
    Untimely { given: u64, ours: u64 },
    #[error(
        "this source has sent another list, of `world_time` {0}. Only a later one can replace it"
    )]
    Superseded(u64),
    #[error(
        "this server can hold {MAX_HELD_FIGURES} figures of {MAX_HELD_SOURCES} sources, and has {figures} \
         of {sources} others: send this list to another server"
    )]
    Full { figures: usize, sources: usize },
}

/// Give it each list. Before each round of frames, call [`Sources::advance`], and put
/// [`Sources::revision`] in them. View servers then ask for [`Sources::news`].
pub struct Sources {
    range: Range,
    by_name: BTreeMap<String, Held>,
    /// How many figures the lists have, ended or not.
    figures: usize,
    views: Vec<ViewServer>,
    first: Revision,
    latest: Revision,
}

struct Held {
    list: FigureList,
    ends_at: Time,
    /// For each view server, the places in the list of the figures that it needs.
    shares: Vec<Vec<u16>>,
    /// When those were last worked out.
    revision: Revision,
}

impl Sources {
    /// `random` keeps a view server from taking this process's revisions for its predecessor's.
    pub fn new(range: Range, random: u64) -> Sources {
        let first = Revision(random >> 1);
        let (by_name, views) = (BTreeMap::new(), Vec::new());
        Sources { range, by_name, figures: 0, views, first, latest: first }
    }

    /// Takes a list in place of its source's last. `date` is the cluster's time.
    pub fn put(&mut self, now: Time, date: WorldTime, list: FigureList) -> Result<(), BadList> {
        check(&list, date)?;
        let last = self.by_name.get(&list.source).filter(|it| now < it.ends_at);
        if let Some(Held { list: last, .. }) = last.filter(|it| it.list.time >= list.time) {
            return if *last == list { Ok(()) } else { Err(BadList::Superseded(last.time.0)) };
        }
        let others = self.check_room(&list).or_else(|_| {
            self.forget_ended(now);
            self.check_room(&list)
        })?;
        self.figures = others + list.figures.len();
        self.latest.0 += 1;
        let ticks_left = list.time.0 + LIST_LIFE.div_duration_f64(TICK) as u64 - date.0;
        let held = Held {
            ends_at: now + TICK * ticks_left as u32,
            shares: deal(&mut Division::new(self.range, &self.views), self.views.len(), &list),
            revision: self.latest,
            list,
        };
        self.by_name.insert(held.list.source.clone(), held);
        Ok(())
    }

    /// Forgets the lists that have ended, and divides the rest among `views`.
    pub fn advance(&mut self, now: Time, views: &[ViewServer]) {
        self.forget_ended(now);
        if self.views != views {
            self.views = views.into();
            self.latest.0 += 1;
            let mut division = Division::new(self.range, views);
            for held in self.by_name.values_mut() {
                held.shares = deal(&mut division, views.len(), &held.list);
                held.revision = self.latest;
            }
        }
    }

    /// How far its news reaches.
    pub fn revision(&self) -> Revision {
        if self.by_name.is_empty() { Revision::default() } else { self.latest }
    }

    /// The lists that have not ended.
    pub fn lists(&self, now: Time) -> impl Iterator<Item = &FigureList> {
        self.by_name.values().filter(move |it| now < it.ends_at).map(|it| &it.list)
    }

    /// The bytes of a [`FigureNews`](super::FigureNews), unless `asker` has no share of the world.
    pub fn news(&self, now: Time, asker: ViewServer, heard: Revision) -> Option<Vec<u8>> {
        let view = self.views.iter().position(|it| *it == asker)?;
        let heard = if (self.first..=self.latest).contains(&heard) { heard } else { self.first };
        let unheard = self.by_name.values().filter(|it| it.revision > heard && now < it.ends_at);
        let mut out = Vec::new();
        out.put_u64(self.latest.0);
        out.put_list(&Vec::from_iter(unheard), |out, held| {
            put_list(out, held.ends_at - now, &held.list, &held.shares[view]);
        });
        Some(out)
    }

    /// Returns how many figures the other sources have.
    fn check_room(&self, list: &FigureList) -> Result<usize, BadList> {
        let own = self.by_name.get(&list.source);
        let figures = self.figures - own.map_or(0, |it| it.list.figures.len());
        let sources = self.by_name.len() - usize::from(own.is_some());
        let fits = figures + list.figures.len() <= MAX_HELD_FIGURES && sources < MAX_HELD_SOURCES;
        fits.then_some(figures).ok_or(BadList::Full { figures, sources })
    }

    fn forget_ended(&mut self, now: Time) {
        let ended = self.by_name.extract_if(.., |_, held| held.ends_at <= now);
        self.figures -= ended.map(|(_, held)| held.list.figures.len()).sum::<usize>();
    }
}

fn check(
    FigureList { source, time, figures }: &FigureList,
    date: WorldTime,
) -> Result<(), BadList> {
    if !(1..=MAX_NAME_BYTES).contains(&source.len()) || source.contains(char::is_control) {
        return Err(BadList::Name);
    } else if figures.len() > MAX_LIST_FIGURES {
        return Err(BadList::TooLong(figures.len()));
    } else if time.0.abs_diff(date.0) > MAX_SKEW_TICKS {
        return Err(BadList::Untimely { given: time.0, ours: date.0 });
    }
    let mut ids = Vec::from_iter(figures.iter().map(|it| it.session.0));
    ids.sort_unstable();
    let repeated = ids.windows(2).find(|pair| pair[0] == pair[1]);
    repeated.map_or(Ok(()), |pair| Err(BadList::Repeated(pair[0])))
}

fn deal(division: &mut Division, views: usize, list: &FigureList) -> Vec<Vec<u16>> {
    let mut shares = vec![Vec::new(); views];
    for (figure, place) in list.figures.iter().zip(0..) {
        division.onlookers(figure.position_mm).for_each(|view| shares[view].push(place));
    }
    shares
}
