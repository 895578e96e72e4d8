//! The relays and the view servers, as this server hears them. Neither kind registers anywhere.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Hub;
use crate::api::Contact;
use crate::worker::Report;

const SILENT_AFTER: Duration = Duration::from_secs(2);
/// A relay asks one server, drawn at random, about every 10 ms. This is twenty of each one's turns.
const RELAY_SILENCE_PER_SERVER: Duration = Duration::from_millis(200);

impl Hub {
    pub fn relay_contacts(&self, reports: &[Report]) -> Vec<Contact> {
        let mut relays = BTreeMap::new();
        for &(relay, silence) in reports.iter().flat_map(|it| &it.relays) {
            relays.entry(relay).and_modify(|least| *least = silence.min(*least)).or_insert(silence);
        }
        let servers = self.coordinator.read(|map| map.members.len()) as u32;
        contacts(relays, SILENT_AFTER.max(RELAY_SILENCE_PER_SERVER * servers))
    }

    pub fn view_contacts(&self) -> Vec<Contact> {
        contacts(self.views.silences(), SILENT_AFTER)
    }
}

fn contacts<A: ToString>(
    all: impl IntoIterator<Item = (A, Duration)>,
    limit: Duration,
) -> Vec<Contact> {
    let contact = |(address, silence): (A, Duration)| Contact {
        address: address.to_string(),
        silence_ms: silence.as_millis() as u32,
        is_silent: silence > limit,
    };
    all.into_iter().map(contact).collect()
}
