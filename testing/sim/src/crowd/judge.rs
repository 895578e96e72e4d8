//! What `docs/views.md` promises, held against every view of a run.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_client::View;
use surefoot_game::{SessionId, Time};
use surefoot_load::views::objection;
use surefoot_view::{Settings, Watchers};
use surefoot_wire::MAX_PACKET_BYTES;

use super::players::{Players, may_see, rank};
use super::{LIAR, SETTLED_AFTER, WATCHERS};

const SAVED: &str = "N1";
const COMPLETE: &str = "N2";
const BOUNDED: &str = "N3";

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
}

impl Judge {
    pub fn new(players: Players, settings: Settings) -> Judge {
        let (sighted_at, served_at, owed) = Default::default();
        Judge { checked: 0, players, settings, sighted_at, served_at, owed }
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
