//! The store in PostgreSQL. `schema.sql` has its tables, and `procedures.sql` what changes them.

mod facts;
mod primary;
mod schema;
mod session;
mod statements;
mod succession;
mod tls;
mod unread_events;
mod url;

pub use primary::Hosts;
pub use session::UnsafeCommits;
pub use statements::Connection;
