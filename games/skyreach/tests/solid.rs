//! Skyreach with contact.

use skyreach::{Input, Skyreach, SolidSkyreach};
use surefoot::{Game, Near, OfferedBody, Playtest, SessionId, WorldTime, assert_deterministic};
use surefoot_game::Offer;

#[test]
fn replays_exactly_within_its_limits() {
    assert_deterministic::<SolidSkyreach>();
}

#[test]
fn a_player_who_meets_nobody_moves_as_in_skyreach() {
    let (plain, solid) = (Skyreach::new(7), SolidSkyreach::new(7));
    let (mut one, mut other) = (plain.spawn(SessionId(1)), solid.spawn(SessionId(1)));
    let mut bot = plain.bot(1, surefoot::Movement::Active);
    for _ in 0..10_000 {
        let input = plain.play(&mut bot, &one);
        plain.step(&mut one, &input);
        solid.step(&mut other, &input.into());
        assert_eq!(one.view(), other.plain().view());
    }
}

#[test]
fn a_runner_never_gets_inside_another_player_from_any_side() {
    let (game, mut touched) = (SolidSkyreach::new(7), 0);
    for id in 0..200 {
        let mut state = game.spawn(SessionId(id));
        let (yaw, [x, y, z]) = (id as f64 * 7.3, game.position(&state));
        let (east, north) = yaw.to_radians().sin_cos();
        let position_mm = [x + (1_500.0 * east) as i64, y, z - (1_500.0 * north) as i64];
        let bodies = vec![OfferedBody { position_mm, ..OfferedBody::default() }];
        let (offer, mut least) = (Offer { bodies, ..Offer::default() }, i64::MAX);
        let near = Near::seeing(game.contact().unwrap(), WorldTime(0), Some(&offer));
        for step in 0..300 {
            let (before, dash) = (state, if step == 10 { Input::DASH } else { 0 });
            let input = Input::facing(yaw, 0.0).moving(1.0, 0.0).holding(Input::SPRINT | dash);
            game.step_among(&mut state, &input.into(), &near);
            game.check_limits(&before, &state, 1).unwrap();
            let level = near.bodies(game.position(&state)).filter(|it| it.is_level);
            least = level.map(|it| it.gap_mm()).fold(least, i64::min);
        }
        assert!(least > -5, "player {id} got {least} mm deep");
        touched += usize::from(least < 10);
    }
    assert!(touched > 150, "{touched}");
}
