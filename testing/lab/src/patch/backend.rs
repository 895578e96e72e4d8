//! A backend that sends commands throughout, and repeats each until it is answered.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::fixed::Rng;
use surefoot_game::{Playtest, SessionId};
use surefoot_server::{AdminClient, AdminError};

use super::crowd::Crowd;

const SEND_EVERY: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(2);

pub struct SentCommand {
    pub session: SessionId,
    pub key: String,
    /// Both versions must read these alike, since nobody knows which will take the command.
    pub bytes: Vec<u8>,
    pub is_confirmed: bool,
}

/// The players with low IDs get far more than the rest.
pub fn send<Old: Playtest, New: Playtest>(
    crowd: &Crowd<Old, New>,
    admin: &AdminClient,
    sessions: u32,
    seed: u64,
) -> Vec<SentCommand> {
    let (mut rng, mut sent) = (Rng::new(seed), Vec::new());
    let admin = admin.clone().with_command_patience(PATIENCE);
    while !crowd.is_over.load(Relaxed) {
        let session = SessionId((rng.roll() % u64::from(sessions)) >> rng.between(0, 6));
        let key = format!("{seed}-{}", sent.len());
        let bytes = bytes_of(&crowd.old.sample_command(rng.roll())).to_vec();
        let is_confirmed = loop {
            std::thread::sleep(SEND_EVERY);
            match admin.command(session, &key, &bytes) {
                Ok(_) => break true,
                Err(AdminError::Refused(status, _)) if status.is_client_error() => break false,
                Err(_) if crowd.is_over.load(Relaxed) => break false,
                Err(_) => {}
            }
        };
        sent.push(SentCommand { session, key, bytes, is_confirmed });
    }
    sent
}
