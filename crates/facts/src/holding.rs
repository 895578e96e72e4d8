//! The facts that this server holds, by name and by place, and how a change is judged by them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use http::StatusCode;
use parking_lot::Mutex;
use surefoot_game::SurroundingsLayout;
use surefoot_types::facts::{Fact, Facts};
use surefoot_types::facts_head::Tip;

use crate::gate::{Gate, Replacement, Version};
use crate::keeper::BATCH;
use crate::loans::ConfirmedFacts;
use crate::markers::{CONFIRMED, OVERWRITTEN};
use crate::service::Change;
use crate::{Answer, Atlas, Edit, Host, Migration, Mirror, Refusal, Sketch, Value, receipts};

/// Nobody waits for the store or a peer while it has this locked.
pub struct Holding {
    mirror: Mirror,
    atlas: Atlas,
    /// The names whose facts the mirror has changed, and the atlas has yet to.
    unplaced: Vec<String>,
    /// The revision of each fact that the game could not migrate, and that the atlas therefore lacks.
    unreadable: BTreeMap<String, u64>,
    /// [`Host::releases`], when those were last tried.
    releases: u64,
    /// Whether the atlas has changed since its last [`Version`].
    has_news: bool,
    /// The mirror's [copy](Mirror::copy) and its tip, at that version.
    last_version: Option<(u64, Tip)>,
    /// The next version's.
    changes: Option<Vec<Replacement>>,
}

impl Holding {
    pub fn new(layout: SurroundingsLayout) -> Holding {
        let (mirror, unplaced) = Default::default();
        Holding {
            mirror,
            atlas: Atlas::new(layout),
            unplaced,
            unreadable: BTreeMap::new(),
            releases: 0,
            has_news: false,
            last_version: None,
            changes: None,
        }
    }

    pub fn mirror(&self) -> &Mirror {
        &self.mirror
    }

    pub fn renewal(&mut self) -> Option<Vec<(String, Option<Value>)>> {
        self.mirror.renewal()
    }

    /// `change` returns the names of the facts that it may have changed.
    pub fn change(&mut self, change: impl FnOnce(&mut Mirror) -> Vec<String>) {
        self.unplaced.extend(change(&mut self.mirror));
    }

    /// Gives the gate the mirror's facts, and its marker.
    pub fn offer_to(&mut self, gate: &Mutex<Gate>, host: &impl Host) -> Result<()> {
        self.place(host)?;
        let (copy, tip, mut gate) = (self.mirror.copy(), self.mirror.tip(), gate.lock());
        let last = self.last_version.replace((copy, tip));
        if last.is_some_and(|it| it.0 != copy) {
            gate.drop_waiting();
        }
        gate.marked = self.mirror.marker(CONFIRMED);
        let changes = self.changes.replace(Vec::new());
        if std::mem::take(&mut self.has_news) || last != self.last_version {
            let mut facts = self.atlas.by_place().clone();
            facts.position = tip.position;
            facts.unreadable = self.unreadable.values().copied().collect();
            gate.add(Version { tip, facts: facts.into(), changes, read_at: host.now() });
        }
        gate.free_unused();
        Ok(())
    }

    /// Brings the atlas up to the mirror, and tells no worker.
    pub fn place(&mut self, host: &impl Host) -> Result<()> {
        let releases = host.releases();
        if std::mem::replace(&mut self.releases, releases) != releases {
            self.unplaced.extend(self.unreadable.keys().cloned());
        }
        self.has_news |= !self.unplaced.is_empty();
        let [confirmed, overwritten] = [CONFIRMED, OVERWRITTEN].map(|it| self.mirror.marker(it));
        let has_read_all =
            |(copy, tip): (u64, Tip)| copy == self.mirror.copy() && overwritten <= tip.position;
        self.changes.take_if(|_| !self.last_version.is_some_and(has_read_all));
        // An error leaves only the rest to be done.
        while let Some(names) = self.unplaced.rchunks(BATCH).next() {
            let held = Vec::from_iter(names.iter().map(|name| self.mirror.get(name)));
            let known = self.as_players_know(host, &held, Migration::Stored)?;
            for ((name, held), fact) in names.iter().zip(held).zip(known) {
                self.unreadable.remove(name);
                if let (Err(why), Some((revision, _))) = (&fact, held) {
                    tracing::error!(name, why, "no player can learn a fact here");
                    self.unreadable.insert(name.clone(), revision);
                }
                let new = fact.unwrap_or(None);
                let old = self.atlas.set(name, new.clone());
                let revision = self.mirror.record(name).map_or(0, |it| it.revision);
                if let Some(changes) = self.changes.as_mut().filter(|_| revision > confirmed) {
                    changes.push(Replacement { revision, old, new });
                }
            }
            self.unplaced.truncate(self.unplaced.len() - names.len());
        }
        self.unplaced = Vec::new();
        Ok(())
    }

    /// The workers' `facts`, for a peer.
    pub fn pack(&self, host: &impl Host, facts: &Facts) -> ConfirmedFacts {
        let game_version = host.game_version();
        let value = |it: &Fact| {
            let bytes = self.atlas.bytes_of(it).into();
            (it.revision, Value { region: it.region, game_version, bytes })
        };
        ConfirmedFacts {
            position: facts.position,
            unreadable: facts.unreadable.clone(),
            values: facts.all().into_iter().map(value).collect(),
        }
    }

