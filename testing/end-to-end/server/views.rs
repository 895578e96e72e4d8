//! `surefoot view` from outside: its secret, its place in a token, and who is near a point.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use reqwest::blocking::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use surefoot_game::SessionId;
use surefoot_server::api::{TokenRequest, ViewGrant};
use surefoot_server::{AdminClient, Secrets};
use surefoot_wire::Secret;

use crate::brittle_game::brittle;
use crate::crowd::Crowd;
use crate::eras::cold_start::{copy, disks, put_back};
use crate::figures::{now, wolf};
use crate::origins::with_a_server_that_has_missed_a_patch;
use crate::patches::{NEXT, UPGRADED, patch};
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
        let text = (answer.status() != 503).then(|| answer.error_for_status().unwrap().text())?;
        Some(serde_json::from_str(&text.unwrap()).unwrap())
    };
    for number in [0, 1] {
        wait_until("it knows who is there", || {
            let view = admin.player(SessionId(2)).unwrap().unwrap().view.unwrap();
            let [x, y, z] =
                [0, 1, 2].map(|it| (view["position_m"][it].as_f64().unwrap() * 1e3) as i64);
            let found = near(number, &format!("at_mm={x},{y},{z}&limit=1"));
            found.is_some_and(|it| it[0]["session"] == "2" && it[1].is_null())
        });
        // That place may have the other view server, which refuses until it has heard every shard.
        wait_until("it knows that nobody is far away", || {
            let found = near(number, "at_mm=9000000,0,0");
            found.inspect(|it| assert_eq!(*it, Value::Array(Vec::new()))).is_some()
        });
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

/// The status of a `/v1/near` that is asked of a lone view server, and how many shards it lacks.
fn ask_near(rig: &Rig, number: u16, more: &str) -> Option<(u16, u16)> {
    let url = format!("http://{}/v1/near?at_mm=0,0,0{more}", address(number));
    let request = Client::builder().no_proxy().build().unwrap().get(url);
    let answer = request.bearer_auth(rig.secrets.views[0].reveal()).send().ok()?;
    let missing = answer.headers().get("surefoot-missing-shards");
    Some((answer.status().into(), missing.map_or(0, |it| it.to_str().unwrap().parse().unwrap())))
}

fn serving(rig: &Rig, number: u16, flags: &[&str]) -> Running {
    let mut command = view(rig, number, &rig.secrets.views[0]);
    let running = Running(command.args(flags).current_dir(rig.file("")).spawn().unwrap());
    wait_until("it has every shard", || ask_near(rig, number, "") == Some((200, 0)));
    running
}

/// Stops the only server that view servers are given.
fn stop_the_seed(rig: &mut Rig) {
    rig.signal(0, Signal::TERM);
    assert!(rig.wait(0).success());
    wait_until("all is protected", || rig.admin(1).status().is_ok_and(|it| it.is_protected()));
}

#[test]
fn a_patch_that_keeps_the_identity_ends_a_view_server_and_keeps_its_build_out() {
    let rig = Rig::started(3);
    let mut old = serving(&rig, 0, &[]);
    patch(&rig, UPGRADED);
    wait_until("it ends", || old.0.try_wait().unwrap().is_some());
    let flag = format!("--same-rules-as {}", run(Command::new(UPGRADED).arg("build")).unwrap());
    let error = run(&mut view(&rig, 0, &rig.secrets.views[0])).unwrap_err();
    assert!(error.contains(flag.trim()), "{error}");
    serving(&rig, 0, &Vec::from_iter(flag.split_whitespace()));
}

#[test]
fn a_view_server_whose_seed_is_gone_follows_a_patch_and_finds_the_cluster_again() {
    let mut rig = Rig::started(4);
    let running = serving(&rig, 0, &["--releases=views"]);
    run(Command::new(UPGRADED).current_dir(rig.file("")).args(["stage", "--releases=views"]))
        .unwrap();
    stop_the_seed(&mut rig);
    wait_until("it is retired", || rig.cli(&["retire", "0"]).is_ok());
    patch(&rig, UPGRADED);
    let program = || std::fs::read_link(format!("/proc/{}/exe", running.0.id()));
    wait_until("it is the new build", || {
        program().is_ok_and(|it| it.starts_with(rig.file("views")))
    });
    wait_until("it has every shard", || ask_near(&rig, 0, "") == Some((200, 0)));
}

/// The view server follows a patch, and is frozen while the whole site is put back to before that.
fn undo_a_patch_behind_a_view_server() -> (Rig, Running) {
    let mut rig = Rig::started(3);
    let site = [disks(&rig), vec![rig.file("coordinator"), rig.file("store")]].concat();
    let restart = |rig: &mut Rig, meanwhile: fn(&[PathBuf])| {
        rig.stop_all();
        rig.kill_store();
        meanwhile(&site);
        rig.start_store();
        rig.start_all();
    };
    restart(&mut rig, copy);
    for program in [rig.program, UPGRADED, NEXT] {
        run(Command::new(program).current_dir(rig.file("")).args(["stage", "--releases=views"]))
            .unwrap();
    }
    let view = serving(&rig, 0, &["--releases=views"]);
    patch(&rig, UPGRADED);
    assert_serves_as(&rig, &view, UPGRADED);
    kill_process(Pid::from_child(&view.0), Signal::STOP).unwrap();
    restart(&mut rig, put_back);
    (rig, view)
}

#[track_caller]
fn assert_serves_as(rig: &Rig, view: &Running, program: &str) {
    let build = run(Command::new(program).arg("build")).unwrap();
    wait_until("it is the cluster's build", || {
        let staged = std::fs::read_link(format!("/proc/{}/exe", view.0.id()));
        staged.is_ok_and(|it| it.to_string_lossy().contains(build.trim()))
    });
    wait_until("it has every shard", || ask_near(rig, 0, "") == Some((200, 0)));
}

#[test]
fn a_view_server_follows_a_site_that_is_put_back_to_before_a_patch() {
    let (rig, view) = undo_a_patch_behind_a_view_server();
    kill_process(Pid::from_child(&view.0), Signal::CONT).unwrap();
    assert_serves_as(&rig, &view, rig.program);
}

#[test]
fn a_view_server_takes_no_other_patch_for_one_that_was_undone() {
    let (rig, view) = undo_a_patch_behind_a_view_server();
    patch(&rig, NEXT);
    kill_process(Pid::from_child(&view.0), Signal::CONT).unwrap();
    assert_serves_as(&rig, &view, NEXT);
}

#[test]
fn a_view_server_does_not_go_back_for_a_server_that_has_missed_a_patch() {
    let mut rig = with_a_server_that_has_missed_a_patch();
    // Its seed is of the new build. It would end if it went by the other, which the frames name.
    rig.configs.swap(0, 1);
    let mut command = view_of(NEXT, &rig, 0, &rig.secrets.views[0]);
    let mut view = Running(command.spawn().unwrap());
    wait_until("it has every shard", || ask_near(&rig, 0, "") == Some((200, 0)));
    thread::sleep(Duration::from_secs(3));
    assert!(view.0.try_wait().unwrap().is_none());
    wait_until("it has every shard", || ask_near(&rig, 0, "") == Some((200, 0)));
}

#[test]
fn a_view_server_whose_seed_is_gone_forgets_no_server_in_a_long_silence() {
    let mut rig = Rig::started(4);
    let _running = serving(&rig, 0, &[]);
    stop_the_seed(&mut rig);
    (1..4).for_each(|server| rig.signal(server, Signal::STOP));
    thread::sleep(Duration::from_secs(13));
    assert_eq!(ask_near(&rig, 0, ""), Some((503, 0)));
    (1..4).for_each(|server| rig.signal(server, Signal::CONT));
    wait_until("it has every shard", || ask_near(&rig, 0, "") == Some((200, 0)));
}

#[test]
fn a_view_server_takes_a_new_cluster_as_it_would_at_its_start() {
    let mut rig = Rig::started(2);
    let mut running = serving(&rig, 0, &[]);
    rig.stop_and_erase_all();
    rig.configs.iter_mut().for_each(|it| it.cluster.shards = Some(16));
    rig.start_all();
    let request = TokenRequest::new(SessionId(9));
    wait_until("it is fed", || rig.admin(0).token(&request).is_ok_and(|it| it.views.len() == 1));
    wait_until("it has every shard", || ask_near(&rig, 0, "") == Some((200, 0)));
    rig.stop_and_erase_all();
    rig.program = UPGRADED;
    rig.start_all();
    wait_until("it ends", || running.0.try_wait().unwrap().is_some());
}

#[test]
fn who_is_near_is_refused_while_shards_are_unknown_unless_a_part_is_asked_for() {
    let mut rig = Rig::started(3);
    let _running = serving(&rig, 0, &[]);
    // Without the coordinator, nobody takes the shards over.
    std::fs::rename(rig.file("coordinator"), rig.file("away")).unwrap();
    wait_until("all know", || (0..3).all(|it| rig.log(it).contains("it has been deleted")));
    rig.kill(2);
    wait_until("it says so", || matches!(ask_near(&rig, 0, "&partial=true"), Some((200, 1..32))));
    assert_eq!(ask_near(&rig, 0, ""), Some((503, 0)));
}

/// Returns another address for `server`, at which only other servers get an answer.
fn open_only_to_servers(server: SocketAddr) -> SocketAddr {
    let pump = |mut from: TcpStream, mut to: TcpStream| {
        io::copy(&mut from, &mut to).and_then(|_| to.shutdown(Shutdown::Both))
    };
    let serve = move |mut near: TcpStream| -> io::Result<()> {
        let (mut head, mut byte) = (Vec::new(), [0]);
        while !head.ends_with(b"\r\n\r\n") {
            near.read_exact(&mut byte)?;
            head.extend(byte);
        }
        if !String::from_utf8_lossy(&head).contains("surefoot-server:") {
            return io::copy(&mut near, &mut io::sink()).map(drop);
        }
        let mut far = TcpStream::connect(server)?;
        [&near, &far].into_iter().try_for_each(|it| it.set_nodelay(true))?;
        far.write_all(&head)?;
        let (from, to) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || pump(from, to));
        pump(far, near)
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|near| _ = thread::spawn(move || serve(near)));
    });
    address
}

