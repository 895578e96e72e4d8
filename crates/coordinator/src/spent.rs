//! Which keys nobody will read again. Only these are deleted, and the loss of any other shows that
//! the coordinator has gone back.
//!
//! A retired server's `member/ID` stays, since it bars the ID for good. So do `crash/N` and
//! `released/N`: a report takes the first free number, and would fill a gap that others have passed.

use surefoot_types::map::Member;

use crate::Entry;

/// Whether `key` is spent, in a store whose entries `get` gives. Once it is, it always will be.
pub(crate) fn is_spent(key: &str, get: impl Fn(&str) -> Option<Entry>) -> bool {
    match key.split_once('/') {
        // Earlier releases wrote these.
        Some(("floor" | "floors" | "writes" | "written", _)) => true,
        Some(("barrier" | "bookmark" | "moved" | "objection" | "question", owner)) => {
            let server = owner.split_once('.').map_or(owner, |(server, _worker)| server);
            let member = get(&format!("member/{server}"));
            let member = member.and_then(|it| serde_json::from_str::<Member>(&it.value).ok());
            member.is_some_and(|it| it.is_retired())
        }
        _ => false,
    }
}
