//! Showing the workers' logs, stamped with simulated time.

use std::cell::Cell;
use std::fmt;

use surefoot_game::Time;
use surefoot_node::map::{Peer, Placement};
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
}

struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        write!(out, "{:9.4}", (NOW.get() - Time(0)).as_secs_f64())
    }
}

pub(crate) fn set_time(now: Time) {
    NOW.set(now);
}

/// Prints what `work` logs on this thread.
pub(crate) fn shown<T>(level: Level, work: impl FnOnce() -> T) -> T {
    let printer = tracing_subscriber::fmt().with_timer(SimulatedTime).with_max_level(level);
    let printer = printer.with_target(false).with_ansi(false);
    tracing::subscriber::with_default(printer.log_internal_errors(false).finish(), work)
}

pub(crate) fn describe(placement: &Placement) -> String {
    let name = |peer: Peer| format!("{}#{}", peer.worker, peer.incarnation.0);
    let replica_set = placement.active.iter().map(|replica_set| {
        let members: Vec<_> = replica_set.members().map(name).collect();
        format!("epoch {} has {}", replica_set.epoch.0, members.join(" "))
    });
    let claim = placement.claim.map(|it| format!("{} claims epoch {}", name(it.by), it.epoch.0));
    let loss = placement.loss_accepted.then(|| "an operator has ended its stall".into());
    replica_set.chain(claim).chain(loss).collect::<Vec<_>>().join("; ")
}
