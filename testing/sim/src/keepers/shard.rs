//! Shard 0, as far as facts go. Its rule for the head is the real one, and its replicas are a model.

use std::time::Duration;

use surefoot_game::{Era, Time};
use surefoot_node::facts_head::{FactsHead, FactsOffer};
use surefoot_node::map::ServerId;

use super::{COORDINATOR, Scene, end_of};

const FAILS_OVER_AFTER: Duration = Duration::from_millis(300);

#[derive(Clone, Default)]
pub(super) struct Shard {
    /// Every value that the head has had. A salvage may go on from any.
    heads: Vec<FactsHead>,
    salvaged_in: Era,
    pub leader: Option<ServerId>,
    followers: Vec<ServerId>,
    served_at: Time,
}

impl Shard {
    pub fn founded() -> Shard {
        Shard { leader: Some(ServerId(0)), ..Shard::default() }
    }

    /// A crash takes the server's replica.
    pub fn lose(&mut self, server: ServerId) {
        self.leader.take_if(|it| *it == server);
        self.followers.retain(|it| *it != server);
    }

    /// A takeover must hear the old leader, or both of its followers.
    pub fn is_stalled(&self) -> bool {
        self.leader.is_none() && self.followers.len() < 2
    }

    pub fn was_salvaged(&self) -> bool {
        self.salvaged_in > Era(0)
    }
}

impl Scene {
    fn hears(&self, one: ServerId, other: ServerId) -> bool {
        [one, other].iter().all(|it| self.is_awake(*it)) && self.reaches(end_of(one), end_of(other))
    }

    /// `None` unless that server leads the shard, and can commit.
    pub fn take_offer(&self, server: ServerId, offer: FactsOffer) -> Option<FactsHead> {
        let mut shard = self.shard.borrow_mut();
        shard.leader.filter(|it| *it == server)?;
        shard.followers.iter().find(|it| self.hears(server, **it))?;
        let old = shard.heads.last().copied().unwrap_or_default();
        let new = old.after(shard.salvaged_in, offer);
        if new != old {
            tracing::info!("shard 0 logs {new:?}");
            shard.heads.push(new);
        }
        Some(new)
    }

    /// Replaces the leader or its followers, where the coordinator allows that.
    pub fn tend_shard(&self) {
        let mut shard = self.shard.borrow_mut();
        let can_lead = |it: &ServerId| self.is_awake(*it) && self.reaches(end_of(*it), COORDINATOR);
        let hears_both = |it: &ServerId| shard.followers.iter().all(|to| self.hears(*it, *to));
        let heir = shard.followers.iter().copied().filter(can_lead).find(hears_both);
        let is_served =
            shard.leader.is_some_and(|it| shard.followers.iter().any(|to| self.hears(it, *to)));
        if is_served {
            shard.served_at = self.now();
        } else if let Some(heir) = heir.filter(|_| shard.followers.len() == 2)
            && self.now() - shard.served_at > FAILS_OVER_AFTER
        {
            shard.lose(heir);
            shard.leader = Some(heir);
        }
        let Some(leader) = shard.leader.filter(can_lead) else { return };
        let mut peers = self.ids();
        peers.retain(|it| *it != leader && self.hears(leader, *it));
        peers.sort_by_key(|it| !shard.followers.contains(it));
        if peers.len() >= 2 || shard.followers.is_empty() || !is_served && !peers.is_empty() {
            peers.truncate(2);
            shard.followers = peers;
        }
    }

    /// The operator accepts the loss of a stalled shard. What is left of it may be old, or nothing.
    pub fn salvage_shard(&self) {
        let leader = self.any_server();
        if !self.shard.borrow().is_stalled() || self.server(leader).process.is_none() {
            return;
        }
        let mut shard = self.shard.borrow_mut();
        let lost = self.rng.borrow_mut().one_of([0, 1, 3, 20, usize::MAX]).min(shard.heads.len());
        let kept = shard.heads.len() - lost;
        shard.heads.truncate(kept);
        (shard.leader, shard.followers) = (Some(leader), Vec::new());
        shard.salvaged_in = Era(shard.salvaged_in.0 + 1);
        self.log(format!("shard 0 is salvaged, without its last {lost} heads"));
    }
}
