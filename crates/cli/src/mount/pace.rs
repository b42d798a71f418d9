//! Leaves most of the time of a folder's catalog to jobs.
//!
//! A folder's catalog takes one change at a time, and a writer that loses the race backs off. Even a
//! lookup is a change. So a program that uses the mount in a loop would keep a job from committing.

use std::time::Duration;

use parking_lot::Mutex;
use sheaf_net::Host;

/// A request that takes one second delays the next by this many, counted from its own start. So the
/// mount uses the catalog for a quarter of the time at most.
const SPACING: u32 = 4;
/// How much unused time the mount may save up, so that a few requests in a row do not wait.
const BURST: Duration = Duration::from_secs(2);
/// After a request that hung, the next waits no longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Account {
    next_start: Duration,
    /// Requests that overlap wait for each other, so the time up to here is not counted again.
    counted_until: Duration,
}

pub struct Pace {
    host: Host,
    /// A cluster's catalog needs no pacing, and has none.
    account: Option<Mutex<Account>>,
}

impl Pace {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), account: host.file_system().map(|_| Mutex::default()) }
    }

    pub async fn run<T>(&self, request: impl Future<Output = T>) -> T {
        let Some(account) = &self.account else { return request.await };
        let wait = account.lock().next_start.saturating_sub(self.host.now());
        if !wait.is_zero() {
            self.host.sleep(wait).await;
        }
        let began = self.host.now();
        let answer = request.await;
        let mut account = account.lock();
        let now = self.host.now();
        let used = now - began.max(account.counted_until);
        let next_start = began.saturating_sub(BURST).max(account.next_start) + used * SPACING;
        *account = Account { next_start: next_start.min(now + LONGEST_WAIT), counted_until: now };
        answer
    }
}
