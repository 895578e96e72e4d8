//! The store in PostgreSQL. `schema.sql` has its tables, and the procedures that change them.

mod primary;
mod statements;

pub use primary::Hosts;
pub use statements::Connection;
