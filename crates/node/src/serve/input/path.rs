//! Following a client to a new address, unless it is still at the old one.
//!
//! Someone who copies a client's packets and outruns them can pass our challenge on to the client,
//! and so seem to be its new address. But it cannot stop the originals, and they give it away: a
//! client that has really moved sends no later Input from where it was.
//!
//! If a cut does stop the originals, the client hears no states, and asks through a follower for an
//! address at which it has heard them before. It asks us too: a stranger may have led it to a follower.

use std::time::Duration;

use surefoot_game::Game;
use surefoot_wire::address::Likeness;
use surefoot_wire::input::{Header, Report};
use surefoot_wire::notice::Notice;
use surefoot_wire::state::{Downlink, PathChallenge};
use surefoot_wire::{Key, Slot};

use crate::counters::{Count, Dropped};
use crate::io::outbox::PlayerAddress;
use crate::map::Peer;
use crate::serve::serving::Serving;
use crate::state::entry::Change;
use crate::tuning::TARGET_DELAY;

/// The first round of probes may only mark the end of a gap in the player's own link. This is less
/// than the time to the second.
const DETOUR_AFTER: Duration = Duration::from_millis(40);
/// A queue between the servers holds replies up, and carried packets would add to that very queue. So a
/// complaint must also outlast it so many times, up to what T3 leaves room for.
const QUEUES_BEFORE_DETOUR: u32 = 10;
const LONGEST_WAIT_FOR_DETOUR: Duration = Duration::from_secs(1);
/// An original trails its copy by fewer packets than this. Any older duplicate is a replay.
pub const MOST_OUTRUN: u32 = 128;

/// What a client must send back from `address`, to show that it receives there.
pub(in crate::serve) fn expected_response<G: Game>(
    serving: &Serving<G>,
    address: PlayerAddress,
    key: &Key,
) -> u64 {
    address.tag(&serving.cx.env.cluster).into_path_response(serving.cx.env.mac((
        address,
        key.0,
        serving.epoch,
    )))
}

/// A follower says that this session's client cannot hear us. If that goes on, a challenge by way
/// of that follower, to `detour`, shows the client a path that works.
pub fn handle_complaint<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    detour: Option<PlayerAddress>,
) {
    let Some(connection) = serving.replica.sessions.get(slot).and_then(|it| it.connection) else {
        return;
    };
    let now = serving.cx.env.now;
    let is_our_fault = serving.is_stalled();
    let local = serving.local(slot);
    let stuck_for = local.path.stuck_for(now, local.hot.confirmed(), is_our_fault);
    let lasted = local.path.note_complaint(now, is_our_fault);
    let Some(detour) = detour else { return };
    let carrier = detour.carrier.and_then(|it| serving.cx.view().latest(it));
    let queued = carrier.map_or(Duration::ZERO, |it| serving.cx.io.links.rtt(it).queued());
    let wait = DETOUR_AFTER + QUEUES_BEFORE_DETOUR * queued.saturating_sub(TARGET_DELAY);
    if lasted >= wait || lasted.max(stuck_for) >= LONGEST_WAIT_FOR_DETOUR {
        invite(serving, slot, detour, &connection.key);
    }
}

fn invite<G: Game>(serving: &mut Serving<G>, slot: Slot, address: PlayerAddress, key: &Key) {
    if !serving.is_stalled()
        && let Some(number) = serving.local(slot).hot.next_packet_number()
    {
        let (challenge, epoch) =
            (PathChallenge(expected_response(serving, address, key)), serving.epoch);
        let write = |out: &mut _| challenge.write(Downlink { key, epoch, number }, out);
        serving.out.to_players.push(address, write);
    }
}

/// Whether a client whose replies go through a relay, to `home`, is heard through another.
pub(in crate::serve) fn is_other_relay(from: PlayerAddress, home: PlayerAddress) -> bool {
    from.connection_id.and(home.connection_id).is_some()
        && from.socket != home.socket
        && from.carrier.is_none()
}

/// A new packet has come from elsewhere than `home`, where the replies go. Moves them if the
/// challenge has been answered and nothing speaks against it.
pub(in crate::serve) fn handle_stray<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    (home, from): (PlayerAddress, PlayerAddress),
    has_responded: bool,
) {
    // A relayed client probes through all its relays, wherever it is.
    if header.probe {
        return;
    }
    let now = serving.cx.env.now;
    if serving.local(header.slot).path.note_stray(now, home, header.number, has_responded) {
        move_to(serving, header.slot, from);
    }
}

