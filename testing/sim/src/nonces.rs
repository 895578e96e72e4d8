//! Watching packets' headers for a nonce that is used twice with one key.
//!
//! Numbered nonces must rise. The others are random, and need no watching.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use surefoot_node::map::WorkerId;
use surefoot_wire::codec::Reader;
use surefoot_wire::state::{Form, is_compact};
use surefoot_wire::{Kind, Rejected};

/// What names a peer datagram's key and sender. A number of six bytes follows.
type Sender = [u8; 9];

#[derive(Default)]
pub(crate) struct Nonces {
    peers: BTreeMap<Sender, u64>,
    /// The last number of a State or a Part, whichever worker sent it. They are kept by the player's
    /// address, and then by the packet's first byte and its epoch.
    states: BTreeMap<SocketAddr, BTreeMap<(u8, u32), u64>>,
    /// The same for the ticks of short headers, as far as they show them. They show only two bits of the
    /// epoch, so the worker tells a deposed leader's late replies from its successor's.
    ticks: BTreeMap<(WorkerId, SocketAddr, u16), u16>,
    /// The same for the last header that was either compact or short.
    compact_ticks: BTreeMap<(WorkerId, SocketAddr, u16), u16>,
}

impl Nonces {
    pub fn is_fresh_for_peer(&mut self, packet: &[u8]) -> Result<bool, Rejected> {
        let mut header = Reader::new(packet);
        let last = self.peers.entry(header.array()?).or_default();
        let number = u64::from(header.u32()?) | u64::from(header.u16()?) << 32;
        Ok(std::mem::replace(last, number) < number)
    }

    pub fn is_fresh_for_player(
        &mut self,
        from: WorkerId,
        to: SocketAddr,
        packet: &[u8],
    ) -> Result<bool, Rejected> {
        match Kind::of(packet)? {
            // A compact header has the lowest bit of the epoch and six of the tick.
            Kind::State if is_compact(packet) => {
                let header = u16::from_be_bytes(Reader::new(packet).array()?);
                let last = self.compact_ticks.insert((from, to, header >> 11 & 1), header);
                let rise = last.map_or(1, |last| header.wrapping_sub(last) % 64);
                for epoch in [0, 2].map(|high| high | header >> 11 & 1) {
                    self.ticks.entry((from, to, epoch)).and_modify(|it| *it = (*it + rise) % 1024);
                }
                return Ok((1..32).contains(&rise));
            }
            // A short header has the lowest two bits of the epoch and ten of the tick.
            Kind::State if Form::of_short(packet).is_some() => {
                let header = u16::from_be_bytes(Reader::new(packet).array()?);
                let last = self.ticks.insert((from, to, header >> 10 & 3), header % 1024);
                self.compact_ticks.insert((from, to, header >> 10 & 1), header);
                return Ok(
                    last.is_none_or(|last| (1..512).contains(&(header.wrapping_sub(last) % 1024)))
                );
            }
            Kind::State => {
                let mut header = Reader::new(&packet[1..]);
                let (epochs, epoch) = (self.states.entry(to).or_default(), header.varint()?);
                let last = epochs.entry((packet[0], epoch)).or_default();
                // There may be any number of ticks between two runs of short headers.
                self.ticks.remove(&(from, to, epoch as u16 & 3));
                self.compact_ticks.remove(&(from, to, epoch as u16 & 1));
                let number = header.varint()?;
                return Ok(std::mem::replace(last, number) < number);
            }
            // It may be a welcome, which brings a new key.
            Kind::JoinAnswer => drop(self.states.remove(&to)),
            _ => {}
        }
        Ok(true)
    }
}
