//! The crowd against real workers, in memory and on a made-up clock.

mod bad_machines;
mod catching_up;
mod cheats;
mod files;
mod judging;
mod lean;
mod lives;
mod mtus;
mod replay;
mod rig;
