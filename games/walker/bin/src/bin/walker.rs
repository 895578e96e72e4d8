//! The server, for Walker.

fn main() -> std::process::ExitCode {
    surefoot::server::main::<walker::Walker>()
}
