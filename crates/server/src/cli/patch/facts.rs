//! The dry run's other part: this build is tried on every fact of the world.

use anyhow::{Context, Result, anyhow};
use surefoot_game::{Game, Loaded, SessionId};
use surefoot_node::guard::Guard;
use surefoot_node::incident::{Call, Incident};
use surefoot_store::facts::Mirror;
use surefoot_store::{Client, FactsPort};

use super::fleet::Fleet;
use super::tester::{Outcome, Subject, Tester};
use crate::cli::say;
use crate::facts::Atlas;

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

/// Fails unless every fact migrates, and every player has room for those around it.
pub fn try_all<G: Game>(game: &Loaded<G>, fleet: &Fleet) -> Result<()> {
    let Some(layout) = game.surroundings().filter(|it| it.slots > 0) else { return Ok(()) };
    let mut port = FactsPort::new(&Client::new(&fleet.config.store, fleet.secrets.for_store())?);
    let (cluster, mut mirror) = (fleet.record()?.cluster.id, Mirror::default());
    port.catch_up(cluster, &mut mirror).context("cannot read the facts")?;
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
