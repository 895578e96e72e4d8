//! `cargo xtask book`: builds the documents as one book, with mdBook.
//!
//! Pages in docs/ link to the journal, the reports and the source. So the book is built from a copy
//! of the whole repository, and every page outside docs/ becomes an appendix.

use std::fmt::Write;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::tools;

const BOOK: &str = "target/book";
/// Without the default preprocessors a README.md keeps its name, so that links to it work.
const SETTINGS: &str = r#"
book = { title = "Surefoot", src = "src" }
build = { build-dir = "html", use-default-preprocessors = false, create-missing = false }
output.html = { no-section-label = true, fold.enable = true, playground.runnable = false }
"#;

pub fn build(shell: &Shell) -> Result<()> {
    if !tools::passes(shell, "mdbook --version") {
        cmd!(shell, "cargo install --quiet --locked --debug mdbook --version 0.4.52").run()?;
    }
    shell.remove_path(BOOK)?;
    let files = cmd!(shell, "git ls-files").read()?;
    for file in files.lines() {
        shell.write_file(format!("{BOOK}/src/{file}"), shell.read_binary_file(file)?)?;
    }
    shell.write_file(format!("{BOOK}/book.toml"), SETTINGS)?;
    shell.write_file(format!("{BOOK}/src/SUMMARY.md"), contents(shell, &files)?)?;
    cmd!(shell, "mdbook build {BOOK}").run()?;
    println!("Open {BOOK}/html/index.html");
    Ok(())
}

/// The README, then docs/SUMMARY.md, then the appendices.
fn contents(shell: &Shell, files: &str) -> Result<String> {
    let guides = shell.read_file("docs/SUMMARY.md")?.replace("](", "](docs/");
    let mut contents = guides.replacen('\n', "\n\n[Surefoot](README.md)\n", 1) + "\n# Appendices\n";
    let is_appendix = |it: &&str| it.ends_with(".md") && !it.starts_with("docs/");
    let mut pages: Vec<_> = files.lines().filter(is_appendix).collect();
    pages.retain(|page| *page != "README.md");
    // A directory's README comes before its other pages, which are folded under it.
    pages.sort_by_key(|page| (page.contains('/'), page.trim_end_matches("README.md")));
    for page in pages {
        let text = shell.read_file(page)?;
        let title = text.lines().find_map(|line| line.strip_prefix("# ")).unwrap_or(page);
        let indent = if page.contains('/') && !page.ends_with("README.md") { "  " } else { "" };
        writeln!(contents, "{indent}- [{title}]({page})")?;
    }
    Ok(contents)
}
