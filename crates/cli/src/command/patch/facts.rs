//! The dry run's other part: this build is tried on every fact of the world.
//!
//! Facts change until the world is closed. So their log is then fenced, and they are tried again.

use anyhow::{Context, Result, anyhow};
use surefoot_facts::Atlas;
use surefoot_facts::Mirror;
use surefoot_game::{Game, Loaded, SessionId};
use surefoot_node::guard::Guard;
use surefoot_node::incident::{Call, Incident};
use surefoot_node::store::Failure;
use surefoot_store::{Client, FactsPort};

use super::fleet::Fleet;
use crate::command::say;
use crate::command::tester::{Outcome, Subject, Tester};

/// A fact's place among all, its version and its bytes.
struct StoredFact(u64, u32, Vec<u8>);

impl<G: Game> Subject<G> for StoredFact {
    type Output = Vec<u8>;

    fn id(&self) -> SessionId {
        SessionId(self.0)
    }

    fn try_with(&self, game: &G, guard: &Guard) -> Outcome<Vec<u8>> {
        let (id, StoredFact(_, version, bytes)) = (SessionId(self.0), self);
        if *version >= game.version() {
            return Ok(bytes.clone());
        }
        let migrated = guard.run(id, Call::Migrate, || game.migrate_fact(*version, bytes))?;
        migrated.map_err(|why| Incident::refusal(id, &why).into())
    }
}

/// Returns the facts that it has tried.
pub fn try_stored<G: Game>(game: &Loaded<G>, fleet: &Fleet) -> Result<Mirror> {
    let mut mirror = Mirror::default();
    if game.surroundings().is_some_and(|it| it.slots > 0) {
        let read = port(fleet)?.catch_up(fleet.record()?.cluster.id, &mut mirror);
        read.context("cannot read the facts")?;
    }
    try_all(game, &mirror).map(|()| mirror)
}

/// Stops every server from changing facts until it knows the cluster's present record, and brings the
/// mirror up to that moment. The name of each fact that has `changed` is added there.
pub fn fence(fleet: &Fleet, mirror: &mut Mirror, changed: &mut Vec<String>) -> Result<()> {
    if !fleet.has_facts()? {
        return Ok(());
    }
    let (mut port, record) = (port(fleet)?, fleet.record()?);
    loop {
        changed.extend(port.catch_up(record.cluster.id, mirror)?);
        match port.append(mirror.fencing(record.cluster.id, record.version)) {
            Err(error) if error.failure == Failure::Superseded => {}
            outcome => return Ok(outcome?),
        }
    }
}

fn port(fleet: &Fleet) -> Result<FactsPort> {
    Ok(FactsPort::new(&Client::new(&fleet.config.store, fleet.secrets.for_store())?))
}

/// Fails unless every fact migrates, and every player has room for those around it.
pub fn try_all<G: Game>(game: &Loaded<G>, mirror: &Mirror) -> Result<()> {
    let Some(layout) = game.surroundings().filter(|it| it.slots > 0) else { return Ok(()) };
    let atlas = Atlas::new(layout);
    let mut sketch = atlas.sketch();
    let facts = || mirror.after("").filter_map(|it| Some((&it.name, mirror.get(&it.name)?)));
    let stored = facts()
        .zip(0..)
        .map(|((_, (_, it)), nth)| StoredFact(nth, it.game_version, it.bytes.clone()));
    let migrated = Tester::start(game.shared())?.try_all(stored.collect())?;
    for ((name, (revision, value)), bytes) in facts().zip(migrated) {
        let advice = "Write `migrate_fact`, or change that fact first";
        bytes
            .map_err(|incident| incident.message)
            .and_then(|bytes| sketch.add(atlas.fact(revision, value.region, &bytes)?))
            .map_err(|why| anyhow!("this build cannot take the fact `{name}`: {why}. {advice}"))?;
    }
    say(&format!("Facts tried: {}.", mirror.after("").count()))
}
