//! Work on saved players that an operator's command does, with no worker running.

pub mod dry_run;
pub mod rescue;
