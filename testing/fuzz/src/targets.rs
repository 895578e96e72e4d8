//! The targets that feed a live cluster: from its players, from its peers, and from its disks.

use arbitrary::Arbitrary;
use surefoot_game::{SessionId, Tick};
use surefoot_node::admin::Request;
use surefoot_node::settings::Keys;
use surefoot_wire::input::Report;
use surefoot_wire::{Kind, ShardId};

use crate::cluster::{CLUSTER_ID, Cluster, Datagram, SECRET, SERVERS, ports};
use crate::edit::{Edit, nonce};
use crate::script;

pub const MOVES: usize = 24;
/// The player that the fuzzer acts as. The other is an honest bystander.
pub const ROGUE: usize = 1;

/// What takes a cluster to the code that a calm one never runs.
#[derive(Arbitrary)]
enum Upset {
    Wait(u8),
    Leave,
    LogInAgain,
    NewPort(u8),
    Command(u8),
    Kick,
    Export,
    DrainLeader,
    Crash(u8),
}

impl Upset {
    fn apply(self, cluster: &mut Cluster) {
        let (session, leader) = (SessionId(ROGUE as u64), cluster.leader());
        match self {
            Upset::Wait(passes) => cluster.run(passes / 2),
            Upset::Leave => cluster.players[ROGUE].client.leave(),
            Upset::LogInAgain => cluster.players[ROGUE].log_in_again(cluster.now),
            Upset::NewPort(port) => cluster.players[ROGUE].address.set_port(port.into()),
            Upset::Command(key) => {
                cluster.ask(Request::Command { session, key: key.into(), bytes: [key; _] })
            }
            Upset::Kick => cluster.ask(Request::Kick { session, asked_unix_ms: u64::MAX }),
            Upset::Export => cluster.ask(Request::Export { shard: ShardId(0), after: None }),
            Upset::DrainLeader => {
                cluster.servers[leader].worker.iter_mut().for_each(|it| it.drain())
            }
            Upset::Crash(server) => cluster.start(usize::from(server) % SERVERS),
        }
        cluster.run(1);
    }
}

#[derive(Arbitrary)]
enum PlayerMove {
    Upset(Upset),
    /// From a stranger: any bytes, or a copy of something that a player has sent.
    Raw(Vec<u8>),
    Replay {
        which: u8,
        edit: Option<Edit>,
    },
    /// From the rogue, well encrypted, with its confirmed tick off by `ahead`.
    Inputs {
        ahead: Option<i8>,
        goodbye: bool,
        inputs: Vec<[u8; 3]>,
        edit: Option<Edit>,
    },
    /// The rogue's next requests to join, changed behind the tag.
    Join(Edit),
}

/// Anything at the players' port. No promise to the bystander is broken, and a stranger gets no
/// state and no more bytes than it sent.
pub fn players(bytes: &[u8]) {
    let mut cluster = Cluster::playing();
    let (mut overheard, mut stranger_bytes) = (Vec::new(), 0);
    let stranger = ([192, 0, 2, 1], 1).into();
    for (next, server) in script::<(PlayerMove, u8)>(bytes, MOVES) {
        overheard.extend(cluster.from_players.iter().map(|it| it.bytes.clone()));
        let (to, mut bytes) = (ports(usize::from(server) % SERVERS).players, Vec::new());
        let mut from = stranger;
        match next {
            PlayerMove::Upset(upset) => upset.apply(&mut cluster),
            PlayerMove::Raw(raw) => bytes = raw,
            PlayerMove::Replay { which, edit } => {
                bytes = overheard.iter().rev().nth(which.into()).cloned().unwrap_or_default();
                edit.inspect(|edit| edit.apply(&mut bytes));
            }
            PlayerMove::Inputs { ahead, goodbye, inputs, edit } => {
                let rogue = &mut cluster.players[ROGUE];
                let tick = rogue.client.confirmed().map_or(0, |(tick, _)| tick.0);
                let confirmed = ahead.map(|ahead| Tick(tick.wrapping_add_signed(ahead.into())));
                let Some(uplink) = rogue.client.uplink() else { continue };
                let report = Report { confirmed, goodbye, ..Report::default() };
                uplink.write_inputs(&report, inputs.iter().map(|input| &input[..]), &mut bytes);
                let nonce = nonce(bytes[0], &[0, uplink.sent].map(u32::to_le_bytes).concat());
                edit.inspect(|edit| edit.apply_encrypted(&mut bytes, &uplink.key, &nonce, 9));
                from = rogue.address;
            }
            PlayerMove::Join(edit) => edit_joins(&mut cluster, &edit),
        }
        stranger_bytes += if from == stranger { bytes.len() } else { 0 };
        // Ahead of the original, if it is a copy of what is still on its way.
        cluster.from_players.insert(0, Datagram { from, to, bytes });
        cluster.run(1);
    }
    cluster.run(5);
    let (audit, mut received) = (&mut cluster.players[0].audit, 0);
    for Datagram { bytes, .. } in cluster.to_strangers.iter().filter(|it| it.to == stranger) {
        received += bytes.len() as u64;
        audit.stranger_heard(cluster.now, None, bytes, stranger_bytes as u64, received);
    }
    assert_eq!(audit.findings().violations, []);
}

