//! A server for tests alone: Skyreach, with bugs planted that `behaviour = "poison"` sets off.

#[global_allocator]
static ALLOCATOR: surefoot_server::Allocator = surefoot_server::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_server::main::<surefoot_game::Buggy<skyreach::Skyreach>>()
}
