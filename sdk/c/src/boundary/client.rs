//! The C functions of a client. Each checks its pointers and sizes, and leaves the rest to
//! [`SurefootClient`].
//!
//! What C gives us to fill may be uninitialised, so it is only ever written through raw pointers.

use std::ffi::{c_char, c_void};
use std::ptr::NonNull;

use surefoot_client::Token;
use surefoot_game::Time;
use surefoot_player::parse_addresses;

use super::{create, destroy, given, guard, text};
use crate::SurefootResult::{BadAddress, BadSize, BadToken, Nothing, Panicked};
use crate::erased::AnyClient;
use crate::handle::Outcome;
use crate::{
    SUREFOOT_MAX_DATAGRAM_BYTES, SurefootAddress, SurefootClient, SurefootGame, SurefootNearBody,
    SurefootNeighbour, SurefootResult, SurefootView,
};

/// Starts to log in, with the text of a connect token from your backend.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_new(
    game: Option<&SurefootGame>,
    now_ns: u64,
    token: *const c_char,
    client: *mut *mut SurefootClient,
) -> SurefootResult {
    // SAFETY: the header's terms.
    unsafe { create(client, || SurefootClient::new(given(game)?, Time(now_ns), parse(token)?)) }
}

/// Frees a client and closes its sockets, without a goodbye. Null is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_free(client: *mut SurefootClient) {
    // SAFETY: `surefoot_client_new` boxed it, and this is its last use.
    unsafe { destroy(client) }
}

/// Gives it a fresh token for the same player, for its next login.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_set_token(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    token: *const c_char,
) -> SurefootResult {
    with(client, |client| {
        // SAFETY: the header's terms.
        client.inner.set_token(Time(now_ns), unsafe { parse(token) }?).map_err(|_| BadToken)
    })
}

/// Names the view servers, without which it has no neighbours. `servers` is the `views` that came
/// with the token, joined by commas: `203.0.113.5:7700,203.0.113.6:7700`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_set_view_servers(
    client: Option<&mut SurefootClient>,
    servers: *const c_char,
) -> SurefootResult {
    with(client, |client| {
        // SAFETY: the header's terms.
        let servers = given(unsafe { text(servers) })?.to_string_lossy();
        client.inner.set_view_servers(parse_addresses(&servers).map_err(|_| BadAddress)?);
        Ok(())
    })
}

/// Writes the players in view, in order of ID, and how many it wrote. It stops at `capacity`, for
/// which `SUREFOOT_MAX_NEIGHBOURS` is always enough. Call it once a frame.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_neighbours(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    neighbours: *mut SurefootNeighbour,
    capacity: usize,
    count: *mut usize,
) -> SurefootResult {
    // SAFETY: the header's terms.
    unsafe { copy_seen(client, |it| it.neighbours(Time(now_ns)), (neighbours, capacity), count) }
}

/// The same for the figures that your own servers stream, which docs/build/figures.md explains.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_figures(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    figures: *mut SurefootNeighbour,
    capacity: usize,
    count: *mut usize,
) -> SurefootResult {
    // SAFETY: the header's terms.
    unsafe { copy_seen(client, |it| it.figures(Time(now_ns)), (figures, capacity), count) }
}

/// Writes the `SUREFOOT_OUTFIT_BYTES` of one of the players that `surefoot_client_neighbours` last
/// gave. For anybody else the result is `NOTHING`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_outfit(
    client: Option<&mut SurefootClient>,
    session: u64,
    outfit: *mut u8,
) -> SurefootResult {
    with(client, |client| {
        let to = given(std::ptr::NonNull::new(outfit))?;
        let outfit = client.inner.outfit_of(surefoot_game::SessionId(session)).ok_or(Nothing)?;
        // SAFETY: the header's terms.
        unsafe { to.cast::<[u8; crate::SUREFOOT_OUTFIT_BYTES]>().write(outfit) };
        Ok(())
    })
}

/// Writes how far one of those players is drawn ahead of its saved positions, along each of three axes.
/// That is zero unless it is near enough to be touched. Take it from the point that a shot names, since
/// a rewind knows only saved positions. For anybody else the result is `NOTHING`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_guessed_mm(
    client: Option<&mut SurefootClient>,
    session: u64,
    guessed_mm: *mut f64,
) -> SurefootResult {
    with(client, |client| {
        let to = given(std::ptr::NonNull::new(guessed_mm))?;
        let guessed =
            client.inner.guessed_mm_of(surefoot_game::SessionId(session)).ok_or(Nothing)?;
        // SAFETY: the header's terms.
        unsafe { to.cast::<[f64; 3]>().write(guessed) };
        Ok(())
    })
}

/// Writes up to `capacity` of the players whom this one can touch, in order of ID, and their `count`.
/// Each is where the last step took it to be, which jumps a little 20 times a second. To draw them, use
/// `surefoot_client_neighbours`, which is smooth. There are `SUREFOOT_MAX_BODIES` at most.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_near_bodies(
    client: Option<&mut SurefootClient>,
    bodies: *mut SurefootNearBody,
    capacity: usize,
    count: *mut usize,
) -> SurefootResult {
    // SAFETY: the header's terms.
    unsafe { copy_seen(client, |it| it.near_bodies(), (bodies, capacity), count) }
}

