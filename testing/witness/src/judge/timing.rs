//! The promises about time, for honest clients on clean links.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::ops::Range;

use super::history::{History, era_start};
use super::{Promise, Verdict};
use crate::record::{Event, Fault, MS, Record, SECOND, State};

const ON_TIME_US: u64 = 20 * MS;
const SILENCE_US: u64 = 250 * MS;
const PAUSE_US: u64 = 2 * SECOND;
const RECOVERY_US: u64 = 3 * SECOND;
const PROTECTED_US: u64 = 10 * SECOND;
/// Owners are polled, so a change is seen up to this late.
const POLL_US: u64 = SECOND;
const NEVER: u64 = u64::MAX;

/// The worst of some waits: how long, whose, and when it began.
type Worst = Option<(u64, u64, u64)>;

#[derive(Default)]
pub struct Timing {
    /// Of healthy inputs, by owner.
    latencies_us: BTreeMap<Option<u64>, Vec<u64>>,
    /// Of those that were made within 3 s of a fault at another server.
    bystanders_us: Vec<u64>,
    /// Of those that were made from 3 s to 10 s after a fault at their own.
    recovered_us: Vec<u64>,
    answered_singly: u64,
    joins_us: Vec<u64>,
    /// When logins were refused as full, but for those beyond a single crash.
    refused_us: Vec<u64>,
    healthy_silence: Worst,
    pause: Worst,
    protected_after_us: Option<u64>,
}

/// What the faults mean for one session.
struct Excuses {
    owners: Vec<(u64, u64)>,
    hit_us: Vec<u64>,
    others_hit_us: Vec<u64>,
    beyond: Vec<Range<u64>>,
}

impl Excuses {
    fn of(record: &Record, history: &History) -> Excuses {
        let owners = history.events.iter().filter_map(|event| match *event {
            Event::Owner { at_us, server } => Some((at_us, server)),
            _ => None,
        });
        let owners = owners.collect();
        let mut excuses = Excuses { owners, hit_us: vec![], others_hit_us: vec![], beyond: vec![] };
        for fault in &record.faults {
            match *fault {
                Fault::Server { at_us, id } if !excuses.was_owner(id, at_us) => {
                    excuses.others_hit_us.push(at_us);
                }
                Fault::Server { at_us, .. } | Fault::Other { at_us } => excuses.hit_us.push(at_us),
                Fault::Beyond { from_us, to_us } => excuses.beyond.push(from_us..to_us),
            }
        }
        excuses
    }

    fn owner(&self, at_us: u64) -> Option<u64> {
        self.owners.iter().rfind(|owner| owner.0 <= at_us).map(|owner| owner.1)
    }

    fn was_owner(&self, server: u64, at_us: u64) -> bool {
        let soon =
            |owner: &(u64, u64)| owner.1 == server && (at_us..at_us + POLL_US).contains(&owner.0);
        self.owner(at_us) == Some(server) || self.owners.iter().any(soon)
    }

    /// How much of a wait counts. After more than a single crash, the clock starts when it is over.
    fn counted_us(&self, wait: &Range<u64>) -> u64 {
        let overlapping =
            self.beyond.iter().filter(|it| it.start <= wait.end && wait.start < it.end);
        wait.end.saturating_sub(overlapping.map(|it| it.end).fold(wait.start, u64::max))
    }

    fn is_healthy(&self, wait: &Range<u64>) -> bool {
        let hits = self.hit_us.iter().map(|&at_us| at_us..at_us);
        let mut faults = hits.chain(self.beyond.iter().cloned());
        !faults.any(|fault| fault.start <= wait.end && wait.start < fault.end + RECOVERY_US)
    }
}

impl Timing {
    pub fn add(&mut self, record: &Record, session: u64, history: &History, path_us: u64) {
        let excuses = Excuses::of(record, history);
        self.refused_us.extend(history.events.iter().filter_map(|event| match event {
            Event::TurnedAway { at_us, why, .. } if why == "Full" => {
                (!excuses.beyond.iter().any(|it| it.contains(at_us))).then_some(*at_us)
            }
            _ => None,
        }));
        for event in history.events {
            let Event::Start { client, at_us, timed: true, .. } = *event else { continue };
            let end_us = history.events.iter().find_map(|event| match *event {
                Event::End { client: ended, at_us } if ended == client => Some(at_us),
                _ => None,
            });
            let life = at_us..end_us.unwrap_or(at_us);
            let mut fresh: Vec<&State> = Vec::new();
            for event in history.events {
                if let Event::State(state) = event
                    && state.client == Some(client)
                    && fresh.last().is_none_or(|last| last.tick < state.tick)
                {
                    fresh.push(state);
                }
            }
            self.add_waits(session, &excuses, &life, &fresh);
            let inputs = history.inputs.values().flatten().filter(|input| input.client == client);
            for input in inputs.filter(|input| input.due_us + SILENCE_US < life.end) {
                let answer = fresh.get(fresh.partition_point(|state| state.tick < input.tick));
                let applied = answer.filter(|state| {
                    era_start(state.tick) <= input.tick && !history.fillers.contains(&input.tick)
                });
                let latency_us =
                    applied.map_or(NEVER, |it| it.at_us.saturating_sub(input.due_us + path_us));
                let singly = applied.is_some_and(|state| state.tick == input.tick);
                self.add_input(&excuses, input.due_us, latency_us, singly);
            }
        }
    }

    fn add_input(&mut self, excuses: &Excuses, due_us: u64, latency_us: u64, singly: bool) {
        if !excuses.is_healthy(&(due_us..due_us + ON_TIME_US)) {
            return;
        }
        let within =
            |faults: &[u64], us: u64| faults.iter().any(|&at| (at..at + us).contains(&due_us));
        self.latencies_us.entry(excuses.owner(due_us)).or_default().push(latency_us);
        self.bystanders_us
            .extend(within(&excuses.others_hit_us, RECOVERY_US).then_some(latency_us));
        self.recovered_us.extend(within(&excuses.hit_us, PROTECTED_US).then_some(latency_us));
        self.answered_singly += u64::from(singly);
    }

