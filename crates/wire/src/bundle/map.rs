//! How a relay learns the shard map: it shows any worker a digest, and is sent what is newer.
//!
//! A shard's version only rises, and means the same on every worker. So answers can come from
//! anyone, in any order or not at all, and a worker keeps nothing for a relay.

use std::net::SocketAddr;

use crate::ShardId;
use crate::codec::{Reader, Rejected, Writer};
use crate::notice::Route;

/// Shard `s` is in group `s % GROUPS`.
pub const GROUPS: usize = 32;

/// For each group, the sum of its shards' versions.
pub type Digest = [u64; GROUPS];

/// Who is talking to whom, as the worker sees it. A query that has this wrong gets no routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterInfo {
    /// The cluster's ID. Another cluster's versions mean nothing here.
    pub cluster: u64,
    /// How many shards it has.
    pub shards: u16,
    /// Where the query came from, with port 0. A copy sent from another address draws no map.
    pub relay: SocketAddr,
}

/// From a relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// From the last answer, if there has been one.
    pub cluster_info: Option<ClusterInfo>,
    /// Of the routes that the relay holds.
    pub digest: Digest,
    /// The relay's time, in microseconds that wrap.
    pub stamp: u32,
    /// How many packets the path to this worker has made late since the last query, and its others would not have.
    pub late_packets: u32,
    /// From this worker's last answer. Without a recent one, `late_packets` may be a copy's, and is ignored.
    pub nonce: u32,
}

/// From a worker, which sends at least one for each query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// What the next query must say.
    pub cluster_info: ClusterInfo,
    /// At most [`Answer::MAX_ROUTES`].
    pub routes: Vec<(ShardId, Route)>,
    /// The query's, or its complement if the query has waited at the worker and is not to be timed.
    pub stamp: u32,
    /// For the next queries to this worker.
    pub nonce: u32,
}

/// Sums versions, given in order of shard.
pub fn digest(versions: impl IntoIterator<Item = u32>) -> Digest {
    let mut digest = [0; GROUPS];
    for (shard, version) in versions.into_iter().enumerate() {
        digest[shard % GROUPS] += u64::from(version);
    }
    digest
}

impl ClusterInfo {
    fn write(out: &mut Vec<u8>, cluster_info: ClusterInfo) {
        out.put_u64(cluster_info.cluster);
        out.put_u16(cluster_info.shards);
        out.put_address(&cluster_info.relay);
    }

    fn read(reader: &mut Reader) -> Result<ClusterInfo, Rejected> {
        Ok(ClusterInfo { cluster: reader.u64()?, shards: reader.u16()?, relay: reader.address()? })
    }
}

impl Query {
    /// Appends the message, which is longer than an answer without routes.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_option(self.cluster_info, ClusterInfo::write);
        self.digest.iter().for_each(|sum| out.put_varint(*sum));
        out.put_u32(self.stamp);
        out.put_varint(self.late_packets);
        out.put_u32(self.nonce);
    }

    /// Reads the message.
    pub fn read(message: &[u8]) -> Result<Query, Rejected> {
        let mut reader = Reader::new(message);
        let (cluster_info, mut digest) = (reader.option(ClusterInfo::read)?, [0; GROUPS]);
        for sum in &mut digest {
            *sum = reader.varint()?;
        }
        let (stamp, late_packets) = (reader.u32()?, reader.varint()?);
        Ok(Query { cluster_info, digest, stamp, late_packets, nonce: reader.u32().unwrap_or(0) })
    }
}

impl Answer {
    /// This many routes of three IPv6 endpoints fit any bundle of the default size.
    pub const MAX_ROUTES: usize = 16;

    /// Appends the message.
    pub fn write(&self, out: &mut Vec<u8>) {
        ClusterInfo::write(out, self.cluster_info);
        out.put_list(&self.routes, |out, (shard, route)| {
            out.put_u16(shard.0);
            route.write(out);
        });
        out.put_u32(self.stamp);
        out.put_u32(self.nonce);
    }

    /// Reads the message.
    pub fn read(message: &[u8]) -> Result<Answer, Rejected> {
        let reader = &mut Reader::new(message);
        Ok(Answer {
            cluster_info: ClusterInfo::read(reader)?,
            routes: reader.list(|reader| Ok((ShardId(reader.u16()?), Route::read(reader)?)))?,
            stamp: reader.u32()?,
            nonce: reader.u32().unwrap_or(0),
        })
    }
}
