//! Moving shards to a new era: the stalled ones, with a loss or without, those of which the player
//! store has lost writes, or all of them for a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use surefoot_coordinator::Map;
use surefoot_game::Era;
use surefoot_node::admin::{Request, Response};
use surefoot_node::map::{Placement, Proposal, ServerId};
use surefoot_node::rank::Rank;
use surefoot_node::status::{Condition, Load, ServerStatus, ShardHealth, ShardStatus, Status};
use surefoot_node::store::Assignment;
use surefoot_wire::{Epoch, ShardId};
use tokio::time::{Instant, sleep};

use super::caller::{Facts, Shared};
use super::vouching::next_era;
use super::{loss, store_loss, vouching};
use crate::api::{AbsentServers, AcceptLoss, LossAccepted, Resumed, StoreLoss};
use crate::facts;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::route::PATIENCE;
use crate::hub::{Hub, deadline};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const HEARD_OF_WITHIN: Duration = Duration::from_secs(2);
/// The calendar gives at most 2^29, and a tick has room for eras below 2^30.
const HIGHEST_PLAUSIBLE_ERA: Era = Era(3 << 28);

/// What an operator says to end a stall.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    /// "These disks are the latest."
    Resume,
    /// "Go on from whatever is left."
    AcceptLoss,
}

/// Say that the stalled shards' disks are the latest.
///
/// They go on from those disks, in a new era that is no loss. If a disk is in truth an old copy,
/// progress is lost, and only a client that still holds a later state is told. It returns once the
/// shards are served again.
#[utoipa::path(post, path = "/v1/resume", tag = "operate", request_body = AbsentServers,
    responses((status = 200, body = Resumed),
        (status = 409, description = "Absent servers may still be confirming or be paused, or the disks that are present cannot hold all that some shards had saved. In that last case the other shards have resumed")))]
pub async fn resume(
    State(hub): Shared,
    Json(absent): Json<AbsentServers>,
) -> Answer<Json<Resumed>> {
    Ok(Json(Resumed { shards: end_stalls(&hub, Word::Resume, absent).await? }))
}

/// Move shards to a new era.
///
/// The stalled ones resume from whatever replica of each can be found, so saved progress may be
/// lost. Those of which the player store has lost writes go on with what it has now. The shards'
/// clients are told of a loss. It returns once the shards are served again.
#[utoipa::path(post, path = "/v1/accept-loss", tag = "operate", request_body = AcceptLoss,
    responses((status = 200, body = LossAccepted),
        (status = 409, description = "Absent servers may still be confirming or be paused, stalled shards are in the way, or the store is not this cluster's")))]
pub async fn accept_loss(
    State(hub): Shared,
    Extension(service): Facts,
    Json(which): Json<AcceptLoss>,
) -> Answer<Json<LossAccepted>> {
    let shards = match which {
        AcceptLoss::Stalled { absent_are_stopped, absent_are_not_paused } => {
            let absent = AbsentServers { absent_are_stopped, absent_are_not_paused };
            end_stalls(&hub, Word::AcceptLoss, absent).await?
        }
        AcceptLoss::Store => give_up_writes(&hub, &service).await?,
        AcceptLoss::All { after } => move_all(&hub, after).await?,
    };
    Ok(Json(LossAccepted { shards }))
}

async fn move_all(hub: &Hub, after: Era) -> Answer<Vec<ShardId>> {
    if after > HIGHEST_PLAUSIBLE_ERA {
        return Err(Refusal::bad_request(format!("no cluster has reached era {}", after.0)));
    }
    let seen = status(hub).await?;
    if let Some(stall) = crate::hub::stalls::headline(&seen.shards, &seen.servers) {
        return Err(Refusal::new(StatusCode::CONFLICT, stall));
    }
    store_loss::refuse_unless_store_is_ready(hub).await?;
    let era = next_era(hub, after).await?;
    tracing::warn!(era = era.0, "an operator is starting a new era, for a restore");
    let shards: Vec<_> = (0..hub.cluster.shards).map(ShardId).collect();
    enter_era(hub, &shards, era).await?;
    Ok(shards)
}

