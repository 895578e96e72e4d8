//! The server, for Puck.

fn main() -> std::process::ExitCode {
    surefoot::server::main::<puck::Puck>()
}
