//! Holds what the clients and the backend saw, and what the cluster now says of every player, to P1.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use surefoot_client::{Ending, Status};
use surefoot_game::bytemuck::{bytes_of, pod_read_unaligned};
use surefoot_game::{Game, Playtest, SessionId, Tick, Time};
use surefoot_load::OfflinePlayers;
use surefoot_server::AdminClient;
use surefoot_server::api::{Commands, Page, Player, hash_key};

use super::backend::SentCommand;
use super::crowd::{Crowd, Play, Visit};
use super::operator::Transcript;
use crate::trial::offline::Offline;

/// No more fillers than this can follow a client's last state before it rests.
const MOST_FILLERS: usize = 800;

pub struct Evidence<Old: Playtest, New: Playtest> {
    pub visits: Vec<Visit<Old, New>>,
    pub commands: Vec<SentCommand>,
    /// Those on whom the migration is meant to fail.
    pub failing: Vec<SessionId>,
    pub transcript: Transcript,
}

#[derive(Serialize)]
pub struct Findings {
    pub passed: bool,
    /// The main figures, for people.
    pub line: String,
    /// From when 1% of the clients had had their last old state until 99% had an input confirmed anew.
    pub break_s: f64,
    pub violations: Vec<String>,
    /// How many players the store has in each version.
    versions: BTreeMap<u32, u64>,
    transcript: Transcript,
}

/// A player's commands in order, each with the tick at which it was applied.
type Applied<'a> = Vec<(Tick, &'a [u8])>;

pub fn judge<Old: Playtest, New: Playtest>(
    crowd: &Crowd<Old, New>,
    admin: &AdminClient,
    offline: Option<&Offline<Old>>,
    Evidence { visits, commands, failing, transcript }: &Evidence<Old, New>,
) -> Result<Findings> {
    let sound =
        Vec::from_iter(visits.iter().map(|it| it.session).filter(|it| !failing.contains(it)));
    let mut saved =
        BTreeMap::from_iter(admin.players(&sound)?.into_iter().map(|it| (it.session, it)));
    for &session in failing {
        let page = Page {
            after: session.0.checked_sub(1),
            skip_unreadable: false,
            deleted: false,
            bars: false,
        };
        let exported = admin.export(admin.cluster()?.shard_of(session), page)?;
        saved.extend(exported.into_iter().next().map(|it| (it.session, it)));
    }
    let mut sent = BTreeMap::<_, Vec<_>>::new();
    commands.iter().for_each(|it| sent.entry(it.session).or_default().push(it));
    let mut violations = Vec::from_iter(visits.iter().filter_map(|visit| {
        let verdict = saved.get(&visit.session).ok_or("it is gone").and_then(|saved| {
            let applied = account_for(saved, sent.get(&visit.session).map_or(&[], Vec::as_slice))?;
            match failing.contains(&visit.session) {
                true => judge_quarantined(crowd, visit, saved, &applied),
                false => judge_visit(crowd, visit, saved, &applied),
            }
        });
        Some(format!("player {}: {}", visit.session, verdict.err()?))
    }));
    let mut quarantined = Vec::from_iter(admin.quarantine()?.iter().map(|it| it.session));
    quarantined.sort();
    let is_listed =
        |id| transcript.lines.iter().any(|it| it.starts_with(&format!("Player {id} fails")));
    if quarantined != *failing || !failing.iter().all(is_listed) {
        violations
            .push(format!("{quarantined:?} are in quarantine, or the dry run has missed one"));
    }
    let read_back = offline.map_or(Ok(0), |it| judge_offline(crowd, admin, it, &mut violations))?;
    // A read saves no migration, and an online player's row may be of either version.
    let versions = admin.versions()?;
    let [old, new] = [crowd.old.version(), crowd.new.version()]
        .map(|it| versions.get(&it).copied().unwrap_or_default());
    if old < read_back || old + new != read_back + visits.len() as u64 {
        violations.push(format!("the store counts these players by version: {versions:?}"));
    }

    let closed_at = percentile(visits.iter().map(|it| it.before.last_state_at), 1);
    let returning = visits.iter().filter(|it| !failing.contains(&it.session));
    let back_at = returning
        .map(|it| it.after.as_ref().and_then(|it| it.playing_at).unwrap_or(Time(u64::MAX)));
    let [half_s, break_s, all_s] =
        [50, 99, 100].map(|it| (percentile(back_at.clone(), it) - closed_at).as_secs_f64());
    let told = visits.iter().filter(|it| it.before.was_told_of_patch).count();
    let refused = visits.iter().flat_map(|it| &it.after).filter(|it| it.found_no_room).count();
    let confirmed = commands.iter().filter(|it| it.is_confirmed).count();
    let line = format!(
        "break {break_s:.2} s for 99% (half {half_s:.2}, all {all_s:.2}); {} online, {told} told of it, \
         {refused} refused at first; {read_back} offline and {confirmed} commands checked; dry run {:.1} s; runs {}; violations {}",
        visits.len(),
        transcript.dry_run_s,
        transcript.runs,
        violations.len()
    );
    Ok(Findings {
        passed: false,
        line,
        break_s,
        violations,
        versions,
        transcript: transcript.clone(),
    })
}

fn percentile(times: impl Iterator<Item = Time>, percent: usize) -> Time {
    let mut times = Vec::from_iter(times);
    times.sort();
    times[(times.len() * percent).div_ceil(100) - 1]
}

