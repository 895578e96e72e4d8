//! `surefoot store`'s server: whom it lets in, and what it does with rubbish and with damage.
//! The lab's trials kill it.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use surefoot_store::embedded::Server;
use surefoot_store::{Client, Config, Credentials, later_shards};
use surefoot_types::store::Failure::Unavailable;
use surefoot_types::store::{Request, Row};
use surefoot_wire::Secret;
use tempfile::TempDir;

use crate::subject::*;

const SECRET: Secret = Secret([1; 32]);

pub struct Embedded {
    address: SocketAddr,
    server: Arc<Server>,
    dir: TempDir,
}

impl Embedded {
    pub fn start() -> Embedded {
        Embedded::open(TempDir::new().unwrap()).unwrap()
    }

    fn open(dir: TempDir) -> anyhow::Result<Embedded> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (address, server) = (listener.local_addr()?, Server::open(dir.path(), &[SECRET])?);
        let serving = server.clone();
        std::thread::spawn(move || serving.serve(listener));
        Ok(Embedded { address, server, dir })
    }

    pub fn client(&self) -> Client {
        client_of(self.address, SECRET)
    }

    /// Another store, on the file as a crash would leave it now, after `change`.
    fn reopen(&self, change: impl FnOnce(&mut Vec<u8>)) -> anyhow::Result<Embedded> {
        let (dir, mut bytes) =
            (TempDir::new()?, std::fs::read(self.dir.path().join("players.redb"))?);
        change(&mut bytes);
        std::fs::write(dir.path().join("players.redb"), bytes)?;
        Embedded::open(dir)
    }
}

fn client_of(address: SocketAddr, secret: Secret) -> Client {
    let credentials = Credentials { peers: vec![secret], password: None };
    Client::new(&Config::embedded(address), credentials).unwrap()
}

#[test]
fn only_the_clusters_secrets_open_it_and_they_can_be_rotated() {
    let (store, other) = (Embedded::start(), Secret([2; 32]));
    let stranger = client_of(store.address, other.clone());
    assert!(stranger.assign(&founding(1)).unwrap_err().to_string().contains("`peers` secrets"));
    store.server.set_secrets(&[SECRET, other]).unwrap();
    stranger.found();
    store.server.set_secrets(&[Secret([3; 32])]).unwrap();
    assert_eq!(store.client().ask(fetch(1)), Err(Unavailable));
    stranger.set_credentials(Credentials { peers: vec![Secret([3; 32])], password: None });
    assert_eq!(stranger.ask(fetch(1)), Ok(Vec::new()));
}

#[test]
fn what_is_overheard_shows_nothing_and_cannot_be_replayed() {
    let (store, tap) = (Embedded::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let client = client_of(tap.local_addr().unwrap(), SECRET);
    let founder = std::thread::spawn(move || client.found());
    let (mut near, mut far) = (tap.accept().unwrap().0, TcpStream::connect(store.address).unwrap());
    let (mut near_too, mut far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut far_too, &mut near_too));
    let (mut heard, mut buffer) = (Vec::new(), [0; 4_096]);
    while let Ok(length @ 1..) = near.read(&mut buffer) {
        heard.extend(&buffer[..length]);
        far.write_all(&buffer[..length]).unwrap();
    }
    founder.join().unwrap();
    assert!(!heard.windows(16).any(|it| it == cluster(CLUSTER).shard_key));

    let empty = Embedded::start();
    send_and_read_all(empty.address, &heard);
    assert_eq!(empty.client().describe().unwrap(), None);
}

/// Returns once the store has hung up.
fn send_and_read_all(to: SocketAddr, bytes: &[u8]) -> Vec<u8> {
    let (mut stream, mut answer) = (TcpStream::connect(to).unwrap(), Vec::new());
    stream.write_all(bytes).and_then(|()| stream.read_to_end(&mut answer)).ok();
    answer
}

