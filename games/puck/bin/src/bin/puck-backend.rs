//! The studio's side of the rink: whoever crosses the plate opens the door for everybody, and whoever
//! is shot goes back to the centre spot. It also moves an NPC, the sweeper.

use std::error::Error;
use std::f64::consts::TAU;
use std::time::{Duration, SystemTime};

use puck::Event;
use puck::level::OpenDoor;
use puck::shot::PUCK_RADIUS;
use surefoot::WorldTime;
use surefoot::fixed::Rng;
use surefoot::server::api::{
    self, BatchedCommand, EventsRequest, FactRequest, Figure, MAX_BULK, Rewind,
};
use surefoot::server::{AdminClient, FigureSource, ViewClient};

type Outcome = Result<(), Box<dyn Error>>;

/// All are in ticks of 10 ms.
const NOTICE: u64 = 50;
const OPEN_FOR: u64 = 600;
const HIT_WITHIN: u64 = 300;

fn main() -> Outcome {
    let (cluster, views) = (AdminClient::from_env()?, ViewClient::from_env()?);
    let sweeper = cluster.figure_source("sweeper");
    std::thread::spawn(move || sweep(&sweeper));
    let (mut asked, mut door) = (EventsRequest::default(), None);
    loop {
        if let Err(error) = answer_events((&cluster, &views), &mut asked, &mut door) {
            eprintln!("{error}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

fn answer_events(
    (cluster, views): (&AdminClient, &ViewClient),
    asked: &mut EventsRequest,
    last_door: &mut Option<OpenDoor>,
) -> Outcome {
    let answer = cluster.events(asked)?;
    let read = |told: api::Event| Some((surefoot::decode::<Event>(&told.hex).ok()?, told));
    let (shots, crossings): (Vec<_>, Vec<_>) =
        answer.events.into_iter().filter_map(read).partition(|it| it.0.kind == Event::SHOT_FIRED);
    if !crossings.is_empty() {
        open_door(cluster, last_door)?;
    }
    shots.chunks(MAX_BULK).try_for_each(|shots| judge(cluster, views, shots))?;
    // Only now, so that the events come again if anything above has failed.
    asked.acknowledge = Some(answer.cursor);
    Ok(())
}

fn open_door(cluster: &AdminClient, last_door: &mut Option<OpenDoor>) -> Outcome {
    let soon = cluster.world_time()? + NOTICE;
    // Players have predicted the next half second already, so the new fact leaves that as it was.
    let from = last_door.filter(|it| it.until + NOTICE > soon).map_or(soon, |it| it.from);
    let door = OpenDoor { from, until: soon + OPEN_FOR };
    cluster.change_facts([("door".into(), Some(FactRequest::new(OpenDoor::region(), &door)))])?;
    *last_door = Some(door);
    Ok(())
}

fn judge(cluster: &AdminClient, views: &ViewClient, shots: &[(Event, api::Event)]) -> Outcome {
    let rewind = |(shot, told): &(Event, api::Event)| Rewind {
        at_mm: [shot.at[0].into(), 0, shot.at[1].into()],
        world_time: told.world_time.0 as f64 - f64::from(shot.ticks_ago),
        radius_mm: PUCK_RADIUS,
        // One of the two may be the shooter.
        limit: Some(2),
        // Whomever the shooter drew is known, even while some shard fails over.
        partial: true,
    };
    // A shot that cannot be judged misses. To wait for a view server would keep the door shut.
    let answers = views.rewind(&Vec::from_iter(shots.iter().map(rewind)));
    let answers = answers.inspect_err(|why| eprintln!("{why}")).unwrap_or_default();
    let mut hits = Vec::new();
    for ((_, told), answer) in shots.iter().zip(answers) {
        answer.error.inspect(|why| eprintln!("{why}"));
        let mut near = answer.rewound.into_iter().flat_map(|it| it.players);
        hits.extend(near.find(|it| it.session != told.session).map(|victim| BatchedCommand {
            session: victim.session,
            // An event may come twice, and must hit once.
            key: format!("shot-{}-{}", told.session, told.tick),
            command: Some([("at", [0, 0])].into_iter().collect()),
            hex: None,
            expires: Some(told.world_time + HIT_WITHIN),
        }));
    }
    match cluster.commands(&hits)?.iter().all(|it| it.status != 503) {
        true => Ok(()),
        false => Err("a hit must be sent again".into()),
    }
}

/// Drives the sweeper from one spot of the rink to another, at 4 m/s.
fn sweep(source: &FigureSource) {
    let (mut rng, mut at, mut goal) = (Rng::new(1), [0.0_f64; 2], [0.0; 2]);
    loop {
        if (goal[0] - at[0]).hypot(goal[1] - at[1]) < 400.0 {
            goal = [rng.between(-18_000, 18_000), rng.between(-9_000, 12_000)].map(|mm| mm as f64);
        }
        let heading = (goal[1] - at[1]).atan2(goal[0] - at[0]);
        at = [at[0] + 400.0 * heading.cos(), at[1] + 400.0 * heading.sin()];
        let sweeper = Figure {
            id: 1,
            position_mm: [at[0] as i64, 0, at[1] as i64],
            appearance: [(heading / TAU * 256.0) as i32 as u8, 0, 0, 0, 0, 0, 0, 0],
            visibility: 0,
        };
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        // A list that fails is not sent again, since the next one replaces it.
        if let Err(why) = source.show(WorldTime::from_unix_ms(unix_ms), vec![sweeper]) {
            eprintln!("{why}");
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
