//! Prometheus metrics. Each scrape asks the workers for a copy of their plain counters, so
//! between scrapes they pay nothing. `docs/reference/configuration.md` lists the series.

use std::collections::BTreeMap;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus::proto::{self, MetricFamily, MetricType};
use prometheus::{TEXT_FORMAT, TextEncoder};
use surefoot_node::counters::Durations;
use surefoot_node::status::{Condition, StoreHealth, crashes_survived};

use super::caller::{Facts, Shared};
use crate::api::{Contact, HEALTH_NAMES, condition_name, health_name};
use crate::facts;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::worker::Report;

/// Metrics in Prometheus's text format.
#[utoipa::path(get, path = "/metrics", tag = "health", security(()),
    responses((status = 200, body = String)))]
pub async fn metrics(State(hub): Shared, Extension(service): Facts) -> Answer<impl IntoResponse> {
    let make = async { scrape(&hub, &service).await.map_err(|Refusal(_, why)| why) };
    let text = hub.quotas.scrapes.get(make).await.map_err(Refusal::unavailable)?;
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], text))
}

async fn scrape(hub: &Hub, service: &facts::Handle) -> Answer<Bytes> {
    let (reports, status) = tokio::join!(hub.reports(), hub.status());
    let (reports, status) = reports.zip(status).ok_or_else(Refusal::worker_is_silent)?;
    let mut scrape = Scrape::default();
    let up = f64::from(hub.coordinator.is_reachable());
    scrape.add("coordinator_reachable", "Whether the coordinator answered lately.", &[], up);
    let in_doubt = f64::from(service.trouble().is_some());
    scrape.add(
        "facts_in_doubt",
        "Whether this server can neither list nor change facts.",
        &[],
        in_doubt,
    );
    for health in HEALTH_NAMES {
        let count = status.shards.iter().filter(|it| health_name(&it.health) == health).count();
        scrape.add("shards", "The cluster's shards.", &[("health", health)], count as f64);
    }
    let help = "How many servers could crash at once now, and leave every shard served.";
    scrape.add("crashes_survived", help, &[], crashes_survived(&status.shards).into());
    for (name, zone) in crate::hub::members::by_zone(&status.servers) {
        for (state, count) in [("up", zone.up), ("down", zone.servers - zone.up)] {
            let labels = [("member_zone", name), ("state", state)];
            scrape.add(
                "members",
                "The cluster's servers that have not left, and are not retired.",
                &labels,
                count as f64,
            );
        }
    }
    let lists =
        Vec::from_iter(hub.views.figures.lock().lists(hub.views.now()).map(|it| it.figures.len()));
    scrape.add("figure_sources", "Sources whose lists this server holds.", &[], lists.len() as f64);
    scrape.add("figures", "Figures in those lists.", &[], lists.iter().sum::<usize>() as f64);
    scrape.add_offers(hub);
    scrape.add_silences(hub, &reports);
    for (index, report) in reports.iter().enumerate() {
        scrape.worker = Some(index.to_string());
        scrape.add_logic(report);
        scrape.add_link("players", &report.players);
        scrape.add_link("peers", &report.peers);
        scrape.add_disk(&report.disk);
        scrape.add_loop(report);
    }
    scrape.into_text().map(Bytes::from).map_err(Refusal::unavailable)
}

#[derive(Default)]
pub struct Scrape {
    families: BTreeMap<String, MetricFamily>,
    /// Labels all that is added while it is set.
    pub worker: Option<String>,
}

impl Scrape {
    pub fn into_response(self) -> prometheus::Result<impl IntoResponse> {
        Ok(([(CONTENT_TYPE, TEXT_FORMAT)], self.into_text()?))
    }

    fn into_text(self) -> prometheus::Result<String> {
        TextEncoder.encode_to_string(&Vec::from_iter(self.families.into_values()))
    }

    fn add_offers(&mut self, hub: &Hub) {
        let offers = hub.views.offers.lock();
        let help = "Offers from view servers that were passed to a worker.";
        self.add("offers_taken_total", help, &[], offers.taken as f64);
        for (cause, &total) in &offers.drops {
            let labels = [("cause", cause.into())];
            self.add("offers_refused_total", "Those that were not.", &labels, total as f64);
        }
    }

