//! A shard's sessions in memory at one position of its log, as bytes for the disk or for a peer.

use surefoot_game::Game;
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use super::coverage::Coverage;
use super::log::Position;
use super::session_table::SessionTable;
use crate::disk::Lineage;
use crate::map::Incarnation;

pub(crate) struct Snapshot<G: Game> {
    pub lineage: Lineage,
    /// If the writer vouches for it, it has all that the writer acked from this incarnation on.
    pub unbroken_since: Option<Incarnation>,
    pub position: Position,
    /// What the cold store that goes with it holds.
    pub coverage: Coverage,
    pub sessions: SessionTable<G>,
}

impl<G: Game> Snapshot<G> {
    /// Writes all that comes before the session table.
    pub fn write_head(
        out: &mut Vec<u8>,
        (lineage, coverage): (Lineage, Coverage),
        unbroken_since: Option<Incarnation>,
        position: Position,
    ) {
        out.put_varint(lineage.0);
        out.put_option(unbroken_since.map(|it| it.0), Writer::put_varint);
        Position::write(out, position);
        coverage.write(out);
    }

    pub fn read(bytes: &[u8]) -> Result<Self, Rejected> {
        let reader = &mut Reader::new(bytes);
        Ok(Snapshot {
            lineage: Lineage(reader.varint()?),
            unbroken_since: reader.option(Reader::varint)?.map(Incarnation),
            position: Position::read(reader)?,
            coverage: Coverage::read(reader)?,
            sessions: SessionTable::read(reader)?,
        })
    }
}

/// The lineage of the snapshot in `bytes`, without reading the rest.
pub(crate) fn lineage_in(bytes: &[u8]) -> Result<Lineage, Rejected> {
    Reader::new(bytes).varint().map(Lineage)
}
