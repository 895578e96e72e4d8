//! The studio's backend, which reads facts at any server, and changes them at any other.

use std::rc::Rc;

use futures::channel::oneshot;
use surefoot_facts::{Answer, Edit, Mirror, Service, Value, receipts};
use surefoot_game::Region;
use surefoot_node::facts::Facts;
use surefoot_node::map::ServerId;

use super::Scene;
use super::host::Machine;
use super::judge::{Change, GROUP, Listing};

pub(super) const MOST_GROUPS: usize = 12;

/// Each fact's revision and change.
type Read = std::collections::BTreeMap<usize, (u64, usize)>;

fn place(fact: usize) -> [i64; 3] {
    [fact as i64 * 100_000, 0, 0]
}

fn change_in(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes.first_chunk().expect("a value has four bytes")) as usize
}

/// What players would learn.
pub(super) fn listing_of(facts: &Facts) -> Listing {
    let at = |fact| Some((fact, change_in(&facts.near(place(fact)).next()?.bytes)));
    (0..MOST_GROUPS * GROUP).filter_map(at).collect()
}

fn read(mirror: &Mirror) -> Read {
    let found = |fact: usize| {
        let (revision, value) = mirror.get(&fact.to_string())?;
        Some((fact, (revision, change_in(&value.bytes))))
    };
    (0..MOST_GROUPS * GROUP).filter_map(found).collect()
}

impl Scene {
    /// `None` if the server is down, or dies meanwhile.
    pub async fn ask<T: 'static>(
        &self,
        server: ServerId,
        call: impl AsyncFnOnce(&Service<Machine>) -> T + 'static,
    ) -> Option<T> {
        let (facts, (reply, answer)) = (self.process(server)?, oneshot::channel());
        self.tasks.spawn(Some(server), async move { _ = reply.send(call(&facts).await) });
        answer.await.ok()
    }

    /// Reads every fact, and judges that.
    pub async fn list(&self, server: ServerId) -> Option<Read> {
        let asked_at = self.now();
        let found = self.ask(server, async |it| it.read(read).await).await?.ok()?;
        let listing = Listing::from_iter(found.iter().map(|(fact, it)| (*fact, it.1)));
        let judge = self.judge.borrow();
        let verdict = judge.check_whole(&listing).and(judge.check_answers(asked_at, &listing));
        self.note(verdict, &format!("server {} lists", server.0));
        Some(found)
    }

    pub async fn run_backend(self: Rc<Self>) {
        loop {
            self.sleep_millis(1..=self.plan.change_every_ms * 2).await;
            if !self.is_quiet.get() {
                let (scene, servers) = (self.clone(), [(); 2].map(|()| self.any_server()));
                self.tasks.spawn(None, async move { _ = scene.change(servers).await });
            }
        }
    }

    /// Reads at the first server, and makes a change at the second. Returns whether that was confirmed.
    pub async fn change(&self, [reader, mut writer]: [ServerId; 2]) -> Option<bool> {
        let found = self.list(reader).await?;
        let (number, edits, tries) = self.draw_change(&found);
        for _ in 0..tries {
            let edits = edits.clone();
            let answer = self.ask(writer, async move |it| it.change(edits).await).await;
            if let Some(is_made) = answer.as_ref().and_then(is_made) {
                let verdict = self.judge.borrow_mut().take_answer(self.now(), number, is_made);
                self.note(verdict, "the backend finds");
                tracing::info!("change {number} at server {}: {answer:?}", writer.0);
                return Some(is_made);
            }
            tracing::info!("change {number} at server {}: {answer:?}", writer.0);
            self.sleep_millis(1..=2_000).await;
            writer = self.any_server();
        }
        None
    }

    /// Gives its number, its edits, and how often it may be sent. Only one with a key is repeated.
    fn draw_change(&self, found: &Read) -> (usize, Vec<Edit>, usize) {
        let mut rng = self.rng.borrow_mut();
        let (group, puts_third) = (rng.within(0..self.plan.groups), rng.chance(0.5));
        let puts = rng.one_of([[true, true], [true, false], [false, true]]);
        let old = [0, 1].map(|nth| found.get(&(group * GROUP + nth)));
        let replaces = [0, 1].map(|nth| puts[nth].then(|| old[nth].map(|it| it.1)));
        let change = Change { replaces, puts_third, asked_at: self.now() };
        let number = self.judge.borrow_mut().add(change);
        let edit = |nth: usize, exists: bool| {
            let (fact, bytes) = (group * GROUP + nth, (number as u32).to_le_bytes().into());
            let value = Value { region: Region::around(place(fact), 10), game_version: 1, bytes };
            let if_revision = old.get(nth).map(|it| it.map_or(0, |it| it.0));
            let (name, value) = (fact.to_string(), exists.then_some(value));
            Edit { name, value, if_revision, may_crowd: false }
        };
        let key = rng.chance(0.5).then(|| receipts::receipt(&rng.bytes()));
        let (tries, mut edits) = (if key.is_some() { 3 } else { 1 }, Vec::from_iter(key));
        edits.extend((0..2).filter(|nth| puts[*nth]).map(|nth| edit(nth, true)));
        edits.extend(puts[0].then(|| edit(2, puts_third)));
        tracing::info!("change {number} replaces {replaces:?} of group {group}");
        (number, edits, tries)
    }
}

/// `None` if the answer leaves that open.
fn is_made<T>(answer: &Answer<T>) -> Option<bool> {
    match answer {
        Err(refusal) if refusal.0.is_server_error() => None,
        answer => Some(answer.is_ok()),
    }
}
