//! What operators type, save and renew.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, prlimit};
use surefoot_game::SessionId;
use surefoot_server::Config;
use surefoot_server::config::Tls;

use crate::player::Player;
use crate::rig::{Rig, run};
use crate::wait_until;

fn marked(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into()]
}

#[test]
fn a_renewed_certificate_and_authority_need_no_restart() {
    let mut rig = Rig::new(3);
    let names = Vec::from_iter(rig.configs.iter().map(|it| it.admin.bind.ip().to_string()));
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(names.clone()).unwrap());
    let tls = Tls { cert: rig.file("cert"), key: rig.file("key"), ca: rig.file("ca") };
    for file in [&tls.cert, &tls.ca, &rig.file("old")] {
        fs::write(file, &marked(&old.cert.pem())[1]).unwrap();
    }
    fs::write(&tls.key, old.signing_key.serialize_pem()).unwrap();
    rig.configs.iter_mut().for_each(|config| config.tls = Some(tls.clone()));
    rig.start_all();

    fs::write(&tls.cert, &new.cert.pem()[..99]).unwrap();
    wait_until("the first reason is logged", || rig.log(0).contains("cert is cut short"));
    fs::write(&tls.cert, new.cert.pem()).unwrap();
    wait_until("the next reason is logged", || rig.log(0).contains("key is not the key of"));
    rig.cli(&["status", "--ca=old"]).expect("the last good pair is still shown");

    fs::write(&tls.key, new.signing_key.serialize_pem()).unwrap();
    fs::write(&tls.ca, new.cert.pem()).unwrap();
    wait_until("no server shows the old one", || rig.cli(&["status", "--ca=old"]).is_err());
    // After its restart, the others need new connections to forward to it.
    rig.kill(1);
    rig.start(1);
    let mut session = None;
    wait_until("it leads again", || {
        session = (0..64).map(SessionId).find(|it| rig.owner(*it) == 1);
        session.is_some() && rig.admin(1).status().is_ok()
    });
    let _player = Player::playing(&rig.admin(0), session.unwrap());
    assert_eq!(rig.admin(0).players(&[session.unwrap()]).unwrap().len(), 1);
}

#[test]
fn files_and_requests_are_taken_as_windows_writes_them() {
    let rig = Rig::started(2);
    let (settings, secrets) = (rig.file("server-0.toml"), rig.file("saved.toml"));
    let clean = fs::read_to_string(&settings).unwrap();
    let url = format!("http://{}/v1/tokens", rig.configs[0].admin.bind);
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for form in 0..2 {
        fs::write(&settings, &marked(&clean)[form]).unwrap();
        assert_eq!(Config::load(Some(&settings), &[]).unwrap(), rig.configs[0]);
        fs::write(&secrets, &marked(&rig.secrets.reveal())[form]).unwrap();
        rig.cli(&["status", "--secrets=saved.toml"]).unwrap();
        let request = http.post(&url).body(marked("{\"session\": \"7\"}\n")[form].clone());
        let request =
            request.header("Authorization", format!("bearer  {}", rig.secrets.admin[0].reveal()));
        assert_eq!(
            request.header("Content-Type", "Application/JSON").send().unwrap().status(),
            200
        );
    }
    fs::write(&settings, b"id = 1\nzone = \"caf\xe9\"").unwrap();
    let error = format!("{:#}", Config::load(Some(&settings), &[]).unwrap_err());
    assert!(error.contains("server-0.toml: line 2 is not UTF-8"), "{error}");
}

#[test]
fn a_mistyped_log_filter_does_not_silence_the_log() {
    let mut rig = Rig::new(2);
    for (server, filter) in ["info ", "error, surefoot_server = info"].into_iter().enumerate() {
        rig.configs[server].log.filter = filter.into();
        rig.start(server);
        wait_until("it logs", || rig.log(server).contains("serving"));
    }
    let error = run(rig.serve(0).arg("--set=log.filter=warning")).unwrap_err();
    assert!(error.contains("`warning` is not a level"), "{error}");
}

#[test]
fn silent_connections_end_and_do_not_shut_out_the_health_check() {
    let rig = Rig::started(2);
    let (address, limit) = (rig.configs[0].admin.bind, Some(200));
    prlimit(Some(rig.pid(0)), Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let mut crowd = Vec::from_iter((0..250).map(|_| TcpStream::connect(address).unwrap()));
    assert_eq!(reqwest::blocking::get(format!("http://{address}/healthz")).unwrap().status(), 200);
    let mut last = crowd.pop().unwrap();
    last.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    assert_eq!(last.read(&mut [0]).unwrap(), 0);
}