/// Steps can be given up only in a later era than their own, or their ticks would be used again.
pub(super) async fn leave_era(hub: &Hub, shard: ShardId) -> Answer<()> {
    store_loss::refuse_unless_store_is_ready(hub).await?;
    let era = next_era(hub, Era(0)).await?;
    tracing::warn!(era = era.0, shard = shard.0, "an operator is giving up unreplayed steps");
    enter_era(hub, &[shard], era).await
}

/// The store is changed last. Until then it refuses these shards as it did before, so a request
/// that is cut short leaves the same trouble in the status, and can simply be repeated.
async fn give_up_writes(hub: &Arc<Hub>, service: &facts::Handle) -> Answer<Vec<ShardId>> {
    let (StoreLoss { behind: shards, .. }, store) = store_loss::assess(hub, service).await?;
    if shards.is_empty() {
        return Ok(shards);
    }
    let era = next_era(hub, store.highest_era()).await?;
    tracing::warn!(era = era.0, shards = shards.len(), "an operator is accepting the store's loss");
    enter_era(hub, &shards, era).await?;
    // This process may be the last of a build that a patch has replaced.
    let record = hub.coordinator.cluster_record();
    let record =
        record.ok_or_else(|| Refusal::unavailable("the cluster's record cannot be read"))?;
    let (from, patches, to) = (Some(hub.cluster.id), record.patches(), record.cluster);
    let assignment = Assignment { from, to, shards: shards.clone(), era, patches };
    store_loss::with_store(hub, move |hub| hub.store.assign(&assignment)).await?;
    Ok(shards)
}

async fn enter_era(hub: &Hub, shards: &[ShardId], era: Era) -> Answer<()> {
    deadline::check_by_date(hub).await?;
    let deadline = Instant::now() + PATIENCE;
    let requests: Vec<_> = shards.iter().map(|&shard| Request::Era { shard }).collect();
    loop {
        hub.coordinator.propose_era(shards, era);
        sleep(CHECK_EVERY).await;
        // The map is not enough: a leader that has yet to see it would import into the old era.
        let entered = |it: &&Response| matches!(it, Response::Era(entered) if *entered >= era);
        let answers = hub.ask(&requests, 10 * CHECK_EVERY).await;
        let waiting = shards.len() - answers.iter().flatten().filter(entered).count();
        if waiting == 0 {
            return Ok(());
        } else if Instant::now() > deadline {
            let why = format!("{waiting} shards have not entered the new era: see the status");
            return Err(Refusal::unavailable(why));
        }
    }
}

