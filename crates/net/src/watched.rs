//! State that tasks can wait on.
//!
//! No change is missed, and waiters wake in the order in which they began to wait. The second is
//! why this is not tokio's `watch`, whose order is random and would keep a simulation from
//! replaying.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A value behind a lock, whose every change wakes those who wait on it, in order.
#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    /// Starts with `value`.
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Looks at the value.
    pub fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.value.lock())
    }

    /// Changes the value.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Waits until `find` finds something. What `find` changes wakes nobody.
    pub async fn wait_for<R>(&self, mut find: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&mut self.value.lock()) {
                return found;
            }
            changed.await;
        }
    }

    /// Waits until `holds` does.
    pub async fn wait_until(&self, mut holds: impl FnMut(&T) -> bool) {
        self.wait_for(|value| holds(value).then_some(())).await;
    }
}
