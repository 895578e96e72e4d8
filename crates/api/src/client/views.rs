//! A blocking client for the view servers' HTTP API.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use reqwest::{Method, StatusCode};
use surefoot_wire::Secret;

use super::{AdminClient, AdminError};
use crate::Secrets;
use crate::{Rewind, RewindAnswer};

/// Longer than one view server waits for another.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// Talks to whichever of its view servers answers. Clones share their connections.
#[derive(Clone)]
pub struct ViewClient {
    client: AdminClient,
    is_looking_for_another: Arc<AtomicBool>,
}

impl ViewClient {
    /// A client for the `--admin` ports of these view servers, each as `host:port`. Panics if there are none.
    pub fn connect(
        servers: impl IntoIterator<Item = String>,
        secret: &Secret,
    ) -> Result<ViewClient, AdminError> {
        let client = AdminClient::connect(servers, secret, None)?;
        Ok(ViewClient { client, is_looking_for_another: Arc::default() })
    }

    /// A client for the view servers in `SUREFOOT_VIEW_ADMINS`, with the `views` secret from the file in
    /// `SUREFOOT_SECRETS`. `up` and the lab set these for a backend.
    pub fn from_env() -> anyhow::Result<ViewClient> {
        let servers = std::env::var("SUREFOOT_VIEW_ADMINS");
        let servers = servers.context("SUREFOOT_VIEW_ADMINS must list the view servers")?;
        let file = std::env::var_os("SUREFOOT_SECRETS");
        let secrets = Secrets::load_any(file.as_ref().map(Path::new))?;
        let secret = secrets.views.first().context("there is no `views` secret")?;
        Ok(ViewClient::connect(servers.split(',').map(Into::into), secret)?)
    }

    /// Asks who was near each point at its moment, and gives an answer for each.
    pub fn rewind(&self, batch: &[Rewind]) -> Result<Vec<RewindAnswer>, AdminError> {
        let answers: Vec<RewindAnswer> =
            self.client.call(Method::POST, "/v1/rewind", |it| it.json(batch).timeout(PATIENCE))?;
        if answers.iter().any(|it| it.status == StatusCode::SERVICE_UNAVAILABLE) {
            self.look_for_another();
        }
        Ok(answers)
    }

    /// On a thread, since moments are forgotten while a caller waits for dead view servers.
    fn look_for_another(&self) {
        if !self.is_looking_for_another.swap(true, Relaxed) {
            let views = self.clone();
            std::thread::spawn(move || {
                views.client.find_another_server();
                views.is_looking_for_another.store(false, Relaxed);
            });
        }
    }
}
