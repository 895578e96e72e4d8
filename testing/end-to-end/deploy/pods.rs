//! Stands in for Kubernetes: runs each manifest's own arguments and settings as plain processes.
//!
//! A pod gets a loopback address, and a directory for its root. Names in DNS become addresses.
//! A `surefoot store` stands in for PostgreSQL.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use surefoot_server::config::StoreConfig;
use surefoot_server::{AdminClient, Config, Secrets};
use tempfile::TempDir;

use crate::{SUREFOOT, get, list, parse, read, text, wait_until};

/// Fewer than the manifest asks for, so that two cores are enough.
const SERVERS: u8 = 4;
const ETCD_HOSTS: u8 = 160;
const SERVER_HOSTS: u8 = 170;
const RELAY_HOSTS: u8 = 180;
const VIEW_HOSTS: u8 = 185;
const STORE_HOST: u8 = 190;

pub struct Pods {
    pub servers: Vec<Pod>,
    pub relay: Pod,
    pub view: Pod,
    _etcd: Vec<Pod>,
    _store: Process,
    secrets: Secrets,
    directory: TempDir,
}

pub struct Pod {
    /// Where its probes go.
    pub admin: String,
    probes: Vec<String>,
    process: Process,
}

/// It ends when this is dropped.
pub struct Process(pub Child);

pub fn address(host: u8) -> String {
    let [.., high, low] = std::process::id().to_be_bytes();
    format!("127.{host}.{high}.{low}")
}

fn store_address() -> SocketAddr {
    format!("{}:7800", address(STORE_HOST)).parse().unwrap()
}

impl Pods {
    /// Returns once every probe passes.
    pub fn start() -> Pods {
        let (directory, secrets) = (TempDir::new().unwrap(), Secrets::generate());
        let start =
            |manifest, hosts, index| Pod::start(&directory, &secrets, manifest, hosts, index);
        let etcd: Vec<_> = (0..3).map(|index| start("etcd", ETCD_HOSTS, index)).collect();
        etcd.iter().for_each(Pod::wait_for_probes);
        secrets.write(&directory.path().join("secrets.toml")).unwrap();
        let mut store = Command::new(SUREFOOT);
        store.args(["store", "--data=store", "--secrets=secrets.toml"]).current_dir(&directory);
        let store = Process(store.arg(format!("--bind={}", store_address())).spawn().unwrap());
        let servers: Vec<_> = (0..SERVERS).map(|it| start("servers", SERVER_HOSTS, it)).collect();
        let relay = start("relays", RELAY_HOSTS, 0);
        let view = start("views", VIEW_HOSTS, 0);
        servers.iter().chain([&relay, &view]).for_each(Pod::wait_for_probes);
        Pods { servers, relay, view, _etcd: etcd, _store: store, secrets, directory }
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn admin(&self) -> AdminClient {
        let servers = self.servers.iter().map(|pod| pod.admin.clone());
        AdminClient::connect(servers, &self.secrets.admin[0], None).unwrap()
    }
}

impl Drop for Pods {
    fn drop(&mut self) {
        // A failed test leaves each pod's log.
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

impl Pod {
    fn start(directory: &TempDir, secrets: &Secrets, manifest: &str, hosts: u8, index: u8) -> Pod {
        let workload = parse(&format!("kubernetes/{manifest}.yaml"));
        let container = &workload["spec"]["template"]["spec"]["containers"][0];
        let name = format!("{}-{index}", text(&workload["metadata"]["name"]));
        let (ip, root) = (address(hosts + index), directory.path().join(&name));

        let mut meanings = Vec::new();
        for variable in list(&container["env"]) {
            let field = variable["valueFrom"]["fieldRef"]["fieldPath"].as_str();
            let value = match field.unwrap_or_else(|| text(&variable["value"])) {
                "spec.nodeName" => "node-1".into(),
                "metadata.name" => name.clone(),
                "status.podIP" | "status.hostIP" | "$(POD_IP)" | "$(HOST_IP)" => ip.clone(),
                "metadata.labels['apps.kubernetes.io/pod-index']" => index.to_string(),
                // Some clouds number their zones, which must still be read as names.
                "metadata.labels['topology.kubernetes.io/zone']" => (index % 3).to_string(),
                other => panic!("no stand-in for {other}"),
            };
            meanings.push((format!("$({})", text(&variable["name"])), value));
        }
        meanings.extend((0..3).map(|it| (format!("etcd-{it}.etcd"), address(ETCD_HOSTS + it))));
        meanings.push(("=surefoot:".into(), format!("={}:", address(SERVER_HOSTS))));
        for mount in list(&container["volumeMounts"]).map(|mount| text(&mount["mountPath"])) {
            let path = format!("{}{mount}", root.display());
            fs::create_dir_all(&path).unwrap();
            meanings.push((mount.into(), path));
        }
        let resolve = |text: &str| {
            meanings.iter().fold(text.to_owned(), |text, (from, to)| text.replace(from, to))
        };
        let file = |path| root.join("etc/surefoot").join(path);
        if manifest == "servers" {
            let settings = file("config/server.toml");
            fs::write(&settings, resolve(&read("kubernetes/server.toml"))).unwrap();
            let config = Config::load(Some(&settings), &["id=0".into()]).unwrap();
            let store = StoreConfig::embedded(store_address());
            Config { store, ..config }.write(&settings).unwrap();
            secrets.write(&file("secrets/secrets.toml")).unwrap();
        } else if manifest == "relays" {
            secrets.for_relays().write(&file("secrets/relay.toml")).unwrap();
        } else if manifest == "views" {
            secrets.for_views().write(&file("secrets/view.toml")).unwrap();
            fs::write(file("config/node-1"), format!("{ip}:7700")).unwrap();
        }

        let mut command = Command::new(container["command"][0].as_str().unwrap_or(SUREFOOT));
        command.args(list(&container["args"]).map(|argument| resolve(text(argument))));
        let child = command.stderr(File::create(root.join("log")).unwrap()).spawn().unwrap();
        let probes = ["startupProbe", "livenessProbe", "readinessProbe"].into_iter();
        let probes = probes.filter_map(|probe| container[probe]["httpGet"]["path"].as_str());
        Pod {
            admin: format!("{ip}:{}", container["ports"][0]["containerPort"]),
            probes: probes.map(str::to_owned).collect(),
            process: Process(child),
        }
    }

    fn wait_for_probes(&self) {
        for url in self.probes.iter().map(|path| format!("http://{}{path}", self.admin)) {
            wait_until(&format!("{url} passes"), || get(&url).is_some());
        }
    }

    /// Stops it as the kubelet would.
    pub fn terminate(&mut self) -> ExitStatus {
        kill_process(Pid::from_child(&self.process.0), Signal::TERM).unwrap();
        self.process.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