#[test]
fn rubbish_and_silence_cost_only_their_own_connections() {
    let (store, rng) = (Embedded::start(), &mut SmallRng::seed_from_u64(1));
    // How a record of TLS with a ClientHello of 512 bytes begins.
    let greeting = [22, 3, 1, 2, 0, 1, 0, 1, 252, 3, 3];
    let silent: Vec<_> = (0..50).map(|_| TcpStream::connect(store.address).unwrap()).collect();
    for round in 0..200 {
        let length = [0, 1, 16, 17, u32::MAX][round % 5].to_le_bytes();
        let rubbish: [u8; 32] = rng.random();
        let rubbish = rubbish.repeat(20);
        let bytes = [&greeting[..round % 40 * greeting.len() / 39], &length, &rubbish];
        assert!(send_and_read_all(store.address, &bytes.concat()).len() <= 16);
    }
    store.client().found();
    silent.into_iter().for_each(|mut it| assert_eq!(it.read(&mut [0]).unwrap(), 0));
}

#[test]
fn a_crash_loses_nothing_and_damage_never_gives_a_wrong_answer() {
    let (store, rng) = (Embedded::start(), &mut SmallRng::seed_from_u64(1));
    let (client, rows) = (store.client(), Vec::from_iter((0..50).map(|id| row(id, id + 1))));
    client.found();
    client.ask(write(1, &rows)).unwrap();
    let everyone = surefoot_types::store::Request { after: serial(0, 1, 1), ..scan(None, 99) };
    assert_eq!(store.reopen(|_| {}).unwrap().client().ask(everyone.clone()).unwrap(), rows);
    for _ in 0..30 {
        let damaged = store.reopen(|bytes| {
            let used: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at] != 0).collect();
            bytes[used[rng.random_range(0..used.len())]] ^= 0x10;
        });
        let outcome = damaged.map(|it| it.client().ask(everyone.clone()));
        assert!(outcome.ok().and_then(Result::ok).is_none_or(|found| found == rows));
    }
}

/// Has players 1, 2 and 3. One bit of the second's row is bad, in a page that the library takes for sound.
fn with_a_damaged_row() -> Embedded {
    let store = Embedded::start();
    store.client().found();
    store.client().ask(write(1, &[row(1, 1), row(2, 1), row(3, 1)])).unwrap();
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("players.redb");
    std::fs::copy(store.dir.path().join("players.redb"), &file).unwrap();
    let database = redb::Database::open(file).unwrap();
    let transaction = database.begin_write().unwrap();
    let players = redb::TableDefinition::<(u16, u64), &[u8]>::new("players");
    let mut players = transaction.open_table(players).unwrap();
    let key = (fetch(2).shard.0, 2);
    let mut bytes = players.remove(key).unwrap().unwrap().value().to_vec();
    bytes[100] ^= 1;
    players.insert(key, &bytes[..]).unwrap();
    drop(players);
    transaction.commit().unwrap();
    drop(database);
    Embedded::open(dir).unwrap()
}

#[test]
fn a_scan_names_a_damaged_row_and_goes_on() {
    let found = with_a_damaged_row().client().ask(scan(None, 9)).unwrap();
    assert_eq!(found, [row(1, 1), Row::damaged(row(2, 1).session), row(3, 1)]);
}

#[test]
fn a_confirmed_write_over_a_damaged_row_is_kept() {
    let store = with_a_damaged_row();
    store.client().ask(write(2, &[row(2, 5)])).unwrap();
    assert_eq!(store.client().ask(fetch(2)), Ok(vec![row(2, 5)]));
}

#[test]
fn a_merge_names_a_damaged_row_and_keeps_the_sound_one() {
    let (ours, theirs) = (Embedded::start(), with_a_damaged_row());
    let (ours, theirs) = (ours.client(), theirs.client());
    ours.found();
    ours.ask(write(1, &[row(2, 1)])).unwrap();
    theirs.ask(write(2, &[])).unwrap();
    let [a, b] = [&ours, &theirs].map(|it| it.describe().unwrap().unwrap());
    let refusal = ours.take_shard(&theirs, CLUSTER, later_shards(&a, &b)[0]).unwrap_err();
    assert!(format!("{refusal:#}").contains("player 2"), "{refusal:#}");
    assert_eq!(ours.ask(fetch(2)), Ok(vec![row(2, 1)]));
}