    fn add_silences(&mut self, hub: &Hub, reports: &[Report]) {
        for (kind, contacts) in
            [("relay", hub.relay_contacts(reports)), ("view", hub.view_contacts())]
        {
            let heard = contacts.iter().filter(|it| !it.is_silent).count();
            let help = "The relays' machines, or the view servers, that this server hears.";
            self.add(&format!("{kind}s_heard"), help, &[], heard as f64);
            for Contact { address, silence_ms, .. } in contacts {
                let (name, silence) =
                    (format!("{kind}_silence_seconds"), f64::from(silence_ms) / 1e3);
                self.add(
                    &name,
                    "Since it last called this server.",
                    &[("address", &address)],
                    silence,
                );
            }
        }
    }

    fn add_logic(&mut self, Report { counters, load, .. }: &Report) {
        for (count, &total) in &counters.counts {
            let name: &str = count.into();
            let help = format!("The worker's count of {}.", name.replace('_', " "));
            self.add(&format!("{name}_total"), &help, &[], total as f64);
        }
        for (cause, &total) in &counters.dropped {
            self.add("dropped_total", "Packets ignored.", &[("cause", cause.into())], total as f64);
        }
        for (cause, &total) in &counters.moves {
            self.add("moves_total", "Shards taken over.", &[("cause", cause.into())], total as f64);
        }
        for (cause, &total) in &counters.suspicions {
            self.add(
                "suspicions_total",
                "Peers suspected.",
                &[("cause", cause.into())],
                total as f64,
            );
        }
        for (cause, &total) in &counters.refusals {
            let help = "Logins refused as full.";
            self.add("refusals_total", help, &[("cause", cause.into())], total as f64);
        }
        let due = counters.due_inputs as f64;
        self.add("due_inputs_total", "Inputs whose 20 ms have run out.", &[], due);
        for (cause, &total) in &counters.late_inputs {
            let help = "Inputs not answered within 20 ms of reaching this machine.";
            self.add("late_inputs_total", help, &[("cause", cause.into())], total as f64);
        }
        let help = "From reading an input until its reply was saved and could be sent.";
        self.series("reply_hold_seconds", help, MetricType::HISTOGRAM, &[], |metric| {
            metric.set_histogram(histogram(&counters.reply_holds));
        });
        for (name, help, value) in [
            ("sessions", "Sessions that the worker steps.", load.sessions),
            ("session_limit", "Sessions that it admits.", load.session_limit),
            ("session_capacity", "Sessions that would take all its time.", load.capacity),
            (
                "lacks_room",
                "1 while it makes players late whom no other server has room for.",
                load.lacks_room.into(),
            ),
            ("overload_level", "0 while it has no standing queue.", load.level.into()),
            ("led_shards", "Shards that the worker leads.", load.shards.into()),
            ("unsaved_players", "Players that wait to be written to the store.", load.unsaved),
            ("unread_events", "Events that the backend has not acknowledged.", load.events.unread),
            ("unread_events_fullest", "The most of those in one shard.", load.events.fullest),
            ("unread_events_oldest_seconds", "The age of the oldest.", load.events.oldest_s),
        ] {
            self.add(name, help, &[], value.into());
        }
        for health in (0..).map_while(StoreHealth::from_repr) {
            let (help, is) = ("1 for how it finds the store.", f64::from(health == load.store));
            self.add("store_health", help, &[("health", health.into())], is);
        }
        for condition in (0..).map_while(Condition::from_repr) {
            let (name, is) = (condition_name(condition), f64::from(condition == load.condition));
            self.add("worker_condition", "1 for the present one.", &[("condition", &name)], is);
        }
    }

    pub fn add_link(&mut self, link: &str, counted: &surefoot_net::Counters) {
        for (name, help, total) in [
            ("received_datagrams_total", "Datagrams received.", counted.received),
            ("received_bytes_total", "UDP payload received.", counted.received_bytes),
            ("sent_datagrams_total", "Datagrams sent.", counted.sent),
            ("sent_bytes_total", "UDP payload sent.", counted.sent_bytes),
        ] {
            self.add(name, help, &[("link", link)], total as f64);
        }
        let lost = ("socket_lost_total", "Datagrams lost below the worker.");
        let slow = ("socket_slow_path_total", "Datagrams that AF_XDP left to the kernel.");
        for ((name, help), cause, total) in [
            (lost, "send_error", counted.send_errors),
            (lost, "receive_error", counted.receive_errors),
            (lost, "too_large", counted.truncated),
            (lost, "queue_full", counted.kernel_drops),
            (lost, "bad_headers", counted.malformed),
            (lost, "bad_descriptor", counted.bad_descriptors),
            (slow, "wrong_queue", counted.wrong_queue),
            (slow, "no_next_hop", counted.sent_through_kernel),
        ] {
            self.add(name, help, &[("link", link), ("cause", cause)], total as f64);
        }
        if let Some(state) = counted.link {
            let help = "Frames of another protocol, or for another address or port.";
            self.add("direct_path_strays_total", help, &[], counted.strays as f64);
            let is_up = state == surefoot_net::LinkState::Up;
            self.add("direct_path_up", "Whether AF_XDP or memif works.", &[], is_up.into());
        }
    }

