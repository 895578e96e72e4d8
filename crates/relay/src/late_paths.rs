//! Telling each worker how many of this relay's packets the path to it makes late.
//!
//! Only the far end sees a path that is bad for one pair of machines. Queries measure it, since they
//! make the round trip, and no player can hold one up. What all of the relay's paths share is its own
//! trouble, and is told to nobody.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::bundle::map::Answer;

const PROBE_EVERY: Duration = Duration::from_millis(10);
/// The paths are compared once in each period.
const PERIOD: Duration = Duration::from_millis(200);
/// Fewer packets in a period than this are not worth the probes.
const FEWEST_PACKETS: u32 = 200;
/// A round trip that takes this much longer than the path's least makes an input late.
const LATE_FROM: Duration = Duration::from_millis(15);
/// A path can change for good, so its least round trip rises by this much in each period.
const LEAST_RISES_BY: Duration = Duration::from_micros(20);
/// A path is to blame only for what it has beyond so many times the others' share.
const TIMES_THE_USUAL: f32 = 2.0;
/// The usual share is also remembered for about so many periods, since one has few answers.
const USUAL_MEMORY: f32 = 10.0;
/// A query that has had no answer for this long is lost.
const LOST_AFTER: Duration = Duration::from_secs(2);
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct LatePaths {
    paths: BTreeMap<SocketAddr, Path>,
    /// Where each query that awaits its answer went, and when. The oldest is first.
    asked: VecDeque<(SocketAddr, Time)>,
    /// Where the latest input went. Probes follow it, so each path gets them by its traffic.
    last_hop: Option<SocketAddr>,
    /// The inputs and the probes of this period, and the inputs of the last.
    packets: u32,
    probes: u32,
    earlier_packets: u32,
    probed_at: Time,
    period_began: Time,
}

struct Path {
    least: Duration,
    answered_at: Time,
    nonce: u32,
    /// These three are of this period.
    probes: u32,
    answers: u32,
    late_answers: u32,
    /// The other paths' share of late answers, lately.
    usual: f32,
    /// Late packets of which the worker has yet to be told.
    untold: u32,
}

impl Path {
    fn late_share(&self) -> Option<f32> {
        (self.answers > 0).then_some(self.late_answers as f32 / self.answers as f32)
    }
}

impl LatePaths {
    #[inline]
    pub fn note_input(&mut self, to: SocketAddr) {
        (self.last_hop, self.packets) = (Some(to), self.packets + 1);
    }

    /// Times the first answer to a query of this relay's. Any other is a copy, which anybody can send as late
    /// as they like. The two bundles may have `waited` for so long, and that is the relay's own choice.
    pub fn note_answer(&mut self, now: Time, from: SocketAddr, answer: &Answer, waited: Duration) {
        let is_its =
            |(to, at): &(SocketAddr, Time)| *to == from && at.micros() as u32 == answer.stamp;
        let Some(&query) = self.asked.iter().rfind(|it| is_its(it)) else { return };
        // Queries that left together have one stamp, and may have had one answer.
        self.asked.retain(|it| *it != query);
        let round_trip = now - query.1;
        let path = self.paths.entry(from).or_insert(Path {
            least: round_trip,
            answered_at: now,
            nonce: 0,
            probes: 0,
            answers: 0,
            late_answers: 0,
            usual: 0.0,
            untold: 0,
        });
        (path.least, path.answered_at, path.nonce) =
            (path.least.min(round_trip), now, answer.nonce);
        path.answers += 1;
        path.late_answers += u32::from(round_trip > path.least + waited + LATE_FROM);
    }

    /// Where to send one more query, if one is due.
    pub fn poll_probe(&mut self, now: Time) -> Option<SocketAddr> {
        if now - self.period_began >= PERIOD {
            self.end_period(now);
        }
        let is_due = self.earlier_packets >= FEWEST_PACKETS && now - self.probed_at >= PROBE_EVERY;
        let to = self.last_hop.take_if(|_| is_due)?;
        (self.probed_at, self.probes) = (now, self.probes + 1);
        self.paths.entry(to).and_modify(|path| path.probes += 1);
        Some(to)
    }

    /// For a query that leaves now: how many late packets to tell of, and the worker's nonce.
    pub fn note_query(&mut self, now: Time, to: SocketAddr) -> (u32, u32) {
        while self.asked.pop_front_if(|(_, at)| now - *at > LOST_AFTER).is_some() {}
        self.asked.push_back((to, now));
        self.paths
            .get_mut(&to)
            .map_or((0, 0), |path| (std::mem::take(&mut path.untold), path.nonce))
    }

    fn end_period(&mut self, now: Time) {
        self.paths.retain(|_, path| now - path.answered_at < FORGET_AFTER);
        let shares = || self.paths.values().filter_map(Path::late_share);
        let (sum, others) = (shares().sum::<f32>(), shares().count().saturating_sub(1));
        let packets_a_probe = self.packets as f32 / self.probes.max(1) as f32;
        for path in self.paths.values_mut() {
            if let Some(share) = path.late_share().filter(|_| others > 0) {
                let usual = (sum - share) / others as f32;
                path.usual += (usual - path.usual) / USUAL_MEMORY;
                let excess = share - TIMES_THE_USUAL * usual.max(path.usual);
                path.untold = (excess.max(0.0) * path.probes as f32 * packets_a_probe) as u32;
            }
            (path.probes, path.answers, path.late_answers) = (0, 0, 0);
            path.least += LEAST_RISES_BY;
        }
        self.earlier_packets = std::mem::take(&mut self.packets);
        (self.probes, self.period_began) = (0, now);
    }
}
