//! The fast path: datagrams go between the driver and a worker without the kernel's IP stack.
//!
//! A small program in the driver picks out the datagrams that are for one of our ports and have
//! landed on a queue of that port's worker. Everything else goes to the kernel as usual, where
//! each worker also has an ordinary socket. So bad steering costs time, never a datagram.
//! `docs/xdp.md` has the whole picture.

mod endpoint;
mod error;
mod frame;
mod hops;
mod redirect;

use std::net::SocketAddrV4;
use std::sync::Arc;

pub use endpoint::XdpEndpoint;
pub use error::XdpError;
pub use hops::{Hop, Hops};
pub use redirect::Redirect;

use crate::SocketOptions;

/// An interface on which a range of UDP ports, one for each worker, is served by AF_XDP.
///
/// The interface goes back to normal when this and its endpoints are dropped, or the process dies.
#[derive(Clone)]
pub struct XdpInterface {
    redirect: Arc<Redirect>,
    first: SocketAddrV4,
    workers: u16,
}

impl XdpInterface {
    /// Takes over `workers` ports from `first` on, at its address, or at any if that is `0.0.0.0`.
    pub fn attach(name: &str, first: SocketAddrV4, workers: u16) -> Result<Self, XdpError> {
        let redirect = Redirect::attach(name, first, workers)?;
        if redirect.queues() < workers.into() {
            return Err(XdpError::TooFewQueues {
                interface: name.into(),
                queues: redirect.queues(),
                workers,
            });
        }
        Ok(Self { redirect: Arc::new(redirect), first, workers })
    }

    /// Opens the first port + `worker`, on every queue whose number is `worker` modulo the number
    /// of workers. The options are for the kernel socket that backs it up.
    pub fn endpoint(&self, worker: u16, options: SocketOptions) -> Result<XdpEndpoint, XdpError> {
        if worker >= self.workers {
            return Err(XdpError::NoSuchWorker { worker, workers: self.workers });
        }
        let address = SocketAddrV4::new(*self.first.ip(), self.first.port() + worker);
        let queues = (worker.into()..self.redirect.queues()).step_by(self.workers.into());
        let queues = queues.map(|queue| (self.redirect.clone(), queue)).collect();
        XdpEndpoint::open(address, queues, Hops::default(), options)
    }
}
