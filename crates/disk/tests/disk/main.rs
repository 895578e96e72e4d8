//! The disk against its contract: in normal use, after crashes, and with damaged files.

mod crashes;
mod damage;
mod limits;
mod model;
mod rig;
