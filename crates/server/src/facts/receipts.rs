//! How a repeated change is known for one, so that its own effect does not fail its `if_revision`.
//!
//! A change with a key begins with a receipt: the deletion of a name that no fact can have. Every server
//! reads that with the change, and keeps it for an hour, like any deletion.

use serde::Serialize;
use surefoot_store::facts::Mirror;

use super::Edit;

/// The header that has a request's key.
pub const KEY: &str = "idempotency-key";
/// It sorts before every fact's name. A repeat deletes this name alone, since only a commit shows
/// that what its server has read is durable.
pub const PREFIX: &str = "\u{1}";

/// The first edit of a change that came as this `request`. Another request may have the same key.
pub fn receipt(key: &[u8], request: &impl Serialize) -> Edit {
    let text = serde_json::to_vec(&(key, request)).expect("it came as JSON");
    let name = format!("{PREFIX}{:.32}", blake3::hash(&text).to_hex().as_str());
    Edit { name, value: None, if_revision: None, may_crowd: false }
}

/// The revision of the first edit, if these have been made before. The others' follow it in order.
pub fn find(mirror: &Mirror, edits: &[Edit]) -> Option<u64> {
    mirror.last_change(&edits.first().filter(|it| it.name.starts_with(PREFIX))?.name)
}
