//! Where each datagram that reaches a crowd goes.

use std::net::SocketAddr;

use surefoot_game::{Playtest, Time};
use surefoot_wire::Kind;

use super::Crowd;
use super::stragglers::OVERDUE;
use crate::stranger::ADDRESSES_PER_OUTSIDER;
use crate::{Batch, DeviceAddress};

impl<G: Playtest> Crowd<G> {
    /// Takes in a datagram, which is decrypted in place. Answers leave at the next `advance`.
    #[inline]
    pub fn handle_datagram(
        &mut self,
        now: Time,
        to: DeviceAddress,
        from: SocketAddr,
        packet: &mut [u8],
    ) {
        self.take_in((now, 0), to, from, packet);
    }

    /// `times` are when it was read, and for how many microseconds it had waited in the socket.
    #[inline]
    fn take_in(
        &mut self,
        times: (Time, u32),
        to: DeviceAddress,
        from: SocketAddr,
        packet: &mut [u8],
    ) {
        if Kind::of(packet) == Ok(Kind::State) && self.mail.post(times, to, from, packet) {
            return;
        }
        self.handle_at_once(times, to, from, packet);
    }

    #[inline(never)]
    fn handle_at_once(
        &mut self,
        (now, queued_us): (Time, u32),
        to: DeviceAddress,
        from: SocketAddr,
        packet: &mut [u8],
    ) {
        // Reading it now would take the time that the overdue turns need, and more would come meanwhile.
        if self.is_overdue(now, to.user) {
            return self.mail.pile_up((now, queued_us), to, from, packet);
        }
        let number = match (to.user as usize).checked_sub(self.users.len()) {
            None => to.user,
            Some(beyond) if beyond < self.twins.len() => self.twins[beyond],
            Some(beyond) => {
                let outsider = (beyond - self.twins.len()) / ADDRESSES_PER_OUTSIDER;
                if let Some(strangers) = self.strangers.get_mut(outsider) {
                    strangers.receive(now, to, packet, &mut self.stage);
                }
                return;
            }
        };
        self.recall(number as usize);
        self.stage.books.tracer.queued_us = queued_us;
        let user = &mut self.users[number as usize];
        user.receive(now, to, from, packet, &mut self.stage);
        self.mail.set_open(number as usize, user.is_patient());
        self.wheel.arm(number, user.next_deadline(&self.stage));
    }

    /// Whether a virtual user's turn is waiting only for the caller to catch up.
    fn is_overdue(&self, now: Time, user: u32) -> bool {
        let stragglers = self.stragglers.as_ref().filter(|_| (user as usize) < self.users.len());
        stragglers
            .is_some_and(|it| it.includes(user) || now.is_past(self.wheel.due_at(user), OVERDUE))
    }

    /// Takes in every datagram of `batch`, and empties it. It is quicker than one at a time.
    pub fn handle_batch(&mut self, now: Time, batch: &mut Batch) {
        batch.datagrams.iter().for_each(|(to, ..)| self.mail.prefetch_box(to.user as usize));
        for (nth, (to, from, place)) in batch.datagrams.iter().enumerate() {
            let queued_ns = batch.reached_socket.get(nth).map_or(0, |at| now.nanos_since(*at));
            self.take_in(
                (now, (queued_ns / 1_000) as u32),
                *to,
                *from,
                &mut batch.bytes[place.clone()],
            );
        }
        batch.clear();
    }
}
