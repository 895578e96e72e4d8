//! The studio's side of the rink: whoever crosses the plate opens the door for everybody.

use std::error::Error;
use std::time::Duration;

use puck::level::OpenDoor;
use surefoot::server::AdminClient;
use surefoot::server::api::{EventsRequest, FactRequest};

/// Both are in ticks of 10 ms.
const NOTICE: u64 = 50;
const OPEN_FOR: u64 = 600;

fn main() -> Result<(), Box<dyn Error>> {
    let (cluster, mut asked, mut door) = (AdminClient::from_env()?, EventsRequest::default(), None);
    loop {
        if let Err(error) = answer_events(&cluster, &mut asked, &mut door) {
            eprintln!("{error}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

fn answer_events(
    cluster: &AdminClient,
    asked: &mut EventsRequest,
    last_door: &mut Option<OpenDoor>,
) -> Result<(), Box<dyn Error>> {
    let answer = cluster.events(asked)?;
    if !answer.events.is_empty() {
        let soon = cluster.world_time()? + NOTICE;
        // Players have predicted the next half second already, so the new fact leaves that as it was.
        let from = last_door.filter(|it| it.until + NOTICE > soon).map_or(soon, |it| it.from);
        let door = OpenDoor { from, until: soon + OPEN_FOR };
        cluster
            .change_facts([("door".into(), Some(FactRequest::new(OpenDoor::region(), &door)))])?;
        *last_door = Some(door);
    }
    // Only now, so that the events come again if anything above has failed.
    asked.acknowledge = Some(answer.cursor);
    Ok(())
}
