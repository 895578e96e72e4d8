//! The search for the highest load that holds, shared by `capacity` and `floor`.
//!
//! Near the limit a probe holds or fails by chance, so no single one decides anything. The search
//! is a staircase: up after a probe that holds, down after one that fails, in smaller steps after
//! each turn. The answer is then fitted to all the probes.

use anyhow::Result;

/// The load changes by these factors: at first, at least, and at most.
const FIRST_STEP: f64 = 1.2;
const LEAST_STEP: f64 = 1.04;
const GREATEST_STEP: f64 = 2.0;
/// The step grows once so many probes in a row have ended alike.
const LONG_RUN: usize = 3;
const LEAST_PROBES: usize = 8;
/// The answer is within this factor of two failures.
const PRECISION: f64 = 1.1;
/// Nothing holds, if this little does not.
const LEAST: u32 = 10;

#[derive(Clone, Copy)]
struct Probe {
    load: u32,
    held: bool,
}

/// Gives the highest load that holds, or 0 if none does, and prints a line with every probe.
/// The first call of `holds` only warms the machine up.
pub fn highest(first: u32, mut holds: impl FnMut(u32) -> Result<bool>) -> Result<u32> {
    let (mut load, mut step) = (f64::from(first.max(LEAST)), FIRST_STEP);
    println!("warming up with one probe, which does not count");
    holds((load * FIRST_STEP) as u32)?;
    let mut probes: Vec<Probe> = Vec::new();
    while load >= LEAST.into() && !is_complete(&probes) {
        let held = holds(load.round() as u32)?;
        probes.push(Probe { load: load.round() as u32, held });
        match probes.iter().rev().take_while(|it| it.held == held).count() {
            1 if probes.len() > 1 => step = step.sqrt().max(LEAST_STEP),
            LONG_RUN.. => step = step.powi(2).min(GREATEST_STEP),
            _ => {}
        }
        load = if held { load * step } else { load / step };
    }
    let outcome = |it: &Probe| format!("{} {}", it.load, if it.held { "held" } else { "failed" });
    println!("probes: {}", Vec::from_iter(probes.iter().map(outcome)).join(", "));
    Ok(best_fit(&probes).unwrap_or(0))
}

/// Whether two probes have failed just above the best fit.
fn is_complete(probes: &[Probe]) -> bool {
    let Some(limit) = best_fit(probes).map(f64::from) else { return false };
    let failures = probes.iter().filter(|it| !it.held).map(|it| f64::from(it.load) / limit);
    probes.len() >= LEAST_PROBES && failures.filter(|it| (1.0..PRECISION).contains(it)).count() >= 2
}

/// Of the loads that have held, and that a second probe at least as high bears out, the one that
/// the fewest probes contradict. A tie goes to the lower.
fn best_fit(probes: &[Probe]) -> Option<u32> {
    let held = || probes.iter().filter(|it| it.held).map(|it| it.load);
    let against = |limit: u32| probes.iter().filter(|it| it.held != (it.load <= limit)).count();
    held()
        .filter(|limit| held().filter(|load| load >= limit).count() >= 2)
        .min_by_key(|limit| (against(*limit), *limit))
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
        assert!(highest(2_000, holds).unwrap() <= 1_000);
        assert_eq!(luck, None);
    }

    #[test]
    fn no_single_probe_moves_the_result_far() {
        for limit in (500..4_000).step_by(37) {
            for odd_one in 0..20 {
                let mut calls = 0..;
                let holds = |load| Ok((load <= limit) != (calls.next() == Some(odd_one)));
                let found = highest(1_000, holds).unwrap();
                let is_near = found <= limit && f64::from(found) >= 0.9 * f64::from(limit);
                assert!(is_near, "{found} for {limit}, if probe {odd_one} is wrong");
            }
        }
    }
}
