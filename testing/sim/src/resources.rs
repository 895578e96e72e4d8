//! What a machine can run short of: the time of each core, and its link in each direction.

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_node::outbox::Outbox;

/// What Ethernet, IP and UDP add to a datagram.
const FRAMING_BYTES: u64 = 42;
/// A throttle is a share of what was used in this long before it.
const NEED_MEASURED_OVER: Duration = Duration::from_secs(1);
/// A throttled link drops a datagram that would wait longer than this.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// A policer saves up for this long, and always enough for a full datagram.
const POLICER_BURST: Duration = Duration::from_millis(100);
const LEAST_BURST_BYTES: f64 = 3_000.0;

/// Something that a server can be left too little of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    NetworkOut,
    NetworkIn,
    /// The same two, but what is too much is dropped at once, so no queue shows the shortage.
    PolicedOut,
    PolicedIn,
    /// Granted anew in each period, as a container's quota is.
    Cpu {
        period: Duration,
    },
}

/// The processor time that a worker's work takes. A simulated player stands for a crowd, so these
/// are far higher than on a real core, but in the same proportions.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Costs {
    pub player_packet: Duration,
    pub peer_packet: Duration,
    pub step: Duration,
    pub kilobyte: Duration,
}

/// How fast a total has been growing.
#[derive(Default)]
struct Usage {
    total: u64,
    earlier: VecDeque<(Time, u64)>,
}

/// One direction of a server's link.
#[derive(Default)]
pub(crate) struct Pipe {
    bytes: Usage,
    /// `None` while it is not throttled.
    bytes_per_s: Option<f64>,
    /// What it carried in a second before the throttle began.
    need: Option<f64>,
    /// Whether all of a datagram must fit into the queue, so that small ones crowd large ones out.
    pub needs_room: bool,
    /// Whether only datagrams between servers go through it.
    pub spares_players: bool,
    /// In place of [`LONGEST_QUEUE`] and [`POLICER_BURST`].
    depths: Option<(Duration, Duration)>,
    free_at: Time,
    /// What a policer had saved up at `free_at`. `None` if the pipe queues instead.
    saved_bytes: Option<f64>,
}

/// The core that one worker runs on.
#[derive(Default)]
pub(crate) struct Core {
    nanos: Usage,
    quota: Option<Quota>,
    /// How much longer its work takes than it should, as a share of that.
    pub slowness: f64,
    pub free_at: Time,
}

struct Quota {
    period: Duration,
    granted: Duration,
    left: Duration,
    renewed_at: Time,
}

impl Costs {
    /// The costs at which one input and its reply take `input` in all. `kernel_share` of that is
    /// paid for each packet, and so can be saved by sending fewer.
    pub fn for_input(input: Duration, kernel_share: f64) -> Costs {
        let (packets, rest) = (input.mul_f64(kernel_share), input.mul_f64(1.0 - kernel_share));
        Costs {
            player_packet: packets * 2 / 5,
            peer_packet: packets / 40,
            step: rest * 9 / 10,
            kilobyte: rest / 4,
        }
    }

    pub fn scale(&mut self, factor: f64) {
        let Costs { player_packet, peer_packet, step, kilobyte } = self;
        for cost in [player_packet, peer_packet, step, kilobyte] {
            *cost = cost.mul_f64(factor);
        }
    }

    pub fn of_sending(&self, out: &Outbox) -> Duration {
        let to_peers = out.to_peers.iter().map(|(_, it)| self.of_packet(self.peer_packet, it));
        let to_players =
            out.to_players.iter().map(|(_, it)| self.of_packet(self.player_packet, it));
        to_peers.chain(to_players).sum()
    }

    pub fn of_packet(&self, fixed: Duration, packet: &[u8]) -> Duration {
        fixed + self.kilobyte * packet.len() as u32 / 1_000
    }
}

impl Usage {
    fn add(&mut self, now: Time, amount: u64) {
        if self.earlier.back().is_none_or(|(at, _)| now - *at > NEED_MEASURED_OVER / 10) {
            self.earlier.push_back((now, self.total));
            self.earlier.retain(|(at, _)| now - *at <= NEED_MEASURED_OVER);
        }
        self.total += amount;
    }

    fn per_second(&self, now: Time) -> f64 {
        let (at, total) = self.earlier.front().copied().unwrap_or_default();
        (self.total - total) as f64 / (now - at).max(NEED_MEASURED_OVER / 10).as_secs_f64()
    }
}

