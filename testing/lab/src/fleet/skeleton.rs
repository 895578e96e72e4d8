//! A fleet's floor: a run's traffic over the same hops, with none of its work.
//!
//! A request goes to its worker, which sends a log to two followers once a millisecond. The first
//! acknowledgement releases the reply. What is late here was made late by the machines.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use surefoot_load::Spread;
use surefoot_load::report::Latency;
use surefoot_net::thread::{cpu_time, sleep};
use surefoot_net::{Endpoint, Inbox, SocketOptions, UdpEndpoint};
use surefoot_wire::bundle::{LABEL_BYTES, OVERHEAD_BYTES};

use super::plan::Run;
use super::punctuality::{Echoes, Punctuality};
use crate::stalls::Stalls;
use crate::wait;

const FIRST_PORT: u16 = 7_800;
const INPUTS_PER_S: u64 = 100;
const ON_TIME: Duration = Duration::from_millis(20);
/// How often a generator sends to each of its workers, and a worker to its followers.
const PERIOD: Duration = Duration::from_millis(1);
/// The sleep of a thread that has emptied its socket.
const GATHER: Duration = Duration::from_micros(250);
/// Traffic flows for this long before it is timed, and is answered for as long after.
pub const MARGIN: Duration = Duration::from_secs(1);
const MAX_HELD: usize = 1 << 16;
const FOLLOWERS: usize = 2;

const REQUEST: u8 = 0;
const REPLY: u8 = 1;
const LOG: u8 = 2;
/// The last datagram of a log, which is acknowledged.
const LOG_END: u8 = 3;
const ACK: u8 = 4;

/// The traffic to imitate, as measured in the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub sessions: u64,
    /// For each input, before bundling.
    pub up_bytes: f64,
    pub down_bytes: f64,
    /// For each input, to all followers together.
    pub replication_bytes: f64,
    pub timed_s: f64,
}

/// Inputs, and how many were answered on time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    pub sent: u64,
    pub on_time: u64,
}

/// What became of some timed inputs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// By the second in which they were due.
    pub seconds: BTreeMap<u64, Count>,
    /// Those whose generator's machine was well.
    pub punctual: Count,
    /// Of those that were answered.
    latency: Spread,
    answered: u64,
}

/// What all the threads of all the machines agree on.
pub struct Skeleton<'a> {
    pub run: &'a Run,
    pub traffic: &'a Traffic,
    pub servers: Vec<IpAddr>,
    pub start: Instant,
}

/// The start of every datagram. The rest is padding.
#[derive(Clone, Copy)]
struct Header {
    kind: u8,
    inputs: u16,
    /// In a request and its reply, the period in which it was due. In a log and its acknowledgement,
    /// how many requests the worker has taken.
    number: u64,
}

/// An endpoint that sends headers with padding.
struct Socket {
    endpoint: UdpEndpoint,
    inbox: Inbox,
    outgoing: Vec<u8>,
}