    fn add_waits(&mut self, session: u64, excuses: &Excuses, life: &Range<u64>, fresh: &[&State]) {
        let joined_us = fresh.first().map_or(life.end, |state| state.at_us);
        let join_us = excuses.counted_us(&(life.start..joined_us));
        if !fresh.is_empty() || join_us > PAUSE_US {
            self.joins_us.push(join_us);
        }
        let inputs = |state: &State| state.tick.saturating_sub(state.fillers);
        let applying = fresh.windows(2).filter(|pair| inputs(pair[1]) > inputs(pair[0]));
        let mut last_us = joined_us;
        for at_us in applying.map(|pair| pair[1].at_us).chain([life.end]) {
            let wait = last_us..at_us;
            let worst = Some((excuses.counted_us(&wait), session, last_us));
            self.pause = self.pause.max(worst);
            if excuses.is_healthy(&wait) {
                self.healthy_silence = self.healthy_silence.max(worst);
            }
            last_us = at_us;
        }
    }

    pub fn check(&mut self, record: &Record, verdict: &mut Verdict) {
        let mut share = |promise, waits: &[u64], limit_us, what: &str| {
            let share = share_within(waits, limit_us);
            if !waits.is_empty() {
                verdict.expect(promise, share >= 0.99, || format!("{:.2}% {what}", share * 100.0));
            }
        };
        let all = self.sorted_latencies();
        share(Promise::T1, &all, ON_TIME_US, "on time");
        for (server, latencies) in &self.latencies_us {
            if let Some(server) = server {
                share(Promise::T1, latencies, ON_TIME_US, &format!("on time at server {server}"));
            }
        }
        share(Promise::T1, &self.recovered_us, ON_TIME_US, "on time 3 s after their fault");
        share(Promise::T4, &self.bystanders_us, ON_TIME_US, "of bystanders' inputs on time");
        share(Promise::T5, &self.joins_us, PAUSE_US, "of joins within 2 s");

        let began_us = record.protection.first().map_or(0, |poll| poll.0);
        if !self.joins_us.is_empty() {
            let ms = || self.refused_us.iter().map(|us| us.saturating_sub(began_us) / MS);
            verdict.expect(Promise::R1, self.refused_us.is_empty(), || {
                let (first, last) = (ms().min().unwrap_or(0), ms().max().unwrap_or(0));
                format!("{} refusals, from {first} ms to {last} ms", self.refused_us.len())
            });
        }
        let waits =
            [(Promise::T2, self.healthy_silence, SILENCE_US), (Promise::T3, self.pause, PAUSE_US)];
        for (promise, worst, limit_us) in waits {
            let Some((us, session, from_us)) = worst else { continue };
            let from_ms = from_us.saturating_sub(began_us) / MS;
            let breach = || format!("session {session} waited {} ms from {from_ms} ms", us / MS);
            verdict.expect(promise, us <= limit_us, breach);
        }
        if !all.is_empty() {
            let dropped = all.iter().filter(|us| **us == NEVER).count();
            let fresh = self.answered_singly as f64 / all.len() as f64;
            let breach = || format!("{dropped} inputs dropped, {fresh:.3} fresh states an input");
            verdict.expect(Promise::T2, dropped == 0 && fresh >= 0.95, breach);
        }
        self.check_protection(record, verdict);
    }

    /// The status takes a while to notice a fault, so its first second does not count.
    fn check_protection(&mut self, record: &Record, verdict: &mut Verdict) {
        for fault in &record.faults {
            let (Fault::Server { at_us, .. } | Fault::Beyond { to_us: at_us, .. }) = *fault else {
                continue;
            };
            let is_excused = record.faults.iter().any(|fault| {
                matches!(*fault, Fault::Beyond { from_us, to_us } if (from_us.saturating_sub(PROTECTED_US)..to_us).contains(&at_us))
            });
            let mut later = record.protection.iter().filter(|poll| poll.0 > at_us + SECOND);
            let settled = later.find(|poll| poll.1 || poll.0 > at_us + PROTECTED_US);
            if let Some((seen_us, _)) = settled.filter(|_| !is_excused) {
                self.protected_after_us = self.protected_after_us.max(Some(seen_us - at_us));
                let breach = || "shards were not protected 10 s after a fault".into();
                verdict.expect(Promise::T3, seen_us - at_us <= PROTECTED_US, breach);
            }
        }
    }

    fn sorted_latencies(&self) -> Vec<u64> {
        let mut all: Vec<u64> = self.latencies_us.values().flatten().copied().collect();
        all.sort_unstable();
        all
    }
}

fn share_within(waits: &[u64], limit_us: u64) -> f64 {
    waits.iter().filter(|us| **us <= limit_us).count() as f64 / waits.len() as f64
}

impl Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |us: Option<u64>| match us {
            None => "-".into(),
            Some(NEVER) => "never".into(),
            Some(us) => (us / MS).to_string(),
        };
        let all = self.sorted_latencies();
        if all.is_empty() {
            return Ok(());
        }
        write!(
            f,
            "; on time {:.2}%; ms: p99.9 {}, max {}, pause {}, join {}, protected by {}",
            share_within(&all, ON_TIME_US) * 100.0,
            ms(all.get(all.len() * 999 / 1000).copied()),
            ms(all.last().copied()),
            ms(self.pause.map(|worst| worst.0)),
            ms(self.joins_us.iter().max().copied()),
            ms(self.protected_after_us),
        )
    }
}
