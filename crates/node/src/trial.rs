//! Switches for one experiment.
use std::sync::LazyLock;
fn get(name: &str, or: u64) -> u64 { std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(or) }
pub static YIELD_US: LazyLock<u64> = LazyLock::new(|| get("Y", 1 << 40));
pub static FLOOR: LazyLock<u64> = LazyLock::new(|| get("F", 8));
pub static WEIGHT: LazyLock<u64> = LazyLock::new(|| get("W", 0));
pub static MOST_US: LazyLock<u64> = LazyLock::new(|| get("M", 4000));
pub static TWICE: LazyLock<u64> = LazyLock::new(|| get("S", 0));
