//! A virtual user's life: joining, leaving, mishaps, and the read-back at the end.

use std::time::Duration;

use surefoot_check::{Checker, Profile};
use surefoot_client::Token;
use surefoot_game::{Playtest, Time};

use super::device::{Purpose, Session};
use super::timetable::Act;
use super::{Phase, VirtualUser};
use crate::scenario::{Behaviour, Population, unit};
use crate::stage::{RECOVERY, Socket, Stage};
use crate::views::Watching;
use crate::{NEVER, OfflinePlayers};

/// The read-back waits this long, so that it cannot make anyone's last input late.
const READ_BACK_AFTER: Duration = Duration::from_millis(250);
/// And then each virtual user starts this much after the one before.
const READ_BACK_SPACING: Duration = Duration::from_micros(250);
/// A session that no login has brought back by then is unanswered.
const READ_PATIENCE: Duration = Duration::from_secs(15);
/// A cluster that says it is full has not lost the session, and is emptying.
const READ_PATIENCE_IF_REFUSED: Duration = Duration::from_secs(60);
const READ_PATIENCE_IF_STALLED: Duration = Duration::from_secs(5);
/// Long enough for a session to rest after a goodbye.
const HOVER_AWAY: Duration = Duration::from_millis(1_300);
const HOVER_RESTS_ONE_IN: u32 = 10;
const YEAR: Duration = Duration::from_secs(365 * 86_400);

impl<G: Playtest> VirtualUser<G> {
    /// Does what was planned for `at`.
    pub(super) fn act(&mut self, now: Time, at: Time, act: Act, stage: &mut Stage<G>) {
        let scenario = stage.scenario.clone();
        let kind = &scenario.populations[self.device.meter.population()];
        let is_playing = self.phase == Phase::Playing;
        match act {
            Act::Join => self.join(at, kind, stage),
            Act::Replace => self.replace(at, kind, stage),
            Act::Leave => self.leave(now, None, kind, stage),
            Act::MakeRoom { turn } if turn == self.turn => {
                match kind.stay_until_joined && self.device.is_joining() {
                    true => self.timetable.add(now + surefoot_game::TICK, act),
                    false => self.leave(now, Some(Act::Replace), kind, stage),
                }
            }
            Act::Forget if is_playing => {
                self.vanish(now, stage);
                let away = kind.rejoin_after_s.unwrap_or_default().seconds(&mut self.rng);
                self.timetable.add(at + away, Act::Join);
            }
            Act::Reconnect if is_playing && !self.device.is_joining() => {
                self.vanish(now, stage);
                self.token = None;
                self.log_in(at, stage);
                self.device.joining.iter_mut().for_each(|it| it.is_resident = true);
            }
            Act::ChangePort if is_playing && !self.device.is_joining() => {
                self.device.change_port();
                self.device.meter.excuse(now, Duration::ZERO, &mut stage.books);
            }
            Act::Silence(lasts) => {
                self.device.silent_until = self.device.silent_until.max(at + lasts);
                self.device.meter.excuse(at, lasts, &mut stage.books);
            }
            Act::Outage(lasts) => {
                self.device.down_until = self.device.down_until.max(at + lasts);
                self.device.meter.excuse(at, lasts, &mut stage.books);
            }
            Act::Stall => {
                let lasts = scenario.networks[&kind.network].stall_ms.millis(&mut self.rng);
                self.stall(at, lasts, stage);
            }
            Act::Command(count) => self.command(now, count, stage),
            Act::Cheat if is_playing => self.cheat(now, kind, stage),
            Act::End => self.end(now, at, stage),
            Act::ReadThroughApi => self.read_all(now, stage),
            Act::ReadBack => self.begin_read_back(now, stage),
            Act::MakeRoom { .. } | Act::Forget | Act::Reconnect | Act::ChangePort | Act::Cheat => {}
        }
    }

    #[inline]
    pub(super) fn phase_ends_at(&self, stage: &Stage<G>) -> Time {
        match self.phase {
            Phase::Away | Phase::Playing | Phase::Done => NEVER,
            Phase::Leaving { .. } if self.device.meter.is_settled() => Time(0),
            Phase::Leaving { by, .. } => by,
            Phase::Reading { .. } if !self.device.is_joining() || self.device.is_quarantined => {
                Time(0)
            }
            Phase::Reading { since } if self.device.was_refused() => {
                since + READ_PATIENCE_IF_REFUSED
            }
            Phase::Reading { since } if stage.may_stay_stalled => since + READ_PATIENCE_IF_STALLED,
            Phase::Reading { since } => since + READ_PATIENCE,
        }
    }