impl Pipe {
    /// Leaves it this share of what it carried while it had no limit, or lifts the limit.
    pub fn throttle(&mut self, now: Time, share: Option<f64>) {
        let need = self.need.unwrap_or_else(|| self.bytes.per_second(now));
        self.need = share.map(|_| need);
        self.bytes_per_s = share.map(|share| (share * need).max(1_000.0));
    }

    /// The same, without a queue.
    pub fn police(&mut self, now: Time, share: Option<f64>) {
        self.throttle(now, share);
        self.saved_bytes = share.map(|_| 0.0);
    }

    /// Gives it a short queue or burst, or a long one. A policer of nftables saves up for a second.
    pub fn set_depth(&mut self, is_deep: bool) {
        let depths = if is_deep {
            (LONGEST_QUEUE, Duration::from_secs(1))
        } else {
            (LONGEST_QUEUE / 3, POLICER_BURST)
        };
        self.depths = Some(depths);
    }

    /// Nothing comes out before `at`.
    pub fn hold_until(&mut self, at: Time) {
        self.free_at = self.free_at.max(at);
    }

    /// When a datagram that enters now comes out, unless it is dropped.
    pub fn carry(&mut self, now: Time, packet: &[u8]) -> Option<Time> {
        let bytes = FRAMING_BYTES + packet.len() as u64;
        let (longest_queue, burst) = self.depths.unwrap_or((LONGEST_QUEUE, POLICER_BURST));
        if let Some((saved, rate)) = self.saved_bytes.as_mut().zip(self.bytes_per_s) {
            let most = LEAST_BURST_BYTES.max(rate * burst.as_secs_f64());
            *saved = most.min(*saved + rate * (now - self.free_at).as_secs_f64());
            self.free_at = self.free_at.max(now);
            if *saved < bytes as f64 {
                return None;
            }
            *saved -= bytes as f64;
            self.bytes.add(now, bytes);
            return Some(now);
        }
        let takes = Duration::from_secs_f64(self.bytes_per_s.map_or(0.0, |it| bytes as f64 / it));
        if self.free_at - now + takes * self.needs_room.into() > longest_queue {
            return None;
        }
        self.bytes.add(now, bytes);
        self.free_at = self.free_at.max(now) + takes;
        Some(self.free_at)
    }
}

impl Core {
    /// Leaves it this share of the time that it has been using.
    pub fn throttle(&mut self, now: Time, share: f64, period: Duration) {
        let granted = period.mul_f64(share * self.nanos.per_second(now) / 1e9).max(period / 100);
        self.quota = Some(Quota { period, granted, left: granted, renewed_at: now });
    }

    pub fn unthrottle(&mut self) {
        self.quota = None;
    }

    /// Does work that begins now, and returns when it ends.
    pub fn work(&mut self, now: Time, mut cost: Duration) -> Time {
        cost += cost.mul_f64(self.slowness);
        self.nanos.add(now, cost.as_nanos() as u64);
        self.free_at = now;
        while let Some(quota) = &mut self.quota {
            while self.free_at - quota.renewed_at >= quota.period {
                quota.renewed_at += quota.period;
                quota.left = quota.granted;
            }
            if cost <= quota.left {
                quota.left -= cost;
                break;
            }
            cost -= quota.left;
            self.free_at = (self.free_at + quota.left).max(quota.renewed_at + quota.period);
        }
        self.free_at += cost;
        self.free_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Time {
        Duration::from_millis(millis).into()
    }

    #[test]
    fn a_narrow_pipe_queues_and_then_drops() {
        let mut pipe = Pipe::default();
        (0..1_000).for_each(|at| assert_eq!(pipe.carry(ms(at), &[0; 58]), Some(ms(at))));
        pipe.throttle(ms(1_000), Some(0.5));
        let left: Vec<_> = (1_000..2_000).filter_map(|at| pipe.carry(ms(at), &[0; 58])).collect();
        assert!((640..=660).contains(&left.len()), "{} got through", left.len());
    }

    #[test]
    fn a_core_stops_when_its_quota_is_spent() {
        let mut core = Core::default();
        (0..1_000).for_each(|at| _ = core.work(ms(at), Duration::from_micros(500)));
        core.throttle(ms(1_000), 0.5, Duration::from_millis(100));
        assert_eq!(core.work(ms(1_000), Duration::from_millis(20)), ms(1_020));
        assert_eq!(core.work(ms(1_020), Duration::from_millis(20)).millis(), 1_115);
    }
}
