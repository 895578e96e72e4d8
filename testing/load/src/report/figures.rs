//! From a [`Tally`]'s counts to a [`Report`]'s figures.

use super::{
    BytesPerInput, FaultFigures, JoinWait, Latency, OfflineFigures, PlayerFigures, Replay, Report,
    Rigour, SecondFigures, ServerFigures, ServerSide, StrangerFigures, TracedInput, stages,
    verdicts,
};
use crate::Tally;
use crate::tally::{Merge, Plan, Players, Spread, Timely};

impl Tally {
    /// Judges the run.
    pub fn report(&self, servers: &ServerSide, rigour: Rigour) -> Report {
        let plan = self.plan.0.clone().unwrap_or_default();
        let (honest, everyone) = self.honest_and_everyone(&plan);
        let last_second = (plan.duration_s as usize).saturating_sub(1);
        let named = plan.populations.iter().zip(&self.populations);
        let traced = self.traced_inputs(&servers.traces);
        let mut report = Report {
            scenario: plan.name.clone(),
            seed: plan.seed,
            rigour,
            lean_share: self.lean_share.get(),
            lean_states: self.lean_states,
            replay: match self.crowds_trusting_predictions {
                0 => Replay::Own,
                _ => Replay::Predicted,
            },
            violations: self.violations,
            violation_examples: self.violation_examples.clone(),
            slow_read_backs: self.slow_read_backs.clone(),
            states_undecided: self.undecided.values().sum(),
            states_undecided_by_reason: self.undecided.clone(),
            honest_states_undecided: self.honest_states_undecided,
            reads_checked: self.reads_checked,
            reads_failed: self.reads_failed,
            offline_players: self.offline_figures(),
            players: player_figures(&everyone, &honest),
            punctual_on_time_share: self.punctual.as_ref().and_then(Timely::share),
            punctual_input_share: (self.punctual.as_ref())
                .map(|it| ratio(it.healthy, honest.timely.healthy)),
            sample: stages::sample_figures(&traced),
            stages_ms: stages::stage_figures(&traced),
            late_causes: stages::late_causes(traced.iter()),
            worst_server_on_time_share: worst(self.servers.values().map(|it| &it.timely)),
            worst_second_on_time_share: worst(self.seconds.iter().map(|it| &it.timely)),
            path: servers.path.clone(),
            replies: everyone.traffic.replies(),
            digest_share: ratio(everyone.traffic.digests_down, everyone.traffic.datagrams_down),
            server_cores: servers.server_cores,
            data_plane_cores: servers.data_plane_cores,
            relay_cores: servers.relay_cores,
            relay_cpu_s: servers.relay_cpu_s,
            generator_cores: servers.generator_cores,
            generator_cpu_s: self.generator_cpu_us as f64 / 1e6,
            moves: servers.moves.clone(),
            server_cpu_s: servers.server_cpu_s,
            foreign_cpu_share: servers.foreign_cpu_share,
            server_rss_mb: servers.server_rss_mb,
            busiest_over_mean_sessions: self.busiest_over_mean(last_second),
            bytes_per_input: BytesPerInput {
                up: ratio(honest.traffic.bytes_up, honest.inputs_scheduled),
                down: ratio(honest.traffic.bytes_down, honest.inputs_scheduled),
                replication: ratio(servers.replication_bytes, everyone.inputs_applied),
                disk: ratio(servers.disk_bytes, everyone.inputs_applied),
            },
            datagrams_sent: everyone.traffic.datagrams_up,
            datagrams_too_large: everyone.traffic.too_large,
            generator_late_share: ratio(honest.inputs_sent_late, honest.timely.healthy),
            commands_issued: self.commands_issued,
            commands_saved: self.commands_saved,
            strangers: self.stranger_figures(),
            faults: self.fault_figures(&plan, servers),
            populations: named
                .map(|((name, _), it)| (name.clone(), player_figures(it, it)))
                .collect(),
            servers: self.server_figures(servers, last_second, &traced),
            seconds: self.second_figures(plan.duration_s.ceil() as usize),
            ..Report::default()
        };
        let worst_server = self.worst_server_after_grace(&plan, None);
        verdicts::judge(&mut report, (&honest, worst_server), &plan, &self.record_errors);
        report
    }

    fn honest_and_everyone(&self, plan: &Plan) -> (Players, Players) {
        let (mut honest, mut everyone) = (Players::default(), Players::default());
        for (players, (_, is_honest)) in self.populations.iter().zip(&plan.populations) {
            everyone.merge(players);
            if *is_honest {
                honest.merge(players);
            }
        }
        (honest, everyone)
    }

    fn offline_figures(&self) -> OfflineFigures {
        let (total, logged_in) = (self.offline_players, self.offline_logins.len() as u64);
        OfflineFigures { total, logged_in, read_back: self.offline_read_back }
    }

    fn stranger_figures(&self) -> StrangerFigures {
        StrangerFigures {
            datagrams_sent: self.strangers.datagrams_up,
            bytes_sent: self.strangers.bytes_up,
            bytes_received: self.strangers.bytes_down,
        }
    }

