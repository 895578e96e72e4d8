//! A mount that weaves, its rider, and an onlooker.

use hockey::{Input, SEAT_MM, State};
use surefoot::client::Neighbour;

use crate::rig::{Rink, towards};

pub const MOUNT: usize = 0;
pub const RIDER: usize = 1;

/// Where one client draws the rider, and how far that is from the seat on the mount that it draws.
pub fn drawn(rink: &mut Rink, id: usize) -> Option<(Option<Neighbour>, f64)> {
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

fn apart(a: [f64; 3], b: [f64; 3]) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1]).hypot(a[2] - b[2])
}

pub fn is_riding(rink: &mut Rink) -> bool {
    rink.skaters[RIDER].saved().unwrap().is_riding == 1
}

fn hold(id: usize, _: &State) -> Input {
    Input::holding([Input::CARRY, Input::RIDE, 0][id])
}

/// The mount goes in a circle of 20 m at 10 m/s, and up to an eighth of a turn to either side of that.
pub fn weave(id: usize, state: &State) -> Input {
    let [x, z] = [state.position[0] + 30_000, state.position[1] + 30_000];
    let ahead = towards(state, [state.position[0] - z - x / 8, state.position[1] + x - z / 8]);
    let swerve = ((state.world.now().0 as f64 * 0.04).sin() * 32.0) as i8;
    let direction = ahead.direction.wrapping_add_signed(swerve);
    if id == MOUNT { Input { direction, buttons: Input::CARRY, ..ahead } } else { hold(id, state) }
}

/// Returns once all three draw the rider on its seat.
pub fn start_ride() -> Rink {
    let mut rink = Rink::new(&[[-30_000, -50_000], [-30_900, -50_000], [-30_000, -40_000]]);
    rink.play_until("it is on", hold, is_riding);
    let are_shown =
        |rink: &mut Rink| (0..3).all(|id| drawn(rink, id).is_some_and(|it| it.1 < 100.0));
    rink.play_until("all three draw it on its seat", weave, are_shown);
    rink
}
