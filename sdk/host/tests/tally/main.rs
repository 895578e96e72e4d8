//! What an operator's commands do with the builds of Tally, a game that is made to fail in several ways.

mod events;
mod failures;
mod patches;
mod rehearsals;
mod restores;
#[path = "../../../tests/studio.rs"]
#[allow(dead_code, reason = "the other tests of a studio's programs use the rest")]
mod studio;
mod up;
mod upgrades;
mod validation;
mod world;
