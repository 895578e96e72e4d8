//! One suite for the store's contract, run on all three stores, and what only a real one must do.

mod contract;
mod copies;
mod database;
mod embedded;
mod postgres;
mod subject;
