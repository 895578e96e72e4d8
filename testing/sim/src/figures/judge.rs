//! What `docs/build/figures.md` promises, held against every datagram of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surefoot_client::View;
use surefoot_game::{Presence, TICK, Time, WorldTime};
use surefoot_load::views::{Herd, true_nearest};
use surefoot_wire::Key;
use surefoot_wire::view::{Answer, Roster, Sighting};

use super::{CLOCK_ERROR_TICKS, SETTLED_AFTER, may_see, range};

pub const WATCHERS: usize = 4;
/// This watcher never asks for figures, like a client that was built before there were any.
pub const WITHOUT_FIGURES: usize = 0;

const STREAMED: &str = "F1";
const HIDE_NOBODY: &str = "F2";
const VANISH: &str = "F3";
pub const RETURN: &str = "F4";

const GONE_AFTER: Duration = Duration::from_millis(2_500);
/// In the calm, even a watcher with few views has had a list so long after its whole second.
const ARRIVED_MS: u64 = 600;

/// The error is a promise, and how it was broken.
pub type Verdict = Result<(), (&'static str, String)>;

pub struct Judge {
    pub checked: u64,
    herd: Herd,
    players: Vec<Presence>,
    /// The latest list of each source that has sent one since the run has settled.
    settled: BTreeMap<u64, WorldTime>,
    /// When the latest list was made that a view server's process has shown of a source.
    shown: BTreeMap<((usize, Time), u64), Time>,
    served: BTreeSet<usize>,
    /// What a client that lost nothing would hold, of each stream.
    rosters: BTreeMap<u32, Roster>,
}

impl Judge {
    pub fn new(herd: Herd, players: Vec<Presence>) -> Judge {
        let (settled, shown, served) = (BTreeMap::new(), BTreeMap::new(), [WITHOUT_FIGURES].into());
        Judge { checked: 0, herd, players, settled, shown, served, rosters: BTreeMap::new() }
    }

    pub fn stream(&mut self, now: Time, source: u64, time: WorldTime) -> Vec<Presence> {
        self.settled.extend((now >= SETTLED_AFTER.into()).then_some((source, time)));
        self.herd.stream(now, source, time)
    }

    /// Judges figures as they leave a view server, since the network may hold them up or reorder them.
    pub fn judge_sent(
        &mut self,
        now: Time,
        process: (usize, Time),
        (to, key): (usize, &Key),
        packet: &[u8],
    ) -> Verdict {
        let mut packet = packet.to_vec();
        let Ok((_, Answer::Figures(coded))) = Answer::open(&mut packet, key) else {
            return Ok(());
        };
        let view = self.rosters.entry(coded.stream).or_default().read(&coded);
        let view = view.map_err(|why| (STREAMED, format!("figures for player {to} are {why}")))?;
        for sighting in &view.neighbours {
            let breach =
                |promise, why: &str| (promise, format!("player {to} was sent {sighting:?}, {why}"));
            let age = self.herd.judge(now, (range(), may_see), &self.players[to], sighting);
            let age = age.map_err(|why| breach(STREAMED, why))?;
            let made_at = Time::from(now - Time::from(age));
            let latest =
                self.shown.insert((process, self.herd.source_of(sighting.session)), made_at);
            if to == WITHOUT_FIGURES {
                return Err(breach(STREAMED, "but did not ask for figures"));
            } else if age > GONE_AFTER + TICK * (CLOCK_ERROR_TICKS as u32 + 1) {
                return Err(breach(VANISH, &format!("which is {age:.3?} old")));
            } else if latest > Some(made_at) {
                return Err(breach(VANISH, "after a later list of its source"));
            }
            self.checked += 1;
        }
        Ok(())
    }

    /// A view server that has just been given a tile has that tile's players in the same frame.
    pub fn judge_players(&self, watcher: usize, view: &View) -> Verdict {
        let viewer = &self.players[watcher];
        let others = self.players.iter().filter(|it| it.session != viewer.session).copied();
        let nearest = true_nearest((range(), may_see), viewer, others);
        let mut wanted = nearest.iter().map(|it| Sighting::from(&self.players[it.0 as usize]));
        let missing = wanted.find(|it| !view.neighbours.contains(it));
        missing.map_or(Ok(()), |it| {
            Err((HIDE_NOBODY, format!("player {watcher} was not sent {it:?}")))
        })
    }

    /// Once all has healed, a client has the nearest figures of every source that is left.
    pub fn judge_settled(&mut self, now: Time, watcher: usize, figures: &View) -> Verdict {
        if now.millis() % 1_000 < ARRIVED_MS {
            return Ok(());
        }
        self.served.insert(watcher);
        let all = self.settled.iter().flat_map(|(source, time)| self.herd.list(*source, *time));
        for id in true_nearest((range(), may_see), &self.players[watcher], all) {
            let tick = self.settled[&self.herd.source_of(id)].0 as u32;
            if !figures.neighbours.iter().any(|it| (it.session, it.tick) == (id, tick)) {
                return Err((RETURN, format!("player {watcher} lacks the latest of figure {id}")));
            }
        }
        Ok(())
    }

    pub fn finish(&self) -> Verdict {
        let unserved = (0..WATCHERS).find(|it| !self.served.contains(it));
        unserved.map_or(Ok(()), |it| Err((RETURN, format!("player {it} has no views"))))
    }
}
