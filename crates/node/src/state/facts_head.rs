//! The head of the facts, as a log and a snapshot hold it.

use surefoot_game::Era;
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use crate::facts_head::{FactsHead, Tip};
use crate::store::Run;

pub(super) fn write(out: &mut Vec<u8>, head: &FactsHead) {
    let FactsHead { salvaged_in, term, run, confirmed } = *head;
    out.put_varint(salvaged_in.0);
    [term, run.0, confirmed.term, confirmed.position].into_iter().for_each(|it| out.put_u64(it));
}

pub(super) fn read(from: &mut Reader) -> Result<FactsHead, Rejected> {
    Ok(FactsHead {
        salvaged_in: Era(from.varint()?),
        term: from.u64()?,
        run: Run(from.u64()?),
        confirmed: Tip { term: from.u64()?, position: from.u64()? },
    })
}
