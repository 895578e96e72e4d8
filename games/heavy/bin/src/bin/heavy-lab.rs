//! The lab, for the heavy test game.

#[global_allocator]
static ALLOCATOR: surefoot::lab::Allocator = surefoot::lab::Allocator;

fn main() -> std::process::ExitCode {
    surefoot::lab::main::<heavy::Heavy>()
}