/// Each confirmed command must be listed just once. No version here loses any.
fn account_for<'a>(saved: &Player, sent: &[&'a SentCommand]) -> Result<Applied<'a>, &'static str> {
    let Commands { applied, pending, .. } = saved.commands.clone().unwrap_or_default();
    let by_key = BTreeMap::from_iter(sent.iter().map(|it| (hash_key(&it.key).to_le_bytes(), *it)));
    let listed = Vec::from_iter(
        applied.iter().map(|it| it.key_hash).chain(pending.iter().map(|it| it.key_hash)),
    );
    for (key, command) in &by_key {
        let times = listed.iter().filter(|it| *it == key).count();
        if times > 1 || (times == 0 && command.is_confirmed) {
            return Err("a command was lost, or applied twice");
        }
    }
    let known = applied.iter().map(|it| Some((it.tick, &by_key.get(&it.key_hash)?.bytes[..])));
    known.collect::<Option<_>>().ok_or("it has a command that nobody sent")
}

fn judge_visit<Old: Playtest, New: Playtest>(
    Crowd { old, new, .. }: &Crowd<Old, New>,
    Visit { session, before, after }: &Visit<Old, New>,
    saved: &Player,
    applied: &Applied,
) -> Result<(), &'static str> {
    let after = after.as_ref().ok_or("it was never told to update")?;
    let (first_tick, first) =
        after.first.filter(|_| after.playing_at.is_some()).ok_or("it never played again")?;
    // The import of the offline players is a restore, of which a player is told at its first login.
    if before.losses[1] > 0 || after.losses != [0; 2] {
        return Err("it was told of a loss");
    } else if before.client.confirmed().is_none_or(|(last, _)| last.era() >= first_tick.era()) {
        return Err("the new version began no era");
    } else if after.client.confirmed().is_some_and(|(last, _)| last > saved.tick) {
        return Err("it has gone back");
    }
    let leads_there = |last: &Old::State| {
        new.migrate(old.version(), *session, bytes_of(last)).is_ok_and(|mut state| {
            for tick in first_tick.era().first_tick().0 + 1..=first_tick.0 {
                step(&**new, &mut state, (Tick(tick), None), applied);
            }
            bytes_of(&state) == bytes_of(&first)
        })
    };
    let is_found = any_last_state(&**old, before, applied, leads_there);
    is_found.then_some(()).ok_or("its first new state is not the migration of its last old one")
}

fn judge_quarantined<Old: Playtest, New: Playtest>(
    Crowd { old, .. }: &Crowd<Old, New>,
    Visit { before, after, .. }: &Visit<Old, New>,
    saved: &Player,
    applied: &Applied,
) -> Result<(), &'static str> {
    // One whose migration would end a server is quarantined before the world closes.
    let status =
        after.as_ref().map_or(before.client.status(Time(0)), |it| it.client.status(Time(0)));
    if status != Status::Ended(Ending::Quarantined) {
        return Err("it was not told of its quarantine");
    }
    let is_intact = saved.game_version == Some(old.version())
        && any_last_state(&**old, before, applied, |last| bytes_of(last) == saved.state);
    is_intact.then_some(()).ok_or("its old state is not intact")
}

/// Whether `holds` for a state that may be the last saved: the client's last confirmed one, followed by
/// some of the inputs that it had sent, and then by some fillers. Those replies may have been lost.
fn any_last_state<G: Playtest>(
    game: &G,
    play: &Play<G>,
    applied: &Applied,
    holds: impl Fn(&G::State) -> bool,
) -> bool {
    let Some((mut tick, &(mut state))) = play.client.confirmed() else { return false };
    let last_input = play.unconfirmed.back().map_or(tick, |(at, _)| *at);
    let mut ends = vec![(tick, state)];
    while tick < last_input {
        tick = tick + 1;
        let input = play.unconfirmed.iter().find(|(at, _)| *at == tick).map(|(_, it)| *it);
        step(game, &mut state, (tick, input), applied);
        ends.push((tick, state));
    }
    let of_this_era = applied.iter().map(|(at, _)| *at).filter(|it| it.era() == tick.era());
    let last_command = of_this_era.max().unwrap_or_default();
    (0..MOST_FILLERS).any(|_| {
        ends.iter_mut().any(|(tick, state)| {
            let is_found = *tick >= last_command && holds(state);
            *tick = *tick + 1;
            step(game, state, (*tick, None), applied);
            is_found
        })
    })
}

/// Makes the step for a tick, with that input or else a filler.
fn step<G: Game>(
    game: &G,
    state: &mut G::State,
    (tick, input): (Tick, Option<G::Input>),
    applied: &Applied,
) {
    for (_, bytes) in applied.iter().filter(|(at, _)| *at == tick) {
        game.command(state, &pod_read_unaligned(bytes));
    }
    game.step(state, &input.unwrap_or_else(|| game.filler(state)));
}

/// Returns how many were read back.
fn judge_offline<Old: Playtest, New: Playtest>(
    Crowd { old, new, .. }: &Crowd<Old, New>,
    admin: &AdminClient,
    offline: &Offline<Old>,
    violations: &mut Vec<String>,
) -> Result<u64> {
    let (report, wrong) = std::sync::mpsc::channel();
    let tallies = offline.in_batches(|sessions, tally| {
        let found = BTreeMap::from_iter(
            admin.players(sessions)?.into_iter().map(|it| (it.session, it.state)),
        );
        for session in sessions {
            let left = OfflinePlayers::state::<Old>(old, *session);
            let expected = new.migrate(old.version(), *session, bytes_of(&left));
            if !expected
                .is_ok_and(|it| found.get(session).is_some_and(|found| found == bytes_of(&it)))
            {
                report.send(*session)?;
            }
            tally.offline_read_back += 1;
        }
        Ok(())
    })?;
    violations.extend(
        wrong
            .try_iter()
            .map(|id| format!("offline player {id} is not the migration of its old state")),
    );
    Ok(tallies.iter().map(|it| it.offline_read_back).sum())
}
