//! The server that the trials of a patch switch to.

#[global_allocator]
static ALLOCATOR: surefoot_server::Allocator = surefoot_server::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_server::main::<skyreach_bin::next::Next>()
}
