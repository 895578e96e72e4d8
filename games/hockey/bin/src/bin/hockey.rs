//! The server, for Hockey.

#[global_allocator]
static ALLOCATOR: surefoot::server::Allocator = surefoot::server::Allocator;

fn main() -> std::process::ExitCode {
    surefoot::server::main::<hockey::Hockey>()
}
