//! `cargo xtask plots`: draws the plots of the README, docs/reference/performance.md and reports/many-machines.md.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::prelude::*;
use serde_json::Value;
use xshell::Shell;

const REPORTS: &str = "reports/fleet";
const IMAGES: &str = "reports/images";
const PROBES: &str = "reports/on-time-by-load.csv";
/// The runs that get a plot of their own, second by second.
const TIMELINES: [&str; 4] = ["hardware", "blackout", "steady-24-200k", "faults-24-200k"];
/// Told apart by most colour-blind readers too.
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(90, 90, 90)];
/// A logarithmic axis has no 0, so smaller values are drawn here.
const LEAST_SHOWN: f64 = 0.01;

/// Every figure has a logarithmic scale upwards, and a line at the promised limit.
struct Figure {
    title: String,
    across: &'static str,
    up: &'static str,
    limit: f64,
    is_joined: bool,
    series: Vec<(&'static str, Vec<(f64, f64)>)>,
}

pub fn run(shell: &Shell) -> Result<()> {
    let read = |file: &Path| -> Result<Value> {
        serde_json::from_str(&shell.read_file(file)?).with_context(|| file.display().to_string())
    };
    let reports: Vec<_> =
        shell.read_dir(REPORTS)?.iter().map(|file| read(file)).collect::<Result<_>>()?;
    let mut figures = vec![("load", by_load(&reports)), ("steal", by_steal(&reports))];
    for name in TIMELINES {
        figures.push((name, timeline(&read(format!("{REPORTS}/{name}.json").as_ref())?)));
    }
    for (name, figure) in figures {
        shell.write_file(format!("{IMAGES}/fleet-{name}.svg"), figure.draw()?)?;
    }
    let probes = beside_the_floor(&shell.read_file(PROBES)?).context(PROBES)?;
    Ok(shell.write_file("docs/images/on-time-by-load.svg", probes.draw()?)?)
}

/// A dot for each trial of the plain build, and of the echo.
fn beside_the_floor(table: &str) -> Result<Figure> {
    let mut series =
        ["kernel sockets", "AF_XDP", "bundled", "bare echo, sockets"].map(|it| (it, vec![]));
    for row in table.lines().skip(1) {
        let [_, path, build, cores, sessions, _, on_time, ..] =
            row.split(',').collect::<Vec<_>>()[..]
        else {
            anyhow::bail!("this row has too few columns: {row}");
        };
        let nth = match (build, path) {
            ("plain", "sockets") => 0,
            ("plain", "xdp") => 1,
            ("plain", "bundled") => 2,
            ("echo", "sockets") => 3,
            _ => continue,
        };
        let per_core = sessions.parse::<f64>()? / cores.parse::<f64>()?;
        series[nth].1.push((per_core, 100.0 - on_time.parse::<f64>()?));
    }
    Ok(Figure {
        title: "Inputs that missed 20 ms, through a kill".into(),
        across: "sessions for each server core",
        up: "% of inputs late",
        limit: 1.0,
        is_joined: false,
        series: series.into(),
    })
}

fn rows(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn late_percent(run: &Value) -> Option<f64> {
    Some(100.0 * (1.0 - run["on_time_share"].as_f64()?))
}

fn has_no_faults(report: &&Value) -> bool {
    rows(&report["faults"]).is_empty()
}

fn by_load(reports: &[Value]) -> Figure {
    let point = |report: &Value, run: &Value| {
        let sessions = report["sessions_offered"].as_f64()?;
        Some((sessions / report["fleet"]["servers"].as_f64()?, late_percent(run)?))
    };
    let calm = || reports.iter().filter(has_no_faults);
    let of_path = |path| {
        (path, calm().filter(|it| it["path"] == path).filter_map(|it| point(it, it)).collect())
    };
    let mut series = Vec::from(["bundled", "relayed", "direct"].map(of_path));
    series.push(("bare echo", calm().filter_map(|it| point(it, &it["fleet"]["echo"])).collect()));
    Figure {
        title: "Every run without a fault".into(),
        across: "sessions for each server",
        up: "% of inputs late",
        limit: 1.0,
        is_joined: false,
        series,
    }
}

fn by_steal(reports: &[Value]) -> Figure {
    let bundled = reports.iter().filter(has_no_faults).filter(|it| it["path"] == "bundled");
    let machines = bundled.flat_map(|it| rows(&it["fleet"]["generator_machines"]));
    let point = |machine: &Value| Some((machine["stolen_cores"].as_f64()?, late_percent(machine)?));
    Figure {
        title: "Every generator's VM in every bundled run without a fault".into(),
        across: "cores that the host took from that VM (steal time)",
        up: "% of its inputs late",
        limit: 1.0,
        is_joined: false,
        series: vec![("one VM in one run", machines.filter_map(point).collect())],
    }
}

fn timeline(report: &Value) -> Figure {
    let column = |pointer| {
        let point = |row: &Value| Some((row["second"].as_f64()?, row.pointer(pointer)?.as_f64()?));
        rows(&report["seconds"]).iter().filter_map(point).filter(|(_, ms)| *ms > 0.0).collect()
    };
    let path = report["path"].as_str().unwrap_or_default();
    Figure {
        title: format!(
            "{} sessions on {} servers, {path}, MTU {}",
            report["sessions_offered"], report["fleet"]["servers"], report["fleet"]["mtu"]
        ),
        across: "seconds",
        up: "ms",
        limit: 20.0,
        is_joined: true,
        series: vec![
            ("median latency", column("/latency_ms/p50")),
            ("p99 latency", column("/latency_ms/p99")),
            ("longest pause of any session", column("/pause_max_ms")),
        ],
    }
}

impl Figure {
    fn draw(&self) -> Result<String> {
        let shown = |&(x, y): &(f64, f64)| (x, y.max(LEAST_SHOWN));
        let all = || self.series.iter().flat_map(|(_, points)| points).map(shown);
        let right = 1.03 * all().map(|(x, _)| x).fold(1.0, f64::max);
        let bottom = all().map(|(_, y)| y).fold(self.limit, f64::min) / 1.5;
        let top = all().map(|(_, y)| y).fold(self.limit, f64::max) * 1.5;
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, (900, 360)).into_drawing_area();
            area.fill(&WHITE)?;
            let mut builder = ChartBuilder::on(&area);
            builder.caption(&self.title, ("sans-serif", 20)).margin(12).margin_right(220);
            builder.x_label_area_size(45).y_label_area_size(60);
            let mut chart = builder.build_cartesian_2d(0.0..right, (bottom..top).log_scale())?;
            let plain = |value: &f64| format!("{}", (value * 100.0).round() / 100.0);
            let mut mesh = chart.configure_mesh();
            mesh.x_label_formatter(&plain).y_label_formatter(&plain).max_light_lines(0);
            mesh.label_style(("sans-serif", 15)).x_desc(self.across).y_desc(self.up).draw()?;
            chart.draw_series(LineSeries::new([(0.0, self.limit), (right, self.limit)], BLACK))?;
            let series = self.series.iter().zip(COLOURS).filter(|((_, it), _)| !it.is_empty());
            for ((name, points), colour) in series {
                let points: Vec<_> = points.iter().map(shown).collect();
                // No line crosses a second in which nothing was measured.
                let stretches = points.chunk_by(|a, b| b.0 - a.0 <= 1.0);
                let line = |it: &[_]| PathElement::new(it, colour.stroke_width(2));
                let dot = |at: &(f64, f64)| Circle::new(*at, 4, colour.mix(0.6).filled());
                let drawn = match self.is_joined {
                    true => chart.draw_series(stretches.map(line))?,
                    false => chart.draw_series(points.iter().map(dot))?,
                };
                // Outside the axes, a mark and its name are put on one spot: the space parts them.
                drawn
                    .label(format!("\u{2003}{name}"))
                    .legend(move |at| Circle::new(at, 4, colour.filled()));
            }
            let mut legend = chart.configure_series_labels();
            legend.position(SeriesLabelPosition::Coordinate(610, 10));
            legend.label_font(("sans-serif", 15)).draw()?;
            area.present()?;
        }
        Ok(svg)
    }
}
