//! Rewinds and shots, on a cluster of Puck's real servers.

#[path = "../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these tests kill no store, and run a trial of their own")]
mod studio;

use std::net::SocketAddr;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use puck::shot::Shot;
use puck::{Input, Puck, State};
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::{Value, json};
use studio::{Studio, run, token, wait_until};
use surefoot::player::{Ticket, UdpPlayer};
use surefoot::server::api::{Rewind, TokenRequest};
use surefoot::server::{AdminClient, AdminError, Secrets, ViewClient};
use surefoot::{Loaded, SessionId};

const VICTIM: SessionId = SessionId(1);

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// A cluster with a view server, and a victim who races up and down, clear of the centre spot.
struct Rink {
    studio: Studio,
    admin: AdminClient,
    secrets: Secrets,
    view: SocketAddr,
    victim: UdpPlayer<Puck>,
}

fn server() -> Command {
    Command::new(env!("CARGO_BIN_EXE_puck"))
}

fn join(admin: &AdminClient, session: SessionId, view: SocketAddr) -> UdpPlayer<Puck> {
    let ticket = Ticket { token: token(admin, session).parse().unwrap(), views: vec![view] };
    UdpPlayer::connect(&Loaded::new(ticket.token.world_seed), ticket).unwrap()
}

impl Rink {
    fn new() -> Rink {
        let mut studio = Studio::new();
        let (admin, view) = (studio.serve(server), studio.start_view(server()));
        let secrets = Secrets::load(Some(&studio.path("secrets.toml"))).unwrap();
        let mut rink = Rink { victim: join(&admin, VICTIM, view), studio, admin, secrets, view };
        rink.play_until("the victim can be rewound", |rink| {
            let answers = rink.views().rewind(&[rink.rewind(100)]).unwrap_or_default();
            answers.into_iter().any(|it| it.rewound.is_some_and(|it| !it.players.is_empty()))
        });
        rink
    }

    fn views(&self) -> ViewClient {
        ViewClient::connect([self.view.to_string()], &self.secrets.views[0]).unwrap()
    }

    /// Of the whole rink.
    fn rewind(&self, ticks_ago: i32) -> Rewind {
        let world_time = self.admin.world_time().unwrap().0 as f64 - f64::from(ticks_ago);
        Rewind { world_time, radius_mm: 50_000, ..Rewind::default() }
    }

    fn play_until(&mut self, what: &str, mut holds: impl FnMut(&Rink) -> bool) {
        let began = Instant::now();
        let race = |it: &State| Input::push(if it.velocity[0] < 0 { 128 } else { 0 }, 255);
        while !holds(self) {
            assert!(began.elapsed().as_secs() < 30, "gave up waiting until {what}");
            self.victim.frame(race).unwrap();
            std::thread::sleep(Duration::from_millis(4));
        }
    }

    fn start_backend(&self) -> Running {
        let mut backend = Command::new(env!("CARGO_BIN_EXE_puck-backend"));
        backend.env("SUREFOOT_VIEW_ADMINS", self.view.to_string());
        Running(self.studio.pointed(&mut backend).spawn().unwrap())
    }

    /// How often the victim has been hit.
    fn hits(&self) -> usize {
        let victim = self.admin.player(VICTIM).unwrap().unwrap();
        victim.commands.map_or(0, |it| it.applied.len())
    }
}

#[test]
fn a_shot_hits_a_racing_puck_where_it_was_drawn_and_only_if_it_names_that_moment() {
    let mut rink = Rink::new();
    let (_backend, mut shooter) =
        (rink.start_backend(), join(&rink.admin, SessionId(2), rink.view));
    // Near the middle, the victim is metres from where it was a fifth of a second before or after.
    let mut shoot = |ticks_off: f64, most: u64| {
        let target = shooter.neighbours().find(|it| it.position_mm[0].abs() < 15_000.0);
        let shot =
            target.map_or(Shot::default(), |it| Shot::at(it.position_mm, it.tick + ticks_off));
        let shot = |it: &State| if it.events.count() < most { shot } else { Shot::default() };
        shooter.frame(|it| Input { shot: shot(it), ..Input::push(0, 0) }).unwrap();
        shooter
            .client()
            .confirmed()
            .is_some_and(|(_, it)| it.events.count() == most && it.reload == 0)
    };
    rink.play_until("two shots have named too late a moment", |_| shoot(20.0, 2));
    rink.play_until("one has named the right one", |_| shoot(0.0, 3));
    rink.play_until("that has hit", |rink| rink.hits() > 0);
    assert_eq!(rink.hits(), 1);
}

#[test]
fn a_client_in_c_hits_a_racing_puck() {
    let mut rink = Rink::new();
    let library = studio::library("puck-c", "so");
    let mut client =
        Command::new(rink.studio.cc("play", "-DPUCK", &["sdk/examples/play.c".as_ref(), &library]));
    client.arg("30").env("SUREFOOT_VIEWS", rink.view.to_string());
    client.env("SUREFOOT_TOKEN", token(&rink.admin, SessionId(2)));
    let _both = (rink.start_backend(), Running(client.spawn().unwrap()));
    rink.play_until("it has hit", |rink| rink.hits() > 0);
}

