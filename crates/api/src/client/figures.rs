//! Streaming figures.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use reqwest::Method;
use surefoot_game::WorldTime;

use super::{AdminClient, AdminError};
use crate::{Figure, FiguresRequest, Now};

/// A machine that dies closes no connection, and the figures stand still until the next is tried.
const PATIENCE: Duration = Duration::from_millis(300);

/// A process's sources begin with one server after another, and each process somewhere else.
static NEXT_SERVER: LazyLock<AtomicUsize> =
    LazyLock::new(|| usize::from_le_bytes(crate::protocol::random()).into());

/// One source of figures. Sources spread themselves over the servers, and each moves on when its server
/// fails or is full.
pub struct FigureSource {
    name: String,
    cluster: AdminClient,
}

impl AdminClient {
    /// A source with this name. A client that has only a `figures` secret will do.
    pub fn figure_source(&self, name: impl Into<String>) -> FigureSource {
        let (name, mut clients) = (name.into(), self.one_for_each_server());
        let first = NEXT_SERVER.fetch_add(1, Relaxed) % clients.len();
        FigureSource { name, cluster: clients.swap_remove(first) }
    }
}

impl FigureSource {
    /// Shows these figures in place of its last ones, until 2 s after `world_time`. Returns the
    /// cluster's time.
    pub fn show(
        &self,
        world_time: WorldTime,
        figures: Vec<Figure>,
    ) -> Result<WorldTime, AdminError> {
        let body = FiguresRequest { source: self.name.clone(), world_time, figures };
        let sent =
            self.cluster.send(Method::POST, "/v1/figures", |it| it.json(&body).timeout(PATIENCE));
        Ok(sent?.json::<Now>()?.world_time)
    }
}
