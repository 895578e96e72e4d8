//! The names of a cluster's keys, and which keys under its prefix belong to another cluster whose prefix begins with it.
//!
//! A record can be written only under a [`Key`], and only the lists here make one. So no kind of key can be
//! missing from [`is_nested`].

use std::fmt::Display;
use std::ops::Deref;

/// A name under the cluster's prefix.
#[derive(Clone)]
pub(crate) struct Key(String);

/// A key that a cluster has one of.
pub(crate) struct Single(&'static str);

/// What comes before the only slash in each of a cluster's other keys.
pub(crate) struct Kind(&'static str);

/// Declares each constant, and the list of them all.
macro_rules! listed {
    ($all:ident: $of:ident, $($name:ident = $text:literal,)*) => {
        $(pub(crate) const $name: $of = $of($text);)*
        const $all: &[$of] = &[$($name),*];
    };
}

listed! {
    SINGLES: Single,
    ANSWER = "answer",
    CLUSTER = "cluster",
}

listed! {
    KINDS: Kind,
    ADMITTED = "admitted",
    ADOPTED = "adopted",
    BARRIER = "barrier",
    BOOKMARK = "bookmark",
    BUILD = "build",
    CRASH = "crash",
    MEMBER = "member",
    MOVED = "moved",
    OBJECTION = "objection",
    QUESTION = "question",
    RELEASED = "released",
    SHARD = "shard",
    STORE_RUN = "store-run",
    // Only earlier releases wrote these.
    FLOOR = "floor",
    FLOORS = "floors",
    WRITES = "writes",
    WRITTEN = "written",
}

impl Single {
    pub fn key(&self) -> Key {
        Key(self.0.into())
    }
}

impl Kind {
    pub fn key(&self, name: impl Display) -> Key {
        Key(format!("{}/{name}", self.0))
    }
}

impl Deref for Key {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

/// Whether `key` is a cluster's key with something before it. The other cluster may run a later release
/// with more kinds, so a second slash is enough, unless the key begins with one of our kinds. Earlier
/// releases wrote such keys as `writes/1/0`.
pub(crate) fn is_nested(key: &str) -> bool {
    let extends = |text: &str, own: &str| text.len() > own.len() && text.ends_with(own);
    let is_foreign = |kind: &str| {
        kind.split_once('/').is_some_and(|(first, _)| KINDS.iter().all(|own| first != own.0))
            || KINDS.iter().any(|own| extends(kind, own.0))
    };
    SINGLES.iter().any(|own| extends(key, own.0))
        || key.rsplit_once('/').is_some_and(|(kind, _)| is_foreign(kind))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_is_ours_alone_and_another_clusters_behind_any_prefix() {
        let keys = SINGLES.iter().map(Single::key).chain(KINDS.iter().map(|it| it.key("open")));
        for key in keys {
            assert!(!is_nested(&key), "{}", key.0);
            for prefix in ["staging/", "0", "shard/"] {
                assert!(is_nested(&format!("{prefix}{}", key.0)), "{prefix}{}", key.0);
            }
        }
        assert!(is_nested("staging/of-a-later-release/1") && is_nested("staging/writes/1/0"));
        assert!(!is_nested("writes/1/0") && !is_nested("floors/1/0"));
    }
}
