//! What the worker and the disk's thread have in common.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use surefoot_types::disk::{Batch, Event, Op};
use surefoot_types::draft::Draft;

use crate::directory::Directory;
use crate::{Options, Progress};

const TRY_FULL_DISK_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Shared {
    pub directory: Directory,
    pub options: Options,
    pub closing: AtomicBool,
    /// Whether the worker has stopped and waits for the disk, which then no longer waits for room.
    pub is_awaited: AtomicBool,
    pub progress: Progress,
    pub bytes_written: AtomicU64,
    pub syncs: AtomicU64,
    pub slowest_sync_us: AtomicU64,
    pub backlog_bytes: AtomicUsize,
    /// The largest batch of late. One large checkpoint is forgotten within seconds.
    usual_batch_bytes: AtomicUsize,
    queue: Mutex<Vec<Draft>>,
    /// One is all that a disk which keeps up needs, and a stall should not cost memory for ever.
    spare: Mutex<Batch>,
    events: Sender<Event>,
    failure: OnceLock<String>,
}

impl Shared {
    pub fn new(directory: Directory, options: Options, events: Sender<Event>) -> Self {
        Self {
            directory,
            options,
            closing: AtomicBool::default(),
            is_awaited: AtomicBool::default(),
            progress: Progress::default(),
            bytes_written: AtomicU64::default(),
            syncs: AtomicU64::default(),
            slowest_sync_us: AtomicU64::default(),
            backlog_bytes: AtomicUsize::default(),
            usual_batch_bytes: AtomicUsize::default(),
            queue: Mutex::default(),
            spare: Mutex::default(),
            events,
            failure: OnceLock::new(),
        }
    }

    /// Queues a batch for the journal, and returns the backlog with it.
    pub fn enqueue(&self, draft: Draft) -> usize {
        let footprint = footprint(&draft);
        let backlog = self.backlog_bytes.fetch_add(footprint, Relaxed) + footprint;
        lock(&self.queue).push(draft);
        backlog
    }

    /// Trades an empty list for everything queued.
    pub fn dequeue(&self, empty: &mut Vec<Draft>) {
        std::mem::swap(&mut *lock(&self.queue), empty);
    }

    /// Keeps a written batch's memory for the worker.
    pub fn recycle(&self, mut batch: Batch) {
        let usual = batch.bytes.len().max(self.usual_batch_bytes.load(Relaxed) / 64 * 63);
        self.usual_batch_bytes.store(usual, Relaxed);
        batch.ops.clear();
        batch.bytes.clear();
        if batch.bytes.capacity() > 3 * usual {
            batch.bytes.shrink_to(usual);
        }
        // Any that was there is freed once the lock is released.
        std::mem::swap(&mut *lock(&self.spare), &mut batch);
    }

    pub fn spare(&self) -> Batch {
        std::mem::take(&mut *lock(&self.spare))
    }

    pub fn emit(&self, event: Event) {
        if self.events.send(event).is_ok() {
            (self.options.wake)();
        }
    }

    /// Repeats `write` for as long as the disk is full. It must not sync: a write that was refused
    /// has lost nothing, but a sync that failed may have.
    pub fn when_there_is_room<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut is_reported = false;
        loop {
            let is_last_try = self.is_awaited.load(Relaxed) || self.failure().is_some();
            match write() {
                Err(error) if is_for_lack_of_room(&error) && !is_last_try => {
                    if !std::mem::replace(&mut is_reported, true) {
                        self.emit(Event::Full);
                    }
                    std::thread::sleep(TRY_FULL_DISK_EVERY);
                }
                outcome => return outcome,
            }
        }
    }

    /// Stops the disk for good. After a failed sync nobody can say what the disk holds, so there
    /// is no second try.
    pub fn fail(&self, reason: impl ToString) {
        if self.failure.set(reason.to_string()).is_ok() {
            let _ = self.events.send(Event::Failed(self.directory.error(reason).to_string()));
        }
    }

    pub fn failure(&self) -> Option<&String> {
        self.failure.get()
    }
}

fn is_for_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// What it adds to the backlog.
pub(crate) fn footprint(draft: &Draft) -> usize {
    size_of::<Batch>() + draft.op_count() * size_of::<Op>() + draft.rough_bytes()
}

/// No lock is held across I/O or anything that can leave its list half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