/// A packet whose number has been seen. It is opened only if it could show that the client never
/// left, that it has turned to a follower, or that it wants to come back.
#[cold]
pub(in crate::serve) fn handle_duplicate<G: Game>(
    serving: &mut Serving<G>,
    from: PlayerAddress,
    header: Header,
    packet: &mut [u8],
) -> Result<(), Dropped> {
    let (now, connection) = (serving.cx.env.now, serving.session(header.slot).connection);
    let connection = connection.ok_or(Dropped::Replayed)?;
    let is_same_client = |address: PlayerAddress| address.via(None) == from.via(None);
    let is_detour = from.carrier.is_some() && from != connection.address;
    let path = &mut serving.local(header.slot).path;
    let watched = path.watched_home(now);
    let is_recent = connection.number_seen - header.number < MOST_OUTRUN;
    let may_be_wanted = is_recent && from != connection.address && path.has_complained(now);
    // The Probes of one round go by different relays, so they overtake each other.
    let seeks_relay = is_recent && header.probe && is_other_relay(from, connection.address);
    if !may_be_wanted && !seeks_relay && (header.probe || !is_detour && watched.is_none()) {
        return Err(Dropped::Replayed);
    }
    let opened = header.open(packet, &connection.key, size_of::<G::Input>());
    let report = opened.map_err(|_| Dropped::Replayed)?.report;
    if header.probe {
        let likeness = from.likeness_to_wanted(&serving.cx.env.cluster, &report);
        let path = &mut serving.local(header.slot).path;
        let may_invite = match seeks_relay {
            true => path.take_probe_answer(now),
            false => likeness == Likeness::Same && path.take_invitation(now),
        };
        if may_invite {
            invite(serving, header.slot, from, &connection.key);
        }
        return Err(Dropped::Replayed);
    }
    if is_recent && reclaim(serving, header, from, &report) {
        return Err(Dropped::Replayed);
    }
    if is_detour && watched != Some(from) && is_same_client(connection.address) {
        // A stranger's copy may have outrun the answer to our invitation. But one who has just
        // drawn the replies away would make us forget the way back.
        if watched.is_none_or(is_same_client) {
            take_invitation(serving, header, from, &report);
        }
    } else if let Some(home) = watched
        // The client may have turned to a follower meanwhile, or back from one.
        && (from == home || is_same_client(home) && !is_same_client(connection.address))
        && serving.local(header.slot).path.note_life_at_home(now, connection.address, header.number)
    {
        move_to(serving, header.slot, home);
    }
    Err(Dropped::Replayed)
}

/// Moves the replies to the address that the client asks for, whatever else is watched: a stranger
/// who has the replies can make its own address seem alive for ever. Returns whether it did.
pub(in crate::serve) fn reclaim<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    from: PlayerAddress,
    report: &Report,
) -> bool {
    let (now, connection) = (serving.cx.env.now, serving.session(header.slot).connection);
    let is_elsewhere = connection.is_some_and(|it| from != it.address) && !header.probe;
    let likeness = is_elsewhere.then(|| from.likeness_to_wanted(&serving.cx.env.cluster, report));
    // Someone on the client's own host could otherwise undo each return with an old answer.
    let has_returned = serving.local(header.slot).path.has_just_returned(now);
    let is_wanted = match (likeness, from.carrier) {
        (Some(Likeness::Same), Some(_)) => true,
        (Some(Likeness::Same), None) | (Some(Likeness::SameHost), Some(_)) => !has_returned,
        _ => false,
    };
    is_wanted && take_invitation(serving, header, from, report)
}

/// Moves the replies, if this packet answers an invitation. Returns whether it did.
fn take_invitation<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    from: PlayerAddress,
    report: &Report,
) -> bool {
    let (now, connection) = (serving.cx.env.now, serving.session(header.slot).connection);
    let has_responded = connection
        .is_some_and(|it| report.path_response == Some(expected_response(serving, from, &it.key)));
    let may_move = has_responded
        && serving.local(header.slot).path.may_follow_invitation(now)
        && !serving.is_stalled();
    if may_move {
        serving.local(header.slot).path.follow_invitation(now, from, header.number);
        move_to(serving, header.slot, from);
    }
    may_move
}

/// Gives the key to a carrier that has no replica, so that it need pass on nothing that a stranger sends.
#[cold]
pub(in crate::serve) fn vouch<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let now = serving.cx.env.now;
    serving.local(slot).path.note_vouch(now);
    if let Some(connection) = serving.session(slot).connection
        && let Some(carrier) = serving.cx.outside_carrier(serving.placement, connection.address)
    {
        vouch_to(serving, slot, carrier);
    }
}

pub(in crate::serve) fn vouch_to<G: Game>(serving: &mut Serving<G>, slot: Slot, carrier: Peer) {
    if let Some(connection) = serving.session(slot).connection {
        serving.cx.io.vouch(carrier, (serving.shard, serving.epoch), slot, &connection);
    }
}

fn move_to<G: Game>(serving: &mut Serving<G>, slot: Slot, address: PlayerAddress) {
    serving.cx.io.count(Count::AddressChanges);
    let now = serving.cx.env.now;
    serving.local(slot).path.note_address(now, address);
    serving.change(slot, Change::Move(address));
    vouch(serving, slot);
    if let Some(connection) = serving.session(slot).connection
        && let Some(number) = serving.local(slot).hot.next_packet_number()
    {
        let notice = Notice::Moved(address.tag(&serving.cx.env.cluster), (serving.epoch, number));
        serving.notify_when_committed(Some(connection), &notice);
    }
}
