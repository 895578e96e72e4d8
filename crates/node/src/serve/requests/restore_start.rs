//! Whom a restore must spare from before its era.
//!
//! A restore reads its whole file before it begins an era, since it may yet have to refuse. So it
//! first notes a moment of each shard, and the stamps of logins tell who has come since.

use surefoot_game::Game;
use surefoot_wire::join::Stamp;

use crate::admin::{Moment, Response};
use crate::serve::serving::Serving;
use crate::state::session::Session;

pub(in crate::serve) fn visitors<G: Game>(serving: &mut Serving<G>) -> Response {
    let now = serving.cx.env.now;
    // A login has its cookie's stamp, so one that is under way needs a new cookie.
    serving.players.void_cookies.add_all(now);
    let connected = serving.replica.sessions.sessions().filter(|it| it.connection.is_some());
    let moment = Moment { epoch: serving.epoch, at_ns: now.0 };
    Response::Visitors(moment, connected.map(|it| it.id).collect())
}

/// Whether the player has logged in or was deleted at that moment, or later.
pub(in crate::serve) fn has_changed_since<G: Game>(
    session: &Session<G>,
    Moment { epoch, at_ns }: Moment,
) -> bool {
    session.last_login >= Stamp { epoch, at_ns }
}