/// Writes the ID of whoever carries `rider`, which is this player or a neighbour. For one who is on
/// foot or unknown, the result is `NOTHING`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_mount(
    client: Option<&mut SurefootClient>,
    rider: u64,
    mount: *mut u64,
) -> SurefootResult {
    with(client, |client| {
        let to = given(NonNull::new(mount))?;
        let mount = client.inner.mount_of(surefoot_game::SessionId(rider)).ok_or(Nothing)?;
        // SAFETY: the header's terms.
        unsafe { to.write(mount.0) };
        Ok(())
    })
}

/// Writes how many saved steps contact has marked as ones that no client could predict, in all of the
/// player's visits. A correction that comes with a rise is contact's. Without a state, or in a game
/// without contact, the result is `NOTHING`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_marks(
    client: Option<&mut SurefootClient>,
    marks: *mut u32,
) -> SurefootResult {
    with(client, |client| {
        let (to, marks) = (given(NonNull::new(marks))?, client.inner.marks().ok_or(Nothing)?);
        // SAFETY: the header's terms.
        unsafe { to.write(marks) };
        Ok(())
    })
}

/// Sends only about `hz` packets a second, from 25 to 100, each with several inputs. That spares the
/// servers and the network, and delays each input by up to the time between two packets.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_client_set_send_rate(
    client: Option<&mut SurefootClient>,
    hz: u32,
) -> SurefootResult {
    with(client, |client| {
        client.inner.set_send_rate(hz);
        Ok(())
    })
}

/// Asks for at most `hz` views a second, from 1 to 20. Fewer save bandwidth, and others are
/// drawn later by as much as the time between two views has grown.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_client_set_view_rate(
    client: Option<&mut SurefootClient>,
    hz: u32,
) -> SurefootResult {
    with(client, |client| {
        client.inner.set_view_rate(hz);
        Ok(())
    })
}

/// Ends the connection. Send once more, to say goodbye.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_client_leave(client: Option<&mut SurefootClient>) -> SurefootResult {
    with(client, |client| {
        client.inner.leave();
        Ok(())
    })
}

/// `OK` if the next input is due, and otherwise `NOTHING`. Several may be due in one frame.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_client_input_due(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
) -> SurefootResult {
    with(client, |client| client.inner.is_input_due(Time(now_ns)).then_some(()).ok_or(Nothing))
}

/// Predicts one step, and queues the input for sending. `NOTHING` if it can take none now.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_push_input(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    input: *const c_void,
    input_bytes: usize,
) -> SurefootResult {
    with(client, |client| {
        require(input_bytes == client.input_bytes)?;
        // SAFETY: the header's terms.
        let input = unsafe { bytes(input, input_bytes) }?;
        client.inner.push_input(Time(now_ns), input).map(drop).ok_or(Nothing)
    })
}

/// Fills in `view`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_view(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    view: *mut SurefootView,
) -> SurefootResult {
    with(client, |client| {
        // SAFETY: the header's terms.
        unsafe { given(NonNull::new(view))?.write(client.inner.view(Time(now_ns))) };
        Ok(())
    })
}

/// Copies out the state after every input so far. `NOTHING` until there is one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_predicted(
    client: Option<&mut SurefootClient>,
    state: *mut c_void,
    state_bytes: usize,
) -> SurefootResult {
    // SAFETY: the header's terms.
    unsafe { copy_state(client, |it| it.predicted(), state, state_bytes) }
}

/// Copies out the newest state that the cluster has saved. `NOTHING` until there is one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_confirmed(
    client: Option<&mut SurefootClient>,
    state: *mut c_void,
    state_bytes: usize,
) -> SurefootResult {
    // SAFETY: the header's terms.
    unsafe { copy_state(client, |it| it.confirmed(), state, state_bytes) }
}

/// With the built-in socket: takes in what has arrived.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_client_receive(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
) -> SurefootResult {
    with(client, |client| {
        client.receive(Time(now_ns));
        Ok(())
    })
}

/// With the built-in socket, which the first call opens: sends all that is due.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_client_send(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
) -> SurefootResult {
    with(client, |client| client.send(Time(now_ns)))
}

/// With your own socket: takes in one datagram, from anyone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_handle_datagram(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    from: Option<&SurefootAddress>,
    datagram: *const c_void,
    datagram_bytes: usize,
) -> SurefootResult {
    with(client, |client| {
        // SAFETY: the header's terms.
        let datagram = unsafe { bytes(datagram, datagram_bytes) }?;
        client.handle_datagram(Time(now_ns), (*given(from)?).try_into()?, datagram)
    })
}

