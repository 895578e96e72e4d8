//! `cargo surefoot release`: a server and a lab that the compiler lays out from a profile of short trials.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

/// What no trial runs is compiled for size, so each path has one.
const PATHS: [&str; 3] = ["--bundled --lean 0.9", "--relays 2 --bundle-wait-us 4000", ""];
const PATHS_FOR_ROOT: [&str; 2] = ["--io xdp --servers 3 --workers 2", "--relays 2 --relay-io xdp"];
/// A mapped file has no room for a profile of values.
const COUNTS_ONLY: &str = "-Cllvm-args=-disable-vp";

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// The Cargo.toml of the package that has the game's server and lab.
    #[arg(long, value_name = "FILE", default_value = "bin/Cargo.toml")]
    manifest_path: PathBuf,
    /// The server's program. The lab's is the same with `-lab` [default: the first such pair]
    #[arg(long, value_name = "NAME")]
    server: Option<String>,
    /// What the trials play [default: a mix of home networks and frame rates, with a kill]
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// The game's world file, if it needs one.
    #[arg(long, value_name = "FILE")]
    world: Option<PathBuf>,
}

pub fn build(args: &Args) -> Result<()> {
    let (shell, manifest) = (Shell::new()?, &args.manifest_path);
    ensure!(manifest.exists(), "run this in a game's directory, or give --manifest-path");
    let (server, out) = &read_package(&shell, args)?;
    let lab = &format!("{server}-lab");
    let (counts, profile) = (out.join("counts"), out.join("counts.profdata"));
    let host = cmd!(shell, "rustc --print host-tuple").read()?;
    let built = out.join(&host).join("release");
    let compile = |flags: &[&str]| {
        // Naming the target keeps the flags away from build scripts and macros.
        cmd!(shell, "cargo build --release --manifest-path {manifest} --bin {server} --bin {lab}")
            .args(["--target", &host, "--target-dir"])
            .arg(out)
            .env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"))
            .run()
    };
    let merger = cmd!(shell, "rustc --print target-libdir").read()? + "/../bin/llvm-profdata";
    if !shell.path_exists(&merger) {
        cmd!(shell, "rustup component add llvm-tools").run().context("it needs llvm-profdata")?;
    }
    let given = args.scenario.as_ref().map(|file| shell.read_binary_file(file)).transpose()?;
    let scenario = out.join("training.toml");
    shell.write_file(&scenario, given.as_deref().unwrap_or(include_bytes!("training.toml")))?;

    // Trials end by killing their servers, so the counts are kept in mapped files: that is `%c`.
    compile(&["-Cprofile-generate", "-Cllvm-args=-runtime-counter-relocation", COUNTS_ONLY])?;
    shell.remove_path(&counts)?;
    let is_root = cmd!(shell, "id -u").read()? == "0";
    // One generator, because threads that share counters slow each other to a crawl.
    for path in PATHS.iter().chain(PATHS_FOR_ROOT.iter().filter(|_| is_root)) {
        cmd!(shell, "{built}/{lab} trial {scenario} --sessions 800 --generators 1")
            .args(["--rigour", "safety", "--quiet"])
            .args(path.split_whitespace())
            .args(args.world.iter().flat_map(|file| ["--world".as_ref(), file.as_os_str()]))
            .env("LLVM_PROFILE_FILE", counts.join("%p-%m%c.profraw"))
            .run()?;
    }
    cmd!(shell, "{merger} merge --output {profile} {counts}").run()?;
    shell.remove_path(&counts)?;

    compile(&[&format!("-Cprofile-use={}", profile.display()), COUNTS_ONLY])?;
    for program in [server, lab] {
        shell.copy_file(built.join(program), out)?;
        println!("{}", out.join(program).display());
    }
    Ok(())
}

/// The server's name, and the directory to build in.
fn read_package(shell: &Shell, args: &Args) -> Result<(String, PathBuf)> {
    let manifest = args.manifest_path.canonicalize()?;
    let metadata =
        cmd!(shell, "cargo metadata --no-deps --format-version=1 --manifest-path {manifest}");
    let metadata: Value = serde_json::from_str(&metadata.read()?)?;
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default().into_iter();
    let server = list(&metadata["packages"])
        .filter(|package| package["manifest_path"].as_str() == manifest.to_str())
        .flat_map(|package| list(&package["targets"]))
        .find_map(|target| Some(target["name"].as_str()?.strip_suffix("-lab")?.to_owned()));
    let target = metadata["target_directory"].as_str().context("Cargo names no directory")?;
    let server = args
        .server
        .clone()
        .or(server)
        .context("that package has no program whose name ends in `-lab`")?;
    Ok((server, Path::new(target).join("pgo")))
}
