//! The promises, and whether a run kept them.

use super::bad_machines::GRACE;
use super::figures::ratio;
use super::{FaultFigures, OfflineFigures, Replay, Report, Rigour, Verdict};
use crate::scenario::{CRASH_SPACING, Throttle};
use crate::tally::{Plan, Players};

const ON_TIME_SHARE: f64 = 0.99;
const FRESH_SHARE: f64 = 0.95;
const PROMPT_JOIN_SHARE: f64 = 0.99;
const MAX_SILENCE_MS: f64 = 250.0;
const MAX_PAUSE_MS: f64 = 2_000.0;
const LATE_GENERATOR_SHARE: f64 = 0.001;
const NOTABLE_FOREIGN_SHARE: f64 = 0.03;

struct Judge {
    rigour: Rigour,
    verdicts: Vec<Verdict>,
}

/// Fills in the report's verdicts, warnings, failures and `passed`. `worst_server` is the lowest share on
/// time at any server, without the first seconds of each bad machine.
pub(super) fn judge(
    report: &mut Report,
    (honest, worst_server): (&Players, Option<f64>),
    plan: &Plan,
    record_errors: &[String],
) {
    let mut judge = Judge { rigour: report.rigour, verdicts: Vec::new() };
    judge.safety(report);
    judge.offline_players(report.offline_players, plan);
    judge.steady_play(report, honest, worst_server);
    report.faults.iter().for_each(|fault| judge.fault(fault));
    judge.joins(honest);
    let broken = judge.verdicts.iter().filter(|verdict| verdict.counts && !verdict.held);
    report.failures = broken.map(|it| format!("{}: {}", it.promise, it.finding)).collect();
    report
        .failures
        .extend(record_errors.iter().map(|why| format!("the record is cut short: {why}")));
    if report.players.states_checked == 0 {
        report.failures.push("no state arrived, so nothing was tested".into());
    }
    report.passed = report.failures.is_empty();
    report.verdicts = judge.verdicts;
    report.warnings = warnings(report);
}

fn warnings(report: &Report) -> Vec<String> {
    let players = &report.players;
    let absent = players.sessions_offered.saturating_sub(players.sessions_joined);
    let late = percent(report.generator_late_share);
    let foreign = report.foreign_cpu_share.unwrap_or(0.0);
    let is_unjudged = |it: &FaultFigures| {
        it.action.degrades() && it.worst_server_after_10_s_on_time_share.is_none()
    };
    let warnings = [
        (
            report.faults.iter().any(is_unjudged),
            format!("T7 was not judged for a fault with no timed second beyond {GRACE:?}"),
        ),
        (
            report.generator_late_share > LATE_GENERATOR_SHARE,
            format!("{late} of inputs left the generator over 2 ms late; that counts as latency"),
        ),
        (
            foreign > NOTABLE_FOREIGN_SHARE,
            format!("other work took {} of the run's cores", percent(foreign)),
        ),
        (
            report.states_undecided > 0,
            format!("states that could not be replayed: {:?}", report.states_undecided_by_reason),
        ),
        (
            report.replay == Replay::Predicted,
            "the clients' predictions stood for the replay, so a client's bug could pass".into(),
        ),
        (
            report.digest_share > 0.0,
            format!("{} of states were confirmed only by a digest", percent(report.digest_share)),
        ),
        (
            report.sample.inconsistent > 0,
            format!("{} traced inputs' stages exceed their latency", report.sample.inconsistent),
        ),
        (report.reads_failed > 0, format!("the API did not answer {} reads", report.reads_failed)),
        (
            report.commands_saved < report.commands_issued,
            format!(
                "{} of {} commands were confirmed",
                report.commands_saved, report.commands_issued
            ),
        ),
        (absent > 0, format!("{absent} of {} sessions never got in", players.sessions_offered)),
        (
            players.sessions_stalled > 0,
            format!("{} sessions were still stalled, and not read back", players.sessions_stalled),
        ),
    ];
    warnings.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect()
}

/// A share from 0 to 1, as a report writes it.
pub fn percent(share: f64) -> String {
    // Rounded down, so that a miss never prints as the limit.
    format!("{:.3}%", (share * 1e5).floor() / 1e3)
}

