//! Runs [`surefoot_facts`] in this server: its threads, and its I/O.

mod fence;
mod host;
mod note;
mod peers;

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::executor::block_on;
use surefoot_facts::{Record, Service, Value};
use surefoot_game::Region;

pub use self::host::{CONFIRMED_PATH, EDITS_PATH, LOAN_PATH, MESSAGE_PATH, Server};
pub use self::note::noted_in;
use crate::api::Fact;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::process::formats::NewFormats;

/// It is set if the game has facts.
#[derive(Clone)]
pub struct Handle(Option<Arc<Service<Server>>>, NewFormats);

impl Handle {
    pub fn get(&self) -> Answer<&Arc<Service<Server>>> {
        match &self.0 {
            None => Err(Refusal::bad_request("this game's state has no room for facts")),
            Some(_) if !self.1.are_allowed() => {
                Err(Refusal::unavailable("the world is closed for an upgrade"))
            }
            Some(facts) => Ok(facts),
        }
    }

    /// Why this server can neither list nor change facts, if it cannot.
    pub fn trouble(&self) -> Option<String> {
        self.0.as_ref()?.trouble()
    }
}

impl From<surefoot_facts::Refusal> for Refusal {
    fn from(surefoot_facts::Refusal(status, why): surefoot_facts::Refusal) -> Refusal {
        Refusal(status, why)
    }
}

/// Does nothing if the game has no facts. Otherwise it returns once the workers' queues have the
/// facts, or the first attempt to read them has failed.
pub fn start(hub: &Arc<Hub>) -> Result<Handle> {
    let new_formats = hub.new_formats.clone();
    let Some(layout) = hub.rules.facts() else {
        // A new server begins its note all the same, since a patch may bring facts.
        note::Note::load(hub);
        return Ok(Handle(None, new_formats));
    };
    let (facts, mut keeper) = Service::new(Server::new(hub), layout);
    let facts = &Arc::new(facts);
    block_on(keeper.start(facts));
    for worker in &hub.workers {
        let (facts, mut needed) = (facts.clone(), worker.needs_facts.subscribe());
        tokio::spawn(async move {
            while needed.changed().await.is_ok() {
                facts.hurry_to(*needed.borrow());
            }
        });
    }
    let handle = Handle(Some(facts.clone()), new_formats);
    let (follower, new_formats) = (facts.clone(), handle.1.clone());
    tokio::spawn(async move {
        new_formats.until_allowed().await;
        follower.follow_head().await
    });
    spawn("facts-loans", (facts, hub), |facts| block_on(facts.keep_borrowing()))?;
    spawn("facts", (facts, hub), move |facts| block_on(keeper.run(facts)))?;
    Ok(handle)
}

/// The work waits for an upgrade to open the world, since it writes to shard 0, the store and the note.
fn spawn(
    name: &str,
    (facts, hub): (&Arc<Service<Server>>, &Hub),
    work: impl FnOnce(&Service<Server>) + Send + 'static,
) -> Result<()> {
    let (facts, runtime) = (facts.clone(), tokio::runtime::Handle::current());
    let new_formats = hub.new_formats.clone();
    let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
        // A hundred thousand new facts must not hold up the inputs.
        crate::process::yield_to_workers();
        let _inside = runtime.enter();
        block_on(new_formats.until_allowed());
        work(&facts)
    });
    thread.map(drop).context("cannot start a thread")
}

/// A fact as the API shows it, unless the record is of a deletion.
pub fn shown(Record { name, revision, value }: Record) -> Option<Fact> {
    let Value { region: Region { min_mm, max_mm }, game_version, bytes } = value?;
    Some(Fact { name, revision, min_mm, max_mm, hex: bytes, game_version })
}
