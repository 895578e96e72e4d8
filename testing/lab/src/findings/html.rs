//! The report as one page that needs no script and no network. What matters most comes first: the
//! verdict, how long players waited, and the promises.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::style::RGBColor;
use surefoot_load::Report;
use surefoot_load::report::{SecondFigures, Table, percent};

use super::plot::{Line, Scale, Timeline};
use super::{Findings, Second};

const BLUE: RGBColor = RGBColor(31, 105, 180);
const ORANGE: RGBColor = RGBColor(217, 110, 10);
const GREEN: RGBColor = RGBColor(26, 127, 69);
const LIMITS: [(f64, &str); 2] = [(20.0, "on time: 20 ms"), (2_000.0, "longest allowed: 2 s")];
const WIDE: (u32, u32) = (1000, 320);
const NARROW: (u32, u32) = (492, 190);

pub fn page(findings: &Findings) -> Result<String> {
    let report = &findings.report;
    let (verdict, class) = if report.passed { ("passed", "ok") } else { ("failed", "FAILED") };
    let faults = report.faults.iter().filter_map(|it| Some((it.at_s?, it.id.clone())));
    let timeline = Timeline { end_s: report.seconds.len().max(1) as f64, faults: faults.collect() };
    let page = html! {
        (DOCTYPE)
        meta charset="utf-8";
        title { "Surefoot lab: " (report.scenario) " " (verdict) }
        style { (PreEscaped(include_str!("report.css"))) }
        h1 { "Scenario “" (report.scenario) "” " span class=(class) { (verdict) } }
        p { (report.players.sessions_offered) " sessions for " (timeline.end_s) " s, seed " (report.seed) "." }
        @for why in &report.failures { p.FAILED { (why) } }
        (headlines(report))
        @for warning in &report.warnings { p.note { "Note: " (warning) "." } }
        (waits(report, &timeline)?)
        @if !report.faults.is_empty() {
            h2 { "Faults" }
            p { "Victims were owned by the fault's target. Disturbed sessions paused over 100 ms. \
                 Protected is the time until another crash could be survived." }
            (table(&report.faults_table()))
        }
        (promises(report))
        h2 { "Players" }
        (table(&report.players_table()))
        h2 { "Servers" }
        (table(&report.servers_table()))
        @if report.sample.traced > 0 {
            h2 { "Where the time went" }
            p { (report.sample.traced) " inputs were traced through every stage. A late one is put down to \
                 whatever took the most of its time. The last table has the shares of the workers' time." }
            (table(&report.stages_table()))
            @if report.sample.late > 0 { (table(&report.causes_table())) }
            (table(&report.time_table()))
        }
        h2 { "Second by second" }
        (other_plots(findings, &timeline)?)
        details { summary { "The report as text, with its costs" } pre { (findings) } }
    };
    Ok(page.into_string())
}

fn headlines(report: &Report) -> Markup {
    let players = &report.players;
    let pauses = report.faults.iter().map(|fault| fault.pause_max_ms);
    let pause_ms = pauses.fold(players.pause_max_ms_outside_faults, f64::max);
    let (joined, offered) = (players.sessions_joined, players.sessions_offered);
    html! {
        div.headlines {
            div { b { (report.violations) } "violations in " (players.states_checked) " states" }
            div { b { (format!("{pause_ms:.0} ms")) } "longest pause of any session" }
            div { b { (percent(players.on_time_share)) } "of healthy inputs on time" }
            div { b { (joined) " of " (offered) } "sessions joined; " (players.sessions_lost) " lost, " (players.sessions_unanswered) " unanswered" }
        }
    }
}

/// Latency leaves out a fault's victims, so by itself it would hide a failover. The pause does not.
fn waits(report: &Report, timeline: &Timeline) -> Result<Markup> {
    let lines = [
        players(report, "longest pause", ORANGE, |it| (it.sessions > 0).then_some(it.pause_max_ms)),
        players(report, "latency, p99", BLUE, |it| it.on_time_share.and(Some(it.latency_ms.p99))),
        players(report, "latency, median", GREEN, |it| {
            it.on_time_share.and(Some(it.latency_ms.p50))
        }),
    ];
    Ok(html! {
        h2 { "How long players waited" }
        p { "A pause is the gap between two states of one session, normally 10 ms; every honest session counts. \
             Latency is that of healthy inputs, which leaves out a fault's victims for 3 s. Red lines are faults." }
        (figure(timeline, "Each second", WIDE, Scale::Milliseconds(&LIMITS), &lines)?)
    })
}