impl Judge {
    /// `least` is the most lenient rigour at which the verdict still counts.
    fn rule(&mut self, promise: &str, least: Rigour, held: bool, finding: String) {
        let counts = self.rigour as u8 <= least as u8;
        self.verdicts.push(Verdict { promise: promise.into(), held, counts, finding });
    }

    fn on_time(&mut self, promise: &str, share: f64, whose: &str) {
        let finding = format!("{} on time {whose} (at least 99%)", percent(share));
        self.rule(promise, Rigour::Full, share >= ON_TIME_SHARE, finding);
    }

    fn safety(&mut self, report: &Report) {
        let (players, strangers) = (&report.players, &report.strangers);
        let first = report.violation_examples.first();
        let first = first.map(|it| format!("; the first: {it}")).unwrap_or_default();
        let finding =
            format!("{} violations in {} states{first}", report.violations, players.states_checked);
        self.rule("S1-S11", Rigour::Safety, report.violations == 0, finding);
        let (unanswered, joined) = (players.sessions_unanswered, players.sessions_joined);
        let finding = format!("{unanswered} of {joined} sessions got no answer when read back");
        self.rule("read-back", Rigour::Safety, unanswered == 0, finding);
        let (poisoners, told) = (players.poisoners, players.poisoners_told);
        let innocents = players.innocents_quarantined;
        if poisoners + innocents > 0 {
            let finding = format!("{innocents} players were quarantined for no bug of their own");
            self.rule("S12", Rigour::Safety, innocents == 0, finding);
            let finding = format!("{told} of {poisoners} poisoners were quarantined, and told so");
            self.rule("S12", Rigour::SafetyAndPause, told == poisoners, finding);
        }
        let (undecided, reasons) =
            (report.honest_states_undecided, &report.states_undecided_by_reason);
        if undecided > 0 {
            let finding = format!(
                "{undecided} states that must be replayed could not be (all reasons: {reasons:?})"
            );
            self.rule("S5", Rigour::Safety, false, finding);
        }
        if strangers.datagrams_sent > 0 {
            let (sent, got) = (strangers.bytes_sent, strangers.bytes_received);
            let finding = format!("strangers sent {sent} bytes and got {got}");
            self.rule("S8", Rigour::Safety, got <= sent, finding);
        }
    }

    fn offline_players(&mut self, players: OfflineFigures, plan: &Plan) {
        let OfflineFigures { total, logged_in, read_back } = players;
        if total > 0 {
            let finding = format!(
                "of {total} offline players, {logged_in} logged in and {read_back} were read back"
            );
            let held = logged_in + read_back == total || plan.may_stay_stalled;
            self.rule("S1", Rigour::Safety, held, finding);
        }
    }

    fn steady_play(&mut self, report: &Report, honest: &Players, worst_server: Option<f64>) {
        if honest.timely.healthy > 0 {
            self.on_time("T1", report.players.on_time_share, "overall");
            if !report.faults.iter().any(|it| it.action.degrades()) {
                self.on_time("T1", report.worst_server_on_time_share, "at the worst server");
            } else if let Some(share) = worst_server {
                let whose =
                    format!("at the worst server, but for {GRACE:?} after each machine went bad");
                self.on_time("T1", share, &whose);
            } else {
                let why =
                    format!("no second was timed outside the {GRACE:?} that follow each fault");
                self.rule("T1", Rigour::Full, false, why);
            }
        }
        let clean = &honest.clean;
        if clean.replies_due > 0 {
            let fresh = ratio(clean.fresh_states, clean.replies_due);
            let finding = format!("fresh states for {} of inputs (at least 95%)", percent(fresh));
            self.rule("T2", Rigour::Full, fresh >= FRESH_SHARE, finding);
            let finding = format!("{} inputs dropped on clean links", clean.inputs_dropped);
            self.rule("T2", Rigour::Full, clean.inputs_dropped == 0, finding);
            let silence = clean.pause_max.ms();
            let finding = format!("longest silence on a clean link {silence:.0} ms (at most 250)");
            self.rule("T2", Rigour::Full, silence <= MAX_SILENCE_MS, finding);
        }
        // What no fault may do, the cluster may not do unprovoked either.
        let pause = honest.pause_max.ms();
        if pause > MAX_PAUSE_MS {
            let finding =
                format!("a session that no fault hit paused {pause:.0} ms (at most 2000)");
            self.rule("T3", Rigour::SafetyAndPause, false, finding);
        }
    }

