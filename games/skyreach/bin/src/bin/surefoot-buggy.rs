//! A server for tests alone: Skyreach, with bugs planted that `behaviour = "poison"` sets off.

fn main() -> std::process::ExitCode {
    surefoot_server::main::<surefoot_game::Buggy<skyreach::Skyreach>>()
}
