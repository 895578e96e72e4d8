//! The trials of `cargo xtask trials contact`: real servers and clients, at 100 ms with 1% loss.
//!
//! It plays the one that it is given, prints a line of figures, and exits with 1 if they miss their aims.

mod bursts;
mod crowds;
#[path = "../../tests/rink/guards.rs"]
mod guards;
#[path = "../../tests/rink/ride.rs"]
mod ride;
#[path = "../../tests/rink/rig.rs"]
mod rig;
#[path = "../../tests/rink/skater.rs"]
mod skater;
#[path = "../../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these trials kill no store, and compile no C")]
mod studio;
mod walls;

use std::process::ExitCode;

use ride::{RIDER, drawn, is_riding, start_ride, weave};

/// Whether it has passed, and its figures.
type Verdict = (bool, String);

fn main() -> ExitCode {
    let (passed, line) = match std::env::args().nth(1).as_deref() {
        Some("wall") => walls::against_honest_attackers(),
        Some("cheats") => walls::against_cheats(),
        Some("bursts") => bursts::bursts(),
        Some("bystander") => crowds::bystanders(),
        Some("shove") => crowds::shoves(),
        Some("gate") => crowds::gate(),
        Some("passenger") => passenger(),
        _ => {
            eprintln!("usage: contact_trial wall|cheats|bursts|bystander|shove|gate|passenger");
            return ExitCode::from(2);
        }
    };
    println!("{line}");
    ExitCode::from(u8::from(!passed))
}

fn passenger() -> Verdict {
    let mut rink = start_ride();
    let (before, mut furthest, mut has_fallen) = (rink.skaters[RIDER].corrections(), 0.0f64, false);
    rink.play(2_000, weave, |rink| {
        has_fallen |= !is_riding(rink);
        let off = (0..3).map(|id| drawn(rink, id).map_or(f64::INFINITY, |it| it.1));
        furthest = off.fold(furthest, f64::max);
    });
    let corrections = rink.skaters[RIDER].corrections() - before;
    let fall = if has_fallen { "; it fell off" } else { "" };
    let line = format!(
        "{corrections} corrections in 20 s, drawn at most {furthest:.1} mm off its seat{fall}"
    );
    (corrections == 0 && furthest < 100.0 && !has_fallen, line)
}
