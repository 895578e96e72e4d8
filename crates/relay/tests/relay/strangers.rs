//! Floods, reflection, and connection IDs that outlive their holders.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use surefoot_relay::Limits;
use surefoot_relay::counters::Dropped;
use surefoot_wire::Kind;
use surefoot_wire::join::{Refusal, Request, StatelessReject};

use crate::rig::{Rig, packet, relay};

const SMALL: Limits = Limits { players: 20, packets_per_s_each: 400, stranger_packets_per_s: 200 };
const TICK: Duration = Duration::from_millis(10);

#[test]
fn a_spoofed_flood_neither_evicts_nor_starves_a_player() {
    flood(Limits { players: 21, ..SMALL }, false);
    flood(SMALL, true);
}

/// A full relay answers the flood by itself, at the rate at which another passes it on.
fn flood(limits: Limits, is_full: bool) {
    let mut rig = Rig::new(limits);
    let connection_ids: Vec<_> = (0..20).map(|player| rig.admit(player)).collect();
    let (mut spoofed, mut let_through, mut refused) = (1_000.., 0, 0);
    for _ in 0..1_500 {
        rig.run(TICK);
        for stranger in spoofed.by_ref().take(50) {
            // The flood has a real token, so the servers answer it.
            for (_, connection_id) in rig.send(stranger, &packet(Kind::Join, 0)) {
                rig.reply(connection_id, Kind::JoinAnswer, 60);
                let_through += 1;
            }
        }
        rig.relay.send_refusals(|_, _| refused += 1);
        for (player, connection_id) in (0..).zip(&connection_ids) {
            assert_eq!(rig.input(player), Some(*connection_id));
            assert_eq!(rig.reply(*connection_id, Kind::State, 100), Some(player));
        }
        assert!(rig.relay.counters().strangers <= 400);
    }
    let (answered, others) = if is_full { (refused, let_through) } else { (let_through, refused) };
    assert!((2_900..=3_100).contains(&answered) && others == 0, "{answered} and {others} in 15 s");
}

#[test]
fn an_answered_stranger_finishes_its_handshake_through_a_flood() {
    let mut rig = Rig::new(SMALL);
    let connection_id = rig.input(7).unwrap();
    rig.reply(connection_id, Kind::PathChallenge, 27);
    (1_000..2_000).for_each(|stranger| _ = rig.input(stranger));
    assert_eq!((rig.input(8), rig.input(7)), (None, Some(connection_id)));
}

#[test]
fn one_address_cannot_use_up_the_strangers_rate_limiter_or_flood_the_servers() {
    let mut rig = Rig::new(Limits::default());
    rig.admit(7);
    for flooder in [7, 8] {
        assert!((0..10_000).filter_map(|_| rig.input(flooder)).count() <= 102);
    }
    assert!(rig.input(9).is_some());
}

#[test]
fn a_full_relay_has_room_again_once_states_stop_whatever_is_sent() {
    let mut rig = Rig::new(SMALL);
    let first = rig.admit(0);
    (1..20).for_each(|player| _ = rig.admit(player));
    let late = rig.input(20).unwrap();
    rig.reply(late, Kind::PathChallenge, 27);
    assert_eq!((rig.reply(late, Kind::State, 100), rig.dropped(Dropped::Full)), (None, 1));
    for _ in 0..12 {
        rig.input(0);
        rig.run(Duration::from_secs(1));
    }
    assert_eq!((rig.relay.counters().players, rig.reply(first, Kind::State, 100)), (0, None));
    rig.admit(20);
}

#[test]
fn a_full_relay_refuses_a_strangers_login_and_passes_a_players() {
    let (mut rig, join) = (Rig::new(SMALL), packet(Kind::Join, 0));
    (0..20).for_each(|player| _ = rig.admit(player));
    assert_eq!([20, 0].map(|from| rig.send(from, &join).len()), [0, 1]);
    let mut refusals = Vec::new();
    rig.relay.send_refusals(|to, it| refusals.push((to, StatelessReject::read(it).unwrap())));
    let attempt = Request::read(&join).unwrap().echo.attempt;
    assert_eq!(refusals, [(20, StatelessReject { attempt, why: Refusal::Full })]);
}

