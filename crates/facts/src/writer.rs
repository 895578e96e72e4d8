//! Passing changes that race to one server, which commits all that wait there together.
//!
//! The log has one head, so the store takes one commit at a time. If each loser of a race for it tried
//! again by itself, a cluster could make only one change a commit, and would never work off a backlog.
//! A change that meets no other is made where it arrives, and so depends on no other server.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surefoot_types::map::ServerId;

use crate::{Answer, Edit, Host, Record, Refusal, Service, Unanswered};

/// A writer that has just died closes no connection.
const PATIENCE: Duration = Duration::from_secs(2);
/// The writer begins no commit later than this. The rest of the patience allows for the skew of two dates.
const LIFE_MS: u64 = 1_700;

/// A change on its way to the writer.
#[derive(Serialize, Deserialize)]
pub struct PassedOn {
    /// Each names another fact.
    pub edits: Vec<Edit>,
    /// By then the backend may have been refused, and have made a later change that this would undo.
    pub expires_unix_ms: u64,
}

impl<H: Host> Service<H> {
    pub(crate) async fn pass_on(&self, writer: ServerId, edits: Vec<Edit>) -> Answer<Vec<Record>> {
        let host = &self.host;
        let expires_unix_ms = host.unix_ms().await.map_err(Refusal::unavailable)? + LIFE_MS;
        let expires_unix_ms = expires_unix_ms.min(host.deadline_unix_ms().unwrap_or(u64::MAX));
        let (change, expired_at) = (PassedOn { edits, expires_unix_ms }, host.now() + PATIENCE);
        let why = match host.within(PATIENCE, host.pass_on(writer, change)).await {
            Some(Ok(answer)) => return answer,
            Some(Err(Unanswered { why, may_arrive })) => {
                if may_arrive {
                    host.sleep(expired_at - host.now()).await;
                }
                why
            }
            None => "it did not answer in time".into(),
        };
        Err(Refusal::unavailable(format!("the change was passed to server {}: {why}", writer.0)))
    }
}
