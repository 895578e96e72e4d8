//! Putting a backup's facts back. Facts compete for room, so the world that would result is judged
//! whole, before anything changes. No fact is ever deleted.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use surefoot_facts::Sketch;
use surefoot_game::Region;

use crate::AdminClient;
use crate::api::{ExportedFacts, Fact, FactsImport, MAX_BULK};

/// A server migrates each of these twice before it answers, and a migration may take milliseconds.
const MIGRATED_PER_PAGE: usize = 128;

/// What a restore will do with a backup's facts.
#[derive(Default)]
pub struct Plan<'a> {
    /// The cluster's.
    game_version: u32,
    /// Those that the cluster has in another place.
    moved: Vec<&'a Fact>,
    /// Those that it lacks, or has with another value.
    others: Vec<&'a Fact>,
    /// Those that cannot be put back, and why. They stay as the cluster has them.
    pub left_out: BTreeMap<String, String>,
}

impl<'a> Plan<'a> {
    pub fn make(client: &AdminClient, backup: &'a BTreeMap<String, Fact>) -> Result<Plan<'a>> {
        if backup.is_empty() {
            return Ok(Plan::default());
        }
        let ExportedFacts { slots, facts } =
            client.export_facts().context("cannot read the cluster's facts")?;
        let present = BTreeMap::from_iter(facts.iter().map(|it| (&*it.name, it)));
        let value = |it: &Fact| (region(it), it.game_version, it.hex.clone());
        let differs =
            |then: &&Fact| present.get(&*then.name).is_none_or(|it| value(it) != value(then));
        let (mut wanted, mut left_out) =
            (Vec::from_iter(backup.values().filter(differs)), BTreeMap::new());
        let game_version = client.status()?.game_version;
        for page in pages(&wanted, game_version) {
            left_out.extend(client.try_facts(page).context(
                "cannot try the backup's facts. If one has ended a server, the next run names it",
            )?);
        }
        // An earlier release's backup may have facts that had replaced each other, so the latest go first.
        wanted.sort_by_key(|it| Reverse(it.revision));
        loop {
            wanted.retain(|it| !left_out.contains_key(&it.name));
            // One that is left out keeps its present place, which another may have been given.
            let crowded = find_crowded(slots, present.clone(), &wanted);
            if crowded.is_empty() {
                break;
            }
            left_out.extend(crowded);
        }
        let has_moved =
            |then: &&Fact| present.get(&*then.name).is_some_and(|it| region(it) != region(then));
        let (moved, others) = wanted.into_iter().partition(has_moved);
        Ok(Plan { game_version, moved, others, left_out })
    }

    /// Once the moved facts are in their places, the world is a part of the one that was judged, so
    /// every other fact has room. If they are too many for one transaction, they may meet on the way.
    pub fn carry_out(&self, client: &AdminClient) -> Result<()> {
        for page in pages(&self.moved, self.game_version).skip(1) {
            client.import_facts(page, FactsImport { may_crowd: true })?;
        }
        for page in
            pages(&self.moved, self.game_version).chain(pages(&self.others, self.game_version))
        {
            client.import_facts(page, FactsImport::default())?;
        }
        Ok(())
    }
}

/// As many at a time as one request to a cluster of this version takes.
fn pages<'a>(facts: &'a [&'a Fact], game_version: u32) -> impl Iterator<Item = &'a [&'a Fact]> {
    facts.chunks(MAX_BULK).flat_map(move |chunk| {
        let mut migrated = 0;
        chunk.split_inclusive(move |fact| {
            migrated = migrated % MIGRATED_PER_PAGE + usize::from(fact.game_version < game_version);
            migrated == MIGRATED_PER_PAGE
        })
    })
}

/// Those of the `wanted` facts that find no room, once all have left their `present` places.
fn find_crowded(
    slots: usize,
    mut present: BTreeMap<&str, &Fact>,
    wanted: &[&Fact],
) -> Vec<(String, String)> {
    // A sketch tells facts apart by their revisions, and another cluster's may be the same as ours.
    let (mut sketch, mut revision) = (Sketch::empty(slots), 0);
    let mut outline = |fact: &Fact| {
        revision += 1;
        Arc::new(surefoot_node::facts::Fact { revision, region: region(fact), bytes: [0; _] })
    };
    wanted.iter().for_each(|it| _ = present.remove(&*it.name));
    present.values().for_each(|it| sketch.insert(outline(it)));
    wanted.iter().filter_map(|it| Some((it.name.clone(), sketch.add(outline(it)).err()?))).collect()
}

fn region(fact: &Fact) -> Region {
    Region { min_mm: fact.min_mm, max_mm: fact.max_mm }
}
