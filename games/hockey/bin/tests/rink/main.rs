//! Contact and riding on a cluster of Hockey's real servers, with two view servers.

mod skater;
#[path = "../../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these tests kill no store, and compile no C")]
mod studio;

use std::net::SocketAddr;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use hockey::rink::{DOOR_REACH, WALL_REACH};
use hockey::{Input, SEAT_MM, State};
use skater::Skater;
use studio::{Studio, token, wait_until};
use surefoot::bytemuck::bytes_of;
use surefoot::client::Neighbour;
use surefoot::player::Ticket;
use surefoot::server::api::{Rewind, TokenRequest};
use surefoot::server::{AdminClient, Secrets, ViewClient};
use surefoot::{SessionId, Time};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

struct Rink {
    studio: Studio,
    admin: AdminClient,
    views: [Option<Running>; 2],
    began: Instant,
    /// Each one's place here is its ID.
    skaters: Vec<Skater>,
}

fn server() -> Command {
    Command::new(env!("CARGO_BIN_EXE_hockey"))
}

fn view_address(nth: usize) -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    ([127, 150, high, low], 27_700 + nth as u16).into()
}

/// At full thrust.
fn towards(state: &State, [x, z]: [i32; 2]) -> Input {
    let angle = f64::from(z - state.position[1]).atan2((x - state.position[0]).into());
    Input::push((angle / std::f64::consts::TAU * 256.0).round() as i32 as u8, 255)
}

fn apart(a: [f64; 3], b: [f64; 3]) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1]).hypot(a[2] - b[2])
}

impl Rink {
    /// With a skater at each place, who has seen an offer.
    fn new(places: &[[i32; 2]]) -> Rink {
        let mut studio = Studio::new();
        let admin = studio.serve(server);
        let mut rink =
            Rink { studio, admin, views: [None, None], began: Instant::now(), skaters: Vec::new() };
        (0..2).for_each(|nth| rink.start_view(nth));
        wait_until("both view servers are fed", || rink.fed_view_servers() == 2);
        for (at, id) in places.iter().zip(0..) {
            rink.face_off(id, *at);
            let token = token(&rink.admin, SessionId(id)).parse().unwrap();
            let ticket = Ticket { token, views: (0..2).map(view_address).collect() };
            rink.skaters.push(Skater::new(rink.now(), ticket));
        }
        let has_seen = |it: &Skater| it.saved().is_some_and(|it| it.touch.seen().0 > 0);
        rink.play_until(
            "all have offers",
            |_, _| Input::holding(Input::BRACE),
            |it| it.skaters.iter().all(has_seen),
        );
        rink
    }

    fn start_view(&mut self, nth: usize) {
        let (mut view, address) = (server(), view_address(nth));
        view.args(["view", "--stop-with-parent", "--threads=2"]);
        view.args([format!("--players={address}"), format!("--admin={address}")]);
        // Any one server may be dead.
        let servers = self.admin.status().unwrap().servers.into_iter();
        let servers = Vec::from_iter(servers.map(|it| it.member.admin.to_string())).join(",");
        self.studio.pointed(&mut view).env("SUREFOOT_CLUSTER", servers);
        self.views[nth] = Some(Running(view.spawn().unwrap()));
    }

    fn fed_view_servers(&self) -> usize {
        self.admin.token(&TokenRequest::new(SessionId(99))).map_or(0, |it| it.views.len())
    }

    fn face_off(&self, id: u64, at: [i32; 2]) {
        self.admin.command(SessionId(id), &format!("{at:?}"), bytes_of(&at)).unwrap();
    }

    fn now(&self) -> Time {
        self.began.elapsed().into()
    }

    fn play_until(
        &mut self,
        what: &str,
        input: impl Fn(usize, &State) -> Input,
        mut holds: impl FnMut(&mut Rink) -> bool,
    ) {
        let began = Instant::now();
        while !holds(self) {
            assert!(began.elapsed().as_secs() < 30, "gave up waiting until {what}");
            std::thread::sleep(Duration::from_millis(2));
            let now = self.now();
            for (id, skater) in self.skaters.iter_mut().enumerate() {
                skater.frame(now, |state| input(id, state));
            }
        }
    }

    /// Plays until every skater has saved so many more ticks. `check` is called at each frame.
    fn play(
        &mut self,
        ticks: u64,
        input: impl Fn(usize, &State) -> Input,
        mut check: impl FnMut(&mut Rink),
    ) {
        let times = |rink: &Rink| {
            Vec::from_iter(rink.skaters.iter().map(|it| it.saved().unwrap().world.now()))
        };
        let until = times(self).into_iter().max().unwrap() + ticks;
        self.play_until("the time is up", input, |rink| {
            check(rink);
            times(rink).into_iter().all(|it| it >= until)
        });
    }

    fn position(&self, id: usize) -> [i32; 2] {
        self.skaters[id].saved().unwrap().position
    }
}

