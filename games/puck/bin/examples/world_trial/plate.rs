//! Events and batches of commands under load. What each client was confirmed is the truth.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Error, Result, bail, ensure};
use puck::level::{PLATE, PLATE_REACH, way_to_plate};
use puck::{Input, Puck, State};
use surefoot::bytemuck::bytes_of;
use surefoot::fixed::Rng;
use surefoot::player::{Ticket, UdpPlayer};
use surefoot::server::AdminClient;
use surefoot::server::api::{self, BatchedCommand, EventsRequest, TokenRequest};
use surefoot::{Game, Loaded, SessionId, TICK, Tick};
use surefoot_check::EventLedger;
use surefoot_node::events::Event;

use crate::{every, spread};

const PLAYER_THREADS: u64 = 4;
const SENDERS: u64 = 16;
const BATCH: u32 = 500;
/// How many ticks a steady player's time is ahead of the cluster's.
const USUAL_LEAD: u64 = 6;
const JOINED_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1_000)]
    players: u64,
    /// Fail unless they cross the plate so often
    #[arg(long, default_value_t = 0)]
    crossings: u64,
    /// Send them so many commands a second, all through one server, and fail if 95% of that is not kept up
    #[arg(long, default_value_t = 0)]
    commands_per_s: u32,
}

/// Each receipt's player and number, and how long each batch took from when it was due.
type Sent = (Vec<(SessionId, u64)>, Vec<Duration>);

pub fn run(cluster: &AdminClient, options: &Options, end: Instant) -> Result<String> {
    let (game, is_over) =
        (&Loaded::<Puck>::new(cluster.status()?.world_seed), &AtomicBool::new(false));
    let (saved, (ledger, delays), sent, sent_for) = std::thread::scope(|scope| {
        let reader = scope.spawn(|| read_events(cluster, is_over));
        let play = |nth| scope.spawn(move || play(cluster, game, (nth, options.players), end));
        let players = Vec::from_iter((0..PLAYER_THREADS).map(play));
        std::thread::sleep(JOINED_WITHIN);
        let (senders, began) =
            ((0..SENDERS).filter(|_| options.commands_per_s > 0), Instant::now());
        let senders =
            Vec::from_iter(senders.map(|it| scope.spawn(move || send(cluster, options, it, end))));
        let sent =
            Vec::from_iter(senders.into_iter().map(|it| it.join().expect("it does not panic")));
        let sent_for = began.elapsed();
        let saved =
            Vec::from_iter(players.into_iter().map(|it| it.join().expect("it does not panic")));
        is_over.store(true, Relaxed);
        anyhow::Ok((saved, reader.join().expect("it does not panic")?, sent, sent_for))
    })?;
    let (layout, mut crossings) = (game.events().context("Puck has events")?, 0);
    for (session, tick, state) in saved.into_iter().collect::<Result<Vec<_>>>()?.concat() {
        ledger.check_saved(layout, (session, tick), bytes_of(&state)).map_err(Error::msg)?;
        crossings += state.events.count();
    }
    let mut finding = format!("all {crossings} crossings came in order, after {}", spread(delays));
    ensure!(crossings >= options.crossings, "too few: {finding}");
    if options.commands_per_s > 0 {
        let (receipts, waits): (Vec<_>, Vec<_>) = sent.into_iter().collect::<Result<_>>()?;
        let rate = check_receipts(receipts.concat())? as f64 / sent_for.as_secs_f64();
        finding +=
            &format!("; {rate:.0} commands a second, each once, in {}", spread(waits.concat()));
        ensure!(rate >= 0.95 * f64::from(options.commands_per_s), "too slow: {finding}");
    }
    Ok(finding)
}

