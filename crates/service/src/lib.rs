//! What each of Surefoot's programs needs from its host, written once so that all behave alike.
//!
//! | Module | Does |
//! | --- | --- |
//! | [`signals`] | SIGHUP rereads files. SIGTERM and SIGINT stop the program |
//! | [`Reloaded`] | keeps a value as fresh as the files that it is made from |
//! | [`tls`] | PEM files, and rustls settings that follow their renewal |
//! | [`file`](mod@file) | reads text as editors save it, and replaces a file atomically |
//! | [`Failures`] | says which of a repeated task's failures are worth a line in the log |

mod failures;
pub mod file;
mod reload;
pub mod signals;
pub mod tls;

pub use failures::Failures;
pub use reload::Reloaded;
