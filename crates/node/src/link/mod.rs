//! Talking to other workers, and telling when one has stopped answering.

pub mod links;
mod loss;
pub mod message;
mod order;
pub mod parcel;
mod policing;
mod repetition;
pub mod rtt;
mod swelling;
