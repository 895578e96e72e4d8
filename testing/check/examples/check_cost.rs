//! What it costs to check one state: `check_cost SESSIONS`. Making the replies is not timed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use skyreach::{Input, Skyreach};
use surefoot_check::{Audit, Checker, Profile, Sent};
use surefoot_client::Event;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Blocks, Game, Movement, Playtest, SessionId, TICK, Tick, Time};
use surefoot_wire::Epoch;
use surefoot_wire::delta::Changes;
use surefoot_wire::state::{Account, Form, Reply};

const TICKS: u32 = 1_000;

fn main() {
    let sessions = std::env::args().nth(1).and_then(|count| count.parse().ok()).unwrap_or(1_000);
    let game = Arc::new(Skyreach::new(1));
    let mut audit = Audit::new(game.clone());
    let profile = Profile { honest: true, may_exist: false };
    let ids = || (0..sessions).map(SessionId);
    let mut checkers: Vec<_> = ids().map(|id| Checker::new(&mut audit, id, profile)).collect();
    let mut players: Vec<_> =
        ids().map(|id| (game.bot(id.0, Movement::Active), game.spawn(id))).collect();
    let (server, mut spent) = (([127, 0, 0, 1], 1).into(), Duration::ZERO);
    for step in 1..=TICKS {
        let (tick, now) = (Tick(step.into()), Time::from(TICK * step));
        let play = |(bot, state): &mut (_, _)| {
            let (input, before) = (game.play(bot, state), *state);
            game.step(state, &input);
            let (mut changes, mut delta) = (Changes::default(), Vec::new());
            changes.note(Blocks::ALL, bytes_of(&before), bytes_of(state));
            changes.write_with(&changes, bytes_of(state), &mut delta);
            (input, delta)
        };
        let played: Vec<(Input, Vec<u8>)> = players.iter_mut().map(play).collect();
        let started = Instant::now();
        for (checker, (input, payload)) in checkers.iter_mut().zip(&played) {
            checker.input_sent(
                &mut audit,
                Sent { tick, scheduled: now, sent: now, client: 0 },
                input,
            );
            let (account, since) = (Account { tick, ..Account::default() }, Some(Tick(tick.0 - 1)));
            let reply = Reply {
                epoch: Epoch(1),
                number: step,
                account,
                marks: Vec::new(),
                form: Form::Delta,
                since,
                payload,
                digest: None,
            };
            for event in [Event::Heard(&reply, None), Event::Confirmed { tick, corrected: false }] {
                checker.client_event(&mut audit, now, 0, server, &event);
            }
            checker.predicted(&mut audit, 0, tick);
        }
        spent += started.elapsed();
    }
    let findings = audit.findings();
    let ns = spent.as_nanos() / u128::from(findings.states_checked.max(1));
    println!("{ns} ns a state, {} bytes a checker, {findings:?}", size_of::<Checker<Skyreach>>());
}
