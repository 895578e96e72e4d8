//! What a studio installs, built for the tests in `sdk/tests`: the packages, the engines' bindings,
//! and the clients for other systems. `$SDK` is where the scripts may leave things.

use anyhow::Result;
use xshell::{Shell, TempDir};

use crate::web;

/// These need only Rust and a C compiler.
pub const BUILDS: [(&str, &str); 2] = [
    (
        "Walker's programs",
        "cd games/walker; export CARGO_TARGET_DIR=$SDK/walker
         cargo fmt --check -p walker -p walker-bin
         cargo build --profile quick --manifest-path bin/Cargo.toml",
    ),
    (
        "Bevy plugin",
        "cd sdk/bevy; export CARGO_TARGET_DIR=$SDK/bevy
         cargo fmt --check
         cargo build --example headless --example contact
         cargo clippy --all-targets --features window -- --deny warnings",
    ),
];

/// These need the system's packages too.
pub const BUILDS_WITH_PACKAGES: [(&str, &str); 5] = [
    ("a new game from the packages", NEW_GAME),
    (
        "Walker against wasm, and a planted cos",
        "cd games/walker; export CARGO_TARGET_DIR=$SDK/walker
         cargo test --release --test determinism --features planted-cos wasm
         cargo test --release --test determinism",
    ),
    ("Windows build, hashes and floating point", WINDOWS),
    ("ARM build and hashes", ARM),
    (
        "TypeScript and Kubernetes' schemas",
        "npm --prefix sdk/tests ci --no-audit --no-fund
         python3 -m venv $SDK/python
         $SDK/python/bin/pip install --quiet kubernetes-validate==1.37.0",
    ),
];

/// A new user's first commands, of which `new-game.test.js` runs the last. The program is installed
/// in `$STUDIO`, and not in the home of whoever runs the tests.
///
/// A second game has a rule that compilers have got wrong in release builds. Its own test holds each
/// native build to the right result, and the template's test holds the wasm to that build.
const NEW_GAME: &str = r#"repository=$PWD
    $XTASK package $STUDIO/surefoot-sdk > $STUDIO/printed
    unset CARGO_TARGET_DIR CARGO_INCREMENTAL
    export CARGO_INSTALL_ROOT=$STUDIO PATH=$STUDIO/bin:$PATH
    cd $STUDIO
    sh -e -c "$(grep 'cargo install ' printed)"
    cargo surefoot new my-game
    cd my-game
    cargo surefoot build
    cargo test --no-run

    cd ..
    cargo surefoot new fuelled
    cd fuelled
    git apply -p3 $repository/sdk/tests/fuel.patch
    export CARGO_TARGET_DIR=$STUDIO/my-game/target
    cargo test
    cargo test --release"#;

/// Each game's test holds the hash of its states to a constant, which was taken on x86-64 Linux.
macro_rules! cross_build {
    () => {
        "export CARGO_TARGET_DIR=$SDK/$TARGET
        cargo build --release --target $TARGET --package puck-c --package surefoot-c
        cargo test --release --target $TARGET --package skyreach --test determinism
        (cd games/walker; cargo test --release --target $TARGET --test determinism known_hash)
        "
    };
}

const ARM: &str = concat!("TARGET=aarch64-unknown-linux-gnu\n", cross_build!());

/// After the cross build, C's floating point is compared with Linux's.
/// Two files include the header, and the one that calls `<math.h>` does not. The last program first
/// takes `fma` and `fmaf` from the static library, with which the header's must not clash.
/// The header must also compile with flags that those definitions could trip over.
const WINDOWS: &str = concat!(
    "TARGET=x86_64-pc-windows-gnu
    x86_64-w64-mingw32-gcc -shared sdk/tests/bcryptprimitives.c -o $SDK/bcryptprimitives.dll
    ",
    cross_build!(),
    r#"cc sdk/tests/math.c -lm -o $SDK/math
    $SDK/math > $SDK/math.txt
    library=$SDK/x86_64-pc-windows-gnu/x86_64-pc-windows-gnu/release/libsurefoot_c.a
    for first in -O0 -O2 "-u fma -u fmaf $library -lntdll -lws2_32 -luserenv -ldbghelp -lbcrypt -lsynchronization"; do
        x86_64-w64-mingw32-gcc $first -Isdk/c/include sdk/tests/math.c sdk/examples/rover.c \
            -x c sdk/c/include/surefoot.h -o $SDK/math.exe
        wine $SDK/math.exe | diff --strip-trailing-cr $SDK/math.txt -
    done
    for flag in -Wfloat-equal -Wdeclaration-after-statement -mgeneral-regs-only; do
        x86_64-w64-mingw32-gcc $flag -Werror -include sdk/c/include/surefoot.h \
            -c -x c /dev/null -o $SDK/header.o
    done"#
);

/// Sets the variables that the scripts and the tests read. Returns `$STUDIO`, a directory outside
/// the repository, which is removed when it is dropped.
pub fn set_up_environment(shell: &Shell) -> Result<TempDir> {
    let sdk = shell.create_dir(web::target_dir(shell).join("sdk"))?;
    let studio = shell.create_temp_dir()?;
    // A copy, because building the workspace replaces this program.
    shell.copy_file(std::env::current_exe()?, sdk.join("xtask"))?;
    shell.set_var("XTASK", sdk.join("xtask"));
    shell.set_var("SDK", &sdk);
    shell.set_var("STUDIO", studio.path());
    shell.set_var("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER", "aarch64-linux-gnu-gcc");
    shell.set_var("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER", "qemu-aarch64");
    shell.set_var("QEMU_LD_PREFIX", "/usr/aarch64-linux-gnu");
    shell.set_var("CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER", "wine");
    shell.set_var("WINEPREFIX", sdk.join("wine"));
    shell.set_var("WINEDEBUG", "-all,err+module,err+virtual");
    shell.set_var("WINEPATH", &sdk);
    Ok(studio)
}
