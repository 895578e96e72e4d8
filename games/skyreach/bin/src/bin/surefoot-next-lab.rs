//! The trial of a patch, from `surefoot` to `surefoot-next`.

use skyreach_bin::next::{Level, Next};

#[global_allocator]
static ALLOCATOR: surefoot_lab::Allocator = surefoot_lab::Allocator;

fn main() -> std::process::ExitCode {
    surefoot_lab::patch_main::<skyreach::Skyreach, Next>(|failing| {
        let (panics_on, loops_on) = failing.unzip();
        serde_json::to_vec(&Level { terrain: 7, panics_on, loops_on }).expect("it is plain data")
    })
}
