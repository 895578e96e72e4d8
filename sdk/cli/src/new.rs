//! `cargo surefoot new`. The rules and the programs that it writes are those of the tutorial.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The user's default compiler may be too old for Surefoot.
const TOOLCHAIN: &str =
    concat!("[toolchain]\nchannel = \"", env!("CARGO_PKG_RUST_VERSION"), "\"\n");

/// Each file's path and text. A manifest has another name in the template, because `cargo package`
/// leaves out a directory that holds one.
const FILES: [(&str, &str); 17] = [
    (".gitignore", "/target\n/.surefoot\n/web/game.wasm\n/web/node_modules\n"),
    ("Cargo.toml", include_str!("../template/manifest.toml")),
    ("README.md", include_str!("../template/README.md")),
    ("bin/Cargo.toml", include_str!("../template/bin/manifest.toml")),
    ("bin/src/bin/{{name}}-backend.rs", include_str!("../template/bin/puck-backend.rs")),
    ("bin/src/bin/{{name}}-client.rs", include_str!("../template/bin/puck-client.rs")),
    ("bin/src/bin/{{name}}-lab.rs", include_str!("../template/bin/puck-lab.rs")),
    ("bin/src/bin/{{name}}.rs", include_str!("../template/bin/puck.rs")),
    ("rust-toolchain.toml", TOOLCHAIN),
    ("src/level.rs", include_str!("../template/src/level.rs")),
    ("src/lib.rs", include_str!("../template/src/lib.rs")),
    ("src/page.rs", include_str!("../template/src/page.rs")),
    ("src/shot.rs", include_str!("../template/src/shot.rs")),
    ("tests/wasm.rs", include_str!("../template/tests/wasm.rs")),
    ("web/index.html", include_str!("../template/web/index.html")),
    ("web/main.js", include_str!("../template/web/main.js")),
    ("web/package.json", include_str!("../template/web/package.json")),
];

/// A game by one of these names would not compile: each is a keyword, or means another crate.
const TAKEN: &str = "abstract alloc as async await become box break build bytemuck const continue \
    core crate deps do dyn else enum examples extern false final fn for gen if impl in incremental \
    let loop macro match mod move mut override priv pub ref return self serde static std struct \
    super surefoot test trait true try type typeof unsafe unsized use virtual where while yield";

pub fn create(root: &Path, packages: Option<PathBuf>) -> Result<()> {
    let name = root.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    check_name(name)?;
    let packages = find_packages(packages)?;
    let packages = packages.to_str().filter(|path| !path.contains(['"', '\\']));
    let packages = packages.context("the packages' path must be UTF-8, with no \" or \\")?;
    let fill = |text: &str| {
        text.replace("puck::", &format!("{}::", name.replace('-', "_")))
            .replace("\"puck\"", "\"{{name}}\"")
            .replace(" puck-client", " {{name}}-client")
            .replace("pub mod level;", "pub mod level;\npub mod page;")
            .replace("{{name}}", name)
            .replace("{{version}}", VERSION)
            .replace("{{packages}}", packages)
    };
    let shown = root.display();
    fs::create_dir(root).with_context(|| format!("cannot make the directory {shown}"))?;
    for (path, text) in FILES {
        let path = root.join(path.replace("{{name}}", name));
        path.parent().map(fs::create_dir_all).transpose()?;
        fs::write(path, fill(text))?;
    }
    // The game starts with the versions of other crates that Surefoot was tested with.
    fs::copy(Path::new(packages).join("Cargo.lock"), root.join("Cargo.lock"))?;
    println!("Made {name}. Its rules are in {shown}/src/lib.rs. To play it:\n");
    println!("    cd {shown}\n    cargo surefoot play");
    Ok(())
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || "-_".contains(it);
    ensure!(
        name.starts_with(|it: char| it.is_ascii_lowercase()) && name.chars().all(is_plain),
        "a name begins with a lower-case letter, and has only those, digits, `-` and `_`"
    );
    ensure!(!TAKEN.split(' ').any(|it| it == name), "`{name}` means something else in Rust");
    Ok(())
}

/// Surefoot is in no public registry, where its names could belong to anyone, so a game always
/// names it by a path.
fn find_packages(given: Option<PathBuf>) -> Result<PathBuf> {
    let directory = given.unwrap_or(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    ensure!(
        directory.join(format!("surefoot-{VERSION}")).exists(),
        "{} does not hold Surefoot {VERSION}. Run `cargo xtask package DIR` in a clone of it, and \
         give --packages DIR",
        directory.display()
    );
    Ok(directory.canonicalize()?)
}

#[test]
fn only_names_that_compile_are_taken() {
    assert!(["rink", "my-game2", "a_b"].iter().all(|name| check_name(name).is_ok()));
    assert!(["", "2d", "Rink", "../up", "a b", "loop"].iter().all(|it| check_name(it).is_err()));
}