#[test]
fn a_wall_of_three_holds_a_doorway_through_the_kills_of_servers_and_of_view_servers() {
    const GUARDS: usize = 3;
    let guards = [-DOOR_REACH, 0, DOOR_REACH].map(|z| [0, z]);
    let attackers = (0..6).map(|nth| [-7_000 - nth / 3 * 1_200, (nth % 3 - 1) * 1_200]);
    let mut rink = Rink::new(&Vec::from_iter(guards.into_iter().chain(attackers)));
    // Each attacker charges at one gap after another, and now and then takes a new run-up.
    let charge = |id: usize, state: &State| {
        let time = state.world.now().0 + 37 * id as u64;
        let ahead = if time % 250 < 40 { -9_000 } else { state.position[0].max(0) + 2_000 };
        towards(state, [ahead, (time / 40 % 5) as i32 * 400 - 800])
    };
    let siege = |id, state: &State| {
        if id < GUARDS { Input::holding(Input::BRACE) } else { charge(id, state) }
    };
    let mut deepest = i32::MIN;
    let mut besiege = |rink: &mut Rink, during: &str| {
        rink.play(200, siege, |rink| {
            assert_eq!([0, 1, 2].map(|id| rink.position(id)), guards, "during {during}");
            deepest =
                (GUARDS..rink.skaters.len()).map(|id| rink.position(id)[0]).fold(deepest, i32::max);
            assert!(deepest < 0, "an attacker has passed during {during}");
        });
    };
    besiege(&mut rink, "calm");
    for nth in 0..2 {
        rink.views[nth] = None;
        besiege(&mut rink, "the loss of a view server");
        rink.start_view(nth);
        besiege(&mut rink, "its return");
    }
    for victim in [1, GUARDS as u64] {
        let owner = rink.admin.locate(&[SessionId(victim)]).unwrap()[0].owner.unwrap().server;
        rink.studio.restart(owner.0 as u8, server);
        besiege(&mut rink, "a failover");
        let is_protected = |rink: &mut Rink| rink.admin.status().is_ok_and(|it| it.is_protected());
        while !is_protected(&mut rink) {
            besiege(&mut rink, "a repair");
        }
    }
    println!("the deepest attacker was {} mm short of the guards' line", -deepest);
    assert!(deepest > -WALL_REACH - 100, "they never reached the guards");

    // It was the guards who stopped them.
    (0..GUARDS).for_each(|id| rink.face_off(id as u64, [20_000, 20_000 + 1_000 * id as i32]));
    rink.play_until("an attacker is through", siege, |rink| {
        (GUARDS..9).any(|id| rink.position(id)[0] > WALL_REACH)
    });
}

#[test]
fn a_server_counts_offers_that_it_cannot_take_and_passes_on_those_for_another() {
    let mut rink = Rink::new(&[[-30_000, 5_000], [-28_000, 5_000]]);
    let secrets = Secrets::load(Some(&rink.studio.path("secrets.toml"))).unwrap();
    let servers =
        Vec::from_iter(rink.admin.status().unwrap().servers.into_iter().map(|it| it.member.admin));
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let send = |secret: &str, to: Option<SocketAddr>| {
        let path = "internal/v1/view-offers?players=127.0.0.1:1&admin=127.0.0.1:1";
        let request = http.post(format!("http://{}/{path}", servers[0])).bearer_auth(secret);
        let to = to.map(|it| {
            ("surefoot-forward-to".try_into().unwrap(), it.to_string().try_into().unwrap())
        });
        request.headers(to.into_iter().collect()).body(vec![0xff; 100]).send().unwrap().status()
    };
    let metrics =
        |at: SocketAddr| http.get(format!("http://{at}/metrics")).send().unwrap().text().unwrap();
    assert_eq!(send(&secrets.admin[0].reveal(), None), 401);
    for (to, counted_at) in [(None, servers[0]), (Some(servers[1]), servers[1])] {
        assert_eq!(send(&secrets.views[0].reveal(), to), 200);
        let count = "surefoot_offers_dropped_total{cause=\"malformed\"} 1\n";
        rink.play_until(
            "it is counted",
            |_, _| Input::default(),
            |_| metrics(counted_at).contains(count),
        );
    }
    assert!((0..2).any(|it| !metrics(view_address(it)).contains("surefoot_view_offers_total 0\n")));
}

#[test]
fn a_skater_pushes_one_who_stands_and_a_shove_knocks_back_its_victim_with_no_correction() {
    let mut rink = Rink::new(&[[-30_000, 0], [-28_000, 0], [20_000, 0], [21_100, 0]]);
    let corrections = rink.skaters[3].corrections();
    let input = |id, state: &State| match id {
        0 => Input { thrust: 150, ..towards(state, [0, 0]) },
        2 => Input::holding(Input::SHOVE),
        _ => Input::default(),
    };
    rink.play_until("both have been moved", input, |rink| {
        assert!(rink.position(0)[0] < rink.position(1)[0], "it has passed through");
        rink.position(1)[0] > -26_000 && rink.position(3)[0] > 22_500
    });
    let fillers = rink.skaters[3].player.tally(Time(0)).fillers;
    assert!(rink.skaters[3].corrections() == corrections || fillers > 0);
}