    pub(super) fn end_phase(&mut self, now: Time, stage: &mut Stage<G>, socket: &mut Socket) {
        let (is_unread, session) = (self.device.is_joining(), &mut self.sessions[self.current]);
        self.device.say_goodbye(now, session, stage, socket);
        match std::mem::replace(&mut self.phase, Phase::Away) {
            Phase::Leaving { then: Some(act), .. } => {
                // The goodbye must be out of the link before the port changes.
                let link = self.device.link.as_ref();
                self.timetable
                    .add(now + link.map_or(Duration::ZERO, |it| it.slow_round_trip()), act);
            }
            Phase::Reading { .. } => {
                self.device.is_quarantined = false;
                self.count_unread(u64::from(is_unread), stage);
                self.repeat_unshown_commands(now, stage);
                self.read_from(self.current + 1, now, stage);
            }
            _ => {}
        }
    }

    /// The run is over, ready or not.
    pub fn finish(&mut self, now: Time, stage: &mut Stage<G>) {
        self.end_lean(stage);
        self.sessions.iter_mut().for_each(|session| session.checker.finish(&mut stage.audit));
        let lost = self.sessions.iter().filter(|session| stage.audit.has_lost(session.id));
        stage.books.tally.populations[self.device.meter.population()].sessions_lost +=
            lost.count() as u64;
        let first_unread = match self.phase {
            Phase::Done => return,
            Phase::Reading { .. } => self.current + usize::from(!self.device.is_joining()),
            _ => 0,
        };
        if let Some(session) = self.sessions.get_mut(self.current) {
            self.device.stop(now, true, session, stage);
        }
        let unread =
            self.sessions.iter().skip(first_unread).filter(|session| session.exists(stage));
        self.count_unread(unread.count() as u64, stage);
    }

    fn join(&mut self, at: Time, kind: &Population, stage: &mut Stage<G>) {
        match &mut self.phase {
            Phase::Leaving { then, .. } => *then = Some(Act::Join),
            Phase::Away => {
                if self.sessions.is_empty() {
                    self.enrol(kind, stage);
                }
                self.turn += 1;
                if let Some(stay_s) = kind.stay_s {
                    let leaves = at + stay_s.seconds(&mut self.rng);
                    self.timetable.add(leaves, Act::MakeRoom { turn: self.turn });
                }
                self.log_in(at, stage);
            }
            _ => {}
        }
    }

    /// Those who return are this virtual user's own earlier players, so no session is ever in two
    /// virtual users.
    fn replace(&mut self, at: Time, kind: &Population, stage: &mut Stage<G>) {
        if self.phase != Phase::Away {
            return;
        }
        let (rng, known) = (&mut self.rng, self.sessions.len());
        if unit(rng) < kind.replacement_is_returning_share.draw(rng) {
            let others = (known as i64 - 1).max(1);
            self.current = (self.current + rng.between(1, others) as usize) % known;
        } else {
            self.enrol(kind, stage);
        }
        self.token = None;
        self.join(at, kind, stage);
    }

    fn enrol(&mut self, kind: &Population, stage: &mut Stage<G>) {
        let population = self.device.meter.population();
        let (turn, earlier) = (self.sessions.len() as u32, &stage.ids[..population]);
        let id = stage.ids[population].pick(self.place, turn, earlier, &stage.fleet);
        let profile = Profile { honest: kind.is_honest(), may_exist: stage.sessions_may_exist };
        let mut checker = Checker::new(&mut stage.audit, id, profile);
        if stage.offline.0 > 0 {
            let was_offline = stage.offline.ids().contains(&id.0);
            let saved = was_offline.then(|| OfflinePlayers::state(&*stage.game, id));
            let era = stage.fleet.first_era(id);
            let tick = if was_offline { OfflinePlayers::tick(era) } else { era.first_tick() };
            checker.begins_at(&mut stage.audit, tick, saved.as_ref());
            stage.books.tally.offline_logins.extend(was_offline.then_some(id.0));
        }
        stage.books.tally.populations[population].sessions_offered += 1;
        self.current = self.sessions.len();
        self.sessions.reserve_exact(1);
        self.sessions.push(Session {
            checker,
            id,
            clients: 0,
            played_at: None,
            has_joined: false,
            is_being_read: false,
            was_wronged: false,
            releases: 0,
            page: stage.ledger.as_ref().map(|ledger| {
                ledger.open_page(
                    id,
                    self.device.mtu,
                    Watching::of(&stage.scenario, kind, self.place),
                )
            }),
        });
    }

    fn log_in(&mut self, at: Time, stage: &mut Stage<G>) {
        let session = &mut self.sessions[self.current];
        let token = self
            .token
            .get_or_insert_with(|| stage.fleet.token(at, session.id, &mut self.rng).into());
        self.device.log_in(at, Token::clone(token), Purpose::Play, session, stage);
        self.phase = Phase::Playing;
    }

    fn leave(&mut self, now: Time, then: Option<Act>, kind: &Population, stage: &mut Stage<G>) {
        self.turn += 1;
        self.token = None;
        if then.is_none() {
            self.timetable.cancel(Act::Replace);
        }
        match &mut self.phase {
            Phase::Playing => {
                if unit(&mut self.rng) < kind.leave_silently_share.draw(&mut self.rng) {
                    self.vanish(now, stage);
                    then.into_iter().for_each(|act| self.timetable.add(now, act));
                } else {
                    self.wind_down(now, then, stage);
                }
            }
            Phase::Leaving { then: planned, .. } => *planned = then,
            _ => {}
        }
    }

