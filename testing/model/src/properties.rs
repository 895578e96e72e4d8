//! What must hold in every state, and what must happen in some, or the check would be empty.

use stateright::Property;

use crate::log::Log;
use crate::rules::recovers;
use crate::state::{Followers, Member, Phase, SERVERS, Standing, State, Term};
use crate::{Bounds, Learners, Protocol, Sizes};

/// The names of the properties that must always hold.
pub const PROMISES: [&str; 5] = [
    "saved stays saved",
    "one entry per offset",
    "two zones have held what is saved",
    "the loss of any zone leaves a proof",
    "any two crashes leave a proof",
];

pub fn all(bounds: Bounds) -> Vec<Property<Protocol>> {
    let promises = [
        Property::always(PROMISES[0], |_, state| {
            pairs(state).all(|(earlier, later)| later.log.extends(&saved(earlier)))
        }),
        Property::always(PROMISES[1], |_, state| {
            pairs(state).all(|(earlier, later)| {
                let (earlier, later) = (saved(earlier), saved(later));
                earlier.extends(&later) || later.extends(&earlier)
            })
        }),
        Property::always(PROMISES[2], |protocol, state: &State| {
            !has_zones(protocol) || state.terms.iter().all(is_saved_in_two_zones)
        }),
        Property::always(PROMISES[3], |protocol, state: &State| {
            let survives = |zone| recovers(state.record.active, |it| it.zone() != zone);
            !has_zones(protocol) || (0..3).all(survives)
        }),
        Property::always(PROMISES[4], |protocol: &Protocol, state| {
            protocol.bounds.sizes != Sizes::Three || survives_two_crashes(protocol, state)
        }),
    ];
    let has_learners = bounds.learners != Learners::None;
    let Bounds { claims, appends, changes, restarts, resumes, .. } = bounds;
    let may_have_three = bounds.sizes != Sizes::UpToTwo;
    let claims = claims.saturating_sub(bounds.shortcuts.into());
    let sightings = [
        (claims > 0, Property::sometimes("every claim leads to a takeover", all_claims_serve)),
        (claims > 0 && appends > 0, Property::sometimes("a new leader saves", new_leader_saves)),
        (claims > 0 && appends > 0, Property::sometimes("an unsaved entry is lost", entry_lost)),
        (claims > 0 && appends > 0, Property::sometimes("a candidate saves", candidate_saves)),
        (
            claims > 0 && appends > 0 && has_learners,
            Property::sometimes("a learner saves before it is named", learner_saves),
        ),
        (changes > 0, Property::sometimes("the followers change", followers_change)),
        (claims > 0 && may_have_three, Property::sometimes("a straggler is named", has_straggler)),
        (restarts > 1, Property::sometimes("seals make a proof", proof_by_seals)),
        (
            restarts > 1 && resumes,
            Property::sometimes("only an operator can end a stall", proof_by_word),
        ),
        (claims > 0 && restarts > 0, Property::sometimes("a restarted server follows", rejoins)),
    ];
    let sightings = sightings.into_iter().filter_map(|(possible, it)| possible.then_some(it));
    promises.into_iter().chain(sightings).collect()
}

fn has_zones(protocol: &Protocol) -> bool {
    protocol.bounds.learners == Learners::ByZone
}

/// A term forgets its acks when it ends, but was judged in the state in which it saved.
fn is_saved_in_two_zones(term: &Term) -> bool {
    let members = (0..SERVERS as u8)
        .flat_map(|server| (0..4).map(move |incarnation| Member { server, incarnation }));
    let mut elsewhere = members.filter(|it| it.zone() != term.leader.zone());
    term.phase == Phase::Idle || elsewhere.any(|it| term.acked(it) >= term.saved)
}

/// Each restart so far counts as one of the two. The others are asked as a takeover would ask them.
fn survives_two_crashes(protocol: &Protocol, state: &State) -> bool {
    let (active, restarts) = (state.record.active, protocol.bounds.restarts - state.left.restarts);
    let leaves_proof = |crashed: u8| {
        let mut answers = [Standing::Unheard; SERVERS];
        let members = active.followers.iter().chain([active.leader]);
        for member in members.filter(|it| crashed & (1 << it.server) == 0) {
            let server = usize::from(member.server);
            answers[server] = protocol.standing(&state.replicas[server], member, active);
        }
        protocol.is_proof(active, answers, false)
    };
    (0..1 << SERVERS).filter(|it: &u8| it.count_ones() + u32::from(restarts) <= 2).all(leaves_proof)
}

fn has_straggler(_: &Protocol, state: &State) -> bool {
    let active = state.record.active;
    let epoch_of = |it: Member| state.replicas[usize::from(it.server)].copy.position().epoch;
    active.followers.iter().any(|it| state.is_running(it) && epoch_of(it) < Some(active.epoch))
}

fn learner_saves(_: &Protocol, state: &State) -> bool {
    state.terms.iter().filter(|term| term.saved > term.log.through_epoch_entry()).any(|term| {
        matches!(term.phase, Phase::Spreading(Some(old))
            if matches!(old.followers, Followers::WithLearner(_, it) if it == term.leader))
    })
}

fn saved(term: &Term) -> Log {
    term.log.prefix(term.saved)
}

/// Every two terms that have a log, the lower epoch first. It may have saved later in time.
///
/// This asks more than the promise does: a candidate is judged before it serves, and even if it
/// never does, because the next candidate may pull its log.
fn pairs(state: &State) -> impl Iterator<Item = (&Term, &Term)> {
    let has_log = |term: &&Term| term.log.len() > 0;
    let earlier = state.terms.iter().enumerate().filter(move |(_, term)| has_log(term));
    earlier.flat_map(move |(epoch, earlier)| {
        state.terms[epoch + 1..].iter().filter(has_log).map(move |later| (earlier, later))
    })
}

fn all_claims_serve(protocol: &Protocol, state: &State) -> bool {
    let last = protocol.bounds.claims - u8::from(protocol.bounds.shortcuts);
    state.terms[..=last.into()].iter().all(|term| term.saved > 0)
}

fn new_leader_saves(_: &Protocol, state: &State) -> bool {
    state.terms[1..].iter().any(|term| term.saved > term.log.through_epoch_entry())
}

fn candidate_saves(_: &Protocol, state: &State) -> bool {
    let saves = |term: &&Term| term.saved > term.log.through_epoch_entry();
    state.terms.iter().filter(saves).any(|term| matches!(term.phase, Phase::Spreading(_)))
}

fn entry_lost(_: &Protocol, state: &State) -> bool {
    pairs(state).any(|(earlier, later)| !later.log.extends(&earlier.log))
}

fn followers_change(_: &Protocol, state: &State) -> bool {
    let first = state.terms[0];
    first.version > 0 && first.phase == Phase::Serving(state.record.active.followers)
}

fn proof_by_seals(protocol: &Protocol, state: &State) -> bool {
    state.terms.iter().any(|term| {
        matches!(term.phase, Phase::Fencing { of, answers, .. }
            if !answers.contains(&Standing::Live) && protocol.is_proof(of, answers, false))
    })
}

fn proof_by_word(protocol: &Protocol, state: &State) -> bool {
    state.terms.iter().any(|term| {
        matches!(term.phase, Phase::Fencing { of, answers, .. }
            if protocol.is_proof(of, answers, true) && !protocol.is_proof(of, answers, false))
    }) && protocol.may_resume(&state.replicas)
}

fn rejoins(_: &Protocol, state: &State) -> bool {
    state.record.active.followers.iter().any(|member| member.incarnation > 0)
}
