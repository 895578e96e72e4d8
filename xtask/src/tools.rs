//! What the tests need beyond Rust, and how to get it.

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

/// Debian packages, each with a shell test for whether the machine has what it provides.
const PACKAGES: [(&str, &str); 31] = [
    ("etcd-server", "command -v etcd"),
    ("etcd-client", "command -v etcdctl"),
    ("postgresql", "command -v postgres || ls /usr/lib/postgresql/*/bin/postgres"),
    ("python3-psycopg2", "/usr/bin/python3 -c 'import psycopg2'"),
    ("dpdk-dev", "command -v dpdk-testpmd"),
    (
        "^librte-net-memif[0-9]+$",
        "find /usr/lib* /usr/local/lib* -name 'librte_net_memif.so*' | grep .",
    ),
    ("nftables", "command -v nft"),
    ("iproute2", "command -v ip"),
    ("util-linux", "command -v unshare && command -v setpriv && command -v fsfreeze"),
    ("e2fsprogs", "command -v mkfs.ext4"),
    ("g++", "command -v cc && command -v c++"),
    ("prometheus", "command -v prometheus && command -v promtool"),
    ("systemd", "command -v systemd-analyze"),
    ("valgrind", "command -v valgrind"),
    ("libfaketime", "find /usr/lib* -maxdepth 3 -name libfaketimeMT.so.1 | grep ."),
    ("strace", "command -v strace"),
    ("procps", "command -v sysctl"),
    ("openssl", "command -v openssl"),
    ("golang-go", "command -v go"),
    ("chromium", HAS_CHROMIUM),
    ("npm", "npm --version"),
    ("mono-mcs", "command -v mcs"),
    ("mono-runtime", "command -v mono"),
    ("gcc-mingw-w64-x86-64-win32", "command -v x86_64-w64-mingw32-gcc"),
    ("wine", "command -v wine"),
    ("wine64", "command -v wine"),
    ("gcc-aarch64-linux-gnu", "command -v aarch64-linux-gnu-gcc"),
    ("libc6-dev-arm64-cross", "test -e /usr/aarch64-linux-gnu/lib/libc.so"),
    ("qemu-user", "command -v qemu-aarch64"),
    ("buildah", "command -v buildah"),
    ("python3-venv", "python3 -c 'import ensurepip'"),
];

/// Browsers, Windows and 64-bit ARM, on all of which the clients are tested.
const TARGETS: [&str; 3] =
    ["wasm32-unknown-unknown", "x86_64-pc-windows-gnu", "aarch64-unknown-linux-gnu"];
pub const HAS_CHROMIUM: &str = "test -n \"$CHROMIUM\" || command -v chromium";

// Later releases of these two may need a newer compiler than the one in rust-toolchain.toml. They
// work for seconds, and an optimised build of either takes minutes.
pub const INSTALL_NEXTEST: &str = "unset CARGO_TARGET_DIR
    cargo nextest show-config version || CARGO_PROFILE_DEV_DEBUG=false \\
        cargo install --quiet --locked --debug --no-default-features cargo-nextest@0.9.154";
pub const INSTALL_DENY: &str = "unset CARGO_TARGET_DIR
    cargo deny --version || CARGO_PROFILE_DEV_DEBUG=false \\
        cargo install --quiet --locked --debug cargo-deny@0.22.3";
/// It maps Cargo's index into memory, and dies of SIGBUS if a build rewrites that meanwhile.
pub const CHECK_LICENCES: &str = "cargo fetch --quiet
    cargo deny --offline check licenses sources";

/// Debian 12's patroni loses commits on etcd's v3 API. This release does not, and is the last to take
/// a lease of under 20 s, which the lab's trials of a failover need.
const HAS_PATRONI: &str = "patroni --version | grep -x 'patroni 3.1.2'";
const INSTALL_PATRONI: &str =
    "/usr/bin/python3 -m venv --system-site-packages /opt/surefoot-patroni
    /opt/surefoot-patroni/bin/pip install --quiet 'patroni[etcd3]==3.1.2'
    ln -sf /opt/surefoot-patroni/bin/patroni /usr/local/bin/";

/// Installs whatever `cargo nextest run` lacks.
pub fn install(shell: &Shell) -> Result<()> {
    install_rust_parts(shell)?;
    install_system_parts(shell)?;
    Ok(cmd!(shell, "sh -e -c {INSTALL_NEXTEST}").quiet().ignore_stdout().run()?)
}

pub fn install_system_parts(shell: &Shell) -> Result<()> {
    install_missing(shell, &PACKAGES)?;
    if !passes(shell, HAS_PATRONI) {
        let runner = as_root(shell, INSTALL_PATRONI)?;
        cmd!(shell, "{runner} sh -e -c {INSTALL_PATRONI}").quiet().run()?;
    }
    Ok(())
}

pub fn install_missing(shell: &Shell, packages: &[(&str, &str)]) -> Result<()> {
    let missing: Vec<_> =
        packages.iter().filter(|(_, test)| !passes(shell, test)).map(|(name, _)| *name).collect();
    if missing.is_empty() { Ok(()) } else { install_packages(shell, &missing) }
}

pub fn install_rust_parts(shell: &Shell) -> Result<()> {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if !passes(shell, &format!("cargo {subcommand} --version")) {
            cmd!(shell, "rustup component add {component}").run()?;
        }
    }
    cmd!(shell, "rustup --quiet component add llvm-tools").run()?;
    Ok(cmd!(shell, "rustup --quiet target add {TARGETS...}").run()?)
}

pub fn install_packages(shell: &Shell, packages: &[&str]) -> Result<()> {
    let names = packages.join(" ");
    ensure!(passes(shell, "command -v apt-get"), "install your system's equivalents of: {names}");
    let runner = as_root(shell, &format!("apt-get install {names}"))?;
    let apt = ["DEBIAN_FRONTEND=noninteractive", "apt-get", "--yes", "--quiet=2"];
    cmd!(shell, "{runner} {apt...} update").run()?;
    cmd!(shell, "{runner} {apt...} install --no-install-recommends {packages...}")
        .ignore_stdout()
        .run()?;
    Ok(())
}

/// The program that runs a command as root. `what` is shown if that may ask for a password.
fn as_root(shell: &Shell, what: &str) -> Result<&'static str> {
    if passes(shell, "test $(id -u) = 0") {
        return Ok("env");
    }
    eprintln!("Installing needs root: {what}");
    ensure!(passes(shell, "command -v sudo"), "run that as root, then try again");
    Ok("sudo")
}

pub fn passes(shell: &Shell, test: &str) -> bool {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {test}");
    cmd!(shell, "sh -c {script}").quiet().ignore_stdout().ignore_stderr().run().is_ok()
}
