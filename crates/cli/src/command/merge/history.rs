//! What may have come between two copies of one store: a patch, or an adoption.

use anyhow::{Result, ensure};
use surefoot_coordinator::Coordinator;
use surefoot_node::map::Cluster;
use surefoot_node::store::writes::LastWrites;
use surefoot_node::store::{Assignment, Description};
use surefoot_server::founding::load_game;
use surefoot_store::Client;
use surefoot_wire::ShardId;

use crate::{Config, Served};

/// What gives our copy the other's game, if that is the later: no state may be of a later version than
/// a store names. Between copies of an earlier release, which stamped no game, this build decides.
pub fn take_later_game<G: Served>(
    config: &Config,
    (store, ours): (&Client, &Cluster),
    (other, theirs): (&Client, &Cluster),
) -> Result<Option<Assignment>> {
    ensure!(
        *ours == Cluster { game: ours.game, ..theirs.clone() },
        "the two copies belong to different clusters"
    );
    if ours == theirs {
        return load_game::<G>(config, ours).map(|_| None);
    }
    let (our_stamp, their_stamp) = (store.game_history()?.stamp, other.game_history()?.stamp);
    let order = (theirs.game.version, their_stamp).cmp(&(ours.game.version, our_stamp));
    let is_later = order.is_gt() || order.is_eq() && load_game::<G>(config, theirs).is_ok();
    load_game::<G>(config, if is_later { theirs } else { ours })?;
    let ((era, patches), from) = (our_stamp.max(their_stamp), Some(ours.id));
    Ok(is_later.then(|| Assignment { from, to: theirs.clone(), shards: Vec::new(), era, patches }))
}

/// Whether some shard has begun an era in `ours` that it has not in `theirs`. An accepted loss or an
/// adoption begins one without the writes before it, so the serials then prove nothing of those.
pub fn has_later_era(ours: &Description, theirs: &Description) -> bool {
    ours.serials.iter().zip(&theirs.serials).any(|(ours, theirs)| ours.era > theirs.era)
}

/// The shards of which `theirs` has writes that the last adoption of `ours` gave up.
pub fn given_up_by_adoption(
    coordinator: &Coordinator,
    ours: &Description,
    theirs: &Description,
) -> Result<Vec<ShardId>> {
    let between = coordinator
        .last_adoption()?
        .filter(|(_, era, _)| theirs.highest_era() < *era && *era <= ours.highest_era());
    let Some((.., adopted)) = between else { return Ok(Vec::new()) };
    Ok(adopted.lack(&LastWrites::of(theirs)).shards)
}
