//! All that can happen next, and what it does.
//!
//! There is no queue of messages. Whatever a leader has ever been able to send may arrive at any
//! later step, or never; and a leader may act on an answer at any later step, or never.

use crate::log::{Epoch, Log, Position};
use crate::state::{
    Active, EPOCHS, Followers, Member, Phase, Proposal, Server, Standing, State, Term,
};
use crate::{Protocol, Sizes};

/// One atomic step. `epoch` names the term whose leader takes it, or sent the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Step {
    /// A claim of the next epoch lands in the register.
    Claim { by: Server },
    /// A fence reaches a server, which promises and answers.
    Fence { epoch: Epoch, to: Server },
    /// With its proof complete, the candidate pulls the highest log and appends its epoch entry.
    Lead { epoch: Epoch },
    /// The same, on an operator's word that the disks are the latest.
    Resume { epoch: Epoch },
    /// Entries or a snapshot reach a server, which then holds `len` entries and acks them.
    Deliver { epoch: Epoch, to: Server, len: u8 },
    /// The leader sends a compare-and-set, to become the leader or to change its followers.
    Propose { epoch: Epoch, followers: Followers },
    /// That compare-and-set succeeds.
    Land { epoch: Epoch },
    /// The leader sees that it did.
    Learn { epoch: Epoch },
    /// The leader appends an entry.
    Append { epoch: Epoch },
    /// The leader shows its next entry to a client.
    Save { epoch: Epoch },
    /// A server starts a new incarnation.
    Restart { server: Server, disk: Disk },
}

/// What a server finds on its disk when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Disk {
    /// All that it held, and the seal of the process that has just ended.
    Sealed,
    /// All that it held, after a crash.
    Kept,
    /// Nothing.
    Empty,
    /// The first `len` entries of an epoch's log, with no sign that there was ever more. It may have
    /// the seal of an earlier process.
    Old { epoch: Epoch, len: u8 },
}

impl Protocol {
    /// Lists steps that might be possible. [`Protocol::take`] refuses those that are not.
    pub(crate) fn candidates(&self, state: &State, steps: &mut Vec<Step>) {
        let servers = 0..self.bounds.servers;
        if state.left.claims > 0 {
            steps.extend(servers.clone().map(|by| Step::Claim { by }));
        }
        for (epoch, term) in (0..=state.record.claimed).zip(&state.terms) {
            for (to, len) in servers.clone().flat_map(|to| lengths(term).map(move |len| (to, len)))
            {
                steps.push(Step::Deliver { epoch, to, len });
                if state.left.restarts > 0 {
                    steps.push(Step::Restart { server: to, disk: Disk::Old { epoch, len } });
                }
            }
            match (term.phase, term.proposal) {
                (Phase::Fencing { .. }, _) => {
                    steps.extend(servers.clone().map(|to| Step::Fence { epoch, to }));
                    steps.push(Step::Lead { epoch });
                    steps.extend(self.bounds.resumes.then_some(Step::Resume { epoch }));
                }
                (_, Some(Proposal { landed: false, .. })) => steps.push(Step::Land { epoch }),
                (_, Some(Proposal { landed: true, .. })) => steps.push(Step::Learn { epoch }),
                (Phase::Idle, None) => {}
                (_, None) => {
                    let sets = self.sets(state, term);
                    steps.extend(sets.map(|followers| Step::Propose { epoch, followers }));
                }
            }
            if let Phase::Serving(_) | Phase::Spreading(Some(_)) = term.phase {
                steps.extend([Step::Append { epoch }, Step::Save { epoch }]);
            }
        }
        if state.left.restarts > 0 {
            for disk in [Disk::Sealed, Disk::Kept, Disk::Empty] {
                steps.extend(servers.clone().map(|server| Step::Restart { server, disk }));
            }
        }
    }

