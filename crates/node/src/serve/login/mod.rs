//! From a request to join to a committed connection.

pub mod answered;
pub mod directory;
pub mod gate;
pub mod handshake;
pub mod request;