#[test]
fn a_view_server_that_cannot_reach_a_server_has_its_players_and_figures_by_way_of_another() {
    let mut rig = Rig::new(3);
    rig.configs[2].admin.advertise = Some(open_only_to_servers(rig.configs[2].admin.bind));
    rig.start_all();
    let led = || rig.admin(2).status().unwrap().shards.into_iter().filter_map(|it| it.leader);
    wait_until("it leads a shard", || led().any(|it| it.server.0 == 2));
    let _running = serving(&rig, 0, &[]);

    let (source, http) = (rig.admin(2).figure_source("wolves"), Client::builder().no_proxy());
    let (http, url) = (http.build().unwrap(), format!("http://{}/metrics", address(0)));
    wait_until("it has the figure", || {
        source.show(now(), vec![wolf(1)]).ok();
        http.get(&url).send().unwrap().text().unwrap().contains("\nsurefoot_view_figures 1\n")
    });
}

#[test]
fn a_server_passes_a_view_servers_request_on_to_nobody_outside_the_cluster() {
    let (rig, outsider) = (Rig::started(2), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/internal/v1/view-game", rig.configs[0].admin.bind);
    let status = |to: SocketAddr, secret: &Secret| {
        let request = Client::builder().no_proxy().build().unwrap().get(&url);
        let request = request.header("surefoot-forward-to", to.to_string());
        request.bearer_auth(secret.reveal()).send().unwrap().status()
    };
    let (member, secret) = (rig.configs[1].admin.bind, &rig.secrets.views[0]);
    wait_until("a member answers", || status(member, secret) == 200);
    assert_eq!(status(member, &rig.secrets.figures[0]), 401);
    assert_eq!(status(outsider.local_addr().unwrap(), secret), 503);
    outsider.set_nonblocking(true).unwrap();
    assert!(outsider.accept().is_err());
}

#[test]
fn a_player_whose_ticket_names_no_view_server_that_runs_is_told_of_one() {
    let rig = brittle(2);
    let admin = rig.admin(0);
    let mut crowd = Crowd::playing(&admin, 0..2);
    let mut play_until_each_sees = |count: usize| {
        let sees = |crowd: &mut Crowd| {
            crowd.play(1, |_| {});
            let now = crowd.now();
            assert!(crowd.members.iter().all(|it| !it.player.needs_token(now)));
            crowd.members.iter_mut().all(|it| it.player.neighbours(now).count() == count)
        };
        assert!((0..40).any(|_| sees(&mut crowd)), "they never see {count}");
    };
    for number in [0, 1] {
        let mut command = view_of(rig.program, &rig, number, &rig.secrets.views[0]);
        let running = Running(command.spawn().unwrap());
        play_until_each_sees(1);
        drop(running);
        play_until_each_sees(0);
    }
}

#[test]
fn a_token_grants_one_player_more_neighbours_than_the_operator_does() {
    let rig = brittle(2);
    let admin = rig.admin(0);
    let mut command = view_of(rig.program, &rig, 0, &rig.secrets.views[0]);
    let _running = Running(command.args(["--nearest=2", "--threads=3"]).spawn().unwrap());
    let mut crowd = Crowd::playing(&admin, 0..14);
    let ask = |neighbours| {
        let view_grant = Some(ViewGrant { neighbours, for_s: 600 });
        admin.token(&TokenRequest { view_grant, ..TokenRequest::new(SessionId(0)) })
    };
    assert!(ask(1_001).unwrap_err().to_string().contains("1000 neighbours at most"));
    let (now, token) = (crowd.now(), ask(1_000).unwrap().token.parse().unwrap());
    crowd.members[0].player.set_token(now, token).unwrap();
    let is_so = |crowd: &mut Crowd| {
        crowd.play(1, |_| {});
        let now = crowd.now();
        let mut seen = crowd.members.iter_mut().map(|it| it.player.neighbours(now).count());
        seen.next() == Some(13) && seen.all(|count| (2..=10).contains(&count))
    };
    assert!((0..40).any(|_| is_so(&mut crowd)));
}
