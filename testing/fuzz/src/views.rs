//! Real view servers and a real watcher, with the feed and both directions open to the fuzzer.

use arbitrary::Arbitrary;
use surefoot_view::{FigureNews, Frame, Revision, World};
use surefoot_wire::view::{CodedView, MAX_HANDLES, Roster};

use crate::edit::Edit;
use crate::targets::MOVES;
use crate::view_rig::{CLIENT, HIDDEN, Rig, Server};

/// Where the random nonce begins, in a client's packet and in a server's.
const WATCH_NONCE_AT: usize = 17;
const ANSWER_NONCE_AT: usize = 9;

#[derive(Arbitrary)]
enum Move {
    Wait(u8),
    Place {
        player: u8,
        position_mm: [i64; 3],
        is_hidden: bool,
    },
    /// A frame, changed, to either server.
    Feed {
        second: bool,
        edit: Edit,
    },
    /// The watcher's last packet again, changed behind its tag or through it.
    Up {
        second: bool,
        encrypted: bool,
        edit: Edit,
    },
    /// Changes the next packet to the watcher in the same way.
    Down {
        encrypted: bool,
        edit: Edit,
    },
    /// Any entries at all, straight to a roster.
    Entries {
        stream: u8,
        entries: Vec<u8>,
    },
    SetViewRate(u8),
    Stream {
        source: u8,
        figures: [(u8, [i64; 3]); 2],
    },
    /// All the news of figures, changed, to either server.
    News {
        second: bool,
        edit: Edit,
    },
}

/// Anything in the view feed, or between a view server and a client. No answer to a packet is ever
/// longer than that packet.
pub fn views(bytes: &[u8]) {
    let mut rig = Rig::new(2, (0..40).map(|place| [place * 3_000, 0, 0]));
    rig.servers.iter_mut().for_each(|it| it.world = World::with_rewinds());
    rig.run(30, |_| {});
    let (key, mut roster) = (rig.pass.key, Roster::default());
    for next in crate::script(bytes, MOVES) {
        match next {
            Move::Wait(ticks) => rig.run((ticks / 8).into(), |_| {}),
            Move::Entries { stream, entries } => {
                let (stream, number) =
                    (u32::from(stream / 128) + 1, roster.ack().newest.wrapping_add(1));
                let coded =
                    CodedView { stream, number, tick: 0, is_partial: true, entries: &entries };
                let in_view = roster.read(&coded).map_or(0, |it| it.sessions().count());
                assert!(in_view <= 2 * MAX_HANDLES);
            }
            Move::SetViewRate(hz) => rig.set_view_rate(hz.into()),
            Move::Stream { source, figures: [(a, here), (b, there)] } => {
                rig.stream(&source.to_string(), [(a.into(), here), (256 + u64::from(b), there)]);
            }
            Move::News { second, edit } => {
                let Server { name, figures, figure_snapshot, .. } =
                    &mut rig.servers[usize::from(second)];
                let mut news = rig.sources.news(rig.now, *name, Revision(0)).expect("it has tiles");
                edit.apply(&mut news);
                FigureNews::read(&news).into_iter().for_each(|it| figures.handle_news(rig.now, it));
                *figure_snapshot = figures.snapshot(rig.now);
            }
            Move::Place { player, position_mm, is_hidden } => {
                let (it, _) = &mut rig.players[usize::from(player) % 40];
                (it.position_mm, it.visibility) = (position_mm, HIDDEN * u64::from(is_hidden));
            }
            Move::Feed { second, edit } => {
                let mut frame = rig.frames().swap_remove(second.into());
                edit.apply(&mut frame);
                let Server { world, snapshot, .. } = &mut rig.servers[usize::from(second)];
                Frame::read(&frame).into_iter().for_each(|it| world.handle_frame(rig.now, it));
                *snapshot = world.snapshot(rig.now);
            }
            Move::Up { second, encrypted, edit } => {
                let mut packet = rig.sent.clone();
                tamper(&edit, &mut packet, encrypted.then_some((key, WATCH_NONCE_AT)));
                let Server { snapshot, watchers, .. } = &mut rig.servers[usize::from(second)];
                let answer = watchers.handle_datagram(rig.now, snapshot, CLIENT, &mut packet);
                assert!(answer.is_none_or(|it| it.len() <= packet.len()));
            }
            Move::Down { encrypted, edit } => {
                for _ in 0..12 {
                    if let Some((_, packet)) = rig.down.first_mut() {
                        tamper(&edit, packet, encrypted.then_some((key, ANSWER_NONCE_AT)));
                        break;
                    }
                    rig.run(1, |_| {});
                }
            }
        }
        rig.run(1, |_| {});
        let mut drawn = rig.neighbours.iter().chain(rig.figures.iter());
        assert!(drawn.all(|it| it.position_mm.iter().all(|mm| mm.is_finite())));
    }
}

/// With a key and the place of the nonce, it changes the body and encrypts that again.
fn tamper(edit: &Edit, packet: &mut Vec<u8>, encrypt: Option<(surefoot_wire::Key, usize)>) {
    let opened = encrypt.and_then(|(key, nonce_at)| {
        let nonce = crate::edit::nonce(*packet.first()?, packet.get(nonce_at..nonce_at + 12)?);
        let body = key.open(&nonce, &mut packet.clone(), nonce_at + 12).ok()?.rest().to_vec();
        Some((key, nonce, nonce_at + 12, body))
    });
    let Some((key, nonce, header_len, mut body)) = opened else { return edit.apply(packet) };
    edit.apply(&mut body);
    packet.splice(header_len.., body);
    key.encrypt(&nonce, packet, 0, header_len);
}
