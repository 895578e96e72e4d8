//! What contact costs: with 30% of Hockey's players in a crush, every promise must hold at 85% of the load that
//! the same servers hold without contact.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use super::line;

pub const NAME: &str = "load";
const CLUSTER: [&str; 2] = ["--servers=4", "--views=4"];
/// A thousand players have under 4 m² each in this square, so every offer is full.
const SIDE_MM: u32 = 60_000;
const PERCENT_IN_CONTACT: u32 = 30;
const PERCENT_OF_CAPACITY: u32 = 85;

/// `lab` gives a command that runs `hockey-lab`. Returns whether it passed, and its figures.
pub fn measure(lab: impl Fn() -> Command, root: &Path, report: &Path) -> Result<(bool, String)> {
    let run = |arguments: &[&str], percent: u32| {
        let world = report.with_extension(format!("world-{percent}"));
        fs::write(&world, format!("{SIDE_MM} {percent}"))?;
        let mut lab = lab();
        lab.current_dir(root).args(arguments).args(CLUSTER).arg("--world").arg(world);
        let output = lab.arg("--report").arg(report).output().context("cannot start the lab")?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        fs::write(report.with_extension(format!("{percent}.log")), &printed)?;
        anyhow::Ok(printed)
    };
    let printed = run(&["capacity"], 0)?;
    let capacity = printed.lines().find_map(|it| it.split_once(" sessions on ")?.0.parse().ok());
    let capacity: u32 = capacity.filter(|it| *it > 0).context("no load holds without contact")?;

    // As a probe of that search is run.
    let sessions = format!("--sessions={}", capacity * PERCENT_OF_CAPACITY / 100);
    let probe = ["trial", "testing/lab/src/capacity.toml", "--admit=everyone", "--no-trace"];
    fs::remove_file(report)?;
    run(&[&probe[..], &["--quiet", &sessions]].concat(), PERCENT_IN_CONTACT)?;
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(report).context("it broke off: see its log")?)?;
    let passed =
        report["passed"] == true && report["sessions_joined"] == report["sessions_offered"];
    Ok((passed, format!("{capacity} hold without contact; with it, {}", line::of(&report))))
}
