//! A stream of views: what each says of every handle, and what its client has acknowledged.
//!
//! Each handle has two baselines at the client. The server codes against the one that it knows to be
//! there, and meanwhile has the other replaced. So neither end keeps a history of views.

use surefoot_game::{SessionId, prefetch};

use super::baseline::{
    Baseline, read_differences, read_replacements, read_whole, velocity, write_whole,
};
use super::bits::{BitReader, BitWriter};
use super::codes::{Codes, Lengths};
use super::path::{MAX_BENDS, MOST_BEND_BYTES, Path};
use super::{MAX_HANDLES, Sighting, View};
use crate::codec::{Reader, Writer};
use crate::{MAX_PACKET_BYTES, Rejected};

/// What a view's datagram has besides its entries.
pub const VIEW_OVERHEAD_BYTES: usize = 42;
/// The most bits of entries that fit a datagram.
const MOST_BITS: usize = 8 * (MAX_PACKET_BYTES - VIEW_OVERHEAD_BYTES);
/// No entry is longer, and a [`BitWriter`] needs eight bytes beyond it.
const SPARE_BYTES: usize = 128 + MAX_BENDS * MOST_BEND_BYTES;
const GONE_BITS: u32 = 3;

/// The newest view that a client has taken, and which of the 16 before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// 0 if the client holds nothing of any stream.
    pub stream: u32,
    /// That view's number.
    pub newest: u16,
    /// Bit 0 is for the one just before.
    pub earlier: u16,
}

impl Ack {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u32(self.stream);
        out.put_u16(self.newest);
        out.put_u16(self.earlier);
    }

    pub(super) fn read(body: &mut Reader) -> Result<Ack, Rejected> {
        Ok(Ack { stream: body.u32()?, newest: body.u16()?, earlier: body.u16()? })
    }
}

/// A view as it travels. Only a [`Roster`] that has followed its stream can read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedView<'a> {
    /// Drawn at random, and never 0. Handles and baselines mean nothing in another stream.
    pub stream: u32,
    /// Counts the stream's views, and wraps.
    pub number: u16,
    /// As [`View::tick`].
    pub tick: u32,
    /// Whether the stream is new, and has yet to name some who are in view.
    pub is_partial: bool,
    /// From [`Entries::finish`].
    pub entries: &'a [u8],
}

/// How a sighting is coded.
#[derive(Clone, Copy)]
pub enum Coding<'a> {
    /// With `keep`, the client makes it baseline 0.
    #[expect(missing_docs, reason = "the variant explains them")]
    Whole { keep: bool },
    /// Against the client's baseline 0 or 1. With `keep`, the client makes it the other one.
    #[expect(missing_docs, reason = "the variant explains them")]
    Update { which: bool, base: &'a Baseline, keep: bool },
    /// Against the handle's first baseline, which may be on its way still. A client that has lost that
    /// passes over this.
    FollowUp(&'a Baseline),
}

impl Coding<'_> {
    /// What it is coded against.
    pub fn base(&self) -> Option<&Baseline> {
        match self {
            Coding::Whole { .. } => None,
            Coding::Update { base, .. } | Coding::FollowUp(base) => Some(base),
        }
    }
}

/// Where [`Entries`] are written.
pub type EntryBuffer = [u8; MAX_PACKET_BYTES + SPARE_BYTES];

/// Writes one entry for each handle, from 0 up. It never writes more than fits a datagram.
pub struct Entries<'a> {
    out: BitWriter<'a>,
    tick: u32,
    codes: Codes,
    still_bytes: u64,
    lengths: Lengths,
    origin_mm: [i64; 3],
    /// What is set aside for the handles that are still to come.
    reserved_bits: usize,
}

impl<'a> Entries<'a> {
    /// For a view of that tick, with so many `handles`, of which so many will be [gone](Entries::gone).
    pub fn new(
        buffer: &'a mut EntryBuffer,
        (tick, codes): (u32, Codes),
        handles: usize,
        gone: usize,
    ) -> Self {
        assert!(gone <= handles && handles <= MAX_HANDLES);
        let reserved_bits = handles + gone * (GONE_BITS as usize - 1);
        let (mut out, still_bytes, lengths) =
            (BitWriter::new(buffer), codes.still_bytes(), Lengths::default());
        codes.write(&mut out);
        Entries { out, tick, codes, still_bytes, lengths, origin_mm: [0; 3], reserved_bits }
    }

    /// So many handles are as the client last had them. Those at the end need not be written.
    #[inline]
    pub fn unchanged(&mut self, mut count: usize) {
        self.reserved_bits -= count;
        while count > 32 {
            self.out.put(0, 32);
            count -= 32;
        }
        self.out.put(0, count as u32);
    }

    /// The handle names nobody any longer.
    #[inline]
    pub fn gone(&mut self) {
        self.reserved_bits -= GONE_BITS as usize;
        self.out.put(0b111, GONE_BITS);
    }

