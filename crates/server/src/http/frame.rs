//! One frame of the feed, as a line of JSON.
//!
//! A frame holds thousands of players, and is written on a core that a worker may share. So the
//! common case is written by hand, in a fraction of serde's time, and in pieces.

use itoa::Integer;

use crate::api::{Frame, Sighting};

/// Small enough to come from the heap, not from fresh pages.
const PIECE_BYTES: usize = 64 << 10;
/// More than any player without a view or a state takes.
const PLAYER_BYTES: usize = 256;

pub fn write(frame: &Frame) -> serde_json::Result<Vec<Vec<u8>>> {
    let (mut pieces, mut out) = (Vec::new(), Vec::with_capacity(PIECE_BYTES + PLAYER_BYTES));
    put(&mut out, r#"{"unix_ms":"#, frame.unix_ms);
    out.extend(br#","players":["#);
    for (nth, player) in frame.players.iter().enumerate() {
        if out.len() >= PIECE_BYTES {
            let next = Vec::with_capacity(PIECE_BYTES + PLAYER_BYTES);
            pieces.push(std::mem::replace(&mut out, next));
            // A worker would otherwise wait out our whole time slice.
            std::thread::yield_now();
        }
        out.extend((nth > 0).then_some(b','));
        write_player(player, &mut out)?;
    }
    out.extend(br#"],"missing_shards":"#);
    serde_json::to_writer(&mut out, &frame.missing_shards)?;
    out.extend(b"}\n");
    pieces.push(out);
    Ok(pieces)
}

fn write_player(player: &Sighting, out: &mut Vec<u8>) -> serde_json::Result<()> {
    let Sighting { session, tick, position_mm: [x, y, z], view: None, state: None } = player else {
        return serde_json::to_writer(out, player);
    };
    put(out, r#"{"session":""#, session.0);
    put(out, r#"","tick":""#, tick.0);
    put(out, r#"","position_mm":["#, *x);
    put(out, ",", *y);
    put(out, ",", *z);
    out.extend(b"]}");
    Ok(())
}

#[inline]
fn put(out: &mut Vec<u8>, text: &str, number: impl Integer) {
    out.extend(text.as_bytes());
    out.extend(itoa::Buffer::new().format(number).as_bytes());
}

#[cfg(test)]
mod tests {
    use surefoot_game::{SessionId, Tick};
    use surefoot_wire::ShardId;

    use super::*;

    #[test]
    fn it_is_what_serde_would_write() {
        let player = |nth: u64| Sighting {
            session: SessionId(!nth),
            tick: Tick(nth),
            position_mm: [i64::MIN, 0, nth as i64],
            view: None,
            state: (nth % 9 == 8).then(|| "00ff".into()),
        };
        for count in [0, 1, 3_000] {
            let players = (0..count).map(player).collect();
            let frame = Frame { unix_ms: 7, players, missing_shards: vec![ShardId(3)] };
            let expected = serde_json::to_string(&frame).unwrap() + "\n";
            assert_eq!(write(&frame).unwrap().concat(), expected.as_bytes());
        }
    }
}
