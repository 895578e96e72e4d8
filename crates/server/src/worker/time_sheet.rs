//! Where a worker's time goes. Each pass and each sleep is a stretch, which is held against the
//! thread's CPU time. What was neither run nor meant to be slept is a stall.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_net::thread::user_and_kernel_time;
use surefoot_node::trace::WorkerTime;

/// A sleep always ends a little late, and that explains no late input.
const LEAST_STALL: Duration = Duration::from_micros(250);
const STALLS_KEPT: usize = 1_024;

/// What a worker meant to do in a stretch.
#[derive(Clone, Copy)]
pub enum Stretch {
    Pass,
    /// For so long at most.
    Sleep(Duration),
    /// The same, while replies were waiting for the disk.
    AwaitDisk(Duration),
}

pub struct TimeSheet {
    /// When the last stretch ended, and the thread's CPU time then.
    ended: (Time, Duration),
    disk: Duration,
    waiting_for_core: Duration,
    idle: Duration,
    /// The latest stretches that had a stall, each with its length. Oldest first.
    stalls: VecDeque<(Range<Time>, Duration)>,
}

impl TimeSheet {
    pub fn new(now: Time, cpu_time: Duration) -> TimeSheet {
        let [disk, waiting_for_core, idle] = [Duration::ZERO; 3];
        TimeSheet { ended: (now, cpu_time), disk, waiting_for_core, idle, stalls: VecDeque::new() }
    }

    /// A stretch ends now, and the next begins.
    pub fn note(&mut self, stretch: Stretch, now: Time, cpu_time: Duration) {
        let (began, cpu_before) = std::mem::replace(&mut self.ended, (now, cpu_time));
        let away = (now - began).saturating_sub(cpu_time.saturating_sub(cpu_before));
        let (total, meant) = match stretch {
            Stretch::Pass => (&mut self.idle, Duration::ZERO),
            Stretch::Sleep(most) => (&mut self.idle, most.min(away)),
            Stretch::AwaitDisk(most) => (&mut self.disk, most.min(away)),
        };
        *total += meant;
        self.waiting_for_core += away - meant;
        if away - meant >= LEAST_STALL {
            self.stalls.drain(..self.stalls.len().saturating_sub(STALLS_KEPT - 1));
            self.stalls.push_back((began..now, away - meant));
        }
    }

    /// The most that the worker can have been stalled `during` a time that has ended.
    pub fn stalled(&self, during: Range<Time>) -> Duration {
        let since = self.stalls.iter().rev().take_while(|(stretch, _)| during.start < stretch.end);
        since
            .map(|(it, stall)| (it.end.min(during.end) - it.start.max(during.start)).min(*stall))
            .sum()
    }

    /// Only the worker's own thread can ask.
    pub fn totals(&self) -> WorkerTime {
        let [computing, kernel] = user_and_kernel_time().unwrap_or_default();
        let [computing_us, kernel_us, disk_us, waiting_for_core_us, idle_us] =
            [computing, kernel, self.disk, self.waiting_for_core, self.idle]
                .map(|it| it.as_micros() as u64);
        WorkerTime { computing_us, kernel_us, disk_us, waiting_for_core_us, idle_us }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_that_was_neither_run_nor_meant_to_be_slept_is_a_stall() {
        let (ms, at) = (Duration::from_millis, |ms: u64| Time(ms * 1_000_000));
        let mut sheet = TimeSheet::new(at(0), ms(0));
        sheet.note(Stretch::Pass, at(10), ms(10));
        sheet.note(Stretch::Sleep(ms(4)), at(12), ms(10));
        sheet.note(Stretch::Pass, at(20), ms(11));
        sheet.note(Stretch::AwaitDisk(ms(1)), at(50), ms(11));
        let WorkerTime { disk_us, waiting_for_core_us, idle_us, .. } = sheet.totals();
        assert_eq!([disk_us, waiting_for_core_us, idle_us], [1_000, 36_000, 2_000]);
        let stalled =
            [(0, 12), (0, 20), (45, 50), (0, 50)].map(|(from, to)| sheet.stalled(at(from)..at(to)));
        assert_eq!(stalled, [0, 7, 5, 36].map(ms));
    }
}
