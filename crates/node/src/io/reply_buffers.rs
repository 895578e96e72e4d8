//! The memory in which all shards' replies wait for their commits.
//!
//! Each pass fills one buffer from end to end, and a shard keeps only the spans that are its own. A
//! buffer for each shard would have left the cache before its next reply.

use surefoot_wire::lanes::Unencrypted;

use super::outbox::{Boundary, Datagrams, PlayerAddress};

#[derive(Default)]
pub(crate) struct ReplyBuffers {
    open: Buffer,
    /// Those of its packets that are left to be encrypted together.
    unencrypted: Unencrypted,
    /// Oldest first.
    closed: Vec<Buffer>,
    /// Empty ones, which are kept for their memory.
    spare: Vec<Datagrams<PlayerAddress>>,
}

#[derive(Default)]
struct Buffer {
    number: u64,
    packets: Datagrams<PlayerAddress>,
    /// Whether a shard has said in this pass that it still needs some of them.
    is_kept: bool,
}

/// Packets that were made one after another.
#[derive(Clone, Copy, Default)]
pub(crate) struct Span {
    buffer: u64,
    start: Boundary,
    end: Boundary,
}

impl Span {
    #[inline]
    pub fn len(&self) -> u32 {
        self.end.count() - self.start.count()
    }
}

impl ReplyBuffers {
    /// An empty span, which the next packet may join.
    #[inline]
    pub fn begin_span(&self) -> Span {
        let end = self.open.packets.end();
        Span { buffer: self.open.number, start: end, end }
    }

    /// Whether no packet has been made since the span's last.
    #[inline(always)]
    pub fn ends_with(&self, span: &Span) -> bool {
        (span.buffer, span.end.count()) == (self.open.number, self.open.packets.end().count())
    }

    /// Adds a packet to the span that it [ends with](Self::ends_with), and returns its length.
    #[inline(always)]
    pub fn push(
        &mut self,
        span: &mut Span,
        to: &PlayerAddress,
        write: impl FnOnce(&mut Vec<u8>, &mut Unencrypted),
    ) -> usize {
        let len = self.open.packets.push_measured(
            to,
            #[inline(always)]
            |out| write(out, &mut self.unencrypted),
        );
        span.end = self.open.packets.end();
        len
    }

    /// Takes back the packet that has just been added to the span.
    pub fn pop(&mut self, span: &mut Span) -> Vec<u8> {
        self.encrypt();
        let packet = self.open.packets.pop();
        span.end = self.open.packets.end();
        packet
    }

    fn encrypt(&mut self) {
        self.unencrypted.encrypt(self.open.packets.bytes_mut());
    }

    #[inline]
    fn buffer_of(&mut self, span: &Span) -> &mut Buffer {
        if span.buffer == self.open.number {
            self.encrypt();
            return &mut self.open;
        }
        let at = self.closed.binary_search_by_key(&span.buffer, |it| it.number);
        &mut self.closed[at.expect("a shard keeps its spans in every pass")]
    }

    #[inline]
    pub fn send(&mut self, span: &Span, out: &mut Datagrams<PlayerAddress>) {
        self.buffer_of(span).packets.copy_to(span.start..span.end, out);
    }

    /// Lets the span outlive this pass.
    #[inline]
    pub fn keep(&mut self, span: &Span) {
        self.buffer_of(span).is_kept = true;
    }

    /// How many packets have been made in this pass.
    pub fn made(&self) -> u32 {
        self.open.packets.end().count()
    }

    /// Drops every buffer of which no span has been kept.
    pub fn end_pass(&mut self) {
        self.encrypt();
        let number = self.open.number + 1;
        self.closed.push(std::mem::take(&mut self.open));
        let dropped = self.closed.extract_if(.., |it| !std::mem::take(&mut it.is_kept));
        self.spare.extend(dropped.map(|it| it.packets));
        let mut packets = self.spare.pop().unwrap_or_default();
        packets.clear();
        self.open = Buffer { number, packets, is_kept: false };
    }

    /// Gives back the memory that a stall or a burst of whole states took.
    pub fn shrink(&mut self) {
        self.spare.clear();
        self.closed.iter_mut().chain([&mut self.open]).for_each(|it| it.packets.shrink());
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn span_of(buffers: &mut ReplyBuffers, packets: &[&[u8]]) -> Span {
        let (mut span, to) = (buffers.begin_span(), SocketAddr::from(([127, 0, 0, 1], 1)).into());
        packets.iter().for_each(|it| _ = buffers.push(&mut span, &to, |out, _| out.extend(*it)));
        span
    }

    #[test]
    fn a_stalled_shard_keeps_its_own_packets_and_no_later_buffer() {
        let (mut buffers, mut out) = (ReplyBuffers::default(), Datagrams::default());
        span_of(&mut buffers, &[b"before"]);
        let stalled = span_of(&mut buffers, &[b"one", b"another"]);
        for _ in 0..100 {
            span_of(&mut buffers, &[b"after"]);
            buffers.keep(&stalled);
            buffers.end_pass();
        }
        assert_eq!(buffers.closed.len() + buffers.spare.len(), 1);
        buffers.send(&stalled, &mut out);
        assert!(out.iter().map(|(_, it)| it).eq([&b"one"[..], b"another"]));
    }

    #[test]
    #[should_panic(expected = "keeps its spans")]
    fn a_span_that_was_not_kept_never_stands_for_later_packets() {
        let mut buffers = ReplyBuffers::default();
        let forgotten = span_of(&mut buffers, &[b"committed"]);
        buffers.end_pass();
        span_of(&mut buffers, &[b"uncommitted"]);
        buffers.send(&forgotten, &mut Datagrams::default());
    }
}
