//! The facts as players know them: in the cluster's version of the game, and by place.

use std::collections::HashMap;
use std::sync::Arc;

use surefoot_game::{Region, SurroundingsLayout};
use surefoot_types::facts::{Crowded, Fact, Facts, MAX_FACTS_IN_A_CELL};

/// Every server holds them all.
const MAX_FACTS: usize = 1_000_000;

/// Every fact that players can learn.
pub struct Atlas {
    layout: SurroundingsLayout,
    by_name: HashMap<String, Arc<Fact>>,
    by_place: Facts,
}

/// A copy of an atlas's places, on which changes are tried. It shares all that they leave alone.
#[derive(Clone)]
pub struct Sketch {
    slots: usize,
    count: usize,
    by_place: Facts,
}

impl Atlas {
    /// An empty one.
    pub fn new(layout: SurroundingsLayout) -> Atlas {
        Atlas { layout, by_name: HashMap::new(), by_place: Facts::default() }
    }

    pub(crate) fn by_place(&self) -> &Facts {
        &self.by_place
    }

    /// A fact with these bytes, if they have the game's size.
    pub fn fact(&self, revision: u64, region: Region, bytes: &[u8]) -> Result<Arc<Fact>, String> {
        let (size, mut fact) = (self.layout.fact_bytes, Fact { revision, region, bytes: [0; _] });
        if bytes.len() != size {
            return Err(format!("it has {} bytes, and this game's facts have {size}", bytes.len()));
        }
        fact.bytes[..size].copy_from_slice(bytes);
        Ok(fact.into())
    }

    /// A fact's bytes, without their padding.
    pub(crate) fn bytes_of<'a>(&self, fact: &'a Fact) -> &'a [u8] {
        &fact.bytes[..self.layout.fact_bytes]
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Fact> {
        self.by_name.get(name).map(|it| &**it)
    }

    /// Returns the fact that had this name.
    pub(crate) fn set(&mut self, name: &str, fact: Option<Arc<Fact>>) -> Option<Arc<Fact>> {
        let old = match &fact {
            Some(fact) => self.by_name.insert(name.into(), fact.clone()),
            None => self.by_name.remove(name),
        };
        old.iter().for_each(|old| self.by_place.remove(old));
        fact.into_iter().for_each(|fact| self.by_place.insert(fact));
        old
    }

    /// A copy of its places.
    pub fn sketch(&self) -> Sketch {
        Sketch {
            slots: self.layout.slots,
            count: self.by_name.len(),
            by_place: self.by_place.clone(),
        }
    }
}

impl Sketch {
    /// For states with so many slots.
    pub fn empty(slots: usize) -> Sketch {
        Sketch { slots, count: 0, by_place: Facts::default() }
    }

    /// Removes a fact that it has.
    pub fn remove(&mut self, fact: &Fact) {
        self.by_place.remove(fact);
        self.count -= 1;
    }

    /// Adds a fact, or says why there is no room for it.
    pub fn add(&mut self, fact: Arc<Fact>) -> Result<(), String> {
        self.check_room(&fact.region)?;
        self.insert(fact);
        Ok(())
    }

    /// Adds a fact, whether or not there is room.
    pub fn insert(&mut self, fact: Arc<Fact>) {
        self.by_place.insert(fact);
        self.count += 1;
    }

    fn check_room(&self, region: &Region) -> Result<(), String> {
        let slots = self.slots;
        match self.by_place.check_room(region, slots) {
            Err(Crowded::At([x, y, z])) => Err(format!(
                "a player at {x},{y},{z} would be in the regions of more than {slots} facts, and its \
                 state has room for no more"
            )),
            Err(Crowded::Cell) => Err(format!(
                "{MAX_FACTS_IN_A_CELL} facts of about this width lie beside, above or below it already"
            )),
            Ok(()) if self.count >= MAX_FACTS => {
                Err(format!("the world has {MAX_FACTS} facts already"))
            }
            Ok(()) => Ok(()),
        }
    }
}
