//! Trying a backup's players on the cluster's game before a restore replaces anybody. The dry run of a
//! patch has seen only the states of its own time.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use surefoot_game::SessionId;

use super::backup_file::{Backup, Reader};
use super::say;
use crate::AdminClient;
use crate::api::{ClusterStatus, MAX_BULK};

/// Lists the players whose states the cluster's game cannot migrate or does not allow. If there are any,
/// it fails, unless the operator `accepts` their quarantine.
pub fn try_all(
    client: &AdminClient,
    status: &ClusterStatus,
    file: &Backup,
    accepts: bool,
) -> Result<BTreeSet<SessionId>> {
    let ((world, chunks), mut unfit) = (Reader::open(file)?, BTreeSet::new());
    // One request at a time, so that states which crash the migration do not end all servers at once.
    for chunk in chunks {
        let mut players = chunk?.parse()?.players;
        players.retain(|it| {
            let is_of_this_game = world.is_made_by(status)
                && it.game_version.is_none_or(|version| version == world.version);
            // The import of a quarantined player runs none of the game's code but a migration.
            let is_old = it.game_version.unwrap_or(world.version) < status.identity.version;
            it.has_bytes() && (is_old || !it.quarantined) && !is_of_this_game
        });
        for player in &mut players {
            player.game_version.get_or_insert(world.version);
        }
        for page in players.chunks(MAX_BULK) {
            for (session, why) in client.try_players(page).context(
                "cannot try the players. If one has ended a server, the next run names it",
            )? {
                say(&format!("Player {session} could not play: {why}"))?;
                let session = SessionId(session.parse()?);
                // One who was in quarantine must come back all the same.
                if !page.iter().any(|it| it.session == session && it.quarantined) {
                    unfit.insert(session);
                }
            }
        }
    }
    ensure!(
        unfit.is_empty() || accepts,
        "the game cannot take {} of the backup's players. Patch it with a mended migration, or add --quarantine",
        unfit.len()
    );
    Ok(unfit)
}
