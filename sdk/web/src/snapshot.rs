//! What the page is told of a player, in metres and milliseconds. The npm package has the types.

use serde_json::{Value, json};
use surefoot_client::{Ending, Neighbour, Refusal, Status};
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Appearance, Game, NearBody, Tick, Time};
use surefoot_player::Player;

use crate::Page;

pub fn of_player<P: Page>(now: Time, player: &Player<P::Game>) -> Value {
    let (client, tally) = (player.client(), player.tally(now));
    let pose = |(tick, state): (Tick, _)| {
        let position_mm = player.game().position(state).map(|along| along as f64);
        // Only the tick's low bits, which a JavaScript number can hold.
        let tick = (tick.0 as u32).into();
        let world_time = player.game().surroundings().map(|it| it.time(bytes_of(state)).0 as f64);
        placed(P::pose(state), (tick, world_time), position_mm)
    };
    let mut snapshot = json!({
        "status": describe(client.status(now)),
        "needs_ticket": player.needs_token(now),
        "needs_update": client.status(now).needs_update(),
        "time_percent": client.time_percent(),
        "round_trip_ms": client.round_trip().map(|it| it.as_secs_f64() * 1e3),
        "predicted": client.predicted().map(pose),
        "confirmed": client.confirmed().map(pose),
        "drawn_m": player.position_mm(now).map(metres),
        "logins": tally.logins,
        "corrections": tally.corrections,
        "corrected_m": tally.corrected_mm / 1e3,
        "fillers": tally.fillers,
        "progress_losses": tally.progress_losses,
        "epoch": tally.epoch,
    });
    if let Some(marks) = player.marks() {
        snapshot["marks"] = json!(marks);
        snapshot["near"] = client.near_bodies().map(of_body).collect();
    }
    if let Some(mount) = player.mount_of(player.session()) {
        snapshot["mount"] = json!(mount.to_string());
    }
    snapshot
}

fn of_body(it: NearBody) -> Value {
    json!({
        "session": it.saved.session.to_string(),
        "position_m": metres(it.position_mm.map(|along| along as f64)),
        "gap_m": it.gap_mm() as f64 / 1e3,
        "is_level": it.is_level,
        "data": it.saved.body.data,
    })
}

/// The neighbours and the figures, each as `[id, pose]`.
pub fn of_others<P: Page>(now: Time, player: &mut Player<P::Game>) -> Value {
    let has_world_time = player.world_time().is_some();
    let has_contact = player.game().contact().is_some();
    let riding = player.game().riding();
    let pair = |it: Neighbour, fields: fn(Appearance) -> Value| {
        let moment = (it.tick, has_world_time.then_some(it.tick));
        json!([it.session.to_string(), placed(fields(it.appearance), moment, it.position_mm)])
    };
    let dressed = |it: Neighbour| {
        let (mut pair, outfit) = (pair(it, P::figure), P::outfit(it.outfit));
        if !outfit.is_null() {
            pair[1]["outfit"] = outfit;
        }
        if has_contact {
            pair[1]["guessed_m"] = json!(metres(it.guessed_mm));
        }
        if let Some(seat) = riding.and_then(|riding| riding.seat(&it.outfit)) {
            pair[1]["mount"] = json!(seat.mount.to_string());
        }
        pair
    };
    let neighbours = Value::from_iter(player.neighbours(now).map(dressed));
    let figures = player.figures(now).map(|it| pair(it, P::streamed_figure)).collect();
    Value::from_iter([("neighbours", neighbours), ("figures", figures)])
}

fn placed(fields: Value, (tick, world_time): (f64, Option<f64>), position_mm: [f64; 3]) -> Value {
    let mut pose = if fields.is_object() { fields } else { json!({ "value": fields }) };
    pose["tick"] = json!(tick);
    if let Some(world_time) = world_time {
        pose["world_time"] = json!(world_time);
    }
    pose["position_m"] = json!(metres(position_mm));
    pose
}

fn metres(position_mm: [f64; 3]) -> [f64; 3] {
    position_mm.map(|mm| mm / 1e3)
}

fn describe(status: Status) -> String {
    match status {
        Status::Joining => "joining".into(),
        Status::Playing => "playing".into(),
        Status::Searching => "searching".into(),
        Status::Refused(Refusal::Patching) => "closed for a patch".into(),
        Status::Refused(why) => format!("refused: {why:?}"),
        Status::Ended(Ending::Replaced) => "logged in elsewhere".into(),
        Status::Ended(Ending::Kicked) => "kicked".into(),
        Status::Ended(Ending::Quarantined) => "quarantined".into(),
        Status::Ended(Ending::Left) => "left".into(),
    }
}
