//! How a repeated change is known for one, so that its own effect does not fail its `if_revision`.
//!
//! A change with a key begins with a receipt: the deletion of a name that no fact can have. Every server
//! reads that with the change, and keeps it for an hour, like any deletion. A refusal that depends on
//! the facts leaves a receipt too, or a late copy could make a change that its backend has given up.

use http::StatusCode;

use crate::{Answer, Edit, Mirror, Refusal};

/// It sorts before every fact's name. A repeat deletes this name alone, since only a commit shows
/// that what its server has read is durable.
pub(crate) const PREFIX: &str = "\u{1}";

/// The first edit of a change whose key and request have this `hash`.
pub fn receipt(hash: &[u8; 32]) -> Edit {
    let name = format!("{PREFIX}{}", hex::encode(&hash[..16]));
    Edit { name, value: None, if_revision: None, may_crowd: false }
}

/// The refusals that another state of the facts would not give.
const PASSING: [StatusCode; 2] = [StatusCode::CONFLICT, StatusCode::PRECONDITION_FAILED];

pub(crate) fn name(edits: &[Edit]) -> Option<&String> {
    edits.first().map(|it| &it.name).filter(|it| it.starts_with(PREFIX))
}

/// The name of the receipt that a refusal leaves, if any.
pub(crate) fn of_refusal(edits: &[Edit], status: StatusCode) -> Option<String> {
    name(edits).filter(|_| PASSING.contains(&status)).map(|it| format!("{it} {}", status.as_u16()))
}

/// The first verdict on these edits, if they have had one: the revision of the first, which the others'
/// follow in order, or their refusal.
pub(crate) fn find(mirror: &Mirror, edits: &[Edit]) -> Option<Answer<u64>> {
    let refused = |status: StatusCode| {
        mirror.record(&of_refusal(edits, status)?)?;
        Some(Err(Refusal(
            status,
            "this request was refused when it first came with this key".into(),
        )))
    };
    mirror
        .record(name(edits)?)
        .map(|it| Ok(it.revision))
        .or_else(|| PASSING.into_iter().find_map(refused))
}
