//! The world's facts by place, as a worker looks them up before each step.
//!
//! They lie in square grids of many sizes. Each fact is in the finest grid whose cells are as wide as
//! it is, and so in four cells at most. A clone shares all that has not changed since, so a server
//! can hand its workers a new one at every change.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use surefoot_game::{FactBytes, Region, ones};

/// A player keeps a fact until it is this far outside the region, so that one on the edge does not
/// learn and forget it at every step.
pub const KEPT_WITHIN_MM: i64 = 2_000;
/// Every step in a cell reads all of its facts. Only regions that are stacked, or long and thin, can be so many.
pub const MAX_FACTS_IN_A_CELL: usize = 512;
/// A change copies one of so many tables.
const TABLES: usize = 512;
const GRIDS: usize = 64;

/// One value of a fact, in the cluster's version of the game.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fact {
    /// No other value of any fact has the same.
    pub revision: u64,
    /// The players in it know the fact.
    pub region: Region,
    /// What they know.
    pub bytes: FactBytes,
}

/// A grid, whose cells are 2 to that power wide, and a place in it along `x` and `z`.
type Cell = (usize, i64, i64);
type List = Arc<[Arc<Fact>]>;
type Table = std::collections::HashMap<Cell, List, FixedState>;

/// Every fact of the world, as one server knew them at one moment.
#[derive(Clone)]
pub struct Facts {
    /// How far the log of facts had got.
    pub position: u64,
    /// The revisions of facts that stand, but that this server could not migrate.
    pub unreadable: BTreeSet<u64>,
    tables: Vec<Arc<Table>>,
    counts: [u32; GRIDS],
    /// A bit for each grid whose count is not zero.
    grids_in_use: u64,
}

/// Why there is no room for another fact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crowded {
    /// A player at this point has no slot left for it.
    At([i64; 3]),
    /// See [`MAX_FACTS_IN_A_CELL`].
    Cell,
}

impl Default for Facts {
    fn default() -> Facts {
        let tables = std::iter::repeat_n(Arc::default(), TABLES).collect();
        Facts {
            position: 0,
            unreadable: BTreeSet::new(),
            tables,
            counts: [0; GRIDS],
            grids_in_use: 0,
        }
    }
}

impl Facts {
    /// Adds a fact, whether or not there is room.
    pub fn insert(&mut self, fact: Arc<Fact>) {
        self.change(&fact.region, 1, |list| list.iter().chain([&fact]).cloned().collect());
    }

    /// Removes a fact that it has.
    pub fn remove(&mut self, fact: &Fact) {
        let stays = |it: &&Arc<Fact>| it.revision != fact.revision;
        self.change(&fact.region, -1, |list| list.iter().filter(stays).cloned().collect());
    }

    fn change(&mut self, region: &Region, count: i32, edit: impl Fn(&[Arc<Fact>]) -> List) {
        let (grid, cells) = cells_of(region);
        for cell in cells {
            let table = Arc::make_mut(&mut self.tables[table_of(cell)]);
            let list = table.entry(cell).or_default();
            *list = edit(list);
            if list.is_empty() {
                table.remove(&cell);
            }
        }
        self.counts[grid] = self.counts[grid].strict_add_signed(count);
        self.grids_in_use &= !(1 << grid);
        self.grids_in_use |= u64::from(self.counts[grid] > 0) << grid;
    }

    /// The facts that a player at this point may keep.
    #[inline]
    pub fn near(&self, point @ [x, _, z]: [i64; 3]) -> impl Iterator<Item = &Fact> {
        let listed = ones(self.grids_in_use).flat_map(move |it| self.list((it, x >> it, z >> it)));
        let reach = Region::around(point, KEPT_WITHIN_MM);
        listed.map(|it| &**it).filter(move |it| it.region.meets(&reach))
    }

    /// Each fact once, in order of revision.
    pub fn all(&self) -> Vec<&Fact> {
        each_once(self.tables.iter().flat_map(|it| it.values()).flat_map(|it| &**it).collect())
    }

    /// Whether every player in `region`, with so many `slots`, could know one more fact.
    pub fn check_room(&self, region: &Region, slots: usize) -> Result<(), Crowded> {
        if let Some(point) = covered_point(*region, self.regions_meeting(region), slots) {
            return Err(Crowded::At(point));
        }
        let has_room = |cell| self.list(cell).len() < MAX_FACTS_IN_A_CELL;
        cells_of(region).1.all(has_room).then_some(()).ok_or(Crowded::Cell)
    }

    fn regions_meeting(&self, region: &Region) -> Vec<Region> {
        let mut found: Vec<&Arc<Fact>> = Vec::new();
        for grid in ones(self.grids_in_use) {
            let [xs, zs] = spans(region, grid).map(|it| it.end().abs_diff(*it.start()) + 1);
            if xs.saturating_mul(zs) <= TABLES as u64 + u64::from(self.counts[grid]) {
                found.extend(cells_in(region, grid).flat_map(|cell| self.list(cell)));
            } else {
                let cells = self.tables.iter().flat_map(|table| table.iter());
                found.extend(cells.filter(|(it, _)| it.0 == grid).flat_map(|(_, it)| &**it));
            }
        }
        found.retain(|fact| fact.region.meets(region));
        each_once(found).iter().map(|fact| fact.region).collect()
    }

    #[inline]
    fn list(&self, cell: Cell) -> &[Arc<Fact>] {
        self.tables[table_of(cell)].get(&cell).map_or(&[], |list| list)
    }
}

