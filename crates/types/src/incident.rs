//! The record of a failure in the game's code, for which one session is quarantined.

use serde::{Deserialize, Serialize};
use strum::FromRepr;
use surefoot_game::{SessionId, Tick};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// How much of a panic's message is kept.
pub const MAX_MESSAGE_CHARS: usize = 200;

/// What failed, and all that the studio needs beside the committed player to make it fail again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// Whose call it was.
    pub session: SessionId,
    /// How it failed.
    pub cause: Cause,
    /// What the game was asked to do.
    pub call: Call,
    /// The panic's message, or what the watchdog saw.
    pub message: String,
    /// For a [`Call::Step`], the inputs after the committed state. The last one failed.
    /// For a [`Call::Replay`], all of the saved inputs that were to be replayed.
    /// For a [`Call::Parse`], a hash of the command's JSON, at tick 0.
    pub inputs: Vec<(Tick, Vec<u8>)>,
}

/// How the game's code failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, FromRepr)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Cause {
    /// It panicked. The server went on.
    Panic,
    /// It did not return: it looped, or waited for ever. One server ended itself.
    Loop,
    /// It ended the process: by a bad pointer, a stack overflow, `abort` or `exit`.
    Crash,
    /// It returned another state than the server that first made the steps had.
    Mismatch,
    /// It returned, but call after call took far too long. The server went on.
    Slow,
    /// It returned an error. The server went on.
    Error,
}

/// What the game was asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, FromRepr)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Call {
    /// To apply any waiting commands, and step with a client's input.
    Step = 1,
    /// To apply any waiting commands, and make a filler and step with it.
    Filler,
    /// To make a new player's state.
    Spawn,
    /// To give a state's position, appearance or visibility.
    Position,
    /// To repeat the saved steps of a server that it was taking over from.
    Replay,
    /// To show a state as JSON.
    Json,
    /// To read a command from JSON.
    Parse,
    /// To migrate an earlier version's state and pending commands, or to validate a state.
    Migrate,
}

impl Incident {
    /// For an error that the game's `migrate` or `validate` has returned.
    pub fn refusal(session: SessionId, message: &str) -> Incident {
        let message = message.chars().take(MAX_MESSAGE_CHARS).collect();
        Incident { session, cause: Cause::Error, call: Call::Migrate, message, inputs: Vec::new() }
    }

    /// Appends `incident` in its stored form.
    pub fn write(out: &mut Vec<u8>, incident: &Incident) {
        out.put_u64(incident.session.0);
        out.put(&[incident.cause as u8, incident.call as u8]);
        out.put_blob(incident.message.as_bytes());
        out.put_list(&incident.inputs, |out, (tick, input)| {
            out.put_varint(tick.0);
            out.put_blob(input);
        });
    }

    /// Reads what [`Incident::write`] wrote.
    pub fn read(reader: &mut Reader) -> Result<Incident, Rejected> {
        Ok(Incident {
            session: SessionId(reader.u64()?),
            cause: Cause::from_repr(reader.u8()?).ok_or(Rejected::Malformed)?,
            call: Call::from_repr(reader.u8()?).ok_or(Rejected::Malformed)?,
            message: String::from_utf8_lossy(reader.blob()?).into(),
            inputs: reader.list(|it| Ok((Tick(it.varint()?), it.blob()?.to_vec())))?,
        })
    }
}

/// A crash report's place among all of the cluster's, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportNumber(pub u32);
