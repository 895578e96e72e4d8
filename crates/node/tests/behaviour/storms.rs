//! A crowd leaves and comes back at once, while the links between the servers lag.

use surefoot_node::map;
use surefoot_node::settings::{Admit, Settings};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, record};
use crate::lasting_faults::SECOND;
use crate::ranking::delay_by;

const PLAYERS: u16 = 400;

/// Those that have no state after seven seconds, in which one can be put off three times.
/// If `is_brief`, each leaves as soon as it has one.
fn kept_out(lag_passes: u32, is_brief: bool) -> usize {
    let settings = Settings { founding_servers: 4, admit: Admit::Everyone, ..Settings::default() };
    let mut cluster = Cluster::<4>::found(map::Cluster { shards: 24, ..record() }, 1, settings);
    cluster.players.extend((2..PLAYERS).map(|number| Player::numbered(cluster.now, number)));
    (0..2).for_each(|_| cluster.run(100));
    let line = delay_by(|_, _| lag_passes);
    let mut run = |passes, leaves: bool| {
        for _ in 0..passes {
            line(&mut cluster);
            cluster.run(1);
            let served = cluster.players.iter_mut().filter(|it| it.client.confirmed().is_some());
            served.filter(|_| leaves).for_each(|it| it.client.leave());
        }
        let now = cluster.now;
        let kept_out = cluster.players.iter().filter(|it| it.client.confirmed().is_none()).count();
        cluster.players.iter_mut().for_each(|it| it.log_in_again(now));
        kept_out
    };
    assert_eq!(run(2 * SECOND, true), 0);
    run(7 * SECOND, is_brief)
}

#[test]
fn a_crowd_that_returns_to_empty_servers_behind_lagging_links_gets_in() {
    assert_eq!([true, false].map(|is_brief| kept_out(2, is_brief)), [0; 2]);
}

#[test]
#[should_panic(expected = "ten-logins-a-second")]
fn it_gets_in_too_if_round_trips_take_over_a_tenth_of_a_second_longer() {
    assert_eq!([true, false].map(|is_brief| kept_out(8, is_brief)), [0; 2], "ten-logins-a-second");
}
