//! Figures: what the studio's own servers move, and views show. `docs/build/figures.md` is their manual.
//!
//! A source keeps sending its whole list to any server. Nothing is stored or copied between servers,
//! so whichever process is lost, the next list makes up for it.

mod news;
mod shown;
mod sources;

use std::time::Duration;

use surefoot_game::{Presence, WorldTime};

pub use self::news::{FigureNews, Revision};
pub use self::shown::Figures;
pub use self::sources::{BadList, MAX_HELD_FIGURES, MAX_LIST_FIGURES, Sources};

/// How long after its own time a list ends. Counted from its arrival, a list that was held up could
/// outlive the one that replaced it.
pub const LIST_LIFE: Duration = Duration::from_secs(2);

/// All of one source's figures at one moment, or those of them that one view server needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FigureList {
    /// The source's name. A list replaces the earlier ones of the same.
    pub source: String,
    /// The moment.
    pub time: WorldTime,
    /// Each has its ID as its `session`, and the list's time as its `tick`.
    pub figures: Vec<Presence>,
}
