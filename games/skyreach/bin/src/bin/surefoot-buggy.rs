//! A server for tests alone: Skyreach, with bugs planted that `behaviour = "poison"` sets off.

#[global_allocator]
static ALLOCATOR: surefoot_cli::Allocator = surefoot_cli::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_cli::main::<surefoot_game::Buggy<skyreach::Skyreach>>()
}