    fn wind_down(&mut self, now: Time, then: Option<Act>, stage: &mut Stage<G>) {
        self.stop_twin(now, stage);
        self.device.rhythm.next_frame = NEVER;
        self.phase = Phase::Leaving { by: now + RECOVERY, then };
    }

    fn vanish(&mut self, now: Time, stage: &mut Stage<G>) {
        self.stop_twin(now, stage);
        self.device.stop(now, false, &mut self.sessions[self.current], stage);
        self.phase = Phase::Away;
    }

    fn stop_twin(&mut self, now: Time, stage: &mut Stage<G>) {
        if let Some(twin) = &mut self.twin {
            twin.stop(now, false, &mut self.sessions[self.current], stage);
        }
    }

    fn stall(&mut self, at: Time, lasts: Duration, stage: &mut Stage<G>) {
        self.device.link.iter_mut().for_each(|link| link.stall(at + lasts));
        self.device.meter.excuse(at, lasts, &mut stage.books);
    }

    fn cheat(&mut self, now: Time, kind: &Population, stage: &mut Stage<G>) {
        let confirmed = self.device.client.as_ref().and_then(|client| client.confirmed());
        let (Some((confirmed, _)), Some(cheat)) = (confirmed, &mut self.device.cheat) else {
            return;
        };
        match (cheat.behaviour, &mut self.twin, &self.token) {
            (Behaviour::Rollback, ..) => {
                cheat.roll_back(now, confirmed, kind.rollback_s.seconds(&mut self.rng));
            }
            (Behaviour::TwoClients, Some(twin), Some(token)) => {
                let session = &mut self.sessions[self.current];
                twin.stop(now, false, session, stage);
                twin.log_in(now, Token::clone(token), Purpose::Play, session, stage);
            }
            (Behaviour::FutureToken, Some(twin), _) => {
                let session = &mut self.sessions[self.current];
                let token = stage.fleet.token(now + YEAR, session.id, &mut self.rng);
                twin.stop(now, false, session, stage);
                twin.log_in(now, token, Purpose::Play, session, stage);
            }
            (Behaviour::Hover, ..) if cheat.hovers(now) => {
                if self.rng.one_in(HOVER_RESTS_ONE_IN) {
                    self.wind_down(now, None, stage);
                    self.timetable.add(now + HOVER_AWAY, Act::Join);
                } else {
                    self.vanish(now, stage);
                    self.log_in(now, stage);
                }
            }
            (Behaviour::HoldThenDump, ..) => {
                let lasts = kind.hold_s.seconds(&mut self.rng);
                self.stall(now, lasts, stage);
            }
            _ => {}
        }
    }

    fn end(&mut self, now: Time, at: Time, stage: &mut Stage<G>) {
        self.timetable.clear();
        if (self.number as usize) < stage.read_back_below {
            self.plan_read_back(at, stage);
        }
        match &mut self.phase {
            Phase::Playing => self.wind_down(now, None, stage),
            Phase::Leaving { then, .. } => *then = None,
            _ => {}
        }
    }

    /// Its turn to read its sessions back has come at `at`.
    pub fn plan_read_back(&mut self, at: Time, stage: &Stage<G>) {
        let turn = at.max((stage.scenario.duration() + READ_BACK_SPACING * self.number).into());
        if stage.reads_through_api {
            self.timetable.add(turn + READ_BACK_AFTER / 2, Act::ReadThroughApi);
        }
        self.timetable.add(turn + READ_BACK_AFTER, Act::ReadBack);
    }

    /// Over a clean link, and with no cheating: it is the cluster that is being read.
    fn begin_read_back(&mut self, now: Time, stage: &mut Stage<G>) {
        if let Phase::Leaving { then, .. } = &mut self.phase {
            *then = Some(Act::ReadBack);
            return;
        }
        let device = &mut self.device;
        (self.twin, device.link, device.cheat) = (None, None, None);
        (device.silent_until, device.down_until) = (Time(0), Time(0));
        self.read_from(0, now, stage);
    }

    /// A new client's first state goes to the session's checker like any other, and must extend
    /// all that the checker has seen.
    fn read_from(&mut self, first: usize, now: Time, stage: &mut Stage<G>) {
        let next = (first..self.sessions.len()).find(|index| self.sessions[*index].exists(stage));
        let Some(next) = next else {
            self.phase = Phase::Done;
            return;
        };
        let session = &mut self.sessions[next];
        let token = stage.fleet.token(now, session.id, &mut self.rng);
        self.device.log_in(now, token, Purpose::ReadBack, session, stage);
        (self.current, self.phase) = (next, Phase::Reading { since: now });
    }

    fn count_unread(&self, sessions: u64, stage: &mut Stage<G>) {
        let players = &mut stage.books.tally.populations[self.device.meter.population()];
        match stage.may_stay_stalled {
            true => players.sessions_stalled += sessions,
            false => players.sessions_unanswered += sessions,
        }
    }
}