    fn fault_figures(&self, plan: &Plan, servers: &ServerSide) -> Vec<FaultFigures> {
        let faults = plan.faults.iter().zip(&self.faults).enumerate();
        let figures = faults.map(|(index, (fault, impact))| FaultFigures {
            id: fault.id.clone(),
            action: fault.action,
            at_s: impact.struck_at.0.map(|at| at.as_secs_f64()),
            may_stall: fault.may_stall,
            throttle: fault.throttle,
            logouts: impact.logouts,
            victims: impact.victims,
            disturbed: impact.disturbed,
            bystanders_disturbed: impact.bystanders_disturbed,
            pause_max_ms: impact.pause_max.ms(),
            inputs_dropped: impact.inputs_dropped,
            corrections: impact.corrections,
            protected_after_ms: servers.protected_after_ms.get(index).copied().flatten(),
            moves_while_all_were_short: servers.moves_while_all_were_short.get(&index).copied(),
            bystanders_on_time_share: impact.bystanders.share(),
            recovered_on_time_share: impact.recovery.share(),
            worst_server_after_10_s_on_time_share: self.worst_server_after_grace(plan, Some(index)),
            store: (impact.store_away.0.is_some() || impact.held_logins.healthy > 0).then(|| {
                super::StoreFigures {
                    away_ms: impact.store_away.0.map(|away| away.as_secs_f64() * 1e3),
                    logins_held: impact.held_logins.healthy,
                    logins_prompt: impact.held_logins.on_time,
                    login_wait_max_ms: impact.login_wait_max.ms(),
                    login_wait_after_return_max_ms: impact.login_wait_after_store_max.ms(),
                }
            }),
        });
        figures.collect()
    }

    fn server_figures(
        &self,
        servers: &ServerSide,
        last_second: usize,
        traced: &[TracedInput],
    ) -> Vec<ServerFigures> {
        let late_at =
            |id| traced.iter().filter(move |it| it.server == Some(id) && it.cause.is_some());
        let figures = self.servers.iter().map(|(&id, row)| ServerFigures {
            id,
            sessions: row.sessions.get(last_second).copied().unwrap_or(0),
            on_time_share: row.timely.share(),
            generator_late_share: row.sent_late as f64 / row.timely.healthy.max(1) as f64,
            pause_max_ms: row.pause_max.ms(),
            cpu_s: servers.cpu_s_by_server.get(&id).copied(),
            punctual_on_time_share: row.punctual.share(),
            late_sampled: late_at(id).count() as u64,
            late_causes: stages::late_causes(late_at(id)),
            time_shares: servers.time_shares.get(&id).copied(),
            inputs_applied: row.applied.clone(),
        });
        figures.collect()
    }

    fn second_figures(&self, count: usize) -> Vec<SecondFigures> {
        let rows = self.seconds.iter().take(count).enumerate();
        let figures = rows.map(|(second, row)| SecondFigures {
            second: second as u32,
            sessions: row.sessions,
            joins: row.joins,
            joins_refused: row.joins_refused,
            inputs_scheduled: row.inputs_scheduled,
            inputs_applied: row.inputs_applied,
            corrections: row.corrections,
            on_time_share: row.timely.share(),
            latency_ms: Latency::of(&row.latency),
            pause_max_ms: row.pause_max.ms(),
            busiest_over_mean_sessions: self.busiest_over_mean(second),
        });
        figures.collect()
    }

    /// The mean is over the servers that were fit, with sessions or not, and any others that had some.
    fn busiest_over_mean(&self, second: usize) -> f64 {
        let (mut servers, mut busiest, mut total) = (0, 0, 0);
        for server in self.servers.values() {
            let sessions = server.sessions.get(second).copied().unwrap_or(0);
            let was_fit = server.fit.get(second).is_some_and(|parts| *parts > 0);
            servers += u64::from(sessions > 0 || was_fit);
            (busiest, total) = (sessions.max(busiest), total + sessions);
        }
        ratio(busiest * servers, total)
    }
}

/// Sessions and states are counted over `everyone`, and the rest over `timed`.
fn player_figures(everyone: &Players, timed: &Players) -> PlayerFigures {
    let waits = &timed.joins.waits;
    PlayerFigures {
        sessions_offered: everyone.sessions_offered,
        sessions_joined: everyone.sessions_joined,
        sessions_lost: everyone.sessions_lost,
        sessions_unanswered: everyone.sessions_unanswered,
        sessions_stalled: everyone.sessions_stalled,
        states_checked: everyone.states_checked,
        inputs_scheduled: timed.inputs_scheduled,
        inputs_applied: timed.inputs_applied,
        inputs_unmade: timed.inputs_unmade,
        parked_share: ratio(timed.inputs_parked, timed.inputs_scheduled),
        inputs_abandoned: timed.inputs_abandoned,
        inputs_healthy: timed.timely.healthy,
        fresh_states_per_input: ratio(timed.fresh_states, timed.inputs_scheduled),
        corrections: timed.corrections,
        progress_lost: timed.progress_lost,
        poisoners: everyone.poisoners,
        poisoners_told: everyone.poisoners_told,
        innocents_quarantined: everyone.innocents_quarantined,
        on_time_share: timed.timely.share().unwrap_or(0.0),
        pause_max_ms_outside_faults: timed.pause_max.ms(),
        latency_ms: Latency::of(&timed.latency),
        join_ms: JoinWait { p99: waits.quantile_ms(0.99), max: waits.quantile_ms(1.0) },
        joins_refused: everyone.joins.refused,
    }
}

impl Latency {
    /// Its percentiles.
    pub fn of(spread: &Spread) -> Latency {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| spread.quantile_ms(share));
        Latency { p50, p99, p999, max }
    }
}

fn worst<'a>(groups: impl Iterator<Item = &'a Timely>) -> f64 {
    groups.filter_map(Timely::share).reduce(f64::min).unwrap_or(0.0)
}

pub(super) fn ratio(part: u64, whole: u64) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 / whole as f64 }
}
