//! The replay bench, for Skyreach. `docs/lab.md` says how to use it.

fn main() -> anyhow::Result<()> {
    surefoot_cost::main::<skyreach::Skyreach>()
}
