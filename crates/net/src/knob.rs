//! An experiment: settings that rotate by the second, so that one run compares them on the same machines.
#![allow(missing_docs, unsafe_code)]
use std::cell::Cell;
use std::collections::HashMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

static VARIANTS: LazyLock<Vec<HashMap<String, u64>>> = LazyLock::new(|| {
    let all = std::env::var("SF_EXP").unwrap_or_default();
    let pair = |it: &str| it.split_once('=').map(|(k, v)| (k.to_owned(), v.parse().unwrap()));
    all.split(';').map(|it| it.split(',').filter_map(pair).collect()).collect()
});
static IS_LAB: LazyLock<bool> = LazyLock::new(|| std::env::args().next().unwrap().ends_with("lab"));
static THREADS: AtomicUsize = AtomicUsize::new(0);
thread_local! {
    static INDEX: usize = THREADS.fetch_add(1, Ordering::Relaxed);
    static SET: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

pub fn get(name: &str) -> u64 {
    let second = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as usize;
    VARIANTS[second % VARIANTS.len()].get(name).copied().unwrap_or(0)
}

pub fn period() -> u64 {
    let wanted = (get("pin"), get("sched"));
    if SET.replace(wanted) != wanted {
        let core = 1 + INDEX.with(|it| *it) % 3;
        _ = if wanted.0 > 0 { crate::thread::pin_to_cores(&[core]) } else { crate::thread::unpin() };
        let (policy, priority) = [(libc::SCHED_OTHER, 0), (libc::SCHED_BATCH, 0), (libc::SCHED_FIFO, 1)][wanted.1 as usize];
        unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: priority }) };
    }
    get(if *IS_LAB { "gp" } else { "sp" })
}
