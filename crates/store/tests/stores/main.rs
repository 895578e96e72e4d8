//! One suite for the store's contract, run on all three stores, and what only a real one must do.

mod contract;
mod database;
mod embedded;
mod facts;
mod facts_copies;
mod failovers;
mod operator;
mod postgres;
mod subject;
