//! Sending writes to etcd.
//!
//! A failover cannot wait for us to find out that a member is dead, frozen or cut off. So a write
//! that one has not confirmed in 100 ms goes to the next as well. Versions make the duplicates harmless.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval, interval_at, sleep, timeout};

use super::{Etcd, PROBE_EVERY};
use crate::Write;
use crate::kv::{BARRIERS, Writes};
use crate::spent::is_spent;

const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// A write that two members have left unconfirmed shows that etcd itself is slow.
const OVERDUE_AFTER: Duration = Duration::from_millis(150);
/// After this, a write is sent again only if its author still asks.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// etcd allows 128 operations in a transaction by default, nested ones included.
const WRITES_PER_TXN: usize = 100;
/// etcd allows 1.5 MiB in a request by default.
const BYTES_PER_TXN: usize = 512 << 10;
const DELETE_EVERY: Duration = Duration::from_secs(10);

impl Etcd {
    pub(super) async fn keep_writing(&self, mut writes: Writes) {
        let mut in_flight = FuturesUnordered::new();
        let mut next_probe = interval_at(Instant::now() + PROBE_EVERY, PROBE_EVERY);
        next_probe.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(()) = in_flight.next() => {}
                _ = next_probe.tick() => {
                    in_flight.push(self.commit(self.mirror.breaks(), vec![probe()]));
                }
                batch = writes.next_batch(&self.mirror) => {
                    let Some(mut batch) = batch else { return };
                    let (mut sent, breaks) = (self.sent.lock(), self.mirror.breaks());
                    batch.retain(|it| sent.insert(it.key.clone(), it.expected) != Some(it.expected));
                    in_flight.extend(into_txns(batch).into_iter().map(|it| self.commit(breaks, it)));
                }
            }
        }
    }

    async fn commit(&self, breaks: u64, writes: Vec<Write>) {
        let mut refusal = None;
        match timeout(GIVE_UP_AFTER, self.hedge(breaks, &writes, &mut refusal)).await {
            Ok(member) => {
                self.preferred.store(member, Relaxed);
                self.mirror.note_refusal(None);
            }
            Err(_) => {
                self.sent.lock().retain(|key, _| writes.iter().all(|it| it.key != *key));
                refusal.inspect(|it| self.mirror.note_refusal(Some(it)));
            }
        }
    }

    /// Offers the writes to one member after another, and returns the first to commit them.
    /// A member is asked again even while it thinks, for it may have told a leader that is gone.
    async fn hedge(
        &self,
        breaks: u64,
        writes: &[Write],
        refusal: &mut Option<anyhow::Error>,
    ) -> usize {
        let members = Vec::from_iter(self.members());
        let first = self.preferred.load(Relaxed);
        let mut turns = (first..).map(|turn| turn % members.len());
        let attempt = |index: usize| {
            let member = &members[index];
            let connection =
                self.connection_to(member).filter(|_| self.mirror.breaks() == breaks)?;
            Some(async move { (index, connection.commit(writes).await) })
        };
        let (mut attempts, mut next_attempt) = (FuturesUnordered::new(), interval(HEDGE_AFTER));
        let overdue_at = Instant::now() + OVERDUE_AFTER;
        loop {
            tokio::select! {
                now = next_attempt.tick() => {
                    if now > overdue_at {
                        self.mirror.count_overdue_write();
                    }
                    attempts.extend(turns.by_ref().take(members.len()).find_map(attempt));
                }
                Some((index, outcome)) = attempts.next() => match outcome {
                    Ok(()) => return index,
                    Err(it) if it.needs_login() => members[index].token_is_refused.notify_waiters(),
                    Err(it) if it.is_refusal() => *refusal = Some(it.into()),
                    Err(it) => tracing::debug!("an etcd member did not take a write: {it}"),
                }
            }
        }
    }

    /// Every server does this. A key that is spent stays so, and so they need not agree.
    pub(super) async fn keep_deleting_spent_keys(&self) {
        loop {
            sleep(DELETE_EVERY).await;
            let Some(connection) = self.members().find_map(|it| self.connection_to(&it)) else {
                continue;
            };
            for key in self.mirror.versions().into_keys() {
                let is_due =
                    self.mirror.version(&key) > 0 && is_spent(&key, |it| self.mirror.get(it));
                if is_due && connection.delete(&key).await.is_err() {
                    break;
                }
            }
        }
    }
}

/// A write whose comparison fails. It changes nothing, but etcd refuses it as it would any other. So
/// refusals are known before a failover meets them.
fn probe() -> Write {
    Write { key: format!("{BARRIERS}probe"), expected: u32::MAX, value: String::new() }
}

fn into_txns(batch: Vec<Write>) -> Vec<Vec<Write>> {
    let (mut txns, mut bytes) = (Vec::<Vec<Write>>::new(), 0);
    for write in batch {
        let size = write.key.len() + write.value.len();
        match txns.last_mut() {
            Some(txn) if txn.len() < WRITES_PER_TXN && bytes + size <= BYTES_PER_TXN => {
                txn.push(write);
                bytes += size;
            }
            _ => {
                txns.push(vec![write]);
                bytes = size;
            }
        }
    }
    txns
}
