//! A shard's quarantined sessions. The list is apart from the sessions, so that they can be evicted
//! like any other, and so that a player whose very spawn failed can be on it.

use std::collections::BTreeMap;

use surefoot_game::SessionId;
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use crate::incident::Incident;
use crate::incident::ReportNumber;

#[derive(Default)]
pub(crate) struct Quarantine {
    pub incidents: BTreeMap<SessionId, Incident>,
    /// The last of the coordinator's crash reports that was acted on. A report stays there for
    /// good, so without this each new leader would quarantine a released player again.
    pub last_report: ReportNumber,
}

impl Quarantine {
    pub fn holds(&self, session: SessionId) -> bool {
        self.incidents.contains_key(&session)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_varint(self.last_report.0);
        out.put_varint(self.incidents.len() as u64);
        self.incidents.values().for_each(|incident| Incident::write(out, incident));
    }

    pub fn read(reader: &mut Reader) -> Result<Quarantine, Rejected> {
        let (last_report, count) = (ReportNumber(reader.varint()?), reader.varint::<u64>()?);
        let incidents = (0..count).map(|_| Incident::read(reader).map(|it| (it.session, it)));
        Ok(Quarantine { last_report, incidents: incidents.collect::<Result<_, _>>()? })
    }
}
