//! The count that a leader's sweep makes of its players.

/// How a leader's players were at its last sweep.
#[derive(Clone, Copy, Default)]
pub(crate) struct Census {
    pub playing: u32,
    /// Those who have said goodbye, and are about to rest.
    pub leaving: u32,
    /// Those who have just been heard.
    pub heard: u32,
    /// Those of them who have played through a follower for a while.
    pub carried: u32,
    /// Those whose unspent credit will soon be more than even an overloaded worker waits for.
    pub near_fillers: u32,
}
