//! What a server says of its memif link.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use surefoot_node::status::Condition;
use surefoot_server::config::{Io, Memif};
use surefoot_testbed::MemifLinks;

use crate::rig::{Rig, run};
use crate::wait_until;

/// Puts the first server on this link.
fn rig_on(links: &MemifLinks) -> Rig {
    let (mut rig, link) = (Rig::new(3), links.options(0));
    let (socket, gateway, queues, mac) = (link.socket, link.gateway, None, None);
    let config = &mut rig.configs[0];
    config.memif = Some(Memif { socket, gateway, id: 0, queues, buffer_bytes: 2048, mac });
    (config.io, config.players) = (Io::Memif, SocketAddr::from(([10, 1, 1, 1], 7000)).into());
    rig.secrets.memif_password = Some(link.secret);
    rig.write_secrets();
    rig
}

#[test]
fn a_server_is_ready_only_while_its_link_is_up_and_says_why_it_is_not() {
    let links = MemifLinks::new(1, 2, false).unwrap();
    let mut rig = rig_on(&links);
    rig.start_all();
    let url = format!("http://{}/readyz?exclude=shards", rig.configs[0].admin.bind);
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let until_it_says = |status: u16, words: &str, workers_up: f64| {
        wait_until(words, || {
            let answer = client.get(&url).send().unwrap();
            answer.status() == status && answer.text().unwrap().contains(words)
        });
        wait_until("the metric agrees", || {
            rig.admin(0).metrics().is_ok_and(|it| {
                it.series("surefoot_direct_path_up").count() == 2
                    && it.sum("surefoot_direct_path_up", &[]) == workers_up
            })
        });
    };
    for _ in 0..2 {
        until_it_says(503, "the direct path is down: no data plane is connected by memif", 0.0);
        wait_until("it has given its shards away", || {
            rig.admin(1).status().is_ok_and(|it| {
                let mut leaders = it.shards.iter().map(|it| it.leader);
                let mut workers = it.servers[0].loads.iter();
                leaders.all(|it| it.is_some_and(|it| it.server != rig.configs[0].id))
                    && workers.all(|it| it.condition == Condition::CutOffFromPlayers)
            })
        });
        let _data_plane =
            links.listen(0, (SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 1), 1)).unwrap();
        until_it_says(200, "ok", 2.0);
    }
    wait_until("the log has it all", || {
        let log = rig.log(0);
        log.contains("link is down: cannot connect to")
            && log.matches("the memif link is up").count() == 2
    });
    assert!(!rig.log(0).contains(MemifLinks::SECRET));
}

#[test]
fn a_secret_with_which_the_server_could_not_start_again_is_not_taken() {
    let mut rig = rig_on(&MemifLinks::new(1, 2, false).unwrap());
    rig.start_all();
    rig.secrets.memif_password = Some("x".repeat(24));
    rig.write_secrets();
    wait_until("it complains", || {
        rig.log(0)
            .lines()
            .any(|it| it.contains("keeping the old secrets") && it.contains("23 bytes"))
    });
}

#[test]
fn a_bad_setting_of_the_link_is_named() {
    let rig = rig_on(&MemifLinks::new(1, 2, false).unwrap());
    for (setting, reason) in [
        ("players.bind=0.0.0.0:7000", "IPv4 address on the data plane's network"),
        ("players.bind=[2001:db8::1]:7000", "IPv4 address on the data plane's network"),
        ("memif.gateway=10.1.1.1", "memif.gateway must be"),
        ("memif.gateway=router", "`memif.gateway`"),
        ("memif.mac=02:00:00:00:01", "memif.mac must be"),
        ("memif.mac=ff:ff:ff:ff:ff:ff", "memif.mac must be"),
        ("memif.buffer_bytes=100", "a multiple of 64"),
        ("memif.queues=0", "on 0 queues"),
        ("memif.sokcet=/run/x", "unknown field"),
    ] {
        let refusal = run(rig.serve(0).args(["--set", setting])).unwrap_err();
        assert!(refusal.contains(reason), "{refusal}");
    }
    let refusal = run(rig.serve(1).args(["--io", "memif"])).unwrap_err();
    assert!(refusal.contains("needs memif.socket and memif.gateway"), "{refusal}");
    let refusal =
        run(rig.serve(0).env("SUREFOOT_SECRET_MEMIF_PASSWORD", "x".repeat(24))).unwrap_err();
    assert!(refusal.contains("23 bytes at most"), "{refusal}");
}
