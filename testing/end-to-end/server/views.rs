//! `surefoot view` from outside: its secret, its place in a token, and who is near a point.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};

use reqwest::blocking::Client;
use serde_json::Value;
use surefoot_game::SessionId;
use surefoot_server::api::TokenRequest;
use surefoot_server::{AdminClient, Secrets};
use surefoot_wire::Secret;

use crate::player::Player;
use crate::rig::{Rig, run};
use crate::wait_until;

pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn address(number: u16) -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    (Ipv4Addr::new(127, 118, high, low), 27_700 + number).into()
}

fn view(rig: &Rig, number: u16, secret: &Secret) -> Command {
    view_of(env!("CARGO_BIN_EXE_surefoot"), rig, number, secret)
}

pub fn view_of(program: &str, rig: &Rig, number: u16, secret: &Secret) -> Command {
    let (mut command, at) = (Command::new(program), address(number));
    command.env_clear().args([
        "view",
        "--stop-with-parent",
        &format!("--players={at}"),
        &format!("--admin={at}"),
    ]);
    command.arg(format!("--cluster={}", rig.configs[0].admin.bind));
    command.env("SUREFOOT_SECRET_VIEWS", secret.reveal());
    command
}

#[test]
fn any_view_server_leads_a_gameplay_server_to_those_near_a_point() {
    let rig = Rig::started(3);
    let (admin, secret) = (rig.admin(0), &rig.secrets.views[0]);
    let start = |number| Running(view(&rig, number, secret).stderr(Stdio::null()).spawn().unwrap());
    let _first = start(0);
    let _players = [1, 2, 3].map(|session| Player::playing(&admin, SessionId(session)));
    let _added = start(1);
    let request = TokenRequest::new(SessionId(9));
    wait_until("tokens name both", || admin.token(&request).unwrap().views.len() == 2);

    let http = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    let http = http.build().unwrap();
    let get = |url: &str, secret: &Secret| http.get(url).bearer_auth(secret.reveal()).send();
    let url = |number, query: &str| format!("http://{}/v1/near?{query}", address(number));
    let near = |number, query: &str| -> Option<Value> {
        let mut answer = get(&url(number, query), secret).ok()?;
        if let Some(home) = answer.headers().get("location") {
            answer = get(home.to_str().unwrap(), secret).ok()?;
        }
        serde_json::from_str(&answer.error_for_status().ok()?.text().unwrap()).ok()
    };
    for number in [0, 1] {
        wait_until("it knows who is there", || {
            let view = admin.player(SessionId(2)).unwrap().unwrap().view.unwrap();
            let [x, y, z] =
                [0, 1, 2].map(|it| (view["position_m"][it].as_f64().unwrap() * 1e3) as i64);
            let found = near(number, &format!("at_mm={x},{y},{z}&limit=1"));
            found.is_some_and(|it| it[0]["session"] == "2" && it[1].is_null())
        });
        assert_eq!(near(number, "at_mm=9000000,0,0"), Some(Value::Array(Vec::new())));
    }
    for query in ["at_mm=1,2", "at_mm=0,0,0&radius_mm=200001", "at_mm=0,0,0&limit=1001", ""] {
        assert_eq!(get(&url(0, query), secret).unwrap().status(), 400, "{query}");
    }
    assert_eq!(get(&url(0, "at_mm=0,0,0"), &rig.secrets.admin[0]).unwrap().status(), 401);
}

#[test]
fn the_view_secret_opens_the_feed_and_nothing_else() {
    let rig = Rig::started(2);
    let error = run(&mut view(&rig, 0, &Secrets::generate().views[0])).unwrap_err();
    assert!(error.contains("does not have this `views` secret"), "{error}");
    let impostor = AdminClient::new(&[rig.configs[0].admin.bind], &rig.secrets.views[0]).unwrap();
    assert!(impostor.status().unwrap_err().to_string().contains("401"));
}

#[test]
fn a_token_names_every_view_server() {
    let rig = Rig::started(2);
    let secret = &rig.secrets.views[0];
    let start = |number| Running(view(&rig, number, secret).stderr(Stdio::null()).spawn().unwrap());
    let _views = [0, 1, 2, 3, 4].map(start);
    let request = TokenRequest::new(SessionId(9));
    wait_until("tokens name all", || rig.admin(0).token(&request).unwrap().views.len() == 5);
}
