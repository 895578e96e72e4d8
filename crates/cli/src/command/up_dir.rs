//! What other commands must know of the directory of `surefoot up`.

use std::path::{Path, PathBuf};

pub const DEFAULT_DIR: &str = ".surefoot";

/// Where `up` writes the settings of the server with this ID.
pub fn config_file(dir: &Path, id: u16) -> PathBuf {
    dir.join(format!("server-{id}.toml"))
}