const MOUNT: usize = 0;
const RIDER: usize = 1;

/// Where one client draws the rider, and how far that is from the seat on the mount that it draws.
fn drawn(rink: &mut Rink, id: usize) -> Option<(Option<Neighbour>, f64)> {
    let (now, player) = (rink.now(), &mut rink.skaters[id].player);
    let others = Vec::from_iter(player.neighbours(now));
    let other = |id: usize| others.iter().find(|it| it.session.0 == id as u64);
    let own = (player.position_mm(now)?, player.client().predicted()?.1.heading);
    let place = |it| {
        if it == id { Some(own) } else { other(it).map(|it| (it.position_mm, it.appearance[1])) }
    };
    let (([x, y, z], heading), (rider, _)) = (place(MOUNT)?, place(RIDER)?);
    let (angle, [ahead, up, _]) =
        (f64::from(heading) / 256.0 * std::f64::consts::TAU, SEAT_MM.map(f64::from));
    let seat = [x + ahead * angle.cos(), y + up, z + ahead * angle.sin()];
    Some((other(RIDER).copied(), apart(rider, seat)))
}

#[test]
fn everybody_draws_a_passenger_on_its_weaving_mount_and_a_rewind_finds_it_there() {
    let mut rink = Rink::new(&[[-30_000, -50_000], [-30_900, -50_000], [-30_000, -40_000]]);
    let hold = |id, _: &State| Input::holding([Input::CARRY, Input::RIDE, 0][id]);
    let is_riding = |rink: &mut Rink| rink.skaters[RIDER].saved().unwrap().is_riding == 1;
    rink.play_until("it is on", hold, is_riding);
    // In a circle of 20 m at 10 m/s, and up to an eighth of a turn to either side of that.
    let weave = |id, state: &State| {
        let [x, z] = [state.position[0] + 30_000, state.position[1] + 30_000];
        let ahead = towards(state, [state.position[0] - z - x / 8, state.position[1] + x - z / 8]);
        let swerve = ((state.world.now().0 as f64 * 0.04).sin() * 32.0) as i8;
        let direction = ahead.direction.wrapping_add_signed(swerve);
        if id == MOUNT {
            Input { direction, buttons: Input::CARRY, ..ahead }
        } else {
            hold(id, state)
        }
    };
    let are_shown =
        |rink: &mut Rink| (0..3).all(|id| drawn(rink, id).is_some_and(|it| it.1 < 100.0));
    rink.play_until("all three draw it on its seat", weave, are_shown);

    let before = rink.skaters[RIDER].player.tally(Time(0));
    let (mut furthest, mut trailed, mut shots) = (0.0f64, 0, Vec::new());
    rink.play(400, weave, |rink| {
        assert!(is_riding(rink));
        furthest = (0..3).map(|id| drawn(rink, id).unwrap().1).fold(furthest, f64::max);
        let [mount, rider] = [MOUNT, RIDER].map(|id| rink.position(id));
        trailed = trailed.max(mount[0].abs_diff(rider[0]).max(mount[1].abs_diff(rider[1])));
        shots.extend(drawn(rink, 2).unwrap().0);
    });
    let after = rink.skaters[RIDER].player.tally(Time(0));
    println!(
        "drawn at most {furthest:.1} mm off its seat, and saved up to {trailed} mm behind; {before:?} {after:?}"
    );
    assert!(furthest < 100.0 && trailed > 500);
    assert!(after.corrections == before.corrections || after.fillers > before.fillers);

    let secrets = Secrets::load(Some(&rink.studio.path("secrets.toml"))).unwrap();
    let views = ViewClient::connect([view_address(0).to_string()], &secrets.views[0]).unwrap();
    let shots = Vec::from_iter(shots.iter().rev().skip(100).step_by(10).take(10).map(|it| {
        let at_mm = it.position_mm.map(|along| along.round() as i64);
        Rewind { at_mm, world_time: it.tick, radius_mm: 100, ..Rewind::default() }
    }));
    for (shot, answer) in shots.iter().zip(views.rewind(&shots).unwrap()) {
        let hit = answer
            .rewound
            .as_ref()
            .map(|it| Vec::from_iter(it.players.iter().map(|it| (it.session, it.carrier))));
        assert_eq!(hit, Some(vec![(SessionId(1), Some(SessionId(0)))]), "{shot:?}: {answer:?}");
    }

    // A mount that leaves drops its rider where it last was.
    let last = rink.position(MOUNT);
    rink.skaters.swap(MOUNT, 2);
    rink.skaters.pop();
    rink.play_until(
        "it has fallen off",
        |_, _| Input::holding(Input::RIDE),
        |rink| !is_riding(rink),
    );
    let landed = rink.position(RIDER);
    assert!(landed[0].abs_diff(last[0]).max(landed[1].abs_diff(last[1])) < 10_000, "{landed:?}");
}
