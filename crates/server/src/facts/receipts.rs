//! How a repeated change is known for one, so that its own effect does not fail its `if_revision`.
//!
//! A change with a key begins with a receipt: the deletion of a name that no fact can have. Every server
//! reads that with the change, and keeps it for an hour, like any deletion. A refusal that depends on
//! the facts leaves a receipt too, or a late copy could make a change that its backend has given up.

use axum::http::StatusCode;
use serde::Serialize;
use surefoot_store::facts::Mirror;

use super::Edit;
use crate::hub::problem::{Answer, Refusal};

/// It sorts before every fact's name. A repeat deletes this name alone, since only a commit shows
/// that what its server has read is durable.
pub const PREFIX: &str = "\u{1}";

/// The first edit of a change that came as this `request`. Another request may have the same key.
pub fn receipt(key: &[u8], request: &impl Serialize) -> Edit {
    let text = serde_json::to_vec(&(key, request)).expect("it came as JSON");
    let name = format!("{PREFIX}{:.32}", blake3::hash(&text).to_hex().as_str());
    Edit { name, value: None, if_revision: None, may_crowd: false }
}

/// The refusals that another state of the facts would not give.
const PASSING: [StatusCode; 2] = [StatusCode::CONFLICT, StatusCode::PRECONDITION_FAILED];

pub fn name(edits: &[Edit]) -> Option<&String> {
    edits.first().map(|it| &it.name).filter(|it| it.starts_with(PREFIX))
}

/// The name of the receipt that a refusal leaves, if any.
pub fn of_refusal(edits: &[Edit], status: StatusCode) -> Option<String> {
    name(edits).filter(|_| PASSING.contains(&status)).map(|it| format!("{it} {}", status.as_u16()))
}

/// The first verdict on these edits, if they have had one: the revision of the first, which the others'
/// follow in order, or their refusal.
pub fn find(mirror: &Mirror, edits: &[Edit]) -> Option<Answer<u64>> {
    let refused = |status: StatusCode| {
        mirror.last_change(&of_refusal(edits, status)?)?;
        Some(Err(Refusal::new(status, "this request was refused when it first came with this key")))
    };
    mirror.last_change(name(edits)?).map(Ok).or_else(|| PASSING.into_iter().find_map(refused))
}
