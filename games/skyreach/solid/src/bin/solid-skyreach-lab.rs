//! The lab, for Skyreach with contact.

#[global_allocator]
static ALLOCATOR: surefoot::lab::Allocator = surefoot::lab::Allocator;

fn main() -> std::process::ExitCode {
    surefoot::lab::main::<skyreach::SolidSkyreach>()
}
