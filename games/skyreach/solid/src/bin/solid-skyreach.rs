//! The server, for Skyreach with contact.

#[global_allocator]
static ALLOCATOR: surefoot::server::Allocator = surefoot::server::Allocator;

fn main() -> std::process::ExitCode {
    surefoot::server::main::<skyreach::SolidSkyreach>()
}
