//! The lab, playing Skyreach.

#[global_allocator]
static ALLOCATOR: surefoot_lab::Allocator = surefoot_lab::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_lab::main::<skyreach::Skyreach>()
}
