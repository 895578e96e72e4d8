//! The server that the trials of a patch switch to.

fn main() -> std::process::ExitCode {
    surefoot_server::main::<skyreach_bin::next::Next>()
}
