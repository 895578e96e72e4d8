//! A report as tables and plain text, for people.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use strum::VariantArray;
use surefoot_node::settings::Replies;

use super::verdicts::percent;
use super::{Cause, PlayerFigures, Report, StageFigures, TimeShares, Verdict};

/// Figures that are already formatted. It displays as aligned text.
pub struct Table {
    /// The name of each column.
    pub head: Vec<String>,
    /// Each begins with its own name.
    pub rows: Vec<Vec<String>>,
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "scenario {}, seed {}\n", self.scenario, self.seed)?;
        write!(f, "{}{}{}", self.players_table(), self.servers_table(), self.faults_table())?;
        write!(f, "{}{}{}", self.stages_table(), self.causes_table(), self.time_table())?;
        self.write_store_outages(f)?;
        self.write_costs(f)?;
        if self.players.parked_share > 0.0 {
            let percent = 100.0 * self.players.parked_share;
            writeln!(f, "overloaded servers stopped {percent:.1}% of the players' time\n")?;
        }
        for verdict in &self.verdicts {
            writeln!(f, "{:<7}{:<10}{}", verdict.outcome(), verdict.promise, verdict.finding)?;
        }
        self.violation_examples.iter().try_for_each(|it| writeln!(f, "violation: {it}"))?;
        let unread = self.slow_read_backs.iter().filter(|(_, it)| it.unanswered > 0);
        unread.take(20).try_for_each(|(id, it)| writeln!(f, "read-back: shard {id}: {it}"))?;
        self.warnings.iter().try_for_each(|it| writeln!(f, "note: {it}"))?;
        match self.passed {
            true => writeln!(f, "\nPASSED"),
            false => writeln!(f, "\nFAILED\n  {}", self.failures.join("\n  ")),
        }
    }
}

impl Verdict {
    /// `ok`, `FAILED`, or `waived` for a miss that does not count.
    pub fn outcome(&self) -> &'static str {
        match (self.held, self.counts) {
            (true, _) => "ok",
            (false, true) => "FAILED",
            (false, false) => "waived",
        }
    }
}

impl Report {
    /// A row for each population.
    pub fn players_table(&self) -> Table {
        let head =
            "population|joined|refused|inputs|applied|on time|p50 ms|p99|p99.9|max|corrections";
        let mut rows: Vec<_> = self.populations.iter().map(|(name, it)| row(name, it)).collect();
        if rows.len() > 1 {
            rows.push(row("overall", &self.players));
        }
        Table::new(head, rows)
    }

    /// A row for each server.
    pub fn servers_table(&self) -> Table {
        let rows = self.servers.iter().map(|server| {
            vec![
                server.id.to_string(),
                server.sessions.to_string(),
                server.on_time_share.map_or("-".into(), percent),
                format!("{:.0}", server.pause_max_ms),
                server.cpu_s.map_or("-".into(), |cpu_s| format!("{cpu_s:.1}")),
            ]
        });
        Table::new("server|sessions|on time|pause ms|CPU s", rows.collect())
    }

    /// A row for each stage of the traced inputs, and one for their whole latency.
    pub fn stages_table(&self) -> Table {
        let whole = (self.sample.traced > 0).then_some(("latency", &self.sample.latency_ms));
        let stages = self.stages_ms.iter().map(|(stage, it)| (stage.into(), it));
        let rows = stages.chain(whole).map(|(name, it): (&str, &StageFigures)| {
            named(name, [it.p50, it.p99, it.mean, it.late_mean].map(|ms| format!("{ms:.2}")))
        });
        Table::new("stage|p50 ms|p99|mean|mean if late", rows.collect())
    }

    /// Why sampled inputs were late: a row for each server that had any, and one for all.
    pub fn causes_table(&self) -> Table {
        let row = |name: &str, late: u64, causes: &BTreeMap<Cause, f64>| {
            let share = |cause| causes.get(cause).map_or("-".into(), |it| whole_percent(*it));
            let shares = Cause::VARIANTS.iter().map(share);
            (late > 0).then(|| named(name, [late.to_string()].into_iter().chain(shares)))
        };
        let servers = self.servers.iter();
        let rows = servers.map(|it| row(&it.id.to_string(), it.late_sampled, &it.late_causes));
        let rows = rows.chain([row("overall", self.sample.late, &self.late_causes)]);
        let causes = Vec::from_iter(Cause::VARIANTS.iter().map(<&str>::from));
        Table::new(&format!("server|late in sample|{}", causes.join("|")), rows.flatten().collect())
    }

    /// Where each server's workers' time went.
    pub fn time_table(&self) -> Table {
        let rows = self.servers.iter().filter_map(|server| {
            let TimeShares { computing, kernel, disk, waiting_for_core, idle } =
                server.time_shares?;
            let shares = [computing, kernel, disk, waiting_for_core, idle];
            Some(named(&server.id.to_string(), shares.map(whole_percent)))
        });
        Table::new("server|computing|kernel|disk|waiting for a core|idle", rows.collect())
    }