#[test]
fn damage_to_the_last_commit_is_refused_like_any_other() {
    let store = Embedded::start();
    store.client().found();
    store.client().ask(write(1, &[row(1, 0xab)])).unwrap();
    let damaged = store.reopen(|bytes| {
        let state = bytes.windows(1_200).position(|it| it == [0xab; 1_200]).unwrap();
        bytes[state + 600] ^= 1;
    });
    assert!(damaged.is_err());
}

#[test]
fn each_start_is_another_run_and_a_file_without_marks_opens_whole() {
    let store = Embedded::start();
    store.client().found();
    store.client().ask(write(1, &[row(1, 1)])).unwrap();
    let restarted = store.reopen(|_| {}).unwrap().client().describe().unwrap().unwrap();
    assert!(restarted.run != store.client().listed().run && restarted.marks[0] == MARK);

    let dir = TempDir::new().unwrap();
    let file = dir.path().join("players.redb");
    std::fs::copy(store.dir.path().join("players.redb"), &file).unwrap();
    let database = redb::Database::open(file).unwrap();
    let transaction = database.begin_write().unwrap();
    assert!(transaction.delete_table(redb::TableDefinition::<u16, u64>::new("marks")).unwrap());
    transaction.commit().unwrap();
    drop(database);
    let earlier = Embedded::open(dir).unwrap();
    assert_eq!(earlier.client().ask(fetch(1)), Ok(vec![row(1, 1)]));
    assert_eq!(earlier.client().describe().unwrap().unwrap().marks[0], Default::default());
}

#[test]
fn a_silent_store_never_blocks_a_worker_and_each_request_is_answered_once() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, started) = (client_of(silent.local_addr().unwrap(), SECRET).port(), Instant::now());
    // More than the queues hold.
    (0..150_000).for_each(|it| port.submit(if it % 2 == 0 { fetch(it) } else { write(it, &[]) }));
    let mut answers: Vec<_> = (0..150_000).map(|_| next_answer(&port)).collect();
    assert!(started.elapsed() < Duration::from_secs(2) && port.poll().is_none());
    answers.sort_by_key(|answer| answer.serial);
    let fits = |(it, number): (&surefoot_types::store::Answer, u64)| {
        it.serial.number == number && it.outcome == Err(Unavailable)
    };
    assert!(answers.iter().zip(0..).all(fits));
}

/// An address that leads to `to`, at 12 Mbit/s for each connection and direction.
fn slow_link(to: SocketAddr) -> SocketAddr {
    let carry = |mut from: TcpStream, mut to: TcpStream| {
        let (mut buffer, mut free_at) = ([0; 15_000], Instant::now());
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            // It may catch up a little, so that a busy machine does not make it slower still.
            free_at = free_at.max(Instant::now() - Duration::from_millis(50));
            free_at += Duration::from_millis(10) * length as u32 / 15_000;
            std::thread::sleep(free_at.saturating_duration_since(Instant::now()));
            to.write_all(&buffer[..length]).ok();
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for near in listener.incoming().map(Result::unwrap) {
            let far = TcpStream::connect(to).unwrap();
            let (near_too, far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            std::thread::spawn(move || carry(near, far));
            std::thread::spawn(move || carry(far_too, near_too));
        }
    });
    address
}