fn edit_joins(cluster: &mut Cluster, edit: &Edit) {
    const HEADER_BYTES: usize = 132;
    let rogue = &cluster.players[ROGUE];
    for Datagram { from, bytes, .. } in &mut cluster.from_players {
        if *from == rogue.address && Kind::of(bytes) == Ok(Kind::Join) {
            let nonce = nonce(bytes[0], &bytes[HEADER_BYTES - 12..HEADER_BYTES]);
            edit.apply_encrypted(bytes, &rogue.token.key, &nonce, HEADER_BYTES);
        }
    }
}

#[derive(Arbitrary)]
enum PeerMove {
    Upset(Upset),
    /// Changes a datagram on its way, behind its tag or through it.
    Tamper {
        which: u8,
        encrypted: bool,
        edit: Edit,
    },
    LoseAll,
}

/// Anything at the peers' port. Peers are trusted, so a lie may do harm, but never by a panic.
pub fn peers(bytes: &[u8]) {
    let keys = Keys::new(CLUSTER_ID, &[SECRET], &[SECRET]);
    let (_, key) = keys.expect("one secret is enough").peers.current();
    let mut cluster = Cluster::playing();
    for next in script(bytes, MOVES) {
        match next {
            PeerMove::Upset(upset) => upset.apply(&mut cluster),
            PeerMove::LoseAll => cluster.to_peers.clear(),
            PeerMove::Tamper { which, encrypted, edit } => {
                let at = usize::from(which) % cluster.to_peers.len().max(1);
                if let Some(datagram) = cluster.to_peers.get_mut(at) {
                    edit.tamper(&mut datagram.bytes, encrypted.then_some(&key));
                }
                cluster.run(1);
            }
        }
    }
    cluster.run(30);
}

#[derive(Arbitrary)]
enum DiskMove {
    Upset(Upset),
    /// Restarts every server, with the same change to the same thing on each disk.
    Restart {
        orderly: bool,
        which: u8,
        edit: Edit,
    },
}

/// Checkpoints, logs and offline players that pass the store's checksums but say anything.
pub fn recovery(bytes: &[u8]) {
    let mut cluster = Cluster::playing();
    for next in script(bytes, MOVES / 2) {
        match next {
            DiskMove::Upset(upset) => upset.apply(&mut cluster),
            DiskMove::Restart { orderly, which, edit } => {
                for server in 0..SERVERS {
                    if orderly {
                        cluster.stop(server);
                    }
                    let mut contents = cluster.servers[server].disk.contents();
                    let at = usize::from(which) % contents.len().max(1);
                    contents.get_mut(at).into_iter().for_each(|bytes| edit.apply(bytes));
                    cluster.start(server);
                }
            }
        }
    }
    cluster.run(150);
}
