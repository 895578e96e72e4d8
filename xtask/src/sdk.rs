//! `cargo xtask test-sdk`: the slow checks of what a studio installs, in engines and on other systems.
//!
//! All the builds run at once, each in a target directory of its own. The tests that play against
//! the clock run after them, one at a time.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::steps::{Steps, command};
use crate::{tools, web};

/// Debian packages, each with a shell test for whether the machine has what it provides.
const PACKAGES: [(&str, &str); 10] = [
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
const WINDOWS: &str = "x86_64-pc-windows-gnu";
const ARM: &str = "aarch64-unknown-linux-gnu";

/// Each is a script's name, and its commands. `$SDK` is where they may leave things.
const BUILDS: [(&str, &str); 5] = [
    (
        "programs and API docs",
        "cargo build --workspace --lib --bins --examples
         RUSTDOCFLAGS=--deny=warnings cargo doc --workspace --lib --no-deps --all-features",
    ),
    (
        "Walker against wasm, and a planted cos",
        "cd games/walker; export CARGO_TARGET_DIR=$SDK/walker
         cargo fmt --check -p walker -p walker-bin
         cargo build --release --workspace
         cargo test --release --workspace --test determinism --features planted-cos wasm
         cargo test --release --workspace --test determinism",
    ),
    (
        "Bevy plugin",
        "cd sdk/bevy; export CARGO_TARGET_DIR=$SDK/bevy
         cargo fmt --check
         cargo build --example headless
         cargo clippy --all-targets --features window -- --deny warnings",
    ),
    ("release server", "cargo build --release --package skyreach-bin --bin surefoot"),
    (
        "TypeScript and Kubernetes' schemas",
        "npm --prefix sdk/tests ci --no-audit --no-fund
         python3 -m venv $SDK/python
         $SDK/python/bin/pip install --quiet kubernetes-validate==1.37.0",
    ),
];

/// Each game's test holds the hash of its states to a constant, which was taken on x86-64 Linux.
const CROSS_BUILD: &str = "export CARGO_TARGET_DIR=$SDK/$TARGET
    cargo build --release --target $TARGET --package puck-c --package surefoot-c
    cargo test --release --target $TARGET --package skyreach --test determinism
    cd games/walker
    cargo test --release --target $TARGET --test determinism known_hash";

/// Two files include the header, and the one that calls `<math.h>` does not. The last program first
/// takes `fma` and `fmaf` from the static library, with which the header's must not clash.
/// The header must also compile with flags that those definitions could trip over.
const MINGW_MATH: &str = r#"cc sdk/tests/math.c -lm -o $SDK/math
    $SDK/math > $SDK/math.txt
    library=$SDK/x86_64-pc-windows-gnu/x86_64-pc-windows-gnu/release/libsurefoot_c.a
    for first in -O0 -O2 "-u fma -u fmaf $library -lntdll -lws2_32 -luserenv -ldbghelp -lbcrypt"; do
        x86_64-w64-mingw32-gcc $first -Isdk/c/include sdk/tests/math.c sdk/examples/rover.c \
            -x c sdk/c/include/surefoot.h -o $SDK/math.exe
        wine $SDK/math.exe | diff --strip-trailing-cr $SDK/math.txt -
    done
    for flag in -Wfloat-equal -Wdeclaration-after-statement -mgeneral-regs-only; do
        x86_64-w64-mingw32-gcc $flag -Werror -include sdk/c/include/surefoot.h \
            -c -x c /dev/null -o $SDK/header.o
    done"#;

/// Files in `sdk/tests`.
const TESTS: [&str; 4] = ["new-game", "physics", "clients", "image"];

pub fn test(shell: &Shell) -> Result<()> {
    tools::install_missing(shell, &PACKAGES)?;
    tools::install_components(shell)?;
    cmd!(shell, "rustup target add wasm32-unknown-unknown {WINDOWS} {ARM}").run()?;
    web::prepare_tests(shell)?;

    let sdk = shell.create_dir(web::target_dir(shell).join("sdk"))?;
    shell.set_var("SDK", &sdk);
    shell.set_var("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER", "aarch64-linux-gnu-gcc");
    shell.set_var("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER", "qemu-aarch64");
    shell.set_var("QEMU_LD_PREFIX", "/usr/aarch64-linux-gnu");
    shell.set_var("CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER", "wine");
    shell.set_var("WINEPREFIX", sdk.join("wine"));
    shell.set_var("WINEDEBUG", "-all,err+module");
    shell.set_var("WINEPATH", &sdk);
    let dll = sdk.join("bcryptprimitives.dll");
    cmd!(shell, "x86_64-w64-mingw32-gcc -shared sdk/tests/bcryptprimitives.c -o {dll}").run()?;

    let mut steps = Steps::new(shell, "test-sdk-logs")?;
    let builds = BUILDS.map(|(name, script)| (name, command(shell, script)));
    let cross = [("Windows build and hashes", WINDOWS), ("ARM build and hashes", ARM)];
    let cross = cross
        .map(|(name, target)| (name, command(shell, &format!("TARGET={target}\n{CROSS_BUILD}"))));
    steps.run_together(builds.into_iter().chain(cross))?;
    steps.run("floating point in C", command(shell, MINGW_MATH))?;
    for name in TESTS {
        let line = format!("node --test sdk/tests/{name}.test.js");
        steps.run(&format!("sdk/tests/{name}"), command(shell, &line))?;
    }
    steps.finish()
}
