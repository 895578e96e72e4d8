//! Figures from a source to real clients: who may stream, what is refused, and what a failure costs.

use std::fs::{self, File};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::Signal;
use serde_json::{Value, json};
use surefoot_game::{SessionId, WorldTime};
use surefoot_server::api::{Figure, TokenRequest};
use surefoot_server::{AdminClient, FigureSource};
use surefoot_wire::Secret;

use crate::brittle::{CRASHES_MAY_SEE, CRASHES_ON_FIGURES, LOOPS_MAY_SEE};
use crate::brittle_game::brittle;
use crate::crowd::Crowd;
use crate::rig::Rig;
use crate::views::{Running, view_of};
use crate::wait_until;

pub fn now() -> WorldTime {
    WorldTime::from_unix_ms(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
}

/// A cluster with a view server, three players, and a source that has only the `figures` secret.
struct Scene {
    view: Option<Running>,
    rig: Rig,
    crowd: Crowd,
    source: FigureSource,
}

fn start_view(rig: &Rig) -> Option<Running> {
    let mut command = view_of(rig.program, rig, 30, &rig.secrets.views[0]);
    // The first server may be the one that a test has killed.
    command.arg(format!("--cluster={}", rig.configs[1].admin.bind));
    Some(Running(command.stderr(File::create(rig.file("view.log")).unwrap()).spawn().unwrap()))
}

impl Scene {
    fn new() -> Scene {
        let rig = brittle(4);
        let (view, request) = (start_view(&rig), TokenRequest::new(SessionId(0)));
        wait_until("tokens name it", || rig.admin(0).token(&request).unwrap().views.len() == 1);
        let servers = Vec::from_iter(rig.configs.iter().map(|it| it.admin.bind));
        let source =
            AdminClient::new(&servers, &rig.secrets.figures[0]).unwrap().figure_source("wolves");
        Scene { view, crowd: Crowd::playing(&rig.admin(0), 0..3), rig, source }
    }

    /// Plays, and streams any `list`, until each player sees both others and just these figures.
    fn until_seen(&mut self, what: &str, list: Option<&[Figure]>, wanted: [&[Figure]; 3]) {
        let mut due = Instant::now();
        wait_until(what, || {
            if let Some(list) = list.filter(|_| due <= Instant::now()) {
                self.source.show(now(), list.into()).ok();
                due = Instant::now() + Duration::from_millis(100);
            }
            self.crowd.frame();
            let now = self.crowd.now();
            self.crowd.members.iter_mut().zip(wanted).all(|(member, wanted)| {
                let drawn = member
                    .player
                    .figures(now)
                    .map(|it| (it.session.0, it.position_mm, it.appearance));
                let wanted = wanted
                    .iter()
                    .map(|it| (it.id, it.position_mm.map(|mm| mm as f64), it.appearance));
                drawn.eq(wanted) && member.player.neighbours(now).count() == 2
            })
        });
    }

    fn fresh_starts(&self) -> usize {
        fs::read_to_string(self.rig.file("view.log")).unwrap().matches("starting afresh").count()
    }
}

/// It has the number of a player.
pub fn wolf(x: i64) -> Figure {
    Figure { id: 1, position_mm: [x, 0, -7], appearance: *b"grey fur", visibility: 0 }
}

#[test]
fn figures_outlast_a_server_and_a_view_server_and_vanish_with_their_source() {
    let mut scene = Scene::new();
    scene.until_seen("it comes", Some(&[wolf(1)]), [&[wolf(1)]; 3]);
    let holds = |server: &usize| {
        scene.rig.admin(*server).metrics().unwrap().sum("surefoot_figures", &[]) == 1.0
    };
    scene.rig.kill((0..4).find(holds).unwrap());
    scene.until_seen("it moves on after the kill", Some(&[wolf(2)]), [&[wolf(2)]; 3]);
    scene.view = None;
    scene.view = start_view(&scene.rig);
    scene.until_seen("a new view server has it", Some(&[wolf(3)]), [&[wolf(3)]; 3]);
    scene.until_seen("it vanishes", None, [&[]; 3]);
    scene.until_seen("it is back", Some(&[wolf(4)]), [&[wolf(4)]; 3]);
}

#[test]
fn a_server_that_is_cut_off_refuses_a_list_unless_a_view_server_still_asks_it() {
    let rig = Rig::started(3);
    let source = rig.admin(0).figure_source("wolves");
    let show = || source.show(now(), vec![wolf(1)]);
    wait_until("it takes a list", || show().is_ok());
    [1, 2].into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    wait_until("it refuses", || show().is_err_and(|it| it.to_string().contains("cut off")));
    let _view = start_view(&rig);
    wait_until("it takes a list again", || show().is_ok());
}

#[test]
fn figures_on_which_the_game_crashes_or_loops_cost_one_fresh_start_and_hide_no_player() {
    for visibility in [CRASHES_MAY_SEE, LOOPS_MAY_SEE] {
        let mut scene = Scene::new();
        scene.until_seen("it comes", Some(&[wolf(1)]), [&[wolf(1)]; 3]);
        let faulty = Vec::from_iter((0..300).map(|id| Figure { id, visibility, ..wolf(1) }));
        let newest_tick = |scene: &mut Scene| {
            scene.until_seen("they are barred", Some(&faulty), [&[]; 3]);
            let now = scene.crowd.now();
            scene.crowd.members[0].player.neighbours(now).next().unwrap().tick
        };
        let before = newest_tick(&mut scene);
        wait_until("views have gone on for 3 s", || newest_tick(&mut scene) > before + 300.0);
        assert_eq!(scene.fresh_starts(), 1);
    }
}

#[test]
fn a_player_on_whom_the_rule_for_figures_crashes_hides_them_only_from_itself() {
    let (mut scene, list) = (Scene::new(), &[wolf(2)]);
    scene.until_seen("it comes", Some(&[wolf(1)]), [&[wolf(1)]; 3]);
    scene.crowd.members[0].input = CRASHES_ON_FIGURES;
    scene.until_seen("the others see it", Some(list), [&[], list, list]);
    assert_eq!(scene.fresh_starts(), 1);
}

#[test]
fn a_source_needs_its_secret_and_is_told_what_is_wrong_with_a_list() {
    let rig = Rig::started(2);
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let post = |secret: &Secret, changes: Value| {
        let mut body = json!({ "source": "wolves", "world_time": now(), "figures": [] });
        body.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let request = http.post(format!("http://{}/v1/figures", rig.configs[0].admin.bind));
        let answer = request.bearer_auth(secret.reveal()).json(&body).send().unwrap();
        (answer.status().as_u16(), answer.json::<Value>().unwrap())
    };
    let secret = &rig.secrets.figures[0];
    assert_eq!(post(&rig.secrets.views[0], json!({})).0, 401);
    assert!(post(&rig.secrets.admin[0], json!({ "source": "a" })).1["world_time"].is_u64());
    let impostor = AdminClient::new(&[rig.configs[0].admin.bind], secret).unwrap();
    assert!(impostor.status().unwrap_err().to_string().contains("401"));

    let plain = |id: u64| json!({ "id": id, "position_mm": [i64::MIN, 0, i64::MAX] });
    let with = |key: &str, value: Value| {
        let mut figure = plain(1);
        figure[key] = value;
        json!({ "figures": [plain(0), figure] })
    };
    for (changes, status, told) in [
        (with("id", json!("0")), 400, "figure 0 is in the list twice"),
        (with("id", json!(-1)), 422, "figures[1].id"),
        (
            with("appearance", json!("01")),
            422,
            "figures[1].appearance: expected 16 hexadecimal digits",
        ),
        (with("appearance", json!("+102030405060708")), 422, "16 hexadecimal digits"),
        (with("position_mm", json!([1.5, 0, 0])), 422, "figures[1].position_mm[0]"),
        (with("colour", json!(1)), 422, "unknown field `colour`"),
        (json!({ "world_time": now().0 * 10 }), 400, "in ticks of 10 ms"),
        (json!({ "world_time": u64::MAX }), 400, "in ticks of 10 ms"),
        (json!({ "figures": Vec::from_iter((0..4_097).map(plain)) }), 400, "several sources"),
    ] {
        let (answered, problem) = post(secret, changes);
        assert!(
            answered == status && problem["error"].as_str().unwrap().contains(told),
            "{answered}: {problem}"
        );
    }
    let ahead = now() + 90;
    assert_eq!(post(secret, json!({ "world_time": ahead })).0, 200);
    assert_eq!(post(secret, json!({ "world_time": ahead, "figures": [plain(1)] })).0, 409);

    let (full, mut names) = (Value::from_iter((0..4_096).map(plain)), 0..);
    wait_until("the server is full", || {
        let source = names.next().unwrap().to_string();
        post(secret, json!({ "source": source, "world_time": now() + 90, "figures": full })).0
            == 507
    });
}