/// With your own socket: writes one datagram, its size and where to send it. Call it until it
/// gives `NOTHING`. `capacity` must be at least `SUREFOOT_MAX_DATAGRAM_BYTES`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_client_poll_transmit(
    client: Option<&mut SurefootClient>,
    now_ns: u64,
    to: *mut SurefootAddress,
    datagram: *mut c_void,
    capacity: usize,
    datagram_bytes: *mut usize,
) -> SurefootResult {
    with(client, |client| {
        let (to, size) = (given(NonNull::new(to))?, given(NonNull::new(datagram_bytes))?);
        let datagram = given(NonNull::new(datagram))?;
        require(capacity >= SUREFOOT_MAX_DATAGRAM_BYTES)?;
        let (address, bytes) = client.poll_transmit(Time(now_ns)).ok_or(Nothing)?;
        assert!(bytes.len() <= capacity);
        // SAFETY: the header's terms, and the assertion above.
        unsafe {
            fill(datagram, bytes);
            size.write(bytes.len());
            to.write(address.into());
        }
        Ok(())
    })
}

fn with(
    client: Option<&mut SurefootClient>,
    call: impl FnOnce(&mut SurefootClient) -> Outcome,
) -> SurefootResult {
    guard(|| {
        let client = given(client)?;
        if std::mem::replace(&mut client.poisoned, true) {
            return Err(Panicked);
        }
        let outcome = call(client);
        client.poisoned = false;
        outcome
    })
}

fn require(size_is_right: bool) -> Outcome {
    size_is_right.then_some(()).ok_or(BadSize)
}

/// `token` must be null or end in a zero byte.
unsafe fn parse(token: *const c_char) -> Outcome<Token> {
    // SAFETY: the caller's promise.
    let token = given(unsafe { text(token) })?;
    token.to_str().ok().and_then(|token| token.parse().ok()).ok_or(BadToken)
}

/// `start` must be null, or readable for `size` bytes while the result lives.
pub(super) unsafe fn bytes<'a>(start: *const c_void, size: usize) -> Outcome<&'a [u8]> {
    let start = given(NonNull::new(start.cast_mut()))?;
    // The -1 of a failed `recvfrom`, passed on unchecked.
    require(isize::try_from(size).is_ok())?;
    // SAFETY: the caller's promise.
    Ok(unsafe { std::slice::from_raw_parts(start.as_ptr().cast(), size) })
}

/// `out` must be writable for all of `bytes`.
unsafe fn fill(out: NonNull<c_void>, bytes: &[u8]) {
    // SAFETY: the caller's promise. `bytes` are the client's own, so C's cannot overlap them.
    unsafe { out.as_ptr().cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
}

/// `out` must be null or writable for `size` bytes.
unsafe fn copy_state(
    client: Option<&mut SurefootClient>,
    which: fn(&dyn AnyClient) -> Option<&[u8]>,
    out: *mut c_void,
    size: usize,
) -> SurefootResult {
    with(client, |client| {
        let out = given(NonNull::new(out))?;
        require(size == client.state_bytes)?;
        // SAFETY: the caller's promise.
        unsafe { fill(out, &which(&*client.inner).ok_or(Nothing)?[..size]) };
        Ok(())
    })
}

/// `out` must be null or writable for `capacity` items, and `count` null or writable.
unsafe fn copy_seen<T: Copy>(
    client: Option<&mut SurefootClient>,
    which: impl FnOnce(&mut dyn AnyClient) -> Vec<T>,
    (out, capacity): (*mut T, usize),
    count: *mut usize,
) -> SurefootResult {
    with(client, |client| {
        let (out, count) = (given(NonNull::new(out))?, given(NonNull::new(count))?);
        let seen = which(&mut *client.inner);
        let written = seen.len().min(capacity);
        // SAFETY: the caller's promise, and no more than `capacity` are written.
        unsafe {
            out.as_ptr().copy_from_nonoverlapping(seen.as_ptr(), written);
            count.write(written);
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use surefoot_game::{Game, SessionId};

    use super::*;

    struct Still;

    impl Game for Still {
        const NAME: &'static str = "still";
        const VERSION: u32 = 1;
        type State = u8;
        type Input = u8;
        type Command = ();

        fn new(_: u64) -> Still {
            Still
        }
        fn spawn(&self, _: SessionId) -> u8 {
            0
        }
        fn step(&self, _: &mut u8, _: &u8) {}
        fn filler(&self, _: &u8) -> u8 {
            0
        }
        fn command(&self, _: &mut u8, (): &()) {}
        fn position(&self, _: &u8) -> [i64; 3] {
            [0; 3]
        }
    }

    #[test]
    fn a_panic_stops_at_the_boundary_and_poisons_its_client() {
        let token = Token {
            session: SessionId(1),
            world_seed: 1,
            key: surefoot_wire::Key([0; 16]),
            encrypted: surefoot_wire::EncryptedToken([0; 71]),
            relayed: false,
            endpoints: vec!["127.0.0.1:9".parse().unwrap()],
            grant: None,
        };
        let mut client = SurefootClient::new(&SurefootGame::of::<Still>(), Time(0), token).unwrap();
        assert_eq!(surefoot_client_input_due(Some(&mut client), 0), Nothing);
        assert_eq!(with(Some(&mut client), |_| panic!("a bug")), Panicked);
        assert_eq!(surefoot_client_input_due(Some(&mut client), 0), Panicked);
    }
}
