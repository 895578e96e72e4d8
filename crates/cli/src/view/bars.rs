//! Whom this view server no longer asks the game about, because `may_see` has failed on them.

use serde::{Deserialize, Serialize};
use surefoot_game::{Presence, SessionId};
use surefoot_view::Kind;

/// Carries the bars over when the process starts afresh. An operator's restart lifts them.
pub const VARIABLE: &str = "SUREFOOT_VIEW_BARS";
/// The oldest bar makes room for a further one. They must all fit in a URL.
const MOST: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bar {
    /// It sees nobody, and nobody sees it.
    Player(SessionId),
    /// Neither fails without the other, so only this viewer does not see this other.
    Pair(SessionId, SessionId),
    /// This viewer sees no figures.
    FiguresFor(SessionId),
    /// Nobody does. Their source can make faulty ones faster than they could be barred singly.
    Figures,
}

#[derive(Clone, Default)]
pub struct Bars(Vec<Bar>);

impl Bar {
    pub fn pair([viewer, other]: [Presence; 2]) -> Bar {
        Bar::Pair(viewer.session, other.session)
    }
}

impl Bars {
    pub fn inherited() -> Bars {
        let text = std::env::var(VARIABLE).unwrap_or_default();
        Bars(serde_json::from_str(&text).unwrap_or_default())
    }

    pub fn to_variable(&self) -> String {
        serde_json::to_string(&self.0).expect("bars are plain data")
    }

    pub fn add(&mut self, bar: Bar) {
        self.0.retain(|it| *it != bar);
        self.0.insert(0, bar);
        self.0.truncate(MOST);
    }

    #[inline]
    pub fn covers(&self, kind: Kind, viewer: SessionId, other: SessionId) -> bool {
        self.0.iter().any(|bar| match *bar {
            Bar::Player(it) => it == viewer || (kind == Kind::Player && it == other),
            Bar::Pair(..) => kind == Kind::Player && *bar == Bar::Pair(viewer, other),
            Bar::FiguresFor(it) => kind == Kind::Figure && it == viewer,
            Bar::Figures => kind == Kind::Figure,
        })
    }

    /// The barred players' IDs, with commas between them.
    pub fn players(&self) -> String {
        let id = |bar: &Bar| if let Bar::Player(it) = bar { Some(it.to_string()) } else { None };
        Vec::from_iter(self.0.iter().filter_map(id)).join(",")
    }
}
