//! What one server tells one view server of the lists that it has taken since that last asked.

use std::time::Duration;

use surefoot_game::{Presence, SessionId, Tick, WorldTime};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::view::{put_position, read_position};

use super::FigureList;

/// Names all that one server has had to say of figures, up to some moment. The default names nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(pub u64);

impl Revision {
    /// Whether a view server that has heard up to `heard` should ask for more.
    pub fn is_news_since(self, heard: Revision) -> bool {
        self != heard && self != Revision::default()
    }
}

/// One answer of [`Sources::news`](super::Sources::news).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FigureNews {
    /// How far it reaches.
    pub revision: Revision,
    /// Each with how much longer it lasts, and the IDs of its figures that are out of this view server's
    /// range. One that is empty still replaces its source's last.
    pub lists: Vec<(Duration, FigureList, Vec<SessionId>)>,
}

impl FigureNews {
    /// Reads an answer.
    pub fn read(bytes: &[u8]) -> Result<FigureNews, Rejected> {
        let mut reader = Reader::new(bytes);
        Ok(FigureNews { revision: Revision(reader.u64()?), lists: reader.list(read_list)? })
    }
}

/// Writes the figures at `places` of a list, which are in order, and the IDs of the rest.
pub(super) fn put_list(out: &mut Vec<u8>, lasts: Duration, list: &FigureList, places: &[u16]) {
    out.put_u16(lasts.as_millis() as u16);
    out.put_list(list.source.as_bytes(), |out, byte| out.put_u8(*byte));
    out.put_varint(list.time.0);
    out.put_list(places, |out, place| {
        let figure = &list.figures[usize::from(*place)];
        out.put_varint(figure.session.0);
        put_position(out, figure.position_mm);
        out.put(&figure.appearance);
        out.put_varint(figure.visibility);
    });
    let mut shared = places.iter().copied().peekable();
    let others =
        list.figures.iter().zip(0..).filter(|(_, place)| shared.next_if_eq(place).is_none());
    out.put_list(&Vec::from_iter(others), |out, (figure, _)| out.put_varint(figure.session.0));
}

fn read_list(reader: &mut Reader) -> Result<(Duration, FigureList, Vec<SessionId>), Rejected> {
    let lasts = Duration::from_millis(reader.u16()?.into());
    let source = String::from_utf8(reader.list(Reader::u8)?).map_err(|_| Rejected::Malformed)?;
    let time = WorldTime(reader.varint()?);
    let figures = reader.list(|it| {
        Ok(Presence {
            session: SessionId(it.varint()?),
            tick: Tick(time.0),
            position_mm: read_position(it)?,
            appearance: it.array()?,
            visibility: it.varint()?,
            ..Presence::default()
        })
    })?;
    let elsewhere = reader.list(|it| it.varint().map(SessionId))?;
    Ok((lasts, FigureList { source, time, figures }, elsewhere))
}
