//! A store under test, and the requests that tests are made of.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use surefoot_game::{Era, Identity, SessionId, Tick};
use surefoot_store::{Client, Port};
use surefoot_types::MemoryStore;
use surefoot_types::map::Cluster;
use surefoot_types::store::{
    Answer, Assignment, Description, Failure, ListedRun, Op, Request, Row, Run, RunMark, Serial,
    Term,
};
use surefoot_wire::{Epoch, ShardId};

pub const CLUSTER: u64 = u64::MAX - 6;
pub const MARK: RunMark = RunMark(u64::MAX - 2);
pub const SHARDS: u16 = 4;

pub type Outcome = Result<Vec<Row>, Failure>;

pub trait Subject: Sync {
    /// Sends the requests all at once, and gives their outcomes in order.
    fn ask_exactly(&self, requests: Vec<Request>) -> Vec<Outcome>;
    /// `None` if the store is away or empty.
    fn run(&self) -> Option<Run>;
    fn describe(&self) -> Option<Description>;
    fn assign(&self, assignment: &Assignment) -> Result<(), Failure>;

    /// The store's present run, as a coordinator would list it.
    fn listed(&self) -> ListedRun {
        ListedRun { run: self.run().unwrap_or_default(), mark: MARK }
    }

    /// The same, for a cluster that has listed the store's present run.
    fn ask_all(&self, requests: Vec<Request>) -> Vec<Outcome> {
        let listed = self.listed();
        self.ask_exactly(requests.into_iter().map(|it| Request { listed, ..it }).collect())
    }

    fn ask(&self, request: Request) -> Outcome {
        self.ask_all(vec![request]).remove(0)
    }

    fn found(&self) {
        self.assign(&founding(CLUSTER)).unwrap();
    }
}

impl Subject for Mutex<MemoryStore> {
    fn run(&self) -> Option<Run> {
        Some(self.lock().unwrap().run)
    }

    fn ask_exactly(&self, requests: Vec<Request>) -> Vec<Outcome> {
        requests.into_iter().map(|request| self.lock().unwrap().apply(request)).collect()
    }

    fn describe(&self) -> Option<Description> {
        self.lock().unwrap().describe()
    }

    fn assign(&self, assignment: &Assignment) -> Result<(), Failure> {
        self.lock().unwrap().assign(assignment)
    }
}

impl Subject for Client {
    fn run(&self) -> Option<Run> {
        Some(Client::describe(self).ok()??.run)
    }

    /// No two of the requests may have the same shard and serial.
    fn ask_exactly(&self, requests: Vec<Request>) -> Vec<Outcome> {
        let port = self.port();
        requests.iter().for_each(|request| port.submit(request.clone()));
        let mut answers: Vec<_> = requests.iter().map(|_| next_answer(&port)).collect();
        assert_eq!(port.poll(), None);
        let take = |request: Request| {
            let fits = |it: &Answer| (it.shard, it.serial) == (request.shard, request.serial);
            answers.swap_remove(answers.iter().position(fits).unwrap()).outcome
        };
        requests.into_iter().map(take).collect()
    }

    fn describe(&self) -> Option<Description> {
        Client::describe(self).unwrap()
    }

    fn assign(&self, assignment: &Assignment) -> Result<(), Failure> {
        Client::assign(self, assignment).map_err(|error| error.failure)
    }
}

pub fn next_answer(port: &Port) -> Answer {
    wait_for("an answer", || port.poll())
}

pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(30), "gave up waiting for {what}");
        std::thread::sleep(Duration::from_micros(200).max(started.elapsed() / 50));
    }
}

/// Repeats a request until the store answers, as a leader would.
pub fn insist(store: &impl Subject, request: &Request) -> Outcome {
    let answered = |outcome: &Outcome| *outcome != Err(Failure::Unavailable);
    wait_for("the store", || Some(store.ask(request.clone())).filter(answered))
}

/// What two stores with the same contents agree on.
pub fn contents(store: &impl Subject) -> Option<Description> {
    store.describe().map(|it| Description { run: Run(0), ..it })
}

pub fn cluster(id: u64) -> Cluster {
    let (game, world_seed) = (Identity::default(), u64::MAX - 1);
    Cluster { id, shards: SHARDS, shard_key: [id as u8; 16], game, world_seed }
}

pub fn founding(id: u64) -> Assignment {
    Assignment { from: None, to: cluster(id), shards: Vec::new(), era: Era(0), patches: 0 }
}

pub fn serial(era: u32, epoch: u32, number: u64) -> Serial {
    Serial { era: Era(era), epoch: Epoch(epoch), number }
}

/// A request of our cluster's about shard 0, which relies on no earlier write.
pub fn request(serial: Serial, op: Op) -> Request {
    Request {
        serial,
        op,
        ..Request::probe(CLUSTER, ShardId(0), ListedRun { run: Run(0), mark: MARK })
    }
}

/// The `number`th request of shard 0's first leader.
pub fn write(number: u64, rows: &[Row]) -> Request {
    request(serial(0, 1, number), Op::Write(rows.into()))
}

pub fn fetch(id: u64) -> Request {
    request(serial(0, 1, id), Op::Fetch(SessionId(id)))
}

pub fn scan(after: Option<u64>, limit: usize) -> Request {
    request(serial(0, 1, 0), Op::Scan { after: after.map(SessionId), limit })
}

pub fn row(id: u64, tick: u64) -> Row {
    Row {
        session: SessionId(id),
        tick: Tick(tick),
        revision: 0,
        term: Term(5),
        game_version: 3,
        position: Some([-1, tick.cast_signed(), 3]),
        state: Some(vec![tick as u8; 1_200]),
        rest: id.to_le_bytes().into(),
    }
}
