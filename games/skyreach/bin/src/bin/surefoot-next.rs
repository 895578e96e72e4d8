//! The server that the trials of a patch switch to.

#[global_allocator]
static ALLOCATOR: surefoot_cli::Allocator = surefoot_cli::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_cli::main::<skyreach_bin::next::Next>()
}
