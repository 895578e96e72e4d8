//! The server, for the game in the shared library that `SUREFOOT_GAME` names.

use surefoot::c::{ANY_INPUT, Foreign, Hosted, SMALL_INPUT, host};
use surefoot::server::main as run;

#[global_allocator]
static ALLOCATOR: surefoot::server::Allocator = surefoot::server::Allocator;

fn main() -> std::process::ExitCode {
    // A large library can take a while to load.
    surefoot::server::handle_signals().expect("a new process can handle signals");
    host(Hosted::ByServer, run::<Foreign<SMALL_INPUT>>, run::<Foreign<ANY_INPUT>>)
}