/// Returns the last state that each of this thread's players was confirmed.
fn play(
    cluster: &AdminClient,
    game: &Loaded<Puck>,
    (thread, players): (u64, u64),
    end: Instant,
) -> Result<Vec<(SessionId, Tick, State)>> {
    let connect = |session| {
        let token = cluster.token(&TokenRequest::new(session))?.token;
        let ticket =
            Ticket { token: token.parse().ok().context("a bad token")?, views: Vec::new() };
        anyhow::Ok((session, UdpPlayer::connect(game, ticket)?))
    };
    let sessions = (thread..players).step_by(PLAYER_THREADS as usize).map(SessionId);
    let mut players = sessions.map(connect).collect::<Result<Vec<_>>>()?;
    let to_and_fro = |state: &State| Input::push(way_to_plate(state).unwrap_or(0), 255);
    for _ in every(TICK, end) {
        players.iter_mut().try_for_each(|(_, player)| player.frame(to_and_fro))?;
    }
    let last = |(session, player): &(SessionId, UdpPlayer<Puck>)| {
        let (tick, state) = player.client().confirmed().context("a player never joined")?;
        Ok((*session, tick, *state))
    };
    players.iter().map(last).collect()
}

/// Also gives each event's age when it first came.
fn read_events(
    cluster: &AdminClient,
    is_over: &AtomicBool,
) -> Result<(EventLedger, Vec<Duration>)> {
    let (mut ledger, mut delays, mut asked) =
        (EventLedger::default(), Vec::new(), EventsRequest::default());
    loop {
        let (was_over, answer) = (is_over.load(Relaxed), cluster.events(&asked)?);
        ensure!(answer.gaps.is_empty(), "there are gaps: {:?}", answer.gaps);
        if was_over && answer.events.is_empty() && answer.missing_shards.is_empty() {
            return Ok((ledger, delays));
        }
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        for api::Event { session, tick, index, world_time, hex, game_version, event } in
            answer.events
        {
            ensure!(event.is_some(), "an event has no JSON");
            let event = Event { session, tick, index, world_time, game_version, bytes: hex.into() };
            if ledger.receive(event).map_err(Error::msg)? {
                delays.push(
                    now.saturating_sub(Duration::from_millis(10 * (world_time.0 - USUAL_LEAD))),
                );
            }
        }
        asked.acknowledge = Some(answer.cursor);
    }
}

/// A tenth of the players get half of the commands. Each puts its player down beside the plate.
fn send(cluster: &AdminClient, options: &Options, sender: u64, end: Instant) -> Result<Sent> {
    // The lab may kill this very server, which then closes no connection.
    let cluster = &cluster.clone().with_command_patience(Duration::from_secs(1));
    let (mut rng, mut sent) = (Rng::new(sender), Sent::default());
    let period = Duration::from_secs(SENDERS) * BATCH / options.commands_per_s;
    std::thread::sleep(period * sender as u32 / SENDERS as u32);
    for due in every(period, end) {
        let mut draw = |_| {
            let among = options.players / SENDERS / if rng.one_in(2) { 10 } else { 1 };
            let at = [PLATE[0] + PLATE_REACH as i32 + rng.between(1, 2_000) as i32, PLATE[1]];
            BatchedCommand {
                session: SessionId(rng.roll() % among * SENDERS + sender),
                key: format!("{:x}", rng.roll()),
                command: Some(serde_json::json!({ "at": at })),
                hex: None,
                expires: None,
            }
        };
        let mut batch = Vec::from_iter((0..BATCH).map(&mut draw));
        while !batch.is_empty() {
            let answers = cluster.commands(&batch)?;
            for (command, answer) in std::mem::take(&mut batch).into_iter().zip(answers) {
                match (answer.receipt, answer.status) {
                    (Some(receipt), _) => sent.0.push((command.session, receipt.number)),
                    (None, 503) => batch.push(command),
                    _ => bail!("a command was refused: {answer:?}"),
                }
            }
        }
        sent.1.push(due.elapsed());
    }
    Ok(sent)
}

/// A command that was taken twice would leave a number out, and one that was lost would share its own.
fn check_receipts(mut receipts: Vec<(SessionId, u64)>) -> Result<usize> {
    receipts.sort_unstable();
    let mut counts = BTreeMap::<_, u64>::new();
    for (session, number) in &receipts {
        let count = counts.entry(session).or_default();
        *count += 1;
        ensure!(number == count, "command {count} of player {session} has the number {number}");
    }
    Ok(receipts.len())
}
