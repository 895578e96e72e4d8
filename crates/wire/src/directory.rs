//! What the cluster has that a client's token may not name.
//!
//! It is a kind of its own, since a client may take a Notice that it does not know for its dismissal.

use std::net::SocketAddr;

use crate::codec::{Reader, Rejected, Writer};
use crate::state::Downlink;
use crate::{Epoch, Key, Kind};

/// So many addresses of IPv6 fit into one packet.
pub const MOST_SERVERS: usize = 60;

/// From an owner to its client. What it leaves out stays as it was.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    /// The addresses of one that runs. It leads to all the others. A relayed client gets one of each
    /// family, since no server knows by which it comes.
    pub view_server: Vec<SocketAddr>,
    /// An endpoint of each server, any of which can carry the client's packets.
    pub servers: Vec<SocketAddr>,
}

impl Directory {
    /// Appends the packet.
    pub fn write(&self, downlink: Downlink, out: &mut Vec<u8>) {
        downlink.write(Kind::Directory as u8, out, |out| {
            out.put_list(&self.view_server, Writer::put_address);
            out.put_list(&self.servers, Writer::put_address);
        });
    }

    /// Opens the packet. Its epoch and its number put an owner's directories in order.
    pub fn open(packet: &mut [u8], key: &Key) -> Result<((Epoch, u32), Directory), Rejected> {
        let (epoch, number, mut body) = Downlink::open(Kind::Directory as u8, packet, key)?;
        let view_server = body.list(Reader::address)?;
        Ok(((epoch, number), Directory { view_server, servers: body.list(Reader::address)? }))
    }
}

#[test]
fn the_largest_directory_fits_into_a_packet() {
    let (address, key) = (SocketAddr::from(([1; 8], 1)), Key([1; 16]));
    let directory = Directory { view_server: vec![address], servers: vec![address; MOST_SERVERS] };
    let (epoch, number, mut packet) = (Epoch(u32::MAX), u32::MAX, Vec::new());
    directory.write(Downlink { key: &key, epoch, number }, &mut packet);
    crate::assert_fits(packet.len());
    assert_eq!(Directory::open(&mut packet, &key), Ok(((epoch, number), directory)));
}