    fn add_disk(&mut self, disk: &surefoot_disk::Counters) {
        for (name, help, value) in [
            ("disk_written_bytes_total", "Written to the journal.", disk.bytes_written as f64),
            ("disk_syncs_total", "Syncs of the journal.", disk.syncs as f64),
            ("disk_backlog_bytes", "Waiting to be written.", disk.backlog_bytes as f64),
            ("disk_slowest_sync_seconds", "Since the start.", disk.slowest_sync.as_secs_f64()),
            (
                "disk_set_aside",
                "Whether it has set unreadable data aside.",
                disk.has_set_aside.into(),
            ),
        ] {
            self.add(name, help, &[], value);
        }
    }

    fn add_loop(&mut self, Report { passes, cpu_time, delays, time, .. }: &Report) {
        for (name, micros) in time.by_use() {
            let help = "Where the worker's time has gone.";
            self.add("worker_seconds_total", help, &[("use", name)], micros as f64 / 1e6);
        }
        for (name, help, value) in [
            ("slowest_pass_seconds", "Since the start.", passes.slowest.as_secs_f64()),
            ("worker_cpu_seconds_total", "The thread's CPU time.", cpu_time.as_secs_f64()),
            (
                "stalled_seconds_total",
                "Kept from running for 5 ms or more.",
                delays.stalled.as_secs_f64(),
            ),
            (
                "behind_seconds_total",
                "Running for 5 ms or more without emptying its queue.",
                delays.behind.as_secs_f64(),
            ),
        ] {
            self.add(name, help, &[], value);
        }
        let help = "How long each pass of the worker's loop took.";
        self.series("pass_duration_seconds", help, MetricType::HISTOGRAM, &[], |metric| {
            metric.set_histogram(histogram(passes));
        });
    }

    /// A counter if its name ends in `_total`, and otherwise a gauge.
    pub fn add(&mut self, name: &str, help: &str, labels: &[(&str, &str)], value: f64) {
        if name.ends_with("_total") {
            let mut counter = proto::Counter::default();
            counter.set_value(value);
            self.series(name, help, MetricType::COUNTER, labels, |it| it.set_counter(counter));
        } else {
            let mut gauge = proto::Gauge::default();
            gauge.set_value(value);
            self.series(name, help, MetricType::GAUGE, labels, |it| it.set_gauge(gauge));
        }
    }

    fn series(
        &mut self,
        name: &str,
        help: &str,
        kind: MetricType,
        labels: &[(&str, &str)],
        fill: impl FnOnce(&mut proto::Metric),
    ) {
        let worker = self.worker.as_deref().map(|index| ("worker", index));
        let labels = worker.iter().chain(labels).map(|&(name, value)| {
            let mut label = proto::LabelPair::default();
            label.set_name(name.into());
            label.set_value(value.into());
            label
        });
        let mut metric = proto::Metric::from_label(labels.collect());
        fill(&mut metric);
        let family = self.families.entry(name.into()).or_default();
        family.set_name(format!("surefoot_{name}"));
        family.set_help(help.into());
        family.set_field_type(kind);
        family.mut_metric().push(metric);
    }
}

fn histogram(times: &Durations) -> proto::Histogram {
    let buckets = Durations::BOUNDS_US.iter().enumerate().map(|(index, &bound_us)| {
        let mut bucket = proto::Bucket::default();
        bucket.set_upper_bound(bound_us as f64 / 1e6);
        bucket.set_cumulative_count(times.buckets[..=index].iter().sum());
        bucket
    });
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(times.buckets.iter().sum());
    histogram.set_sample_sum(times.total.as_secs_f64());
    histogram
}
