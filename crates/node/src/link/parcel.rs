//! A player's packet between its leader and the follower that carries it. It is still encrypted, and
//! goes in pieces if it is larger than a link's datagrams.

use std::collections::BTreeMap;

use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{MAX_PACKET_BYTES, Rejected};

use crate::io::outbox::PlayerAddress;
use crate::map::WorkerId;
use crate::state::session::{read_address, write_address};

/// All of a parcel but its bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label {
    /// As the follower sees it.
    player: PlayerAddress,
    is_for_player: bool,
    len: usize,
}

pub(crate) struct Piece<'a> {
    label: Label,
    offset: usize,
    bytes: &'a [u8],
}

/// A whole packet.
pub(crate) enum Parcel {
    FromPlayer(PlayerAddress, Vec<u8>),
    ForPlayer(PlayerAddress, Vec<u8>),
}

/// The packet that each peer is part of the way through. A link keeps order, so one is enough.
#[derive(Default)]
pub(crate) struct Reassembly {
    partial: BTreeMap<WorkerId, (Label, Vec<u8>)>,
}

impl<'a> Piece<'a> {
    pub fn cut(
        (player, is_for_player): (PlayerAddress, bool),
        packet: &'a [u8],
        most_bytes: usize,
    ) -> impl Iterator<Item = Piece<'a>> {
        let label = Label { player, is_for_player, len: packet.len() };
        let pieces = packet.chunks(most_bytes).enumerate();
        pieces.map(move |(nth, bytes)| Piece { label, offset: nth * most_bytes, bytes })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        write_address(out, self.label.player);
        out.put_u8(self.label.is_for_player.into());
        out.put_varint(self.label.len as u64);
        out.put_varint(self.offset as u64);
        out.put_blob(self.bytes);
    }

    pub fn read(reader: &mut Reader<'a>) -> Result<Piece<'a>, Rejected> {
        let (player, is_for_player) = (read_address(reader)?, reader.bool()?);
        let label = Label { player, is_for_player, len: reader.varint()? };
        let piece = Piece { label, offset: reader.varint()?, bytes: reader.blob()? };
        let fits = piece.offset.saturating_add(piece.bytes.len()) <= label.len;
        if fits && label.len <= MAX_PACKET_BYTES { Ok(piece) } else { Err(Rejected::Malformed) }
    }
}

impl Reassembly {
    /// Returns the packet that `piece` completes. After a loss, that may be made of two packets of
    /// one size and one player. Its tag then fails, which is no worse than the loss.
    pub fn add(&mut self, from: WorkerId, piece: Piece) -> Option<Parcel> {
        let Piece { label, offset, bytes } = piece;
        let mut packet = match self.partial.remove(&from) {
            _ if offset == 0 => Vec::with_capacity(label.len),
            Some((begun, packet)) if begun == label && packet.len() == offset => packet,
            _ => return None,
        };
        packet.extend_from_slice(bytes);
        if packet.len() < label.len {
            self.partial.insert(from, (label, packet));
            return None;
        }
        Some(match label.is_for_player {
            true => Parcel::ForPlayer(label.player, packet),
            false => Parcel::FromPlayer(label.player.via(Some(from)), packet),
        })
    }
}
