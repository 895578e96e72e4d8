//! The lab, for Hockey.

#[global_allocator]
static ALLOCATOR: surefoot::lab::Allocator = surefoot::lab::Allocator;

fn main() -> std::process::ExitCode {
    surefoot::lab::main::<hockey::Hockey>()
}