async fn end_stalls(hub: &Arc<Hub>, word: Word, absent: AbsentServers) -> Answer<Vec<ShardId>> {
    let AbsentServers { absent_are_stopped, absent_are_not_paused } = absent;
    let mut moved = BTreeSet::new();
    if let Some(doubt) = vouching::lasting_doubt(hub).await? {
        refuse_if_absent_may_run(hub, absent_are_stopped).await?;
        if !absent_are_stopped && !absent_are_not_paused {
            refuse_if_a_leader_may_be_paused(hub, &status(hub).await?)?;
        }
        deadline::check_by_date(hub).await?;
        moved = vouching::vouch(hub, doubt, word == Word::AcceptLoss, absent_are_stopped).await?;
    }
    let deadline = Instant::now() + PATIENCE;
    // Once shards have moved, it is too late to refuse, and all these checks have been made.
    let two_are_up = await_two_servers(hub, deadline).await;
    if moved.is_empty() {
        two_are_up?;
        refuse_if_absent_may_run(hub, absent_are_stopped).await?;
    }
    let mut judged = status(hub).await?;
    let gaps = match word {
        Word::Resume => loss::gaps(hub, stalled(&judged).map(|it| it.id)).await,
        Word::AcceptLoss => BTreeMap::new(),
    };
    judged.shards.retain(|it| !gaps.contains_key(&it.id));
    if moved.is_empty() && !absent_are_stopped && !absent_are_not_paused {
        refuse_if_a_leader_may_be_paused(hub, &judged)?;
    }
    if moved.is_empty() {
        deadline::check_by_date(hub).await?;
    }
    let mut old_eras: BTreeMap<_, _> =
        stalled(&judged).map(|shard| (shard.id, shard.era)).collect();
    tracing::warn!(?word, shards = old_eras.len(), ?absent, "an operator is ending a stall");
    // A repeated request waits for the shards that the first one is still resuming.
    hub.coordinator.read(|map| {
        let has_word =
            |it: &Placement| it.loss_accepted && it.is_salvaging() == (word == Word::AcceptLoss);
        let resuming =
            map.placements.iter().filter(|(id, (_, it))| has_word(it) && !gaps.contains_key(id));
        old_eras.extend(resuming.map(|(&shard, _)| (shard, Era(0))));
    });
    loop {
        let unix_s = hub.unix_ms().await.ok_or_else(Refusal::no_date)? / 1_000;
        // Versions first: a shard that recovers after it was judged must fail its compare.
        let map = hub.coordinator.read(Map::clone);
        let status = status(hub).await?;
        let still_stalled: Vec<_> = stalled(&status).collect();
        let mut waiting = 0;
        old_eras.retain(|&shard, &mut old_era| {
            let at = still_stalled.binary_search_by_key(&shard, |it| it.id).ok();
            let may_be_unaware = too_few_for_lease(hub, &status, &map, shard)
                .filter(|_| !absent_are_stopped)
                .unwrap_or(Placement::ABSENT_ARE_STOPPED);
            let judged = at.map(|at| still_stalled[at]);
            let progress =
                advance(hub, &map, (shard, old_era), judged, (word, may_be_unaware), unix_s);
            waiting += usize::from(progress == Progress::Waiting);
            progress != Progress::Recovered
        });
        if waiting == 0 {
            return match gaps.is_empty() {
                true => Ok(Vec::from_iter(&moved | &old_eras.into_keys().collect())),
                false => Err(refusal_for_gaps(old_eras.len(), &gaps)),
            };
        } else if Instant::now() > deadline {
            return Err(Refusal::unavailable(format!(
                "{waiting} shards are not served yet, but your word may stand: see the status"
            )));
        }
        sleep(CHECK_EVERY).await;
    }
}

async fn refuse_if_absent_may_run(hub: &Arc<Hub>, absent_are_stopped: bool) -> Answer<()> {
    match absent_are_stopped {
        true => store_loss::refuse_if_absent_hold_store(hub).await,
        false => refuse_if_absent_may_confirm(hub).await,
    }
}

fn refusal_for_gaps(resumed: usize, gaps: &BTreeMap<ShardId, String>) -> Refusal {
    let causes = crate::hub::stalls::by_reason(gaps.iter().map(|(shard, why)| (*shard, why)));
    let why = format!(
        "{resumed} shards have resumed, and {} cannot: the disks that are present may lack what they \
         had saved. Bring back the servers that are down, or run `surefoot accept-loss`. Shards {}",
        gaps.len(),
        causes.join(". Shards "),
    );
    Refusal::new(StatusCode::CONFLICT, why)
}

