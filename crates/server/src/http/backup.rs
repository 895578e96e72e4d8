//! The routes that a backup and a restore need, beside the export and the import of players.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use surefoot_facts::{Edit, Mirror, Value};
use surefoot_game::{Identity, Region, SessionId};
use surefoot_node::admin::{self, Failure, Request, Response};
use surefoot_node::commands::CommandLog;
use surefoot_store::FactsPort;
use surefoot_wire::ShardId;

use super::asking::{ask, check_bulk};
use super::caller::{Facts, Shared};
use super::facts::{Key, edits, receipt};
use super::store_loss::with_store;
use crate::api::{ExportedFacts, Fact, FactsImport, Player, RestoreStart};
use crate::facts::shown;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

/// Every fact, as they all were at one moment.
///
/// If a patch has left the game with no room for facts, these are the ones that the store still keeps.
#[utoipa::path(get, path = "/v1/export-facts", tag = "backup",
    responses((status = 200, body = ExportedFacts)))]
pub async fn export_facts(
    State(hub): Shared,
    Extension(service): Facts,
) -> Answer<Json<ExportedFacts>> {
    if let Some(layout) = hub.rules.facts() {
        return Ok(Json(ExportedFacts {
            slots: layout.slots,
            facts: service.get()?.read(list).await?,
        }));
    }
    let mirror = with_store(&hub, read_unused_facts).await?;
    Ok(Json(ExportedFacts { slots: 0, facts: list(&mirror) }))
}

fn list(mirror: &Mirror) -> Vec<Fact> {
    mirror.after("").cloned().filter_map(shown).collect()
}

/// A read would create the tables for facts, which a game that has never had any must not get.
fn read_unused_facts(hub: &Hub) -> Result<Mirror, surefoot_store::Error> {
    let mut mirror = Mirror::default();
    if hub.store.describe()?.is_some_and(|it| it.facts_position > 0) {
        FactsPort::new(&hub.store).catch_up(hub.cluster.id, &mut mirror)?;
    }
    Ok(mirror)
}

/// Which of up to 4,096 exported facts this version of the game cannot read, and why.
///
/// It changes nothing, and does not ask whether there is room for them. It fails if too few
/// servers are up to confirm a change.
#[utoipa::path(post, path = "/v1/try-facts", tag = "backup", request_body = Vec<Fact>,
    responses((status = 200, body = BTreeMap<String, String>)))]
pub async fn try_facts(
    Extension(service): Facts,
    Json(facts): Json<Vec<Fact>>,
) -> Answer<Json<BTreeMap<String, String>>> {
    check_bulk(facts.len())?;
    let split = |Fact { name, min_mm, max_mm, hex, game_version, .. }| {
        (name, Value { region: Region { min_mm, max_mm }, game_version, bytes: hex })
    };
    let (names, values): (Vec<_>, Vec<_>) = facts.into_iter().map(split).unzip();
    let faults = match service.get().cloned() {
        Ok(facts) => {
            facts.check_confirmable().await?;
            let faults = tokio::task::spawn_blocking(move || facts.faults_of(&values)).await;
            faults.map_err(Refusal::unavailable)?.map_err(Refusal::unavailable)?
        }
        Err(Refusal(_, why)) => vec![Some(why); values.len()],
    };
    Ok(Json(names.into_iter().zip(faults).filter_map(|(name, why)| Some((name, why?))).collect()))
}

/// Which of up to 4,096 exported players have states or pending commands that this game cannot migrate or does not allow, and why.
///
/// It changes nothing. A quarantined player of an earlier version is tried only if its import would migrate it.
#[utoipa::path(post, path = "/v1/try-players", tag = "backup", request_body = Vec<Player>,
    responses((status = 200, body = BTreeMap<String, String>)))]
pub async fn try_players(
    State(hub): Shared,
    Json(players): Json<Vec<Player>>,
) -> Answer<Json<BTreeMap<String, String>>> {
    check_bulk(players.len())?;
    let spared = left_unmigrated(&hub, &players).await?;
    let due = players.into_iter().filter(|it| it.has_bytes() && !spared.contains(&it.session));
    let states = due.map(|it| Ok((it.session, version_of(&hub, &it)?, it.state, it.commands)));
    let faults = hub.translator.run_each(
        states.collect::<Answer<Vec<_>>>()?,
        |game, (id, version, state, commands)| {
            let pending = commands.map(|it| it.pending).unwrap_or_default();
            Some((id.to_string(), game.try_state(id, version, &state, &pending).err()?))
        },
    );
    Ok(Json(faults.await.ok_or_else(Refusal::game_is_stuck)?.into_iter().flatten().collect()))
}