impl Skeleton<'_> {
    /// Runs the workers of the server at `place` until the traffic has ended.
    pub fn serve(&self, place: usize) -> Result<()> {
        on_threads(0..self.workers(), |worker| self.work(place, worker)).map(drop)
    }

    /// Sends the traffic of these of so many generator threads. Gives outcomes by servers' places.
    pub fn offer(
        &self,
        parts: std::ops::Range<usize>,
        of: usize,
        echoes: Echoes,
    ) -> Result<BTreeMap<usize, Outcome>> {
        let (mut sum, mut stalled_us) = (BTreeMap::<usize, Outcome>::new(), Vec::new());
        let (threads, slow_pings) = (parts.len(), echoes.start(self.start, self.sends_for()));
        for (outcomes, Stalls { by_second_us, .. }) in
            on_threads(parts, |part| self.generate(part, of))?
        {
            outcomes.iter().for_each(|(server, it)| sum.entry(*server).or_default().add(it));
            stalled_us.resize(stalled_us.len().max(by_second_us.len()), 0);
            stalled_us.iter_mut().zip(by_second_us).for_each(|(all, its)| *all += its);
        }
        let punctuality = Punctuality::judge(&stalled_us, threads, slow_pings)?;
        for Outcome { seconds, punctual, .. } in sum.values_mut() {
            let well = seconds.iter().filter(|(second, _)| punctuality.was_well(**second as usize));
            well.for_each(|(_, count)| punctual.add(*count));
        }
        Ok(sum)
    }

    fn work(&self, place: usize, worker: usize) -> Result<()> {
        let mut socket = self.bind(FIRST_PORT + worker as u16)?;
        // Half of the workers lean each way round the ring, so a server has four neighbours.
        let ring = self.servers.len();
        let step = if worker.is_multiple_of(2) { 1 } else { ring - 1 };
        let followers = (1..=FOLLOWERS.min(ring - 1)).map(|nth| (place + nth * step) % ring);
        let followers: Vec<_> = followers.map(|it| self.address(it, worker)).collect();
        let log_bytes = self.traffic.replication_bytes / followers.len().max(1) as f64;
        let largest = usize::from(self.run.config.node.peer_datagram_bytes());
        let (mut held, mut released, mut unlogged) = (VecDeque::new(), 0, 0);
        let mut next_log = self.start;
        while Instant::now() < self.start + self.sends_for() + MARGIN {
            wait::go_on()?;
            for (header, from) in socket.receive() {
                match header.kind {
                    REQUEST if held.len() < MAX_HELD => {
                        unlogged += u64::from(header.inputs);
                        held.push_back((header, from));
                    }
                    LOG_END => socket.send(from, Header { kind: ACK, ..header }, 0),
                    ACK => {
                        while released < header.number
                            && let Some((request, to)) = held.pop_front()
                        {
                            let bytes = self.bytes(request.inputs, self.traffic.down_bytes);
                            socket.send(to, Header { kind: REPLY, ..request }, bytes);
                            released += 1;
                        }
                    }
                    _ => {}
                }
            }
            if !held.is_empty() && unlogged > 0 && next_log <= Instant::now() {
                let bytes = (std::mem::take(&mut unlogged) as f64 * log_bytes) as usize;
                let end = Header { kind: LOG_END, inputs: 0, number: released + held.len() as u64 };
                for &to in &followers {
                    (0..bytes / largest)
                        .for_each(|_| socket.send(to, Header { kind: LOG, ..end }, largest));
                    socket.send(to, end, bytes % largest);
                }
                next_log = Instant::now() + PERIOD;
            }
            socket.end_pass();
        }
        Ok(())
    }

    fn generate(&self, part: usize, parts: usize) -> Result<(Vec<(usize, Outcome)>, Stalls)> {
        let mut socket = self.bind(0)?;
        let lanes = lanes(part, parts, self.servers.len() * self.workers());
        let address =
            |worker: usize| self.address(worker / self.workers(), worker % self.workers());
        let mut counts: BTreeMap<_, _> =
            lanes.iter().map(|(it, _)| (address(*it), Outcome::default())).collect();
        let per_period = (self.traffic.sessions * INPUTS_PER_S) as f64 * PERIOD.as_secs_f64();
        let due =
            |number: u64| self.start + PERIOD * number as u32 + PERIOD * part as u32 / parts as u32;
        let is_timed = |number| due(number) >= self.start + MARGIN;
        let (mut next, most) = (0, self.inputs_per_datagram());
        let second_of = |number| (due(number) - self.start).as_secs();
        let mut stalls = Stalls::new(self.start.elapsed().into(), cpu_time());
        while Instant::now() < self.start + self.sends_for() + MARGIN {
            wait::go_on()?;
            let (replies, now) = (socket.receive(), Instant::now());
            for (reply, from) in
                replies.into_iter().filter(|(it, _)| it.kind == REPLY && it.number < next)
            {
                // On average, an input has waited half a period for its datagram.
                let (latency, inputs) = (now - due(reply.number) + PERIOD / 2, reply.inputs.into());
                if let Some(outcome) = counts.get_mut(&from).filter(|_| is_timed(reply.number)) {
                    outcome.note_reply(second_of(reply.number), inputs, latency);
                }
            }
            while due(next) <= now && due(next) < self.start + self.sends_for() {
                for &(worker, share) in &lanes {
                    let total = |periods: u64| (periods as f64 * per_period * share) as u64;
                    let (to, mut left) = (address(worker), total(next + 1) - total(next));
                    if let Some(outcome) = counts.get_mut(&to).filter(|_| is_timed(next)) {
                        outcome.seconds.entry(second_of(next)).or_default().sent += left;
                    }
                    while left > 0 {
                        let request =
                            Header { kind: REQUEST, inputs: left.min(most) as u16, number: next };
                        socket.send(to, request, self.bytes(request.inputs, self.traffic.up_bytes));
                        left -= u64::from(request.inputs);
                    }
                }
                next += 1;
            }
            socket.end_pass();
            stalls.note_turn(self.start.elapsed().into(), cpu_time(), GATHER);
        }
        let outcome = |&(it, _): &(usize, f64)| (it / self.workers(), counts[&address(it)].clone());
        Ok((lanes.iter().map(outcome).collect(), stalls))
    }

    fn workers(&self) -> usize {
        self.run.config.workers.into()
    }

    fn sends_for(&self) -> Duration {
        MARGIN + Duration::from_secs_f64(self.traffic.timed_s)
    }

    fn address(&self, server: usize, worker: usize) -> SocketAddr {
        SocketAddr::new(self.servers[server], FIRST_PORT + worker as u16)
    }

    /// Replies are the larger, and set the count.
    fn inputs_per_datagram(&self) -> u64 {
        let route = self.run.route();
        let each = self.traffic.up_bytes.max(self.traffic.down_bytes) + LABEL_BYTES as f64;
        let fit = (usize::from(route.bundle_bytes) - OVERHEAD_BYTES) as f64 / each;
        if route.is_direct() { 1 } else { (fit as u64).max(1) }
    }

    /// The size of a datagram with so many packets of `each` bytes.
    fn bytes(&self, inputs: u16, each: f64) -> usize {
        let inputs = usize::from(inputs);
        let bundling = OVERHEAD_BYTES + inputs.saturating_sub(1) * LABEL_BYTES;
        (inputs as f64 * each).round() as usize
            + if self.run.route().is_direct() { 0 } else { bundling }
    }

    fn bind(&self, port: u16) -> Result<Socket> {
        let sizes = [self.run.route().bundle_bytes, self.run.config.node.peer_datagram_bytes()];
        let max_datagram_bytes = usize::from(sizes[0].max(sizes[1]));
        let options = SocketOptions { max_datagram_bytes, ..SocketOptions::default() };
        Ok(Socket {
            endpoint: UdpEndpoint::bind((Ipv4Addr::UNSPECIFIED, port).into(), options)?,
            inbox: Inbox::new(max_datagram_bytes),
            outgoing: vec![0; max_datagram_bytes],
        })
    }
}

