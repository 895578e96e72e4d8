//! Passing changes that race to one server, which commits all that wait there together.
//!
//! The log has one head, so the store takes one commit at a time. If each loser of a race for it tried
//! again by itself, a cluster could make only one change a commit, and would never work off a backlog.
//! A change that meets no other is made where it arrives, and so depends on no other server.

use std::time::Duration;

use http::StatusCode;
use serde::{Deserialize, Serialize};
use surefoot_types::facts_head::Tip;
use surefoot_types::map::ServerId;

use crate::service::Judged;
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

/// The writer's answer.
#[derive(Serialize, Deserialize)]
pub struct Committed {
    /// The facts that were put, or the status and the reason of the refusal.
    verdict: Result<Vec<Record>, (u16, String)>,
    /// The verdict holds only once this is confirmed.
    unconfirmed: Option<Tip>,
}

impl Committed {
    pub(crate) fn new(verdict: Answer<Vec<Record>>, unconfirmed: Option<Tip>) -> Committed {
        Committed { verdict: verdict.map_err(|it| (it.0.as_u16(), it.1)), unconfirmed }
    }

    fn judged(self) -> Judged {
        let refusal = |(status, why)| {
            Refusal(StatusCode::from_u16(status).unwrap_or(StatusCode::SERVICE_UNAVAILABLE), why)
        };
        (self.verdict.map_err(refusal), self.unconfirmed)
    }
}

impl<H: Host> Service<H> {
    pub(crate) async fn pass_on(&self, writer: ServerId, edits: Vec<Edit>) -> Answer<Judged> {
        let host = &self.host;
        let expires_unix_ms = host.unix_ms().await.map_err(Refusal::unavailable)? + LIFE_MS;
        let expires_unix_ms = expires_unix_ms.min(host.deadline_unix_ms().unwrap_or(u64::MAX));
        let (change, expired_at) = (PassedOn { edits, expires_unix_ms }, host.now() + PATIENCE);
        let why = match host.within(PATIENCE, host.pass_on(writer, change)).await {
            Some(Ok(answer)) => return answer.map(Committed::judged),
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