fn promises(report: &Report) -> Markup {
    let mut verdicts: Vec<_> = report.verdicts.iter().collect();
    verdicts.sort_by_key(|verdict| (verdict.held, !verdict.held && !verdict.counts));
    html! {
        h2 { "Promises" }
        table {
            @for it in verdicts {
                tr { td class=(it.outcome()) { (it.outcome()) } td { (it.promise) } td { (it.finding) } }
            }
        }
        @for example in &report.violation_examples { p.FAILED { (example) } }
    }
}

fn other_plots(findings: &Findings, timeline: &Timeline) -> Result<Markup> {
    let report = &findings.report;
    let cluster = |name, colour, value: fn(&Second) -> Option<f64>| {
        let rows = findings.cluster_seconds.iter().filter(|it| it.second as f64 <= timeline.end_s);
        let points = rows.filter_map(|it| Some((it.second as f64, value(it)?)));
        Line { name, colour, points: points.collect() }
    };
    let cores = findings.cluster_seconds.windows(2).filter_map(|pair| {
        let (from, to) = (pair[0].second as f64, pair[1].second as f64);
        let cores = (pair[1].server_cpu_s? - pair[0].server_cpu_s?) / (to - from);
        (to <= timeline.end_s).then_some((from.midpoint(to), cores))
    });
    let sessions = vec![
        players(report, "playing", BLUE, |it| Some(it.sessions as f64)),
        players(report, "joining", GREEN, |it| Some(it.joins as f64)),
        players(report, "refused", ORANGE, |it| Some(it.joins_refused as f64)),
    ];
    let shards = vec![
        cluster("short of a follower", BLUE, |it| Some(it.shards_unprotected as f64)),
        cluster("not served", ORANGE, |it| Some(it.shards_unserved as f64)),
    ];
    let late = players(report, "% of healthy", BLUE, |it| Some(100.0 * (1.0 - it.on_time_share?)));
    let harm = vec![
        players(report, "inputs never applied", ORANGE, |it| {
            Some(it.inputs_scheduled.saturating_sub(it.inputs_applied) as f64)
        }),
        players(report, "corrections", BLUE, |it| Some(it.corrections as f64)),
    ];
    let plots = [
        ("Sessions", sessions),
        ("Shards", shards),
        ("Late inputs", vec![late]),
        ("Harm", harm),
        ("Servers' CPU", vec![Line { name: "cores", colour: BLUE, points: cores.collect() }]),
        ("Servers' memory", vec![cluster("MB", BLUE, |it| it.server_rss_mb)]),
    ];
    Ok(html! {
        div.plots {
            @for (title, lines) in plots {
                @if lines.iter().any(|line| !line.points.is_empty()) {
                    (figure(timeline, title, NARROW, Scale::Linear, &lines)?)
                }
            }
        }
    })
}

/// A figure that the players measured over each second, drawn at that second's middle.
fn players(
    report: &Report,
    name: &'static str,
    colour: RGBColor,
    value: fn(&SecondFigures) -> Option<f64>,
) -> Line {
    let point = |row: &SecondFigures| Some((f64::from(row.second) + 0.5, value(row)?));
    Line { name, colour, points: report.seconds.iter().filter_map(point).collect() }
}

fn figure(
    timeline: &Timeline,
    title: &str,
    size: (u32, u32),
    scale: Scale,
    lines: &[Line],
) -> Result<Markup> {
    Ok(html! {
        figure {
            figcaption {
                b { (title) }
                @for Line { name, colour: RGBColor(red, green, blue), .. } in lines {
                    span style=(format!("color: rgb({red}, {green}, {blue})")) { "━ " (name) }
                }
            }
            (PreEscaped(timeline.plot(size, scale, lines)?))
        }
    })
}

fn table(table: &Table) -> Markup {
    html! {
        table.figures {
            tr { @for name in &table.head { th { (name) } } }
            @for row in &table.rows { tr { @for cell in row { td { (cell) } } } }
        }
    }
}
