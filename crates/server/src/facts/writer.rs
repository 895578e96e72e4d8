//! Passing changes that race to one server, which commits all that wait there together.
//!
//! The log has one head, so the store takes one commit at a time. If each loser of a race for it tried
//! again by itself, a cluster could make only one change a commit, and would never work off a backlog.
//! A change that meets no other is made where it arrives, and so depends on no other server.

use std::cmp::Reverse;
use std::time::Duration;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use surefoot_node::map::ServerId;
use surefoot_node::rank::Rank;
use surefoot_node::status::Load;
use tokio::time::{Instant, sleep_until};

use super::Edit;
use crate::api::{Fact, Problem};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

/// Where the writer takes those changes, and passes on none. It is not part of the public API.
pub const EDITS_PATH: &str = "/internal/v1/facts/edits";
/// A writer that has just died closes no connection.
const PATIENCE: Duration = Duration::from_secs(2);
/// The writer begins no commit later than this. The rest of the patience allows for the skew of two dates.
const LIFE_MS: u64 = 1_700;

/// A change on its way to the writer.
#[derive(Serialize, Deserialize)]
pub struct PassedOn {
    pub edits: Vec<Edit>,
    /// By then the backend may have been refused, and have made a later change that this would undo.
    pub expires_unix_ms: u64,
}

/// The writer, unless that is this server. Servers that disagree only race more.
pub async fn find(hub: &Hub) -> Option<ServerId> {
    let servers = hub.recent_servers().await?;
    let loads = servers.iter().flat_map(|it| it.loads.iter().map(|load| (it.member.id, load)));
    best(loads).filter(|it| *it != hub.me.id)
}

/// The first of the fit servers that are best placed to commit a change.
fn best<'a>(loads: impl Iterator<Item = (ServerId, &'a Load)>) -> Option<ServerId> {
    // While all lack the coordinator, their ranks hide which also lack the store or the date.
    let demerits = |(id, load): &(ServerId, &Load)| {
        (!load.store.is_reached(), load.lacks_date, Reverse(load.as_leader()), *id)
    };
    let fit = loads.filter(|(_, load)| load.as_leader() > Rank::LastResort);
    fit.min_by_key(demerits).map(|(id, _)| id)
}

pub async fn pass_on(hub: &Hub, writer: ServerId, edits: Vec<Edit>) -> Answer<Vec<Fact>> {
    let failed = |why: &dyn std::fmt::Display| {
        Refusal::unavailable(format!("the change was passed to server {}: {why}", writer.0))
    };
    let call = hub.call(Method::POST, writer, EDITS_PATH).ok_or_else(|| failed(&"it has left"))?;
    let expires_unix_ms = hub.unix_ms().await.ok_or_else(Refusal::no_date)? + LIFE_MS;
    let (change, expired_at) = (PassedOn { edits, expires_unix_ms }, Instant::now() + PATIENCE);
    let answer = async {
        let response = call.timeout(PATIENCE).json(&change).send().await?;
        Ok(match response.status() {
            status if status.is_success() => Ok(response.json().await?),
            status => Err(Refusal(status, response.json::<Problem>().await?.error)),
        })
    };
    let answer: reqwest::Result<_> = answer.await;
    // A connection that has broken may still deliver the change.
    if answer.as_ref().is_err_and(|it| !it.is_connect()) {
        sleep_until(expired_at).await;
    }
    answer.map_err(|why| failed(&why))?
}

#[cfg(test)]
mod tests {
    use surefoot_node::status::{Condition, StoreHealth};

    use super::*;

    #[test]
    fn a_fit_server_that_would_refuse_every_change_is_passed_over() {
        for lacks_coordinator in [false, true] {
            let fit = Load { condition: Condition::Fit, lacks_coordinator, ..Load::default() };
            let (store, lacks_date) = (StoreHealth::Unavailable, true);
            let loads = [Load { store, ..fit }, Load { lacks_date, ..fit }, fit, fit];
            assert_eq!(best((0..).map(ServerId).zip(&loads)), Some(ServerId(2)));
        }
    }
}