    /// Every set of followers that the leader has had acks from, dead incarnations included. Where
    /// stragglers may be named, any other server that runs may be among them.
    fn sets(&self, state: &State, term: &Term) -> impl Iterator<Item = Followers> {
        let incarnations = move |server| {
            (0..=self.bounds.restarts).map(move |incarnation| Member { server, incarnation })
        };
        let members = (0..self.bounds.servers).flat_map(incarnations);
        let may_straggle = |member: Member| {
            self.bounds.sizes != Sizes::UpToTwo
                && member.server != term.leader.server
                && state.is_running(member)
        };
        let members = members.filter(move |&it| term.acked(it) > 0 || may_straggle(it));
        members.clone().flat_map(move |first| {
            let others = members.clone().filter(move |second| second.server != first.server);
            let voters = others.clone().filter(move |second| second.server > first.server);
            let with_learner = others.map(move |second| Followers::WithLearner(first, second));
            let two = voters.clone().map(move |second| Followers::Two(first, second));
            let three = voters.clone().flat_map(move |second| {
                let thirds = voters.clone().filter(move |third| third.server > second.server);
                thirds.map(move |third| Followers::Three(first, second, third))
            });
            two.chain(with_learner).chain([Followers::One(first)]).chain(three)
        })
    }

    /// Takes a step, or returns `None`, after which `state` is of no use.
    pub(crate) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Claim { by } => claim(state, by),
            Step::Fence { epoch, to } => self.fence(state, epoch, to),
            Step::Lead { epoch } => self.lead(state, epoch, false),
            Step::Resume { epoch } => {
                require(self.may_resume(&state.replicas))?;
                self.lead(state, epoch, true)
            }
            Step::Deliver { epoch, to, len } => deliver(state, epoch, to, len),
            Step::Propose { epoch, followers } => self.propose(state, epoch, followers),
            Step::Land { epoch } => land(state, epoch),
            Step::Learn { epoch } => learn(state.term(epoch)),
            Step::Append { epoch } => {
                spend(&mut state.left.appends)?;
                append(state, epoch, state.terms[usize::from(epoch)].log);
                Some(())
            }
            Step::Save { epoch } => {
                let term = state.term(epoch);
                let may_save = match term.phase {
                    Phase::Serving(followers) => self.may_save(term, followers, term.saved + 1),
                    Phase::Spreading(Some(old)) => self.may_save_unnamed(term, old, term.saved + 1),
                    _ => false,
                };
                may_save.then(|| term.saved += 1)
            }
            Step::Restart { server, disk } => restart(state, server, disk, self.accepts_seal(disk)),
        }
    }

    fn fence(&self, state: &mut State, epoch: Epoch, to: Server) -> Option<()> {
        let Term { leader, phase, .. } = *state.term(epoch);
        let Phase::Fencing { of, mut answers, mut highest, mut source } = phase else {
            return None;
        };
        let named = of.followers.iter().chain([of.leader]).find(|member| member.server == to)?;
        // The candidate has seen its own claim by the time that it sends a fence.
        state.promise(leader.server, epoch)?;
        state.promise(to, epoch)?;
        let replica = *state.replica(to);
        answers[usize::from(to)] = self.standing(&replica, named, of);
        if replica.copy.position() > highest {
            (highest, source) = (replica.copy.position(), to);
        }
        state.term(epoch).phase = Phase::Fencing { of, answers, highest, source };
        Some(())
    }

    fn lead(&self, state: &mut State, epoch: Epoch, is_resumed: bool) -> Option<()> {
        let Term { leader, phase, .. } = *state.term(epoch);
        let Phase::Fencing { of, answers, highest, source } = phase else { return None };
        require(self.is_proof(of, answers, is_resumed))?;
        let mut log = state.replica(leader.server).copy;
        if log.position() < highest {
            state.promise(source, epoch)?;
            log = state.replica(source).copy;
            require(self.accepts_pull(&log, highest))?;
        }
        state.term(epoch).phase =
            Phase::Spreading((self.may_act(leader, of) && !is_resumed).then_some(of));
        append(state, epoch, log);
        Some(())
    }

    fn propose(&self, state: &mut State, epoch: Epoch, followers: Followers) -> Option<()> {
        require(self.may_shrink_to(state, followers))?;
        if let Phase::Serving(current) = state.term(epoch).phase {
            require(followers != current)?;
            spend(&mut state.left.changes)?;
        }
        let term = state.term(epoch);
        require(self.may_propose(term, followers))?;
        term.proposal = Some(Proposal { followers, landed: false });
        Some(())
    }
}

