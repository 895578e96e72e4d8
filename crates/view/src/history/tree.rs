//! A bounding volume hierarchy, for finding the lines that pass near a point.

use surefoot_game::Region;

use super::search::Search;

/// A subtree of so few items is searched from end to end.
const LEAF: usize = 16;

pub(super) struct Tree<T> {
    /// Each node has half of its parent's.
    items: Vec<T>,
    /// Each node's box. The root is node 1, and the children of `n` are `2n` and `2n + 1`.
    boxes: Vec<Region>,
}

impl<T: Copy> Tree<T> {
    /// Takes each item with a box that holds it. There must be at least one.
    pub fn new(items: &[(Region, T)]) -> Tree<T> {
        let mut boxes = vec![Region::default(); 2 * items.len().div_ceil(LEAF).next_power_of_two()];
        let middle = |(it, _): &(Region, T)| {
            std::array::from_fn(|axis| it.min_mm[axis].midpoint(it.max_mm[axis]))
        };
        let mut order = Vec::from_iter(items.iter().map(middle).zip(0..));
        arrange((1, &mut order), items, &mut boxes);
        Tree { items: order.iter().map(|(_, it)| items[*it].1).collect(), boxes }
    }

    /// Gives `consider` every item that may be within the search's bound, the nearer boxes first.
    pub fn search<'a>(&self, search: &mut Search<'a>, consider: &impl Fn(&mut Search<'a>, &T)) {
        if self.distance_squared(1, search) <= search.bound {
            self.visit((1, &self.items), search, consider);
        }
    }

    fn visit<'a>(
        &self,
        (node, items): (usize, &[T]),
        search: &mut Search<'a>,
        consider: &impl Fn(&mut Search<'a>, &T),
    ) {
        if items.len() <= LEAF {
            return items.iter().for_each(|item| consider(search, item));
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
        search.distance_squared(std::array::from_fn(|axis| {
            at[axis].max(min_mm[axis]).min(max_mm[axis])
        }))
    }
}

/// The least box that holds both.
pub(super) fn union(a: Region, b: Region) -> Region {
    Region {
        min_mm: std::array::from_fn(|axis| a.min_mm[axis].min(b.min_mm[axis])),
        max_mm: std::array::from_fn(|axis| a.max_mm[axis].max(b.max_mm[axis])),
    }
}

/// Sorts the items' middles and indexes into subtrees, and returns the box of `node`.
fn arrange<T>(
    (node, order): (usize, &mut [([i64; 3], usize)]),
    items: &[(Region, T)],
    boxes: &mut [Region],
) -> Region {
    let sample = order.iter().step_by(order.len().div_ceil(LEAF)).map(|(_, it)| items[*it].0);
    let mut all = sample.reduce(union).unwrap_or_default();
    if order.len() > LEAF {
        let width = |axis: &usize| all.max_mm[*axis].abs_diff(all.min_mm[*axis]);
        let (axis, middle) = ((0..3).max_by_key(width).unwrap_or(0), order.len() / 2);
        order.select_nth_unstable_by_key(middle, |(point, _)| point[axis]);
        let (low, high) = order.split_at_mut(middle);
        let low = arrange((2 * node, low), items, boxes);
        all = union(low, arrange((2 * node + 1, high), items, boxes));
    }
    boxes[node] = all;
    all
}