/// The quarantined players of an earlier version whose migration no command needs. A backup does not
/// say why they are held, so it may be for a migration that crashes.
pub(super) async fn left_unmigrated(hub: &Hub, players: &[Player]) -> Answer<BTreeSet<SessionId>> {
    let is_old = |it: &Player| it.game_version.is_some_and(|of| of < hub.cluster.game.version);
    let held = players.iter().filter(|it| it.quarantined && is_old(it));
    let mut held =
        BTreeMap::from_iter(held.map(|it| ((hub.cluster.shard_of(it.session), it.session), it)));
    let mut spared = BTreeSet::from_iter(held.values().map(|it| it.session));
    // Only an export shows a player's commands without migrating it, which could lose them or crash.
    while let Some((&(shard, first), _)) = held.first_key_value() {
        let after = first.0.checked_sub(1).map(SessionId);
        let last = match hub.ask_one(Request::Export { shard, after }).await {
            Ok(Response::Players(page)) => {
                for present in &page {
                    let saved = held.get(&(shard, present.session));
                    if saved.is_some_and(|it| needs_migration(it, present)) {
                        spared.remove(&present.session);
                    }
                }
                page.last().map_or(SessionId(u64::MAX), |it| it.session)
            }
            // It may have commands pending.
            Err(Failure::Unreadable(session)) => {
                spared.remove(&session);
                session
            }
            Ok(other) => return Err(Refusal::unexpected(&other)),
            Err(failure) => return Err(failure.into()),
        };
        held.retain(|key, _| *key > (shard, last.max(first)));
    }
    Ok(spared)
}

/// Whether commands are at stake if the `saved` player replaces the `present` one unmigrated.
fn needs_migration(saved: &Player, present: &admin::Player) -> bool {
    let Some(log) = &present.commands else { return false };
    // A repeated import must not bring back a command that the first one's migration has lost.
    let lost = BTreeSet::from_iter(log.lost.iter().map(|(key, _)| *key));
    let backup: CommandLog = saved.commands.as_ref().map(Into::into).unwrap_or_default();
    present.earlier_version != saved.game_version
        && (!log.pending.is_empty() || backup.pending.iter().any(|(key, _)| lost.contains(key)))
}

/// Put up to 4,096 exported facts back: all of them, or none.
#[utoipa::path(post, path = "/v1/import-facts", tag = "backup", params(FactsImport, Key),
    request_body = Vec<Fact>,
    responses((status = 204), (status = 409, description = "Too many facts would be in one place")))]
pub async fn import_facts(
    State(hub): Shared,
    Extension(service): Facts,
    Query(FactsImport { may_crowd }): Query<FactsImport>,
    headers: HeaderMap,
    Json(facts): Json<Vec<Fact>>,
) -> Answer<StatusCode> {
    check_bulk(facts.len())?;
    let service = service.get()?;
    let asked = facts.iter().map(|it| (it.name.clone(), Some(it.into()))).collect();
    let mut all = receipt(&headers, &(may_crowd, &facts))?;
    all.extend(edits(&hub, asked).await?.into_iter().map(|it| Edit { may_crowd, ..it }));
    service.change(all).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// The identities that the game had before patches, in the form of the status's `identity`.
#[utoipa::path(get, path = "/v1/former-games", tag = "backup",
    responses((status = 200, body = Vec<Object>)))]
pub async fn former_games(State(hub): Shared) -> Answer<Json<Vec<Identity>>> {
    let mut games = with_store(&hub, |hub| hub.store.game_history()).await?.former_games;
    // The store's record lacks it if an earlier release made the first patch.
    let first = hub.coordinator.cluster_record().map(|it| it.as_founded().game);
    games.extend(first.filter(|it| *it != hub.cluster.game && !games.contains(it)));
    Ok(Json(games))
}

/// Each shard's present moment, and who is connected. It logs nobody out.
#[utoipa::path(get, path = "/v1/restore-start", tag = "backup",
    responses((status = 200, body = RestoreStart)))]
pub async fn restore_start(State(hub): Shared) -> Answer<Json<RestoreStart>> {
    let requests = (0..hub.cluster.shards).map(|it| Request::Visitors { shard: ShardId(it) });
    let mut start = RestoreStart::default();
    for response in ask(&hub, &Vec::from_iter(requests)).await? {
        let Response::Visitors(moment, connected) = response else {
            return Err(Refusal::unavailable(format!("the leader answered {response:?}")));
        };
        start.moments.push(moment);
        start.connected.extend(connected);
    }
    Ok(Json(start))
}

/// The version of the game that an exported player's bytes are of.
pub(super) fn version_of(hub: &Hub, player: &Player) -> Answer<u32> {
    let ours = hub.cluster.game.version;
    let has_pending = player.commands.as_ref().is_some_and(|it| !it.pending.is_empty());
    match player.game_version {
        _ if player.deleted && !has_pending => Ok(ours),
        Some(version) => Ok(version),
        // These players have had no other version.
        None if ours <= 1 || (hub.patches == 0 && !hub.coordinator.has_adopted_patches()) => {
            Ok(ours)
        }
        None => Err(Refusal::bad_request(format!(
            "player {}: this game has been patched, so give the `game_version` that its state is of",
            player.session
        ))),
    }
}
