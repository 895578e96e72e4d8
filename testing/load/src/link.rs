//! One player's emulated network: delay, jitter, loss in bursts, duplicates and stalls.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_game::fixed::Rng;
use surefoot_wire::parts::Reassembly;

use crate::NEVER;
use crate::scenario::{Network, Span, seconds, unit};

/// A link drops what it has no room for, as a router would.
const MAX_IN_FLIGHT: usize = 4_096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Up,
    Down,
}

/// A datagram on its way.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Parcel {
    due: Time,
    /// Keeps parcels with one due time in order.
    number: u64,
    pub way: Way,
    /// The cluster's end.
    pub endpoint: SocketAddr,
    pub bytes: Vec<u8>,
}

pub(crate) struct Link {
    rng: Rng,
    one_way: Duration,
    jitter_mean_s: f64,
    burst_chance: f64,
    burst_packets: Span,
    /// For each way, how many more packets the present burst takes.
    burst_left: [u32; 2],
    duplicate: f64,
    duplicate_delay_ms: Span,
    stalled_until: Time,
    in_flight: BinaryHeap<Reverse<Parcel>>,
    entered: u64,
    spare: Vec<Vec<u8>>,
    /// For the meter, which notes each State as it enters the link.
    pub reassembly: Reassembly,
}

impl Link {
    pub fn new(network: &Network, rng: &mut Rng) -> Link {
        let Span { low, high } = network.loss_burst_packets;
        let burst_packets = Span::between(low.max(1.0), high.max(1.0));
        let mean_burst = burst_packets.low.midpoint(burst_packets.high);
        let loss = network.loss.draw(rng);
        Link {
            rng: Rng::new(rng.roll()),
            one_way: network.rtt_ms.millis(rng) / 2,
            jitter_mean_s: network.jitter_mean_ms.draw(rng) / 1e3,
            burst_chance: loss / (mean_burst * (1.0 - loss) + loss),
            burst_packets,
            burst_left: [0; 2],
            duplicate: network.duplicate.draw(rng),
            duplicate_delay_ms: network.duplicate_delay_ms,
            stalled_until: Time(0),
            in_flight: BinaryHeap::new(),
            entered: 0,
            spare: Vec::new(),
            reassembly: Reassembly::default(),
        }
    }

    /// A round trip that jitter seldom exceeds.
    pub fn slow_round_trip(&self) -> Duration {
        2 * self.one_way + seconds(10.0 * self.jitter_mean_s)
    }

    pub fn stall(&mut self, until: Time) {
        self.stalled_until = self.stalled_until.max(until);
    }

    /// Returns when the datagram will come out: [`NEVER`], if it is lost.
    pub fn enter(&mut self, now: Time, way: Way, endpoint: SocketAddr, bytes: &[u8]) -> Time {
        if self.loses(way) || self.in_flight.len() >= MAX_IN_FLIGHT {
            return NEVER;
        }
        let jitter = seconds(-self.jitter_mean_s * (1.0 - unit(&mut self.rng)).ln());
        let due = now.max(self.stalled_until) + self.one_way + jitter;
        self.hold(due, way, endpoint, bytes);
        if unit(&mut self.rng) < self.duplicate {
            let later = self.duplicate_delay_ms.millis(&mut self.rng);
            self.hold(due + later, way, endpoint, bytes);
        }
        due
    }

    /// Takes a parcel that is due. Give its buffer back with [`Link::recycle`].
    pub fn pop(&mut self, now: Time) -> Option<Parcel> {
        (self.next_due() <= now).then(|| self.in_flight.pop())?.map(|parcel| parcel.0)
    }

    pub fn recycle(&mut self, parcel: Parcel) {
        self.spare.push(parcel.bytes);
    }

    pub fn next_due(&self) -> Time {
        self.in_flight.peek().map_or(NEVER, |parcel| parcel.0.due)
    }

    fn hold(&mut self, due: Time, way: Way, endpoint: SocketAddr, packet: &[u8]) {
        let mut bytes = self.spare.pop().unwrap_or_default();
        packet.clone_into(&mut bytes);
        self.entered += 1;
        self.in_flight.push(Reverse(Parcel { due, number: self.entered, way, endpoint, bytes }));
    }

    fn loses(&mut self, way: Way) -> bool {
        if self.burst_left[way as usize] == 0 && unit(&mut self.rng) < self.burst_chance {
            self.burst_left[way as usize] = self.draw_burst();
        }
        let left = &mut self.burst_left[way as usize];
        std::mem::replace(left, left.saturating_sub(1)) > 0
    }

    fn draw_burst(&mut self) -> u32 {
        let Span { low, high } = self.burst_packets;
        if low < high {
            return self.burst_packets.draw(&mut self.rng).round() as u32;
        }
        // Geometric, with this mean.
        1 + ((1.0 - unit(&mut self.rng)).ln() / (1.0 - 1.0 / low).ln()) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_does_what_its_table_says() {
        for burst_packets in [Span::exactly(4.0), Span::between(2.0, 6.0)] {
            let network = Network {
                rtt_ms: Span::exactly(100.0),
                jitter_mean_ms: Span::exactly(5.0),
                loss: Span::exactly(0.05),
                loss_burst_packets: burst_packets,
                duplicate: Span::exactly(0.1),
                ..Network::default()
            };
            let mut link = Link::new(&network, &mut Rng::new(1));
            let (mut lost, mut bursts, mut delay_s, mut out, mut was_lost) = (0, 0, 0.0, 0, false);
            for now in (0..200_000).map(|tick| Time(tick * 10_000_000)) {
                let due = link.enter(now, Way::Up, ([127, 0, 0, 1], 1).into(), &[1]);
                lost += u32::from(due == NEVER);
                bursts += u32::from(due == NEVER && !was_lost);
                was_lost = due == NEVER;
                delay_s += if was_lost { 0.0 } else { (due - now).as_secs_f64() };
                out += std::iter::from_fn(|| link.pop(now)).count();
            }
            let kept = f64::from(200_000 - lost);
            let near = |got: f64, wanted: f64| assert!((got / wanted - 1.0).abs() < 0.06, "{got}");
            near(f64::from(lost), 10_000.0);
            near(f64::from(lost) / f64::from(bursts), 4.0);
            near(delay_s / kept - 0.050, 0.005);
            near(out as f64 / kept - 1.0, 0.1);
        }
    }
}
