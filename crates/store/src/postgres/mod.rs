//! The store in PostgreSQL. `schema.sql` has its tables, and the procedures that change them.

mod primary;
mod statements;
mod tls;
mod url;

pub use primary::{Hosts, UnsafeCommits};
pub use statements::Connection;
