//! While view servers make offers, every step of a solid player has a fence, whatever it has banked.

use surefoot_game::{Fence, FenceSide, Offer, OfferedBody, WorldTime};

use crate::cluster::toy::{HAS_CONTACT, HAS_WORLD, IS_SOLID};
use crate::cluster::{Cluster, Server};
use crate::slowed_time::slowed;

fn with_contact(start: fn() -> Cluster) -> Cluster {
    HAS_WORLD.set(true);
    HAS_CONTACT.set(true);
    let mut cluster = start();
    run_with_offers(&mut cluster, 60);
    cluster
}

/// Each round takes 50 ms, and begins with an offer for the first player.
fn run_with_offers(cluster: &mut Cluster, rounds: u32) {
    for _ in 0..rounds {
        let (session, time) = (cluster.players[0].token.session, WorldTime(cluster.unix_ms() / 10));
        let offer = Offer {
            own: OfferedBody { session, time, ..OfferedBody::default() },
            bodies: Vec::new(),
            fence: Some(Fence { sides: [FenceSide::OPEN; 8], furthest_mm: 10_000 }),
        };
        // Every server but its leader drops it.
        for Server { worker, out, .. } in &mut cluster.servers {
            worker.iter_mut().for_each(|it| it.handle_offers(cluster.now, [offer.clone()], out));
        }
        cluster.run(5);
    }
}

/// The first player's tick, and the low byte of how many of its steps had no fence.
fn steps(cluster: &Cluster) -> (u64, u8) {
    let (tick, state) = cluster.players[0].client.confirmed().unwrap();
    (tick.0, state[68])
}

#[test]
fn a_jump_of_slowed_time_leaves_no_step_unfenced() {
    let mut cluster = with_contact(slowed);
    let (_, unfenced) = steps(&cluster);
    cluster.players[0].withholds_inputs = true;
    // The inputs that it has already made last for many seconds. Then it makes no step for five.
    let mut tick = 0;
    while std::mem::replace(&mut tick, steps(&cluster).0) < tick {
        run_with_offers(&mut cluster, 100);
    }
    cluster.players[0].withholds_inputs = false;
    run_with_offers(&mut cluster, 200);
    assert!(steps(&cluster).0 > tick + 10);
    assert_eq!(steps(&cluster).1, unfenced);
}

#[test]
fn inputs_that_come_before_any_offer_after_a_long_failover_are_fenced() {
    let mut cluster = with_contact(Cluster::playing);
    let ((tick, unfenced), leader) = (steps(&cluster), cluster.leader());
    (cluster.servers[leader].worker, cluster.coordinator_is_down) = (None, true);
    cluster.run(170);
    cluster.coordinator_is_down = false;
    cluster.run_until(|it| steps(it).0 > tick + 170);
    run_with_offers(&mut cluster, 40);
    assert_eq!(steps(&cluster).1, unfenced);
}

#[test]
fn a_fence_ends_a_second_and_a_half_after_the_last_offer() {
    let mut cluster = with_contact(Cluster::playing);
    let (_, unfenced) = steps(&cluster);
    cluster.run(130);
    assert_eq!(steps(&cluster).1, unfenced);
    cluster.run(70);
    assert!((40..70).contains(&steps(&cluster).1.wrapping_sub(unfenced)));
}

fn feed(cluster: &mut Cluster) {
    for worker in cluster.servers.iter_mut().filter_map(|it| it.worker.as_mut()) {
        worker.set_view_servers(cluster.now, vec![[([10, 9, 9, 9], 1).into(); 2]]);
    }
}

/// A shard whose reads are slow gets no offers, though its view servers are well.
#[test]
fn a_fence_holds_for_as_long_as_view_servers_ask_for_frames_and_no_longer() {
    IS_SOLID.set(true);
    let mut cluster = with_contact(Cluster::playing);
    let (tick, unfenced) = steps(&cluster);
    for _ in 0..200 {
        feed(&mut cluster);
        cluster.run(5);
    }
    assert!(steps(&cluster).0 > tick + 900);
    assert_eq!(steps(&cluster).1, unfenced);
    cluster.run(255);
    assert_ne!(steps(&cluster).1, unfenced);
}

#[test]
fn a_freeze_of_all_servers_is_not_taken_for_the_end_of_the_view_servers() {
    IS_SOLID.set(true);
    let mut cluster = with_contact(Cluster::playing);
    feed(&mut cluster);
    cluster.run(1);
    let (tick, unfenced) = steps(&cluster);
    let frozen = Vec::from_iter(cluster.servers.iter_mut().map(|it| it.worker.take()));
    cluster.run(180);
    cluster.servers.iter_mut().zip(frozen).for_each(|(it, worker)| it.worker = worker);
    cluster.run_until(|it| steps(it).0 > tick + 180);
    assert_eq!(steps(&cluster).1, unfenced);
}

#[test]
fn a_player_who_is_no_longer_solid_is_not_held_by_its_last_offer() {
    let mut cluster = with_contact(Cluster::playing);
    let (_, unfenced) = steps(&cluster);
    for _ in 0..40 {
        feed(&mut cluster);
        cluster.run(5);
    }
    assert_ne!(steps(&cluster).1, unfenced);
}
