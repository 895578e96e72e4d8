//! Whether this server may store what the releases before it cannot read.
//!
//! An upgrade can be taken back until it has opened the world. So until then, the new servers leave the
//! disks, the store and the coordinator as the old ones could have written them. A leader logs nothing but
//! its takeover while the world is closed. Every other writer of something new asks here.

use std::sync::Arc;

use tokio::sync::watch;

/// Once they are allowed, they stay so.
#[derive(Clone, Default)]
pub struct NewFormats(Arc<watch::Sender<bool>>);

impl NewFormats {
    /// The world has been open under this release of Surefoot.
    pub fn allow(&self) {
        self.0.send_replace(true);
    }

    pub fn are_allowed(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn until_allowed(&self) {
        self.0.subscribe().wait_for(|it| *it).await.map(drop).expect("we hold the sender");
    }
}
