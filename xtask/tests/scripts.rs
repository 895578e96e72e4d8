//! Gives nextest one test for each file of tests in JavaScript, so that they share its pool.

use std::path::Path;
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Trial};

const DIRECTORIES: [&str; 2] = ["sdk/tests", "web/tests"];

fn main() -> ExitCode {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let mut trials = Vec::new();
    for directory in DIRECTORIES {
        for entry in root.join(directory).read_dir().unwrap() {
            let file = entry.unwrap().path();
            let Some(name) = file.file_name().unwrap().to_str().unwrap().strip_suffix(".test.js")
            else {
                continue;
            };
            trials.push(Trial::test(format!("{directory}/{name}"), move || {
                let status =
                    Command::new("node").arg("--test").arg(file).current_dir(root).status()?;
                if status.success() { Ok(()) } else { Err(status.into()) }
            }));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
