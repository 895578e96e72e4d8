//! A bounding volume hierarchy, for finding the lines that pass near a point.

use surefoot_game::Region;

use super::search::Search;

/// A subtree of so few items is searched from end to end.
const LEAF: usize = 8;

pub(super) struct Tree<T> {
    /// Each node has half of its parent's.
    items: Vec<T>,
    /// Each node's box. The root is node 1, and the children of `n` are `2n` and `2n + 1`.
    boxes: Vec<Region>,
}

impl<T: Copy> Tree<T> {
    /// Takes each item with a box that holds it. There must be at least one.
    pub fn new(mut items: Vec<(Region, T)>) -> Tree<T> {
        let mut boxes = vec![Region::default(); 2 * items.len().div_ceil(LEAF).next_power_of_two()];
        arrange(&mut items, 1, &mut boxes);
        Tree { items: items.iter().map(|(_, item)| *item).collect(), boxes }
    }

    /// Gives `consider` every item that may be within the search's bound, the nearer boxes first.
    pub fn search(&self, search: &mut Search, consider: &impl Fn(&mut Search, T)) {
        if self.distance_squared(1, search) <= search.bound {
            self.visit((1, &self.items), search, consider);
        }
    }

    fn visit(
        &self,
        (node, items): (usize, &[T]),
        search: &mut Search,
        consider: &impl Fn(&mut Search, T),
    ) {
        if items.len() <= LEAF {
            return items.iter().for_each(|item| consider(search, *item));
        }
        let (low, high) = items.split_at(items.len() / 2);
        let children = [(2 * node, low), (2 * node + 1, high)];
        let [a, b] = children.map(|child| (self.distance_squared(child.0, search), child));
        for (distance, child) in if a.0 <= b.0 { [a, b] } else { [b, a] } {
            if distance <= search.bound {
                self.visit(child, search, consider);
            }
        }
    }

    fn distance_squared(&self, node: usize, search: &Search) -> u64 {
        let (Region { min_mm, max_mm }, at) = (&self.boxes[node], search.question.at_mm);
        let along = |axis: usize| at[axis].abs_diff(at[axis].max(min_mm[axis]).min(max_mm[axis]));
        (0..3).fold(0, |sum, axis| sum.saturating_add(along(axis).saturating_mul(along(axis))))
    }
}

/// The least box that holds both.
pub(super) fn union(a: Region, b: Region) -> Region {
    Region {
        min_mm: std::array::from_fn(|axis| a.min_mm[axis].min(b.min_mm[axis])),
        max_mm: std::array::from_fn(|axis| a.max_mm[axis].max(b.max_mm[axis])),
    }
}

fn arrange<T>(items: &mut [(Region, T)], node: usize, boxes: &mut [Region]) -> Region {
    let sample = items.iter().step_by(items.len().div_ceil(LEAF)).map(|(it, _)| *it);
    let mut all = sample.reduce(union).unwrap_or_default();
    if items.len() > LEAF {
        let width = |axis: &usize| all.max_mm[*axis].abs_diff(all.min_mm[*axis]);
        let (axis, middle) = ((0..3).max_by_key(width).unwrap_or(0), items.len() / 2);
        items.select_nth_unstable_by_key(middle, |(it, _)| {
            it.min_mm[axis].midpoint(it.max_mm[axis])
        });
        let (low, high) = items.split_at_mut(middle);
        all = union(arrange(low, 2 * node, boxes), arrange(high, 2 * node + 1, boxes));
    }
    boxes[node] = all;
    all
}
