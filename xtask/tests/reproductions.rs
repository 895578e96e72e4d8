//! Gives nextest one test for each script in `testing/reproductions`, whose README has the rules.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};
use xshell::{Shell, cmd};

const TRIES: usize = 3;
/// In a script's text, it says that a right outcome proves nothing.
const SHOWS_BY_CHANCE: &str = "It shows only in some runs.";

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Right,
    Bug,
    Undecided,
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn run(script: &Path) -> Result<Outcome, Failed> {
    let (shell, test) = (Shell::new()?, std::env::current_exe()?);
    let (dir, programs) = (shell.create_temp_dir()?, test.ancestors().nth(2).unwrap());
    // PostgreSQL runs as another user.
    fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o1777))?;
    shell.change_dir(dir.path());
    let python = cmd!(shell, "python3 -B {script} {programs}").env("TMPDIR", dir.path());
    let mut python = Command::from(python.env("SUREFOOT_CHECKOUT", root()));
    let packages = std::env::var_os("STUDIO").map(|it| Path::new(&it).join("surefoot-sdk"));
    python.envs(packages.map(|it| ("SUREFOOT_PACKAGES", it))).env_remove("CARGO_TARGET_DIR");
    let errors = dir.path().join("errors");
    let ended = python.stderr(fs::File::create(&errors)?).status()?;
    let errors = String::from_utf8_lossy(&fs::read(errors)?).into_owned();
    eprint!("{errors}");
    Ok(match ended.code() {
        Some(0) => Outcome::Right,
        // Python also exits with 1 when the script itself fails.
        Some(1) if !errors.contains("Traceback") => Outcome::Bug,
        _ => Outcome::Undecided,
    })
}

fn expect_bug(bug: &str, script: &Path) -> Result<(), Failed> {
    let tries = if fs::read_to_string(script)?.contains(SHOWS_BY_CHANCE) { 1 } else { TRIES };
    let mut right = 0;
    for _ in 0..tries {
        match run(script)? {
            Outcome::Bug => {
                println!("known issue {bug} has shown");
                return Ok(());
            }
            Outcome::Right => right += 1,
            Outcome::Undecided => {}
        }
    }
    println!("known issue {bug} has not shown: {right} of {tries} runs were right");
    if right < TRIES { Ok(()) } else { Err("its page calls the bug open, but it is gone".into()) }
}

/// Only a run that could not set up its situation is repeated.
fn expect_right(script: &Path) -> Result<(), Failed> {
    for _ in 0..TRIES {
        match run(script)? {
            Outcome::Right => return Ok(()),
            Outcome::Bug => return Err("the bug is back".into()),
            Outcome::Undecided => {}
        }
    }
    Err("the script could not tell".into())
}

fn trial(script: PathBuf) -> Option<Trial> {
    let bug = script.file_name()?.to_str()?.strip_suffix(".py")?.to_owned();
    let page = fs::read_to_string(root().join(format!("journal/bugs/{bug}.md"))).ok()?;
    let is_mended = page.split("\n\n").nth(1)?.starts_with("Mended");
    let name = format!("{}::{bug}", script.parent()?.file_name()?.display());
    let test = move || if is_mended { expect_right(&script) } else { expect_bug(&bug, &script) };
    Some(Trial::test(name, test))
}

fn main() -> ExitCode {
    let files = ignore::Walk::new(root().join("testing/reproductions"));
    let trials = files.filter_map(|it| trial(it.unwrap().into_path())).collect();
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
