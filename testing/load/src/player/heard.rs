//! What the client of a read-back has sent and heard, so that a report can say where a slow one stuck.

use std::fmt::Write;
use std::net::SocketAddr;

use surefoot_game::{Playtest, SessionId, Time};
use surefoot_wire::join::Answer;
use surefoot_wire::{Key, Kind};

use crate::fleet::Placed;
use crate::stage::Stage;
use crate::tally::{Merge, SlowShard};

pub(super) struct Heard {
    token_key: Key,
    since: Time,
    /// Its shard's placement at that time.
    placement: Option<Placed>,
    pub requests: u32,
    /// Each kind of packet, with how many came and when the last did. The latest is last.
    kinds: Vec<(&'static str, u32, Time)>,
    /// The version of the last route that it was given, and the leader in that.
    route: Option<(u32, Option<SocketAddr>)>,
}

impl Heard {
    pub fn new<G: Playtest>(since: Time, id: SessionId, token_key: Key, stage: &Stage<G>) -> Heard {
        let placement = stage.fleet.placement_of(id);
        Heard { token_key, since, placement, requests: 0, kinds: Vec::new(), route: None }
    }

    #[cold]
    pub fn note(&mut self, now: Time, packet: &[u8]) {
        let kind = match Kind::of(packet) {
            Ok(Kind::JoinAnswer) => match Answer::open(&mut packet.to_vec(), &self.token_key) {
                Ok((_, answer)) => self.note_answer(answer),
                Err(_) => "foreign answer",
            },
            Ok(Kind::StatelessReject) => "reject",
            Ok(Kind::State) => "state",
            Ok(Kind::Notice) => "notice",
            Ok(Kind::Reset) => "reset",
            _ => "other",
        };
        let earlier = self.kinds.extract_if(.., |it| it.0 == kind).next();
        self.kinds.push((kind, earlier.map_or(1, |it| it.1 + 1), now));
    }

    fn note_answer(&mut self, answer: Answer) -> &'static str {
        if let Answer::Redirect { route, .. } | Answer::Welcome { route, .. } = &answer {
            self.route = Some((route.version, route.endpoints.first().copied()));
        }
        match answer {
            Answer::Redirect { .. } => "redirect",
            Answer::Challenge { .. } => "challenge",
            Answer::Welcome { .. } => "welcome",
            Answer::Refused { .. } => "refusal",
            Answer::Dismissed(_) => "dismissal",
            Answer::Deferred { retry_after, .. } if retry_after.is_zero() => "deferral",
            Answer::Deferred { .. } => "long deferral",
        }
    }

    /// The read-back has ended. It is counted if it was slow, or had no answer.
    #[cold]
    pub fn end<G: Playtest>(
        &self,
        now: Time,
        id: SessionId,
        is_answered: bool,
        stage: &mut Stage<G>,
    ) {
        if is_answered && now - self.since < SlowShard::SLOW {
            return;
        }
        let slow = SlowShard {
            answered: is_answered.into(),
            unanswered: (!is_answered).into(),
            between_s: Some((seconds(self.since), seconds(now))),
            example: self.story(now, id, stage),
        };
        let shard = stage.fleet.shard_of(id).0;
        stage.books.tally.slow_read_backs.entry(shard).or_default().merge(&slow);
    }

    fn story<G: Playtest>(&self, now: Time, id: SessionId, stage: &Stage<G>) -> String {
        let placed = |it: Option<Placed>| it.map_or("unled".into(), |it| it.to_string());
        let mut story = format!(
            "session {} asked from {:.1} s ({}) to {:.1} s ({}), sent {} requests, and heard",
            id.0,
            seconds(self.since),
            placed(self.placement),
            seconds(now),
            placed(stage.fleet.placement_of(id)),
            self.requests,
        );
        for (kind, count, at) in &self.kinds {
            _ = write!(story, " {count} x {kind} until {:.1} s,", seconds(*at));
        }
        story += if self.kinds.is_empty() { " nothing" } else { " and no more" };
        if let Some((version, leader)) = self.route {
            let leader = leader.and_then(|it| stage.fleet.server_at(it)).map(|it| it.0);
            let leader = leader.map_or("no server".into(), |id| format!("server {id}"));
            _ = write!(story, "; its last route, of version {version}, named {leader}");
        }
        story
    }
}

fn seconds(at: Time) -> f64 {
    at.millis() as f64 / 1e3
}
