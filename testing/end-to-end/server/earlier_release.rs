//! Programs of this release beside those of `9f52cbd2`, which names no origin in its answers.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use reqwest::blocking::Client;
use serde_json::Value;
use surefoot_game::SessionId;
use surefoot_server::api::TokenRequest;

use crate::api::teleport;
use crate::patches::{OLD, UPGRADED, patch};
use crate::rig::Rig;
use crate::views::{Running, view_of};
use crate::wait_until;

const GAME_PATH: &str = "/internal/v1/view-game";

/// Takes the first server's place, and answers as `9f52cbd2` does.
fn serve_as_the_earlier_release(rig: &Rig, mut game: Value, patches: Arc<AtomicU32>) {
    game.as_object_mut()
        .unwrap()
        .retain(|key, _| !["cluster", "admits_asker", "patched_to"].contains(&&**key));
    let listener = TcpListener::bind(rig.configs[0].admin.bind).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|it| !it.is_empty()));
            game["patches"] = patches.load(Relaxed).into();
            let body = if head.contains(GAME_PATH) { game.to_string() } else { "a frame".into() };
            write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}").ok();
        }
    });
}

/// Starts a view server, and then puts the earlier release in the cluster's place, with no patches.
fn go_back_behind_a_view_server(rig: &mut Rig, program: &str) -> (Running, Arc<AtomicU32>) {
    let (secret, request) = (rig.secrets.views[0].clone(), TokenRequest::new(SessionId(9)));
    let view = Running(view_of(program, rig, 0, &secret).spawn().unwrap());
    wait_until("it is fed", || rig.admin(0).token(&request).is_ok_and(|it| it.views.len() == 1));
    let url = format!("http://{}{GAME_PATH}", rig.configs[0].admin.bind);
    let asked = Client::builder().no_proxy().build().unwrap().get(url).bearer_auth(secret.reveal());
    let game = serde_json::from_str(&asked.send().unwrap().text().unwrap()).unwrap();
    rig.stop_all();

    let patches = Arc::<AtomicU32>::default();
    serve_as_the_earlier_release(rig, game, patches.clone());
    (view, patches)
}

#[test]
fn a_view_server_ends_once_a_patch_has_brought_the_earlier_release_back() {
    let mut rig = Rig::started(2);
    let (mut view, patches) = go_back_behind_a_view_server(&mut rig, OLD);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(view.0.try_wait().unwrap().is_none(), "that server has only missed the upgrade");
    patches.store(1, Relaxed);
    wait_until("it ends", || view.0.try_wait().unwrap().is_some());
}

#[test]
#[should_panic(expected = "view-keeps-undone-upgrade")]
fn a_view_server_ends_once_the_site_is_put_back_to_before_the_upgrade() {
    let mut rig = Rig::started(3);
    patch(&rig, UPGRADED);
    let (mut view, _) = go_back_behind_a_view_server(&mut rig, UPGRADED);
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(view.0.try_wait().unwrap().is_some(), "view-keeps-undone-upgrade: it runs on");
}

#[test]
#[should_panic(expected = "old-backend-cannot-read")]
fn a_read_lists_commands_only_under_keys_that_the_earlier_releases_client_takes() {
    const TAKEN: &str = "applied pending lost forgotten carried lineage earlier resent salvaged \
        fingerprints shared disputed overflowed";
    let rig = Rig::started(2);
    let (admin, alice) = (rig.admin(0), SessionId(7));
    let send = |key| wait_until(key, || admin.send_command(alice, &teleport(key, 0.0)).is_ok());
    send("gift");
    wait_until("she is deleted", || admin.delete(alice, "ticket").is_ok());
    send("portal");
    let url = format!("http://{}/v1/players/{alice}", rig.configs[0].admin.bind);
    let read = Client::builder().no_proxy().build().unwrap().get(url);
    let player: Value =
        read.bearer_auth(rig.secrets.admin[0].reveal()).send().unwrap().json().unwrap();
    for key in player["commands"].as_object().unwrap().keys() {
        assert!(TAKEN.split(' ').any(|it| it == key), "old-backend-cannot-read: `{key}`");
    }
}
