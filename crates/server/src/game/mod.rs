//! The game's code as the HTTP API and the command line call it, away from the workers.

pub mod parser;
pub mod rules;
pub mod translator;
