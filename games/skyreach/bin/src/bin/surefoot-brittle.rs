//! A server for tests alone, whose game fails on demand in ways that no planted bug covers.

#[path = "../../../../../testing/end-to-end/server/brittle.rs"]
mod brittle;

#[global_allocator]
static ALLOCATOR: surefoot_cli::Allocator = surefoot_cli::Allocator;

fn main() -> std::process::ExitCode {
    brittle::IS_SERVER.store(true, std::sync::atomic::Ordering::Relaxed);
    surefoot_cli::main::<brittle::Brittle>()
}
