//! Telling clients of the servers and view servers that their tokens may not name.
//!
//! Nobody asks, since a game's client and its watcher may know nothing of each other. Repeats make up for loss.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::directory::{Directory, MOST_SERVERS};
use surefoot_wire::state::Downlink;

use crate::context::Context;
use crate::serve::input::client_path::COMPLAINT_LIFE;
use crate::serve::serving::Serving;
use crate::status::Condition;

/// Each session has one turn in so many ticks.
const ROUND_TICKS: usize = 400;
/// Servers come and go seldom, and their list is long.
const SERVERS_ONE_ROUND_IN: usize = 8;
/// A view server asks for its feed many times within this.
const VIEW_SERVERS_LIFE: Duration = Duration::from_secs(1);

/// Called about once a tick.
pub fn advance<G: Game>(serving: &mut Serving<G>) {
    serving.players.directory_ticks += 1;
    let (ticks, now) = (serving.players.directory_ticks, serving.cx.env.now);
    for at in (ticks % ROUND_TICKS..serving.players.locals.len()).step_by(ROUND_TICKS) {
        let (slot, turn) = (Slot(at as u16), ticks / ROUND_TICKS + at);
        if serving.local(slot).hot.silence(now) < COMPLAINT_LIFE {
            tell(serving, slot, turn);
        }
    }
}

/// Follows a Welcome, without which its client could not open it.
pub(in crate::serve) fn greet<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    tell(serving, slot, usize::from(slot.0) * SERVERS_ONE_ROUND_IN);
}

fn tell<G: Game>(serving: &mut Serving<G>, slot: Slot, turn: usize) {
    let connection = serving.replica.sessions.get(slot).and_then(|it| it.connection);
    let Some(connection) = connection.filter(|_| !serving.is_stalled()) else { return };
    let (to, now) = (connection.address, serving.cx.env.now);
    let (fed_at, endpoints) = &serving.cx.env.view_servers;
    let nth = turn.checked_rem(endpoints.len()).filter(|_| now - *fed_at < VIEW_SERVERS_LIFE);
    let mut view_server = nth.map_or(Vec::new(), |nth| match to.connection_id {
        Some(_) => endpoints[nth].into(),
        None => vec![endpoints[nth][usize::from(to.socket.is_ipv6())]],
    });
    view_server.dedup();
    let mut directory = Directory { view_server, servers: Vec::new() };
    if to.connection_id.is_none() && turn.is_multiple_of(SERVERS_ONE_ROUND_IN) {
        let servers = servers(serving.cx, to.socket.is_ipv6(), turn);
        if servers.len() > serving.route_for(to).endpoints.len() {
            directory.servers = servers;
        }
    }
    if directory != Directory::default()
        && let Some(number) = serving.local(slot).hot.next_packet_number()
    {
        let downlink = Downlink { key: &connection.key, epoch: serving.epoch, number };
        let (replies, end) = (&mut serving.cx.replies, serving.replica.log.end());
        serving
            .players
            .pending
            .packet((now, replies), end, &to, |out, _| directory.write(downlink, out));
    }
}

/// One worker of each server that runs. `turn` picks it, so that a crowd does not all ask the same.
fn servers<G: Game>(cx: &Context<G>, by_ipv6: bool, turn: usize) -> Vec<SocketAddr> {
    let (view, turn) = (cx.view(), turn / SERVERS_ONE_ROUND_IN);
    let mut servers = Vec::from_iter(view.members().filter_map(|member| {
        let (peer, ports) = member.peers().nth(turn.checked_rem(member.workers.len())?)?;
        (view.condition(peer) != Condition::Down).then(|| ports.endpoint(by_ipv6))
    }));
    let first = turn.checked_rem(servers.len()).unwrap_or(0);
    servers.rotate_left(first);
    servers.truncate(MOST_SERVERS);
    servers
}
