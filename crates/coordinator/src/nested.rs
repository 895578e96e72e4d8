//! Which keys under this cluster's prefix are those of another cluster, whose prefix begins with ours.

/// The keys that a cluster has one of.
const SINGLE: [&str; 2] = ["answer", "cluster"];
/// What comes before the only slash in each of its other keys.
const KINDS: [&str; 16] = [
    "adopted",
    "barrier",
    "bookmark",
    "build",
    "crash",
    "floor",
    "floors",
    "member",
    "moved",
    "objection",
    "question",
    "released",
    "shard",
    "store-run",
    "writes",
    "written",
];

/// Whether `key` is a cluster's key with something before it. None of ours ends in another of them.
pub(crate) fn is_nested(key: &str) -> bool {
    let extends = |text: &str, own: &str| text.len() > own.len() && text.ends_with(own);
    SINGLE.iter().any(|own| extends(key, own))
        || key.rsplit_once('/').is_some_and(|(kind, _)| KINDS.iter().any(|own| extends(kind, own)))
}