/// A fact is listed in each of its cells.
fn each_once(mut listed: Vec<&Arc<Fact>>) -> Vec<&Fact> {
    listed.sort_unstable_by_key(|fact| fact.revision);
    listed.dedup_by_key(|fact| fact.revision);
    listed.into_iter().map(|fact| &**fact).collect()
}

#[inline]
fn table_of(cell: Cell) -> usize {
    FixedState::with_seed(1).hash_one(cell) as usize % TABLES
}

/// The grid and the cells that list a fact with this region.
fn cells_of(region: &Region) -> (usize, impl Iterator<Item = Cell> + use<>) {
    let kept = region.grown(KEPT_WITHIN_MM);
    let [along_x, along_z] = [0, 2].map(|axis| kept.max_mm[axis].abs_diff(kept.min_mm[axis]));
    let grid = (along_x.max(along_z).ilog2() as usize + 1).min(GRIDS - 1);
    (grid, cells_in(&kept, grid))
}

fn cells_in(region: &Region, grid: usize) -> impl Iterator<Item = Cell> + use<> {
    let [xs, zs] = spans(region, grid);
    xs.flat_map(move |x| zs.clone().map(move |z| (grid, x, z)))
}

fn spans(region: &Region, grid: usize) -> [std::ops::RangeInclusive<i64>; 2] {
    [0, 2].map(|axis| region.min_mm[axis] >> grid..=region.max_mm[axis] >> grid)
}

/// A point of `within` that lies in `depth` of the `regions`. It halves the space at their faces.
fn covered_point(within: Region, mut regions: Vec<Region>, depth: usize) -> Option<[i64; 3]> {
    regions.retain(|it| it.meets(&within));
    let covers = |it: &mut Region| it.holds(within.min_mm) && it.holds(within.max_mm);
    let depth = depth.saturating_sub(regions.extract_if(.., covers).count());
    if depth == 0 || regions.len() < depth {
        return (depth == 0).then_some(within.min_mm);
    }
    // A cut is the last coordinate of the lower half.
    let cuts_along = |axis: usize| {
        let faces = |it: &Region| [it.min_mm[axis].checked_sub(1), Some(it.max_mm[axis])];
        let is_inside = |cut: &i64| (within.min_mm[axis]..within.max_mm[axis]).contains(cut);
        (axis, Vec::from_iter(regions.iter().flat_map(faces).flatten().filter(is_inside)))
    };
    let (axis, mut cuts) = (0..3).map(cuts_along).max_by_key(|(_, cuts)| cuts.len())?;
    let middle = cuts.len() / 2;
    let cut = *cuts.select_nth_unstable(middle).1;
    let (mut lower, mut upper) = (within, within);
    (lower.max_mm[axis], upper.min_mm[axis]) = (cut, cut + 1);
    covered_point(lower, regions.clone(), depth).or_else(|| covered_point(upper, regions, depth))
}

#[cfg(test)]
mod tests {
    use surefoot_game::fixed::Rng;

    use super::*;

    /// Every corner is on a lattice of 5 m, so that all points which matter can be tried.
    fn region(rng: &mut Rng) -> Region {
        let min_mm = [(); 3].map(|()| rng.between(-4, 3) * 5_000);
        let some = Region { min_mm, max_mm: min_mm.map(|it| it + rng.between(0, 5) * 5_000) };
        if rng.one_in(40) { Region::EVERYWHERE } else { some }
    }

    #[test]
    fn it_finds_and_refuses_what_a_plain_list_would() {
        let lattice = || (-4..=8).map(|it| it * 5_000);
        let plane = |x| lattice().flat_map(move |y| lattice().map(move |z| [x, y, z]));
        let (mut rng, points) = (Rng::new(1), Vec::from_iter(lattice().flat_map(plane)));
        let (mut facts, mut list, mut refused) = (Facts::default(), Vec::<Fact>::new(), 0);
        for revision in 1..600 {
            let fact = Fact { revision, region: region(&mut rng), bytes: [0; _] };
            let is_full = |at: [i64; 3]| {
                fact.region.holds(at) && list.iter().filter(|it| it.region.holds(at)).count() >= 3
            };
            let before = (facts.clone(), list.clone());
            match facts.check_room(&fact.region, 3) {
                Err(Crowded::At(point)) if is_full(point) => refused += 1,
                Ok(()) if !points.iter().copied().any(is_full) => {
                    facts.insert(fact.into());
                    list.push(fact);
                }
                wrong => panic!("{wrong:?} for {fact:?}"),
            }
            if rng.one_in(3) && !list.is_empty() {
                facts.remove(&list.remove(rng.between(0, list.len() as i64 - 1) as usize));
            }
            let point = [(); 3].map(|()| rng.between(-25_000, 45_000));
            for (facts, list) in [(&facts, &list), (&before.0, &before.1)] {
                let mut found = Vec::from_iter(facts.near(point));
                found.sort_by_key(|it| it.revision);
                let near = list.iter().filter(|it| it.region.grown(KEPT_WITHIN_MM).holds(point));
                assert_eq!(found, Vec::from_iter(near));
            }
        }
        assert!((100..500).contains(&refused), "{refused}");
    }

    #[test]
    fn a_tower_of_facts_is_refused_once_its_cell_is_full() {
        let mut facts = Facts::default();
        let floor = |nth: usize| Region::around([0, nth as i64 * 10_000, 0], 1_000);
        for nth in 0..MAX_FACTS_IN_A_CELL {
            assert_eq!(facts.check_room(&floor(nth), 1), Ok(()));
            facts.insert(Fact { revision: nth as u64, region: floor(nth), bytes: [0; _] }.into());
        }
        assert_eq!(facts.check_room(&floor(MAX_FACTS_IN_A_CELL), 1), Err(Crowded::Cell));
    }
}
