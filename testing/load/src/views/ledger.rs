//! Every player's recent states as its own client had them, which no view server has touched.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use surefoot_check::ClientId;
use surefoot_client::{Client, ViewPass};
use surefoot_game::{Address, Game, Presence, SessionId, TICK, Time};

use super::Herd;
use crate::scenario::{Mtu, Network, Population, Scenario, seconds};

/// About five seconds. A power of two, so that the low bits of a tick find its place.
const TICKS_KEPT: usize = 512;
const RENEW_PASS_EVERY: Duration = Duration::from_millis(100);

/// A page for each session of the run, and its figures if it has any.
pub struct Ledger {
    pages: Mutex<Vec<Arc<Page>>>,
    pub(super) herd: Option<Arc<Herd>>,
}

pub(crate) struct Page {
    pub session: SessionId,
    /// Of the player's network, which its views cross too.
    pub mtu: Mtu,
    pub watching: Watching,
    pub trail: Mutex<Trail>,
    /// Of the trail's entries, so that one can be fetched without the lock.
    entries_at: Address,
}

/// How one player watches, and how late it is seen.
#[derive(Clone, Copy, Default)]
pub(crate) struct Watching {
    pub draws: bool,
    /// The least delay of the network that its views cross, and of that of its inputs.
    pub views_one_way: Duration,
    pub inputs_one_way: Duration,
}

impl Watching {
    /// For the `place`th player of a population.
    pub fn of(scenario: &Scenario, population: &Population, place: u32) -> Watching {
        let one_way = |it: &Network| seconds(it.rtt_ms.low / 2e3);
        let of = |name| scenario.networks.get(name).map(one_way).unwrap_or_default();
        Watching {
            draws: place < scenario.views.drawing,
            views_one_way: scenario.views.network.as_ref().map(of).unwrap_or_default(),
            inputs_one_way: of(&population.network),
        }
    }
}

pub(crate) struct Trail {
    entries: Vec<Option<Entry>>,
    /// The low bits of the newest saved tick, and when the client learnt of it.
    pub confirmed: Option<(u32, Time)>,
    pub pass: Option<(ViewPass, Time)>,
    client: ClientId,
    /// Rises whenever the predictions so far may have been wrong.
    run: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub presence: Presence,
    /// When its input was made, or else when the client heard of it.
    pub made_at: Time,
    /// The run in which it was predicted. `None` once it is known to be saved.
    predicted_in: Option<u32>,
}

impl Ledger {
    /// It begins with no page.
    pub fn new(herd: Option<Arc<Herd>>) -> Ledger {
        Ledger { pages: Mutex::default(), herd }
    }

    pub(crate) fn open_page(&self, session: SessionId, mtu: Mtu, watching: Watching) -> Arc<Page> {
        let entries = vec![None; TICKS_KEPT];
        let entries_at = Address::of(&entries[..]);
        let trail = Trail { entries, confirmed: None, pass: None, client: 0, run: 0 }.into();
        let page = Arc::new(Page { session, mtu, watching, trail, entries_at });
        self.pages.lock().push(page.clone());
        page
    }

    pub(crate) fn pages_from(&self, first: usize) -> Vec<Arc<Page>> {
        self.pages.lock()[first..].to_vec()
    }
}

impl Page {
    /// Starts to load the entry of that tick.
    pub fn prefetch_entry(&self, tick: u32) {
        let start = tick as usize % TICKS_KEPT * size_of::<Option<Entry>>();
        self.entries_at.prefetch(start..start + size_of::<Option<Entry>>() + 56);
    }

    /// The client has just made an input.
    pub fn note_prediction<G: Game>(&self, now: Time, game: &G, id: ClientId, client: &Client<G>) {
        let Some((tick, state)) = client.predicted() else { return };
        let mut trail = self.trail.lock();
        trail.follow(id);
        let (presence, predicted_in) =
            (Presence::of(game, self.session, tick, state), Some(trail.run));
        let tick = presence.tick.0 as u32;
        if trail.saved(tick).is_none() {
            *trail.place(tick) = Some(Entry { presence, made_at: now, predicted_in });
        }
    }

    /// The client has just adopted a saved state. If that is in every byte what it had predicted,
    /// then so were the states on the way, which no reply may have carried.
    pub fn note_saved<G: Game>(
        &self,
        now: Time,
        game: &G,
        (id, client): (ClientId, &Client<G>),
        corrected: bool,
    ) {
        let Some((tick, state)) = client.confirmed() else { return };
        let presence = Presence::of(game, self.session, tick, state);
        let tick = presence.tick.0 as u32;
        let mut trail = self.trail.lock();
        trail.follow(id);
        let predicted = trail.entry(tick).copied();
        trail.run += u32::from(corrected || predicted.is_none_or(|it| it.presence != presence));
        let run = Some(trail.run);
        for earlier in (1..TICKS_KEPT as u32).map(|back| tick.wrapping_sub(back)) {
            match trail.place(earlier) {
                Some(it) if it.presence.tick.0 as u32 == earlier && it.predicted_in == run => {
                    it.predicted_in = None;
                }
                _ => break,
            }
        }
        let made_at = predicted.map_or(now, |it| it.made_at);
        *trail.place(tick) = Some(Entry { presence, made_at, predicted_in: None });
        trail.confirmed = Some((tick, now));
        if trail.pass.is_none_or(|(_, at)| now - at >= RENEW_PASS_EVERY) {
            trail.pass = client.view_pass().map(|pass| (pass, now));
        }
    }
}

impl Trail {
    pub fn saved(&self, tick: u32) -> Option<&Entry> {
        self.entry(tick).filter(|it| it.predicted_in.is_none())
    }

    pub fn newest(&self) -> Option<Presence> {
        self.entry(self.confirmed?.0).map(|it| it.presence)
    }

    /// Whether the player's own client has yet to hear of this tick.
    pub fn is_ahead(&self, tick: u32) -> bool {
        self.confirmed.is_none_or(|(newest, _)| tick.wrapping_sub(newest).cast_signed() > 0)
    }

    /// Its state at about that moment, if it was playing then.
    pub fn around(&self, moment: Time) -> Option<&Entry> {
        let (newest, _) = self.confirmed?;
        let back = (self.entry(newest)?.made_at - moment).div_duration_f32(TICK).round() as u32;
        let is_close = |it: &&Entry| (it.made_at - moment).max(moment - it.made_at) <= 5 * TICK;
        self.saved(newest.wrapping_sub(back)).filter(is_close)
    }

    fn follow(&mut self, client: ClientId) {
        self.run += u32::from(std::mem::replace(&mut self.client, client) != client);
    }

    fn entry(&self, tick: u32) -> Option<&Entry> {
        let entry = self.entries[tick as usize % TICKS_KEPT].as_ref();
        entry.filter(|it| it.presence.tick.0 as u32 == tick)
    }

    fn place(&mut self, tick: u32) -> &mut Option<Entry> {
        &mut self.entries[tick as usize % TICKS_KEPT]
    }
}
