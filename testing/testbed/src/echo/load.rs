//! One generator thread's share of the load.
//!
//! It is open-loop: a request is timed from when it was due, not from when it left, so neither a
//! slow server nor a slow generator can hide.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use surefoot_net::{BATCH, Endpoint, Inbox, thread};

use super::{Outcome, Plan};

/// A request starts with the time at which it was due, in nanoseconds.
const STAMP_BYTES: usize = 8;
/// Then comes the size of the reply that it wants.
pub(super) const HEADER_BYTES: usize = STAMP_BYTES + 2;

/// How long to wait for the last replies, beyond their deadline.
const LINGER: Duration = Duration::from_millis(100);

/// Sends for each (source, worker) in turn, and times the replies.
pub(super) fn offer(
    endpoint: &mut dyn Endpoint,
    sessions: &[(IpAddr, SocketAddr)],
    plan: &Plan,
    epoch: Instant,
) -> Outcome {
    let per_s = sessions.len() as f64 * f64::from(plan.send_hz);
    let mut outcome =
        Outcome { scheduled: (per_s * plan.duration.as_secs_f64()) as u64, ..Outcome::empty() };
    let (mut inbox, mut request) = (Inbox::new(plan.reply_bytes), vec![0; plan.request_bytes]);
    request[STAMP_BYTES..HEADER_BYTES].copy_from_slice(&(plan.reply_bytes as u16).to_le_bytes());
    let now_ns = || epoch.elapsed().as_nanos() as u64;
    let (start_ns, gap_ns) = (now_ns(), 1e9 / per_s);
    let end_ns = start_ns + (plan.duration + plan.deadline + LINGER).as_nanos() as u64;
    let (mut turns, mut sent, mut last_look_ns) = (sessions.iter().cycle(), 0, start_ns);
    while last_look_ns < end_ns && outcome.latency_us.len() < outcome.scheduled {
        let due = (((now_ns() - start_ns) as f64 / gap_ns) as u64).min(outcome.scheduled);
        for &(source, worker) in turns.by_ref().take(BATCH.min((due - sent) as usize)) {
            sent += 1;
            let due_ns = start_ns + (sent as f64 * gap_ns) as u64;
            request[..STAMP_BYTES].copy_from_slice(&due_ns.to_le_bytes());
            endpoint.send_from(source, worker, &request);
        }
        endpoint.flush();
        endpoint.receive(&mut inbox);
        last_look_ns = now_ns();
        for reply in inbox.iter_mut() {
            let due_ns = reply.bytes.first_chunk().map_or(0, |stamp| u64::from_le_bytes(*stamp));
            if (start_ns..=last_look_ns).contains(&due_ns) {
                let wait = Duration::from_nanos(last_look_ns - due_ns);
                outcome.on_time += u64::from(wait <= plan.deadline);
                outcome.latency_us += wait.as_micros() as u64;
            }
        }
        if sent == due && !inbox.is_full() {
            thread::sleep(plan.sleep);
        }
    }
    Outcome { generator_cpu: thread::cpu_time(), ..outcome }
}
