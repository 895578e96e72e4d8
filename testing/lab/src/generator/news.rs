//! What a generator is told while it runs.

use std::sync::Arc;

use surefoot_game::Time;
use surefoot_load::Hit;
use surefoot_node::admin::{RequestId, Response};
use surefoot_node::status::Status;

#[derive(Clone)]
pub enum News {
    Status(Arc<Status>),
    Fault {
        at: Time,
        index: usize,
        hit: Hit,
    },
    StoreReturned(Time),
    Response(RequestId, Response),
    /// Give up at once.
    Stop,
}
