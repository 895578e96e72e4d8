//! Any game in a browser. Implement [`Page`], call [`export_page!`], and build for
//! `wasm32-unknown-unknown`. The npm package `surefoot-client` loads the result as it is, so there
//! is no tool to install and no glue to generate.
//!
//! [`assert_same_in_wasm`] tests that such a build steps exactly as the servers do.

#[cfg(not(target_family = "wasm"))]
mod determinism;
mod module;
mod snapshot;

#[cfg(not(target_family = "wasm"))]
pub use determinism::{assert_same_in_wasm, build_wasm};
#[doc(hidden)]
pub use module::Module;
use serde::de::DeserializeOwned;
pub use serde_json::{self, Value, json};
use surefoot_game::{Appearance, Game, Outfit};

/// The input of a page's game.
pub type InputOf<P> = <<P as Page>::Game as Game>::Input;
/// The state of a page's game.
pub type StateOf<P> = <<P as Page>::Game as Game>::State;

/// How a game's types look to JavaScript. Nothing here is a rule, so it may use any arithmetic.
pub trait Page {
    /// The rules.
    type Game: Game;
    /// What the page passes to `steer`. Until it has, inputs are zeroes.
    type Controls: DeserializeOwned;

    /// The input for each tick in which the page holds these controls.
    fn input(controls: Self::Controls) -> InputOf<Self>;

    /// The next input, when `newer` has come before any tick used `unused`. Keep the buttons of
    /// both, and a tap between two ticks still counts.
    fn merge(_unused: InputOf<Self>, newer: InputOf<Self>) -> InputOf<Self> {
        newer
    }

    /// An object, whose fields the player's own poses have besides `tick` and `position_m`.
    fn pose(_state: &StateOf<Self>) -> Value {
        json!({})
    }

    /// The same, for a neighbour's.
    fn figure(_appearance: Appearance) -> Value {
        json!({})
    }

    /// What a neighbour's pose has as its `outfit`. With null, it has no such field.
    fn outfit(_outfit: Outfit) -> Value {
        Value::Null
    }

    /// As `figure`, for one of `Client.figures()`, which the studio's servers stream.
    fn streamed_figure(appearance: Appearance) -> Value {
        Self::figure(appearance)
    }

    /// Answers `World.query`, so that the page can draw the very shapes that the rules use.
    fn query(_game: &Self::Game, _question: Value) -> Result<Value, String> {
        Err("this game answers no queries".into())
    }
}

/// Exports a [`Page`] from a wasm build. In any other build it adds nothing.
#[macro_export]
macro_rules! export_page {
    ($page:ty) => {
        #[cfg(target_family = "wasm")]
        #[allow(unsafe_code, reason = "nothing else in a wasm module has these two names")]
        const _: () = {
            ::std::thread_local! {
                static MODULE: ::std::cell::RefCell<$crate::Module<$page>> = Default::default();
            }

            #[unsafe(no_mangle)]
            extern "C" fn surefoot_buffer(size: usize) -> *mut u8 {
                MODULE.with_borrow_mut(|module| module.buffer(size).as_mut_ptr())
            }

            #[unsafe(no_mangle)]
            extern "C" fn surefoot_call() -> usize {
                MODULE.with_borrow_mut($crate::Module::call)
            }
        };
    };
}
