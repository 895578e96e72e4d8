//! Telling players of new facts while no leader can.
//!
//! A failover and a long round trip together take more than the 500 ms by which a fact is dated ahead.
//! So meanwhile every replica tells each client what its next step will know. That confirms nothing:
//! the client only waits for a state before it predicts a step that those facts would change.
//!
//! While shard 0 fails over, no change is confirmed in time either. So every leader then does the same
//! with the facts that wait for it.

use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, SurroundingsLayout, Time};
use surefoot_wire::Slot;
use surefoot_wire::notice::{Forecast, Notice};

use crate::context::{Context, Env};
use crate::facts::Facts;
use crate::game::surroundings::Briefing;
use crate::incident::Call;
use crate::io::outbox::Outbox;
use crate::replica::core::ShardCore;
use crate::state::session::Session;
use crate::time::interval::Interval;
use crate::tuning::HEARTBEAT;

/// A leader that has been silent for this long may be dead.
const QUIET: Duration = HEARTBEAT.saturating_mul(2);
/// The repeats bring later changes, and get through a NAT as soon as the client has probed this replica.
const SEND_EVERY: Duration = Duration::from_millis(25);
/// A new leader has heard from its furthest clients after this long.
const CLIENTS_ARRIVE_WITHIN: Duration = Duration::from_millis(300);
/// By then clients have stopped predicting.
const LONGEST_PREDICTION: Duration = Duration::from_millis(2_400);
/// The server tells of unconfirmed facts again and again, for as long as they are worth a forecast.
const UNCONFIRMED_HOLD_FOR: Duration = Duration::from_millis(100);
/// An update that is older, in ticks, has been committed and sent to its client.
const SENT_WITHIN: u64 = 25;

#[derive(Default)]
pub(crate) struct Forecasts {
    /// The first and the last moment of the latest stretch without a sure leader.
    leaderless: Option<(Time, Time)>,
    timer: Interval,
}

impl Forecasts {
    fn are_due(&mut self, now: Time, is_leaderless: bool, has_news: bool) -> bool {
        self.leaderless.take_if(|(_, last)| now - *last > CLIENTS_ARRIVE_WITHIN);
        if is_leaderless {
            self.leaderless.get_or_insert((now, now)).1 = now;
        }
        (has_news || self.leaderless.is_some_and(|(first, _)| now - first < LONGEST_PREDICTION))
            && self.timer.fire(now, SEND_EVERY)
    }

    #[inline]
    pub fn send<G: Game>(
        &mut self,
        core: &mut ShardCore<G>,
        cx: &mut Context<G>,
        out: &mut Outbox,
    ) {
        let Some(layout) = cx.env.game.surroundings().filter(|it| it.slots > 0) else { return };
        let (now, placement) = (cx.env.now, &core.placement);
        let set = placement.active.as_ref().filter(|it| it.members().any(|it| it == cx.env.me));
        let (Some(set), Some(replica)) = (set, &mut core.replica) else { return };
        let is_leaderless =
            placement.claim.is_some() || cx.io.links.is_silent(now, set.leader, QUIET);
        let (facts_read, sessions) = (replica.sessions.facts_read, &mut replica.sessions);
        let has_news = set.leader == cx.env.me && unconfirmed(&cx.env, facts_read).is_some();
        if !self.are_due(now, is_leaderless, has_news) {
            return;
        }
        for slot in (0..sessions.slot_count()).map(|it| Slot(it as u16)) {
            if sessions.get(slot).is_some_and(|it| it.playing && !sessions.quarantine.holds(it.id))
            {
                sessions
                    .get_mut(slot)
                    .into_iter()
                    .for_each(|it| forecast(cx, layout, facts_read, it, out));
            }
        }
    }
}

fn unconfirmed<G: Game>(env: &Env<G>, facts_read: u64) -> Option<&Facts> {
    let (told_at, facts) = env.unconfirmed_facts.as_ref()?;
    let confirmed = env.facts.as_ref().map_or(0, |it| it.position).max(facts_read);
    (env.now - *told_at < UNCONFIRMED_HOLD_FOR && facts.position > confirmed).then_some(facts)
}

/// On a follower, the state has every update so far, but its position is up to 2 s old.
fn forecast<G: Game>(
    cx: &mut Context<G>,
    layout: SurroundingsLayout,
    facts_read: u64,
    session: &Session<G>,
    out: &mut Outbox,
) {
    let Some(connection) = session.connection else { return };
    let (env, tick, mut state) = (&cx.env, session.tick + 1, session.state);
    let facts = unconfirmed(env, facts_read).or(env.facts_as_of(facts_read));
    let briefing = Briefing { layout, tick, time: None, facts, is_arriving: false, may_trail: 0 };
    let briefed =
        env.guard.run(session.id, Call::Position, || briefing.give(&*env.game, &mut state));
    let heads = (0..layout.slots).map(|slot| layout.slot(bytes_of(&state), slot).0);
    let mut ages =
        heads.flat_map(|it| [it.learned_at, it.forgotten_at]).filter_map(|it| it.age(tick));
    if briefed.is_ok() && ages.any(|age| age < SENT_WITHIN) {
        let notice =
            Notice::Forecast(Forecast { tick, facts: layout.known_facts(bytes_of(&state)) });
        let write = |out: &mut _| notice.write(&connection.key, &mut cx.io.entropy, out);
        out.to_players.push(connection.address, write);
    }
}
