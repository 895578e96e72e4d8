//! What a virtual user will do, and when: drawn from its population and the scenario's events.

use std::time::Duration;

use surefoot_game::Time;
use surefoot_game::fixed::Rng;

use crate::NEVER;
use crate::scenario::{Behaviour, EventAction, Population, Scenario, Span, seconds, unit};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Act {
    /// Log in with the present session, if away.
    Join,
    /// Leave, and leave the virtual user empty.
    Leave,
    /// The stay that began with this turn is over.
    MakeRoom {
        turn: u32,
    },
    /// Someone else takes the virtual user.
    Replace,
    Forget,
    Reconnect,
    ChangePort,
    Silence(Duration),
    Outage(Duration),
    Stall,
    /// This many.
    Command(u32),
    /// Whatever its behaviour does now and then.
    Cheat,
    End,
    /// Ask the admin API for everyone who has sat here.
    ReadThroughApi,
    ReadBack,
}

struct Item {
    at: Time,
    act: Act,
    /// In seconds.
    every: Option<Span>,
}

pub(crate) struct Timetable {
    /// The time of the last of `items`, which is all that a playing virtual user needs to read.
    next_at: Time,
    /// The latest first.
    items: Vec<Item>,
}

impl Timetable {
    pub fn new(scenario: &Scenario, kind: &Population, rng: &mut Rng) -> Timetable {
        let mut timetable = Timetable { next_at: NEVER, items: Vec::new() };
        timetable.add(scenario.duration().into(), Act::End);
        let joins = kind.join_s.seconds(rng).into();
        timetable.add(joins, Act::Join);
        timetable.plan_absences(kind, joins, rng);
        let stalls = scenario.networks.get(&kind.network).and_then(|it| it.stall_every_s);
        timetable.repeat(joins, kind.reconnect_every_s, Act::Reconnect, rng);
        timetable.repeat(joins, kind.change_source_port_every_s, Act::ChangePort, rng);
        timetable.repeat(joins, stalls, Act::Stall, rng);
        timetable.plan_cheating(kind, joins, rng);
        timetable.plan_events(scenario, kind, rng);
        timetable
    }

    #[inline]
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// Acts with one time are done in the order in which they were added.
    pub fn add(&mut self, at: Time, act: Act) {
        self.insert(Item { at, act, every: None });
    }

    pub fn cancel(&mut self, act: Act) {
        self.items.retain(|item| item.act != act);
        self.next_at = self.items.last().map_or(NEVER, |item| item.at);
    }

    pub fn clear(&mut self) {
        self.items.clear();
        self.next_at = NEVER;
    }

    /// An act that is due, and the time that it was planned for.
    #[inline]
    pub fn take(&mut self, now: Time, rng: &mut Rng) -> Option<(Time, Act)> {
        let Item { at, act, every } = (self.next_at <= now).then(|| self.items.pop())??;
        self.next_at = self.items.last().map_or(NEVER, |item| item.at);
        if let Some(span) = every {
            let gap = span.seconds(rng).max(surefoot_game::TICK);
            self.insert(Item { at: at + gap, act, every });
        }
        Some((at, act))
    }

    fn insert(&mut self, item: Item) {
        self.next_at = self.next_at.min(item.at);
        self.items.insert(self.items.partition_point(|other| other.at > item.at), item);
    }

    /// The first comes at a random point of one interval, so that a crowd does not act in step.
    fn repeat(&mut self, from: Time, every: Option<Span>, act: Act, rng: &mut Rng) {
        if let Some(span) = every.filter(|span| span.high > 0.0) {
            self.insert(Item { at: from + seconds(span.draw(rng) * unit(rng)), act, every });
        }
    }

    fn plan_absences(&mut self, kind: &Population, joins: Time, rng: &mut Rng) {
        if let Some(leave_s) = kind.leave_s {
            let leaves = joins.max(leave_s.seconds(rng).into());
            self.add(leaves, Act::Leave);
            let after = kind.rejoin_after_s.filter(|_| kind.forget_everything_at_s.0.is_empty());
            let is_time_away = |span: &Span| span.high < leave_s.low;
            match (kind.rejoin_s, kind.rejoin_s.filter(is_time_away).or(after)) {
                (Some(at), _) if !is_time_away(&at) => {
                    self.add(leaves.max(at.seconds(rng).into()), Act::Join)
                }
                (_, Some(after)) => self.add(leaves + after.seconds(rng), Act::Join),
                _ => {}
            }
        }
        for at in &kind.forget_everything_at_s.0 {
            self.add(at.seconds(rng).into(), Act::Forget);
        }
        for window in &kind.silent_windows_s.0 {
            self.add(seconds(window.low).into(), Act::Silence(seconds(window.high - window.low)));
        }
    }

    fn plan_cheating(&mut self, kind: &Population, joins: Time, rng: &mut Rng) {
        let moments = &kind.act_at_s.0;
        match kind.behaviour {
            Some(Behaviour::HoldThenDump) if moments.len() == 1 => {
                let (at, every) = (moments[0].seconds(rng).into(), Some(kind.every_s));
                self.insert(Item { at, act: Act::Cheat, every });
            }
            Some(Behaviour::Hover) => {
                let (low, high) = if rng.one_in(2) { (0.1, 0.8) } else { (1.6, 1.9) };
                self.repeat(joins, Some(Span::between(low, high)), Act::Cheat, rng);
            }
            Some(
                Behaviour::HoldThenDump
                | Behaviour::Rollback
                | Behaviour::TwoClients
                | Behaviour::FutureToken,
            ) => {
                self.repeat(joins, moments.is_empty().then_some(kind.every_s), Act::Cheat, rng);
                moments.iter().for_each(|at| self.add(at.seconds(rng).into(), Act::Cheat));
            }
            _ => {}
        }
    }

    fn plan_events(&mut self, scenario: &Scenario, kind: &Population, rng: &mut Rng) {
        for (event, number) in scenario.events.iter().zip(1..) {
            let fraction = event.fraction.draw(&mut Rng::new(scenario.seed ^ number));
            let is_named = event.population.as_ref().is_none_or(|name| *name == kind.name);
            if !is_named || unit(rng) >= fraction {
                continue;
            }
            let Span { low, high } = event.within_s;
            let within: Span = Span::between(if low == high { 0.0 } else { low }, high);
            let at = event.at_s.seconds(rng) + within.seconds(rng);
            let act = match event.action {
                EventAction::ClientOutage => Act::Outage(event.for_s.seconds(rng)),
                EventAction::Reconnect => Act::Reconnect,
                EventAction::Command => Act::Command(event.count),
            };
            self.add(at.into(), act);
        }
    }
}
