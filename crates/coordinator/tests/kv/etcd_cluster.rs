//! Real etcd processes on loopback, from the `etcd` on the PATH.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use surefoot_coordinator::Config;
use tempfile::TempDir;

use crate::wait_until;

/// The settings that `docs/operate/etcd.md` asks for.
const TIMING: [&str; 3] = ["--heartbeat-interval=50", "--election-timeout=300", "--pre-vote"];
const PLAIN_PORT: u16 = 23790;
const TLS_PORT: u16 = 23791;
const PEER_PORT: u16 = 23792;

pub struct EtcdCluster {
    members: Vec<Child>,
    commands: Vec<Command>,
    pub dir: TempDir,
}

/// An address in 127.0.0.0/8 that no other test process has.
pub fn address(member: usize, port: u16) -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    (Ipv4Addr::new(127, 100 + member as u8, high, low), port).into()
}

impl EtcdCluster {
    pub fn start(count: usize) -> EtcdCluster {
        EtcdCluster::start_with(count, tempfile::tempdir().unwrap(), false, &[])
    }

    /// With `tls`, `dir` must hold `ca.pem`, `cert.pem` and `key.pem`.
    pub fn start_with(count: usize, dir: TempDir, tls: bool, flags: &[&str]) -> EtcdCluster {
        let peer = |member| format!("http://{}", address(member, PEER_PORT));
        let peers: Vec<_> =
            (0..count).map(|member| format!("m{member}={}", peer(member))).collect();
        let command = |member| {
            let mut urls = format!("http://{}", address(member, PLAIN_PORT));
            let mut etcd = Command::new("etcd");
            if tls {
                urls += &format!(",https://{}", address(member, TLS_PORT));
                etcd.args([
                    "--cert-file=cert.pem",
                    "--key-file=key.pem",
                    "--trusted-ca-file=ca.pem",
                ]);
            }
            etcd.args(TIMING).args(flags).args(["--name", &format!("m{member}")]);
            etcd.args(["--listen-client-urls", &urls, "--advertise-client-urls", &urls]);
            etcd.args(["--listen-peer-urls", &peer(member), "--initial-cluster", &peers.join(",")]);
            etcd.args(["--initial-advertise-peer-urls", &peer(member)]).current_dir(dir.path());
            etcd.stderr(Stdio::null());
            etcd
        };
        let commands = (0..count).map(command).collect();
        let mut cluster = EtcdCluster { members: Vec::new(), commands, dir };
        cluster.restart_all();
        cluster
    }

    /// Adds a member at a new address, by etcd's own procedure.
    pub fn grow(&mut self) {
        let (new, url) = (self.members.len(), |at, port| format!("http://{}", address(at, port)));
        let (clients, peer) = (url(new, PLAIN_PORT), url(new, PEER_PORT));
        let add =
            || http(0, "POST /v3/cluster/member/add", &format!(r#"{{"peerURLs":["{peer}"]}}"#));
        wait_until("it is added", || add().starts_with("HTTP/1.0 200"));
        let all = Vec::from_iter((0..=new).map(|it| format!("m{it}={}", url(it, PEER_PORT))));
        let mut etcd = Command::new("etcd");
        etcd.args(TIMING).args(["--name", &format!("m{new}"), "--listen-peer-urls", &peer]);
        etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        etcd.args(["--initial-advertise-peer-urls", &peer, "--initial-cluster", &all.join(",")]);
        etcd.arg("--initial-cluster-state=existing").current_dir(self.dir.path());
        self.members.push(etcd.stderr(Stdio::null()).spawn().unwrap());
        wait_until("it is up", || http(new, "GET /health", "").contains("true"));
    }

    pub fn is_watched(&self, member: usize) -> bool {
        http(member, "GET /metrics", "").contains("\netcd_debugging_mvcc_watcher_total 1")
    }

    /// Kills every member, and then starts them all on their data.
    pub fn restart_all(&mut self) {
        self.kill_all();
        let spawn = |it: &mut Command| it.spawn().expect("these tests need `etcd` on the PATH");
        self.members = self.commands.iter_mut().map(spawn).collect();
        for member in 0..self.members.len() {
            wait_until("etcd is up", || http(member, "GET /health", "").contains("true"));
        }
    }

    fn kill_all(&mut self) {
        for member in &mut self.members {
            member.kill().unwrap();
            member.wait().unwrap();
        }
    }

    /// Lists `first` first, which is then the one that a client prefers.
    pub fn config(&self, first: usize) -> Config {
        let members = (first..self.members.len()).chain(0..first);
        Config::etcd(members.map(|member| format!("http://{}", address(member, PLAIN_PORT))))
    }

    pub fn tls_config(&self) -> Config {
        let file = |name| Some(self.dir.path().join(name));
        let urls = Config::etcd([format!("https://{}", address(0, TLS_PORT))]);
        Config { ca: file("ca.pem"), cert: file("cert.pem"), key: file("key.pem"), ..urls }
    }

    pub fn leader(&self) -> usize {
        let leads =
            |&it: &usize| http(it, "GET /metrics", "").contains("\netcd_server_is_leader 1");
        (0..self.members.len()).find(leads).expect("etcd has a leader")
    }

    /// Kills a member, and starts the one with this `name` at its address. Under a new name that is
    /// an empty cluster of one.
    pub fn restart_as(&mut self, member: usize, name: &str) {
        let (clients, peers) =
            [PLAIN_PORT, PEER_PORT].map(|it| format!("http://{}", address(member, it))).into();
        self.members[member].kill().and_then(|()| self.members[member].wait()).unwrap();
        let mut etcd = Command::new("etcd");
        etcd.args(TIMING).args(["--name", name, "--listen-peer-urls", &peers]);
        etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        etcd.current_dir(self.dir.path()).stderr(Stdio::null());
        self.members[member] = etcd.spawn().unwrap();
        wait_until("it is up", || http(member, "GET /health", "").contains("true"));
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        let pid = Pid::from_child(&self.members[member]);
        kill_process(pid, signal).unwrap();
        // On a busy machine, the member's other threads can go on answering after the signal is sent.
        if signal == Signal::STOP {
            waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        }
    }

    /// Kills a member, and starts it again on its data.
    pub fn restart(&mut self, member: usize) {
        self.restart_as(member, &format!("m{member}"));
    }

    /// Copies the only member's data, so that it can be restarted on that under the name `to`.
    pub fn copy_data(&self, to: &str) {
        self.signal(0, Signal::STOP);
        let [from, to] = ["m0", to].map(|name| self.dir.path().join(format!("{name}.etcd")));
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
        self.signal(0, Signal::CONT);
    }

    /// Calls etcd's JSON gateway.
    pub fn call(&self, path: &str, json: &str) {
        let answer = http(0, &format!("POST /v3/{path}"), json);
        assert!(answer.starts_with("HTTP/1.0 200"), "{path}: {answer}");
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}

/// Empty if the member does not answer.
fn http(member: usize, request: &str, body: &str) -> String {
    let mut answer = String::new();
    if let Ok(mut stream) = TcpStream::connect(address(member, PLAIN_PORT)) {
        stream.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        write!(stream, "{request} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len()).ok();
        stream.read_to_string(&mut answer).ok();
    }
    answer
}
