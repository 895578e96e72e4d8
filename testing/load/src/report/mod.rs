//! The outcome of a run, as it is written to JSON. `docs/test/verdicts.md` defines each figure.

mod bad_machines;
mod figures;
mod stages;
mod table;
mod verdicts;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surefoot_check::Undecided;
use surefoot_node::settings::Replies;

use crate::scenario::{Action, Throttle};
pub use crate::tally::{SlowReadBacks, SlowShard};
pub use stages::{Cause, SampleFigures, ServerTraces, Stage, StageFigures, TracedInput};
pub use table::Table;
pub use verdicts::percent;

/// Which promises decide `passed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rigour {
    /// Every promise that the scenario tests.
    #[default]
    Full,
    /// Safety and the 2 s limit, but not the 20 ms: for a machine that is busy with other work.
    SafetyAndPause,
    /// Safety, and that no session is lost: for faults piled up at random.
    Safety,
}

/// Whose steps a state is held against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Replay {
    /// The checker's own, made with the inputs that the players gave their clients.
    #[default]
    Own,
    /// An honest client's, if it predicted every byte. That is cheaper, and trusts the client.
    Predicted,
}

/// What only the harness can measure.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerSide {
    /// `direct`, `relayed` or `bundled`.
    pub path: String,
    /// The cores provisioned for servers.
    pub server_cores: u32,
    /// The cores on which a data plane polled.
    #[serde(default)]
    pub data_plane_cores: u32,
    /// The cores provisioned for relays.
    pub relay_cores: u32,
    /// User and kernel time of all relays.
    pub relay_cpu_s: f64,
    /// The threads that played the clients.
    pub generator_cores: u32,
    /// User and kernel time of all servers.
    pub server_cpu_s: f64,
    /// The same, by the server's ID.
    pub cpu_s_by_server: BTreeMap<u16, f64>,
    /// The share of the run's cores that other processes or the host took, if it was measured.
    pub foreign_cpu_share: Option<f64>,
    /// Resident memory of all servers.
    pub server_rss_mb: f64,
    /// Sent between servers, over the whole run.
    pub replication_bytes: u64,
    /// Written to disks, over the whole run.
    pub disk_bytes: u64,
    /// The shards that changed owner during the run, by cause. Empty if it was not measured.
    pub moves: BTreeMap<String, u64>,
    /// For each of the scenario's faults, how long until every shard could survive another
    /// crash. `None` if it was not measured; if it never happened, how long the harness waited.
    pub protected_after_ms: Vec<Option<f64>>,
    /// For each throttle that left every server short but playing, by the fault's index: how many
    /// shards left a live server meanwhile.
    pub moves_while_all_were_short: BTreeMap<usize, u64>,
    /// The traces that were collected from the servers.
    #[serde(skip)]
    pub traces: ServerTraces,
    /// By the server's ID.
    #[serde(default)]
    pub time_shares: BTreeMap<u16, TimeShares>,
}

/// Where a server's workers' time went while inputs were timed. The shares add up to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeShares {
    /// Running in user space.
    pub computing: f64,
    /// Running in the kernel, chiefly to send and receive.
    pub kernel: f64,
    /// Handing batches to the journal's thread, and asleep while replies waited for a sync.
    pub disk: f64,
    /// Neither running nor asleep by choice: another thread or the host had the core.
    pub waiting_for_core: f64,
    /// Asleep by choice.
    pub idle: f64,
}

