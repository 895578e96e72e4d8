//! The C functions that are not about one client.

use std::ffi::{c_char, c_void};

use super::client::bytes;
use super::rules::{Rules, SUREFOOT_ABI_VERSION, SurefootRules};
use super::{create, destroy, given, guard};
use crate::{SurefootGame, SurefootResult};

/// Exports a Rust game to C, as `SurefootGame *NAME(void)`. Use it in a `cdylib` or `staticlib`,
/// which then holds all of `surefoot.h` too.
#[macro_export]
macro_rules! export_game {
    ($name:ident, $game:ty) => {
        /// The game, to be freed with `surefoot_game_free`.
        #[allow(unsafe_code, reason = "the studio picks a name that nothing else exports")]
        #[unsafe(no_mangle)]
        pub extern "C" fn $name() -> *mut $crate::SurefootGame {
            ::std::boxed::Box::into_raw(::std::boxed::Box::new($crate::SurefootGame::of::<$game>()))
        }
    };
}

/// The library's `SUREFOOT_ABI_VERSION`. Go no further unless it is your header's.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_abi_version() -> u32 {
    SUREFOOT_ABI_VERSION
}

/// A few words on a `SurefootResult`. They are never null, and never to be freed.
#[unsafe(no_mangle)]
pub extern "C" fn surefoot_result_text(result: i32) -> *const c_char {
    let texts = [
        (SurefootResult::Ok, c"done"),
        (SurefootResult::Nothing, c"nothing yet"),
        (SurefootResult::Null, c"a pointer is null"),
        (SurefootResult::BadSize, c"a buffer has the wrong size"),
        (SurefootResult::BadToken, c"not a connect token for this player and world"),
        (
            SurefootResult::BadRules,
            c"the rules have a bad version, name or size, or lack a callback",
        ),
        (SurefootResult::BadAddress, c"an address is neither IPv4 nor IPv6"),
        (SurefootResult::Rejected, c"the datagram is malformed or forged"),
        (SurefootResult::System, c"the system refused a socket or random bytes"),
        (SurefootResult::BadWorld, c"the game cannot load the world file"),
        (SurefootResult::Panicked, c"the library has a bug"),
    ];
    let found = texts.into_iter().find(|(known, _)| *known as i32 == result);
    found.map_or(c"not a result", |(_, text)| text).as_ptr()
}

/// Checks and copies `rules`. Their callbacks and context must last as long as any client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_game_new(
    rules: *const SurefootRules,
    game: *mut *mut SurefootGame,
) -> SurefootResult {
    let make = || {
        given((!rules.is_null()).then_some(()))?;
        // SAFETY: the header's terms, for the pointer and for the callbacks.
        let rules = unsafe { Rules::copy(rules) };
        rules.map(SurefootGame::foreign).map_err(|_| SurefootResult::BadRules)
    };
    // SAFETY: the header's terms.
    unsafe { create(game, make) }
}

/// Copies the file that later clients build their world from. It must be the servers' file, byte
/// for byte. `surefoot_client_new` says whether the game could load it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_game_set_world(
    game: Option<&SurefootGame>,
    file: *const c_void,
    size: usize,
) -> SurefootResult {
    guard(|| {
        // SAFETY: the header's terms.
        let file = unsafe { bytes(file, size) }?;
        given(game)?.set_world_file(file.to_vec());
        Ok(())
    })
}

/// Frees a game. Its clients do not need it. Null is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn surefoot_game_free(game: *mut SurefootGame) {
    // SAFETY: every game that C can hold was boxed, and this is its last use.
    unsafe { destroy(game) }
}
