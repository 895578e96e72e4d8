//! One part of a run of `load`.

use serde::{Deserialize, Serialize};
use surefoot_load::{Rigour, ServerSide, Tally};

use crate::cli::Part;

/// What `merge` needs of a part. It rides along in the part's report.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub part: Part,
    pub run: Run,
    pub servers: ServerSide,
    pub tally: Tally,
}

/// What all the parts of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub scenario: String,
    pub seed: u64,
    pub sessions: u32,
    pub parts: u32,
    pub start_at: Option<u64>,
    pub rigour: Rigour,
}