/// The outcome of a run. It serializes to the report's JSON, and displays as a table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// The scenario's seed.
    pub seed: u64,
    /// Whether every verdict that counts held.
    pub passed: bool,
    /// Why not.
    pub failures: Vec<String>,
    /// What a reader should know besides, such as that the generator was late.
    pub warnings: Vec<String>,
    /// Which verdicts count.
    pub rigour: Rigour,
    /// `predicted` if any part of the load trusted its clients' predictions.
    pub replay: Replay,
    /// The share of the honest players on clean links that were lean, in the part that had most.
    pub lean_share: f64,
    /// How many of `states_checked` they checked by their own codes, and did not pass to a client.
    pub lean_states: u64,
    /// One for each part of each promise that the scenario tested.
    pub verdicts: Vec<Verdict>,
    /// How many times a safety promise was broken.
    pub violations: u64,
    /// The first few of them.
    pub violation_examples: Vec<String>,
    /// The shards with read-backs that took 5 s or more, or got no answer.
    #[serde(default)]
    pub slow_read_backs: SlowReadBacks,
    /// States that the checker could not replay, and that are not among those checked.
    pub states_undecided: u64,
    /// The same, by reason.
    pub states_undecided_by_reason: BTreeMap<Undecided, u64>,
    /// Those of honest players, and anyone's whose commands no server told. Any fails the run.
    pub honest_states_undecided: u64,
    /// The admin API's answers that the checker judged.
    pub reads_checked: u64,
    /// Reads that it did not answer in time.
    pub reads_failed: u64,
    /// The players that the world held before the run.
    pub offline_players: OfflineFigures,
    /// Everyone's sessions and states, and the honest players' inputs.
    #[serde(flatten)]
    pub players: PlayerFigures,
    /// On a fleet, the share on time of the inputs whose generator's machine was well.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub punctual_on_time_share: Option<f64>,
    /// How many of all timed inputs those are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub punctual_input_share: Option<f64>,
    /// The sample of inputs that was traced.
    #[serde(default)]
    pub sample: SampleFigures,
    /// Where their time went.
    #[serde(default)]
    pub stages_ms: BTreeMap<Stage, StageFigures>,
    /// Each cause's share of the late ones.
    #[serde(default)]
    pub late_causes: BTreeMap<Cause, f64>,
    /// The lowest share on time at any one server.
    pub worst_server_on_time_share: f64,
    /// The lowest share on time in any one second.
    pub worst_second_on_time_share: f64,
    /// See [`ServerSide::path`].
    pub path: String,
    /// What most replies told their states by: `delta`, `digest` or `whole`.
    pub replies: Replies,
    /// The share of replies whose states only a digest confirmed: a slowed session's, and each that
    /// followed a lost or overtaken one.
    pub digest_share: f64,
    /// See [`ServerSide::server_cores`].
    pub server_cores: u32,
    /// See [`ServerSide::data_plane_cores`].
    pub data_plane_cores: u32,
    /// See [`ServerSide::relay_cores`].
    pub relay_cores: u32,
    /// See [`ServerSide::relay_cpu_s`].
    pub relay_cpu_s: f64,
    /// See [`ServerSide::generator_cores`].
    pub generator_cores: u32,
    /// User and kernel time of the threads that played the clients.
    pub generator_cpu_s: f64,
    /// See [`ServerSide::moves`].
    pub moves: BTreeMap<String, u64>,
    /// See [`ServerSide::server_cpu_s`].
    pub server_cpu_s: f64,
    /// See [`ServerSide::foreign_cpu_share`].
    pub foreign_cpu_share: Option<f64>,
    /// See [`ServerSide::server_rss_mb`].
    pub server_rss_mb: f64,
    /// How uneven the servers were in the last second of play.
    pub busiest_over_mean_sessions: f64,
    /// Over the whole run.
    pub bytes_per_input: BytesPerInput,
    /// By players, before any bundling.
    pub datagrams_sent: u64,
    /// To or from players, and dropped because they did not fit their network's MTU.
    pub datagrams_too_large: u64,
    /// The share of timed inputs that left more than 2 ms late.
    pub generator_late_share: f64,
    /// Commands that were sent to the admin API.
    pub commands_issued: u64,
    /// Those that it confirmed.
    pub commands_saved: u64,
    /// What outsiders sent and got.
    pub strangers: StrangerFigures,
    /// In the scenario's order.
    pub faults: Vec<FaultFigures>,
    /// By name.
    pub populations: BTreeMap<String, PlayerFigures>,
    /// By ID.
    pub servers: Vec<ServerFigures>,
    /// One row a second.
    pub seconds: Vec<SecondFigures>,
}

/// One part of one promise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    /// `S1-S11`, `S12`, `T1` to `T7`, or `read-back`.
    pub promise: String,
    /// Whether it was kept.
    pub held: bool,
    /// Whether it decides `passed`, at this [`Rigour`].
    pub counts: bool,
    /// What was measured, and the limit.
    pub finding: String,
}

/// What some players offered and got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlayerFigures {
    /// Sessions that tried to log in, replacements included.
    pub sessions_offered: u64,
    /// Those that ever got a state.
    pub sessions_joined: u64,
    /// Those of them that were gone, or had a saved state undone.
    pub sessions_lost: u64,
    /// Those whose read-back got no answer. They fail the run, but are not known to be lost.
    pub sessions_unanswered: u64,
    /// The same, after a fault that is allowed to stall sessions.
    pub sessions_stalled: u64,
    /// Every state that arrived, repeats included.
    pub states_checked: u64,
    /// Inputs that were due, over the whole run.
    pub inputs_scheduled: u64,
    /// Those that a state showed as applied.
    pub inputs_applied: u64,
    /// Those that the client could not even make, with its buffer full or its time slowed.
    pub inputs_unmade: u64,
    /// The share of the players' time that overloaded servers stopped. Its inputs count as late.
    pub parked_share: f64,
    /// Not among the scheduled: inputs still in flight when their own client vanished.
    pub inputs_abandoned: u64,
    /// Those that were timed.
    pub inputs_healthy: u64,
    /// States that applied a new input, over inputs scheduled.
    pub fresh_states_per_input: f64,
    /// States that changed a client's prediction.
    pub corrections: u64,
    /// How many times a client was told of an accepted loss.
    pub progress_lost: u64,
    /// Players who sent an input that sets off a bug in the game.
    pub poisoners: u64,
    /// Those of them who were told that they were in quarantine.
    pub poisoners_told: u64,
    /// How many times anyone else was.
    pub innocents_quarantined: u64,
    /// The share of healthy inputs that were on time. It is 0 if there were none.
    pub on_time_share: f64,
    /// The longest gap of a healthy session.
    pub pause_max_ms_outside_faults: f64,
    /// Of healthy inputs. One that was never applied stands as 1,000,000.
    pub latency_ms: Latency,
    /// From a login's scheduled start to its first state.
    pub join_ms: JoinWait,
    /// Logins that were refused at least once.
    pub joins_refused: u64,
}

