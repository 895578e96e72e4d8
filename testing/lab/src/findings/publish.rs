//! Giving the findings to whoever asked for the run.

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{Findings, html};
use crate::cli::Output;

impl Findings {
    /// Prints the table, writes the files that were asked for, and says whether the run passed.
    pub fn publish(&self, output: &Output) -> Result<bool> {
        let write = |file: &PathBuf, text: String| {
            std::fs::write(file, text).with_context(|| format!("cannot write {}", file.display()))
        };
        if let Some(file) = &output.report {
            write(file, serde_json::to_string_pretty(self)? + "\n")?;
        }
        if let Some(file) = &output.html {
            write(file, html::page(self)?)?;
        }
        print!("{self}");
        Ok(self.report.passed)
    }
}
