//! A view server's history, fed by the real leaders; a backend that rewinds; and the judging of W3.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surefoot_check::rewind::{check_answer, is_owed, on_the_line};
use surefoot_check::riding::check_seats;
use surefoot_game::{Playtest, Presence, SessionId, Time};
use surefoot_node::admin::Request;
use surefoot_view::{Dealer, Frame, History, Question, Rewound, ShardRead, ViewServer};
use surefoot_wire::ShardId;
use surefoot_wire::view::Range;

use crate::world::World;

/// By then the player's own client has usually heard of a state that was shown.
const REPLAY_AFTER: Duration = Duration::from_secs(2);
/// In ticks, and further back than a history reaches.
const FURTHEST_BACK: f64 = 400.0;
/// Enough for that.
const READS_KEPT: usize = 64;
/// A login puts back a world time that is more ticks ahead, after most clocks were wrong.
const WRONGLY_AHEAD: u64 = 100;
/// The chance at each inspection that other view servers come or go.
const REDIVIDED: f64 = 0.02;

#[derive(Default)]
pub(crate) struct Rewinds {
    dealer: Option<Dealer>,
    history: Option<History>,
    /// The same with riders on their seats, in a game that has any.
    seated: Option<History>,
    other_view_servers: u16,
    /// Each shard's reads in full, whether or not the view server had their tiles.
    reads: BTreeMap<ShardId, VecDeque<ShardRead>>,
    /// The latest state that has been shown of each player, and when.
    latest_shown: BTreeMap<SessionId, (Presence, Time)>,
    unreplayed: VecDeque<(Time, Presence)>,
}

fn view_server(number: u16) -> ViewServer {
    let address = ([10, 9, 0, 1], number).into();
    ViewServer { players: address, players_ipv6: None, admin: address }
}

impl<G: Playtest> World<G> {
    /// Called at each inspection.
    pub fn tend_rewinds(&mut self) {
        if self.game.surroundings().is_none() {
            return;
        }
        if self.rng.chance(REDIVIDED) {
            self.rewinds.other_view_servers = self.rng.one_of([0, 0, 1, 7]);
        }
        for shard in (0..self.plan.shards).map(ShardId) {
            self.ask(shard, Request::Presences { shard }, None);
        }
        while let Some((_, shown)) = self.rewinds.unreplayed.pop_front_if(|it| it.0 <= self.now) {
            self.with_crowd(|world, crowd, _| {
                world.outcome.rewound_states += u64::from(crowd.judge_rewound(&shown));
            });
        }
    }

    /// Takes a read that began at `asked_at`, and rewinds to one of its players.
    pub fn take_presences(&mut self, asked_at: Time, read: ShardRead) -> Result<(), String> {
        let (range, shard) = (Range::new(self.game.view_range_mm()), read.0);
        let has_lost = self.highest_era(shard).0 > 0;
        let Rewinds { dealer, history, seated, other_view_servers, reads, latest_shown, .. } =
            &mut self.rewinds;
        for (player, _) in read.2.iter().filter(|_| !has_lost) {
            if let Some((shown, _)) = latest_shown.get(&player.session).filter(|it| it.1 < asked_at)
                && (1..=WRONGLY_AHEAD).contains(&shown.tick.0.saturating_sub(player.tick.0))
            {
                return Err(format!("{shown:?} was shown, but a later read gives {player:?}"));
            }
        }
        let views = Vec::from_iter((0..=*other_view_servers).map(view_server));
        let dealer = dealer.get_or_insert_with(|| Dealer::new(range));
        let parts = dealer.deal(&views, vec![read.clone()]).swap_remove(0);
        dealer.note_taken(view_server(0));
        let frame = Frame { views, parts, ..Frame::default() };
        let new_history = || History::new(view_server(0), range, self.plan.shards);
        history.get_or_insert_with(new_history).handle_frames(self.now, [&frame]);
        if let riding @ Some(_) = self.game.riding() {
            let seated = seated.get_or_insert_with(|| new_history().with_riding(riding));
            seated.handle_frames(self.now, [&frame]);
        }
        let (target, reads) = (self.rng.pick(&read.2), reads.entry(shard).or_default());
        match reads.back() {
            Some(last) if last.1 > read.1 + WRONGLY_AHEAD => reads.clear(),
            Some(last) if last.1 >= read.1 => {}
            _ => reads.push_back(read),
        }
        reads.drain(..reads.len().saturating_sub(READS_KEPT));
        target.map_or(Ok(()), |(target, _)| self.rewind(range, &target))
    }

    fn rewind(&mut self, range: Range, target: &Presence) -> Result<(), String> {
        let back = self.rng.one_of([0.0, 50.0, FURTHEST_BACK]) * self.rng.within(0.0..1.0);
        let question = Question {
            at_mm: target.position_mm,
            time: target.tick.0 as f64 - back,
            radius_mm: range.enter_mm() >> self.rng.within(0..6),
            limit: self.rng.one_of([1, 3, 100]),
        };
        let Some(history) = &self.rewinds.history else { return Ok(()) };
        let (answer, missing) = (history.rewind(&question), history.missing(&question));
        check_answer(&question, &answer)?;
        if let Some((seated, riding)) = self.rewinds.seated.as_ref().zip(self.game.riding()) {
            let everybody = Question { radius_mm: u64::MAX, limit: usize::MAX, ..question };
            let everybody = history.rewind(&everybody).players;
            for question in [question, Question { radius_mm: 1_500, ..question }] {
                let answer = seated.rewind(&question);
                check_answer(&question, &answer)?;
                check_seats(riding, (&question, &answer), &everybody)?;
            }
        }
        for (shard, reads) in &self.rewinds.reads {
            if !missing.shards.contains(shard) && self.highest_era(*shard).0 == 0 {
                check_complete((&question, &answer), reads)?;
            }
        }
        for shown in answer.players.iter().flat_map(|it| it.after.into_iter().chain([it.before])) {
            self.rewinds.unreplayed.push_back((self.now + REPLAY_AFTER, shown));
            let latest =
                self.rewinds.latest_shown.entry(shown.session).or_insert((shown, self.now));
            if latest.0.tick < shown.tick {
                *latest = (shown, self.now);
            }
        }
        Ok(())
    }
}

/// Tries every line between two successive reads of a shard, and each player of the last.
fn check_complete(
    (question, answer): (&Question, &Rewound),
    reads: &VecDeque<ShardRead>,
) -> Result<(), String> {
    let is_earlier = |it: &Presence| (it.tick.0 as f64) < question.time;
    let (mut waiting, mut placed) = (Vec::<Presence>::new(), Vec::new());
    for (.., players) in reads {
        let (earlier, later) = players.iter().map(|it| it.0).partition(is_earlier);
        for before in std::mem::replace(&mut waiting, earlier) {
            let after = later.iter().find(|it| it.session == before.session);
            placed.extend(after.map(|after| on_the_line(&before, after, question.time)));
        }
    }
    match placed.into_iter().chain(waiting).find(is_owed(question, answer)) {
        Some(absent) => Err(format!("{absent:?} is left out of the answer to {question:?}")),
        None => Ok(()),
    }
}
