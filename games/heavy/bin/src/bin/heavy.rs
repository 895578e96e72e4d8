//! The server, for the heavy test game.

fn main() -> std::process::ExitCode {
    surefoot::server::main::<heavy::Heavy>()
}