    /// A peer's facts, for the workers, unless the game here cannot read one of them.
    pub fn unpack(&self, host: &impl Host, lent: ConfirmedFacts) -> Option<Facts> {
        let values = Vec::from_iter(lent.values.iter().map(|(revision, it)| Some((*revision, it))));
        let mut facts = Facts::default();
        for known in self.as_players_know(host, &values, Migration::Stored).ok()? {
            facts.insert(known.ok()??);
        }
        (facts.position, facts.unreadable) = (lent.position, lent.unreadable);
        Some(facts)
    }

    /// For each value, why no player could know it, if none could.
    pub fn faults_of(&self, host: &impl Host, values: &[Value]) -> Result<Vec<Option<String>>> {
        let values = Vec::from_iter(values.iter().map(|it| Some((0, it))));
        let known = self.as_players_know(host, &values, Migration::Stored)?;
        Ok(known.into_iter().map(Known::err).collect())
    }

    /// Each value with its revision, in the cluster's version of the game.
    fn as_players_know(
        &self,
        host: &impl Host,
        values: &[Option<(u64, &Value)>],
        which: Migration,
    ) -> Result<Vec<Known>> {
        let ours = host.game_version();
        let earlier = values.iter().flatten().filter(|(_, it)| it.game_version < ours);
        let earlier = Vec::from_iter(earlier.map(|(_, it)| (it.game_version, it.bytes.clone())));
        let mut migrated = Vec::new().into_iter();
        if !earlier.is_empty() {
            migrated = host.migrate(earlier, which)?.into_iter();
        }
        let mut know = |(revision, value): (u64, &Value)| match value.game_version {
            version if version > ours => Err(format!("it is of version {version} of the game")),
            version if version == ours => self.atlas.fact(revision, value.region, &value.bytes),
            _ => self.atlas.fact(revision, value.region, &migrated.next().expect("one for each")?),
        };
        Ok(values.iter().map(|value| value.map(&mut know).transpose()).collect())
    }

    /// Returns a verdict on each of the first `changes`, as one transaction, and for a repeat its first revision.
    /// A refusal may rest on an earlier one of them, so it holds only if that transaction is committed.
    pub fn draft(&self, host: &impl Host, changes: &[Change]) -> Vec<Answer<Option<u64>>> {
        let (mut names, mut sketch, mut verdicts) = (BTreeSet::new(), self.atlas.sketch(), vec![]);
        // A change of a fact that the draft has already must wait, so that it gets a revision of its own.
        while let Some(Change { edits, .. }) = changes.get(verdicts.len())
            && edits.iter().all(|it| !names.contains(&it.name))
        {
            verdicts.push(match receipts::find(&self.mirror, edits) {
                Some(Ok(revision)) => Ok(Some(revision)),
                // A receipt has no room for the reason, but that mostly still holds.
                Some(Err(first)) => {
                    let now = self.try_edits(host, edits, sketch.clone(), names.len()).err();
                    Err(now.filter(|it| it.0 == first.0).unwrap_or(first))
                }
                None => self.try_edits(host, edits, sketch.clone(), names.len()).map(|changed| {
                    names.extend(edits.iter().map(|it| &it.name));
                    sketch = changed;
                    None
                }),
            });
            names.extend(receipts::name(edits));
        }
        verdicts
    }

    /// Makes the edits on a sketch that has had so many `earlier` ones. All the old values go first, so
    /// that facts can change places in one request.
    fn try_edits(
        &self,
        host: &impl Host,
        edits: &[Edit],
        mut sketch: Sketch,
        earlier: usize,
    ) -> Answer<Sketch> {
        let refusal = |status, name, why| Refusal(status, format!("fact `{name}`: {why}"));
        for Edit { name, if_revision, .. } in edits {
            let revision = || self.mirror.get(name).map_or(0, |(revision, _)| revision);
            if if_revision.is_some_and(|it| it != revision()) {
                let why = format!("its revision is {}", revision());
                return Err(refusal(StatusCode::PRECONDITION_FAILED, name, why));
            }
            self.atlas.get(name).inspect(|old| sketch.remove(old));
        }
        let unused_revisions = (0..u64::MAX - earlier as u64).rev();
        let values =
            edits.iter().zip(unused_revisions).map(|(it, at)| Some((at, it.value.as_ref()?)));
        let facts = self
            .as_players_know(host, &Vec::from_iter(values), Migration::Asked)
            .map_err(Refusal::unavailable)?;
        for (Edit { name, may_crowd, .. }, fact) in edits.iter().zip(facts) {
            if let Some(fact) = fact.map_err(|why| refusal(StatusCode::BAD_REQUEST, name, why))? {
                match may_crowd {
                    true => sketch.insert(fact),
                    false => {
                        sketch.add(fact).map_err(|why| refusal(StatusCode::CONFLICT, name, why))?
                    }
                }
            }
        }
        Ok(sketch)
    }
}

/// A fact as players know it, or `None` if it is deleted, or why no player can know it.
type Known = Result<Option<Arc<Fact>>, String>;
