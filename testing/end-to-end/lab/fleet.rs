//! `fleet`, with a network namespace for each machine.

use std::process::Command;

use serde_json::Value;

use crate::harness::{Bench, run};

/// Joins so many machines by a bridge, runs the lab on each, and ends as the first does. If a
/// file called `doomed` names a machine, that one is destroyed 3 s into play.
const FLEET: &str = r#"
lab=$1; last=$(($2 - 1)); shift 2
PATH=$PATH:/usr/sbin:/sbin
set -e
mount -t tmpfs tmpfs /run
ip link add switch up type bridge
for i in $(seq 0 $last); do
    ip netns add m$i
    ip link add port$i up master switch type veth peer name eth0 netns m$i
    printf 'link set lo up\nlink set eth0 up\naddress add 10.0.0.%s/24 dev eth0\n' 1$i | ip -n m$i -batch -
done
hosts=$(seq -s, -f 10.0.0.1%g 0 $last)
for i in $(seq 0 $last); do
    ip netns exec m$i "$lab" fleet plan.toml --hosts $hosts --index $i --out out$i --data data$i \
        --no-pin "$@" >log$i 2>&1 &
    eval pid$i=$!
done
set +e
if [ -e doomed ]; then
    read -r doomed <doomed
    for _ in $(seq 600); do grep -q 'play begins' log0 && break; sleep 0.1; done
    sleep 4
    ip link del port$doomed
    eval kill -KILL '$'pid$doomed
fi
wait $pid0; code=$?
wait
tail -n 100 log*
exit $code"#;

const PLAN: &str = r#"
scenario = "scenario.toml"
rigour = "safety_and_pause"
sessions = 60
servers = 4
shards = 32
etcd_members = 1
etcd_on = "generators"
generator_threads = 1
"#;

/// The report of a plan on six machines, each in a network namespace.
fn fleet(bench: &Bench, runs: &str, code: i32) -> Value {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount"]).current_dir(bench.path(""));
        command
    };
    assert!(unshare().arg("true").status().unwrap().success(), "namespaces are refused here");
    std::fs::write(bench.path("plan.toml"), format!("{PLAN}{runs}")).unwrap();
    run(
        unshare().args(["sh", "-c", FLEET, "fleet", env!("CARGO_BIN_EXE_surefoot-lab"), "6"]),
        code,
    );
    serde_json::from_slice(&std::fs::read(bench.path("out0/report.json")).unwrap()).unwrap()
}

#[track_caller]
fn assert_played_through(fault: &Value) {
    assert!(fault["victims"].as_u64() > Some(0));
    assert!(fault["pause_max_ms"].as_f64().unwrap() <= 2_000.0);
    assert_eq!(fault["inputs_dropped"], 0);
}

#[test]
fn a_plan_plays_its_runs_in_turn_with_their_faults_and_floors() {
    let bench = Bench::new();
    bench.write_scenario("duration_s = 6\nfault = [{ at_s = 2, action = 'kill' }]");
    let runs =
        "[[run]]\nname = 'bundled'\n[[run]]\nname = 'relayed'\npath = 'relayed'\nfloor = false";
    let report = fleet(&bench, runs, 0);
    for (run, path) in [(&report["runs"][0], "bundled"), (&report["runs"][1], "relayed")] {
        assert_eq!((&run["path"], &run["sessions_joined"]), (&path.into(), &60.into()));
        assert_played_through(&run["faults"][0]);
        assert!(run["moves"].as_object().unwrap().values().any(|count| count.as_u64() > Some(0)));
        assert!(run["fleet"]["machines"][5]["busy_cores"].is_number());
        assert_eq!(run["fleet"]["lateness"].as_object().unwrap().len(), 3);
        assert!(!run["warnings"].to_string().contains("freeze"));
    }
    let (run, floor) = (&report["runs"][0], &report["runs"][0]["floor"]);
    assert_eq!(floor["down_bytes"], run["bytes_per_input"]["down"]);
    assert!(floor["worst_server_on_time_share"].as_f64() > Some(0.0));
    assert_eq!(std::fs::read_dir(bench.path("data1")).unwrap().count(), 0);
}

#[test]
fn a_machine_that_is_destroyed_from_outside_is_judged_and_hangs_nobody() {
    let bench = Bench::new();
    bench.write_scenario("duration_s = 8\nfault = [{ id = 'gone', at_s = 2, action = 'kill' }]");
    std::fs::write(bench.path("doomed"), "3\n").unwrap();
    let runs = "[[run]]\nname = 'first'\nfloor = false\noutside = { fault = 'gone', machine = 3 }\n\
                [[run]]\nname = 'second'\ngenerators = 2";
    let report = fleet(&bench, runs, 2);
    let (first, fault) = (&report["runs"][0], &report["runs"][0]["faults"][0]);
    assert_eq!(first["passed"], true);
    assert_played_through(fault);
    assert!(fault["at_s"].as_f64() > Some(2.5), "it is judged from when it really struck");
    assert_eq!(report["errors"][0], "second: it needs 6 machines, and there are 5");
}
