//! The reads that came together, and the line that leads to each of their players from the read before.
//!
//! The players of one read differ by half a second or more in world time, though most are within a few
//! ticks. So the lines are grouped by time, and a search visits only the groups that reach its moment.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use surefoot_game::{Presence, Region, Riding, SessionId, Tick, WorldTime};
use surefoot_wire::ShardId;

use super::riders::longest_seat_mm;
use super::search::{Among, Motion, Search};
use super::tree::{Tree, union};
use crate::Part;

/// The lines of a group all end within so many ticks.
const GROUP_TICKS: u64 = 4;

/// One shard's players, as far as this view server is told of them.
pub(super) struct Read {
    pub shard: ShardId,
    pub at: WorldTime,
    pub players: Vec<Presence>,
    pub times: Vec<(Tick, u32)>,
    /// The time of the read at which the crossings begin.
    pub follows: Option<WorldTime>,
    crossings: Vec<[Presence; 2]>,
    span: Span,
}

#[derive(Default)]
pub(super) struct Layer {
    /// Each read, after the one of its shard that it follows.
    reads: Vec<(Option<Arc<Read>>, Arc<Read>)>,
    span: Span,
    groups: OnceLock<Vec<Group>>,
    /// `None` if nobody in it rides.
    pub longest_seat_mm: Option<u64>,
}

#[derive(Default)]
struct Group {
    span: Span,
    lines: Vec<Line>,
    /// The motions are copies, so that a search reads only the states that it lists.
    tree: OnceLock<Tree<(Motion, Line)>>,
    /// Each line under its player's ID, and again under its mount's. Only a search for riders builds it.
    links: OnceLock<Vec<(SessionId, Line)>>,
}

/// Indexes of a read in the layer, and of one player in the previous read and in that one. An
/// `after` beyond the players counts on through the crossings.
#[derive(Clone, Copy)]
struct Line {
    read: u32,
    before: Option<u32>,
    after: u32,
}

/// From the first to the last of some world times.
#[derive(Clone, Copy)]
struct Span(f64, f64);

impl Read {
    pub fn of(part: &Part) -> Read {
        let players = Vec::from_iter(part.members.iter().map(|it| it.presence));
        let (follows, crossings) = part.crossings.clone().map(|it| (it.since, it.ends)).unzip();
        let (crossings, times) = (crossings.unwrap_or_default(), part.times.clone());
        let span = players.iter().chain(crossings.as_flattened()).fold(Span::default(), Span::with);
        Read { shard: part.shard, at: part.read_at, players, times, follows, crossings, span }
    }
}

impl Layer {
    pub fn add(&mut self, previous: Option<Arc<Read>>, read: Arc<Read>) {
        self.span = previous.iter().chain([&read]).fold(self.span, |all, it| all.union(it.span));
        self.reads.push((previous, read));
    }

    pub fn measure_seats(&mut self, riding: Riding) {
        let players =
            self.reads().flat_map(|it| it.players.iter().chain(it.crossings.as_flattened()));
        self.longest_seat_mm = longest_seat_mm(riding, players);
    }

    pub fn reads(&self) -> impl Iterator<Item = &Arc<Read>> {
        self.reads.iter().map(|(_, read)| read)
    }

