//! Narrow links: token bucket filters (`tc-tbf`) on a server's network interface.
//!
//! In a trial, all servers share one loopback device. So each server's datagrams take a detour, in each
//! direction that is to be throttled, through an `ifb` device with a queue of its own. TCP does
//! not, so the HTTP API and etcd stay reachable, as on a management network.

use std::net::Ipv4Addr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use super::process::run_tool;

/// The largest datagram must fit, or it would never pass.
const BURST_BYTES: u32 = 66_000;
const UNLIMITED: &str = "tbf rate 100gbit burst 16m limit 64m";
/// Few kernels have `tc-netem` or `tc-plug`. Here each datagram costs a whole bucket, which takes a
/// minute to fill again, so one passes and the rest wait.
const HELD: &str = "tbf rate 1100bps burst 66000 mpu 65535 limit 64m";

/// Which of a server's datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Out,
    In,
}

impl Direction {
    pub const BOTH: [Direction; 2] = [Direction::Out, Direction::In];
}

/// One direction of one server's link.
pub struct Shaper {
    device: String,
    /// The interface, the hook and the priority of the filter that makes the detour.
    filter: String,
}

impl Shaper {
    /// Begins to count the datagrams of server `number`, at `address` on `interface`, and does not
    /// limit them.
    pub fn create(
        interface: &str,
        number: u8,
        address: Ipv4Addr,
        direction: Direction,
    ) -> Result<Shaper> {
        let (hook, field) = match direction {
            Direction::Out => ("egress", "src"),
            Direction::In => ("ingress", "dst"),
        };
        let (device, filter) =
            (format!("{hook}{number}"), format!("{interface} {hook} prio {number}"));
        batch("ip", &format!("link add {device} txqueuelen 10000 up type ifb"))?;
        let shaper = Shaper { device, filter };
        let Shaper { device, filter } = &shaper;
        let script = format!(
            "qdisc add dev {device} root {UNLIMITED}\n\
             qdisc replace dev {interface} clsact\n\
             filter add dev {filter} protocol ip u32 match ip protocol 17 0xff \
             match ip {field} {address} action mirred egress redirect dev {device}"
        );
        batch("tc", &script)?;
        Ok(shaper)
    }

    /// The bytes that have passed, with their headers, as the limit counts them.
    pub fn bytes(&self) -> Result<f64> {
        let show = ["-json", "-statistics", "qdisc", "show", "dev", &self.device];
        let shown = Command::new("tc").args(show).output().context("cannot run `tc`")?.stdout;
        let shown: serde_json::Value = serde_json::from_slice(&shown).unwrap_or_default();
        shown[0]["bytes"].as_f64().context("`tc` shows no count of bytes")
    }

    /// Lets so many bytes pass each second. What would wait longer than `queue` is dropped.
    pub fn limit(&self, bytes_per_s: f64, queue: Duration) -> Result<()> {
        let (rate, queue_us) = (bytes_per_s.max(1.0) as u64, queue.as_micros().max(1));
        self.change(&format!("tbf rate {rate}bps burst {BURST_BYTES} latency {queue_us}us"))
    }

    /// Ends the limit. What is in the queue is still delivered.
    pub fn lift(&self) -> Result<()> {
        self.change(UNLIMITED)
    }

    /// Gives a function that holds up all the datagrams of these links, or lets them go.
    pub fn gate(links: [&Shaper; 2]) -> impl Fn(bool) -> Result<()> + use<> {
        let devices = links.map(|it| it.device.clone());
        move |is_held| {
            let qdisc = if is_held { HELD } else { UNLIMITED };
            let change = |device| format!("qdisc change dev {device} root {qdisc}");
            batch("tc", &devices.each_ref().map(change).join("\n"))
        }
    }

    fn change(&self, qdisc: &str) -> Result<()> {
        batch("tc", &format!("qdisc change dev {} root {qdisc}", self.device))
    }
}

impl Drop for Shaper {
    /// The next trial of a search uses the same namespace.
    fn drop(&mut self) {
        let _ = batch("tc", &format!("filter del dev {}", self.filter));
        let _ = batch("ip", &format!("link del {}", self.device));
    }
}

fn batch(tool: &str, script: &str) -> Result<()> {
    run_tool(Command::new(tool).args(["-batch", "-"]), &format!("{script}\n")).context(
        "a network throttle or `jitter` needs `tc`, and the kernel's ifb, tbf, u32 and mirred",
    )
}
