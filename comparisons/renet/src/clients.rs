//! One thread's renet clients, each with a socket of its own.
//!
//! The load is open-loop: an input is timed from when it was due, not from when it left. A reply
//! is read as it arrives, not at the client's next frame.

use std::fmt;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use renet::RenetClient;
use renet_netcode::{ClientAuthentication, ConnectToken, NetcodeClientTransport};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};

use crate::{CHANNEL, KEY, PROTOCOL, connection};

const INPUT_BYTES: usize = 40;
const PERIOD: Duration = Duration::from_millis(10);
const DEADLINE: Duration = Duration::from_millis(20);
/// An input that leaves later than this shows that the clients are short of cores.
const SENT_LATE: Duration = Duration::from_millis(2);
const JOIN_LIMIT: Duration = Duration::from_secs(10);
const WARM_UP: Duration = Duration::from_secs(1);
const LINGER: Duration = Duration::from_millis(100);
/// The same as in Surefoot's generator.
const SLEEP: Duration = Duration::from_micros(400);
const BATCH: usize = 64;

pub struct Crowd {
    /// In order of phase.
    clients: Vec<Client>,
    sockets: OwnedFd,
}

struct Client {
    renet: RenetClient,
    transport: NetcodeClientTransport,
    /// When in each period it sends.
    phase: Duration,
}

/// What became of the inputs that were due while measuring.
pub struct Tally {
    scheduled: u64,
    sent_late: u64,
    on_time: u64,
    latency_us: Histogram<u64>,
}

impl Crowd {
    /// The clients with these numbers, out of `all`, whose phases are spread evenly.
    pub fn new(
        numbers: impl Iterator<Item = u32>,
        all: u32,
        endpoints: &[SocketAddr],
    ) -> Result<Crowd> {
        let sockets = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut clients = Vec::new();
        for (index, number) in (0..).zip(numbers) {
            let socket = UdpSocket::bind("127.0.0.1:0").context("each client needs a socket")?;
            epoll::add(&sockets, &socket, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
            let (now, id, endpoint) =
                (Duration::ZERO, number.into(), endpoints[number as usize % endpoints.len()]);
            let (valid_s, timeout_s) = (300, 15);
            let connect_token = ConnectToken::generate(
                now,
                PROTOCOL,
                valid_s,
                id,
                timeout_s,
                vec![endpoint],
                None,
                &KEY,
            )?;
            let secure = ClientAuthentication::Secure { connect_token };
            clients.push(Client {
                renet: RenetClient::new(connection()),
                transport: NetcodeClientTransport::new(now, secure, socket)?,
                phase: PERIOD * number / all,
            });
        }
        Ok(Crowd { clients, sockets })
    }

    /// Joining is not timed. The inputs of a client that never gets in count as late.
    pub fn join(&mut self) {
        let started = Instant::now();
        while started.elapsed() < JOIN_LIMIT
            && !self.clients.iter().all(|it| it.renet.is_connected())
        {
            self.clients.iter_mut().for_each(|client| client.update(PERIOD));
            std::thread::sleep(PERIOD);
        }
    }

    /// Plays from `start`, and counts the inputs that are due in `measured` after the warm-up.
    pub fn play(&mut self, start: Instant, measured: Duration) -> Tally {
        let (counted, count) = (WARM_UP..WARM_UP + measured, self.clients.len());
        let scheduled = count as u64 * (measured.as_nanos() / PERIOD.as_nanos()) as u64;
        let mut tally = Tally { scheduled, ..Tally::new() };
        let (mut sent, mut readable) = (0, Vec::with_capacity(BATCH));
        while count > 0 && start.elapsed() < counted.end + LINGER {
            let (now, sent_before) = (start.elapsed(), sent);
            while sent - sent_before < BATCH {
                let client = &mut self.clients[sent % count];
                let due = PERIOD * (sent / count) as u32 + client.phase;
                if due > now {
                    break;
                }
                tally.sent_late += u64::from(counted.contains(&due) && now - due > SENT_LATE);
                client.send(due);
                client.replies(|due| tally.note(counted.contains(&due), start.elapsed() - due));
                sent += 1;
            }
            readable.clear();
            let _ = epoll::wait(
                &self.sockets,
                spare_capacity(&mut readable),
                Some(&Timespec::default()),
            );
            for event in &readable {
                let client = &mut self.clients[event.data.u64() as usize];
                client.update(Duration::ZERO);
                client.replies(|due| tally.note(counted.contains(&due), start.elapsed() - due));
            }
            if sent - sent_before < BATCH && readable.len() < BATCH {
                std::thread::sleep(SLEEP.saturating_sub(start.elapsed() - now));
            }
        }
        tally
    }
}

impl Client {
    /// What fails here, or in `send`, is lost, and shows as late.
    fn update(&mut self, passed: Duration) {
        let _ = self.transport.update(passed, &mut self.renet);
    }

    /// One frame: an input that starts with the time at which it was due.
    fn send(&mut self, due: Duration) {
        self.renet.update(PERIOD);
        self.update(PERIOD);
        let mut input = vec![0; INPUT_BYTES];
        input[..8].copy_from_slice(&(due.as_nanos() as u64).to_le_bytes());
        self.renet.send_message(CHANNEL, input);
        let _ = self.transport.send_packets(&mut self.renet);
    }

    /// Shows when the input of each waiting reply was due.
    fn replies(&mut self, mut visit: impl FnMut(Duration)) {
        while let Some(reply) = self.renet.receive_message(CHANNEL) {
            if let Some(stamp) = reply.first_chunk() {
                visit(Duration::from_nanos(u64::from_le_bytes(*stamp)));
            }
        }
    }
}

impl Tally {
    pub fn new() -> Tally {
        let latency_us = Histogram::new(3).expect("three significant figures are allowed");
        Tally { scheduled: 0, sent_late: 0, on_time: 0, latency_us }
    }

    pub fn plus(self, other: Tally) -> Tally {
        Tally {
            scheduled: self.scheduled + other.scheduled,
            sent_late: self.sent_late + other.sent_late,
            on_time: self.on_time + other.on_time,
            latency_us: self.latency_us + other.latency_us,
        }
    }

    pub fn on_time_share(&self) -> f64 {
        self.on_time as f64 / self.scheduled as f64
    }

    fn note(&mut self, is_counted: bool, wait: Duration) {
        if is_counted {
            self.on_time += u64::from(wait <= DEADLINE);
            self.latency_us += wait.as_micros() as u64;
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |count: u64| 100.0 * count as f64 / self.scheduled as f64;
        let ms = |quantile| self.latency_us.value_at_quantile(quantile) as f64 / 1e3;
        write!(
            f,
            "{:.3}% on time, {:.3}% answered (p50 {:.1} ms, p99 {:.1} ms), {:.3}% sent late",
            percent(self.on_time),
            percent(self.latency_us.len()),
            ms(0.5),
            ms(0.99),
            percent(self.sent_late),
        )
    }
}
