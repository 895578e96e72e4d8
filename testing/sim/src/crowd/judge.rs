//! What `docs/build/views.md` promises, held against every view of a run.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_check::rewind::on_the_line;
use surefoot_client::{Path, View};
use surefoot_game::{Presence, SessionId, Time};
use surefoot_load::views::objection;
use surefoot_view::{Settings, Watchers};
use surefoot_wire::MAX_PACKET_BYTES;
use surefoot_wire::view::{Answer, MAX_OFF_REWIND_MM, Roster};

use super::mounts::missing_mount;
use super::players::{Players, key_of, may_see, rank};
use super::{LIAR, SETTLED_AFTER, WATCHERS};

const SAVED: &str = "N1";
const COMPLETE: &str = "N2";
const BOUNDED: &str = "N3";
const REWOUND: &str = "N4";
/// A view server knows a neighbour's way for so long.
const TRAIL_TICKS: u64 = 80;

/// Half a second, a turn of the slowest watcher, and the calm network's jitter.
const SIGHTED_EVERY: Duration = Duration::from_millis(640);

/// The error is a promise, and how it was broken.
pub type Verdict = Result<(), (&'static str, String)>;

pub struct Judge {
    pub checked: u64,
    pub players: Players,
    settings: Settings,
    sighted_at: BTreeMap<(usize, SessionId), Time>,
    served_at: [Time; WATCHERS],
    /// By view server's process and watcher: the bytes that the budget has yet to cover, and as of when.
    owed: BTreeMap<((usize, Time), usize), (f64, Time)>,
    streams: BTreeMap<(usize, u32), Lossless>,
}

/// What a client that lost nothing would know of one stream.
#[derive(Default)]
struct Lossless {
    roster: Roster,
    /// Its own state in each view.
    viewers: Vec<Presence>,
    /// Each neighbour's last sighting, and how many views there had been by then.
    last: BTreeMap<SessionId, (Presence, usize)>,
}

impl Judge {
    pub fn new(players: Players, settings: Settings) -> Judge {
        let (sighted_at, served_at, owed, streams) = Default::default();
        Judge { checked: 0, players, settings, sighted_at, served_at, owed, streams }
    }

    pub fn judge_view(&mut self, now: Time, watcher: usize, view: &View) -> Verdict {
        let breach = |promise, what: String| (promise, format!("player {watcher} {what}"));
        let viewer = self.players.saved(SessionId(watcher as u64), view.tick, now);
        let viewer = viewer.ok_or_else(|| breach(SAVED, format!("had no tick {}", view.tick)))?;
        for sighting in &view.neighbours {
            let why = match self.players.saved(sighting.session, sighting.tick, now) {
                Some(truth) => objection((self.settings.range, may_see), &viewer, sighting, &truth),
                None => Some("which nobody has saved"),
            };
            why.map_or(Ok(()), |why| Err(breach(SAVED, format!("was sent {sighting:?}, {why}"))))?;
            self.sighted_at.insert((watcher, sighting.session), now);
            self.checked += 1;
        }
        self.served_at[watcher] = now;
        if now < SETTLED_AFTER.into() {
            return Ok(());
        }
        let others =
            self.players.all(now).into_iter().filter(|(it, _)| it.session != viewer.session);
        let mut ranked = Vec::from_iter(others.filter_map(|(it, _)| {
            let distance = it.distance_squared(viewer.position_mm);
            let place = (Reverse(rank(&viewer, &it)?), distance, it.session);
            (distance <= self.settings.range.leave_mm().pow(2)).then_some(place)
        }));
        ranked.sort_unstable();
        let listed = Vec::from_iter(view.sessions());
        if let Some(ghost) = listed.iter().find(|it| ranked.iter().all(|(.., id)| id != *it)) {
            return Err(breach(SAVED, format!("still has {ghost}, who is hidden or far, in view")));
        }
        let visible = Vec::from_iter(ranked.iter().map(|it| it.2));
        if let Some(mount) =
            missing_mount(&self.players, (&viewer, self.settings.nearest), &visible, &listed)
        {
            return Err(breach(
                COMPLETE,
                format!("has a rider in view, and not its mount {mount}"),
            ));
        }
        let is_close = |it: &&(_, u64, _)| it.1 <= self.settings.range.enter_mm().pow(2);
        for (.., session) in ranked.iter().take(self.settings.nearest).filter(is_close) {
            let waited =
                now - self.sighted_at.get(&(watcher, *session)).copied().unwrap_or_default();
            if !listed.contains(session) || waited > SIGHTED_EVERY {
                return Err(breach(
                    COMPLETE,
                    format!("lacks {session}, last sent {waited:.3?} ago"),
                ));
            }
        }
        Ok(())
    }

    /// Judges a view as it leaves its view server, since the network may hold it up or lose it.
    pub fn judge_sent(&mut self, now: Time, to: usize, packet: &[u8]) -> Verdict {
        let (mut packet, me, players) = (packet.to_vec(), SessionId(to as u64), &self.players);
        let Ok((_, Answer::View(coded))) = Answer::open(&mut packet, &key_of(me)) else {
            return Ok(());
        };
        let breach = |promise, what: String| (promise, format!("player {to} {what}"));
        let Lossless { roster, viewers, last } =
            self.streams.entry((to, coded.stream)).or_default();
        let view = roster.read(&coded).ok().zip(players.saved(me, coded.tick, now));
        let (view, viewer) = view.ok_or_else(|| breach(SAVED, "cannot read its view".into()))?;
        viewers.push(viewer);
        for other in view.sessions().map(|it| players.beside(&viewer, it)) {
            let why = objection((self.settings.range, may_see), &viewer, &(&other).into(), &other);
            why.map_or(Ok(()), |why| Err(breach(SAVED, format!("has {other:?} in view, {why}"))))?;
        }
        let listed = std::collections::BTreeSet::from_iter(view.sessions());
        last.retain(|it, _| listed.contains(it));
        for (sighting, path) in view.sightings().filter(|_| players.have_world_time()) {
            let end = players.beside(&viewer, sighting.session);
            let Some((start, since)) = last.insert(end.session, (end, viewers.len())) else {
                continue;
            };
            let reads = |from| viewers[from..].iter().map(|it| players.beside(it, end.session));
            let path = path.cloned().unwrap_or_default();
            for bend in &path.bends {
                let is_it = |it: &Presence| {
                    (it.tick.0 as u32, it.position_mm) == (bend.tick, bend.position_mm)
                };
                let read = players.saved(end.session, bend.tick, now).filter(is_it);
                if !read.is_some_and(|it| may_see(&viewer, &it)) {
                    return Err(breach(
                        SAVED,
                        format!("was sent {bend:?}, which is unsaved or hidden"),
                    ));
                }
            }
            let reads = Vec::from_iter([start].into_iter().chain(reads(since)));
            if let Some(read) =
                off_the_path(&reads, &path).filter(|_| end.tick.0 - start.tick.0 <= TRAIL_TICKS)
            {
                return Err(breach(REWOUND, format!("draws {read:?} elsewhere, by {path:?}")));
            }
        }
        Ok(())
    }

    /// Over any stretch of time, a client is sent its budget and at most three datagrams more.
    pub fn judge_bytes(
        &mut self,
        now: Time,
        process: (usize, Time),
        to: usize,
        packet: &[u8],
    ) -> Verdict {
        let (owed, at) = self.owed.entry((process, to)).or_default();
        let covered =
            (now - std::mem::replace(at, now)).as_secs_f64() * self.settings.bytes_per_s as f64;
        *owed = (*owed - covered).max(0.0) + packet.len() as f64;
        match *owed <= 3.0 * MAX_PACKET_BYTES as f64 {
            true => Ok(()),
            false => {
                Err((BOUNDED, format!("player {to} was sent {owed:.0} bytes beyond its budget")))
            }
        }
    }

    pub fn judge_memory(&self, watchers: &Watchers) -> Verdict {
        let (bytes, clients) = (watchers.client_bytes(), watchers.count());
        match bytes <= clients * (7_000 + 400 * self.settings.nearest) {
            true => Ok(()),
            false => Err((BOUNDED, format!("{clients} clients take {bytes} bytes"))),
        }
    }

    pub fn finish(&self, now: Time) -> Verdict {
        let unserved =
            (0..WATCHERS).find(|it| *it != LIAR && now - self.served_at[*it] > SIGHTED_EVERY);
        unserved.map_or(Ok(()), |it| Err((COMPLETE, format!("player {it} has no views"))))
    }
}

/// One of `reads` that is too far from what is drawn between the first and the last of them.
fn off_the_path(reads: &[Presence], path: &Path) -> Option<Presence> {
    let is_bend = |it: &Presence| path.bends.iter().any(|bend| bend.tick == it.tick.0 as u32);
    let last = reads.len() - 1;
    let is_cut_later = path.is_cut
        && path
            .bends
            .last()
            .is_none_or(|it| it.tick.wrapping_sub(reads[0].tick.0 as u32).cast_signed() > 0);
    let corners = (0..=last).filter(|at| [0, last].contains(at) || is_bend(&reads[*at]));
    let corners = Vec::from_iter(corners.skip(is_cut_later.into()));
    corners.windows(2).find_map(|ends| {
        let drawn = |it: &Presence| on_the_line(&reads[ends[0]], &reads[ends[1]], it.tick.0 as f64);
        let is_off = |it: &&Presence| {
            drawn(it).distance_squared(it.position_mm) > (MAX_OFF_REWIND_MM + 1).pow(2)
        };
        let between = reads[ends[0] + 1..ends[1]].iter();
        between.filter(|it| it.tick > reads[ends[0]].tick).find(is_off).copied()
    })
}
