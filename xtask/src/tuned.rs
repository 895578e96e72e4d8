//! A build of the server and the lab that the compiler lays out from a profile of short trials.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::tools::passes;
use crate::web::target_dir;

const PROGRAMS: [&str; 2] = ["surefoot", "surefoot-lab"];
const SCENARIO: &str = "testing/lab/src/capacity.toml";
/// What no trial runs is compiled for size, so each path has one.
const PATHS: [&str; 3] = ["--bundled", "--relays 2 --bundle-wait-us 4000", ""];
const PATHS_FOR_ROOT: [&str; 2] = ["--io xdp", "--relays 2 --relay-io xdp"];
/// A mapped file has no room for a profile of values.
const COUNTS_ONLY: &str = "-Cllvm-args=-disable-vp";

pub fn build(shell: &Shell) -> Result<()> {
    let out = target_dir(shell).join("tuned");
    let (counts, profile) = (out.join("counts"), out.join("counts.profdata"));
    let host = cmd!(shell, "rustc --print host-tuple").read()?;
    let built = out.join(&host).join("release");
    let compile = |flags: &[&str]| {
        // Naming the target keeps the flags away from build scripts and macros.
        cmd!(shell, "cargo build --release -p skyreach-bin --target {host} --target-dir {out}")
            .env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"))
            .run()
    };
    let merger = cmd!(shell, "rustc --print target-libdir").read()? + "/../bin/llvm-profdata";
    if !shell.path_exists(&merger) {
        cmd!(shell, "rustup component add llvm-tools").run().context("it needs llvm-profdata")?;
    }

    // Trials end by killing their servers, so the counts are kept in mapped files: that is `%c`.
    compile(&["-Cprofile-generate", "-Cllvm-args=-runtime-counter-relocation", COUNTS_ONLY])?;
    shell.remove_path(&counts)?;
    let (lab, is_root) = (built.join("surefoot-lab"), passes(shell, "test $(id -u) = 0"));
    // One generator, because threads that share counters slow each other to a crawl.
    for path in PATHS.iter().chain(PATHS_FOR_ROOT.iter().filter(|_| is_root)) {
        let path = path.split_whitespace();
        cmd!(shell, "{lab} trial {SCENARIO} --sessions 800 --generators 1 {path...}")
            .args(["--rigour", "safety", "--quiet"])
            .env("LLVM_PROFILE_FILE", counts.join("%p-%m%c.profraw"))
            .ignore_stdout()
            .run()?;
    }
    cmd!(shell, "{merger} merge --output {profile} {counts}").run()?;
    shell.remove_path(&counts)?;

    compile(&[&format!("-Cprofile-use={}", profile.display()), COUNTS_ONLY])?;
    for program in PROGRAMS {
        shell.copy_file(built.join(program), &out)?;
        println!("{}", out.join(program).display());
    }
    Ok(())
}
