//! In which seconds a generator's machine was well.
//!
//! A machine on a bad host makes its own players late, and no server can help that. It is judged by
//! its own stalls and by its round trips to other generators. The servers' replies play no part, or
//! a slow cluster would excuse itself.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use surefoot_net::{Endpoint, Inbox, SocketOptions, UdpEndpoint, wait_readable};

const PORT: u16 = 7_501;
const PINGS_PER_S: usize = 100;
const PING_EVERY: Duration = Duration::from_millis(10);
/// Only the quickest echo counts, so that another machine's trouble is seldom taken for this one's.
const PEERS: usize = 3;
/// One round trip that takes half of the 20 ms leaves too little for the other and for the work.
const SLOW: Duration = Duration::from_millis(10);
/// T1 allows 1%, of a second's pings and of a thread's time.
const SLOW_PINGS_ALLOWED: usize = 1;
const STALLED_US_ALLOWED: u64 = 10_000;

const PING: u8 = 0;
const ECHO: u8 = 1;

/// The seconds in which a machine was not well, by reason.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Punctuality {
    /// Its generators lost over 1% of their time, in stalls of 5 ms or more.
    stalled_seconds: BTreeSet<usize>,
    /// Over 1% of its pings had no echo from any other generator within 10 ms.
    slow_link_seconds: BTreeSet<usize>,
}

impl Punctuality {
    /// The stalls are by second, and those of so many threads together. It waits for the last ping.
    pub fn judge(
        stalled_us: &[u64],
        threads: usize,
        slow_pings: JoinHandle<Vec<usize>>,
    ) -> Result<Punctuality> {
        let slow_pings = slow_pings.join().ok().context("the thread that pings failed")?;
        fn over<T: PartialOrd>(counts: &[T], most: T) -> BTreeSet<usize> {
            (0..counts.len()).filter(|second| counts[*second] > most).collect()
        }
        Ok(Punctuality {
            stalled_seconds: over(stalled_us, STALLED_US_ALLOWED * threads as u64),
            slow_link_seconds: over(&slow_pings, SLOW_PINGS_ALLOWED),
        })
    }

    pub fn was_well(&self, second: usize) -> bool {
        !self.stalled_seconds.contains(&second) && !self.slow_link_seconds.contains(&second)
    }
}

/// Pings the next few generators' machines, and answers the others' pings.
pub struct Echoes {
    socket: UdpEndpoint,
    peers: Vec<SocketAddr>,
}

impl Echoes {
    /// `place` is this machine's among `generators`.
    pub fn bind(generators: &[IpAddr], place: usize) -> Result<Echoes> {
        let next = (1..generators.len()).map(|nth| generators[(place + nth) % generators.len()]);
        let peers = next.take(PEERS).map(|it| SocketAddr::new(it, PORT)).collect();
        let socket =
            UdpEndpoint::bind((Ipv4Addr::UNSPECIFIED, PORT).into(), SocketOptions::default());
        Ok(Echoes { socket: socket.context("cannot listen for other generators")?, peers })
    }

    /// The thread gives the count of slow pings in each second. With no other generator, none is slow.
    pub fn start(mut self, start: Instant, lasts: Duration) -> JoinHandle<Vec<usize>> {
        std::thread::spawn(move || {
            let mut is_slow =
                vec![!self.peers.is_empty(); lasts.div_duration_f64(PING_EVERY) as usize];
            let (mut sent_at, mut inbox) = (Vec::<Instant>::new(), Inbox::default());
            // Machines begin a little apart, so each answers for a while after its own last ping.
            while start.elapsed() < lasts + 10 * SLOW {
                self.socket.receive(&mut inbox);
                for datagram in inbox.iter_mut() {
                    let Ok(bytes @ [kind, ..]) = <[u8; 5]>::try_from(&*datagram.bytes) else {
                        continue;
                    };
                    let [_, number @ ..] = bytes;
                    let nth = u32::from_le_bytes(number) as usize;
                    if kind == PING {
                        self.socket.send(datagram.from, &message(ECHO, nth));
                    } else if sent_at.get(nth).is_some_and(|at| at.elapsed() <= SLOW) {
                        is_slow[nth] = false;
                    }
                }
                let due = |count: usize| start + PING_EVERY * count as u32;
                while sent_at.len() < is_slow.len() && due(sent_at.len()) <= Instant::now() {
                    self.peers
                        .iter()
                        .for_each(|it| self.socket.send(*it, &message(PING, sent_at.len())));
                    sent_at.push(Instant::now());
                }
                self.socket.flush();
                let until_next = due(sent_at.len()).saturating_duration_since(Instant::now());
                let is_over = sent_at.len() == is_slow.len();
                wait_readable(&[&self.socket], if is_over { PING_EVERY } else { until_next });
            }
            is_slow.chunks(PINGS_PER_S).map(|it| it.iter().filter(|slow| **slow).count()).collect()
        })
    }
}

fn message(kind: u8, number: usize) -> [u8; 5] {
    let [a, b, c, d] = (number as u32).to_le_bytes();
    [kind, a, b, c, d]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn socket() -> UdpEndpoint {
        UdpEndpoint::bind((Ipv4Addr::LOCALHOST, 0).into(), SocketOptions::default()).unwrap()
    }

    #[test]
    fn a_second_is_spoiled_by_more_than_a_hundredth_of_stalls_or_of_slow_pings() {
        let it =
            Punctuality::judge(&[30_000, 30_001], 3, std::thread::spawn(|| vec![1, 0, 2])).unwrap();
        assert_eq!([0, 1, 2, 3].map(|second| it.was_well(second)), [true, false, false, true]);
    }

    #[test]
    fn a_ping_is_slow_only_if_no_other_machine_answers_it() {
        let (start, lasts) = (Instant::now(), Duration::from_secs(2));
        let [silent, answering] = [socket(), socket()];
        let ping = |peers: &[&UdpEndpoint]| {
            let peers = peers.iter().map(|it| it.local_addr()).collect();
            Echoes { socket: socket(), peers }.start(start, lasts)
        };
        let [cut_off, heard] = [ping(&[&silent]), ping(&[&silent, &answering])];
        let alone = Echoes { socket: answering, peers: Vec::new() }.start(start, lasts);
        assert_eq!(cut_off.join().unwrap(), [100, 100]);
        assert!(heard.join().unwrap().iter().sum::<usize>() < 200);
        assert_eq!(alone.join().unwrap(), [0, 0]);
    }
}
