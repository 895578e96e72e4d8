//! Runs a whole suite of the lab's trials at full size, and prints one line for each.

mod contact_load;
mod crowd;
mod ferry;
mod full_server;
mod line;
mod suites;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use self::suites::{FERRY, Suite, Trial};

const FERRY_PAGE: &str = "trials/page";

#[derive(clap::Args)]
pub struct Args {
    suite: Suite,
    /// Run only the trials whose names begin with one of these.
    only: Vec<String>,
    /// The sessions that `surefoot-lab capacity --servers 6` holds on this machine.
    #[arg(long, value_name = "N", default_value_t = 4_500)]
    capacity: u32,
    /// The cores for one trial, as `taskset` takes them: 16 are enough for all. Repeat it to run several
    /// trials at once [default: all]
    #[arg(long, value_name = "LIST")]
    cores: Vec<String>,
    /// Replaces each scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Plays `full-server` with 2,000 players on four cores, which shows only that it runs.
    #[arg(long)]
    rehearse: bool,
}

pub fn run(shell: &Shell, args: &Args) -> Result<()> {
    let is_full_server = matches!(args.suite, Suite::FullServer);
    ensure!(is_full_server || !args.rehearse, "only full-server can be rehearsed");
    let has_cores = thread::available_parallelism()?.get() >= full_server::CORES;
    ensure!(has_cores || args.rehearse || !is_full_server, "it takes 32 cores: try --rehearse");
    let has_patches = matches!(args.suite, Suite::Patch | Suite::TwoCrashes);
    let features = has_patches.then_some("--features=test-servers");
    let is_world = matches!(args.suite, Suite::World | Suite::Scaling);
    let is_contact = matches!(args.suite, Suite::Contact);
    let programs = match () {
        () if is_world => "puck-bin --bins --examples",
        () if is_contact => "hockey-bin --bins --examples",
        () => "skyreach-bin",
    };
    let programs = programs.split(' ');
    cmd!(shell, "cargo build --quiet --release -p {programs...} {features...}").quiet().run()?;
    let root = shell.current_dir();
    let target = root.join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
    let must_fill = matches!(args.suite, Suite::Zones | Suite::TwoCrashes);
    let lab =
        Lab { root, target, seed: args.seed, must_fill, is_world, is_contact, is_full_server };
    shell.create_dir(lab.target.join("trials"))?;

    let mut trials = args.suite.trials(args.capacity, args.rehearse);
    trials.retain(|it| args.only.is_empty() || args.only.iter().any(|to| it.name.starts_with(to)));
    let count = trials.len();
    ensure!(count > 0, "the suite has no such trial");
    if trials.iter().any(|it| it.name == FERRY) {
        ferry::build_page(shell, &lab.target.join(FERRY_PAGE))?;
    }
    let queue = Mutex::new(trials.into_iter());
    let lane = |cores: Option<&String>| {
        let trials = std::iter::from_fn(|| queue.lock().ok()?.next());
        trials.filter(|trial| lab.show(trial, cores)).count()
    };
    let passed: usize = match args.cores.as_slice() {
        [] => lane(None),
        lists => thread::scope(|scope| {
            let lanes: Vec<_> = lists.iter().map(|it| scope.spawn(|| lane(Some(it)))).collect();
            lanes.into_iter().filter_map(|lane| lane.join().ok()).sum()
        }),
    };
    println!("{passed} of {count} passed; reports are in {}", lab.target.join("trials").display());
    ensure!(passed == count, "not every trial passed");
    Ok(())
}

struct Lab {
    root: PathBuf,
    target: PathBuf,
    seed: Option<u64>,
    /// Whether a trial counts only if the servers turned some players away.
    must_fill: bool,
    is_world: bool,
    is_contact: bool,
    is_full_server: bool,
}

