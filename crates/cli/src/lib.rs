//! Everything that a game's server program needs: [`main`], which is the server, the relay, the view
//! server and the operator's commands, and the client of the API for a studio's backend.

mod command;
mod relay;
mod view;

pub use command::{handle_signals, main};
pub use surefoot_api::{
    self as api, AdminClient, AdminError, FigureSource, Metrics, Secrets, ViewClient,
};
pub use surefoot_server::{Allocator, Config, Served, config};

/// The OpenAPI description of the servers' and the view servers' API, as `docs/openapi.json` holds it.
pub fn openapi() -> String {
    surefoot_server::http::openapi(view::public_routes().into_openapi())
}
