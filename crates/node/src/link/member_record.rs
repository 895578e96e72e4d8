//! A member's record, as one worker tells it to another that lacks the coordinator.
//!
//! It must fit one datagram, however many workers the server has. Each of those takes the ports after
//! the last one's, so they are written as runs.

use std::iter::successors;
use std::net::SocketAddr;

use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use crate::map::{Departures, Incarnation, Member, Ports, ServerId};

#[cold]
pub(super) fn write_member(member: &Member, out: &mut Vec<u8>) {
    out.put_u16(member.id.0);
    out.put_u32(member.incarnation.0);
    // Peers pass on no departure.
    out.put_varint(member.departures.returns);
    out.put_blob(member.zone.as_bytes());
    out.put_address(&member.admin);
    let runs = Vec::from_iter(member.workers.chunk_by(|one, other| next(one) == Some(*other)));
    out.put_list(&runs, |out, run| {
        out.put_varint(run.len() as u64);
        out.put_address(&run[0].players);
        out.put_option(run[0].players_ipv6.as_ref(), Writer::put_address);
        out.put_address(&run[0].peers);
    });
}

#[cold]
pub(super) fn read_member(reader: &mut Reader) -> Result<Box<Member>, Rejected> {
    let (id, incarnation) = (ServerId(reader.u16()?), Incarnation(reader.u32()?));
    let departures = Departures { returns: reader.varint()?, has_left: false };
    let (zone, admin) = (String::from_utf8_lossy(reader.blob()?).into(), reader.address()?);
    let mut workers = Vec::new();
    for _ in 0..reader.varint::<u8>()? {
        let (count, players) = (usize::from(reader.varint::<u8>()?), reader.address()?);
        let (players_ipv6, peers) = (reader.option(Reader::address)?, reader.address()?);
        let wanted = workers.len() + count;
        workers.extend(successors(Some(Ports { players, players_ipv6, peers }), next).take(count));
        if workers.len() != wanted || wanted > u8::MAX.into() {
            return Err(Rejected::Malformed);
        }
    }
    Ok(Box::new(Member { id, incarnation, zone, admin, workers, departures }))
}

fn next(ports: &Ports) -> Option<Ports> {
    let next = |it: SocketAddr| Some(SocketAddr::new(it.ip(), it.port().checked_add(1)?));
    let players_ipv6 = match ports.players_ipv6 {
        Some(address) => Some(next(address)?),
        None => None,
    };
    Some(Ports { players: next(ports.players)?, players_ipv6, peers: next(ports.peers)? })
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    /// Checks that a member whose workers have these ports is read as it was written.
    fn bytes_for(ports: impl Iterator<Item = u16>) -> usize {
        let at = |port| SocketAddr::from((Ipv6Addr::LOCALHOST, port));
        let ports = ports.map(|it| Ports {
            players: ([10, 0, 0, 1], it).into(),
            players_ipv6: Some(at(it)),
            peers: at(it - 300),
        });
        let (id, incarnation, zone) = (ServerId(9), Incarnation(2), "eu-central-1a".into());
        let (workers, departures) = (ports.collect(), Departures { returns: 300, has_left: false });
        let member = Member { id, incarnation, zone, admin: at(1), workers, departures };
        let mut bytes = Vec::new();
        write_member(&member, &mut bytes);
        assert_eq!(*read_member(&mut Reader::new(&bytes)).unwrap(), member);
        bytes.len()
    }

    #[test]
    fn the_record_of_the_widest_server_fits_the_smallest_datagram() {
        assert!(bytes_for(u16::MAX - 254..=u16::MAX) < 128);
    }

    #[test]
    fn ports_that_are_not_in_a_row_are_kept() {
        bytes_for([7_000, 7_001, u16::MAX, 7_002, 7_002].into_iter());
    }
}
