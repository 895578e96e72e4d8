//! The committed description of the HTTP API is the one that the code gives.

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

#[test]
fn the_committed_description_is_current() {
    let current = surefoot_cli::openapi();
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(FILE, &current).unwrap();
    }
    let committed = std::fs::read_to_string(FILE).unwrap();
    assert!(committed == current, "run `UPDATE_OPENAPI=1 cargo test -p surefoot-cli`");
}

/// A generated client refuses a number that its declared type cannot hold.
#[test]
fn numbers_that_use_their_top_bit_are_declared_wide_enough() {
    let described: serde_json::Value = serde_json::from_str(&surefoot_cli::openapi()).unwrap();
    for (schema, field, format) in [
        ("Commanded", "lineage", "int64"),
        ("Commands", "lineage", "int64"),
        ("ClusterStatus", "game_version", "int64"),
        ("ClusterStatus", "world_seed", "uint64"),
        ("TokenRequest", "valid_s", "int64"),
    ] {
        let declared = &described["components"]["schemas"][schema]["properties"][field];
        assert_eq!(declared["format"], format, "{schema}.{field}");
    }
    let export = described["paths"]["/v1/shards/{shard}/players"]["get"]["parameters"].as_array();
    let after = export.unwrap().iter().find(|it| it["name"] == "after").unwrap();
    assert!(after["schema"]["type"].to_string().contains("string"), "{after}");
}

#[test]
fn only_a_parameter_that_its_path_names_is_declared_to_be_there() {
    let described: serde_json::Value = serde_json::from_str(&surefoot_cli::openapi()).unwrap();
    for (path, methods) in described["paths"].as_object().unwrap() {
        let lists =
            methods.as_object().unwrap().values().filter_map(|it| it["parameters"].as_array());
        for parameter in lists.flatten() {
            let is_named = path.contains(&format!("{{{}}}", parameter["name"].as_str().unwrap()));
            assert_eq!(parameter["in"] == "path", is_named, "{path}: {parameter}");
        }
    }
}
