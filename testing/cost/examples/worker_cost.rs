//! The replay bench, for Skyreach. `testing/cost/README.md` says how to use it.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    surefoot_cost::main::<skyreach::Skyreach>()
}