    fn fault(&mut self, fault: &FaultFigures) {
        let id = &fault.id;
        if fault.at_s.is_none() {
            return self.rule("T3", Rigour::SafetyAndPause, false, format!("`{id}` never struck"));
        }
        if fault.may_stall {
            return;
        } else if let Some(throttle) = fault.throttle {
            return self.throttle(fault, throttle);
        } else if fault.action.degrades() {
            return self.bad_machine(fault);
        }
        let pause = fault.pause_max_ms;
        let finding = format!("worst pause across `{id}` {pause:.0} ms (at most 2000)");
        self.rule("T3", Rigour::SafetyAndPause, pause <= MAX_PAUSE_MS, finding);
        if let Some(share) = fault.recovered_on_time_share {
            self.on_time("T3", share, &format!("for the victims of `{id}`, from 3 s on"));
        }
        if let Some(ms) = fault.protected_after_ms {
            let finding = format!("protected again {ms:.0} ms after `{id}` (under 10000)");
            self.rule("T3", Rigour::Full, ms < CRASH_SPACING.as_millis() as f64, finding);
        }
        if let Some(share) = fault.bystanders_on_time_share {
            self.on_time("T4", share, &format!("for those whom `{id}` did not hit"));
        }
        if let Some(store) = fault.store.filter(|store| store.logins_held > 0) {
            let (held, share) = (store.logins_held, ratio(store.logins_prompt, store.logins_held));
            let finding = format!(
                "{} of the {held} logins that `{id}` held up were answered within 2 s of the \
                 store's return (at least 99%)",
                percent(share)
            );
            self.rule("T5", Rigour::SafetyAndPause, share >= PROMPT_JOIN_SHARE, finding);
        }
    }

    /// Its players stay healthy, so T1 and T2 have judged their inputs and their pauses too.
    fn bad_machine(&mut self, fault: &FaultFigures) {
        if let Some(share) = fault.worst_server_after_10_s_on_time_share {
            self.on_time(
                "T7",
                share,
                &format!("at the worst server, from {GRACE:?} into `{}`", fault.id),
            );
        }
    }

    fn throttle(&mut self, fault: &FaultFigures, throttle: Throttle) {
        let FaultFigures { id, pause_max_ms: pause, inputs_dropped, logouts, .. } = fault;
        if throttle.must_play_on() {
            let finding = format!("worst pause across `{id}` {pause:.0} ms (at most 2000)");
            self.rule("T6", Rigour::SafetyAndPause, *pause <= MAX_PAUSE_MS, finding);
            let finding = format!("{inputs_dropped} inputs dropped across `{id}`");
            self.rule("T6", Rigour::SafetyAndPause, *inputs_dropped == 0, finding);
            let finding = format!("{logouts} players logged out across `{id}`");
            self.rule("T6", Rigour::SafetyAndPause, *logouts == 0, finding);
        }
        if let Some(moves) = fault.moves_while_all_were_short {
            let finding = format!("{moves} shards left a live server while `{id}` kept all short");
            self.rule("T6", Rigour::Full, moves == 0, finding);
        }
        let when = format!("{} s after `{id}` ended", throttle.recovery().as_secs());
        self.on_time("T6", fault.recovered_on_time_share.unwrap_or(0.0), &when);
    }

    fn joins(&mut self, honest: &Players) {
        let joins = &honest.joins;
        if joins.refused_returning > 0 {
            let count = joins.refused_returning;
            let finding = format!("{count} players were refused within a minute of playing");
            self.rule("T5", Rigour::SafetyAndPause, false, finding);
        }
        if joins.judged > 0 {
            let share = ratio(joins.prompt, joins.judged);
            let finding = format!(
                "{} of {} joins answered within 2 s (at least 99%); {} refused, {} of them within the load that should fit",
                percent(share),
                joins.judged,
                joins.refused,
                joins.refused_despite_room,
            );
            self.rule("T5", Rigour::SafetyAndPause, share >= PROMPT_JOIN_SHARE, finding);
        }
    }
}
