//! Runs futures in one thread, by simulated time, in an order that depends only on the seed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use surefoot_game::Time;
use surefoot_node::map::ServerId;

type Ready = Arc<Mutex<VecDeque<u64>>>;

#[derive(Default)]
pub(super) struct Executor {
    now: Cell<Time>,
    last_id: Cell<u64>,
    tasks: RefCell<BTreeMap<u64, Task>>,
    ready: Ready,
    timers: RefCell<BTreeMap<(Time, u64), Waker>>,
    paused_until: RefCell<BTreeMap<ServerId, Time>>,
}

struct Task {
    /// The server with which it pauses and ends.
    owner: Option<ServerId>,
    waker: Waker,
    work: Pin<Box<dyn Future<Output = ()>>>,
}

struct Bell(u64, Ready);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.1.lock().expect("there is one thread").push_back(self.0);
    }
}

/// A sleep that is given up takes its timer away.
struct Timer<'a>(&'a Executor, (Time, u64));

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.0.timers.borrow_mut().remove(&self.1);
    }
}

impl Executor {
    pub fn now(&self) -> Time {
        self.now.get()
    }

    fn new_id(&self) -> u64 {
        self.last_id.update(|it| it + 1);
        self.last_id.get()
    }

    pub fn spawn(&self, owner: Option<ServerId>, work: impl Future<Output = ()> + 'static) {
        let id = self.new_id();
        let waker = Waker::from(Arc::new(Bell(id, self.ready.clone())));
        waker.wake_by_ref();
        self.tasks.borrow_mut().insert(id, Task { owner, waker, work: Box::pin(work) });
    }

    pub async fn sleep(&self, span: Duration) {
        let timer = Timer(self, (self.now() + span, self.new_id()));
        poll_fn(|cx| {
            if self.now() >= timer.1.0 {
                return Poll::Ready(());
            }
            self.timers.borrow_mut().insert(timer.1, cx.waker().clone());
            Poll::Pending
        })
        .await
    }

    pub fn pause(&self, server: ServerId, span: Duration) {
        self.paused_until.borrow_mut().insert(server, self.now() + span);
    }

    pub fn is_paused(&self, server: ServerId) -> bool {
        self.paused_until.borrow().get(&server).is_some_and(|it| self.now() < *it)
    }

    /// Drops the tasks of those owners. A task cannot end itself.
    pub fn end(&self, is_ended: impl Fn(Option<ServerId>) -> bool) {
        let mut tasks = self.tasks.borrow_mut();
        let ended = Vec::from_iter(tasks.extract_if(.., |_, it| is_ended(it.owner)));
        drop(tasks);
        drop(ended);
    }

    /// Polls one task, or lets time pass until one is due.
    pub fn step(&self) {
        let next = self.ready.lock().expect("there is one thread").pop_front();
        let Some(id) = next else {
            let due = self.timers.borrow_mut().pop_first();
            let ((at, _), waker) = due.expect("the nemesis never stops before the run does");
            self.now.set(at.max(self.now()));
            return waker.wake();
        };
        let Some(mut task) = self.tasks.borrow_mut().remove(&id) else { return };
        if let Some(server) = task.owner.filter(|it| self.is_paused(*it)) {
            let until = self.paused_until.borrow()[&server];
            self.timers.borrow_mut().insert((until, id), task.waker.clone());
        } else if task.work.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready() {
            return;
        }
        self.tasks.borrow_mut().insert(id, task);
    }
}
