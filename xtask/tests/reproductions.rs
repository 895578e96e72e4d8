//! Gives nextest one test for each script in `testing/reproductions`, whose README has the rules.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};
use xshell::{Shell, cmd};

const SCRIPTS: &str = "testing/reproductions";
const TRIES: usize = 3;
/// A script that runs for longer is ended, and has shown nothing.
const TIME_LIMIT: &str = "15m";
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
    let programs = test.ancestors().find(|it| it.join("build").is_dir()).unwrap();
    let dir = shell.create_temp_dir()?;
    // PostgreSQL runs as another user.
    fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o1777))?;
    shell.change_dir(dir.path());
    shell.set_var("TMPDIR", dir.path());
    let limit = ["--foreground", "--signal=INT", "--kill-after=10", TIME_LIMIT];
    let python = cmd!(shell, "timeout {limit...} python3 -B {script} {programs}");
    let mut python = Command::from(python);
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
    let is_by_chance = fs::read_to_string(script)?.contains(SHOWS_BY_CHANCE);
    for _ in 0..TRIES {
        match run(script)? {
            Outcome::Bug => println!("known issue {bug} has shown"),
            Outcome::Right if is_by_chance => println!("known issue {bug} has not shown this time"),
            Outcome::Right => continue,
            Outcome::Undecided => println!("not run: the script of {bug}, which could not tell"),
        }
        return Ok(());
    }
    Err("its page calls the bug open, but it is gone".into())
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

fn bug_of(script: &Path) -> String {
    script.file_stem().unwrap().display().to_string()
}

fn page_of(script: &Path) -> PathBuf {
    root().join(format!("journal/bugs/{}.md", bug_of(script)))
}

fn trial(script: PathBuf) -> Trial {
    let bug = bug_of(&script);
    // With its folder, by which nextest gives it cores.
    let name = script.strip_prefix(root().join(SCRIPTS)).unwrap().with_extension("");
    Trial::test(name.display().to_string(), move || {
        let page = fs::read_to_string(page_of(&script))?;
        let is_mended = page.split("\n\n").nth(1).is_some_and(|it| it.starts_with("Mended"));
        if is_mended { expect_right(&script) } else { expect_bug(&bug, &script) }
    })
}

fn main() -> ExitCode {
    let files = ignore::Walk::new(root().join(SCRIPTS));
    // The name of a module, such as the kit, cannot have a hyphen.
    let is_script =
        |it: &PathBuf| it.extension() == Some("py".as_ref()) && bug_of(it).contains('-');
    let scripts = Vec::from_iter(files.map(|it| it.unwrap().into_path()).filter(is_script));
    let missing = Vec::from_iter(scripts.iter().map(|it| page_of(it)).filter(|it| !it.exists()));
    let mut trials = vec![Trial::test("every_script_has_a_page", move || {
        if missing.is_empty() { Ok(()) } else { Err(format!("there is no {missing:?}").into()) }
    })];
    trials.extend(scripts.into_iter().map(trial));
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