#[test]
fn no_read_waits_for_the_end_of_a_storm_that_outruns_the_store() {
    let store = Embedded::start();
    store.client().found();
    let rows = Vec::from_iter((0..4).map(|id| Row { rest: vec![7; 30_000], ..row(id, 1) }));
    assert!(store.client().ask(write(1, &rows)).is_ok());
    let port = client_of(slow_link(store.address), SECRET).port();
    let mut reads =
        (2..).map(|number| Request { serial: serial(0, 1, number), ..fetch(number % 4) });
    let mut first = BTreeSet::new();
    for read in reads.by_ref().take(20) {
        first.insert(read.serial);
        port.submit(read);
    }
    for _ in 0..80 {
        reads.by_ref().take(10).for_each(|read| port.submit(read));
        let answer = next_answer(&port);
        assert!(answer.outcome.is_ok_and(|found| found.len() == 1));
        first.remove(&answer.serial);
    }
    assert_eq!(first.len(), 0);
}

#[test]
fn large_players_cross_a_slow_link_and_a_small_read_does_not_wait_for_them_all() {
    let store = Embedded::start();
    store.client().found();
    let client = client_of(slow_link(store.address), SECRET);
    let large = Vec::from_iter((1..=30).map(|id| Row { rest: vec![7; 135_000], ..row(id, 1) }));
    let writes = large.chunks(1).zip(1..).map(|(row, number)| write(number, row));
    assert!(client.ask_all(writes.collect()).iter().all(Result::is_ok));
    assert!(client.ask(scan(None, 256)).is_ok_and(|page| large.starts_with(&page)));

    let port = client.port();
    (1..=30).for_each(|id| port.submit(fetch(id)));
    let mut answers = vec![next_answer(&port)];
    port.submit(fetch(99));
    answers.extend((0..30).map(|_| next_answer(&port)));
    assert!(answers.iter().all(|it| it.outcome.is_ok()));
    assert!(answers.iter().take(15).any(|it| it.serial.number == 99));
}

#[test]
fn a_connection_ends_with_its_secret() {
    let store = Embedded::start();
    store.client().found();
    let client = store.client();
    let (port, listed) = (client.port(), client.listed());
    let ask = || {
        port.submit(Request { listed, ..fetch(1) });
        wait_for("an answer", || port.poll()).outcome
    };
    assert_eq!(ask(), Ok(Vec::new()));
    store.server.set_secrets(&[Secret([2; 32]), SECRET]).unwrap();
    assert_eq!(ask(), Ok(Vec::new()));
    store.server.set_secrets(&[Secret([2; 32])]).unwrap();
    assert_eq!(ask(), Err(Unavailable));
}

#[test]
fn a_newcomer_displaces_a_silent_stranger() {
    let store = Embedded::start();
    let _silent = Vec::from_iter((0..256).map(|nth| {
        // The kernel queues fewer than these.
        if nth % 64 == 63 {
            store.client().describe().unwrap();
        }
        TcpStream::connect(store.address).unwrap()
    }));
    store.client().found();
}

#[test]
fn a_new_file_has_its_name_only_once_it_is_whole() {
    let dir = TempDir::new().unwrap();
    let first_sight = std::thread::scope(|scope| {
        scope.spawn(|| Server::open(dir.path(), &[SECRET]).unwrap());
        let looks = std::iter::repeat_with(|| std::fs::File::open(dir.path().join("players.redb")));
        let mut magic = [0; 4];
        looks.flatten().next().unwrap().read_exact(&mut magic).map(|()| magic)
    });
    assert_eq!(&first_sight.unwrap(), b"redb");
}

#[test]
fn a_failed_read_ends_it() {
    let (first, dir) = (Embedded::start(), TempDir::new().unwrap());
    first.client().found();
    let rows = Vec::from_iter((0..2_000).map(|id| row(id, 1)));
    first.client().ask(write(1, &rows)).unwrap();
    let file = dir.path().join("players.redb");
    std::fs::copy(first.dir.path().join("players.redb"), &file).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = client_of(listener.local_addr().unwrap(), SECRET);
    let server = Server::open(dir.path(), &[SECRET]).unwrap();
    let serving = std::thread::spawn(move || server.serve(listener));
    std::fs::write(file, []).unwrap();
    assert_eq!(client.ask(fetch(1_000)), Err(Unavailable));
    wait_for("it ends", || serving.is_finished().then_some(()));
    assert!(serving.join().unwrap().is_err());
}
