//! Facts under load. The lab's own players show whether any of them jumped.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use puck::level::OpenDoor;
use surefoot::fixed::Rng;
use surefoot::server::AdminClient;
use surefoot::server::api::{Fact, FactRequest, MAX_BULK, Subscription};
use surefoot::{Region, WorldTime};

use crate::{every, spread};

const DOOR_EVERY: Duration = Duration::from_secs(3);
const WRITERS: u64 = 8;
/// Other facts lie on a square grid around the rink, so far apart, and each reaches this far.
const GRID_MM: i64 = 20_000;
const REACH_MM: i64 = 9_000;

#[derive(clap::Args)]
pub struct Options {
    /// How far ahead each opening is dated
    #[arg(long, default_value_t = 500)]
    ahead_ms: u64,
    /// When the door is first put
    #[arg(long, default_value_t = 5_500)]
    first_ms: u64,
    /// How many other facts there are
    #[arg(long, default_value_t = 0)]
    facts: u64,
    /// How many of those change in a second, each by a request of its own
    #[arg(long, default_value_t = 100)]
    changes_per_s: u32,
}

/// The facts that were confirmed, and how long each request took from when it was due.
type Confirmed = Vec<(Fact, Duration)>;

pub fn run(cluster: &AdminClient, options: &Options, end: Instant) -> Result<String> {
    let (began, mut expected) = (Instant::now(), BTreeMap::new());
    for chunk in Vec::from_iter(0..options.facts).chunks(MAX_BULK) {
        let saved = cluster.change_facts(chunk.iter().map(|nth| on_the_grid(*nth, 0)))?;
        expected.extend(saved.into_iter().map(|it| (it.name.clone(), it)));
    }
    // A server that the lab has killed closes no connection.
    let cluster = &cluster.clone().with_command_patience(Duration::from_millis(500));
    let (loaded_in, clients) = (began.elapsed(), cluster.one_for_each_server());
    std::thread::sleep(Duration::from_millis(options.first_ms).saturating_sub(loaded_in));
    let (doors, changes) = std::thread::scope(|scope| {
        let writers = (0..WRITERS).filter(|_| options.facts > 0).zip(clients.iter().cycle());
        let spawn = |(nth, client)| scope.spawn(move || keep_changing(client, options, nth, end));
        let (writers, doors) =
            (Vec::from_iter(writers.map(spawn)), keep_opening(cluster, options, end));
        let changes = writers.into_iter().map(|it| it.join().expect("it does not panic"));
        anyhow::Ok((doors?, changes.collect::<Result<Vec<_>>>()?.concat()))
    })?;
    expected.extend(doors.iter().chain(&changes).map(|(it, _)| (it.name.clone(), it.clone())));
    ensure!(
        cluster.facts()?.iter().eq(expected.values()),
        "the facts are not those that were confirmed"
    );
    Ok(format!(
        "{} openings, each known to all; {} facts put in {loaded_in:.1?}; {} changes; a request took {}",
        doors.len(),
        options.facts,
        changes.len(),
        spread(doors.iter().chain(&changes).map(|(_, took)| *took).collect())
    ))
}

fn keep_opening(cluster: &AdminClient, options: &Options, end: Instant) -> Result<Confirmed> {
    let open = |due: Instant| {
        let from = cluster.world_time()? + options.ahead_ms / 10;
        let door = FactRequest::new(OpenDoor::region(), &OpenDoor { from, until: from + 100 });
        let confirmed =
            (cluster.change_facts([("door".into(), Some(door))])?.remove(0), due.elapsed());
        std::thread::sleep((DOOR_EVERY * 2 / 3).saturating_sub(due.elapsed()));
        check_known_to_all(cluster, from).map(|()| confirmed)
    };
    every(DOOR_EVERY, end - DOOR_EVERY).map(open).collect()
}

fn check_known_to_all(cluster: &AdminClient, from: WorldTime) -> Result<()> {
    // This call turns from a dead server after a second. The feed would wait for 15, and miss five doors.
    cluster.world_time()?;
    let mut frames =
        cluster.feed(&Subscription { state: Some(true), ..Subscription::default() })?;
    let frame = frames.find(|it| it.missing_shards.is_empty()).context("the feed has ended")?;
    ensure!(!frame.players.is_empty(), "nobody is playing");
    for player in frame.players {
        let state = hex::decode(player.state.unwrap_or_default())?;
        let state: puck::State = surefoot::decode(&state).map_err(anyhow::Error::msg)?;
        let knows = state.world.facts().any(|door| door.from == from);
        ensure!(knows, "player {} does not know of the door", player.session);
    }
    Ok(())
}

/// Each writer has facts of its own. Those nearest the rink change most often.
fn keep_changing(
    cluster: &AdminClient,
    options: &Options,
    writer: u64,
    end: Instant,
) -> Result<Confirmed> {
    let (mut rng, own) = (Rng::new(writer), (options.facts / WRITERS) as f64);
    let change = |due: Instant| {
        let rank = own.powf(rng.between(0, 999) as f64 / 1e3) as u64 - 1;
        let fact = on_the_grid(rank * WRITERS + writer, rng.between(1, 1 << 30) as u64);
        Ok((cluster.change_facts([fact])?.remove(0), due.elapsed()))
    };
    let period = Duration::from_secs(WRITERS) / options.changes_per_s;
    std::thread::sleep(period * writer as u32 / WRITERS as u32);
    every(period, end).map(change).collect()
}

/// A door that never opens. The grid fills in squares, outwards from the rink.
fn on_the_grid(nth: u64, value: u64) -> (String, Option<FactRequest>) {
    let (square, along) = (nth.isqrt() as i64, (nth - nth.isqrt().pow(2)) as i64);
    let place = if along <= square { [square, along] } else { [along - square - 1, square] };
    let [x, z] = place.map(|it| if it % 2 == 0 { -it / 2 } else { it / 2 + 1 } * GRID_MM);
    let door = OpenDoor { from: WorldTime(value), until: WorldTime(0) };
    (format!("grid-{nth}"), Some(FactRequest::new(Region::around([x, 0, z], REACH_MM), &door)))
}
