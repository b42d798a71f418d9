//! Leaves most of the time of a folder's catalog to jobs.
//!
//! A folder's catalog takes one change at a time, and a writer that loses the race backs off. Even a
//! lookup is a change. So a program that uses the mount in a loop would keep a job from committing.

use std::time::Duration;

use parking_lot::Mutex;
use sheaf_net::Host;

/// The mount uses the catalog for one part in this many of the time.
const SHARE: u32 = 4;
/// What it may save up of its share, so that a few requests in a row do not wait.
const BURST: Duration = Duration::from_secs(2);
/// After a request that hung, the next waits no longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub struct Pace {
    host: Host,
    /// When the next request may start. A cluster's catalog needs no pacing, and has none.
    next_start: Option<Mutex<Duration>>,
}

impl Pace {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), next_start: host.file_system().map(|_| Mutex::default()) }
    }

    pub async fn run<T>(&self, request: impl Future<Output = T>) -> T {
        let Some(next_start) = &self.next_start else { return request.await };
        let wait = next_start.lock().saturating_sub(self.host.now());
        if !wait.is_zero() {
            self.host.sleep(wait).await;
        }
        let began = self.host.now();
        let answer = request.await;
        let (now, mut next_start) = (self.host.now(), next_start.lock());
        let owed = began.saturating_sub(BURST).max(*next_start) + (now - began) * SHARE;
        *next_start = owed.min(now + LONGEST_WAIT);
        answer
    }
}
