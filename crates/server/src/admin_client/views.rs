//! A blocking client for the view servers' HTTP API.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use reqwest::{Method, StatusCode};
use surefoot_wire::Secret;

use super::{AdminClient, AdminError};
use crate::Secrets;
use crate::api::{Rewind, RewindAnswer};

/// Longer than one view server waits for another.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// Talks to whichever of its view servers answers. Clones share their connections.
#[derive(Clone)]
pub struct ViewClient(AdminClient);

impl ViewClient {
    /// A client for the `--admin` ports of these view servers, each as `host:port`. Panics if there are none.
    pub fn connect(
        servers: impl IntoIterator<Item = String>,
        secret: &Secret,
    ) -> Result<ViewClient, AdminError> {
        AdminClient::connect(servers, secret, None).map(ViewClient)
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
            self.0.call(Method::POST, "/v1/rewind", |it| it.json(batch).timeout(PATIENCE))?;
        if answers.iter().any(|it| it.status == StatusCode::SERVICE_UNAVAILABLE) {
            self.0.leave_server();
        }
        Ok(answers)
    }
}
