//! A build of the server and the lab that the compiler lays out from a profile of short trials.

use std::path::{PathBuf, absolute};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::tools::passes;
use crate::web::target_dir;

const MANIFEST: &str = "games/skyreach/bin/Cargo.toml";
const SCENARIO: &str = "testing/lab/src/capacity.toml";
/// What no trial runs is compiled for size, so each path has one.
const PATHS: [&str; 3] = ["--bundled", "--relays 2 --bundle-wait-us 4000", ""];
const PATHS_FOR_ROOT: [&str; 2] = ["--io xdp", "--relays 2 --relay-io xdp"];
/// A mapped file has no room for a profile of values.
const COUNTS_ONLY: &str = "-Cllvm-args=-disable-vp";

#[derive(clap::Args)]
pub struct Args {
    /// The Cargo.toml of the package that has a game's server and lab, in any workspace.
    #[arg(long, requires = "server")]
    manifest_path: Option<PathBuf>,
    /// The name of that server's program. The lab's is the same with `-lab`.
    #[arg(long)]
    server: Option<String>,
    /// What the trials play. The closer it is to real play, the better.
    #[arg(long)]
    scenario: Option<PathBuf>,
    /// The game's world file, if it needs one.
    #[arg(long)]
    world: Option<PathBuf>,
}

pub fn build(shell: &Shell, args: &Args) -> Result<()> {
    // The user's paths count from where the user is, and ours from the project's root.
    let given = |path: &Option<PathBuf>| path.as_ref().map(absolute).transpose();
    let manifest = given(&args.manifest_path)?.unwrap_or(MANIFEST.into());
    let scenario = given(&args.scenario)?.unwrap_or(SCENARIO.into());
    let world =
        &Vec::from_iter(given(&args.world)?.into_iter().flat_map(|it| ["--world".into(), it]));
    let server = args.server.as_deref().unwrap_or("surefoot");
    let lab_name = &format!("{server}-lab");
    let out = target_dir(shell).join("pgo");
    let (counts, profile) = (out.join("counts"), out.join("counts.profdata"));
    let host = cmd!(shell, "rustc --print host-tuple").read()?;
    let built = out.join(&host).join("release");
    let compile = |flags: &[&str]| {
        // Naming the target keeps the flags away from build scripts and macros.
        cmd!(
            shell,
            "cargo build --release --manifest-path {manifest} --target {host} --target-dir {out}"
        )
        .args(["--bin", server, "--bin", lab_name])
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
    let (lab, is_root) = (built.join(lab_name), passes(shell, "test $(id -u) = 0"));
    // One generator, because threads that share counters slow each other to a crawl.
    for path in PATHS.iter().chain(PATHS_FOR_ROOT.iter().filter(|_| is_root)) {
        let path = path.split_whitespace();
        cmd!(shell, "{lab} trial {scenario} --sessions 800 --generators 1 {path...} {world...}")
            .args(["--rigour", "safety", "--quiet"])
            .env("LLVM_PROFILE_FILE", counts.join("%p-%m%c.profraw"))
            .run()?;
    }
    cmd!(shell, "{merger} merge --output {profile} {counts}").run()?;
    shell.remove_path(&counts)?;

    compile(&[&format!("-Cprofile-use={}", profile.display()), COUNTS_ONLY])?;
    for program in [server, lab_name] {
        shell.copy_file(built.join(program), &out)?;
        println!("{}", out.join(program).display());
    }
    Ok(())
}
