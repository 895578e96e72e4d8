//! An heir's new players catch up in its spare time, so that its own players do not notice (T4).

use surefoot_game::Tick;
use surefoot_node::counters::{Count, Dropped};

use crate::cluster::Cluster;
use crate::cluster::player::Player;

const PLAYERS: u8 = 200;

/// Returns as soon as the heir leads, with each player's last confirmed tick.
fn after_takeover() -> (Cluster, Vec<Tick>) {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..PLAYERS).map(|number| Player::new(cluster.now, number)));
    cluster.run_until(|it| it.players.iter().all(|it| it.client.round_trip().is_some()));
    // A new client repeats its inputs more than one that has played for a while.
    (0..3).for_each(|_| cluster.run(200));
    let dead = cluster.leader();
    cluster.servers[dead].worker = None;
    cluster.run_until(|it| it.count(Count::Failovers) == 1);
    let ticks = (0..PLAYERS.into()).map(|player| cluster.confirmed(player).unwrap()).collect();
    (cluster, ticks)
}

/// Runs until every player has a new state, and returns the inputs that each pass stepped.
fn catch_up(cluster: &mut Cluster, before: &[Tick], meddle: impl Fn(&mut Cluster)) -> Vec<u64> {
    let mut inputs = Vec::new();
    while before.iter().enumerate().any(|(player, tick)| cluster.confirmed(player) == Some(*tick)) {
        assert!(inputs.len() < 100, "some have not caught up: {inputs:?}");
        let stepped = cluster.count(Count::Inputs);
        meddle(cluster);
        cluster.run(1);
        inputs.push(cluster.count(Count::Inputs) - stepped);
    }
    cluster.run(150);
    assert_eq!(cluster.count(Count::Fillers), 0);
    cluster.players.iter().for_each(|it| assert_eq!(it.audit.findings().violations, []));
    inputs
}

fn dropped(cluster: &Cluster, why: Dropped) -> u64 {
    cluster.servers.iter().flat_map(|it| &it.worker).map(|it| it.counters().dropped[why]).sum()
}

#[test]
fn the_inputs_of_an_outage_are_spread_over_a_few_passes_and_none_is_lost() {
    let (mut cluster, before) = after_takeover();
    let inputs = catch_up(&mut cluster, &before, |_| {});
    assert!(inputs.iter().sum::<u64>() > 4_000, "{inputs:?}");
    assert!(inputs.iter().all(|it| *it < 2_000) && inputs.len() <= 8, "{inputs:?}");
}

#[test]
fn forged_packets_from_the_players_own_addresses_hold_nobody_up() {
    let forge = |cluster: &mut Cluster| {
        let mut forged = cluster.from_players.clone();
        // With the right number, each would draw a Reset that its silent client heeds.
        forged.iter_mut().for_each(|it| it.bytes.insert(5, 0xff));
        cluster.from_players = [&forged[..], &cluster.from_players, &forged].concat();
    };
    let ((mut calm, before), (mut attacked, _)) = (after_takeover(), after_takeover());
    assert_eq!(catch_up(&mut attacked, &before, forge), catch_up(&mut calm, &before, |_| {}));
    assert!(dropped(&attacked, Dropped::Forged) > PLAYERS.into());
}

#[test]
fn an_heir_that_is_behind_puts_them_off_but_not_for_long() {
    let (mut cluster, before) = after_takeover();
    let heir = cluster.leader();
    cluster.servers[heir].pass.backlogged = true;
    let inputs = catch_up(&mut cluster, &before, |_| {});
    assert!(inputs[2..10].iter().all(|it| *it < PLAYERS.into()), "{inputs:?}");
    assert!(inputs.len() <= 32 && dropped(&cluster, Dropped::CatchingUp) > 0, "{inputs:?}");
}