/// The takeover would wait for ever, so this says why before anything is written. Servers that have
/// just started get a moment to be heard of.
async fn refuse_if_absent_may_confirm(hub: &Hub) -> Answer<()> {
    let deadline = Instant::now() + HEARD_OF_WITHIN;
    loop {
        let status = status(hub).await?;
        let absent = status.servers.iter().filter(|it| is_absent(it) && it.member.is_expected());
        let absent: Vec<_> = absent.map(|it| it.member.id.0.to_string()).collect();
        let is_resuming = |shard: &ShardStatus| {
            hub.coordinator
                .read(|map| map.placements.get(&shard.id).is_some_and(|(_, it)| it.loss_accepted))
        };
        let shards = stalled(&status).chain(status.shards.iter().filter(|it| is_resuming(it)));
        let (map, moves) =
            (hub.coordinator.read(Map::clone), Moves::of_present_servers(hub, &status));
        let enough = shards.map(|it| it.id).find_map(|shard| {
            let too_few = too_few_for_lease(hub, &status, &map, shard)?;
            let moved = moves.unknown_to_leader(&map, shard).into_iter();
            let moved = moved.map(|it| format!("{} (at its former address)", it.0));
            let unaware = Vec::from_iter(absent.iter().cloned().chain(moved));
            (unaware.len() + map.retired.len() + map.departures as usize > too_few as usize)
                .then_some(unaware)
        });
        let Some(unaware) = enough else { return Ok(()) };
        if Instant::now() > deadline {
            let why = format!(
                "nothing was done: servers {} may only be cut off, and are enough to go on \
                 confirming. Bring some back, or stop them all and add --absent-are-stopped. A \
                 server at its former address is the earlier process of one that is up: leave the \
                 present one running. If its machine has only rebooted, the earlier one has stopped",
                unaware.join(", ")
            );
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        }
        sleep(CHECK_EVERY).await;
    }
}

/// A paused machine's clocks stand still, so its lease outlasts any wait. Once it resumed, it could
/// confirm moves of the ended era to a client that was paused with it.
fn refuse_if_a_leader_may_be_paused(hub: &Hub, status: &Status) -> Answer<()> {
    let map = hub.coordinator.read(Map::clone);
    let mut unknown = BTreeSet::new();
    for shard in stalled(status) {
        let Some((_, placement)) = map.placements.get(&shard.id) else { continue };
        for leader in placement.possible_leaders() {
            let id = leader.worker.server;
            match status.servers.iter().find(|it| it.member.id == id) {
                None => _ = unknown.insert(format!("{} (retired)", id.0)),
                Some(server) if server.member.incarnation == leader.incarnation => {
                    unknown.extend(is_absent(server).then(|| id.0.to_string()));
                }
                // A restart that is no move has shown that the process before it had ended.
                Some(_) => {
                    let moved_at = hub.coordinator.epochs_at_move(id).remove(&shard.id);
                    if moved_at.is_some_and(|epoch| placement.was_led_as_of(epoch)) {
                        unknown.insert(format!("{} (at its former address)", id.0));
                    }
                }
            }
        }
    }
    if unknown.is_empty() {
        return Ok(());
    }
    let why = format!(
        "nothing was done: servers {} led stalled shards, and may be paused virtual machines, which \
         could confirm moves when they resume. Power off any that is, and add \
         --absent-are-not-paused",
        Vec::from_iter(unknown).join(", ")
    );
    Err(Refusal::new(StatusCode::CONFLICT, why))
}

/// Gossip gives the quorum of a server's latest process. If a leader's ID has moved since, the leader
/// may have been cut off while the cluster was smaller, and so need only one peer.
fn too_few_for_lease(hub: &Hub, status: &Status, map: &Map, shard: ShardId) -> Option<u32> {
    let (_, placement) = map.placements.get(&shard)?;
    let has_moved = placement.possible_leaders().any(|leader| {
        let moved_at = hub.coordinator.epochs_at_move(leader.worker.server).remove(&shard);
        moved_at.is_some_and(|epoch| placement.was_led_as_of(epoch))
    });
    if has_moved {
        Some(status.too_few_for_unknown_lease())
    } else {
        status.too_few_for_any_lease(placement)
    }
}

/// For each server that is up, the shards' epochs when its ID last moved.
struct Moves(Vec<(ServerId, BTreeMap<ShardId, Epoch>)>);

impl Moves {
    fn of_present_servers(hub: &Hub, status: &Status) -> Moves {
        let present = status.servers.iter().filter(|it| !is_absent(it)).map(|it| it.member.id);
        Moves(present.map(|id| (id, hub.coordinator.epochs_at_move(id))).collect())
    }

