//! Talking to other workers, and telling when one has stopped answering.

mod copy_induced_loss;
pub mod datagram;
mod failure_detector;
pub mod links;
mod loss;
mod member_record;
pub mod message;
mod order;
pub mod parcel;
mod peer_link;
mod policing;
mod repetition;
pub mod rtt;
pub mod survey;
