//! How the machines wait for each other. All take the same steps in the same order. At each, a
//! machine hands in a value or an error, and goes on when it has everyone's.
//!
//! No message names a program, a file or an action: a machine does only what its own plan says.

use std::collections::{BTreeMap, VecDeque};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use crossbeam_channel::{Receiver, Sender, TryRecvError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::owners::Owners;
use crate::wait;

pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
/// A machine that sends nothing for this long is gone. An overloaded network is slow for seconds.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(20);
const PULSE_EVERY: Duration = Duration::from_millis(10);
const MAX_MESSAGE_BYTES: u64 = 256 << 20;
/// Clocks drift, so only this many of the latest heartbeats say what time it is.
const CLOCK_SAMPLES: usize = 20;

/// What one machine hands in at a step.
pub type Entry = Result<Value, String>;

/// From a machine to the hub.
#[derive(Serialize, Deserialize)]
pub enum Up {
    Hello {
        machine: usize,
        digest: u64,
    },
    Heartbeat,
    /// A fast heartbeat, from a machine that is about to be destroyed.
    Pulse,
    /// For every machine.
    Owners(Owners),
    Arrive {
        entry: Entry,
        limit: Duration,
        for_all: bool,
    },
}

/// From the hub. Times count from its start.
#[derive(Serialize, Deserialize)]
pub enum Down {
    Heartbeat { now: Duration },
    Release { now: Duration, entries: BTreeMap<usize, Entry> },
    Destroyed { machine: usize, at: Duration },
    Owners(Owners),
    Refused(String),
}

/// One machine's connection to the hub.
pub struct Barrier {
    shared: Arc<Shared>,
    answers: Receiver<Down>,
    released_at: Duration,
    /// This machine's address and the first's, as the connection has them.
    pub ends: (SocketAddr, SocketAddr),
}

struct Shared {
    stream: Mutex<TcpStream>,
    pulsing: AtomicBool,
    /// When the hub started, by each heartbeat. The earliest had the shortest trip.
    origins: Mutex<VecDeque<Instant>>,
    destroyed: Mutex<BTreeMap<usize, Duration>>,
    owners: Mutex<Vec<Owners>>,
}

impl Barrier {
    /// Tries until the hub listens.
    pub fn connect(hub: SocketAddr, hello: &Up, limit: Duration) -> Result<Barrier> {
        let stream = wait::until(&format!("the first machine to listen at {hub}"), limit, || {
            Ok(TcpStream::connect_timeout(&hub, Duration::from_secs(2)).ok())
        })?;
        prepare(&stream)?;
        send(&stream, hello)?;
        let (ends, reading) = ((stream.local_addr()?, hub), stream.try_clone()?);
        let shared = Arc::new(Shared {
            stream: Mutex::new(stream),
            pulsing: AtomicBool::new(false),
            origins: Mutex::default(),
            destroyed: Mutex::default(),
            owners: Mutex::default(),
        });
        let (answer, answers) = crossbeam_channel::unbounded();
        let (listener, beater) = (shared.clone(), shared.clone());
        std::thread::spawn(move || listener.listen(reading, &answer));
        std::thread::spawn(move || beater.beat());
        Ok(Barrier { shared, answers, released_at: Duration::ZERO, ends })
    }

    /// Gives every machine the values of all that arrive within `limit` of the first to do so. The
    /// rest are gone for good. If any machine hands in an error, this fails on all of them.
    pub fn exchange<T: Serialize + DeserializeOwned>(
        &mut self,
        step: &str,
        limit: Duration,
        own: Result<T>,
    ) -> Result<BTreeMap<usize, T>> {
        self.meet(limit, own, true).context(step.to_owned())
    }

    /// The same for large values, which only the first machine gets.
    pub fn gather<T: Serialize + DeserializeOwned>(
        &mut self,
        step: &str,
        limit: Duration,
        own: Result<T>,
    ) -> Result<BTreeMap<usize, T>> {
        self.meet(limit, own, false).context(step.to_owned())
    }

    /// When the last step ended. All machines agree on this to about a millisecond, whatever their
    /// wall clocks say.
    pub fn released_at(&self) -> Instant {
        self.shared.instant(self.released_at)
    }

    /// While this is on, the hub takes a short silence to mean that this machine was destroyed.
    pub fn set_pulsing(&self, on: bool) {
        self.shared.pulsing.store(on, Relaxed);
    }

    /// When a machine's pulses stopped, if they have.
    pub fn destroyed_at(&self, machine: usize) -> Option<Instant> {
        let at = lock(&self.shared.destroyed).get(&machine).copied();
        at.map(|at| self.shared.instant(at))
    }

    /// Passes `news` on to every machine.
    pub fn tell_owners(&self, news: Owners) -> Result<()> {
        send(&lock(&self.shared.stream), &Up::Owners(news))
    }

    /// What has been passed on since the last call or step, in order.
    pub fn take_owners(&self) -> Vec<Owners> {
        std::mem::take(&mut lock(&self.shared.owners))
    }

    fn meet<T: Serialize + DeserializeOwned>(
        &mut self,
        limit: Duration,
        own: Result<T>,
        for_all: bool,
    ) -> Result<BTreeMap<usize, T>> {
        let entry = own.and_then(|it| Ok(serde_json::to_value(it)?));
        let entry = entry.map_err(|error| format!("{error:#}"));
        // If this fails, the hub may have said why, which is the better message.
        let _ = send(&lock(&self.shared.stream), &Up::Arrive { entry, limit, for_all });
        let answer = wait::until("the other machines", limit + SILENCE_LIMIT, || {
            match self.answers.try_recv() {
                Err(TryRecvError::Disconnected) => {
                    bail!("the first machine is gone, or has given this one up")
                }
                answer => Ok(answer.ok()),
            }
        })?;
        let entries = match answer {
            Down::Release { now, entries } => {
                self.released_at = now;
                entries
            }
            Down::Refused(why) => bail!("the first machine refuses this one: {why}"),
            _ => bail!("the hub is out of step"),
        };
        let failed = entries.values().filter(|entry| entry.is_err()).count();
        let read = |(machine, entry): (usize, Entry)| match entry {
            Ok(value) => Ok((machine, serde_json::from_value(value)?)),
            Err(why) => bail!("it failed on {failed} machine(s); on machine {machine}: {why}"),
        };
        entries.into_iter().map(read).collect()
    }
}

impl Drop for Barrier {
    fn drop(&mut self) {
        let _ = lock(&self.shared.stream).shutdown(Shutdown::Both);
    }
}

impl Shared {
    fn listen(&self, stream: TcpStream, answers: &Sender<Down>) {
        for message in messages(stream) {
            if let Down::Heartbeat { now } | Down::Release { now, .. } = message {
                let mut origins = lock(&self.origins);
                origins.truncate(CLOCK_SAMPLES);
                Instant::now().checked_sub(now).into_iter().for_each(|it| origins.push_front(it));
            }
            match message {
                Down::Heartbeat { .. } => {}
                Down::Destroyed { machine, at } => drop(lock(&self.destroyed).insert(machine, at)),
                Down::Owners(news) => lock(&self.owners).push(news),
                answer => {
                    lock(&self.owners).clear();
                    drop(answers.send(answer));
                }
            }
        }
    }

    fn beat(&self) -> Result<()> {
        let mut next_heartbeat = Instant::now();
        loop {
            if self.pulsing.load(Relaxed) {
                send(&lock(&self.stream), &Up::Pulse)?;
                next_heartbeat = Instant::now();
            } else if next_heartbeat <= Instant::now() {
                send(&lock(&self.stream), &Up::Heartbeat)?;
                next_heartbeat = Instant::now() + HEARTBEAT_EVERY;
            }
            std::thread::sleep(PULSE_EVERY);
        }
    }

    fn instant(&self, at: Duration) -> Instant {
        lock(&self.origins).iter().min().map_or_else(Instant::now, |origin| *origin + at)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes sure that no call on the connection blocks for good.
pub fn prepare(stream: &TcpStream) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(SILENCE_LIMIT))?;
    stream.set_write_timeout(Some(SILENCE_LIMIT / 2))
}

/// Writes one line of JSON.
pub fn send(mut stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    Ok(stream.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

/// What arrives until the connection ends, falls silent or carries nonsense.
pub fn messages<T: DeserializeOwned>(stream: TcpStream) -> impl Iterator<Item = T> {
    let mut reader = BufReader::new(stream);
    std::iter::from_fn(move || {
        let mut line = String::new();
        reader.by_ref().take(MAX_MESSAGE_BYTES).read_line(&mut line).ok()?;
        serde_json::from_str(&line).ok()
    })
}
