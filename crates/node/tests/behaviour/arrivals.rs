//! W1 at a login: a client's first state has the present world, whichever leader sends it.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use surefoot_game::Game;
use surefoot_node::counters::Count;
use surefoot_node::settings::Settings;

use crate::cluster::Cluster;
use crate::cluster::player::Player;
use crate::cluster::toy::{HAS_WORLD, TOY, Toy};

/// The logins of one pass fill several datagrams, and each `mtu` ends the first at another entry.
#[test]
fn a_log_that_is_cut_within_a_login_shows_nobody_an_old_world() {
    LazyLock::force(&TOY);
    HAS_WORLD.set(true);
    for mtu in (612..812).step_by(20) {
        let mut cluster = Cluster::playing_with(Settings { mtu, ..Settings::default() });
        let (now, leader, logins) = (cluster.now, cluster.leader(), cluster.count(Count::Logins));
        let date = cluster.servers[leader].worker.as_ref().unwrap().unix_ms(now);
        let asked = surefoot_game::WorldTime::from_unix_ms(date.unwrap());
        cluster.players = Vec::from_iter((2..14).map(|number| Player::new(now, number)));
        cluster.run_until(|it| it.count(Count::Logins) > logins);
        cluster.run(1);
        let mut followers = BTreeSet::new();
        cluster.to_peers.retain(|it| it.bytes.len() > 400 && followers.insert(it.to));
        cluster.servers[leader].worker = None;
        cluster.run_until(|it| {
            let states = Vec::from_iter(it.players.iter().filter_map(|it| it.client.confirmed()));
            for (tick, state) in &states {
                assert!(Toy.surroundings().unwrap().time(*state) >= asked, "{tick} with {mtu}");
            }
            states.len() == it.players.len()
        });
    }
}