    /// `path` is sent only if the codes say so. If they do not fit, the handle is unchanged instead.
    #[inline]
    pub fn sighting(&mut self, it: &Sighting, coding: Coding, path: &Path) -> bool {
        let mark = self.out.mark();
        let has_replacements = match coding {
            Coding::Update { which, base, keep } => {
                let slots = u64::from(which) | u64::from(keep) << 1;
                let is_rare = base.needs_replacements(it, self.still_bytes);
                match is_rare {
                    false => self.out.put(0b01 | slots << 2, 4),
                    true => self.out.put(0b0011 | slots << 4, 6),
                }
                is_rare
            }
            Coding::FollowUp(_) => {
                self.out.put(0b11011, 5);
                true
            }
            Coding::Whole { keep } => {
                self.out.put(0b01011 | u64::from(keep) << 5, 6);
                write_whole(&mut self.out, self.tick, self.origin_mm, it);
                false
            }
        };
        if let Some(base) = coding.base() {
            base.write(&mut self.out, (self.tick, &self.codes), it, &mut self.lengths);
            if has_replacements {
                base.write_replacements(&mut self.out, it, self.still_bytes);
            }
        }
        if self.codes.has_paths && path.is_straight() {
            self.out.put(0, 1);
        } else if self.codes.has_paths {
            path.write(&mut self.out, &self.codes, it.into(), velocity(it, coding.base()));
        }
        if self.out.len() + self.reserved_bits - 1 > MOST_BITS {
            self.out.go_back(mark);
            self.unchanged(1);
            return false;
        }
        self.reserved_bits -= 1;
        if coding.base().is_none() {
            self.origin_mm = it.position_mm;
        }
        true
    }

    /// How many bits the entries have had.
    pub fn bits(&self) -> usize {
        self.out.len() - Codes::BITS as usize
    }

    /// The codes that would have suited this view, and will probably suit the next.
    pub fn better_codes(&self) -> Codes {
        self.codes.fitted_to(&self.lengths).unwrap_or(self.codes)
    }

    /// The bytes for [`CodedView::entries`].
    pub fn finish(self) -> &'a [u8] {
        self.out.finish()
    }
}

/// A client's end of the streams of one kind. Give it only views that are newer than the last.
#[derive(Default)]
pub struct Roster {
    ack: Ack,
    sessions: Vec<Option<SessionId>>,
    baselines: Vec<[Option<Baseline>; 2]>,
    /// Those of the last stream, who count as in view until the new one has named everybody.
    carried: Vec<SessionId>,
    /// A load generator has thousands of rosters, whose baselines fit no cache. So the plain updates of a
    /// view are completed last, when theirs have been fetched.
    updates: Vec<Update>,
}

#[derive(Clone, Copy)]
struct Update {
    /// Its index among the view's neighbours.
    nth: u16,
    handle: u16,
    which: bool,
    keep: bool,
}

impl Roster {
    /// What to tell the server.
    pub fn ack(&self) -> Ack {
        self.ack
    }

    /// After an error it holds nothing. Its [`Roster::ack`] then makes the server start a new stream.
    pub fn read(&mut self, coded: &CodedView) -> Result<View, Rejected> {
        if coded.stream == self.ack.stream {
            let step = u32::from(coded.number.wrapping_sub(self.ack.newest));
            let taken = (u32::from(self.ack.earlier) << 1 | 1).checked_shl(step).unwrap_or(0);
            self.ack.earlier = (taken >> 1) as u16;
        } else {
            self.forget();
        }
        self.ack = Ack { stream: coded.stream, newest: coded.number, ..self.ack };
        let mut view = self.read_entries(coded).inspect_err(|_| self.forget())?;
        if !coded.is_partial {
            self.carried.clear();
        }
        self.carried.retain(|it| !self.sessions.contains(&Some(*it)));
        view.unsighted.extend(&self.carried);
        Ok(view)
    }

    fn forget(&mut self) {
        if !self.sessions.is_empty() {
            self.carried = self.sessions.drain(..).flatten().collect();
        }
        self.baselines.clear();
        self.ack = Ack::default();
    }

    fn read_entries(&mut self, coded: &CodedView) -> Result<View, Rejected> {
        prefetch(&self.sessions[..]);
        self.updates.clear();
        let (mut bits, mut origin_mm) = (BitReader::new(coded.entries), [0; 3]);
        let neighbours = Vec::with_capacity(coded.entries.len() / 6);
        let unsighted = Vec::with_capacity(self.sessions.len());
        let mut view = View { tick: coded.tick, neighbours, unsighted, paths: Vec::new() };
        let (codes, mut handle) = (Codes::read(&mut bits), 0);
        while handle < self.sessions.len() || !bits.has_ended() {
            if bits.flag() {
                self.read_entry(&mut bits, handle, &codes, &mut origin_mm, &mut view)?;
            } else {
                view.unsighted.extend(self.sessions.get(handle).copied().flatten());
            }
            handle += 1;
        }
        for &Update { nth, handle, which, keep } in &self.updates {
            let (sighting, baselines) =
                (&mut view.neighbours[usize::from(nth)], &mut self.baselines[usize::from(handle)]);
            let base = baselines[usize::from(which)].as_ref().ok_or(Rejected::Malformed)?;
            base.add_to(sighting);
            if keep {
                baselines[usize::from(!which)] =
                    Some(Baseline::new(sighting, coded.tick, Some(base)));
            }
        }
        Ok(view)
    }