impl Lab {
    /// Says whether the trial passed.
    fn show(&self, trial: &Trial, cores: Option<&String>) -> bool {
        let file = self.target.join("trials").join(&trial.name).with_extension("json");
        let (passed, figures) = match self.play(trial, cores, &file) {
            Ok(report) if report["line"].is_string() => {
                (report["passed"] == true, report["line"].as_str().unwrap_or_default().into())
            }
            Ok(report) if self.must_fill && report["joins_refused"] == 0 => {
                (false, format!("{}; nobody was refused: raise --capacity", line::of(&report)))
            }
            Ok(report) if self.is_full_server => {
                let (line, misses) = (line::of(&report), full_server::misses(&report));
                let passed = report["passed"] == true && misses.is_empty();
                (passed, misses.iter().fold(line, |line, miss| format!("{line}; {miss}")))
            }
            Ok(report) if trial.name.starts_with("crowd-") => {
                let line = format!("{}, {}", crowd::line(&report), line::of(&report));
                let misses = crowd::misses(&trial.name, &report);
                let passed = report["passed"] == true && misses.is_empty();
                (passed, misses.iter().fold(line, |line, miss| format!("{line}; {miss}")))
            }
            Ok(report) if line::has_slow_rewinds(&report) => (false, line::of(&report)),
            Ok(report) if line::has_late_figures(&report) => (false, line::of(&report)),
            // A door that is dated ahead must make no player jump.
            Ok(report) if self.is_world && report["corrections"] != 0 => (false, line::of(&report)),
            Ok(report) => (report["passed"] == true, line::of(&report)),
            Err(error) => (false, format!("{error:#}")),
        };
        println!("{} {}: {figures}", if passed { "ok  " } else { "FAIL" }, trial.name);
        passed
    }

    fn play(
        &self,
        trial: &Trial,
        cores: Option<&String>,
        file: &Path,
    ) -> Result<serde_json::Value> {
        if trial.name == FERRY {
            let [server, page] = ["release/puck", FERRY_PAGE].map(|it| self.target.join(it));
            let (passed, line) = ferry::ride(&self.root, &server, &page)?;
            return Ok(serde_json::json!({ "passed": passed, "line": line }));
        }
        let pinned = |program: &str| {
            let program = self.target.join("release").join(program);
            let mut command =
                Command::new(cores.map_or(program.as_path(), |_| Path::new("taskset")));
            if let Some(cores) = cores {
                command.args(["-c", cores]).arg(&program);
            }
            command
        };
        if self.is_contact && trial.name == contact_load::NAME {
            let (passed, line) = contact_load::measure(|| pinned("hockey-lab"), &self.root, file)?;
            return Ok(serde_json::json!({ "passed": passed, "line": line }));
        }
        let mut command = pinned(if self.is_contact {
            "examples/contact_trial"
        } else if trial.is_patch() {
            "surefoot-next-lab"
        } else if self.is_world {
            "puck-lab"
        } else {
            "surefoot-lab"
        });
        if self.is_contact {
            let output = command.arg(&trial.name).output().context("cannot start the trial")?;
            fs::write(file.with_extension("log"), &output.stderr)?;
            let line = String::from_utf8_lossy(&output.stdout);
            ensure!(matches!(output.status.code(), Some(0 | 1)), "it broke off: see its log");
            return Ok(
                serde_json::json!({ "passed": output.status.success(), "line": line.trim() }),
            );
        }
        if !trial.is_patch() {
            command.arg("trial").arg(self.root.join(format!("scenarios/{}.toml", trial.scenario)));
            command.arg("--quiet").args(self.seed.map(|seed| format!("--seed={seed}")));
        }
        command.args((!trial.flags.contains("--servers")).then_some("--servers=6"));
        let (flags, backend) = trial.flags.split_once(" --backend ").unwrap_or((&trial.flags, ""));
        command.args(flags.split_whitespace());
        if !backend.is_empty() {
            let program = self.target.join("release/examples/world_trial");
            command.arg(format!("--backend={program:?} {backend}"));
        }
        command.arg("--report").arg(file);
        let output = command.output().context("cannot start the lab")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(matches!(output.status.code(), Some(0 | 1)), "{}", complaint.trim());
        Ok(serde_json::from_slice(&fs::read(file)?)?)
    }
}
