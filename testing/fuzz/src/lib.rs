//! What the fuzzers in `fuzz/` run. Each target takes any bytes, and panics only on a finding.
//!
//! A fuzzer cannot guess a tag or a checksum, so each target also encrypts what it has made up. Most
//! read their bytes as a script of moves, played against the real code with a clock moved by hand.

mod bodies;
mod client;
#[path = "../../../crates/node/tests/behaviour/cluster/mod.rs"]
mod cluster;
mod compact;
mod edit;
mod formats;
mod memif;
mod offers;
mod relays;
mod targets;
#[path = "../../../crates/view/tests/views/rig.rs"]
mod view_rig;
mod views;

pub use bodies::bodies;
pub use client::client;
pub use compact::compact;
pub use formats::{journal, token};
pub use memif::memif;
pub use offers::offers;
pub use relays::relays;
pub use targets::{peers, players, recovery};
pub use views::views;

/// One target.
pub type Target = fn(&[u8]);

/// Every target, by the name of its fuzzer and of its folder in `fuzz/corpus`.
pub const TARGETS: [(&str, Target); 12] = [
    ("bodies", bodies),
    ("client", client),
    ("compact", compact),
    ("journal", journal),
    ("memif", memif),
    ("offers", offers),
    ("peers", peers),
    ("players", players),
    ("recovery", recovery),
    ("relays", relays),
    ("token", token),
    ("views", views),
];

/// The first few moves that `bytes` spell.
fn script<'a, M: arbitrary::Arbitrary<'a>>(
    bytes: &'a [u8],
    most: usize,
) -> impl Iterator<Item = M> {
    let mut rest = arbitrary::Unstructured::new(bytes);
    std::iter::from_fn(move || (!rest.is_empty()).then(|| rest.arbitrary().ok())?).take(most)
}
