//! Runs the lab as a user would.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

/// Everyone has joined a second before the first fault, which tests put at 2 s or later.
const PREAMBLE: &str = "measure_from_s = 1\ndefaults = { join_s = [0, 1] }\n";

/// A directory for a trial's files.
pub struct Bench {
    directory: TempDir,
}

/// A trial's report.
pub struct Report(Value);

impl Bench {
    pub fn new() -> Bench {
        Bench { directory: TempDir::new().unwrap() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// `surefoot-lab` with these arguments, in the bench's directory.
    pub fn lab(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_surefoot-lab"));
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.env("TMPDIR", self.directory.path());
        command
    }

    pub fn write_scenario(&self, scenario: &str) {
        std::fs::write(self.path("scenario.toml"), format!("{PREAMBLE}{scenario}")).unwrap();
    }

    /// A trial of 60 sessions on 4 servers, unless `flags` say otherwise.
    pub fn trial_command(&self, flags: &str, scenario: &str) -> Command {
        self.write_scenario(scenario);
        let sessions = if flags.contains("--sessions") { "" } else { "--sessions 60" };
        self.lab(&format!(
            "trial scenario.toml {sessions} --report report.json --rigour safety_and_pause \
             --no-pin {flags}"
        ))
    }

    /// Runs a trial that must pass.
    pub fn trial(&self, flags: &str, scenario: &str) -> Report {
        run(&mut self.trial_command(flags, scenario), 0);
        Report::read(&self.path("report.json"))
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        // A failed test leaves its scenario, its report and the servers' logs.
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

/// Runs a trial that must pass, on a bench of its own.
pub fn trial(flags: &str, scenario: &str) -> Report {
    Bench::new().trial(flags, scenario)
}

/// Runs a command that must exit with `code`, and gives all that it printed.
pub fn run(command: &mut Command, code: i32) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let printed = String::from_utf8_lossy(&[stderr, stdout].concat()).into_owned();
    println!("{printed}");
    assert_eq!(status.code(), Some(code), "{command:?}");
    printed
}

impl Report {
    /// Reads one that has passed.
    pub fn read(file: &Path) -> Report {
        let report = Report(serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap());
        assert_eq!(report.0["passed"], true);
        assert_eq!(
            report.get("/violations")
                + report.get("/sessions_lost")
                + report.get("/sessions_unanswered"),
            0.0
        );
        assert!(report.get("/states_checked") > 0.0);
        report
    }

    /// The number at a JSON pointer.
    pub fn get(&self, pointer: &str) -> f64 {
        self.0.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer}"))
    }

    /// A figure of the fault with this index.
    pub fn fault(&self, index: usize, key: &str) -> f64 {
        self.get(&format!("/faults/{index}/{key}"))
    }

    /// A figure of the cluster in the last second that the lab watched it.
    pub fn at_the_end(&self, key: &str) -> f64 {
        let last = self.0["cluster_seconds"].as_array().unwrap().len() - 1;
        self.get(&format!("/cluster_seconds/{last}/{key}"))
    }

    /// The fault hit somebody, and cost them nothing but a pause within the limit.
    #[track_caller]
    pub fn assert_played_through(&self, index: usize) {
        assert!(self.fault(index, "victims") > 0.0);
        assert!(self.fault(index, "pause_max_ms") <= 2_000.0);
        assert_eq!(self.fault(index, "inputs_dropped"), 0.0);
        assert_eq!(self.fault(index, "corrections"), 0.0);
    }

    /// Every session was read back in the end, with nobody told of a loss.
    #[track_caller]
    pub fn assert_nothing_lost(&self) {
        assert_eq!(self.get("/sessions_stalled"), 0.0);
        assert_eq!(self.get("/progress_lost"), 0.0);
    }
}
