//! `cargo xtask failover`: kills a server under a few players, and draws what their clients
//! recorded as the README's moving picture. Only the layout and the captions are ours: every line
//! and every time in it comes from the record.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

const PICTURE: &str = "docs/images/failover.svg";
const TRIAL: &str = "trial scenarios/kill.toml --sessions 24 --servers 4 --no-pin";
/// The stretch of the run that is shown, in milliseconds from the kill.
const FROM_MS: f64 = -150.0;
const TO_MS: f64 = 550.0;
const SLOWED: f64 = 10.0;
/// The last frame is held for this long, in the run's milliseconds.
const HOLD_MS: f64 = 250.0;
const SERVER_COLOURS: [&str; 4] = ["#0072b2", "#009e73", "#e69f00", "#cc79a7"];
const RED: &str = "#c62828";

#[derive(clap::Args)]
pub struct Args {
    /// Draws the record that an earlier `surefoot-lab trial --record` left here, with no new run.
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
}

/// What one client saw. Times are milliseconds from the kill.
#[derive(Default)]
struct Player {
    /// When each input was applied to the prediction and sent, and its tick.
    predicted: Vec<(f64, f64)>,
    /// When each newer state arrived, and its tick.
    saved: Vec<(f64, f64)>,
    /// The servers that sent those states, and when each began to.
    servers: Vec<(f64, String)>,
    corrections: usize,
}

pub fn draw(shell: &Shell, args: Args) -> Result<()> {
    let scratch = shell.create_temp_dir()?;
    let record = args.record.clone().unwrap_or_else(|| scratch.path().join("record"));
    if args.record.is_none() {
        let trial = TRIAL.split(' ');
        cmd!(shell, "cargo build --release -p skyreach-bin").run()?;
        cmd!(shell, "target/release/surefoot-lab {trial...} --record {record}").run()?;
    }
    let mut lines = Vec::new();
    for file in shell.read_dir(record)? {
        for line in shell.read_file(file)?.lines() {
            lines.push(serde_json::from_str(line)?);
        }
    }
    Ok(shell.write_file(PICTURE, picture(&players(&lines)?)?)?)
}

fn players(record: &[Value]) -> Result<Vec<Player>> {
    let kill = record.iter().find(|line| line["kind"] == "fault");
    let kill_us = kill.and_then(|line| line["at_us"].as_f64()).context("nothing was killed")?;
    let mut players = BTreeMap::<_, Player>::new();
    for line in record {
        let (Some(session), Some(tick)) = (line["session"].as_u64(), line["tick"].as_f64()) else {
            continue;
        };
        let player = players.entry(session).or_default();
        player.corrections += usize::from(line["corrected"] == true);
        let at_us = line["sent_us"].as_f64().or(line["received_us"].as_f64());
        let at = at_us.map(|us| (us - kill_us) / 1000.0);
        let Some(at) = at.filter(|at| (FROM_MS..TO_MS).contains(at)) else { continue };
        let Some(server) = line["server"].as_str() else {
            player.predicted.push((at, tick));
            continue;
        };
        // A new leader may first repeat the last saved state, which does not end the pause.
        if player.saved.last().is_some_and(|&(_, last)| tick <= last) {
            continue;
        }
        player.saved.push((at, tick));
        if player.servers.last().is_none_or(|(_, last)| last != server) {
            player.servers.push((at, server.into()));
        }
    }
    let mut players: Vec<_> = players.into_values().collect();
    ensure!(players.iter().all(|it| !it.saved.is_empty()), "a player got no state near the kill");
    players.sort_by_key(|player| player.servers[0].1.clone());
    Ok(players)
}

impl Player {
    /// The start and the end of its longest wait for a state.
    fn pause(&self) -> (f64, f64) {
        let gaps = self.saved.windows(2).map(|pair| (pair[0].0, pair[1].0));
        gaps.max_by(|a, b| (a.1 - a.0).total_cmp(&(b.1 - b.0))).unwrap_or_default()
    }

    fn pause_ms(&self) -> f64 {
        self.pause().1 - self.pause().0
    }
}

