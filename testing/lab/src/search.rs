//! The search for the highest load that holds, shared by `capacity` and `floor`.

use anyhow::Result;

/// The search ends when the lowest failure is within this share of the highest pass.
const PRECISION: f64 = 0.06;
/// Nothing holds, if this little does not.
const LEAST: u32 = 10;

/// Grows or halves the load until a pass and a failure bracket the limit, then bisects. The
/// result has held twice, so that it is not the luckiest of many probes. Gives 0 if none holds.
pub fn highest(first: u32, mut holds: impl FnMut(u32) -> Result<bool>) -> Result<u32> {
    let (mut passed, mut failed) = (0, None);
    let mut load = first.max(LEAST);
    while load >= LEAST {
        if holds(load)? {
            passed = load
        } else {
            failed = Some(load)
        }
        load = match failed {
            None => load.saturating_mul(2),
            Some(failed) => passed.midpoint(failed),
        };
        if f64::from(load - passed) <= (f64::from(passed) * PRECISION / 2.0).max(1.0) {
            break;
        }
    }
    let mut step = PRECISION;
    while passed >= LEAST {
        if holds(passed)? {
            return Ok(passed);
        }
        passed = (f64::from(passed) * (1.0 - step)) as u32;
        step = (step * 1.5).min(0.5);
    }
    Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ends_just_under_the_limit_from_either_side() {
        for limit in [40, 3_999, 4_000, 70_000] {
            let found = highest(4_000, |load| Ok(load <= limit)).unwrap();
            assert!(found <= limit && f64::from(found) >= 0.9 * f64::from(limit), "{found}");
        }
        assert_eq!(highest(4_000, |_| Ok(false)).unwrap(), 0);
    }

    #[test]
    fn one_lucky_probe_is_not_the_result() {
        let mut luck = Some(());
        let holds = |load| Ok(load <= 1_000 || (load == 2_000 && luck.take().is_some()));
        assert!(highest(1_000, holds).unwrap() <= 1_000);
    }
}