fn claim(state: &mut State, by: Server) -> Option<()> {
    spend(&mut state.left.claims)?;
    state.record.version += 1;
    state.record.claimed += 1;
    let (record, leader) = (state.record, state.member(by));
    let term = state.term(record.claimed);
    (term.leader, term.version) = (leader, record.version);
    term.phase = Phase::Fencing {
        of: record.active,
        answers: [Standing::Unheard; _],
        highest: Position::default(),
        source: 0,
    };
    Some(())
}

fn append(state: &mut State, epoch: Epoch, mut log: Log) {
    log.push(epoch);
    let term = state.term(epoch);
    term.log = log;
    let leader = term.leader.server;
    state.replica(leader).copy = log;
}

fn deliver(state: &mut State, epoch: Epoch, to: Server, len: u8) -> Option<()> {
    let (term, member) = (*state.term(epoch), state.member(to));
    let (delivered, held) = (term.delivered[usize::from(to)], state.replica(to).copy);
    require(to != term.leader.server)?;
    state.promise(to, epoch)?;
    let sent = term.log.prefix(len);
    // The rest of a log may come in pieces. A snapshot is whole, and was once the sender's head.
    let is_rest = held.len() > 0 && sent.extends(&held);
    let is_snapshot = len >= term.log.through_epoch_entry().max(delivered);
    require(is_rest || (is_snapshot && sent.position() >= held.position()))?;
    state.replica(to).copy = sent;
    state.term(epoch).delivered[usize::from(to)] = delivered.max(len);
    state.term(epoch).ack(member, len);
    Some(())
}

fn land(state: &mut State, epoch: Epoch) -> Option<()> {
    let Term { leader, version, proposal, phase, .. } = *state.term(epoch);
    require(version == state.record.version)?;
    let followers = proposal?.followers;
    state.record.version += 1;
    state.record.active = Active { epoch, leader, followers };
    state.term(epoch).proposal = Some(Proposal { followers, landed: true });
    if phase == Phase::Idle {
        state.term(epoch).end();
    }
    Some(())
}

/// The record may have moved on since: the leader sees each version as late as you like.
fn learn(term: &mut Term) -> Option<()> {
    term.phase = Phase::Serving(term.proposal.take()?.followers);
    term.version += 1;
    // A new leader shows clients all that it inherited.
    term.saved = term.saved.max(term.log.through_epoch_entry());
    Some(())
}

fn restart(state: &mut State, server: Server, disk: Disk, is_proof: bool) -> Option<()> {
    spend(&mut state.left.restarts)?;
    state.end_terms(server, EPOCHS);
    let mut replica = *state.replica(server);
    replica.incarnation += 1;
    match disk {
        Disk::Sealed | Disk::Kept => {}
        Disk::Empty => (replica.copy, replica.disk_since) = (Log::default(), replica.incarnation),
        Disk::Old { epoch, len } => {
            let old = state.term(epoch).log.prefix(len);
            require(old.position() < replica.copy.position())?;
            (replica.copy, replica.had_old_disk) = (old, true);
        }
    }
    if !is_proof {
        replica.sealed_since = replica.incarnation;
    }
    replica.promised = 0;
    *state.replica(server) = replica;
    Some(())
}

fn lengths(term: &Term) -> impl Iterator<Item = u8> {
    1..=term.log.len()
}

fn spend(budget: &mut u8) -> Option<()> {
    budget.checked_sub(1).map(|left| *budget = left)
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
