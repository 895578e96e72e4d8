//! Session IDs. Every part of a run works them out alone, and no two players get the same one.

use surefoot_game::SessionId;
use surefoot_game::fixed::mix;

use crate::fleet::Fleet;
use crate::scenario::{Ids, Population, Scenario};

/// Enough to find an ID of any server that owns even one shard of a few thousand.
const MAX_TRIES: u64 = 50_000;

/// Picks the IDs of one population.
pub(crate) struct IdPicker {
    ids: Ids,
    salt: u64,
    size: u64,
    has_replacements: bool,
    start: u64,
    stride: u64,
    owner_count: u16,
    /// For each cluster, the place after its last member.
    cluster_ends: Vec<u64>,
    /// The populations that count from the same ID, and so must take turns: how many of their
    /// players come before ours, and how many there are in all.
    before: u64,
    alike: u64,
}

impl IdPicker {
    pub fn new(scenario: &Scenario, sizes: &[u32], index: usize) -> IdPicker {
        let population = &scenario.populations[index];
        let size = u64::from(sizes[index]);
        let is_counted = |it: &Population| matches!(it.ids, Ids::Sequential | Ids::Strided);
        let alike_among = |count| {
            (scenario.populations.iter().zip(sizes).take(count))
                .filter(|(it, _)| is_counted(it) && it.id_start.is_some())
                .filter(|(it, _)| it.id_start == population.id_start)
                .map(|(_, size)| u64::from(*size))
                .sum::<u64>()
        };
        IdPicker {
            ids: population.ids,
            salt: mix(mix(scenario.seed) ^ index as u64),
            size,
            has_replacements: population.stay_s.is_some(),
            start: population.id_start.unwrap_or(((index as u64) << 48) + 1),
            stride: if population.ids == Ids::Strided { population.id_stride } else { 1 },
            owner_count: population.owner_count,
            cluster_ends: cluster_ends(population, size),
            before: alike_among(index),
            alike: alike_among(sizes.len()).max(size),
        }
    }

    /// The ID of the `turn`th player to sit in the population's `place`th virtual user.
    /// `earlier` are the populations before it, which have first call on their IDs.
    pub fn pick(&self, place: u32, turn: u32, earlier: &[IdPicker], fleet: &Fleet) -> SessionId {
        let (place, turn) = (u64::from(place), u64::from(turn));
        let random = mix(self.salt ^ (turn << 32 | place));
        SessionId(match self.ids {
            Ids::Random64Bit => random,
            Ids::Sequential | Ids::Strided => {
                let number = turn * self.alike + self.before + place;
                let id = number.checked_mul(self.stride).and_then(|it| it.checked_add(self.start));
                id.filter(|id| !earlier.iter().any(|it| it.counts_to(*id))).unwrap_or(random)
            }
            Ids::Clustered => {
                let cluster = self.cluster_ends.partition_point(|end| *end <= place);
                let base = mix(self.salt ^ cluster as u64) >> 1;
                self.start.wrapping_add(base).wrapping_add(turn * self.size + place)
            }
            Ids::SameOwner => (0..MAX_TRIES)
                .map(|attempt| random.wrapping_add(attempt))
                .find(|id| fleet.is_among_first_servers(SessionId(*id), self.owner_count))
                .unwrap_or(random),
        })
    }

    /// Whether every part picks the same IDs, whatever it knows of the cluster.
    pub fn is_fixed(&self) -> bool {
        self.ids != Ids::SameOwner
    }

    fn counts_to(&self, id: u64) -> bool {
        let is_counted = matches!(self.ids, Ids::Sequential | Ids::Strided) && self.size > 0;
        let Some(offset) = id.checked_sub(self.start).filter(|_| is_counted) else { return false };
        let number = offset / self.stride;
        offset.is_multiple_of(self.stride)
            && (self.before..self.before + self.size).contains(&(number % self.alike))
            && (number < self.alike || self.has_replacements)
    }
}

fn cluster_ends(population: &Population, size: u64) -> Vec<u64> {
    let weight = |rank| f64::from(rank).powf(-population.id_cluster_size_zipf);
    let total: f64 = (1..=population.id_clusters).map(weight).sum();
    let mut sum = 0.0;
    let end = |rank| {
        sum += weight(rank);
        (sum / total * size as f64).round() as u64
    };
    (1..=population.id_clusters).map(end).collect()
}