    /// The servers whose former processes may still run, and renew the lease of the shard's leader.
    fn unknown_to_leader(&self, map: &Map, shard: ShardId) -> Vec<ServerId> {
        let Some((_, placement)) = map.placements.get(&shard) else { return Vec::new() };
        let is_later = |epochs: &BTreeMap<_, _>| {
            epochs.get(&shard).is_some_and(|epoch| placement.was_led_as_of(*epoch))
        };
        self.0.iter().filter(|(_, epochs)| is_later(epochs)).map(|(id, _)| *id).collect()
    }
}

fn is_absent(server: &ServerStatus) -> bool {
    server
        .loads
        .iter()
        .any(|it| matches!(it.condition, Condition::Down | Condition::CutOffFromPeers))
}

/// The decision is final, and is carried out by whichever servers are up first. Written while
/// none could act on it, it would pass over the better replicas of those that start later.
async fn await_two_servers(hub: &Hub, deadline: Instant) -> Answer<()> {
    while !hub.coordinator.is_reachable() || !can_take_over(&status(hub).await?.servers) {
        if Instant::now() > deadline {
            let why = "nothing was done: the coordinator and at least two servers must be up";
            return Err(Refusal::unavailable(why));
        }
        sleep(CHECK_EVERY).await;
    }
    Ok(())
}

/// It takes one server that can claim a shard, and another to follow it.
fn can_take_over(servers: &[ServerStatus]) -> bool {
    let is_able = |load: &&Load| load.as_follower() > Rank::Unable;
    servers.iter().filter(|it| it.loads.iter().any(|it| is_able(&it))).count() >= 2
        && servers.iter().flat_map(|it| &it.loads).filter(is_able).any(|it| !it.lacks_coordinator)
}

async fn status(hub: &Hub) -> Answer<Status> {
    hub.status().await.ok_or_else(Refusal::worker_is_silent)
}

fn stalled(status: &Status) -> impl Iterator<Item = &ShardStatus> {
    status.shards.iter().filter(|it| matches!(it.health, ShardHealth::Stalled(_)))
}

#[derive(PartialEq)]
enum Progress {
    Waiting,
    Served,
    /// It found its proof in time, and loses nothing.
    Recovered,
}

fn advance(
    hub: &Hub,
    map: &Map,
    (shard, old_era): (ShardId, Era),
    stalled: Option<&ShardStatus>,
    (word, may_be_unaware): (Word, u32),
    unix_s: u64,
) -> Progress {
    let (expected, placement) = map.placements.get(&shard).cloned().unwrap_or_default();
    let (begun, with_word) = match word {
        Word::Resume => (placement.era, placement.resumed(unix_s, may_be_unaware)),
        Word::AcceptLoss => {
            (placement.last_loss, placement.with_loss_accepted(unix_s, may_be_unaware))
        }
    };
    if begun > old_era {
        // More servers may have gone since an earlier request, and the operator now vouches for them.
        let vouches = may_be_unaware == Placement::ABSENT_ARE_STOPPED;
        if placement.loss_accepted && vouches && placement.may_be_unaware != may_be_unaware {
            let placement = Placement { may_be_unaware, ..placement.clone() };
            hub.coordinator.propose(&Proposal { shard, expected, placement });
        }
        return if placement.loss_accepted { Progress::Waiting } else { Progress::Served };
    }
    let epoch = placement.active.as_ref().map(|replica_set| replica_set.epoch).unwrap_or_default();
    match stalled {
        None if placement.claim.is_none() => return Progress::Recovered,
        // The worker that judged it may have been a step behind the map.
        Some(judged)
            if judged.epoch == epoch
                && let Some(placement) = with_word =>
        {
            hub.coordinator.propose(&Proposal { shard, expected, placement });
        }
        _ => {}
    }
    Progress::Waiting
}