/// What one server did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerFigures {
    /// Which server.
    pub id: u16,
    /// Those that it answered in the last second of play.
    pub sessions: u64,
    /// `None` if no input of its sessions was timed.
    pub on_time_share: Option<f64>,
    /// The share of its sessions' timed inputs that left over 2 ms late.
    pub generator_late_share: f64,
    /// The longest gap of a healthy session of its own.
    pub pause_max_ms: f64,
    /// Its user and kernel time, if that was measured.
    pub cpu_s: Option<f64>,
    /// See [`Report::punctual_on_time_share`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub punctual_on_time_share: Option<f64>,
    /// How many of its inputs in the sample were late.
    #[serde(default)]
    pub late_sampled: u64,
    /// Each cause's share of those.
    #[serde(default)]
    pub late_causes: BTreeMap<Cause, f64>,
    /// `None` if that was not measured.
    #[serde(default)]
    pub time_shares: Option<TimeShares>,
    /// For each second, how many inputs its replies first showed as applied.
    pub inputs_applied: Vec<u64>,
}

/// Percentiles, in milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// Percentiles, in milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct JoinWait {
    pub p99: f64,
    pub max: f64,
}

/// Bytes for each input.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BytesPerInput {
    /// UDP payload from honest players.
    pub up: f64,
    /// UDP payload to them.
    pub down: f64,
    /// Between servers.
    pub replication: f64,
    /// To disks.
    pub disk: f64,
}

/// The players that the world held before the run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OfflineFigures {
    /// All of them.
    pub total: u64,
    /// Those that logged in during the run, and were checked like any other session.
    pub logged_in: u64,
    /// Those of the rest that were read back through the admin API.
    pub read_back: u64,
}

/// The outsiders' traffic.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StrangerFigures {
    /// To the cluster.
    pub datagrams_sent: u64,
    /// To the cluster.
    pub bytes_sent: u64,
    /// From it.
    pub bytes_received: u64,
}

/// What one fault did to honest players.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultFigures {
    /// From the scenario.
    pub id: String,
    /// From the scenario.
    pub action: Action,
    /// When it struck. `None` if it never did.
    pub at_s: Option<f64>,
    /// Whether it was beyond a single crash.
    pub may_stall: bool,
    /// Its limit, if it was a throttle.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub throttle: Option<Throttle>,
    /// Sessions that its target owned.
    pub victims: u64,
    /// Sessions that paused over 100 ms.
    pub disturbed: u64,
    /// Those of them that were not victims.
    pub bystanders_disturbed: u64,
    /// The worst session's gap between states that applied a new input.
    pub pause_max_ms: f64,
    /// Inputs that were never applied.
    pub inputs_dropped: u64,
    /// States that changed a client's prediction.
    pub corrections: u64,
    /// How many times a client that was playing had to log in again.
    pub logouts: u64,
    /// See [`ServerSide::protected_after_ms`].
    pub protected_after_ms: Option<f64>,
    /// See [`ServerSide::moves_while_all_were_short`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moves_while_all_were_short: Option<u64>,
    /// Everyone else's share on time, while it lasted.
    pub bystanders_on_time_share: Option<f64>,
    /// The victims' share on time, from 3 s to 10 s after it. For a throttle, everyone's, in the
    /// 2 s after its time to recover is up.
    pub recovered_on_time_share: Option<f64>,
    /// If it made a machine bad: the lowest share on time at any server, from 10 s after it began
    /// until it ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worst_server_after_10_s_on_time_share: Option<f64>,
    /// What it did to logins, if it sent the player store away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreFigures>,
}

/// One outage of the player store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoreFigures {
    /// Until the harness saw the store work again. `None` if it never did.
    pub away_ms: Option<f64>,
    /// The logins that needed it meanwhile, and were not given up too soon to tell.
    pub logins_held: u64,
    /// Those that were answered within 2 s of its return.
    pub logins_prompt: u64,
    /// The longest that one of them waited in all.
    pub login_wait_max_ms: f64,
    /// The longest that one waited after its return.
    pub login_wait_after_return_max_ms: f64,
}

/// One second of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SecondFigures {
    /// From 0.
    pub second: u32,
    /// Sessions that got a state.
    pub sessions: u64,
    /// Logins that got their first.
    pub joins: u64,
    /// Logins that were refused for the first time.
    pub joins_refused: u64,
    /// Honest inputs.
    pub inputs_scheduled: u64,
    /// Those that were applied, then or later.
    pub inputs_applied: u64,
    /// Of honest players.
    pub corrections: u64,
    /// `None` if no input was timed.
    pub on_time_share: Option<f64>,
    /// Of healthy inputs.
    pub latency_ms: Latency,
    /// The longest gap that ended in it, victims' too.
    pub pause_max_ms: f64,
    /// How uneven the servers that had sessions were.
    pub busiest_over_mean_sessions: f64,
}