    #[inline(always)]
    fn read_entry(
        &mut self,
        bits: &mut BitReader,
        handle: usize,
        codes: &Codes,
        origin_mm: &mut [i64; 3],
        view: &mut View,
    ) -> Result<(), Rejected> {
        if handle >= MAX_HANDLES {
            return Err(Rejected::Malformed);
        } else if handle >= self.sessions.len() {
            self.sessions.resize(handle + 1, None);
            self.baselines.resize(handle + 1, [None; 2]);
        }
        let (session, baselines) = (&mut self.sessions[handle], &mut self.baselines[handle]);
        let (tick, is_rare) = (view.tick, bits.flag());
        if is_rare && bits.flag() {
            (*session, *baselines) = (None, [None; 2]);
            return Ok(());
        }
        let (sighting, which, keep) = if !(is_rare && bits.flag()) {
            let (which, keep) = (bits.flag(), bits.flag());
            let session = session.ok_or(Rejected::Malformed)?;
            let mut sighting = read_differences(bits, (tick, codes), session)?;
            if !is_rare && (!codes.has_paths || bits.pass_zero()) {
                if keep {
                    prefetch(baselines)
                } else {
                    prefetch(&baselines[usize::from(which)])
                }
                let (nth, handle) = (view.neighbours.len() as u16, handle as u16);
                self.updates.push(Update { nth, handle, which, keep });
                view.neighbours.push(sighting);
                return Ok(());
            }
            baselines[usize::from(which)]
                .as_ref()
                .ok_or(Rejected::Malformed)?
                .add_to(&mut sighting);
            if is_rare {
                read_replacements(bits, &mut sighting);
            }
            (sighting, Some(usize::from(which)), keep)
        } else if bits.flag() {
            let mut sighting = read_differences(bits, (tick, codes), session.unwrap_or_default())?;
            baselines[0].unwrap_or_default().add_to(&mut sighting);
            read_replacements(bits, &mut sighting);
            (sighting, Some(0), false)
        } else {
            let (keep, sighting) = (bits.flag(), read_whole(bits, tick, *origin_mm)?);
            (*session, *origin_mm) = (Some(sighting.session), sighting.position_mm);
            (sighting, None, keep)
        };
        let base = which.and_then(|it| baselines[it].as_ref());
        let mut path = Path::default();
        if codes.has_paths {
            path = Path::read(bits, codes, (&sighting).into(), velocity(&sighting, base))?;
        }
        if which.is_some() && base.is_none() {
            view.unsighted.extend(*session);
            return Ok(());
        }
        if keep {
            baselines[which.map_or(0, |it| 1 - it)] = Some(Baseline::new(&sighting, tick, base));
        }
        if !path.is_straight() {
            view.paths.push((view.neighbours.len(), path));
        }
        view.neighbours.push(sighting);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::{Answer, Order};
    use crate::{Entropy, Key};

    #[test]
    fn the_longest_sightings_fill_a_datagram_and_read_back() {
        let longest = |nth: usize| Sighting {
            session: SessionId(u64::MAX - nth as u64),
            tick: 1 << 31,
            position_mm: [[i64::MIN; 3], [0; 3]][nth % 2],
            appearance: [0x80; 8],
            outfit: [9; 24],
        };
        let mut buffer = [0; size_of::<EntryBuffer>()];
        let mut entries =
            Entries::new(&mut buffer, (0, Codes::default()), MAX_HANDLES, MAX_HANDLES - 99);
        let fits =
            |it: &Sighting| entries.sighting(it, Coding::Whole { keep: true }, &Path::default());
        let sent = Vec::from_iter((0..99).map(longest).filter(fits));
        (99..MAX_HANDLES).for_each(|_| entries.gone());
        let entries = entries.finish();
        let coded = CodedView { stream: 1, number: 0, tick: 0, is_partial: false, entries };
        let (key, order, mut out) = (Key([1; 16]), Order::default(), Vec::new());
        Answer::View(coded).encrypt(
            (SessionId(1), &key),
            order,
            &mut Entropy::new([0; 32]),
            &mut out,
        );
        assert_eq!(out.len(), entries.len() + VIEW_OVERHEAD_BYTES);
        assert!((MAX_PACKET_BYTES - 100..=MAX_PACKET_BYTES).contains(&out.len()), "{}", out.len());
        assert_eq!(Answer::open(&mut out, &key), Ok((order, Answer::View(coded))));
        assert_eq!(Roster::default().read(&coded).unwrap().neighbours, sent);
    }
}