    /// A row for each fault.
    pub fn faults_table(&self) -> Table {
        let head = "fault|at s|victims|disturbed|pause ms|dropped|corrections|protected ms";
        let rows = self.faults.iter().map(|fault| {
            vec![
                fault.id.clone(),
                fault.at_s.map_or("-".into(), |at| format!("{at:.1}")),
                fault.victims.to_string(),
                fault.disturbed.to_string(),
                format!("{:.0}", fault.pause_max_ms),
                fault.inputs_dropped.to_string(),
                fault.corrections.to_string(),
                fault.protected_after_ms.map_or("-".into(), |ms| format!("{ms:.0}")),
            ]
        });
        Table::new(head, rows.collect())
    }

    fn write_store_outages(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (id, store) in self.faults.iter().filter_map(|it| Some((&it.id, it.store?))) {
            writeln!(
                f,
                "the store was away {} after `{id}`: {} logins waited up to {:.0} ms, {:.0} ms of it after its return",
                store.away_ms.map_or("for good".into(), |ms| format!("for {ms:.0} ms")),
                store.logins_held,
                store.login_wait_max_ms,
                store.login_wait_after_return_max_ms,
            )?;
        }
        Ok(())
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (bytes, joins) = (&self.bytes_per_input, &self.players.join_ms);
        if self.server_cores > 0 {
            writeln!(
                f,
                "{}: servers {} cores, {:.1} CPU s, {:.0} MB; relays {} cores, {:.1} CPU s; generators {}, {:.1} CPU s",
                self.path,
                self.server_cores,
                self.server_cpu_s,
                self.server_rss_mb,
                self.relay_cores,
                self.relay_cpu_s,
                self.generator_cores,
                self.generator_cpu_s,
            )?;
        }
        if self.data_plane_cores > 0 {
            writeln!(f, "data plane: {} cores", self.data_plane_cores)?;
        }
        if let Some((share, of_all)) = self.punctual_on_time_share.zip(self.punctual_input_share) {
            let (share, of_all) = (percent(share), percent(of_all));
            writeln!(
                f,
                "{of_all} of inputs came from a generator that was well; {share} of those were on time"
            )?;
        }
        let moves = self.moves.iter().filter(|(_, count)| **count > 0);
        let moves: Vec<_> = moves.map(|(cause, count)| format!("{count} by {cause}")).collect();
        if !moves.is_empty() {
            writeln!(f, "shards that changed owner: {}", moves.join(", "))?;
        }
        if self.datagrams_too_large > 0 {
            writeln!(
                f,
                "datagrams dropped as too large for the MTU: {}",
                self.datagrams_too_large
            )?;
        }
        let digests = if self.replies == Replies::Digest { "; replies were digests" } else { "" };
        writeln!(
            f,
            "bytes per input: {:.1} up, {:.1} down, {:.1} replication, {:.1} disk{digests}",
            bytes.up, bytes.down, bytes.replication, bytes.disk,
        )?;
        writeln!(
            f,
            "joins: p99 {:.0} ms, max {:.0} ms; busiest server {:.2} x the mean\n",
            joins.p99, joins.max, self.busiest_over_mean_sessions,
        )
    }
}

fn named(name: &str, cells: impl IntoIterator<Item = String>) -> Vec<String> {
    [name.into()].into_iter().chain(cells).collect()
}

fn whole_percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

fn row(name: &str, players: &PlayerFigures) -> Vec<String> {
    let timed = |text: String| if players.inputs_healthy > 0 { text } else { "-".into() };
    let latency = &players.latency_ms;
    let mut row = vec![
        name.into(),
        format!("{}/{}", players.sessions_joined, players.sessions_offered),
        players.joins_refused.to_string(),
        players.inputs_scheduled.to_string(),
        players.inputs_applied.to_string(),
        timed(percent(players.on_time_share)),
    ];
    let for_ever_ms = crate::tally::FOR_EVER.as_millis() as f64;
    let ms = |ms: f64| timed(if ms < for_ever_ms { format!("{ms:.2}") } else { "never".into() });
    row.extend([latency.p50, latency.p99, latency.p999, latency.max].map(ms));
    row.push(players.corrections.to_string());
    row
}

impl Table {
    fn new(head: &str, rows: Vec<Vec<String>>) -> Table {
        Table { head: head.split('|').map(String::from).collect(), rows }
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.rows.is_empty() {
            return Ok(());
        }
        let all = || std::iter::once(&self.head).chain(&self.rows);
        for row in all() {
            for (column, cell) in row.iter().enumerate() {
                let width = all().map(|row| row[column].len()).max().unwrap_or(0);
                if column == 0 {
                    write!(f, "{cell:<width$}")?
                } else {
                    write!(f, "  {cell:>width$}")?
                }
            }
            writeln!(f)?;
        }
        writeln!(f)
    }
}
