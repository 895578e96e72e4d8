//! A real relay between one player and a live cluster, with both its sides open to the fuzzer.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use arbitrary::Arbitrary;
use surefoot_relay::{Limits, Relay, Setup, Shape};

use crate::cluster::{Cluster, Datagram, ports, relay_keys};
use crate::edit::Edit;
use crate::targets::{MOVES, ROGUE};

const RELAY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 9)), 1);
/// The relay's name for the real player. Strangers have the others.
const PLAYER: u8 = 0;

#[derive(Arbitrary)]
enum Move {
    Wait(u8),
    LogInAgain,
    CrashLeader,
    /// The player's next packet again, changed, under any name.
    FromPlayer {
        name: u8,
        edit: Edit,
    },
    /// Changes the next bundle that goes that way, behind its tag or through it.
    Tamper {
        up: bool,
        encrypted: bool,
        edit: Edit,
    },
}

/// Anything at either end of a relay. No promise to a player who does not use it is broken.
pub fn relays(bytes: &[u8]) {
    let mut cluster = Cluster::playing();
    let (limits, shape) = (Limits { players: 16, ..Limits::default() }, Shape::default());
    let setup = Setup { keys: relay_keys(), seeds: vec![ports(0).players], limits, shape };
    let relay = &mut Relay::new(cluster.now, setup, [9; 32]);
    let (_, key) = relay_keys().current();
    for next in crate::script(bytes, MOVES) {
        let mut passes = 1;
        match next {
            Move::Wait(more) => passes += more / 4,
            Move::LogInAgain => cluster.players[ROGUE].log_in_again(cluster.now),
            Move::CrashLeader => cluster.start(cluster.leader()),
            Move::FromPlayer { name, edit } => {
                let mut packet =
                    cluster.from_players.last().map_or(Vec::new(), |it| it.bytes.clone());
                edit.apply(&mut packet);
                relay.handle_player(cluster.now, name, &packet, |_, _| {});
            }
            Move::Tamper { up, encrypted, edit } => {
                let way = if up { &mut cluster.from_players } else { &mut cluster.to_strangers };
                if let Some(bundle) = way.iter_mut().find(|it| it.from == RELAY || it.to == RELAY) {
                    edit.tamper(&mut bundle.bytes, encrypted.then_some(&key));
                }
            }
        }
        (0..passes).for_each(|_| pass(&mut cluster, relay));
    }
    assert_eq!(cluster.players[0].audit.findings().violations, []);
}

fn pass(cluster: &mut Cluster, relay: &mut Relay<u8>) {
    let (now, player) = (cluster.now, &mut cluster.players[ROGUE]);
    for Datagram { from, mut bytes, .. } in cluster.to_strangers.drain(..) {
        relay.handle_server(now, from, &mut bytes, |name, packet| {
            if name == PLAYER {
                player.hear(now, player.client.endpoint().unwrap_or(from), packet);
            }
        });
    }
    let address = player.address;
    cluster.run(1);
    let sent: Vec<_> = cluster.from_players.extract_if(.., |it| it.from == address).collect();
    let mut up = |to, bytes: &[u8]| {
        cluster.from_players.push(Datagram { from: RELAY, to, bytes: bytes.into() })
    };
    sent.iter().for_each(|it| relay.handle_player(cluster.now, PLAYER, &it.bytes, &mut up));
    relay.end_pass(cluster.now, up);
}
