//! What only the lab calls, to run thousands of clients and to cheat with some.

use surefoot_game::{Game, Lead, Tick, prefetch};
use surefoot_wire::Rejected;
use surefoot_wire::input::{Header, Inputs, Uplink};

use super::Client;

impl<G: Game> Client<G> {
    /// Starts to load what the next input and reply touch, beyond the client itself. It only saves
    /// time, in a program that runs thousands of clients.
    #[inline]
    pub fn prefetch(&self, lead: Lead) {
        if let Some(prediction) = &self.prediction {
            prediction.prefetch(lead);
        }
        if lead == Lead::Far {
            self.prefetch_sender();
        }
    }

    /// The same for what only its [`Sender`](super::Sender) touches.
    #[inline]
    pub fn prefetch_sender(&self) {
        self.connection.iter().filter_map(|it| it.endpoints().first()).for_each(prefetch);
    }

    /// Opens an Input that this client has just written, as the lab's cheats do to alter it.
    pub fn open_own<'a>(&self, packet: &'a mut [u8]) -> Result<Inputs<'a>, Rejected> {
        let connection = self.connection.as_ref().ok_or(Rejected::Forged)?;
        let (uplink, confirmed) = (&connection.uplink, self.confirmed().map(|(tick, _)| tick));
        let header = Header::read(packet)?.expand(
            uplink.sent,
            confirmed.unwrap_or_default(),
            connection.route(),
        );
        header.open(packet, &uplink.key, size_of::<G::Input>())
    }

    /// The newest tick in the Input that it has just written, if another follows at once with the rest.
    pub fn continued_after(&self) -> Option<Tick> {
        self.connection.as_ref()?.repeats.continued_after()
    }

    /// Makes its next login pass for a new client's, as the lab's cheats do to get back in.
    pub fn forget_login(&mut self) {
        self.last_login = None;
    }

    /// The connection's key and counter, for encrypting packets that an honest client never would.
    /// A real cheater has these too; the lab's use them.
    pub fn uplink(&mut self) -> Option<&mut Uplink> {
        self.connection.as_mut().map(|connection| &mut connection.uplink)
    }
}
