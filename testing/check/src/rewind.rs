//! W3: what the answer to a rewind must be like, whatever was saved. It shares no arithmetic with the
//! view server.

use std::collections::BTreeSet;

use surefoot_game::{Presence, SEAT_OFFSET, TELEPORT_MM_PER_TICK};
use surefoot_view::{Placed, Question, Rewound};

/// Two ways of rounding a point can differ by this.
const ROUNDING_MM: u64 = 2;

/// A player as it is drawn at `time`, between two of its saved states.
pub fn on_the_line(before: &Presence, after: &Presence, time: f64) -> Presence {
    let ticks = after.tick.0 as f64 - before.tick.0 as f64;
    let way =
        [0, 1, 2].map(|axis| after.position_mm[axis] as f64 - before.position_mm[axis] as f64);
    if ticks == 0.0 || way.iter().any(|it| it.abs() > ticks * f64::from(TELEPORT_MM_PER_TICK)) {
        return *after;
    }
    let to_go = (after.tick.0 as f64 - time) / ticks;
    let position_mm = [0, 1, 2].map(|axis| after.position_mm[axis] - (way[axis] * to_go) as i64);
    Presence { position_mm, ..*after }
}

/// Judges all that needs no knowledge of the saved states. [`crate::riding`] judges where a rider is.
pub fn check_answer(question: &Question, answer: &Rewound) -> Result<(), String> {
    let Question { at_mm, time, radius_mm, limit } = *question;
    let (mut listed, mut nearer) = (BTreeSet::new(), 0);
    for placed @ &Placed { position_mm, before, after, carrier } in &answer.players {
        let distance = Presence { position_mm, ..before }.distance_squared(at_mm);
        let drawn = on_the_line(&before, &after.unwrap_or(before), time);
        let fault = match () {
            _ if !listed.insert(before.session) => "is listed twice",
            _ if time < before.tick.0 as f64 => "begins too late",
            _ if after.is_some_and(|it| time > it.tick.0 as f64) => "ends too early",
            _ if after.is_none() && answer.trailing == 0 => "trails, and is not counted",
            _ if carrier.is_some() && drawn.outfit[SEAT_OFFSET] == 0 => "rides, and names no seat",
            _ if carrier.is_none() && drawn.distance_squared(position_mm) > ROUNDING_MM.pow(2) => {
                "is off its line"
            }
            _ if distance > radius_mm.pow(2) => "is too far away",
            _ if distance < std::mem::replace(&mut nearer, distance) => "is out of order",
            _ => continue,
        };
        return Err(format!("{placed:?} {fault}"));
    }
    match listed.len() {
        count if count > limit || answer.more && count < limit => {
            Err(format!("{count} are listed"))
        }
        _ => Ok(()),
    }
}

/// Says of a player at some place whether the answer lacks it, and has no right to.
pub fn is_owed(question: &Question, answer: &Rewound) -> impl Fn(&Presence) -> bool {
    let distance = |it: &Presence| it.distance_squared(question.at_mm);
    let furthest =
        answer.players.last().map(|it| Presence { position_mm: it.position_mm, ..it.before });
    let reach_mm = match answer.more {
        true => furthest.map_or(0, |it| distance(&it).isqrt()),
        false => question.radius_mm,
    };
    move |player| {
        distance(player) < reach_mm.saturating_sub(ROUNDING_MM).pow(2)
            && answer.players.iter().all(|it| it.before.session != player.session)
    }
}