fn picture(players: &[Player]) -> Result<String> {
    let worst = players.iter().max_by(|a, b| a.pause_ms().total_cmp(&b.pause_ms()));
    let worst = worst.filter(|it| it.servers.len() > 1).context("nobody failed over")?;
    let corrections: usize = players.iter().map(|player| player.corrections).sum();
    let (resumed, pause_ms) = (worst.pause().1, worst.pause_ms());
    let outcome = format!("Others take over. Longest pause: {pause_ms:.0} ms.");
    let captions = [
        (FROM_MS, 0.0, "Every input is saved on two servers, and then answered.".into()),
        (0.0, resumed, "A server is killed. Its players keep moving, by prediction.".into()),
        (resumed, f64::MAX, format!("{outcome} Players snapped back: {corrections}.")),
    ];
    let mut svg = String::from(
        r##"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 860 290" font-family="sans-serif"
font-size="14" fill="#333"><rect width="860" height="290" rx="8" fill="#fff"/>"##,
    );
    for (from, to, caption) in captions {
        svg += &shown(from, to, &format!(r#"<text x="20" y="34" font-size="19">{caption}</text>"#));
    }
    svg += &cluster(players, &worst.servers[0].1)?;
    svg += &chart(worst)?;
    Ok(svg + "</svg>\n")
}

/// The servers, and a line from each player to the one that answers it.
fn cluster(players: &[Player], killed: &str) -> Result<String> {
    let servers: BTreeSet<_> = players.iter().flat_map(|it| &it.servers).map(|it| &it.1).collect();
    let index = |server: &str| servers.iter().take_while(|it| **it != server).count();
    let place = |server: &str| (62 + 96 * index(server), SERVER_COLOURS[index(server) % 4]);
    let mut svg = String::new();
    for (nth, player) in players.iter().enumerate() {
        let x = 28 + 356 * nth / (players.len() - 1).max(1);
        writeln!(svg, r##"<circle cx="{x}" cy="238" r="6" fill="#ccc"/>"##)?;
        for (turn, (since, server)) in player.servers.iter().enumerate() {
            let next = player.servers.get(turn + 1).map_or(f64::MAX, |next| next.0);
            let (from, to) = (if turn == 0 { FROM_MS } else { *since }, next);
            let (server_x, colour) = place(server);
            let link = format!(
                r#"<path d="M{x} 238L{server_x} 104" stroke="{colour}" stroke-width="1.5"/><circle
cx="{x}" cy="238" r="6" fill="{colour}"/>"#
            );
            svg += &shown(from, if server == killed { 0.0 } else { to }, &link);
        }
    }
    for server in &servers {
        let (x, colour) = place(server);
        let labelled = |colour: &str, label: &str| {
            format!(
                r##"<g transform="translate({x} 86)"><rect x="-42" y="-18" width="84" height="36"
rx="6" fill="{colour}"/><text y="5" text-anchor="middle" fill="#fff">{label}</text></g>"##
            )
        };
        svg += &labelled(colour, &format!("server {}", index(server) + 1));
        if *server == killed {
            svg += &shown(0.0, f64::MAX, &labelled("#444", "killed"));
        }
    }
    let note = format!("{} players in a real run, slowed {SLOWED} times", players.len());
    Ok(svg + &format!(r#"<text x="206" y="274" text-anchor="middle">{note}</text>"#))
}

/// One player's ticks against time, uncovered as time passes.
fn chart(player: &Player) -> Result<String> {
    let x = |ms: f64| 460.0 + 380.0 * (ms - FROM_MS) / (TO_MS - FROM_MS);
    let y = |tick: f64| 234.0 - 2.4 * (tick - player.saved[0].1);
    let mut svg = String::new();
    for (points, colour, width) in [(&player.predicted, "#9ecae9", 7), (&player.saved, "#222", 2)] {
        write!(svg, r#"<path d="M{} {}"#, x(FROM_MS), y(player.saved[0].1))?;
        for &(at, tick) in points {
            write!(svg, "H{:.1}V{:.1}", x(at), y(tick))?;
        }
        writeln!(svg, r#"" fill="none" stroke="{colour}" stroke-width="{width}"/>"#)?;
    }
    let (kill, start, end) = (x(0.0), x(FROM_MS) - 5.0, x(TO_MS) + 5.0);
    let (turn, looping) = (share(TO_MS), looping());
    writeln!(
        svg,
        r##"<path d="M{kill:.1} 110V240" stroke="{RED}" stroke-dasharray="4"/>
<rect x="{end}" y="50" width="400" height="191" fill="#fff"><animate attributeName="x"
values="{start};{end};{end}" keyTimes="0;{turn:.4};1" {looping}/></rect>
<path d="M455 60V242H845" fill="none" stroke="#888"/>
<path d="M466 70h24" stroke="#9ecae9" stroke-width="7"/><text x="498" y="75">steps on screen</text>
<path d="M466 92h24" stroke="#222" stroke-width="2"/><text x="498" y="97">steps saved</text>
<text x="650" y="274" text-anchor="middle">The player who waited longest (ms from the kill)</text>"##
    )?;
    for ms in (-1..=5).map(|hundreds| f64::from(100 * hundreds)) {
        let style = r#"y="256" font-size="11" text-anchor="middle""#;
        writeln!(svg, r#"<text x="{:.0}" {style}>{ms}</text>"#, x(ms))?;
    }
    Ok(svg)
}

/// Shows `shapes` between two times. A viewer that cannot animate shows the last frame.
fn shown(from_ms: f64, to_ms: f64, shapes: &str) -> String {
    let at_end = u8::from(to_ms > TO_MS);
    if from_ms <= FROM_MS && to_ms > TO_MS {
        return format!("{shapes}\n");
    }
    let (from, to, looping) = (share(from_ms), share(to_ms), looping());
    format!(
        r#"<g opacity="{at_end}">{shapes}<animate attributeName="opacity" calcMode="discrete"
values="0;1;{at_end}" keyTimes="0;{from:.4};{to:.4}" {looping}/></g>"#
    )
}

/// How far through the animation a time of the run comes.
fn share(ms: f64) -> f64 {
    ((ms - FROM_MS) / (TO_MS + HOLD_MS - FROM_MS)).clamp(0.0, 1.0)
}

fn looping() -> String {
    format!(r#"dur="{}ms" repeatCount="indefinite""#, SLOWED * (TO_MS + HOLD_MS - FROM_MS))
}