impl Count {
    pub fn add(&mut self, other: Count) {
        self.sent += other.sent;
        self.on_time += other.on_time;
    }

    pub fn share(self) -> f64 {
        self.on_time as f64 / self.sent.max(1) as f64
    }
}

impl Outcome {
    fn note_reply(&mut self, second: u64, inputs: u64, latency: Duration) {
        self.seconds.entry(second).or_default().on_time += inputs * u64::from(latency <= ON_TIME);
        self.latency.record_many(latency, inputs);
        self.answered += inputs;
    }

    pub fn add(&mut self, other: &Outcome) {
        other
            .seconds
            .iter()
            .for_each(|(second, it)| self.seconds.entry(*second).or_default().add(*it));
        self.punctual.add(other.punctual);
        self.latency.merge(&other.latency);
        self.answered += other.answered;
    }

    pub fn total(&self) -> Count {
        let mut total = Count::default();
        self.seconds.values().for_each(|it| total.add(*it));
        total
    }

    /// As in a run, an input that was never answered is infinitely late.
    pub fn latency(&self) -> Latency {
        let mut all = self.latency.clone();
        all.record_many(Duration::MAX, self.total().sent.saturating_sub(self.answered));
        Latency::of(&all)
    }
}

impl Header {
    const BYTES: usize = 11;

    fn read(bytes: &[u8]) -> Option<Header> {
        let (&[kind, low, high], rest) = bytes.split_first_chunk()?;
        let number = u64::from_le_bytes(*rest.first_chunk()?);
        Some(Header { kind, inputs: u16::from_le_bytes([low, high]), number })
    }

    fn write(self, bytes: &mut [u8]) {
        bytes[0] = self.kind;
        bytes[1..3].copy_from_slice(&self.inputs.to_le_bytes());
        bytes[3..Header::BYTES].copy_from_slice(&self.number.to_le_bytes());
    }
}

impl Socket {
    fn receive(&mut self) -> Vec<(Header, SocketAddr)> {
        self.endpoint.receive(&mut self.inbox);
        self.inbox.iter_mut().filter_map(|it| Some((Header::read(it.bytes)?, it.from))).collect()
    }

    fn send(&mut self, to: SocketAddr, header: Header, bytes: usize) {
        header.write(&mut self.outgoing);
        self.endpoint.send(to, &self.outgoing[..bytes.clamp(Header::BYTES, self.outgoing.len())]);
    }

    fn end_pass(&mut self) {
        self.endpoint.flush();
        if !self.inbox.is_full() {
            sleep(GATHER);
        }
    }
}

/// The workers that one of so many generator threads talks to, each with its share of all inputs.
/// As in a run, threads and workers each have one stretch of the shards.
fn lanes(part: usize, parts: usize, workers: usize) -> Vec<(usize, f64)> {
    let lane = |worker: usize| {
        let from = (part * workers).max(worker * parts);
        let to = ((part + 1) * workers).min((worker + 1) * parts);
        (from < to).then(|| (worker, (to - from) as f64 / (parts * workers) as f64))
    };
    (0..workers).filter_map(lane).collect()
}

fn on_threads<T: Send>(
    numbers: std::ops::Range<usize>,
    work: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = &work;
    std::thread::scope(|scope| {
        let threads: Vec<_> = numbers.map(|number| scope.spawn(move || work(number))).collect();
        threads.into_iter().map(|it| it.join().map_err(|_| anyhow!("a thread failed"))?).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_worker_gets_an_equal_share_from_few_threads() {
        let all: Vec<_> = (0..186).map(|part| lanes(part, 186, 80)).collect();
        assert!(all.iter().all(|lanes| lanes.len() <= 2));
        for worker in 0..80 {
            let share: f64 = all.iter().flatten().filter(|it| it.0 == worker).map(|it| it.1).sum();
            assert!((share * 80.0 - 1.0).abs() < 1e-9);
        }
    }
}