#[test]
fn a_full_relay_draws_nobody_who_is_looking_for_another() {
    let (mut rig, probe) = (Rig::new(SMALL), packet(Kind::Probe, 0));
    (0..19).for_each(|player| _ = rig.admit(player));
    assert!(!rig.send(20, &probe).is_empty());
    rig.admit(19);
    assert_eq!([20, 0].map(|from| rig.send(from, &probe).is_empty()), [true, false]);
}

/// No state comes for the others either, as in a failover.
#[test]
fn a_player_who_moves_on_a_full_relay_soon_gets_its_own_place_and_nobody_elses() {
    let mut rig = Rig::new(SMALL);
    let before = Vec::from_iter((0..20).map(|player| rig.admit(player)));
    let moved = rig.input(20).unwrap();
    rig.reply(moved, Kind::PathChallenge, 27);
    for _ in 0..20 {
        (1..=20).for_each(|player| _ = rig.input(player));
        rig.run(4 * TICK);
    }
    assert_eq!(rig.reply(moved, Kind::State, 100), Some(20));
    assert!((1..20).all(|it| rig.reply(before[it], Kind::State, 100) == Some(it as u32)));
    assert_eq!(rig.relay.counters().players, 20);
}

/// The latecomer's login passed just before the relay was full, so it is being sent states.
#[test]
fn players_who_are_silent_for_a_while_lose_their_places_on_a_full_relay_to_no_login() {
    let (mut rig, join) = (Rig::new(SMALL), packet(Kind::Join, 0));
    let latecomer = rig.input(20).unwrap();
    rig.reply(latecomer, Kind::JoinAnswer, 27);
    let before = Vec::from_iter((0..20).map(|player| rig.admit(player)));
    for _ in 0..40 {
        rig.run(10 * TICK);
        assert!(rig.send(21, &join).is_empty());
        assert_eq!(rig.reply(latecomer, Kind::State, 100), None);
    }
    assert!((0..20).all(|it| rig.reply(before[it], Kind::State, 100) == Some(it as u32)));
}

#[test]
fn a_player_who_moves_on_a_full_relay_takes_only_the_place_that_has_been_silent_longest() {
    let mut rig = Rig::new(SMALL);
    let before = Vec::from_iter((0..20).map(|player| rig.admit(player)));
    rig.run(10 * TICK);
    (0..20).filter(|it| *it != 7).for_each(|it| _ = rig.reply(before[it], Kind::State, 100));
    rig.run(90 * TICK);
    rig.admit(20);
    let has_lost = |it: &usize| rig.reply(before[*it], Kind::State, 100).is_none();
    assert_eq!(Vec::from_iter((0..20).filter(has_lost)), [7]);
}

#[test]
fn after_a_restart_the_old_connection_ids_reach_nobody() {
    let mut rig = Rig::new(Limits::default());
    let old: Vec<_> = (0..5_000).map(|player| rig.admit(player)).collect();
    // The worst case: the same random seed, and so the same connection IDs, for other addresses.
    rig.relay = relay(rig.now, Limits::default(), 1);
    rig.run(Duration::from_millis(100));
    let new: Vec<_> = (5_000..10_000).map(|player| rig.input(player).unwrap()).collect();
    assert_eq!(old, new);
    assert!(old.iter().all(|connection_id| rig.reply(*connection_id, Kind::State, 50).is_none()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn until_it_is_sent_a_state_no_address_gets_more_than_it_sent(
        steps in vec((0..4u32, any::<bool>(), 1..400usize, select(&[
            Kind::JoinAnswer, Kind::StatelessReject, Kind::PathChallenge, Kind::Notice, Kind::Reset,
        ])), 0..200),
    ) {
        let mut rig = Rig::new(Limits::default());
        let (mut connection_ids, mut balances) = (BTreeMap::new(), [0; 4]);
        for (stranger, sends, len, kind) in steps {
            let balance = &mut balances[stranger as usize];
            if sends {
                connection_ids.extend(rig.input(stranger).map(|connection_id| (stranger, connection_id)));
                *balance += 96;
            } else if let Some(to) = connection_ids.get(&stranger).and_then(|it| rig.reply(*it, kind, len)) {
                prop_assert!(to == stranger && len <= *balance);
                *balance -= len;
            }
        }
    }
}
