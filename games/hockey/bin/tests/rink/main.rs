//! Contact and riding on a cluster of Hockey's real servers, with two view servers.

mod cheats;
mod guards;
mod replay;
mod ride;
mod rig;
mod skater;
#[path = "../../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these tests kill no store, and compile no C")]
mod studio;

use std::net::SocketAddr;

use hockey::rink::{DOOR_REACH, WALL_REACH};
use hockey::{Input, State};
use ride::{MOUNT, RIDER, drawn, is_riding, start_ride, weave};
use rig::{Rink, server, towards, view_address};
use surefoot::server::api::Rewind;
use surefoot::server::{Secrets, ViewClient};
use surefoot::{SessionId, Time};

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
        let count = "surefoot_offers_refused_total{cause=\"malformed\"} 1\n";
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

#[test]
fn everybody_draws_a_passenger_on_its_weaving_mount_and_a_rewind_finds_it_there() {
    let mut rink = start_ride();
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
