//! The store in PostgreSQL. `schema.sql` has its tables, and `procedures.sql` what changes them.

mod facts;
mod primary;
mod schema;
mod statements;
mod tls;
mod url;

pub use primary::{Hosts, UnsafeCommits};
pub use statements::Connection;
