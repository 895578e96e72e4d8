//! What a player asks for in one tick.

use bytemuck::{Pod, Zeroable};
use surefoot::fixed::ONE;

use crate::units::Vector;

/// A stick, an aim and four buttons. Any six bytes are a legal input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Input {
    /// The compass bearing in 65,536ths of a turn: 0 faces north (`-z`), 16,384 east (`+x`).
    pub yaw: u16,
    /// From straight down (-127) to straight up (127). Looking down makes a glider dive.
    pub pitch: i8,
    /// The stick, from full back (-127) to full forward (127).
    pub forward: i8,
    /// The stick, from full left (-127) to full right (127).
    pub right: i8,
    /// The buttons that are held. Other bits are ignored.
    pub buttons: u8,
}

impl Input {
    /// Press to jump, and once more in the air.
    pub const JUMP: u8 = 1;
    /// Hold to run faster, for stamina.
    pub const SPRINT: u8 = 2;
    /// Hold, in the air, to keep the glider open.
    pub const GLIDE: u8 = 4;
    /// Press for a burst of speed.
    pub const DASH: u8 = 8;
    pub(crate) const BUTTONS: u8 = Input::JUMP | Input::SPRINT | Input::GLIDE | Input::DASH;

    /// Standing still, looking along a compass bearing and up from the horizon.
    pub fn facing(yaw_degrees: f64, pitch_degrees: f64) -> Input {
        Input {
            yaw: (yaw_degrees / 360.0 * 65_536.0).round() as i64 as u16,
            pitch: axis(pitch_degrees / 90.0),
            ..Input::default()
        }
    }

    /// The same, with the stick pushed. Each axis runs from -1 to 1.
    pub fn moving(self, forward: f64, right: f64) -> Input {
        Input { forward: axis(forward), right: axis(right), ..self }
    }

    /// The same, with more buttons held.
    pub fn holding(self, buttons: u8) -> Input {
        Input { buttons: self.buttons | buttons, ..self }
    }

    /// The stick, with `x` to the right and `z` forward. A diagonal is no longer than [`ONE`].
    pub(crate) fn stick(&self) -> Vector {
        let push = |axis: i8| i64::from(axis.max(-127)) * ONE / 127;
        Vector { x: push(self.right), y: 0, z: push(self.forward) }.capped(ONE)
    }
}

fn axis(fraction: f64) -> i8 {
    (fraction.clamp(-1.0, 1.0) * 127.0).round() as i8
}
