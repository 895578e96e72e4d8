//! How view servers are run, and how players watch, if the run has any.

use serde::Deserialize;

/// The table `views`.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Views {
    /// More flags for `surefoot view`.
    pub flags: Vec<String>,
    /// The cores of each view server.
    pub cores: Option<std::num::NonZeroU8>,
    /// What views cross: a key of [`super::Scenario::networks`]. By default, a perfect link.
    pub network: Option<String>,
    /// So many of each population also draw their neighbours, and are judged on that.
    pub drawing: u32,
}
