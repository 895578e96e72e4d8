//! What no compiler checks: that documents point at things that exist, that files stay short, and
//! that the planted bugs still fit the code.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

const MOST_LINES: usize = 600;

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// Each file of the project that has this extension, with its text.
fn files(extension: &str) -> Vec<(PathBuf, String)> {
    let walk = ignore::WalkBuilder::new(root()).require_git(false).build();
    let paths = walk.map(|entry| entry.unwrap().into_path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
    let found: Vec<_> = paths.map(|it| (it.clone(), fs::read_to_string(it).unwrap())).collect();
    assert!(!found.is_empty(), "there is no .{extension} file");
    found
}

fn markdown(text: &str) -> Parser<'_> {
    Parser::new_ext(text, Options::ENABLE_TABLES)
}

/// The name that GitHub gives each heading.
fn anchors(text: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), None);
    for event in markdown(text) {
        match (event, &mut heading) {
            (Event::Start(Tag::Heading { .. }), _) => heading = Some(String::new()),
            (Event::End(TagEnd::Heading(_)), _) => anchors.extend(heading.take()),
            (Event::Text(words) | Event::Code(words), Some(heading)) => {
                let words = words.to_lowercase().replace(' ', "-");
                heading
                    .extend(words.chars().filter(|it| it.is_alphanumeric() || "-_".contains(*it)));
            }
            _ => {}
        }
    }
    anchors
}

fn resolves(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.into() } else { document.with_file_name(file) };
    if anchor.is_empty() || target.extension().is_none_or(|it| it != "md") {
        return target.exists();
    }
    fs::read_to_string(target).is_ok_and(|text| anchors(&text).iter().any(|it| it == anchor))
}

#[test]
fn links_between_documents_resolve() {
    let mut broken = Vec::new();
    for (document, text) in files("md") {
        for event in markdown(&text) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains(':')
                && !resolves(&document, &dest_url)
            {
                broken.push(format!("{}: {dest_url}", document.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

/// Each page of docs/ by its name, with its text.
fn guides() -> impl Iterator<Item = (String, String)> {
    files("md").into_iter().filter_map(|(path, text)| {
        Some((path.strip_prefix(root().join("docs")).ok()?.display().to_string(), text))
    })
}

#[test]
fn the_book_lists_every_guide_once() {
    let contents = fs::read_to_string(root().join("docs/SUMMARY.md")).unwrap();
    for (name, _) in guides().filter(|(name, _)| name != "SUMMARY.md") {
        assert_eq!(contents.matches(&format!("]({name})")).count(), 1, "{name} in SUMMARY.md");
    }
}

/// That section of the README.
fn known_issues(readme: &str) -> &str {
    readme.split("\n## ").find(|it| it.starts_with("Known issues")).unwrap()
}

#[test]
fn every_bug_is_in_the_index_and_each_open_one_has_a_test_and_a_line_in_the_known_issues() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let (known, index) = (read("docs/known-issues.md"), read("journal/bugs/README.md"));
    let sources = String::from_iter(files("rs").into_iter().map(|(_, text)| text));
    let scripts = files("py");
    for (path, text) in files("md") {
        let bug = path.file_stem().unwrap().to_str().unwrap();
        if !path.starts_with(root().join("journal/bugs")) || bug == "README" {
            continue;
        }
        let is_open = !text.split("\n\n").nth(1).unwrap().starts_with("Mended");
        assert!(index.contains(&format!("({bug}.md)")), "{bug} in journal/bugs/README.md");
        let link = format!("bugs/{bug}.md)");
        assert_eq!(known.contains(&link), is_open, "{bug} in the known issues");
        let marks = ["should_panic(expected = \"", "most_runs(\"", "known issue "]
            .map(|it| format!("{it}{bug}"));
        let has_script = is_open && scripts.iter().any(|it| it.0.ends_with(format!("{bug}.py")));
        let is_marked = marks.iter().any(|it| sources.contains(it));
        assert_eq!(is_marked || has_script, is_open, "a failing test of {bug}");
    }
}

#[test]
fn the_readme_counts_the_open_bugs_and_names_the_worst_two() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let (known, readme) = (read("docs/known-issues.md"), read("README.md"));
    let rows = known.lines().filter_map(|it| it.strip_prefix("| [`")?.split('`').next());
    let (open, section) = (Vec::from_iter(rows), known_issues(&readme));
    assert!(section.contains(&format!("[{} bugs are open]", open.len())), "{}", open.len());
    for bug in &open[..2] {
        assert!(section.contains(&format!("`{bug}`")), "{bug} in the README");
    }
}

#[test]
fn the_readme_stays_short() {
    let words = |text: &str| text.split_whitespace().count();
    let readme = fs::read_to_string(root().join("README.md")).unwrap();
    let readme = words(&readme) - words(known_issues(&readme));
    assert!(readme <= 900, "the README has {readme} words");
}

#[test]
fn the_readme_quotes_a_step_that_compiles() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let readme = read("README.md");
    let block = readme.split("```rust ").nth(1).unwrap().split("```").next().unwrap();
    let (file, code) = block.split_once('\n').unwrap();
    let indented: String = code.lines().flat_map(|line| ["    ", line, "\n"]).collect();
    assert!(read(file).contains(&indented), "the README has this, and {file} does not:\n{code}");
}

#[test]
fn the_architecture_names_real_files_and_functions() {
    let text = fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap();
    let events: Vec<_> = markdown(&text).collect();
    for (nth, event) in events.iter().enumerate() {
        let Event::Code(name) = event else { continue };
        let name = name.trim_end_matches('*');
        if !name.contains('/') {
            continue;
        }
        let places = [root().join(name), root().join("crates").join(name)];
        let path = places.iter().find(|it| it.exists()).unwrap_or_else(|| panic!("no {name}"));
        if let [Event::Text(comma), Event::Code(function), ..] = &events[nth + 1..]
            && &**comma == ", "
            && !function.contains('/')
        {
            let source = fs::read_to_string(path).unwrap();
            let mut forms = ["(", "<"].iter().map(|next| format!("fn {function}{next}"));
            assert!(forms.any(|it| source.contains(&it)), "{name} has no {function}");
        }
    }
}

#[test]
fn no_source_file_is_too_long() {
    for (path, text) in files("rs") {
        assert!(text.lines().count() <= MOST_LINES, "{} should be split", path.display());
    }
}

#[test]
fn every_planted_bug_still_applies() {
    for (patch, _) in files("patch") {
        let mut check = Command::new("git");
        check.args(["apply", "--check", "--unidiff-zero"]).arg(&patch).current_dir(root());
        assert!(check.status().unwrap().success(), "{} no longer applies", patch.display());
    }
}

#[test]
fn the_page_on_overload_lists_every_constant_as_it_is() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let (code, page) = (read("crates/node/src/tuning.rs"), read("docs/internals/overload.md"));
    for line in code.lines().filter_map(|line| line.strip_prefix("pub const ")) {
        let (name, value) = (line.split(':').next().unwrap(), line.rsplit("= ").next().unwrap());
        let number = value.trim_start_matches("ms(").split([' ', ')', ';']).next().unwrap();
        let row = format!("| `{name}` | {} ", number.replace('_', ","));
        assert!(page.contains(&row), "docs/internals/overload.md has no row that begins {row}");
    }
}
