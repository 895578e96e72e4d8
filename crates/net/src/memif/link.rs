//! A memif link's own thread. It connects, sees that frames pass, and connects again when they must.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::handshake::Connection;
use super::message::Message;
use crate::LinkState;
use crate::frames::Queues;

pub(super) const TICK: Duration = Duration::from_millis(50);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A full ring loses answers too. So a question is repeated many times before the link is called down.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const GATEWAY_PATIENCE: Duration = Duration::from_secs(3);

/// Is told `Ok` when the link comes up, and each new reason for which it is down.
pub(super) type Tell = Box<dyn Fn(Result<(), &str>) + Send>;

struct Link {
    queues: Weak<Queues>,
    tell: Tell,
    last_told: Option<Result<(), String>>,
}

/// Starts the thread, which ends soon after the queues are dropped. `connect` gives a control socket
/// and its rings.
pub(super) fn keep(
    queues: &Arc<Queues>,
    mut connect: impl FnMut() -> io::Result<(OwnedFd, Connection)> + Send + 'static,
    tell: Tell,
) -> io::Result<()> {
    let mut link = Link { queues: Arc::downgrade(queues), tell, last_told: None };
    let run = move || {
        while link.queues.strong_count() > 0 {
            if let Err(why) = connect().and_then(|(control, it)| link.tend(&control, it)) {
                link.queues.upgrade().inspect(|it| it.unplug());
                link.note(LinkState::Unconnected, Err(why.to_string()));
                std::thread::sleep(TICK);
            }
        }
    };
    std::thread::Builder::new().name("memif".into()).spawn(run).map(drop)
}

impl Link {
    /// Returns when the connection has ended, with the reason, or when the queues are gone.
    fn tend(&mut self, control: &OwnedFd, connection: Connection) -> io::Result<()> {
        self.queues.upgrade().map_or(Ok(()), |it| it.plug(connection.rings))?;
        let plugged_at = Instant::now();
        let (mut answered_at, mut ask_at) = (None, plugged_at);
        while let Some(queues) = self.queues.upgrade() {
            queues.sort_neglected();
            let (now, host) = (Instant::now(), queues.host().expect("this is a memif link"));
            if host.take_answer() {
                (answered_at, ask_at) = (Some(now), now + ASK_EVERY);
            }
            let silence = now - answered_at.unwrap_or(plugged_at);
            if now >= ask_at {
                queues.ask_for_gateway(
                    answered_at.is_some() && silence < ASK_EVERY + ASK_AGAIN_AFTER,
                );
                ask_at = now + ASK_AGAIN_AFTER;
            }
            match host.gateway() {
                Some(gateway) if silence > GATEWAY_PATIENCE => {
                    let why =
                        format!("the data plane is connected, but {gateway} does not answer ARP");
                    self.note(LinkState::NoGateway, Err(why));
                }
                Some(_) if answered_at.is_none() => queues.set_link(LinkState::NoGateway),
                _ => self.note(LinkState::Up, Ok(())),
            }
            drop(queues);
            if is_readable_within_a_tick(control) {
                return Err(Message::receive(control)?.unexpected());
            }
        }
        Ok(())
    }

    fn note(&mut self, state: LinkState, news: Result<(), String>) {
        self.queues.upgrade().inspect(|it| it.set_link(state));
        if self.last_told.as_ref() != Some(&news) {
            (self.tell)(self.last_told.insert(news).as_ref().map(drop).map_err(String::as_str));
        }
    }
}

pub(super) fn is_readable_within_a_tick(socket: &OwnedFd) -> bool {
    let timeout = Timespec::try_from(TICK).ok();
    poll(&mut [PollFd::new(socket, PollFlags::IN)], timeout.as_ref()).is_ok_and(|ready| ready > 0)
}
