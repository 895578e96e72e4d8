//! The imports of the node, the server and the lab point one way, so that each module can be read without those built on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const NODE: &str = "crates/node";
const SERVER: &str = "crates/server";
const LAB: &str = "testing/lab";

/// A module may use those in earlier layers. Within a layer, only cycles are barred.
const NODE_LAYERS: &[&str] = &[
    "tuning",
    "time",
    "io",
    "game",
    "state",
    "link",
    "gossip",
    "lease",
    "health",
    "placement",
    "context",
    "replica",
    "offline serve",
    "shard",
    "worker",
];

const SERVER_LAYERS: &[&str] =
    &["config", "process", "worker", "game", "founding", "hub", "facts", "http", "start"];

/// All that serving players may know of replication.
const SERVE_MAY_USE: &[&str] = &["replica::commit", "replica::local", "replica::replay"];

/// The source of every module under `folder`, without its comments and tests, by path.
fn read_modules(folder: &Path, parent: &[&str], modules: &mut BTreeMap<String, String>) {
    for entry in fs::read_dir(folder).unwrap() {
        let file = entry.unwrap().path();
        let name = file.file_stem().unwrap().to_str().unwrap();
        let path = if name == "mod" { parent.to_vec() } else { [parent, &[name]].concat() };
        if file.is_dir() {
            read_modules(&file, &path, modules);
        } else if name != "lib" {
            let text = fs::read_to_string(&file).unwrap();
            let lines = text.lines().take_while(|line| *line != "#[cfg(test)]");
            let code = lines.map(|line| line.split("//").next().unwrap_or_default());
            modules.insert(path.join("::"), code.collect::<Vec<_>>().join(" "));
        }
    }
}

/// The paths that follow `prefix` in `code`, with one level of braces multiplied out.
fn paths_after(code: &str, prefix: &str) -> Vec<String> {
    let mut paths = Vec::new();
    for rest in code.split(prefix).skip(1) {
        let end = rest.find(|it: char| !it.is_alphanumeric() && !"_:".contains(it));
        let (stem, rest) = rest.split_at(end.unwrap_or(rest.len()));
        let group = rest.strip_prefix('{').and_then(|it| it.split('}').next()).unwrap_or("");
        paths.extend(group.split(',').map(|leaf| format!("{stem}{}", leaf.trim())));
    }
    paths
}

/// The names that a crate's root takes from our other crates.
fn passed_on(package: &str) -> BTreeSet<String> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(package).join("src/lib.rs");
    let text = fs::read_to_string(root).unwrap();
    let lists = text.split("use surefoot_").skip(1).map(|it| it.split(';').next().unwrap());
    let names = lists.flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && c != '_'));
    names.filter(|it| !it.is_empty()).map(Into::into).collect()
}

/// Which other modules each module names.
fn imports(package: &str) -> BTreeMap<String, BTreeSet<String>> {
    let mut modules = BTreeMap::new();
    read_modules(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(package).join("src"),
        &[],
        &mut modules,
    );
    let (mut imports, foreign) = (BTreeMap::new(), passed_on(package));
    for (module, code) in &modules {
        let parent = module.rsplit_once("::").map_or(String::new(), |it| format!("{}::", it.0));
        let bases =
            [("crate::", String::new()), ("super::", parent), ("self::", format!("{module}::"))];
        let mut used = BTreeSet::new();
        for (prefix, base) in bases {
            for path in paths_after(code, prefix) {
                let path = format!("{base}{path}::");
                let holder = modules.keys().rfind(|it| path.starts_with(&format!("{it}::")));
                let name = path.split("::").next().unwrap();
                assert!(holder.is_some() || foreign.contains(name), "{module} uses {path}");
                used.extend(holder.cloned());
            }
        }
        used.remove(module);
        imports.insert(module.clone(), used);
    }
    imports
}

fn layer(layers: &[&str], module: &str) -> usize {
    let top = module.split("::").next().unwrap();
    let found = layers.iter().position(|layer| layer.split(' ').any(|it| it == top));
    found.unwrap_or_else(|| panic!("give `{top}` a layer"))
}

#[test]
fn no_module_uses_a_later_layer() {
    for (package, layers) in [(NODE, NODE_LAYERS), (SERVER, SERVER_LAYERS)] {
        for (module, used) in imports(package) {
            for other in used {
                assert!(layer(layers, &other) <= layer(layers, &module), "{module} uses {other}");
            }
        }
    }
}

#[test]
fn no_files_import_each_other_in_a_cycle() {
    [NODE, SERVER, LAB].into_iter().for_each(assert_has_no_cycle);
}

fn assert_has_no_cycle(package: &str) {
    let mut left = imports(package);
    while let Some(leaf) = left.keys().find(|it| left[*it].iter().all(|to| !left.contains_key(to)))
    {
        left.remove(&leaf.clone());
    }
    assert!(left.is_empty(), "these are in a cycle, or use one: {:?}", left.keys());
}

#[test]
fn serving_players_knows_nothing_of_followers() {
    for (module, used) in imports(NODE).into_iter().filter(|(it, _)| it.starts_with("serve")) {
        for other in used.iter().filter(|it| it.starts_with("replica") || it.starts_with("link")) {
            assert!(SERVE_MAY_USE.contains(&other.as_str()), "{module} uses {other}");
        }
    }
}
