//! Calls that reach another server, cluster or build than the one that they were meant for.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use reqwest::blocking::Client;
use surefoot_game::SessionId;
use surefoot_node::map::ServerId;
use surefoot_node::settings::PEER_PROTOCOL;
use surefoot_server::config::CoordinatorConfig;

use crate::api::teleport;
use crate::patches::{NEXT, as_server, stage};
use crate::rig::Rig;
use crate::wait_until;

const PLAYER: SessionId = SessionId(7);

/// That is server 0. [`PLAYER`] has one command waiting.
pub fn with_a_server_that_has_missed_a_patch() -> Rig {
    let mut rig = Rig::new(4);
    fs::create_dir_all(rig.file("coordinator")).unwrap();
    std::os::unix::fs::symlink(rig.file("coordinator"), rig.file("link")).unwrap();
    rig.configs[0].coordinator = CoordinatorConfig::embedded(rig.file("link"));
    rig.start_all();
    rig.admin(1).send_command(PLAYER, &teleport("before", 0.0)).unwrap();
    stage(&rig, NEXT);
    rig.cli(&["drain", "0"]).unwrap();
    fs::remove_file(rig.file("link")).unwrap();
    wait_until("it has lost the coordinator", || rig.log(0).contains("it has been deleted"));
    as_server(&rig, 1, NEXT, "patch").unwrap();
    assert_eq!([0, 1].map(|it| rig.admin(it).status().unwrap().game_version), [1, 2]);
    rig
}

#[test]
fn a_server_that_has_missed_a_patch_passes_nothing_on_to_the_new_build() {
    let rig = with_a_server_that_has_missed_a_patch();
    std::thread::scope(|scope| {
        let sent = scope.spawn(|| rig.admin(0).send_command(PLAYER, &teleport("stale", 0.0)));
        rig.cli(&["backup", "backup"]).expect_err("its header would name the old version");
        assert!(sent.join().unwrap().unwrap_err().to_string().contains("503"));
    });
    assert!(!rig.file("backup").exists());
    let commands = rig.admin(1).player(PLAYER).unwrap().unwrap().commands;
    assert_eq!(commands.unwrap().pending.len(), 1);
}

#[test]
fn only_a_server_of_the_same_origin_is_told_or_believed() {
    let rig = Rig::started(2);
    let ours = rig.admin(0).cluster().unwrap().id;
    let ask = |path: &str, named: &[u64]| {
        let url = format!("http://{}/internal/v1/{path}", rig.configs[0].admin.bind);
        let mut request = Client::builder().no_proxy().build().unwrap().post(url).body("\x7f");
        for (name, value) in ["cluster", "patches", "server"].into_iter().zip(named) {
            let value = match name {
                "server" => format!("{value}; protocol={PEER_PROTOCOL}"),
                _ => value.to_string(),
            };
            request = request.header(format!("surefoot-{name}"), value);
        }
        let response = request.bearer_auth(rig.secrets.admin[0].reveal()).send().unwrap();
        (response.status().as_u16(), response.text().unwrap())
    };
    for path in
        ["forwarded_requests", "facts/message", "facts/loan", "facts/confirmed", "facts/edits"]
    {
        for (named, reason) in [
            (&[ours ^ 1, 0, 0][..], "another cluster"),
            (&[ours, 1, 0], "a patch"),
            (&[ours, 0, 1], "another server"),
            (&[], "must name its origin"),
        ] {
            let (status, text) = ask(path, named);
            assert!(status == 503 && text.contains(reason), "{path}: {status} {text}");
        }
    }
    let (status, text) = ask("forwarded_requests", &[ours, 0, 0]);
    assert!(status == 400 && text.contains("end of buffer"), "{status} {text}");
}

#[test]
fn a_server_that_has_a_stopped_ones_address_does_not_call_itself_to_drain_that() {
    let mut rig = Rig::started(4);
    rig.kill(3);
    rig.kill(0);
    rig.configs[0].admin = rig.configs[3].admin;
    rig.start(0);
    wait_until("it is up", || rig.admin(0).status().is_ok());
    let refusal = rig.admin(0).drain(ServerId(3)).unwrap_err().to_string();
    assert!(refusal.contains("HTTP status server error (503"), "{refusal}");
    let open = fs::read_dir(format!("/proc/{}/fd", rig.pid(0).as_raw_pid())).unwrap().count();
    assert!(open < 200, "it has {open} descriptors");
}

/// Such a server could be patched during the backup with no sign of it.
#[test]
fn no_backup_is_taken_of_a_server_that_names_no_origin() {
    let rig = Rig::new(1);
    let earlier_release = TcpListener::bind(rig.configs[0].admin.bind).unwrap();
    std::thread::spawn(move || {
        let mut caller = earlier_release.accept().unwrap().0;
        BufReader::new(&caller).lines().map(Result::unwrap).find(String::is_empty);
        caller.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}").unwrap();
    });
    assert!(rig.cli(&["backup", "backup"]).unwrap_err().contains("an earlier release"));
}
