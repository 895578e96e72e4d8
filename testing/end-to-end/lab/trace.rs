//! The trace of a sample of inputs, on each path.

use crate::harness::trial;

const STAGES: [&str; 13] = [
    "generator_wait",
    "client_wait",
    "generator_send",
    "socket_queue",
    "pass",
    "thinned",
    "follower",
    "disk",
    "ack_queue",
    "release",
    "reply_bundle",
    "network",
    "generator_read",
];

#[test]
fn the_servers_and_the_generators_trace_the_same_inputs_and_the_stages_add_up() {
    for flags in ["--saved disk", "--bundled --lean 0.9", "--relays 1"] {
        let report = trial(&format!("--sessions 200 --servers 3 {flags}"), "duration_s = 6");
        let (sampled, traced) = (report.get("/sample/inputs"), report.get("/sample/traced"));
        let expected = report.get("/inputs_healthy") / 1_024.0;
        assert!((0.6 * expected..1.4 * expected).contains(&sampled), "{sampled} for {expected}");
        // A shard that moves takes the traces that were on their way with it.
        assert!(traced >= 0.9 * sampled, "{traced} of {sampled}");
        assert_eq!(report.get("/sample/inconsistent"), 0.0);
        let mean = |stage| report.get(&format!("/stages_ms/{stage}/mean"));
        let sum: f64 = STAGES.map(mean).iter().sum();
        assert!((sum - report.get("/sample/latency_ms/mean")).abs() < 0.02, "{sum}");
        for measured in
            ["socket_queue", "pass", "follower", "ack_queue", "release", "generator_read"]
        {
            assert!(mean(measured) > 0.0, "{measured}");
        }
        let share = |of| report.get(&format!("/servers/0/time_shares/{of}"));
        assert!(
            share("computing") > 0.0
                && share("kernel") > 0.0
                && share("idle") + share("disk") > 0.0
        );
        assert_eq!(share("disk") > 0.0, flags == "--saved disk");
    }
}
