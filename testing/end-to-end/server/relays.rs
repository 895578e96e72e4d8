//! `surefoot relay` beside a cluster: its players among direct ones, its secret, and its HTTP.

use std::fs;
use std::net::SocketAddr;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use serde_json::Value;
use surefoot_game::SessionId;
use surefoot_server::Secrets;

use crate::player::Player;
use crate::rig::{Rig, run, surefoot};
use crate::wait_until;

struct Relay(Child, SocketAddr);

impl Relay {
    /// Starts a cluster whose relayed tokens name it.
    fn start(rig: &mut Rig) -> Relay {
        let endpoint = SocketAddr::new(rig.configs[0].players.bind.ip(), 27_900);
        rig.configs.iter_mut().for_each(|config| config.relays = vec![endpoint]);
        rig.start_all();
        give(rig, &rig.secrets);
        let mut command = surefoot();
        command.args(["relay", "--stop-with-parent", "--secrets"]).arg(rig.file("relay.toml"));
        command.args(["--servers", &rig.configs[0].players.bind.to_string()]);
        command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
        let relay = Relay(command.spawn().unwrap(), endpoint);
        wait_until("the relay is ready", || relay.get("readyz").is_some());
        relay
    }

    fn get(&self, path: &str) -> Option<String> {
        let response = reqwest::blocking::get(format!("http://{}/{path}", self.1));
        response.and_then(|it| it.error_for_status()?.text()).ok()
    }

    fn says(&self, line: &str) -> bool {
        self.get("metrics").unwrap().lines().any(|it| it == line)
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn give(rig: &Rig, secrets: &Secrets) {
    fs::write(rig.file("draft"), secrets.for_relays().reveal()).unwrap();
    fs::rename(rig.file("draft"), rig.file("relay.toml")).unwrap();
}

fn relayed(rig: &Rig, session: u64) -> Player {
    let token = rig.cli(&["token", &session.to_string(), "--relayed"]).unwrap();
    Player::knocking(token.parse().unwrap())
}

#[test]
fn direct_and_relayed_players_share_a_cluster_through_the_kill_of_the_relays_only_seed() {
    let mut rig = Rig::new(4);
    let relay = Relay::start(&mut rig);
    let mut players: Vec<_> = (0..12).map(|session| relayed(&rig, session)).collect();
    players.extend((12..24).map(|session| Player::playing(&rig.admin(0), SessionId(session))));
    players.iter().for_each(Player::plays_on);
    wait_until("the relay counts its own", || {
        relay.says("surefoot_relay_players{worker=\"0\"} 12")
    });

    rig.kill(0);
    let killed_at = Instant::now();
    let goals: Vec<_> = players.iter().map(|player| player.seen().tick + 5).collect();
    wait_until("all play on", || players.iter().zip(&goals).all(|(it, to)| it.seen().tick >= *to));
    assert!(killed_at.elapsed() < Duration::from_secs(2));
    assert!(players.iter().all(|player| !player.seen().told_of_loss));
    relayed(&rig, 100).plays_on();
}

#[test]
fn the_relay_secret_is_rotated_while_a_player_plays_and_a_wrong_one_is_shut_out() {
    let mut rig = Rig::new(3);
    let relay = Relay::start(&mut rig);
    let player = relayed(&rig, 1);
    player.plays_on();
    let (old, new) = (rig.secrets.relays[0].clone(), Secrets::generate().relays.remove(0));
    for ring in [vec![old.clone(), new.clone()], vec![new.clone(), old], vec![new]] {
        rig.secrets.relays = ring;
        rig.write_secrets();
        give(&rig, &rig.secrets);
        std::thread::sleep(Duration::from_millis(2_500));
        player.plays_on();
    }
    assert!(relay.says("surefoot_relay_dropped_total{worker=\"0\",cause=\"forged\"} 0"));

    give(&rig, &Secrets::generate());
    wait_until("no server answers it", || relay.get("readyz").is_none());
    assert!(relay.get("healthz").is_some());
}

#[test]
fn a_relay_says_what_is_wrong_with_its_flags() {
    let secret = Secrets::generate().relays[0].reveal();
    for (flags, complaint) in [
        ("--servers nowhere", "cannot find nowhere"),
        ("--servers 127.0.0.1:1 --bundle-bytes 65001", "512 to 65000"),
        ("--servers 127.0.0.1:1 --max-rate 0", "limits"),
        ("--servers 127.0.0.1:1 --players 127.0.0.1:65535 --threads 2", "a port for each"),
    ] {
        let mut command = surefoot();
        command.arg("relay").args(flags.split(' ')).env("SUREFOOT_SECRET_RELAYS", &secret);
        assert!(run(&mut command).unwrap_err().contains(complaint), "{flags}");
    }
    let no_secret = run(surefoot().args(["relay", "--servers", "127.0.0.1:1"]));
    assert!(no_secret.unwrap_err().contains("no relay secret"));
}

#[test]
fn the_lab_loads_a_running_cluster_in_parts_with_relays_of_its_own_or_bundled() {
    let rig = Rig::started(3);
    let lab = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_surefoot-lab"));
        run(command.args(arguments.split_whitespace()).current_dir(rig.file(""))).unwrap()
    };
    let steady = "duration_s = 6\nmeasure_from_s = 1\ndefaults = { join_s = [0, 1] }\n";
    let kill = format!("{steady}fault = [{{ at_s = 2, action = 'kill', target = 'relay' }}]");
    let cluster = rig.configs[0].admin.bind;
    for (scenario, flags, path, relay_cores) in
        [(&*kill, "--relays 2", "relayed", 4), (steady, "--bundled --seed 2", "bundled", 0)]
    {
        fs::write(rig.file("scenario.toml"), scenario).unwrap();
        for part in 1..=2 {
            lab(&format!(
                "load scenario.toml --cluster {cluster} --secrets secrets.toml --sessions 40 \
                 --part {part}/2 --rigour safety_and_pause --report {part}.json {flags}"
            ));
        }
        lab("merge 1.json 2.json --report all.json");
        let all: Value = serde_json::from_slice(&fs::read(rig.file("all.json")).unwrap()).unwrap();
        assert!(all["path"] == path && all["relay_cores"] == relay_cores, "{all}");
        assert_eq!(all["sessions_joined"], 40);
        assert!(relay_cores == 0 || all["faults"][0]["victims"].as_u64() > Some(0));
    }
}

#[test]
fn a_relay_finds_servers_whose_name_has_a_new_address() {
    let rig = Rig::started(2);
    let (server, hosts) = (rig.configs[0].players.bind, rig.file("hosts"));
    let endpoint = SocketAddr::new(server.ip(), 27_900);
    give(&rig, &rig.secrets);
    fs::write(&hosts, "127.0.0.9 servers\n").unwrap();
    // Only the relay sees this file of hosts.
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c"]).current_dir(rig.file(""));
    command.args([r#"mount --bind hosts /etc/hosts && exec "$@""#, "sh", rig.program]);
    command.args(["relay", "--stop-with-parent", "--secrets=relay.toml"]);
    command.arg(format!("--servers=servers:{}", server.port()));
    command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
    let relay = Relay(command.spawn().unwrap(), endpoint);
    wait_until("the relay runs, for which it needs namespaces", || relay.get("healthz").is_some());
    assert!(relay.get("readyz").is_none());

    fs::write(&hosts, format!("{} servers\n", server.ip())).unwrap();
    wait_until("it has found them", || relay.get("readyz").is_some());
}