#[test]
fn a_rewind_that_cannot_be_answered_in_full_says_why() {
    let (mut rink, http) = (Rink::new(), Client::builder().no_proxy().build().unwrap());
    let (url, secret) = (format!("http://{}/v1/rewind", rink.view), rink.secrets.views[0].reveal());
    let send = |request: RequestBuilder| {
        let response = request.bearer_auth(&secret).send().unwrap();
        format!("{} {}", response.status().as_u16(), response.json::<Value>().unwrap())
    };
    let at = |ticks_ago, rest: &str| {
        let time = rink.rewind(ticks_ago).world_time;
        http.get(format!("{url}?at_mm=0,0,0&world_time={time}.5&{rest}"))
    };
    let sound = rink.rewind(80);
    let wide = Rewind { limit: Some(1_000), ..sound };
    for (request, status, text) in [
        (at(80, "radius_mm=50000"), 200, r#""session":"1""#),
        (at(80, "radius_mm=50000&limit=0"), 200, r#""more":true"#),
        (
            http.post(&url).json(&[Rewind { limit: Some(usize::MAX), ..sound }, sound]),
            200,
            r#""status":400},{"rewound""#,
        ),
        (
            http.post(&url).json(&[Rewind { at_mm: [i64::MIN, i64::MAX, 0], ..sound }]),
            200,
            r#""players":[]"#,
        ),
        (at(400, "radius_mm=1"), 410, "32 of 32 shards are not known"),
        (at(400, "radius_mm=1&partial=true"), 410, "but only from"),
        (at(-500, "radius_mm=1&partial=true"), 503, "not known at that time and place yet"),
        (at(-9_000, "radius_mm=1"), 400, "in ticks of 10 ms"),
        (at(80, "radius_mm=200001"), 400, "radius_mm can be 200000"),
        (at(80, "radius_mm=1&limit=1001"), 400, "limit can be 1000"),
        (at(80, "radius_mm=1&radius=2"), 400, "unknown field `radius`"),
        (at(80, "limit=1"), 400, "missing field `radius_mm`"),
        (http.get(format!("{url}?at_mm=0,0&world_time=1&radius_mm=1")), 400, "a point is x,y,z"),
        (http.get(format!("{url}?at_mm=0,0,0&world_time=NaN&radius_mm=1")), 400, "no world time"),
        (http.post(&url).json(&json!([{ "at_mm": [0, 0] }])), 422, "[0].at_mm"),
        (
            http.post(&url).json(&vec![Rewind { limit: Some(1), ..sound }; 4_097]),
            400,
            "a batch can have 4096",
        ),
        (http.post(&url).json(&vec![wide; 66]), 400, "add up to 65536"),
    ] {
        let answer = send(request);
        assert!(
            answer.starts_with(&status.to_string()) && answer.contains(text),
            "{text}: {answer}"
        );
    }
    for request in [http.get(&url), http.post(&url), http.post(url.replace("/v1", "/internal/v1"))]
    {
        assert_eq!(
            request.bearer_auth(rink.secrets.admin[0].reveal()).send().unwrap().status(),
            401
        );
    }
    rink.studio.stop();
    let is_refused = |why: AdminError| why.to_string().contains("no server is sending frames");
    wait_until("it sends clients elsewhere", || {
        rink.views().rewind(&[sound]).is_err_and(is_refused)
    });
}

#[test]
fn one_view_server_answers_for_the_tiles_of_another_and_invents_no_past_for_them_when_that_dies() {
    let mut rink = Rink::new();
    let (mut other, address) = (server(), SocketAddr::new(rink.view.ip(), rink.view.port() + 1));
    other.args([
        "view",
        "--stop-with-parent",
        &format!("--players={address}"),
        &format!("--admin={address}"),
    ]);
    let other = Running(rink.studio.pointed(&mut other).spawn().unwrap());
    let count =
        |rink: &Rink| rink.admin.token(&TokenRequest::new(SessionId(9))).unwrap().views.len();
    wait_until("there are two", || count(&rink) == 2);
    let views = rink.views();
    let statuses = |rewind: Rewind| {
        let tiles = (0..64).map(|nth| Rewind { at_mm: [nth * 1_000_000, 0, 0], ..rewind });
        let answers = views.rewind(&Vec::from_iter(tiles)).unwrap();
        let found = |nth: usize| answers[nth].rewound.as_ref().map(|it| it.players.len());
        assert!(found(0) != Some(0) && (1..64).all(|nth| found(nth) < Some(1)));
        std::collections::BTreeSet::from_iter(answers.iter().map(|it| it.status))
    };
    let divided = rink.rewind(-100);
    rink.play_until("both know their tiles", |_| statuses(divided) == [200].into());

    drop(other);
    let unseen = rink.rewind(0);
    assert!(statuses(divided).iter().any(|it| *it != 200));
    rink.play_until("the first has all tiles", |_| statuses(unseen).contains(&410));
    rink.play_until("it knows them", |rink| statuses(rink.rewind(50)) == [200].into());
}

#[test]
fn the_labs_rewinds_agree_with_the_saved_states_through_the_kills_of_a_server_and_a_view_server() {
    let studio = Studio::new();
    let scenario = "duration_s = 9\nmeasure_from_s = 3\ndefaults = { join_s = [0, 1] }\n\
        fault = [{ at_s = 4, action = 'kill' }, { at_s = 6, action = 'kill', target = 'view' }]";
    std::fs::write(studio.path("kills.toml"), scenario).unwrap();
    let flags =
        "--sessions 60 --rigour safety_and_pause --no-pin --views 2 --rewinds 500 --rewind-batch 5";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_puck-lab"));
    lab.arg("trial").arg(studio.path("kills.toml")).args(flags.split(' '));
    println!("{}", run(lab.arg("--report").arg(studio.path("report.json")), 0));
    let report: Value =
        serde_json::from_slice(&std::fs::read(studio.path("report.json")).unwrap()).unwrap();
    let count = |key: &str| report["rewinds"][key].as_u64().unwrap();
    assert_eq!((count("wrong"), count("answered") + count("unanswered")), (0, 3_000));
    assert!(count("checked") > 1_000 && count("repeated") > 0);
}
