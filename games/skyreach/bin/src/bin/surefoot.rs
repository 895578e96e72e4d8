//! The server and its command line, for Skyreach.

#[global_allocator]
static ALLOCATOR: surefoot_server::Allocator = surefoot_server::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_server::main::<skyreach::Skyreach>()
}
