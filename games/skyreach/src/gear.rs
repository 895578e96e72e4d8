//! Equipment and timed effects, and the percentages by which they change movement.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use surefoot::fixed::Rng;

use crate::State;

/// What equipment and effects make better or worse. It indexes [`Item::bonuses`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ability {
    /// Top speed on foot.
    Speed,
    /// Acceleration and braking on foot.
    Grip,
    /// The speed of a jump.
    Jump,
    /// Steering in a jump or a fall.
    AirControl,
    /// A glider's top speed.
    GlideSpeed,
    /// How slowly a glider sinks.
    Lift,
    /// How little stamina things cost.
    Endurance,
    /// How fast stamina returns.
    Recovery,
}

impl Ability {
    pub(crate) fn from_index(index: u16) -> Ability {
        use Ability::*;
        [Speed, Grip, Jump, AirControl, GlideSpeed, Lift, Endurance, Recovery]
            [usize::from(index) % 8]
    }
}

/// The places in [`State::equipment`], each worn down by a different action.
#[derive(Clone, Copy)]
pub(crate) enum Slot {
    Boots,
    Greaves,
    Belt,
    Cloak,
    Wings,
    Harness,
    Ring,
    Charm,
}

/// One piece of equipment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct Item {
    /// Names it to the inventory and the renderer.
    pub id: u32,
    /// Uses since it was last mended.
    pub wear: u16,
    /// The uses after which it gives nothing.
    pub durability: u16,
    /// Percent added to each [`Ability`].
    pub bonuses: [i8; 8],
}

impl Item {
    pub(crate) fn random(rng: &mut Rng) -> Item {
        Item {
            id: rng.roll() as u32,
            wear: rng.between(0, 200) as u16,
            durability: rng.between(300, 2_000) as u16,
            bonuses: std::array::from_fn(|_| rng.between(-3, 4) as i8),
        }
    }
}

/// A change to one ability, for a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct Effect {
    /// The value of [`State::steps`] in its last step.
    pub until: u32,
    /// Percent added to the ability. It is 0 in a free slot.
    pub percent: i16,
    /// The index of the [`Ability`].
    pub ability: u16,
}

/// Every ability in percent, from 50 to 150 whatever the player carries.
pub(crate) struct Abilities([i32; 8]);

impl Abilities {
    /// Adds up equipment and effects, and frees the effects that have ended.
    pub fn gather(state: &mut State) -> Abilities {
        let mut percent = total_bonuses(&state.equipment).map(|bonus| 100 + bonus);
        for effect in state.effects.iter_mut().filter(|effect| effect.percent != 0) {
            if effect.steps_left(state.steps) < 0 {
                *effect = Effect::zeroed();
            } else {
                percent[usize::from(effect.ability) % 8] += i32::from(effect.percent);
            }
        }
        Abilities(percent.map(|total| total.clamp(50, 150)))
    }

    /// A benefit, which a better ability makes larger.
    pub fn raise(&self, ability: Ability, base: i64) -> i64 {
        base * i64::from(self.0[ability as usize]) / 100
    }

    /// A cost, which a better ability makes smaller.
    pub fn lower(&self, ability: Ability, base: i64) -> i64 {
        base * i64::from(200 - self.0[ability as usize]) / 100
    }
}

/// What the items that still work add to each ability.
///
/// Each word holds four sums, of bonuses that are raised by 128 so that none borrows from the next.
/// A plain loop is compiled to three times as many instructions.
#[inline]
fn total_bonuses(equipment: &[Item; 8]) -> [i32; 8] {
    const EVEN_BYTES: u64 = 0x00ff_00ff_00ff_00ff;
    let mut sums = [0; 2];
    for item in equipment {
        let bonuses = u64::from_le_bytes(item.bonuses.map(i8::cast_unsigned));
        let raised = if item.wear < item.durability { bonuses } else { 0 } ^ 0x8080_8080_8080_8080;
        sums = [sums[0] + (raised & EVEN_BYTES), sums[1] + (raised >> 8 & EVEN_BYTES)];
    }
    std::array::from_fn(|at| i32::from((sums[at % 2] >> (at / 2 * 16)) as u16) - 8 * 128)
}

impl Effect {
    fn steps_left(&self, now: u32) -> i32 {
        self.until.wrapping_sub(now) as i32
    }
}

impl State {
    /// Takes a free slot, or else that of the effect nearest its end.
    pub(crate) fn add_effect(&mut self, ability: Ability, percent: i16, steps: u32) {
        let now = self.steps;
        let worth = |effect: &&mut Effect| (effect.percent != 0, effect.steps_left(now));
        if let Some(slot) = self.effects.iter_mut().min_by_key(worth) {
            *slot = Effect { until: now.wrapping_add(steps), percent, ability: ability as u16 };
        }
    }

    pub(crate) fn wear(&mut self, slot: Slot) {
        let item = &mut self.equipment[slot as usize];
        item.wear = item.wear.saturating_add(1).min(item.durability);
    }

    pub(crate) fn mend_equipment(&mut self) {
        for item in &mut self.equipment {
            item.wear /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_equipment_gives_the_plain_sum_of_its_bonuses() {
        let mut rng = Rng::new(1);
        for _ in 0..1_000 {
            let equipment: [Item; 8] = rng.any();
            let working = || equipment.iter().filter(|item| item.wear < item.durability);
            let sum = |at: usize| working().map(|item| i32::from(item.bonuses[at])).sum::<i32>();
            assert_eq!(total_bonuses(&equipment), std::array::from_fn(sum));
        }
    }
}
