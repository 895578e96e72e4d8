//! A relay on a virtual clock. Real workers tell it the map; the tests play the players, and
//! answer them in the leaders' place.

mod rig;
mod routing;
mod strangers;
