//! The queues by which the rest of the process talks to a worker's thread.

use std::sync::Arc;
use std::sync::mpsc::TrySendError::{Disconnected, Full};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;

use anyhow::Result;
use surefoot_coordinator::Record;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::facts::Facts;
use surefoot_node::settings::Keys;
use surefoot_node::status::Status;
use surefoot_node::{DateConfirmation, StatusSource};
use surefoot_wire::{Keyring, ShardId};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::timeout;

use super::date::SharedDate;
use super::gauges::Report;
use super::question::Question;
use super::tracer::Traces;

/// Requests beyond this many are turned away, to be repeated.
const QUEUED_REQUESTS: usize = 4_096;
/// A worker that takes longer than this to report is stuck.
const REPORT_WITHIN: Duration = Duration::from_secs(1);
/// By then, servers that have just died count as down, and are not waited for.
const CONFIRMED_WITHIN: Duration = Duration::from_millis(1_500);

/// Boxed, because the queue takes the memory for all its places at once.
pub(super) type Asked = Box<(Request, oneshot::Sender<Response>)>;

/// Rare and small, so never turned away.
pub enum Control {
    Record(Record),
    /// The worker's own, and those of bundles.
    Keys(Keys, Option<Keyring>),
    Facts(Option<Arc<Facts>>),
    UnconfirmedFacts(Arc<Facts>),
    /// Those that are being fed, each by IPv4 and by IPv6.
    ViewServers(Vec<[std::net::SocketAddr; 2]>),
    Offers(Vec<surefoot_game::Offer>),
    Drain,
    DrainForGood,
    Close,
    /// Whether the world is closed for a patch.
    Patching(bool),
    Settle(oneshot::Sender<bool>),
    /// The worker stops after the first pass that leaves nobody behind, or after this long. It
    /// answers once the disk is synced and closed, with the last [`Report::left_behind`].
    Stop(Duration, oneshot::Sender<Result<Option<usize>>>),
    ConfirmDate(oneshot::Sender<DateConfirmation>),
    Status(oneshot::Sender<StatusSource>),
    MaySeeStall(oneshot::Sender<bool>),
    LedShards(oneshot::Sender<Vec<ShardId>>),
    Report(oneshot::Sender<Report>),
}

/// The other threads' end of a worker's queues.
#[derive(Clone)]
pub struct Handle {
    controls: Sender<Control>,
    requests: SyncSender<Asked>,
    status: Arc<Question<StatusSource>>,
    report: Arc<Question<Report>>,
    /// See [`surefoot_node::outbox::Outbox::needs_store_review`].
    pub needs_store_review: Arc<Notify>,
    /// The highest so far of [`surefoot_node::outbox::Outbox::needs_facts`].
    pub needs_facts: watch::Sender<u64>,
    pub date: Arc<SharedDate>,
    pub traces: Arc<Traces>,
}

/// The worker's end, which it reads without a lock.
pub struct Mailbox {
    pub(super) controls: Receiver<Control>,
    pub(super) requests: Receiver<Asked>,
    pub(super) needs_store_review: Arc<Notify>,
    pub(super) needs_facts: watch::Sender<u64>,
    pub(super) date: Arc<SharedDate>,
    pub(super) traces: Arc<Traces>,
}

pub fn queues() -> (Handle, Mailbox) {
    let (controls, requests) = (mpsc::channel(), mpsc::sync_channel(QUEUED_REQUESTS));
    let handle = Handle {
        controls: controls.0,
        requests: requests.0,
        status: Arc::default(),
        report: Arc::default(),
        needs_store_review: Arc::default(),
        needs_facts: watch::Sender::default(),
        date: Arc::default(),
        traces: Arc::default(),
    };
    let mailbox = Mailbox {
        controls: controls.1,
        requests: requests.1,
        needs_store_review: handle.needs_store_review.clone(),
        needs_facts: handle.needs_facts.clone(),
        date: handle.date.clone(),
        traces: handle.traces.clone(),
    };
    (handle, mailbox)
}

impl Handle {
    /// A worker that has stopped ignores it.
    pub fn tell(&self, control: Control) {
        self.controls.send(control).ok();
    }

    pub async fn status(&self) -> Option<Status> {
        let source = timeout(REPORT_WITHIN, self.status.ask(|| self.query(Control::Status)));
        Some(source.await.ok()??.status())
    }

    /// Returns once [`Handle::date`] is known not to have trailed since this call, or gives up.
    pub async fn confirm_date(&self) -> Option<DateConfirmation> {
        timeout(CONFIRMED_WITHIN, self.query(Control::ConfirmDate)).await.ok()?.ok()
    }

    /// See [`surefoot_node::Worker::may_see_stall`].
    pub async fn may_see_stall(&self) -> bool {
        matches!(timeout(REPORT_WITHIN, self.query(Control::MaySeeStall)).await, Ok(Ok(true)))
    }

    /// See [`surefoot_node::Worker::led_shards`]. It waits for as long as the worker is stuck.
    pub async fn led_shards(&self) -> Vec<ShardId> {
        self.query(Control::LedShards).await.unwrap_or_default()
    }

    pub async fn report(&self) -> Option<Report> {
        timeout(REPORT_WITHIN, self.report.ask(|| self.query(Control::Report))).await.ok()?
    }

    /// See [`surefoot_node::Worker::settle`].
    pub async fn settle(&self) -> bool {
        matches!(timeout(REPORT_WITHIN, self.query(Control::Settle)).await, Ok(Ok(true)))
    }

    pub async fn stop(&self, patience: Duration) -> Result<Option<usize>> {
        self.query(|stopped| Control::Stop(patience, stopped)).await?
    }

    pub async fn ask(&self, request: Request) -> Response {
        self.submit(request).await.unwrap_or(Response::Failed(Failure::NotLeader))
    }

    /// A worker that stops drops the request.
    pub fn submit(&self, request: Request) -> oneshot::Receiver<Response> {
        let (reply, response) = oneshot::channel();
        if let Err(Full(asked) | Disconnected(asked)) =
            self.requests.try_send(Box::new((request, reply)))
        {
            asked.1.send(Response::Failed(Failure::Busy)).ok();
        }
        response
    }

    fn query<T>(
        &self,
        control: impl FnOnce(oneshot::Sender<T>) -> Control,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        self.tell(control(reply));
        answer
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};

    use super::*;

    #[tokio::test]
    async fn a_flood_of_questions_costs_a_worker_few_answers_even_if_the_askers_hang_up() {
        let (handle, mailbox) = queues();
        let ask = |nth: u64| {
            timeout(Duration::from_micros(50 * nth), join(handle.status(), handle.report()))
        };
        let began = std::time::Instant::now();
        join_all((0..1_000).map(ask)).await;
        let (asked, took) = (mailbox.controls.try_iter().count(), began.elapsed());
        assert!(asked as u128 <= 2 + took.as_millis() / 5, "{asked} in {took:?}");
    }
}