    /// A player of a read that `is_latest` stays where it is for all later times, as it does in views.
    /// `None` says that there is no such read here.
    pub fn search<'a>(
        &'a self,
        search: &mut Search<'a>,
        is_latest: Option<impl Fn(&Arc<Read>) -> bool>,
    ) {
        let time = search.question.time;
        let reaches = |Span(first, last)| first <= time && (time <= last || is_latest.is_some());
        if !reaches(self.span) {
            return;
        }
        let consider = |search: &mut Search<'a>, &(ref motion, line): &(Motion, Line)| {
            let (to_go, read) = (motion.end - time, &self.reads[line.read as usize].1);
            if to_go == 0.0 || (0.0..motion.ticks).contains(&to_go) {
                search.consider(motion.before_end(to_go), || {
                    let [before, after] = self.ends(line);
                    (before, Some(after))
                });
            } else if to_go < 0.0 && is_latest.as_ref().is_some_and(|is_latest| is_latest(read)) {
                search.consider(motion.end_mm, || (self.ends(line)[1], None));
            }
        };
        let Among::LinkedTo(session, riding) = search.among else {
            return self.trees(reaches).for_each(|tree| tree.search(search, &consider));
        };
        for group in self.groups.get_or_init(|| self.group()).iter().filter(|it| reaches(it.span)) {
            let links = group.links.get_or_init(|| self.link(riding, &group.lines));
            let from = &links[links.partition_point(|it| it.0 < session)..];
            for &(_, line) in from.iter().take_while(|it| it.0 == session) {
                let [before, after] = self.ends(line);
                consider(search, &(Motion::between(before, after), line));
            }
        }
    }

    pub fn index_all(&self) {
        self.trees(|_| true).for_each(drop);
    }

    /// Those of the groups whose spans are wanted. Each is built when it is first reached.
    fn trees(
        &self,
        is_wanted: impl Fn(Span) -> bool,
    ) -> impl Iterator<Item = &Tree<(Motion, Line)>> {
        let groups = self.groups.get_or_init(|| self.group()).iter();
        let wanted = groups.filter(move |it| is_wanted(it.span));
        wanted.map(|group| group.tree.get_or_init(|| self.index(&group.lines)))
    }

    fn group(&self) -> Vec<Group> {
        let (mut groups, mut earlier) = (BTreeMap::<u64, Group>::new(), HashMap::default());
        for ((previous, latest), read) in self.reads.iter().zip(0..) {
            earlier.clear();
            let players = previous.iter().flat_map(|it| &it.players);
            earlier.extend(players.zip(0..).map(|(it, index)| (it.session, (it.tick, index))));
            let of_players = latest.players.iter().zip(0..).map(|(player, after)| {
                let before = earlier.get(&player.session).filter(|(tick, _)| *tick <= player.tick);
                Line { read, before: before.map(|(_, index)| *index), after }
            });
            let places = (latest.players.len() as u32..).take(latest.crossings.len());
            let of_crossings = places.map(|after| Line { read, before: None, after });
            for line in of_players.chain(of_crossings) {
                let group = groups.entry(self.ends(line)[1].tick.0 / GROUP_TICKS).or_default();
                group.span = self.ends(line).into_iter().fold(group.span, Span::with);
                group.lines.push(line);
            }
        }
        groups.into_values().collect()
    }

    /// A newcomer's line begins where it ends.
    #[inline]
    fn ends(&self, line: Line) -> [&Presence; 2] {
        let (previous, read) = &self.reads[line.read as usize];
        let Some(after) = read.players.get(line.after as usize) else {
            return read.crossings[line.after as usize - read.players.len()].each_ref();
        };
        let before = previous.as_ref().zip(line.before);
        [before.map_or(after, |(read, index)| &read.players[index as usize]), after]
    }

    fn link(&self, riding: Riding, lines: &[Line]) -> Vec<(SessionId, Line)> {
        let mut links = Vec::from_iter(lines.iter().flat_map(|&line| {
            let Presence { session, outfit, .. } = self.ends(line)[1];
            let mount = riding.seat(outfit).map(|it| it.mount);
            [*session].into_iter().chain(mount).map(move |it| (it, line))
        }));
        links.sort_by_key(|it| it.0);
        links
    }

    fn index(&self, lines: &[Line]) -> Tree<(Motion, Line)> {
        let boxed = |&line: &Line| {
            let [before, after] = self.ends(line);
            let motion = Motion::between(before, after);
            let ends = [motion.before_end(motion.ticks), motion.end_mm];
            let [from, to] = ends.map(|point| Region { min_mm: point, max_mm: point });
            (union(from, to), (motion, line))
        };
        Tree::new(&Vec::from_iter(lines.iter().map(boxed)))
    }
}

impl Span {
    fn with(self, player: &Presence) -> Span {
        self.union(Span(player.tick.0 as f64, player.tick.0 as f64))
    }

    fn union(self, other: Span) -> Span {
        Span(self.0.min(other.0), self.1.max(other.1))
    }
}

impl Default for Span {
    /// It holds no time.
    fn default() -> Span {
        Span(f64::INFINITY, f64::NEG_INFINITY)
    }
}
