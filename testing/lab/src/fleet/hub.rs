//! The first machine's end of the [barrier](super::barrier): it releases each step once all have
//! arrived, and gives up on machines that are late or silent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender};

use super::barrier::{self, Down, Entry, HEARTBEAT_EVERY, Up, send};

/// The generators must hear of a destroyed machine before its players are answered again, which is
/// at least 220 ms later.
const PULSE_LIMIT: Duration = Duration::from_millis(150);
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// After the first machine has finished, the others have this long to read their last release.
const LINGER: Duration = Duration::from_secs(2);

/// The hub's thread. Dropping this waits for it, so drop the first machine's barrier first.
pub struct Hub {
    thread: Option<JoinHandle<()>>,
    /// The thread that listens, which ends once this sender is dropped.
    door: Option<(Sender<()>, JoinHandle<()>)>,
}

enum Event {
    Joined(TcpStream),
    Said(Up),
    Left,
}

struct State {
    origin: Instant,
    /// Those that a step waits for. They need not have connected yet.
    expected: BTreeSet<usize>,
    streams: BTreeMap<usize, TcpStream>,
    last_pulse: BTreeMap<usize, Instant>,
    step: Option<Step>,
}

struct Step {
    deadline: Instant,
    for_all: bool,
    entries: BTreeMap<usize, Entry>,
}

impl Hub {
    /// Listens for machines with this plan, each of which must call from one of its `hosts`.
    pub fn start(port: u16, hosts: Vec<Vec<IpAddr>>, digest: u64) -> Result<Hub> {
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot listen on port {port}: is an earlier lab running?"))?;
        let state = State {
            origin: Instant::now(),
            expected: (0..hosts.len()).collect(),
            streams: BTreeMap::new(),
            last_pulse: BTreeMap::new(),
            step: None,
        };
        let (sender, events) = crossbeam_channel::unbounded();
        let (open, is_open) = crossbeam_channel::bounded(0);
        listener.set_nonblocking(true)?;
        let listening = std::thread::spawn(move || {
            while is_open.recv_timeout(LOOK_EVERY).is_err_and(|why| why.is_timeout()) {
                while let Ok((stream, _)) = listener.accept() {
                    let (hosts, sender) = (hosts.clone(), sender.clone());
                    std::thread::spawn(move || attend(stream, &hosts, digest, &sender));
                }
            }
        });
        let thread = Some(std::thread::spawn(move || state.run(&events)));
        Ok(Hub { thread, door: Some((open, listening)) })
    }

    /// Call this before the last step. A machine that goes straight on to another plan then waits
    /// for that plan's hub, and is not refused by this one.
    pub fn stop_listening(&mut self) {
        if let Some((open, listening)) = self.door.take() {
            drop(open);
            let _ = listening.join();
        }
    }
}

impl Drop for Hub {
    fn drop(&mut self) {
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Passes on all that one connection says.
fn attend(
    stream: TcpStream,
    hosts: &[Vec<IpAddr>],
    our_digest: u64,
    events: &Sender<(usize, Event)>,
) -> Result<()> {
    barrier::prepare(&stream)?;
    let caller = stream.peer_addr()?.ip();
    let mut messages = barrier::messages(stream.try_clone()?);
    let Some(Up::Hello { machine, digest }) = messages.next() else { return Ok(()) };
    let is_listed = hosts.get(machine).is_some_and(|addresses| addresses.contains(&caller));
    let refusal = if !is_listed {
        format!("it calls from {caller}, which is not host {machine} of the list")
    } else if digest != our_digest {
        "its plan, scenarios or flags differ".into()
    } else {
        events.send((machine, Event::Joined(stream)))?;
        messages.try_for_each(|it| events.send((machine, Event::Said(it))))?;
        return Ok(events.send((machine, Event::Left))?);
    };
    eprintln!("machine {machine} is refused: {refusal}");
    send(&stream, &Down::Refused(refusal))
}

impl State {
    fn run(mut self, events: &Receiver<(usize, Event)>) {
        let (mut next_heartbeat, mut end) = (Instant::now(), None);
        while end.is_none_or(|end| Instant::now() < end && !self.streams.is_empty()) {
            for (machine, event) in
                events.recv_timeout(LOOK_EVERY).into_iter().chain(events.try_iter())
            {
                self.handle(machine, event);
            }
            let now = Instant::now();
            let silent = self.last_pulse.iter().find(|(_, at)| now - **at > PULSE_LIMIT);
            if let Some((&machine, _)) = silent {
                self.give_up(machine, "has fallen silent");
            }
            self.release_if_due(now);
            if next_heartbeat <= now {
                next_heartbeat = now + HEARTBEAT_EVERY;
                self.tell_all(|_| Down::Heartbeat { now: now - self.origin });
            }
            if !self.expected.contains(&0) {
                end.get_or_insert(now + LINGER);
            }
        }
    }

    fn handle(&mut self, machine: usize, event: Event) {
        let is_expected = self.expected.contains(&machine);
        match event {
            Event::Joined(stream) if is_expected && !self.streams.contains_key(&machine) => {
                self.streams.insert(machine, stream);
            }
            Event::Joined(stream) => {
                let _ =
                    send(&stream, &Down::Refused("it is too late, or its index is taken".into()));
            }
            _ if !is_expected => {}
            Event::Left => self.give_up(machine, "has left"),
            Event::Said(Up::Pulse) => drop(self.last_pulse.insert(machine, Instant::now())),
            Event::Said(Up::Owners(news)) => self.tell_all(|_| Down::Owners(news.clone())),
            Event::Said(message) => {
                self.last_pulse.remove(&machine);
                if let Up::Arrive { entry, limit, for_all } = message {
                    let (deadline, entries) = (Instant::now() + limit, BTreeMap::new());
                    let step = self.step.get_or_insert(Step { deadline, for_all, entries });
                    step.entries.insert(machine, entry);
                }
            }
        }
    }

    fn give_up(&mut self, machine: usize, why: &str) {
        self.expected.remove(&machine);
        if let Some(stream) = self.streams.remove(&machine) {
            let _ = stream.shutdown(Shutdown::Both);
        }
        let last_pulse = self.last_pulse.remove(&machine);
        if let Some(at) = last_pulse {
            self.tell_all(|_| Down::Destroyed { machine, at: at - self.origin });
        }
        if self.step.is_some() || last_pulse.is_some() {
            eprintln!("machine {machine} {why}; the others go on without it");
        }
    }

    fn release_if_due(&mut self, now: Instant) {
        let Some(step) = &self.step else { return };
        let late = self.expected.iter().copied().filter(|it| !step.entries.contains_key(it));
        let late: Vec<_> = late.collect();
        if !late.is_empty() && now < step.deadline {
            return;
        }
        late.into_iter().for_each(|machine| self.give_up(machine, "did not arrive in time"));
        let Some(Step { mut entries, for_all, .. }) = self.step.take() else { return };
        entries
            .retain(|machine, entry| self.expected.contains(machine) || !for_all && entry.is_ok());
        self.tell_all(|machine| {
            let shown = entries.iter().filter(|(_, it)| for_all || machine == 0 || it.is_err());
            let entries = shown.map(|(from, entry)| (*from, entry.clone())).collect();
            Down::Release { now: now - self.origin, entries }
        });
    }

    fn tell_all(&self, message: impl Fn(usize) -> Down) {
        for (machine, stream) in &self.streams {
            if send(stream, &message(*machine)).is_err() {
                // Its reader then reports that it has left.
                let _ = stream.shutdown(Shutdown::Both);
            }
        }
    }
}
