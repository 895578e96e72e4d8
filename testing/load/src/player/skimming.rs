//! States that fillers have made while the generator was behind, and that a later state has replaced.
//!
//! A client would roll back all its inputs for each of them, so a generator that was late by twice as
//! much would have four times the work. They go only to the checker and the meter. To the client they
//! are lost, and the later state corrects it once.

use surefoot_client::Event;
use surefoot_game::Playtest;
use surefoot_wire::Kind;
use surefoot_wire::parts::is_part;
use surefoot_wire::state::Reply;

use super::VirtualUser;
use crate::mail::Letter;
use crate::scenario::Mtu;
use crate::stage::Stage;

impl<G: Playtest> VirtualUser<G> {
    /// Has the letter checked and counted, if it is such a state. Otherwise it changes nothing.
    #[cold]
    pub fn skim(&mut self, letter: &Letter, stage: &mut Stage<G>) -> bool {
        let (device, now) = (&self.device, letter.arrived);
        let is_plain = self.is_patient()
            && letter.generation == device.device_address.generation
            && (device.down_until <= now && device.mtu == Mtu::default())
            && (Kind::of(&letter.packet) == Ok(Kind::State) && !is_part(&letter.packet));
        let Some(client) = device.client.as_ref().filter(|_| is_plain) else { return false };
        let mut packet = letter.packet.clone();
        let ends_in_filler = |it: &Reply| {
            it.marks.iter().any(|mark| mark.fills(it.account.tick))
                && client.confirmed().is_some_and(|(tick, _)| !it.is_useless_from(tick))
        };
        let Some(reply) = client.open_reply(&mut packet).ok().filter(ends_in_filler) else {
            return false;
        };
        self.end_lean(stage);
        let (device, checker) = (&mut self.device, &mut self.sessions[self.current].checker);
        let checked_before = stage.audit.findings().states_checked;
        let heard = Event::Heard(&reply, None);
        checker.client_event(&mut stage.audit, now, device.client_id, letter.from, &heard);
        device.meter.heard(now, &reply, &mut stage.books);
        let players = &mut stage.books.tally.populations[device.meter.population()];
        players.traffic.received(&letter.packet);
        players.states_checked += stage.audit.findings().states_checked - checked_before;
        self.read_if_awaited(now, stage);
        true
    }
}
