//! Which cluster a view server follows, and where its servers were last.
//!
//! Those in `--cluster` may have been retired long ago, so a process that starts afresh is told this.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use surefoot_api::protocol::Origin;

const VARIABLE: &str = "SUREFOOT_VIEW_BEARINGS";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bearings {
    pub origin: Option<Origin>,
    pub servers: Vec<SocketAddr>,
}

impl Bearings {
    pub fn inherited() -> Bearings {
        serde_json::from_str(&std::env::var(VARIABLE).unwrap_or_default()).unwrap_or_default()
    }

    pub fn to_variable(&self) -> (&'static str, String) {
        (VARIABLE, serde_json::to_string(self).expect("bearings are plain data"))
    }

    /// Whether to go by a server of this origin. Only an address that the operator has given can lead
    /// to another cluster.
    pub fn judge(&self, theirs: Origin, is_seed: bool) -> Verdict {
        match self.origin.filter(|ours| ours.cluster == theirs.cluster) {
            Some(ours) if ours == theirs || ours.patches < theirs.patches => Verdict::Follow,
            Some(_) => Verdict::FollowIfConfirmed,
            None if is_seed => Verdict::Follow,
            None => Verdict::Ignore,
        }
    }
}

pub enum Verdict {
    Follow,
    /// Either that server has missed a patch, and has the old rules, or the whole site has been put
    /// back. Only the coordinator can tell.
    FollowIfConfirmed,
    Ignore,
}
