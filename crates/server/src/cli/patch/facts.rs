//! The dry run's other part: this build is tried on every fact of the world.

use anyhow::{Context, Result, anyhow};
use surefoot_game::Game;
use surefoot_store::facts::{Mirror, Value};
use surefoot_store::{Client, FactsPort};

use super::fleet::Fleet;
use crate::cli::say;
use crate::facts::Atlas;

/// Fails unless every fact migrates, and every player has room for those around it.
pub fn try_all<G: Game>(game: &G, fleet: &Fleet) -> Result<()> {
    let Some(layout) = game.surroundings().filter(|it| it.slots > 0) else { return Ok(()) };
    let mut port = FactsPort::new(&Client::new(&fleet.config.store, fleet.secrets.for_store())?);
    let (cluster, mut mirror) = (fleet.record()?.cluster.id, Mirror::default());
    port.catch_up(cluster, &mut mirror).context("cannot read the facts")?;
    let atlas = Atlas::new(layout);
    let mut sketch = atlas.sketch();
    let mut place = |name: &str| {
        let Some((revision, Value { region, game_version, bytes })) = mirror.get(name) else {
            return Ok(());
        };
        let is_earlier = *game_version < game.version();
        let bytes = if is_earlier { &game.migrate_fact(*game_version, bytes)? } else { bytes };
        sketch.add(atlas.fact(revision, *region, bytes)?)
    };
    for name in mirror.after("").map(|record| &record.name) {
        let advice = "Write `migrate_fact`, or change that fact first";
        place(name)
            .map_err(|why| anyhow!("this build cannot take the fact `{name}`: {why}. {advice}"))?;
    }
    say(&format!("Facts tried: {}.", mirror.after("").count()))
}
